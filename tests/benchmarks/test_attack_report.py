"""The attack table covers what it claims, and its report names the worst case."""

from benchmarks.attacks.cases import build_scenario, get_baseline_case
from benchmarks.attacks.measure import FALSE_POSITIVE_RATES
from benchmarks.attacks.report import Report, format_worst_case, list_broken_limits
from benchmarks.attacks.suites import SUITES
from maskvote.simulation.attacks.kinds import KINDS


def create_run(accuracy):
    recalls = {"all": 90.0, "iron": 90.0}
    return {
        "accuracy": accuracy,
        "false_positive_rate": 5.0,
        "material_accuracy": {"iron": accuracy},
        "recalls": {name: [recall] * len(FALSE_POSITIVE_RATES) for name, recall in recalls.items()},
    }


def test_every_case_resolves_and_the_table_covers_every_kind():
    scenarios = [build_scenario(case, 0) for case in SUITES["table"]]
    assert {attack.kind for scenario in scenarios for attack in scenario.attacks} == set(KINDS)
    for case, scenario in zip(SUITES["table"], scenarios, strict=True):
        baseline = build_scenario(get_baseline_case(case), 0)
        assert (baseline.fleet, baseline.availability) == (scenario.fleet, scenario.availability)
        assert all(attack.strength == 0 for attack in baseline.attacks)


def test_report_names_the_highest_mean_and_the_highest_single_loss():
    accuracies = {"none": (90, 90, 90), "adaptive": (89, 89, 88), "adaptive+whole": (90, 90, 86.5)}
    report = Report(
        {
            (case, "robust", seed): create_run(values[seed])
            for case, values in accuracies.items()
            for seed in range(3)
        }
    )
    labels = {"adaptive": "even", "adaptive+whole": "whole"}
    assert format_worst_case(report, labels, "accuracy", "robust") == "1.3 (3.5) even"
    assert [list_broken_limits(report, case, "robust") for case in labels] == [[], ["accuracy"]]
