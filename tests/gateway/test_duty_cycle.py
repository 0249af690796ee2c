"""P13, measured by the simulator's independent meter."""

import itertools
import random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.gateway.duty_cycle import DutyCycleLimiter, Priority
from maskvote.protocol import coap, oscore
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.urgent_hello import compute_retry_tag, compute_urgency_tag
from maskvote.sensor.agent import WakeResult
from maskvote.simulation.history.radio_checks import measure_duty_cycles
from maskvote.simulation.history.records import TRANSMISSION_ROW
from maskvote.training.plan_radio import CREDIT_LIFETIME_S, RadioSettings
from tests.sensor.device_harness import record_nights
from tests.sensor.radio_harness import Gateway, MemoryStore, ProcessClock, RadioNetwork
from tests.sensor.test_restarts import LEAK_NIGHTS, create_field_network

RADIO = RadioSettings(gateway_duty_cycle=0.01)
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


def measure_worst_hour(transmissions):
    """`transmissions` are (time, payload size) pairs."""
    rows = np.array([(0, *row) for row in transmissions], TRANSMISSION_ROW)
    return measure_duty_cycles(rows, RADIO.bits_per_second).max()


def list_downlink(network):
    return [
        (item.time_s, len(item.data))
        for item in network.transmissions
        if not item.is_uplink and item.gateway_index == 0
    ]


def create_limiter(times_s):
    limiter = DutyCycleLimiter(lambda: times_s[-1])
    limiter.set_radio(RADIO)
    return limiter


def send_hello(network, sensor_index, options=()):
    hello = coap.Message(
        coap.POST, {coap.URI_PATH: messages.HELLO_PATH} | dict(options), oscore.encode_integer(sensor_index)
    )
    data = coap.encode_message(hello, coap.encode_header(coap.NON_CONFIRMABLE, coap.POST, 1, b""))
    network.gateways[0].service.handle_datagram(data, -1)


def flood_gateway(network, duration_s):
    """The challenges would take 2.6 times the duty cycle."""
    for count in range(duration_s):
        network.clock.advance_time(1)
        send_hello(network, 1 + count % (len(network.roster) - 1))


def exhaust_credit(network, priority):
    for gateway in network.gateways.values():
        while gateway.node.intake.duty_cycle.reserve_airtime(0, priority):
            pass


@settings(max_examples=40, derandomize=True, deadline=None)
@given(st.integers(0, 2**32), st.sampled_from([0, 0.002, 0.2]), st.sampled_from([0, 600]))
def test_greedy_sender_stays_within_the_limit_through_restarts_and_reordering(
    seed, restart_rate, max_reordering_s
):
    rng, times_s, latest_s, sent = random.Random(seed), [0.0], 0.0, []
    limiter = create_limiter(times_s)
    for step in range(600):
        if step == 0 or rng.random() < restart_rate:
            limiter.set_clock(lambda: times_s[-1], latest_s, max_reordering_s)
        latest_s += 4000 if rng.random() < 0.002 else rng.uniform(0, 60)
        times_s.append(latest_s - rng.uniform(0, max_reordering_s))
        while limiter.reserve_airtime(size_bytes := rng.choice([8, 200, 1024]), Priority.REPORT):
            sent.append((times_s[-1], size_bytes))
    assert (0 if restart_rate else 0.008) < measure_worst_hour(sent) <= 0.01


def test_each_priority_leaves_credit_to_the_higher_ones():
    limiter = create_limiter(times_s := [0.0])
    times_s.append(CREDIT_LIFETIME_S)
    for priority in reversed(Priority):
        assert limiter.reserve_airtime(20, priority)
        while limiter.reserve_airtime(20, priority):
            pass


@pytest.mark.parametrize("disk", ["current", "old", "empty"])
def test_limit_holds_under_a_flood_through_crash_loops_and_clock_steps(disk):
    network, rng = RadioNetwork(50, radio=RADIO), random.Random(1)
    old_rows = dict(network.gateways[0].store.rows)
    network.clock.advance_time(1000)
    for uptime_s in [3700, *[20] * 30, 1500, 1500]:
        network.gateways[0].host.schedule_clock = ProcessClock(network.clock, rng.uniform(-1e6, 1e6))
        flood_gateway(network, uptime_s)
        store = network.kill_gateway(0)
        network.start_gateway(0, {"current": store, "old": MemoryStore(old_rows), "empty": None}[disk])
    assert 0.009 < measure_worst_hour(list_downlink(network)) <= 0.01


@pytest.mark.parametrize(("has_disk", "expected"), [(True, 0.009), (False, 0)])
def test_gateway_that_has_not_caught_up_obeys_its_stored_limit_or_is_silent(has_disk, expected):
    network = RadioNetwork(radio=RADIO)
    store = network.kill_gateway(0)
    network.gateways[0] = Gateway(network, 0, 0, store if has_disk else MemoryStore())
    flood_gateway(network, 4000)
    assert measure_worst_hour(list_downlink(network)) == pytest.approx(expected, rel=0.02)


