"""Production gateways broadcast releases to production sensors."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.gateway.broadcast_announcer import BroadcastAnnouncer
from maskvote.gateway.broadcast_object import encode_release_object
from maskvote.gateway.broadcast_windows import WINDOW_TABLE
from maskvote.gateway.wakes import WakePlanner
from maskvote.model.clips import LabelledClips
from maskvote.model.phases import build_phases
from maskvote.model.settings import MAX_WIDTH, create_settings
from maskvote.protocol import broadcasts
from maskvote.protocol.broadcasts import Beacon, Fragment, decode_frame, encode_frame
from maskvote.protocol.erasure_code import compute_layout, encode_fragments
from maskvote.protocol.sensor_messages import FetchRequest, Section
from maskvote.protocol.updates import THRESHOLD
from maskvote.training.plan import Planner, Schedule, describe_plan
from maskvote.training.plan_broadcast import ROLLOUT_WINDOW_COUNT
from maskvote.training.plan_radio import estimate_airtimes
from tests.sensor.broadcast_harness import NOVELTY, PERIOD_S, POLL_INTERVAL_S, BroadcastNetwork, Receiver
from tests.sensor.device_harness import record_nights
from tests.sensor.radio_harness import CLOUD, FEATURES, create_key_set

ENDLESS_OBJECT = broadcasts.BroadcastObject(b"none", Section.RELEASE, 99, compute_layout(100_000, 50))


def inject_fragment(data):
    if isinstance(frame := decode_frame(data), Beacon):
        return [data]
    return [encode_frame(replace(frame, data=frame.data[:-9] + bytes(9)), 0), data]


def inject_beacon(beacon):
    return lambda data: [encode_frame(beacon, 0), data]


def inject_wrong_times(**times):
    def alter_frame(data):
        frame = decode_frame(data)
        return [encode_frame(replace(frame, **times), 0), data] if isinstance(frame, Beacon) else [data]

    return alter_frame


ATTACKS = {
    "wrong_delay": inject_wrong_times(delay_ticks=2000),
    "short_duration": inject_wrong_times(duration_ticks=12),
    "forged_fragments": inject_fragment,
    "endless_object": inject_beacon(Beacon(0, 0, ENDLESS_OBJECT, 0, 65535)),
    "late_object": inject_beacon(Beacon(0, 0, ENDLESS_OBJECT, 8191, 1)),
    "cancellation": inject_beacon(Beacon(0, 0)),
    "short_postponement": inject_beacon(Beacon(0, 1)),
    "long_postponement": inject_beacon(Beacon(0, 80000)),
    "jamming": lambda data: [data[:3]],
}


def start_rollback(network, **overrides):
    """Return a sensor that has just polled after an unannounced release."""
    network.end_schedule()
    network.publish_release()
    return network.start_listener(**overrides)


@pytest.mark.parametrize("datagram_bytes", [64, 255, 1024])
@pytest.mark.parametrize("loss_rate", [0.0, 0.4])
def test_announced_sensors_get_the_release_without_a_fetch(datagram_bytes, loss_rate):
    network = BroadcastNetwork(datagram_bytes)
    network.alter_frame = lambda data: [data] * (network.random.random() >= loss_rate)
    agents = [network.start_listener(position) for position in range(4)]
    available_bytes, datagram_count = agents[0].budget.get_available_bytes(), len(network.transmissions)
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time((8 if loss_rate else 2) * PERIOD_S)
    assert [agent.release for agent in agents] == [network.release] * 4
    assert len(network.transmissions) == datagram_count
    charged_s = 8 * (available_bytes - agents[0].budget.get_available_bytes()) / 20000
    assert 0 < charged_s - agents[0].listener.receiver.sum_listening_s() < 0.2
    network.clock.advance_time(POLL_INTERVAL_S)
    contact = network.gateways[0].node.intake.reports.contacts.rows[agents[0].sensor_index]
    assert np.frombuffer(contact, "<u4")[2] == network.release.number
    assert network.frames[-1][0] < 13 * PERIOD_S


@pytest.mark.parametrize("faded_kind", [Beacon, Fragment])
def test_a_fade_costs_no_window(faded_kind):
    network = BroadcastNetwork()
    agent, fade_starts_s = network.start_listener(), []

    def drop_faded_frame(data):
        if isinstance(decode_frame(data), faded_kind) and agent.listener.receiver.start_s is not None:
            fade_starts_s.append(network.clock.time_s)
            return [data] * (network.clock.time_s > fade_starts_s[0] + 0.35)
        return [data]

    network.alter_frame = drop_faded_frame
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(agent.listener.get_window_time_s() - network.clock.time_s + 5)
    assert agent.release == network.release


def test_only_the_first_silent_window_extends_the_beacon_timeout():
    network = BroadcastNetwork()
    agent = network.start_listener()
    network.alter_frame = lambda _: []
    network.clock.advance_time(12 * PERIOD_S)
    durations_s = [duration_s for _, duration_s in agent.listener.receiver.intervals]
    assert durations_s == pytest.approx([0.54, 0.19, 0.19, 0.19], abs=0.01)


@pytest.mark.parametrize(("poll_interval_s", "is_delayed"), [(POLL_INTERVAL_S, True), (1500, False)])
def test_an_early_poll_waits_for_the_windows_if_the_gateway_has_spare_airtime(poll_interval_s, is_delayed):
    radio = {"poll_interval_s": poll_interval_s, "gateway_duty_cycle": 0.1}
    network = BroadcastNetwork(radio=radio, broadcast_interval_s=PERIOD_S)
    listening, downloading = (network.boot_sensor(index) for index in network.idle_sensors[:-3:-1])
    listening.listener.receiver = Receiver(network)
    for agent in (listening, downloading):
        network.run_operation(agent.fetch)
    assert downloading.next_wake_s < 3 * PERIOD_S
    delay_s = listening.next_wake_s - downloading.next_wake_s
    assert delay_s == pytest.approx(is_delayed * ROLLOUT_WINDOW_COUNT * PERIOD_S, abs=PERIOD_S / 2)


def test_no_wake_for_a_vote_waits_for_windows():
    network = BroadcastNetwork()
    intake = network.gateways[0].node.intake
    planner, request = WakePlanner(intake), FetchRequest(0, supports_sections=True, prefers_broadcast=True)
    announcer, vote_count = BroadcastAnnouncer(intake, planner), 0
    for index in network.roster:
        if not (plan := planner.plan_wake(index, False, False)).is_poll:
            assert announcer.plan_wake(index, request, False, False)[0] == plan
            vote_count += plan.sleep_s > intake.get_remaining_s()
    assert vote_count


def test_a_late_release_postpones_its_windows():
    network = BroadcastNetwork(broadcast_interval_s=20)
    agent, datagram_count = network.start_listener(), len(network.transmissions)
    network.clock.advance_time(10 * PERIOD_S)  # beyond the announced windows
    assert 0 < agent.listener.receiver.sum_listening_s() < 0.6
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(3 * PERIOD_S)
    assert (agent.release, len(network.transmissions)) == (network.release, datagram_count)


def test_a_withheld_release_costs_one_beacon_and_its_approval_is_broadcast():
    network = BroadcastNetwork()
    agent = network.start_listener()
    network.end_schedule()
    network.clock.advance_time(12 * PERIOD_S)
    assert len(agent.listener.receiver.intervals) == 1 and agent.listener.receiver.sum_listening_s() < 0.06
    network.publish_release()
    network.clock.advance_time(network.version.max_sleep_s)
    assert agent.release == network.release and agent.host.counters["broadcasts_received"] == 1


def test_windows_survive_restarts_of_the_gateway_and_the_sensor():
    network = BroadcastNetwork()
    agent = network.start_listener()
    network.end_schedule()
    network.publish_release()
    network.start_gateway(0, network.kill_gateway(0))
    network.clock.advance_time(agent.listener.get_window_time_s() - network.clock.time_s - 20)
    datagram_count = len(network.transmissions)
    agent = network.start_listener(clock_offset_s=-50, wall_offset_s=0)
    network.clock.advance_time(PERIOD_S)
    assert (agent.release, len(network.transmissions)) == (network.release, datagram_count)


def test_the_standby_broadcasts_after_the_primary_fails():
    network = BroadcastNetwork()
    agent = network.start_listener()
    network.end_schedule()
    network.publish_release()
    network.kill_gateway(0)
    network.clock.advance_time(network.version.max_sleep_s)
    assert agent.release == network.release and agent.host.counters["broadcasts_received"] == 1


def test_a_broadcast_carries_a_replaced_key_set():
    network = BroadcastNetwork()
    agent = network.start_listener()
    network.key_set = create_key_set(1)
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(2 * PERIOD_S)
    assert (agent.release, agent.models.key_set) == (network.release, network.key_set)


def test_a_gateway_without_cloud_and_partner_broadcasts_no_release():
    network = BroadcastNetwork()
    network.alter_frame = lambda _: []
    start_rollback(network)
    network.disconnect_partners()
    network.gateways[0].node.handle_disconnect(CLOUD)
    network.clock.advance_time(PERIOD_S + 5)
    network.frames.clear()
    network.clock.advance_time(3 * PERIOD_S)
    assert {type(decode_frame(data)) for _, data in network.frames} == {Beacon}


def test_a_sensor_downloads_if_no_window_precedes_the_deadline():
    network = BroadcastNetwork()
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(network.plan_cohort().plan.max_sleep_s - PERIOD_S)
    assert network.start_listener().release == network.release


def test_a_restarted_gateway_announces_no_window_beyond_the_deadline():
    network = BroadcastNetwork()
    network.end_schedule()
    network.publish_release()
    network.start_gateway(0, network.kill_gateway(0))
    network.clock.advance_time(network.plan_cohort().plan.max_sleep_s - PERIOD_S)
    assert network.start_listener().release == network.release


def test_a_gateway_that_learns_of_a_release_late_announces_no_window_beyond_the_deadline():
    network = BroadcastNetwork()
    network.end_schedule()
    (gateway := network.gateways.pop(0)).node.handle_disconnect(CLOUD)
    network.publish_release()
    network.clock.advance_time(network.plan_cohort().plan.max_sleep_s - PERIOD_S)
    network.gateways[0] = gateway
    network.publish_state()
    assert network.start_listener().release == network.release


def test_a_restarted_gateway_replaces_downloads_again_after_a_longest_sleep():
    network = BroadcastNetwork()
    network.end_schedule()
    network.publish_release()
    network.start_gateway(0, network.kill_gateway(0))
    network.clock.advance_time(network.plan_cohort().plan.max_sleep_s + 1)
    assert (agent := network.start_listener()).release is None
    network.clock.advance_time(2 * PERIOD_S)
    assert agent.host.counters["broadcasts_received"] == 1


@pytest.mark.parametrize("options", [{"radio": {"broadcast_address": ""}}, {"broadcast_address": ""}])
def test_a_gateway_without_an_address_uses_unicast(options):
    network = BroadcastNetwork(**options)
    assert start_rollback(network).release == network.release and not network.frames


def test_windows_start_with_the_third_waiting_sensor():
    network = BroadcastNetwork(broadcast_min_sensor_count=None)
    agents = [start_rollback(network), network.start_listener(1), network.start_listener(2)]
    assert [agent.release for agent in agents] == [network.release, network.release, None]
    network.clock.advance_time(2 * PERIOD_S)
    assert agents[2].host.counters["broadcasts_received"] == 1


@pytest.mark.parametrize(("bits_per_second", "is_broadcast"), [(20_000, True), (1e7, False)])
def test_the_plan_names_the_method_that_the_gateway_uses(bits_per_second, is_broadcast):
    network = BroadcastNetwork(radio={"bits_per_second": bits_per_second}, broadcast_min_sensor_count=None)
    agents = [start_rollback(network), network.start_listener(1), network.start_listener(2)]
    assert (agents[2].release is None) == is_broadcast
    parameters, cell_sizes = network.parameters, np.array([[len(network.roster), 0, 0]])
    settings, radio = parameters.settings, parameters.radio
    airtimes = estimate_airtimes(radio, settings.vote_bit_count, settings.mask_bit_count)
    description = describe_plan(
        Planner(cell_sizes, [(0, 1)], radio, airtimes), Schedule(build_phases(1), PERIOD_S, 4)
    )
    assert ("by broadcast" if is_broadcast else "by unicast") in description


def test_the_radio_counters_include_broadcast_frames():
    network = BroadcastNetwork()
    start_rollback(network)
    counters = network.gateways[0].host.counters
    datagram_count, size_bytes = counters["radio_datagrams"], counters["radio_bytes"]
    network.clock.advance_time(2 * PERIOD_S)
    assert counters["radio_datagrams"] - datagram_count == len(network.frames) > 0
    assert counters["radio_bytes"] - size_bytes == sum(len(data) + 48 for _, data in network.frames)


def test_windows_stay_within_the_duty_cycle():
    network = BroadcastNetwork(radio={"gateway_duty_cycle": 0.01}, broadcast_interval_s=5)
    start_rollback(network)
    network.clock.advance_time(PERIOD_S)
    airtime_s = sum(8 * (len(data) + 48) / 20000 for _, data in network.frames)
    assert 0 < airtime_s <= 0.01 * network.clock.time_s
    assert network.gateways[0].host.counters["broadcast_frames_dropped"]


def test_an_object_larger_than_a_window_is_combined_from_several():
    network = BroadcastNetwork(
        64,
        create_settings(
            LabelledClips(FEATURES, np.arange(16) < 8), 1, mask_bits_per_weight=3, width=MAX_WIDTH
        ),
        broadcast_interval_s=20,
    )
    agent = start_rollback(network)
    network.clock.advance_time(200)
    assert agent.host.counters["broadcasts_received"] == 1 and len(agent.listener.receiver.intervals) >= 4
    indexes = [frame.index for _, data in network.frames if isinstance(frame := decode_frame(data), Fragment)]
    assert indexes[:256] == list(range(256))


@pytest.mark.parametrize("attack", ATTACKS)
@pytest.mark.parametrize("is_announced", [False, True])
def test_injected_frames_cost_a_bounded_time_and_no_download_or_wrong_model(attack, is_announced):
    network = BroadcastNetwork()
    network.alter_frame = ATTACKS[attack]
    agent = network.start_listener() if is_announced else start_rollback(network)
    assert agent.release is None
    if is_announced:
        network.end_schedule()
        network.publish_release()
    network.clock.advance_time(network.version.max_sleep_s if is_announced else 13 * PERIOD_S)
    assert agent.release == network.release and len(network.events["release_accepted"]) == 1
    assert agent.host.counters["broadcast_fallbacks"] == (attack == "jamming")
    assert agent.host.counters["broadcasts_received"] == (attack != "jamming")
    assert agent.listener.receiver.sum_listening_s() < (5 if is_announced else 3)


@pytest.mark.parametrize("attack", sorted(ATTACKS.keys() - {"jamming"}))
def test_injected_frames_do_not_spoil_the_only_window_before_the_deadline(attack):
    network = BroadcastNetwork()
    network.alter_frame = ATTACKS[attack]
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(network.plan_cohort().plan.max_sleep_s - 3.2 * PERIOD_S)
    agent = network.start_listener()
    assert agent.listener.plan.window_count == 1
    network.clock.advance_time(3 * PERIOD_S)
    assert agent.host.counters["broadcasts_received"] == 1


@pytest.mark.parametrize("is_forged", [False, True])
def test_a_whole_injected_release_is_stored_only_with_a_valid_certificate(is_forged):
    network = BroadcastNetwork()
    agent = network.start_listener()
    network.end_schedule()
    network.publish_release()
    intake = network.gateways[0].node.intake
    content, data, *_ = encode_release_object(intake, PERIOD_S)
    threshold = THRESHOLD.pack(network.release.publication.threshold)
    data = data.replace(
        NOVELTY + threshold, NOVELTY + THRESHOLD.pack(9.0) if is_forged else NOVELTY + threshold
    )
    fragments = encode_fragments(data, content.layout)

    def replace_fragment(data):
        frame = decode_frame(data)
        return [
            data
            if isinstance(frame, Beacon)
            else encode_frame(replace(frame, data=fragments[frame.index]), 0)
        ]

    network.alter_frame = replace_fragment
    network.clock.advance_time(2 * PERIOD_S)
    assert agent.release == (None if is_forged else network.release)
    assert bool(agent.host.counters["rejected_broadcast"]) == is_forged


@pytest.mark.parametrize("budget_s", [6, 30])
def test_lying_announcements_take_neither_the_budget_nor_the_release(monkeypatch, budget_s):
    network, plan_wake = BroadcastNetwork(), BroadcastAnnouncer.plan_wake

    def announce_forever(announcer, sensor_index, request, is_abstaining, lacks_release):
        if announcer._windows.gateway_index == 1:
            return plan_wake(announcer, sensor_index, request, is_abstaining, lacks_release)
        plan = plan_wake(announcer, sensor_index, request, is_abstaining, False)[0]._replace(sleep_s=60)
        network.clock.call_later(5.05, lambda: network.send_frame(ATTACKS["endless_object"](b"")[0]))
        announcement = broadcasts.Announcement(55 * 128, 1, 10, True)
        return plan, {Section.BROADCAST: broadcasts.encode_announcement(announcement)}

    monkeypatch.setattr(BroadcastAnnouncer, "plan_wake", announce_forever)
    agent = start_rollback(network, seconds_per_hour=budget_s)
    network.clock.advance_time(4 * network.version.max_sleep_s)
    intervals = agent.listener.receiver.intervals
    worst_s = max(
        sum(span for time_s, span in intervals if 0 <= time_s - start <= 3600) for start, _ in intervals
    )
    assert 0.1 * budget_s < worst_s <= 0.4 * budget_s
    assert worst_s + network.get_worst_hour_s(agent.sensor_index) <= budget_s
    assert agent.release == network.release


def test_a_device_powers_on_before_its_window():
    network = BroadcastNetwork(period_s=600)
    listener = network.start_listener().listener
    assert listener.get_power_off_s() == pytest.approx(
        listener.get_window_time_s() - network.clock.time_s - 30
    )
    network.clock.advance_time(listener.get_power_off_s())
    assert listener.get_power_off_s() == 0


def test_a_damaged_row_of_windows_is_rewritten_from_memory():
    network = BroadcastNetwork()
    network.start_listener()
    gateway = network.gateways[0]
    assert (expected := gateway.store.get(WINDOW_TABLE))
    gateway.store.put(WINDOW_TABLE, 0, b"damaged")
    gateway.node._repair_row(WINDOW_TABLE, 0)
    assert gateway.store.get(WINDOW_TABLE) == expected


def test_report_queries_after_the_announcement_do_not_shift_its_windows():
    times_s = []
    for batch_count in (0, 100):
        network = BroadcastNetwork()
        agent = network.boot_sensor(network.idle_sensors[0])
        agent.listener.receiver = Receiver(network)
        record_nights(agent, [-3] * batch_count)
        network.get_delays = lambda _: [0.2]
        network.run_operation(agent.fetch)
        times_s.append(agent.listener.get_window_time_s())
    assert len(network.transmissions) > 6 and times_s[1] == pytest.approx(times_s[0], abs=0.02)
