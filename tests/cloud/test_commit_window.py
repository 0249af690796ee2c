"""Background work waits for a commit on every cloud node, and for nothing longer."""

from maskvote.cloud.state import commands
from maskvote.protocol.report_backhaul import DigestReceipt
from maskvote.runtime.background import MAX_SUSPENSION_S
from tests.cloud.cluster_harness import Cluster


def list_suspensions(cluster):
    return [cloud.host.background.is_suspended for cloud in cluster.clouds if cloud.is_running]


def run_until_event(cluster, kind, count=1):
    expected_count = len(cluster.events[kind]) + count
    assert cluster.scheduler.run_for(20, lambda: len(cluster.events[kind]) >= expected_count)


def test_suspension_lasts_from_the_deadline_until_the_gateways_hold_the_version():
    cluster = Cluster(round_period_s=10.0)
    run_until_event(cluster, "early_pass_ended")
    assert list_suspensions(cluster) == [False] * 3
    run_until_event(cluster, "version_held")
    assert list_suspensions(cluster) == [True] * 3
    run_until_event(cluster, "version_held", count=2)
    cluster.scheduler.run_for(0.1)
    assert list_suspensions(cluster) == [False] * 3


def test_followers_resume_without_their_leader():
    cluster = Cluster(round_period_s=10.0)
    assert cluster.scheduler.run_for(20, lambda: all(list_suspensions(cluster)))
    for machine in (cluster.find_leader(), *cluster.gateways):
        machine.kill()
    cluster.scheduler.run_for(MAX_SUSPENSION_S)
    assert list_suspensions(cluster) == [False] * 2


def test_delayed_round_suspends_nothing():
    cluster = Cluster()
    cluster.stop_sensors(range(3))
    cluster.run_command(commands.RollBack(1))
    run_until_event(cluster, "round_delayed")
    cluster.scheduler.run_for(0.1)
    assert not cluster.scheduler.run_for(10, lambda: any(list_suspensions(cluster)))


def test_deferred_message_does_not_enter_the_next_session(monkeypatch):
    cluster = Cluster(round_period_s=10.0)
    cluster.scheduler.run_for(3)
    node, delivered = cluster.clouds[0].node, []
    identity = node.get_peer_identity("cloud-1")
    monkeypatch.setattr(node.reports, "handle_message", lambda _, message: delivered.append(message))
    node.host.background.suspend()
    node.handle_message("cloud-1", DigestReceipt("old"))
    node.handle_disconnect("cloud-1")
    node.handle_connect(identity)
    node.handle_message("cloud-1", DigestReceipt("new"))
    assert delivered == []
    node.host.background.resume()
    cluster.scheduler.run_for(0.05)
    assert DigestReceipt("new") in delivered
    assert DigestReceipt("old") not in delivered
