"""`simulate`, `load-test` and `verify` as users run them."""

import contextlib
import csv
import json
import signal
import subprocess
import sys
from contextlib import nullcontext

import psutil
import pytest

from maskvote.cli.simulate import run_simulate_command
from maskvote.model.mask import compute_mask_hash
from maskvote.model.model_file import load_model
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.simulation import fleet_data
from maskvote.simulation.history.checker import check_history
from maskvote.simulation.history.loading import load_history
from maskvote.simulation.sensors import pool
from tests.provisioning.running_cluster import run_cli
from tests.recordings.clip_files import generate_samples, write_clip, write_manifest
from tests.simulation.scenario_runs import (
    COMMAND,
    create_fault,
    list_version_hashes,
    load_scenario,
    read_summary,
    run_command,
    run_scenario_keys,
    write_scenario,
)

ACCURACY_KEYS = {
    "balanced_accuracy",
    "leak_recall",
    "false_positive_rate",
    "leak_recall_at_1pct_false_positives",
    "worst_district_accuracy",
    "initial_balanced_accuracy",
}
COMMON_KEYS = {
    *(
        "committed_rounds",
        "delayed_rounds",
        "radio_seconds_mean",
        "radio_seconds_max",
        "radio_seconds_worst_hour",
    ),
    *("votes_acknowledged", "votes_counted", "votes_reported_uncounted", "votes_unaccounted"),
    *("honest_suspect_count", "attacker_suspect_count", "training_duration_s", "listening_seconds_mean"),
    *("weight_count", "mask_bit_count", "vote_bit_count", "channel_occupancy_max"),
    *("commit_latency_s", "violations", "wall_seconds", "rounds"),
}
ROUND_KEYS = {"version", "mask_sha256", "reporting_gateways", "balanced_accuracy", "radio_seconds_mean"}
SMALL = {"rounds": 3, "fleet": {"sensors": 30, "districts": 3}}


