"""No round closes until `upgrade finalize`, so a change of the fleet must not wait for one."""

import pytest

from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.migration import CLUSTER_VERSION_PART
from maskvote.protocol.cluster_versions import UNRECORDED_CLUSTER_VERSION
from tests.cloud.cluster_harness import Cluster

LABELS = commands.ImportLabels(["sensor-0"], commands.LabelRanges([0], [9], [1]))


def restart_before_finalize(cluster):
    change = Change({CLUSTER_VERSION_PART: UNRECORDED_CLUSTER_VERSION})
    cluster.leader.submit_change(lambda _: change, lambda _: None)
    assert cluster.scheduler.run_for(1, lambda: cluster.state.awaits_upgrade)
    for cloud in cluster.clouds:
        cloud.kill()
    for cloud in cluster.clouds:
        cloud.boot()


@pytest.mark.parametrize("precedes_upgrade", [False, True])
def test_a_revocation_reaches_the_gateways_with_one_version(precedes_upgrade):
    cluster = Cluster(round_period_s=20.0, round_count=1)
    number = cluster.state.version.number
    if not precedes_upgrade:
        restart_before_finalize(cluster)
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    assert cluster.state.version.number == number + (not precedes_upgrade)
    restart_before_finalize(cluster)
    cluster.scheduler.run_for(60)
    assert cluster.state.version.number == number + 1 and cluster.state.version.is_training
    assert not any(0 in gateway.node.intake.districts.sensor_districts for gateway in cluster.gateways)


def test_pending_labels_publish_no_version():
    cluster = Cluster(round_period_s=20.0, round_count=1)
    number = cluster.state.version.number
    cluster.run_command(LABELS)
    restart_before_finalize(cluster)
    cluster.scheduler.run_for(60)
    assert cluster.state.version.number == number and cluster.state.next_fleet != cluster.state.fleet
