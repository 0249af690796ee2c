"""Decides whether a request's certificate is a valid credential. TLS has shown that the root key signed
it."""

from datetime import UTC, datetime
from typing import Literal

from aiohttp import web
from cryptography import x509

from maskvote.cloud.api.barrier import pass_read_barrier
from maskvote.cloud.commands.apply import get_operations
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.state.operators import ROOT_OPERATOR, Operator, parse_operator
from maskvote.protocol.keys import get_cloud_name, read_identity, read_public_key

UNLISTED_BARRIER_TIMEOUT_S = 1.0
# What `operators recover`, `bootstrap` and a restore need. The only command is EnrollOperator.
ROOT_KEY_PATHS = (
    "/v1/status",
    "/v1/operators",
    "/v1/registry",
    "/v1/commands",
    "/v1/bootstrap",
    "/v1/recovery",
    "/v1/recovery-pages",
    "/v1/recovery-progress",
    "/v1/override",
)
ROOT_KEY_REFUSAL = "the root key is accepted only for recovery; run `maskvote operators recover`"
# All that a dispatcher may request. Its only commands are those of DispatchCommand.
DISPATCHER_PATHS = (
    *("/dashboard", "/v1/overview", "/v1/status", "/v1/local-status", "/v1/commands", "/v1/openapi.json"),
    *("/v1/alarms", "/v1/alarms.geojson", "/v1/alarm-events", "/v1/events", "/v1/sensor"),
)
DISPATCHER_REFUSAL = "is a dispatcher, and may only read and handle alarms"

Access = Literal["cloud", "status", "read-only", "administrator"]


class ForbiddenError(Exception):
    pass


class ExpiredCredentialError(ForbiddenError):
    """Another node, whose clock is right, may accept the credential."""


def _require_unexpired(node: CloudNode, certificate: x509.Certificate) -> None:
    """Both this node's clock and the cluster's must have passed the expiry, since either may be wrong.

    TLS ignores the validity period, since a clock that is behind must lock out nobody.
    """
    expiry, now = certificate.not_valid_after_utc, datetime.now(UTC)
    if expiry < now and expiry.timestamp() < node.reports.clock.get_time_s():
        raise ExpiredCredentialError(
            f"the credential expired on {expiry:%Y-%m-%d}, and the date of {get_cloud_name(node.index)} is "
            f"{now:%Y-%m-%d}; run `maskvote renew`, or correct the node's clock"
        )


async def authorize_request(
    node: CloudNode, request: web.Request, access: Access, is_current: bool
) -> Operator:
    """Return the caller. `is_current` means that the request has passed a read barrier.

    This node's log must list the credential. Only the status without a quorum is also given to a confirmed
    certificate that is newer than the log, which may be empty.
    """
    tls = request.get_extra_info("ssl_object")
    if tls is None:
        raise ForbiddenError("the connection is closed")
    certificate = x509.load_der_x509_certificate(tls.getpeercert(binary_form=True))
    if read_public_key(certificate) == node.anchor.root_public_key:
        if request.path not in ROOT_KEY_PATHS:
            raise ForbiddenError(ROOT_KEY_REFUSAL)
        _require_unexpired(node, certificate)
        return ROOT_OPERATOR
    identity = read_identity(certificate)
    if (operator := parse_operator(identity)) is None:
        if access == "cloud" and identity.name.startswith("cloud-") and node.is_authorized(identity):
            return Operator(identity.name, "read-only")
        raise ForbiddenError(f"the certificate of {identity.name} is not an operator's credential")
    _require_unexpired(node, certificate)
    operations, subject = get_operations(node.state), f"the credential of operator {operator.name!r}"
    if not (is_current or operations.is_authorized(operator) or operations.is_revoked(operator)):
        is_current = await pass_read_barrier(node, UNLISTED_BARRIER_TIMEOUT_S)
        operations = get_operations(node.state)
    if operations.is_revoked(operator):
        raise ForbiddenError(f"{subject} is revoked or was replaced")
    if not operations.is_authorized(operator):
        if is_current:
            raise ForbiddenError(f"{subject} is not enrolled; repeat `maskvote operators issue`")
        if identity.is_provisional or access != "status":
            raise NotLeaderError(f"this cloud node cannot confirm {subject} without a quorum")
    if operator.role == "dispatcher":
        if request.path not in DISPATCHER_PATHS:
            raise ForbiddenError(f"operator {operator.name!r} {DISPATCHER_REFUSAL}")
    elif access == "administrator" and operator.role != access:
        other = ", or a dispatcher for alarms" if request.path in DISPATCHER_PATHS else ""
        raise ForbiddenError(
            f"operator {operator.name!r} is read-only; this requires an administrator{other}"
        )
    return operator
