"""Designs that lost, as patches of the production modules (journal/network-and-mask.md)."""

import sys

import msgspec
import numpy as np

from maskvote.model import mask as model
from maskvote.model import network
from maskvote.training import local_training as training
from maskvote.training import optimizer as update
from maskvote.training import preconditioning, pretraining, vote


def replace_everywhere(module, name, value):
    """Replace module.name, also in the maskvote modules that imported it by name."""
    old = getattr(module, name)
    for module_name, other in list(sys.modules.items()):
        if module_name.startswith("maskvote.") and getattr(other, name, None) is old:
            setattr(other, name, value)


def set_levels(level_count, zero_level):
    replace_everywhere(model, "LEVEL_COUNT", level_count)
    replace_everywhere(model, "ZERO_LEVEL", zero_level)
    replace_everywhere(model, "LEVELS_PER_WEIGHT", level_count - 1 - zero_level)


def use_positive_connections(level_count=8):
    """Every connection has the sign of its frozen weight."""
    set_levels(level_count, 0)
    network.HIDDEN_GAIN = 2.0


def use_one_bit_mask():
    """The prototype's mask: 16 levels that are sharpened until each weight is wholly kept or dropped."""
    use_positive_connections(16)
    apply_tally = update.apply_tally

    def apply_sharpened_tally(settings, state, *arguments, **keywords):
        stepped = apply_tally(settings, state, *arguments, **keywords)
        positions = np.frombuffer(stepped.positions, "<f2").astype(np.float64)
        targets = 15 * np.clip(
            (positions - 0.5) / max(1e-6, 1 - stepped.step / settings.round_count) + 0.5, 0, 1
        )
        levels = np.frombuffer(state.levels, np.uint8)
        levels = np.where(np.abs(targets - levels) > 0.8, np.rint(targets), levels).astype(np.uint8)
        return msgspec.structs.replace(stepped, levels=levels.tobytes())

    update.apply_tally = apply_sharpened_tally


def use_bare_signs():
    """The prototype's decoding: a bit counts as +1 or -1, without its threshold."""
    decode_chunk = vote.VoteBlock.decode_chunk
    vote.VoteBlock.decode_chunk = lambda block, chunk: np.sign(decode_chunk(block, chunk)) * vote.VALUE_SCALE


def skip_cloud_orthogonalization():
    preconditioning.NEWTON_SCHULZ_STEP_COUNT = 0


def skip_sensor_whitening():
    training._compute_whitener = lambda values: np.eye(values.shape[2], dtype=np.float32)


def skip_rotation():
    training._apply_hartley_transform = np.copy
    training.VOTE_RMS = 0.7


def skip_curvature_damping():
    update.damp_high_curvature = lambda settings, factors, direction: direction


def skip_recording_variations():
    pretraining.vary_recordings = lambda scaling, features, no_leak_features, rng: features


def use_joint_curvature():
    """One Gauss-Newton matrix for all layers. It is as accurate on most fleets, and diverges on a few."""

    def damp_jointly(settings, factors, direction):
        rows = np.hstack([layer_rows for layer_rows, _ in factors])
        gram = rows @ rows.T + 40 * len(rows) * np.eye(len(rows), dtype=np.float32)
        return direction - np.linalg.solve(gram, rows @ direction) @ rows

    update.damp_high_curvature = damp_jointly


def use_local_whitening():
    """The prototype's vote: each sensor orthogonalizes its own gradient, and the cloud only normalizes."""
    skip_sensor_whitening()
    skip_rotation()
    compute_votes = training.compute_expected_votes

    def orthogonalize_vote(settings, expected):
        preconditioning.NEWTON_SCHULZ_STEP_COUNT = 2
        result = preconditioning.orthogonalize_layers(settings, expected) * np.sqrt(np.mean(expected**2))
        preconditioning.NEWTON_SCHULZ_STEP_COUNT = 0
        return np.clip(result, -1, 1)

    def compute_orthogonal_votes(settings, *arguments):
        votes = compute_votes(settings, *arguments)
        for row, expected in enumerate(votes):
            votes[row] = orthogonalize_vote(settings, expected)
        return votes

    replace_everywhere(training, "compute_expected_votes", compute_orthogonal_votes)


VARIANTS = {
    "one_bit_mask": use_one_bit_mask,
    "positive_connections": use_positive_connections,
    "four_bit_mask": lambda: set_levels(16, 5),
    "no_orthogonalization": skip_cloud_orthogonalization,
    "bare_signs": use_bare_signs,
    "no_sensor_whitening": skip_sensor_whitening,
    "no_rotation": skip_rotation,
    "no_curvature": skip_curvature_damping,
    "no_variations": skip_recording_variations,
    "joint_curvature": use_joint_curvature,
    "local_whitening": use_local_whitening,
}
