"""Converts earlier state directories. In maskvote 0.1, a release was a version with a flag."""

from typing import Any

import msgspec

from maskvote.model.mask import Publication
from maskvote.protocol.keys import KeySet
from maskvote.protocol.releases import Release
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import Store
from maskvote.sensor import state
from maskvote.sensor.clip_migration import migrate_clips
from maskvote.sensor.config import Enrollment, SensorConfig, require_same_cluster
from maskvote.sensor.state import decode_row, encode_row


class _FlaggedVersion(msgspec.Struct):
    number: int
    publication: Publication
    is_released: bool


class _FlaggedVersionRow(msgspec.Struct, array_like=True):
    cluster_id: bytes
    version: _FlaggedVersion
    key_set: KeySet


def _drop_wall_clock_fields(_: int, value: bytes) -> bytes:
    """Format 1 had three fields, and optionally a wall clock offset and a sample with a wall clock time."""
    fields = decode_row(value, list[Any])
    sample = fields[4] if len(fields) > 4 else None
    return encode_row([*fields[:3], sample and [*sample[:2], sample[3]]])


def _keep_row(_: int, value: bytes) -> bytes:
    """The next format only appends fields that have defaults."""
    return value


def migrate_state(store: Store, config: SensorConfig, enrollment: Enrollment) -> None:
    """Call this before the first read. The changes become durable together, with the next sync."""

    def encode_release(version: _FlaggedVersion) -> bytes:
        """The row had no checksum, so the sensor detects with it only until it has downloaded it again."""
        release = Release(version.number, version.publication)
        return encode_row(state.HeldRelease(enrollment.cluster_id, release, enrollment.key_set, False))

    def convert_release(_: int, value: bytes) -> bytes:
        return encode_release(decode_row(value, _FlaggedVersion))

    def convert_version(sensor_index: int, value: bytes) -> bytes:
        row = decode_row(value, _FlaggedVersionRow)
        require_same_cluster(config, enrollment, row.cluster_id)
        if (version := row.version).is_released:
            store.put(state.RELEASE_TABLE, sensor_index, encode_release(version))
        return encode_row(decode_row(value, state.HeldVersion))

    def drop_kept_vote(_: int, value: bytes) -> bytes:
        """The vote's format has changed. The sensor still asks for that round's outcome."""
        return encode_row(
            msgspec.structs.replace(decode_row(value, state.VoteRecord), vote=None, status=None)
        )

    migrate_table(store, state.RELEASE_TABLE, [convert_release])
    migrate_table(store, state.VERSION_TABLE, [convert_version, _keep_row])
    migrate_table(store, state.VOTE_TABLE, [drop_kept_vote])
    migrate_table(store, state.DOWNLOAD_TABLE, [lambda _, __: None])
    migrate_table(store, state.LEDGER_TABLE, [_drop_wall_clock_fields, _keep_row])
    migrate_table(store, state.WAKE_TABLE, [_keep_row])
    migrate_clips(store)
    for table in (
        state.GENERATION_TABLE,
        state.CLOCK_TABLE,
        state.ADDRESS_TABLE,
        state.JOURNAL_TABLE,
        state.BATCH_TABLE,
        state.REPORT_TABLE,
        state.DATAGRAM_LIMIT_TABLE,
    ):
        migrate_table(store, table)
