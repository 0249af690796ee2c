"""`maskvote alarms --follow` and `maskvote alarms forward`."""

import hashlib
import os
import sqlite3
import sys
import time
from contextlib import closing
from pathlib import Path
from typing import Annotated, get_args

import msgspec
import typer

from maskvote.cli.dispatch import GroupRadiusOption
from maskvote.cli.operator_options import Session
from maskvote.cli.output import print_encoded_json
from maskvote.errors import InputError, StorageError


def print_events(session: Session, cursor: str | None, is_following: bool, radius_m: int | None) -> None:
    """Print JSON Lines, up to the latest event or without end."""
    from maskvote.cloud.api.webhook_forwarder import POLL_INTERVAL_S, fetch_event_page, request_event_page

    while True:
        page = (fetch_event_page if is_following else request_event_page)(session.client, cursor, radius_m)
        if page is not None and page.events:
            print_encoded_json(b"\n".join(map(msgspec.json.encode, page.events)))
            sys.stdout.flush()
        cursor = cursor if page is None else page.cursor
        if page is None or not page.has_more:
            if not is_following:
                return
            time.sleep(POLL_INTERVAL_S)


def _find_state_directory() -> Path:
    try:
        return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "maskvote"
    except RuntimeError as error:
        raise InputError("this user has no home directory; pass --state-file") from error


def run_forward_command(
    session: Session,
    url: Annotated[str, typer.Argument(envvar="MASKVOTE_WEBHOOK_URL", help="Gets one POST per event.")],
    state_file: Annotated[
        Path | None, typer.Option(help="Default: one per cluster and URL, in ~/.local/state/maskvote.")
    ] = None,
    types: Annotated[str | None, typer.Option(help="Such as leak,repair_failed. Default: all.")] = None,
    skips_history: Annotated[
        bool, typer.Option("--skip-history", help="Omit the events from before the first run.")
    ] = False,
    group_radius_m: GroupRadiusOption = None,
) -> None:
    """Post each event to a webhook, at least once and in order per alarm, until Ctrl-C.

    MASKVOTE_WEBHOOK_AUTHORIZATION is sent as the Authorization header."""
    from maskvote.cloud.api.webhook_delivery import Webhook
    from maskvote.cloud.api.webhook_forwarder import Forwarder
    from maskvote.cloud.api.webhook_outbox import Outbox
    from maskvote.cloud.dispatch.views import EventType
    from maskvote.runtime.error_stream import write_error_line

    selected = get_args(EventType) if types is None else [name.strip() for name in types.split(",")]
    if unknown := [name for name in selected if name not in get_args(EventType)]:
        raise InputError(f"--types has {unknown[0]!r}; expected some of {','.join(get_args(EventType))}")
    webhook = Webhook(url, os.environ.get("MASKVOTE_WEBHOOK_AUTHORIZATION"))
    cluster_id = session.client.known_clouds.anchor.cluster_id
    other_files = []
    if state_file is None:
        name, directory = hashlib.sha256(cluster_id + url.encode()).hexdigest()[:16], _find_state_directory()
        state_file = directory / f"forwarder-{name}.sqlite"
        other_files = sorted(set(directory.glob("forwarder-*.sqlite")) - {state_file})
    try:
        with closing(Outbox(state_file, cluster_id.hex())) as outbox:
            forwarder = Forwarder(session.client, webhook, outbox, selected, group_radius_m)
            if skips_history:
                forwarder.require_delivered_events(state_file, other_files)
                forwarder.skip_history()
            write_error_line(f"Forwarding events, with the state in {state_file}.")
            forwarder.run_forever()
    except sqlite3.Error as error:
        raise StorageError(f"cannot read or write the state file {state_file}: {error}") from error
