"""A run that starts before the planned wake adds only the time that has passed, if its clock shows that."""

import pytest

from maskvote.sensor.ledger import Boot
from tests.sensor.radio_harness import RadioNetwork

PLANNED_SLEEP_MINUTES, CLIP_INTERVAL_MINUTES = 360, 10


@pytest.mark.parametrize(
    ("kernel_id", "expected_minutes"), [(b"first", CLIP_INTERVAL_MINUTES), (b"second", PLANNED_SLEEP_MINUTES)]
)
def test_the_planned_sleep_counts_only_after_a_reboot(kernel_id, expected_minutes):
    network = RadioNetwork(1)
    agent = network.boot_sensor(boot=Boot(b"first", 0.0))
    agent.journal.save_counter(60 * PLANNED_SLEEP_MINUTES)
    agent.host.flush()
    start_minutes = agent.journal.get_stamp().minutes
    network.clock.advance_time(60 * CLIP_INTERVAL_MINUTES)
    agent = network.boot_sensor(boot=Boot(kernel_id, 0.0))
    assert agent.journal.get_stamp().minutes - start_minutes == expected_minutes


@pytest.mark.parametrize(("wall_step_s", "expected_minutes"), [(0, 0), (3600, PLANNED_SLEEP_MINUTES)])
def test_seconds_between_two_runs_count_as_such_if_the_wall_clock_agrees(wall_step_s, expected_minutes):
    network = RadioNetwork(1)
    agent = network.boot_sensor(boot=Boot(b"first", 0.0), wall_offset_s=10**9)
    agent.journal.save_counter(60 * PLANNED_SLEEP_MINUTES)
    agent.host.flush()
    start_minutes = agent.journal.get_stamp().minutes
    network.clock.advance_time(20)
    agent = network.boot_sensor(boot=Boot(b"first", 0.0), wall_offset_s=10**9 + wall_step_s)
    assert agent.journal.get_stamp().minutes - start_minutes == expected_minutes


def test_only_a_device_that_has_rebooted_must_run_until_its_ledger_drains():
    network, results = RadioNetwork(1), []
    for kernel_id in (b"first", b"first", b"second", b"second", b""):
        (agent := network.boot_sensor(boot=Boot(kernel_id, 0.0))).stop()
        agent.host.flush()
        results.append(agent.budget.may_lose_downtime)
    assert results == [False, False, True, False, True]
