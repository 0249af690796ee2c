"""Measures commits, failovers, reconnects and overload with thousands of gateways, on Linux.

Usage: python -m benchmarks.many_gateways DIRECTORY [--gateways 4000] [--steps round,kill_leader,...]

All nodes run the production code with the default timeouts. The gateways share one process per core, and keep
their stores in memory-backed files, since they would not share a disk. Only invited sensors wake. DIRECTORY
keeps the provisioned cluster for further runs, and the last run's logs. Each step prints its wall time, and
CPU times, which depend less on what else the machine runs.

On separate machines, give each the same DIRECTORY and `--hosts CLOUD_HOST GATEWAY_HOST...`, on a private
network. Create DIRECTORY with `--provision-only`. Then start each machine with its own `--host`, that of the
cloud first. The latency then includes half a round trip, and the gateways' CPU time is not measured.
"""

import argparse
import os
import shutil
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.many_gateways.cloud_meter import Sample
from benchmarks.many_gateways.cluster import CLOUD_NAMES, Cluster, provision_cluster, run_command, wait_until
from maskvote.provisioning.incarnations import bootstrap_cluster

STALL_DURATION_S, IDLE_DURATION_S = 15.0, 15.0  # The first exceeds link_timeout_s.
SETTLING_S = 3.0
STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}
DEFAULT_STEPS = "round,round,round,round,kill_leader,pause,idle,revoke,reconnect,stall,restart_clouds"


@contextmanager
def measure_step(cluster: Cluster, label: str) -> Iterator[None]:
    start_s, start_cpu_s, before = time.monotonic(), cluster.read_cpu_s(), cluster.read_samples()
    try:
        yield
    finally:
        end_s, end_cpu_s = time.monotonic(), cluster.read_cpu_s()
        time.sleep(0.3)  # until the next sample
        cloud_cpu, gateway_cpu_s, sent_bytes, closed_count, ballot_count = [], 0.0, Counter(), 0, 0
        after, stalls_s, resumed_count = cluster.read_samples(), [0.0], 0
        for name, process in sorted(cluster.processes.items()):
            cpu_s = end_cpu_s[process.pid] - start_cpu_s.get(process.pid, 0.0)
            if name not in CLOUD_NAMES:
                gateway_cpu_s += cpu_s
                continue
            first, last = before[name] if process.pid in start_cpu_s else Sample(), after[name]
            cloud_cpu.append(f"{cpu_s:.2f}{' (leader)' * last.is_leader}")
            sent_bytes += Counter(last.gateway_bytes) - Counter(first.gateway_bytes)
            closed_count += last.closed_session_count - first.closed_session_count
            resumed_count += last.resumed_session_count - first.resumed_session_count
            ballot_count += last.ballot_count - first.ballot_count
            stalls_s += [stall_s for time_s, stall_s in last.stalls if time_s > start_s]
        largest = ", ".join(f"{kind} {size / 1e6:.1f}" for kind, size in sent_bytes.most_common(3))
        print(
            f"{label}: {end_s - start_s:.2f} s; CPU s: cloud {', '.join(cloud_cpu)}, gateways "
            f"{gateway_cpu_s:.1f}, longest stall {max(stalls_s):.2f}; closed sessions {closed_count}; "
            f"resumed {resumed_count}; "
            f"ballots {ballot_count}; to gateways {sent_bytes.total() / 1e6:.1f} MB ({largest})",
            flush=True,
        )


