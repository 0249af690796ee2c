"""While every sensor is invited, a gateway that wastes airtime delays an update by at most 8 rounds."""

import random

import pytest

from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.sensor_messages import Participation, Section, encode_sections, encode_usage
from maskvote.sensor.agent import WakeResult
from tests.sensor.device_harness import Device, FieldNetwork, record_nights
from tests.sensor.radio_harness import LATENCY_S, SETTINGS, RadioNetwork
from tests.sensor.test_gateway_checks import forge_replies, withhold_releases
from tests.sensor.test_reconnection import create_header, encode_clock, replace_replies

TRICKS = ["padding", "endless", "small_blocks", "slow_blocks", "lost_replies", "usage", "received", "random"]


def start_lying(network, liar_index, trick, rng):
    def build_reply():
        sizes_bytes = {"padding": 20_000, "usage": 0, "random": rng.choice([0, 0, 5000, 25_000, 900_000])}
        data = encode_clock(0, sizes_bytes.get(trick, 900_000))
        if trick == "usage" and rng.random() < 0.4:
            data += encode_sections({Section.USAGE: encode_usage(2**32)})
        return create_header(sleep_s=rng.choice([600, 1199])), data

    def get_delays(item):
        is_lie = item.gateway_index == liar_index and not item.is_uplink
        if is_lie and trick == "lost_replies" and rng.random() < 0.5:
            return []
        return [5.0 if is_lie and trick == "slow_blocks" else LATENCY_S]

    network.get_delays = get_delays
    if trick in ("small_blocks", "slow_blocks"):
        service = network.gateways[liar_index].service
        service._max_datagram_bytes, service._sessions = 96, {}
    if trick == "received":
        withhold_releases(network, liar_index)
        forge_replies(network, liar_index, participation=Participation.RECEIVED)
        network.disconnect_partners()
    else:
        replace_replies(network, liar_index, build_reply)


def measure_longest_delay_rounds(
    trick, liar_index, is_restarted, period_s=600, seed=0, settings=SETTINGS, **config
):
    """Publish a release whenever the sensor has the last one. Return the longest wait or version lag."""
    network, rng, delays_s, lags = (
        RadioNetwork(1, period_s=period_s, seed=seed, settings=settings),
        random.Random(seed),
        [],
        [0],
    )
    network.commit_round()
    (device := Device(network, is_restarted, **config)).run_wake()
    start_lying(network, liar_index, trick, rng)
    record_event, accepted_s = network.record_event, {}

    def record_acceptance(kind, fields):
        record_event(kind, fields)
        if kind == "release_accepted":
            accepted_s[fields["release_number"]] = network.clock.time_s
        if kind == "version_accepted":
            numbers = [0, *network.list_event_values(kind, "version_number")]
            lags.append(numbers[-1] - numbers[-2])

    def prepare_wake(agent):
        agent.host.record_event = lambda kind, **fields: record_acceptance(kind, fields)
        agent.budget.needs_usage |= is_restarted

    for _ in range(6):
        if network.release is not None and network.release.number == network.version.number:
            network.run_rounds(1, changed_share=0.001)
        network.publish_release()
        start_s = network.clock.time_s
        while network.release.number not in accepted_s and network.clock.time_s < start_s + 30 * period_s:
            device.run_wake(prepare_wake)
        delays_s.append(accepted_s.get(network.release.number, network.clock.time_s) - start_s)
    assert network.get_worst_hour_s() <= config.get("seconds_per_hour", 30)
    return max(max(delays_s) / period_s, *lags)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("liar_index", [0, 1])
@pytest.mark.parametrize("trick", TRICKS)
def test_versions_and_releases_arrive_within_8_rounds(trick, liar_index, is_restarted):
    assert measure_longest_delay_rounds(trick, liar_index, is_restarted) <= 8


@pytest.mark.parametrize(("trick", "is_restarted"), [("small_blocks", False), ("slow_blocks", True)])
def test_a_resumed_download_at_the_honest_gateway_does_not_replace_its_check(trick, is_restarted):
    assert measure_longest_delay_rounds(trick, 0, is_restarted, period_s=510) <= 8


@pytest.mark.parametrize("options", [{"period_s": 120}, {"seconds_per_hour": 10}])
@pytest.mark.parametrize("liar_index", [0, 1])
@pytest.mark.parametrize("trick", TRICKS)
def test_wasted_airtime_without_a_reserve_delays_a_release_by_at_most_8_rounds(trick, liar_index, options):
    assert measure_longest_delay_rounds(trick, liar_index, False, **options) <= 8


def label_reported_batches(device, batch_count):
    record_nights(device.agent, [-3] * batch_count)
    for cursor in device.agent.reporter._row.cursors.values():
        cursor.next_number = batch_count
    device.agent.reporter.save_rows()
    device.agent.host.flush()
    device.network.labels = [LabelValue.LEAK] * batch_count


@pytest.mark.parametrize("is_standby_lying", [False, True])
@pytest.mark.parametrize(("batch_count", "max_duration_s"), [(4000, 60), (8192, 7800)])
def test_checks_do_not_interrupt_a_long_download_of_labels(batch_count, max_duration_s, is_standby_lying):
    network = FieldNetwork()
    network.commit_round()
    (device := Device(network, False)).run_wake()
    label_reported_batches(device, batch_count)
    if is_standby_lying:
        replace_replies(network, 1, lambda: (create_header(), b""))
    end_s = network.clock.time_s + device.sleep_s + max_duration_s
    while not device.agent.journal.label_cursor:
        device.run_wake()
        assert network.clock.time_s < end_s


def test_the_reserve_costs_few_votes_with_one_gateway_down_and_20_percent_loss():
    network = RadioNetwork(6)
    network.kill_gateway(1)
    network.set_impairments(loss_rate=0.2)
    for index in network.roster:
        network.start_scheduler(network.boot_sensor(index))
    network.run_rounds(20, changed_share=0.001)
    assert (
        len({(vote["sensor_index"], vote["round_number"]) for vote in network.events["vote_acknowledged"]})
        >= 110
    )


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("batch_count", [2000, 3000])
def test_a_reply_that_takes_minutes_completes_in_the_first_wake_after_an_outage(batch_count, is_restarted):
    network = FieldNetwork()
    network.commit_round()
    (device := Device(network, is_restarted, reply_timeout_s=30)).run_wake()
    network.set_impairments(loss_rate=1.0)
    end_s = network.clock.time_s + 10 * 600
    while network.clock.time_s < end_s:
        assert device.run_wake() is WakeResult.UNREACHABLE
    label_reported_batches(device, batch_count)
    network.get_delays = lambda _: [10.0]
    assert device.run_wake() is not WakeResult.UNREACHABLE
    assert device.agent.journal.label_cursor == batch_count
