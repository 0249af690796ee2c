"""The permanent record of each log entry."""

import zlib
from collections.abc import Callable
from typing import Literal

import msgspec

from maskvote.aggregation.rounds import RoundDiagnostics
from maskvote.errors import InputError
from maskvote.model.mask import Publication
from maskvote.protocol.releases import Release
from maskvote.protocol.review_messages import Teacher
from maskvote.protocol.stages import StageVerdict
from maskvote.protocol.versions import Version
from maskvote.protocol.votes import UncountedVote
from maskvote.release.figures import GateFigures
from maskvote.training.optimizer import OptimizerSummary

RECORD_FORMAT = 2
MAX_BITMAP_SIZE_BYTES = 2**20


class RoundRecord(msgspec.Struct, frozen=True):
    """Which votes a round used. Bitmaps are indexed by sensor, and `reporters` maps district to gateway.

    `summarized` is the bitmap of the first pass, or None if it equals `counted`.
    `empty_reporters` has the reports without votes that counted toward the quorum, because the district had
    no invited sensor or only abstentions. `spare_reporters` are the gateways that are no district's primary,
    and counted toward the quorum whether or not the round used their reports.
    `teacher_number` is None in a labelled round.
    """

    attempt: int
    was_delayed: bool
    counted: bytes
    summarized: bytes | None
    reporters: dict[int, int]
    diagnostics: RoundDiagnostics
    empty_reporters: dict[int, int] = {}
    invited_count: int = 0
    abstention_count: int = 0
    spare_reporters: tuple[int, ...] = ()
    teacher_number: int | None = None

    def list_reporting_gateways(self) -> list[int]:
        return sorted({*self.reporters.values(), *self.empty_reporters.values(), *self.spare_reporters})


class CommandRecord(msgspec.Struct, frozen=True):
    """One line of the audit trail. `arguments` may be abridged; `digest` covers the whole command."""

    command_id: str
    operator: str
    action: str
    arguments: dict[str, str | int | float | bool | list[str] | None]
    digest: bytes = b""


class ReleaseProvenance(msgspec.Struct, frozen=True):
    """What a release was computed from. The log up to `entry_index` has the labels and the commands.

    `labelled_sensor_count` counts imported labels only. The gate compared it with release `deployed_number`.
    """

    version_number: int
    version_mask_sha256: str
    step: int
    trusted_clip_count: int
    trusted_sha256: str
    sensor_count: int
    labelled_sensor_count: int
    entry_index: int
    deployed_number: int | None


class GateRecord(msgspec.Struct, frozen=True):
    """The release gate's verdict on a version. `note` says why it is not released, or is empty.

    `finding` is the gate's objection, which a rollback overrules. `mask_sha256` is the candidate's.
    """

    version_number: int
    trusted_accuracy: float | None
    note: str
    finding: str = ""
    mask_sha256: str = ""
    figures: GateFigures | None = None
    inputs: ReleaseProvenance | None = None


class EntryRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """`version_number` is the latest version after this entry; `version` is set if this entry created it.

    `release` is set if this entry deployed it. `is_release_due`: a later entry has the verdict on `version`.
    `release_source` is the mask that `release` came from, if the version with its number has another.
    `staged_release` is set if this entry began its first stage, and `stage_verdict` if it ended a stage.
    `teacher` is set if `version` is the first that has this teacher. `optimizer_summary` belongs to
    `version`, and is None for version 0 and in the entries of maskvote 0.4.0 and earlier.
    """

    time_s: float
    version_number: int
    version: Version | None = None
    round: RoundRecord | None = None
    command: CommandRecord | None = None
    uncounted: tuple[UncountedVote, ...] = ()
    release: Release | None = None
    gate: GateRecord | None = None
    is_release_due: bool = False
    release_source: Publication | None = None
    teacher: Teacher | None = None
    format: int = 1
    staged_release: Release | None = None
    stage_verdict: StageVerdict | None = None
    optimizer_summary: OptimizerSummary | None = None

    def is_permanent(self) -> bool:
        """Compaction keeps the audit trail, and each release with the version that it came from."""
        return bool(self.command or self.release or self.gate or self.is_release_due or self.stage_verdict)


class _FirstFormatVersion(msgspec.Struct):
    is_released: bool = False


class _FirstFormatRecord(msgspec.Struct):
    """In format 1, sensors detected with the latest version that had this flag."""

    version: _FirstFormatVersion


def encode_record(record: EntryRecord) -> bytes:
    """The bitmaps are stored compressed, so that a record's size follows its voters and not the fleet."""
    record = _convert_bitmaps(record, _compress_bitmap)
    return msgspec.msgpack.encode(msgspec.structs.replace(record, format=RECORD_FORMAT))


def decode_record(data: bytes) -> EntryRecord:
    """Read any format up to RECORD_FORMAT, since the hash chain keeps old records as they were written."""
    record = msgspec.msgpack.decode(data, type=EntryRecord)
    if record.format > RECORD_FORMAT:
        raise InputError(
            f"a record of the log has format {record.format}, and this release of maskvote reads at most "
            f"{RECORD_FORMAT}; install the release that wrote it"
        )
    if record.format > 1:
        return _convert_bitmaps(record, _decompress_bitmap)
    version = record.version
    if version and msgspec.msgpack.decode(data, type=_FirstFormatRecord).version.is_released:
        return msgspec.structs.replace(record, release=Release(version.number, version.publication))
    return record


class _RoutineCommand(msgspec.Struct):
    action: Literal[
        "acknowledge_alarms",
        "assign_alarms",
        "close_alarms",
        "reopen_alarms",
        "import_labels",
        "update_sensors",
    ]


class _RoutineRecord(msgspec.Struct, forbid_unknown_fields=True):
    time_s: float
    version_number: int
    command: _RoutineCommand
    format: int = 1


def is_routine_record(data: bytes) -> bool:
    """Return whether it has only a command of the kinds that accumulate for years and concern no version."""
    try:
        return msgspec.msgpack.decode(data, type=_RoutineRecord).format <= RECORD_FORMAT
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return False


def _compress_bitmap(bitmap: bytes) -> bytes:
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    return compressor.compress(bitmap) + compressor.flush()


def _decompress_bitmap(data: bytes) -> bytes:
    try:
        return zlib.decompressobj().decompress(data, MAX_BITMAP_SIZE_BYTES)
    except zlib.error as error:
        raise msgspec.DecodeError(f"a round's bitmap is malformed: {error}") from error


def _convert_bitmaps(record: EntryRecord, convert: Callable[[bytes], bytes]) -> EntryRecord:
    if record.round is None:
        return record
    summarized = None if record.round.summarized is None else convert(record.round.summarized)
    converted = msgspec.structs.replace(
        record.round, counted=convert(record.round.counted), summarized=summarized
    )
    return msgspec.structs.replace(record, round=converted)
