"""The history of the alarms, and their labels."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field import views
from maskvote.cloud.field.alarm_events import Cause, format_alarm_id
from maskvote.cloud.field.snapshot import FieldSnapshot, iterate_rows
from maskvote.field.labels import resolve_labels
from maskvote.field.nights import AlarmState
from maskvote.protocol.field_messages import MAX_TIME_S, LabelValue, Rows

# Both cover their limits. With a time of 32 bits, an event's key fits the 63 bits of a page's cursor.
SENSORS_PER_SECOND, KEYS_PER_SENSOR = 2**21, 2**10


class OrderedEvents(NamedTuple):
    """`indexes` are of `snapshot.events`. `keys` ascend strictly, and no other sensor's event changes one."""

    indexes: NDArray[np.intp]
    keys: NDArray[np.int64]


def order_alarm_events(snapshot: FieldSnapshot) -> OrderedEvents:
    """Order the events by time, and then by sensor. Each sensor's stay in order, whatever clocks said."""
    order, times_s = order_by_sensor(snapshot)
    keys = (times_s * SENSORS_PER_SECOND + snapshot.events[0][order]) * KEYS_PER_SENSOR
    by_key, positions = np.argsort(keys, kind="stable"), np.arange(len(keys))
    # Equal keys become consecutive ones.
    return OrderedEvents(order[by_key], np.maximum.accumulate(keys[by_key] - positions) + positions)


def order_by_sensor(snapshot: FieldSnapshot) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
    """Return the indexes of `snapshot.events` by sensor and sequence, and their non-decreasing times."""
    sensors, events = snapshot.events
    order = np.argsort(sensors << 32 | events["sequence"], kind="stable")
    return order, np.maximum.accumulate(sensors[order] << 32 | events["logged_s"][order]) & MAX_TIME_S


def sort_alarm_events(snapshot: FieldSnapshot) -> NDArray[np.intp]:
    return order_alarm_events(snapshot).indexes


def list_alarm_events(snapshot: FieldSnapshot, order: NDArray[np.intp]) -> Iterator[views.AlarmEventRow]:
    """`order` has indexes of `snapshot.events`."""
    sensors, events = snapshot.events
    names = ("sequence", "state", "start_s", "logged_s", "is_silence", "cause", "number", "restore_index")
    state_names, cause_names = ([member.name.lower() for member in kind] for kind in (AlarmState, Cause))
    return (
        views.AlarmEventRow(
            snapshot.sensor_names[sensor],
            sequence,
            state_names[state],
            start_s or logged_s,
            logged_s,
            format_alarm_id(snapshot.sensor_names[sensor], is_silence, *numbers),
            cause_names[cause],
            snapshot.is_current,
        )
        for sensor, sequence, state, start_s, logged_s, is_silence, cause, *numbers in iterate_rows(
            np.column_stack([sensors[order], *(events[name][order] for name in names)])
        )
    )


def find_alarm_labels(
    labels: Rows, sensors: NDArray[np.integer], starts_s: NDArray[np.integer], now_s: int
) -> NDArray[np.uint8]:
    """Return the highest LabelValue of each of `sensors`, from the corresponding start to `now_s`.

    A no-leak label after a repair thus does not hide that the crew has found a leak.
    """
    cutoffs_s = np.full(int(sensors.max(initial=0)) + 2, MAX_TIME_S, np.uint32)  # The last is for all higher.
    np.minimum.at(cutoffs_s, sensors, starts_s.astype(np.uint32))
    labels = labels.compress(labels["end_s"] > cutoffs_s.min())  # It is far cheaper than the next test.
    rows = resolve_labels(labels[labels["end_s"] > cutoffs_s.take(labels["sensor"], mode="clip")])
    rows, values = rows[rows["start_s"] <= now_s], np.zeros(len(sensors), np.uint8)
    for value in (LabelValue.NO_LEAK, LabelValue.LEAK):
        ends_s, selected = np.zeros_like(cutoffs_s), rows[rows["value"] == value]
        np.maximum.at(ends_s, selected["sensor"], selected["end_s"])
        values[ends_s[sensors] > starts_s] = value
    return values
