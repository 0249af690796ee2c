"""The exchange of digests and rows between two cloud nodes."""

from types import SimpleNamespace

import pytest

from maskvote.cloud.reports.anti_entropy import ANNOUNCED_BUCKETS_PER_UNIT, MIN_WINDOW_SIZE, AntiEntropy
from maskvote.cloud.reports.replicated_table import BUCKET_KEY_COUNT, ReplicatedTable
from maskvote.runtime.host import Host
from maskvote.runtime.store import SqliteStore
from tests.runtime.fakes import ManualClock, RecordingTransport

MIN_ANNOUNCED_COUNT = MIN_WINDOW_SIZE * ANNOUNCED_BUCKETS_PER_UNIT
BUCKET_COUNT, MAX_BUCKET_COUNT = 8, 3 * MIN_ANNOUNCED_COUNT
KEYS = range(0, BUCKET_COUNT * BUCKET_KEY_COUNT, BUCKET_KEY_COUNT)
ALL_KEYS = range(0, MAX_BUCKET_COUNT * BUCKET_KEY_COUNT, BUCKET_KEY_COUNT)


def create_node(directory):
    clock, transport = ManualClock(), RecordingTransport()
    host = Host(SqliteStore(directory), transport, clock, clock, lambda *_: None)
    table = ReplicatedTable(host, "rows", max)
    table.load_digests(1)
    exchanges = AntiEntropy(host, {table.name: table})
    exchanges.sensor_count = ALL_KEYS.stop
    exchanges.handle_connect("peer")
    return SimpleNamespace(host=host, transport=transport, table=table, exchanges=exchanges)


@pytest.fixture
def nodes(tmp_path):
    pair = create_node(tmp_path / "started"), create_node(tmp_path / "peer")
    yield pair
    for node in pair:
        node.host.store.close()


def deliver_messages(sender, receiver):
    sender.host.flush()
    for message in (messages := sender.transport.take_messages()):
        receiver.exchanges.handle_message("peer", message)
    return messages


def write_rows(node, keys, value):
    for key in keys:
        node.table.merge_row(key, bytes([value]))
    node.exchanges.update_exchanges()


def exchange_until_idle(first, second):
    while deliver_messages(first, second) + deliver_messages(second, first):
        pass


def test_first_pull_completes_although_every_bucket_changes_in_each_round_trip(nodes):
    (started, peer), completions = nodes, []
    for value in range(1, BUCKET_COUNT + 1):
        write_rows(peer, KEYS, value)
        deliver_messages(peer, started)
        if value == 1:
            started.exchanges.start_pass("peer")
        completions.append(started.exchanges.is_pass_complete("peer"))
        assert completions[-1] == all(map(started.table.get_row, KEYS))
        deliver_messages(started, peer)
    assert (completions[0], completions[-1]) == (False, True)


def test_a_slow_link_holds_one_bounded_announcement(nodes):
    started, peer = nodes
    for value in range(1, 10):
        write_rows(peer, ALL_KEYS, value)
    (announcement,) = deliver_messages(peer, started)
    assert len(announcement.digests) == 8 * MIN_ANNOUNCED_COUNT
    exchange_until_idle(started, peer)
    assert {started.table.get_row(key) for key in ALL_KEYS} == {bytes([9])}


def test_a_change_announces_only_its_bucket(nodes):
    started, peer = nodes
    write_rows(peer, ALL_KEYS, 1)
    exchange_until_idle(peer, started)
    write_rows(peer, ALL_KEYS[-1:], 2)
    (announcement,) = deliver_messages(peer, started)
    assert len(announcement.digests) == 8


def test_a_deletion_during_a_pass_extends_it(nodes):
    started, peer = nodes
    write_rows(peer, KEYS, 1)
    exchange_until_idle(peer, started)
    started.exchanges.start_pass("peer")
    started.table.delete_row(KEYS[0])
    assert not started.exchanges.is_pass_complete("peer")
    exchange_until_idle(started, peer)
    assert started.exchanges.is_pass_complete("peer") and started.table.get_row(KEYS[0])


def test_a_row_whose_merge_fails_is_reported_and_stops_no_other(nodes):
    started, peer = nodes
    started.table.add_listener(lambda key: 1 / (key - KEYS[1]))
    write_rows(peer, KEYS, 1)
    exchange_until_idle(peer, started)
    assert all(map(started.table.get_row, KEYS)) and started.host.row_errors.list_sensors() == [KEYS[1]]
