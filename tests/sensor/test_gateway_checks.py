"""The primary gateway lies and the standby is honest."""

import pytest
from msgspec.structs import replace

from maskvote.model.mask import Publication
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.versions import Version
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.gateway_checks import VersionLagMonitor
from tests.sensor.radio_harness import RadioNetwork


def forge_replies(network, **fields):
    """Make the primary replace `fields` in each fetch reply."""
    cache = network.gateways[0].service._updates
    build_reply = cache.build_fetch_reply

    def build_forged_reply(*arguments):
        payload, update = build_reply(*arguments)
        return messages.encode_fetch_reply(replace(messages.decode_fetch_reply(payload), **fields)), update

    cache.build_fetch_reply = build_forged_reply


def test_a_gateway_that_withholds_versions_delays_them_by_a_few_rounds():
    network = RadioNetwork()
    network.start_scheduler(agent := network.boot_sensor())
    network.run_rounds(1)
    forge_replies(network, sections={}, sleep_s=1200)
    for _ in range(40):
        network.run_rounds(1, changed_share=0.001)
        assert network.version.number - agent.version.number <= 8
    assert agent.version.number > 32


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


@pytest.mark.parametrize(("rounds_per_period", "is_lag_expected"), [(1, False), (0.5, True), (0, True)])
def test_old_versions_served_one_by_one_count_as_lag(rounds_per_period, is_lag_expected):
    def create_version(number):
        return Version(number, 0, 10**9 + 600 * number, Publication(b"", number, 0), True)

    monitor = VersionLagMonitor(create_version(0), 0)
    periods = [2, 4, 6, 8, 10, 30, 32]
    lags = [monitor.check_lag(create_version(int(rounds_per_period * n)), 600 * n, 600) for n in periods]
    assert any(lags[:5]) == lags[5] == is_lag_expected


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
