"""Trains 200,000 sensors on the simulator's real cluster, with and without attacks, loss and node failures.

    MASKVOTE_CLIP_CACHE=cache python -m benchmarks.full_size RESULTS_DIRECTORY --seeds 911 912 913 --jobs 3

Every case is scenarios/full_size.toml with one change. The directory gets each run's scenario, output and
summary. A run that already has a summary there is not repeated, so the same command resumes or only reports.
A run needs 15 GB of memory, and 5 GB of disk while it lasts.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import tomli_w

from maskvote.simulation.scenario import draw_district_sizes

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
# The two weak attacks cost the most accuracy in the attack suite, on this material.
WEAK_ATTACKS, TARGET_MATERIAL = ("tuned_material", "relabel_material"), "plastic"
SEED_CASES = ("adaptive", "none", *WEAK_ATTACKS)
FIRST_SEED_CASES = ("loss", "failures")
HIGH_LOSS_RATE, FAULT_ROUND = 0.1, 10
COLUMNS = {
    "balanced_accuracy": ("Accuracy", 1, ".2f"),
    "leak_recall": ("Recall", 1, ".1f"),
    "radio_seconds_mean": ("Mean radio, s", 1, ".2f"),
    "radio_seconds_worst_hour": ("Worst hour", 1, ".1f"),
    "radio_seconds_max": ("Worst sensor", 1, ".1f"),
    "channel_occupancy_max": ("Channel, %", 100, ".1f"),
    "training_duration_s": ("Hours", 1 / 3600, ".1f"),
    "attacked_district_count": ("Attacked districts", 1, "d"),
    "attacked_suspect_district_count": ("Listed", 1, "d"),
    "honest_suspect_district_count": ("Honest listed", 1, "d"),
    "delayed_rounds": ("Delayed", 1, "d"),
    "wall_seconds": ("Minutes", 1 / 60, ".1f"),
}


def build_scenario_keys(base: dict, case: str, seed: int) -> dict:
    keys = base | {"seed": seed}
    if case == "none":
        del keys["attack"]
    elif case in WEAK_ATTACKS:
        attack = tomllib.loads((SCENARIO_DIRECTORY / "attacks" / f"{case}.toml").read_text())["attack"][0]
        keys["attack"] = [base["attack"][0] | attack | {"target_material": TARGET_MATERIAL}]
    elif case == "loss":
        keys["radio"] = base["radio"] | {"loss_rate": HIGH_LOSS_RATE}
    elif case == "failures":
        fleet = [base["fleet"][key] for key in ("sensors", "districts", "size_spread", "max_district_size")]
        largest_index = int(np.argmax(draw_district_sizes(seed, *fleet)))
        fault = {"round": FAULT_ROUND, "phase": "report", "action": "kill"}
        keys["fault"] = [fault | {"target": name} for name in ("cloud:leader", f"gateway:{largest_index}")]
    return keys


def run_case(base: dict, case: str, seed: int, results_directory: Path) -> dict | None:
    """Return the run's summary, or None if it failed. A failed run's output directory is kept."""
    output_directory = results_directory / f"{case}-{seed}"
    scenario_file, log_file, summary_file = map(output_directory.with_suffix, (".toml", ".log", ".json"))
    if not summary_file.exists():
        scenario_file.write_text(tomli_w.dumps(build_scenario_keys(base, case, seed)))
        arguments = ["simulate", scenario_file, "--output-directory", output_directory]
        with log_file.open("w") as log:
            status = subprocess.call([sys.executable, "-m", "maskvote", *arguments], stdout=log, stderr=log)
        if status:
            print(f"{case}, seed {seed}: exit status {status}; see {log_file}", file=sys.stderr)
            return None
        (output_directory / "summary.json").rename(summary_file)
        shutil.rmtree(output_directory)
    return json.loads(summary_file.read_text())


def format_table(summaries: dict[tuple[str, int], dict]) -> str:
    """`summaries` is by (case, seed). The loss is in points against the seed's attack-free run."""
    titles = ["Case", "Seed", "Loss", *(title for title, _, _ in COLUMNS.values())]
    rows = [titles, ["---"] * len(titles)]
    for (case, seed), summary in summaries.items():
        reference = summaries.get(("none", seed))
        loss = f"{reference['balanced_accuracy'] - summary['balanced_accuracy']:.2f}" if reference else ""
        cells = [
            "" if summary[key] is None else format(summary[key] * factor, specification)
            for key, (_, factor, specification) in COLUMNS.items()
        ]
        rows.append([case, str(seed), loss, *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    all_cases = (*SEED_CASES, *FIRST_SEED_CASES)
    parser.add_argument("results_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[911, 912, 913])
    parser.add_argument("--cases", nargs="+", choices=all_cases, default=all_cases)
    parser.add_argument("--scenario", type=Path, default=SCENARIO_DIRECTORY / "full_size.toml")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    arguments = parser.parse_args()
    base, directory = tomllib.loads(arguments.scenario.read_text()), arguments.results_directory
    directory.mkdir(parents=True, exist_ok=True)
    runs = [
        (case, seed)
        for case in arguments.cases
        for seed in (arguments.seeds if case in SEED_CASES else arguments.seeds[:1])
    ]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        summaries = list(pool.map(lambda run: run_case(base, *run, directory), runs))
    print(format_table({run: summary for run, summary in zip(runs, summaries, strict=True) if summary}))
    sys.exit(None in summaries)


if __name__ == "__main__":
    run_benchmark()
