"""A sensor whose power is off between wakes keeps voting, and keeps its budget whatever its wall clock
does."""

import pytest

from maskvote.sensor.agent import WakeResult
from tests.sensor.radio_harness import RadioNetwork


def run_powered_wake(network, clock_offset_s=0.0):
    agent = network.boot_sensor(clock_offset_s=clock_offset_s)
    result = network.run_wake(agent)
    agent.host.clock.is_alive = False
    return result


@pytest.mark.parametrize("has_wall_clock", [True, False])
def test_a_sensor_that_runs_only_during_its_wakes_votes_in_every_round(has_wall_clock):
    network, results = RadioNetwork(), set()
    for round_index in range(150):
        results.add(run_powered_wake(network, 0 if has_wall_clock else -network.clock.time_s))
        network.run_rounds(1)
        if round_index % 40 == 39:
            network.start_gateway(0, network.kill_gateway(0))
    assert results == {WakeResult.VOTE_SAVED}


def test_it_returns_at_once_after_an_outage_of_20_hours():
    network, results = RadioNetwork(), []
    network.set_impairments(loss_rate=1)
    for round_index in range(160):
        if round_index == 120:
            network.set_impairments()
        results.append(run_powered_wake(network))
        network.run_rounds(1, changed_share=0.001)
    assert set(results[120:]) == {WakeResult.VOTE_SAVED}


@pytest.mark.parametrize("first_step_boot", [0, 150])
@pytest.mark.parametrize("step_s", [86400, -86400])
def test_budget_holds_in_a_reboot_loop_in_which_the_wall_clock_steps_at_each_boot(first_step_boot, step_s):
    network = RadioNetwork()
    for boot_index in range(400):
        offset_s = step_s * max(0, boot_index - first_step_boot)
        network.run_wake(network.boot_sensor(clock_offset_s=offset_s, seconds_per_hour=12, max_duplicates=0))
        network.clock.advance_time(5)
    assert 4 < network.get_worst_hour_s() <= 12


def test_time_without_power_does_not_age_the_charges_after_it():
    network = RadioNetwork()
    agent = network.boot_sensor()
    while not agent.budget.needs_clock:
        network.run_operation(agent.fetch)
    network.run_operation(agent.fetch)
    earlier_bytes, agent.host.clock.is_alive = agent.budget.get_used_bytes(), False
    network.run_rounds(20, changed_share=0)
    network.set_impairments(loss_rate=1)
    network.run_operation((agent := network.boot_sensor()).fetch)
    later_bytes = agent.budget.get_used_bytes() - earlier_bytes
    network.set_impairments()
    network.run_operation((agent := network.boot_sensor()).fetch)
    assert 0 < later_bytes < agent.budget.get_used_bytes() < earlier_bytes
