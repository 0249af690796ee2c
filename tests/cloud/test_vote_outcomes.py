"""Which gateway may report a vote's outcome, which report stands, and reassignments in an open round."""

import asyncio
import random

import pytest

from maskvote.cloud.api.queries import trace_votes
from maskvote.cloud.state import commands
from maskvote.cloud.state.former_assignments import select_own_votes
from maskvote.consensus.storage import ENTRY_TABLE
from maskvote.gateway.outcomes import DEFERRED_RETRY_INTERVAL_S
from maskvote.protocol.backhaul_messages import MAX_UNCOUNTED_BATCH_SIZE, UncountedVotes
from maskvote.protocol.sensor_messages import MAX_UNLOGGED_VOTE_COUNT, FetchRequest
from maskvote.protocol.votes import Outcome, UncountedVote
from maskvote.sensor.state import VoteRecord
from maskvote.simulation.deterministic.deployment import get_sensor_name
from tests.cloud.cluster_harness import Cluster


def start_paused_cluster():
    """Return it with a round that ended without votes. Sensor i has gateways i and i + 1."""
    cluster = Cluster(5, 5, round_count=1)
    cluster.stop_sensors(range(5))
    for command in (commands.Pause(), commands.RollBack(0), commands.RollBack(0)):
        cluster.run_command(command)
    cluster.scheduler.run_for(3)
    return cluster, cluster.state.version.number


def report_vote(cluster, gateway, round_number, outcome):
    """Report sensor 0's vote, and return what `votes` then shows."""
    message = UncountedVotes([UncountedVote(round_number, 0, outcome)])
    cluster.leader.handle_message(f"gateway-{gateway}", message)
    cluster.scheduler.run_for(3)
    rows = asyncio.run(trace_votes(cluster.state, get_sensor_name(0), 100)).votes
    return {row.round: row.outcome for row in rows}[round_number]


def assign_district(cluster, primary, standby, district=0):
    assignment = commands.DistrictAssignment(f"district-{district}", primary, standby)
    cluster.run_command(commands.AssignDistrict(assignment))


@pytest.mark.parametrize("outcomes", [(Outcome.LOST, Outcome.LATE), (Outcome.LATE, Outcome.LOST)])
def test_vote_that_one_gateway_held_is_late_whatever_its_partner_reports(outcomes):
    cluster, round_number = start_paused_cluster()
    assert report_vote(cluster, 0, round_number, outcomes[0]) == outcomes[0].name.lower()
    assert report_vote(cluster, 1, round_number, outcomes[1]) == "late"


@pytest.mark.parametrize("outcome", [Outcome.LOST, Outcome.LATE])
def test_gateway_cannot_log_a_vote_of_another_district(outcome):
    cluster, round_number = start_paused_cluster()
    assert report_vote(cluster, 3, round_number, outcome) == "none"
    assert cluster.leader.host.counters["rejected_foreign_district"] == 1


def test_former_gateway_logs_only_the_rounds_until_it_left():
    cluster, round_number = start_paused_cluster()
    assign_district(cluster, 2, 1)
    for _ in range(2):
        cluster.run_command(commands.RollBack(0))
    assert report_vote(cluster, 0, round_number + 1, Outcome.LATE) == "late"
    assert report_vote(cluster, 0, round_number + 2, Outcome.LATE) == "none"


@pytest.mark.parametrize("seed", range(5))
def test_every_gateway_that_served_a_sensor_may_log_that_rounds_vote(seed):
    rng, (cluster, _), served = random.Random(seed), start_paused_cluster(), set()
    for _ in range(25):
        state = cluster.state
        for sensor, district in enumerate(state.fleet.get_districts().tolist()):
            vote = UncountedVote(state.version.number + 1, sensor, Outcome.LATE)
            served.update((gateway, vote) for gateway in state.topology.districts[district].get_gateways())
        if rng.random() < 0.5:
            assign_district(cluster, *rng.sample(range(5), 2), district=rng.randrange(5))
        else:
            command = commands.MoveSensors(
                [get_sensor_name(rng.randrange(5))], f"district-{rng.randrange(5)}"
            )
            cluster.run_command(command, is_immediate=rng.random() < 0.3)
    cluster.run_command(commands.RollBack(0))
    assert all(select_own_votes(cluster.state, gateway, [vote]) for gateway, vote in served)


@pytest.mark.parametrize(
    ("assignments", "ends_round"),
    [
        ([(1, 0)], False),
        ([(2, 1)], False),
        ([(0, None), (0, 2)], False),
        ([(2, 3)], True),
        ([(2, None)], True),
        ([(2, 1), (2, 3)], True),
    ],
)
def test_round_ends_if_no_gateway_of_a_district_is_certain_to_hold_its_saved_votes(assignments, ends_round):
    cluster, round_number = start_paused_cluster()
    for gateways in assignments:
        assign_district(cluster, *gateways)
    assert cluster.state.version.number == round_number + ends_round


