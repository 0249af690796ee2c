"""The requests for a bootstrap, an override and a restore after disk loss, and the client's side of them."""

import itertools
import time
from collections.abc import Callable
from typing import Annotated

import msgspec

from maskvote.cloud.api.client import RETRY_DELAY_S, ApiClient, Request, UnavailableError
from maskvote.cloud.state.commands import CommandId, CommandResult, GatewayIndex, Reason
from maskvote.cloud.state.operators import CloudRegistry
from maskvote.errors import InputError, StalledError
from maskvote.protocol.incarnations import Incarnation, IncarnationRequiredError
from maskvote.protocol.keys import KeySet
from maskvote.protocol.log_messages import CloudIndex

MIN_BALLOT_TIMEOUT_S = 3.0
# For the node to decode the request before its ballot, and to answer after it.
REPLY_MARGIN_S, DECODED_BYTES_PER_SECOND = 3.0, 20e6
# During the ballot, the node stores the backup and copies it to its peers.
REPLICATED_BYTES_PER_SECOND = 10e6

# Returns a certificate that satisfies the unsigned incarnation which a node requires.
IncarnationSigner = Callable[[Incarnation], Incarnation]


class BootstrapRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    incarnation: Incarnation | None = None


class BootstrapResult(msgspec.Struct, frozen=True):
    """`is_new` is False if the log had started before this request."""

    is_new: bool


class RecoveryOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The node abandons its ballot after `timeout_s`. A request that restores needs `incarnation`."""

    command_id: CommandId | None = None
    reason: Reason = ""
    timeout_s: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 8.0
    incarnation: Incarnation | None = None


class OverrideRequest(RecoveryOptions, frozen=True):
    gateways: tuple[GatewayIndex, ...] = ()
    cloud: CloudIndex | None = None

    def __post_init__(self) -> None:
        if not self.gateways and self.cloud is None:
            raise ValueError("an override must name `gateways` or a `cloud`")


class RestoreOptions(RecoveryOptions, frozen=True):
    """Without `head_hash`, that of the backup's last entry, a log that commits refuses the restore unread.

    A request without a body restores the backup with that hash which the node has retained, or the genesis.
    """

    clouds: CloudRegistry | None = None
    head_hash: bytes | None = None
    key_set: KeySet | None = None


class RecoveryResult(CommandResult, frozen=True):
    """`restored_version` is the version that the log continues from, if it was restored.

    `has_revocations` says that the restore applied a revocation list which a full quorum vouches for.
    `is_quorum_partial` says that too many gateways were overridden or wiped for that.
    """

    restored_version: int | None = None
    has_revocations: bool = False
    is_quorum_partial: bool = False


def run_bootstrap(client: ApiClient, sign: IncarnationSigner) -> bool:
    """Return False if the log had started before."""
    incarnation = None
    while True:
        request = Request("POST", "/v1/bootstrap", body=msgspec.json.encode(BootstrapRequest(incarnation)))
        try:
            is_new = msgspec.json.decode(client.send_request(request), type=BootstrapResult).is_new
            return is_new or incarnation is not None
        except IncarnationRequiredError as error:
            incarnation = sign(error.required)


def run_recovery(
    client: ApiClient, options: RecoveryOptions, sign: IncarnationSigner, backup: bytes | None = None
) -> RecoveryResult:
    try:
        return _request_ballot(client, options, sign, backup)
    except (StalledError, KeyboardInterrupt) as error:
        advice = f"The command may still commit; repeat it with --command-id {options.command_id}."
        raise StalledError(f"{str(error) or 'interrupted'}\n{advice}") from error


def _send_recovery(
    client: ApiClient, address: str, options: RecoveryOptions, backup: bytes | None
) -> RecoveryResult:
    encoded = msgspec.json.encode(options)
    request = Request("POST", "/v1/override", body=encoded)
    if backup is not None:
        request = Request("POST", "/v1/recovery", {"options": encoded.decode()}, backup)
    timeout_s = options.timeout_s + REPLY_MARGIN_S + len(backup or b"") / DECODED_BYTES_PER_SECOND
    return msgspec.json.decode(client.send_to_node(address, request, timeout_s), type=RecoveryResult)


def _recover_on_node(
    client: ApiClient, address: str, options: RecoveryOptions, sign: IncarnationSigner, backup: bytes | None
) -> RecoveryResult:
    """A node asks for the certificate only once it could propose, so no other failure uses up a number."""
    try:
        return _send_recovery(client, address, options, backup)
    except IncarnationRequiredError as error:
        options = msgspec.structs.replace(options, incarnation=sign(error.required))
        if backup is not None:
            options, backup = msgspec.structs.replace(options, head_hash=error.required.base_hash), b""
    try:
        return _send_recovery(client, address, options, backup)
    except IncarnationRequiredError as error:  # A cloud node has restarted, or a gateway knows a later entry.
        raise UnavailableError(str(error)) from error


def _request_ballot(
    client: ApiClient, options: RecoveryOptions, sign: IncarnationSigner, backup: bytes | None
) -> RecoveryResult:
    """Ask the cloud nodes in turn, since only some may reach the others. The order is the same in every
    call."""
    client.select_node()
    addresses, size_bytes = sorted(client.addresses), len(backup or b"")
    total_timeout_s = client.timeout_s + len(addresses) * (size_bytes // REPLICATED_BYTES_PER_SECOND)
    deadline_s = time.monotonic() + total_timeout_s
    reasons: dict[str, str] = {}
    for address in itertools.cycle(addresses):
        remaining_s = deadline_s - time.monotonic()
        if reasons and remaining_s <= 0:
            break
        timeout_s = max(MIN_BALLOT_TIMEOUT_S, min(remaining_s, total_timeout_s / len(addresses)))
        options = msgspec.structs.replace(options, timeout_s=timeout_s)
        try:
            return _recover_on_node(client, address, options, sign, backup)
        except UnavailableError as error:
            reasons[address] = str(error)
        except InputError as error:
            if reasons:
                raise InputError(
                    f"{error}\nAn earlier attempt got no result; `maskvote audit` shows whether it committed."
                ) from error
            raise
        time.sleep(RETRY_DELAY_S)
    lines = [f"no cloud node could commit the command within {total_timeout_s:g} s:"]
    lines += [f"  {address}: {reason}" for address, reason in reasons.items()]
    raise StalledError("\n".join(lines))
