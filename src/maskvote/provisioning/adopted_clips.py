"""The roles of the trusted clips after `init --model`: no clip that trained the model becomes secret."""

from pathlib import Path

import numpy as np
from msgspec.structs import replace

from maskvote.cloud.state.trusted_clips import assign_roles
from maskvote.errors import InputError
from maskvote.model.calibration_clips import (
    are_training_clips_listed,
    compute_stored_fingerprints,
    count_calibration_clips,
)
from maskvote.model.clip_copies import (
    FINGERPRINT_TOLERANCE,
    Fingerprints,
    compute_fingerprints,
    compute_shared_fingerprints,
    decode_fingerprints,
    mark_known,
)
from maskvote.model.clips import LabelledClips
from maskvote.model.held_out import encode_tags, mark_held_out
from maskvote.model.model_file import Model
from maskvote.model.scaling import fit_scaling
from maskvote.model.settings import TrainingSettings, encode_calibration_features
from maskvote.recordings.manifests import load_trusted_clips_with_copies

# Of the fingerprint of the clips' mean. A clip among 400 that differs by 0.04 in one band exceeds it.
MEAN_TOLERANCE = 1e-4


def assign_adopted_roles(
    model: Model, trusted: LabelledClips, manifest_path: Path
) -> tuple[LabelledClips, Fingerprints]:
    """Return (`trusted` with roles, the fingerprints of the training clips that `trusted` lacks)."""
    trained = _list_training_fingerprints(model, trusted, manifest_path)
    fingerprints = compute_fingerprints(trusted)
    was_trained = mark_known(fingerprints, trained)
    try:
        is_shared = assign_roles(trusted.labels, was_trained, np.zeros_like(was_trained))
    except InputError as error:
        raise InputError(
            f"{manifest_path}: --model was trained on {was_trained.sum()} clips: {error}"
        ) from error
    return LabelledClips(trusted.features, trusted.labels, is_shared), trained[
        ~mark_known(trained, fingerprints)
    ]


def tag_unidentified_clips(model: Model, trusted: LabelledClips, retired: Fingerprints) -> Model:
    """Return `model` with no clip of `trusted` held out, if its training clips are unknown.

    `trusted` and `retired` are the results of assign_adopted_roles.
    """
    settings = model.settings
    if are_training_clips_listed(settings, np.concatenate([retired, compute_shared_fingerprints(trusted)])):
        return model
    tags = settings.pretrained_clip_tags + encode_tags(trusted.select_rows(mark_held_out(settings, trusted)))
    return replace(model, settings=replace(settings, pretrained_clip_tags=tags))


def _list_training_fingerprints(model: Model, trusted: LabelledClips, manifest_path: Path) -> Fingerprints:
    """A file of 0.1.0 or 0.2.0 lists none, but its calibration clips identify its original manifest."""
    settings = model.settings
    listed = decode_fingerprints(model.training_fingerprints, "training_fingerprints")
    if are_training_clips_listed(settings, listed):
        return listed
    overlap_count = count_calibration_clips(settings, trusted)
    if not overlap_count:
        return listed
    original = load_trusted_clips_with_copies(manifest_path, settings.seed, settings.scaling.feature_version)
    if not _are_original_clips(settings, original):
        raise InputError(
            f"{manifest_path}: --model was trained on at least {overlap_count} of these clips, and its "
            "file does not list which others, so none can be secret; download the model again from its "
            "upgraded cluster, repeat its `simulate`, give the unchanged manifest of the first `init` that "
            "trained it, or give only new clips"
        )
    return np.concatenate([listed, compute_shared_fingerprints(original)])


def _are_original_clips(settings: TrainingSettings, clips: LabelledClips) -> bool:
    """Return whether `clips` give the calibration clips and the mean features of `settings`."""
    for stored, computed, dtype, tolerance in (
        (settings.calibration_features, encode_calibration_features(clips), "<f2", 2 * FINGERPRINT_TOLERANCE),
        (settings.scaling.offsets, fit_scaling(clips.features).offsets, "<f4", MEAN_TOLERANCE),
    ):
        expected, actual = (compute_stored_fingerprints(data, dtype) for data in (stored, computed))
        if expected.shape != actual.shape or np.abs(expected - actual).max() > tolerance:
            return False
    return True
