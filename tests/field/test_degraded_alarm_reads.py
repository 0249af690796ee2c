"""Alarms are listed while cloud nodes are missing, or are copying the others' reports."""

import pytest

from maskvote.cloud.api.field_reads import FieldReader
from maskvote.cloud.field.alarm_checkpoints import CHECKPOINT_TABLE
from maskvote.cloud.field.alarm_history import EVENT_TABLE
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.rounds.proposer import NotLeaderError
from maskvote.cloud.state import commands
from maskvote.gateway import report_queue
from tests.field.alarm_harness import AlarmCluster
from tests.reports import test_catch_up as catch_up
from tests.reports.report_harness import restart_machines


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


@pytest.mark.parametrize("has_events", [False, True])
def test_a_copying_node_lists_alarms_only_with_a_current_peers_events(monkeypatch, has_events):
    cluster = AlarmCluster()
    cloud = cluster.clouds[2]
    cloud.kill()
    cluster.report_nights(0, "LLL")
    for index in range(2):
        catch_up.add_cloud_report(cluster, index, 0)  # So the copy of the records never ends.
    cloud.boot()
    catch_up.block_rows(monkeypatch, cloud, [EVENT_TABLE, CHECKPOINT_TABLE] * has_events)
    cluster.scheduler.run_for(5)
    reader = FieldReader(cloud.node)
    assert not reader.take_snapshot().is_current and not cloud.node.reports.is_synchronized
    if has_events:
        reader.require_synchronization()
        assert cluster.list_history(cloud=2) == ["1 leak"]
    else:
        with pytest.raises(NotLeaderError):
            reader.require_synchronization()


def test_restarted_nodes_raise_alarms_before_their_records_have_converged(monkeypatch):
    cluster = AlarmCluster()
    cluster.report_nights(1, "LLL")
    for index in range(3):
        catch_up.add_cloud_report(cluster, index, index)
    restart_machines(*cluster.clouds)
    for cloud in cluster.clouds:
        catch_up.block_rows(monkeypatch, cloud, [EVENT_TABLE, CHECKPOINT_TABLE])
    cluster.report_nights(2, "LLL")
    cluster.scheduler.run_for(5)
    for index, cloud in enumerate(cluster.clouds):
        reader = FieldReader(cloud.node)
        reader.require_synchronization()
        assert not reader.take_snapshot().is_current
        assert cluster.list_history(1, index) == cluster.list_history(2, index) == ["1 leak"]


@pytest.mark.parametrize("restart_count", [1, 3])
def test_restarted_nodes_raise_alarms_while_they_load_their_records(monkeypatch, restart_count):
    cluster, load_tables = AlarmCluster(), ReportService._load_tables
    cluster.report_nights(1, "LLL")
    monkeypatch.setattr(
        ReportService, "_load_tables", lambda self: self._host.clock.call_later(60, lambda: load_tables(self))
    )
    restarted = cluster.clouds[:restart_count]
    restart_machines(*restarted)
    cluster.report_nights(2, "LLL")
    cluster.scheduler.run_for(5)
    for index, cloud in enumerate(restarted):
        FieldReader(cloud.node).require_synchronization()
        assert cluster.list_history(1, index) == cluster.list_history(2, index) == ["1 leak"]
        assert not (cloud.node.reports.is_loaded or cloud.node.reports.is_current)
        assert not (cloud.node.field.monitor.is_ready or cloud.node.field.monitor.is_idle)
    cluster.scheduler.run_for(60)
    assert all(FieldReader(cloud.node).take_snapshot().is_current for cloud in cluster.clouds)


@pytest.mark.parametrize("is_disk_old", [False, True])
def test_restarted_nodes_raise_alarms_while_the_log_lacks_its_witnesses(is_disk_old):
    cluster = AlarmCluster()
    snapshot = cluster.clouds[2].disk.take_snapshot()
    cluster.report_nights(1, "LLL")
    for gateway in cluster.gateways[1:]:
        gateway.kill()
    if is_disk_old:
        cluster.clouds[2].restore_disk(snapshot)
    restart_machines(*cluster.clouds)
    cluster.report_nights(0, "LLL")
    cluster.scheduler.run_for(5)
    for index, cloud in enumerate(cluster.clouds):
        reader = FieldReader(cloud.node)
        reader.require_synchronization()
        assert not cloud.node.log.is_caught_up and not reader.take_snapshot().is_current
        assert cluster.list_history(0, index) == cluster.list_history(1, index) == ["1 leak"]


@pytest.mark.parametrize("are_peers_empty", [False, True])
def test_a_restarted_node_lists_no_alarms_without_witnesses_or_a_complete_peer(are_peers_empty):
    """Nothing would show that its disk is old."""
    cluster = AlarmCluster()
    for machine in (*cluster.gateways[1:], *cluster.clouds):
        machine.kill()
    for cloud in cluster.clouds[1:] if are_peers_empty else ():
        cloud.restore_disk({})
        cloud.boot()
    cluster.clouds[0].boot()
    cluster.scheduler.run_for(30)
    with pytest.raises(NotLeaderError):
        FieldReader(cluster.clouds[0].node).require_synchronization()


def test_a_wiped_node_gives_its_peers_cause_for_an_enrolled_sensor_without_contact():
    cluster = AlarmCluster()
    cluster.run_command(commands.EnrollSensors(["new"], ["district-0"]), is_immediate=True)
    cluster.scheduler.run_for(12)
    cluster.set_time(3)

    def list_notes(cloud):
        return [row.note for row in cluster.list_alarms(cloud).alarms if row.sensor_id == "new"]

    cluster.wait_for(lambda: list_notes(0))
    cluster.clouds[2].restore_disk({})
    cluster.clouds[2].boot()
    cluster.wait_for(lambda: cluster.get_node(2).field.monitor.is_ready)
    assert list_notes(2) == list_notes(0) == ["no radio contact"]
