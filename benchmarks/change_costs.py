"""Measures what a change of one sensor costs on a running cluster: time, bytes and the cloud's CPU.

Usage: python -m benchmarks.change_costs [--sensors 2000000] [--districts 80] [--gateways 80] [--repeats 3]
                                        [--trace]

All cloud nodes and gateways run as processes, and no sensor does. With `--now`, a command's figures
include the new version. All cover SETTLING_S after it, and include the nodes' idle work in that time.
The commands run again after the leader is killed and has returned with an empty disk.
"""

import argparse
import asyncio
import json
import os
import shutil
import signal
import tempfile
import time
from collections import defaultdict
from contextlib import chdir
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.field.scale import time_command, write_labels
from benchmarks.loop_stalls import read_stalls, start_recording
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.runtime.shell import ShellHooks

CLUSTER, SAMPLE_DIRECTORY, STALLS_FILE = Path("cluster"), Path("samples"), Path("stalls.jsonl")
OPTIONS = ("-c", CLUSTER, "--timeout-s", 300)
SETTLING_S = 2.0
COLUMNS = "seconds; follower: kB received, kB written; gateway, kB received: median, most; leader's CPU s"


class Sample(NamedTuple):
    """A node's totals since its start."""

    is_leader: bool
    received_bytes: int
    written_bytes: int
    cpu_s: float


def start_sampling(name: str, has_traces: bool, node) -> None:
    """Use it as ShellHooks.on_start. SIGUSR1 then makes the node write a Sample."""

    def write_sample() -> None:
        counts = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
        is_leader = name.startswith("cloud") and node.log.is_leader
        received_bytes = node.host.counters["backhaul_bytes_received"]
        sample = Sample(is_leader, received_bytes, int(counts["wchar"]), time.process_time())
        (path := SAMPLE_DIRECTORY / f"{name}.tmp").write_text(json.dumps(sample))
        path.rename(SAMPLE_DIRECTORY / name)

    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, write_sample)
    if has_traces and name.startswith("cloud"):
        start_recording(STALLS_FILE, node)


