"""The stricter trust and the replacement votes of districts in which attackers cast many of the votes."""

from dataclasses import replace

import numpy as np
import pytest

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.contested_districts import Contest, assess_contest, count_replacement_votes
from maskvote.aggregation.rule_state import DISTRICT_DTYPE
from maskvote.training.local_training import compute_clip_votes
from tests.aggregation.round_harness import SyntheticFleet

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
CONFIG, VOTE_COUNT, REJECTED_COUNT, CONTESTED_COUNT = RuleConfig(), 100, 10, 12


@pytest.fixture(scope="module")
def fleet():
    return SyntheticFleet([25] * 4)


@pytest.fixture(scope="module")
def first_pass(fleet):
    return fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))[0]


def replace_assessment(fit, **fields):
    return replace(fit, assessment=replace(fit.assessment, **fields))


def create_records(**fields):
    records = np.zeros(VOTE_COUNT, DISTRICT_DTYPE)
    for name, value in ({"vote_count": 50, "distrust": 0.7} | fields).items():
        records[name] = value
    return records


@pytest.mark.parametrize(
    ("fields", "attacker_vote_share", "expected_degree"),
    [
        ({"benefit": -2}, 0.1, 1),
        ({"outlier_share": 0.5}, 0.1, 1),
        ({"benefit": -0.4, "drift": 3}, 0.1, 0),
        ({"benefit": -2, "distrust": 0.2}, 0.1, 0),
        ({"benefit": -2, "vote_count": 1}, 0.1, 0),
        ({"benefit": -2}, 0.6, 0),
    ],
    ids=["harm", "outliers", "unfamiliar pipes", "few attackers", "one vote", "majority risk"],
)
def test_district_is_contested_only_with_evidence_of_many_attackers(
    first_pass, fields, attacker_vote_share, expected_degree
):
    trust = np.linspace(0, 1, VOTE_COUNT, dtype=np.float32)
    fit = replace_assessment(first_pass.private.fit, trust=trust)
    fit = replace(fit, probes=replace(fit.probes, attacker_vote_share=attacker_vote_share))
    contest = assess_contest(CONFIG, fit, create_records(**fields))
    np.testing.assert_array_equal(contest.degrees, expected_degree)
    np.testing.assert_allclose(contest.fit.assessment.trust, trust**5 if expected_degree else trust, 1e-5)


def test_no_vote_gains_trust(first_pass):
    rng = np.random.default_rng(0)
    for _ in range(20):
        trust, distrusts, outlier_shares, harms = rng.random((4, VOTE_COUNT), np.float32)
        records = create_records(distrust=distrusts, outlier_share=outlier_shares, benefit=-3 * harms)
        contest = assess_contest(CONFIG, replace_assessment(first_pass.private.fit, trust=trust), records)
        assert (contest.fit.assessment.trust <= trust).all()


def count_replacement(fleet, first_pass, votes=None, benefit=1.0, trusted_weight=90.0, sample_share=1.0):
    """The first CONTESTED_COUNT votes are contested, and the first REJECTED_COUNT of them rejected."""
    rows, fit = np.arange(VOTE_COUNT), first_pass.private.fit
    fit = replace_assessment(
        fit, trust=np.float32(rows >= REJECTED_COUNT), benefits=np.full(VOTE_COUNT, benefit, np.float32)
    )
    if votes is not None:
        fit = replace(fit, sample=replace(fit.sample, matrix=replace(fit.sample.matrix, values=votes)))
    plan, degrees = replace(first_pass.plan, sample_share=sample_share), np.float32(rows < CONTESTED_COUNT)
    return count_replacement_votes(CONFIG, fleet.settings, plan, Contest(fit, degrees), trusted_weight)


@pytest.mark.parametrize(
    ("options", "expected_weight"),
    [
        ({}, 20),
        ({"sample_share": 0.1, "trusted_weight": 900}, 200),
        ({"trusted_weight": 10}, 4),
        ({"benefit": -0.1}, 0),
    ],
    ids=["removed weight", "sampled round", "upper limit", "uncovered material"],
)
def test_replacement_has_a_bounded_weight_and_strength(fleet, first_pass, options, expected_weight):
    counts = count_replacement(fleet, first_pass, **options)
    assert counts.total == pytest.approx(expected_weight, rel=1e-4)
    assert np.sqrt(np.mean(counts.compute_mean_vote() ** 2)) <= 1.0001 * fleet.settings.vote_rms


def test_trusted_votes_select_the_clips_and_rejected_votes_do_not(fleet, first_pass):
    leaks = fleet.trusted.features[fleet.trusted.labels]
    lowering_vote = compute_clip_votes(fleet.settings, fleet.state.publication, leaks[:4])[1].mean(axis=0)

    def compute_replacement(rows, sign):
        votes = first_pass.private.fit.sample.votes.copy()
        votes[rows] = sign * 10 * lowering_vote
        return count_replacement(fleet, first_pass, votes).compute_mean_vote()

    rejected, kept = slice(REJECTED_COUNT), slice(REJECTED_COUNT, CONTESTED_COUNT)
    np.testing.assert_array_equal(compute_replacement(rejected, 1), compute_replacement(rejected, -1))
    assert compute_replacement(kept, -1) @ lowering_vote < compute_replacement(kept, 1) @ lowering_vote
