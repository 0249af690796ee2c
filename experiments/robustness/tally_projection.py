"""A losing option of journal/backdoor-hardening.md: keep only the part of the tally that clips can explain.

    python -m experiments.robustness.tally_projection --results projection.jsonl --cases @triggers \
        --rules "robust,learning_rate=0.09"

It takes the arguments of benchmarks.attacks.sweep.
"""

import numpy as np

from benchmarks.attacks.sweep import run_sweep
from maskvote.aggregation import rounds
from maskvote.aggregation.pseudo_counts import PseudoCounts
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import compute_probabilities, compute_scores
from maskvote.training.augmentation import shift_frequencies, vary_recordings
from maskvote.training.local_training import compute_clip_gradients

VARIATION_COUNT, MAX_SHIFT, SELECTED_CLIP_COUNT = 5, 3, 800
DAMPING = 0.3  # in mean eigenvalues; a direction of that variance is halved

advance_unprojected_state = rounds.advance_state


def select_uncertain_clips(settings, publication, trusted):
    """Return features of the trusted clips and their variations, drawn in proportion to p * (1 - p)."""
    rng, scaling = np.random.default_rng(publication.step), settings.scaling
    variations = [trusted.features]
    for phase in range(VARIATION_COUNT):
        varied = vary_recordings(scaling, trusted.features, trusted.features[~trusted.labels], rng)
        variations.append(shift_frequencies(scaling, varied, phase, MAX_SHIFT))
    features = np.vstack(variations)
    scores = compute_scores(settings, get_kept_shares(publication), features)
    probabilities = compute_probabilities(scores - np.float32(publication.threshold))
    priorities = rng.exponential(size=len(features)) / (probabilities * (1 - probabilities) + 1e-9)
    return features[np.argsort(priorities)[:SELECTED_CLIP_COUNT]]


def project_tally(settings, publication, trusted, tally):
    """Apply the Wiener filter C / (C + DAMPING), where C is the covariance of single-clip votes."""
    features = select_uncertain_clips(settings, publication, trusted)
    layers = compute_clip_gradients(settings, publication, features)[1]
    votes = np.hstack([layer / (np.sqrt(np.mean(layer**2, 1, keepdims=True)) + 1e-20) for layer in layers])
    gram = votes @ votes.T
    gram += DAMPING * np.trace(gram) / len(tally) * np.eye(len(gram), dtype=np.float32)
    projected = np.linalg.solve(gram, votes @ tally) @ votes
    return projected * (np.linalg.norm(tally) / (np.linalg.norm(projected) + 1e-20))


def advance_projected_state(settings, state, pseudo_counts, vote_count, trusted, *arguments):
    projected = project_tally(settings, state.publication, trusted, pseudo_counts.compute_mean_vote())
    pseudo_counts = PseudoCounts(projected * pseudo_counts.total, pseudo_counts.total)
    return advance_unprojected_state(settings, state, pseudo_counts, vote_count, trusted, *arguments)


rounds.advance_state = advance_projected_state

if __name__ == "__main__":
    run_sweep()
