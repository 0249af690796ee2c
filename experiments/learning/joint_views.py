"""Self-training of a network that reads both views in one pass (journal/joint-views.md).

    python -m experiments.learning.joint_views --family field --seed 1 --case none --triggers comb tone

It prints the figures of benchmarks/learning/fleet_size.py. The patch layer gets the inputs of both views, and
everything else is the production code. Where that code scores a single view, both inputs get that view, which
is how a steady sound appears. The guards against backdoors therefore see no sound that only one view has.
"""

import argparse
import json
import sys
from contextlib import ExitStack
from functools import partial
from unittest.mock import patch

import numpy as np

from benchmarks.learning import common, fleet_size
from maskvote.model import network, scaling, settings
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import get_kept_shares
from maskvote.model.views import as_views
from maskvote.release import detector, materials
from maskvote.simulation.training_setup import create_scenario_settings
from maskvote.training import augmentation, distillation, local_training, pretraining, review_votes

scale_view = scaling.scale_features
# Clips per distillation step.
AUGMENTED_COUNT, SYNTHETIC_COUNT, MATERIAL_COUNT = 24, 12, 24


def as_pairs(features):
    views = as_views(features)
    return np.broadcast_to(views, (len(views), 2, views.shape[2]))


def scale_pairs(fitted, features):
    views = as_views(features)
    inputs = [scale_view(fitted, views[:, index]) for index in range(views.shape[1])]
    return np.concatenate([inputs[0], inputs[-1]], axis=2)


def compute_scores(model_settings, shares, features):
    return network.compute_logits(network.apply_mask(model_settings, shares), features)


def compute_view_margins(model_settings, publication, features):
    """The joint margin stands for the full view's."""
    shares = get_kept_shares(model_settings, publication.levels)
    scores = [compute_scores(model_settings, shares, part) for part in (features, features[:, -1])]
    return np.stack(scores, axis=1) - np.float32(publication.threshold)


def join_batches(first, second, join=distillation.join_batches):
    return join(
        *(distillation.Batch(as_pairs(part.features), part.compute_errors) for part in (first, second))
    )


def draw_pairs(draw_views, fitted, clips, count, rng):
    """Call `draw_views` on each view of `clips`, with the same random draws."""
    seed = rng.integers(2**63)
    parts = [LabelledClips(clips.features[:, index], clips.labels) for index in range(2)]
    return np.stack([draw_views(fitted, part, count, np.random.default_rng(seed)) for part in parts], axis=1)


def draw_teacher_batches(teacher, initial, clips, step_count, rng):
    """As in release/materials.py, but the two views of an input belong to one clip."""
    fitted, no_leaks = teacher.network.settings.scaling, clips.features[~clips.labels]
    drawn = rng.choice(clips.features, AUGMENTED_COUNT * step_count)
    faint = materials.draw_faint_leaks(fitted, clips, materials.FAINT_LEAKS_PER_STEP * step_count, rng)
    features = np.concatenate(
        [
            pretraining.augment_clips(fitted, drawn, no_leaks, 0, 0, rng, pretraining.STREET_SOUND_SHARE),
            faint.reshape(-1, *drawn.shape[1:]),
            draw_pairs(augmentation.synthesize_features, fitted, clips, SYNTHETIC_COUNT * step_count, rng),
            draw_pairs(distillation.draw_material_inputs, fitted, clips, MATERIAL_COUNT * step_count, rng),
        ]
    )
    margins, initial_margins = (entry.compute_margins(features) for entry in (teacher, initial))
    changes = network.compute_probabilities(margins) - network.compute_probabilities(initial_margins)
    weights = distillation.compute_sampling_weights(margins) + materials.LEARNED_CHANGE_WEIGHT * np.abs(
        changes
    )
    shape = step_count, materials.BATCH_SIZE
    return distillation.draw_batches(features, margins + teacher.threshold, weights, shape, rng)


def compute_unnormalized_votes(headroom, *arguments, compute_votes=review_votes.compute_expected_votes):
    """Normalize only the layers above `headroom` times the round's median norm, which no sensor knows yet."""

    def scale_layers(layers, _, scale=local_training._scale_layers):
        norms = [np.linalg.norm(layer, axis=1) for layer in layers]
        parts = [
            scale([layer], arguments[0].vote_rms * np.minimum(1, norm / (headroom * np.median(norm))))
            for layer, norm in zip(layers, norms, strict=True)
        ]
        return np.hstack(parts)

    with patch.object(local_training, "_scale_layers", scale_layers):
        return compute_votes(*arguments)


def patch_network(stack):
    """Replace each function in every module of the product that has imported it."""
    replacements = [
        (scaling.scale_features, scale_pairs),
        (network.run_highest_view, network.run_forward),
        (network.compute_scores, compute_scores),
        (local_training.compute_view_margins, compute_view_margins),
        (distillation.join_batches, join_batches),
        (materials.draw_teacher_batches, draw_teacher_batches),
    ]
    for module in [module for name, module in sys.modules.items() if name.startswith("maskvote")]:
        for original, replacement in replacements:
            if getattr(module, original.__name__, None) is original:
                stack.enter_context(patch.object(module, original.__name__, replacement))
    stack.enter_context(patch.object(settings, "INPUT_COUNT", 2 * scaling.INPUT_COUNT))
    stack.enter_context(
        patch.object(
            detector.Detector,
            "compute_margins",
            lambda self, features: network.compute_logits(self.network, features) - self.threshold,
        )
    )
    stack.enter_context(
        patch.object(common, "load_settings", create_scenario_settings)
    )  # Not the cached ones.


def run_experiment():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--family", default="field")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--case", default="none")
    parser.add_argument("--size", type=int, default=1_000_000)
    parser.add_argument("--triggers", nargs="+", default=[], help="also measure these, without an attack")
    parser.add_argument("--comb-clips", type=int, default=pretraining.COMB_CLIP_COUNT, help="in version 0")
    parser.add_argument("--headroom", type=float, help="see compute_unnormalized_votes")
    arguments = parser.parse_args()
    key = fleet_size.RunKey(arguments.case, arguments.family, arguments.size, "self_training", arguments.seed)
    with ExitStack() as stack:
        patch_network(stack)
        stack.enter_context(patch.object(pretraining, "COMB_CLIP_COUNT", arguments.comb_clips))
        if arguments.headroom:
            compute_votes = partial(compute_unnormalized_votes, arguments.headroom)
            stack.enter_context(patch.object(review_votes, "compute_expected_votes", compute_votes))
        print(json.dumps({"key": key._asdict(), **fleet_size.measure_run(key, arguments.triggers)}))


if __name__ == "__main__":
    run_experiment()