def measure_round(cluster: Cluster, kills_leader: bool = False) -> None:
    """The deadline is the leader's. A gateway's own is later, by the time that its update took."""
    held = cluster.held_versions

    def find_settled_leader() -> tuple[str, Sample] | None:
        for name, sample in cluster.read_samples().items():
            is_open = sample.is_leader and sample.deadline_s > time.monotonic()
            if is_open and (held["number"] == sample.version_number).all():
                return name, sample
        return None

    leader, sample = wait_until(find_settled_leader, "equal versions")
    number, deadline_s = sample.version_number, sample.deadline_s
    with measure_step(cluster, "  the whole round"):
        time.sleep(max(0.0, deadline_s - time.monotonic()))
        if kills_leader:
            cluster.kill_process(leader)
        with measure_step(cluster, "commit with the leader killed" if kills_leader else "commit"):
            wait_until(lambda: held["number"].min() > number, f"version {number + 1}")
        median_s, p99_s = np.percentile(held["received_s"] - deadline_s, [50, 99])
        print(f"  version {number + 1}: latency p50 {median_s:.2f} s, p99 {p99_s:.2f} s", flush=True)
    if kills_leader:
        with measure_step(cluster, "restart of one cloud node"):
            cluster.start_cloud(leader)
            cluster.wait_for_gateways()


def measure_command(cluster: Cluster, *arguments: str) -> None:
    with measure_step(cluster, " ".join(arguments)):
        run_command(*arguments, "-c", cluster.directory, "--timeout-s", 150)


def measure_revocations(cluster: Cluster) -> None:
    """The first sends each gateway the whole revocation list."""
    for sensor in ("S5", "S6"):
        measure_command(cluster, "sensors", "revoke", sensor)


def measure_changes(cluster: Cluster) -> None:
    """Run it after `pause`, so that no round's traffic counts."""
    fleet_file, leader = cluster.directory / "added.csv", cluster.find_leader()
    for number, options in enumerate([(), ("--now",)] * 2):
        fleet_file.write_text(f"sensor_id,district_id\nN{number},d1\n")
        bundles = cluster.directory / f"added-{number}"
        for arguments in (("enroll", fleet_file, "-o", bundles), ("revoke", f"S{100 + number}")):
            before, start_cpu_s, start_s = cluster.read_samples(), cluster.read_cpu_s(), time.monotonic()
            run_command("sensors", *arguments, *options, "-c", cluster.directory, "--timeout-s", 150)
            duration_s, pid = time.monotonic() - start_s, cluster.processes[leader].pid
            time.sleep(SETTLING_S)
            after = cluster.read_samples()
            gateway_bytes = sum(
                sum(after[name].gateway_bytes.values()) - sum(before[name].gateway_bytes.values())
                for name in CLOUD_NAMES
            )
            print(
                f"{' '.join([arguments[0], *options])}: {duration_s:.2f} s; kB per follower "
                f"{(after[leader].cloud_bytes - before[leader].cloud_bytes) / 2000:.0f}, per gateway "
                f"{gateway_bytes / cluster.gateway_count / 1000:.1f}; "
                f"leader's CPU {cluster.read_cpu_s()[pid] - start_cpu_s[pid]:.2f} s",
                flush=True,
            )


def measure_idle_time(cluster: Cluster) -> None:
    with measure_step(cluster, "idle"):
        time.sleep(IDLE_DURATION_S)


def measure_reconnect(cluster: Cluster) -> None:
    with measure_step(cluster, "all gateways reconnect"):
        closed_counts = {name: sample.closed_session_count for name, sample in cluster.read_samples().items()}
        for name in CLOUD_NAMES:
            cluster.processes[name].send_signal(signal.SIGUSR1)
        wait_until(
            lambda: all(
                sample.closed_session_count >= closed_counts[name] + cluster.gateway_count
                for name, sample in cluster.read_samples().items()
            ),
            "the end of the sessions",
        )
        cluster.wait_for_gateways()


def measure_stall(cluster: Cluster) -> None:
    for name in CLOUD_NAMES:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(STALL_DURATION_S)
    with measure_step(cluster, f"recovery after all cloud nodes stall for {STALL_DURATION_S:.0f} s"):
        for name in CLOUD_NAMES:
            cluster.processes[name].send_signal(signal.SIGCONT)
        time.sleep(2)  # Until then a node may not have noticed that its sessions have ended.
        cluster.wait_for_gateways()


