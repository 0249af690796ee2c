"""Times every operator command and API route on a running cluster, and the cloud nodes' event loop stalls.

Usage: python -m benchmarks.operator_scale [--sensors 200000] [--districts 400] [--gateways N] [--trace]

All cloud nodes and gateways run as processes, and no sensor does. Each sensor has a stored status, and every
50th an alarm. Fleet commands name a hundredth of the sensors, and the last imports have five rows per sensor,
up to their limit. The POST routes are timed through their commands.
"""

import argparse
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import chdir
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import numpy as np

from benchmarks.field.scale import count_elections, store_reports, write_labels
from benchmarks.loop_stalls import Stall, read_stalls, start_recording
from maskvote.cloud.api.client import ApiClient, Request
from maskvote.cloud.api.dashboard.relay import DashboardRelay
from maskvote.cloud.api.server import list_routes
from maskvote.cloud.field.views import Alarms
from maskvote.cloud.state.commands import MAX_IMPORTED_LABEL_COUNT
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster, is_cluster_new
from maskvote.runtime.shell import ShellHooks
from maskvote.simulation.fleet_data import draw_district_sizes

TIMEOUT_S = 300
CLUSTER, STALLS_FILE = Path("cluster"), Path("stalls.jsonl")
OFFLINE_COMMANDS = ("example", "init", "renew", "operators recover")
ALARM_STRIDE = 50
COMMANDS = """
status; configure;
alarms; alarms --csv; alarms --geojson; evaluate; sensors show S0; sensors list --district d1;
sensors enroll one.csv -o enrolled-one; sensors revoke S1; sensors reinstate S1;
rounds; suspects; votes S0; audit; sensors list --csv; districts list;
nodes list; operators list; resume; configure --rounds 50 --now;
sensors revoke --file named.csv --now; sensors reinstate --file named.csv --now;
sensors rotate --file named.csv -o rotated --now; sensors move --file named.csv --to d1 -o moved --now;
sensors enroll added.csv -o enrolled --now; sensors bundle --file named.csv -o bundles;
districts assign d1 --primary 1 --standby 3; sensors bundle --district d1 -o assigned;
trusted add added/trusted/labels.csv; retrain; download model.maskvote; operators issue guest -o guest;
operators revoke guest; operators recover spare -o spare --authority cluster/authority;
renew guest --authority cluster/authority; labels import labels.csv; labels import more-labels.csv;
labels status; labels list --csv; backup saved.bin; restore saved.bin
"""
ROUTE_QUERIES = {"/v1/votes": {"sensor": "S0"}, "/v1/sensor": {"id": "S0"}}


class Benchmark:
    """`settling_s` follows each action, so that the work that it causes in the nodes counts toward it."""

    def __init__(self, settling_s: float, has_traces: bool) -> None:
        self._settling_s, self._has_traces, self.processes = settling_s, has_traces, {}

    def measure_action(self, label: str, action: Callable[[], object]) -> None:
        start_s, election_count = time.monotonic(), count_elections(CLUSTER)
        try:
            action()
        finally:
            for node, process in self.processes.items():
                if not process.is_alive():
                    raise SystemExit(f"{node} ended: {(CLUSTER / f'run/{node}.log').read_text()[-3000:]}")
        duration_s = time.monotonic() - start_s
        time.sleep(self._settling_s)
        stalls = read_stalls(STALLS_FILE, start_s) or [Stall(0, 0, 0, [])]
        name = re.split(" -o | gateway-| --auth", label)[0]
        print(
            f"| {name} | {duration_s:.2f} | {1000 * max(stalls).busy_s:.0f} | "
            f"{1000 * max(stall.duration_s for stall in stalls):.0f} | "
            f"{count_elections(CLUSTER) - election_count} |",
            flush=True,
        )
        for stall in sorted(stalls, reverse=True)[: 3 * self._has_traces]:
            print(f"    {1000 * stall.busy_s:.0f} ms: {stall.traces}")

    def measure_command(self, command: str) -> None:
        options = "" if command.startswith(OFFLINE_COMMANDS) else f" -c {CLUSTER} --timeout-s {TIMEOUT_S}"
        arguments = [sys.executable, "-m", "maskvote", *(command + options).split()]
        self.measure_action(
            command, partial(subprocess.run, arguments, stdout=subprocess.DEVNULL, check=True)
        )

    def start_stopped_nodes(self) -> None:
        for name, job in local_cluster.list_node_jobs(CLUSTER.resolve()).items():
            if name not in self.processes:
                on_start = partial(start_recording, STALLS_FILE.resolve()) if "cloud" in name else None
                run_node = partial(job, ShellHooks(on_start=on_start))
                self.processes[name] = local_cluster.start_process(name, run_node, CLUSTER / "run")
        if is_cluster_new(CLUSTER):
            bootstrap_cluster(CLUSTER)

    def stop_nodes(self, names: list[str]) -> None:
        local_cluster.stop_processes([self.processes.pop(name) for name in names])


