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
    labels: Rows, sensors: NDArray[np.integer], starts_s: NDArray[np.integer], stops_s: NDArray[np.integer]
) -> NDArray[np.uint8]:
    """Return the highest LabelValue of each of `sensors`, from the corresponding start to its stop.

    A no-leak label after a repair thus does not hide that the crew has found a leak.
    """
    cutoffs_s = np.full(int(sensors.max(initial=0)) + 2, MAX_TIME_S, np.uint32)  # The last is for all higher.
    np.minimum.at(cutoffs_s, sensors, starts_s.astype(np.uint32))
    labels = labels.compress(labels["end_s"] > cutoffs_s.min())  # It is far cheaper than the next test.
    rows = resolve_labels(labels[labels["end_s"] > cutoffs_s.take(labels["sensor"], mode="clip")])
    values, stop_keys = np.zeros(len(sensors), np.uint8), sensors.astype(np.int64) << 32 | stops_s
    for value in (LabelValue.NO_LEAK, LabelValue.LEAK):
        selected = rows[rows["value"] == value]
        # Resolved rows do not overlap, so their starts and their ends have the same order.
        start_keys, end_keys = (
            np.sort(np.append(selected["sensor"].astype(np.int64) << 32 | selected[name], -1))
            for name in ("start_s", "end_s")
        )
        last_end_keys = end_keys[start_keys.searchsorted(stop_keys, "right") - 1]
        values[last_end_keys > (sensors.astype(np.int64) << 32 | starts_s)] = value
    return values
