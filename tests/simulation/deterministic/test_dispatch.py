"""Schedules with a dispatcher's commands, and the defects that their checks must catch."""

import pytest

from maskvote.cloud.dispatch.actions import ActionTable
from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.schedule import run_schedule


def run_schedules(seeds):
    return sum(run_schedule(seed, has_dispatch=True)["dispatch_commands"] for seed in seeds)


@pytest.mark.parametrize("first_seed", range(0, 18, 6))
def test_a_dispatchers_commands_apply_once_during_faults(first_seed):
    assert run_schedules(range(first_seed, first_seed + 6)) > 0


def test_a_sensor_with_a_damaged_version_does_not_resume_a_download_against_it():
    assert run_schedules([3543]) > 0


def test_an_action_that_is_recorded_twice_is_caught(monkeypatch):
    build_parts = ActionTable.build_parts
    monkeypatch.setattr(ActionTable, "build_parts", lambda table, added: build_parts(table, [*added] * 2))
    with pytest.raises(ViolationError, match="P8: cloud-0 has the actions"):
        run_schedules(range(30))


def test_a_closure_that_keeps_its_labels_is_caught(monkeypatch):
    monkeypatch.setattr("maskvote.cloud.dispatch.records._list_withdrawals", lambda *_: [])
    with pytest.raises(ViolationError, match="have a closure's labels"):
        run_schedules(range(30))
