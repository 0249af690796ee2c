"""The promises on links with slow sensors, and with a delay before each reply."""

import pytest

from tests.simulation.scenario_runs import run_scenario_keys


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_replies_to_slow_sensors_keep_the_duty_cycle(tmp_path):
    radio = {"slow_share": 0.5, "gateway_duty_cycle": 0.01}
    run_scenario_keys(tmp_path, rounds=1, fleet={"sensors": 200, "districts": 2}, radio=radio)


def test_a_reply_delay_keeps_the_budget(tmp_path):
    radio = {"reply_delay_s": 0.5, "seconds_per_hour": 5}
    run_scenario_keys(
        tmp_path, rounds=12, round_period_s=120, fleet={"sensors": 20, "districts": 2}, radio=radio
    )
