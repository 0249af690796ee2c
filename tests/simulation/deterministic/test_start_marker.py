"""P2 holds for a sensor across the loss of its disk, by the numbers in its start marker."""

import pytest

from maskvote.cloud.state import commands
from maskvote.sensor.held_models import HeldModels
from maskvote.simulation.deterministic.checker import ViolationError
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import cut_links, wait_until


def run_wiped_sensor_at_stale_gateway():
    cluster = Cluster(5, 5, round_period_s=10.0)
    sensor, (primary, standby) = cluster.sensors[0], cluster.gateways[:2]
    cut_links(cluster, standby, [*cluster.clouds, primary])
    cluster.run_command(commands.RollBack(1))
    cluster.scheduler.run_for(0.2)
    sensor.kill()
    sensor.boot()
    sensor.node.timing.advance_wake(0)
    number = cluster.log.version_number
    wait_until(cluster, lambda: cluster.checker.start_markers[sensor.name][0] == number, "the marker")
    primary.kill()
    sensor.restore_disk({})
    sensor.boot()
    cluster.scheduler.run_for(5)


def test_wiped_sensor_that_takes_an_older_version_is_caught(monkeypatch):
    run_wiped_sensor_at_stale_gateway()
    monkeypatch.setattr(HeldModels, "set_minimum_numbers", lambda *_: None)
    with pytest.raises(ViolationError, match="P2: sensor-0 went from version"):
        run_wiped_sensor_at_stale_gateway()
