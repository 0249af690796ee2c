"""A fleet with synthetic expected votes, for testing aggregation apart from local training."""

from dataclasses import dataclass, field
from functools import cache

import numpy as np
from msgspec.structs import replace

from maskvote.aggregation import rounds
from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.robust import RobustRule
from maskvote.aggregation.round_state import initialize_state
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.simulation.round_runner import RoundVotes, run_passes
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.training.cohort import STRATUM_COUNT, build_cohort, get_cell_indexes
from maskvote.training.pretraining import create_pretrained_settings
from maskvote.training.vote import encode_votes


@cache
def load_trusted_clips():
    sizes = [4] * 6
    return generate_fleet_data(
        DEFAULT_FAMILY, 0, sizes, train_clips_per_sensor=2, test_clips_per_sensor=2, trusted_clip_count=96
    ).trusted


@cache
def load_settings():
    return create_pretrained_settings(
        load_trusted_clips(), 0, width=16, voted_layers=(), pretraining_step_count=200
    )


@cache
def load_initial_state():
    return initialize_state(load_settings(), load_trusted_clips())


def configure_rule(monkeypatch, **fields):
    monkeypatch.setitem(
        rounds.RULES, "robust", lambda settings, _: RobustRule(settings, RuleConfig(**fields))
    )


@dataclass
class SyntheticFleet:
    """Every sensor is invited. Honest ones vote for `signal` plus their own noise."""

    district_sizes: list[int]
    rule_name: str = "robust"
    round_number: int = 1
    rng: np.random.Generator = field(default_factory=lambda: np.random.default_rng(7))

    def __post_init__(self):
        self.settings, self.trusted = replace(load_settings(), rule=self.rule_name), load_trusted_clips()
        self.sensor_districts = np.repeat(np.arange(len(self.district_sizes)), self.district_sizes)
        self.sensor_count = len(self.sensor_districts)
        self.strata = np.zeros(self.sensor_count, np.uint8)
        self.state, self.rule = load_initial_state(), rounds.get_rule(self.settings)
        self.signal = 0.1 * self.draw_direction()

    def draw_direction(self):
        return np.sign(self.rng.standard_normal(self.settings.vote_bit_count))

    def draw_expected_votes(self):
        return self.signal + self.rng.uniform(-0.6, 0.6, (self.sensor_count, self.settings.vote_bit_count))

    def encode_round(self, expected, is_online=None, forgeries=None):
        indexes = np.arange(self.sensor_count) if is_online is None else np.flatnonzero(is_online)
        payloads = encode_votes(self.settings, self.round_number, indexes, expected[indexes])
        return RoundVotes(indexes, payloads, forgeries or {})

    def prepare_round(self):
        shares = np.ones((len(self.district_sizes), STRATUM_COUNT))
        cohort = build_cohort(0, shares, shares.astype(np.int64), self.settings.round_count, 1.0)
        cells = get_cell_indexes(self.sensor_districts, self.strata)
        return rounds.prepare_round(self.settings, self.state, self.trusted, self.round_number, cohort, cells)

    def run_passes(self, votes, first_votes=None, **options):
        return run_passes(self.settings, self.prepare_round(), votes, first_votes, **options)

    def complete_round(self, passes):
        self.state, diagnostics = rounds.complete_round(self.settings, self.state, *passes)
        self.round_number += 1
        return diagnostics

    def run_round(self, expected, is_online=None, forgeries=None):
        return self.complete_round(self.run_passes(self.encode_round(expected, is_online, forgeries)))

    def measure_push(self, passes, direction):
        """Return the aggregate's mean shift per bit along `direction`, away from the honest signal."""
        mean_vote = self.rule.combine_tallies(*passes).pseudo_counts.compute_mean_vote()
        return np.mean((mean_vote - self.signal) * direction)

    def get_sensor_trust(self):
        return self.rule.get_last_trust(self.state.rule_state, np.arange(self.sensor_count))

    def list_suspects(self):
        return self.rule.list_suspects(self.state.rule_state, self.sensor_districts)
