"""Prints the tables of journal/radio-baselines.md, and plots accuracy against radio time.

    python -m benchmarks.radio_baselines.report RESULTS --target builtin 91.3 91.1 91.4 --plot FILE.png

A family's targets, one per seed, come from benchmarks/pooled_baselines.py. Methods are compared on the mean
curve of the seeds, at the first evaluated version that reaches an accuracy, with each one's best schedule.
"""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter

from benchmarks.radio_baselines.results import BYTES_PER_SECOND, create_parser, load_results

METHOD_LABELS = {
    "standard": "maskvote, attacked",
    "three_bits": "maskvote with 3 bits, attacked",
    "sign_voting": "Sign voting",
    "sign_voting_attacked": "Sign voting, attacked",
    "ideal_coding": "FedPM, ideal random coding",
    "random_coding": "FedPM, random coding",
    "fedpm": "FedPM",
    "fedadam": "FedAvg, server Adam",
    "fedadam_attacked": "FedAvg, server Adam, attacked",
    "fedavg": "FedAvg, server momentum",
}


def compute_best_curve(runs_by_name, method):
    """Return (seconds, the best accuracy so far) over the schedules of `method`, averaged over the seeds."""
    curves = [
        np.mean([[run["mean_bytes"], run["accuracies"]] for run in runs], axis=0)
        for name, runs in runs_by_name.items()
        if name.partition("@")[0] == method
    ]
    sizes, accuracies = np.hstack(curves or [np.empty((2, 0))])
    order = np.argsort(sizes)
    return sizes[order] / BYTES_PER_SECOND, np.maximum.accumulate(accuracies[order])


def format_first_seconds(seconds, accuracies, target):
    if not len(seconds):
        return ""
    reached = np.asarray(seconds)[np.asarray(accuracies) >= target]
    return f"{reached[0]:.2f}" if len(reached) else "never"


def print_table(title, columns, rows):
    print(f"\n{title}\n")
    for cells in (columns, ["---"] * len(columns), *rows):
        print(f"| {' | '.join(cells)} |")


def print_comparison(results, targets, margin):
    rows = []
    for method, label in METHOD_LABELS.items():
        cells = [
            format_first_seconds(
                *compute_best_curve(results[family], method), np.mean([*values.values()]) + margin
            )
            for family, values in targets.items()
        ]
        if any(cells):
            rows.append([label, *cells])
    print_table(f"Seconds to the target + {margin}", ["Method", *(f"`{family}`" for family in targets)], rows)


def format_cluster_row(family, runs, targets):
    summaries = [run["summary"] for run in runs]
    seconds = [np.divide(run["mean_bytes"], BYTES_PER_SECOND) for run in runs]
    return [
        f"`{family}`",
        " / ".join(f"{targets[run['seed']]:.1f}" for run in runs),
        " / ".join(f"{summary['balanced_accuracy']:.1f}" for summary in summaries),
        " / ".join(
            format_first_seconds(values, run["accuracies"], targets[run["seed"]])
            for values, run in zip(seconds, runs, strict=True)
        ),
        f"{np.mean([item['radio_seconds_mean'] - item['listening_seconds_mean'] for item in summaries]):.1f}",
        *(
            f"{max(item[key] for item in summaries):.1f}"
            for key in ("radio_seconds_max", "radio_seconds_worst_hour")
        ),
    ]


def print_cluster_runs(results, targets, name):
    columns = [
        "Family",
        "Target",
        "Release",
        "s to target",
        "Whole run, mean s",
        "Worst sensor",
        "Worst hour",
    ]
    families = [family for family in targets if name in results[family]]
    print_table(
        name,
        columns,
        [format_cluster_row(family, results[family][name], targets[family]) for family in families],
    )


def plot_curves(axes, family, runs_by_name, target):
    for index, (method, label) in enumerate(METHOD_LABELS.items()):
        seconds, accuracies = compute_best_curve(runs_by_name, method)
        if len(seconds):
            style = {"color": f"C{index}"} if index else {"color": "black", "linewidth": 2.4, "zorder": 3}
            axes.plot(seconds, accuracies, label=label, **style)
    axes.axhline(target, color="gray", linestyle="--", linewidth=1, label="Target")
    axes.set(xscale="log", xlim=(0.1, 100), ylim=(target - 4, target + 3), title=family)
    axes.set(xlabel="Radio seconds per sensor", ylabel="Balanced accuracy, %")
    axes.xaxis.set_major_formatter(StrMethodFormatter("{x:g}"))
    axes.grid(alpha=0.25)


def save_plot(results, targets, path):
    row_count = -(-len(targets) // 2)
    figure = Figure((11, 1 + 3.4 * row_count), layout="constrained")
    for index, (family, values) in enumerate(targets.items()):
        plot_curves(
            figure.add_subplot(row_count, 2, index + 1), family, results[family], np.mean([*values.values()])
        )
    figure.legend(
        *figure.axes[0].get_legend_handles_labels(), loc="outside lower center", ncols=4, frameon=False
    )
    figure.savefig(path, dpi=100)


def write_report(arguments):
    results = load_results(arguments.results, arguments.seeds)
    targets = {
        family: dict(zip(arguments.seeds, map(float, values), strict=True))
        for family, *values in arguments.target
    }
    names = {name for family in targets for name, runs in results[family].items() if "summary" in runs[0]}
    for name in sorted(names):
        print_cluster_runs(results, targets, name)
    for margin in (0, 1):
        print_comparison(results, targets, margin)
    if arguments.plot:
        save_plot(results, targets, arguments.plot)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--target", nargs="+", action="append", required=True, metavar="FAMILY PERCENT")
    parser.add_argument("--plot", type=Path)
    write_report(parser.parse_args())
