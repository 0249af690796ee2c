import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.settings import (
    CALIBRATION_CLIP_COUNT,
    MAX_WIDTH,
    TINY_NETWORK,
    create_settings,
    select_enrollment_clips,
)
from maskvote.protocol.mask_codec import MAX_WEIGHT_COUNT


def create_clip_pair():
    return LabelledClips(np.zeros((2, 2, FEATURE_COUNT), np.float32), np.array([True, False]))


def test_settings_hold_no_trusted_clip_that_sensors_do_not_receive():
    rng = np.random.default_rng(0)
    trusted = LabelledClips(rng.standard_normal((400, FEATURE_COUNT), np.float32), rng.random(400) < 0.5)
    shared = {row.tobytes() for row in select_enrollment_clips(trusted).features.astype("<f2")}
    calibration = np.frombuffer(create_settings(trusted, 0).calibration_features, "<f2")
    assert len(shared) < len(trusted)
    assert {row.tobytes() for row in calibration.reshape(CALIBRATION_CLIP_COUNT, -1)} <= shared


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"mask_bits_per_weight": 2}, "mask_bits_per_weight is 2"),
        ({"width": 0}, "width is 0"),
        ({"width": MAX_WIDTH + 1}, "width is 65"),
        ({"voted_layers": (2, 0)}, "voted_layers"),
        ({"voted_layers": (6,)}, "voted_layers"),
        ({"min_vote_clip_count": 0}, "min_vote_clips is 0"),
    ],
)
def test_invalid_option_is_refused(options, message):
    with pytest.raises(InputError, match=message):
        create_settings(create_clip_pair(), 0, **options)


def test_widest_network_fits_the_mask_codec():
    assert create_settings(create_clip_pair(), 0, width=MAX_WIDTH).weight_count <= MAX_WEIGHT_COUNT


def test_large_fleet_has_its_own_defaults_which_options_override():
    small, large = (create_settings(create_clip_pair(), 0, sensor_count=count) for count in (1000, 200_000))
    assert large.distillation_step_count > small.distillation_step_count
    assert not create_settings(
        create_clip_pair(), 0, sensor_count=200_000, **TINY_NETWORK
    ).distillation_step_count
