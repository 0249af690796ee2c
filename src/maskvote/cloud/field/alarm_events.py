"""The starts and ends of one sensor's alarms. Every cloud node derives them, and they merge by set union.

An alarm's ID counts the sensor's alarms, so it depends on no rule, release, date or order of arrival
(journal/alarms-in-the-cloud.md). Silent alarms have their own count, since they depend on a clock.
A restore may have lost part of a count, so the IDs of later alarms also name that restore.
"""

import struct
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from maskvote.field.nights import AlarmState

MAX_EVENT_COUNT = 512  # retained per sensor, of silent alarms and of the others
_EVENT = struct.Struct("<?IIIIBBIHIIBI")
# An alarm passes through these in order, and again from the first if it is reopened.
_PHASES = {AlarmState.UNCERTAIN: 0, AlarmState.SILENT: 0, AlarmState.LEAK: 1, AlarmState.CLEAR: 2}
_PHASE_COUNT = 3
MIGRATED_COUNT = 2**32 - 1  # as the clip count and release of a migrated event, which no report can revise


class Cause(IntEnum):
    SCORES = 0
    LATE_CLIPS = 1  # of the night that caused the previous event
    REVOCATION = 2
    NO_CONTACT = 3
    NO_RECORDINGS = 4
    NO_SCORES = 5
    REPORTS_RESUMED = 6
    NO_REPORTS = 7  # ever, as from a sensor of release 0.3.0


class AlarmEvent(NamedTuple):
    """The first three fields identify it. `state` has lasted since `start_s`, which is 0 if unknown.

    `sequence` counts the sensor's events. `night` to `score_bin` describe the night that caused the event.
    """

    is_silence: bool
    number: int = 0
    step: int = 0
    logged_s: int = 0
    sequence: int = 0
    state: AlarmState = AlarmState.CLEAR
    cause: Cause = Cause.SCORES
    start_s: int = 0
    night: int = 0
    clip_count: int = 0
    release: int = 0
    score_bin: int = 0
    restore_index: int = 0  # of the last restore after disk loss that preceded the alarm


_INITIAL_EVENTS = AlarmEvent(False), AlarmEvent(True)
EVENT_ROW = np.dtype(
    [(name, f"<{code}") for name, code in zip(AlarmEvent._fields, _EVENT.format[1:], strict=True)]
)


def format_alarm_id(sensor_id: str, is_silence: bool, number: int, restore_index: int) -> str:
    return f"{sensor_id}-{'s' * is_silence}{number}" + (f"r{restore_index:x}" if restore_index else "")


def encode_events(events: Iterable[AlarmEvent]) -> bytes:
    """Of two nodes' versions of an event, the one logged first remains, as does an alarm's first restore."""
    ordered = sorted(events, reverse=True)
    indexes = dict(sorted(((event[:2], event.restore_index) for event in ordered), reverse=True))
    kept = sorted({event[:3]: event._replace(restore_index=indexes[event[:2]]) for event in ordered}.values())
    groups = ([event for event in kept if event.is_silence == is_silence] for is_silence in (False, True))
    return b"".join(_EVENT.pack(*event) for group in groups for event in group[-MAX_EVENT_COUNT:])


def decode_events(data: bytes) -> list[AlarmEvent]:
    """Return the events in the order of their alarms, those of silent alarms last."""
    return [
        AlarmEvent._make((*row[:5], AlarmState(row[5]), Cause(row[6]), *row[7:]))
        for row in _EVENT.iter_unpack(data)
    ]


def merge_events(held: bytes, other: bytes) -> bytes:
    return encode_events(decode_events(held + other))


def get_latest_event(events: Iterable[AlarmEvent], is_silence: bool = False) -> AlarmEvent:
    """Without any event of that kind, return the end of alarm 0."""
    selected = [event for event in events if event.is_silence == is_silence]
    return max(selected) if selected else _INITIAL_EVENTS[is_silence]


def append_event(events: list[AlarmEvent], event: AlarmEvent, reopens_alarm: bool = False) -> None:
    """Append `event` with its `number`, `step` and `sequence`."""
    latest = get_latest_event(events, event.is_silence)
    number, step = latest.number, latest.step + 1 + (_PHASES[event.state] - latest.step - 1) % _PHASE_COUNT
    if latest.state is AlarmState.CLEAR and not reopens_alarm:
        number, step = number + 1, _PHASES[event.state]
    sequence = 1 + max((earlier.sequence for earlier in events), default=0)
    events.append(event._replace(number=number, step=step, sequence=event.sequence or sequence))
