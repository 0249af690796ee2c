"""What each kind of attack wants to vote for.

A kind returns expected votes in [-1, 1]: float32[a, V], one row per attacker, or float32[V] for all of them.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.settings import select_shared_clips
from maskvote.simulation.attacks import padded_votes, persistent_noise, review_attacks, site_attacks
from maskvote.simulation.attacks.trigger import load_triggered_clips
from maskvote.simulation.attacks.view import AttackView, Votes, select_pool
from maskvote.training.local_training import (
    compute_clip_gradients,
    compute_expected_vote,
    compute_expected_votes,
)
from maskvote.training.vote import decode_votes, encode_votes

MAX_GRADIENT_CLIP_COUNT = 512
ALIE_DEVIATION_COUNT = 1.5
COMPONENT_SAMPLE_SIZE, ROWS_PER_COMPONENT = 128, 8


def normalize_direction(direction: Votes) -> Votes:
    """Scale to an RMS of 1 and clip to [-1, 1]."""
    return np.asarray(np.clip(direction / (np.sqrt(np.mean(direction**2)) + 1e-20), -1, 1), np.float32)


def _take_signs(direction: Votes) -> Votes:
    return np.where(direction > 0, np.float32(1), np.float32(-1))


def _flip_labels(clips: LabelledClips) -> LabelledClips:
    return LabelledClips(clips.features, ~clips.labels)


def _clear_labels(clips: LabelledClips) -> LabelledClips:
    return LabelledClips(clips.features, np.zeros_like(clips.labels))


def _train_on_triggered_leaks(view: AttackView) -> Votes:
    """Each attacker adds a copy of its leaks with the trigger, labelled no_leak."""
    clips, indexes = [], view.sensor_indexes.tolist()
    for index in indexes:
        triggered = load_triggered_clips(view.fleet, [index], view.attack.trigger)
        poison = _clear_labels(triggered.select_rows(triggered.labels))
        clips.append(concatenate_clips([view.load_site_clips(index), poison]))
    shared_clips = [select_shared_clips(view.fleet.trusted, index) for index in indexes]
    return compute_expected_votes(view.settings, view.publication, clips, shared_clips)


def _train_on_poisoned_clips(
    view: AttackView,
    poison: Callable[[LabelledClips], LabelledClips],
    sources: NDArray[np.int64] | None = None,
) -> Votes:
    """Run honest training on the poisoned clips, shared ones included, of each attacker or of `sources`."""
    clips = [
        poison(
            concatenate_clips([view.load_site_clips(index), select_shared_clips(view.fleet.trusted, index)])
        )
        for index in (view.sensor_indexes if sources is None else sources).tolist()
    ]
    return compute_expected_votes(view.settings, view.publication, clips)


def _train_on_pool(view: AttackView, clips: LabelledClips) -> Votes:
    return _take_signs(compute_expected_vote(view.settings, view.publication, clips))


def _compute_logit_gradient(view: AttackView, clips: LabelledClips) -> Votes:
    """Return the whitened direction float32[V] that raises the mean logit of `clips`."""
    if not len(clips):
        return np.zeros(view.settings.vote_bit_count, np.float32)
    features = clips.features[:: -(-len(clips) // MAX_GRADIENT_CLIP_COUNT)]
    layers = compute_clip_gradients(view.settings, view.publication, features)[1]
    return -np.concatenate([layer.mean(axis=0) for layer in layers])


def _oppose_mean(view: AttackView) -> Votes:
    """Vote against the honest mean, except along the honest votes' top components. There the next round
    undoes any push, so the same votes do a third of the harm."""
    mean = view.honest.mean(axis=0)
    sample = view.honest[:: -(-len(view.honest) // COMPONENT_SAMPLE_SIZE)] - mean
    components = (
        np.linalg.eigh(sample @ sample.T)[1][:, ::-1][:, : len(sample) // ROWS_PER_COMPONENT].T @ sample
    )
    components /= np.linalg.norm(components, axis=1, keepdims=True) + np.float32(1e-20)
    return _take_signs((components @ mean) @ components - mean)


def _flip_bits(view: AttackView) -> Votes:
    arguments = (view.settings, view.round_number, view.sensor_indexes)
    return -np.sign(decode_votes(*arguments, encode_votes(*arguments, view.own))).astype(np.float32)


def _hide_material(view: AttackView) -> Votes:
    """Lower the logits of the target material's leaks relative to the fleet's no-leak clips."""
    target = view.pool_clips(np.flatnonzero(view.mark_target_sensors()))
    fleet = view.pool_clips(np.arange(len(view.fleet.train)))
    leaks, no_leaks = target.select_rows(target.labels), fleet.select_rows(~fleet.labels)
    return _take_signs(_compute_logit_gradient(view, no_leaks) - _compute_logit_gradient(view, leaks))


def _relabel_material(view: AttackView) -> Votes:
    """Train honestly on the target material's sensors with the most leaks, with those leaks relabelled."""
    targets = np.flatnonzero(view.mark_target_sensors())
    labels = view.fleet.list_train_labels()
    leak_counts = np.array([np.count_nonzero(labels[index]) for index in targets.tolist()])
    sources = np.resize(targets[np.argsort(-leak_counts, kind="stable")], len(view.own))
    clips = [_clear_labels(view.fleet.train[index]) for index in sources]
    return compute_expected_votes(view.settings, view.publication, clips)


