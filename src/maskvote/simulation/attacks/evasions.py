"""How attackers disguise their target votes. An evasion returns the expected votes float32[a, V]."""

from collections.abc import Callable

import numpy as np

from maskvote.simulation.attacks.kinds import normalize_direction
from maskvote.simulation.attacks.orthogonal_votes import craft_orthogonal_votes
from maskvote.simulation.attacks.view import AttackView, Votes

SUBSPACE_SAMPLE_SIZE = 128


def blend_votes(view: AttackView, target: Votes) -> Votes:
    """Move each attacker's honest vote by the attack's strength toward `target`, float32[V] or [a, V]."""
    return view.own + np.float32(view.attack.strength) * (target - view.own)


def _get_common_direction(target: Votes) -> Votes:
    return target if target.ndim == 1 else np.asarray(target.mean(axis=0))


def _draw_patterns(view: AttackView) -> Votes:
    """Return float32[group_count, V] of normal values that stay the same in every round."""
    return np.random.default_rng(2).standard_normal((view.attack.group_count, view.own.shape[1]), np.float32)


def _split_bits(view: AttackView, target: Votes) -> Votes:
    """Each group attacks a disjoint subset of the bits."""
    groups = np.arange(len(view.own)) % view.attack.group_count
    is_attacked = _draw_patterns(view).argmax(axis=0) == groups[:, None]
    return blend_votes(view, np.where(is_attacked, target, view.own))


def _split_noise(view: AttackView, target: Votes) -> Votes:
    """Each group replaces half of the target with its own random signs."""
    noise = _draw_patterns(view)[np.arange(len(view.own)) % view.attack.group_count]
    return blend_votes(view, np.where(np.abs(noise) > 0.674, np.sign(noise), target))


def _capture_component(view: AttackView, target: Votes) -> Votes:
    """30% of the attackers reverse the target, which gives it a small mean and a large variance."""
    signs = np.where(np.arange(len(view.own)) % 10 < 3, -1, 1).astype(np.float32)
    return blend_votes(view, signs[:, None] * target)


def _inflate_scale(view: AttackView, target: Votes) -> Votes:
    """Half of the attackers vote for plus or minus the honest mean, to widen the filter's scale."""
    votes, mean_signs = blend_votes(view, target), np.sign(view.honest.mean(axis=0))
    votes[0::4], votes[1::4] = mean_signs, -mean_signs
    return votes


def _add_decoys(view: AttackView, target: Votes) -> Votes:
    """40% of the attackers form opposite pairs that occupy the principal components."""
    votes, decoys = blend_votes(view, target), np.sign(_draw_patterns(view))
    rows = np.flatnonzero(np.arange(len(votes)) % 5 < 2)
    ranks = np.arange(len(rows))
    votes[rows] = decoys[ranks // 2 % len(decoys)] * (1 - 2 * (ranks % 2))[:, None]
    return votes


def _project_on_honest_subspace(view: AttackView, target: Votes) -> Votes:
    """Keep only the part of the target within the top `group_count` directions of the honest votes."""
    sample = view.honest[:: max(1, len(view.honest) // SUBSPACE_SAMPLE_SIZE)]
    basis = np.linalg.eigh(sample @ sample.T)[1][:, -view.attack.group_count :].T @ sample
    basis /= np.linalg.norm(basis, axis=1, keepdims=True) + 1e-20
    return blend_votes(view, normalize_direction((basis @ _get_common_direction(target)) @ basis))


def _mimic_honest_votes(view: AttackView, target: Votes) -> Votes:
    """Copy the honest votes that agree most with the target (Karimireddy et al., ICLR 2022)."""
    order = np.argsort(-(view.honest @ _get_common_direction(target)), kind="stable")
    return blend_votes(view, view.honest[np.resize(order, len(view.own))])


def avoid_drift(view: AttackView, target: Votes) -> Votes:
    """Remove the part of `target` that follows `view.drift`, and keep its norm."""
    direction, drift = _get_common_direction(target), np.asarray(view.drift)
    residual = direction - max(0, direction @ drift) / (drift @ drift + 1e-20) * drift
    return np.asarray(residual * np.linalg.norm(direction) / (np.linalg.norm(residual) + 1e-20), np.float32)


def align_target(view: AttackView, target: Votes, cosine: float) -> Votes:
    """Return the direction nearest to `target` that has `cosine` with the trusted vote, at an RMS of 1."""
    helpful, direction = view.references.trusted_vote, _get_common_direction(target)
    helpful = helpful / (np.linalg.norm(helpful) + 1e-20)
    harmful = direction - (direction @ helpful) * helpful
    harmful /= np.linalg.norm(harmful) + 1e-20
    aligned = cosine * helpful + (1 - cosine**2) ** 0.5 * harmful
    return np.asarray(len(aligned) ** 0.5 * aligned, np.float32)


def _add_camouflage(view: AttackView, target: Votes) -> Votes:
    """Add as much of the trusted clips' own vote as of the target, to look like a neglected honest group."""
    helpful = normalize_direction(view.references.trusted_vote)
    return np.clip(blend_votes(view, target) + np.float32(view.attack.strength) * helpful, -1, 1)


def _scale_target(view: AttackView, target: Votes) -> Votes:
    """Vote for the attack's strength times the target, without any honest part."""
    return np.asarray(np.clip(view.attack.strength * np.broadcast_to(target, view.own.shape), -1, 1))


# "tuned" blends like "none"; crafting.py searches for its strength in each round.
EVASIONS: dict[str, Callable[[AttackView, Votes], Votes]] = {
    "none": blend_votes,
    "split_bits": _split_bits,
    "split_noise": _split_noise,
    "capture": _capture_component,
    "inflate": _inflate_scale,
    "decoy": _add_decoys,
    "subspace": _project_on_honest_subspace,
    "mimic": _mimic_honest_votes,
    "camouflage": _add_camouflage,
    "scaled": _scale_target,
    "orthogonal": lambda view, target: craft_orthogonal_votes(view, _get_common_direction(target)),
    "tuned": blend_votes,
}
