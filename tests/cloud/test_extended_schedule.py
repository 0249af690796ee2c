"""A schedule that gains rounds needs the sensors that already sleep until the rollout."""

import pytest

from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster


@pytest.mark.parametrize("command", [commands.Retrain(), commands.RollBack(1), commands.Configure(rounds=9)])
def test_round_waits_for_sleeping_sensors_if_a_schedule_is_extended_in_its_last_round(command):
    cluster = Cluster()
    cluster.run_command(commands.Pause())
    cluster.run_command(
        commands.Configure(rounds=cluster.state.version.publication.step + 1), is_immediate=True
    )
    assert cluster.state.version.is_training and not cluster.state.open_round.is_waking
    max_sleep_s = cluster.state.cohort.plan.max_sleep_s
    cluster.run_command(command, is_immediate=True)
    assert cluster.state.open_round.wait_s >= max_sleep_s > 0
