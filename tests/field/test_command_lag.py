"""P11: an answer that is called current reflects every acknowledged command."""

import asyncio
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from maskvote.cloud.api import field_reads
from maskvote.cloud.api.barrier import ReportsPendingError
from maskvote.cloud.api.dashboard.page import render_dashboard
from maskvote.cloud.dispatch.alarm_list import AlarmList
from maskvote.cloud.field import update_scheduler
from maskvote.cloud.state import commands
from tests.cloud.dashboard.large_fleet import create_overview
from tests.field.alarm_harness import AlarmCluster

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.fixture
def cluster(monkeypatch):
    """Sensor 0 has a leak. From then on, each step of the derivation comes 20 s late."""
    cluster = AlarmCluster()
    cluster.deploy_release()
    cluster.report_nights(0, "LLL")
    cluster.scheduler.run_for(1)
    monkeypatch.setattr(update_scheduler, "STEP_DELAY_S", 20)
    monkeypatch.setattr(field_reads, "COMMAND_TIMEOUT_S", 0)
    monkeypatch.setattr(field_reads, "DERIVATION_TIMEOUT_S", 0)
    return cluster


def read_evaluation(cluster):
    return asyncio.run(field_reads.FieldReader(cluster.leader).get_evaluation(SimpleNamespace(query={}))).body


def test_alarms_are_not_current_until_a_revocation_or_reinstatement_is_derived(cluster):
    for command, leak_count in ((commands.RevokeSensors, 0), (commands.ReinstateSensors, 1)):
        cluster.run_command(command([cluster.sensors[0].name]), is_immediate=True)
        assert not cluster.list_alarms().is_current
        cluster.scheduler.run_for(45)
        alarms = cluster.list_alarms()
        assert alarms.is_current and alarms.leak_count == leak_count


@pytest.mark.parametrize("delay_s", [pytest.param(0, marks=known_issue), 45])
def test_an_alarm_read_with_a_quorum_reflects_a_reinstatement_or_fails(cluster, monkeypatch, delay_s):
    monkeypatch.setattr(field_reads, "pass_read_barrier", AsyncMock(return_value=True))
    monkeypatch.setattr(field_reads, "authorize_request", AsyncMock())
    for command, duration_s in ((commands.RevokeSensors, 45), (commands.ReinstateSensors, delay_s)):
        cluster.run_command(command([cluster.sensors[0].name]), is_immediate=True)
        cluster.scheduler.run_for(duration_s)
    with suppress(ReportsPendingError) if delay_s == 0 else nullcontext():
        snapshot = asyncio.run(field_reads.FieldReader(cluster.leader).wait_for_alarms(SimpleNamespace()))
        assert AlarmList(snapshot).count_new_leaks() == 1


def test_an_evaluation_waits_for_an_import(cluster):
    cluster.import_labels((0, -9, 0, 2))
    assert cluster.list_alarms().is_current
    with pytest.raises(ReportsPendingError):
        read_evaluation(cluster)
    cluster.scheduler.run_for(25)
    assert read_evaluation(cluster).fleet == cluster.evaluate_fleet()


def test_neither_reports_nor_a_sensor_that_cannot_be_derived_block_a_read(cluster, monkeypatch):
    monkeypatch.setattr(cluster.leader.field.deriver, "update_sensor", lambda *_: 1 / 0)
    cluster.import_labels((0, -9, 0, 2))
    cluster.scheduler.run_for(25)
    cluster.report_nights(1, "LLL")
    assert cluster.list_alarms().is_current and read_evaluation(cluster).fleet.clip_count == 0


def test_alarms_of_a_labelled_sensor_are_not_current_until_another_time_zone_is_derived(cluster):
    cluster.import_labels(*((sensor, -9, 0, 2) for sensor in range(len(cluster.sensors))))
    cluster.scheduler.run_for(45)
    assert cluster.list_alarms().is_current
    cluster.run_command(commands.Configure(time_zone="Pacific/Auckland"))
    assert not cluster.list_alarms().is_current
    cluster.scheduler.run_for(45)
    assert cluster.list_alarms().is_current


def test_alarms_of_a_labelled_sensor_stay_current_after_a_release(cluster):
    cluster.import_labels((0, -9, 0, 2))
    cluster.scheduler.run_for(45)
    cluster.deploy_release()
    assert cluster.leader.field.monitor.label_lag.has_sensors() and cluster.list_alarms().is_current


def test_the_cluster_page_says_when_a_node_with_a_quorum_lacks_alarms(cluster):
    def render_page(**fields):
        overview = create_overview()
        field = replace(overview.field, alarms=replace(cluster.list_alarms(), **fields))
        assert overview.status.is_current
        return render_dashboard(replace(overview, field=field))

    cluster.run_command(commands.RevokeSensors([cluster.sensors[0].name]), is_immediate=True)
    cluster.scheduler.run_for(45)
    assert 'id="not-current"' not in render_page()
    cluster.run_command(commands.ReinstateSensors([cluster.sensors[0].name]), is_immediate=True)
    assert not cluster.list_alarms().leak_count
    assert 'id="not-current"' in render_page()
    assert "The alarms of" not in render_page() and "Harbor" in render_page(disconnected_districts=["Harbor"])
