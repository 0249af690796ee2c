"""The simulated backhaul: sessions with the semantics of runtime/links.py, over links that can be blocked."""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from enum import Enum
from functools import partial
from typing import Any

import msgspec

from maskvote.protocol.backhaul_messages import DECODERS
from maskvote.protocol.keys import Identity, Role
from maskvote.protocol.report_backhaul import BucketRows
from maskvote.simulation.deterministic.deployment import create_identity
from maskvote.simulation.deterministic.machine import Machine
from maskvote.simulation.deterministic.scheduler import Event, Scheduler

MIN_DIAL_DELAY_S, MAX_DIAL_DELAY_S = 0.025, 0.8
SEGMENT_DURATION_S = 0.1


class Signal(Enum):
    OPEN = 1
    CLOSE = 2


class Endpoint:
    """One end of a session. `held` has what it sent while its link was blocked, as a TCP sender would.

    `queued` has what a throttled link has not carried yet.
    """

    remote: "Endpoint"

    def __init__(self, transport: "SimulatedTransport") -> None:
        self.transport = transport
        self.is_open = self.is_closed = False
        self.held: list[object] = []
        self.queued: deque[object] = deque()
        self.last_arrival_s = 0.0
        self.silence_timer: Event | None = None

    @property
    def link(self) -> tuple[str, str]:
        return self.transport.name, self.remote.transport.name


class Backhaul:
    """`blocked` holds directed (sender, receiver) links, and `link_rates` their limits in bytes per second.

    `on_send` sees each message before it is encoded. No replicated rows reach the `stalled_copies`, as if
    their tables were very large; whoever removes a name must end its sessions.
    """

    def __init__(
        self, scheduler: Scheduler, link_timeout_s: float, min_delay_s: float, max_delay_s: float
    ) -> None:
        self.scheduler, self.link_timeout_s = scheduler, link_timeout_s
        self.min_delay_s, self.max_delay_s = min_delay_s, max_delay_s
        self.transports: dict[str, SimulatedTransport] = {}
        self.blocked: dict[tuple[str, str], int] = {}
        self.link_rates: dict[tuple[str, str], float] = {}
        self.extra_delays_s: dict[str, float] = {}
        self.stalled_copies: set[str] = set()
        self.on_send: Callable[[str, Any], None] = lambda sender, message: None
        self.endpoints: dict[Endpoint, None] = {}

    def create_transport(self, machine: Machine[Any]) -> "SimulatedTransport":
        transport = self.transports[machine.name] = SimulatedTransport(self, machine)
        machine.on_state_change = transport.handle_state_change
        return transport

    def block_links(self, links: Sequence[tuple[str, str]]) -> None:
        for link in links:
            self.blocked[link] = self.blocked.get(link, 0) + 1
        self.update_sessions()

    def unblock_links(self, links: Sequence[tuple[str, str]]) -> None:
        for link in links:
            if (count := self.blocked.pop(link, 0)) > 1:
                self.blocked[link] = count - 1
        self.update_sessions()

    def is_blocked(self, sender: Endpoint) -> bool:
        return sender.link in self.blocked

    def transmit(self, sender: Endpoint, item: object) -> None:
        if not sender.held and (sender.queued or (self.link_rates and sender.link in self.link_rates)):
            sender.queued.append(item)
            if len(sender.queued) == 1:
                self._start_transfer(sender)
        else:
            self._deliver_item(sender, item)

    def _start_transfer(self, sender: Endpoint) -> None:
        item = sender.queued[0]
        size_bytes = 0 if isinstance(item, Signal) else len(msgspec.msgpack.encode(item))
        self.scheduler.call_later(0, partial(self._continue_transfer, sender, size_bytes))

    def _continue_transfer(self, sender: Endpoint, remaining_bytes: float) -> None:
        """Carry one segment of the first queued item. The receiver sees its bytes, as a partial frame."""
        rate, is_aborted = (
            self.link_rates.get(sender.link),
            sender.is_closed or not sender.transport.process.is_alive,
        )
        if self.is_blocked(sender) and not is_aborted:
            self.scheduler.call_later(
                SEGMENT_DURATION_S, partial(self._continue_transfer, sender, remaining_bytes)
            )
        elif rate is None or is_aborted or remaining_bytes <= 0:
            if isinstance(item := sender.queued.popleft(), Signal) or not is_aborted:
                self._deliver_item(sender, item)
            if sender.queued:
                self._start_transfer(sender)
        else:
            size_bytes = min(remaining_bytes, rate * SEGMENT_DURATION_S)
            if size_bytes < remaining_bytes:
                sender.remote.transport.record_partial_read(sender.remote)
            next_step = partial(self._continue_transfer, sender, remaining_bytes - size_bytes)
            self.scheduler.call_later(size_bytes / rate, next_step)

    def _deliver_item(self, sender: Endpoint, item: object) -> None:
        if self.blocked and self.is_blocked(sender):
            sender.held.append(item)
            return
        scheduler, receiver = self.scheduler, sender.remote
        delay_s = self.min_delay_s + (self.max_delay_s - self.min_delay_s) * scheduler.random.random()
        if self.extra_delays_s:
            delay_s += sum(self.extra_delays_s.get(end.transport.name, 0.0) for end in (sender, receiver))
        sender.last_arrival_s = max(sender.last_arrival_s, scheduler.now_s + delay_s)
        transport = receiver.transport
        if not transport.process.is_alive:
            # A machine that has booted again answers a segment of its old connection with a reset.
            if self.transports[transport.name].process.is_alive and not self.is_blocked(receiver):
                reset = partial(sender.transport.close, sender)
                scheduler.call_at(
                    max(sender.last_arrival_s, receiver.last_arrival_s), reset, sender.transport.process
                )
            return
        scheduler.call_at(
            sender.last_arrival_s, partial(transport.receive, receiver, item), transport.process
        )

    def update_sessions(self) -> None:
        """Release held messages, and time out the ends that would get no keepalive."""
        for endpoint in list(self.endpoints):
            if not endpoint.transport.process.is_alive:
                del self.endpoints[endpoint]
                continue
            if endpoint.held and not self.is_blocked(endpoint):
                held, endpoint.held = endpoint.held, []
                for item in held:
                    self.transmit(endpoint, item)
            if endpoint.is_closed and not endpoint.held:
                del self.endpoints[endpoint]
            elif endpoint.is_open:
                self.update_silence_timer(endpoint)

    def update_silence_timer(self, endpoint: Endpoint) -> None:
        remote = endpoint.remote
        process = remote.transport.process
        is_silent = not process.is_alive or process.backlog is not None or self.is_blocked(remote)
        if is_silent and endpoint.silence_timer is None:
            close = partial(endpoint.transport.close, endpoint)
            endpoint.silence_timer = self.scheduler.call_later(
                self.link_timeout_s, close, endpoint.transport.process
            )
        elif not is_silent and endpoint.silence_timer is not None:
            endpoint.silence_timer.cancel()
            endpoint.silence_timer = None


