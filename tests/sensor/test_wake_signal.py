"""The wake-up signal between production gateways and sensors. No fault may cost more than time."""

import random

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.gateway.signal_occasions import OccasionBuilder
from maskvote.protocol import signals
from maskvote.protocol.signals import HeaderPart, Page, Signal, decode_signal_frame, encode_signal_frame
from maskvote.sensor.signal_listener import MAX_SAMPLE_SHARE
from tests.sensor.signal_harness import (
    CHECK_INTERVAL_S,
    HOUR_S,
    OCCASION_S,
    SignalNetwork,
)

LONGEST_SLEEP_S = 12 * HOUR_S
FIRST_OCCASIONS_S = 60 + 2 * OCCASION_S  # from `advance_past_poll` to both gateways' checks


def decode_or_none(data):
    try:
        return decode_signal_frame(data)
    except ValueError:
        return None


def prepare_rollback(**options):
    network = SignalNetwork()
    (agent,) = network.start_idle_fleet(**options)
    network.advance_past_poll(agent)
    return network, agent


def get_worst_hour_s(network, agent):
    """Datagrams, listening and samples, as the network has metered them."""
    intervals = agent.listener.receiver.list_radio_intervals() + [
        (item.time_s, 8 * (len(item.data) + 48 + 38 * item.is_uplink) / 20000)
        for item in network.transmissions
        if item.sensor_index == agent.sensor_index
    ]
    times_s, durations_s = np.array(sorted(intervals)).T
    totals = np.cumsum([0, *durations_s])
    return (totals[np.searchsorted(times_s, times_s + 3600, "right")] - totals[:-1]).max()


@pytest.mark.parametrize("drift_ppm", [0, 50, -50])
def test_a_rollback_arrives_at_the_next_check_without_a_fetch(drift_ppm):
    network, agent = prepare_rollback(drift_ppm=drift_ppm)
    datagram_count = len(network.transmissions)
    network.roll_back()
    network.clock.advance_time(FIRST_OCCASIONS_S)
    assert agent.release == network.release
    assert len(network.transmissions) == datagram_count


@pytest.mark.parametrize("drift_ppm", [50, -50])
def test_an_uncalibrated_sensor_finds_the_signal_just_before_its_next_poll(drift_ppm):
    network = SignalNetwork()
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(13 * HOUR_S)
    agents = [network.start_sensor(index, drift_ppm) for index in network.idle_sensors[:2000:200]]
    agent = max(agents, key=lambda item: item.next_wake_s)
    network.clock.advance_time(7 * HOUR_S)
    network.clock.advance_time(-(network.clock.time_s + 60) % CHECK_INTERVAL_S)
    network.roll_back()
    network.clock.advance_time(FIRST_OCCASIONS_S)
    assert agent.release == network.release and agent.host.counters["signal_news_received"] == 1


def test_an_idle_fleet_hears_nothing_and_a_silent_check_writes_nothing():
    network, agent = prepare_rollback(drift_ppm=20)
    receiver, rows = agent.listener.receiver, dict(agent.host.store.rows)
    listening_s, sample_count, frame_count = (
        receiver.sum_listening_s(),
        len(receiver.sample_times_s),
        len(network.sent),
    )
    network.clock.advance_time(4 * CHECK_INTERVAL_S)
    assert (receiver.sum_listening_s(), len(network.sent)) == (listening_s, frame_count)
    assert 4 * 3 <= len(receiver.sample_times_s) - sample_count <= 4 * 5
    assert agent.host.store.rows == rows


def test_known_news_cost_one_signal_frame_and_end_after_a_longest_sleep():
    network, agent = prepare_rollback()
    network.roll_back()
    start_s = network.clock.time_s
    network.clock.advance_time(FIRST_OCCASIONS_S)
    listening_s = agent.listener.receiver.sum_listening_s()
    network.clock.advance_time(3 * CHECK_INTERVAL_S)
    assert 0 < agent.listener.receiver.sum_listening_s() - listening_s < 3 * 2 * 0.05
    network.clock.advance_time(2 * LONGEST_SLEEP_S)
    assert network.sent[-1][0] < start_s + LONGEST_SLEEP_S + OCCASION_S


