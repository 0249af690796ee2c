"""A losing option of journal/backdoor-hardening.md: the cloud adds a vote against backdoors to the tally.

    python -m experiments.robustness.hardening_vote --results votes.jsonl --cases @triggers

It takes the arguments of benchmarks.attacks.sweep.

No honest clip carries a backdoor's trigger, so no honest vote undoes the backdoor, and an attack far too weak
for the filter succeeds. The vote pairs logits (Kannan et al., 2018) and fits no label, so it does not
memorize the trusted clips.
"""

from unittest import mock

import msgspec
import numpy as np

from benchmarks.attacks.sweep import run_sweep
from experiments.robustness.drift_search import (
    RAISED_BAND_LIMITS,
    SearchContext,
    compute_feature_shifts,
    search_triggers,
)
from maskvote.aggregation import rounds
from maskvote.aggregation.drift import decode_drift
from maskvote.aggregation.pseudo_counts import Floats
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication, get_kept_shares
from maskvote.model.network import (
    compute_scores,
    compute_weight_gradients,
    run_backward,
    run_forward,
)
from maskvote.model.settings import TrainingSettings
from maskvote.release.gate import split_trusted_clips
from maskvote.release.hardening import _remove_honest_directions
from maskvote.training.augmentation import shift_frequencies
from maskvote.training.local_training import Trainer, build_trainer, rotate_layers

PAIRED_CLIP_COUNT, PAIRED_MAX_SHIFT = 64, 3  # the shift is in fine bands
# The RMS of each trigger's vote grows with the evidence for it: its cosine plus its drop per norm. Attackers
# that avoid the drift can limit the first, but a working backdoor raises the second.
EVIDENCE_RANGE, HARDENING_RMS_RANGE = (0.26, 0.4), (0.01, 0.06)
FULL_VOTE_DIFFERENCE = 0.33  # below this RMS score difference, in standard deviations, the vote shrinks
SPECTRUM_UNIT = 1 / 32  # of a stored level
MIN_SCORE_DEVIATION = 1e-3


def decode_spectra(data: bytes, band_count: int) -> Floats:
    """Return float32[at most len(RAISED_BAND_LIMITS), band_count]; every byte string is valid."""
    row_count = min(len(RAISED_BAND_LIMITS), len(data) // band_count)
    levels = np.frombuffer(data, np.uint8)[: row_count * band_count].reshape(row_count, band_count)
    return levels.astype(np.float32) * np.float32(SPECTRUM_UNIT)


def _compute_pairing_vote(
    trainer: Trainer, clean: Floats, triggered: Floats, score_deviation: float
) -> Floats:
    """Return float32[W], with an RMS of at most 1: the whitened descent of the squared score differences."""
    forward = run_forward(trainer.network, np.vstack([clean, triggered]))
    differences = (forward.logits[len(clean) :] - forward.logits[: len(clean)]) / np.float32(score_deviation)
    errors = run_backward(trainer.network, forward, np.concatenate([-differences, differences]))
    layers = []
    for gradient, left, right in zip(
        compute_weight_gradients(forward, errors),
        trainer.input_whiteners,
        trainer.output_whiteners,
        strict=True,
    ):
        whitened = left @ gradient @ right
        layers.append(whitened / (np.sqrt(np.mean(whitened**2)) + np.float32(1e-12)))
    rms = min(1.0, float(np.sqrt(np.mean(differences**2))) / FULL_VOTE_DIFFERENCE)
    return rotate_layers(
        trainer.network.settings, rms * np.concatenate(layers, axis=None) * trainer.descent_signs
    )


def compute_hardening(
    settings: TrainingSettings,
    publication: Publication,
    trusted: LabelledClips,
    honest_directions: Floats,
    drift: Floats,
    triggers: bytes,
) -> tuple[Floats, bytes]:
    """Return (the vote float32[W] to add to the tally, the next round's `triggers`).

    `honest_directions` float32[k, W] are the anchors and the trusted vote; they and `drift` float32[W] are in
    the coordinates of a vote. `triggers` holds the spectra from which the search continues, or is empty.
    """
    rng, mask = np.random.default_rng(publication.step), get_kept_shares(publication)
    clips, trainer = split_trusted_clips(trusted)[0], build_trainer(settings, publication)
    leaks, vote = rng.permutation(clips.features[clips.labels]), np.zeros(settings.weight_count, np.float32)
    if not len(leaks):
        return vote, b""
    scores = compute_scores(settings, mask, rng.permutation(clips.features)[: 2 * PAIRED_CLIP_COUNT])
    deviation = max(float(scores.std()), MIN_SCORE_DEVIATION)
    direction = _remove_honest_directions(settings, drift, honest_directions, mask)
    context = SearchContext(settings, mask, direction / np.float32(len(direction) ** 0.5), deviation)
    candidates = search_triggers(context, leaks, decode_spectra(triggers, settings.scaling.band_count), rng)
    for candidate in candidates:
        clean = rng.permutation(leaks)[:PAIRED_CLIP_COUNT]
        clean = shift_frequencies(settings.scaling, clean, publication.step, PAIRED_MAX_SHIFT)
        damping_gains = rng.uniform(0, 2, (len(clean), 1)).astype(np.float32)
        triggered = clean + compute_feature_shifts(
            np.tile(candidate.spectrum, (len(clean), 1)), damping_gains
        )
        evidence = candidate.cosine + candidate.drop_per_norm
        rms = np.float32(np.interp(evidence, EVIDENCE_RANGE, HARDENING_RMS_RANGE))
        vote += rms * _compute_pairing_vote(trainer, clean, triggered, deviation)
    spectra = np.array([candidate.spectrum for candidate in candidates])
    return vote, np.rint(np.minimum(spectra / SPECTRUM_UNIT, 255)).astype(np.uint8).tobytes()


def install_vote(compute_vote) -> None:
    """Replace the mask correction by `compute_vote`, which has the signature of compute_hardening above."""
    prepare_round = rounds.prepare_round

    def prepare_round_with_vote(settings, state, trusted, round_number):
        drift = decode_drift(state.drift, settings.weight_count)

        def compute_vote_from_drift(*arguments):
            return compute_vote(*arguments[:4], drift, state.triggers)

        with mock.patch.object(rounds, "compute_hardening", compute_vote_from_drift):
            plan = prepare_round(settings, state, trusted, round_number)
        guidance = plan.guidance
        vote = np.frombuffer(guidance.cloud_vote, "<f4") + np.frombuffer(guidance.mask_correction, "<f4")
        guidance = msgspec.structs.replace(guidance, cloud_vote=vote.tobytes(), mask_correction=b"")
        return msgspec.structs.replace(plan, guidance=guidance)

    rounds.prepare_round = prepare_round_with_vote


if __name__ == "__main__":
    install_vote(compute_hardening)
    run_sweep()
