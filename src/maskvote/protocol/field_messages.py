"""Labels, alarms and status on the sensor link (docs/protocol.md). Decoders raise ValueError."""

from enum import IntEnum
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.varints import PayloadReader, encode_signed_varint, encode_varint, encode_varints

NIGHT_LENGTH_S = 86400
EVALUATION_WINDOW_S = 90 * NIGHT_LENGTH_S
STATUS_NIGHT_COUNT = 16
MAX_RULE_NIGHT_COUNT = 3
MAX_PENDING_ALARM_COUNT = 8  # per sensor
MAX_TIME_S = 2**32 - 1
MAX_SENSOR_LABEL_COUNT = 8192  # ranges in force
MAX_UNSIGNED_LABEL_COUNT = 4096  # that a sensor which asks for no certificate keeps, as one of 0.2.0
# Sequence numbers wrap around (RFC 1982), so nobody can use them up. An odd modulus orders every pair.
SEQUENCE_MODULUS = 2**16 - 1

Rows = NDArray[np.void]
# A label applies to the clips with start_s <= time < end_s. `entry` is the log entry that imported it.
LABEL_ROW = np.dtype(
    [("entry", "<u4"), ("sensor", "<u4"), ("start_s", "<u4"), ("end_s", "<u4"), ("value", "u1")]
)


class LabelValue(IntEnum):
    """UNKNOWN withdraws earlier labels. A sensor's stratum is the highest value among its labels."""

    UNKNOWN = 0
    NO_LEAK = 1
    LEAK = 2


class AlarmState(IntEnum):
    CLEAR = 0
    LEAK = 1
    UNCERTAIN = 2


class LabelDelivery(msgspec.Struct, frozen=True):
    """(start_s, end_s, value) of the labels after the sensor's cursor, oldest first, or of all if `is_reset`.

    `time_s` is the present on the cloud's clock.
    """

    cursor: int
    is_reset: bool
    time_s: int
    labels: list[tuple[int, int, int]]