def create_cluster(benchmark: Benchmark, sensor_count: int, district_count: int, gateway_count: int) -> int:
    """Write the cluster and all input files. Return the fleet's size before `sensors enroll`."""
    named_count = max(1, sensor_count // 100)
    initial_count = sensor_count - named_count
    districts = np.repeat(np.arange(district_count), draw_district_sizes(1, initial_count, district_count))
    rows = (
        f"S{index},d{district},{district % gateway_count},{(district + 1) % gateway_count}\n"
        for index, district in enumerate(districts.tolist())
    )
    Path("fleet.csv").write_text("sensor_id,district_id,primary_gateway,standby_gateway\n" + "".join(rows))
    for name, prefix in (("named.csv", "S"), ("added.csv", "N")):
        rows = (f"{prefix}{97 * index},d{index % district_count}\n" for index in range(named_count))
        Path(name).write_text("sensor_id,district_id\n" + "".join(rows))
    Path("one.csv").write_text("sensor_id,district_id\nM1,d1\n")
    for seed, name in enumerate(("labels.csv", "more-labels.csv")):
        write_labels(Path(name), min(5 * sensor_count, MAX_IMPORTED_LABEL_COUNT), initial_count, seed)
    benchmark.measure_command("example example --sensors 20")
    benchmark.measure_command("example added --sensors 20 --seed 2")
    channel_count = 1 + int(np.bincount(districts % gateway_count).max() + named_count) // 7000
    benchmark.measure_command(
        f"init fleet.csv example/trusted/labels.csv -o {CLUSTER} --radio-channel-count {channel_count} "
        "--gateway-duty-cycle 1 --time-zone UTC"  # The stored summaries have that zone.
    )
    for index in range(3):
        store_reports(CLUSTER / f"nodes/cloud-{index}/state", initial_count, initial_count // ALARM_STRIDE)
    return initial_count


def check_page(fetch_page: Callable[[], bytes]) -> None:
    if b"Unreachable" in fetch_page():
        raise SystemExit("the dashboard calls the cluster unreachable")


def measure_operations(benchmark: Benchmark, sensor_count: int) -> None:
    client = ApiClient(CLUSTER / "operators/admin/operator.toml", TIMEOUT_S)

    def wait_for_alarms() -> None:
        while client.get_view("alarms", Alarms, {"limit": 1}).leak_count < sensor_count // ALARM_STRIDE:
            time.sleep(10)  # A read slows the derivation for 2 s.

    for command in ("status --wait", "pause"):  # No sensor votes, so a round would end as stalled.
        benchmark.measure_command(command)
    benchmark.measure_action("(all alarms arrive)", wait_for_alarms)
    for command in ("rollback 0", "download first-release.maskvote"):
        benchmark.measure_command(command)
    for route in list_routes(Mock(), Mock()):
        if route.method == "GET":
            request = Request("GET", route.path, ROUTE_QUERIES.get(route.path))
            benchmark.measure_action(route.path, partial(client.send_request, request))
        if "cursor" in route.parameters:
            request = Request("GET", route.path, ROUTE_QUERIES.get(route.path, {}) | {"limit": 100})
            benchmark.measure_action(f"{route.path}?limit=100", partial(client.send_request, request))
    with DashboardRelay(client, 0) as relay:
        for name, fetch_page in 3 * [
            ("alarms", partial(relay.fetch_alarm_page, {})),
            ("sensor", partial(relay.fetch_sensor_page, "S0")),
            ("cluster", relay.fetch_page),
        ]:
            benchmark.measure_action(f"dashboard, {name} page", partial(check_page, fetch_page))
    for command in COMMANDS.split(";"):
        benchmark.measure_command(command.strip())


def measure_recovery(benchmark: Benchmark, gateway_count: int) -> None:
    clouds = [name for name in benchmark.processes if "cloud" in name]
    benchmark.stop_nodes(clouds)
    for name in clouds:
        shutil.rmtree(CLUSTER / "nodes" / name / "state")
    benchmark.start_stopped_nodes()
    lost = [f"gateway-{index}" for index in range(gateway_count // 2, gateway_count - 1)]
    with socket.create_server(("127.0.0.1", 0)) as reserved:
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        for command in (
            "restore saved.bin --after-disk-loss",
            "status --wait",
            f"nodes add -o gateway --address {address} --client-address {address}",
            f"nodes replace gateway-{gateway_count - 1}",
            f"nodes revoke gateway-{gateway_count - 1} gateway-{gateway_count}",
        ):
            benchmark.measure_command(command)
    benchmark.stop_nodes(lost)
    benchmark.measure_command(f"nodes override-quorum --confirm {' '.join(lost)}")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=200_000)
    parser.add_argument("--districts", type=int, default=400)
    parser.add_argument("--gateways", type=int, help="At least 5. Default: one per district.")
    parser.add_argument("--trace", action="store_true", help="Print the code of the longest stalls.")
    options = parser.parse_args()
    gateway_count = options.gateways or options.districts
    benchmark = Benchmark(min(0.5, options.sensors / 400_000), options.trace)
    print("| Command or route | Seconds | Longest stall: on a core, ms | in all, ms | Elections |")
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        sensor_count = create_cluster(benchmark, options.sensors, options.districts, gateway_count)
        try:
            benchmark.start_stopped_nodes()
            measure_operations(benchmark, sensor_count)
            measure_recovery(benchmark, gateway_count)
        finally:
            benchmark.stop_nodes(list(benchmark.processes))


if __name__ == "__main__":
    run_benchmark()
