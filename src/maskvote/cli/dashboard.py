"""`maskvote dashboard`."""

import sys
from contextlib import suppress
from typing import Annotated

import typer

from maskvote.cli.operator_options import Session
from maskvote.cli.output import print_json


def run_dashboard_command(
    session: Session,
    port: Annotated[int, typer.Option(min=0, max=65535, help="On 127.0.0.1. Default: any free port.")] = 0,
) -> None:
    """Relay the cloud nodes' dashboard to a browser on this machine, until Ctrl-C."""
    from maskvote.cloud.api.dashboard.relay import DashboardRelay

    with DashboardRelay(session.client, port) as relay, suppress(KeyboardInterrupt):
        if session.is_json:
            print_json({"url": relay.url})
        else:
            print(f"Open {relay.url}\nThe address is the password. Stop with Ctrl-C.")
        sys.stdout.flush()
        relay.serve_forever()
