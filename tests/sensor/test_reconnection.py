"""No outage and no well-formed lie keeps a sensor from an honest gateway, or takes it over its budget."""

import random

import pytest

from maskvote.gateway.sensor_updates import Update
from maskvote.protocol import coap
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.sensor_messages import ClockReading, FetchReply, Participation, Section
from maskvote.protocol.varints import encode_varint
from maskvote.protocol.votes import Outcome
from maskvote.sensor import state
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.migration import migrate_state
from maskvote.sensor.schedule import WakeScheduler
from tests.sensor.device_harness import Device
from tests.sensor.radio_harness import LATENCY_S, MemoryStore, RadioNetwork

DAY_S, SLOW_LATENCY_S = 86400, 1.7
LEDGER_LIFETIME_S = 7320


def set_latency(network, latency_s):
    network.get_delays = lambda _: [latency_s]


def replace_replies(network, gateway_index, build_reply):
    """`build_reply` returns the header and the encoded sections. None makes the gateway honest again."""
    cache = network.gateways[gateway_index].service._updates

    def build_fetch_reply(*_):
        header, data = build_reply()
        return messages.encode_fetch_reply(header) + data, Update(data)

    vars(cache).pop("build_fetch_reply", None)
    cache._pinned.clear()
    for session in network.gateways[gateway_index].service._sessions.values():
        session.download = Update(b"")
    if build_reply is not None:
        cache.build_fetch_reply = build_fetch_reply


def create_header(period_s=600, sleep_s=600):
    return FetchReply(Outcome.UNKNOWN, Participation.NOT_INVITED, period_s, 0, sleep_s)


