"""The weighted mean without any defense: the control for attack tests."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.pseudo_counts import count_votes
from maskvote.aggregation.quantization import dequantize_vector
from maskvote.aggregation.rule import DistrictVotes, FirstPass, RoundContext, RoundPlan, RoundResult, Voters
from maskvote.aggregation.rule_state import RuleState, decode_rule_state, encode_rule_state
from maskvote.aggregation.suspects import Suspects
from maskvote.aggregation.tally import build_tally, decode_tally, validate_tally
from maskvote.aggregation.weights import VoteWeights, compute_vote_weights, count_invited_votes
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
from maskvote.training.cohort import Indexes

_MERGES_STRATA = b"\1"


@dataclass(frozen=True)
class MeanRule:
    """An AggregationRule that keeps the weights of the robust rule, and trusts every vote and gateway."""

    settings: TrainingSettings
    config: RuleConfig

    def prepare_round(self, context: RoundContext) -> RoundPlan:
        return RoundPlan(context)

    def summarize_district(self, plan_message: bytes, votes: DistrictVotes) -> bytes:
        return b""

    def validate_summary(self, plan: RoundPlan, voters: Indexes, summary: bytes) -> None:
        if summary:
            raise ValueError(f"the summary has {len(summary)} bytes, expected 0")

    def fit_probes(self, plan: RoundPlan, summaries: Mapping[int, bytes], voters: Voters) -> FirstPass:
        weights = self._compute_weights(plan.context, voters)[1]
        shared_probes = _MERGES_STRATA if plan.context.merges_strata else b""
        return FirstPass(plan, shared_probes, [row.tobytes() for row in weights.cells.astype("<f4")])

    def tally_district(self, shared_probes: bytes, district_probes: bytes, votes: DistrictVotes) -> bytes:
        weights = np.frombuffer(district_probes, "<f4")
        votes = votes.merge_strata() if shared_probes == _MERGES_STRATA else votes
        return build_tally(self.settings, votes, weights, lambda _, rows: np.ones(len(rows), np.float32))

    def validate_tally(self, first_pass: FirstPass, voters: Indexes, tally: bytes) -> None:
        validate_tally(self.settings, tally, len(voters), 0)

    def combine_tallies(
        self, first_pass: FirstPass, tallies: Mapping[int, bytes], voters: Voters
    ) -> RoundResult:
        state, weights = self._compute_weights(first_pass.plan.context, voters)
        rows = np.zeros((len(weights.masses), self.settings.vote_bit_count), np.float32)
        for district, tally in tallies.items():
            rows[district] = dequantize_vector(decode_tally(tally).mean_vote)
        rule_state = encode_rule_state(replace(state, districts=weights.districts))
        return RoundResult(count_votes(rows, weights.masses), rule_state, np.ones_like(weights.masses))

    def list_suspects(
        self, rule_state: bytes, sensor_districts: Indexes, sensor_limit: int | None = None
    ) -> Suspects:
        return Suspects([], [], 0, [])

    def get_last_trust(self, rule_state: bytes, sensor_indexes: Indexes) -> Floats:
        return np.ones(len(sensor_indexes), np.float32)

    def _compute_weights(self, context: RoundContext, voters: Voters) -> tuple[RuleState, VoteWeights]:
        invited = count_invited_votes(context)
        state = decode_rule_state(context.rule_state, self.settings.vote_bit_count, len(invited))
        return state, compute_vote_weights(self.config, context, invited, state.districts, voters)
