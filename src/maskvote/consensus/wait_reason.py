"""Explains to the operator why the log cannot commit."""

from maskvote.consensus.election import Election
from maskvote.consensus.proposer import Proposer
from maskvote.consensus.recovery import RecoveryProposer
from maskvote.consensus.witness_set import WitnessSet
from maskvote.protocol.keys import CLOUD_NODE_COUNT
from maskvote.protocol.log_messages import Ballot


def find_wait_reason(
    election: Election, promised: Ballot, witnesses: WitnessSet, proposer: Proposer | None
) -> str | None:
    if not election.live:
        return f"1 of {CLOUD_NODE_COUNT} cloud nodes answered; 2 are required"
    if (leader := election.find_proposer(promised)) is not None:
        return leader.wait_reason
    # A slow leadership check starts a ping, which must not fail the request that waits for that check.
    is_serving = proposer is not None and proposer.is_ready
    witness_count = len(witnesses.connected) if is_serving else witnesses.count_reachable()
    if witness_count < witnesses.quorum_size and not isinstance(proposer, RecoveryProposer):
        return witnesses.describe_shortfall(witness_count)
    if proposer is not None:
        return proposer.get_wait_reason(election.peer_timeout_ticks)
    return "this cloud node reaches no leader; an election is pending"
