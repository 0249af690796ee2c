"""An AggregationRule around a function that sees all of a round's votes at once."""

import pickle
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from maskvote.aggregation.mean import MeanRule
from maskvote.aggregation.pseudo_counts import PseudoCounts, count_votes
from maskvote.aggregation.quantization import dequantize_vector
from maskvote.aggregation.rule import RoundContext, RoundPlan, RoundResult
from maskvote.aggregation.tally import decode_tally
from maskvote.aggregation.weights import concatenate_voters
from maskvote.model.settings import TrainingSettings
from maskvote.training.cohort import STRATUM_COUNT
from maskvote.training.vote import decode_votes


@dataclass
class CentralRound:
    """The function lowers `trust` [n], or returns a mean vote [V]. It keeps its own state in `memory`."""

    settings: TrainingSettings
    context: RoundContext
    memory: dict
    sensor_indexes: np.ndarray
    districts: np.ndarray
    votes: np.ndarray
    weights: np.ndarray
    trust: np.ndarray


def _load_memory(rule_state: bytes) -> dict:
    return pickle.loads(rule_state) if rule_state else {"mean_state": b"", "trust": {}}


def get_central_drift(settings: TrainingSettings, rule_state: bytes) -> np.ndarray:
    return _load_memory(rule_state).get("drift", np.zeros(settings.vote_bit_count, np.float32))


@dataclass(frozen=True)
class CentralRule(MeanRule):
    """Without `has_audit`, each district's votes are shifted to the mean that its gateway reports."""

    function: Callable[[CentralRound], np.ndarray | None]
    has_audit: bool

    def prepare_round(self, context):
        memory = _load_memory(context.rule_state)
        return RoundPlan(replace(context, rule_state=memory["mean_state"]), private=context.rule_state)

    def summarize_district(self, plan_message, votes):
        return votes.payloads.tobytes()

    def validate_summary(self, plan, voters, summary):
        assert len(summary) == len(voters) * self.settings.vote_size_bytes

    def fit_probes(self, plan, summaries, voters):
        return replace(super().fit_probes(plan, summaries, voters), private=summaries)

    def combine_tallies(self, first_pass, tallies, voters):
        context, indexes = first_pass.plan.context, concatenate_voters(voters)
        payloads = np.frombuffer(b"".join(first_pass.private[index] for index in sorted(voters)), np.uint8)
        votes = decode_votes(self.settings, context.round_number, indexes, payloads.reshape(len(indexes), -1))
        cells = context.sensor_cells[indexes]
        weights = np.frombuffer(b"".join(first_pass.district_probes), "<f4")[cells]
        districts, memory = cells // STRATUM_COUNT, _load_memory(first_pass.plan.private)
        for district in () if self.has_audit else tallies:
            rows = districts == district
            reported = dequantize_vector(decode_tally(tallies[district]).mean_vote)
            votes[rows] += reported - count_votes(votes[rows], weights[rows]).compute_mean_vote()
        central = CentralRound(
            self.settings, context, memory, indexes, districts, votes, weights, np.ones_like(weights)
        )
        mean_vote = self.function(central)
        counts = count_votes(votes, central.weights * central.trust)
        if mean_vote is not None:
            counts = PseudoCounts(np.asarray(counts.total * mean_vote, np.float32), counts.total)
        result = super().combine_tallies(first_pass, tallies, voters)
        memory |= {
            "mean_state": result.rule_state,
            "trust": dict(zip(indexes.tolist(), central.trust.tolist(), strict=True)),
        }
        return RoundResult(counts, pickle.dumps(memory), result.district_trust)

    def get_last_trust(self, rule_state, sensor_indexes):
        trust = _load_memory(rule_state)["trust"]
        return np.array([trust.get(index, np.nan) for index in sensor_indexes.tolist()], np.float32)