def test_new_limit_applies_at_once_and_is_reported():
    network = RadioNetwork(radio=RadioSettings())
    network.parameters = replace(network.parameters, radio=RADIO)
    network.roster.append(3)  # The harness derives an assignment's digest from the roster.
    network.commit_round()
    flood_gateway(network, 4000)
    network.commit_round()
    node = network.gateways[0].node
    assert measure_worst_hour(list_downlink(network)) <= node.get_gauges()["duty_cycle_limit"] == 0.01
    assert node.get_gauges()["duty_cycle"] == node.intake.radio_meter.use.duty_cycle
    assert node.get_gauges()["duty_cycle"] == pytest.approx(0.009, rel=0.03)
    assert node.host.counters["replies_suppressed"] > 2000


def test_flood_of_hellos_does_not_prevent_a_session_a_download_or_a_vote():
    network = RadioNetwork(50, radio=RADIO)
    flood_gateway(network, 1000)
    network.commit_round()
    network.publish_release()
    network.get_delays = lambda item: [0.01] * (item.gateway_index == 0)
    assert network.run_wake(agent := network.boot_sensor()) is WakeResult.VOTE_SAVED
    assert agent.release == network.release and not agent.host.counters["retries"]


def send_forged_request(network, sensor_index):
    option = oscore.encode_option(oscore.RequestOption(b"\x01", oscore.encode_integer(sensor_index), None))
    request = coap.Message(coap.POST, {coap.OSCORE: option}, bytes(20))
    network.gateways[0].service.handle_datagram(
        coap.encode_datagram(coap.NON_CONFIRMABLE, 1, b"", request), -1
    )


def restart_before_release(network):
    """Return a sensor whose session the primary has lost."""
    network.run_wake(agent := network.boot_sensor())
    network.start_gateway(0, network.kill_gateway(0))
    network.clock.advance_time(CREDIT_LIFETIME_S)
    network.commit_round(is_training=False)
    network.publish_release()
    return agent


def flood_before_requests(network, send_datagram):
    """`send_datagram` gets a running count."""
    counts = itertools.count()

    def get_delays(item):
        for _ in range(200 * item.is_uplink):
            send_datagram(next(counts))
        return [0.01]

    network.get_delays = get_delays


def check_release_is_cheap(network, agent):
    available_bytes = agent.budget.get_available_bytes()
    network.run_wake(agent)
    assert agent.release == network.release
    assert available_bytes - agent.budget.get_available_bytes() < 0.05 * agent.budget.capacity_bytes


@pytest.mark.parametrize("send_datagram", [send_hello, send_forged_request])
@pytest.mark.parametrize("flooded_index", [1, 0])
def test_flood_that_names_a_sensor_does_not_spend_its_budget_after_a_gateway_restart(
    flooded_index, send_datagram
):
    agent = restart_before_release(network := RadioNetwork(radio=RADIO))
    flood_before_requests(network, lambda _: send_datagram(network, flooded_index))
    check_release_is_cheap(network, agent)


@known_issue
def test_flood_that_replays_a_sensors_request_does_not_spend_its_budget_after_a_gateway_restart():
    agent = restart_before_release(network := RadioNetwork(radio=RADIO))
    request = [item.data for item in network.transmissions if item.is_uplink][-1]
    flood_before_requests(network, lambda _: network.gateways[0].service.handle_datagram(request, -1))
    check_release_is_cheap(network, agent)


def test_flood_that_names_a_whole_district_leaves_a_sensor_its_first_challenge():
    agent = restart_before_release(network := RadioNetwork(500, radio=replace(RADIO, gateway_duty_cycle=0.1)))
    for count in range(1200):  # These take all credit of their priority, and 800 more would have it.
        send_hello(network, count % 500)
    flood_before_requests(network, lambda count: send_hello(network, count % 500))
    agent.host.counters.clear()
    check_release_is_cheap(network, agent)
    assert not agent.host.counters["retries"]


@pytest.mark.parametrize("send_datagram", [send_hello, send_forged_request])
def test_flood_that_names_a_sensor_costs_it_one_hello_after_its_own_restart(send_datagram):
    restart_before_release(network := RadioNetwork(radio=RADIO))
    network.kill_gateway(1)
    flood_before_requests(network, lambda _: send_datagram(network, 0))
    check_release_is_cheap(network, agent := network.boot_sensor())
    assert agent.host.counters["retries"] == 1