def enable_interrupt():
    """A shell's background jobs inherit an ignored SIGINT."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def test_simulate_writes_its_results_and_verify_accepts_them(tmp_path):
    scenario, output = write_scenario(tmp_path, **SMALL, attack=[{"kind": "adaptive"}]), tmp_path / "run"
    process = run_command("simulate", scenario, "--seed", 7, "--output-directory", output)
    assert process.returncode == 0, process.stderr
    assert "round   3:" in process.stdout
    summary = read_summary(output)
    assert summary.keys() >= ACCURACY_KEYS | COMMON_KEYS
    assert (summary["seed"], summary["attackers"], summary["violations"]) == (7, 3, [])
    assert [row["version"] for row in summary["rounds"]] == [1, 2, 3]
    assert summary["rounds"][-1].keys() >= ROUND_KEYS
    scores = list(csv.DictReader((output / "test-scores.csv").read_text().splitlines()))
    correct_count = sum(row["label"] == row["true_label"] for row in scores)
    assert summary["balanced_accuracy"] == pytest.approx(100 * correct_count / len(scores))
    assert summary["release_mask_sha256"] == compute_mask_hash(
        load_model(output / "model.maskvote").publication
    )
    assert summary["training_duration_s"] > 3 * summary["round_period_s"]
    tables = load_history(output / "history").tables
    assert (
        summary["training_duration_s"]
        >= tables["rollout_wakes"]["time_s"].max() - tables["datagrams"]["time_s"].min()
    )
    assert summary["rounds"][-1]["radio_seconds_mean"] == pytest.approx(summary["radio_seconds_mean"])
    assert 0 < summary["commit_latency_s"]["p50"] <= summary["commit_latency_s"]["max"]
    assert load_model(output / "model.maskvote").version == 3
    assert load_scenario(output / "resolved-scenario.toml") == load_scenario(scenario, seed=7)
    assert "<html" in (output / "report.html").read_text()
    assert run_command("verify", output).returncode == 0

    next(output.glob("history/cloud-1.*.records")).unlink()
    next(output.glob("history/cloud-2.*.records")).unlink()
    process = run_command("verify", output)
    assert process.returncode == 1
    assert "P1    BROKEN" in process.stdout


def test_load_test_writes_no_accuracy_and_its_meter_agrees_with_the_gateways(tmp_path):
    summary = run_scenario_keys(tmp_path, **SMALL)
    assert summary.keys() >= COMMON_KEYS
    assert not ACCURACY_KEYS & {*summary, *summary["rounds"][0]}
    counters = summary["counters"]["gateway"]
    assert 30 * (summary["radio_seconds_mean"] - summary["listening_seconds_mean"]) == pytest.approx(
        8 * (counters["radio_bytes"] - counters["broadcast_bytes"]) / 20000
    )


def test_result_does_not_depend_on_the_core_count(tmp_path, monkeypatch):
    def run_with_cores(core_count):
        monkeypatch.setattr(pool, "count_usable_cores", lambda: core_count)
        radio = {"loss_rate": 0.2, "duplicate_rate": 0.1, "reorder_rate": 0.05}
        summary = run_scenario_keys(
            tmp_path,
            rounds=4,
            fleet={"sensors": 320, "districts": 4},
            radio=radio,
            attack=[{"kind": "adaptive"}],
        )
        assert summary["processes"]["sensor"]["process_count"] == core_count
        return [
            (row["version_sha256"], pytest.approx(row["radio_seconds_mean"])) for row in summary["rounds"]
        ]

    assert [(digest, seconds.expected) for digest, seconds in run_with_cores(1)] == run_with_cores(4)


def test_overloaded_channel_loses_the_votes_that_more_channels_carry(tmp_path):
    keys = {
        "rounds": 2,
        "round_period_s": 30,
        "fleet": {"district_sizes": [150]},
        "availability": {"miss_rate": 0.0},
        "aggregation": {"cohort_size": 150},
    }
    overloaded, spread = (
        run_scenario_keys(tmp_path, **keys, radio={"channel_count": count, "gateway_duty_cycle": 1})
        for count in (1, 64)
    )
    assert overloaded["rounds"][1]["votes_counted"] < 130 < spread["rounds"][1]["votes_counted"]
    assert overloaded["channel_occupancy_max"] > 0.9 > 0.2 > spread["channel_occupancy_max"]
    assert overloaded["listening_seconds_mean"] > 1.5 * spread["listening_seconds_mean"]


def test_overloaded_gateway_keeps_its_duty_cycle(tmp_path):
    summary = run_scenario_keys(
        tmp_path,
        rounds=8,
        round_period_s=600,
        fleet={"district_sizes": [60]},
        radio={"gateway_duty_cycle": 0.01},
        aggregation={"cohort_size": 60},
    )
    assert summary["counters"]["gateway"]["replies_suppressed"] > 0
    assert 0.008 < summary["gateway_duty_cycle_max"] <= 0.01 and summary["violations"] == []


def test_release_survives_a_power_cut_and_faults_during_its_rollout(tmp_path):
    summary = run_scenario_keys(
        tmp_path,
        rounds=3,
        fleet={"district_sizes": [100, 10, 10, 10, 10]},
        availability={"power_cut_round": 3},
        fault=[{"phase": "rollout", "target": target} for target in ("gateway:0", "cloud:leader")],
    )
    assert summary["counters"]["sensor"]["reboots"] == summary["sensors_with_final_version"] == 140
    assert len(summary["faults"]) == 2 and summary["violations"] == []


def test_clips_on_demand_train_the_same_masks(tmp_path, monkeypatch):
    resident = run_scenario_keys(tmp_path, is_load_test=False, **SMALL)
    monkeypatch.setattr(fleet_data, "MAX_RESIDENT_SENSOR_COUNT", 10)
    on_demand = run_scenario_keys(tmp_path, is_load_test=False, **SMALL)
    assert list_version_hashes(on_demand) == list_version_hashes(resident)


def test_recordings_define_the_fleet(tmp_path):
    rows = ["path,sensor_id,district_id,label,split"]
    for index in range(48):
        write_clip(tmp_path / f"{index}.wav", generate_samples(index))
        label, split = ("leak", "no_leak")[index // 6 % 2], "test" if index >= 36 else "train"
        rows.append(f"{index}.wav,s{index % 6},d{index % 3},{label},{split}")
    manifest, output = tmp_path / "manifest.csv", tmp_path / "run"
    manifest.write_text("\n".join(rows))
    process = run_command(
        "simulate", write_scenario(tmp_path, rounds=2), "--recordings", manifest, "--output-directory", output
    )
    assert process.returncode == 0, process.stderr
    assert "withholding" in process.stdout
    assert [read_summary(output)[key] for key in ("sensors", "districts", "committed_rounds")] == [6, 3, 2]

    replay = ("simulate", output / "resolved-scenario.toml", "--output-directory", tmp_path / "replay")
    assert run_command(*replay).returncode == 0
    assert list_version_hashes(read_summary(tmp_path / "replay")) == list_version_hashes(read_summary(output))
    write_clip(tmp_path / "0.wav", generate_samples(99))
    process = run_command(*replay)
    assert (process.returncode, "signals.recordings_sha256" in process.stderr) == (2, True)

    process = run_command("simulate", write_scenario(tmp_path, **SMALL), "--recordings", manifest)
    assert process.returncode == 2
    assert "scenario.toml: fleet.sensors = 30: the manifest has 6 sensors" in process.stderr


def test_stalled_run_exits_with_status_3_and_leaves_a_valid_history(tmp_path):
    faults = [create_fault(2, "commit", f"cloud:{index}", "kill") for index in (0, 1)]
    process = run_command(
        "load-test", write_scenario(tmp_path, **SMALL, fault=faults), "--output-directory", tmp_path / "run"
    )
    assert process.returncode == 3
    assert "1 of 3 cloud nodes answered; 2 are required" in process.stderr
    assert read_summary(tmp_path / "run")["committed_rounds"] == 1
    assert run_command("verify", tmp_path / "run").returncode == 0


def test_lost_votes_that_a_stalled_log_cannot_record_are_pending(tmp_path):
    faults = [create_fault(3, "collect", f"cloud:{index}", "kill") for index in (0, 1)]
    faults.append(create_fault(2, "report", "gateway:0", "wipe_disk") | {"duration_s": 0.2})
    scenario = write_scenario(tmp_path, rounds=3, fleet={"district_sizes": [30]}, fault=faults)
    assert run_command("load-test", scenario, "--output-directory", tmp_path / "run").returncode == 3
    summary = read_summary(tmp_path / "run")
    assert summary["votes_pending"] > 0 and summary["violations"] == []


def test_stall_message_names_a_radio_budget_that_admits_no_vote(tmp_path):
    scenario = write_scenario(tmp_path, **SMALL | {"radio": {"seconds_per_hour": 0.01}})
    process = run_command("simulate", scenario, "--output-directory", tmp_path / "run")
    assert process.returncode == 3
    assert "to stay within radio.seconds_per_hour = 0.01" in process.stderr


def test_history_with_operator_commands_is_recomputed(tmp_path):
    keys, output = SMALL | {"rounds": 1000, "availability": {"miss_rate": 0.0}}, tmp_path / "run"
    arguments = [*COMMAND, "load-test", write_scenario(tmp_path, **keys), "--output-directory", output]
    with subprocess.Popen(
        arguments, stdout=subprocess.PIPE, text=True, preexec_fn=enable_interrupt
    ) as simulator:
        try:
            for command in (["sensors", "revoke", "sensor-3"], ["rollback", 1]):
                round_lines = (line for line in simulator.stdout if line.startswith("round"))
                next(round_lines)
                run_cli(*command, "-c", output / "cluster")
                latest = json.loads(run_cli("rounds", "--json", "-c", output / "cluster"))[-1]["version"]
                next(line for line in round_lines if int(line[5:].partition(":")[0]) > latest + 1)
        finally:
            simulator.send_signal(signal.SIGINT)
    verdict = check_history(output)
    assert verdict.violations == []
    assert [entry.command.action for entry in verdict.history.entries.values() if entry.command] == [
        "revoke_sensors",
        "rollback",
    ]
    assert [
        len(decode_bitmap(entry.record.counted)) for entry in (verdict.rounds[0], verdict.rounds[-1])
    ] == [30, 29]


@pytest.mark.parametrize(
    "cause", ["ctrl_c", "simulator_killed", "fork_server_killed", "node_killed", "worker_killed"]
)
def test_no_process_outlives_the_run(tmp_path, cause):
    keys = SMALL | {"rounds": 5000, "fault": [create_fault(1, "collect", "cloud:2", "pause")]}
    arguments = [
        *COMMAND,
        "load-test",
        write_scenario(tmp_path, **keys),
        "--output-directory",
        tmp_path / "run",
    ]
    with psutil.Popen(
        arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, preexec_fn=enable_interrupt
    ) as simulator:
        descendants = []
        try:
            next(line for line in simulator.stdout if line.startswith("round   2"))
            (fork_server,) = simulator.children()
            descendants = simulator.children(recursive=True)
            assert len(descendants) == 8
            logs = {file.path: child for child in fork_server.children() for file in child.open_files()}
            victim = {
                "fork_server_killed": fork_server,
                "node_killed": logs[str(tmp_path / "run/logs/gateway-1.log")],
                "worker_killed": logs[str(tmp_path / "run/logs/sensors-0.log")],
            }.get(cause, simulator)
            victim.send_signal(signal.SIGINT if cause == "ctrl_c" else signal.SIGKILL)
            _, errors = simulator.communicate(timeout=120)
            _, survivors = psutil.wait_procs(descendants, timeout=0 if cause == "ctrl_c" else 10)
            assert [process for process in survivors if process.status() != psutil.STATUS_ZOMBIE] == []
        finally:
            for process in (simulator, *descendants):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
    assert "Traceback" not in errors
    assert simulator.returncode == {"ctrl_c": 130, "simulator_killed": -signal.SIGKILL}.get(cause, 3)
    if cause in ("node_killed", "worker_killed"):
        assert "was ended by SIGKILL" in errors
        assert read_summary(tmp_path / "run")["committed_rounds"] >= 2


def test_one_interpreter_can_run_several_scenarios(tmp_path):
    program = """
import sys
from pathlib import Path
from maskvote.simulation.run import run_scenario
for _ in range(2):
    run_scenario(Path(sys.argv[1]), output_directory=Path(sys.argv[2]), is_load_test=True)
"""
    arguments = [sys.executable, "-c", program, write_scenario(tmp_path, **SMALL), tmp_path / "run"]
    process = subprocess.run(arguments, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stderr


def test_report_of_recordings_without_a_scenario_names_the_manifest(tmp_path, monkeypatch):
    rows = [(f"{index}.wav", "s0", "d0", ("leak", "no_leak")[index % 2], "train") for index in range(24)]

    def raise_source(*_, source, **__):
        raise LookupError(source)

    monkeypatch.setattr("maskvote.simulation.execution.run_plan_on_cluster", raise_source)
    monkeypatch.setattr("maskvote.simulation.run.start_call", nullcontext)
    with pytest.raises(LookupError, match=r"manifest\.csv$"):
        run_simulate_command(recordings=write_manifest(tmp_path, rows))
