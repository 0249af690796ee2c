"""The checker excuses a failed audit only if the reporter's two disks held different votes of a sensor."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from maskvote.cloud.rounds import collection
from maskvote.simulation.deterministic.checker import ViolationError
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


def plant_failed_audit(monkeypatch, cluster, gateway, sensor, round_offset, is_different, has_reported):
    """District 0 fails the audit, and a second disk of `gateway` has stored a vote of `sensor`."""
    checker, complete_round = cluster.checker, collection.complete_round

    def complete_with_failed_audit(*arguments):
        number, name = cluster.log.version_number + 1, f"gateway-{gateway}"
        payload = checker._stored_votes.setdefault((name, 0, (number + round_offset, sensor)), b"first")
        checker._stored_votes[name, 1, (number + round_offset, sensor)] = payload + b"!" * is_different
        if has_reported:
            checker._reporters[number].add((name, 1))
        learning, diagnostics = complete_round(*arguments)
        return learning, replace(diagnostics, failed_audit_districts=(0,))

    monkeypatch.setattr(collection, "complete_round", complete_with_failed_audit)


@pytest.mark.parametrize(
    "changes",
    [
        pytest.param({}, id="excused"),
        pytest.param({"gateway": 1}, id="at the partner"),
        pytest.param({"gateway": 1, "sensor": 1}, id="in another district"),
        pytest.param({"sensor": 3}, id="uncounted sensor"),
        pytest.param({"round_offset": -1}, id="in another round"),
        pytest.param({"is_different": False}, id="same vote"),
        pytest.param({"has_reported": False}, id="no report from that disk"),
    ],
)
def test_failed_audit_needs_two_reported_votes_of_a_counted_sensor(monkeypatch, changes):
    cluster = Cluster(sensor_count=4)
    cluster.stop_sensors([3])
    commit_rounds(cluster, 2)
    excuse = {"gateway": 0, "sensor": 0, "round_offset": 0, "is_different": True, "has_reported": True}
    plant_failed_audit(monkeypatch, cluster, **excuse | changes)
    with pytest.raises(ViolationError, match="P3: the votes counted") if changes else nullcontext():
        commit_rounds(cluster, 1)
