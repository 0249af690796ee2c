"""One round of both tiers as plain function calls, in the order in which the cluster makes them."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.round_state import LearningState, RoundDiagnostics
from maskvote.aggregation.rounds import complete_round, get_rule
from maskvote.aggregation.rule import DistrictVotes, FirstPass, RoundPlan
from maskvote.model.settings import TrainingSettings
from maskvote.simulation.attacks.lying_gateway import GatewayForgery, forge_report
from maskvote.training.cohort import STRATUM_COUNT, Indexes

ReportFilter = Callable[[int, int, bytes], bytes]  # (district, pass number, honest content) -> content


@dataclass(frozen=True)
class RoundVotes:
    """`sensor_indexes` int[n] ascending, `payloads` uint8[n, vote_size_bytes], and forgeries by district."""

    sensor_indexes: Indexes
    payloads: NDArray[np.uint8]
    forgeries: Mapping[int, GatewayForgery] = field(default_factory=dict)
    statistics: NDArray[np.float16] | None = None  # [n], for the threshold


class Passes(NamedTuple):
    """The arguments of AggregationRule.combine_tallies."""

    first_pass: FirstPass
    tallies: dict[int, bytes]
    voters: dict[int, Indexes]


def split_votes(plan: RoundPlan, votes: RoundVotes) -> dict[int, DistrictVotes]:
    districts, strata = np.divmod(plan.context.sensor_cells[votes.sensor_indexes], STRATUM_COUNT)
    order = np.argsort(districts, kind="stable")
    present, starts = np.unique(districts[order], return_index=True)
    return {
        district: DistrictVotes(
            plan.context.round_number,
            votes.sensor_indexes[rows],
            strata[rows].astype(np.uint8),
            votes.payloads[rows],
        )
        for district, rows in zip(present.tolist(), np.split(order, starts)[1:], strict=True)
    }


def split_statistics(votes: RoundVotes, voters: Mapping[int, Indexes]) -> dict[int, NDArray[np.float16]]:
    if (statistics := votes.statistics) is None:
        return {}
    return {
        district: statistics[votes.sensor_indexes.searchsorted(indexes)]
        for district, indexes in voters.items()
    }


def run_passes(
    settings: TrainingSettings,
    plan: RoundPlan,
    votes: RoundVotes,
    first_votes: RoundVotes | None = None,
    filter_report: ReportFilter = lambda district, pass_number, content: content,
) -> Passes:
    """Run both passes at every district that has a vote. `first_votes` replaces `votes` in the first."""
    rule, summaries, tallies = get_rule(settings), {}, {}

    def send_report(district: int, pass_number: int, content: bytes) -> bytes:
        if district in votes.forgeries:
            content = forge_report(votes.forgeries[district], settings, pass_number, content)
        return filter_report(district, pass_number, content)

    second = split_votes(plan, votes)
    first = second if first_votes is None else split_votes(plan, first_votes)
    for district, part in first.items():
        summaries[district] = send_report(district, 1, rule.summarize_district(plan.message, part))
        rule.validate_summary(plan, part.sensor_indexes, summaries[district])
    first_pass = rule.fit_probes(
        plan, summaries, {index: part.sensor_indexes for index, part in first.items()}
    )
    for district, part in second.items():
        tally = rule.tally_district(first_pass.shared_probes, first_pass.district_probes[district], part)
        tallies[district] = send_report(district, 2, tally)
        rule.validate_tally(first_pass, part.sensor_indexes, tallies[district])
    return Passes(first_pass, tallies, {index: part.sensor_indexes for index, part in second.items()})


def run_round(
    settings: TrainingSettings, state: LearningState, plan: RoundPlan, votes: RoundVotes
) -> tuple[LearningState, RoundDiagnostics]:
    passes = run_passes(settings, plan, votes)
    return complete_round(settings, state, *passes, split_statistics(votes, passes.voters))
