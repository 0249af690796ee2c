"""One sequence of every alarm's changes of state and actions: by time, and in order within each alarm."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.dispatch import alarm_keys, cursors, views
from maskvote.cloud.dispatch.actions import ActionKind
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, SILENCE_BIT, Keys
from maskvote.cloud.dispatch.closures import format_repair_time
from maskvote.cloud.dispatch.groups import find_stop_times_s
from maskvote.cloud.dispatch.linked_alarms import find_linked_groups
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.field.alarm_events import AlarmEvent, Cause
from maskvote.cloud.field.event_index import (
    Entries,
    EventIndex,
    build_event_keys,
    count_earlier_equals,
    get_key_sensors,
)
from maskvote.field.night_calendar import load_calendar
from maskvote.field.nights import AlarmState, get_score_margin
from maskvote.protocol.field_messages import MAX_TIME_S, Rows

# `sequence` has the state's step, an action's entry, and a bit for a verdict. No restore repeats an entry.
# The lowest bit is left to the forwarder.
STEP_SHIFT, ENTRY_SHIFT, VERDICT_BIT = 34, 2, 2


class _Events(NamedTuple):
    """Some sensors' events, by alarm and sequence.

    A source is an index of `changes`, or if it is negative the complement of an action's row.
    """

    keys: Keys
    restore_indexes: NDArray[np.uint32]
    origins: NDArray[np.int64]
    sequences: NDArray[np.int64]
    times_s: NDArray[np.int64]
    sources: NDArray[np.intp]
    changes: Rows

    def build_index_keys(self) -> NDArray[np.uint64]:
        return build_event_keys(self.times_s, self.keys >> SENSOR_SHIFT)


def _list_events(snapshot: DispatchSnapshot, sensors: NDArray[np.intp]) -> _Events:
    snapshot = snapshot.select_sensors(sensors)
    changes, keys, spans = snapshot.field.events[1], snapshot.event_keys, snapshot.spans
    rows = snapshot.actions.find_sensor_rows(sensors)
    # An action waits until this node has its alarm.
    rows = rows[alarm_keys.find_keys(spans.keys, snapshot.actions.rows["key"][rows]) >= 0]
    actions = snapshot.actions.rows.take(rows)
    entries, is_verdict = actions["entry"].astype(np.int64), actions["kind"] >= ActionKind.REPAIR_FAILED
    sequences = (
        actions["step"].astype(np.int64) << STEP_SHIFT | entries << ENTRY_SHIFT | is_verdict * VERDICT_BIT
    )
    order, action_alarms = np.lexsort((sequences, actions["key"])), spans.keys.searchsorted(actions["key"])
    steps, alarms = changes["step"].astype(np.int64), (np.diff(keys, prepend=-1) != 0).cumsum() - 1
    # The changes are already in order, and an action follows the change with its step.
    positions = (alarms << 32 | steps).searchsorted((action_alarms << 32 | actions["step"])[order], "right")
    alarms, origins, sequences, times_s, sources = (
        np.insert(of_changes, positions, of_actions[order])
        for of_changes, of_actions in (
            (alarms, action_alarms),
            (-1 - steps, entries << 8 | actions["kind"]),
            (steps << STEP_SHIFT, sequences),
            (changes["logged_s"], actions["time_s"]),
            (np.arange(len(changes)), ~rows),
        )
    )
    times_s = np.maximum.accumulate(alarms << 32 | times_s) & MAX_TIME_S
    return _Events(
        spans.keys[alarms], spans.restore_indexes[alarms], origins, sequences, times_s, sources, changes
    )


class EventStream:
    """`districts` is by sensor index, and includes the revoked sensors.

    With this node's `previous` stream, only the sensors whose events or actions have changed are indexed.
    """

    def __init__(
        self,
        snapshot: DispatchSnapshot,
        districts: NDArray[np.integer],
        previous: "EventStream | None" = None,
    ) -> None:
        self._snapshot, self._districts = snapshot, districts
        if previous is None or previous._snapshot.incarnation != snapshot.incarnation:
            previous, index, sensors = self, EventIndex(), snapshot.field.find_changed_sensors(None)
        else:
            index, held = previous._index, previous._snapshot
            sensors = np.union1d(
                snapshot.field.find_changed_sensors(held.field),
                snapshot.actions.find_changed_sensors(held.actions),
            )
        self._index: EventIndex = index.update_sensors(sensors, previous._list_entries, self._list_entries)

    def read_page(self, after: str | None, limit: int, radius_m: float, is_current: bool) -> views.EventPage:
        index = self._index
        start = 0 if after is None else cursors.find_position(index.take_digests, len(index), after)
        stop = min(start + limit, len(index))
        sensors = get_key_sensors(index.take_keys(np.arange(start, stop)))
        events = self._build_events(sensors, start, stop, radius_m) if start < stop else []
        (cursor,) = cursors.encode_cursors(index.take_digests, np.array([stop]))
        return views.EventPage(events, cursor, stop < len(index), is_current, self._snapshot.incarnation)

    def list_sensor_events(self, sensor: int, radius_m: float) -> list[views.Event]:
        return self._build_events(np.array([sensor]), 0, len(self._index), radius_m)

    def _list_entries(self, sensors: NDArray[np.intp]) -> Entries:
        events = _list_events(self._snapshot, sensors)
        # A cursor from before a restore starts again, so that its reader learns which events remain.
        incarnations = np.full(len(events.keys), self._snapshot.incarnation)
        hashes = cursors.compute_event_hashes(
            events.keys, events.restore_indexes, events.origins, incarnations
        )
        return Entries(events.build_index_keys(), hashes)

    def _build_events(
        self, sensors: NDArray[np.intp], start: int, stop: int, radius_m: float
    ) -> list[views.Event]:
        """Return the events of `sensors` with a position from `start` to before `stop`."""
        snapshot, listed = self._snapshot, _list_events(self._snapshot, sensors)
        order = np.argsort(index_keys := listed.build_index_keys(), kind="stable")
        positions = self._index.find_positions(index_keys[order]) + count_earlier_equals(index_keys[order])
        is_selected = (start <= positions) & (positions < stop)
        order, positions = order[is_selected], positions[is_selected]
        columns = listed.keys, listed.restore_indexes, listed.sequences, listed.times_s, listed.sources
        names, sensors, events = snapshot.field.sensor_names, listed.keys[order] >> SENSOR_SHIFT, []
        stops_s = find_stop_times_s(snapshot.select_sensors(sensors), listed.keys[order])
        for (key, restore_index, sequence, time_s, source), group, district, site, cursor in zip(
            np.column_stack([column[order] for column in columns]).tolist(),
            np.column_stack(find_linked_groups(snapshot, listed.keys[order], radius_m)).tolist(),
            self._districts[sensors].tolist(),
            zip(*snapshot.sites.list_columns(sensors, stops_s), strict=True),
            cursors.encode_cursors(self._index.take_digests, positions + 1),
            strict=True,
        ):
            alarm_id = alarm_keys.format_key(names, key, restore_index)
            event_type, number, fields = self._describe_source(source, listed.changes)
            group_id = None if key & SILENCE_BIT else alarm_keys.format_group_id(names, *group)
            origin = names[key >> SENSOR_SHIFT], snapshot.field.district_names[district], group_id, *site
            event_id = f"{alarm_id}/{event_type}/{number}"
            events.append(
                views.Event(
                    event_id,
                    event_type,
                    alarm_id,
                    sequence,
                    time_s,
                    *origin,
                    cursor,
                    snapshot.incarnation,
                    **fields,
                )
            )
        return events

    def _describe_source(self, source: int, changes: Rows) -> tuple[Any, int, dict[str, Any]]:
        """Return the event's type, the number in its ID, and the fields of that type."""
        if source < 0:
            action = self._snapshot.actions.read_action(~source)
            names = ("operator", "assignee", "work_order", "comment", "outcome")
            fields = {name: getattr(action.details, name) for name in names}
            calendar = load_calendar(self._snapshot.field.policy.time_zone)
            fields["repaired"] = format_repair_time(action.details.repair_range_s, calendar)
            return ActionKind(action.kind).name.lower(), action.entry, fields
        change = AlarmEvent._make(changes[source].item())
        fields = {
            "start_s": change.start_s or None,
            "cause": Cause(change.cause).name.lower(),
            "score": get_score_margin(change.score_bin) if change.score_bin else None,
        }
        return AlarmState(change.state).name.lower(), change.step, fields
