"""`maskvote backup`, `restore` and `bootstrap`."""

import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from maskvote.cli.operator_options import AuthorityOption, ChangeSession, Session
from maskvote.cli.output import print_json, redirect_messages
from maskvote.errors import InputError, StalledError
from maskvote.time_format import format_time


def run_backup_command(
    session: Session,
    output: Annotated[Path, typer.Argument(help="The file to create.")],
    allows_incomplete: Annotated[
        bool,
        typer.Option(
            "--allow-incomplete", help="Only warn if the backup lacks log entries or replayed reports."
        ),
    ] = False,
) -> None:
    """Save the log and the sensors' reports. The file holds no readable key."""
    from maskvote.atomic_files import create_file
    from maskvote.cloud.api.backup_download import download_backup

    with create_file(output, is_private=True, can_replace=False) as file:
        download = download_backup(session.client, file, output)
    if omissions := download.describe_omissions():
        if not allows_incomplete:
            raise StalledError(
                f"{output} can be restored, but is incomplete. {omissions} --allow-incomplete accepts that."
            )
        print(f"Warning: {output} is incomplete. {omissions}", file=sys.stderr)
    version, size_bytes = download.version, download.size_bytes
    with redirect_messages(output):
        if session.is_json:
            print_json({"version": version, "path": str(output), "size_bytes": size_bytes})
        else:
            print(f"Wrote a backup of version {version} to {output} ({size_bytes:,} bytes).")


def run_restore_command(
    session: ChangeSession,
    file: Annotated[Path, typer.Argument(help="A file from `maskvote backup`.")],
    after_disk_loss: Annotated[
        bool,
        typer.Option(
            "--after-disk-loss", help="All three cloud disks are lost: rebuild the log and the registry too."
        ),
    ] = False,
    authority: AuthorityOption = None,
) -> None:
    """Publish a backup's training state and release under a new, higher version number."""
    from maskvote.cli.recovery import restore_log
    from maskvote.cloud.api.restore_client import open_backup
    from maskvote.cloud.commands.restore import build_restore_command
    from maskvote.cloud.state.release_state import Releases
    from maskvote.consensus.backup import decode_snapshot

    with open_backup(file) as source:
        backup, cluster_id = source.backup, session.client.known_clouds.anchor.cluster_id
        if backup.cluster_id != cluster_id:
            raise InputError(
                f"{file}: the backup is of cluster {backup.cluster_id.hex()}, not {cluster_id.hex()}"
            )
        if after_disk_loss:
            restore_log(session, authority, source)
            return
    origin = f"It continues from version {backup.version}, saved at {format_time(backup.time_s)}."
    status = session.client.get_status()
    if not status.is_caught_up:
        raise StalledError(f"{status.reason}\nIf all three cloud disks are lost, add --after-disk-loss.")
    command = build_restore_command(backup.version, decode_snapshot(backup.log))
    session.commit_command(command, origin)
    released_version = status.progress and status.progress.released_version
    if released_version and msgspec.msgpack.decode(command.releases, type=Releases).deployed is None:
        print(
            f"The backup has no deployed release, so sensors keep release {released_version} until the next "
            "one. `maskvote rollback VERSION` replaces it.",
            file=sys.stderr,
        )


def run_bootstrap_command(
    session: ChangeSession,
    after_disk_loss: Annotated[
        bool,
        typer.Option(
            "--after-disk-loss", help="The log and all its backups are lost: start again from `init`'s state."
        ),
    ] = False,
    authority: AuthorityOption = None,
) -> None:
    """Start the log of three empty cloud nodes. It needs the root key, and changes no running cluster."""
    from maskvote.cli.recovery import restore_log, start_log

    (restore_log if after_disk_loss else start_log)(session, authority)
