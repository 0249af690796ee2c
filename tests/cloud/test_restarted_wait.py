"""Immediate commands during the wait for sleeping sensors that follows a large change of the plan."""

import pytest

from maskvote.cloud.state import commands
from tests.cloud.test_raised_invitation_rates import SENSOR_NAMES, create_cluster_with_cohort


@pytest.mark.parametrize("is_immediate", [False, True])
def test_small_revocations_do_not_restart_the_wait(is_immediate):
    cluster = create_cluster_with_cohort()
    cluster.run_command(commands.RevokeSensors(SENSOR_NAMES[:45]), is_immediate=True)
    round_count, wait_s = len(cluster.list_rounds()), cluster.state.open_round.wait_s
    assert wait_s > 0
    for name in SENSOR_NAMES[45:47]:
        cluster.scheduler.run_for(0.6 * wait_s)
        cluster.run_command(commands.RevokeSensors([name]), is_immediate=is_immediate)
    assert len(cluster.list_rounds()) > round_count
