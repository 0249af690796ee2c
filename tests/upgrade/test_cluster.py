"""A cluster that an earlier release ran until it was killed in mid-schedule goes on under this release."""

import csv
import fcntl
import json
import os
import shutil
import tempfile
import tomllib
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from maskvote.api import load_model
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.state.commands import ImportLabels, LabelRanges
from maskvote.errors import InputError
from maskvote.provisioning import local_cluster
from maskvote.runtime.store import SqliteStore
from maskvote.sensor.review_inputs import REVIEW_TABLE
from tests.provisioning.running_cluster import CLOUDS, WAIT_TIMEOUT_S, RunningCluster, wait_until
from tests.upgrade import clips

ACTIVE_SENSOR_COUNT = len(clips.SENSOR_NAMES) - 1
# Each start of a process ends just before the commit with this number. A start that completes one commit
# advances a migration by one step, so the process is restarted from every durable state on the way.
CRASH_COMMIT_NUMBERS = (1, 2, 2, 2, 2, 3, 3, 4)
CRASH_EXIT_STATUS = 77


class UpgradedCluster(RunningCluster):
    def __init__(self, fixture_directory):
        self.directory, self.processes = fixture_directory / "cluster", {}
        self.client = ApiClient(self.directory / "operators/admin/operator.toml", WAIT_TIMEOUT_S)
        self.expected = json.loads((fixture_directory / "expected.json").read_text())
        clips.write_sensor_clips(self.directory / "recordings")
        if "alarms" in self.expected:  # 0.1.0 has neither alarms nor imported labels.
            clips.write_leak_nights(self.directory / "recordings")

    def finalize_upgrade(self):
        """Follow the changelog's last steps. Only a cloud bundle of 0.1.0 has a fleet.secret."""
        self.wait_for_status(lambda status: all(row.state != "down" for row in status.gateways))
        for secret_file in self.directory.glob("nodes/cloud-*/fleet.secret"):
            secret_file.unlink()
        assert wait_until(lambda: self.run_json("upgrade", "finalize"), "the finalization")["is_finalized"]

    def read_first_alarms(self, *options):
        """The first answer must have all stored alarms and closures, even if it is not current."""
        return [row | {"is_current": True} for row in self.run_json("alarms", *options)]

    def read_current_alarms(self, *options):
        """A node that catches up answers at once, and marks its rows as not current."""

        def read_rows():
            rows = self.run_json("alarms", *options)
            return all(row["is_current"] for row in rows) and [rows]

        return wait_until(read_rows, "current alarms")[0]

    def assert_field_data_is_kept(self):
        assert self.run_json("labels", "list") == self.expected.get("labels", [])
        self.assert_alarms_are_kept(self.read_first_alarms)
        self.assert_alarms_are_kept(self.read_current_alarms)

    def assert_alarms_are_kept(self, read_alarms):
        history, listed = read_alarms("--history"), read_alarms()
        if closures := self.expected.get("closures"):
            listed = read_alarms("--status", "closed")
            ignored = {"note": "", "repaired": None}  # Releases up to 0.5.0 do not list the repair time.
            assert [row | ignored for row in listed] == [row | ignored for row in closures]
        for expected in self.expected.get("alarms", []):
            assert sum(expected.items() <= row.items() for row in history) == 1
            # The fixture's nights are old, so the sensor also becomes silent, which is an alarm of its own.
            if expected["state"] == "silent":
                continue
            rows = [row for row in listed if row["sensor_id"] == expected["sensor_id"]]
            (alarm,) = (row for row in rows if row["state"] != "silent")
            assert (alarm["state"], alarm["start"]) == (expected["state"], expected["start"])
            assert alarm["alarm_id"] == f"{expected['sensor_id']}-1"

    def assert_history_is_kept(self):
        def select_expected(view, rows):
            """Earlier releases showed no accuracy for a rollback."""
            pairs = zip(self.expected[view], rows, strict=False)
            return [
                {
                    key: None if key == "trusted_accuracy" and value is None else row[key]
                    for key, value in expected.items()
                }
                for expected, row in pairs
            ]

        versions = self.list_versions()
        assert select_expected("rounds", versions) == self.expected["rounds"]
        assert [row["version"] for row in versions] == sorted({row["version"] for row in versions})
        for view in ("audit", "sensors list", "operators list"):
            name = view.split()[0]
            assert select_expected(name, self.run_json(*view.split())) == self.expected[name]
        self.assert_field_data_is_kept()
        assert self.run_json("rounds", credentials=self.directory / "operators/viewer")
        with pytest.raises(InputError, match="revoked"):
            self.run("rounds", credentials=self.directory / "operators/former")
        expected_model = load_model(self.directory.parent / "model.maskvote")
        self.run("download", self.directory / "model.maskvote", "--version", expected_model.version)
        assert load_model(self.directory / "model.maskvote").publication == expected_model.publication


@pytest.fixture
def cluster(fixture_directory):
    """The fixture's ports are fixed, so one cluster with these ports runs on a machine at a time."""
    operator = tomllib.loads((fixture_directory / "cluster/operators/admin/operator.toml").read_text())
    port = operator["api_addresses"][0].rpartition(":")[2]
    with Path(tempfile.gettempdir(), f"maskvote-upgrade-ports-{os.getuid()}-{port}").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        cluster = UpgradedCluster(fixture_directory)
        yield cluster
        cluster.__exit__()


