"""The primary gateway lies and the standby is honest."""

import pytest
from msgspec.structs import replace

from maskvote.model.mask import Publication
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.versions import Version
from maskvote.sensor.gateway_checks import VersionLagMonitor
from tests.sensor.radio_harness import RadioNetwork


def send_longest_sleep(monkeypatch):
    decode = messages.decode_fetch_reply
    monkeypatch.setattr(
        messages,
        "decode_fetch_reply",
        lambda data: replace(decode(data), sleep_ticks=messages.MAX_SLEEP_TICKS),
    )


@pytest.mark.parametrize(
    ("cohort_size", "is_training", "step", "expected_periods"),
    [(None, True, 1, 2), (None, True, 0, 50), (None, False, 1, 48), (3, True, 1, 194)],
)
def test_the_signed_version_limits_the_sleep(cohort_size, is_training, step, expected_periods, monkeypatch):
    network = RadioNetwork(cohort_size=cohort_size)
    network.commit_round(is_training=is_training, publication=replace(network.version.publication, step=step))
    send_longest_sleep(monkeypatch)
    network.run_operation((agent := network.boot_sensor()).fetch)
    assert (agent.next_wake_s - network.clock.time_s) / 600 == pytest.approx(expected_periods, abs=0.01)
    assert agent.host.counters["rejected_sleep_time"] == 1


@pytest.mark.parametrize("is_sleep_forged", [False, True])
def test_a_gateway_that_withholds_versions_delays_them_by_a_few_rounds(is_sleep_forged, monkeypatch):
    network = RadioNetwork()
    network.start_scheduler(agent := network.boot_sensor())
    network.run_rounds(1)
    if is_sleep_forged:
        send_longest_sleep(monkeypatch)
    primary = network.gateways[0]
    for _ in range(40):
        network.clock.advance_time(600)
        del network.gateways[0]
        network.commit_round(changed_share=0.001)
        network.gateways[0] = primary
        assert network.version.number - agent.version.number <= 8
    assert agent.version.number > 32


@pytest.mark.parametrize(("rounds_per_period", "is_lag_expected"), [(1, False), (0.5, True), (0, True)])
def test_old_versions_served_one_by_one_count_as_lag(rounds_per_period, is_lag_expected):
    def create_version(number):
        return Version(number, 0, 10**9 + 600 * number, Publication(b"", number, 0), True, True)

    monitor = VersionLagMonitor(600, create_version(0), 0)
    periods = [2, 4, 6, 8, 10, 30, 32]
    lags = [monitor.check_lag(create_version(int(rounds_per_period * n)), 600 * n) for n in periods]
    assert any(lags[:5]) == lags[5] == is_lag_expected
