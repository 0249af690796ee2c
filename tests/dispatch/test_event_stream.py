"""The event stream's cursors, and the forwarder's outbox."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.api.webhook_delivery import Webhook
from maskvote.cloud.api.webhook_outbox import Message, Outbox
from maskvote.cloud.dispatch import cursors
from maskvote.cloud.dispatch.actions import Status, get_actions
from maskvote.cloud.dispatch.event_stream import EventStream
from maskvote.cloud.field.alarm_events import MAX_EVENT_COUNT
from maskvote.cloud.state import commands
from maskvote.cloud.state.sites import get_sites
from maskvote.errors import InputError
from tests.dispatch.dispatch_harness import DispatchCluster, format_day


def read_page(cluster, cloud, after=None, limit=99):
    node = cluster.get_node(cloud)
    stream = EventStream(node.dispatch.take_snapshot(), node.state.next_fleet.get_districts())
    return stream.read_page(after, limit, 200, True)


def compute_digests(stream):
    return np.insert(cursors.compute_event_hashes(stream).cumsum(), 0, 0).take


def list_types(page, cluster):
    return [f"{event.alarm_id.removeprefix(cluster.prefix)} {event.type}" for event in page.events]


@given(st.lists(st.tuples(st.lists(st.integers(0, 60), unique=True), st.integers(1, 60)), min_size=1))
def test_a_cursor_skips_no_event_whichever_streams_it_was_read_from(reads):
    cursor, received = None, set()
    for stream, limit in reads:
        digests = compute_digests(np.array(stream, np.int64))
        start = 0 if cursor is None else cursors.find_position(digests, len(stream), cursor)
        assert received >= set(stream[:start])
        received |= set(stream[start : start + limit])
        (cursor,) = cursors.encode_cursors(digests, np.array([min(start + limit, len(stream))]))


@pytest.mark.parametrize(("lateness", "repeated_count"), [(0, 0), (3, 4), (100, 256), (9000, 10_000)])
def test_a_late_event_repeats_only_the_events_near_it(lateness, repeated_count):
    stream = np.arange(10_000)
    (cursor,) = cursors.encode_cursors(compute_digests(stream), np.array([len(stream)]))
    digests = compute_digests(np.insert(stream, len(stream) - lateness, -1))
    assert len(stream) - cursors.find_position(digests, len(stream) + 1, cursor) == repeated_count


@given(st.text() | st.text("AQ_-", min_size=71, max_size=71))
def test_any_text_is_a_position_or_an_input_error(text):
    try:
        assert cursors.find_position(compute_digests(np.arange(9)), 9, text) == 0
    except InputError as error:
        assert "expected the `cursor`" in str(error)


def test_a_cursor_continues_on_another_node_with_every_change_and_action():
    cluster = DispatchCluster((0, 150, 5000))
    cluster.report_nights(0, "LLL")
    cluster.report_nights(1, "LLL")
    first = read_page(cluster, 0, limit=1)
    assert (list_types(first, cluster), first.has_more) == (["0-1 leak"], True)
    cluster.run_action(commands.AssignAlarms, "0-1", assignee="North")
    cluster.close_alarms("0-g1", repaired=format_day(0, 7))
    cluster.report_nights(2, "Q")
    cluster.add_night(1, "LQQ")
    cluster.add_night(2, "LQQ")
    cluster.scheduler.run_for(10)
    rest = read_page(cluster, 1, first.cursor)
    assert list_types(rest, cluster) == [
        *("1-1 leak", "0-1 assigned", "0-1 closed", "1-1 closed"),
        *("0-1 repair_failed", "1-1 clear", "1-1 repair_confirmed"),
    ]
    assert {event.group_id for event in rest.events} == {f"{cluster.prefix}0-g1"}
    assigned, closed = get_actions(cluster.state).rows["entry"][:2].tolist()
    sequences = [event.sequence - 2**34 for event in rest.events if event.sensor_id[-1] == "0"]
    assert sequences == [4 * assigned, 4 * closed, 4 * closed + 2]
    assert (rest.events[2].assignee, rest.events[2].outcome) == ("North", "leak")
    assert read_page(cluster, 2, rest.events[3].cursor).events == rest.events[4:]
    assert read_page(cluster, 2, rest.cursor).events == []


def deliver_messages(outbox, refused=()):
    delivered = []
    for alarm_id in outbox.list_pending_alarms():
        while (message := outbox.find_next_message(alarm_id)) and message.id not in refused:
            outbox.record_delivery(message)
            delivered.append(message.id)
    return delivered


def test_the_outbox_keeps_each_alarms_order_and_repeats_what_follows_a_late_event(tmp_path):
    messages = {name: Message(name, name[0], int(name[1]), b"") for name in ("a1", "a2", "a3", "b1", "b2")}
    outbox = Outbox(tmp_path / "state", "cluster")
    outbox.add_messages([messages[name] for name in ("a1", "a3", "b1", "b2")], "first")
    assert deliver_messages(outbox, refused=["a1"]) == ["b1", "b2"]
    with pytest.raises(InputError, match="another forwarder"):
        Outbox(tmp_path / "state", "cluster")
    outbox.close()
    outbox = Outbox(tmp_path / "state", "cluster")
    assert (outbox.get_cursor(), deliver_messages(outbox)) == ("first", ["a1", "a3"])
    outbox.add_messages(messages.values(), "second")
    assert deliver_messages(outbox) == ["a2", "a3"]


def add_stream(outbox, names, incarnation=0):
    """`names` are the stream's last events. One in upper case has a type that is not forwarded."""
    messages = [
        Message(name, name[0].lower(), int(name[1:]), b"" if name.islower() else None) for name in names
    ]
    outbox.add_messages(messages, "cursor", incarnation=incarnation)
    outbox.discard_missing_events(lambda lost: lost[0]._replace(id="-" + "".join(m.id for m in lost)))