def revoke_sensor_with_pending_votes(round_count):
    """Return the cluster, and `round_count` ended rounds that did not count sensor 0."""
    cluster, first_round = start_paused_cluster()
    for _ in range(round_count - 1):
        cluster.run_command(commands.RollBack(0))
    cluster.run_command(commands.RevokeSensors([get_sensor_name(0)]), is_immediate=True)
    cluster.scheduler.run_for(1)
    return cluster, list(range(first_round, first_round + round_count))


def test_revoked_sensor_gets_an_outcome_for_each_pending_vote():
    cluster, rounds = revoke_sensor_with_pending_votes(MAX_UNLOGGED_VOTE_COUNT)
    cluster.sensors[0].boot()
    agent = cluster.sensors[0].node
    held_version, agent.votes.record = agent.version, VoteRecord(None, None, rounds[-1], rounds[:-1])
    cluster.scheduler.run_for(120)
    assert {(number, 0) for number in rounds} <= cluster.log.uncounted
    assert (agent.votes.record.unlogged_rounds, agent.version, agent.release) == ([], held_version, None)


def test_revoked_sensor_cannot_go_on_adding_votes_to_the_log():
    cluster, rounds = revoke_sensor_with_pending_votes(2 * MAX_UNLOGGED_VOTE_COUNT)
    for number in rounds:
        cluster.gateways[0].node.intake.log_revoked_votes(0, FetchRequest(0, unlogged_round=number))
        cluster.scheduler.run_for(1)
    assert sum((number, 0) in cluster.log.uncounted for number in rounds) == MAX_UNLOGGED_VOTE_COUNT + 1


@pytest.mark.parametrize(
    ("assignments", "ends_round"),
    [
        ([(0, 2), (0, 3), (3, 0), (0, None)], False),
        ([(0, 2), (3, 2)], True),
        ([(0, 2), (0, 1), (2, 1)], True),
        ([(2, 3)], True),
    ],
)
def test_assignments_end_the_round_only_once_no_gateway_has_had_the_district_throughout(
    assignments, ends_round
):
    cluster, version_number = start_paused_cluster()
    for gateways in assignments:
        assert cluster.state.version.number == version_number
        assign_district(cluster, *gateways)
    assert cluster.state.version.number == version_number + ends_round


def test_standby_that_joined_in_the_open_round_cannot_replace_the_primary_in_it():
    cluster, version_number = start_paused_cluster()
    assign_district(cluster, 0, None)
    cluster.run_command(commands.RollBack(0))
    assign_district(cluster, 0, 2)
    assign_district(cluster, 2, None)
    assert cluster.state.version.number == version_number + 2


def declare_vote(cluster, round_number):
    """Return the outcome that gateway 0, which never held it, gives for sensor 0's vote."""
    intake = cluster.gateways[0].node.intake
    assert intake.resolve_outcome(0, round_number) is Outcome.PENDING
    cluster.scheduler.run_for(30)
    return intake.resolve_outcome(0, round_number)


@pytest.mark.parametrize("max_step_bytes", [1, 2**18])
@pytest.mark.parametrize("later_entry_count", [0, 8])
def test_gateway_that_lacks_a_late_vote_does_not_call_it_lost(monkeypatch, later_entry_count, max_step_bytes):
    cluster, round_number = start_paused_cluster()
    monkeypatch.setattr("maskvote.cloud.gateways.late_votes.MAX_STEP_BYTES", max_step_bytes)
    assert report_vote(cluster, 1, round_number, Outcome.LATE) == "late"
    for _ in range(later_entry_count):
        cluster.run_command(commands.RollBack(0))
    assert declare_vote(cluster, round_number) is Outcome.LATE
    assert declare_vote(cluster, round_number - 1) is Outcome.LOST


def test_vote_that_is_late_and_lost_in_one_entry_is_late_for_its_sensor():
    cluster, round_number = start_paused_cluster()
    cluster.leader.handle_message("gateway-1", UncountedVotes([UncountedVote(round_number, 0, Outcome.LATE)]))
    assert declare_vote(cluster, round_number) is Outcome.LATE


@pytest.mark.parametrize("has_intact_copy", [True, False])
def test_vote_of_a_damaged_round_is_pending_until_the_third_cloud_node_returns(has_intact_copy):
    cluster, round_number = start_paused_cluster()
    for _ in range(2):
        cluster.run_command(commands.RollBack(0))
    cluster.scheduler.run_for(3)
    index = next(
        index
        for index, record in cluster.log.records.items()
        if record.version is not None and record.version_number == round_number
    )
    for cloud in cluster.clouds:
        cloud.kill()
    for cloud in cluster.clouds[has_intact_copy:]:
        rows = cloud.disk.durable[ENTRY_TABLE]
        rows[index] = rows[index][:-1] + bytes([rows[index][-1] ^ 1])
    for cloud in cluster.clouds[1:]:
        cloud.boot()
    cluster.scheduler.run_for(5)
    get_outcome, last_index = cluster.gateways[0].node.intake.resolve_uncounted_vote, cluster.log.last.index
    for _ in range(2):
        assert get_outcome(0, round_number) is Outcome.PENDING
        cluster.scheduler.run_for(10)
    assert cluster.log.last.index == last_index
    assert get_outcome(0, round_number + 1) is Outcome.PENDING
    cluster.run_command(commands.RollBack(0))
    cluster.scheduler.run_for(3)
    assert [get_outcome(0, round_number + offset) for offset in (0, 1)] == [Outcome.PENDING, Outcome.LOST]
    cluster.clouds[0].boot()
    cluster.scheduler.run_for(10)
    assert get_outcome(0, round_number) is (Outcome.LOST if has_intact_copy else Outcome.UNKNOWN)
    assert ((round_number, 0) in cluster.log.uncounted) == has_intact_copy


