"""A cloud node completes its first pull from a peer whose rows keep changing."""

from types import SimpleNamespace

from maskvote.cloud.reports.anti_entropy import AntiEntropy
from maskvote.cloud.reports.replicated_table import BUCKET_KEY_COUNT, ReplicatedTable
from maskvote.runtime.host import Host
from maskvote.runtime.store import SqliteStore
from tests.runtime.fakes import ManualClock, RecordingTransport

BUCKET_COUNT = 8
KEYS = range(0, BUCKET_COUNT * BUCKET_KEY_COUNT, BUCKET_KEY_COUNT)


def create_node(directory):
    clock, transport = ManualClock(), RecordingTransport()
    host = Host(SqliteStore(directory), transport, clock, clock, lambda *_: None)
    table = ReplicatedTable(host, "rows", max)
    table.load_digests(KEYS.stop)
    exchanges = AntiEntropy(host, {table.name: table})
    exchanges.sensor_count = KEYS.stop
    return SimpleNamespace(host=host, transport=transport, table=table, exchanges=exchanges)


def deliver_messages(sender, receiver):
    sender.host.flush()
    for message in sender.transport.take_messages():
        receiver.exchanges.handle_message("peer", message)


def test_first_pull_completes_although_every_bucket_changes_in_each_round_trip(tmp_path):
    started, peer = create_node(tmp_path / "started"), create_node(tmp_path / "peer")
    for key in KEYS:
        peer.table.merge_row(key, bytes(1))
    for node in (started, peer):
        node.exchanges.handle_connect("peer")
    completions = []
    for value in range(1, BUCKET_COUNT + 1):
        for key in KEYS:
            peer.table.merge_row(key, bytes([value]))
        peer.exchanges.update_exchanges(is_urgent=True)
        deliver_messages(peer, started)
        completions.append(started.exchanges.is_complete)
        assert completions[-1] == all(map(started.table.get_row, KEYS))
        deliver_messages(started, peer)
    assert (completions[0], completions[-1]) == (False, True)
    for node in (started, peer):
        node.host.store.close()
