"""One sequence of every alarm's changes of state and actions: by time, and in order within each alarm."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.dispatch import alarm_keys, cursors, views
from maskvote.cloud.dispatch.actions import ActionKind
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, SILENCE_BIT
from maskvote.cloud.dispatch.groups import find_groups
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.field.alarm_events import AlarmEvent, Cause
from maskvote.field.nights import AlarmState, get_score_margin
from maskvote.protocol.field_messages import MAX_TIME_S

# `sequence` has the state's step, an action's entry, and a bit for a verdict. No restore repeats an entry.
# The lowest bit is left to the forwarder.
STEP_SHIFT, ENTRY_SHIFT, VERDICT_BIT = 34, 2, 2


class EventStream:
    """`districts` is by sensor index, and includes the revoked sensors."""

    def __init__(self, snapshot: DispatchSnapshot, districts: NDArray[np.integer]) -> None:
        self._snapshot, self._districts = snapshot, districts
        changes, actions, spans = snapshot.field.events[1], snapshot.actions.rows, snapshot.spans
        # An action waits until this node has its alarm. A negative source is the complement of its row.
        action_indexes = np.flatnonzero(alarm_keys.find_keys(spans.keys, actions["key"]) >= 0)
        actions = actions.take(action_indexes)
        sources = np.append(np.arange(len(changes)), ~action_indexes)
        keys = np.append(snapshot.event_keys, actions["key"])
        steps = np.append(changes["step"], actions["step"]).astype(np.int64)
        entries, is_verdict = actions["entry"].astype(np.int64), actions["kind"] >= ActionKind.REPAIR_FAILED
        sequences = steps << STEP_SHIFT
        sequences[len(changes) :] |= entries << ENTRY_SHIFT | is_verdict * VERDICT_BIT
        order = np.lexsort((sequences, keys))
        sources, keys, sequences = sources[order], keys[order], sequences[order]
        is_first = np.diff(keys, prepend=-1) != 0
        times_s, alarm_indexes = (
            np.append(changes["logged_s"], actions["time_s"])[order],
            is_first.cumsum() - 1,
        )
        times_s = np.maximum.accumulate(alarm_indexes << 32 | times_s) & MAX_TIME_S
        origins = np.append(-1 - changes["step"].astype(np.int64), entries << 8 | actions["kind"])
        columns = np.stack(
            [keys, spans.restore_indexes[alarm_indexes], origins[order], sequences, times_s, sources]
        )
        self._columns = columns[:, np.argsort(times_s, kind="stable")]
        # A cursor from before a restore starts again, so that its reader learns which events remain.
        incarnations = np.full(len(keys), snapshot.incarnation)
        self._digests = cursors.compute_prefix_digests(*self._columns[:3], incarnations)

    def read_page(self, after: str | None, limit: int, radius_m: float, is_current: bool) -> views.EventPage:
        start = 0 if after is None else cursors.find_position(self._digests, after)
        stop = min(start + limit, event_count := self._columns.shape[1])
        events = self._build_events(np.arange(start, stop), radius_m) if start < stop else []
        (cursor,) = cursors.encode_cursors(self._digests, np.array([stop]))
        return views.EventPage(events, cursor, stop < event_count, is_current, self._snapshot.incarnation)

    def list_sensor_events(self, sensor: int, radius_m: float) -> list[views.Event]:
        return self._build_events(np.flatnonzero(self._columns[0] >> SENSOR_SHIFT == sensor), radius_m)

    def _build_events(self, positions: NDArray[np.intp], radius_m: float) -> list[views.Event]:
        snapshot, columns = self._snapshot, self._columns[:, positions]
        names, sensors, events = snapshot.field.sensor_names, columns[0] >> SENSOR_SHIFT, []
        for (key, restore_index, _, sequence, time_s, source), group, district, site, cursor in zip(
            columns.T.tolist(),
            np.column_stack(find_groups(snapshot, columns[0], radius_m)).tolist(),
            self._districts[sensors].tolist(),
            zip(*snapshot.sites.list_columns(sensors), strict=True),
            cursors.encode_cursors(self._digests, positions + 1),
            strict=True,
        ):
            alarm_id = alarm_keys.format_key(names, key, restore_index)
            event_type, number, fields = self._describe_source(source)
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

    def _describe_source(self, source: int) -> tuple[Any, int, dict[str, Any]]:
        """Return the event's type, the number in its ID, and the fields of that type."""
        if source < 0:
            action = self._snapshot.actions.read_action(~source)
            names = ("operator", "assignee", "work_order", "comment", "outcome")
            fields = {name: getattr(action.details, name) for name in names}
            return ActionKind(action.kind).name.lower(), action.entry, fields
        change = AlarmEvent._make(self._snapshot.field.events[1][source].item())
        fields = {
            "start_s": change.start_s or None,
            "cause": Cause(change.cause).name.lower(),
            "score": get_score_margin(change.score_bin) if change.score_bin else None,
        }
        return AlarmState(change.state).name.lower(), change.step, fields
