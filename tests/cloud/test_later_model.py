"""Nodes and sensors on a model that is not the cluster's first, and whose ID the signatures cover."""

from dataclasses import replace
from functools import partial

import msgspec
import pytest

from maskvote.cloud.state.commands import RollBack
from maskvote.model.specification import compute_model_id
from maskvote.protocol.registry import ClusterParameters
from maskvote.simulation.deterministic import deployment
from tests.cloud import cluster_harness
from tests.cloud.review_harness import ReviewCluster


def create_later_deployment(*arguments):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(deployment, "ClusterParameters", partial(ClusterParameters, is_later_model=True))
        return deployment.create_deployment.__wrapped__(*arguments)


def test_versions_teachers_and_releases_of_a_later_model_reach_its_sensors(monkeypatch):
    monkeypatch.setattr(cluster_harness, "create_deployment", create_later_deployment)
    cluster = ReviewCluster(labelled=range(9), rounds=6)
    cluster.import_labels([0], is_immediate=True)
    cluster.finish_schedule()
    cluster.run_command(
        RollBack(cluster.state.version.number - 1)
    )  # The gate withholds random votes' result.
    cluster.scheduler.run_for(cluster.state.cohort.plan.max_sleep_s)  # the bound of P10
    state = cluster.state
    model_id = compute_model_id(state.parameters.settings)
    teachers = [record.teacher for record in cluster.log.records.values() if record.teacher]
    assert {item.model_id for item in (state.version, state.release, *teachers)} == {model_id}
    assert teachers and cluster.events["teacher_accepted"]
    assert all(sensor.node.release == state.release for sensor in cluster.sensors)


@pytest.mark.parametrize("sensor_model_id", [b"", b"a" * 32])
def test_sensors_of_another_model_with_the_same_size_refuse_its_versions(monkeypatch, sensor_model_id):
    def create_deployment(*arguments):
        later = create_later_deployment(*arguments)
        genesis = msgspec.structs.replace(later.enrollment.genesis, model_id=sensor_model_id)
        return replace(later, enrollment=msgspec.structs.replace(later.enrollment, genesis=genesis))

    monkeypatch.setattr(cluster_harness, "create_deployment", create_deployment)
    cluster = cluster_harness.Cluster(round_count=1)
    cluster.scheduler.run_for(10)
    assert cluster.state.version.number >= 1 and not cluster.events["version_accepted"]
    assert all(sensor.node.store.host.counters["rejected_certificate"] for sensor in cluster.sensors)