@pytest.mark.parametrize(
    "trigger",
    [
        None,
        *(
            pytest.param(name, marks=known_issue)
            for name in ("lost_challenges", "replaced_gateway", "no_retry_tag")
        ),
    ],
)
def test_flood_denies_no_session_to_a_sensor_without_priority(trigger, monkeypatch):
    network = RadioNetwork(radio=RADIO)
    network.kill_gateway(1)
    network.clock.advance_time(CREDIT_LIFETIME_S)
    network.run_wake(network.boot_sensor())
    if trigger == "replaced_gateway":
        network.kill_gateway(0)
        network.generations[0] += 1
        network.start_gateway(0)
    if trigger == "no_retry_tag":  # as a sensor of 0.4.0
        monkeypatch.setattr("maskvote.sensor.client.compute_retry_tag", lambda _: b"")
    agent = network.boot_sensor()
    if trigger == "lost_challenges":
        network.get_delays = lambda item: [0.01] * item.is_uplink
        for _ in range(2):
            network.run_wake(agent)
    network.clock.advance_time(network.version.max_sleep_s)
    flood_before_requests(network, lambda _: send_hello(network, 0))
    assert network.run_wake(agent) is not WakeResult.UNREACHABLE


def test_a_restarted_gateway_serves_no_request_under_the_stored_session():
    restart_before_release(network := RadioNetwork(radio=RADIO))
    request = [item.data for item in network.transmissions if item.is_uplink][-1]
    network.transmissions.clear()
    network.gateways[0].service.handle_datagram(request, 0)
    network.clock.advance_time()
    assert [coap.decode_datagram(item.data).message.code for item in network.transmissions] == [
        coap.UNAUTHORIZED
    ]


def test_alarm_gets_a_session_and_receipts_while_downloads_take_all_airtime():
    network = create_field_network(radio=replace(RADIO, gateway_duty_cycle=0.1))
    network.run_wake(network.boot_sensor())
    network.commit_round()
    record_nights(agent := network.boot_sensor(), LEAK_NIGHTS)
    network.get_delays = lambda _: exhaust_credit(network, Priority.RELEASE) or [0.01]
    network.run_wake(agent)
    assert agent.version != network.version
    assert [len(batches) for batches in network.batches] == [4, 4]


def test_report_is_acknowledged_when_a_poll_is_not():
    network = create_field_network(radio=RADIO)
    network.commit_round(is_training=False)
    network.run_wake(agent := network.boot_sensor())
    network.run_wake(quiet_agent := network.boot_sensor(1))
    record_nights(agent, LEAK_NIGHTS)
    network.get_delays = lambda _: exhaust_credit(network, Priority.BROADCAST) or [0.01]
    assert network.run_wake(agent) is WakeResult.NOT_INVITED and len(network.batches[0]) == 4
    assert network.run_wake(quiet_agent) is WakeResult.UNREACHABLE


def test_alarm_gets_a_session_when_other_hellos_get_none_and_a_flood_has_named_its_sensor():
    network = create_field_network(radio=RADIO)
    network.commit_round(is_training=False)
    network.run_wake(network.boot_sensor())
    network.clock.advance_time(CREDIT_LIFETIME_S)
    for _ in range(10):
        send_hello(network, 0)
    record_nights(agent := network.boot_sensor(), LEAK_NIGHTS)
    network.get_delays = lambda _: exhaust_credit(network, Priority.ADMITTED) or [0.01]
    assert network.run_wake(network.boot_sensor(1)) is WakeResult.UNREACHABLE
    network.run_wake(agent)
    assert [len(batches) for batches in network.batches] == [4, 4]


@pytest.mark.parametrize(("key_owner", "expected"), [(0, 4), (1, 0)])
def test_a_replayed_retry_tag_gets_four_challenges_and_another_sensors_none(key_owner, expected):
    network = RadioNetwork(radio=replace(RADIO, gateway_duty_cycle=0.1))
    network.clock.advance_time(CREDIT_LIFETIME_S)
    exhaust_credit(network, Priority.CHALLENGE)
    tag = compute_retry_tag(network.gateways[0].node.intake.get_pair_key(key_owner))
    for _ in range(10):
        send_hello(network, 0, {coap.ETAG: tag})
    assert len(list_downlink(network)) == expected


@pytest.mark.parametrize(("key_owner", "expected"), [(0, 4), (1, 0)])
def test_a_replayed_urgency_tag_gets_four_challenges_and_another_sensors_none(key_owner, expected):
    network = RadioNetwork(radio=RADIO)
    network.clock.advance_time(CREDIT_LIFETIME_S)
    exhaust_credit(network, Priority.REPLY)
    tag = compute_urgency_tag(network.gateways[0].node.intake.get_pair_key(key_owner))
    for _ in range(10):
        send_hello(network, 0, {coap.ETAG: tag})
    assert len(list_downlink(network)) == expected


def test_sensor_above_its_budget_leaves_airtime_to_the_others():
    network = RadioNetwork(radio=replace(RADIO, seconds_per_hour=2.0))
    network.commit_round()
    network.clock.advance_time(CREDIT_LIFETIME_S)
    tampered = network.boot_sensor(1, seconds_per_hour=3600)
    for _ in range(300):
        network.run_operation(tampered.fetch)
    assert network.gateways[0].host.counters["replies_suppressed"]
    assert network.run_wake(agent := network.boot_sensor()) is WakeResult.VOTE_SAVED
    assert not agent.host.counters["retries"]
