"""Renders the dashboard. Every value is escaped, and the page may run only its refresh script."""

import base64
import hashlib
import re
from functools import cache
from importlib.resources import files
from typing import Any

import jinja2

from maskvote.cloud.api.dashboard import charts
from maskvote.cloud.api.dashboard.findings import format_count, iterate_findings, summarize_districts
from maskvote.cloud.api.views import Overview
from maskvote.time_format import format_time

REFRESH_INTERVAL_S = 5
# A restore after disk loss skips version numbers. The chart starts after a larger gap, which would fill it.
MAX_CHART_VERSION_GAP = 1000
REFRESH_SCRIPT = (files(__package__) / "templates" / "refresh.js").read_text(encoding="utf-8")
_SCRIPT_HASH = base64.b64encode(hashlib.sha256(REFRESH_SCRIPT.encode()).digest()).decode()
SCRIPT_SOURCE = f"'sha256-{_SCRIPT_HASH}'"
CONTENT_SECURITY_POLICY = (
    "default-src 'none'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; "
    f"script-src {SCRIPT_SOURCE}; connect-src 'self'"
)


def build_page_headers(security_policy: str) -> dict[str, str]:
    return {
        "Content-Type": "text/html; charset=utf-8",
        "Content-Security-Policy": f"{security_policy}; frame-ancestors 'none'",
        "Cache-Control": "no-store",
        "Referrer-Policy": "no-referrer",
        "X-Content-Type-Options": "nosniff",
    }


PAGE_HEADERS = build_page_headers(CONTENT_SECURITY_POLICY)


def format_number(value: float | None, digits: int = 0, unit: str = "") -> str:
    return "n/a" if value is None else f"{value:,.{digits}f}{unit}"


@cache
def _load_environment() -> jinja2.Environment:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
        auto_reload=False,
    )
    environment.filters.update(
        number=format_number,
        counted=format_count,
        time=lambda time_s: format_time(time_s).removesuffix("Z"),
        split_commands=re.compile(r"`(maskvote[^`]*)`").split,
    )
    environment.globals.update(
        plot=charts,
        content_security_policy=CONTENT_SECURITY_POLICY,
    )
    return environment


def compile_dashboard_templates() -> None:
    """Fill the cache, so that the first request does not wait for the compiler."""
    for name in ("dashboard", "live", "base", "components", "cluster", "field", "training"):
        _load_environment().get_template(f"{name}.html")


def list_trusted_accuracies(overview: Overview | None) -> list[charts.Point]:
    """Return the chart's points: those after the last gap of over MAX_CHART_VERSION_GAP versions."""
    points: list[charts.Point] = []
    for row in overview.versions if overview else ():
        if row.trusted_accuracy is not None:
            if points and row.version - points[-1][0] > MAX_CHART_VERSION_GAP:
                points.clear()
            points.append((row.version, row.trusted_accuracy))
    return points


def render_page(template: str, overview: Overview | None, **values: Any) -> str:
    districts = summarize_districts(overview) if overview else []
    values |= {"refresh_interval_s": REFRESH_INTERVAL_S, "refresh_script": REFRESH_SCRIPT}
    return _load_environment().get_template(template).render(overview=overview, districts=districts, **values)


def render_dashboard(overview: Overview | None, failure: str = "", is_refused: bool = False) -> str:
    """Without `overview`, the page shows `failure`: no cloud node answers, or the credential `is_refused`."""
    return render_page(
        "dashboard.html",
        overview,
        failure=failure,
        is_refused=is_refused,
        findings=list(iterate_findings(overview)) if overview else [],
        accuracy_chart=charts.build_chart({"trusted clips": list_trusted_accuracies(overview)}, min_y_step=1),
    )
