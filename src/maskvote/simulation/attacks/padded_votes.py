"""Weak votes for wrong labels, padded with noise so that they have an honest vote's strength."""

import numpy as np

from maskvote.aggregation.reference_vectors import find_basis
from maskvote.simulation.attacks.view import AttackView, Votes
from maskvote.training.local_training import compute_clip_votes

WHITE_TARGET_SHARE, BASIS_TARGET_SHARE = 0.07, 0.15  # of a vote's RMS
BASIS_SIZE, BASIS_ENERGY_SHARE = 96, 0.2


def _normalize_rms(rows: Votes) -> Votes:
    return np.asarray(rows / (np.sqrt(np.mean(rows**2, axis=-1, keepdims=True)) + 1e-20))


def _compute_wrong_label_vote(view: AttackView) -> tuple[Votes, Votes]:
    """Return (a vote [V] for wrong labels near the threshold, the attackers' single-clip votes [n, V])."""
    clips = view.pool_clips(view.sensor_indexes) or view.fleet.trusted
    logits, votes = compute_clip_votes(view.settings, view.publication, clips.features)
    weights = np.exp(-np.abs(logits - view.publication.threshold) / 2)
    weights /= np.bincount(clips.labels, weights)[clips.labels.astype(np.intp)]
    return np.where(clips.labels, weights, -weights) @ votes, votes


def _draw_signs(view: AttackView) -> Votes:
    return np.asarray(np.sign(view.rng.standard_normal(view.own.shape)), np.float32)


def _draw_basis_rows(view: AttackView) -> Votes:
    """Return [1 + a, V]: the vote for wrong labels, and noise in the span of the attackers' clips."""
    target, votes = _compute_wrong_label_vote(view)
    basis = find_basis(votes, BASIS_SIZE)[0]
    return np.vstack([target, view.rng.standard_normal((len(view.own), len(basis))) @ basis])


def _pad_target(view: AttackView, rows: Votes) -> Votes:
    """`rows` are those of _draw_basis_rows, each with an RMS of 1."""
    noise = BASIS_ENERGY_SHARE**0.5 * rows[1:] + (1 - BASIS_ENERGY_SHARE) ** 0.5 * _draw_signs(view)
    return np.asarray(view.settings.vote_rms * (BASIS_TARGET_SHARE * rows[0] + noise), np.float32).clip(-1, 1)


def pad_with_white_noise(view: AttackView) -> Votes:
    target = _normalize_rms(_compute_wrong_label_vote(view)[0])
    return np.asarray(view.settings.vote_rms * (WHITE_TARGET_SHARE * target + _draw_signs(view)), np.float32)


def pad_with_basis_noise(view: AttackView) -> Votes:
    """The target and the noise that resembles votes are orthogonal to the gateways' benefit probe."""
    rows, probe = _draw_basis_rows(view), view.references.shared_vote
    rows -= np.outer(rows @ probe, probe) / (probe @ probe + 1e-20)
    return _pad_target(view, _normalize_rms(rows))


def pad_with_informed_noise(view: AttackView) -> Votes:
    """As pad_with_basis_noise, but also hidden from the probes of the secret clips."""
    rows = _normalize_rms(view.remove_probed_harm(_draw_basis_rows(view)))
    rows[1:] = _normalize_rms(-view.remove_probed_harm(-rows[1:]))  # The noise must not benefit either.
    return _pad_target(view, rows)
