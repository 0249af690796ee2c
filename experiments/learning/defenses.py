"""Four defenses against poisoning that were not adopted; journal/defenses-beyond-the-rule.md has the results.

    python -m experiments.learning.defenses bound_influence hide:none+n200+d8+equal+trusted10+unlabelled80 1

The case is one of benchmarks/attacks/setups.py. Each defense replaces run_in_process.
"""

import argparse
import dataclasses
import json
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.attacks import sparse_labels
from maskvote.aggregation import robust, rounds
from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.features import extract_features
from maskvote.model.mask import get_kept_shares, round_to_levels
from maskvote.simulation import in_process
from maskvote.simulation.fleet_data import generate_waveforms
from maskvote.simulation.in_process import run_in_process
from maskvote.training import optimizer, preconditioning, review_votes
from maskvote.training.vote import NOISE_VARIANCE

INFLUENCE_QUANTILE, INFLUENCE_FACTOR = 0.3, 2.0
TEACHER_COUNT, VISITED_SITE_COUNT = 3, 10


def bound_influence(scenario, fleet, settings):
    """Lower a sensor's trust once the sum of its weighted votes is much longer than most sensors' sums."""
    sums = np.zeros((len(fleet.train), settings.vote_bit_count), np.float32)
    noises, fit_probes = np.zeros(len(sums)), robust.fit_probes

    def fit_bounded_probes(config, sample, *arguments):
        fit, indexes = fit_probes(config, sample, *arguments), sample.sensor_indexes
        energies = np.maximum(np.mean(sums[indexes] ** 2, axis=1) - noises[indexes], 0.3)
        limit = INFLUENCE_FACTOR * np.quantile(energies, INFLUENCE_QUANTILE)
        trust = (fit.assessment.trust * np.minimum(1, limit / energies) ** 2).astype(np.float32)
        sums[indexes] += (trust * sample.weights)[:, None] * sample.votes
        noises[indexes] += (trust * sample.weights) ** 2 * NOISE_VARIANCE
        return dataclasses.replace(fit, assessment=dataclasses.replace(fit.assessment, trust=trust))

    with patch.object(robust, "fit_probes", fit_bounded_probes):
        return run_in_process(scenario, fleet, settings)


def scale_weak_tallies(scenario, fleet, settings):
    """Make each step proportional to its tally's RMS, less the dither's, relative to the first round's."""
    strengths = {}

    def apply_posterior(settings, state, probabilities, trusted, vote_count):
        strength = max(np.mean((2 * probabilities - 1) ** 2) - NOISE_VARIANCE / vote_count, 1e-9) ** 0.5
        factor = min(1.0, float(strength / strengths.setdefault(state.teacher is None, strength)))
        slower = replace(settings, learning_rate=factor * settings.learning_rate)
        return optimizer.apply_posterior(slower, state, probabilities, trusted, vote_count)

    with patch.object(rounds, "apply_posterior", apply_posterior):
        return run_in_process(scenario, fleet, settings)


def skip_orthogonalization(scenario, fleet, settings):
    """Keep a tally's weak directions weak."""
    with patch.object(preconditioning, "NEWTON_SCHULZ_STEP_COUNT", 0):
        return run_in_process(scenario, fleet, settings)


def train_several_teachers(scenario, fleet, settings):
    """Train teachers on disjoint voters. The review starts at their median and uses their median margin."""
    run_round, compute_margins, initial_settings = (
        in_process.run_round,
        review_votes.compute_margins,
        settings,
    )

    def train_teacher(group):
        def run_group_round(settings, state, plan, votes):
            rows = votes.sensor_indexes % TEACHER_COUNT == group
            votes = in_process.RoundVotes(votes.sensor_indexes[rows], votes.payloads[rows], {}, None)
            state, diagnostics = run_round(settings, state, plan, votes)
            return replace(state, is_finished=state.optimizer.teacher is not None), diagnostics

        with patch.object(in_process, "run_round", run_group_round):
            return run_in_process(scenario, fleet, settings)

    runs = [train_teacher(group) for group in range(TEACHER_COUNT)]
    teachers, settings, state = [run.state.publication for run in runs], runs[0].settings, runs[0].state
    shares = np.median([get_kept_shares(settings, teacher.levels) for teacher in teachers], axis=0)
    start = replace(
        state.optimizer, levels=round_to_levels(settings, shares), positions=shares.astype("<f2").tobytes()
    )
    median = optimizer.create_publication(settings, start, fleet.trusted)
    state = rounds.LearningState(replace(start, teacher=median), median, False)

    def compute_median_margins(settings, publication, features):
        members = teachers if publication == median else [publication]
        return np.median([compute_margins(settings, member, features) for member in members], axis=0)

    with (
        patch.object(in_process, "initialize_state", lambda *_: state),
        patch.object(
            in_process, "Teachers", lambda *_: review_votes.Teachers(median, runs[0].publications[0])
        ),
        patch.object(review_votes, "compute_margins", compute_median_margins),
    ):
        run = run_in_process(scenario, fleet, initial_settings)
    return dataclasses.replace(run, publications=runs[0].publications[:-1] + run.publications)


def visit_disputed_sites(scenario, fleet, settings):
    """Train again after a crew has recorded trusted clips at the sites with the most distrust."""
    totals, fit_probes = np.zeros(len(fleet.train)), robust.fit_probes

    def record_distrust(config, sample, *arguments):
        fit = fit_probes(config, sample, *arguments)
        totals[sample.sensor_indexes] += 1 - fit.assessment.trust
        return fit

    with patch.object(robust, "fit_probes", record_distrust):
        run_in_process(scenario, fleet, settings)
    parts = [fleet.trusted]
    for index in np.argsort(totals)[-VISITED_SITE_COUNT:].tolist():
        waveforms, labels = generate_waveforms(fleet.source, index, "train")
        parts.append(LabelledClips(extract_features(waveforms, fleet.source.sample_rate_hz), labels))
    return run_in_process(scenario, dataclasses.replace(fleet, trusted=concatenate_clips(parts)), settings)


DEFENSES = {
    defense.__name__: defense
    for defense in (
        bound_influence,
        scale_weak_tallies,
        skip_orthogonalization,
        train_several_teachers,
        visit_disputed_sites,
    )
}


def run_experiment():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("defense", choices=DEFENSES)
    parser.add_argument("case")
    parser.add_argument("seed", type=int)
    arguments = parser.parse_args()
    with patch.object(sparse_labels, "run_in_process", DEFENSES[arguments.defense]):
        print(json.dumps(sparse_labels.measure_run(arguments.case, "robust", arguments.seed)))


if __name__ == "__main__":
    run_experiment()
