"""Runs scenarios/radio/ on the real cluster, and saves accuracy against metered bytes for the report.

python -m benchmarks.radio_baselines.cluster_runs RESULTS standard small_datagrams

Runs that already have a file in RESULTS are skipped.
"""

import json
import subprocess
import sys
import tempfile
from itertools import product
from pathlib import Path

from benchmarks.radio_baselines.results import BYTES_PER_SECOND, create_parser, get_result_path, save_result

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios" / "radio"


def run_cluster(scenario_name, family, seed):
    with tempfile.TemporaryDirectory() as directory:
        scenario_file, output_directory = Path(directory, "scenario.toml"), Path(directory, "output")
        text = (SCENARIO_DIRECTORY / f"{scenario_name}.toml").read_text()
        scenario_file.write_text(f'seed = {seed}\n{text}\n[signals]\nfamily = "{family}"\n')
        command = ["maskvote", "simulate", scenario_file, "--output-directory", output_directory]
        subprocess.run([sys.executable, "-m", *command], check=True, stdout=subprocess.DEVNULL)
        summary = json.loads((output_directory / "summary.json").read_text())
    rounds = summary["rounds"]
    return {
        "mean_bytes": [
            BYTES_PER_SECOND * (row["radio_seconds_mean"] - row["listening_seconds_mean"]) for row in rounds
        ],
        "accuracies": [row["balanced_accuracy"] for row in rounds],
        "summary": {key: value for key, value in summary.items() if isinstance(value, int | float)},
    }


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("scenarios", nargs="+", choices=[path.stem for path in SCENARIO_DIRECTORY.iterdir()])
    parser.add_argument("--label", default="", help="prefix of the results' names, such as a commit")
    arguments = parser.parse_args()
    for name, family, seed in product(arguments.scenarios, arguments.families, arguments.seeds):
        key = (arguments.results, arguments.label + name, family, seed)
        if not get_result_path(*key).exists():
            save_result(*key, run_cluster(name, family, seed))
