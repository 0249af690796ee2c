"""CI runs more schedules through the command line; these tests run a sample and check the machinery."""

import os
import subprocess
import sys
from collections import Counter

import pytest

from maskvote.errors import StorageError
from maskvote.gateway.duty_cycle import DutyCycleLimiter
from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.disk import SimulatedDisk
from maskvote.simulation.deterministic.schedule import run_schedule
from tests.simulation.deterministic.scenarios import parametrize_relay_mode

COMMAND = [sys.executable, "-m", "maskvote.simulation.deterministic"]


@parametrize_relay_mode
@pytest.mark.parametrize("seed", range(60))
def test_schedule_keeps_every_promise_and_converges(seed, is_relayed):
    counts = run_schedule(seed, is_relayed=is_relayed)
    assert counts["rounds"] > 0 and counts["votes_acknowledged"] > 0


def test_labels_arrive_once_four_different_clocks_are_corrected():
    assert run_schedule(9013081)["rounds"] > 0


@pytest.mark.parametrize("seed", [11003251, 11024417])
def test_restore_does_not_await_a_refused_gateway(seed):
    assert run_schedule(seed)["rounds"] > 0


def test_gateway_with_an_old_disk_takes_no_older_release():
    assert run_schedule(13014019)["rounds"] > 0


@pytest.mark.parametrize("seed", range(24))
def test_schedule_with_review_rounds_keeps_every_promise_and_converges(seed):
    assert run_schedule(seed, has_review=True)["rounds"] > 0


@pytest.mark.parametrize("seed", range(12))
def test_schedule_with_a_flood_keeps_the_duty_cycle_and_converges(seed):
    assert run_schedule(seed, has_duty_cycle=True)["votes_acknowledged"] > 0


def test_schedules_with_stages_keep_every_promise_and_converge():
    totals = sum((run_schedule(seed, has_stages=True) for seed in range(16)), Counter())
    assert totals["release_staged"] > 0 and totals["stage_ended"] > 0


def test_limiter_that_boots_with_credit_is_caught(monkeypatch):
    set_clock = DutyCycleLimiter.set_clock
    monkeypatch.setattr(
        DutyCycleLimiter, "set_clock", lambda limiter, clock, start_s: set_clock(limiter, clock, start_s - 10)
    )
    with pytest.raises(ViolationError, match="P13"):
        run_schedule(0, has_duty_cycle=True)


def test_one_seed_gives_one_trace_in_any_process():
    traces = [
        subprocess.run(
            [*COMMAND, "--seed", "5"],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            capture_output=True,
            text=True,
            check=True,
        ).stdout
        for hash_seed in ("1", "2")
    ]
    assert traces[0] == traces[1]
    assert "FAULT" in traces[0] and "log_committed" in traces[0]


def test_sweep_reports_its_totals():
    output = subprocess.run(
        [*COMMAND, "--seed", "100", "--count", "4", "--processes", "2"],
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    assert "schedules 4" in output and "0 of 4 schedules failed" in output


def test_disk_keeps_only_synced_writes():
    disk = SimulatedDisk()
    disk.put("table", 1, b"synced")
    disk.sync()
    disk.put("table", 2, b"unsynced")
    disk.delete("table", 1, 2)
    assert disk.scan("table") == [(2, b"unsynced")]
    disk.is_full = True
    with pytest.raises(StorageError):
        disk.sync()
    disk.drop_unsynced_writes()
    assert disk.scan("table") == [(1, b"synced")]


def test_clock_step_during_a_command_is_not_taken_for_a_new_schedule():
    assert run_schedule(384409)["rounds"] > 0
