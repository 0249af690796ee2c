"""The static report of a simulation: the dashboard's views, with the simulator's own measurements."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import quote

from msgspec.structs import replace

from maskvote.atomic_files import write_file
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.dashboard.charts import Point, build_chart
from maskvote.cloud.api.dashboard.downloads import encode_suspects
from maskvote.cloud.api.dashboard.page import list_trusted_accuracies, render_page
from maskvote.cloud.api.views import Overview, Suspects
from maskvote.errors import StalledError

FETCH_TIMEOUT_S = 30.0
MAX_PLOTTED_FALSE_POSITIVE_RATE = 20


@dataclass(frozen=True, kw_only=True)
class RunResults:
    """`summary` is that of summary.json, `attackers` are sensor indexes, and `suspects` is complete."""

    title: str
    summary: Mapping[str, Any]
    radio_budget_s: float
    attackers: Collection[int] = ()
    suspects: Suspects | None = None
    notes: Sequence[str] = ()


def fetch_overview(operator_config_file: Path) -> Overview | None:
    """Return the best-informed cloud node's overview, or None if none answers."""
    client = ApiClient(operator_config_file, FETCH_TIMEOUT_S)
    try:
        client.get_status()  # Unlike get_view, it fails without retries if every node is down.
        return client.get_view("overview", Overview)
    except StalledError:
        return None


def _list_test_accuracies(summary: Mapping[str, Any]) -> list[Point]:
    accuracies = {0: summary.get("initial_balanced_accuracy")}
    accuracies |= {row["version"]: row.get("balanced_accuracy") for row in summary["rounds"]}
    return [(version, accuracy) for version, accuracy in accuracies.items() if accuracy is not None]


def _apply_measured_rollout(overview: Overview, shares: Mapping[str, float]) -> Overview:
    """The cloud learns of a sensor's release at its next wake, which follows the end of the run."""
    if overview.field is None:
        return overview
    evaluation = overview.field.evaluation
    rows = [replace(row, release_share=shares.get(row.district_id)) for row in evaluation.districts]
    return replace(overview, field=replace(overview.field, evaluation=replace(evaluation, districts=rows)))


def write_report(path: Path, overview: Overview | None, run: RunResults) -> None:
    overview = overview and _apply_measured_rollout(overview, run.summary["release_share_by_district"])
    accuracies = {
        "test clips": _list_test_accuracies(run.summary),
        "trusted clips": list_trusted_accuracies(overview),
    }
    roc_points = [
        point for point in run.summary.get("roc_curve", ()) if point[0] <= MAX_PLOTTED_FALSE_POSITIVE_RATE
    ]
    page = render_page(
        "report.html",
        overview,
        run=run,
        accuracy_chart=build_chart(accuracies, min_y_step=1),
        roc_chart=build_chart({"test clips": roc_points}, min_y_step=1),
        suspects_url=run.suspects
        and f"data:text/csv;charset=utf-8,{quote(encode_suspects(run.suspects), ',')}",
    )
    write_file(path, page)
