"""Operator identities, and the part of the committed state that revokes them and indexes their commands."""

import re
from typing import Annotated, Literal, cast, get_args

import msgspec

from maskvote.errors import InputError
from maskvote.protocol.config import Address
from maskvote.protocol.keys import Identity, KeySet, TrustAnchor, is_key_set_valid

OPERATIONS_PART = "operations"
# Only cloud certificates carry this DNS name, so a client's host-name check refuses a gateway's certificate.
CLOUD_SERVER_NAME = "cloud.maskvote"
OPERATOR_NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._@-]{0,47}"

OperatorRole = Literal["administrator", "dispatcher", "read-only"]
OperatorName = Annotated[str, msgspec.Meta(pattern=rf"\A{OPERATOR_NAME_PATTERN}\Z")]


class Operator(msgspec.Struct, frozen=True):
    """Issuing a new credential for `name` raises `generation`, which invalidates the earlier ones."""

    name: str
    role: OperatorRole
    generation: int = 0
    is_enrolled: bool = True
    public_key: bytes = b""

    def build_identity(self) -> Identity:
        return Identity(f"{self.role}:{self.name}", self.generation)


# The caller who presents the root certificate itself. No operator's name has a space.
ROOT_OPERATOR = Operator("root key", "administrator")


class RadioBudget(msgspec.Struct, frozen=True):
    """The limit that sensor bundles are issued with, and that the dashboard compares radio use to."""

    bits_per_second: float = 20000.0
    seconds_per_hour: float = 30.0


class CloudRecord(msgspec.Struct, frozen=True):
    address: Address
    client_address: Address
    generation: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]


class CloudRegistry(msgspec.Struct, frozen=True, kw_only=True):
    """The cloud nodes' part of the topology, which operators remember beyond the loss of the log."""

    format: Literal[1] = 1
    key_set: KeySet
    nodes: tuple[CloudRecord, CloudRecord, CloudRecord]

    def is_valid(self, anchor: TrustAnchor) -> bool:
        """Each replacement raises the signed generation, which thus bounds the nodes' unsigned ones."""
        replacement_count = sum(node.generation for node in self.nodes)
        return replacement_count <= self.key_set.generation and is_key_set_valid(anchor, self.key_set)


class Operations(msgspec.Struct, frozen=True):
    """`command_indexes` maps the latest commands' IDs to their entries, oldest first (command_index.py).

    `revocation_index` is None until the first command, and in a log of release 0.2.0 or earlier.
    """

    operators: dict[str, Operator]
    command_indexes: dict[str, int]
    radio_budget: RadioBudget
    revocation_index: int | None = None

    def get_revocation_index(self) -> int:
        """Return the index of the last entry that may have changed the revocation list, or 0."""
        if self.revocation_index is None:
            return max(self.command_indexes.values(), default=0)
        return self.revocation_index

    def is_authorized(self, operator: Operator) -> bool:
        """Whether this state lists the credential that `operator` describes."""
        record = self.operators.get(operator.name)
        if record is None:
            return operator == ROOT_OPERATOR
        return operator == msgspec.structs.replace(
            record, public_key=record.public_key or operator.public_key
        )

    def is_revoked(self, operator: Operator) -> bool:
        """Whether no later state can list the credential either."""
        record = self.operators.get(operator.name)
        return (
            record is not None
            and operator.generation <= record.generation
            and not self.is_authorized(operator)
        )


def parse_operator(identity: Identity) -> Operator | None:
    """Return the operator that a certificate names, or None for a node's certificate."""
    role, _, name = identity.name.partition(":")
    if role not in get_args(OperatorRole):
        return None
    return Operator(name, cast(OperatorRole, role), identity.generation, public_key=identity.public_key)


def validate_operator_name(name: str) -> None:
    if not re.fullmatch(OPERATOR_NAME_PATTERN, name):
        raise InputError(f"operator name {name!r} must be 1 to 48 letters, digits or characters of '._@-'")
