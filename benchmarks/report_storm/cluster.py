"""Provisions the cluster, runs its nodes as processes, and reads their state."""

import multiprocessing
import os
import random
import re
import signal
import socket
import sqlite3
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from benchmarks.field.scale import format_fleet_row
from maskvote.cloud.api.client import ApiClient, Request, UnavailableError
from maskvote.gateway import report_queue
from maskvote.runtime.store import STORE_FILE_NAME

CLOUD_NAMES = "cloud-0", "cloud-1", "cloud-2"
# The sensors' traffic is not paced by a radio, so the plan must not limit it either.
FAST_RADIO = "--radio-bits-per-second", 6e8, "--radio-seconds-per-hour", 3600, "--gateway-duty-cycle", 1
FIRST_PORT, START_S = 12000, time.monotonic()


def print_progress(text):
    print(f"[{time.monotonic() - START_S:6.1f} s] {text}", flush=True)


def wait_until(predicate, timeout_s, description, interval_s=1.0):
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {timeout_s} s for {description}")
        time.sleep(interval_s)
    return result


def fork_process(function, *arguments):
    process = multiprocessing.get_context("fork").Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def map_in_processes(function, arguments):
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        return pool.map(function, arguments, chunksize=1)


def query_store(state_directory, statement, *parameters):
    """The node may be running."""
    with closing(sqlite3.connect(f"file:{state_directory / STORE_FILE_NAME}?mode=ro", uri=True)) as store:
        return store.execute(statement, parameters).fetchall()


