"""Prints the Markdown tables of journal/attack-results.md from results files of sweep.py.

    python -m benchmarks.attacks.report results.jsonl [references.jsonl] [--all]

A cell is the mean over the seeds, then the worst seed in parentheses. For several cases it is the highest
mean, the highest single seed of any of them, and the case with that mean. --all adds the other rules' tables
and lists single cases.
"""

import argparse
from pathlib import Path
from statistics import mean

from benchmarks.attacks.suites import CONDITIONS, CURVE_ATTACKS, CURVE_SHARES, SUITES, TABLE
from benchmarks.attacks.sweep import Results, compute_losses, get_baseline_key, read_results

LOSS_NAMES = ("accuracy", "recall", "material")
LOSS_TITLES = ("Accuracy", "Recall", "Worst material")
LIMITS = {"accuracy": 1.5, "recall": 3.0, "material": 6.0}  # points, as a mean over the seeds
PROMISED_ACCURACY_LOSS = 3.0  # points, on every seed


class Report:
    def __init__(self, results: Results) -> None:
        self.results = {key: run for key, run in results.items() if run}
        self.seeds = sorted({seed for _, _, seed in results})

    def list_runs(self, case: str, rule: str = "robust") -> list[dict]:
        return [self.results[case, rule, seed] for seed in self.seeds if (case, rule, seed) in self.results]

    def list_losses(self, case: str, name: str = "accuracy", rule: str = "robust") -> list[float]:
        keys = [(case, rule, seed) for seed in self.seeds]
        keys = [key for key in keys if key in self.results and get_baseline_key(*key) in self.results]
        return [compute_losses(self.results, *key)[name] for key in keys]

    def is_complete(self, case: str, rule: str) -> bool:
        return len(self.list_losses(case, rule=rule)) == len(self.seeds)

    def format_loss(self, case: str, name: str = "accuracy", rule: str = "robust") -> str:
        return format_values(self.list_losses(case, name, rule))

    def format_mean(self, case: str, name: str, rule: str = "robust") -> str:
        values = [run[name] for run in self.list_runs(case, rule) if run[name] is not None]
        return f"{mean(values):.1f}" if values else "-"

    def format_difference(self, first: tuple[str, str], second: tuple[str, str], material: str = "") -> str:
        """Return the accuracy of `first` minus that of `second`, both (case, rule), or on a material."""
        accuracies = [
            [
                run["material_accuracy"][material] if material else run["accuracy"]
                for run in self.list_runs(*key)
            ]
            for key in (first, second)
        ]
        return format_values([a - b for a, b in zip(*accuracies, strict=False)])


def format_values(values: list[float]) -> str:
    return f"{mean(values):.1f} ({max(values):.1f})".replace("-0.0", "0.0") if values else "-"


def print_table(title: str, header: list[str], rows: list[list[str]]) -> None:
    print(f"\n### {title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(row + ['-'] * (len(header) - len(row)))} |")


def print_cases(report: Report, title: str, cases: list[str]) -> None:
    rows = [
        [
            f"`{case}`",
            *(report.format_loss(case, name) for name in LOSS_NAMES),
            report.format_loss(case, rule="mean"),
            *(report.format_mean(case, name) for name in ("precision", "suspect_recall")),
        ]
        for case in cases
    ]
    header = [
        "Case",
        *LOSS_TITLES,
        "Accuracy, `mean`",
        "Precision",
        "Listed",
    ]
    print_table(title, header, rows)


def format_worst_case(report: Report, labels: dict[str, str], name: str, rule: str) -> str:
    """Return the highest mean loss of the cases in `labels`, their highest single loss, and the label of the
    case with that mean."""
    losses = {case: report.list_losses(case, name, rule) for case in labels}
    losses = {case: values for case, values in losses.items() if values}
    if not losses:
        return "-"
    worst = max(losses, key=lambda case: mean(losses[case]))
    cell = f"{mean(losses[worst]):.1f} ({max(map(max, losses.values())):.1f}) {labels[worst]}"
    return cell.replace("-0.0", "0.0").strip()


def list_broken_limits(report: Report, case: str, rule: str) -> list[str]:
    """Return the losses whose mean exceeds LIMITS, and "accuracy" if any seed breaks the promise."""
    losses = {name: report.list_losses(case, name, rule) for name in LOSS_NAMES}
    return [
        name
        for name, values in losses.items()
        if mean(values) > LIMITS[name] or (name == "accuracy" and max(values) > PROMISED_ACCURACY_LOSS)
    ]