def encode_clock(time_s, size_bytes=0):
    """Return a clock section, repeated to fill `size_bytes`."""
    reading = messages.encode_clock_reading(ClockReading(b"liar", int(time_s) % 2**32))
    section = messages.encode_sections({Section.CLOCK: reading})
    return section * max(1, size_bytes // len(section))


def create_liar(rng):
    """Return a source of replies with fixed extreme fields, whose clock leaps at each reply."""
    header = FetchReply(
        rng.choice(list(Outcome)),
        rng.choice(list(Participation)),
        period_s := rng.choice([messages.MIN_PERIOD_S, 1, 600, messages.MAX_PERIOD_S]),
        rng.choice([0, 2 * period_s]),
        rng.choice([0, 60, 600, messages.MAX_SLEEP_S]),
        rng.choice([1, 255]),
        rng.choice(list(Outcome)),
    )
    sections = {
        Section.TOKEN: bytes([rng.choice([0, 255])]) * 4,
        Section.RECEIPT: encode_varint(rng.randrange(2**16)),
    }
    data = messages.encode_sections({kind: data for kind, data in sections.items() if rng.random() < 0.3})
    size_bytes, times_s = rng.choice([0, 900, 20_000, 900_000]), iter(range(0, 2**40, 9000))
    return lambda: (header, data + encode_clock(next(times_s), size_bytes))


def run_until(device, end_s):
    while device.network.clock.time_s + device.sleep_s < end_s:
        device.run_wake()


@pytest.mark.parametrize("seed", range(16))
def test_after_any_lies_and_outages_a_release_arrives_in_time_and_the_budget_holds(seed):
    """With two honest gateways it takes the longest sleep and a full ledger's drain; a liar adds a day."""
    rng, network = random.Random(seed), RadioNetwork(1, seed=seed)
    network.commit_round(is_training=seed % 4 < 2)
    has_wall_clock = seed % 8 != 7
    device = Device(
        network, seed % 2, lambda: 0 if has_wall_clock else -network.clock.time_s, seconds_per_hour=10
    )
    device.run_wake()
    for _ in range(4):
        for gateway_index in range(2):
            replace_replies(network, gateway_index, create_liar(rng) if rng.random() < 0.6 else None)
        network.set_impairments(rng.choice([0, 0.2, 1]), rng.choice([0, 1]))
        run_until(device, network.clock.time_s + device.sleep_s + rng.uniform(1, 8000))
    liar_index = rng.choice([None, 0, 1])
    for gateway_index in range(2):
        replace_replies(network, gateway_index, create_liar(rng) if gateway_index == liar_index else None)
    set_latency(network, rng.choice([LATENCY_S, SLOW_LATENCY_S]))
    network.commit_round(changed_share=0.001)
    network.publish_release()
    end_s = network.clock.time_s + network.version.max_sleep_s + LEDGER_LIFETIME_S
    while device.agent.release != network.release:
        device.run_wake()
        assert network.clock.time_s < end_s + DAY_S * (liar_index is not None)
    assert network.get_worst_hour_s() <= 10


@pytest.mark.parametrize("is_restarted", [False, True])
def test_the_first_wake_after_an_outage_succeeds_on_a_slow_link(is_restarted):
    device = Device(network := RadioNetwork(1), is_restarted)
    network.set_impairments(loss_rate=1)
    assert {device.run_wake() for _ in range(3)} == {WakeResult.UNREACHABLE}
    set_latency(network, SLOW_LATENCY_S)
    assert device.run_wake() is WakeResult.VOTE_SAVED


def test_an_outage_costs_one_datagram_per_address():
    network = RadioNetwork()
    network.set_impairments(loss_rate=1)
    agent = network.boot_sensor()
    agent._link._count_addresses = [3, 1].__getitem__
    for _ in range(3):
        network.transmissions.clear()
        network.run_operation(agent.fetch)
    assert [item.gateway_index for item in network.transmissions] == [0, 0, 0, 1]


def test_the_backoff_of_a_long_outage_ends_at_the_longest_sleep():
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    device = Device(network, is_restarted=False)
    device.run_wake()
    network.set_impairments(loss_rate=1)
    for _ in range(100):
        device.run_wake()
        assert device.sleep_s <= network.version.max_sleep_s


def test_a_sensor_that_stored_a_forged_period_recovers_after_the_upgrade():
    network, store = RadioNetwork(), MemoryStore()
    store.put(state.WAKE_TABLE, 0, state.encode_row([messages.MIN_PERIOD_S, 0.0, 255, 900.0]))
    migrate_state(store, None, network.enrollment)
    assert network.run_wake(network.boot_sensor(store=store)) is WakeResult.VOTE_SAVED


@pytest.mark.parametrize("is_sleep_followed", [False, True])
def test_a_forged_clock_does_not_refill_the_budget(is_sleep_followed):
    network, times_s = RadioNetwork(1), iter(range(0, 2**32, 7400))
    network.commit_round(is_training=False)
    header = create_header(1, 0) if is_sleep_followed else create_header(600, 20_000)
    replace_replies(network, 0, lambda: (header, encode_clock(next(times_s), 900)))
    for _ in range(200):
        network.run_operation((agent := network.boot_sensor(max_duplicates=0)).fetch)
        agent.host.clock.is_alive = False
        network.clock.advance_time(agent.next_wake_s - network.clock.time_s if is_sleep_followed else 1)
    assert 10 < network.get_worst_hour_s() <= 30


def spend_budget(network, agent):
    while network.run_operation(agent.fetch) is not WakeResult.OVER_BUDGET:
        pass


def test_a_forged_period_does_not_make_an_empty_budget_a_busy_loop():
    network = RadioNetwork(1)
    for index in range(2):
        replace_replies(network, index, lambda: (create_header(messages.MIN_PERIOD_S), b""))
    spend_budget(network, agent := network.boot_sensor())
    assert agent.next_wake_s > network.clock.time_s + 50


def test_a_wake_without_budget_does_not_use_up_the_cross_check():
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    network.run_operation((agent := network.boot_sensor()).fetch)
    network.clock.advance_time(DAY_S)
    agent = network.boot_sensor(store=MemoryStore(agent.host.store.rows | {(state.LEDGER_TABLE, 0): b""}))
    assert network.run_operation(agent.fetch) is WakeResult.OVER_BUDGET
    network.clock.advance_time(7320)
    network.transmissions.clear()
    network.run_operation(agent.fetch)
    assert {item.gateway_index for item in network.transmissions} == {1}


def test_a_gateway_that_sends_blocks_slowly_is_left_after_an_hour():
    network = RadioNetwork(1, max_datagram_bytes=64)
    replace_replies(network, 0, lambda: (create_header(), encode_clock(0, 900_000)))
    network.get_delays = lambda item: [LATENCY_S if item.gateway_index else 0.9]
    results = []
    network.boot_sensor(seconds_per_hour=3600, max_burst_length=1).fetch(results.append)
    network.clock.advance_time(3700)
    assert results == [WakeResult.VOTE_NEEDED]


def run_interrupted_wake(network, uptime_s):
    """Return whether a gateway answered before the power was cut. The next boot is an hour later."""
    agent, results = network.boot_sensor(), []
    WakeScheduler(agent, lambda _: None, results.append).start()
    network.clock.advance_time(uptime_s)
    agent.budget.save_rows()
    agent.host.flush()
    agent.host.clock.is_alive = False
    network.clock.advance_time(3600)
    return WakeResult.NOT_INVITED in results


@pytest.mark.parametrize("outage_wake_count", [45, 200, 1000])
def test_a_device_that_cuts_the_power_during_its_wakes_returns_after_any_outage(outage_wake_count):
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    network.set_impairments(loss_rate=1)
    assert not any(run_interrupted_wake(network, 20) for _ in range(outage_wake_count))
    network.set_impairments()
    assert any(run_interrupted_wake(network, 20) for _ in range(5))
    for _ in range(20):
        run_interrupted_wake(network, 20)
    assert all(run_interrupted_wake(network, 20) for _ in range(5))


def test_a_device_that_cuts_the_power_before_the_failover_reaches_its_standby():
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    network.kill_gateway(0)
    assert [run_interrupted_wake(network, 10) for _ in range(2)] == [False, True]


@pytest.mark.parametrize("loss_rate", [0, 0.05])
def test_a_vote_above_the_hourly_budget_continues_in_later_hours(loss_rate):
    network = RadioNetwork(1, max_datagram_bytes=64)
    network.set_impairments(loss_rate)
    network.start_scheduler(network.boot_sensor(seconds_per_hour=0.8))
    network.clock.advance_time(DAY_S)
    assert network.list_voters() == [0] and network.get_worst_hour_s() <= 0.8


@pytest.mark.parametrize(
    ("sensor_index", "secret", "expected"), [(0, "0" * 64, "check secret"), (7, "0" * 64, "does not serve")]
)
def test_a_refused_sensor_logs_the_reason(sensor_index, secret, expected):
    network = RadioNetwork(1)
    agent = network.boot_sensor(sensor_index, secret=secret)
    assert network.run_operation(agent.fetch) is WakeResult.UNREACHABLE
    reasons = network.list_event_values("gateway_incompatible", "reason")
    assert len(reasons) == 2 and all(expected in reason for reason in reasons)


@pytest.mark.parametrize("burst_length", [1, 2])
@pytest.mark.parametrize("latency_s", [2, 4])
def test_a_download_finishes_if_each_request_is_repeated_before_its_reply_arrives(latency_s, burst_length):
    """Each attempt at the first block gets another token, and so another ETag."""
    network = RadioNetwork(1, max_datagram_bytes=128)
    network.commit_round()
    network.publish_release()
    set_latency(network, latency_s)
    agent = network.boot_sensor(max_burst_length=burst_length)
    network.gateways[0].node.intake.reports.handle_fetch = lambda *_: {
        Section.TOKEN: network.random.randbytes(4)
    }
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_NEEDED
    assert agent.release == network.release


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("is_parsable", [False, True])
def test_a_corrupt_first_block_under_the_true_etag_does_not_fail_the_standby(is_parsable, is_silent):
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    network.publish_release()
    service = network.gateways[0].service

    def handle_request(exchange, plaintext):
        request = coap.decode_message(plaintext[0], plaintext, 1)
        if coap.BLOCK2 not in request.options:
            fetch = messages.decode_fetch_request(request.payload)
            update = Update(
                messages.encode_sections(service._updates.build_model_sections(fetch, True, True))
            )
            data = (
                messages.encode_fetch_reply(create_header()) + update.data[: 8 * is_parsable] + b"\xff" * 24
            )
            block = coap.encode_block(coap.Block(0, coap.BYTE_RANGE, True))
            reply = coap.Message(coap.CONTENT, {coap.ETAG: update.etag, coap.BLOCK2: block}, data)
            service._send_protected(exchange, reply)
        elif not is_silent:
            service._send_protected(exchange, coap.Message(coap.SERVICE_UNAVAILABLE))

    service._handle_request = handle_request
    agent = network.boot_sensor()
    assert network.run_operation(agent.fetch) is WakeResult.NOT_INVITED
    assert agent.release == network.release