def run_until_commit(job, commit_number):
    execute, commit_counts = SqliteStore._execute, {}

    def execute_or_crash(store, statement, parameters=()):
        if statement == "COMMIT":
            commit_counts[store] = commit_counts.get(store, 0) + 1
            if commit_counts[store] == commit_number:
                os._exit(CRASH_EXIT_STATUS)
        return execute(store, statement, parameters)

    SqliteStore._execute = execute_or_crash
    job()


def test_training_goes_on_after_a_crash_at_each_step_of_the_migrations(cluster):
    jobs = local_cluster.list_node_jobs(cluster.directory)
    first_sensor, *other_sensors = sorted(cluster.directory.glob("sensors/*.toml"))
    recordings = cluster.directory / "recordings"
    cluster.start_node("sensors", partial(local_cluster.run_sensors, other_sensors, recordings))
    jobs["sensor"] = partial(local_cluster.run_sensors, [first_sensor], recordings)
    commit_numbers = {name: [*CRASH_COMMIT_NUMBERS, None] for name in jobs}

    def restart_crashed_processes():
        for name, job in jobs.items():
            if (process := cluster.processes.get(name)) is not None:
                if process.is_alive():
                    continue
                assert process.get_exit().status == CRASH_EXIT_STATUS, (
                    cluster.directory / f"run/{name}.log"
                ).read_text()
            cluster.start_node(name, partial(run_until_commit, job, commit_numbers[name].pop(0)))
        return not any(commit_numbers.values())

    wait_until(restart_crashed_processes, "the last crash")
    cluster.finalize_upgrade()
    cluster.wait_for_round(counted_votes=ACTIVE_SENSOR_COUNT)
    cluster.assert_history_is_kept()

    del jobs["sensor"]
    cluster.kill_nodes(*jobs)
    shutil.rmtree(cluster.directory / "nodes/gateway-1.1/state")
    for name in jobs:
        cluster.start_node(name)
    wait_until(lambda: cluster.is_sensor_served(cluster.directory / "sensors/S4.toml"), "the sealed keys")


def test_the_schedule_ends_with_review_rounds_once_one_sensor_has_labels(cluster):
    cluster.start_sensors()
    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.finalize_upgrade()
    cluster.wait_for_round(counted_votes=ACTIVE_SENSOR_COUNT, round_kind="labelled")
    cluster.client.run_command(ImportLabels(["S0"], LabelRanges([1_700_000_000], [1_700_086_400], [1])))
    if "closures" in cluster.expected:  # With the closure's sensor, three leak holders need no review.
        cluster.client.run_command(ImportLabels(["S5"], LabelRanges([1_700_000_000], [1_790_000_000], [0])))
    step = cluster.client.get_status().progress.schedule_step
    cluster.run("configure", "--rounds", step + 16)
    cluster.wait_for_round(counted_votes=ACTIVE_SENSOR_COUNT, round_kind="review")
    cluster.stop_nodes("sensors-sensors")
    with closing(SqliteStore(cluster.directory / "sensors/state/S0")) as store:
        assert store.scan(REVIEW_TABLE)


def test_training_goes_on_and_the_backup_restores(cluster, fixture_directory):
    scores_file = cluster.directory / "sensors/state/S0/scores.csv"
    expected_scores = list(csv.DictReader(scores_file.read_text().splitlines()))
    scores_file.unlink()
    cluster.start_sensors()
    wait_until(scores_file.exists, "scores from the sensor's stored model, without any gateway")
    scores = list(csv.DictReader(scores_file.read_text().splitlines()))
    assert [row["version"] for row in scores] == [row["version"] for row in expected_scores]
    assert [float(row["score"]) for row in scores] == pytest.approx(
        [float(row["score"]) for row in expected_scores], abs=1e-3
    )

    for name in local_cluster.list_node_jobs(cluster.directory):
        cluster.start_node(name)
    cluster.finalize_upgrade()
    for _ in range(2):
        cluster.wait_for_round(counted_votes=ACTIVE_SENSOR_COUNT)
    cluster.assert_history_is_kept()
    cluster.run("restore", fixture_directory / "cluster.backup")
    cluster.wait_for_round(counted_votes=ACTIVE_SENSOR_COUNT)

    cluster.kill_nodes(*CLOUDS)
    for state_directory in cluster.directory.glob("nodes/cloud-*/state"):
        shutil.rmtree(state_directory)
    for name in CLOUDS:
        cluster.start_node(name)
    wait_until(
        lambda: cluster.run("restore", fixture_directory / "cluster.backup", "--after-disk-loss"), "a restore"
    )
    assert [row["sensor_id"] for row in cluster.run_json("sensors", "list", "--revoked")] == ["S1"]
    cluster.assert_field_data_is_kept()
    audit = [row["command_id"] for row in cluster.run_json("audit")]
    assert audit[:-1] == [row["command_id"] for row in cluster.expected["audit"]]
    cluster.finalize_upgrade()
    cluster.wait_for_round(counted_votes=ACTIVE_SENSOR_COUNT)
