import numpy as np
import pytest

from maskvote.model.features import DENSITY_FLOOR, FINE_BAND_COUNT
from maskvote.model.mask import get_kept_shares
from maskvote.release.detector import Detector, fit_detector
from maskvote.release.materials import draw_teacher_batches
from maskvote.training.augmentation import get_offsets, get_temporal_statistics, vary_materials
from tests.aggregation.fleet_harness import load_fleet, load_genesis


def test_resonance_moves_to_all_frequencies_together_with_its_temporal_statistics():
    scaling = load_genesis()[0].scaling
    features = np.tile(get_offsets(scaling), (2000, 1))
    features[:, 48:52] += 30
    get_temporal_statistics(scaling, features)[:, 0, 12] += 5
    changes = vary_materials(scaling, features, np.random.default_rng(0)) - get_offsets(scaling)
    has_resonance = changes[:, 2 : scaling.band_count : 4] > 10
    assert has_resonance.any(axis=0).all()
    assert np.array_equal(has_resonance, get_temporal_statistics(scaling, changes)[:, 0] > 2)


def test_clip_with_a_lower_sample_rate_stays_unchanged():
    features = load_fleet().trusted.features[:2, 0].copy()
    features[0, 40:FINE_BAND_COUNT] = np.log(DENSITY_FLOOR)
    varied = vary_materials(load_genesis()[0].scaling, features, np.random.default_rng(0))
    assert (varied == features).all(axis=1).tolist() == [True, False]


@pytest.mark.parametrize(
    "min_gain",
    [0.15, pytest.param(0.2, marks=pytest.mark.xfail(strict=True, reason="README.md#known-issues"))],
)
def test_clips_on_which_the_teacher_differs_from_version_0_are_drawn_more_often(min_gain):
    settings, trusted = load_genesis()[0], load_fleet().trusted
    teacher = fit_detector(settings, get_kept_shares(settings, settings.initial_levels), trusted)

    def measure_alarm_share(initial):
        batches = draw_teacher_batches(teacher, initial, trusted, 30, np.random.default_rng(0))
        return np.mean([teacher.compute_margins(batch.features) > 0 for batch in batches])

    never_alarming = Detector(teacher.network, 100.0)
    assert measure_alarm_share(never_alarming) > measure_alarm_share(teacher) + min_gain
