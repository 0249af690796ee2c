"""The model file, and prediction with it."""

from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.file_format import FileFormat
from maskvote.model.features import FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.mask import LEVEL_COUNT, Publication, get_kept_shares
from maskvote.model.network import compute_scores
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, INPUT_COUNT, PATCH_SIZE
from maskvote.model.settings import TrainingSettings


class Model(msgspec.Struct, frozen=True):
    settings: TrainingSettings
    publication: Publication
    version: int


MODEL_FORMAT = FileFormat("model file", b"MASKVOTE", 1, Model, 16 * 2**20)
MAX_MAGNITUDE = 1e6  # of a stored number; an overflow to NaN would label every clip no_leak


def predict_clips(
    model: Model, features: NDArray[np.float32]
) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
    """Return (scores float32[n], is_leak bool[n]) of the binary mask."""
    scores = compute_scores(
        model.settings, get_kept_shares(model.settings, model.publication.levels), features
    )
    return scores, scores > model.publication.threshold


def save_model(path: Path | str, model: Model) -> None:
    Path(path).write_bytes(MODEL_FORMAT.encode_body(model))


def _validate_model(model: Model) -> None:
    """Raise ValueError unless the model's sizes fit this release's features and its numbers are bounded."""
    settings, scaling, levels = model.settings, model.settings.scaling, model.publication.levels
    if not settings.channel_counts or min(*settings.channel_counts, settings.hidden_count) < 1:
        raise ValueError(f"channel_counts is {settings.channel_counts}, hidden_count {settings.hidden_count}")
    if scaling.band_count not in range(BANDS_PER_COARSE_BAND, FINE_BAND_COUNT + 1, BANDS_PER_COARSE_BAND):
        raise ValueError(f"band_count is {scaling.band_count}, expected at most {FINE_BAND_COUNT}")
    for name, data, expected_size in (
        ("levels", levels, settings.weight_count),
        ("offsets", scaling.offsets, 4 * FEATURE_COUNT),
        ("projection", scaling.projection, 4 * PATCH_SIZE * INPUT_COUNT),
    ):
        if len(data) != expected_size:
            raise ValueError(f"{name} has {len(data)} bytes, expected {expected_size}")
    if max(levels) >= LEVEL_COUNT:
        raise ValueError(f"levels has the value {max(levels)}, expected less than {LEVEL_COUNT}")
    values = np.frombuffer(scaling.offsets + scaling.projection, "<f4")
    for name, magnitude in (("scaling", np.abs(values).max()), ("threshold", model.publication.threshold)):
        if not abs(magnitude) < MAX_MAGNITUDE:
            raise ValueError(f"{name} has a magnitude of {magnitude}, expected less than {MAX_MAGNITUDE:g}")


def load_model(path: Path | str) -> Model:
    """Read a file written by save_model; raise InputError if it is missing or damaged."""
    model = MODEL_FORMAT.load_body(Path(path))
    try:
        _validate_model(model)
    except ValueError as error:
        raise MODEL_FORMAT.create_damage_error(path, error) from error
    return model
