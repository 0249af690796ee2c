"""The permanent record of each log entry."""

import msgspec

from maskvote.aggregation.rounds import RoundDiagnostics
from maskvote.errors import InputError
from maskvote.protocol.versions import Version
from maskvote.protocol.votes import UncountedVote

RECORD_FORMAT = 2


class RoundRecord(msgspec.Struct, frozen=True):
    """Which votes a round used. Bitmaps are indexed by sensor, and `reporters` maps district to gateway.

    `summarized` is the bitmap of the first pass, or None if it equals `counted`.
    """

    attempt: int
    was_delayed: bool
    counted: bytes
    summarized: bytes | None
    reporters: dict[int, int]
    diagnostics: RoundDiagnostics


class CommandRecord(msgspec.Struct, frozen=True):
    """One line of the audit trail."""

    command_id: str
    operator: str
    action: str
    arguments: dict[str, str | int | float | bool | list[str] | None]


class EntryRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """`version_number` is the latest version after this entry; `version` is set if this entry created it."""

    time_s: float
    version_number: int
    version: Version | None = None
    round: RoundRecord | None = None
    command: CommandRecord | None = None
    uncounted: tuple[UncountedVote, ...] = ()
    format: int = 1


def encode_record(record: EntryRecord) -> bytes:
    return msgspec.msgpack.encode(msgspec.structs.replace(record, format=RECORD_FORMAT))


def decode_record(data: bytes) -> EntryRecord:
    """Read any format up to RECORD_FORMAT, since the hash chain keeps old records as they were written."""
    record = msgspec.msgpack.decode(data, type=EntryRecord)
    if record.format > RECORD_FORMAT:
        raise InputError(
            f"a record of the log has format {record.format}, and this release of maskvote reads at most "
            f"{RECORD_FORMAT}; install the release that wrote it"
        )
    return record
