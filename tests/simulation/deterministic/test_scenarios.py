import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.commands.training import find_version
from maskvote.cloud.state import commands
from maskvote.consensus.backup import decode_snapshot
from maskvote.consensus.storage import ENTRY_TABLE
from maskvote.errors import InputError
from maskvote.gateway.held_version import HeldVersion
from maskvote.protocol.votes import Outcome
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.simulation.deterministic import mutants
from tests.simulation.deterministic.scenarios import (
    commit_rounds,
    cut_links,
    heal_and_check_agreement,
    parametrize_relay_mode,
    run_repeated_ballot_counter,
    run_waking_leader,
    start_cluster,
    wait_until,
)

SEEDS = range(3)
pytestmark = parametrize_relay_mode


def test_11_of_20_gateways_delay_the_round_and_12_commit_it_with_its_votes(is_relayed):
    cluster = start_cluster(20, is_relayed=is_relayed)
    round_number, last_index = cluster.log.version_number + 1, cluster.log.last.index
    for gateway in cluster.gateways[11:]:
        gateway.kill()
    cluster.scheduler.run_for(15)
    status = cluster.find_leader().node.get_status()
    assert cluster.log.last.index == last_index
    assert status.is_delayed and status.round_number == round_number
    assert status.wait_reason.startswith(f"11 of 20 gateways reported votes for round {round_number}; 12 are")
    kept_votes = {vote for vote in cluster.checker.acknowledged if vote[0] == round_number}
    assert len(kept_votes) >= 11
    for sensor in cluster.sensors[:11]:  # The kept votes must count without a resend.
        sensor.kill()
    cluster.gateways[11].boot()
    commit_rounds(cluster, 1)
    record = cluster.log.records[last_index + 1].round
    assert record.was_delayed and len(set(record.reporters.values())) == 12
    assert kept_votes <= cluster.log.counted


@pytest.mark.parametrize("survivor", range(3))
@pytest.mark.parametrize("offset", [1, 2])
def test_commits_resume_when_one_of_two_killed_cloud_nodes_restarts(survivor, offset, is_relayed):
    cluster = start_cluster(is_relayed=is_relayed)
    last_index = cluster.log.last.index
    for cloud in cluster.clouds:
        if cloud is not cluster.clouds[survivor]:
            cloud.kill()
    cluster.scheduler.run_for(6)
    assert cluster.log.last.index == last_index
    assert cluster.list_wait_reasons()[survivor] == "1 of 3 cloud nodes answered; 2 are required"
    cluster.clouds[(survivor + offset) % 3].boot()
    commit_rounds(cluster, 2)
    heal_and_check_agreement(cluster)


@pytest.mark.parametrize("dead_index", range(3))
@pytest.mark.parametrize("trigger", ["votes_stored", "round_proposed", "log_committed"])
def test_commits_resume_after_a_total_power_loss_with_one_cloud_node_dead(dead_index, trigger, is_relayed):
    cluster = start_cluster(seed=dead_index, is_relayed=is_relayed)
    kinds = set()
    cluster.event_sinks.append(lambda name, kind, fields: kinds.add(kind))
    assert cluster.scheduler.run_for(10, lambda: trigger in kinds)
    for machine in cluster.servers:
        machine.cut_power()
    cluster.scheduler.run_for(1)
    for machine in cluster.servers:
        if machine is not cluster.clouds[dead_index]:
            machine.boot()
    commit_rounds(cluster, 3)
    assert cluster.checker.list_unaccounted_votes(cluster.log.version_number - 2) == []
    heal_and_check_agreement(cluster)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_old_disk_and_stale_node_neither_fork_nor_serve(disk, seed, is_relayed):
    cluster = start_cluster(seed=seed, is_relayed=is_relayed)
    node_a, node_b, node_c = cluster.clouds[seed:] + cluster.clouds[:seed]
    snapshot = node_b.disk.take_snapshot() if disk == "old" else {}
    node_c.kill()
    commit_rounds(cluster, 2)
    last_index = cluster.log.last.index
    node_a.kill()
    node_b.restore_disk(snapshot)
    node_b.boot()
    node_c.boot()
    cluster.scheduler.run_for(10)
    assert cluster.log.last.index == last_index
    for node in (node_b.node, node_c.node):
        assert not node.log.is_caught_up
        assert node.get_status().wait_reason.startswith(f"the witnesses name entry {last_index}, which no")
    heal_and_check_agreement(cluster)


