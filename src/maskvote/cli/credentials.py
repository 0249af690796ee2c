"""`maskvote operators` and `maskvote renew`."""

import dataclasses
import shutil
import tempfile
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from maskvote.cli.operator_options import (
    DEFAULT_TIMEOUT_S,
    AuthorityOption,
    ChangeSession,
    CommandIdOption,
    CsvOption,
    Session,
    TimeoutOption,
)
from maskvote.cli.output import print_structs
from maskvote.errors import InputError

CERTIFICATE_FILE_NAMES = ("node.crt", "operator.crt")

NameArgument = Annotated[str, typer.Argument(help="The name that the audit trail shows.")]
BundleOption = Annotated[Path, typer.Option("--output-directory", "-o", help="Absent or empty.")]
RequiredAuthorityOption = Annotated[
    Path, typer.Option(envvar="MASKVOTE_AUTHORITY", help="The authority directory.")
]


class Role(StrEnum):
    READ_ONLY = "read-only"
    DISPATCHER = "dispatcher"
    ADMINISTRATOR = "administrator"


class OperatorRow(msgspec.Struct, frozen=True):
    name: str
    role: str
    generation: int
    is_enrolled: bool


def run_list_command(session: Session, is_csv: CsvOption = False) -> None:
    """List the operators and their roles."""
    print_structs(OperatorRow, _list_operators(session), session.is_json, is_csv)


def run_issue_command(
    session: ChangeSession,
    name: NameArgument,
    output_directory: BundleOption,
    role: Role = Role.READ_ONLY,
    authority: AuthorityOption = None,
) -> None:
    """Issue a credential. An earlier one of the same name stops working."""
    from maskvote.cloud.state.commands import EnrollOperator
    from maskvote.cloud.state.operators import Operator, validate_operator_name
    from maskvote.provisioning.bundles import write_operator_bundle
    from maskvote.provisioning.issuance import add_command_id, confirm_bundle, create_bundle, find_bundle

    validate_operator_name(name)
    certificate_file = output_directory / "operator.crt"
    authority = session.find_authority(authority)
    session = _select_valid_credential(session, certificate_file)
    issuer = session.load_authority(authority)
    row = next((row for row in _list_operators(session) if row.name == name), None)
    generation = 0 if row is None else row.generation + 1
    identity = Operator(name, role.value, generation).build_identity()
    addresses = [record.client_address for record in session.get_registry().topology.clouds]
    bundle = find_bundle(issuer, certificate_file) or create_bundle(
        issuer,
        identity,
        certificate_file,
        session.command_id,
        lambda provisional, directory: write_operator_bundle(issuer, provisional, addresses, directory),
    )
    # Repeating the command of a credential that was revoked or replaced since would report it as usable.
    is_usable = bundle.identity.generation >= generation - bool(row and row.is_enrolled)
    is_same_command = (
        bundle.identity.is_provisional and is_usable
    ) or session.command_id in bundle.command_ids
    if bundle.identity.name != identity.name or not is_same_command:
        raise InputError(f"{output_directory}: the output directory is not empty")
    bundle = add_command_id(bundle, session.command_id)
    command = EnrollOperator(name, role.value, bundle.identity.generation, bundle.identity.public_key)
    message = f"Use the credential with: --credentials {output_directory}"
    if not bundle.is_new and session.command_id is None:
        message = f"This finished an earlier attempt, and made no new key. {message}"
    try:
        session.commit_command(command, message, bundle.command_id)
    except InputError:
        if (renewed := _select_valid_credential(session, certificate_file)) is session:
            if bundle.is_new:
                shutil.rmtree(output_directory, ignore_errors=True)
            raise
        renewed.commit_command(command, message, bundle.command_id)
    confirm_bundle(issuer, bundle)


def run_revoke_command(session: ChangeSession, name: NameArgument) -> None:
    """Refuse an operator's credential from now on."""
    from maskvote.cloud.state.commands import RevokeOperator

    session.commit_command(RevokeOperator(name), f"Operator {name} is revoked.")


def run_recover_command(
    name: NameArgument,
    output_directory: BundleOption,
    authority: RequiredAuthorityOption,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
    command_id: CommandIdOption = None,
) -> None:
    """Create an administrator with the root key alone, after every credential is lost."""
    from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name
    from maskvote.provisioning.authority import load_authority
    from maskvote.provisioning.bundles import OPERATOR_CONFIG_FILE_NAME, read_issued_addresses
    from maskvote.provisioning.files import encode_toml

    issuer = load_authority(authority)
    clouds = [read_issued_addresses(issuer, get_cloud_name(index)) for index in range(CLOUD_NODE_COUNT)]
    if not any(clouds):
        raise InputError(f"{authority / 'addresses'}: found no cloud node's addresses")
    root_certificate_file = str(authority.resolve() / "root.crt")
    config = {
        "format": 1,
        "api_addresses": [cloud.client_address for cloud in clouds if cloud is not None],
        "root_certificate_file": root_certificate_file,
        "certificate_file": root_certificate_file,
        "private_key_file": str(authority.resolve() / "root.key"),
    }
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, OPERATOR_CONFIG_FILE_NAME).write_bytes(encode_toml(config))
        session = ChangeSession(
            Path(directory), timeout_s, reason="issued with the root key alone", command_id=command_id
        )
        run_issue_command(session, name, output_directory, Role.ADMINISTRATOR, authority)


def run_renew_command(
    paths: Annotated[
        list[Path], typer.Argument(help="node.crt or operator.crt files, or directories to search for them.")
    ],
    authority: RequiredAuthorityOption,
) -> None:
    """Renew certificates in place, with the same keys. It needs no cluster, so it works after they expire."""
    from maskvote.atomic_files import write_file
    from maskvote.provisioning.authority import issue_certificate, load_authority, read_issued_identity

    issuer, identities = load_authority(authority), {}
    for path in paths:
        files = (
            [file for name in CERTIFICATE_FILE_NAMES for file in path.rglob(name)]
            if path.is_dir()
            else [path]
        )
        if not files:
            raise InputError(f"{path}: found no {' or '.join(CERTIFICATE_FILE_NAMES)} in the directory")
        for file in files:
            identities[file] = read_issued_identity(issuer, file)
    for file, identity in identities.items():
        write_file(file, issue_certificate(issuer, identity))
    print(f"Certificates renewed: {len(identities):,}. Copy each node.crt to its node, and restart the node.")


def _list_operators(session: Session) -> list[OperatorRow]:
    return session.client.get_view("operators", list[OperatorRow])


def _select_valid_credential(session: ChangeSession, certificate_file: Path) -> ChangeSession:
    """Return `session`, unless the credential in `certificate_file` has replaced its own."""
    if certificate_file.exists():
        for candidate in (session, dataclasses.replace(session, credentials=certificate_file.parent)):
            with suppress(InputError):
                _list_operators(candidate)
                return candidate
    return session
