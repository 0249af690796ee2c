"""Staged releases on real processes."""

import pytest

from maskvote.cloud.state import stages
from maskvote.protocol.stages import Stage
from tests.cli.staged_fleet import ScriptedFleet, create_cluster

SENSOR_COUNT, EXPECTED_SAMPLE_SIZE = 400, 205


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    # The forked nodes get a fixed sample, since the release's hash depends on which votes were in time.
    monkeypatch.setattr(stages, "Stage", lambda number, _, rank_limits: Stage(number, 0, rank_limits))
    with create_cluster(tmp_path, SENSOR_COUNT, 3) as cluster:
        fleet = ScriptedFleet(cluster, SENSOR_COUNT, 1)
        fleet.deploy_first_release()
        yield fleet


def test_worse_release_stops_although_a_tenth_lie_and_a_better_one_is_deployed(fleet):
    cluster = fleet.cluster
    worse = fleet.try_release(-10, is_vouching=True)
    assert [row["event"] for row in worse["events"]] == ["computed", "staged", "stopped"]
    number = worse["release"]["number"]
    assert sum(sensor.release == number for sensor in fleet.sensors) <= EXPECTED_SAMPLE_SIZE
    assert worse["field"]["sample_size"] == EXPECTED_SAMPLE_SIZE
    assert "ROBUST CHANGE" in cluster.run("releases", "show", number)
    assert f"version {number} is stopped: labelled accuracy" in cluster.run("status")
    assert fleet.try_release(3, is_vouching=None)["release"]["status"] == "deployed"
    statuses = [row["status"] for row in cluster.run_json("releases", "list")]
    assert statuses == ["replaced", "stopped", "replaced", "deployed"]
    cluster.run("configure", "--stages", "never")
    assert "Stages: never" in cluster.run("configure")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it waits for approval (README.md#known-issues)"
)
def test_better_release_is_deployed_although_a_tenth_oppose_it(fleet):
    assert fleet.try_release(3, is_vouching=False)["release"]["status"] == "deployed"
