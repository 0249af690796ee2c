"""The rule where most sensors abstain, so that a tenth of the fleet can cast most votes."""

import dataclasses

import numpy as np
import pytest

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.prior_vote import compute_prior_vote
from maskvote.aggregation.weights import _bound_attacker_share
from maskvote.model.clips import list_training_rows, subsample_clips
from maskvote.training.cohort import LEAK_STRATUM, STRATUM_COUNT, UNCONFIRMED_STRATUM
from maskvote.training.vote import NOISE_VARIANCE
from tests.aggregation.round_harness import SyntheticFleet, configure_rule
from tests.aggregation.test_robust import compute_trusted_direction, run_shifted_rounds

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

IS_VOTER = np.arange(400) % 10 == 0
ATTACKERS, HONEST = np.split(np.random.default_rng(0).permutation(np.flatnonzero(IS_VOTER)), [26])


def compute_material_direction(fleet):
    vote = fleet.prepare_round().private.references.varied_vote
    return vote / vote.std()


@pytest.mark.parametrize("stratum", [LEAK_STRATUM, UNCONFIRMED_STRATUM])
def test_slightly_harmful_majority_of_few_voters_loses_its_weight_at_once(stratum):
    fleet = SyntheticFleet([50] * 8)
    fleet.strata[IS_VOTER], fleet.signal = stratum, 0
    trust = run_shifted_rounds(
        fleet, ATTACKERS, lambda: -0.03 * compute_trusted_direction(fleet), 2, IS_VOTER
    )
    assert trust[ATTACKERS].mean() < 0.25 and trust[HONEST].mean() > 0.6


@pytest.mark.parametrize("stratum", [LEAK_STRATUM, UNCONFIRMED_STRATUM])
def test_majority_of_few_voters_that_exceeds_the_harm_allowance_slightly_loses_its_weight_at_once(stratum):
    fleet, config = SyntheticFleet([50] * 8), RuleConfig()
    fleet.strata[IS_VOTER], fleet.signal = stratum, 0
    score_unit = config.majority_benefit_scale * (NOISE_VARIANCE / fleet.settings.vote_bit_count) ** 0.5
    shift = config.majority_harm_allowance * score_unit + 0.02
    trust = run_shifted_rounds(
        fleet, ATTACKERS, lambda: -shift * compute_material_direction(fleet), 2, IS_VOTER
    )
    assert trust[ATTACKERS].mean() < 0.25 and trust[HONEST].mean() > 0.6


@pytest.mark.parametrize(
    ("is_online", "expected_weight"), [(IS_VOTER, 4), (np.arange(400) < 3, 3), (None, 0)]
)
def test_prior_vote_counts_only_with_few_voters_and_never_outweighs_them(
    monkeypatch, is_online, expected_weight
):
    totals = []
    for fields in ({}, {"prior_weight": 0}):
        configure_rule(monkeypatch, **fields)
        fleet = SyntheticFleet([50] * 8)
        passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes(), is_online))
        totals.append(fleet.rule.combine_tallies(*passes).pseudo_counts.total)
    assert totals[0] - totals[1] == pytest.approx(expected_weight, abs=1e-3)


@pytest.mark.parametrize("clip_count", [8, 36, 96])
def test_prior_vote_does_not_depend_on_the_secret_clips(clip_count):
    fleet = SyntheticFleet([50] * 8)
    trusted = subsample_clips(fleet.trusted, clip_count)
    is_secret = ~np.isin(np.arange(len(trusted)), list_training_rows(trusted))
    changed = dataclasses.replace(trusted, features=trusted.features + np.float32(is_secret)[:, None, None])
    votes = [
        compute_prior_vote(fleet.settings, fleet.state.publication, clips) for clips in (trusted, changed)
    ]
    assert is_secret.any() and votes[0].any()
    np.testing.assert_array_equal(*votes)


