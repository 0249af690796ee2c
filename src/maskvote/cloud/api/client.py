"""A blocking client of the operator API that fails over between the cloud nodes."""

import http.client
import ssl
import time
import uuid
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar
from urllib.parse import urlencode

import msgspec
from cryptography import x509

from maskvote.cloud.api.known_clouds import KnownClouds
from maskvote.cloud.api.views import ErrorReply, Status
from maskvote.cloud.state.commands import Command, CommandRequest, CommandResult
from maskvote.cloud.state.operators import CLOUD_SERVER_NAME
from maskvote.errors import InputError, StalledError
from maskvote.protocol.config import Address, load_config, split_address
from maskvote.protocol.incarnations import IncarnationRequiredError
from maskvote.protocol.keys import Identity, TrustAnchor, read_anchor, read_identity
from maskvote.runtime.credentials import CREDENTIAL_ERRORS, decode_root_certificate
from maskvote.runtime.error_stream import write_error_line

DEFAULT_TIMEOUT_S = 20.0
CONNECT_TIMEOUT_S, MIN_CONNECT_TIMEOUT_S = 2.0, 0.5
STATUS_TIMEOUT_S = 3.0
RETRY_DELAY_S = 0.1
REPLY_PIECE_SIZE_BYTES = 2**20
# One answer could be from a replaced node, which does not report its own replacement.
MIN_STATUS_ANSWERS = 2
# After this many passes over the nodes that reach only followers, a change asks one of them to take over.
TAKEOVER_PASS_COUNT = 2
LOOKUP_PATH = "/v1/sensor-lookup"  # a read, although its method is POST

ViewT = TypeVar("ViewT")
Query = Mapping[str, str | int | None]


class OperatorConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal[1]
    api_addresses: Annotated[list[Address], msgspec.Meta(min_length=1)]
    root_certificate_file: Path = Path("root.crt")
    certificate_file: Path = Path("operator.crt")
    private_key_file: Path = Path("operator.key")


class UnavailableError(Exception):
    """One node cannot answer now. Another node, or a later attempt, may."""

    def __init__(self, reason: str, leader_address: str | None = None, is_pending: bool = False) -> None:
        super().__init__(reason)
        self.leader_address, self.is_pending = leader_address, is_pending


class UnreachableError(UnavailableError):
    """No session to the node was established."""


class ExpiryRefusalError(UnreachableError):
    """The node takes the credential for expired, and its clock may be wrong."""


@dataclass(frozen=True)
class Request:
    """`read_reply` consumes the pieces of a successful reply, once per attempt. The result is then empty.

    A connected node has at least `min_reply_timeout_s` for its reply, whatever the client's timeout.
    """

    method: str
    path: str
    query: Query | None = None
    body: bytes | None = None
    read_reply: Callable[[Iterator[bytes]], object] | None = None
    read_headers: Callable[[http.client.HTTPMessage], object] = lambda headers: None  # before `read_reply`
    min_reply_timeout_s: float = 0.0