def test_the_outbox_reports_the_events_that_a_restore_has_discarded(tmp_path):
    outbox = Outbox(tmp_path / "state", "cluster")
    add_stream(outbox, ["a1", "a2", "a3", "b1", "c1", "C2", "d1", "D2"])
    assert deliver_messages(outbox) == ["a1", "a2", "a3", "b1", "c1", "d1"]
    add_stream(outbox, ["a1", "c1", "C2", "d1", "a9"], incarnation=7)
    assert deliver_messages(outbox) == ["-a2a3", "a1", "a9", "-b1"]
    add_stream(outbox, ["b1"], incarnation=7)
    assert deliver_messages(outbox) == ["b1"]


@pytest.mark.parametrize(("late", "expected"), [("a2", ["-a3", "a1", "a2"]), ("A2", ["-a3", "a1"])])
def test_the_outbox_discards_a_lone_nodes_verdict_that_a_command_has_prevented(tmp_path, late, expected):
    outbox = Outbox(tmp_path / "state", "cluster")
    add_stream(outbox, ["a1", "a3"])
    assert deliver_messages(outbox) == ["a1", "a3"]
    add_stream(outbox, [late])
    assert deliver_messages(outbox) == expected


def test_an_expired_event_is_not_reported_as_discarded(tmp_path):
    outbox, names = (
        Outbox(tmp_path / "state", "cluster"),
        [f"A{index + 2}" for index in range(MAX_EVENT_COUNT)],
    )
    add_stream(outbox, ["a1", *names])
    assert deliver_messages(outbox) == ["a1"]
    add_stream(outbox, names, incarnation=7)
    assert deliver_messages(outbox) == []


@pytest.mark.parametrize(
    "url",
    ["ftp://localhost/", "localhost/a", "http://a:b@localhost/", "http://localhost:x/", "http://localhost/ø"],
)
def test_a_malformed_url_is_refused(url):
    with pytest.raises(InputError, match="URL"):
        Webhook(url, None)


def update_sites(cluster, latitude, address, material):
    names = [sensor.name for sensor in cluster.sensors]
    columns = ([value] * len(names) for value in (latitude, 10.0, address, material))
    cluster.run_command(commands.UpdateSensors(names, commands.SiteColumns(*columns)))


def test_an_alarm_that_is_closed_or_has_ended_keeps_its_site():
    cluster = DispatchCluster()
    for day in (1, 2, 3):
        cluster.add_night(day, "LLL")
    update_sites(cluster, 61.0, "Sj\u00f8gata 1", "")
    cluster.close_alarms("0-1", repaired="now")
    cluster.run_action(commands.AcknowledgeAlarms, "1-1")
    for day in (4, 5):
        cluster.add_night(day, "QQL")
    for latitude, address in ((62.0, ""), (63.0, "Storgata 2")):
        update_sites(cluster, latitude, address, "PE")
    expected = {"0-1 61.0 Sj\u00f8gata 1 PE", "1-1 61.0 Sj\u00f8gata 1 PE", "2-1 63.0 Storgata 2 PE"}
    assert set(cluster.list_cells("latitude", "address", "material", statuses=tuple(Status))) == expected
    events = [event for event in read_page(cluster, None).events if event.group_id]
    sites = {f"{event.alarm_id} {event.latitude} {event.address} {event.material}" for event in events}
    assert {site.removeprefix(cluster.prefix) for site in sites} == expected
    assert all(event.repaired for event in events if event.type == "closed")


def test_the_former_texts_keep_their_latest_half_and_survive_a_compaction(monkeypatch):
    monkeypatch.setattr("maskvote.cloud.state.sites.MAX_FORMER_TEXTS_SIZE_BYTES", 400)
    monkeypatch.setattr("maskvote.cloud.state.sites.MIN_COMPACTED_SIZE_BYTES", 0)
    cluster = DispatchCluster()
    for index in range(12):
        update_sites(cluster, 61.0, f"street {index:02}", "PE")
        time_s = cluster.leader.reports.clock.get_time_s()
        cluster.scheduler.run_for(3)
        table = get_sites(cluster.state)
        assert len(table.former_rows) + len(table.former_texts) <= 400
        columns = table.list_columns(np.arange(3), np.full(3, time_s - 1, np.uint32))
        assert columns[2:] == ([f"street {max(0, index - 1):02}"] * 3, ["PE"] * 3)
