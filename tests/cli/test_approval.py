"""With few trusted clips and few labelled sensors, a release awaits `approve`, on real processes."""

import json
import subprocess
import sys
from datetime import datetime

import pytest

from maskvote.model.model_file import load_model
from tests.cli.test_initial_release import InitializedCluster
from tests.provisioning.running_cluster import run_cli, wait_until
from tests.recordings.clip_files import write_time_stamp
from tests.upgrade.clips import (
    SENSOR_NAMES,
    write_clips,
    write_leak_nights,
    write_sensor_clips,
    write_trusted_clips,
)

ADVICE = "add 100 leak and 100 no_leak clips"


@pytest.fixture
def cluster(tmp_path):
    fleet_file, directory = tmp_path / "fleet.csv", tmp_path / "cluster"
    fleet_file.write_text("sensor_id,district_id\n" + "".join(f"{name},D0\n" for name in SENSOR_NAMES))
    options = ("--width", 8, "--rounds", 2, "--round-period-s", 1, "--radio-bits-per-second", 10**8)
    output = run_cli("init", fleet_file, write_trusted_clips(tmp_path / "trusted"), "-o", directory, *options)
    assert ADVICE in output and "No accuracy is reported" in output
    write_sensor_clips(directory / "recordings")
    for name in SENSOR_NAMES[1:]:
        (directory / "recordings" / name / "labels.csv").unlink()
    (tmp_path / "orders.csv").write_text("sensor_id,start,end,label\nS0,2026-01-01,2026-01-20,leak\n")
    with InitializedCluster(directory) as cluster:
        cluster.run("labels", "import", tmp_path / "orders.csv")
        yield cluster


def test_version_0_raises_alarms_while_the_release_awaits_approval(cluster):
    write_leak_nights(cluster.directory / "recordings")
    for path in (cluster.directory / "recordings").glob("*/nights/*.wav"):
        write_time_stamp(path, datetime.fromisoformat(path.stem).timestamp())
    cluster.start_sensors()
    progress = cluster.wait_for_status(lambda status: status.progress.unapproved_version).progress
    assert progress.released_version is None and ADVICE in progress.release_note
    assert f"too few clips; {ADVICE}" in cluster.run("status")
    assert {row["trusted_accuracy"] for row in cluster.list_versions()} == {None}
    wait_until(lambda: f"{SENSOR_NAMES[-1]},D0,leak" in cluster.run("alarms", "--csv"), "the leak's alarm")
    cluster.run("approve", progress.unapproved_version)
    assert cluster.client.get_status().progress.released_version == progress.unapproved_version


def test_release_needs_no_approval_once_enough_clips_are_added(cluster, tmp_path):
    cluster.run("trusted", "add", write_clips(tmp_path / "more", 7, [8000] * 200))
    assert "trusted add" not in cluster.run("status")
    cluster.start_sensors()
    cluster.wait_for_status(lambda status: status.progress.released_version)
    assert max(row["trusted_accuracy"] or 0 for row in cluster.list_versions()) > 80


def test_simulate_approves_and_says_so(tmp_path):
    write_sensor_clips(tmp_path)
    lines = ["path,label,sensor_id,district_id,split"]
    for line in write_trusted_clips(tmp_path / "trusted").read_text().split()[1:]:
        lines.append(f"trusted/{line},,,validation")
    for name in SENSOR_NAMES:
        for line in (tmp_path / name / "labels.csv").read_text().split()[1:]:
            path, label = line.split(",")
            lines.append(f"{name}/{path},{label * (name == 'S0')},{name},D0,train")
    (tmp_path / "manifest.csv").write_text("\n".join(lines))
    (tmp_path / "scenario.toml").write_text("rounds = 2\n[model]\nwidth = 8\n[availability]\nmiss_rate = 0.0")
    arguments = ["simulate", "scenario.toml", "--recordings", "manifest.csv", "-o", "run"]
    output = subprocess.check_output([sys.executable, "-m", "maskvote", *arguments], cwd=tmp_path, text=True)
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert "`simulate` approved the release" in output and ADVICE in summary["approval_reason"]
    assert (summary["release_note"], summary["release_number"], summary["violations"]) == ("", 2, [])
    assert load_model(tmp_path / "run/model.maskvote").version == 2
