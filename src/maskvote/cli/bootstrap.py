"""`maskvote bootstrap`."""

from typing import Annotated

import typer

from maskvote.cli.backup import create_incarnation_signer, restore_log
from maskvote.cli.operator_options import AuthorityOption, ChangeSession
from maskvote.cli.output import print_json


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
    from maskvote.cloud.api.recovery_client import BootstrapResult, run_bootstrap
    from maskvote.consensus.backup import read_genesis_backup
    from maskvote.provisioning.authority import load_authority
    from maskvote.runtime.credentials import read_file

    if after_disk_loss:
        issuer = load_authority(session.find_authority(authority))
        genesis = read_genesis_backup(session.client.known_clouds.anchor, read_file(issuer.genesis_file))
        restore_log(session, b"", genesis, authority)
        return
    is_new = run_bootstrap(session.client, create_incarnation_signer(session, authority))
    if session.is_json:
        print_json(BootstrapResult(is_new))
    elif is_new:
        print("The log is started. `maskvote status --wait` waits for the gateways.")
    else:
        print("The log was started before; nothing has changed.")
