"""Scores audio files, and explains the uncertain results."""

from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import numpy as np

from maskvote.model.assessment import Assessment, Cause, assess_clips, concatenate_assessments, get_cause_name
from maskvote.model.features import FINE_BAND_COUNT, get_band_edges
from maskvote.model.model_file import Model
from maskvote.recordings.audio import map_clip_batches
from maskvote.recordings.manifests import LABEL_NAMES, Manifest

_EXPLANATIONS = {
    Cause.INCOMPLETE: "part of the file is missing or undecodable, or most of it is silence or dropouts",
    Cause.SATURATED: "the samples are clipped; check the recorder's gain",
    Cause.BANDWIDTH: "their highest band is weak, as with a sample rate below the model's {rate_hz:.0f} Hz",
    Cause.LEVEL: "they are far louder or quieter than the trusted clips; check the gain and the sample scale",
    Cause.UNFAMILIAR: "the sound is unlike that of the trusted clips",
    Cause.MASKED: "a steady noise may hide or imitate a leak",
}
# Ordinary clips reach this share of Cause.MASKED, so a warning would accompany every large manifest.
_ORDINARY_MASKED_SHARE = 0.01


def assess_files(
    model: Model, paths: Sequence[Path], describe: Callable[[int], str] | None = None
) -> Assessment:
    """Raise InputError as map_clip_batches does."""
    feature_version = model.settings.scaling.feature_version
    return concatenate_assessments(
        map_clip_batches(partial(assess_clips, model), paths, describe, feature_version)
    )


def assess_manifest(model: Model, manifest: Manifest) -> Assessment:
    return assess_files(model, manifest.paths, partial(manifest.table.describe_cell, column="path"))


def format_columns(result: Assessment) -> dict[str, Sequence[object]]:
    """Return the cells of the CSV columns score, label and uncertain."""
    return {
        "score": list(result.scores),
        "label": [LABEL_NAMES[is_leak] for is_leak in result.is_leak.tolist()],
        "uncertain": ["true" if causes else "false" for causes in result.causes.tolist()],
    }


def describe_uncertain_clips(model: Model, result: Assessment, paths: Sequence[Path | None]) -> list[str]:
    """Return one warning for each Cause that is some clip's first, except for an ordinary share of MASKED."""
    rate_hz = 2 * get_band_edges(FINE_BAND_COUNT)[model.settings.scaling.band_count]
    first_causes = result.causes & -result.causes
    if np.count_nonzero(is_masked := first_causes == Cause.MASKED) <= _ORDINARY_MASKED_SHARE * len(paths):
        first_causes[is_masked] = 0
    return [
        f"{len(rows)} of {len(paths)} clips (first: {paths[rows[0]] or 'samples'}) are uncertain "
        f"({get_cause_name(cause.value)}): {explanation.format(rate_hz=rate_hz)}"
        for cause, explanation in _EXPLANATIONS.items()
        if len(rows := np.flatnonzero(first_causes == cause))
    ]
