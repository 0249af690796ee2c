"""Runs a benchmark of benchmarks/learning with a design that lost; journal/one-bit-mask.md and
journal/release-distillation.md have the results.

    python -m experiments.learning.variants random_view accuracy --families field --seeds 1 2
    python -m experiments.learning.variants two_sided backdoors --cases poison:band_noise reverse:band_noise
"""

import argparse
import importlib
import sys

import numpy as np

from experiments.learning.rate_penalty import distill_with_rate_penalty
from maskvote.aggregation import robust, tally
from maskvote.model import network
from maskvote.model.views import select_views
from maskvote.release import computation, materials, trigger_search
from maskvote.simulation import in_process
from maskvote.training import distillation, local_training, pretraining, vote

FULL_WEIGHT_RMS = 0.55  # of a clipped vote at full strength
ASSUMED_WRONG_SHARE = 0.05


def train_on_random_view():
    """Halves a sensor's computation, and raises the false alarms on hum and pumps."""
    rng = np.random.default_rng(0)

    def run_random_view(masked, features):
        return network.run_forward(masked, select_views(features, rng.integers(2)))

    network.run_highest_view = local_training.run_highest_view = run_random_view


def send_vote_weights():
    """Every vote has full strength and a 3-bit weight, so a weak vote also brings less dither noise."""
    weights = {}

    def encode_votes(settings, round_number, indexes, expected):
        strengths = np.sqrt(np.mean(expected**2, axis=1)) / FULL_WEIGHT_RMS
        rounded = np.clip(np.ceil(8 * strengths), 1, 8) / 8
        weights.update(zip(indexes.tolist(), rounded, strict=True))
        return vote.encode_votes(settings, round_number, indexes, expected / rounded[:, None])

    def decode_votes(settings, round_number, indexes, payloads):
        factors = np.array([weights[index] for index in indexes.tolist()], np.float32)
        return factors[:, None] * vote.decode_votes(settings, round_number, indexes, payloads)

    in_process.encode_votes, robust.decode_votes, tally.decode_votes = (
        encode_votes,
        decode_votes,
        decode_votes,
    )


def bound_both_sides():
    """A noise may not raise a score either. That removes reverse backdoors, and leaks that resemble
    noises."""

    def compute_bounds(clean, noisy, threshold):
        return np.minimum(clean, threshold + trigger_search.MAX_MARGIN), clean

    trigger_search.compute_bounds, trigger_search.UPPER_BOUND_WEIGHT = compute_bounds, 1.0


def draw_noises_at_random():
    trigger_search.MAX_OFFSPRING_SHARE = 0.0


def omit_interference():
    pretraining.DISTURBED_SHARE = distillation.DISTURBED_CLIP_COUNT = 0


def omit_materials():
    """The student forgets the materials that the trusted clips lack."""
    materials.MATERIAL_CLIPS_PER_STEP = materials.LEARNED_CHANGE_WEIGHT = 0
    trigger_search.vary_materials = lambda scaling, features, rng: features


def correct_label_noise():
    """Sensors train on each label's posterior, given that a share of the labels is wrong."""

    def compute_gradient(masked, features, labels, clip_weights):
        leak = network.compute_probabilities(network.run_highest_view(masked, features).logits)
        likelihoods = np.where(labels, 1 - ASSUMED_WRONG_SHARE, ASSUMED_WRONG_SHARE)
        posteriors = leak * likelihoods / (leak * likelihoods + (1 - leak) * (1 - likelihoods))
        return network.compute_cross_entropy_gradient(masked, features, posteriors, clip_weights)

    local_training.compute_cross_entropy_gradient = compute_gradient


def penalize_code_length():
    computation.distill_mask = distill_with_rate_penalty


VARIANTS = {
    "rate_penalty": penalize_code_length,
    "no_materials": omit_materials,
    "label_noise": correct_label_noise,
    "random_view": train_on_random_view,
    "vote_weights": send_vote_weights,
    "two_sided": bound_both_sides,
    "random_noises": draw_noises_at_random,
    "no_interference": omit_interference,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("benchmark", choices=["accuracy", "backdoors"])
    arguments, sys.argv[1:] = parser.parse_known_args()
    VARIANTS[arguments.variant]()
    importlib.import_module(f"benchmarks.learning.{arguments.benchmark}").run_benchmark()
