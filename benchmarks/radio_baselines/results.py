"""The results directory: one JSON file per run."""

import argparse
import json
from collections import defaultdict
from pathlib import Path

from maskvote.simulation.signals import FAMILY_NAMES

BYTES_PER_SECOND = 2500
RESULT_FORMAT = 2
REPORT_SEEDS = (911, 912, 913)


def create_parser(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("results", type=Path, help="directory of the result files")
    parser.add_argument("--families", nargs="+", default=FAMILY_NAMES, choices=FAMILY_NAMES)
    parser.add_argument("--seeds", type=int, nargs="+", default=REPORT_SEEDS)
    return parser


def get_result_path(directory, name, family, seed):
    return directory / f"{name}-{family}-{seed}.json"


def save_result(directory, name, family, seed, values):
    """`values` has at least `mean_bytes` and `accuracies`, one element per evaluated version."""
    directory.mkdir(parents=True, exist_ok=True)
    result = {"format": RESULT_FORMAT, "name": name, "family": family, "seed": seed, **values}
    get_result_path(directory, name, family, seed).write_text(json.dumps(result))
    size_kb, accuracy = values["mean_bytes"][-1] / 1000, values["accuracies"][-1]
    print(f"{name}, {family}, seed {seed}: {accuracy:.1f}% at {size_kb:.1f} kB", flush=True)


def load_results(directory, seeds):
    """Return {family: {name: results in the order of their seeds}}."""
    results = defaultdict(lambda: defaultdict(list))
    for path in sorted(directory.glob("*.json")):
        result = json.loads(path.read_text())
        if result["format"] != RESULT_FORMAT:
            raise ValueError(f"{path}: format is {result['format']}, expected {RESULT_FORMAT}")
        if result["seed"] in seeds:
            results[result["family"]][result["name"]].append(result)
    return results
