"""The operator, the leaks and the kills of the metered fleet. It records them with the sensors' output."""

import json
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.metered_fleet.cluster import (
    DISTRICT_COUNT,
    LEAKING_SENSORS,
    MASKVOTE,
    POLL_INTERVAL_S,
    Cluster,
)
from benchmarks.metered_fleet.relay import Relay
from maskvote.cloud.api.client import ApiClient
from maskvote.errors import StalledError

HOUR_S, DAY_S = 3600, 86400
READ_INTERVAL_S, READ_TIMEOUT_S = 2, 5
KILL_INTERVAL_S, DOWNTIME_S = 150, 3
FIRST_CONTACT_GAP_S = 0.3
STATUS_DELAY_S = 20  # from a command or a schedule's end until `status` shows its effects
LEAK_TIME_SHARES = (0.08, 0.19, 0.29, 0.4, 0.5, 0.63)  # of the run, for each of LEAKING_SENSORS
FLOODED_GATEWAY, FLOODED_SENSOR = "gateway-1", "S0019"  # of the largest district
# A restart lowers a flooded gateway's transmissions for minutes, so it is killed only once.
FLOODED_KILL_INDEX = 10


def start_thread(target: Callable, *arguments) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()


class FleetRun:
    def __init__(self, directory: Path, seed: int) -> None:
        directory.mkdir(parents=True)
        self._events, self._random = (directory / "events.jsonl").open("w", buffering=1), random.Random(seed)
        self._relay, self._progress, self._leader = Relay(directory / "datagrams.txt", seed), None, "cloud-0"
        self._cluster = Cluster(
            directory, self._relay, lambda name, line: self._record_event("line", name=name, line=line)
        )

    def run_fleet(self, duration_s: float) -> None:
        cluster = self._cluster
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        start_thread(self._relay.run_forwarding)
        try:
            for path in (cluster.bundles / "nodes").iterdir():
                cluster.start_process(path.name)
            self._run_command("bootstrap", "--timeout-s=90")
            self._run_command("configure", f"--poll-interval-s={POLL_INTERVAL_S}", "--stages=always", "--now")
            self._run_command("pause")
            self._record_first_nights()
            port = cluster.primary_ports[FLOODED_SENSOR]
            self._record_event("started", kinds=cluster.kinds, flooded_port=port)
            end_s = time.monotonic() + duration_s
            for name in cluster.kinds:
                cluster.start_process(name)
                time.sleep(FIRST_CONTACT_GAP_S)
            self._run_command("resume")
            indexes = [index for index, other in enumerate(cluster.primary_ports.values()) if other == port]
            start_thread(self._relay.run_flood, port, indexes)
            start_thread(self._poll_cluster)
            start_thread(self._add_third_nights, duration_s)
            start_thread(self._run_operator)
            for index in range(int((end_s - time.monotonic()) // KILL_INTERVAL_S)):
                time.sleep(KILL_INTERVAL_S - DOWNTIME_S)
                self._restart_processes(FLOODED_GATEWAY if index == FLOODED_KILL_INDEX else self._draw_node())
            time.sleep(max(0, end_s - time.monotonic()))
            self._record_exits()
            self._record_event("finished")
        finally:
            for name in list(cluster.processes):
                cluster.kill_process(name)

    def _record_event(self, kind: str, **fields) -> None:
        self._events.write(json.dumps({"time_s": time.time(), "kind": kind, **fields}) + "\n")

    def _run_command(self, *arguments: str) -> None:
        command = [*MASKVOTE, *arguments, "-c", self._cluster.bundles]
        result = subprocess.run(command, capture_output=True, text=True)
        output = result.stdout + result.stderr
        self._record_event("command", arguments=arguments, status=result.returncode, output=output)

    def _record_first_nights(self) -> None:
        """Then move the clock past 05:00 of the third night, from when its clips count."""
        midnight_s = time.time() // DAY_S * DAY_S + DAY_S
        for night, hour in enumerate((20, 2, 2)):
            self._cluster.set_time(midnight_s + night * DAY_S + hour * HOUR_S)
            for name in LEAKING_SENSORS if night else ():
                self._cluster.add_leak_clip(name, night)
            with ThreadPoolExecutor() as executor:
                list(executor.map(self._cluster.run_single_wake, LEAKING_SENSORS))
        self._cluster.set_time(midnight_s + 3 * DAY_S + 5.1 * HOUR_S)

    def _add_third_nights(self, duration_s: float) -> None:
        start_s = time.monotonic()
        for name, share in zip(LEAKING_SENSORS, LEAK_TIME_SHARES, strict=True):
            time.sleep(max(0, start_s + share * duration_s - time.monotonic()))
            self._record_event("third_night", name=name)
            self._cluster.add_leak_clip(name, 3)

    def _record_exits(self) -> None:
        for name, process in self._cluster.processes.items():
            if process.poll() is not None:
                self._record_event("exited", name=name, status=process.returncode)

    def _draw_node(self) -> str:
        gateways = {f"gateway-{index}" for index in range(DISTRICT_COUNT)} - {FLOODED_GATEWAY}
        return self._random.choice([self._leader, *sorted(gateways)])

    def _restart_processes(self, node: str) -> None:
        """Kill `node` and a random sensor."""
        self._record_exits()
        names = node, self._random.choice(list(self._cluster.kinds))
        for name in names:
            self._cluster.kill_process(name)
            self._record_event("killed", name=name)
        time.sleep(DOWNTIME_S)
        for name in names:
            self._cluster.start_process(name)

    def _poll_cluster(self) -> None:
        client = ApiClient(self._cluster.bundles / "operators/admin/operator.toml", READ_TIMEOUT_S)
        while True:
            try:
                status, rows = client.get_status(), client.get_json("alarms")["alarms"]
            except StalledError as error:
                self._record_event("read_failed", error=str(error))
            else:
                self._progress, self._leader = (
                    status.progress or self._progress,
                    status.leader or self._leader,
                )
                self._record_event("alarms", rows=[(row["sensor_id"], row["state"]) for row in rows])
            time.sleep(READ_INTERVAL_S)

    def _wait_for_progress(self, condition: Callable, timeout_s: float = HOUR_S) -> None:
        deadline_s = time.monotonic() + timeout_s
        time.sleep(STATUS_DELAY_S)
        while time.monotonic() < deadline_s and not (self._progress and condition(self._progress)):
            time.sleep(READ_INTERVAL_S)

    def _run_operator(self) -> None:
        """Each release and rollback gets more than the longest sleep before the next command."""
        self._wait_for_progress(lambda progress: progress.is_released)
        while True:
            number = self._progress.released_version
            self._run_command("retrain")
            self._wait_for_progress(lambda progress: progress.phase == "finished")
            self._wait_for_progress(
                lambda progress: progress.unapproved_version or not progress.staged_version,
                2.5 * POLL_INTERVAL_S,
            )
            if waiting_number := self._progress.unapproved_version or self._progress.staged_version:
                self._run_command("approve", str(waiting_number))
            time.sleep(1.3 * POLL_INTERVAL_S)
            self._run_command("rollback", str(number))
            time.sleep(1.3 * POLL_INTERVAL_S)
