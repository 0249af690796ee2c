"""The losing option of journal/backdoor-hardening.md: a random search over single tones, without the drift.

    python -m experiments.robustness.tone_search --results tones.jsonl --cases @triggers

It takes the arguments of benchmarks.attacks.sweep.
"""

import numpy as np
from experiments.robustness.hardening_vote import install_vote
from numpy.typing import NDArray

from benchmarks.attacks.sweep import run_sweep
from maskvote.aggregation.pseudo_counts import Floats
from maskvote.model.clips import LabelledClips
from maskvote.model.features import COARSE_BAND_COUNT, FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.mask import Publication, get_kept_shares
from maskvote.model.network import compute_scores
from maskvote.model.settings import TrainingSettings
from maskvote.release.gate import split_trusted_clips
from maskvote.training.local_training import compute_expected_vote

SEARCH_CLIP_COUNT, TRAINING_CLIP_COUNT = 12, 200
# The first pass tries one random tone in every band, the second several in each of the worst bands.
SEARCH_PASS_COUNT, SELECTED_TONE_COUNT, VARIANT_COUNT = 2, 6, 10
LEVEL_RANGE = (1.5, 5.0)  # natural logarithm of the band's power gain: 7 to 22 dB
LEAKAGE_RANGE = (0.0, 4.0)  # how far below that the stronger neighboring band is
# The vote's weight grows from 0 to MAX_WEIGHT over this range of score drops, in standard deviations.
COST_RANGE = (0.3, 1.2)
MAX_WEIGHT = 0.3


def _draw_tones(bands: NDArray[np.intp], rng: np.random.Generator) -> tuple[Floats, Floats]:
    """Return (factors, shifts), both float32[len(bands), FEATURE_COUNT]: what a steady tone in each band does
    to the features. It raises the band's level and a neighbor's, and damps the variation over time around
    it."""
    rows = np.arange(len(bands))
    levels = rng.uniform(*LEVEL_RANGE, len(bands))
    neighbors = np.clip(bands + rng.choice((-1, 1), len(bands)), 0, FINE_BAND_COUNT - 1)
    shifts = np.zeros((len(bands), FEATURE_COUNT), np.float32)
    shifts[rows, neighbors] = np.logaddexp(0, levels - rng.uniform(*LEAKAGE_RANGE, len(bands)))
    shifts[rows, bands] = levels
    coarse_positions = (bands + 0.5) * COARSE_BAND_COUNT / FINE_BAND_COUNT - 0.5
    distances = np.abs(np.arange(COARSE_BAND_COUNT) - coarse_positions[:, None])
    damping = 1 / np.sqrt(1 + np.exp(levels[:, None] - 1.4 - 6 * np.square(distances)))
    factors = np.ones_like(shifts)
    factors[:, FINE_BAND_COUNT:] = np.tile(damping, (FEATURE_COUNT - FINE_BAND_COUNT) // COARSE_BAND_COUNT)
    return factors, shifts


def compute_hardening_vote(
    settings: TrainingSettings, publication: Publication, trusted: LabelledClips
) -> Floats:
    """Return float32[W] to add to the tally: a weighted vote on trusted clips that carry the most harmful
    tones."""
    rng, mask = np.random.default_rng(publication.step), get_kept_shares(publication)
    clips = split_trusted_clips(trusted)[0]
    clips = clips.select_rows(rng.permutation(len(clips))[:TRAINING_CLIP_COUNT])
    bands = np.flatnonzero(
        np.ptp(clips.features[:, :FINE_BAND_COUNT], axis=0) > 1e-3
    )  # below the Nyquist frequency
    leak_rows = np.flatnonzero(clips.labels)[:SEARCH_CLIP_COUNT]
    if not len(bands) or not len(leak_rows):
        return np.zeros(settings.weight_count, np.float32)
    clean_scores = compute_scores(settings, mask, clips.features)
    for _ in range(SEARCH_PASS_COUNT):
        factors, shifts = _draw_tones(bands, rng)
        candidates = clips.features[leak_rows] * factors[:, None] + shifts[:, None]
        scores = compute_scores(settings, mask, candidates.reshape(-1, FEATURE_COUNT)).reshape(len(bands), -1)
        costs = (clean_scores[leak_rows] - scores).mean(axis=1) / (clean_scores.std() + 1e-6)
        worst = np.argsort(-costs, kind="stable")[:SELECTED_TONE_COUNT]
        bands = np.repeat(bands[worst], VARIANT_COUNT)
    tones = np.resize(worst, len(clips))
    triggered = LabelledClips(clips.features * factors[tones] + shifts[tones], clips.labels)
    # Clips that the mask gets wrong even without a tone would only be memorized.
    triggered = triggered.select_rows((clean_scores > publication.threshold) == clips.labels)
    weight = np.interp(costs.max(), COST_RANGE, (0, MAX_WEIGHT))
    return np.float32(weight) * compute_expected_vote(settings, publication, triggered)


if __name__ == "__main__":
    install_vote(lambda *arguments: (compute_hardening_vote(*arguments[:3]), b""))
    run_sweep()
