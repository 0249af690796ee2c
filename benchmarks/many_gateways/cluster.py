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
from benchmarks.many_gateways.remote_versions import connect_version_sender, receive_versions
from maskvote.cloud.main import run_cloud
from maskvote.protocol.config import CloudConfig, load_config
from maskvote.provisioning.local_cluster import start_process
from maskvote.runtime.launcher import Process
from maskvote.runtime.shell import ShellHooks
from maskvote.simulation.scenario import draw_district_sizes

CLOUD_NAMES = [f"cloud-{index}" for index in range(3)]
SIZE_SPREAD, MAX_DISTRICT_SIZE, HOSTS_PER_SUBNET = 1.8, 7000, 250
TIMEOUT_S = 150.0
FIRST_REMOTE_PORT = 8000

ResultT = TypeVar("ResultT")


def run_command(*arguments: object) -> None:
    command = [sys.executable, "-m", "maskvote", *map(str, arguments)]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def list_node_rows(gateway_count: int, hosts: list[str]) -> list[str]:
    """`hosts` are the cloud's and the gateways'. Without any, each node has its own loopback address."""
    rows, network = (
        ["node,address,client_address,bind_address,client_bind_address"],
        random.randrange(160, 250),
    )
    for index, name in enumerate([*CLOUD_NAMES, *(f"gateway-{index}" for index in range(gateway_count))]):
        if not hosts:
            host = f"127.{network}.{index // HOSTS_PER_SUBNET}.{1 + index % HOSTS_PER_SUBNET}"
            rows.append(f"{name},{host}:21400,{host}:21443,,")
            continue
        is_cloud, port = name in CLOUD_NAMES, FIRST_REMOTE_PORT + 2 * index
        host = hosts[0] if is_cloud else hosts[1 + (index - len(CLOUD_NAMES)) % (len(hosts) - 1)]
        client_host = "0.0.0.0" if is_cloud else "127.0.0.1"  # A gateway's voters are in its process.
        rows.append(f"{name},{host}:{port},{host}:{port + 1},0.0.0.0:{port},{client_host}:{port + 1}")
    return rows


def provision_cluster(
    directory: Path, gateway_count: int, sensor_count: int, period_s: float, hosts: list[str]
) -> None:
    """Write `directory`/cluster."""
    sizes = draw_district_sizes(1, sensor_count, gateway_count, SIZE_SPREAD, MAX_DISTRICT_SIZE)
    districts = np.repeat(np.arange(gateway_count), sizes).tolist()
    run_command("example", directory / "example", "--sensors", 20)
    rows = "".join(f"S{sensor},d{district}\n" for sensor, district in enumerate(districts))
    (directory / "fleet.csv").write_text(f"sensor_id,district_id\n{rows}")
    (directory / "nodes.csv").write_text("\n".join(list_node_rows(gateway_count, hosts)) + "\n")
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

    def start_gateways(self, gateways: range, cloud_host: str | None = None) -> None:
        """With a `cloud_host`, the versions go to its `start_version_receiver`."""

        def record_version(gateway: int, number: int) -> None:
            self.held_versions[gateway] = number, time.monotonic()

        def run_group(members: range) -> None:
            sink = record_version if cloud_host is None else connect_version_sender(cloud_host)
            run_gateway_group(self.directory, self._gateway_state_directory, members, sink)

        group_count = max(len(self._gateway_cores), len(gateways) // 500)
        for group in range(group_count):
            job = partial(run_group, gateways[group::group_count])
            self._start_process(f"group-{group}", job, self._gateway_cores)

    def start_version_receiver(self, cloud_host: str) -> None:
        job = partial(receive_versions, cloud_host, self.held_versions)
        self._start_process("version-receiver", job, self._gateway_cores)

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
