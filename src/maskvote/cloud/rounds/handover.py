"""A follower's copy of the round that the leader is closing. With it, a failover repeats neither pass."""

import logging
from dataclasses import dataclass, field

import msgspec

from maskvote.aggregation.rounds import get_rule
from maskvote.aggregation.rule import FirstPass
from maskvote.cloud.gateways.publisher import get_round_plan
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.operators import OPERATIONS_PART
from maskvote.consensus.chain import compute_hash
from maskvote.protocol.backhaul_messages import EarlySummaries, TallyReport
from maskvote.protocol.bitmaps import decode_bitmap

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Handover:
    """`part_hashes` are those of the round's parts. `tallies` are by (district, gateway), unchecked."""

    summaries: EarlySummaries
    first_pass: FirstPass
    part_hashes: tuple[bytes, ...]
    tallies: dict[tuple[int, int], TallyReport] = field(default_factory=dict)

    def is_current(self, state: ClusterState, part_hashes: tuple[bytes, ...] | None, attempt: int) -> bool:
        """The tallies end at the deadline, so they lack the later votes of a round that has stayed open.

        A pause and its end leave the round's parts as they were, so any command rules the handover out.
        """
        return (self.part_hashes, self.summaries.attempt) == (
            part_hashes,
            attempt,
        ) and self.summaries.operations_hash == state.log.get_part_hash(OPERATIONS_PART)


def compute_probes_hash(first_pass: FirstPass) -> bytes:
    return compute_hash(msgspec.msgpack.encode((first_pass.shared_probes, first_pass.district_probes)))


def create_handover(
    state: ClusterState, summaries: EarlySummaries, part_hashes: tuple[bytes, ...]
) -> Handover | None:
    """Fit the probes as the leader did. Return None if this node is on another round, or gets other ones."""
    if summaries.key != state.round_key:
        return None
    reports = [report for _, report in summaries.reports]
    contents = {report.district: report.content for report in reports if report.content is not None}
    try:
        voters = {
            report.district: state.rosters[report.district].take(decode_bitmap(report.voters or b""))
            for report in reports
            if report.district in contents
        }
        first_pass = get_rule(state.parameters.settings).fit_probes(get_round_plan(state), contents, voters)
    except Exception:  # A failover then runs both passes.
        logger.exception("cannot fit the probes of round %d", summaries.key.round_number)
        return None
    # Another processor can round differently, and the tallies fit only the probes that the gateways got.
    if compute_probes_hash(first_pass) != summaries.probes_hash:
        return None
    return Handover(summaries, first_pass, part_hashes)
