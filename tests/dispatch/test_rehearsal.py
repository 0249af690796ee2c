"""From a sensor's clips to a closed alarm, whose label reaches that sensor and the next schedule."""

import time

import pytest

from maskvote.model.settings import DEFAULT_MIN_VOTE_CLIP_COUNT
from tests.cloud.dashboard.browser import needs_chromium
from tests.cloud.dashboard.test_dispatch_pages import open_dashboard, run_action
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.recordings.clip_files import generate_samples, write_clip


def list_outcomes(cluster, first_round):
    votes = cluster.run_json("sensors", "show", "s0-1")["votes"]
    return [row["outcome"] for row in votes if row["round"] >= first_round]


def close_by_command(cluster, alarm):
    cluster.run("alarms", "close", alarm["group_id"], "--outcome", "leak", "--repaired", "now")


def close_in_browser(cluster, alarm):
    with open_dashboard(cluster, "dispatcher") as (page, _):
        page.select_option("[name=outcome]", "leak")
        run_action(page, alarm["alarm_id"], "Close")


@pytest.mark.parametrize(
    "close_alarm", [close_by_command, pytest.param(close_in_browser, marks=needs_chromium)]
)
def test_a_sensor_without_labels_votes_once_its_alarm_is_closed(tmp_path, close_alarm):
    with RunningCluster(
        tmp_path / "cluster", districts=("d0",), round_count=1, round_period_s=0.15
    ) as cluster:
        for age_days in range(1, DEFAULT_MIN_VOTE_CLIP_COUNT + 1):  # Any real sound is uncertain here.
            name = time.strftime("%Y%m%dT020000Z.wav", time.gmtime(time.time() - age_days * 86400))
            write_clip(cluster.directory / "recordings/s0-1" / name, generate_samples(age_days))
        cluster.start_sensors()
        cluster.wait_for_status(lambda status: status.progress.phase == "finished")
        (alarm,) = wait_until(lambda: cluster.run_json("alarms", "--sensor", "s0-1"), "an alarm")
        assert list_outcomes(cluster, 1) == ["none"]
        close_alarm(cluster, alarm)
        wait_until(lambda: "1 of 1 labels have arrived" in cluster.run("labels", "status"), "the label")
        cluster.run("sensors", "revoke", "s0-0")  # So no round can close without the vote of s0-1.
        first_round = cluster.run_json("retrain")["version"] + 1
        assert cluster.run_json("labels", "status")["fleet"]["leak_sensor_count"] == 1
        assert wait_until(lambda: list_outcomes(cluster, first_round), "a round") == ["counted"]
