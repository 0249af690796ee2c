"""Commands and radio limits in rare cases."""

import asyncio

import pytest
from msgspec.structs import replace

from maskvote.cli.status import format_status
from maskvote.cloud.api import writes
from maskvote.cloud.api.queries import list_versions
from maskvote.cloud.api.status import build_status
from maskvote.cloud.commands.apply import build_command_record
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.errors import StorageError
from maskvote.gateway import node as gateway_node
from maskvote.protocol.entries import CommandRecord
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.runtime.migrations import migrate_table
from maskvote.training.plan_radio import RadioSettings
from tests.cloud.cluster_harness import Cluster
from tests.field.alarm_harness import AlarmCluster
from tests.reports.report_harness import restart_machines

# What release 0.3.0 logs for `configure --false-alarms-per-1000 1 --command-id configure-1`
CONFIGURE_RECORD_0_3_0 = CommandRecord(
    "configure-1",
    FIRST_OPERATOR.name,
    "configure",
    {"is_fitted": False, "false_alarms_per_1000": 1.0},
    bytes.fromhex("e820e3a4c39dd0330600008217ef0df494eaadebf40753b7d6005a4e59e677b3"),
)


def test_a_configure_command_of_0_3_0_can_be_repeated_with_its_id():
    request = commands.CommandRequest("configure-1", commands.Configure(false_alarms_per_1000=1.0))
    assert writes._is_same_command(CONFIGURE_RECORD_0_3_0, build_command_record(FIRST_OPERATOR, request))
    request = replace(request, command=commands.Configure(false_alarms_per_1000=1.0, stages="never"))
    assert not writes._is_same_command(CONFIGURE_RECORD_0_3_0, build_command_record(FIRST_OPERATOR, request))


def test_status_keeps_a_restarted_gateways_airtime_or_calls_it_partial(monkeypatch):
    monkeypatch.setattr(gateway_node, "RADIO_REPORT_INTERVAL_S", 5.0)
    cluster = Cluster()
    cluster.run_command(commands.Configure(gateway_duty_cycle=0.5), is_immediate=True)
    cluster.scheduler.run_for(60)
    cluster.stop_sensors(range(3))
    cluster.scheduler.run_for(10)
    duty_cycles = build_status(cluster.leader).radio.duty_cycles
    index = max(duty_cycles, key=duty_cycles.get)
    restart_machines(cluster.gateways[index])
    cluster.scheduler.run_for(10)
    (line,) = [line for line in format_status(build_status(cluster.leader)).splitlines() if "Airtime" in line]
    assert f"gateway-{index} transmitted most: {duty_cycles[index]:.2%}" in line or "partial" in line


@pytest.mark.parametrize("has_revocation", [False, True])
def test_configure_accepts_more_rounds_with_a_fitted_cohort_size(has_revocation):
    """The districts have the example fleet's sizes, and the channels limit the cohort size."""
    cluster, names = Cluster(5, 5), [f"new-{index}" for index in range(145)]
    sizes = zip(cluster.state.topology.districts, (56, 25, 11, 35, 18), strict=True)
    districts = [district.name for district, size in sizes for _ in range(size)]
    cluster.run_command(commands.EnrollSensors(names, districts), is_immediate=True)
    radio = RadioSettings(bits_per_second=1.2e6, gateway_duty_cycle=0.1)
    change = Change({"next_parameters": replace(cluster.state.next_parameters, radio=radio)})
    cluster.leader.submit_change(lambda _: change, lambda _: None)
    cluster.run_command(commands.Configure(round_period_s=2.0, is_fitted=True), is_immediate=True)
    if has_revocation:
        cluster.run_command(commands.RevokeSensors(names[::12]), is_immediate=True)
    cluster.run_command(commands.Configure(rounds=90))
    assert cluster.state.next_parameters.settings.round_count == 90


def test_an_upgraded_store_has_a_format_that_0_4_0_refuses():
    """That release opens both tables without a migration."""
    cluster = Cluster()
    for machine, table in ((cluster.clouds[0], "stall_report"), (cluster.gateways[0], "broadcast_windows")):
        with pytest.raises(StorageError, match="a later release wrote"):
            migrate_table(machine.host.store, table)


def test_a_replaced_rollback_keeps_its_accuracy():
    cluster, accuracies = AlarmCluster(), []
    for _ in range(2):
        cluster.deploy_release()
        rows = asyncio.run(list_versions(cluster.state, 99))
        accuracies.append(next(row for row in rows if row.source == "rollback").trusted_accuracy)
    assert accuracies[1] == accuracies[0]
