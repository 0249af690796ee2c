"""The outcome of a vote whose round a restore after disk loss has discarded."""

import pytest

from maskvote.protocol.votes import Outcome, UncountedVote
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


@pytest.mark.parametrize("outcome", [Outcome.LATE, Outcome.LOST])
def test_vote_that_a_discarded_round_counted_is_unknown(outcome):
    cluster = Cluster()
    backup = cluster.take_backup()
    commit_rounds(cluster, 2)
    vote = round_number, sensor = max(cluster.log.counted)
    cluster.restore_after_disk_loss(backup)
    # The leader keeps one batch per gateway, so the vote must queue behind the gateway's own.
    gateway = cluster.gateways[cluster.state.topology.districts[sensor].primary]
    gateway.node.intake.outcomes._record_votes([UncountedVote(round_number, sensor, outcome)])
    cluster.scheduler.run_for(3)
    assert vote in cluster.checker.unknown_votes and vote not in cluster.log.uncounted
