"""The requests for a bootstrap, an override and a restore after disk loss, and the client's side of them."""

import itertools
import time
from collections.abc import Callable
from typing import Annotated

import msgspec

from maskvote.cloud.api.client import RETRY_DELAY_S, ApiClient, Request, UnavailableError, advise_repetition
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
    With `pages_hash`, the body omits the pages, which a cloud node has staged, and the reply does not wait
    for their rows. With `joined_index`, a node whose last restore is that entry only returns its result.
    """

    clouds: CloudRegistry | None = None
    head_hash: bytes | None = None
    key_set: KeySet | None = None
    pages_hash: Annotated[bytes, msgspec.Meta(max_length=32)] | None = None
    joined_index: int | None = None


class RecoveryResult(CommandResult, frozen=True):
    """`restored_version` is the version that the log continues from, if it was restored.

    `has_revocations` says that the restore applied a revocation list which a full quorum vouches for.
    `is_quorum_partial` says that too many gateways were overridden or wiped for that.
    With `are_reports_pending`, the restore lasts until `/v1/recovery-progress` has no `pending_hash`.
    """

    restored_version: int | None = None
    has_revocations: bool = False
    is_quorum_partial: bool = False
    are_reports_pending: bool = False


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
    client: ApiClient, options: RecoveryOptions, sign: IncarnationSigner, backup: bytes = b""
) -> RecoveryResult:
    """Ask the cloud nodes in a fixed order, since only some may reach the others."""
    with advise_repetition(options.command_id):
        client.select_node()
        node_count, addresses = len(client.addresses), itertools.cycle(sorted(client.addresses))
        total_timeout_s = client.timeout_s + node_count * (len(backup) // REPLICATED_BYTES_PER_SECOND)
        deadline_s, reasons = time.monotonic() + total_timeout_s, dict[str, str]()
        while (remaining_s := deadline_s - time.monotonic()) > 0 or not reasons:
            timeout_s = max(MIN_BALLOT_TIMEOUT_S, min(remaining_s, total_timeout_s / node_count))
            address, options = next(addresses), msgspec.structs.replace(options, timeout_s=timeout_s)
            try:
                return _send_recovery(client, address, options, sign, backup)
            except UnavailableError as error:
                reasons[address] = f"  {address}: {error}"
            except InputError as error:
                advice = "An earlier attempt got no result; `maskvote audit` shows whether it committed."
                raise InputError(f"{error}\n{advice}" if reasons else str(error)) from error
            time.sleep(RETRY_DELAY_S)
        summary = f"no cloud node could commit the command within {total_timeout_s:g} s:"
        raise StalledError("\n".join([summary, *reasons.values()]))


def _send_recovery(
    client: ApiClient, address: str, options: RecoveryOptions, sign: IncarnationSigner, backup: bytes
) -> RecoveryResult:
    """A node asks for the certificate only once it could propose, so no other failure uses up a number."""
    request = Request("POST", "/v1/override", body=(encoded := msgspec.json.encode(options)))
    if isinstance(options, RestoreOptions):
        request = Request("POST", "/v1/recovery", {"options": encoded.decode()}, backup)
    timeout_s = options.timeout_s + REPLY_MARGIN_S + len(backup) / DECODED_BYTES_PER_SECOND
    try:
        return msgspec.json.decode(client.send_to_node(address, request, timeout_s), type=RecoveryResult)
    except IncarnationRequiredError as error:
        if options.incarnation is not None:  # A cloud node has restarted, or a gateway knows a later entry.
            raise UnavailableError(str(error)) from error
        if isinstance(options, RestoreOptions):
            options = msgspec.structs.replace(options, head_hash=error.required.base_hash)
        options = msgspec.structs.replace(options, incarnation=sign(error.required))
    return _send_recovery(client, address, options, sign, b"")
