"""The lists of the open alarms, and of all events."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field import views
from maskvote.cloud.field.alarm_events import Cause, format_alarm_id
from maskvote.cloud.field.silence import compute_silence
from maskvote.cloud.field.snapshot import FieldSnapshot, iterate_rows
from maskvote.field.labels import resolve_labels
from maskvote.field.night_calendar import DAY_S, load_calendar
from maskvote.field.nights import AlarmState, get_score_margin
from maskvote.protocol.field_messages import MAX_TIME_S, Rows

_NOTES = {
    Cause.SCORES: "",
    Cause.NO_CONTACT: "no radio contact",
    Cause.NO_RECORDINGS: "no recent recordings",
    Cause.NO_SCORES: "no scores",
}


def list_alarms(snapshot: FieldSnapshot, limit: int, is_limit_per_state: bool = False) -> views.Alarms:
    """Leaks come first, then uncertain and silent sensors; among each, the unlabelled, loud and old ones."""
    now_s, calendar = snapshot.time_s, load_calendar(snapshot.policy.time_zone)
    sensors = np.flatnonzero((snapshot.latest_events["state"] > 0) & (snapshot.districts >= 0))
    events, summaries = snapshot.latest_events.take(sensors), snapshot.summaries.take(sensors)
    states, starts_s = events["state"], events["start_s"].astype(np.int64)
    is_silent = states == AlarmState.SILENT
    silence = compute_silence(summaries, snapshot.contacts.take(sensors), calendar, now_s, snapshot.genesis_s)
    causes = silence.causes * (is_silent | (silence.deadlines_s <= now_s) & ~snapshot.is_unknown[sensors])
    bins = (
        np.where(summaries["last_bin"], summaries["last_bin"], events["score_bin"]).astype(np.int64)
        * ~is_silent
    )
    silent_counts = np.maximum(1, -((starts_s - now_s) // DAY_S)) * (starts_s > 0)
    night_counts = np.where(is_silent, silent_counts, summaries["alarm_night_count"])
    labels = _find_alarm_labels(snapshot.labels, sensors, np.where(is_silent, MAX_TIME_S, starts_s), now_s)
    order = np.lexsort((starts_s, -bins, labels > 0, states))
    first_indexes = np.searchsorted(states[order], states[order]) if is_limit_per_state else 0
    order = order[np.arange(len(order)) - first_indexes < limit]
    columns = sensors, snapshot.districts[sensors], states, starts_s, night_counts, bins, labels, causes
    rows = [
        views.AlarmRow(
            snapshot.sensor_names[sensor],
            snapshot.district_names[district],
            ("leak", "uncertain", "silent")[state - 1],
            start_s or None,
            night_count or None,
            get_score_margin(score_bin) if score_bin else None,
            (None, "no_leak", "leak")[label],
            _NOTES[cause],
            format_alarm_id(snapshot.sensor_names[sensor], state == AlarmState.SILENT, *numbers),
            snapshot.is_current,
        )
        for sensor, district, state, start_s, night_count, score_bin, label, cause, *numbers in iterate_rows(
            np.column_stack([*columns, events["number"], events["restore_index"]])[order]
        )
    ]
    _, leak_count, uncertain_count, silent_count = np.bincount(states, minlength=len(AlarmState)).tolist()
    return views.Alarms(
        now_s,
        leak_count,
        uncertain_count,
        silent_count,
        rows,
        snapshot.release_number is not None,
        snapshot.unreported_districts,
        int(np.count_nonzero((states == AlarmState.LEAK) & (labels == 0))),
        snapshot.is_current,
    )


def list_alarm_events(snapshot: FieldSnapshot, limit: int) -> Iterator[views.AlarmEventRow]:
    """Return the last `limit` events by time. Each sensor's stay in order, whatever the clocks said."""
    sensors, events = snapshot.events
    order = np.lexsort((events["sequence"], sensors))
    times_s = np.maximum.accumulate(sensors[order] << 32 | events["logged_s"][order]) & MAX_TIME_S
    order = order[np.argsort(times_s, kind="stable")][-limit:]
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


def _find_alarm_labels(
    labels: Rows, sensors: NDArray[np.intp], starts_s: NDArray[np.integer], now_s: int
) -> NDArray[np.uint8]:
    """Return each sensor's highest LabelValue from its start to `now_s`. `sensors` ascend.

    A no-leak label after a repair thus does not hide that the crew has found a leak.
    """
    cutoffs_s = np.full(int(sensors.max(initial=0)) + 2, MAX_TIME_S, np.uint32)  # The last is for all higher.
    cutoffs_s[sensors] = starts_s
    rows = resolve_labels(labels[labels["end_s"] > cutoffs_s.take(labels["sensor"], mode="clip")])
    rows = rows[(rows["end_s"] > cutoffs_s[rows["sensor"]]) & (rows["start_s"] <= now_s)]
    values = np.zeros(len(sensors), np.uint8)
    np.maximum.at(values, np.searchsorted(sensors, rows["sensor"]), rows["value"])
    return values
