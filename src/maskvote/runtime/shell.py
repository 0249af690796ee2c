"""Runs a gateway's or cloud node's state machine on an event loop, with real sockets, disk and time."""

import asyncio
import contextlib
import gc
import resource
import signal
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy.ma  # noqa: F401 (np.unique would import it in the middle of the first round)
import uvloop
from threadpoolctl import threadpool_limits

from maskvote.errors import StorageError
from maskvote.protocol.config import NodeConfig
from maskvote.protocol.keys import Role
from maskvote.runtime.allocator import retain_freed_memory
from maskvote.runtime.counters import list_counter_names
from maskvote.runtime.host import Callback, Clock, Host, Observer, StateMachine, Timer
from maskvote.runtime.links import Links
from maskvote.runtime.logs import log_event
from maskvote.runtime.process_pool import count_usable_cores
from maskvote.runtime.segment_files import SegmentDirectory
from maskvote.runtime.store import SqliteStore
from maskvote.runtime.worker import ProcessWorker

# A cloud node writes rows of megabytes, and a gateway rows of a few hundred bytes.
PAGE_SIZES_BYTES = {"cloud": 32768, "gateway": 4096}
# Four analyze records of 91 nights about as fast as the event loop merges their reports.
MAX_BACKGROUND_WORKER_COUNT = 8

NodeT = TypeVar("NodeT", bound=StateMachine)


@dataclass(frozen=True)
class ShellHooks:
    """Where the simulator attaches to a production node. A deployed node sets none of them."""

    schedule_clock: Clock | None = None
    clock: Clock | None = None
    observer: Observer | None = None
    route_address: Callable[[str, str], str] | None = None
    filter_message: Callable[[str, Any], Any] | None = None
    on_start: Callable[[Any], None] | None = None
    wrap_datagram_handler: Callable[[Callable[..., None]], Callable[..., None]] | None = None


@dataclass(frozen=True)
class LoopClock:
    """A Clock whose timers run on the current event loop."""

    get_time_s: Callable[[], float]

    def call_later(self, delay_s: float, callback: Callback) -> Timer:
        loop = asyncio.get_running_loop()
        return loop.call_later(delay_s, callback) if delay_s > 0 else loop.call_soon(callback)


def raise_descriptor_limit() -> int:
    """Raise the soft limit on open files to the hard one, and return the soft limit."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):  # macOS refuses an unlimited soft limit.
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def run_node(
    config: NodeConfig,
    role: Role,
    hooks: ShellHooks,
    create_node: Callable[[Host], NodeT],
    start_services: Callable[[NodeT], Awaitable[object]],
    stop_node: Callable[[NodeT], object] = lambda node: None,
) -> None:
    """Block until SIGTERM or SIGINT. A storage failure or a failed state transition raises instead."""
    raise_descriptor_limit()
    retain_freed_memory()
    store = SqliteStore(config.state_directory, PAGE_SIZES_BYTES[role])

    async def serve() -> None:
        stopped = install_stop_handlers()
        links = Links(config, role, hooks.route_address, hooks.filter_message)
        clock = hooks.clock or LoopClock(time.monotonic)
        host = Host(
            store,
            links,
            clock,
            hooks.schedule_clock or LoopClock(time.time),
            hooks.observer or log_event,
            duration_clock=hooks.schedule_clock or clock,
            worker=ProcessWorker(),
        )
        host.segment_files = SegmentDirectory(config.state_directory)
        worker_count = min(count_usable_cores(), MAX_BACKGROUND_WORKER_COUNT)
        host.background_workers = [ProcessWorker() for _ in range(worker_count)]
        host.counters.update(dict.fromkeys(list_counter_names(role), 0))
        node = create_node(host)
        await links.start(host, node)
        node.start()
        services = await start_services(node)  # noqa: F841 (referenced until the node stops)
        if hooks.on_start is not None:
            hooks.on_start(node)
        gc.freeze()  # A full collection of the imported modules would pause a round for tens of ms.
        await stopped
        stop_node(node)

    # One BLAS thread: the matrices are small, and threaded sums would depend on the core count.
    with threadpool_limits(1):
        uvloop.run(serve())


def install_stop_handlers() -> asyncio.Future[None]:
    """Return a future that a stop signal completes, and that a fatal error in a callback fails."""
    loop = asyncio.get_running_loop()
    stopped: asyncio.Future[None] = loop.create_future()

    def handle_signal() -> None:
        if not stopped.done():
            stopped.set_result(None)

    def handle_exception(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if stopped.done():
            return
        error = context.get("exception")
        is_fatal = isinstance(error, StorageError) or "handle" in context or "is_fatal" in context
        if error is not None and is_fatal:
            stopped.set_exception(error)
        else:
            loop.default_exception_handler(context)

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, handle_signal)
    loop.set_exception_handler(handle_exception)
    return stopped
