"""Gateways whose round trip is longer than the cloud's timeouts."""

import pytest

from maskvote.cloud.gateways.publisher import Publisher
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.protocol.backhaul_messages import LineProbe
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds, cut_links


def create_cluster(gateway_count, round_period_s, round_count=0):
    cluster = Cluster(gateway_count, gateway_count, round_period_s, round_count, is_relayed=False)
    cluster.backhaul.link_timeout_s = 10.0
    cluster.scheduler.run_for(3)
    return cluster


def set_gateway_delays(cluster, gateways, delay_s):
    cluster.backhaul.extra_delays_s = {gateway.name: delay_s for gateway in gateways}


def list_wait_reasons(cluster):
    return list(filter(None, (cloud.node.log.get_wait_reason() for cloud in cluster.clouds)))


@pytest.mark.parametrize("delay_s", [0.55, 1.5])
def test_entry_on_measured_slow_lines_has_no_wait_reason(delay_s):
    """A wait reason makes `status` say `stalled`, and fails the reads and commands of that moment."""
    cluster = create_cluster(5, 15.0)
    set_gateway_delays(cluster, cluster.gateways, delay_s)
    commit_rounds(cluster, 2)
    round_count = cluster.log.count_rounds()
    assert not cluster.scheduler.run_for(60, lambda: list_wait_reasons(cluster))
    assert cluster.log.count_rounds() > round_count


@pytest.mark.parametrize(("delay_s", "timeout_s"), [(0.0, 1.2), (0.55, 8.0)])
def test_entry_without_witnesses_has_a_wait_reason_before_the_sessions_end(delay_s, timeout_s):
    cluster = create_cluster(5, 15.0)
    set_gateway_delays(cluster, cluster.gateways, delay_s)
    commit_rounds(cluster, 2)
    proposal_count = len(cluster.events["round_proposed"])
    assert cluster.scheduler.run_for(30, lambda: len(cluster.events["round_proposed"]) > proposal_count)
    for cloud in cluster.clouds:
        cut_links(cluster, cloud, cluster.gateways[:3])
    assert cluster.scheduler.run_for(timeout_s, lambda: list_wait_reasons(cluster))
    assert list_wait_reasons(cluster)[0] == "2 of 5 gateways answered; 3 are required"


def test_delayed_round_is_retried_when_a_gateway_without_a_district_confirms_the_version():
    cluster = create_cluster(3, 60.0)
    for name in ("gateway-3", "gateway-4"):
        cluster.add_gateway().boot()
        cluster.run_command(commands.EnrollNode(name, 0, f"{name}:1", f"{name}:2", None))
    cluster.scheduler.run_for(5)
    for cloud in cluster.clouds:
        cut_links(cluster, cloud, cluster.gateways[3:])
    cluster.scheduler.run_for(15)
    cluster.run_command(commands.RollBack(0))
    cluster.scheduler.run_for(1)
    cluster.gateways[2].kill()
    cluster.gateways[4].kill()
    cluster.scheduler.run_for(65)
    assert "0 of the 2 without a district" in cluster.leader.get_status().wait_reason
    set_gateway_delays(cluster, cluster.gateways[3:], 0.3)
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    round_count = cluster.log.count_rounds()
    assert cluster.scheduler.run_for(10, lambda: cluster.log.count_rounds() > round_count)


@pytest.mark.parametrize("spike_delay_s", [0.0, 1.0])
def test_failover_takes_3_s_after_a_latency_spike(spike_delay_s):
    cluster = create_cluster(5, 600.0)
    set_gateway_delays(cluster, cluster.gateways, spike_delay_s)
    cluster.run_command(commands.RollBack(0))
    cluster.scheduler.run_for(4)
    set_gateway_delays(cluster, [], 0.0)
    cluster.scheduler.run_for(60)
    leader = cluster.find_leader()
    cut_links(cluster, leader, cluster.gateways)
    leader.node.log.request_read_barrier(5.0, lambda _: None)
    assert cluster.scheduler.run_for(3, lambda: cluster.find_leader() not in (None, leader))


def publish_during_spike(cluster, delay_s, duration_s):
    set_gateway_delays(cluster, cluster.gateways, delay_s)
    cluster.run_command(commands.RollBack(0))
    cluster.scheduler.run_for(duration_s)
    set_gateway_delays(cluster, [], 0.0)


