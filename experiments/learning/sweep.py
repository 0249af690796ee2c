"""Compares variants of the learning defaults, with the production arithmetic, a plain mean and no attackers.

    python -m experiments.learning.sweep '' 'round_count=20' 'update.MOMENTUM=0.8;group_count=1'

A variant is a list of NAME=VALUE, separated by semicolons. NAME is a field of TrainingSettings, a field of
FleetOptions, or MODULE.CONSTANT such as training.optimizer.MOMENTUM. VALUE is a Python literal, so text needs
quotes: "variant='no_rotation'" applies that alternative design from variants.py. Radio time is estimated from
the real codec's sizes, for 60% attendance.
"""

import argparse
import ast
import dataclasses
import functools
import multiprocessing
import sys

import numpy as np

from experiments.learning import tuning_families, variants
from maskvote.model import model_file as model
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.settings import create_settings, select_shared_clips
from maskvote.protocol.mask_codec import encode_levels
from maskvote.release.gate import split_trusted_clips
from maskvote.simulation import fleet_data, signals
from maskvote.training import local_training as training
from maskvote.training import optimizer as update
from maskvote.training.vote import decode_votes, encode_votes

ATTENDANCE, OVERHEAD_BYTES, BYTES_PER_SECOND = 0.6, 412, 2500
fleet_data.get_family = lambda name: tuning_families.FAMILIES.get(name) or signals.get_family(name)


@dataclasses.dataclass(frozen=True)
class FleetOptions:
    sensor_count: int = 1000
    leak_free_share: float | None = None
    train_clips_per_sensor: int = 32
    trusted_clip_count: int = 400


@functools.cache
def load_fleet(family, seed, options):
    arguments = dataclasses.asdict(options)
    sensor_count = arguments.pop("sensor_count")
    sizes = fleet_data.draw_district_sizes(seed, sensor_count, min(20, sensor_count))
    test_count = 10_000 // sensor_count
    return fleet_data.generate_fleet_data(family, seed, sizes, test_clips_per_sensor=test_count, **arguments)


def parse_variant(text):
    """Return (fleet options, all other assignments)."""
    values = {
        name: ast.literal_eval(value) for name, value in (part.split("=") for part in text.split(";") if part)
    }
    names = [field.name for field in dataclasses.fields(FleetOptions) if field.name in values]
    return FleetOptions(**{name: values.pop(name) for name in names}), values


def train_fleet(fleet, settings, state, first_round=1):
    """Yield the publication of each version, from the starting one to the end of the schedule."""
    rng = np.random.default_rng([settings.seed, first_round])
    shared = [select_shared_clips(fleet.trusted, index) for index in range(len(fleet.train))]
    while True:
        publication = update.create_publication(settings, state, fleet.trusted)
        yield publication
        if update.is_schedule_finished(settings, state):
            return
        online = np.flatnonzero(rng.random(len(fleet.train)) < ATTENDANCE)
        clips = [fleet.train[index] for index in online]
        expected = training.compute_expected_votes(settings, publication, clips, [shared[i] for i in online])
        round_number = first_round + state.step
        votes = decode_votes(
            settings, round_number, online, encode_votes(settings, round_number, online, expected)
        )
        weights = np.ones(len(online))
        tally = votes.sum_rows(weights[None])[0] / (votes.count_sent(weights) + 2)
        state = update.apply_tally(settings, state, tally, trusted=fleet.trusted, vote_count=len(online))


def estimate_download_bytes(publications):
    """Return the expected download of a whole run; the gap between two attendances is geometric."""
    return sum(
        ATTENDANCE**2
        * (1 - ATTENDANCE) ** (gap - 1)
        * len(encode_levels(new.levels, publications[max(0, version - gap)].levels))
        for version, new in enumerate(publications)
        for gap in range(1, 7)
    )


def run_variant(job):
    """Runs in a fresh child process, so that patched constants do not outlive it."""
    family, seed, text = job
    options, values = parse_variant(text)
    fleet = load_fleet(family, seed, options)
    for name in [name for name in values if "." in name]:
        module, constant = name.rsplit(".", 1)
        variants.replace_everywhere(sys.modules[f"maskvote.{module}"], constant, values.pop(name))
    if "variant" in values:
        variants.VARIANTS[values.pop("variant")]()
    settings = create_settings(fleet.trusted, seed, **values)
    publications = list(
        train_fleet(
            fleet, settings, update.initialize_optimizer(settings, split_trusted_clips(fleet.trusted)[0])
        )
    )
    round_count, accuracies = len(publications) - 1, []
    for version in (0, round_count // 4, round_count // 2, round_count):
        is_leak = model.predict_clips(
            model.Model(settings, publications[version], version), fleet.test.features
        )[1]
        accuracies.append(compute_balanced_accuracy(is_leak, fleet.test.labels))
    fixed_bytes = ATTENDANCE * round_count * (OVERHEAD_BYTES + settings.vote_size_bytes)
    return *accuracies, (fixed_bytes + estimate_download_bytes(publications)) / BYTES_PER_SECOND, round_count


def run_sweep():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("variants", nargs="+")
    parser.add_argument(
        "--families", nargs="+", default=["builtin", "independent_a", *tuning_families.FAMILIES]
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--workers", type=int, default=12)
    arguments = parser.parse_args()
    jobs = [
        (family, seed, text)
        for text in arguments.variants
        for family in arguments.families
        for seed in arguments.seeds
    ]
    for family, seed, text in jobs:
        load_fleet(family, seed, parse_variant(text)[0])
    print("final mean | at 0, 1/4, 1/2 of the rounds | final by family | radio s | rounds | variant")
    with multiprocessing.get_context("fork").Pool(arguments.workers, maxtasksperchild=1) as pool:
        results = pool.imap(run_variant, jobs)
        for text in arguments.variants:
            table = np.array([[next(results) for _ in arguments.seeds] for _ in arguments.families]).mean(1)
            mean = table.mean(0)
            cells = f"{mean[3]:.2f} | {mean[:3].round(1)} | {table[:, 3].round(1)} | {mean[4]:.1f}"
            print(f"{cells} | {mean[5]:.0f} | {text or 'default'}", flush=True)


if __name__ == "__main__":
    run_sweep()