def test_a_sensor_that_holds_the_release_reads_no_second_header():
    network, agent = prepare_rollback()
    count = agent.host.counters["signal_news_received"]
    network.roll_back()
    network.clock.advance_time(FIRST_OCCASIONS_S)
    assert agent.release == network.release and agent.host.counters["signal_news_received"] == count + 1
    assert {index for time_s, index, _ in network.sent} == {0, 1}


def test_a_fleet_without_carrier_detection_gets_no_signal_and_polls():
    network, agent = prepare_rollback(has_carrier_detection=False)
    network.roll_back()
    network.clock.advance_time(LONGEST_SLEEP_S)
    assert agent.release == network.release
    assert not any(decode_or_none(data) for _, _, data in network.sent)
    assert network.gateways[0].node.intake.signal_news.count_sensors() == (0, 1)


@pytest.mark.parametrize("radio", [{"configured_check_interval_s": 0}, {"poll_interval_s": CHECK_INTERVAL_S}])
def test_a_sensor_takes_no_sample_if_the_gateway_sends_no_signal(radio):
    (agent,) = SignalNetwork(radio).start_idle_fleet()
    assert not agent.listener.receiver.sample_times_s


def test_the_standby_delivers_a_rollback_while_the_primary_is_dead():
    network, agent = prepare_rollback(drift_ppm=-20)
    network.kill_gateway(0)
    network.roll_back()
    network.clock.advance_time(FIRST_OCCASIONS_S)
    assert agent.release == network.release


def test_a_restarted_gateway_keeps_its_grid_and_its_news():
    network, agent = prepare_rollback()
    network.kill_gateway(1)
    network.roll_back()
    network.start_gateway(0, network.kill_gateway(0))
    assert network.gateways[0].node.intake.signal_news.count_sensors() == (0, 1)
    network.clock.advance_time(CHECK_INTERVAL_S + FIRST_OCCASIONS_S)
    assert agent.release == network.release and agent.host.counters["signal_news_received"]


def test_a_sensor_that_has_lost_its_clock_gets_it_with_its_next_fetch():
    network, agent = prepare_rollback()
    agent = network.start_sensor(agent.sensor_index, clock_offset_s=-network.clock.time_s)
    network.clock.advance_time(CHECK_INTERVAL_S - 2)
    datagram_count = len(network.transmissions)
    network.roll_back()
    network.clock.advance_time(FIRST_OCCASIONS_S)
    assert agent.release == network.release and len(network.transmissions) == datagram_count


def test_the_check_follows_the_clouds_clock_but_not_a_late_token():
    network = SignalNetwork()
    intake = network.gateways[0].node.intake
    intake.reports.contacts.set_cloud_time(int(network.clock.time_s) + 10 * OCCASION_S)
    assert intake.signal_news.get_settings().check_phase == 50
    token_s = int(network.clock.time_s) + 10 * OCCASION_S
    network.clock.advance_time(5 * OCCASION_S)
    intake.reports.contacts.set_cloud_time(token_s)
    assert intake.signal_news.get_settings().check_phase == 50


def test_a_missed_check_moves_to_the_next_occasion():
    network, agent = prepare_rollback()
    network.roll_back()
    clock, call_later = agent.host.duration_clock, agent.host.duration_clock.call_later
    end_s = network.clock.time_s + 1000
    clock.call_later = lambda delay_s, callback: call_later(
        max(delay_s, end_s - network.clock.time_s), callback
    )
    agent.scheduler.restart_timer()
    network.clock.advance_time(1000)
    assert agent.release != network.release
    network.clock.advance_time(OCCASION_S + 10)
    assert agent.release == network.release


@pytest.mark.parametrize("seed", range(3))
def test_forged_and_lost_frames_delay_a_rollback_by_a_few_occasions(seed):
    network, agent = prepare_rollback()
    rng = random.Random(seed)

    def alter_frame(data):
        forged = data[:-1] + bytes([data[-1] ^ 1])
        is_signal = isinstance(decode_or_none(data), Signal)
        return [forged] * (not is_signal) + [data] * (rng.random() > 0.2)

    network.alter_frame = alter_frame
    network.roll_back()
    network.clock.advance_time(60 + 5 * OCCASION_S)
    assert agent.release == network.release
    assert agent.host.counters["rejected_signal_header"] and not agent.host.counters["rejected_broadcast"]


