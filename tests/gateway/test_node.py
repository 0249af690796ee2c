import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.state import commands
from maskvote.consensus.witness import WITNESS_TABLE
from maskvote.gateway.node import RADIO_REPORT_INTERVAL_S
from maskvote.protocol.bitmaps import is_bit_set
from maskvote.protocol.entries import decode_record
from maskvote.protocol.sensor_messages import Vote
from maskvote.protocol.votes import Outcome, UncountedVote, VoteStatus
from maskvote.simulation.deterministic.deployment import get_sensor_name
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.simulation.deterministic.scenarios import (
    ROUND_PERIOD_S,
    commit_rounds,
    create_cluster,
    cut_links,
    parametrize_relay_mode,
    start_cluster,
    wait_until,
)


@parametrize_relay_mode
def test_partner_that_withholds_its_votes_delays_serving_only_until_the_merge_timeout(is_relayed):
    cluster = create_cluster(is_relayed=is_relayed)
    transmit = cluster.backhaul.transmit

    def drop_partner_messages(endpoint, item):
        if endpoint.transport.name != "gateway-0" or not type(item).__name__.startswith("Vote"):
            transmit(endpoint, item)

    cluster.backhaul.transmit = drop_partner_messages
    cluster.boot_machines()
    cluster.scheduler.run_for(9)
    assert not cluster.gateways[1].node.is_serving
    cluster.scheduler.run_for(4)
    assert cluster.gateways[1].node.is_serving


def test_the_cloud_learns_of_radio_use_without_a_new_version():
    cluster = start_cluster()
    commit_command(cluster, commands.Pause())
    cluster.scheduler.run_for(ROUND_PERIOD_S)
    before = build_status(cluster.clouds[0].node)
    cluster.gateways[0].node.intake.record_radio_use(0, round(before.radio.budget.bits_per_second))
    cluster.scheduler.run_for(RADIO_REPORT_INTERVAL_S)
    for cloud in cluster.clouds:
        status = build_status(cloud.node)
        assert status.progress.version == before.progress.version
        assert status.radio.hourly_max_s - before.radio.hourly_max_s == pytest.approx(8, abs=0.01)


@pytest.mark.parametrize("is_paused", [False, True])
def test_gateway_behind_a_deposed_leader_refuses_sensors(is_paused):
    cluster = start_cluster()
    if is_paused:
        commit_command(cluster, commands.Pause())
    isolated = [cluster.find_leader(), cluster.gateways[0]]
    for machine in isolated:
        cut_links(cluster, machine, [other for other in cluster.servers if other not in isolated])
    cluster.scheduler.run_for(5 * ROUND_PERIOD_S)
    assert [gateway.node.intake.is_stale for gateway in cluster.gateways] == [True, False, False, False]


def test_vote_that_only_a_revoked_gateway_received_is_not_counted():
    cluster = create_cluster(gateway_count=6, round_period_s=20.0)
    cluster.boot_machines()
    cluster.sensors[0].kill()
    commit_rounds(cluster, 1)
    primary, standby = cluster.gateways[:2]
    cut_links(cluster, primary, cluster.clouds)
    commit_command(cluster, commands.RevokeGateways([1]))
    intake, statuses = standby.node.intake, []
    vote = Vote(intake.vote_log.round_number, b"", 0, bytes(intake.vote_size_bytes))
    fields = {"sensor_index": 0, "round_number": vote.round_number, "payload": vote.payload}
    cluster.checker.observe_event("sensor-0", "vote_sent", fields)
    intake.submit_vote(0, vote, statuses.append)
    cluster.scheduler.run_for(0.5)
    assert statuses == [VoteStatus.SAVED]  # The primary has not heard of the revocation.
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    commit_rounds(cluster, 1)
    state = cluster.find_leader().node.state
    record = state.find_version_record(state.version.number).round
    assert not is_bit_set(record.counted, 0) and primary.node.intake.certified.version == state.version


def test_revoked_sensors_vote_that_both_gateways_lost_gets_an_outcome():
    cluster = create_cluster(gateway_count=6, round_period_s=10.0)
    cluster.boot_machines()
    commit_rounds(cluster, 1)
    intake = cluster.gateways[0].node.intake
    wait_until(cluster, lambda: intake.get_vote_status(0) is VoteStatus.SAVED, "a saved vote")
    cluster.scheduler.run_for(0.2)
    expected = UncountedVote(intake.vote_log.round_number, 0, Outcome.LOST)
    for gateway in cluster.gateways[:2]:
        gateway.restore_disk({})
    commit_command(cluster, commands.RevokeSensors([get_sensor_name(0)]))
    commit_command(cluster, commands.RollBack(0))
    held_version = cluster.sensors[0].node.version
    cluster.boot_machines()
    commit_rounds(cluster, 3)
    records = [decode_record(entry.record) for entry in cluster.log.entries.values()]
    assert {vote for record in records for vote in record.uncounted if vote.sensor_index == 0} == {expected}
    assert (cluster.sensors[0].node.version, cluster.sensors[0].node.release) == (held_version, None)


def test_damaged_witness_row_is_rewritten():
    cluster = start_cluster()
    commit_command(cluster, commands.Pause())
    cluster.scheduler.run_for(5)
    disk = cluster.gateways[0].disk
    expected = disk.get(WITNESS_TABLE)
    disk.damage_row(WITNESS_TABLE, 0)
    cluster.scheduler.run_for(60)
    assert disk.get(WITNESS_TABLE) == expected


def commit_command(cluster, command):
    operator = OperatorClient(cluster)
    operator.submit_command(command)
    wait_until(cluster, lambda: not operator.pending, "the command's commit")
