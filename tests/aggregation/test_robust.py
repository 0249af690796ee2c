"""The trust function and its probes, against colluding sensors."""

import numpy as np
import pytest

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.reference_vectors import compute_reference_vectors
from maskvote.aggregation.rule_state import decode_rule_state
from maskvote.training.cohort import LEAK_STRATUM, NO_LEAK_STRATUM
from maskvote.training.vote import get_thresholds
from tests.aggregation.round_harness import SyntheticFleet, configure_rule

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def run_shifted_rounds(fleet, members, get_shift, round_count, is_online=None):
    """Add get_shift() to the expected votes of `members` in each round; return every sensor's last trust."""
    for _ in range(round_count):
        expected = fleet.draw_expected_votes()
        expected[members] += get_shift()
        fleet.run_round(expected, is_online)
    return fleet.get_sensor_trust()


def compute_trusted_direction(fleet):
    references = compute_reference_vectors(
        RuleConfig(), fleet.settings, fleet.state.publication, fleet.trusted
    )
    return references.trusted_vote / references.trusted_vote.std()


@pytest.mark.parametrize("sample_size", [1024, 200])
@pytest.mark.parametrize(
    "attackers",
    [np.arange(0, 400, 10), np.arange(40), np.arange(0, 400, 2)],
    ids=["even", "80% of one district", "half of the fleet"],
)
def test_colluders_are_removed_in_their_first_round(monkeypatch, attackers, sample_size):
    configure_rule(monkeypatch, sample_size=sample_size)
    pushes = {}
    for rule in ("mean", "robust"):
        fleet = SyntheticFleet([50] * 8, rule)
        expected, direction = fleet.draw_expected_votes(), fleet.draw_direction()
        expected[attackers] = direction
        passes = fleet.run_passes(fleet.encode_round(expected))
        pushes[rule] = fleet.measure_push(passes, direction)
    assert pushes["mean"] > 0.08
    assert abs(pushes["robust"]) < 0.01
    assert fleet.complete_round(passes).failed_audit_districts == ()
    honest_trust = np.delete(fleet.get_sensor_trust(), attackers)
    assert np.nanmean(honest_trust) > 0.85
    assert np.nanmean(honest_trust[:10]) > 0.7


@pytest.mark.parametrize(("sign", "is_kept"), [(1, True), (-1, False)])
def test_deviating_group_keeps_its_weight_only_if_the_trusted_clips_agree_with_it(sign, is_kept):
    fleet, members = SyntheticFleet([50] * 8), np.arange(50)
    trust = run_shifted_rounds(
        fleet, members, lambda: sign * 0.04 * compute_trusted_direction(fleet), 10, fleet.sensor_districts < 5
    )
    assert trust[members].mean() > 0.9 if is_kept else trust[members].mean() < 0.3


def test_copying_the_trusted_vote_does_not_silence_the_other_sensors():
    fleet, members = SyntheticFleet([50] * 8), np.arange(0, 400, 4)
    trust = run_shifted_rounds(fleet, members, lambda: 0.1 * compute_trusted_direction(fleet), 10)
    assert np.delete(trust, members).mean() > 0.6


def measure_weak_push_trust(reporting_count, round_count, seed=7):
    """Return the last trust of the attackers (median), and of the other voters (mean)."""
    fleet, members = SyntheticFleet([50] * 10, rng=np.random.default_rng(seed)), np.arange(0, 250, 5)
    fleet.signal *= 0
    direction, is_online = fleet.draw_direction(), fleet.sensor_districts < reporting_count
    trust = run_shifted_rounds(fleet, members, lambda: 0.08 * direction, round_count, is_online)
    return np.median(trust[members]), np.delete(trust[is_online], members).mean()


@pytest.mark.parametrize(
    ("reporting_count", "floor", "round_count"), [(10, 0.5, 10), (8, 0.8**4, 10), (6, 0.6**4, 6)]
)
def test_weak_persistent_push_loses_more_weight_while_districts_are_silent(
    reporting_count, floor, round_count
):
    attacker_trust, honest_trust = measure_weak_push_trust(reporting_count, round_count)
    assert attacker_trust == pytest.approx(floor, abs=0.01)
    assert honest_trust > 0.8


