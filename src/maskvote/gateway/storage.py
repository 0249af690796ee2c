"""The tables of a gateway's store, their formats, and the check that the store belongs to this cluster."""

from typing import TypeVar

import msgspec

from maskvote.errors import DamagedRowError, StorageError
from maskvote.protocol.keys import TrustAnchor, is_key_set_valid
from maskvote.protocol.versions import CertifiedVersion
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import RowMigration, migrate_table
from maskvote.runtime.store import MAX_KEY, scan_intact_rows
from maskvote.training.cohort import Cohort

CLUSTER_TABLE, ROUND_TABLE, ASSIGNMENT_TABLE = "cluster", "round_update", "assignment"
RELEASE_TABLE, LEVELS_TABLE, VOTE_TABLE = "release", "levels", "vote_batches"
PEER_DUTY_CYCLE_TABLE, SESSION_TABLE = "peer_duty_cycle", "sensor_sessions"
RECENT_TABLE, PENDING_TABLE, ABSTENTION_TABLE = "recent_uncounted", "pending_uncounted", "abstentions"

RowT = TypeVar("RowT")


class HeldRound(msgspec.Struct, frozen=True):
    """The row of ROUND_TABLE: the latest version, and the log index at which the gateway learned of it.

    `cohorts` is by district. `staged_number` is that of ReleaseOffer. Only a restore of the cloud needs
    those two and `earlier_sleep_s`, and a row without them is valid. The sleeps of earlier plans end within
    `earlier_sleep_s` from the row's write.
    """

    log_index: int
    certified: CertifiedVersion
    assignment_digest: bytes
    cohorts: dict[int, Cohort] = {}
    staged_number: int = 0
    earlier_sleep_s: float = 0.0


class _FirstRoundRow(msgspec.Struct, array_like=True, tag=52):
    """The leading fields of format 1, which was a whole backhaul message."""

    log_index: int
    nonce: bytes | None
    certified: CertifiedVersion
    fleet_size: int
    assignment_digest: bytes


def _convert_round_row(_: int, value: bytes) -> bytes:
    row = msgspec.msgpack.decode(value, type=_FirstRoundRow)
    return msgspec.msgpack.encode(HeldRound(row.log_index, row.certified, row.assignment_digest))


def _discard_rotated_votes(_: int, value: bytes) -> None:
    """Votes of format 1 cannot be tallied. Their sensors vote again, or declare them and have them logged."""


_MIGRATIONS: dict[str, list[RowMigration]] = {
    CLUSTER_TABLE: [],
    ROUND_TABLE: [_convert_round_row],
    ASSIGNMENT_TABLE: [],
    RELEASE_TABLE: [],
    LEVELS_TABLE: [],
    VOTE_TABLE: [_discard_rotated_votes],
    RECENT_TABLE: [],
    PENDING_TABLE: [],
    ABSTENTION_TABLE: [],
    PEER_DUTY_CYCLE_TABLE: [],
    SESSION_TABLE: [],
}


def prepare_store(host: Host, anchor: TrustAnchor) -> None:
    """Migrate every table. Raise StorageError, with nothing synced, for the store of another cluster."""
    for table, migrations in _MIGRATIONS.items():
        migrate_table(host.store, table, migrations)
    cluster_id, held = load_row(host, CLUSTER_TABLE, bytes), load_row(host, ROUND_TABLE, HeldRound)
    has_foreign_keys = held is not None and not is_key_set_valid(anchor, held.certified.key_set)
    if has_foreign_keys or cluster_id not in (None, anchor.cluster_id):
        raise StorageError(
            f"state_directory belongs to another cluster than cluster_id = {anchor.cluster_id.hex()!r}; "
            "move it away, and the gateway recovers its state from the cloud and its partners"
        )
    if cluster_id is None:
        save_row(host, CLUSTER_TABLE, anchor.cluster_id)


def save_row(host: Host, table: str, value: object, key: int = 0) -> None:
    """A `value` of None deletes the row."""
    if value is None:
        host.store.delete(table, key, key + 1)
    else:
        host.store.put(table, key, msgspec.msgpack.encode(value))


def read_row(host: Host, table: str, key: int = 0) -> bytes | None:
    """A damaged row is deleted and reads as absent, so that it is fetched again like any missing state."""
    try:
        return host.store.get(table, key)
    except DamagedRowError:
        _discard_damaged_row(host, table, key)
        return None


def load_row(host: Host, table: str, row_type: type[RowT]) -> RowT | None:
    data = read_row(host, table)
    return None if data is None else msgspec.msgpack.decode(data, type=row_type)


def load_rows(host: Host, table: str, row_type: type[RowT]) -> tuple[dict[int, RowT], bool]:
    """Return the intact rows by key, and whether damaged ones were deleted."""
    rows, damaged_keys = scan_intact_rows(host.store, table, 0, MAX_KEY)
    for key in damaged_keys:
        _discard_damaged_row(host, table, key)
    decode = msgspec.msgpack.Decoder(row_type).decode
    return {key: decode(value) for key, value in rows}, bool(damaged_keys)


def _discard_damaged_row(host: Host, table: str, key: int) -> None:
    host.counters["damaged_rows"] += 1
    host.record_event("row_damaged", table=table, key=key)
    host.store.delete(table, key, key + 1)
