"""`maskvote sensors update`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from maskvote.cli.operator_options import ChangeSession
from maskvote.errors import InputError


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