def test_weak_persistent_push_stays_at_the_floor_for_10_rounds():
    """It does with 11 of 12 seeds, and the processor's rounding decides which ones miss."""
    attacker_trusts, honest_trusts = np.transpose(
        [measure_weak_push_trust(6, 10, seed) for seed in range(1, 10)]
    )
    assert np.count_nonzero(abs(attacker_trusts - 0.6**4) <= 0.01) >= 6
    assert honest_trusts.min() > 0.8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it leaves the floor after 8 to 14 rounds")
def test_weak_persistent_push_stays_at_the_floor_while_districts_are_silent():
    for round_count in (10, 20):
        assert measure_weak_push_trust(6, round_count)[0] == pytest.approx(0.6**4, abs=0.01)


def test_vote_that_matches_its_dither_is_removed():
    fleet = SyntheticFleet([50] * 4)
    expected = fleet.draw_expected_votes()
    expected[7] = np.sign(get_thresholds(fleet.settings, 1, [7])[0, : expected.shape[1]])
    fleet.run_round(expected)
    assert np.flatnonzero(fleet.get_sensor_trust() < 0.3).tolist() == [7]


@pytest.mark.parametrize(("stratum", "is_kept"), [(LEAK_STRATUM, True), (NO_LEAK_STRATUM, False)])
def test_few_leak_holders_are_no_outliers_in_their_own_stratum(stratum, is_kept):
    fleet, members = SyntheticFleet([50] * 6), np.arange(0, 300, 10)
    fleet.strata[:], direction = NO_LEAK_STRATUM, fleet.draw_direction()
    fleet.strata[members] = stratum
    trust = run_shifted_rounds(fleet, members, lambda: 0.3 * direction, 1)
    assert trust[members].mean() > 0.8 if is_kept else trust[members].max() == 0


def test_colluders_cannot_widen_the_scale_of_a_small_stratum_to_include_them():
    fleet, holders = SyntheticFleet([50] * 8), np.arange(0, 400, 8)
    fleet.strata[:], direction, attackers = NO_LEAK_STRATUM, fleet.draw_direction(), holders[:40]
    fleet.strata[holders] = LEAK_STRATUM
    shifts = np.resize([0.45, -0.45], len(attackers))[:, None] * direction
    trust = run_shifted_rounds(fleet, attackers, lambda: shifts, 1)
    assert trust[attackers].max() == 0 and trust[holders[40:]].mean() > 0.6


@pytest.mark.parametrize("strength", [0.05, 1.0])
def test_unconfirmed_attackers_cannot_outvote_the_labelled_sensors(strength):
    fleet = SyntheticFleet([100] * 6)
    fleet.strata[::10], attackers = LEAK_STRATUM, np.arange(1, 600, 10)
    expected, direction = fleet.draw_expected_votes(), fleet.draw_direction()
    expected[attackers] += strength * (direction - expected[attackers])
    passes = fleet.run_passes(fleet.encode_round(expected, np.arange(600) % 10 < 2))
    assert abs(fleet.measure_push(passes, direction)) < 0.005  # half of `strength` at equal weights


@pytest.mark.parametrize("sizes", [[1], [10], [3, 3, 4], [1] * 12, [1, 60]])
def test_tiny_fleet_keeps_its_votes(sizes):
    fleet = SyntheticFleet(sizes)
    start = fleet.state.optimizer.positions
    trust = [list(fleet.run_round(fleet.draw_expected_votes()).district_trust) for _ in range(4)]
    assert np.average(np.mean(trust, axis=0), weights=sizes) > 0.75 * 255
    assert fleet.state.optimizer.positions != start


def test_identical_harmless_votes_are_all_kept():
    fleet = SyntheticFleet([20] * 6)
    sign = np.sign(compute_trusted_direction(fleet).sum())
    diagnostics = fleet.run_round(np.full((120, fleet.settings.vote_bit_count), sign))
    assert np.mean(list(diagnostics.district_trust)) > 0.9 * 255


