"""Sensors check back rarely in a long pause, and the rounds after it wait for them."""

import pytest

from maskvote.cloud.state import commands
from tests.cloud.test_restored_cohort import PERIOD_S, create_cohort_cluster
from tests.simulation.deterministic.scenarios import commit_rounds


@pytest.mark.parametrize("has_rollback", [False, True])
@pytest.mark.parametrize("pause_periods", [60, 150])
def test_no_round_after_a_long_pause_lacks_its_sleeping_sensors(pause_periods, has_rollback):
    cluster = create_cohort_cluster()
    cluster.run_command(commands.Pause())
    cluster.scheduler.run_for(pause_periods * PERIOD_S)
    if has_rollback:
        cluster.run_command(commands.RollBack(1))
    cluster.run_command(commands.Resume())
    commit_rounds(cluster, 5)
    for record in cluster.list_rounds()[-5:]:
        assert not record.was_delayed
        # The voters of a round that a command discards sleep until their next invitation, pause or not.
        assert has_rollback or int.from_bytes(record.counted).bit_count() == record.invited_count


@pytest.mark.parametrize("clock_step_s", [0, 6000])
def test_a_short_pause_adds_no_wait(clock_step_s):
    cluster = create_cohort_cluster()
    cluster.run_command(commands.Pause())
    cluster.find_leader().set_clock_offset(clock_step_s)
    cluster.scheduler.run_for(5 * PERIOD_S)
    cluster.run_command(commands.Resume())
    commit_rounds(cluster, 1)
    assert cluster.state.open_round.wait_s == 0
