"""A restore whose backup and authority both lack the last restore (README.md#known-issues)."""

import pytest

from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.mark.parametrize("is_authority_outdated", [False, pytest.param(True, marks=known_issue)])
def test_sensors_accept_versions_again_after_a_restore_at_the_same_clock_time(
    monkeypatch, is_authority_outdated
):
    """The harness's authority has a stopped clock. Only the sensors still hold the lost log's numbers."""
    cluster = Cluster()
    backup, copied_incarnation = cluster.take_backup(), cluster.authority.last
    cluster.restore_after_disk_loss(backup)
    commit_rounds(cluster, 5)
    lost_number = cluster.state.version.number
    for gateway in cluster.gateways:
        gateway.restore_disk({})
    if is_authority_outdated:
        cluster.authority.last = copied_incarnation
        # No design keeps this restore from repeating an index, which the checker would report as a fork.
        monkeypatch.setattr(cluster.checker, "observe_event", lambda *_: None)
    cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(120)
    assert min(sensor.node.version.number for sensor in cluster.sensors) > lost_number
