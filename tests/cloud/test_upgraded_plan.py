"""An idle cluster with a plan of release 0.3.0 (journal/bugs/upgraded-poll-interval.md)."""

import pytest
from msgspec.structs import replace

from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.cohort_parts import PLAN_PART, StoredPlan
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import finish_schedule


@pytest.mark.parametrize(("interval_factor", "version_count"), [(0.5, 1), (1.0, 0)])
def test_an_idle_cluster_plans_again_only_if_its_poll_interval_is_too_short(interval_factor, version_count):
    cluster = Cluster()
    finish_schedule(cluster)
    plan, version, release = cluster.state.cohort.plan, cluster.state.version, cluster.state.release
    # The digest of 0.3.0 has other inputs, so it never equals the current one.
    shortened = replace(plan, poll_interval_s=interval_factor * plan.poll_interval_s)
    stored = StoredPlan((replace(cluster.state.cohort_parts.stored.phases[0], plan=shortened),), bytes(32))
    cluster.leader.submit_change(lambda _: Change({PLAN_PART: stored}), lambda _: None)
    cluster.scheduler.run_for(30)
    state = cluster.state
    assert state.cohort.plan.poll_interval_s == plan.poll_interval_s
    assert state.version.number == version.number + version_count
    assert (state.version.publication, state.version.is_training) == (version.publication, False)
    assert state.release == release
    for gateway in cluster.gateways:
        for district in gateway.node.intake.districts:
            assert district.invitations.cohort.plan.poll_interval_s == plan.poll_interval_s