class Benchmark:
    def __init__(self, sensor_count: int, has_traces: bool) -> None:
        self._sensor_count, self._has_traces, self._number = sensor_count, has_traces, 0
        self.processes = {}

    def start_nodes(self) -> None:
        for name, job in local_cluster.list_node_jobs(CLUSTER.resolve()).items():
            if name not in self.processes:
                hooks = ShellHooks(on_start=partial(start_sampling, name, self._has_traces))
                self.processes[name] = local_cluster.start_process(name, partial(job, hooks), CLUSTER / "run")

    def read_samples(self) -> dict[str, Sample]:
        shutil.rmtree(SAMPLE_DIRECTORY, ignore_errors=True)
        SAMPLE_DIRECTORY.mkdir()
        for process in self.processes.values():
            os.kill(process.pid, signal.SIGUSR1)
        while waiting := [name for name in self.processes if not (SAMPLE_DIRECTORY / name).exists()]:
            if not self.processes[waiting[0]].is_alive():
                raise SystemExit(f"{waiting[0]} has ended")
            time.sleep(0.02)
        return {name: Sample(*json.loads((SAMPLE_DIRECTORY / name).read_text())) for name in self.processes}

    def measure_command(self, command: str) -> list[float]:
        """Return the values of COLUMNS. An empty `command` gives those of an idle cluster."""
        before, start_s = self.read_samples(), time.monotonic()
        duration_s = time_command(*command.split(), *OPTIONS) if command else 0.0
        time.sleep(SETTLING_S)
        after = self.read_samples()
        added = {name: np.subtract(sample[1:], before[name][1:]) for name, sample in after.items()}
        leader_cpu_s = max(added[name][2] for name, sample in after.items() if sample.is_leader)
        followers = [
            added[name] for name, sample in after.items() if "cloud" in name and not sample.is_leader
        ]
        gateway_bytes = [values[0] for name, values in added.items() if name.startswith("gateway")]
        sizes_bytes = [*np.max(followers, axis=0)[:2], np.median(gateway_bytes), max(gateway_bytes)]
        for stall in sorted(read_stalls(STALLS_FILE, start_s), reverse=True)[:6]:
            print(f"    {command}: {1000 * stall.busy_s:.0f} ms: {stall.traces}")
        return [duration_s, *(size_bytes / 1000 for size_bytes in sizes_bytes), leader_cpu_s]

    def measure_commands(self, repeat_count: int) -> None:
        time_command("status", "--wait", *OPTIONS)
        time.sleep(5 * SETTLING_S)
        results = defaultdict(list)
        for _ in range(repeat_count):
            self._number = number = self._number + 1
            name = f"S{number * 7919 % self._sensor_count}"
            Path("added.csv").write_text(f"sensor_id,district_id\nN{number},d1\n")
            Path("other.csv").write_text(f"sensor_id,district_id\nM{number},d2\n")
            write_labels(Path("labels.csv"), 100, self._sensor_count, number)
            for label, command in {
                "(idle)": "",
                "enroll": f"sensors enroll added.csv -o enrolled-{number}",
                "revoke": f"sensors revoke {name}",
                "reinstate --now": f"sensors reinstate {name} --now",
                "enroll --now": f"sensors enroll other.csv -o other-{number} --now",
                "revoke --now": f"sensors revoke {name} --now",
                "rotate --now": f"sensors rotate N{number} -o rotated-{number} --now",
                "import 100 labels": "labels import labels.csv",
                "the version that adopts them": f"sensors reinstate {name} --now",
            }.items():
                results[label].append(self.measure_command(command))
        print(f"Median (worst) of {repeat_count}: {COLUMNS}")
        for label, rows in results.items():
            cells = zip(np.median(rows, axis=0), np.max(rows, axis=0), strict=True)
            print(
                f"| {label} |",
                *(
                    f"{round(median, 2):g}{f' ({round(worst, 2):g})' * (repeat_count > 1)} |"
                    for median, worst in cells
                ),
                flush=True,
            )

    def replace_leader(self) -> None:
        name = next(name for name, sample in self.read_samples().items() if sample.is_leader)
        (process := self.processes.pop(name)).kill()
        local_cluster.stop_processes([process])
        shutil.rmtree(CLUSTER / "nodes" / name / "state")
        self.start_nodes()


def create_cluster(sensor_count: int, district_count: int, gateway_count: int) -> None:
    """The districts are in random order, so that no table compresses."""
    districts = np.random.default_rng(0).permutation(sensor_count) % district_count
    rows = (
        f"S{index},d{district},{district % gateway_count},{(district + 1) % gateway_count}\n"
        for index, district in enumerate(districts.tolist())
    )
    Path("fleet.csv").write_text("sensor_id,district_id,primary_gateway,standby_gateway\n" + "".join(rows))
    time_command("example", "example", "--sensors", 20)
    radio = "--radio-channel-count", 2 + sensor_count // gateway_count // 7000, "--gateway-duty-cycle", 1
    time_command("init", "fleet.csv", "example/trusted/labels.csv", "-o", CLUSTER, *radio)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"sensors": 2_000_000, "districts": 80, "gateways": 80, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--trace", action="store_true", help="Print the code of the longest stalls.")
    options = parser.parse_args()
    sensor_count = options.sensors - 4 * options.repeats
    benchmark = Benchmark(sensor_count, options.trace)
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        create_cluster(sensor_count, options.districts, options.gateways)
        try:
            benchmark.start_nodes()
            bootstrap_cluster(CLUSTER)
            benchmark.measure_commands(options.repeats)
            benchmark.replace_leader()
            benchmark.measure_commands(options.repeats)
        finally:
            local_cluster.stop_processes(list(benchmark.processes.values()))


if __name__ == "__main__":
    run_benchmark()
