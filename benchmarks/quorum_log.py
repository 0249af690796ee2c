"""Commit latency and failover time of the quorum log alone: one process per node, TLS, SQLite and fsync.

    python -m benchmarks.quorum_log --gateways 400 --round-trip-ms 50 --part-bytes 2500000

Each witness delays its requests by --round-trip-ms. The cloud nodes are on loopback, with no added delay.
"""

import argparse
import json
import multiprocessing
import os
import signal
import tempfile
import time
from pathlib import Path

import numpy as np

from maskvote.model.clips import decode_clips
from maskvote.protocol.config import CloudConfig, GatewayConfig, load_config
from maskvote.protocol.incarnations import IncarnationRequiredError
from maskvote.provisioning.addresses import allocate_local_addresses
from maskvote.provisioning.authority import load_authority
from maskvote.provisioning.cluster import ClusterPlan, create_ring_districts, provision_cluster
from maskvote.provisioning.incarnations import is_cluster_new, issue_incarnation
from maskvote.runtime.credentials import load_credentials
from maskvote.runtime.shell import ShellHooks, run_node
from maskvote.simulation.deterministic.deployment import create_deployment
from tests.consensus.log_harness import CLOUD_NAMES, LogNode, WitnessNode

COMMIT_INTERVAL_S = 0.3
WARM_UP_COMMIT_COUNT = 8
RESULT_TIMEOUT_S = 60
RECORD_BYTES = 30_000
HOOKS = ShellHooks(observer=lambda kind, fields: None)


async def start_no_services(node):
    return None


def run_witness(config_file, round_trip_s):
    config = load_config(config_file, GatewayConfig)
    anchor = load_credentials(config, "gateway").anchor

    class DelayedWitness(WitnessNode):
        def start(self):
            self._host.transport.set_dial_targets(dict(zip(CLOUD_NAMES, config.cloud_addresses, strict=True)))

        def handle_message(self, peer, message):
            handle = super().handle_message
            self._host.clock.call_later(round_trip_s, lambda: handle(peer, message))

    run_node(config, "gateway", HOOKS, lambda host: DelayedWitness(host, anchor), start_no_services)


class ProposingLog(LogNode):
    """While it leads, it commits at a fixed interval and sends (index, kind, values) to `results`."""

    def __init__(self, host, config, part_bytes, results):
        credentials = load_credentials(config, "cloud")
        self._config, self._results, self._payload = config, results, os.urandom(part_bytes)
        self._proposal, self._was_leader = None, False
        self._directory = config.genesis_file.parents[2]
        self._is_first_boot = is_cluster_new(self._directory)
        arguments = (credentials.anchor, credentials.signing_key, config.genesis_file.read_bytes())
        super().__init__(host, credentials.index, *arguments, config.election_timeout_s, self._report_change)

    def start(self):
        super().start()
        addresses = list(zip(CLOUD_NAMES, self._config.cloud_addresses, strict=True))
        self._host.transport.set_dial_targets(dict(addresses[self._node_index + 1 :]))
        self._propose_entry()

    def _propose_entry(self):
        self._host.clock.call_later(COMMIT_INTERVAL_S, self._propose_entry)
        if self._node_index == 0 and self._is_first_boot and not self.is_started and self.are_all_peers_live:
            try:
                self.bootstrap(None)
            except IncarnationRequiredError as error:
                self.bootstrap(
                    issue_incarnation(load_authority(self._directory / "authority"), error.required)
                )
        if self.can_propose:
            record, part = os.urandom(RECORD_BYTES), os.urandom(8) + self._payload
            self._proposal = self.next_index, time.monotonic(), time.process_time()
            self.propose(record, {"learning": part})

    def _report_change(self):
        if self.is_leader and not self._was_leader:
            self._results.send((self._node_index, "leader", time.monotonic()))
        self._was_leader = self.is_leader
        if self._proposal is not None and self.is_leader and self.commit_index >= self._proposal[0]:
            (_, start_s, start_cpu_s), self._proposal = self._proposal, None
            durations_s = time.monotonic() - start_s, time.process_time() - start_cpu_s
            self._results.send((self._node_index, "commit", durations_s))


