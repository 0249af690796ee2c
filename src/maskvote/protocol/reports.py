"""A sensor's reports and their receipts (protocol.md, "Reports"). Decoders raise ValueError."""

import hmac
from enum import IntEnum
from typing import NamedTuple

import msgspec

from maskvote.protocol.keys import derive_key
from maskvote.protocol.varints import PayloadReader, encode_signed_varint, encode_varint, encode_varints

JOURNAL_ID_SIZE_BYTES = 3
TOKEN_SIZE_BYTES = 4
MAC_SIZE_BYTES = 8
REPORT_KEY_SIZE_BYTES = 16
MAX_REPORT_BATCH_COUNT = 64
MAX_BATCH_CLIP_COUNT = 2**11 - 1
MAX_BATCH_NUMBER = 2**30 - 1
SPAN_UNIT_S = 180  # A declared range is rounded up to a multiple, so that 6 hours fit one byte.
MAX_FILE_TIME_S = 2**32 - SPAN_UNIT_S
NO_SCORE_BIN = 0
NO_OUTCOMES: tuple[int, ...] = (0, 0, 0, 0)
THRESHOLD_BIN = 128  # the highest bin of a score that the release does not call a leak
URGENT_BATCH_COUNT = 3  # This many suspect batches can start an alarm.


class Stamp(NamedTuple):
    """`minutes` are running time plus planned sleeps, rounded down. They are exact only within one `boot`."""

    boot: int
    minutes: int


# Precedes the journal, whose first boot is 1. It is the start of the first scan, and both ends of an import.
UNKNOWN_STAMP = Stamp(0, 0)
# The start of a first scan whose clips are imports. Sensors up to 0.5.0 never send it.
IMPORT_START = Stamp(0, 1)


class BatchSource(IntEnum):
    """IMPORT_WITH_ALARMS: stamp files state the times, or a release up to 0.5.0 has imported the clips."""

    STAMPS = 0
    FILE_TIMES = 1
    IMPORT = 2
    IMPORT_WITH_ALARMS = 3


