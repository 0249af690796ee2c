from collections import Counter

import pytest

from maskvote.cloud.rounds import proposer
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.consensus import reader
from maskvote.errors import InputError
from maskvote.protocol.backhaul_messages import UncountedVotes
from maskvote.protocol.votes import Outcome, UncountedVote
from maskvote.simulation.deterministic.operator_client import OperatorClient
from tests.simulation.deterministic.scenarios import (
    commit_rounds,
    parametrize_relay_mode,
    start_cluster,
    wait_until,
)


@pytest.mark.parametrize(
    ("build_change", "error_type"),
    [
        (lambda state: Change({"padding": bytes(2**20)}), InputError),
        (lambda state: Change({"padding": 1 // 0}), ZeroDivisionError),
    ],
    ids=["oversized_entry", "failing_builder"],
)
@parametrize_relay_mode
def test_failed_change_is_answered_and_the_next_one_commits(
    monkeypatch, build_change, error_type, is_relayed
):
    monkeypatch.setattr(reader, "MAX_ENTRY_SIZE_BYTES", 2**20)
    cluster, results = start_cluster(is_relayed=is_relayed), []
    for build in (lambda state: Change(), build_change, lambda state: Change()):
        cluster.find_leader().node.submit_change(build, results.append)
    commit_rounds(cluster, 1)
    assert [type(result) for result in results] == [int, error_type, int]


def report_late_votes(cluster):
    """End a round with a rollback, report one late vote of it per gateway, and return the leader's state."""
    node, operator = cluster.find_leader().node, OperatorClient(cluster)
    operator.submit_command(commands.RollBack(0))
    operator.submit_command(commands.Pause())
    wait_until(cluster, lambda: not operator.pending, "answers to the commands")
    cluster.scheduler.run_for(5)
    round_number = max(
        number
        for number in range(1, node.state.version.number + 1)
        if node.state.find_version_record(number).round is None
    )
    for index, gateway in enumerate(cluster.gateways):
        node.handle_message(gateway.name, UncountedVotes([UncountedVote(round_number, index, Outcome.LATE)]))
    return node.state


@pytest.mark.parametrize(("max_vote_count", "expected"), [(4, [[0, 1, 2, 3]]), (3, [[0, 1, 2], [3]])])
def test_uncounted_votes_beyond_the_entry_limit_follow_in_the_next_entry(
    monkeypatch, max_vote_count, expected
):
    monkeypatch.setattr(proposer, "MAX_UNCOUNTED_PER_ENTRY", max_vote_count)
    cluster = start_cluster()
    state = report_late_votes(cluster)
    first_index = state.log.commit_index + 1
    cluster.scheduler.run_for(5)
    records = map(state.get_record, range(first_index, state.log.commit_index + 1))
    assert [[vote.sensor_index for vote in record.uncounted] for record in records] == expected


def test_round_is_looked_up_once_for_the_uncounted_votes_of_all_gateways(monkeypatch):
    cluster, lookups, read_version_entry = start_cluster(), [], proposer.read_version_entry
    report_late_votes(cluster)

    def record_lookup(log, version_number):
        lookups.append(version_number)
        return read_version_entry(log, version_number)

    monkeypatch.setattr(proposer, "read_version_entry", record_lookup)
    cluster.scheduler.run_for(5)
    assert len(lookups) == 1


def test_votes_of_many_rounds_are_looked_up_in_bounded_steps_and_share_one_entry(monkeypatch):
    monkeypatch.setattr(proposer, "MAX_LOOKUPS_PER_STEP", 2, raising=False)
    cluster, lookup_times_s, read_version_entry = start_cluster(), [], proposer.read_version_entry
    commit_rounds(cluster, 5)
    state = report_late_votes(cluster)
    cluster.scheduler.run_for(5)

    def record_lookup(log, version_number):
        lookup_times_s.append(cluster.scheduler.now_s)
        return read_version_entry(log, version_number)

    monkeypatch.setattr(proposer, "read_version_entry", record_lookup)
    votes, receipts = [UncountedVote(number, 10**6, Outcome.LOST) for number in range(1, 8)], []
    cluster.gateways[0].node.intake.outcomes.handle_receipt = receipts.append
    commit_index = state.log.commit_index
    cluster.find_leader().node.handle_message(cluster.gateways[0].name, UncountedVotes(votes))
    cluster.scheduler.run_for(5)
    assert list(Counter(lookup_times_s).values()) == [2, 2, 2, 1]
    assert (receipts, state.log.commit_index) == ([votes], commit_index + 1)
