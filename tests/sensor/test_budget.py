"""Every bound is checked by the harness's meter, which shares no code with the sensor's ledger."""

import pytest

from maskvote.protocol import coap
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.budget import AirtimeBudget
from maskvote.sensor.pacing import Pacer
from tests.sensor.radio_harness import LATENCY_S, RadioNetwork


@pytest.fixture(autouse=True)
def disable_pacing(monkeypatch):
    """The hard limit must hold by itself, and pacing would keep most of these sensors away from it."""
    monkeypatch.setattr(Pacer, "add_bytes", lambda *_: None)


def run_fleet(network, hours, sensor_count=1, **overrides):
    for sensor_index in range(sensor_count):
        network.start_scheduler(network.boot_sensor(sensor_index, **overrides))
    network.run_rounds(int(hours * 3600 / network.parameters.round_period_s))


@pytest.mark.parametrize("max_datagram_bytes", [222, 1024])
@pytest.mark.parametrize(("loss_rate", "duplicate_rate"), [(0, 0), (0.3, 0), (0, 1), (0.3, 0.5)])
def test_budget_holds_when_rounds_demand_more(max_datagram_bytes, loss_rate, duplicate_rate):
    network = RadioNetwork(max_datagram_bytes=max_datagram_bytes, period_s=120)
    network.set_impairments(loss_rate, duplicate_rate, max_delay_s=1.0)
    run_fleet(network, 3, 3, seconds_per_hour=4, max_duplicates=int(duplicate_rate > 0))
    for sensor_index in range(3):
        assert 1 < network.get_worst_hour_s(sensor_index) <= 4
        assert network.agents[sensor_index].host.counters["over_budget"] > 0
    assert network.events["vote_acknowledged"]


def test_the_meter_catches_a_sensor_without_a_budget(monkeypatch):
    monkeypatch.setattr(AirtimeBudget, "get_used_bytes", lambda *_: 0)
    network = RadioNetwork(period_s=120)
    run_fleet(network, 1, seconds_per_hour=4)
    assert network.get_worst_hour_s() > 4


@pytest.mark.parametrize("seed", range(8))
def test_default_budget_attends_nearly_every_round_at_30_percent_loss(monkeypatch, seed):
    monkeypatch.undo()  # with pacing, as in production
    network = RadioNetwork(seed=seed)
    network.set_impairments(0.3, 0.1)
    run_fleet(network, 8)
    assert network.get_worst_hour_s() <= 30
    assert len(set(network.list_event_values("vote_acknowledged", "round_number"))) >= 45


def measure_reboot_loop_s(uptime_s, seed, is_scheduled):
    """The scheduler delays the wake after unanswered requests, but the hard limit must not depend on that."""
    network, refusal_count = RadioNetwork(seed=seed), 0
    network.set_impairments(0.1)
    while network.clock.time_s < 2 * 3600:
        # Each boot has another clock origin, and loses its unsynced writes.
        agent = network.boot_sensor(
            clock_offset_s=network.random.uniform(-1e6, 1e9), seconds_per_hour=4, max_duplicates=0
        )
        if not is_scheduled:
            agent.budget.get_required_uptime_s = lambda: 0
        network.start_scheduler(agent)
        network.clock.advance_time(uptime_s)
        agent.host.clock.is_alive = False
        refusal_count += agent.host.counters["over_budget"]
        network.clock.advance_time(20)
        if network.clock.time_s > network.version.deadline_s:
            network.commit_round()
    assert refusal_count or is_scheduled
    return network.get_worst_hour_s()


@pytest.mark.parametrize("uptime_s", [0.015, 0.05, 1.0, 45.0])
@pytest.mark.parametrize(("is_scheduled", "min_airtime_s"), [(False, 1), (True, 0.1)])
def test_budget_holds_in_a_reboot_loop(uptime_s, is_scheduled, min_airtime_s):
    assert min_airtime_s < max(measure_reboot_loop_s(uptime_s, seed, is_scheduled) for seed in range(3)) <= 4


def test_downtime_does_not_refill_the_budget_but_uptime_does():
    network = RadioNetwork()
    agent = network.boot_sensor(seconds_per_hour=2)
    while network.run_operation(agent.fetch) is not WakeResult.OVER_BUDGET:
        pass
    network.run_rounds(12, changed_share=0)
    agent = network.boot_sensor(seconds_per_hour=2)
    assert network.run_operation(agent.fetch) is WakeResult.OVER_BUDGET
    network.run_rounds(7, changed_share=0)
    agent.stop()
    agent.host.flush()
    assert network.run_wake(network.boot_sensor(seconds_per_hour=2)) is WakeResult.VOTE_SAVED


def test_budget_holds_when_a_paused_gateway_answers_most_of_an_hour_late():
    network = RadioNetwork(period_s=60)

    def get_delays(transmission):
        is_protected = coap.OSCORE in coap.decode_datagram(transmission.data).message.options
        is_queued = transmission.is_uplink and is_protected and 300 < transmission.time_s < 3800
        return [3800 - transmission.time_s if is_queued else LATENCY_S]

    network.get_delays = get_delays
    run_fleet(network, 2.5, seconds_per_hour=10, max_duplicates=0)
    assert any(3799 < item.time_s < 3801 and len(item.data) > 300 for item in network.transmissions)
    assert network.get_worst_hour_s() <= 10


@pytest.mark.parametrize("disruption", ["none", "reboot", "failover"])
def test_a_download_above_the_budget_resumes_across_hours(disruption):
    network = RadioNetwork(period_s=1800 if disruption != "failover" else 86400)
    network.run_rounds(1, changed_share=1)
    network.run_rounds(1, changed_share=1)
    network.run_rounds(1, changed_share=1)
    pinned, options = network.version, {"seconds_per_hour": 0.5, "max_duplicates": 0}
    agent, start_s = network.boot_sensor(**options), network.clock.time_s
    while agent.version.number == 0:
        network.run_operation(agent.fetch)
        network.clock.advance_time(1800)
        if disruption == "failover" and 0 in network.gateways:
            network.kill_gateway(0)
        elif disruption != "failover":
            network.commit_round()
        if disruption == "reboot":
            network.run_operation(agent.fetch)
            agent = network.boot_sensor(**options)
        assert network.clock.time_s - start_s < 86400
    assert network.list_event_values("version_accepted", "version_number")[0] == pinned.number
    assert network.clock.time_s - start_s > 3600 and network.get_worst_hour_s() <= 0.5