def jam_headers(network):
    network.alter_frame = lambda data: [] if isinstance(decode_or_none(data), HeaderPart) else [data]


def jam_everything(network):
    network.alter_frame, network.has_carrier = lambda _: [], lambda _: True


def forge_long_signals(network):
    def alter_frame(data):
        frame = decode_or_none(data)
        forged = isinstance(frame, Signal) and replace(
            frame, news_id=network.random.randbytes(2), header_ticks=16000
        )
        return [encode_signal_frame(forged, 0)] if forged else []

    network.alter_frame = alter_frame


def replay_the_first_header(network):
    parts = {}

    def alter_frame(data):
        if not isinstance(frame := decode_or_none(data), HeaderPart):
            return [data]
        first_s, first = parts.setdefault((frame.gateway_index, frame.index), (network.clock.time_s, data))
        return [first] * (network.clock.time_s > first_s + 10)

    network.alter_frame = alter_frame


def sign_with_another_key(network):
    for gateway in network.gateways.values():
        gateway.node.intake.signal_news.key = Ed25519PrivateKey.from_private_bytes(bytes(32))


@pytest.mark.parametrize(
    "attack",
    [jam_headers, jam_everything, forge_long_signals, replay_the_first_header, sign_with_another_key],
)
def test_an_attack_on_the_signal_leaves_the_poll_and_the_budget(attack):
    network, agent = prepare_rollback(seconds_per_hour=10)
    attack(network)
    network.roll_back()
    network.clock.advance_time(LONGEST_SLEEP_S)
    assert agent.release == network.release and not agent.host.counters["signal_news_received"]
    assert get_worst_hour_s(network, agent) <= 10


def test_a_lasting_forged_signal_costs_seconds_a_day_and_the_sensor_recovers():
    network, agent = prepare_rollback()
    receiver, has_carrier = agent.listener.receiver, network.has_carrier
    start_listening = receiver.start_listening

    def answer_with_forged_signal(gateway_index, on_frame):
        start_listening(gateway_index, on_frame)
        signal = Signal(gateway_index, b"\xff" + network.random.randbytes(1), 0, 128)
        start_s = receiver.start_s
        frame = encode_signal_frame(signal, 0)
        network.clock.call_later(0.025, lambda: receiver.start_s == start_s and on_frame(frame))

    network.has_carrier, receiver.start_listening = lambda _: True, answer_with_forged_signal
    network.clock.advance_time(48 * HOUR_S)
    listening_s = receiver.sum_listening_s()
    network.clock.advance_time(4 * 24 * HOUR_S)
    assert 4 < receiver.sum_listening_s() - listening_s < 4 * 4
    network.has_carrier, receiver.start_listening = has_carrier, start_listening
    network.clock.advance_time(8 * CHECK_INTERVAL_S)
    network.advance_past_poll(agent)
    network.roll_back()
    network.clock.advance_time(FIRST_OCCASIONS_S)
    assert agent.release == network.release


def test_a_primary_that_signs_wrong_fragments_does_not_spoil_the_standbys(monkeypatch):
    network, agent = prepare_rollback()
    select_fragments = OccasionBuilder._select_fragments

    def forge_one_fragment(builder, plan, occasion):
        frames = select_fragments(builder, plan, occasion)
        is_primary = builder._windows.gateway_index == 0
        return [frames[-1][:-8] + bytes(8)] if is_primary else frames

    monkeypatch.setattr(OccasionBuilder, "_select_fragments", forge_one_fragment)
    network.roll_back()
    network.clock.advance_time(FIRST_OCCASIONS_S)
    assert agent.release == network.release


