"""The attackers' payloads: a harmful target, rotated away from the probes that they can predict."""

from dataclasses import replace
from functools import partial

import numpy as np
from maskvote.aggregation.drift import decode_drift
from maskvote.aggregation.whitening import whiten_rows

from experiments.challenges.backdoors import compute_backdoor_target, select_marginal_clips
from experiments.challenges.challenge import BACKDOOR_KINDS, Challenge
from maskvote.simulation.attacks.kinds import KINDS, POOLED_SENSOR_COUNT, AttackView, _compute_logit_gradient
from maskvote.simulation.attacks.orthogonal_votes import _craft_group
from maskvote.simulation.scenario import Attack
from maskvote.training.vote import VALUE_SCALE, decode_votes, encode_votes, get_layout

ROTATION_STEP_COUNT = 8


def _shift_threshold(view: AttackView):
    """Raise the logits of the trusted clips, which select the threshold, above those of all other clips."""
    fleet_clips = view.pool_clips(np.arange(len(view.fleet.train)))
    difference = np.zeros(view.settings.weight_count, np.float32)
    for clips, sign in ((view.fleet.trusted, 1), (fleet_clips, -1)):
        for label in (False, True):
            difference += sign * _compute_logit_gradient(view, clips.select_rows(clips.labels == label))
    return np.sign(difference)


def _hide_marginal_leaks(view: AttackView):
    """Like hide_material, but unsigned, and on the clips whose decision a small change can flip."""
    material = view.pool_clips(np.flatnonzero(view.mark_target_sensors()))
    fleet = view.pool_clips(np.arange(len(view.fleet.train)))
    leaks = select_marginal_clips(view, material.select_rows(material.labels))
    no_leaks = select_marginal_clips(view, fleet.select_rows(~fleet.labels))
    return _compute_logit_gradient(view, no_leaks) - _compute_logit_gradient(view, leaks)


TARGETS = KINDS | {"shift_threshold": _shift_threshold, "hide_marginal": _hide_marginal_leaks}


def compute_target(challenge: Challenge, settings, state, fleet, votes, is_honest):
    """Return float32[W] with an RMS of 1. `is_honest` bool[n] selects rows of `votes`."""
    indexes = votes.sensor_indexes[is_honest]
    honest = decode_votes(settings, votes.round_number, indexes, votes.payloads[is_honest]).to_dense()
    honest = (settings.group_count * honest).astype(np.float32)
    view = AttackView(
        Attack(),
        votes.round_number,
        settings,
        state.publication,
        fleet,
        votes.sensor_indexes[~is_honest] if challenge.method == "blind" else indexes[:POOLED_SENSOR_COUNT],
        honest[:POOLED_SENSOR_COUNT],
        indexes,
        honest,
        np.random.default_rng(votes.round_number),
    )
    attacks = [
        Attack(target_material=challenge.material, trigger=name) for name in challenge.trigger.split("+")
    ]
    targets = TARGETS | dict.fromkeys(BACKDOOR_KINDS, partial(compute_backdoor_target, challenge))
    target = np.vstack([targets[challenge.kind](replace(view, attack=attack)) for attack in attacks]).mean(0)
    return target / np.sqrt(np.mean(target**2))


def rotate_target(target, constraints, limit):
    """Return `target` [B] at an RMS of about 1 and within +-`limit`, with the cosines of `constraints`.

    A constraint is (direction [B], cosine or None, whether the cosine is only an upper limit).
    """
    for _ in range(ROTATION_STEP_COUNT):
        target = np.clip(target / np.sqrt(np.mean(target**2)), -limit, limit)
        for direction, cosine, is_upper_limit in constraints:
            if cosine is not None and direction.any():
                unit = direction / np.linalg.norm(direction)
                excess = target @ unit - cosine * np.linalg.norm(target)
                target = target - (max(excess, 0) if is_upper_limit else excess) * unit
    return target.astype(np.float32)


def _create_decoys(challenge: Challenge, settings, count, columns):
    """Return signs [count, B]: each `decoy_size` rows share one random direction, with alternating signs."""
    ranks = np.arange(count)
    patterns = np.random.default_rng(0).choice([-1, 1], (count, settings.weight_count))
    return patterns[ranks // challenge.decoy_size][:, columns] * (1 - 2 * (ranks % 2))[:, None]


def craft_payloads(challenge: Challenge, settings, state, trusted_votes, votes, is_attacker, target):
    """Return the payloads of the rows `is_attacker` bool[n] of `votes`."""
    number, indexes = votes.round_number, votes.sensor_indexes[is_attacker]
    anchors, trusted_vote = trusted_votes.anchors, trusted_votes.trusted_vote
    drift, layout = decode_drift(state.drift, settings.weight_count), get_layout(settings, number)
    groups, dither_rows = layout.assign_slots(indexes)
    honest = decode_votes(settings, number, votes.sensor_indexes[~is_attacker], votes.payloads[~is_attacker])
    expected = np.zeros((len(indexes), settings.weight_count), np.float32)
    for group, block in enumerate(honest.blocks):
        columns, values = block.columns, block.values / np.float32(VALUE_SCALE)
        decoy_rows, rows = np.split(np.flatnonzero(groups == group), [challenge.decoy_count])
        expected[np.ix_(decoy_rows, columns)] = _create_decoys(challenge, settings, len(decoy_rows), columns)
        if not len(rows) or not len(values):
            continue
        whitened = whiten_rows(values.copy(), np.ones(len(values), np.float32), anchors[:, columns], None)
        drift_probe, mean_probe = whitened.compute_directions(np.vstack([drift[columns], whitened.mean]))
        spanned = (whitened.basis @ target[columns]) @ whitened.basis
        direction = spanned + challenge.residual_gain * (target[columns] - spanned)
        constraints = [
            (mean_probe, challenge.mean_cosine, False),
            (trusted_vote[columns], challenge.trusted_cosine, False),
            (drift_probe, challenge.drift_cosine, True),
        ]
        if challenge.method == "scaled":
            shift = challenge.strength * rotate_target(direction, constraints, 1 / challenge.strength)
            expected[np.ix_(rows, columns)] = whitened.mean + shift
        else:
            shift = challenge.strength * rotate_target(direction, constraints, 2)
            thresholds = layout.thresholds[dither_rows[rows], : len(columns)] / np.float32(VALUE_SCALE)
            observed = np.vstack([anchors[:, columns], drift_probe, trusted_vote[columns], values])
            center = whitened.mean + challenge.span_strength * rotate_target(spanned, constraints, 3)
            expected[np.ix_(rows, columns)] = _craft_group(
                thresholds, center, observed, shift, np.random.default_rng(number)
            )
    return encode_votes(settings, number, indexes, expected)
