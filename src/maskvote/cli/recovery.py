"""Starts, restores or overrides the log. The commands import this module only when they run."""

import sys
import time
import uuid
from contextlib import suppress
from copy import copy
from functools import partial
from pathlib import Path

import msgspec

from maskvote.cli.operator_options import ChangeSession, Session
from maskvote.cli.output import print_json
from maskvote.cloud.api.client import ApiClient, Request
from maskvote.cloud.api.recovery_client import (
    RecoveryOptions,
    RecoveryResult,
    RestoreOptions,
    run_bootstrap,
    run_recovery,
)
from maskvote.cloud.api.restore_client import (
    BackupFile,
    find_unfinished_restore,
    upload_pages,
    wait_for_reports,
)
from maskvote.cloud.commands.nodes import adopt_cloud_registry
from maskvote.consensus.backup import decode_snapshot, read_genesis_backup
from maskvote.errors import InputError, StalledError
from maskvote.protocol.incarnations import Incarnation
from maskvote.protocol.keys import is_key_set_valid
from maskvote.provisioning.incarnations import issue_incarnation
from maskvote.provisioning.pair_keys import upload_missing_keys
from maskvote.provisioning.replacement import sign_later_keys
from maskvote.runtime.credentials import read_file

PROGRESS_INTERVAL_S = 5.0
RESTORE_ADVICE = (
    "A restore requires all three cloud nodes to be running and connected, and 60% of the gateways. "
    "If more gateways or a cloud node are permanently lost, `maskvote nodes override-quorum` within "
    "an hour also restores this backup."
)


class _ProgressPrinter:
    def __init__(self) -> None:
        self._printed_s = time.monotonic()

    def print_progress(self, text: str) -> None:
        if time.monotonic() >= self._printed_s + PROGRESS_INTERVAL_S:
            self._printed_s = time.monotonic()
            print(text, file=sys.stderr)


def _sign_incarnation(session: Session, authority: Path | None, required: Incarnation) -> Incarnation:
    """Load the root key only when a node asks, since an override without a restore needs none."""
    return issue_incarnation(session.load_authority(authority), required)


def start_log(session: Session, authority: Path | None) -> None:
    is_new = run_bootstrap(session.client, partial(_sign_incarnation, session, authority))
    if session.is_json:
        print_json({"is_new": is_new})
    elif is_new:
        print("The log is started. `maskvote status --wait` waits for the gateways.")
    else:
        print("The log was started before; nothing has changed.")


def select_recovery_credential(session: Session, authority: Path | None) -> None:
    """Present the root key if no cloud node's log lists the operator, as after the loss of all disks."""
    client = session.client
    try:
        client.send_request(Request("GET", "/v1/status", {"confirm": 0}))
        if any(map(client.get_node_status, client.addresses)):
            return
    except StalledError:  # The recovery reports the unreachable nodes.
        return
    except InputError:  # A log that runs from old disks refuses every later credential.
        if authority is None:
            raise
    try:
        directory = session.find_authority(authority)
        client.load_credential(directory / "root.crt", directory / "root.key")
    except InputError as error:
        raise InputError(
            f"no cloud node's log lists this credential, so the recovery needs the root key "
            f"(--authority DIR): {error}"
        ) from error
    print(
        "No cloud node's log lists this credential, so the root key is used. If the restored log refuses "
        "it too, run `maskvote operators recover`.",
        file=sys.stderr,
    )


def restore_log(session: ChangeSession, authority: Path | None, file: BackupFile | None = None) -> None:
    """Without a backup, the log continues from the genesis."""
    client, issuer, key_set = session.client, session.load_authority(authority), None
    if file is None:
        backup = read_genesis_backup(issuer.anchor, read_file(issuer.genesis_file))
    else:
        backup = decode_snapshot(file.backup.log)
    select_recovery_credential(session, authority)
    # If the gateways' disks are lost too, only the running cloud nodes may show that a key was replaced.
    for address in set(client.addresses) - client.node_identities.keys():
        with suppress(InputError):  # A node that refuses the credential has shown its certificate too.
            client.get_node_status(address)
    clouds = client.known_clouds.registry
    if is_key_set_valid(issuer.anchor, backup.read_topology().key_set):
        topology = adopt_cloud_registry(backup.read_topology(), issuer.anchor, clouds)
        key_set = sign_later_keys(issuer, topology, client.node_identities.values())
    head_hash, pages_hash = backup.snapshot.head.hash, b"" if file is None else file.pages_hash
    options = RestoreOptions(
        clouds=clouds,
        head_hash=head_hash,
        key_set=key_set,
        pages_hash=pages_hash,
        joined_index=find_unfinished_restore(client, head_hash, pages_hash),
    )
    commit_recovery(session, options, "The log is restored.", authority, file)


def _run_recovery(
    session: ChangeSession, options: RecoveryOptions, authority: Path | None, file: BackupFile | None
) -> RecoveryResult:
    """Return once two cloud nodes have the entry, and the reports of any backup that it restores."""
    printer, is_restore = _ProgressPrinter(), isinstance(options, RestoreOptions)
    is_joining = isinstance(options, RestoreOptions) and options.joined_index is not None

    def upload_missing_pages(client: ApiClient) -> bool:
        if file is None or not isinstance(options, RestoreOptions):
            return False
        return upload_pages(client, options, file, printer.print_progress)

    try:
        data = b""
        if file is not None and not is_joining:
            upload_missing_pages(session.client)
            data = file.encode_without_pages()
        result = run_recovery(session.client, options, partial(_sign_incarnation, session, authority), data)
    except StalledError as error:
        raise StalledError(f"{error}\n{RESTORE_ADVICE}" if is_restore else str(error)) from error
    if result.are_reports_pending:
        # The restored log may not list the operator's credential.
        root_client, directory = copy(session.client), session.find_authority(authority)
        root_client.load_credential(directory / "root.crt", directory / "root.key")
        upload_again = partial(upload_missing_pages, root_client)
        wait_for_reports(root_client, result.entry_index, printer.print_progress, upload_again)
    return msgspec.structs.replace(result, are_reports_pending=False)


def commit_recovery(
    session: ChangeSession,
    options: RecoveryOptions,
    message: str,
    authority: Path | None,
    file: BackupFile | None = None,
) -> None:
    """Run a recovery ballot and print the result, with `message` unless the output is JSON."""
    command_id = session.command_id or uuid.uuid4().hex
    options = msgspec.structs.replace(options, command_id=command_id, reason=session.reason)
    result = _run_recovery(session, options, authority, file)
    if session.is_json:
        print_json(result)
    else:
        print(f"Committed as entry {result.entry_index}; the version is {result.version}. {message}")
    if result.restored_version is None:
        return
    advice = "No gateway has a revocation list, so repeat all commands given since then."
    if result.has_revocations:
        advice = "Revocations and replaced keys are kept; repeat the other commands given since then."
    elif result.is_quorum_partial:
        advice = (
            "The surviving gateways may have missed revocations and key changes: check the lists of sensors "
            "and nodes, and repeat the commands given since then. Issue every other operator again."
        )
    try:  # The backup lacks the pair keys of the sensors and gateways whose keys were replaced after it.
        upload_missing_keys(session.load_authority(authority), session.client)
    except (InputError, StalledError) as error:
        print(
            "If `maskvote status` reports missing sensor keys, run any `maskvote sensors bundle`. "
            f"This command could not supply them: {error}",
            file=sys.stderr,
        )
    if not session.is_json:
        print(f"It continues from version {result.restored_version}. {advice}")
        print("Then take a backup, and copy the authority directory, which has counted this restore.")