class Cluster:
    def __init__(self, directory, fleet):
        self.directory, self.root, self.fleet = directory, directory / "cluster", fleet
        self.host = "127." + ".".join(str(random.randint(2, 250)) for _ in range(3))
        self.gateway_names = [f"gateway-{index}" for index in range(fleet.gateway_count)]
        names = *CLOUD_NAMES, *self.gateway_names
        self.client_ports = {name: FIRST_PORT + 2 * index for index, name in enumerate(names)}
        self.processes, self.peak_sizes_mb = {}, {}

    def provision(self, *options):
        self.run_command("example", "example", "--sensors", 20, "--districts", 3)
        count = self.fleet.gateway_count
        with (self.directory / "fleet.csv").open("w") as file:
            file.write("primary_gateway,standby_gateway,")
            file.write("sensor_id,district_id,latitude,longitude,address,material\n")
            for sensor, district in enumerate(self.fleet.districts.tolist()):
                file.write(f"{district},{(district + 1) % count},{format_fleet_row(sensor, district)}")
        rows = (
            f"{name},{self.host}:{port + 1},{self.host}:{port}\n" for name, port in self.client_ports.items()
        )
        (self.directory / "nodes.csv").write_text("node,address,client_address\n" + "".join(rows))
        self.run_command(
            *("init", "fleet.csv", "example/trusted/labels.csv", "--nodes", "nodes.csv", "-o", self.root),
            *("--width", 8, "--time-zone", self.fleet.time_zone, *FAST_RADIO, *options),
        )
        self.fleet.load_keys(self.root)
        print_progress(f"provisioned {self.fleet.sensor_count:,} sensors and {count} gateways")

    def get_state_directory(self, name):
        return self.root / "nodes" / name / "state"

    def start_process(self, name, *arguments, module="maskvote"):
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [sys.executable, "-m", module, *map(str, arguments)],
                stdout=log_file,
                stderr=log_file,
                cwd=self.directory,
                env=os.environ
                | {"MASKVOTE_CREDENTIALS": str(self.root), "PYTHONPATH": os.pathsep.join(sys.path)},
                start_new_session=True,
            )
        return self.processes[name]

    def run_command(self, *arguments, is_checked=True):
        """Return the exit status and the duration. The output is in command.log."""
        log_path, start_s = self.directory / "command.log", time.monotonic()
        log_path.unlink(missing_ok=True)
        process = self.start_process("command", *arguments)
        while process.poll() is None:
            self.record_peak_sizes()
            time.sleep(0.1)
        del self.processes["command"]
        if process.returncode:
            text = f"{arguments} exited with {process.returncode}: {log_path.read_text()[-600:]}"
            if is_checked:
                raise RuntimeError(text)
            print_progress(text)
        return process.returncode, time.monotonic() - start_s

    def start_nodes(self, *names):
        for name in names:
            self.start_process(name, name.split("-")[0], self.root / "nodes" / name / "node.toml")

    def bootstrap(self):
        self.start_nodes(*self.client_ports)
        self.run_command("bootstrap", "--timeout-s", 600)

        def are_nodes_up():
            status = self.get_leader_status()
            return status and all(row.state in ("up", "leader") for row in status.clouds + status.gateways)

        wait_until(are_nodes_up, 600, "all nodes")
        print_progress("all nodes are up")

    def wait_for_gateways(self):
        """A gateway reads its whole queue before it opens its port."""

        def is_listening(name):
            with suppress(OSError), socket.create_connection((self.host, self.client_ports[name] + 1), 1):
                return True
            return False

        wait_until(lambda: all(map(is_listening, self.client_ports)), 600, "the nodes' ports")

    def kill_processes(self, *names):
        self.record_peak_sizes()
        for process in map(self.processes.pop, names):
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def require_processes(self, *names):
        for name in names:
            if (status := self.processes[name].poll()) is not None:
                log = (self.directory / f"{name}.log").read_text()
                raise RuntimeError(f"{name} has exited with {status}: {log[-3000:]}")

    def record_peak_sizes(self):
        for name, process in self.processes.items():
            with suppress(OSError, TypeError):
                status, role = Path(f"/proc/{process.pid}/status").read_text(), name.split("-")[0]
                size_mb = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1000
                self.peak_sizes_mb[role] = max(size_mb, self.peak_sizes_mb.get(role, 0))

    def create_client(self, timeout_s=20):
        client = ApiClient(self.root / "operators/admin/operator.toml", timeout_s)
        client.keeps_selection = True
        return client

    def read_node(self, name, path, **query):
        """Return that cloud node's JSON, or None."""
        address, request = f"{self.host}:{self.client_ports[name]}", Request("GET", f"/v1/{path}", query)
        with suppress(UnavailableError):
            return msgspec.json.decode(self.create_client().send_to_node(address, request, 120))
        return None

    def get_leader_status(self):
        client = self.create_client()
        statuses = (client.get_node_status(f"{self.host}:{self.client_ports[name]}") for name in CLOUD_NAMES)
        return next((status for status in statuses if status and status.is_from_leader), None)

    def wait_for_alarms(self, state, count):
        def are_alarms_listed():
            replies = (self.read_node(name, "alarms", limit=1) for name in CLOUD_NAMES)
            return all(reply and reply[f"{state}_count"] == count for reply in replies)

        wait_until(are_alarms_listed, 900, f"{count} {state} alarms", interval_s=10)

    def count_leaderships(self):
        return sum((self.directory / f"{name}.log").read_text().count("leader_ready") for name in CLOUD_NAMES)

    def count_unread_reports(self):
        """Return for each cloud node how many of the gateways' reports it has not confirmed."""
        counts = dict.fromkeys(CLOUD_NAMES, 0)
        for directory in map(self.get_state_directory, self.gateway_names):
            ((end,),) = query_store(
                directory, f"SELECT coalesce(max(key) + 1, 0) FROM {report_queue.REPORT_TABLE}"
            )
            statement = f"SELECT value FROM {report_queue.HEADER_TABLE} WHERE key = ?"
            rows = query_store(directory, statement, report_queue.STORED_SEQUENCES_KEY)
            sequences = msgspec.msgpack.decode(rows[0][0]) if rows else {}
            for name in CLOUD_NAMES:
                counts[name] += max(0, end - sequences.get(name, 0))
        return list(counts.values())