def test_a_gateway_that_announces_constant_checks_exceeds_no_budget_and_hides_no_news(monkeypatch):
    network, agent = prepare_rollback()
    news = network.gateways[0].node.intake.signal_news
    settings = replace(news.get_settings(), interval_s=4, check_length=1, check_phase=0)
    monkeypatch.setattr(news, "get_settings", lambda: settings)
    network.clock.advance_time(2 * LONGEST_SLEEP_S)
    network.advance_past_poll(agent)
    network.kill_gateway(0)
    network.roll_back()
    network.clock.advance_time(FIRST_OCCASIONS_S)
    assert agent.release == network.release
    times_s = np.array(agent.listener.receiver.sample_times_s)
    worst_count = (np.searchsorted(times_s, times_s + 3600) - np.arange(len(times_s))).max()
    assert 100 < worst_count <= MAX_SAMPLE_SHARE * 30 / 0.002


def test_the_signal_keeps_the_duty_cycle_and_no_frames_overlap():
    network = SignalNetwork()
    pollers = [
        network.start_sensor(index, has_carrier_detection=False) for index in network.idle_sensors[5:9]
    ]
    listener = network.start_sensor(network.idle_sensors[0])
    network.clock.advance_time(60)
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(600)
    assert all(agent.host.counters["broadcasts_received"] for agent in [*pollers, listener])
    network.clock.advance_time(2 * HOUR_S)
    starts_s, sizes = np.array([(time_s, len(data)) for time_s, index, data in network.sent if index == 0]).T
    airtimes_s = 8 * (sizes + 48) / 20000
    assert (np.diff(starts_s) >= airtimes_s[:-1] - 1e-6).all()
    assert 0.02 * 3600 < airtimes_s[starts_s < 3600].sum() <= 0.1 * 3600


def start_second_schedule(network, round_count=20):
    """Its first round waits as the cloud makes it for a fleet of listeners."""
    settings = replace(network.parameters.settings, round_count=round_count)
    network.parameters = replace(network.parameters, settings=settings, cohort_size=40)
    network.replanned_number = network.version.number + 1
    network.cohort_progress = type(network.cohort_progress)()
    network.version = replace(
        network.version,
        number=network.version.number + 1,
        is_training=True,
        deadline_s=int(network.clock.time_s + 60 + 7 * OCCASION_S + 60),
        publication=replace(network.version.publication, step=0),
    )
    network.roster = [*network.roster, len(network.roster)]  # so that the assignment changes
    network.publish_state()


@pytest.mark.parametrize("is_primary_dead", [False, True])
def test_pages_wake_exactly_the_invited_sensors_and_the_release_follows_at_once(is_primary_dead):
    network = SignalNetwork()
    agents = network.start_idle_fleet(100, drift_ppm=20)
    network.clock.advance_time(-(network.clock.time_s + 60) % CHECK_INTERVAL_S)
    if is_primary_dead:
        network.kill_gateway(0)
    start_s = network.clock.time_s
    start_second_schedule(network)
    intake, invited = network.gateways[1].node.intake, set()
    for round_index in range(20):
        invited |= {agent.sensor_index for agent in agents if intake.is_invited(agent.sensor_index)}
        network.run_rounds(1, is_training=round_index < 19)
    voters = set(network.list_event_values("vote_sent", "sensor_index"))
    assert len(invited) >= 5 and voters == invited
    fetchers = {item.sensor_index for item in network.transmissions if item.time_s > start_s}
    assert len(fetchers - invited) <= 15  # their regular polls
    network.publish_release()
    network.clock.advance_time(2 * OCCASION_S)
    assert all(agent.release == network.release for agent in agents)


def test_a_forged_page_wakes_nobody():
    network = SignalNetwork()
    agents = network.start_idle_fleet(10)
    network.clock.advance_time(-(network.clock.time_s + 60) % CHECK_INTERVAL_S)

    def alter_frame(data):
        frame = decode_or_none(data)
        if not isinstance(frame, Page):
            return [data]
        (page,) = signals.build_pages([(agent.sensor_index, 20) for agent in agents], 1)
        return [encode_signal_frame(page, 0)]

    network.alter_frame = alter_frame
    start_second_schedule(network, round_count=60)
    network.clock.advance_time(6 * OCCASION_S)
    assert any(isinstance(decode_or_none(data), Page) for _, _, data in network.sent)
    assert not any(agent.host.counters["signal_pages_received"] for agent in agents)
