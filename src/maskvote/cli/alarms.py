"""`maskvote alarms` and `maskvote evaluate`."""

import sys
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import astuple

from maskvote.cli.dispatch import GroupRadiusOption
from maskvote.cli.events import print_events
from maskvote.cli.operator_options import CsvOption, LimitOption, Session
from maskvote.cli.output import format_cell, print_columns, print_encoded_json, print_rows, print_table
from maskvote.errors import InputError
from maskvote.time_format import format_time

if TYPE_CHECKING:
    from maskvote.cloud.field.views import Alarms

_NOT_CURRENT_WARNING = (
    "This list is not current: its cloud node may lack recent reports and commands; see `maskvote status`."
)
_OMITTED_COLUMNS = ("latitude", "longitude", "material")
_OPTIONAL_COLUMNS = ("assignee", "work_order", "comment", "outcome", "address", "repaired")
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
    context: typer.Context,
    limit: LimitOption = 2_000_000,
    district: Annotated[str | None, typer.Option(help="Only this district.")] = None,
    sensor: Annotated[str | None, typer.Option(help="Only this sensor.")] = None,
    state: Annotated[str | None, typer.Option(help="Only leak, uncertain, silent or clear.")] = None,
    status: Annotated[
        str | None,
        typer.Option(help="all, or some of open,acknowledged,assigned,reopened,closed. Default: not closed."),
    ] = None,
    assignee: Annotated[str | None, typer.Option(help="Only this crew.")] = None,
    group_radius_m: GroupRadiusOption = None,
    is_history: Annotated[
        bool, typer.Option("--history", help="List each start and end of an alarm.")
    ] = False,
    is_events: Annotated[
        bool, typer.Option("--events", help="Print the event stream as JSON Lines.")
    ] = False,
    is_following: Annotated[bool, typer.Option("--follow", help="Likewise, and wait for more.")] = False,
    after: Annotated[str | None, typer.Option(metavar="CURSOR", help="Likewise, after that event.")] = None,
    is_csv: CsvOption = False,
    is_geojson: Annotated[bool, typer.Option("--geojson", help="Print GeoJSON (RFC 7946).")] = False,
) -> None:
    """List the sensors with a persistent leak or uncertain sound, and the silent ones, most urgent first."""
    from maskvote.cloud.field.views import ALARM_COLUMNS, AlarmEventRow, Alarms, list_alarm_cells
    from maskvote.recordings.tables import normalize_identifier

    if context.invoked_subcommand is not None:
        return _refuse_leading_options(context)
    if is_events or is_following or after is not None:
        if (
            is_csv
            or is_geojson
            or limit != 2_000_000
            or {district, sensor, state, status, assignee} != {None}
        ):
            raise InputError(
                "--events, --follow and --after exclude --csv, --geojson, --limit and the filters"
            )
        return print_events(session, after, is_following, group_radius_m)
    if is_geojson and (session.is_json or is_csv or is_history):
        raise InputError("--geojson excludes --json, --csv and --history")
    query = {"limit": limit, "district": district and normalize_identifier(district), "sensor": sensor}
    if is_history:
        if (state, status, assignee) != (None, None, None):
            raise InputError("--history excludes --state, --status and --assignee")
        events = session.client.get_view("alarm-events", list[AlarmEventRow], query)
        if events and not events[0].is_current:
            print(_NOT_CURRENT_WARNING, file=sys.stderr)
        cells = [(*row[:3], *map(format_time, row[3:5]), *row[5:]) for row in map(astuple, events)]
        return print_rows(_EVENT_HEADER, cells, session.is_json, is_csv)
    query |= {"state": state, "status": status, "assignee": assignee, "group_radius_m": group_radius_m}
    view = session.client.get_view("alarms", Alarms, query)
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
    if names := view.disconnected_districts:
        listed = ", ".join(map(format_cell, names[:10])) + f" and {len(names) - 10} more" * (len(names) > 10)
        print(
            f"The alarms of {listed} are not current, since no gateway of theirs reaches this cloud node.",
            file=sys.stderr,
        )
    if is_geojson:
        from maskvote.cloud.dispatch.geojson import encode_geojson

        print_encoded_json(encode_geojson(view))
    elif session.is_json or is_csv:
        print_rows(ALARM_COLUMNS, list_alarm_cells(view), session.is_json, is_csv)
    else:
        _print_alarm_table(view)


def _refuse_leading_options(context: typer.Context) -> None:
    """The subcommand would ignore them, even --credentials."""
    for parameter in context.command.params:
        source = context.get_parameter_source(parameter.name or "")
        if source is not None and source.name == "COMMANDLINE":
            raise InputError(f"put {parameter.opts[0]} after `alarms {context.invoked_subcommand}`")


def _print_alarm_table(view: "Alarms") -> None:
    """Omit the columns that only programs need, and the dispatchers' columns that are empty."""
    from maskvote.cloud.field.views import ALARM_COLUMNS, list_alarm_cells

    counts = f"Leaks: {view.leak_count:,}; uncertain: {view.uncertain_count:,}; silent: {view.silent_count:,}"
    counts += f"; ended, without an outcome: {view.clear_count:,}" * bool(view.clear_count)
    print(counts + f"; closed, and not ended: {view.closed_count:,}" * bool(view.closed_count))
    if view.alarms:
        columns = {
            name: cells
            for name, *cells in zip(ALARM_COLUMNS, *list_alarm_cells(view), strict=True)
            if name not in _OMITTED_COLUMNS and (name not in _OPTIONAL_COLUMNS or any(cells))
        }
        print()
        print_columns(list(columns), list(columns.values()), is_json=False, is_csv=False)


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
        header = _EVALUATION_HEADER + ("staged_%",) * (view.fleet.staged_share is not None)
        rows = (
            (*astuple(row)[:-2], bool(row.drift), row.staged_share) for row in (*view.districts, view.fleet)
        )
        print_table(header, [row[: len(header)] for row in rows])
    else:
        # Each row repeats what applies to the whole fleet, so the rows stay one per district.
        names = EvaluationRow.__struct_fields__
        shared = (view.release, *astuple(point), *astuple(view.fleet)[1:])
        fleet_names = (f"fleet_{name}" for name in names[1:])
        # `staged_share` is last, so that the other columns keep their indexes.
        header = (*names[:-1], "release", *point.__struct_fields__, *fleet_names, "staged_share")
        cells = [(*astuple(row)[:-1], *shared, row.staged_share) for row in view.districts]
        print_rows(header, cells, session.is_json, is_csv)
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