def start_cluster_with_damaged_round():
    """Return it and an unvoted round whose entry is damaged on cloud-1 and cloud-2. Cloud-0 is down."""
    cluster, round_number = start_paused_cluster()
    for _ in range(2):
        cluster.run_command(commands.RollBack(0))
    cluster.scheduler.run_for(3)
    index = min(
        index for index, record in cluster.log.records.items() if record.version_number == round_number
    )
    for cloud in cluster.clouds:
        cloud.kill()
    for cloud in cluster.clouds[1:]:
        rows = cloud.disk.durable[ENTRY_TABLE]
        rows[index] = rows[index][:-1] + bytes([rows[index][-1] ^ 1])
        cloud.boot()
    cluster.scheduler.run_for(5)
    return cluster, round_number


@pytest.mark.parametrize("is_batch_full", [False, True])
def test_gateway_logs_outcomes_behind_a_damaged_round(monkeypatch, is_batch_full):
    cluster, round_number = start_cluster_with_damaged_round()
    declare_vote(cluster, round_number)
    if is_batch_full:
        monkeypatch.setattr("maskvote.gateway.outcomes.MAX_UNCOUNTED_BATCH_SIZE", 1)
    declare_vote(cluster, round_number + 1)
    for _ in range(2 * is_batch_full):
        cluster.run_command(commands.RollBack(0))
        cluster.scheduler.run_for(3)
    assert (round_number + 1, 0) in cluster.log.uncounted


def test_gateway_retries_one_vote_of_a_damaged_round_until_all_have_outcomes():
    def record_batch(sender, message):
        on_send(sender, message)
        if isinstance(message, UncountedVotes):
            batch_sizes.append(len(message.votes))

    cluster, round_number = start_cluster_with_damaged_round()
    ledger, batch_sizes = cluster.gateways[0].node.intake.outcomes, []
    sensor_indexes = range(2 * MAX_UNCOUNTED_BATCH_SIZE + 1)
    ledger.record_late_votes(round_number, sensor_indexes)
    ledger.record_late_votes(round_number + 1, [0])
    cluster.scheduler.run_for(3)
    assert ledger.resolve_uncounted_vote(0, round_number + 1) is Outcome.LATE
    on_send, cluster.backhaul.on_send = cluster.backhaul.on_send, record_batch
    cluster.scheduler.run_for(4 * DEFERRED_RETRY_INTERVAL_S)
    assert set(batch_sizes) == {1} and len(batch_sizes) <= 4
    cluster.clouds[0].boot()
    cluster.scheduler.run_for(15)
    assert {ledger.resolve_uncounted_vote(index, round_number) for index in sensor_indexes} == {Outcome.LATE}
    assert (round_number, 0) in cluster.log.uncounted


def test_sensor_learns_outcomes_behind_a_damaged_round():
    cluster, round_number = start_cluster_with_damaged_round()
    cluster.sensors[0].boot()
    agent = cluster.sensors[0].node
    agent.votes.record = VoteRecord(None, None, round_number + 1, [round_number])
    cluster.run_command(commands.Resume())
    cluster.scheduler.run_for(60)
    assert round_number + 1 not in (
        agent.votes.record.acknowledged_round,
        *agent.votes.record.unlogged_rounds,
    )
    assert round_number in agent.votes.record.unlogged_rounds


def test_revoked_sensor_learns_outcomes_behind_a_damaged_round():
    cluster, round_number = start_cluster_with_damaged_round()
    cluster.run_command(commands.RevokeSensors([get_sensor_name(0)]), is_immediate=True)
    cluster.scheduler.run_for(1)
    cluster.sensors[0].boot()
    agent = cluster.sensors[0].node
    agent.votes.record = VoteRecord(None, None, 0, [round_number, round_number + 1])
    cluster.scheduler.run_for(120)
    assert (round_number + 1, 0) in cluster.log.uncounted
    assert agent.votes.record.unlogged_rounds == [round_number]


def test_sensor_learns_many_outcomes_behind_a_damaged_round():
    cluster, round_number = start_cluster_with_damaged_round()
    for _ in range(2):
        cluster.run_command(commands.RollBack(0))
    cluster.sensors[0].boot()
    agent = cluster.sensors[0].node
    agent.votes.record = VoteRecord(None, None, 0, list(range(round_number, round_number + 5)))
    cluster.run_command(commands.Resume())
    cluster.scheduler.run_for(60)
    assert round_number + 1 not in agent.votes.record.unlogged_rounds
