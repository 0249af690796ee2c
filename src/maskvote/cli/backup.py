"""`maskvote backup` and `maskvote restore`."""

import sys
import uuid
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from maskvote.cli.operator_options import AuthorityOption, ChangeSession, Session
from maskvote.cli.output import print_json, redirect_messages
from maskvote.errors import InputError, StalledError
from maskvote.time_format import format_time

if TYPE_CHECKING:
    from maskvote.cloud.api.recovery_client import IncarnationSigner, RecoveryOptions
    from maskvote.consensus.backup import VerifiedBackup
    from maskvote.protocol.keys import KeySet
    from maskvote.provisioning.authority import Authority


def run_backup_command(
    session: Session, output: Annotated[Path, typer.Argument(help="The file to create.")]
) -> None:
    """Save the log and the committed state. The file holds no key."""
    from maskvote.atomic_files import write_file
    from maskvote.cloud.api.backup import BACKUP_FORMAT
    from maskvote.cloud.api.client import Request
    from maskvote.consensus.backup import decode_snapshot

    session.client.select_node()
    data = session.client.send_request(Request("GET", "/v1/backup"))
    backup = BACKUP_FORMAT.decode_body(data, "the cloud node's reply")
    verified = decode_snapshot(backup.log)
    if lost := sorted(verified.snapshot.hashes.keys() - {entry.index for entry in verified.entries}):
        print(
            f"Warning: the backup lacks the old log entries {lost}, which are damaged on every "
            "reachable cloud node.",
            file=sys.stderr,
        )
    with redirect_messages(output):
        write_file(output, data, is_private=True, can_replace=False)
        if session.is_json:
            print_json({"version": backup.version, "path": str(output), "size_bytes": len(data)})
        else:
            print(f"Wrote a backup of version {backup.version} to {output} ({len(data):,} bytes).")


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
    """Publish a backup's training state and release as a new version. No version number is used twice."""
    from maskvote.cloud.api.backup import BACKUP_FORMAT
    from maskvote.cloud.commands.restore import build_restore_command
    from maskvote.cloud.state.release_state import Releases
    from maskvote.consensus.backup import decode_snapshot

    data = BACKUP_FORMAT.read_file(file)
    backup = BACKUP_FORMAT.decode_body(data, file)
    origin = f"It continues from version {backup.version}, saved at {format_time(backup.time_s)}."
    if after_disk_loss:
        restore_log(session, data, decode_snapshot(backup.log), authority)
        return
    status = session.client.get_status()
    if not status.is_caught_up:
        raise StalledError(f"{status.reason}\nIf all three cloud disks are lost, add --after-disk-loss.")
    if backup.cluster_id.hex() != (cluster_id := session.get_registry().cluster_id):
        raise InputError(f"{file}: the backup is of cluster {backup.cluster_id.hex()}, not {cluster_id}")
    command = build_restore_command(backup.version, decode_snapshot(backup.log))
    session.commit_command(command, origin)
    released_version = status.progress and status.progress.released_version
    if released_version and msgspec.msgpack.decode(command.releases, type=Releases).deployed is None:
        print(
            f"The backup has no deployed release, so sensors keep release {released_version} until the next "
            "one. `maskvote rollback VERSION` replaces it.",
            file=sys.stderr,
        )


def select_recovery_credential(session: Session, authority: Path | None) -> None:
    """Present the root key if no cloud node's log lists the operator, as after the loss of all disks."""
    from maskvote.cloud.api.client import Request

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


def _load_offline_authority(session: Session, directory: Path | None) -> "Authority":
    """`Session.load_authority` would need the log."""
    from maskvote.provisioning.authority import load_authority

    authority, anchor = load_authority(session.find_authority(directory)), session.client.known_clouds.anchor
    if authority.anchor != anchor:
        raise InputError(
            f"{authority.directory}: cluster_id is {authority.config.cluster_id}, expected "
            f"{anchor.cluster_id.hex()}"
        )
    return authority


def create_incarnation_signer(session: Session, authority: Path | None) -> "IncarnationSigner":
    """It loads the root key only when a node asks, since an override without a restore needs none."""
    from maskvote.provisioning.incarnations import issue_incarnation

    return lambda required: issue_incarnation(_load_offline_authority(session, authority), required)


def _sign_running_keys(session: Session, backup: "VerifiedBackup", issuer: "Authority") -> "KeySet | None":
    """If the gateways' disks are lost too, only the running cloud nodes may show that a key was replaced."""
    from maskvote.cloud.commands.nodes import adopt_cloud_registry
    from maskvote.cloud.restore.recovery import read_topology
    from maskvote.protocol.keys import is_key_set_valid
    from maskvote.provisioning.replacement import sign_later_keys

    client, known = session.client, session.client.known_clouds
    if not is_key_set_valid(known.anchor, read_topology(backup).key_set):
        return None
    for address in set(client.addresses) - client.node_identities.keys():
        with suppress(InputError):  # A node that refuses the credential has shown its certificate too.
            client.get_node_status(address)
    topology = adopt_cloud_registry(read_topology(backup), known.anchor, known.registry)
    return sign_later_keys(issuer, topology, client.node_identities.values())


def restore_log(
    session: ChangeSession, data: bytes, backup: "VerifiedBackup", authority: Path | None
) -> None:
    from maskvote.cloud.api.recovery_client import RestoreOptions

    issuer = _load_offline_authority(session, authority)
    select_recovery_credential(session, authority)
    key_set = _sign_running_keys(session, backup, issuer)
    options = RestoreOptions(
        clouds=session.client.known_clouds.registry, head_hash=backup.snapshot.head.hash, key_set=key_set
    )
    try:
        commit_recovery(session, options, "The log is restored.", authority, data)
    except StalledError as error:
        advice = (
            "A restore requires all three cloud nodes to be running and connected, and 60% of the gateways. "
            "If more gateways or a cloud node are permanently lost, `maskvote nodes override-quorum` within "
            "an hour also restores this backup."
        )
        raise StalledError(f"{error}\n{advice}") from error


def commit_recovery(
    session: ChangeSession,
    options: "RecoveryOptions",
    message: str,
    authority: Path | None,
    backup: bytes | None = None,
) -> None:
    """Run a recovery ballot and print the result, with `message` unless the output is JSON."""
    from maskvote.cloud.api.recovery_client import run_recovery

    command_id = session.command_id or uuid.uuid4().hex
    options = msgspec.structs.replace(options, command_id=command_id, reason=session.reason)
    result = run_recovery(session.client, options, create_incarnation_signer(session, authority), backup)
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
    _upload_replaced_keys(session, authority)
    if not session.is_json:
        print(f"It continues from version {result.restored_version}. {advice}")
        print("Then take a backup, and copy the authority directory, which has counted this restore.")


def _upload_replaced_keys(session: Session, authority: Path | None) -> None:
    """The backup lacks the pair keys of the sensors and gateways whose keys were replaced after it."""
    from maskvote.provisioning.pair_keys import upload_missing_keys

    try:
        upload_missing_keys(session.load_authority(authority), session.client)
    except (InputError, StalledError) as error:
        print(
            "If `maskvote status` reports missing sensor keys, run any `maskvote sensors bundle`. "
            f"This command could not supply them: {error}",
            file=sys.stderr,
        )
