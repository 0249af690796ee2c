"""From a sensor's clips to a closed alarm, whose label reaches that sensor and the next schedule."""

import time

import pytest

from maskvote.model.settings import DEFAULT_MIN_VOTE_CLIP_COUNT
from tests.cloud.dashboard.browser import needs_chromium
from tests.cloud.dashboard.test_dispatch_pages import open_dashboard, run_action
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.recordings.clip_files import generate_samples, write_clip, write_time_stamp

SCHEDULE = {"sensors_per_district": 1, "round_count": 1, "round_period_s": 0.15}


def list_sources(cluster, first_version):
    """A sensor without labels abstains, so a version `no_labels` replaces the labelled round."""
    return [row["source"] for row in cluster.list_versions() if row["version"] >= first_version]


def close_by_command(cluster, alarm):
    cluster.run("alarms", "close", alarm["group_id"], "--outcome", "leak", "--repaired", "now")


def close_in_browser(cluster, alarm):
    with open_dashboard(cluster, "dispatcher") as (page, _):
        page.select_option("[name=outcome]", "leak")
        run_action(page, alarm["alarm_id"], "Close")


@pytest.mark.parametrize(
    "close_alarm", [close_by_command, pytest.param(close_in_browser, marks=needs_chromium)]
)
def test_a_sensor_without_labels_votes_in_a_labelled_round_once_its_alarm_is_closed(tmp_path, close_alarm):
    with RunningCluster(tmp_path / "cluster", districts=("d0",), **SCHEDULE) as cluster:
        for age_days in range(1, DEFAULT_MIN_VOTE_CLIP_COUNT + 1):  # Any real sound is uncertain here.
            write_clip(
                path := cluster.directory / f"recordings/s0-0/{age_days}.wav", generate_samples(age_days)
            )
            write_time_stamp(path, (time.time() // 86400 - age_days) * 86400 + 7200)
        cluster.run("pause")
        cluster.start_sensors()
        (alarm,) = wait_until(lambda: cluster.run_json("alarms", "--sensor", "s0-0"), "an alarm")
        close_alarm(cluster, alarm)
        wait_until(lambda: "1 of 1 labels have arrived" in cluster.run("labels", "status"), "the label")
        first_version = cluster.run_json("retrain")["version"] + 1
        cluster.run("resume")
        assert cluster.run_json("labels", "status")["fleet"]["leak_sensor_count"] == 1
        assert wait_until(lambda: list_sources(cluster, first_version), "a round")[0] == "round"
        votes = cluster.run_json("sensors", "show", "s0-0")["votes"]
        assert {"round": first_version, "outcome": "counted"} in votes
