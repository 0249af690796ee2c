"""What a sensor keeps across reboots. Rows are keyed by sensor index, so many sensors can share one store."""

from typing import TypeVar

import msgspec

from maskvote.errors import DamagedRowError
from maskvote.protocol.keys import KeySet
from maskvote.protocol.releases import Release
from maskvote.protocol.sensor_messages import Vote
from maskvote.protocol.versions import Version
from maskvote.protocol.votes import VoteStatus
from maskvote.runtime.host import Host

VERSION_TABLE, RELEASE_TABLE, VOTE_TABLE = "version", "release", "vote"
DOWNLOAD_TABLE, GENERATION_TABLE, LEDGER_TABLE = "download", "generations", "ledger"
WAKE_TABLE, CLOCK_TABLE, ADDRESS_TABLE, CONTACT_TABLE = "wakes", "clock", "addresses", "contacts"
JOURNAL_TABLE, BATCH_TABLE, REPORT_TABLE = "journal", "batches", "report_cursors"
UNANSWERED_TABLE, DEVICE_TABLE = "unanswered_airtime", "device_status"
DATAGRAM_LIMIT_TABLE, IMPORT_OFFSET_TABLE = "datagram_limits", "import_offset"

_ROW_FORMAT = b"\x01"

RowT = TypeVar("RowT")


class HeldVersion(msgspec.Struct, frozen=True, array_like=True):
    """The highest verified version, and the highest key set that has signed one.

    `is_base` is False after a delta against `version` has failed.
    """

    cluster_id: bytes
    version: Version
    key_set: KeySet
    is_base: bool = True


class HeldRelease(msgspec.Struct, frozen=True, array_like=True):
    cluster_id: bytes
    release: Release
    key_set: KeySet
    is_verified: bool


class VoteRecord(msgspec.Struct, array_like=True):
    """`vote` is kept until its round has ended; `status` is its best acknowledgment so far.

    `acknowledged_round` is the round of the last acknowledged vote while it may still be counted, else 0.
    `unlogged_rounds` are the rounds of uncounted votes whose outcome the log may still lack, in the order
    in which they are declared. `pending_reply_count` is how often in a row the oldest of many was pending.
    """

    vote: Vote | None = None
    status: VoteStatus | None = None
    acknowledged_round: int = 0
    unlogged_rounds: list[int] = []
    pending_reply_count: int = 0


def encode_row(row: object) -> bytes:
    return _ROW_FORMAT + msgspec.msgpack.encode(row)


def decode_row(data: bytes, row_type: type[RowT]) -> RowT:
    if not data.startswith(_ROW_FORMAT):
        raise msgspec.DecodeError(f"the row starts with {data[:1].hex()!r}, expected {_ROW_FORMAT.hex()!r}")
    return msgspec.msgpack.decode(data[1:], type=row_type)


class SensorStore:
    """One sensor's rows in its host's store, and its events."""

    __slots__ = ("_rows", "host", "sensor_index")

    def __init__(self, host: Host, sensor_index: int) -> None:
        self.host, self.sensor_index, self._rows = host, sensor_index, dict[str, object]()

    def load_row(self, table: str, row_type: type[RowT], replacement: RowT | None = None) -> RowT | None:
        """A damaged row becomes `replacement`. A gateway sends most of them again."""
        try:
            data = self.host.store.get(table, self.sensor_index)
            row = self._rows[table] = None if data is None else decode_row(data, row_type)
            return row
        except (DamagedRowError, msgspec.DecodeError):
            self.host.counters["damaged_rows"] += 1
            self.record_event("row_damaged", table=table)
            self.save_row(table, replacement)
            if table in (VERSION_TABLE, RELEASE_TABLE):  # A partial download is coded against these.
                self.save_row(DOWNLOAD_TABLE, None)
            return replacement

    def save_row(self, table: str, row: object) -> None:
        """Write `row`, or delete the stored one if it is None."""
        self._rows[table] = row
        if row is None:
            self.host.store.delete(table, self.sensor_index, self.sensor_index + 1)
        else:
            self.host.store.put(table, self.sensor_index, encode_row(row))

    def repair_row(self, table: str) -> None:
        """Rewrite the row that was loaded or saved last."""
        self.save_row(table, self._rows.get(table))

    def record_event(self, kind: str, **fields: object) -> None:
        self.host.record_event(kind, sensor_index=self.sensor_index, **fields)
