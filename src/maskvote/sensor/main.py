"""Entry point of a sensor process: the agent on real sockets, disk and time."""

import math
import time
from collections.abc import Mapping, Sequence
from contextlib import closing
from typing import Any

import uvloop
from threadpoolctl import threadpool_limits

from maskvote.model.specification import compute_specification_hash
from maskvote.runtime.host import Clock, Host, Observer
from maskvote.runtime.logs import log_event
from maskvote.runtime.shell import LoopClock, install_stop_handlers
from maskvote.runtime.store import SqliteStore, Store
from maskvote.sensor.boot_clock import get_boot_time_s, read_boot_id
from maskvote.sensor.config import SensorConfig, load_enrollment
from maskvote.sensor.ledger import Boot
from maskvote.sensor.process import SensorProcess


class _NoBackhaul:
    """A sensor has no sessions to other nodes."""

    def send(self, peers: Sequence[str], message: object) -> None:
        raise RuntimeError(f"a sensor has no backhaul to {peers}")

    def set_dial_targets(self, addresses: Mapping[str, str]) -> None:
        self.send(list(addresses), None)

    def disconnect(self, peer: str) -> None:
        self.send([peer], None)


def create_sensor_host(store: Store, clock: Clock, schedule_clock: Clock, observer: Observer) -> Host:
    """For a simulated sensor: `schedule_clock` is its wall clock and its `duration_clock`."""
    return Host(store, _NoBackhaul(), clock, schedule_clock, observer, duration_clock=schedule_clock)


def create_process_host(store: Store, observer: Observer) -> Host:
    clocks = LoopClock(time.monotonic), LoopClock(time.time)
    return Host(store, _NoBackhaul(), *clocks, observer, duration_clock=LoopClock(get_boot_time_s))


def run_sensor(config: SensorConfig, is_single_wake: bool = False, start_s: float = math.inf) -> None:
    """Block until SIGTERM or SIGINT. With `is_single_wake`, print the seconds to the next wake and return.

    `start_s` is `get_boot_time_s()` at the start of the process.
    """
    enrollment = load_enrollment(config.enrollment_file)
    compute_specification_hash(enrollment.parameters.settings)

    async def serve(store: Store) -> None:
        stopped = install_stop_handlers()

        def handle_idle(sleep_s: float) -> None:
            if not stopped.done():
                print(f"{sleep_s:.3f}")
                stopped.set_result(None)

        host, boot = create_process_host(store, _log_sensor_event), Boot(read_boot_id(), start_s)
        process = SensorProcess(host, config, enrollment, handle_idle if is_single_wake else None, boot)
        process.start()
        await stopped
        process.stop()

    with closing(SqliteStore(config.state_directory)) as store, threadpool_limits(1):
        uvloop.run(serve(store))


def _log_sensor_event(kind: str, fields: dict[str, Any]) -> None:
    if kind not in ("nonce_used", "vote_sent"):
        readable = {
            name: getattr(value, "name", value) for name, value in fields.items() if name != "payload"
        }
        log_event(kind, readable)
