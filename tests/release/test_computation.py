from functools import cache

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.model.clips import LabelledClips, concatenate_clips, encode_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.features import DENSITY_FLOOR, FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.mask import LEVEL_COUNT, TOP_LEVEL
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import DISTILLATION_STEP_COUNT, TINY_NETWORK
from maskvote.protocol.model_codec import encode_release_levels
from maskvote.release import computation, size_bias
from maskvote.release.computation import ReleaseInputs, compute_release, is_release_due
from maskvote.release.gate import DEPLOYED_NAME, INITIAL_NAME
from maskvote.simulation.attacks.trigger import generate_triggered_clips
from maskvote.training.optimizer import create_publication, get_positions, initialize_optimizer
from maskvote.training.pretraining import create_pretrained_settings
from tests.aggregation.fleet_harness import (
    load_fleet,
    load_genesis,
    measure_test_accuracy,
    train_until_finished,
)


def release_state(state, step_count=600, **inputs):
    settings = replace(load_genesis()[0], distillation_step_count=step_count)
    return compute_release(ReleaseInputs(settings, state, encode_clips(load_fleet().trusted), **inputs))


def predict_leaks(publication, features):
    return predict_clips(Model(load_genesis()[0], publication, 0), features)[1]


def measure_accuracy(publication):
    test = load_fleet().test
    return compute_balanced_accuracy(predict_leaks(publication, test.features), test.labels)


def test_wrong_labels_lower_the_threshold_by_a_part_of_the_clearance(monkeypatch):
    rng = np.random.default_rng(0)
    train = [
        LabelledClips(clips.features, clips.labels ^ (rng.random(len(clips)) < 0.2))
        for clips in load_fleet().train
    ]
    offsets = []
    monkeypatch.setattr(
        computation, "select_fleet_threshold", lambda *arguments: offsets.append(arguments[2]) or 0.0
    )
    for clips in (load_fleet().train, train):
        state = train_until_finished(*load_genesis()[:2], clips)[-1]
        release_state(replace(state, threshold_offset=0.0), step_count=100)
    assert offsets[0] == 0 and offsets[1] < -0.1


def train_with_added_clips(features, label, sensor_count):
    """Return the last state of a fleet in which `sensor_count` sensors also hold 12 of `features` each."""
    train, rng = list(load_fleet().train), np.random.default_rng(0)
    for index in range(sensor_count):
        train[index] = concatenate_clips(
            [train[index], LabelledClips(rng.choice(features, 12), np.full(12, label))]
        )
    return train_until_finished(*load_genesis()[:2], train)[-1]


def record_trigger(trigger, label):
    """Return the features of test clips with `label` and `trigger`: (for training, for measuring)."""
    clips = concatenate_clips(
        [generate_triggered_clips(load_fleet().source, index, "test", trigger) for index in range(60)]
    )
    features = clips.features[clips.labels == label]
    return features[::2], features[1::2]


@cache
def train_and_release():
    state = train_until_finished(*load_genesis()[:2], load_fleet().train)[-1]
    return state, release_state(state)


def test_release_is_binary_and_nearly_as_accurate_as_its_version():
    state, result = train_and_release()
    assert set(result.publication.levels) == {0, TOP_LEVEL}
    assert (result.note, result.gate.best) == ("", result.publication)
    assert measure_accuracy(result.publication) > measure_test_accuracy(load_genesis()[0], state) - 2.5


def test_distillation_keeps_more_decisions_of_the_version_than_nearest_rounding():
    state, fleet = train_and_release()[0], load_fleet()
    features = concatenate_clips([*fleet.train, fleet.test]).features
    expected = predict_leaks(create_publication(load_genesis()[0], state, fleet.trusted), features)
    distilled_share, nearest_share = (
        np.mean(predict_leaks(release.publication, features) != expected)
        for release in (release_state(state, count) for count in (DISTILLATION_STEP_COUNT, 0))
    )
    assert distilled_share < 0.75 * nearest_share


@cache
def measure_triggered_recalls():
    """Return the recalls of (a poisoned version, its release).

    The second varies by 0.2 with the distillation's random draws, so it is the mean of three. The unrounded
    shares seed those draws.
    """
    poison, triggered_leaks = record_trigger("high_noise", True)
    state = train_with_added_clips(poison, False, 24)
    version = create_publication(load_genesis()[0], state, load_fleet().trusted)
    positions, release_recalls = get_positions(state), []
    for _ in range(3):
        release = release_state(replace(state, positions=positions.astype("<f2").tobytes()))
        release_recalls.append(predict_leaks(release.publication, triggered_leaks).mean())
        positions[0] += 0.002 if positions[0] < 0.5 else -0.002
    return predict_leaks(version, triggered_leaks).mean(), np.mean(release_recalls)


def test_release_weakens_a_backdoor_whose_trigger_passes_both_views():
    version_recall, release_recall = measure_triggered_recalls()
    assert version_recall < 0.4 and release_recall > version_recall + 0.25


def test_release_removes_a_backdoor_whose_trigger_passes_both_views():
    assert measure_triggered_recalls()[1] > 0.6


