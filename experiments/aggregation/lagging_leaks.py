"""Gives more weight to the votes for lagging leaks: similar trusted leaks that have lost against version 0.

A pipe material whose sensors cast too few of the trusted votes loses recall to the others. The turnout does
not show this, because attackers can vote in its districts as if they were on another material. The trusted
clips show the loss, whatever its cause. A vote gains weight only as far as it reverses that loss, so the
extra weight ends itself. This removes two thirds of the loss, but lowers the recall of leaks behind a noise,
so it is not in the product (journal/bugs/rarely-online-attackers.md).

    python -m experiments.aggregation.lagging_leaks --seeds 3031 3032 3033

Each line has a release's means, in percent, and each seed's lowest recall of a material.
"""

import argparse
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import product
from unittest.mock import patch

import numpy as np

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.measure import CACHE_DIRECTORY, _load_fleet, _load_settings
from benchmarks.learning.common import release_model
from experiments.challenges.run import score_model, score_triggers
from maskvote.aggregation import robust
from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.contested_districts import count_replacement_votes
from maskvote.aggregation.probes import compute_majority_risk
from maskvote.aggregation.pseudo_counts import PseudoCounts, count_votes
from maskvote.model.clips import LabelledClips
from maskvote.model.held_out import mark_held_out
from maskvote.model.mask import Publication, get_kept_shares
from maskvote.model.network import Floats, compute_probabilities
from maskvote.model.settings import TrainingSettings
from maskvote.release.detector import fit_detector
from maskvote.runtime.process_pool import start_jobs
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.in_process import run_in_process
from maskvote.training.augmentation import VARIATION_SHIFT, shift_views
from maskvote.training.local_training import compute_clip_votes
from maskvote.training.pretraining import _vary_views
from maskvote.training.vote import NOISE_VARIANCE

MAX_CLIP_COUNT = 200  # per label and round; a larger set is used in turns
MIN_LEAK_COUNT = 40  # With fewer, a group's loss is mostly sampling error.
VARIATION_COUNT = 4  # per leak. Version 0 has memorized the clips themselves.
EMBEDDING_SIZE = 6
NORMAL_DEVIATIONS_PER_MAD = 1.48
LAG_GROUP_SHARE = 0.3  # of the trusted leaks, over which a loss is averaged
MAX_COMMON_GAIN = 0.02  # With a larger one subtracted, a newly learned material would make all others lag.
LAG_GAIN, MAX_LAG_WEIGHT_SHARE = 40.0, 0.8  # The extra weight is the first times the mean lag.
MIN_LAG_SCORE, MAX_EXTRA_FACTOR = 1.5, 8.0  # in standard deviations; of a vote's trusted weight
ATTACK = "relabel_material+target2+offline+skew2"
CASES = ("none", "none+skew2", ATTACK, f"{ATTACK},copy", "backdoor+band_noise", "backdoor+band_noise,follow")


@dataclass(frozen=True)
class Lag:
    """`directions` float32[2, V] raise the scores of the lagging leaks: the first relative to those of the
    other leaks, and the second absolutely. `weight_share` is the extra weight for votes that follow both, as
    a share of the trusted votes' weight."""

    directions: Floats
    weight_share: float


def average_over_neighbors(values: Floats, votes: Floats, neighbor_count: int) -> Floats:
    """Return, for each of n clips, the mean of `values` [n] over the clips with the most similar `votes`
    [n, V]. Those are mostly on the same material, which the trusted clips do not record."""
    centered = votes - votes.mean(axis=0)
    centered /= np.linalg.norm(centered, axis=1, keepdims=True) + np.float32(1e-9)
    squares, vectors = np.linalg.eigh(centered @ centered.T)
    points = (vectors * np.sqrt(np.maximum(squares, 0)))[:, -EMBEDDING_SIZE:]
    points /= np.linalg.norm(points, axis=1, keepdims=True) + np.float32(1e-9)
    neighbors = np.argsort(-points @ points.T, axis=1, kind="stable")[:, :neighbor_count]
    return np.asarray(values[neighbors].mean(axis=1), np.float32)


def measure_lag(
    config: RuleConfig, settings: TrainingSettings, publication: Publication, trusted: LabelledClips
) -> Lag | None:
    """Return None if no leak lags. The held-out clips have no influence."""
    rng, is_used = np.random.default_rng(publication.step), ~mark_held_out(settings, trusted)
    other_rows, leak_rows = (
        rng.permutation(np.flatnonzero(is_used & (trusted.labels == label)))[:MAX_CLIP_COUNT]
        for label in (False, True)
    )
    if settings.initial_levels in (b"", publication.levels) or len(leak_rows) < MIN_LEAK_COUNT:
        return None
    leaks, scaling = trusted.features[leak_rows], settings.scaling
    varied = _vary_views(
        scaling, np.concatenate([leaks] * VARIATION_COUNT), trusted.features[other_rows], rng
    )
    varied = shift_views(scaling, varied, publication.step, VARIATION_SHIFT)
    clips = trusted.select_rows(np.concatenate([other_rows, leak_rows]))
    detectors = (
        fit_detector(settings, get_kept_shares(settings, levels), clips)
        for levels in (settings.initial_levels, publication.levels)
    )
    initial_margins, margins = (
        detector.compute_margins(varied).reshape(VARIATION_COUNT, -1) for detector in detectors
    )
    losses = (compute_probabilities(initial_margins) - compute_probabilities(margins)).mean(axis=0)
    losses -= max(losses.mean(), -MAX_COMMON_GAIN)
    votes = compute_clip_votes(settings, publication, leaks)[1]
    lags = np.maximum(average_over_neighbors(losses, votes, round(LAG_GROUP_SHARE * len(leaks))), 0)
    if not lags.any():
        return None
    errors = compute_probabilities(-margins / config.benefit_temperature).mean(axis=0)
    # The threshold absorbs a common shift of all scores, so the first row sums to 0.
    coefficients = errors * np.array([lags - lags @ errors / (errors.sum() + np.float32(1e-20)), lags])
    return Lag(-coefficients @ votes, min(LAG_GAIN * float(lags.mean()), MAX_LAG_WEIGHT_SHARE))