class Batch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The clips that appeared between `start` and `end`. Only its scores and outcomes can change.

    The declared range has the first and the last clip's Unix time by its file, or 0 for BatchSource.STAMPS.
    With BatchSource.FILE_TIMES, the sensor's wall clock showed the Unix minute `clock_minutes` at `end`.
    `positive_count` clips score above the release's threshold. `outcomes` counts the true and false negatives
    and the false and true positives by the sensor's own labels, and has changed `revision` times.
    `has_used_leaks`: `outcomes` omits a clip with a leak label, because a vote has used it. A change of it
    also raises `revision`, as does one of the scores within a release.
    """

    source: BatchSource
    start: Stamp
    end: Stamp
    clip_count: int
    declared_start_s: int = 0
    declared_end_s: int = 0
    score_bin: int = NO_SCORE_BIN
    positive_count: int = 0
    is_uncertain: bool = False
    clock_minutes: int = 0
    revision: int = 0
    outcomes: tuple[int, ...] = NO_OUTCOMES
    has_used_leaks: bool = False

    @property
    def is_imported(self) -> bool:
        return self.source >= BatchSource.IMPORT

    @property
    def raises_alarms(self) -> bool:
        return self.source != BatchSource.IMPORT and self.start != IMPORT_START


class HeldToken(NamedTuple):
    """A time token, and the stamp at which the sensor received it."""

    value: bytes
    stamp: Stamp


class Report(msgspec.Struct, frozen=True, gc=False):
    """`release` has scored the `batches`, whose numbers count from `first_number`."""

    journal_id: bytes
    stamp: Stamp
    release: int
    first_number: int
    batches: tuple[Batch, ...] = ()
    token: HeldToken | None = None


class Receipt(NamedTuple):
    """The gateway lacks `gap` batches before the report. `is_saved`: a second node has all earlier ones.

    `is_conflict`: an earlier report of this journal contradicts this one, so the sensor's disk was restored.
    """

    gap: int = 0
    is_saved: bool = False
    is_conflict: bool = False


def is_suspect(batch: Batch) -> bool:
    return batch.raises_alarms and (batch.score_bin > THRESHOLD_BIN or batch.is_uncertain)


def discard_excess_outcomes(batch: Batch) -> Batch:
    """Return `batch` without outcomes that exceed its `clip_count`. Its scores are valid regardless.

    A sensor of 0.4.0 counts the copies of a clip in them, and repeats that batch until it has a receipt.
    """
    has_excess = sum(batch.outcomes) > batch.clip_count
    return msgspec.structs.replace(batch, outcomes=NO_OUTCOMES) if has_excess else batch


def derive_report_key(sensor_secret: bytes) -> bytes:
    return derive_key(sensor_secret, b"maskvote report 1", 0, 0)[:REPORT_KEY_SIZE_BYTES]


def encode_report(report: Report, report_key: bytes, held_release: int) -> bytes:
    """`held_release` is that of the fetch request which carries the report."""
    has_release = report.release != held_release
    parts = [
        report.journal_id,
        encode_varints(*report.stamp, 4 * report.first_number + 2 * has_release + bool(report.token)),
        encode_varint(report.release) * has_release,
    ]
    if report.token:
        parts += [report.token.value, _encode_offset(report.stamp, report.token.stamp)]
    content = b"".join(parts + [_encode_batch(batch, report.stamp) for batch in report.batches])
    return content + _compute_mac(report_key, report.release, content)


def decode_report(data: bytes, held_release: int) -> Report:
    """Decode without checking the MAC, as a gateway must. `held_release` is that of the fetch request."""
    reader = PayloadReader(data[:-MAC_SIZE_BYTES])
    journal_id = reader.read_bytes(JOURNAL_ID_SIZE_BYTES)
    stamp = Stamp(reader.read_varint(31), reader.read_varint(31))
    first_number, flags = divmod(reader.read_varint(), 4)
    release = reader.read_varint() if flags & 2 else held_release
    token = HeldToken(reader.read_bytes(TOKEN_SIZE_BYTES), _read_offset(reader, stamp)) if flags & 1 else None
    batches, max_count = list[Batch](), min(MAX_REPORT_BATCH_COUNT, MAX_BATCH_NUMBER - first_number)
    while not reader.is_at_end:
        clip_count, flags = divmod(reader.read_varint(4 + MAX_BATCH_CLIP_COUNT.bit_length()), 16)
        if not clip_count:  # It is an extension of kind `flags`, and this release knows none.
            reader.read_bytes(reader.read_varint())
        elif len(batches) == max_count:
            raise ValueError(f"the report from batch {first_number} has more than {max_count} batches")
        else:
            batches.append(_read_batch(reader, stamp, clip_count, flags))
    return Report(journal_id, stamp, release, first_number, tuple(batches), token)


def verify_report(data: bytes, held_release: int, report_key: bytes) -> Report:
    """Decode a report, and raise ValueError unless its MAC is valid under `report_key`."""
    report = decode_report(data, held_release)
    expected = _compute_mac(report_key, report.release, data[:-MAC_SIZE_BYTES])
    if not hmac.compare_digest(expected, data[-MAC_SIZE_BYTES:]):
        raise ValueError(f"the report of journal {report.journal_id.hex()} has a wrong MAC")
    return report


def encode_receipt(receipt: Receipt) -> bytes:
    return encode_varint(4 * receipt.gap + 2 * receipt.is_conflict + receipt.is_saved)


def decode_receipt(data: bytes) -> Receipt:
    reader = PayloadReader(data)
    gap, flags = divmod(reader.read_varint(), 4)
    reader.check_end()
    return Receipt(gap, bool(flags & 1), bool(flags & 2))


def _compute_mac(report_key: bytes, release: int, content: bytes) -> bytes:
    return hmac.digest(report_key, release.to_bytes(4) + content, "sha256")[:MAC_SIZE_BYTES]


def _encode_offset(base: Stamp, stamp: Stamp) -> bytes:
    boot_count, minutes = base.boot - stamp.boot, base.minutes - stamp.minutes
    if boot_count < 0 or minutes < 0:
        raise ValueError(f"{stamp} does not precede {base}")
    return encode_varints(4 * minutes + min(boot_count, 3), *[boot_count - 3] * (boot_count >= 3))


def _read_offset(reader: PayloadReader, base: Stamp) -> Stamp:
    minutes, boot_count = divmod(reader.read_varint(33), 4)
    boot_count += reader.read_varint() if boot_count == 3 else 0
    stamp = Stamp(base.boot - boot_count, base.minutes - minutes)
    if min(stamp) < 0:
        raise ValueError(f"an offset from {base} gives the negative {stamp}")
    return stamp


def _encode_batch(batch: Batch, stamp: Stamp) -> bytes:
    is_mixed = batch.positive_count != batch.clip_count * (batch.score_bin > THRESHOLD_BIN)
    outcomes = (*[0] * batch.has_used_leaks, batch.revision, *batch.outcomes) if batch.revision else ()
    counts = (2 * batch.positive_count + bool(outcomes), *outcomes) if is_mixed or outcomes else ()
    data = encode_varint(16 * batch.clip_count + 8 * bool(counts) + 2 * batch.source + batch.is_uncertain)
    if not batch.is_imported:
        data += _encode_offset(stamp, batch.end) + _encode_offset(batch.end, batch.start)
    if batch.source != BatchSource.STAMPS:
        data += batch.declared_start_s.to_bytes(4)
        data += encode_varint((batch.declared_end_s - batch.declared_start_s) // SPAN_UNIT_S)
    if batch.source == BatchSource.FILE_TIMES:
        data += encode_signed_varint(batch.clock_minutes - batch.declared_end_s // 60)
    return data + batch.score_bin.to_bytes() + encode_varints(*counts)


def _read_batch(reader: PayloadReader, stamp: Stamp, clip_count: int, flags: int) -> Batch:
    source, start, end = BatchSource(flags >> 1 & 3), UNKNOWN_STAMP, UNKNOWN_STAMP
    first_s = last_s = clock_minutes = 0
    if source < BatchSource.IMPORT:
        end = _read_offset(reader, stamp)
        start = _read_offset(reader, end)
    if source != BatchSource.STAMPS:
        first_s = int.from_bytes(reader.read_bytes(4))
        last_s = first_s + SPAN_UNIT_S * reader.read_varint()
    if source == BatchSource.FILE_TIMES:
        clock_minutes = last_s // 60 + reader.read_signed_varint()
    if last_s >> 32 or 60 * clock_minutes >> 32:
        raise ValueError(f"a batch's {last_s=} or {clock_minutes=} is out of range")
    score_bin = reader.read_byte()
    positive_count, has_outcomes = clip_count * (score_bin > THRESHOLD_BIN), 0
    if flags & 8:
        positive_count, has_outcomes = divmod(reader.read_varint(), 2)
    revision, outcomes, has_used_leaks = 0, NO_OUTCOMES, False
    if has_outcomes:
        has_used_leaks = not (revision := reader.read_varint())
        revision = revision or reader.read_varint()
        outcomes = tuple(reader.read_varint() for _ in NO_OUTCOMES)
    if clip_count < positive_count or has_outcomes > revision:
        raise ValueError(f"a batch's {clip_count=}, {positive_count=} or {revision=} is invalid")
    scores = score_bin, positive_count, bool(flags & 1)
    evaluation = revision, outcomes, has_used_leaks
    batch = Batch(source, start, end, clip_count, first_s, last_s, *scores, clock_minutes, *evaluation)
    return discard_excess_outcomes(batch) if has_outcomes else batch
