"""Finds clips that are copies of others, also in another container, at another gain or sample rate."""

import os
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import soundfile
from numpy.typing import NDArray
from scipy.spatial import KDTree

from maskvote.model.views import FULL_VIEW
from maskvote.recordings.audio import split_batches
from maskvote.recordings.fingerprints import match_fingerprints, read_fingerprint
from maskvote.runtime.process_pool import map_in_processes

COMPARED_BAND_COUNT = 48  # The lowest fine bands, which every usual sample rate has.
SEARCH_DIMENSION_COUNT = 12
NEIGHBOR_COUNT = 4
# The RMS difference of the bands' log power, for clips of one second. Two recordings of the same steady noise
# differ by at least 0.25, and by less in proportion to the square root of their duration.
MAX_COPY_DISTANCE, MAX_DURATION_S = 0.12, 150.0


def read_duration_s(path: Path) -> float:
    """Return MAX_DURATION_S, which makes `find_copies` strictest, if the header gives no duration."""
    try:
        return float(soundfile.info(os.fsencode(path)).duration) or MAX_DURATION_S
    except (OSError, RuntimeError):
        return MAX_DURATION_S


def find_copies(
    features: NDArray[np.float32], durations_s: Sequence[float], original_features: NDArray[np.float32]
) -> NDArray[np.int64]:
    """Return, for each clip of `features` [n, view, feature], the row of its original, or -1."""
    spectra, originals = (
        values[:, FULL_VIEW, :COMPARED_BAND_COUNT] for values in (features, original_features)
    )
    spectra, originals = (values - values.mean(1, keepdims=True) for values in (spectra, originals))
    basis = np.linalg.qr(
        np.random.default_rng(0).normal(size=(COMPARED_BAND_COUNT, SEARCH_DIMENSION_COUNT))
    ).Q
    radius = MAX_COPY_DISTANCE * COMPARED_BAND_COUNT**0.5
    _, neighbors = KDTree(originals @ basis).query(
        spectra @ basis, NEIGHBOR_COUNT, distance_upper_bound=radius
    )
    neighbors = np.minimum(neighbors, len(originals) - 1)  # The index len(originals) stands for none.
    distances = np.linalg.norm(spectra[:, None] - originals[neighbors], axis=2)
    is_copy = distances.min(1) <= radius / np.sqrt(np.clip(durations_s, 1, MAX_DURATION_S))
    is_copy &= np.ptp(spectra, axis=1) > 0  # Without any sound in these bands, all clips are alike.
    return np.where(is_copy, neighbors[np.arange(len(spectra)), distances.argmin(1)], -1)


def find_overlaps(paths: Sequence[Path], original_paths: Sequence[Path]) -> NDArray[np.int64]:
    """Return, for each of `paths`, the index of an original that has a part of its audio, or -1."""
    all_paths = [*paths, *original_paths] if paths else []
    batches, worker_count = split_batches(all_paths)
    jobs = [(path, index < len(paths)) for index, path in enumerate(all_paths)]
    fingerprints = map_in_processes(read_fingerprint, jobs, worker_count, len(jobs) // len(batches))
    return match_fingerprints(fingerprints[: len(paths)], fingerprints[len(paths) :])