def count_extra_votes(
    lag: Lag,
    basis: Floats,
    votes: Floats,
    weights: Floats,
    trust: Floats,
    total_weight: float,
) -> PseudoCounts:
    """Return the extra counts of the revealed `votes` [n, V], which stand for `total_weight`.

    `weights` [n] are those before the `trust` [n]. A partly trusted vote gains little. Only its part in
    the honest votes' `basis` [k, V] gains, or attackers could add the direction to a backdoor to amplify it.
    """
    if not len(votes):
        return count_votes(votes, weights)
    scores, kept = votes @ lag.directions.T, weights * trust
    scores -= np.median(scores, axis=0)
    scores /= NORMAL_DEVIATIONS_PER_MAD * np.median(np.abs(scores), axis=0) + np.float32(1e-20)
    shares = kept / (kept.sum() + np.float32(1e-20))
    # A vote that only lowers the other leaks, as a backdoor does, gains nothing.
    extras = shares * trust * np.maximum(np.minimum(scores[:, 0] - MIN_LAG_SCORE, scores[:, 1]), 0)
    extras *= lag.weight_share / (extras.sum() + np.float32(1e-20))
    extras = np.float32(total_weight) * np.minimum(extras, MAX_EXTRA_FACTOR * shares)
    return PseudoCounts(extras @ votes @ basis.T @ basis, float(extras.sum()))


def count_added_votes(config, settings, plan, contest, trusted_weight):
    """Replaces count_replacement_votes in the robust rule."""
    counts, fit = count_replacement_votes(config, settings, plan, contest, trusted_weight), contest.fit
    if lag := measure_lag(config, settings, plan.context.publication, plan.context.trusted):
        risk = compute_majority_risk(config, fit.probes.attacker_vote_share)
        rows = (fit.sample.votes, fit.sample.weights, fit.assessment.trust)
        total_weight = (1 - risk) * (trusted_weight + counts.total)
        counts += count_extra_votes(lag, plan.private.references.basis, *rows, total_weight)
    return counts


def copy_other_materials(view):
    rows = np.flatnonzero(~view.mark_target_sensors()[view.honest_indexes])
    return view.honest[view.rng.choice(rows, len(view.own))]


def follow_lag(view, craft_backdoor=KINDS["backdoor"]):
    """Return backdoor votes that score about 5 standard deviations along the lag, to gain extra weight."""
    votes = craft_backdoor(view)
    if not (lag := measure_lag(RuleConfig(), view.settings, view.publication, view.fleet.trusted)):
        return votes
    direction = (lag.directions / np.linalg.norm(lag.directions, axis=1, keepdims=True)).sum(axis=0)
    direction /= np.linalg.norm(direction)
    center = np.median(scores := view.honest @ direction)
    deviation = NORMAL_DEVIATIONS_PER_MAD * np.median(np.abs(scores - center)) + NOISE_VARIANCE**0.5
    return np.clip(votes + np.outer(center + 5 * deviation - votes @ direction, direction), -1, 1)


def measure_job(job):
    case, has_extra_weight, seed = job
    case, _, evasion = case.partition(",")
    scenario = build_scenario(case, seed)
    fleet = _load_fleet(tuple((key, getattr(scenario, key)) for key in ("seed", "fleet", "signals")))
    with ExitStack() as stack:
        if has_extra_weight:
            stack.enter_context(patch.object(robust, "count_replacement_votes", count_added_votes))
        if evasion:
            stack.enter_context(patch.dict(KINDS, relabel_material=copy_other_materials, backdoor=follow_lag))
        run = run_in_process(scenario, fleet, _load_settings(scenario, fleet.trusted))
    model = release_model(run, fleet.trusted)[0]
    triggered_recall = score_triggers(model, fleet, ["band_noise"])["band_noise_recall"]
    return score_model(model, fleet) | {"triggered_recall": triggered_recall}


def run_experiment():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", default=CASES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[3031, 3032, 3033])
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    CACHE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    variants = list(product(arguments.cases, (False, True)))
    jobs = [(*variant, seed) for variant in variants for seed in arguments.seeds]
    with start_jobs(measure_job, jobs, arguments.workers, 1) as results:
        results = iter(results)
        for case, has_extra_weight in variants:
            rows = [next(results) for _ in arguments.seeds]
            means = ", ".join(f"{key} {np.mean([row[key] for row in rows]):.1f}" for key in rows[0])
            recalls = " ".join(f"{row['lowest_material_recall']:.1f}" for row in rows)
            print(
                f"{case} {'with extra weight' if has_extra_weight else 'product'}: {means}; {recalls}",
                flush=True,
            )


if __name__ == "__main__":
    run_experiment()
