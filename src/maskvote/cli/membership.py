"""`maskvote nodes`."""

import shutil
import sys
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from maskvote.cli.operator_options import AuthorityOption, ChangeSession, CsvOption, Session
from maskvote.cli.output import format_cell, print_structs
from maskvote.errors import InputError, StalledError

GatewaysArgument = Annotated[list[str], typer.Argument(help="Names such as gateway-7.")]
AddressOption = Annotated[str | None, typer.Option(help="HOST:PORT that other nodes dial.")]
ClientAddressOption = Annotated[str | None, typer.Option(help="HOST:PORT of the radio, or of the API.")]
BindOption = Annotated[str | None, typer.Option(help="HOST:PORT to listen on.")]
BundleOption = Annotated[
    Path | None,
    typer.Option("--output-directory", "-o", help="Default: nodes/NAME.GENERATION beside the authority."),
]


def run_list_command(session: Session, is_csv: CsvOption = False) -> None:
    """List the cloud nodes and gateways, with their states and addresses."""
    from maskvote.cloud.api.views import NodeRow

    session.get_registry()  # Unlike the status, it waits for a quorum.
    if not (status := session.client.get_status()).is_current:
        raise StalledError(status.reason)
    print_structs(NodeRow, [*status.clouds, *status.gateways], session.is_json, is_csv)


def run_replace_command(
    session: ChangeSession,
    node: Annotated[str, typer.Argument(help="Such as cloud-1 or gateway-7.")],
    output_directory: BundleOption = None,
    address: AddressOption = None,
    client_address: ClientAddressOption = None,
    bind_address: BindOption = None,
    client_bind_address: BindOption = None,
    metrics_bind_address: BindOption = None,
    authority: AuthorityOption = None,
) -> None:
    """Issue a node a new key and bundle, and refuse its old key from now on.

    Use it to replace a machine, or to rotate a key and certificate.
    """
    options = (address, client_address, bind_address, client_bind_address, metrics_bind_address)
    _enroll_node(session, node, options, output_directory, authority)


def run_add_command(
    session: ChangeSession,
    address: Annotated[str, typer.Option(help="HOST:PORT that other nodes dial.")],
    client_address: Annotated[str, typer.Option(help="HOST:PORT of the radio.")],
    output_directory: BundleOption = None,
    bind_address: BindOption = None,
    client_bind_address: BindOption = None,
    metrics_bind_address: BindOption = None,
    authority: AuthorityOption = None,
) -> None:
    """Add a gateway, with the next number. Then give it a district with `maskvote districts assign`."""
    options = (address, client_address, bind_address, client_bind_address, metrics_bind_address)
    _enroll_node(session, None, options, output_directory, authority)


def run_revoke_command(session: ChangeSession, gateways: GatewaysArgument) -> None:
    """Refuse these gateways, and count quorums without them. Their districts' other gateways take over."""
    from maskvote.cloud.state.commands import RevokeGateways

    clouds, indexes = _parse_nodes(gateways)
    if clouds:
        raise InputError("a cloud node cannot be removed; `maskvote nodes replace` revokes its key")
    session.commit_command(RevokeGateways(indexes), f"Gateways revoked: {len(indexes)}.")
    _report_health(session)


def run_override_command(
    session: ChangeSession,
    nodes: Annotated[list[str], typer.Argument(help="Names such as gateway-7, and at most one cloud node.")],
    confirm: Annotated[bool, typer.Option("--confirm", help="The nodes are permanently lost.")] = False,
    authority: AuthorityOption = None,
) -> None:
    """Revoke lost gateways when too few remain for a quorum, or stop waiting for a lost cloud node."""
    from maskvote.cli.recovery import commit_recovery, select_recovery_credential
    from maskvote.cloud.api.recovery_client import OverrideRequest

    clouds, gateways = _parse_nodes(nodes)
    if len(clouds) > 1:
        raise InputError(f"the override names {len(clouds)} cloud nodes; the log needs two of the three")
    if not confirm:
        risk = (
            f"counts cloud-{clouds[0]} as an empty disk; if another cloud node has an old or empty disk too, "
            "committed entries can be lost"
            if clouds
            else "revokes these gateways without their quorum; while it runs, the log survives only one old "
            "or empty cloud disk"
        )
        raise InputError(f"an override {risk}. If the nodes are permanently lost, add --confirm")
    select_recovery_credential(session, authority)
    sentences = [f"Gateways revoked: {len(gateways)}."] if gateways else []
    sentences += [f"Now run `maskvote nodes replace cloud-{index}`." for index in clouds]
    request = OverrideRequest(gateways=gateways, cloud=clouds[0] if clouds else None)
    commit_recovery(session, request, " ".join(sentences), authority)
    _report_health(session)


def _report_health(session: Session) -> None:
    """Say at once if a change has cost the quorum or a district. The client also learns any new cloud key."""
    try:
        status = session.client.get_status()
    except StalledError as error:
        print(f"Warning: {error}", file=sys.stderr)
        return
    if status.health in ("degraded", "stalled"):
        print(f"The cluster is now {status.health}: {format_cell(status.reason)}", file=sys.stderr)


def _parse_nodes(names: list[str]) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return the indexes of the cloud nodes, and those of the gateways."""
    from maskvote.protocol.keys import CLOUD_NODE_COUNT, parse_node_name

    try:
        nodes = sorted({parse_node_name(name) for name in names})
    except ValueError as error:
        raise InputError(str(error)) from error
    clouds = tuple(index for role, index in nodes if role == "cloud")
    if clouds and clouds[-1] >= CLOUD_NODE_COUNT:
        raise InputError(f"cloud-{clouds[-1]} does not exist; the last is cloud-{CLOUD_NODE_COUNT - 1}")
    return clouds, tuple(index for role, index in nodes if role == "gateway")


def _enroll_node(
    session: ChangeSession,
    name: str | None,
    options: tuple[str | None, ...],
    output_directory: Path | None,
    authority: Path | None,
) -> None:
    """`name` is None for a new gateway. `options` are in the order of the fields of NodeAddresses."""
    from maskvote.provisioning.bundles import NODE_CONFIG_FILE_NAME
    from maskvote.provisioning.issuance import lock_authority
    from maskvote.provisioning.pair_keys import upload_missing_keys
    from maskvote.provisioning.replacement import build_enrollment, confirm_node, issue_node

    issuer = session.load_authority(authority)
    with lock_authority(issuer):
        topology = session.get_registry().topology
        bundle, addresses = issue_node(issuer, topology, name, options, output_directory, session.command_id)
        node = bundle.identity.name
        first_step = f"Stop the old {node} if it runs, then run" if name else f"To start {node}, run"
        message = f"{first_step}: maskvote {node.split('-')[0]} {bundle.directory / NODE_CONFIG_FILE_NAME}"
        try:
            command = build_enrollment(issuer, session.client, topology, bundle.identity, addresses)
            session.commit_command(command, message, bundle.command_id)
        except InputError:
            if bundle.is_new:
                shutil.rmtree(bundle.directory, ignore_errors=True)
            raise
        except StalledError as error:  # A new node may be the one that the quorum lacks.
            raise StalledError(
                f"{error}\nIf it has committed, {node} needs the bundle {bundle.directory}."
            ) from error
        confirm_node(issuer, bundle, addresses)
    if node.startswith("cloud-"):
        with suppress(InputError, StalledError):  # `status` then says how to seal the report keys.
            upload_missing_keys(issuer, session.client)
    _report_health(session)
