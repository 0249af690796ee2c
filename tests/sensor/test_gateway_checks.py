"""The primary gateway lies and the standby is honest."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.updates import encode_version
from maskvote.protocol.versions import get_signed_content
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.config import GatewayAddress
from maskvote.sensor.schedule import WakeScheduler
from tests.sensor.device_harness import Device
from tests.sensor.radio_harness import SETTINGS, RadioNetwork, certify_version
from tests.sensor.test_reconnection import create_header, encode_clock, replace_replies


def forge_replies(network, gateway_index=0, **fields):
    """Make that gateway replace `fields` in each fetch reply."""
    cache = network.gateways[gateway_index].service._updates
    build_reply = cache.build_fetch_reply

    def build_forged_reply(*arguments):
        payload, update = build_reply(*arguments)
        return messages.encode_fetch_reply(replace(messages.decode_fetch_reply(payload), **fields)), update

    cache.build_fetch_reply = build_forged_reply


@pytest.mark.parametrize(
    ("cohort_size", "is_training", "wait_periods", "expected_periods"),
    [(None, True, 0, 2), (None, True, 48, 50), (None, False, 0, 39.27), (2, True, 0, 39.27)],
)
def test_the_signed_version_limits_the_sleep(cohort_size, is_training, wait_periods, expected_periods):
    network = RadioNetwork(cohort_size=cohort_size)
    network.commit_round(is_training=is_training, wait_s=600 * wait_periods)
    forge_replies(network, sleep_s=messages.MAX_SLEEP_S)
    network.run_operation((agent := network.boot_sensor()).fetch)
    if not agent.version.number:  # Without an invitation, it must ask for the version.
        assert agent.next_wake_s - network.clock.time_s <= 700 * (expected_periods + 0.01)
        network.run_operation(agent.fetch)
    assert (agent.next_wake_s - network.clock.time_s) / 600 == pytest.approx(expected_periods, abs=0.01)
    assert agent.host.counters["rejected_sleep_time"] == 1


@pytest.mark.parametrize("cohort_size", [None, 2])
def test_honest_gateways_stay_within_the_signed_sleep_after_a_schedule(cohort_size):
    network, wake_results = RadioNetwork(cohort_size=cohort_size), []
    agent = network.boot_sensor()
    WakeScheduler(agent, lambda _: network.create_payload(), wake_results.append).start()
    network.run_rounds(3)
    network.commit_round(is_training=False)
    wake_results.clear()
    network.clock.advance_time(86400)
    assert agent.host.counters["rejected_sleep_time"] == 0 and 3 <= len(wake_results) <= 7


@pytest.mark.parametrize("limits", [{"max_sleep_s": 0}, {"max_sleep_s": 86400}, {"invites_everyone": False}])
def test_the_certificate_covers_the_sleep_limit(limits):
    network = RadioNetwork()
    network.commit_round()
    assert get_signed_content(b"", replace(network.version, **limits)) != get_signed_content(
        b"", network.version
    )


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"sleep_s": 1200},
        {"sleep_s": messages.MAX_SLEEP_S},
        {"sleep_s": 1200, "participation": messages.Participation.NOT_INVITED, "round_period_s": 60000},
    ],
)
def test_a_gateway_that_withholds_versions_delays_them_by_a_few_rounds(fields):
    network = RadioNetwork()
    network.start_scheduler(agent := network.boot_sensor())
    network.run_rounds(1)
    forge_replies(network, sections={}, **fields)
    for _ in range(40):
        network.run_rounds(1, changed_share=0.001)
        assert network.version.number - agent.version.number <= 8
    assert agent.version.number > 32


@pytest.mark.parametrize("fields", [{}, {"sleep_s": messages.MAX_SLEEP_S}])
def test_the_same_bound_holds_for_a_sensor_that_powers_off_between_wakes(fields):
    network = RadioNetwork()
    for round_index in range(41):
        network.run_rounds(1, changed_share=0.001)
        network.run_wake(agent := network.boot_sensor())
        assert network.version.number - agent.version.number <= 8
        if round_index == 0:
            forge_replies(network, sections={}, **fields)


@pytest.mark.parametrize("sleep_s", [600, 86000, messages.MAX_SLEEP_S])
def test_a_gateway_that_forges_every_field_delays_a_release_by_at_most_two_days(sleep_s):
    network = RadioNetwork()
    participation = messages.Participation.NOT_INVITED
    forge_replies(network, sections={}, sleep_s=sleep_s, participation=participation, round_period_s=60000)
    network.start_scheduler(agent := network.boot_sensor())
    for _ in range(3):
        network.commit_round(is_training=False)
        network.publish_release()
        network.clock.advance_time(2 * 86400 + 1)
        assert agent.release == network.release


@pytest.mark.parametrize("rounds_per_period", [0.8, 0.5, 0])
def test_old_versions_served_one_by_one_lag_by_at_most_8_rounds(rounds_per_period):
    network, versions = RadioNetwork(1), []
    network.start_scheduler(agent := network.boot_sensor())

    def build_sections(request, *_):
        number, bases = request.held_version, (network.enrollment.genesis.publication.levels, None)
        if number >= len(versions) or network.random.random() >= rounds_per_period:
            return {}
        return {messages.Section.VERSION: encode_version(versions[number], SETTINGS, bases)}

    network.gateways[0].service._updates.build_model_sections = build_sections
    for _ in range(40):
        network.run_rounds(1, changed_share=0.001)
        versions.append(certify_version(network.version, network.key_set))
        assert network.version.number - agent.version.number <= 8


def test_a_reply_for_the_fallback_version_does_not_confirm_a_later_vote():
    network = RadioNetwork()
    network.commit_round()
    agent = network.boot_sensor()
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_NEEDED
    network.set_impairments(loss_rate=1.0)
    assert network.run_operation(agent.submit_vote, network.create_payload()) is WakeResult.UNREACHABLE
    network.set_impairments()
    agent.models.base = replace(agent.version, number=0)  # as after a damaged update
    forge_replies(network, sections={}, participation=messages.Participation.SAVED)
    network.run_operation(agent.fetch)
    assert list(network.list_voters()) == [agent.sensor_index]


def withhold_releases(network, gateway_index=0):
    cache = network.gateways[gateway_index].service._updates
    build_sections = cache.build_model_sections
    cache.build_model_sections = lambda request, has_version, _: build_sections(request, has_version, False)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_training", [False, True])
def test_a_gateway_that_withholds_only_releases_delays_them_by_four_longest_sleeps(is_restarted, is_training):
    """That is 8 rounds while every sensor is invited."""
    network = RadioNetwork(1, period_s=100)
    network.commit_round(is_training=is_training)
    withhold_releases(network)
    device = Device(network, is_restarted, seconds_per_hour=300)
    for wake_count in range(1, 9):
        for _ in range(wake_count):
            device.run_wake()
        if not is_training:
            network.commit_round()
        network.publish_release()
        end_s = network.clock.time_s + 4 * network.version.max_sleep_s
        while device.agent.release != network.release:
            device.run_wake()
            assert network.clock.time_s <= end_s


@pytest.mark.xfail(strict=True, reason="a sensor asks its other gateway only after three longest sleeps")
def test_a_lying_gateway_does_not_delay_a_release_beyond_the_longest_sleep():
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    withhold_releases(network)
    network.start_scheduler(agent := network.boot_sensor())
    network.clock.advance_time(1)
    network.publish_release()
    network.clock.advance_time(network.version.max_sleep_s)
    assert agent.release == network.release


def test_a_cross_check_at_a_dead_standby_costs_no_vote():
    network = RadioNetwork(10, period_s=90)
    network.kill_gateway(1)
    for index in network.roster:
        network.start_scheduler(network.boot_sensor(index, seconds_per_hour=300))
    network.run_rounds(20, changed_share=0.001)
    assert len(network.events["vote_acknowledged"]) == 200


@pytest.mark.parametrize("trick", ["resumed_download", "refused_vote"])
def test_a_lying_primary_cannot_cancel_the_daily_cross_check(trick):
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    withhold_releases(network)
    network.run_operation((agent := network.boot_sensor()).fetch)
    network.publish_release()
    if trick == "resumed_download":
        replace_replies(network, 0, lambda: (create_header(), encode_clock(0, 900_000)))
        network.get_delays = lambda item: [0.01] * (item.gateway_index == 0)
        network.run_operation(agent.fetch)
        network.set_impairments()
    else:
        agent._link.failover.record_failure(0)
    network.clock.advance_time(86400)
    assert agent.release != network.release
    network.run_operation(agent.fetch)
    assert agent.release == network.release


def test_a_cross_check_keeps_the_standbys_attempts_if_the_primary_is_down():
    network = RadioNetwork(1)
    network.commit_round()
    network.run_operation((agent := network.boot_sensor()).fetch)
    agent._link.failover.record_check(0, is_suspect=True)
    network.kill_gateway(0)
    lost_delays = iter([[], []])
    network.get_delays = lambda _: next(lost_delays, [0.01])
    assert network.run_operation(agent.fetch) is WakeResult.VOTE_NEEDED


def record_reply_times(network, gateway_index):
    """Return a list that starts with the current time, and gets that of each fetch reply of the gateway."""
    cache, times_s = network.gateways[gateway_index].service._updates, [network.clock.time_s]
    build_reply = cache.build_fetch_reply

    def build_recorded_reply(*arguments):
        times_s.append(network.clock.time_s)
        return build_reply(*arguments)

    cache.build_fetch_reply = build_recorded_reply
    return times_s


def measure_longest_gap_s(size_bytes, liar_index, is_restarted):
    """Return the longest time without a reply of the honest gateway, while the other pads its replies."""
    network = RadioNetwork(1)
    network.commit_round()
    (device := Device(network, is_restarted)).run_wake()
    replace_replies(network, liar_index, lambda: (create_header(sleep_s=1199), encode_clock(0, size_bytes)))
    times_s = record_reply_times(network, 1 - liar_index)
    while network.clock.time_s < times_s[0] + 50 * 600:
        device.run_wake()
    assert network.get_worst_hour_s() <= 30
    return max(np.diff([*times_s, network.clock.time_s]))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("liar_index", [0, 1])
@pytest.mark.parametrize("size_bytes", [20_000, 60_000, 900_000])
def test_a_gateway_that_wastes_airtime_keeps_a_sensor_from_the_other_for_at_most_8_rounds(
    size_bytes, liar_index, is_restarted
):
    assert measure_longest_gap_s(size_bytes, liar_index, is_restarted) <= 8 * 600


@pytest.mark.parametrize(("gateway_count", "size_bytes"), [(1, 28_000), (2, 19_000)])
def test_an_honest_reply_that_needs_most_of_the_budget_arrives_in_one_wake(gateway_count, size_bytes):
    network = RadioNetwork(1)
    replace_replies(network, 0, lambda: (create_header(), encode_clock(0, size_bytes)))
    agent = network.boot_sensor(gateways=tuple(GatewayAddress(index, "") for index in range(gateway_count)))
    assert network.run_operation(agent.fetch) is WakeResult.NOT_INVITED


def test_wakes_that_are_a_day_apart_alternate_between_the_gateways():
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    gateway_indexes = []
    for _ in range(6):
        network.run_operation((agent := network.boot_sensor()).fetch)
        gateway_indexes.append(network.transmissions[-1].gateway_index)
        agent.host.clock.is_alive = False
        network.clock.advance_time(86400)
    assert gateway_indexes == [0, 1] * 3