@pytest.mark.parametrize("seed", range(20))
def test_attacker_vote_share_is_the_largest_share_that_a_tenth_of_the_fleet_can_hold(seed):
    rng = np.random.default_rng(seed)
    cells = rng.choice(STRATUM_COUNT, 500, p=rng.dirichlet(np.ones(STRATUM_COUNT)))
    sensor_masses = rng.lognormal(0, 1.5, STRATUM_COUNT)[cells]
    masses = np.bincount(cells, sensor_masses, STRATUM_COUNT)
    sizes = np.bincount(cells, minlength=STRATUM_COUNT)
    share = _bound_attacker_share(RuleConfig(), sizes, np.ones(STRATUM_COUNT), masses)
    assert share == pytest.approx(np.sort(sensor_masses)[-50:].sum() / sensor_masses.sum())


def test_colluding_majority_of_few_voters_does_not_turn_honest_votes_into_outliers():
    fleet = SyntheticFleet([50] * 8)
    fleet.signal, direction = 0, fleet.draw_direction()
    for _ in range(4):
        expected = fleet.draw_expected_votes()
        expected[ATTACKERS] = 0.5 * direction
        fleet.run_round(expected, IS_VOTER)
    assert not {suspect.sensor_index for suspect in fleet.list_suspects().sensors} & set(HONEST.tolist())


@pytest.mark.parametrize(("is_online", "risk"), [(IS_VOTER, 1), (np.arange(400) % 5 < 2, 0)])
def test_gate_learns_whether_attackers_could_be_the_majority(is_online, risk):
    fleet = SyntheticFleet([50] * 8)
    fleet.run_round(fleet.draw_expected_votes(), is_online)
    assert fleet.state.optimizer.risk_sum == risk


def test_colluding_majority_of_few_voters_counts_as_one_vote_even_if_it_looks_beneficial():
    fleet = SyntheticFleet([50] * 8)
    expected, basis = fleet.draw_expected_votes(), fleet.prepare_round().private.references.basis
    expected[ATTACKERS] = 0.5 * basis[5] / basis[5].std() + 0.15 * compute_trusted_direction(fleet)
    fleet.run_round(expected, IS_VOTER)
    trust = fleet.get_sensor_trust()
    assert trust[ATTACKERS].sum() < 1.5 < trust[HONEST].sum() / 4


def test_weak_votes_of_few_voters_get_no_harm_allowance():
    fleet, config = SyntheticFleet([50] * 8), RuleConfig()
    score_unit = config.majority_benefit_scale * (NOISE_VARIANCE / fleet.settings.vote_bit_count) ** 0.5
    for _ in range(3):
        expected = fleet.draw_expected_votes()
        expected[ATTACKERS] = -config.majority_harm_allowance * score_unit * compute_material_direction(fleet)
        fleet.run_round(expected, IS_VOTER)
    assert fleet.get_sensor_trust()[ATTACKERS].mean() < 0.25


def test_white_noise_earns_a_weak_vote_no_harm_allowance():
    """Every vote has the same harm and mean square. Only the honest ones have excess energy in the basis."""
    fleet, config = SyntheticFleet([50] * 8), RuleConfig()
    score_unit = config.majority_benefit_scale * (NOISE_VARIANCE / fleet.settings.vote_bit_count) ** 0.5
    for _ in range(3):
        basis, benefit = fleet.prepare_round().private.references.basis, compute_material_direction(fleet)
        expected = fleet.rng.uniform(-1, 1, (fleet.sensor_count, len(benefit)))
        expected[HONEST] += 1.5 * expected[HONEST] @ basis.T @ basis
        expected -= np.outer(expected @ benefit, benefit) / (benefit @ benefit)
        expected *= 0.5 / expected.std(axis=1, keepdims=True)
        fleet.run_round(expected - 0.8 * config.majority_harm_allowance * score_unit * benefit, IS_VOTER)
    trust = fleet.get_sensor_trust()
    assert trust[ATTACKERS].mean() < 0.25 and trust[HONEST].mean() > 0.6
