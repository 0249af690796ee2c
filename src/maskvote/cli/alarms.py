"""`maskvote alarms` and `maskvote evaluate`."""

import sys
from typing import Annotated

import typer
from msgspec.structs import astuple

from maskvote.cli.operator_options import CsvOption, LimitOption, Session
from maskvote.cli.output import format_cell, print_rows, print_table
from maskvote.time_format import format_time

_NOT_CURRENT_WARNING = (
    "This list is not current: its cloud node may lack recent reports and commands; see `maskvote status`."
)
_EVENT_HEADER = ("sensor_id", "sequence", "state", "start", "logged", "alarm_id", "cause", "is_current")
_EVALUATION_HEADER = (
    *(
        "district",
        "sensors",
        "release_%",
        "reporting",
        "clips",
        "accuracy_%",
        "recall_%",
        "false_positives_%",
    ),
    *("alarms_%", "new_per_1000", "uncertain_%", "leaks", "silent", "drift"),
)


def run_alarms_command(
    session: Session,
    limit: LimitOption = 2_000_000,
    is_history: Annotated[
        bool, typer.Option("--history", help="List each start and end of an alarm.")
    ] = False,
    is_csv: CsvOption = False,
) -> None:
    """List the sensors with a persistent leak or uncertain sound, and the silent ones, most urgent first."""
    from maskvote.cloud.field.views import ALARM_COLUMNS, AlarmEventRow, Alarms, list_alarm_cells

    if is_history:
        events = session.client.get_view("alarm-events", list[AlarmEventRow], {"limit": limit})
        if events and not events[0].is_current:
            print(_NOT_CURRENT_WARNING, file=sys.stderr)
        cells = [(*row[:3], *map(format_time, row[3:5]), *row[5:]) for row in map(astuple, events)]
        print_rows(_EVENT_HEADER, cells, session.is_json, is_csv)
        return
    view = session.client.get_view("alarms", Alarms, {"limit": limit})
    if not view.is_current:
        print(_NOT_CURRENT_WARNING, file=sys.stderr)
    if not view.has_release:
        print("No version is released yet, so the sensors detect leaks with version 0.", file=sys.stderr)
    if view.unreported_districts:
        print(
            f"{len(view.unreported_districts)} districts have not reported since this cloud node started, "
            "so their alarms may be missing or outdated; see `maskvote districts list`.",
            file=sys.stderr,
        )
    rows = list_alarm_cells(view)
    if not (session.is_json or is_csv):
        print(
            f"Leaks: {view.leak_count:,}; uncertain: {view.uncertain_count:,}; silent: {view.silent_count:,}"
        )
        if not rows:
            return
        print()
    print_rows(ALARM_COLUMNS, rows, session.is_json, is_csv)


def run_evaluate_command(session: Session, is_csv: CsvOption = False) -> None:
    """Show, per district, the release's accuracy in the field, its alarm rates and its rollout, and any
    drift."""
    from maskvote.cloud.field.views import Evaluation, EvaluationRow

    view = session.client.get_view("evaluation", Evaluation)
    point, is_table = view.operating_point, not (session.is_json or is_csv)
    if is_table:
        estimate = "" if point.estimated_per_1000 is None else f", estimated {point.estimated_per_1000:g}"
        print(f"Release:       {'none yet' if view.release is None else view.release}")
        print(f"False alarms:  set to {point.false_alarms_per_1000:g} per 1,000 sensors and night{estimate}")
        print(
            f"Alarm rule:    {point.night_count} consecutive recorded nights with a score above "
            f"{point.threshold_margin:+.2f}, or {point.backstop_night_count} above "
            f"{point.backstop_margin:+.2f}" + (f" ({point.note})\n" if point.note else "\n")
        )
        print_table(
            _EVALUATION_HEADER,
            [(*astuple(row)[:-1], bool(row.drift)) for row in (*view.districts, view.fleet)],
        )
    else:
        # Each row repeats what applies to the whole fleet, so the rows stay one per district.
        names, shared = (
            EvaluationRow.__struct_fields__,
            (view.release, *astuple(point), *astuple(view.fleet)[1:]),
        )
        header = (*names, "release", *point.__struct_fields__, *(f"fleet_{name}" for name in names[1:]))
        print_rows(header, [(*astuple(row), *shared) for row in view.districts], session.is_json, is_csv)
    alerts = [f"Drift in the whole fleet: {view.fleet.drift}."] * bool(view.fleet.drift)
    alerts += [
        f"Drift in {format_cell(row.district_id)}: {row.drift}." for row in view.districts if row.drift
    ]
    if alerts:
        alerts.append(
            "Import recent labels, add recent clips with `maskvote trusted add`, and run `maskvote retrain`."
        )
    if view.unreported_districts:
        alerts.append(
            f"{len(view.unreported_districts)} districts have not reported since this cloud node started."
        )
    if alerts:
        print("", *alerts, sep="\n", file=sys.stdout if is_table else sys.stderr)
