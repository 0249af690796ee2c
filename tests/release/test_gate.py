import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.model.model_file import Model, predict_clips
from maskvote.release.advice import describe_missing_clips
from maskvote.release.gate import (
    BEST_NAME,
    DEPLOYED_NAME,
    FULL_EVIDENCE,
    INITIAL_NAME,
    Evidence,
    ReleaseState,
    apply_gate,
    count_missing_clips,
    measure_loss_increase,
    measure_memorized_share,
    split_trusted_clips,
    validate_trusted_labels,
)
from tests.aggregation.fleet_harness import load_fleet, load_genesis

LABELS = np.arange(200) < 100


def create_predictions(recall, specificity):
    """Return margins of 1 and -1."""
    return 2.0 * np.append(np.arange(100) < recall, np.arange(100) >= specificity) - 1


def judge_candidate(margins, references, evidence=FULL_EVIDENCE, labels=LABELS):
    return apply_gate(ReleaseState(), Publication(b"", 0, 0.0), labels, margins, references, evidence)[0]


def explain_candidate(predictions, references):
    """Return why the candidate is not deployed without an operator."""
    return "".join(judge_candidate(predictions, references))


def list_notes(accuracies):
    """Return the gate's note for each of consecutive releases; a publication's step holds its accuracy."""
    state, deployed, notes = ReleaseState(), None, []
    for accuracy in accuracies:
        candidate, earlier = Publication(b"", accuracy, 0.0), {DEPLOYED_NAME: deployed, BEST_NAME: state.best}
        references = {
            name: create_predictions(item.step, item.step) for name, item in earlier.items() if item
        }
        (note, _), state = apply_gate(
            state, candidate, LABELS, create_predictions(accuracy, accuracy), references
        )
        deployed = deployed if note else candidate
        notes.append(note)
    return notes


def test_regression_is_withheld_with_a_reason_and_recovery_is_released():
    assert list_notes([88, 80, 87]) == [
        "",
        f"trusted accuracy fell to 80.0% from 88.0% of {DEPLOYED_NAME}",
        "",
    ]


def test_small_regressions_do_not_add_up():
    *passed, withheld = list_notes([86, 90, 88, 86, 84])
    assert not any(passed)
    assert f"84.0% from 90.0% of {BEST_NAME}" in withheld


def test_hidden_leaks_are_withheld_even_at_equal_accuracy():
    assert "recall" in explain_candidate(
        create_predictions(73, 99), {DEPLOYED_NAME: create_predictions(86, 86)}
    )


def test_mask_that_never_reports_a_leak_is_not_released():
    assert "50.0% is below the minimum" in explain_candidate(create_predictions(0, 100), {})


def test_one_error_among_few_leak_clips_is_no_regression():
    labels = np.arange(2000) < 10
    margins = (labels & (np.arange(2000) > 0)) - 0.5
    assert not judge_candidate(margins, {DEPLOYED_NAME: labels - 0.5}, labels=labels).note


def draw_margin_pairs(separation):
    """Yield (a candidate's margins, version 0's). Version 0 has a separation of 1.25, which gives 89%."""
    for common, own, initial in np.random.default_rng(0).normal(size=(200, 3, len(LABELS))):
        signs = np.where(LABELS, 1, -1)
        yield 2.5 * (separation * signs + common + 0.25 * own), 2.5 * (1.25 * signs + common + 0.25 * initial)


def measure_withheld_share(separation, name):
    pairs = draw_margin_pairs(separation)
    return np.mean([bool(explain_candidate(candidate, {name: initial})) for candidate, initial in pairs])


def test_loss_of_four_points_to_version_0_is_detected_more_often_than_by_accuracy():
    assert measure_withheld_share(1.05, INITIAL_NAME) > 0.8
    assert measure_withheld_share(1.05, BEST_NAME) < 0.5


def test_candidate_that_is_as_good_as_version_0_passes_at_the_stated_level():
    assert measure_withheld_share(1.25, INITIAL_NAME) < 0.1
    assert measure_withheld_share(1.4, INITIAL_NAME) == 0


@pytest.mark.parametrize("factor", [0.4, 1, 4])
def test_confidence_alone_is_no_regression(factor):
    for _, initial in draw_margin_pairs(1.25):
        assert not explain_candidate(factor * initial, {INITIAL_NAME: initial})