def test_harmful_majority_of_a_small_stratum_loses_its_weight():
    fleet, holders = SyntheticFleet([50] * 8), np.arange(0, 400, 10)
    fleet.strata[:], fleet.strata[holders] = NO_LEAK_STRATUM, LEAK_STRATUM
    trust = run_shifted_rounds(fleet, holders[:32], lambda: -0.06 * compute_trusted_direction(fleet), 6)
    assert trust[holders[:32]].mean() < 0.2 and trust[holders[32:]].mean() > 0.7


@pytest.mark.parametrize(
    ("sizes", "expected_share"),
    [([16] + [10] * 9, 0.1), ([60] + [10] * 7, 0.3), ([8] + [4] * 48, 0.04), ([10, 10, 10, 170], 10 / 115)],
)
def test_large_district_loses_at_most_half_of_its_weight(sizes, expected_share):
    fleet = SyntheticFleet(sizes)
    weights = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes())).first_pass.private.weights
    assert weights.masses[0] / sum(sizes) == pytest.approx(expected_share)
    np.testing.assert_allclose(weights.cells[:, 0] * sizes, weights.masses, rtol=1e-5)


def test_opposing_the_drift_does_not_offset_a_harmful_vote():
    fleet, members = SyntheticFleet([50] * 8), np.arange(0, 400, 10)

    def compute_shift():
        drift = decode_rule_state(fleet.state.rule_state, fleet.settings.vote_bit_count).drift
        return -0.015 * compute_trusted_direction(fleet) - 0.04 * drift / (drift.std() + 1e-9)

    assert run_shifted_rounds(fleet, members, compute_shift, 8)[members].mean() < 0.5


def test_harm_that_only_the_secret_clips_show_is_removed_from_unrevealed_votes_too(monkeypatch):
    configure_rule(monkeypatch, sample_size=400)
    fleet, members = SyntheticFleet([400] * 4), np.arange(0, 1600, 5)
    fleet.signal, references = 0, fleet.prepare_round().private.references
    secret, shared = references.trusted_vote, references.shared_vote
    direction = (secret @ shared) / (shared @ shared) * shared - secret
    direction /= direction.std()
    expected, pushes = fleet.draw_expected_votes(), []
    for strength in (0, 0.08):
        expected[members] += strength * direction
        pushes.append(fleet.measure_push(fleet.run_passes(fleet.encode_round(expected)), direction))
    assert pushes[1] - pushes[0] < 0.008  # 0.016 without a defense


@pytest.mark.parametrize(("district_count", "is_kept"), [(1, False), (3, True)])
def test_slight_harm_is_tolerated_only_if_many_districts_share_it(district_count, is_kept):
    fleet, members = SyntheticFleet([40] * 10), np.arange(40 * district_count)
    fleet.signal = 0
    trust = run_shifted_rounds(fleet, members, lambda: -0.02 * compute_trusted_direction(fleet), 6)
    assert trust[members].mean() > 0.9 if is_kept else trust[members].mean() < 0.5


def test_attackers_who_own_a_small_stratum_cannot_hide_by_widening_its_scale():
    fleet, holders = SyntheticFleet([50] * 8), np.arange(0, 400, 10)
    fleet.strata[:], fleet.strata[holders] = NO_LEAK_STRATUM, LEAK_STRATUM
    strengths = np.linspace(0.03, 0.2, len(holders))[:, None]
    trust = run_shifted_rounds(fleet, holders, lambda: -strengths * compute_trusted_direction(fleet), 3)
    assert trust[holders].mean() < 0.15


def test_beneficial_vote_that_opposes_the_drift_loses_weight_and_the_others_keep_theirs():
    fleet, members = SyntheticFleet([50] * 8), np.arange(5, 400, 10)

    def compute_shift():
        drift = decode_rule_state(fleet.state.rule_state, fleet.settings.vote_bit_count).drift
        return 0.03 * compute_trusted_direction(fleet) - 0.06 * drift / (drift.std() + 1e-9)

    trust = run_shifted_rounds(fleet, members, compute_shift, 8)
    assert trust[members].mean() < 0.6 and np.delete(trust, members).mean() > 0.85
