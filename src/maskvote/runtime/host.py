"""The boundary between a node's state machine and the outside: storage, timers, links and events.

A state machine does no I/O and reads no clock of its own. It calls a Host, whose parts are real in a deployed
node (runtime/shell.py) and simulated in the deterministic simulation.
"""

import os
import pickle
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, Protocol, TypeVar

from maskvote.errors import StorageError
from maskvote.protocol.keys import Identity
from maskvote.runtime.background import BackgroundScheduler
from maskvote.runtime.clock import Callback as Callback
from maskvote.runtime.clock import Clock as Clock
from maskvote.runtime.clock import Timer as Timer
from maskvote.runtime.peer_versions import PeerVersions
from maskvote.runtime.row_errors import RowErrors
from maskvote.runtime.segment_files import SegmentFiles
from maskvote.runtime.store import Store

ResultT = TypeVar("ResultT")
SCRUB_INTERVAL_S = 600.0

Observer = Callable[[str, dict[str, Any]], None]


class Transport(Protocol):
    """Authenticated sessions to named peers.

    Within one session messages arrive once and in order. A session can end at any time and lose any suffix of
    its messages; both ends then get `handle_disconnect`. A message to a peer without a session is dropped.
    """

    def send(self, peers: Sequence[str], message: object) -> None: ...

    def set_dial_targets(self, addresses: Mapping[str, str]) -> None:
        """Keep a session open to each of these peers, and stop dialing all others."""

    def disconnect(self, peer: str) -> None: ...


class Worker(Protocol):
    def submit_job(
        self,
        function: Callable[..., ResultT],
        arguments: tuple[Any, ...],
        on_result: Callable[[ResultT], object],
        on_error: Callable[[Exception], object],
    ) -> Timer:
        """Compute `function(*arguments)`, and later call one of the callbacks, unless the job is cancelled.

        `function` is defined at module level and has no side effects, since it may run more than once. The
        arguments are pickled now. The node goes on meanwhile, so `on_result` must check that they still
        apply.
        """


class StoppableWorker(Worker, Protocol):
    def stop_process(self) -> None:
        """Free the worker's memory after the submitted jobs."""


class InlineWorker:
    """A Worker that computes in a timer of `clock`, `delay_s` after the submission: for simulated hosts."""

    def __init__(self, clock: Clock, delay_s: float = 0.0) -> None:
        self._clock, self.delay_s = clock, delay_s

    def submit_job(
        self,
        function: Callable[..., ResultT],
        arguments: tuple[Any, ...],
        on_result: Callable[[ResultT], object],
        on_error: Callable[[Exception], object],
    ) -> Timer:
        pickled_arguments = pickle.dumps(arguments, pickle.HIGHEST_PROTOCOL)

        def run_job() -> None:
            try:
                result = function(*pickle.loads(pickled_arguments))
            except Exception as error:
                on_error(error)
            else:
                on_result(result)

        return self._clock.call_later(self.delay_s, run_job)

    def stop_process(self) -> None:
        """It has none."""


class StateMachine(Protocol):
    """What the shell calls on a gateway or cloud node."""

    def start(self) -> None: ...

    def is_authorized(self, identity: Identity) -> bool: ...

    def handle_connect(self, identity: Identity) -> None: ...

    def handle_disconnect(self, peer: str) -> None: ...

    def handle_message(self, peer: str, message: Any) -> None: ...


class Host:
    """Holds back every output until the store is synced, so nothing is promised before it is durable.

    `clock` is monotonic and drives network timeouts. `duration_clock` is monotonic too, and measures round
    periods and other durations of the schedule; its readings mean nothing after a restart or on another node.
    `schedule_clock` is Unix time, which can step. The simulator replaces the last two with its logical clock.
    `background` is `clock` for the work that can wait while a round commits.
    """

    segment_files: SegmentFiles  # Only a cloud node needs them. Its creator sets them.

    def __init__(
        self,
        store: Store,
        transport: Transport,
        clock: Clock,
        schedule_clock: Clock,
        observer: Observer,
        get_random_bytes: Callable[[int], bytes] = os.urandom,
        duration_clock: Clock | None = None,
        worker: Worker | None = None,
    ) -> None:
        self.store = store
        self.transport = transport
        self.clock = clock
        self.background = BackgroundScheduler(clock)
        self.schedule_clock = schedule_clock
        self.duration_clock = duration_clock or clock
        self.worker: Worker = worker or InlineWorker(clock)
        # For backlogs, so that they delay no job of `worker`
        self.background_workers: Sequence[StoppableWorker] = [InlineWorker(clock)]
        self.get_random_bytes = get_random_bytes
        self.scrub_interval_s = SCRUB_INTERVAL_S
        self.counters: defaultdict[str, int] = defaultdict(int)  # Counter's `+=` takes twice as long.
        self.row_errors = RowErrors(self.counters)
        self.versions = PeerVersions(clock)
        # The transport adds each peer whose message is still arriving, and each cloud node that sends any
        # bytes. The state machine removes it.
        self.partial_read_peers: set[str] = set()
        self.on_partial_read: Callable[[str], None] = lambda peer: None
        self._observer = observer
        self._events: list[tuple[str, dict[str, Any]]] = []
        self._outputs: list[Callback] = []
        self._writes: list[Callback] = []
        self._is_flush_scheduled = False

    def send(self, peer: str, message: object) -> None:
        self.broadcast((peer,), message)

    def broadcast(self, peers: Sequence[str], message: object) -> None:
        self.call_after_sync(partial(self.transport.send, peers, message))

    def record_partial_read(self, peer: str) -> None:
        self.partial_read_peers.add(peer)
        self.on_partial_read(peer)

    def record_event(self, kind: str, **fields: Any) -> None:
        """Pass an event to the observer: the structured log, or the simulator's history."""
        self._schedule_flush()
        self._events.append((kind, fields))

    def call_before_sync(self, callback: Callback) -> None:
        """Run `callback` just before the next sync, so that it can combine several writes into one."""
        self._schedule_flush()
        self._writes.append(callback)

    def call_after_sync(self, callback: Callback) -> None:
        """Run `callback` once all writes so far are durable. Callbacks run in order, and share one sync."""
        if not self._is_flush_scheduled:
            self._schedule_flush()
        self._outputs.append(callback)

    def flush(self) -> None:
        """Sync the store, then release the events, then their effects. A failed sync discards both.

        The outputs have different owners, so all of them run before the first one's exception is raised.
        """
        for write in self._writes:  # After a failure they stay queued, so no later flush can omit them.
            write()
        events, outputs, self._events, self._outputs = self._events, self._outputs, [], []
        self._writes, self._is_flush_scheduled = [], False
        self.store.sync()
        for kind, fields in events:
            self._observer(kind, fields)
        first_error: Exception | None = None
        for output in outputs:
            try:
                output()
            except StorageError:  # The node stops.
                raise
            except Exception as error:
                first_error = first_error or error
        if first_error is not None:
            raise first_error

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.clock.call_later(0, self.flush)
