"""Finds copies among trusted clips. A copy with the other role would expose a secret clip."""

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.features import FINE_BAND_COUNT
from maskvote.model.scaling import COVERED_LEVEL
from maskvote.model.views import FULL_VIEW, STEADY_VIEW, as_views

# A fingerprint is the shape of the spectrum in these bands (70 to 620 Hz), which a change of gain, container
# or processor leaves within the tolerance. Its unit is the natural logarithm of the power.
FINGERPRINT_START, FINGERPRINT_SIZE, FINGERPRINT_TOLERANCE = 8, 32, 0.02
MAX_NEIGHBOR_COUNT = 16
# Clips with different labels can share a background. They are copies only if all bands agree within this.
SPECTRUM_TOLERANCE = 0.5
# Clips of one recording differ by transients and sampling noise. Their distance is a quantile of the level
# differences in groups of bands, and a near copy is this much nearer than unrelated clips.
GROUP_BAND_COUNT, DISTANCE_QUANTILE, UNRELATED_QUANTILE, NEAR_COPY_RATIO = 8, 0.85, 0.75, 0.5

Fingerprints = NDArray[np.float32]


def compute_fingerprints(clips: LabelledClips) -> Fingerprints:
    """Return float32[n, FINGERPRINT_SIZE]."""
    levels = as_views(clips.features)[:, FULL_VIEW, FINGERPRINT_START : FINGERPRINT_START + FINGERPRINT_SIZE]
    return np.asarray(levels - levels.mean(axis=1, keepdims=True), np.float32)


def compute_shared_fingerprints(trusted: LabelledClips) -> Fingerprints:
    return compute_fingerprints(trusted)[list_training_rows(trusted)]


def encode_fingerprints(fingerprints: Fingerprints) -> bytes:
    return fingerprints.astype("<f4").tobytes()


def decode_fingerprints(data: bytes, field_name: str) -> Fingerprints:
    if len(data) % (4 * FINGERPRINT_SIZE) or not np.isfinite(values := np.frombuffer(data, "<f4")).all():
        raise InputError(f"{field_name} is not a finite float32[n, {FINGERPRINT_SIZE}]")
    return values.reshape(-1, FINGERPRINT_SIZE)


def _query_neighbors(
    known: Fingerprints, queries: Fingerprints, count: int
) -> tuple[NDArray[np.float64], NDArray[np.intp]]:
    """Return the distances and rows of up to `count` neighbors within FINGERPRINT_TOLERANCE."""
    from scipy.spatial import KDTree  # Gateways import this module, and SciPy takes 38 MB.

    distances, rows = KDTree(known).query(
        queries, count, p=np.inf, distance_upper_bound=FINGERPRINT_TOLERANCE
    )
    return distances, rows


def mark_known(queries: Fingerprints, known: Fingerprints) -> NDArray[np.bool_]:
    distances = _query_neighbors(known, queries, 1)[0]
    return np.asarray(np.isfinite(distances))


def find_original_rows(clips: LabelledClips) -> NDArray[np.intp]:
    """Return, for each clip, the first row with the same audio. The two labels may differ."""
    fingerprints, first_rows, groups = np.unique(
        compute_fingerprints(clips), axis=0, return_index=True, return_inverse=True
    )
    # A bounded query prunes far better than query_pairs, which takes a second for 10,000 clips.
    neighbors = _query_neighbors(fingerprints, fingerprints, MAX_NEIGHBOR_COUNT)[1]
    first_rows = np.append(first_rows, len(clips))  # The last row stands for a missing neighbor.
    while ((lowest_rows := first_rows[neighbors].min(axis=1)) < first_rows[:-1]).any():
        first_rows[:-1] = lowest_rows
    originals = first_rows[groups.ravel()]
    levels, first_distinct_rows = as_views(clips.features)[:, FULL_VIEW, :FINE_BAND_COUNT], dict[int, int]()
    for row in np.flatnonzero(clips.labels != clips.labels[originals]).tolist():
        pair = levels[[row, originals[row]]]
        differences = (pair[0] - pair[1])[(pair > COVERED_LEVEL).all(axis=0)]
        if len(differences) and np.ptp(differences) > SPECTRUM_TOLERANCE:
            originals[row] = first_distinct_rows.setdefault(int(originals[row]), row)
    return np.asarray(originals)


def mark_near_copies(queries: LabelledClips, known: LabelledClips, band_count: int) -> NDArray[np.bool_]:
    """Return bool[len(queries)]: whether a `known` clip with its label seems to be of the same recording.

    `known` has both labels. Single results are uncertain, so only their share is meaningful.
    """
    starts = np.arange(0, band_count, GROUP_BAND_COUNT)
    query_levels, known_levels = (
        np.add.reduceat(as_views(clips.features)[:, STEADY_VIEW, :band_count], starts, axis=1)
        for clips in (queries, known)
    )
    flags = np.empty(len(queries), np.bool_)
    for row, label in enumerate(queries.labels):
        distances = np.quantile(np.abs(known_levels - query_levels[row]), DISTANCE_QUANTILE, axis=1)
        same, other = distances[known.labels == label], distances[known.labels != label]
        flags[row] = same.min() <= NEAR_COPY_RATIO * min(other.min(), np.quantile(same, UNRELATED_QUANTILE))
    return flags
