"""Trains a fleet, lets it idle for one to two longest sleeps, runs `retrain`, and reports both schedules.

    python -m benchmarks.second_schedule SCENARIO_FILE OUTPUT_DIRECTORY --seed 4001 [--rollback] [--load-test]

The second schedule counts from the command. Stages are off, so its release goes to the whole fleet at once.
A deployed cluster first compares a later release on samples of the fleet. Those nights are not counted.
With --rollback, the fleet then idles again, and `rollback` returns it to the first release: that is row 3.
The month has the second schedule.
"""

import argparse
import sys
from pathlib import Path

from maskvote.simulation.run import run_scenario

DURATION_KEYS = ("duration_to_release_s", "duration_to_50_percent_s", "training_duration_s")
STAGES_NOTE = (
    "Stages are off: a later release is counted as deployed to the whole fleet at once. In production, "
    "its stages add nights of comparison on samples of the fleet."
)


def format_number(value: float | None, digit_count: int = 2, factor: float = 1.0) -> str:
    return "none" if value is None else f"{value * factor:,.{digit_count}f}"


def format_table(titles: list[str], rows: list[list]) -> str:
    return "\n".join(f"| {' | '.join(map(str, row))} |" for row in [titles, ["---"] * len(titles), *rows])


def list_schedule_rounds(summary: dict, schedule_index: int) -> list[dict]:
    start, *later = (schedule["start_version"] for schedule in summary["schedules"][schedule_index:])
    return [row for row in summary["rounds"] if start < row["version"] <= min(later, default=row["version"])]


def format_schedules(summary: dict) -> str:
    rows, lines = [], []
    for index, schedule in enumerate(summary["schedules"]):
        rounds, is_new = (
            list_schedule_rounds(summary, index),
            (schedule["release_number"] or 0)
            >= schedule["start_version"] + bool(list_schedule_rounds(summary, index)),
        )
        rows.append(
            [
                index + 1,
                len(rounds),
                schedule["release_number"] if is_new else "WITHHELD",
                *(format_number(schedule[key], 2, 1 / 3600) for key in DURATION_KEYS),
                format_number(schedule["radio_seconds_mean"], 3),
                format_number(schedule["radio_seconds_mean_at_99_percent"], 3),
                format_number(schedule.get("balanced_accuracy")),
                format_number(schedule.get("leak_recall_at_1pct_false_positives")),
            ]
        )
        counts = " ".join(f"{row['attacker_votes_counted']}/{row['votes_counted']}" for row in rounds)
        shares = [row["attacker_votes_counted"] / max(1, row["votes_counted"]) for row in rounds] or [0]
        lines.append(
            f"- Schedule {index + 1}, the attackers' share of the counted votes: {shares[0]:.1%} in the "
            f"first round, {sum(shares) / len(shares):.1%} on average, {max(shares):.1%} at most. "
            f"By round: {counts}."
        )
    titles = [
        "Schedule",
        "Rounds",
        "Release",
        "Hours to the release",
        "To 50%",
        "To 99%",
        "Radio seconds",
        "Of those, to 99%",
    ]
    lines += [f"- Not released: {summary['release_note']}."] * bool(summary["release_note"])
    lines += [f"- Approved at once: {summary['approval_reason']}."] * bool(summary["approval_reason"])
    lines += [f"- {STAGES_NOTE}"] * (len(rows) > 1)
    lines.append(f"- Radio seconds per month: {format_number(summary.get('radio_seconds_per_month'))}.")
    lines.append(f"- Violations: {'; '.join(summary['violations']) or 'none'}.")
    return "\n".join([format_table([*titles, "Accuracy", "Recall at 1%"], rows), "", *lines])


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--rollback", action="store_true")
    parser.add_argument("--load-test", action="store_true", help="run `load-test` in place of `simulate`")
    arguments = parser.parse_args()
    summary = run_scenario(
        arguments.scenario_file,
        seed=arguments.seed,
        output_directory=arguments.output_directory,
        is_load_test=arguments.load_test,
        schedule_count=2,
        has_rollback=arguments.rollback,
        has_month=True,
    ).summary
    print(f"\n{format_schedules(summary)}")
    sys.exit(bool(summary["violations"]))


if __name__ == "__main__":
    run_benchmark()
