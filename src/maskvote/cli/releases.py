"""`maskvote releases list` and `releases show`."""

from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import astuple

from maskvote.cli.operator_options import CsvOption, LimitOption, Session
from maskvote.cli.output import format_cell, print_json, print_structs, print_table
from maskvote.time_format import format_time

if TYPE_CHECKING:
    from maskvote.cloud.api.release_history import ReleaseDetails, ReleaseRow
    from maskvote.protocol.stages import FieldComparison


def _describe_source(row: "ReleaseRow") -> str:
    return row.source if row.original_number is None else f"{row.source}, mask of {row.original_number}"


def run_list_command(session: Session, limit: LimitOption = 20, is_csv: CsvOption = False) -> None:
    """List the latest releases, and the candidates that were not deployed."""
    from maskvote.cloud.api.release_history import ReleaseRow

    releases = session.client.get_view("releases", list[ReleaseRow], {"limit": limit})
    if session.is_json or is_csv:
        print_structs(ReleaseRow, releases, session.is_json, is_csv)
        return
    rows = [
        (
            row.number,
            format_time(row.time_s),
            row.status,
            _describe_source(row),
            None if row.trusted_accuracy is None else f"{row.trusted_accuracy:.1f}%",
            row.approver or None,
            row.mask_sha256[:8] or None,
            row.note,
        )
        for row in releases
    ]
    print_table(("release", "time", "status", "source", "accuracy", "approver", "mask", "note"), rows)


def run_show_command(
    session: Session,
    number: Annotated[
        int | None, typer.Argument(min=0, max=2**32 - 1, help="See `releases list`. Default: the latest.")
    ] = None,
) -> None:
    """Show a release's inputs, its figures at the gate and in the field, and who approved it."""
    from maskvote.cloud.api.release_history import ReleaseDetails

    details = session.client.get_view("release", ReleaseDetails, {"number": number})
    if session.is_json:
        print_json(details)
        return
    _print_summary(details)
    if (gate := details.gate) is not None:
        clips = f"{gate.leak_clip_count:,} leak and {gate.no_leak_clip_count:,} no_leak clips"
        print(f"\nGate, on {clips}, with each threshold fitted to the trusted clips:")
        print_structs(type(gate.masks[0]), gate.masks, False, False)
    if (field := details.field) is not None:
        _print_comparison(field)
    print("\nHistory:")
    rows = [(format_time(row.time_s), row.event, row.operator or None, row.reason) for row in details.events]
    print_table(("time", "event", "operator", "reason"), rows)


def _print_comparison(field: "FieldComparison") -> None:
    print(f"\nField, at {field.describe_turnout()}; % called a leak:")
    groups = {"leak": field.leak, "no_leak": field.no_leak, "not labelled leak": field.alarms}
    print_table(
        ("clips", "sensors", "deployed", "staged"),
        [(name, *astuple(rates)) for name, rates in groups.items()],
    )
    changes = {
        "balanced accuracy": field.accuracy_change,
        "suspect clips": field.alarm_change,
        "accuracy, at all sensors": field.plain_accuracy_change,
        "accuracy, without the most favorable": field.lowest_accuracy_change,
        "accuracy, without the least favorable": field.highest_accuracy_change,
    }
    rows = [(name, *(astuple(change) if change else [None] * 3)) for name, change in changes.items()]
    print()
    print_table(("robust change", "points", "standard error", "sensors"), rows)


def _print_summary(details: "ReleaseDetails") -> None:
    row = details.release
    lines = {
        "Release": f"{row.number}, {row.status}",
        "Note": row.note,
        "Source": _describe_source(row),
        "Approver": row.approver or "none",
        "Mask": row.mask_sha256,
        "Accuracy": row.trusted_accuracy
        and f"{row.trusted_accuracy}% of the held-out clips, at its threshold",
        "Finding": details.gate_finding,
    }
    if (inputs := details.inputs) is not None:
        baseline = "none" if inputs.deployed_number is None else f"release {inputs.deployed_number}"
        lines |= {
            "Version": f"{inputs.version_number}, step {inputs.step}, mask {inputs.version_mask_sha256}",
            "Trusted": f"{inputs.trusted_clip_count:,} clips, SHA-256 {inputs.trusted_sha256}",
            "Sensors": f"{inputs.sensor_count:,} active; "
            f"{inputs.labelled_sensor_count:,} with imported labels",
            "Log": f"computed from the state at entry {inputs.entry_index}",
            "Baseline": baseline,
        }
    print("\n".join(f"{label:<10}{format_cell(text)}" for label, text in lines.items() if text))