class SimulatedTransport:
    """The Transport of one process. Messages pass through the production encoding and decoders."""

    def __init__(self, backhaul: Backhaul, machine: Machine[Any]) -> None:
        self._backhaul, self._scheduler, self._machine = backhaul, backhaul.scheduler, machine
        self.name, self.process, self.highest_version = machine.name, machine.process, machine.highest_version
        self.identity = create_identity(machine.name, machine.generation)
        self.role: Role = "cloud" if machine.name.startswith("cloud") else "gateway"
        self.sessions: dict[str, Endpoint] = {}
        self._dial_delays_s: dict[str, float] = {}
        self._dial_timers: dict[str, Event] = {}
        self.derive_extra_message: Callable[[object], object] | None = None
        self._last_message: object = None
        self._decoded: dict[str, object] = {}

    def send(self, peers: Sequence[str], message: object) -> None:
        if (
            self.derive_extra_message is not None
            and (extra := self.derive_extra_message(message)) is not None
        ):
            self._send_message(peers, extra)
        self._send_message(peers, message)

    def _send_message(self, peers: Sequence[str], message: object) -> None:
        if message is not self._last_message:
            self._backhaul.on_send(self.name, message)
            self._last_message, self._decoded = message, {}
        for peer in peers:
            if (endpoint := self.sessions.get(peer)) is not None:
                role = endpoint.remote.transport.role
                if role not in self._decoded:
                    self._decoded[role] = DECODERS[self.role, role].decode(msgspec.msgpack.encode(message))
                self._backhaul.transmit(endpoint, self._decoded[role])

    def set_dial_targets(self, addresses: Mapping[str, str]) -> None:
        for peer in [peer for peer in self._dial_delays_s if peer not in addresses]:
            del self._dial_delays_s[peer]
            self.disconnect(peer)
        for peer in addresses:
            if peer not in self._dial_delays_s:
                self._dial_delays_s[peer] = MIN_DIAL_DELAY_S
                self._schedule_dial(peer)

    def disconnect(self, peer: str) -> None:
        if (endpoint := self.sessions.get(peer)) is not None:
            self._scheduler.call_later(0, partial(self.close, endpoint), self.process)

    def list_sessions_below(self, cluster_version: int) -> dict[str, Endpoint]:
        """Return the open sessions to peers whose release does not speak `cluster_version`."""
        sessions = self.sessions.items()
        return {peer: end for peer, end in sessions if end.remote.transport.highest_version < cluster_version}

    def receive(self, endpoint: Endpoint, item: object) -> None:
        if item is Signal.OPEN:
            self._open(endpoint)
        elif item is Signal.CLOSE:
            self.close(endpoint)
        elif isinstance(item, BucketRows) and self.name in self._backhaul.stalled_copies:
            return
        elif endpoint.is_open:
            assert self._machine.node is not None
            self._machine.node.handle_message(endpoint.remote.transport.name, item)

    def record_partial_read(self, endpoint: Endpoint) -> None:
        if endpoint.is_open and self.process.is_alive:
            self._machine.host.record_partial_read(endpoint.remote.transport.name)

    def close(self, endpoint: Endpoint) -> None:
        if endpoint.is_closed:
            return
        was_open, endpoint.is_open, endpoint.is_closed = endpoint.is_open, False, True
        endpoint.held.clear()
        self._backhaul.transmit(endpoint, Signal.CLOSE)
        if was_open:
            peer = endpoint.remote.transport.name
            del self.sessions[peer]
            assert self._machine.node is not None
            self._machine.node.handle_disconnect(peer)
            self._schedule_dial(peer)

    def handle_state_change(self, is_socket_closed: bool) -> None:
        if is_socket_closed:
            for endpoint in self.sessions.values():
                self._backhaul.transmit(endpoint, Signal.CLOSE)
        self._backhaul.update_sessions()

    def _schedule_dial(self, peer: str) -> None:
        if peer in self._dial_delays_s and peer not in self._dial_timers:
            delay_s = self._dial_delays_s[peer]
            self._dial_delays_s[peer] = min(2 * delay_s, MAX_DIAL_DELAY_S)
            delay_s *= self._scheduler.random.uniform(0.5, 1)
            self._dial_timers[peer] = self._scheduler.call_later(
                delay_s, partial(self._dial, peer), self.process
            )

    def _dial(self, peer: str) -> None:
        del self._dial_timers[peer]
        if peer in self.sessions or peer not in self._dial_delays_s:
            return
        backhaul, target = self._backhaul, self._backhaul.transports.get(peer)
        if (
            target is None
            or not target._machine.is_running
            or (self.name, peer) in backhaul.blocked
            or (peer, self.name) in backhaul.blocked
            or not self._is_authorized(target.identity)
        ):
            self._schedule_dial(peer)
            return
        if target._is_authorized(self.identity):
            self._dial_delays_s[peer] = MIN_DIAL_DELAY_S
        local, remote = Endpoint(self), Endpoint(target)
        local.remote, remote.remote = remote, local
        backhaul.endpoints[local] = backhaul.endpoints[remote] = None
        backhaul.transmit(local, Signal.OPEN)
        self._open(local)

    def _is_authorized(self, identity: Identity) -> bool:
        assert self._machine.node is not None
        return bool(self._machine.node.is_authorized(identity))

    def _open(self, endpoint: Endpoint) -> None:
        remote, versions = endpoint.remote.transport, self._machine.host.versions
        identity, cluster_version = remote.identity, min(self.highest_version, remote.highest_version)
        if not self._is_authorized(identity) or not versions.admit_session(
            identity.name, cluster_version, self.role == remote.role == "cloud"
        ):
            self.close(endpoint)
            self._schedule_dial(identity.name)
            return
        if (previous := self.sessions.get(identity.name)) is not None:
            self.close(previous)
        self._machine.host.flush()
        endpoint.is_open = True
        self.sessions[identity.name] = endpoint
        self._backhaul.update_silence_timer(endpoint)
        assert self._machine.node is not None
        self._machine.node.handle_connect(identity)
