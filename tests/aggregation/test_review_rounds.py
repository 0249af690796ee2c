"""The teacher's life cycle, and the rule in review rounds."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.aggregation.rounds import restart_schedule, roll_back_state, update_teacher
from maskvote.cloud.state.review_state import start_review
from maskvote.model.mask import TOP_LEVEL, get_kept_shares
from maskvote.simulation.round_runner import split_votes
from maskvote.training.cohort import LEAK_STRATUM
from maskvote.training.optimizer import (
    RETRACTED_SHARE,
    apply_posterior,
    get_learning_rate,
    get_mean_risk,
    get_positions,
    summarize_optimizer,
)
from tests.aggregation.round_harness import SyntheticFleet


def create_fleet(round_count, review_round_count, rule_name="robust"):
    """A tenth of the sensors have labels."""
    fleet = SyntheticFleet([20] * 5, rule_name)
    fleet.strata[::10] = LEAK_STRATUM
    fleet.settings = replace(fleet.settings, round_count=round_count, review_round_count=review_round_count)
    fleet.state = update_teacher(fleet.settings, fleet.state)
    return fleet


def run_schedule(fleet):
    states = [fleet.state]
    while not fleet.state.is_finished:
        fleet.run_round(
            fleet.draw_expected_votes(), None if fleet.state.optimizer.teacher else fleet.strata > 0
        )
        states.append(fleet.state)
    return states


def test_teacher_of_the_labelled_rounds_stays_until_a_restart_or_a_rollback():
    fleet = create_fleet(5, 2)
    settings, states = fleet.settings, run_schedule(fleet)
    teacher = states[3].optimizer.teacher
    assert teacher.step == 3 and [state.optimizer.teacher for state in states] == [None] * 3 + [teacher] * 3
    rates = [get_learning_rate(settings, state.optimizer) for state in states]
    assert rates[0] > rates[1] > rates[2] < rates[3] > rates[4]
    assert get_mean_risk(states[-1].optimizer) == 1
    assert restart_schedule(settings, states[-1], states[-1].publication).optimizer.teacher is None
    summary = summarize_optimizer(states[1].optimizer)
    assert roll_back_state(settings, states[4], states[1].publication, summary).optimizer.teacher is None


def start_next_schedule(fleet):
    fleet.state = replace(fleet.state, optimizer=replace(fleet.state.optimizer, rate_share=3.0))
    last = run_schedule(fleet)[-1]
    fleet.state = restart_schedule(fleet.settings, last, last.publication)
    assert fleet.state.publication.levels != fleet.settings.initial_levels


@pytest.mark.parametrize("has_votes", [False, True])
@pytest.mark.parametrize("is_retrained", [False, True])
def test_first_review_round_retracts_toward_the_start_of_its_own_schedule(is_retrained, has_votes):
    fleet = create_fleet(3, 1)
    if is_retrained:
        start_next_schedule(fleet)
    start, _, teacher, _ = (state.optimizer for state in run_schedule(fleet))
    settings = replace(fleet.settings, learning_rate=0.0)
    reviewed = apply_posterior(
        settings, teacher, fleet.rng.random(settings.vote_bit_count) if has_votes else None
    )
    change = get_positions(teacher) - get_kept_shares(settings, start.levels)
    assert np.abs(change).max() > 0.02
    np.testing.assert_allclose(
        get_positions(reviewed) - get_kept_shares(settings, start.levels),
        (1 - RETRACTED_SHARE) * change,
        atol=0.002,
    )


@pytest.mark.parametrize("is_retrained", [False, True])
@pytest.mark.parametrize("ends_early", [False, True], ids=["planned", "stalled"])
def test_teacher_keeps_a_quarter_of_any_change_that_attackers_could_have_made(ends_early, is_retrained):
    """Attackers can end the labelled rounds at any time by not voting, which must not evade the bound."""
    fleet = create_fleet(3 + ends_early, 1)
    if is_retrained:
        start_next_schedule(fleet)
    settings, start = fleet.settings, fleet.state.publication
    fleet.run_round(fleet.draw_expected_votes(), fleet.strata > 0)
    positions = fleet.rng.random(settings.weight_count).astype("<f2").tobytes()
    fleet.state = replace(fleet.state, optimizer=replace(fleet.state.optimizer, positions=positions))
    fleet.run_round(fleet.draw_expected_votes(), fleet.strata > 0)
    state = start_review(settings, fleet.state) if ends_early else fleet.state
    teacher, start_shares = state.optimizer.teacher, get_kept_shares(settings, start.levels)
    change = get_positions(state.optimizer) - start_shares
    assert np.abs(change).max() > 0.9
    np.testing.assert_allclose(
        get_kept_shares(settings, teacher.levels) - start_shares, change / 4, atol=0.5 / TOP_LEVEL + 1e-3
    )
    assert teacher.threshold == pytest.approx(
        (3 * start.threshold + state.publication.threshold) / 4, abs=0.01
    )


def test_teacher_is_the_last_labelled_version_without_a_majority_risk():
    fleet = create_fleet(3, 1)
    state = run_schedule(fleet)[2]
    state = replace(state, optimizer=replace(state.optimizer, teacher=None, risk_sum=0.0))
    assert update_teacher(fleet.settings, state).optimizer.teacher == state.publication


def test_labels_that_arrive_during_early_review_rounds_drop_the_teacher():
    fleet = create_fleet(5, 5)
    assert fleet.state.optimizer.teacher == fleet.state.publication
    fleet.run_round(fleet.draw_expected_votes())
    assert (
        update_teacher(replace(fleet.settings, review_round_count=2), fleet.state).optimizer.teacher is None
    )


@pytest.mark.parametrize("rule_name", ["robust", "mean"])
def test_strata_have_no_effect_on_a_review_round_at_either_tier(rule_name):
    fleet, unlabelled = create_fleet(1, 1, rule_name), create_fleet(1, 1, rule_name)
    unlabelled.strata[:] = 0
    votes = fleet.encode_round(fleet.draw_expected_votes())
    passes = fleet.run_passes(votes)
    first = passes.first_pass
    for district, part in split_votes(first.plan, votes).items():
        stratified = dataclasses.replace(part, strata=fleet.strata[part.sensor_indexes])
        tally = fleet.rule.tally_district(first.shared_probes, first.district_probes[district], stratified)
        assert tally == passes.tallies[district]
    fleet.complete_round(passes)
    unlabelled.complete_round(unlabelled.run_passes(votes))
    assert fleet.state == unlabelled.state and np.any(fleet.strata)
