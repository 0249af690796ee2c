"""One round of both tiers as plain function calls, in the order in which the cluster makes them."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation import rounds
from maskvote.model.clips import LabelledClips
from maskvote.model.settings import TrainingSettings
from maskvote.simulation.attacks.lying_gateway import GatewayForgery, forge_summary, forge_tally


@dataclass(frozen=True)
class RoundVotes:
    """`sensor_indexes` int[n] ascending, `payloads` uint8[n, vote_size_bytes], and forgeries by district."""

    round_number: int
    sensor_indexes: NDArray[np.int64]
    payloads: NDArray[np.uint8]
    forgeries: Mapping[int, GatewayForgery] = field(default_factory=dict)


def run_round(
    settings: TrainingSettings,
    state: rounds.LearningState,
    trusted: LabelledClips,
    sensor_districts: NDArray[np.int64],
    votes: RoundVotes,
    plan: rounds.RoundPlan | None = None,
) -> tuple[rounds.LearningState, rounds.RoundDiagnostics]:
    """Run both passes at every district that has a vote, and complete the round."""
    plan = plan or rounds.prepare_round(settings, state, trusted, votes.round_number)
    public_plan = rounds.get_public_plan(plan)
    vote_districts = sensor_districts[votes.sensor_indexes]
    inputs, summaries, tallies, voters = {}, {}, {}, {}
    for district in np.unique(vote_districts).tolist():
        roster, rows = np.flatnonzero(sensor_districts == district), vote_districts == district
        indexes = voters[district] = votes.sensor_indexes[rows]
        history = rounds.get_district_history(state, roster)
        district_votes = rounds.DistrictVotes(
            votes.round_number, district, indexes, np.searchsorted(roster, indexes), votes.payloads[rows]
        )
        inputs[district] = history, district_votes
        summary = rounds.summarize_district(settings, public_plan, history, district_votes)
        if district in votes.forgeries:
            summary = forge_summary(votes.forgeries[district], settings, summary)
        rounds.validate_summary(settings, summary, len(indexes))
        summaries[district] = summary
    probes = rounds.build_probes(settings, state, plan, summaries, voters)
    public_probes = rounds.get_public_probes(probes)
    for district, (history, district_votes) in inputs.items():
        tally = rounds.filter_district(settings, public_plan, history, public_probes, district_votes)
        if district in votes.forgeries:
            tally = forge_tally(votes.forgeries[district], settings, tally)
        rounds.validate_tally(settings, tally, len(voters[district]))
        tallies[district] = tally
    return rounds.complete_round(settings, state, plan, probes, tallies, voters, sensor_districts, trusted)
