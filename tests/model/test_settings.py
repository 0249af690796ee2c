import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.settings import CALIBRATION_CLIP_COUNT, create_settings, select_enrollment_clips


def test_settings_hold_no_trusted_clip_that_sensors_do_not_receive():
    rng = np.random.default_rng(0)
    trusted = LabelledClips(rng.standard_normal((400, FEATURE_COUNT), np.float32), rng.random(400) < 0.5)
    shared = {row.tobytes() for row in select_enrollment_clips(trusted).features.astype("<f2")}
    calibration = np.frombuffer(create_settings(trusted, 0).calibration_features, "<f2")
    assert len(shared) < len(trusted)
    assert {row.tobytes() for row in calibration.reshape(CALIBRATION_CLIP_COUNT, -1)} <= shared
