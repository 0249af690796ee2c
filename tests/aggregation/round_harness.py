"""A fleet with synthetic expected votes, for testing aggregation apart from local training."""

from dataclasses import dataclass, field
from functools import cache

import numpy as np

from maskvote.aggregation import rounds
from maskvote.aggregation.history import decode_history
from maskvote.model.settings import create_settings
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.simulation.round_runner import RoundVotes, run_round
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.training.vote import encode_votes


@cache
def load_trusted_clips():
    sizes = [4] * 6
    return generate_fleet_data(
        DEFAULT_FAMILY, 0, sizes, train_clips_per_sensor=2, test_clips_per_sensor=2, trusted_clip_count=96
    ).trusted


@cache
def load_settings(rule="robust"):
    return create_settings(load_trusted_clips(), 0, rule=rule, mask_bits_per_weight=3)


@cache
def load_initial_state():
    return rounds.initialize_state(load_settings(), load_trusted_clips(), 0, 0)


@dataclass
class Passes:
    """Everything that one round's two passes produced, for a test to alter before complete_round."""

    plan: rounds.RoundPlan
    probes: rounds.Probes
    summaries: dict
    tallies: dict
    voters: dict


@dataclass
class SyntheticFleet:
    """Honest sensors vote for `signal` plus their own noise."""

    district_sizes: list[int]
    rule: str = "robust"
    round_number: int = 1
    rng: np.random.Generator = field(default_factory=lambda: np.random.default_rng(7))

    def __post_init__(self):
        self.settings, self.trusted = load_settings(self.rule), load_trusted_clips()
        self.sensor_districts = np.repeat(np.arange(len(self.district_sizes)), self.district_sizes)
        self.sensor_count = len(self.sensor_districts)
        self.state = rounds.resize_state(load_initial_state(), self.sensor_count, len(self.district_sizes))
        self.signal = 0.1 * self.draw_direction()

    def draw_direction(self):
        return np.sign(self.rng.standard_normal(self.settings.weight_count))

    def draw_expected_votes(self):
        return self.signal + self.rng.uniform(-0.6, 0.6, (self.sensor_count, self.settings.weight_count))

    def encode_round(self, expected, is_online=None, forgeries=None):
        indexes = np.arange(self.sensor_count) if is_online is None else np.flatnonzero(is_online)
        payloads = encode_votes(self.settings, self.round_number, indexes, expected[indexes])
        return RoundVotes(self.round_number, indexes, payloads, forgeries or {})

    def run_round(self, expected, is_online=None, forgeries=None):
        votes = self.encode_round(expected, is_online, forgeries)
        self.state, diagnostics = run_round(
            self.settings, self.state, self.trusted, self.sensor_districts, votes
        )
        self.round_number += 1
        return diagnostics

    def run_passes(self, votes, second_votes=None):
        """`second_votes` replaces `votes` in the second pass."""
        plan = rounds.prepare_round(self.settings, self.state, self.trusted, self.round_number)
        inputs = self._split_votes(votes)
        summaries = {d: rounds.summarize_district(self.settings, plan, *inputs[d]) for d in inputs}
        probes = rounds.build_probes(self.settings, self.state, plan, summaries, self._list_voters(inputs))
        inputs = self._split_votes(second_votes or votes)
        tallies = {
            district: rounds.filter_district(self.settings, plan, history, probes, district_votes)
            for district, (history, district_votes) in inputs.items()
        }
        return Passes(plan, probes, summaries, tallies, self._list_voters(inputs))

    def complete_round(self, passes):
        arguments = (passes.plan, passes.probes, passes.tallies, passes.voters, self.sensor_districts)
        return rounds.complete_round(self.settings, self.state, *arguments, self.trusted)

    def get_sensor_trust(self):
        return decode_history(self.state.sensor_history)["last_trust"] / 255

    def _split_votes(self, votes):
        inputs = {}
        for district in range(len(self.district_sizes)):
            roster = np.flatnonzero(self.sensor_districts == district)
            rows = np.isin(votes.sensor_indexes, roster)
            indexes = votes.sensor_indexes[rows]
            inputs[district] = (
                rounds.get_district_history(self.state, roster),
                rounds.DistrictVotes(
                    votes.round_number,
                    district,
                    indexes,
                    np.searchsorted(roster, indexes),
                    votes.payloads[rows],
                ),
            )
        return inputs

    def _list_voters(self, inputs):
        return {district: votes.sensor_indexes for district, (_, votes) in inputs.items()}