class AlarmRule(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An alarm starts after `night_count` consecutive nights with a score bin above `threshold_bin`."""

    threshold_bin: Annotated[int, msgspec.Meta(ge=0, le=255)]
    night_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_RULE_NIGHT_COUNT)]


class AlarmMark(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A sensor's alarm state after its event number `sequence`."""

    sequence: int = 0
    state: AlarmState = AlarmState.CLEAR

    def is_after(self, other: "AlarmMark") -> bool:
        """Sequence numbers run from 1 to SEQUENCE_MODULUS, and 0 stands for no event."""
        if not (self.sequence and other.sequence):
            return self.sequence > other.sequence
        return 0 < (self.sequence - other.sequence) % SEQUENCE_MODULUS <= SEQUENCE_MODULUS // 2


class AlarmEvent(msgspec.Struct, frozen=True, gc=False):
    """A change of the alarm state, whose first night began `age_s` ago."""

    mark: AlarmMark
    age_s: int
    score_bin: int


class Status(msgspec.Struct, frozen=True, gc=False):
    """What a sensor hears with its held release.

    `night_bins` has one score bin per night, or 0 without clips, back from the latest night with clips, which
    is `night_age` nights ago. Bit i of `uncertain_nights` belongs to `night_bins[i]`. `evaluation` counts the
    labelled clips that no vote has used: true and false negatives, false and true positives. `events` are the
    oldest ones without a receipt.
    """

    rule: AlarmRule
    mark: AlarmMark
    night_age: int
    night_bins: bytes
    uncertain_nights: int
    evaluation: tuple[int, ...]
    events: tuple[AlarmEvent, ...] = ()


def encode_labels(delivery: LabelDelivery) -> bytes:
    parts = [encode_varint(delivery.cursor << 1 | delivery.is_reset), delivery.time_s.to_bytes(4)]
    previous_s = delivery.time_s
    for start_s, end_s, value in delivery.labels:
        parts += [encode_signed_varint(start_s - previous_s), encode_varint((end_s - start_s) << 2 | value)]
        previous_s = end_s
    return b"".join(parts)


def decode_labels(data: bytes) -> LabelDelivery:
    reader, labels = PayloadReader(data), list[tuple[int, int, int]]()
    cursor, is_reset = divmod(reader.read_varint(33), 2)
    time_s = end_s = int.from_bytes(reader.read_bytes(4))
    while not reader.is_at_end:
        start_s, length_field = end_s + reader.read_signed_varint(), reader.read_varint(34)
        end_s = start_s + (length_field >> 2)
        if not 0 <= start_s < end_s <= MAX_TIME_S:
            raise ValueError(f"a label spans {start_s} to {end_s}, expected a range in 0 to {MAX_TIME_S}")
        labels.append((start_s, end_s, LabelValue(length_field & 3)))
    return LabelDelivery(cursor, bool(is_reset), time_s, labels)


def is_time_only(data: bytes) -> bool:
    """Whether a LABELS section has cursor 0, no reset and no label."""
    return data[:-4] == b"\0"


def encode_rule(rule: AlarmRule) -> bytes:
    return bytes([rule.threshold_bin, rule.night_count])


def decode_rule(data: bytes) -> AlarmRule:
    if len(data) != 2 or not 1 <= data[1] <= MAX_RULE_NIGHT_COUNT:
        raise ValueError(f"alarm rule {data[:3].hex()} is not a bin and 1 to {MAX_RULE_NIGHT_COUNT} nights")
    return AlarmRule(data[0], data[1])


def encode_mark(mark: AlarmMark) -> bytes:
    return encode_varint(mark.sequence << 2 | mark.state)


def decode_mark(data: bytes) -> AlarmMark:
    reader = PayloadReader(data)
    mark = _read_mark(reader)
    reader.check_end()
    return mark


def encode_status(status: Status) -> bytes:
    parts = [
        encode_rule(status.rule),
        encode_mark(status.mark),
        encode_varints(*status.evaluation, status.night_age, status.uncertain_nights, len(status.night_bins)),
        status.night_bins,
    ]
    for event in status.events:
        parts += [encode_mark(event.mark), encode_varint(event.age_s), event.score_bin.to_bytes()]
    return b"".join(parts)


def decode_status(data: bytes) -> Status:
    reader, events = PayloadReader(data), []
    rule, mark = decode_rule(reader.read_bytes(2)), _read_mark(reader)
    *evaluation, night_age, uncertain_nights, night_count = (reader.read_varint(16) for _ in range(7))
    night_bins = reader.read_bytes(night_count)
    while not reader.is_at_end:
        events.append(AlarmEvent(_read_mark(reader), reader.read_varint(), reader.read_byte()))
    if night_count > STATUS_NIGHT_COUNT or len(events) > MAX_PENDING_ALARM_COUNT:
        raise ValueError(
            f"the status has {night_count} nights and {len(events)} events, "
            f"expected at most {STATUS_NIGHT_COUNT} and {MAX_PENDING_ALARM_COUNT}"
        )
    return Status(rule, mark, night_age, night_bins, uncertain_nights, tuple(evaluation), tuple(events))


def truncate_status(status: Status, max_size_bytes: int) -> Status | None:
    """Omit later events, and then earlier nights, until `status` fits. Return None if it cannot."""
    while len(encode_status(status)) > max_size_bytes:
        if len(status.events) > 1:
            status = msgspec.structs.replace(status, events=status.events[:-1])
        elif len(status.night_bins) > 1:
            status = msgspec.structs.replace(status, night_bins=status.night_bins[:-1])
        else:
            return None
    return status


def _read_mark(reader: PayloadReader) -> AlarmMark:
    value = reader.read_varint(2 + SEQUENCE_MODULUS.bit_length())
    return AlarmMark(value >> 2, AlarmState(value & 3))