class ApiClient:
    """Raises InputError if a request is refused, and StalledError if no node answers within `timeout_s`."""

    # A survey before each request finds replaced nodes, but fetches every gateway's status twice.
    keeps_selection = _has_selection = False

    def __init__(self, config_file: Path, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        config = load_config(config_file, OperatorConfig)
        self.config_file, self.timeout_s = config_file, timeout_s
        self._root_certificate_file = config.root_certificate_file
        self._credential_files = config.certificate_file, config.private_key_file
        anchor = self.load_credential(*self._credential_files)
        self._reload_problem = ""
        self.node_identities: dict[str, Identity] = {}  # by address, of each node that was reached
        self.known_clouds = KnownClouds(config_file.parent, anchor)
        self.addresses = list(dict.fromkeys([*config.api_addresses, *self.known_clouds.list_addresses()]))

    def reload_credential(self) -> None:
        """Read the operator's own files again, which `maskvote renew` changes in place.

        While they are incomplete or do not match, as during a copy, the loaded credential stays in use.
        """
        problem = ""
        try:
            self.load_credential(*self._credential_files)
        except InputError as error:
            if (problem := str(error)) != self._reload_problem:
                write_error_line(f"Keeping the loaded credential, since {problem}")
        self._reload_problem = problem

    def load_credential(self, certificate_file: Path, private_key_file: Path) -> TrustAnchor:
        """Present this certificate in all later requests. Return the anchor that verifies the nodes."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        try:
            context.load_verify_locations(self._root_certificate_file)
            context.load_cert_chain(certificate_file, private_key_file)
            self._context = context
            return read_anchor(decode_root_certificate(self._root_certificate_file.read_bytes()))
        except (OSError, *CREDENTIAL_ERRORS) as error:
            raise InputError(f"{self.config_file}: cannot load the key and certificates: {error}") from error

    def get_view(self, path: str, view_type: type[ViewT], query: Query | None = None) -> ViewT:
        return msgspec.json.decode(self.select_and_send(Request("GET", f"/v1/{path}", query)), type=view_type)

    def get_json(self, path: str, query: Query | None = None) -> Any:
        return self.get_view(path, object, query)

    def run_command(
        self, command: Command, reason: str = "", command_id: str | None = None, is_immediate: bool = False
    ) -> CommandResult:
        """Commit `command` exactly once, whichever node leads and however often the request is repeated."""
        command_id = command_id or uuid.uuid4().hex
        body = msgspec.json.encode(CommandRequest(command_id, command, reason, is_immediate))
        with advise_repetition(command_id):
            reply = self.select_and_send(Request("POST", "/v1/commands", body=body))
        return msgspec.json.decode(reply, type=CommandResult)

    def get_status(self) -> Status:
        """Return the cluster's status. Without a quorum it is one node's view, and `is_current` is False."""
        self._survey_nodes()
        return msgspec.json.decode(self.send_request(Request("GET", "/v1/status")), type=Status)

    def _survey_nodes(self) -> None:
        """Find the leader, or else the best-informed node. Later requests try that node first."""
        answers: dict[str, tuple[Identity, Status]] = {}
        reasons: dict[str, str] = {}
        errors: list[UnavailableError] = []
        untried, request = list(self.addresses), Request("GET", "/v1/status", {"confirm": 0})
        while untried:
            address = untried.pop(0)
            try:
                identity, reply = self._exchange_request(address, request, STATUS_TIMEOUT_S)
            except UnavailableError as error:
                reasons[address] = str(error)
                errors.append(error)
                continue
            status = msgspec.json.decode(reply, type=Status)
            if not status.cloud_registry.is_valid(self.known_clouds.anchor):
                reasons[address] = "this cluster's root key did not sign its cloud_registry"
                continue
            self.known_clouds.update_registry(status.cloud_registry, identity)
            answers[address] = identity, status
            answers = {
                source: answer
                for source, answer in answers.items()
                if not self.known_clouds.is_replaced(answer[0])
            }
            if len(answers) >= MIN_STATUS_ANSWERS and any(_is_serving(pair[1]) for pair in answers.values()):
                break
            # A node that is down may not refuse the connection, and then costs CONNECT_TIMEOUT_S.
            untried.sort(
                key={row.client_address for row in status.clouds if row.state == "down"}.__contains__
            )
        if not answers:
            _require_unexpired(errors)
            raise StalledError(_describe_failures("no cloud node answers", reasons))
        self.addresses = list(dict.fromkeys([*answers, *self.addresses, *self.known_clouds.list_addresses()]))
        best_address = max(answers, key=lambda address: _rank_status(answers[address]))
        self._prefer_address(best_address)

    def select_node(self) -> str | None:
        """Prefer a node that reaches the leader, and return its address. Learn of replaced cloud nodes."""
        with suppress(StalledError):
            self._survey_nodes()
            return self.addresses[0]
        return None

    def get_node_status(self, address: str) -> Status | None:
        """Return one node's own view, or None if it does not answer."""
        try:
            reply = self.send_to_node(address, Request("GET", "/v1/local-status"), STATUS_TIMEOUT_S)
        except UnavailableError:
            return None
        return msgspec.json.decode(reply, type=Status)

    def select_and_send(self, request: Request) -> bytes:
        start_s = time.monotonic()
        if not (self.keeps_selection and self._has_selection):
            self._has_selection = self.select_node() is not None
        return self.send_request(request, time.monotonic() - start_s)

    def send_request(self, request: Request, elapsed_s: float = 0.0) -> bytes:
        """Try each node in turn, and the leader that a node names, until one answers.

        `elapsed_s` of the timeout have passed already. Every node is still tried once.
        """
        deadline_s, reasons = time.monotonic() + self.timeout_s - elapsed_s, dict[str, str]()
        follower_pass_count = 0
        while True:
            untried, tried = list(self.addresses), set()
            errors: list[UnavailableError] = []
            attempt = _add_takeover(request) if follower_pass_count >= TAKEOVER_PASS_COUNT else request
            while untried:
                address = untried.pop(0)
                if address in tried or (address in reasons and time.monotonic() >= deadline_s):
                    continue
                tried.add(address)
                try:
                    reply = self.send_to_node(address, attempt, max(CONNECT_TIMEOUT_S, self.timeout_s / 2))
                except UnavailableError as error:
                    reasons[address] = str(error)
                    errors.append(error)
                    untried[:0] = [error.leader_address] if error.leader_address else []
                    if error.is_pending:
                        deadline_s = time.monotonic() + self.timeout_s
                else:
                    self._prefer_address(address)
                    return reply
            _require_unexpired(errors)
            if time.monotonic() >= deadline_s:
                summary = f"no cloud node could answer within {self.timeout_s:g} s"
                raise StalledError(_describe_failures(summary, reasons))
            follower_pass_count = follower_pass_count + 1 if _are_only_followers_reachable(errors) else 0
            time.sleep(RETRY_DELAY_S)

    def send_to_node(self, address: str, request: Request, timeout_s: float) -> bytes:
        """Send `request` once; raise UnavailableError if the node is unreachable or cannot serve it now."""
        return self._exchange_request(address, request, timeout_s)[1]

    def _exchange_request(self, address: str, request: Request, timeout_s: float) -> tuple[Identity, bytes]:
        """Return the identity in the node's certificate, and the reply's body."""
        query = urlencode({key: value for key, value in (request.query or {}).items() if value is not None})
        # A short timeout is shared among the nodes. One of 0 asks for a single ordinary attempt at each.
        share_s = max(MIN_CONNECT_TIMEOUT_S, self.timeout_s / len(self.addresses))
        connect_timeout_s = min(CONNECT_TIMEOUT_S, share_s) if self.timeout_s else CONNECT_TIMEOUT_S
        connection = http.client.HTTPConnection(*split_address(address), timeout=connect_timeout_s)
        error_type: type[UnavailableError] = UnreachableError
        try:
            connection.connect()
            connection.sock = self._context.wrap_socket(connection.sock, server_hostname=CLOUD_SERVER_NAME)
            certificate = connection.sock.getpeercert(binary_form=True) or b""
            identity = read_identity(x509.load_der_x509_certificate(certificate))
            if self.known_clouds.is_replaced(identity):
                raise UnreachableError(
                    f"its certificate, generation {identity.generation} of {identity.name}, was replaced "
                    f"according to {self.known_clouds.path}"
                )
            error_type, self.node_identities[address] = UnavailableError, identity
            connection.sock.settimeout(max(timeout_s, request.min_reply_timeout_s))
            connection.request(request.method, f"{request.path}?{query}", request.body)
            response = connection.getresponse()
            if request.read_reply is not None and response.status == http.HTTPStatus.OK:
                request.read_headers(response.headers)
                request.read_reply(iter(partial(response.read, REPLY_PIECE_SIZE_BYTES), b""))
            body = response.read()
        except ssl.SSLCertVerificationError as error:
            reason = f"not a cloud node of the cluster of {self.config_file}: {error.verify_message}"
            raise UnreachableError(reason) from error
        except (OSError, OverflowError, http.client.HTTPException) as error:
            raise error_type(f"unreachable: {getattr(error, 'strerror', None) or error}") from error
        finally:
            connection.close()
        if response.status == http.HTTPStatus.OK:
            return identity, body
        try:
            reply = msgspec.json.decode(body, type=ErrorReply)
        except msgspec.DecodeError:
            reply = ErrorReply(f"HTTP {response.status} {response.reason}")
        if reply.incarnation is not None:
            raise IncarnationRequiredError(reply.incarnation)
        if response.status >= http.HTTPStatus.INTERNAL_SERVER_ERROR:
            raise UnavailableError(reply.error, reply.leader_address, reply.is_pending)
        raise ExpiryRefusalError(reply.error) if reply.is_expired else InputError(reply.error)

    def _prefer_address(self, address: str) -> None:
        self.addresses = [address, *(other for other in self.addresses if other != address)]


@contextmanager
def advise_repetition(command_id: str | None) -> Iterator[None]:
    try:
        yield
    except (StalledError, KeyboardInterrupt) as error:
        advice = f"The command may still commit; repeat it with --command-id {command_id}."
        raise StalledError(f"{str(error) or 'interrupted'}\n{advice}") from error


def _require_unexpired(errors: list[UnavailableError]) -> None:
    """Raise InputError if every node that answered takes the credential for expired."""
    refusals = [error for error in errors if isinstance(error, ExpiryRefusalError)]
    if refusals and all(isinstance(error, UnreachableError) for error in errors):
        raise InputError(str(refusals[0]))


def _are_only_followers_reachable(errors: list[UnavailableError]) -> bool:
    answers = [error for error in errors if not isinstance(error, UnreachableError)]
    return 0 < len(answers) < len(errors) and all(error.leader_address for error in answers)


def _add_takeover(request: Request) -> Request:
    return (
        replace(request, query={**(request.query or {}), "take_over": 1})
        if request.method == "POST" and request.path != LOOKUP_PATH
        else request
    )


def _is_serving(status: Status) -> bool:
    return status.is_from_leader and status.health != "stalled"


def _rank_status(answer: tuple[Identity, Status]) -> tuple[bool, int, bool, bool, bool]:
    """A leader that is cut off may not know that it was replaced, so versions rank above roles."""
    identity, status = answer
    version = -1 if status.progress is None else status.progress.version
    has_peer = sum(row.state != "down" for row in status.clouds) > 1  # Alone, its alarms are not current.
    return (_is_serving(status), version, has_peer, status.is_from_leader, identity.name == status.node)


def _describe_failures(summary: str, reasons: Mapping[str, str]) -> str:
    return "\n".join([f"{summary}:", *(f"  {address}: {reason}" for address, reason in reasons.items())])