def test_candidate_below_version_0_replaces_only_a_deployed_release_that_is_worse():
    (candidate, initial), (worse, _) = next(draw_margin_pairs(1.05)), next(draw_margin_pairs(0.8))
    assert not explain_candidate(candidate, {INITIAL_NAME: initial, DEPLOYED_NAME: worse})
    better = next(draw_margin_pairs(1.1))[0]
    assert INITIAL_NAME in explain_candidate(candidate, {INITIAL_NAME: initial, DEPLOYED_NAME: better})


def test_swapped_labels_are_refused_but_missed_leaks_are_accepted():
    (settings, _, publication), clips = load_genesis(), load_fleet().trusted
    validate_trusted_labels(settings, publication, clips)
    quiet = clips.features[~clips.labels]
    validate_trusted_labels(settings, publication, LabelledClips(quiet, np.arange(len(quiet)) % 2 == 0))
    with pytest.raises(InputError, match="swapped"):
        validate_trusted_labels(settings, publication, LabelledClips(clips.features, ~clips.labels))


def test_gate_clips_are_held_out_except_the_only_clip_of_a_class():
    clips = LabelledClips(
        np.arange(5, dtype=np.float32)[:, None], np.array([False, True, False, False, False])
    )
    training, gate = split_trusted_clips(clips)
    assert (training.features.ravel().tolist(), gate.features.ravel().tolist()) == ([0, 1, 3], [1, 2, 4])


@pytest.mark.parametrize("leak_count", [1, 2, 3])
@pytest.mark.parametrize("is_found", [True, False], ids=["found leaks", "missed leaks"])
def test_swapped_batch_with_few_leaks_is_refused(leak_count, is_found):
    (settings, _, publication), clips = load_genesis(), load_fleet().test
    is_leak = predict_clips(Model(settings, publication, 0), clips.features)[1]
    leak_rows = np.flatnonzero(clips.labels & (is_leak == is_found))[:leak_count]
    batch = clips.select_rows(np.append(leak_rows, np.flatnonzero(~clips.labels)[:150]))
    validate_trusted_labels(settings, publication, batch)
    with pytest.raises(InputError, match="swapped"):
        validate_trusted_labels(settings, publication, LabelledClips(batch.features, ~batch.labels))


def test_many_missed_leaks_are_accepted_if_the_other_label_is_confirmed():
    (settings, _, publication), clips = load_genesis(), load_fleet().test
    quiet = clips.features[~clips.labels][:170]
    validate_trusted_labels(settings, publication, LabelledClips(quiet, np.arange(170) < 150))


def measure_verdict_shares(separation, rows, evidence):
    """Return the shares of candidates that are (withheld, held for approval) on the clips `rows`."""
    verdicts = [
        judge_candidate(candidate[rows], {INITIAL_NAME: initial[rows]}, evidence, LABELS[rows])
        for candidate, initial in draw_margin_pairs(separation)
    ]
    return np.mean(np.array(verdicts) != "", axis=0)


@pytest.mark.parametrize("leak_count", [3, 5, 9])
def test_few_secret_leaks_do_not_waive_the_comparison_with_version_0(leak_count):
    rows = slice(100 - leak_count, None)
    assert measure_verdict_shares(0.75, rows, Evidence()).sum() > 0.75  # 12 points worse
    assert measure_verdict_shares(1.5, rows, Evidence()).sum() < 0.03  # 4 points better


@pytest.mark.parametrize("leak_count", [1, 3, 9, 30])
@pytest.mark.parametrize("separation", [0.75, 1.05, 1.5])
def test_nothing_deploys_without_approval_with_few_voters_and_few_clips(separation, leak_count):
    shares = measure_verdict_shares(separation, slice(100 - leak_count, None), Evidence(0, True, (0, 60)))
    assert shares.sum() == pytest.approx(1)
    assert separation < 1.5 or shares[0] < 0.1  # 4 points better


