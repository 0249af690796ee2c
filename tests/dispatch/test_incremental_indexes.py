"""Each incrementally updated index equals a naive computation, and reads only what changed."""

import random
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.api.history_index import HistoryIndex
from maskvote.cloud.api.paging import PageRequest
from maskvote.cloud.dispatch import cursors, linked_alarms
from maskvote.cloud.dispatch.actions import Action, ActionKind, ActionTable, Details, Status
from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, SILENCE_BIT
from maskvote.cloud.dispatch.alarm_list import AlarmFilter, AlarmList
from maskvote.cloud.dispatch.event_stream import ENTRY_SHIFT, STEP_SHIFT, EventStream
from maskvote.cloud.dispatch.groups import find_groups
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.field import event_index, label_ranges, queries
from maskvote.cloud.field.alarm_events import AlarmEvent, append_event, decode_events, encode_events
from maskvote.cloud.field.alarm_history import LATEST_EVENT_ROW, summarize_events
from maskvote.cloud.field.alarm_queries import list_alarm_events, order_alarm_events
from maskvote.cloud.state.commands import SiteColumns
from maskvote.cloud.state.part_chunks import JoinedChunks
from maskvote.cloud.state.sites import MOVE_ROW, ROWS_PART, SiteTable
from maskvote.consensus import reader
from maskvote.field.nights import AlarmState
from maskvote.protocol.field_messages import LABEL_ROW, MAX_TIME_S
from tests.cloud.dashboard.large_fleet import create_snapshot
from tests.dispatch.dispatch_harness import METERS_PER_DEGREE

SENSOR_COUNT = 12


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(event_index, "BLOCK_SIZE", 4)
    monkeypatch.setattr(event_index, "MIN_BATCH_SENSOR_COUNT", 3)


def create_empty_snapshot():
    """The first sensors are on a line, 150 m apart. Sensor 0 was beside the last one until time 10."""
    field, sensors = create_snapshot(), np.arange(SENSOR_COUNT)
    latest = np.zeros(len(field.districts), LATEST_EVENT_ROW)
    columns = SiteColumns(list(60 + 150 * sensors / METERS_PER_DEGREE), [10.0] * SENSOR_COUNT)
    sites = SiteTable(SiteTable().build_parts(sensors, columns)[ROWS_PART])
    last = sites.take_rows(sensors[-1:])[0]
    moves = np.array([(0, 10, last["latitude"], last["longitude"])], MOVE_ROW).tobytes()
    field = replace(field, encoded_events={}, latest_events=latest, latest_silences=latest)
    return DispatchSnapshot(field, replace(sites, moves=moves))


def set_events(snapshot, sensor, events):
    field = snapshot.field
    tables, data = (field.latest_events.copy(), field.latest_silences.copy()), encode_events(events)
    for table, row in zip(tables, summarize_events(data, tables[0]["change_count"][sensor] + 1), strict=True):
        table[sensor] = row
    encoded = field.encoded_events | {sensor: data}
    field = replace(field, encoded_events=encoded, latest_events=tables[0], latest_silences=tables[1])
    return replace(snapshot, field=field)


