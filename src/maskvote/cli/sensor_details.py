"""`maskvote sensors show` and `update`."""

import sys
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import astuple

from maskvote.cli.operator_options import ChangeSession, Session
from maskvote.cli.output import format_cell, print_json, print_table
from maskvote.errors import InputError
from maskvote.time_format import format_time


def run_show_command(
    session: Session, sensor: Annotated[str, typer.Argument(help="The sensor's ID.")]
) -> None:
    """Show one sensor's location and health, and its nights, alarms, labels and votes."""
    from maskvote.cloud.dispatch.views import SensorDetails

    view = session.client.get_view("sensor", SensorDetails, {"id": sensor})
    if not view.is_current:
        print("This view is not current; see `maskvote status`.", file=sys.stderr)
    if session.is_json:
        return print_json(view)
    facts = {
        "Sensor": f"{view.sensor_id} in {view.district_id}" + ", revoked" * view.is_revoked,
        "Address": view.address or None,
        "Position": None if view.latitude is None else f"{view.latitude}, {view.longitude}",
        "Material": view.material or None,
        "Last contact": view.last_contact_s and format_time(view.last_contact_s),
        "Release": view.release,
        "Battery": None if view.battery_percent is None else f"{view.battery_percent}%",
        "Software": view.software_version,
        "Last vote's trust": view.last_trust,
    }
    for name, value in facts.items():
        print(f"{name + ':':19}{format_cell(value)}")
    events = [
        (
            format_time(row.time_s),
            row.alarm_id,
            row.type,
            row.cause or row.outcome or row.assignee,
            row.operator,
            row.comment,
        )
        for row in view.alarms
    ]
    labels = [(format_time(row.start_s), format_time(row.end_s), row.label) for row in view.labels]
    for title, header, rows in (
        (
            "Nights",
            ("date", "score", "is_uncertain", "clips", "release", "label"),
            [*map(astuple, view.nights)],
        ),
        ("Alarms", ("time", "alarm_id", "event", "detail", "operator", "comment"), events),
        ("Labels", ("start", "end", "label"), labels),
        ("Votes", ("round", "outcome"), [*map(astuple, view.votes)]),
    ):
        print(f"\n{title}:" + " none" * (not rows))
        if rows:
            print_table(header, rows)


def run_update_command(
    session: ChangeSession,
    file: Annotated[
        Path, typer.Argument(help="CSV: sensor_id, and any of latitude and longitude, address, material.")
    ],
) -> None:
    """Change the sensors' locations. An omitted column keeps its values, and an empty cell clears one."""
    from maskvote.cloud.state.commands import UpdateSensors
    from maskvote.provisioning.site_files import read_site_file

    sensors, sites, ignored = read_site_file(file)
    if ignored:
        advice = " `maskvote sensors move` changes a district." * ("district_id" in ignored)
        print(
            f"Ignoring these columns of {file}: {', '.join(map(repr, ignored[:20]))}.{advice}",
            file=sys.stderr,
        )
    try:
        session.commit_command(UpdateSensors(sensors, sites), f"Sensors updated: {len(sensors):,}.")
    except InputError as error:
        raise InputError(f"{file}: {error}") from error