def run_cloud(config_file, part_bytes, results):
    config = load_config(config_file, CloudConfig)
    run_node(
        config,
        "cloud",
        HOOKS,
        lambda host: ProposingLog(host, config, part_bytes, results),
        start_no_services,
    )


def provision_nodes(gateway_count, directory):
    enrollment = create_deployment(1, (0,), 600.0).enrollment
    addresses = allocate_local_addresses(3 + gateway_count)
    plan = ClusterPlan(
        parameters=enrollment.parameters,
        trusted=decode_clips(enrollment.shared_clips),
        sensor_districts=np.zeros(1, np.int64),
        sensor_names=["sensor"],
        districts=create_ring_districts([str(index) for index in range(gateway_count)]),
        clouds=addresses[:3],
        gateways=addresses[3:],
        start_time_s=time.time(),
    )
    return provision_cluster(plan, directory)


class Benchmark:
    def __init__(self, options, directory):
        self._options, self._context = options, multiprocessing.get_context("fork")
        self._cluster = provision_nodes(options.gateways, directory)
        self._receiver, self._sender = self._context.Pipe(duplex=False)
        self.processes, self._clouds, self._leader = [], {}, 0

    def _start_process(self, target, *arguments):
        self.processes.append(self._context.Process(target=target, args=arguments, daemon=True))
        self.processes[-1].start()
        return self.processes[-1]

    def _start_cloud(self, index):
        config_file = self._cluster.cloud_config_files[index]
        self._clouds[index] = self._start_process(
            run_cloud, config_file, self._options.part_bytes, self._sender
        )

    def _receive_result(self, expected_kind):
        while self._receiver.poll(RESULT_TIMEOUT_S):
            self._leader, kind, values = self._receiver.recv()
            if kind == expected_kind:
                return values
        raise TimeoutError(f"no {expected_kind} result within {RESULT_TIMEOUT_S} s")

    def _measure_commits(self, count):
        return np.array([self._receive_result("commit") for _ in range(count)])

    def _measure_failover(self, signal_number):
        self._measure_commits(WARM_UP_COMMIT_COUNT)
        time.sleep(np.random.default_rng().uniform(0, COMMIT_INTERVAL_S / 2))
        leader, start_s = self._leader, time.monotonic()
        os.kill(self._clouds[leader].pid, signal_number)
        duration_s = self._receive_result("leader") - start_s
        if signal_number == signal.SIGSTOP:
            os.kill(self._clouds[leader].pid, signal.SIGCONT)
        else:
            self._clouds[leader].join()
            self._start_cloud(leader)
        return round(duration_s, 3)

    def measure_log(self):
        options = self._options
        for index in range(3):
            self._start_cloud(index)
        for config_file in self._cluster.gateway_config_files:
            self._start_process(run_witness, config_file, options.round_trip_ms / 1000)
        self._measure_commits(WARM_UP_COMMIT_COUNT)
        result = {"commit": summarize_commits(self._measure_commits(options.commits))}
        follower = self._clouds[(self._leader + 1) % 3].pid
        os.kill(follower, signal.SIGSTOP)
        result["commit_with_paused_follower"] = summarize_commits(self._measure_commits(options.commits // 3))
        os.kill(follower, signal.SIGCONT)
        for name, signal_number in (("kill_s", signal.SIGKILL), ("pause_s", signal.SIGSTOP)):
            result[name] = sorted(self._measure_failover(signal_number) for _ in range(options.failovers))
        return result


def summarize_commits(durations_s):
    """`durations_s` is float[n, 2]: wall time and the leader's CPU time of each commit."""
    latencies_ms, cpu_ms = 1000 * durations_s.T
    values = np.median(latencies_ms), latencies_ms.max(), np.median(cpu_ms)
    return dict(zip(("p50_ms", "max_ms", "leader_cpu_ms"), np.round(values, 1).tolist(), strict=True))


def create_parser(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    defaults = {"gateways": 400, "round-trip-ms": 50, "part-bytes": 2_500_000, "commits": 30, "failovers": 5}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser


def run_benchmark(options):
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(options, Path(directory) / "cluster")
        try:
            print(json.dumps(benchmark.measure_log()))
        finally:
            for process in benchmark.processes:
                process.kill()
            for process in benchmark.processes:
                process.join()


if __name__ == "__main__":
    run_benchmark(create_parser(__doc__).parse_args())