def print_attack_table(report: Report, rule: str) -> None:
    rows = []
    for attack, variants in TABLE.items():
        labels = {attack + v: f"`{v or 'even'}`" if len(variants) > 1 else "" for v in variants}
        labels = {case: label for case, label in labels.items() if report.is_complete(case, rule)}
        if labels:
            cells = [format_worst_case(report, labels, name, rule) for name in LIMITS]
            rows.append([f"`{attack}`", str(len(labels)), *cells])
    print_table(f"Worst placement of each attack, `{rule}`", ["Attack", "Cases", *LOSS_TITLES], rows)


def print_misses(report: Report) -> None:
    rows = [
        [
            f"`{case}`",
            ", ".join(names),
            *(report.format_loss(case, name) for name in LOSS_NAMES),
        ]
        for case in SUITES["table"]
        if report.is_complete(case, "robust") and (names := list_broken_limits(report, case, "robust"))
    ]
    print_table("Cases over a limit", ["Case", "Limits", *LOSS_TITLES], rows)


def print_rule_comparison(report: Report, rules: list[str]) -> None:
    """Compare `rules` on the cases of the table that all of them completed."""
    cases = [case for case in SUITES["table"] if all(report.is_complete(case, rule) for rule in rules)]
    rows = [
        [
            f"`{rule}`",
            report.format_mean("none", "accuracy", rule),
            str(sum(bool(list_broken_limits(report, case, rule)) for case in cases)),
            *(
                format_worst_case(report, {case: f"`{case}`" for case in cases}, name, rule)
                for name in LIMITS
            ),
        ]
        for rule in rules
    ]
    header = ["Rule", "Attack-free accuracy", "Cases over a limit", *LOSS_TITLES]
    print_table(f"Worst of the {len(cases)} cases that every rule completed", header, rows)
    rows = [
        [f"`{attack}`", *(format_worst_case(report, labels, "accuracy", rule) for rule in rules)]
        for attack, variants in TABLE.items()
        if len(labels := {attack + variant: "" for variant in variants if attack + variant in cases}) > 1
    ]
    title = "Worst placement under each rule"
    print_table(title, ["Attack", *(f"`{rule}`" for rule in rules)], rows)
    harmless = [
        f"`{attack}`"
        for attack, variants in TABLE.items()
        if all(
            report.is_complete(attack + v, "mean") and not list_broken_limits(report, attack + v, "mean")
            for v in variants
        )
    ]
    print(f"\nWithin every limit even under `mean`: {', '.join(harmless) or 'none'}.")


def print_conditions(report: Report) -> None:
    rows = [
        [
            f"`{modifier or 'default'}`",
            report.format_mean(f"none{modifier}", "accuracy"),
            report.format_difference((f"none{modifier}", "mean"), (f"none{modifier}", "robust")),
            format_values([run["honest_listed"] for run in report.list_runs(f"none{modifier}")]),
            *(report.format_loss(attack + modifier) for attack in ("adaptive", "adaptive+s0.15")),
            report.format_mean(f"none{modifier}", "votes_per_sensor"),
        ]
        for modifier in ("", *(f"+{name}" for name in (*CONDITIONS, "cohort500", "cohort250", "cohort100")))
    ]
    header = [
        "Fleet",
        "Accuracy",
        "Cost of the defense",
        "Honest listed",
        "`adaptive`",
        "`+s0.15`",
        "Votes per sensor",
    ]
    print_table("Fleets", header, rows)

    rows = [
        [
            name,
            *(
                report.format_difference(("none", "robust"), (f"none+skew{index}", "robust"), m)
                for m in ("", name)
            ),
        ]
        for index, name in enumerate(sorted(report.list_runs("none")[0]["material_accuracy"]))
    ]
    print_table("Skewed availability", ["Material", "Overall", "That material"], rows)

    rows = [
        [
            f"`{attack}`, `{rule}`",
            *(report.format_loss(f"{attack}+share{share}", rule=rule) for share in CURVE_SHARES),
        ]
        for attack in CURVE_ATTACKS
        for rule in ("robust", "mean")
    ]
    print_table("Share of attackers", ["Attack, rule", *(f"{share}%" for share in CURVE_SHARES)], rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("--all", action="store_true")
    arguments = parser.parse_args()
    full_report = Report({key: run for path in arguments.results for key, run in read_results(path).items()})
    rule_names = sorted(
        {rule for _, rule, _ in full_report.results}, key=lambda rule: (rule != "robust", rule)
    )
    for rule_name in rule_names if arguments.all else rule_names[:1]:
        print_attack_table(full_report, rule_name)
    print_rule_comparison(full_report, [rule for rule in rule_names if rule != "oracle"])
    if full_report.list_runs("none"):
        print_misses(full_report)
        print_conditions(full_report)
    for suite_name in ("kinds", "weak", "conditions") if arguments.all else ():
        print_cases(full_report, f"Every case of `@{suite_name}`", SUITES[suite_name])