def measure_restart(cluster: Cluster) -> None:
    for name in CLOUD_NAMES:
        cluster.kill_process(name)
    with measure_step(cluster, "restart of all cloud nodes"):
        for name in CLOUD_NAMES:
            cluster.start_cloud(name)
        cluster.wait_for_gateways()


STEPS: dict[str, Callable[[Cluster], None]] = {
    "round": measure_round,
    "kill_leader": partial(measure_round, kills_leader=True),
    "pause": lambda cluster: measure_command(cluster, "pause"),
    "resume": lambda cluster: measure_command(cluster, "resume"),
    "status": lambda cluster: measure_command(cluster, "status"),
    "revoke": measure_revocations,
    "changes": measure_changes,
    "idle": measure_idle_time,
    "reconnect": measure_reconnect,
    "stall": measure_stall,
    "restart_clouds": measure_restart,
}


def parse_cores(text: str) -> set[int]:
    bounds = [[int(bound) for bound in part.split("-")] for part in text.split(",")]
    return {core for part in bounds for core in range(part[0], part[-1] + 1)}


def run_steps(cluster: Cluster, steps: list[str], cloud_host: str | None) -> None:
    with measure_step(cluster, "first start"):
        for name in CLOUD_NAMES:
            cluster.start_cloud(name)
        if cloud_host is None:
            cluster.start_gateways(range(cluster.gateway_count))
        else:
            cluster.start_version_receiver(cloud_host)
        bootstrap_cluster(cluster.directory)
        cluster.wait_for_gateways()
    for step in steps:
        STEPS[step](cluster)
    print("peak memory of the cloud nodes, MB:", *map(cluster.read_peak_memory_mb, CLOUD_NAMES))


def run_benchmark() -> None:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--gateways", type=int, default=4000)
    parser.add_argument("--sensors-per-gateway", type=int, default=499)
    parser.add_argument("--round-period-s", type=float, default=20)
    parser.add_argument("--steps", default=DEFAULT_STEPS, help=f"Any of {', '.join(STEPS)}.")
    parser.add_argument("--cloud-cores", type=parse_cores, default=set(cores[:6]), help="Such as 0-5.")
    parser.add_argument("--gateway-cores", type=parse_cores, default=set(cores[6:] or cores))
    parser.add_argument(
        "--hosts", nargs="+", default=[], help="That of the cloud, and those of the gateways."
    )
    parser.add_argument("--host", help="This machine, if there are --hosts.")
    parser.add_argument("--provision-only", action="store_true")
    options = parser.parse_args()
    if options.hosts and not options.provision_only and options.host not in options.hosts:
        parser.error(f"--host is {options.host!r}, expected one of --hosts {options.hosts}")
    sensor_count, root = options.gateways * options.sensors_per_gateway, options.directory.resolve()
    template = root / "-".join(
        [f"{options.gateways}-{sensor_count}-{options.round_period_s:g}", *options.hosts]
    )
    if not (template / "cluster").exists():
        shutil.rmtree(template, ignore_errors=True)
        template.mkdir(parents=True)
        provision_cluster(template, options.gateways, sensor_count, options.round_period_s, options.hosts)
    if options.provision_only:
        return
    shutil.rmtree(root / "last-run", ignore_errors=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as state_directory:
        directories = template / "cluster", root / "last-run", Path(state_directory)
        cluster = Cluster(*directories, options.cloud_cores, options.gateway_cores)
        try:
            if options.host in (gateway_hosts := options.hosts[1:]):
                gateways = range(gateway_hosts.index(options.host), options.gateways, len(gateway_hosts))
                cluster.start_gateways(gateways, options.hosts[0])
                signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
                signal.sigwait(STOP_SIGNALS)
            else:
                run_steps(cluster, [step for step in options.steps.split(",") if step], options.host)
        finally:
            for name in list(cluster.processes):
                cluster.kill_process(name)


if __name__ == "__main__":
    run_benchmark()
