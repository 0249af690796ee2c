"""What the learning benchmarks share: their options, their releases and their tables."""

import argparse
from itertools import cycle, islice, product

import numpy as np
from msgspec.structs import replace

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.measure import CACHE_DIRECTORY, _load_settings
from maskvote.model.clips import encode_clips
from maskvote.model.mask import Publication, get_kept_shares
from maskvote.model.model_file import Model
from maskvote.release.computation import ReleaseInputs, compute_release, distill_release
from maskvote.release.detector import fit_threshold
from maskvote.runtime.process_pool import start_jobs
from maskvote.training.optimizer import get_positions

FAMILIES = ("builtin", "independent_a", "independent_b", "independent_c", "field")


def create_parser(description, default_cases):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cases", nargs="+", default=default_cases)
    parser.add_argument("--families", nargs="+", default=FAMILIES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[911, 912, 913])
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--families-per-case", type=int, help="rotate through the families; default: all")
    return parser


def build_family_scenario(case, family, seed):
    scenario = build_scenario(case, seed)
    return replace(scenario, signals=replace(scenario.signals, family=family))


def load_settings(scenario, trusted):
    """Return the scenario's settings. Cases that share a fleet share the cached version 0."""
    CACHE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    return _load_settings(scenario, trusted)


def release_model(run, trusted):
    """Return the release of a TrainingRun, even if the gate would withhold it, and whether it passes."""
    result = compute_release(ReleaseInputs(run.settings, run.state.optimizer, encode_clips(trusted)))
    return Model(run.settings, result.publication, len(run.publications) - 1, result.novelty), not result.note


def create_model(settings, levels, trusted):
    threshold = fit_threshold(settings, get_kept_shares(settings, levels), trusted)
    return Model(settings, Publication(levels, 0, threshold), 0)


def release_undefended_model(run, trusted):
    """Return the mask that the distillation gives without the trigger search."""
    shares = get_positions(run.state.optimizer)
    levels = distill_release(run.settings, shares, trusted, removes_backdoors=False)
    return create_model(run.settings, levels, trusted)


def compute_best_accuracy(scores, labels):
    """Return the balanced accuracy at the best threshold, which has half the noise of the deployed one's."""
    is_leak = labels[np.argsort(-scores)]
    return 50 + 50 * float((is_leak.cumsum() / is_leak.sum() - (~is_leak).cumsum() / (~is_leak).sum()).max())


def _format_means(rows):
    names = dict.fromkeys(name for row in rows for name in row)
    return ", ".join(f"{name} {np.mean([row[name] for row in rows if name in row]):.2f}" for name in names)


def print_measurements(measure, arguments):
    """Print the figures that `measure` returns by name for each (case, family, seed), and each case's
    means."""
    families, count = cycle(arguments.families), arguments.families_per_case or len(arguments.families)
    jobs = [
        job for case in arguments.cases for job in product([case], islice(families, count), arguments.seeds)
    ]
    rows_by_case = {case: [] for case in arguments.cases}
    with start_jobs(measure, jobs, arguments.workers, 1) as rows:
        for (case, family, seed), row in zip(jobs, rows, strict=True):
            print(f"{case} {family} {seed}: {_format_means([row])}", flush=True)
            rows_by_case[case].append(row)
    for case, case_rows in rows_by_case.items():
        print(f"{case} mean: {_format_means(case_rows)}")
