import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.release.gate import (
    Metrics,
    ReleaseState,
    apply_gate,
    decide_release,
    split_trusted_clips,
)
from tests.aggregation.round_harness import load_trusted_clips


def decide_sequence(accuracies):
    state, decisions = ReleaseState(), []
    for accuracy in accuracies:
        decisions.append(decide_release(state, Metrics(accuracy, 85.0), 200))
        state = decisions[-1].state
    return decisions


def test_regression_is_withheld_with_a_reason_and_recovery_is_released():
    decisions = decide_sequence([88.0, 80.0, 87.5])
    assert [decision.is_released for decision in decisions] == [True, False, True]
    assert "80.0% from 88.0%" in decisions[1].note


def test_small_regressions_do_not_add_up():
    decisions = decide_sequence([90.0, 88.0, 86.0, 84.0, 82.0])
    assert [decision.is_released for decision in decisions] == [True, True, True, False, False]


def test_one_lucky_version_does_not_block_its_successors():
    assert all(decision.is_released for decision in decide_sequence([86.0, 86.0, 93.0, 86.0, 85.0]))


def test_hidden_leaks_are_withheld_even_at_equal_accuracy():
    state = decide_sequence([88.0])[0].state
    assert "recall" in decide_release(state, Metrics(88.0, 70.0), 200).note


def test_mask_that_never_reports_a_leak_is_not_released():
    labels = load_trusted_clips().labels
    decision = apply_gate(ReleaseState(), labels, np.zeros_like(labels), np.zeros_like(labels))
    assert (decision.accuracy, decision.is_released) == (50.0, False)


def test_gate_clips_are_held_out_except_the_only_clip_of_a_class():
    clips = LabelledClips(
        np.arange(5, dtype=np.float32)[:, None], np.array([False, True, False, False, False])
    )
    training, gate = split_trusted_clips(clips)
    assert (training.features.ravel().tolist(), gate.features.ravel().tolist()) == ([0, 1, 3], [1, 2, 4])
