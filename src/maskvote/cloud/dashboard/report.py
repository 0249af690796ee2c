"""The static report of a simulation: the dashboard's views, with the simulator's own measurements."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from maskvote.atomic_files import write_file
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.views import Overview
from maskvote.cloud.dashboard.page import render_page
from maskvote.errors import StalledError

FETCH_TIMEOUT_S = 3.0


@dataclass(frozen=True, kw_only=True)
class RunResults:
    """`summary` is the content of summary.json; `attackers` are sensor indexes; accuracies are in percent."""

    title: str
    summary: Mapping[str, Any]
    radio_budget_s: float
    district_test_accuracy: Mapping[int, float] = field(default_factory=dict)
    attackers: Collection[int] = ()
    notes: Sequence[str] = ()


def fetch_overview(operator_config_file: Path) -> Overview | None:
    """Return the best-informed cloud node's overview, or None if none answers."""
    try:
        return ApiClient(operator_config_file, FETCH_TIMEOUT_S).get_view("overview", Overview)
    except StalledError:
        return None


def write_report(path: Path, overview: Overview | None, run: RunResults) -> None:
    rounds = [row for row in run.summary.get("rounds", ()) if row.get("balanced_accuracy") is not None]
    test_accuracy = [(row["version"], row["balanced_accuracy"]) for row in rounds]
    write_file(path, render_page("report.html", overview, test_accuracy, run=run))