def test_training_clips_of_version_0_sharpen_the_verdict_but_withhold_no_clear_gain():
    def measure_share(separation, training_increase):
        return measure_verdict_shares(
            separation, slice(70, 130), Evidence(0, True, (0, 0), training_increase)
        )[0]

    assert measure_share(1.15, 0.2) > 0.85 > 0.15 > measure_share(1.15, 0.0)
    assert measure_share(1.5, 1.0) < 0.01


@pytest.mark.parametrize(("training_increase", "is_withheld"), [(0.02, False), (0.1, True)])
def test_rise_on_the_held_out_clips_withholds_only_if_the_training_clips_confirm_it(
    training_increase, is_withheld
):
    candidate, initial = next(draw_margin_pairs(1.0))
    assert 0.09 < measure_loss_increase(LABELS, candidate, initial) < 0.14
    verdict = judge_candidate(
        candidate, {INITIAL_NAME: initial}, Evidence(0, True, (0, 0), training_increase)
    )
    assert (bool(verdict.note), verdict.approval_reason) == (is_withheld, "")


def test_enough_clips_decide_without_an_operator_although_few_sensors_voted():
    rows, evidence = slice(70, 130), Evidence(has_few_voters=True)
    assert measure_verdict_shares(1.0, rows, evidence)[0] > 0.9  # 5 points worse
    assert measure_verdict_shares(1.42, rows, evidence).sum() < 0.01  # 3 points better


@pytest.mark.parametrize(
    ("counts", "expected"),
    [((20, 30), "add 90 leak and 100 no_leak"), ((900, 19), "add 101 leak"), ((120, 120), "")],
)
def test_advice_counts_the_missing_clips_of_each_label(counts, expected):
    clips = LabelledClips(np.zeros((sum(counts), 1), np.float32), np.repeat([False, True], counts))
    assert describe_missing_clips(count_missing_clips(clips)).partition(" clips")[0] == expected


def test_clips_of_few_recordings_count_as_memorized_and_distinct_clips_do_not():
    settings, clips, rng = load_genesis()[0], load_fleet().trusted, np.random.default_rng(0)
    rows = np.concatenate([np.flatnonzero(clips.labels == label)[::20] for label in (True, False)]).repeat(20)
    noise = rng.normal(0, 0.2, clips.features[rows].shape).astype(np.float32)
    assert (
        measure_memorized_share(settings, LabelledClips(clips.features[rows] + noise, clips.labels[rows]))
        > 0.8
    )
    assert measure_memorized_share(settings, clips) == 0


@pytest.mark.parametrize("name", [INITIAL_NAME, DEPLOYED_NAME])
def test_training_score_of_a_reference_withholds_only_a_broken_release(name):
    def explain_separation(separation, evidence):
        (candidate, _), (memorized, _) = next(draw_margin_pairs(separation)), next(draw_margin_pairs(2.5))
        return judge_candidate(candidate, {name: memorized}, evidence).note

    assert explain_separation(1.25, Evidence())
    assert not explain_separation(1.25, Evidence(memorized_share=0.6))
    assert explain_separation(0.6, Evidence(memorized_share=0.6))


def test_loss_of_five_points_is_not_deployed_although_version_0_has_memorized_the_secret_clips():
    """Version 0 has 89% on other clips, and the candidate 84%."""
    for (candidate, _), (memorized, _) in zip(draw_margin_pairs(1.0), draw_margin_pairs(1.75), strict=True):
        assert any(judge_candidate(candidate, {INITIAL_NAME: memorized}, Evidence(memorized_share=0.8)))


def test_better_release_is_not_withheld_with_few_voters_and_few_secret_clips():
    """The candidate is 3 points better than version 0."""
    assert measure_verdict_shares(1.42, slice(85, 115), Evidence(0, True, (90, 90)))[0] < 0.01


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it awaits approval instead")
def test_loss_of_five_points_is_withheld_although_version_0_has_memorized_the_secret_clips():
    (candidate, _), (memorized, _) = next(draw_margin_pairs(1.0)), next(draw_margin_pairs(1.75))
    assert judge_candidate(candidate, {INITIAL_NAME: memorized}, Evidence(memorized_share=0.8)).note


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it awaits approval instead")
def test_better_release_passes_with_few_voters_and_few_secret_clips():
    assert measure_verdict_shares(1.42, slice(85, 115), Evidence(0, True, (90, 90))).sum() < 0.01
