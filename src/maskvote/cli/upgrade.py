"""`maskvote upgrade status` and `upgrade finalize`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

from maskvote.cli.operator_options import AuthorityOption, ChangeSession, Session
from maskvote.cli.output import print_json, print_structs
from maskvote.errors import InputError

if TYPE_CHECKING:
    from maskvote.cloud.api.upgrade import UpgradeStatus


def _fetch_status(session: Session) -> "UpgradeStatus":
    from maskvote.cloud.api.upgrade import UpgradeStatus

    return session.client.get_view("upgrade", UpgradeStatus)


def run_status_command(session: Session) -> None:
    """Show each node's release, and the cluster version."""
    from maskvote.cloud.api.upgrade import UpgradeRow

    status = _fetch_status(session)
    if session.is_json:
        print_json(status)
        return
    print_structs(UpgradeRow, status.nodes, is_json=False, is_csv=False)
    if status.is_finalized:
        print(f"The cluster version is {status.cluster_version}, and the upgrade is finalized.")
    else:
        print(
            f"The cluster version is {status.cluster_version}. Once no node is old, "
            f"`maskvote upgrade finalize` raises it to {status.highest_cluster_version}."
        )


def _seal_missing_keys(session: Session, authority_directory: Path | None) -> None:
    """The log of a cluster that began before 0.4.0 lacks keys, which only the authority can derive."""
    from maskvote.provisioning.pair_keys import upload_missing_keys

    if not session.client.get_json("pair-keys", {"limit": 1}):
        return
    try:
        authority = session.load_authority(authority_directory)
    except InputError as error:
        if authority_directory is not None:
            raise
        print(f"The log lacks sensor keys; repeat the command with the authority: {error}", file=sys.stderr)
    else:
        upload_missing_keys(authority, session.client)


def run_finalize_command(session: ChangeSession, authority: AuthorityOption = None) -> None:
    """Switch the new release's formats on. No node can return to the old release afterwards."""
    from maskvote.cloud.state.commands import FinalizeUpgrade

    _seal_missing_keys(session, authority)
    status = _fetch_status(session)
    if not status.is_finalized:
        command = FinalizeUpgrade(status.highest_cluster_version)
        session.client.run_command(command, session.reason, session.command_id)
        status = _fetch_status(session)
    if session.is_json:
        print_json(status)
        return
    print(f"The upgrade is finalized; the cluster version is {status.cluster_version}.")
    if absent := [row.node for row in status.nodes if row.state != "upgraded"]:
        print(f"These nodes are absent, and need the new release before they rejoin: {', '.join(absent)}")