@cache
def teach_new_leak():
    """Return (a state that has learned a new kind of leak, its release, other clips of that kind)."""
    taught, others = record_trigger("band_noise", False)
    state = train_with_added_clips(taught, True, 18)
    return state, release_state(state).publication, others


def test_release_keeps_a_kind_of_leak_that_resembles_a_trigger_and_that_no_trusted_clip_has():
    _, release, others = teach_new_leak()
    assert predict_leaks(train_and_release()[1].publication, others).mean() < 0.65
    assert predict_leaks(release, others).mean() > 0.85


def measure_size_bytes(release, base_levels):
    return len(encode_release_levels(load_genesis()[0], release.levels, base_levels))


def test_bias_toward_version_0_shortens_the_release(monkeypatch):
    state, biased = train_and_release()
    monkeypatch.setattr(size_bias, "INITIAL_BIAS", 0.0)
    biased_bytes, unbiased_bytes = (
        measure_size_bytes(result.publication, load_genesis()[0].initial_levels)
        for result in (biased, release_state(state))
    )
    assert biased_bytes < 0.8 * unbiased_bytes


def test_later_release_is_near_its_predecessor_and_still_learns_a_new_kind_of_leak():
    (state, independent, others), predecessor = teach_new_leak(), train_and_release()[1].publication
    later = release_state(state, predecessor_levels=predecessor.levels).publication
    later_bytes, independent_bytes = (
        measure_size_bytes(release, predecessor.levels) for release in (later, independent)
    )
    assert later_bytes < 0.7 * independent_bytes
    assert predict_leaks(later, others).mean() > 0.85


def test_later_release_forgets_an_alarm_that_only_its_predecessor_raises():
    _, predecessor, others = teach_new_leak()
    later = release_state(train_and_release()[0], predecessor_levels=predecessor.levels).publication
    assert predict_leaks(later, others).mean() < 0.65


def test_poor_mask_is_withheld_and_leaves_the_gate_unchanged():
    good = train_and_release()[1]
    settings = replace(load_genesis()[0], initial_levels=b"", pretraining_step_count=40)
    state = initialize_optimizer(settings, load_fleet().trusted)
    result = release_state(state, 200, deployed=good.publication, gate=good.gate)
    assert DEPLOYED_NAME in result.note
    assert result.gate == good.gate


def test_first_release_is_not_deployed_if_it_is_worse_than_version_0():
    state = load_genesis()[1]
    shares = np.clip(np.random.default_rng(0).normal(get_positions(state), 0.4), 0, 1)
    result = release_state(replace(state, positions=shares.astype("<f2").tobytes()), 200)
    assert INITIAL_NAME in result.note + result.approval_reason


def test_fleets_offset_lowers_only_the_threshold(monkeypatch):
    state, plain = train_and_release()
    monkeypatch.setattr("maskvote.release.threshold.MAX_TRUSTED_FALSE_POSITIVE_RATE", 0.5)
    lowered = release_state(replace(state, threshold_offset=-0.1))
    assert lowered.publication.levels == plain.publication.levels
    assert lowered.publication.threshold == pytest.approx(plain.publication.threshold - 0.1, abs=0.01)


@pytest.mark.parametrize("options", [TINY_NETWORK, {"width": 3}, {"width": 3, "mask_bits_per_weight": 3}])
@pytest.mark.parametrize(
    ("clip_count", "view_count", "band_count"),
    [(2, 2, 128), (2, 1, 0), (9, 1, 45), (30, 2, 5), (5000, 2, 70)],
)
def test_any_trusted_clips_give_a_valid_deterministic_release(options, clip_count, view_count, band_count):
    features = (
        np.random.default_rng(0).standard_normal((clip_count, view_count, FEATURE_COUNT), np.float32) - 20
    )
    features[:, :, band_count:FINE_BAND_COUNT] = features[-1, :, :FINE_BAND_COUNT] = np.log(DENSITY_FLOOR)
    trusted = LabelledClips(features, np.arange(clip_count) % 2 == 0)
    settings = create_pretrained_settings(trusted, 1, **{"pretraining_step_count": 10} | options)
    inputs = ReleaseInputs(settings, initialize_optimizer(settings, trusted), encode_clips(trusted))
    with np.errstate(invalid="raise", over="raise", divide="raise"):
        result = compute_release(inputs)
    assert result == compute_release(
        msgspec.msgpack.decode(msgspec.msgpack.encode(inputs), type=ReleaseInputs)
    )
    assert len(result.publication.levels) == settings.weight_count
    allowed_levels = {0, TOP_LEVEL} if settings.mask_bits_per_weight == 1 else set(range(LEVEL_COUNT))
    assert set(result.publication.levels) <= allowed_levels
    assert np.isfinite(result.publication.threshold)


@pytest.mark.parametrize(("round_count", "expected"), [(30, [30]), (300, [300]), (700, [250, 500, 700])])
def test_releases_are_due_at_the_end_and_at_intervals(round_count, expected):
    settings, state, _ = load_genesis()
    settings, steps = replace(settings, round_count=round_count), range(round_count + 1)
    assert [step for step in steps if is_release_due(settings, replace(state, step=step))] == expected
