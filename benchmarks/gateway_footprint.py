"""Measures the memory and the idle backhaul of a `maskvote gateway` process with 500 sensors, on Linux.

    python -m benchmarks.gateway_footprint [--metrics]

Three gateways train for a few rounds, and then the schedule is paused. Each has five sessions: three with
cloud nodes, and two with partners. The backhaul is the kernel's count (`ss`) of gateway-0's TCP payload in
both directions, plus the IPv4 and TCP headers of each segment, extrapolated to a day.
"""

import argparse
import asyncio
import random
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.many_gateways.cluster import CLOUD_NAMES
from benchmarks.many_gateways.gateway_group import Voters
from maskvote.protocol.config import GatewayConfig, load_config
from maskvote.runtime.shell import LoopClock
from maskvote.sensor.config import GatewayAddress

MASKVOTE = sys.executable, "-m", "maskvote"
GATEWAY_NAMES = [f"gateway-{index}" for index in range(3)]
SENSORS_PER_GATEWAY, ROUND_PERIOD_S, ROUND_COUNT = 500, 12, 3
HEADER_SIZE_BYTES, DAY_S, SETTLING_S = 52, 86400, 15


def write_input_files(directory: Path, has_metrics: bool) -> None:
    gateway_count = len(GATEWAY_NAMES)
    rows = [
        f"S{index},d{index // SENSORS_PER_GATEWAY}" for index in range(gateway_count * SENSORS_PER_GATEWAY)
    ]
    (directory / "fleet.csv").write_text("\n".join(["sensor_id,district_id", *rows, ""]))
    host, rows = f"127.{random.randrange(100, 160)}.{random.randrange(256)}.1", []
    for index, name in enumerate(CLOUD_NAMES + GATEWAY_NAMES):
        addresses = [f"{host}:{21400 + 3 * index + offset}" for offset in range(2 + has_metrics)]
        rows.append(",".join([name, *addresses]))
    header = "node,address,client_address" + ",metrics_bind_address" * has_metrics
    (directory / "nodes.csv").write_text("\n".join([header, *rows, ""]))


async def cast_votes(cluster_directory: Path) -> None:
    """Wake every sensor once per round period."""
    voters, gateways = Voters(cluster_directory, LoopClock(time.monotonic)), []
    for index, name in enumerate(GATEWAY_NAMES):
        config = load_config(cluster_directory / "nodes" / name / "node.toml", GatewayConfig)
        gateways.append(GatewayAddress(index, config.radio_bind_address))
    for step in range(ROUND_COUNT * SENSORS_PER_GATEWAY):
        for gateway in gateways:
            voters.wake_sensor(gateway.index * SENSORS_PER_GATEWAY + step % SENSORS_PER_GATEWAY, gateway)
        await asyncio.sleep(ROUND_PERIOD_S / SENSORS_PER_GATEWAY)


def read_peak_memory_mb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) * 1024 / 1e6


def read_tcp_counts(pid: int) -> tuple[int, int, int]:
    """Return the open connections of process `pid`, and their payload bytes and segments."""
    table = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    rows = [row for row in table.splitlines() if f"pid={pid}," in row]
    payload_bytes, segment_count = (
        sum(map(int, re.findall(rf" (?:{names}):(\d+)", "\n".join(rows))))
        for names in ("bytes_sent|bytes_received", "segs_out|segs_in")
    )
    return len(rows), payload_bytes, segment_count


def print_idle_backhaul(pid: int, duration_s: float) -> None:
    start_s, first = time.monotonic(), read_tcp_counts(pid)
    time.sleep(duration_s)
    end_s, last = time.monotonic(), read_tcp_counts(pid)
    payload_mb, segment_millions = ((last[i] - first[i]) * DAY_S / (end_s - start_s) / 1e6 for i in (1, 2))
    total_mb = payload_mb + HEADER_SIZE_BYTES * segment_millions
    print(f"idle backhaul: {total_mb:.1f} MB per day, {payload_mb:.1f} of payload; {last[0]} sessions")


def run_benchmark(directory: Path, options: argparse.Namespace, processes: ExitStack) -> None:
    def run_command(*arguments: object) -> str:
        command = [*MASKVOTE, *map(str, arguments)]
        return subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, text=True, check=True).stdout

    write_input_files(directory, options.metrics)
    run_command("example", "example", "--sensors", 20)
    run_command(
        *("init", "fleet.csv", "example/trusted/labels.csv", "--nodes", "nodes.csv", "-o", "cluster"),
        *("--round-period-s", ROUND_PERIOD_S, "--radio-bits-per-second", 6_000_000),
        *("--gateway-duty-cycle", 1),
    )
    pids = {}
    for name in CLOUD_NAMES + GATEWAY_NAMES:
        command = [*MASKVOTE, name.partition("-")[0], directory / "cluster/nodes" / name]
        process = processes.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        processes.callback(process.kill)
        pids[name] = process.pid
    run_command("bootstrap", "-c", "cluster", "--timeout-s", 60)
    run_command("status", "-c", "cluster", "--timeout-s", 60)
    asyncio.run(cast_votes(directory / "cluster"))
    run_command("pause", "-c", "cluster", "--timeout-s", 60)
    print(run_command("rounds", "-c", "cluster"), end="")
    time.sleep(SETTLING_S)
    print_idle_backhaul(pids["gateway-0"], options.idle_s)
    print(f"peak resident memory: {max(read_peak_memory_mb(pids[name]) for name in GATEWAY_NAMES):.1f} MB")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--idle-s", type=float, default=120)
    parser.add_argument("--metrics", action="store_true", help="Also serve Prometheus metrics.")
    with tempfile.TemporaryDirectory() as temporary_directory, ExitStack() as stack:
        run_benchmark(Path(temporary_directory), parser.parse_args(), stack)