@pytest.mark.parametrize("seed", SEEDS)
def test_paused_leader_that_wakes_neither_forks_nor_serves(seed, is_relayed):
    run_waking_leader(is_relayed, seed)
    run_waking_leader(is_relayed, seed, has_old_gateway_disk=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_wiped_leader_does_not_reuse_its_ballot(seed, is_relayed):
    run_repeated_ballot_counter(is_relayed, seed)


def test_backup_restores_a_cluster_that_lost_every_cloud_disk_without_reusing_a_version(is_relayed):
    cluster = start_cluster(is_relayed=is_relayed)
    backup = decode_snapshot(b"".join(cluster.find_leader().node.log.export_snapshot()))
    commit_rounds(cluster, 3)
    lost_version = cluster.log.version_number
    for cloud in cluster.clouds:
        cloud.restore_disk({})
    cluster.boot_machines()
    cluster.scheduler.run_for(5)
    assert cluster.log.version_number == lost_version
    OperatorClient(cluster).submit_command(commands.RecordRecovery(2), backup=backup)
    commit_rounds(cluster, 2)
    wait_until(
        cluster,
        lambda: all(sensor.node.version.number > lost_version for sensor in cluster.sensors),
        "a new version on every sensor",
    )


def test_override_lets_the_operator_revoke_a_lost_majority_of_gateways(is_relayed):
    cluster = start_cluster(5, is_relayed=is_relayed)
    for gateway in cluster.gateways[2:]:
        gateway.kill()
    cluster.scheduler.run_for(5)
    OperatorClient(cluster).submit_command(commands.RevokeGateways((2, 3, 4), is_override=True))
    commit_rounds(cluster, 2)
    assert cluster.log.topology.list_enrolled_gateways() == [0, 1]


def test_override_completes_a_restore_that_lacked_gateways(is_relayed):
    cluster = start_cluster(5, is_relayed=is_relayed)
    backup = decode_snapshot(b"".join(cluster.find_leader().node.log.export_snapshot()))
    commit_rounds(cluster, 1)
    last_index, operator = cluster.log.last.index, OperatorClient(cluster)
    for machine in cluster.clouds + cluster.gateways[2:]:
        machine.restore_disk({})
    for cloud in cluster.clouds:
        cloud.boot()
    cluster.scheduler.run_for(2)
    operator.submit_command(commands.RecordRecovery(2), backup=backup, max_attempt_count=1)
    cluster.scheduler.run_for(10)
    assert cluster.log.last.index == last_index
    operator.submit_command(commands.RevokeGateways((2, 3, 4), is_override=True))
    commit_rounds(cluster, 1)
    index, record = next(item for item in cluster.log.records.items() if item[0] > last_index)
    assert 2**24 < index <= 2**24 + 2 * cluster.scheduler.now_s
    assert record.command.arguments["restored_version"] == 2


def test_status_is_stalled_while_gateways_refuse_the_version(is_relayed, monkeypatch):
    cluster = start_cluster(is_relayed=is_relayed)
    monkeypatch.setattr(HeldVersion, "find_rejection_reason", lambda *_: "certificate")
    operator = OperatorClient(cluster)
    for command in (commands.Pause(), commands.RollBack(1)):
        operator.submit_command(command)
    cluster.scheduler.run_for(10)
    status = build_status(cluster.find_leader().node)
    assert status.health == "stalled" and "0 of 4 gateways serve version" in status.reason
    assert {row.state for row in status.gateways} == {"catching_up"}


def test_entry_that_is_damaged_on_every_node_is_in_the_status_and_refuses_a_rollback(is_relayed):
    cluster = start_cluster(is_relayed=is_relayed)
    for cloud in cluster.clouds:
        cloud.damage_row(ENTRY_TABLE, 1)
    commit_rounds(cluster, 3)
    node = cluster.find_leader().node
    status = build_status(node)
    assert status.health == "degraded" and "damaged log entries on cloud-2: 1" in status.reason
    with pytest.raises(InputError, match="version 1: entry 1 is damaged on every"):
        find_version(node.state, 1)
    assert find_version(node.state, 2).number == 2


def test_version_that_was_compacted_without_an_archive_is_refused_with_the_reason(is_relayed, monkeypatch):
    mutants.remove_version_archive(monkeypatch)
    cluster = start_cluster(is_relayed=is_relayed)
    node = cluster.find_leader().node
    node.log.retained_entry_count = 2
    commit_rounds(cluster, 3)
    with pytest.raises(InputError, match=r"version 1 is not in the log: .* 0\.2\.0 has compacted it"):
        find_version(node.state, 1)
    assert [find_version(node.state, number).number for number in (0, 4, 5)] == [0, 4, 5]


def test_new_leader_waits_for_a_district_whose_gateways_are_still_redialing(is_relayed):
    cluster = start_cluster(5, is_relayed=is_relayed)
    leader = cluster.find_leader()
    for follower in (cloud for cloud in cluster.clouds if cloud is not leader):
        cut_links(cluster, follower, cluster.gateways[1:3])
    cluster.scheduler.run_for(leader.node._config.link_timeout_s + 2)
    commit_rounds(cluster, 1)
    round_number = cluster.log.version_number + 1
    cluster.scheduler.run_for(leader.node._coordinator.get_schedule().remaining_s - 0.01)
    assert (round_number, 1) in cluster.checker.acknowledged
    leader.kill()
    cluster.scheduler.run_for(0.5)
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    commit_rounds(cluster, 1)
    assert (round_number, 1) in cluster.log.counted


@pytest.mark.parametrize("expected", [Outcome.LOST, Outcome.COUNTED], ids=["lost", "counted"])
def test_vote_gets_its_outcome_although_a_clone_was_counted_in_a_later_round(expected, is_relayed):
    cluster = start_cluster(5, is_relayed=is_relayed)
    round_number, checker = cluster.log.version_number + 1, cluster.checker
    vote = round_number, 0
    assert cluster.scheduler.run_for(10, lambda: vote in checker.acknowledged)
    cluster.sensors[0].kill()
    if expected is Outcome.LOST:
        for gateway in cluster.gateways[:2]:
            gateway.restore_disk({})
        for gateway in cluster.gateways[:2]:
            gateway.boot()
    commit_rounds(cluster, 1)
    cluster.add_sensor(0, "sensor-clone").boot()
    commit_rounds(cluster, 4)
    assert (cluster.log.version_number, 0) in cluster.log.counted and vote not in checker.outcomes
    cluster.sensors[0].boot()
    wait_until(cluster, lambda: vote in checker.outcomes, "an outcome")
    assert checker.list_unaccounted_votes(round_number) == []
    assert checker.outcomes[vote] is expected
