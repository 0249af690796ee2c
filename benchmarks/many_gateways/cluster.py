"""Provisions and runs the benchmark's cluster, and reads its processes' CPU time."""

import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np

from benchmarks.many_gateways.cloud_meter import CloudMeter, Sample, read_sample
from benchmarks.many_gateways.gateway_group import create_held_versions, run_gateway_group
from maskvote.cloud.main import run_cloud
from maskvote.protocol.config import CloudConfig, load_config
from maskvote.provisioning.local_cluster import start_process
from maskvote.runtime.launcher import Process
from maskvote.runtime.shell import ShellHooks
from maskvote.simulation.scenario import draw_district_sizes

CLOUD_NAMES = [f"cloud-{index}" for index in range(3)]
SIZE_SPREAD, MAX_DISTRICT_SIZE, HOSTS_PER_SUBNET = 1.8, 7000, 250
TIMEOUT_S = 150.0

ResultT = TypeVar("ResultT")


def run_command(*arguments: object) -> None:
    command = [sys.executable, "-m", "maskvote", *map(str, arguments)]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def provision_cluster(directory: Path, gateway_count: int, sensor_count: int, period_s: float) -> None:
    """Write `directory`/cluster. Each node has its own loopback address."""
    sizes = draw_district_sizes(1, sensor_count, gateway_count, SIZE_SPREAD, MAX_DISTRICT_SIZE)
    districts = np.repeat(np.arange(gateway_count), sizes).tolist()
    run_command("example", directory / "example", "--sensors", 20)
    rows = "".join(f"S{sensor},d{district}\n" for sensor, district in enumerate(districts))
    (directory / "fleet.csv").write_text(f"sensor_id,district_id\n{rows}")
    rows, network = "", random.randrange(160, 250)
    for index, name in enumerate([*CLOUD_NAMES, *(f"gateway-{index}" for index in range(gateway_count))]):
        host = f"127.{network}.{index // HOSTS_PER_SUBNET}.{1 + index % HOSTS_PER_SUBNET}"
        rows += f"{name},{host}:21400,{host}:21443\n"
    (directory / "nodes.csv").write_text(f"node,address,client_address\n{rows}")
    run_command(
        *("init", directory / "fleet.csv", directory / "example/trusted/labels.csv"),
        *("--nodes", directory / "nodes.csv", "-o", directory / "cluster", "--round-period-s", period_s),
        *("--radio-bits-per-second", 6_000_000, "--gateway-duty-cycle", 1),
    )
    (directory / "cluster/sensors/bundles.zip").unlink(missing_ok=True)


def wait_until(get_result: Callable[[], ResultT | None], description: str) -> ResultT:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (result := get_result()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {TIMEOUT_S:.0f} s for {description}")
        time.sleep(0.01)
    return result


class Cluster:
    """A fresh copy of `template` in `directory`. `cloud_cores` and `gateway_cores` are CPU affinities."""

    def __init__(
        self,
        template: Path,
        directory: Path,
        gateway_state_directory: Path,
        cloud_cores: set[int],
        gateway_cores: set[int],
    ) -> None:
        shutil.copytree(template, directory, copy_function=os.link)  # The product replaces files atomically.
        self.directory, self._gateway_state_directory = directory, gateway_state_directory
        self._cloud_cores, self._gateway_cores = cloud_cores, gateway_cores
        self.gateway_count = len(list(directory.glob("nodes/gateway-*")))
        self.held_versions = create_held_versions(self.gateway_count)
        self.processes: dict[str, Process] = {}

    def start_cloud(self, name: str) -> None:
        config = load_config(self.directory / "nodes" / name / "node.toml", CloudConfig)
        hooks = ShellHooks(on_start=partial(CloudMeter, self._get_sample_file(name)))
        self._start_process(name, partial(run_cloud, config, hooks), self._cloud_cores)

    def start_gateways(self) -> None:
        group_count = max(len(self._gateway_cores), self.gateway_count // 500)
        for group in range(group_count):
            gateways = range(group, self.gateway_count, group_count)
            arguments = self.directory, self._gateway_state_directory, gateways, self.held_versions
            self._start_process(f"group-{group}", partial(run_gateway_group, *arguments), self._gateway_cores)

    def kill_process(self, name: str) -> None:
        self.processes.pop(name).kill()
        self._get_sample_file(name).unlink(missing_ok=True)

    def read_samples(self) -> dict[str, Sample]:
        return {name: read_sample(self._get_sample_file(name)) for name in CLOUD_NAMES}

    def find_leader(self) -> str | None:
        return next((name for name, sample in self.read_samples().items() if sample.is_leader), None)

    def read_cpu_s(self) -> dict[int, float]:
        """Return the CPU time of all threads, by process ID."""
        times_s = {}
        for process in self.processes.values():
            fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
            times_s[process.pid] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return times_s

    def read_peak_memory_mb(self, name: str) -> int:
        status = Path(f"/proc/{self.processes[name].pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) // 1024

    def wait_for_gateways(self, has_all_clouds: bool = True) -> None:
        """Wait until every gateway serves, and the leader can ask it for a report."""
        start_s = time.monotonic()

        def is_ready() -> bool:
            samples = [sample for sample in self.read_samples().values() if sample.time_s > start_s]
            complete_count = sum(sample.session_count == self.gateway_count for sample in samples)
            return complete_count >= 2 + has_all_clouds and any(
                sample.available_count == self.gateway_count for sample in samples
            )

        wait_until(is_ready, "all gateways")

    def _get_sample_file(self, name: str) -> Path:
        return self._gateway_state_directory / f"{name}.json"

    def _start_process(self, name: str, job: Callable[[], object], cores: set[int]) -> None:
        def run_job() -> None:
            os.sched_setaffinity(0, cores)
            job()

        self.processes[name] = start_process(name, run_job, self.directory / "run")
