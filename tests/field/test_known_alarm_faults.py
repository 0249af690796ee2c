"""Alarms, groups and evaluations with open bugs (README.md#known-issues)."""

import pytest

from maskvote.cloud.state import commands
from maskvote.errors import InputError
from tests.dispatch.dispatch_harness import DispatchCluster
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.field.random_histories import check_history
from tests.field.recording_sensor import RecordingSensor

REASON = "README.md#known-issues"
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)


@known_issue
def test_partitioned_cloud_nodes_give_one_alarm_the_same_id():
    """Cloud node 0 hears only gateway 0, which lacks the nights of the sensor's first alarm."""
    cluster = AlarmCluster()
    side = [cluster.clouds[0].name, cluster.gateways[0].name]
    others = [machine.name for machine in cluster.servers if machine.name not in side]
    links = [(first, second) for first in side for second in others]
    cluster.backhaul.block_links(links + [link[::-1] for link in links])
    cluster.scheduler.run_for(30)
    for day, letter in enumerate("LLLQQLLL", 1):
        cluster.set_time(day)
        cluster.report_batches(0, [create_batch(letter, get_time_s(day))], gateway=1)
    cluster.run_fetch(0, first_number=5, gateway=0)
    assert cluster.get_alarm(cloud=0).alarm_id == cluster.get_alarm(cloud=1).alarm_id


@pytest.mark.xfail(strict=True, raises=InputError, reason=REASON)
def test_an_alarm_that_is_derived_again_after_a_restore_accepts_its_earlier_id():
    cluster = DispatchCluster()
    backup = cluster.take_backup()
    cluster.report_nights(0, "LLL")
    alarm_id = cluster.get_alarm().alarm_id
    cluster.restore_after_disk_loss(backup)
    cluster.wait_for(cluster.get_alarm)
    cluster.run_action(commands.AcknowledgeAlarms, alarm_id.removeprefix(cluster.prefix))


@pytest.mark.parametrize(
    "seed", [318, pytest.param(531, marks=known_issue)], ids=["missed alarm", "false alarm"]
)
def test_plain_files_give_the_right_alarms_under_clock_faults(tmp_path, monkeypatch, seed):
    result = check_history(RecordingSensor(tmp_path, monkeypatch), seed, "generated", False)
    assert not result["wrong_lists"], result["states"]