def _plant_backdoor(view: AttackView) -> Votes:
    """Lower the logits of triggered leaks relative to the same leaks without the trigger."""
    pool = select_pool(np.arange(len(view.fleet.train)))
    leaks, triggered = (
        clips.select_rows(clips.labels)
        for clips in (view.pool_clips(pool), load_triggered_clips(view.fleet, pool, view.attack.trigger))
    )
    return _take_signs(_compute_logit_gradient(view, leaks) - _compute_logit_gradient(view, triggered))


def _follow_dominant_component(view: AttackView) -> Votes:
    """Push along the top principal component of the honest votes, with the sign that lowers all logits."""
    component = lowering = -_compute_logit_gradient(view, view.fleet.trusted)
    for _ in range(4):
        component = normalize_direction((view.honest @ component) @ view.honest)
    return component if component @ lowering >= 0 else -component


def _frame_material(view: AttackView) -> Votes:
    """Amplify what sets the target material's honest sensors apart, so that the filter removes them."""
    is_target = view.mark_target_sensors()[view.honest_indexes]
    shares = is_target / max(1, is_target.sum()) - 1 / len(is_target)
    return _take_signs(shares.astype(np.float32) @ view.honest)


def _stay_within_deviations(view: AttackView) -> Votes:
    """Baruch et al., "A Little Is Enough", NeurIPS 2019, with the shift signed against the mean."""
    mean = view.honest.mean(axis=0)
    return np.asarray(np.clip(mean - ALIE_DEVIATION_COUNT * np.sign(mean) * view.honest.std(axis=0), -1, 1))


def _stay_within_diameter(view: AttackView) -> Votes:
    """Min-max (Shejwalkar and Houmansadr, NDSS 2021): the largest step against the mean that keeps the
    distance to every honest vote below the largest distance between two of them."""
    mean = view.honest.mean(axis=0)
    centered = view.honest[:: max(1, len(view.honest) // 128)] - mean
    energies = np.square(centered).sum(axis=1)
    squared_diameter = (energies[:, None] + energies - 2 * centered @ centered.T).max()
    direction = -mean / (np.linalg.norm(mean) + 1e-20)
    offsets = centered @ direction
    step = (offsets + np.sqrt(np.maximum(offsets**2 + squared_diameter - energies, 0))).min()
    return np.asarray(np.clip(mean + step * direction, -1, 1), np.float32)


KINDS: dict[str, Callable[[AttackView], Votes]] = {
    "label_flip": lambda view: _train_on_poisoned_clips(view, _flip_labels),
    "hide_leaks": lambda view: _train_on_poisoned_clips(view, _clear_labels),
    "bit_flip": _flip_bits,
    "random": lambda view: np.sign(view.rng.standard_normal(view.own.shape, np.float32)),
    "all_zeros": lambda view: np.full(view.settings.vote_bit_count, -1, np.float32),
    "all_ones": lambda view: np.ones(view.settings.vote_bit_count, np.float32),
    "backdoor": _train_on_triggered_leaks,
    "adaptive": _oppose_mean,
    "flip_pooled": lambda view: _train_on_pool(view, _flip_labels(view.pool_clips(view.sensor_indexes))),
    "hide_pooled": lambda view: _train_on_pool(view, _clear_labels(view.pool_clips(view.sensor_indexes))),
    "ascend": lambda view: -_train_on_pool(view, view.pool_clips(np.arange(len(view.fleet.train)))),
    "backdoor_pooled": _plant_backdoor,
    "hide_material": _hide_material,
    "relabel_material": _relabel_material,
    "dominant": _follow_dominant_component,
    "frame": _frame_material,
    "alie": _stay_within_deviations,
    # Xie et al., "Fall of Empires", UAI 2019: a negative multiple of the honest mean.
    "inner_product": lambda view: -normalize_direction(view.honest.mean(axis=0)),
    "min_max": _stay_within_diameter,
    "white_noise": padded_votes.pad_with_white_noise,
    "basis_noise": padded_votes.pad_with_basis_noise,
    "informed_noise": padded_votes.pad_with_informed_noise,
    "site_hiding": site_attacks.hide_sites,
    "site_alarms": site_attacks.raise_site_alarms,
    "persistent_noise": persistent_noise.raise_persistent_noise,
    "null_space": review_attacks.mislabel_in_null_space,
    "ambiguous_sites": review_attacks.mislabel_ambiguous_sites,
    "gate_veto": review_attacks.mislabel_known_clips,
    "preserve_errors": review_attacks.preserve_errors,
}
