"""Alarms, groups and evaluations with open bugs (README.md#known-issues)."""

import pytest

from maskvote.cloud.api.field_reads import FieldReader
from maskvote.cloud.rounds.proposer import NotLeaderError
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.gateway import report_queue
from tests.dispatch.dispatch_harness import DispatchCluster
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.field.random_histories import check_history
from tests.field.recording_sensor import RecordingSensor
from tests.reports import test_catch_up as catch_up

REASON = "README.md#known-issues"
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)


@known_issue
def test_a_lone_cloud_node_lists_a_leak_after_a_full_report_queue(monkeypatch):
    monkeypatch.setattr(report_queue, "MAX_SENSOR_REPORT_COUNT", 4)  # in place of 512
    cluster = AlarmCluster()
    for cloud in cluster.clouds[1:]:
        cloud.kill()
    for day in range(-6, -2):
        cluster.report_nights(0, "Q", day)
    cluster.report_nights(0, "LLL")
    cluster.scheduler.run_for(10)
    assert cluster.list_history(cloud=0) == ["1 leak"]


@pytest.mark.xfail(strict=True, raises=NotLeaderError, reason=REASON)
def test_a_restarted_node_answers_alarm_reads_during_a_long_copy(monkeypatch):
    """The node has a complete earlier copy, so it could answer with `is_current` false."""
    cluster = catch_up.create_cluster()
    cloud = cluster.clouds[2]
    cloud.kill()
    catch_up.add_cloud_report(cluster, 0, 1)
    cluster.wait_for_numbers([0, 1])
    catch_up.start_endless_copy(cluster, monkeypatch, cloud, cloud.disk.take_snapshot())
    cluster.scheduler.run_for(12)
    FieldReader(cloud.node).require_synchronization()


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
