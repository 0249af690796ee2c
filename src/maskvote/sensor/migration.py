"""Converts earlier state directories. In maskvote 0.1, a release was a version with a flag."""

from typing import Any

import msgspec

from maskvote.model.mask import Publication
from maskvote.protocol.keys import KeySet
from maskvote.protocol.releases import Release
from maskvote.runtime.migrations import keep_row, migrate_table
from maskvote.runtime.store import Store
from maskvote.sensor import state
from maskvote.sensor.clip_migration import migrate_clips
from maskvote.sensor.config import Enrollment, SensorConfig, require_same_cluster
from maskvote.sensor.ledger import SLOT_LENGTH_S, UNKNOWN_GATEWAY, Ledger
from maskvote.sensor.state import decode_row, encode_row


class _FlaggedVersion(msgspec.Struct):
    number: int
    publication: Publication
    is_released: bool


class _FlaggedVersionRow(msgspec.Struct, array_like=True):
    cluster_id: bytes
    version: _FlaggedVersion
    key_set: KeySet


def _convert_ledger(_: int, value: bytes) -> bytes:
    """Formats 1 to 3 start with the time, the charges by their last minute, and the reservation count."""
    time_s, charges, reservation_count = decode_row(value, list[Any])[:3]
    ledger = Ledger(time_s, {}, reservation_count)
    for minute, size_bytes in charges.items():
        ledger.add_bytes(UNKNOWN_GATEWAY, 60 * minute // SLOT_LENGTH_S, size_bytes)
    return encode_row(ledger)


def _drop_cross_check_fields(_: int, value: bytes) -> bytes:
    fields = decode_row(value, list[Any])
    return encode_row([fields[index] for index in (0, 2, 3, 4, 7, 8, 11) if index < len(fields)])


def _assign_download(_: int, value: bytes) -> bytes | None:
    """A download continues only at the gateway that has sent all of its blocks."""
    etag, data, source, *_rest = *decode_row(value, list[Any]), None
    return encode_row({source[0]: (etag, data)}) if source else None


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
    migrate_table(store, state.VERSION_TABLE, [convert_version, keep_row])
    migrate_table(store, state.VOTE_TABLE, [drop_kept_vote])
    migrate_table(store, state.DOWNLOAD_TABLE, [lambda _, __: None, _assign_download])
    migrate_table(store, state.LEDGER_TABLE, [keep_row, keep_row, _convert_ledger])
    migrate_table(store, state.WAKE_TABLE, [keep_row, _drop_cross_check_fields])
    store.delete("update_checks")
    migrate_clips(store)
    for table in (
        state.GENERATION_TABLE,
        state.CLOCK_TABLE,
        state.CONTACT_TABLE,
        state.ADDRESS_TABLE,
        state.JOURNAL_TABLE,
        state.BATCH_TABLE,
        state.REPORT_TABLE,
        state.DATAGRAM_LIMIT_TABLE,
    ):
        migrate_table(store, table)
