import numpy as np
import pytest

from maskvote.model.clip_copies import FINGERPRINT_TOLERANCE
from maskvote.model.clips import LabelledClips, concatenate_clips, list_training_rows
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.held_out import mark_held_out, select_held_out_clips
from maskvote.model.mask import Publication
from maskvote.model.settings import create_settings
from maskvote.release.gate import measure_accuracy
from maskvote.training.pretraining import compute_initial_levels, create_pretrained_settings


def create_clips(leak_count, no_leak_count, seed=0):
    labels = np.arange(leak_count + no_leak_count) < leak_count
    return LabelledClips(
        np.random.default_rng(seed).standard_normal((len(labels), 2, FEATURE_COUNT), np.float32), labels
    )


def pretrain_settings(trusted):
    return create_pretrained_settings(trusted, 1, width=3, pretraining_step_count=60)


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ((1, 1), None),
        ((30, 30), None),
        ((30, 600), None),
        ((80, 80), 40),
        ((200, 200), 100),
        ((900, 900), 700),
    ],
)
def test_accuracy_is_reported_only_with_enough_held_out_clips_of_each_label(counts, expected):
    trusted = create_clips(*counts)
    settings = pretrain_settings(trusted)
    held_out = select_held_out_clips(settings, trusted)
    assert (held_out and len(held_out)) == expected
    assert not mark_held_out(settings, trusted)[list_training_rows(trusted)].any()
    accuracy = measure_accuracy(settings, Publication(settings.initial_levels, 0, 0.0), trusted)
    assert (accuracy is None) == (expected is None)


def test_version_0_depends_on_the_other_secret_clips_and_on_no_held_out_clip():
    trusted = create_clips(100, 100)
    settings = pretrain_settings(trusted)
    is_held_out, is_secret = mark_held_out(settings, trusted), np.arange(200) % 2 == 1

    def train_with_replaced_clips(flags):
        features = np.where(flags[:, None, None], -trusted.features, trusted.features)
        features[..., :40] = trusted.features[..., :40]  # The fingerprints stay.
        return compute_initial_levels(settings, LabelledClips(features, trusted.labels))

    expected = compute_initial_levels(settings, trusted)
    assert train_with_replaced_clips(is_held_out) == expected
    assert train_with_replaced_clips(is_secret & ~is_held_out) != expected


def test_added_clips_are_held_out_and_copies_of_training_clips_are_not():
    first, rng = create_clips(30, 30), np.random.default_rng(1)
    errors = rng.uniform(-0.4, 0.4, first.features.shape) * FINGERPRINT_TOLERANCE
    copies = LabelledClips(np.float32(first.features + 3 + errors), first.labels)
    is_held_out = mark_held_out(
        pretrain_settings(first), concatenate_clips([copies, create_clips(40, 40, 2)])
    )
    assert (is_held_out[:60].sum(), is_held_out[60:].sum()) == (0, 40)


def test_settings_of_an_earlier_release_hold_out_every_secret_clip():
    trusted = create_clips(10, 10)
    assert len(select_held_out_clips(create_settings(trusted, 1), trusted)) == 10
