"""Times enrollment, `status` and the dashboard on a running cluster of the target size.

Usage: python benchmarks/operator_scale.py [--sensors 200000] [--districts 400] [--repeats 10]

Three cloud nodes and one gateway per district run as processes. No sensor runs; a command precedes each
repeat, so that the first request finds no cached data.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from maskvote.cloud.api.client import ApiClient, Request
from maskvote.cloud.commands import Pause
from maskvote.simulation.example_files import write_example
from maskvote.simulation.fleet_data import draw_district_sizes

MASKVOTE = (sys.executable, "-m", "maskvote")
ROUND_PERIOD_S = 10


def run_maskvote(*arguments: object) -> None:
    result = subprocess.run([*MASKVOTE, *map(str, arguments)], stdout=subprocess.DEVNULL, check=False)
    if result.returncode != 0 and arguments[0] != "status":
        raise SystemExit(f"maskvote {arguments[0]} exited with status {result.returncode}")


def measure_s(action: Callable[[], object]) -> float:
    start_s = time.perf_counter()
    action()
    return time.perf_counter() - start_s


def get_cloud_cpu_s(cluster: Path) -> list[float]:
    """Return each cloud node's user and system time so far: fields 14 and 15 of Linux's /proc/PID/stat."""
    pids = [int(path.read_text()) for path in sorted(cluster.glob("run/cloud-*.pid"))]
    rows = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return [(int(row[11]) + int(row[12])) / os.sysconf("SC_CLK_TCK") for row in rows]


def write_fleet(path: Path, prefix: str, sizes: list[int]) -> Path:
    districts = np.repeat(np.arange(len(sizes)), sizes).tolist()
    rows = "".join(f"{prefix}{index},district-{district}\n" for index, district in enumerate(districts))
    path.write_text(f"sensor_id,district_id\n{rows}")
    return path


def measure_running_cluster(cluster: Path, fleet: Path, repeat_count: int) -> dict[str, list[float]]:
    client = ApiClient(cluster / "operators/admin/operator.toml", timeout_s=120)
    run_maskvote("status", "--wait", "--timeout-s", 300, "-c", cluster)
    enroll = ("sensors", "enroll", fleet, "-o", cluster / "enrolled", "-c", cluster, "--timeout-s", 120)
    timings = {"maskvote sensors enroll": [measure_s(lambda: run_maskvote(*enroll))]}
    actions = {  # In this order, the first dashboard request after each commit finds no cached data.
        "GET /dashboard, first after a commit": lambda: client.send_request(Request("GET", "/dashboard")),
        "GET /dashboard, again": lambda: client.send_request(Request("GET", "/dashboard")),
        "GET /v1/status": client.get_status,
        "GET /v1/configuration": lambda: client.get_json("configuration"),
        "maskvote status": lambda: run_maskvote("status", "-c", cluster),
    }
    for _ in range(repeat_count):
        client.run_command(Pause())
        for name, action in actions.items():
            start_cpu_s = get_cloud_cpu_s(cluster)
            timings.setdefault(name, []).append(measure_s(action))
            cpu_s = float(np.subtract(get_cloud_cpu_s(cluster), start_cpu_s).max())
            timings.setdefault(f"  busiest cloud node's CPU in {name}", []).append(cpu_s)
    status = client.get_status()
    print(f"{status.health}: {status.progress}")
    return timings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=200_000)
    parser.add_argument("--districts", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "example").mkdir()
        write_example(directory / "example", 1, 10, 1)
        trusted, cluster = directory / "example/trusted/labels.csv", directory / "cluster"
        sizes = draw_district_sizes(1, options.sensors, options.districts)
        fleet = write_fleet(directory / "fleet.csv", "s", sizes)
        init_s = measure_s(lambda: run_maskvote("init", fleet, trusted, "-o", directory / "unused"))

        voters = write_fleet(directory / "voters.csv", "voter", [1] * options.districts)
        run_maskvote(
            "init",
            voters,
            trusted,
            "-o",
            cluster,
            "--round-period-s",
            ROUND_PERIOD_S,
            "--radio-bits-per-second",
            1e9,
        )
        with subprocess.Popen([*MASKVOTE, "start", cluster]) as start:
            try:
                timings = {"maskvote init": [init_s]} | measure_running_cluster(
                    cluster, fleet, options.repeats
                )
            finally:
                start.terminate()
    for label, values in timings.items():
        print(f"{label:<68} median {statistics.median(values):6.3f} s; all: {np.round(values, 2).tolist()}")


if __name__ == "__main__":
    main()
