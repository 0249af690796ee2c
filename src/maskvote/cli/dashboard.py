"""`maskvote dashboard`."""

import sys
from contextlib import suppress
from typing import Annotated

import typer

from maskvote.cli.dispatch import GroupRadiusOption
from maskvote.cli.operator_options import Session
from maskvote.cli.output import print_json


def run_dashboard_command(
    session: Session,
    port: Annotated[int, typer.Option(min=0, max=65535, help="On 127.0.0.1. Default: any free port.")] = 0,
    tile_url: Annotated[
        str,
        typer.Option(
            envvar="MASKVOTE_TILE_URL",
            help="The map's tiles, as https://HOST/{z}/{x}/{y}.png. Default: none.",
        ),
    ] = "",
    tile_attribution: Annotated[
        str, typer.Option(envvar="MASKVOTE_TILE_ATTRIBUTION", help="The credit that the tiles require.")
    ] = "",
    group_radius_m: GroupRadiusOption = None,
) -> None:
    """Serve the alarm map and the cluster's dashboard to a browser on this machine, until Ctrl-C."""
    from maskvote.cloud.api.dashboard.map_settings import MapSettings
    from maskvote.cloud.api.dashboard.relay import DashboardRelay
    from maskvote.cloud.state.commands import DEFAULT_GROUP_RADIUS_M

    settings = MapSettings(tile_url, tile_attribution)
    radius_m = DEFAULT_GROUP_RADIUS_M if group_radius_m is None else group_radius_m
    with DashboardRelay(session.client, port, settings, radius_m) as relay, suppress(KeyboardInterrupt):
        if session.is_json:
            print_json({"url": relay.url})
        else:
            print(f"Open {relay.url}\nThe address is the password. Stop with Ctrl-C.")
        sys.stdout.flush()
        relay.serve_forever()
