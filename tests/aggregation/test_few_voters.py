"""The rule where most sensors abstain, so that a tenth of the fleet can cast most votes."""

import numpy as np
import pytest

from maskvote.training.cohort import LEAK_STRATUM, UNCONFIRMED_STRATUM
from tests.aggregation.round_harness import SyntheticFleet
from tests.aggregation.test_robust import compute_trusted_direction, run_shifted_rounds

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

IS_VOTER = np.arange(400) % 10 == 0
ATTACKERS, HONEST = np.split(np.random.default_rng(0).permutation(np.flatnonzero(IS_VOTER)), [26])


@pytest.mark.parametrize("stratum", [LEAK_STRATUM, UNCONFIRMED_STRATUM])
def test_slightly_harmful_majority_of_few_voters_loses_its_weight_at_once(stratum):
    fleet = SyntheticFleet([50] * 8)
    fleet.strata[IS_VOTER], fleet.signal = stratum, 0
    trust = run_shifted_rounds(
        fleet, ATTACKERS, lambda: -0.03 * compute_trusted_direction(fleet), 2, IS_VOTER
    )
    assert trust[ATTACKERS].mean() < 0.25 and trust[HONEST].mean() > 0.6


def test_colluding_majority_of_few_voters_does_not_turn_honest_votes_into_outliers():
    fleet = SyntheticFleet([50] * 8)
    fleet.signal, direction = 0, fleet.draw_direction()
    for _ in range(4):
        expected = fleet.draw_expected_votes()
        expected[ATTACKERS] = 0.5 * direction
        fleet.run_round(expected, IS_VOTER)
    assert not {suspect.sensor_index for suspect in fleet.list_suspects().sensors} & set(HONEST.tolist())


@pytest.mark.parametrize(("is_online", "risk"), [(IS_VOTER, 1), (np.arange(400) % 5 < 2, 0)])
def test_distrust_shortens_the_step_only_if_attackers_could_be_the_majority(is_online, risk):
    fleet = SyntheticFleet([50] * 8)
    expected = fleet.draw_expected_votes()
    expected[ATTACKERS] -= 0.2 * compute_trusted_direction(fleet)
    passes = fleet.run_passes(fleet.encode_round(expected, is_online))
    step_share = fleet.rule.combine_tallies(*passes).step_share
    assert step_share < 0.7 if risk else step_share == 1
    fleet.complete_round(passes)
    assert fleet.state.optimizer.risk_sum == risk


def test_colluding_majority_of_few_voters_counts_as_one_vote_even_if_it_looks_beneficial():
    fleet = SyntheticFleet([50] * 8)
    expected, basis = fleet.draw_expected_votes(), fleet.prepare_round().private.references.basis
    expected[ATTACKERS] = 0.5 * basis[5] / basis[5].std() + 0.15 * compute_trusted_direction(fleet)
    fleet.run_round(expected, IS_VOTER)
    trust = fleet.get_sensor_trust()
    assert trust[ATTACKERS].sum() < 1.5 < trust[HONEST].sum() / 4
