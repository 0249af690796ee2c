"""Labels that are imported before a large fleet is switched on cause no wait for sleeping sensors."""

import asyncio
from functools import partial

import pytest

from maskvote.cloud.api import writes
from maskvote.cloud.commands.apply import PreparedCommand, build_command_parts, build_command_record
from maskvote.cloud.state import commands
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.simulation.deterministic.deployment import ANCHOR, create_deployment, get_sensor_name
from maskvote.training import plan
from tests.cloud import cluster_harness
from tests.simulation.deterministic.scenarios import commit_rounds

SENSOR_COUNT, LABEL_WAIT_S = 100, 30
NAMES = [get_sensor_name(index) for index in range(SENSOR_COUNT)]


@pytest.fixture
def cluster(monkeypatch):
    """No sensor is switched on, and the fleet counts as a large one."""
    monkeypatch.setattr(plan, "MIN_LABEL_WAIT_CONTACT_S", 0)
    monkeypatch.setattr(plan, "LABEL_WAIT_S", LABEL_WAIT_S)
    monkeypatch.setattr(cluster_harness, "create_deployment", create_deployment.__wrapped__)
    monkeypatch.setattr(
        cluster_harness.Cluster, "boot_machines", lambda self: [m.boot() for m in self.servers]
    )
    cluster = cluster_harness.Cluster(3, SENSOR_COUNT, round_count=0)

    async def commit_change(node, build_change):
        results = []
        node.submit_change(build_change, results.append)
        assert cluster.scheduler.run_for(5, lambda: results)
        return results[0]

    monkeypatch.setattr(writes, "commit_change", commit_change)
    cluster.scheduler.run_for(3)
    send_command(cluster, commands.Configure(cohort_size=12), is_immediate=True)
    return cluster


def send_command(cluster, command, is_immediate=False):
    request = commands.CommandRequest(f"command-{cluster.state.log.next_index}", command, "", is_immediate)
    build_parts = partial(build_command_parts, anchor=ANCHOR, command=command)
    prepared = PreparedCommand(build_command_record(FIRST_OPERATOR, request), build_parts)
    asyncio.run(writes._commit_command(cluster.leader, request, prepared, FIRST_OPERATOR))
    cluster.scheduler.run_for(0.5)  # The version reaches the gateways.


def import_labels(cluster):
    send_command(
        cluster, commands.ImportLabels(NAMES[:20], commands.LabelRanges([0] * 20, [9] * 20, [2] * 20))
    )


def switch_on_sensors(cluster, sensor_count):
    for sensor in cluster.sensors[-sensor_count:]:
        sensor.boot()
    cluster.scheduler.run_for(20)


def test_import_before_the_first_contacts_applies_at_once_and_misses_no_vote(cluster):
    import_labels(cluster)
    state = cluster.state
    assert state.fleet == state.next_fleet and state.open_round.unwoken_s
    assert LABEL_WAIT_S <= state.open_round.wait_s < state.cohort.plan.max_sleep_s / 2
    switch_on_sensors(cluster, SENSOR_COUNT)
    commit_rounds(cluster, 5)
    for record in cluster.list_rounds():
        assert int.from_bytes(record.counted).bit_count() == record.invited_count and not record.was_delayed


def test_import_after_a_tenth_of_the_first_contacts_waits_for_the_longest_sleep(cluster):
    switch_on_sensors(cluster, SENSOR_COUNT // 10)
    number = cluster.state.version.number
    import_labels(cluster)
    assert cluster.state.version.number == number
    send_command(cluster, commands.RevokeSensors(NAMES[:1]), is_immediate=True)
    assert cluster.state.open_round.wait_s == cluster.state.cohort.plan.max_sleep_s


def test_immediate_command_keeps_the_rest_of_the_wait_for_the_first_contacts(cluster):
    switch_on_sensors(cluster, SENSOR_COUNT // 10)
    deadline_s = cluster.state.version.deadline_s
    send_command(cluster, commands.RevokeSensors(NAMES[:1]), is_immediate=True)
    assert abs(cluster.state.version.deadline_s - deadline_s) <= 1
    assert not cluster.state.open_round.is_first_contact