@pytest.mark.parametrize(
    "idle_s",
    [
        16.0,
        pytest.param(
            1.0, marks=pytest.mark.xfail(strict=True, reason="journal/bugs/stale-line-measurement.md")
        ),
    ],
)
def test_failover_takes_3_s_before_the_next_probe(idle_s):
    cluster = create_cluster(5, 600.0)
    publish_during_spike(cluster, 1.0, 100)
    cluster.scheduler.run_for(idle_s)
    leader = cluster.find_leader()
    cut_links(cluster, leader, cluster.gateways)
    leader.node.log.request_read_barrier(5.0, lambda _: None)
    assert cluster.scheduler.run_for(3, lambda: cluster.find_leader() not in (None, leader))


@pytest.mark.parametrize("spike_durations_s", [[4], [100], [4, 4]])
def test_wait_reason_comes_in_time_16_s_after_a_spike(spike_durations_s):
    cluster = create_cluster(5, 600.0)
    for duration_s in spike_durations_s:
        publish_during_spike(cluster, 1.0, duration_s)
        cluster.scheduler.run_for(16)
    for cloud in cluster.clouds:
        cut_links(cluster, cloud, cluster.gateways[:3])
    cluster.leader.submit_change(lambda _: Change(), lambda _: None)
    assert cluster.scheduler.run_for(1.2, lambda: list_wait_reasons(cluster))


def test_slow_update_overrides_an_earlier_fast_probe():
    cluster = create_cluster(5, 600.0)
    publish_during_spike(cluster, 1.5, 6)
    cluster.scheduler.run_for(16)
    set_gateway_delays(cluster, cluster.gateways, 0.55)
    cluster.run_command(commands.RollBack(0))
    cluster.scheduler.run_for(5)
    cluster.leader.submit_change(lambda _: Change(), lambda _: None)
    assert not cluster.scheduler.run_for(5, lambda: list_wait_reasons(cluster))


@pytest.mark.parametrize(("bytes_per_second", "max_probe_bytes"), [(1e7, 0), (2500, 25 * 1024)])
def test_probes_of_a_steady_line_are_small_and_change_nothing(bytes_per_second, max_probe_bytes):
    cluster, messages = create_cluster(5, 600.0), []
    cluster.backhaul.link_rates = {
        (cloud.name, gateway.name): bytes_per_second
        for cloud in cluster.clouds
        for gateway in cluster.gateways
    }
    for gateway in cluster.gateways:
        gateway.restore_disk({})
        gateway.boot()
        cluster.scheduler.run_for(10)
    cluster.backhaul.on_send = lambda _, message: messages.append(message)
    ballot_count, sessions = len(cluster.events["ballot_started"]), cluster.leader._publisher.sessions
    cluster.scheduler.run_for(300)
    probe_bytes = sum(len(message.padding) for message in messages if isinstance(message, LineProbe))
    assert max_probe_bytes / 2 <= probe_bytes / 5 <= max_probe_bytes
    assert all(session.line_duration_s == session.update_duration_s for session in sessions.values())
    assert len(cluster.events["ballot_started"]) == ballot_count


@pytest.mark.parametrize(("fast_count", "delay_s"), [(0, 1.0), (1, 1.0), (1, 2.5), (2, 1.6)])
def test_round_closes_if_its_collection_outlasts_the_period(fast_count, delay_s):
    cluster = create_cluster(5, 2.0, round_count=1)
    set_gateway_delays(cluster, cluster.gateways[fast_count:], delay_s)
    round_count = cluster.log.count_rounds()
    assert cluster.scheduler.run_for(150, lambda: cluster.log.count_rounds() >= round_count + 3)


def test_collection_restarts_if_connected_gateways_drop_its_requests(monkeypatch):
    cluster = create_cluster(5, 2.0, round_count=1)
    send_request = Publisher.send_request
    with monkeypatch.context() as patch:
        patch.setattr(Publisher, "send_request", lambda *args: args[1] > 0 or send_request(*args))
        cluster.scheduler.run_for(20)
    assert "1 of 5 gateways reported" in cluster.leader.get_status().wait_reason
    round_count = cluster.log.count_rounds()
    assert cluster.scheduler.run_for(20, lambda: cluster.log.count_rounds() > round_count)
