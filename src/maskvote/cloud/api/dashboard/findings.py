"""Selects what needs the operator's attention in an overview, for the cluster and for each district."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from maskvote.cloud.api.views import DistrictRow, Overview
from maskvote.cloud.field.views import EvaluationRow, LabelProgressRow
from maskvote.release.advice import describe_missing_clips

Severity = Literal["critical", "warning"]


@dataclass(frozen=True)
class Finding:
    """`section_id` is the page's section with the details."""

    severity: Severity
    title: str
    section_id: str
    detail: str = ""


@dataclass(frozen=True)
class DistrictSummary:
    training: DistrictRow
    evaluation: EvaluationRow
    labels: LabelProgressRow
    findings: list[Finding]


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def iterate_findings(overview: Overview) -> Iterator[Finding]:
    field, suspects, progress = overview.field, overview.suspects, overview.status.progress
    if field is None or suspects is None or progress is None:
        return
    if count := field.alarms.leak_count:
        detail = "Inspect them, and close each with its outcome."
        if not (unlabelled_count := field.alarms.unlabelled_leak_count):
            detail = "Each has a label. An alarm ends after two quiet nights."
        elif unlabelled_count < count:
            detail = f"Inspect the {unlabelled_count:,} without a label, and close each with its outcome."
        severity: Severity = "critical" if unlabelled_count else "warning"
        yield Finding(severity, format_count(count, "leak alarm"), "alarms", detail)
    if overview.release is None:
        yield Finding("warning", "No release", "release", "Sensors detect leaks with version 0.")
    if advice := describe_missing_clips((progress.missing_no_leak_clips, progress.missing_leak_clips)):
        yield Finding("warning", "Too few trusted clips", "release", f"To resist attackers, {advice}.")
    if overview.withheld_note:
        title = "Release withheld" if progress.unapproved_version is None else "Release needs approval"
        effect = (
            f"Sensors keep release {overview.release.number}"
            if overview.release
            else "Sensors keep version 0"
        )
        yield Finding("warning", title, "release", f"{effect}.")
    fleet, drift_count = field.evaluation.fleet, sum(bool(row.drift) for row in field.evaluation.districts)
    if fleet.drift or drift_count:
        yield Finding(
            "warning",
            f"Drift in {'the whole fleet' if fleet.drift else format_count(drift_count, 'district')}",
            "evaluation",
            "Import recent labels, add recent clips with `maskvote trusted add`, and run `maskvote retrain`.",
        )
    for count, noun, section_id, detail in (
        (field.alarms.silent_count, "silent sensor", "silent", "They detect no leaks. Check them on site."),
        (
            suspects.sensor_count,
            "suspect sensor",
            "suspects",
            "Inspect them; nothing is revoked automatically.",
        ),
        (len(suspects.districts), "suspect district", "suspects", "Inspect their sensors and gateways."),
        (
            len(suspects.uncovered_districts),
            "uncovered district",
            "districts",
            "Add clips from there with `maskvote trusted add`.",
        ),
    ):
        if count:
            yield Finding("warning", format_count(count, noun), section_id, detail)


def summarize_districts(overview: Overview) -> list[DistrictSummary]:
    """Districts with critical findings come first, then those with warnings, then by their leak alarms."""
    field, suspects = overview.field, overview.suspects
    if field is None or suspects is None:
        return []
    connected = {
        index for index, row in enumerate(overview.status.gateways) if row.state not in ("down", "revoked")
    }
    names_by_finding = {
        Finding("critical", "leak", "alarms"): {
            row.district_id for row in field.evaluation.districts if row.leak_count
        },
        Finding("critical", "no gateway", "nodes"): {
            row.district_id
            for row in overview.districts
            if connected.isdisjoint((row.primary_gateway, row.standby_gateway))
        },
        Finding("warning", "no report", "evaluation"): set(field.evaluation.unreported_districts),
        Finding("warning", "suspect", "suspects"): {row.district_id for row in suspects.districts},
        Finding("warning", "drift", "evaluation"): {
            row.district_id for row in field.evaluation.districts if row.drift
        },
        Finding("warning", "uncovered", "district-terms"): {
            row.district_id for row in suspects.uncovered_districts
        },
    }
    summaries = [
        DistrictSummary(
            row,
            evaluation,
            labels,
            [finding for finding, names in names_by_finding.items() if row.district_id in names],
        )
        # A district that is added between the queries is missing from the end of some lists.
        for row, evaluation, labels in zip(
            overview.districts, field.evaluation.districts, field.labels.districts, strict=False
        )
    ]
    return sorted(summaries, key=_rank_district)


def _rank_district(summary: DistrictSummary) -> tuple[bool, int, int]:
    has_no_critical = all(finding.severity != "critical" for finding in summary.findings)
    return has_no_critical, -len(summary.findings), -summary.evaluation.leak_count