def iterate_histories(seed, step_count=60):
    """Yield snapshots with new, late and expired events, actions that precede their alarm, and restores."""
    rng, snapshot = random.Random(seed), create_empty_snapshot()
    for step in range(step_count):
        for sensor in rng.sample(range(SENSOR_COUNT), rng.choice([1, 1, 5])):
            events = decode_events(snapshot.field.encoded_events.get(sensor, b""))
            is_silence, time_s = rng.random() < 0.3, max(1, step // 2 - rng.choice([0, 0, 0, 9]))
            own = [event for event in events if event.is_silence == is_silence]
            state = AlarmState.SILENT if is_silence else AlarmState.LEAK
            state = AlarmState.CLEAR if own and own[-1].state else state
            append_event(events, AlarmEvent(is_silence, logged_s=time_s, state=state))
            snapshot = set_events(snapshot, sensor, events[rng.random() < 0.1 :])
        key = rng.randrange(SENSOR_COUNT) << SENSOR_SHIFT | rng.choice([0, SILENCE_BIT]) | rng.randint(1, 3)
        action = Action(key, step + 1, rng.randrange(30), rng.randrange(3), status=rng.choice(list(Status)))
        snapshot = replace(snapshot, actions=snapshot.actions.append_actions([action]))
        if rng.random() < 0.03:
            snapshot = replace(snapshot, actions=ActionTable(), incarnation=rng.choice([0, step]))
        yield snapshot


def list_stream_naively(snapshot):
    """Return (time_s, key, sequence, origin) in the stream's order."""
    by_alarm = {}
    for sensor, data in snapshot.field.encoded_events.items():
        for event in decode_events(data):
            key = sensor << SENSOR_SHIFT | event.is_silence * SILENCE_BIT | event.number
            by_alarm.setdefault(key, []).append((event.step << STEP_SHIFT, event.logged_s, -1 - event.step))
    for action in map(snapshot.actions.read_action, range(len(snapshot.actions.rows))):
        sequence = action.step << STEP_SHIFT | action.entry << ENTRY_SHIFT
        by_alarm.get(action.key, []).append((sequence, action.time_s, action.entry << 8 | action.kind))
    return sorted(
        (max(other[1] for other in items if other[0] <= sequence), key, sequence, origin)
        for key, items in by_alarm.items()
        for sequence, _, origin in items
    )


@pytest.mark.parametrize("seed", range(4))
def test_an_updated_stream_has_the_order_and_the_cursors_of_a_sort_of_all_events(seed):
    stream = None
    for step, snapshot in enumerate(iterate_histories(seed)):
        stream = EventStream(snapshot, snapshot.field.districts, stream)
        if step % 10 < 9:
            continue
        times_s, keys, sequences, origins = np.array(list_stream_naively(snapshot)).T
        hashes = cursors.compute_event_hashes(keys, 0 * keys, origins, 0 * keys + snapshot.incarnation)
        texts = cursors.encode_cursors(np.insert(hashes.cumsum(), 0, 0).take, np.arange(len(keys)) + 1)
        events = stream.read_page(None, 999, 200, True).events
        assert [(e.time_s, e.sequence, e.cursor) for e in events] == list(
            zip(times_s, sequences, texts, strict=True)
        )
        assert stream.read_page(texts[4], 3, 200, True).events == events[5:8]
        assert stream.list_sensor_events(1, 200) == [e for e in events if e.sensor_id == "sensor-1"]


@pytest.mark.parametrize("limits", [{}, {"MAX_PAIR_COUNT": 3}, {"MIN_SEARCH_BUDGET": 600}])
def test_the_linked_sensors_give_the_groups_of_the_whole_history(limits, monkeypatch):
    for name, value in limits.items():
        monkeypatch.setattr(linked_alarms, name, value)
    for seed in range(3):
        *_, snapshot = iterate_histories(seed)
        keys = snapshot.spans.keys[snapshot.spans.keys & SILENCE_BIT == 0]
        expected = find_groups(snapshot, keys, 200)[0].tolist()
        assert 1 < len(set(expected)) < len(keys)
        assert [
            linked_alarms.find_linked_groups(snapshot, key, 200)[0][0] for key in keys[:, None]
        ] == expected


@pytest.mark.parametrize(("seed", "stride", "limit"), [(0, 1, 1), (1, 3, 2), (2, 1, 7)])
def test_the_pages_of_an_updated_history_index_have_all_selected_events(seed, stride, limit):
    index = None
    for snapshot in iterate_histories(seed):
        index = HistoryIndex(snapshot.field, index)
    field, is_selected = snapshot.field, np.arange(SENSOR_COUNT) % stride == 0
    rows, cursor = index.read_page(is_selected, PageRequest(limit))
    rows = list(rows)
    while cursor is not None:
        page, cursor = index.read_page(is_selected, PageRequest(limit, cursor))
        rows[:0] = page
    order = order_alarm_events(field).indexes
    assert rows == list(list_alarm_events(field, order[is_selected[field.events[0][order]]]))


def test_no_read_decodes_the_past_alarms_of_other_sensors():
    class RecordingEvents(dict):
        def __getitem__(self, sensor):
            read_sensors.add(sensor)
            return super().__getitem__(sensor)

        def values(self):
            read_sensors.update(self)
            return super().values()

    snapshot, read_sensors, events = create_empty_snapshot(), set(), []
    for time_s, state in ((20, AlarmState.LEAK), (21, AlarmState.CLEAR)):
        append_event(events, AlarmEvent(False, logged_s=time_s, state=state))
    for sensor in range(SENSOR_COUNT):
        snapshot = set_events(snapshot, sensor, events)
    closures = [Action(sensor << SENSOR_SHIFT | 1, 1, status=Status.CLOSED) for sensor in range(SENSOR_COUNT)]
    snapshot = replace(snapshot, actions=ActionTable().append_actions(closures))
    stream = EventStream(snapshot, snapshot.field.districts)
    append_event(events, AlarmEvent(False, logged_s=99, state=AlarmState.LEAK))
    snapshot = set_events(snapshot, 5, events)
    field = replace(snapshot.field, encoded_events=RecordingEvents(snapshot.field.encoded_events))
    snapshot = replace(snapshot, field=field)
    assert len(AlarmList(snapshot).select_ranks(AlarmFilter())) == 1
    assert len(AlarmList(snapshot, 0, True, 5).select_ranks(AlarmFilter(statuses=tuple(Status)))) == 2
    queries.evaluate_release(field)
    assert EventStream(snapshot, field.districts, stream).list_sensor_events(5, 0)[-1].time_s == 99
    assert read_sensors == {5}


TEXTS = st.sampled_from(["", "short", "long " * 9, "\N{DROPLET}" * 30])
ACTIONS = st.builds(
    Action,
    key=st.integers(0, 4),
    **dict.fromkeys(("entry", "time_s", "step"), st.integers(0, 99)),
    kind=st.just(ActionKind.ASSIGNED),
    status=st.sampled_from([Status.CLOSED, Status.ASSIGNED]),
    details=st.builds(Details, assignee=TEXTS, comment=TEXTS),
)


@given(st.lists(st.lists(ACTIONS, min_size=1, max_size=4), max_size=8))
def test_an_extended_action_table_equals_a_naive_list(batches):
    table, actions, latest, closed_times_s = ActionTable(), [], {}, []
    with patch.object(reader, "MAX_ENTRY_SIZE_BYTES", 3200):
        for batch in batches:
            table.append_actions(batch[::-1])  # A pending verdict forks the table.
            table, actions = table.append_actions(batch), actions + batch
    for index, action in enumerate(actions):
        since_s = closed_times_s[latest[action.key]] if action.key in latest else MAX_TIME_S
        since_s = action.time_s if since_s == MAX_TIME_S else since_s
        closed_times_s.append(since_s if action.status is Status.CLOSED else MAX_TIME_S)
        latest[action.key] = index
    assert list(map(table.read_action, range(len(table.rows)))) == actions
    assert table.latest_indexes.tolist() == [latest[key] for key in sorted(latest)]
    assert table.closed_times_s.tolist() == closed_times_s


def test_a_long_text_is_stored_once_for_all_alarms_and_their_later_actions():
    actions = [Action(key, details=Details(comment="x" * 500)) for key in range(100)]
    table = ActionTable().append_actions(actions).append_actions(actions)
    assert b"".join(table.get_parts().values()).count(b"x" * 500) == 1


@given(
    st.lists(st.tuples(st.integers(0, 9), st.lists(st.text("ab", max_size=9).map(str.encode), max_size=3)))
)
def test_no_successor_changes_the_data_of_joined_chunks(steps):
    versions = [JoinedChunks([b"a" * 40])]
    for index, added in steps:
        previous = versions[min(index, len(versions) - 1)]
        versions.append(JoinedChunks([*previous.chunks[: None if index % 3 else -1], *added], previous))
    assert all(version.data.tobytes() == b"".join(version.chunks) for version in versions)


def test_the_label_ranges_of_an_extended_table_resolve_only_the_sensors_with_new_rows():
    rows = np.array([(1 + i, i % 20, 7 * i % 50, 7 * i % 50 + 9, i % 3) for i in range(102)], LABEL_ROW)
    cache, held = label_ranges.LabelRangeCache(), JoinedChunks([rows[:100].tobytes()])
    cache.get_ranges(held.data.view(LABEL_ROW))
    with patch.object(
        label_ranges, "compute_label_ranges", wraps=label_ranges.compute_label_ranges
    ) as compute:
        ranges = cache.get_ranges(JoinedChunks([rows.tobytes()], held).data.view(LABEL_ROW))
    assert set(compute.call_args.args[0]["sensor"]) == {0, 1}
    assert sorted(ranges.tolist()) == sorted(label_ranges.compute_label_ranges(rows).tolist())
