"""Schedules in which nodes go up to a next release and back, and the defects that their checks must catch."""

from collections import Counter

import pytest

from maskvote.cloud.node import CloudNode
from maskvote.runtime.peer_versions import PeerVersions
from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.schedule import run_schedule


def run_schedules(seeds):
    return sum((run_schedule(seed, has_upgrades=True) for seed in seeds), Counter())


def test_nodes_go_up_and_back_during_faults():
    counts = run_schedules(range(12))
    assert counts["downgrades"] and counts["finalized_upgrades"] and counts["rounds"]


def test_finalization_with_an_old_node_is_caught(monkeypatch):
    monkeypatch.setattr(CloudNode, "check_command", lambda *_: None)
    with pytest.raises(ViolationError, match="finalizes without the release, or with the old nodes"):
        run_schedules(range(30))


def test_old_node_that_rejoins_after_finalization_is_caught(monkeypatch):
    admit_session = PeerVersions.admit_session

    def admit_any_session(versions, peer, _, is_between_clouds):
        return admit_session(versions, peer, versions.highest_version, is_between_clouds)

    monkeypatch.setattr(PeerVersions, "admit_session", admit_any_session)
    monkeypatch.setattr(CloudNode, "check_command", lambda *_: None)
    monkeypatch.setattr("maskvote.simulation.deterministic.operator_client.require", lambda *_: None)
    with pytest.raises(ViolationError, match="outlasts `finalize`"):
        run_schedules(range(30))
