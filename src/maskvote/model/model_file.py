"""The model file, and prediction with it."""

from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.atomic_files import write_file
from maskvote.errors import InputError
from maskvote.file_format import FileFormat, Migration
from maskvote.model.clip_copies import decode_fingerprints
from maskvote.model.features import FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.held_out import TAG_SIZE
from maskvote.model.mask import LEVEL_COUNT, Publication, get_kept_shares
from maskvote.model.network import compute_scores
from maskvote.model.novelty import decode_novelty
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, INPUT_COUNT, PATCH_SIZE
from maskvote.model.settings import TrainingSettings
from maskvote.model.specification import (
    Specification,
    get_recorded_specification,
    get_specification,
    require_implemented,
)
from maskvote.model.views import get_feature_version


class Model(msgspec.Struct, frozen=True):
    settings: TrainingSettings
    publication: Publication
    version: int
    novelty: bytes = b""  # of a release; see novelty.py
    # Of every trusted clip that was ever shared; see clip_copies.py. Formats 1 and 2 have none.
    training_fingerprints: bytes = b""


class StoredModel(msgspec.Struct, frozen=True):
    specification: Specification
    model: Model


def _convert_format_1(model: Model) -> StoredModel:
    return StoredModel(get_recorded_specification(feature_version=1, rule_version=1), model)


MODEL_FORMAT: FileFormat[StoredModel] = FileFormat(
    "model file",
    b"MASKVOTE",
    3,
    StoredModel,
    128 * 2**20,
    {1: Migration(Model, _convert_format_1), 2: Migration(StoredModel, lambda stored: stored)},
)
MAX_MAGNITUDE = 1e6  # of a stored number; an overflow to NaN would label every clip no_leak


def predict_clips(
    model: Model, features: NDArray[np.float32]
) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
    """Return (scores float32[n], is_leak bool[n]) of the binary mask."""
    expected_version = model.settings.scaling.feature_version
    if features.ndim == 3 and (version := get_feature_version(features)) != expected_version:
        raise InputError(f"the clips have feature_version {version}, but the model has {expected_version}")
    scores = compute_scores(
        model.settings, get_kept_shares(model.settings, model.publication.levels), features
    )
    return scores, scores > model.publication.threshold


def save_model(path: Path | str, model: Model) -> None:
    write_file(Path(path), MODEL_FORMAT.encode_body(StoredModel(get_specification(model.settings), model)))


def _validate_model(model: Model) -> None:
    """Raise ValueError unless the model's sizes fit this release's features and its numbers are bounded."""
    settings, scaling, levels = model.settings, model.settings.scaling, model.publication.levels
    if not settings.channel_counts or min(*settings.channel_counts, settings.hidden_count) < 1:
        raise ValueError(f"channel_counts is {settings.channel_counts}, hidden_count {settings.hidden_count}")
    if scaling.band_count not in range(BANDS_PER_COARSE_BAND, FINE_BAND_COUNT + 1, BANDS_PER_COARSE_BAND):
        raise ValueError(f"band_count is {scaling.band_count}, expected at most {FINE_BAND_COUNT}")
    for name, data, expected_size in (
        ("levels", levels, settings.weight_count),
        ("initial_levels", settings.initial_levels or levels, settings.weight_count),
        ("offsets", scaling.offsets, 4 * FEATURE_COUNT),
        ("projection", scaling.projection, 4 * PATCH_SIZE * INPUT_COUNT),
    ):
        if len(data) != expected_size:
            raise ValueError(f"{name} has {len(data)} bytes, expected {expected_size}")
    if max(levels) >= LEVEL_COUNT:
        raise ValueError(f"levels has the value {max(levels)}, expected less than {LEVEL_COUNT}")
    if not settings.calibration_features or len(settings.calibration_features) % (2 * FEATURE_COUNT):
        raise ValueError(f"calibration_features has {len(settings.calibration_features)} bytes")
    if len(settings.pretrained_clip_tags) % (2 * TAG_SIZE):
        raise ValueError(f"pretrained_clip_tags has {len(settings.pretrained_clip_tags)} bytes")
    if not set(settings.voted_layers) <= set(range(len(settings.layer_shapes))):
        raise ValueError(f"voted_layers is {settings.voted_layers}, expected indexes of layers")
    if model.novelty:
        decode_novelty(model.novelty)
    fingerprints = decode_fingerprints(model.training_fingerprints, "training_fingerprints")
    for name, magnitude in (
        ("training_fingerprints", np.abs(fingerprints).max(initial=0)),
        ("scaling", np.abs(np.frombuffer(scaling.offsets + scaling.projection, "<f4")).max()),
        ("calibration_features", np.abs(np.frombuffer(settings.calibration_features, "<f2")).max()),
        ("pretrained_clip_tags", np.abs(np.frombuffer(settings.pretrained_clip_tags, "<f2")).max(initial=0)),
        ("threshold", model.publication.threshold),
    ):
        if not abs(float(magnitude)) < MAX_MAGNITUDE:
            raise ValueError(f"{name} has a magnitude of {magnitude}, expected less than {MAX_MAGNITUDE:g}")


def load_model(path: Path | str) -> Model:
    """Read a file written by save_model.

    Raise InputError if it is missing or damaged, or if this release would not reproduce its scores.
    """
    stored = MODEL_FORMAT.load_body(Path(path))
    try:
        require_implemented(stored.specification)
        get_specification(stored.model.settings)
        _validate_model(stored.model)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    except ValueError as error:
        raise MODEL_FORMAT.create_damage_error(path, error) from error
    return stored.model
