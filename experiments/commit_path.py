"""What each change to the commit path gains alone, on a simulated lossy network without CPU time.

    python -m experiments.commit_path [--gateways 400] [--rounds 20] [--fault FAULT] [VARIANT...]

The production nodes run with 100 ms round trips to the gateways and 25 ms between cloud nodes. A lost segment
delays its session by one round trip, and by 200 ms more if it was its message's last.
"""

import argparse
import math
import multiprocessing

import msgspec
import numpy as np

from maskvote.cloud.gateways import gateway_session, publisher
from maskvote.cloud.rounds import coordinator
from maskvote.protocol.config import CloudConfig, GatewayConfig
from maskvote.simulation.deterministic import cluster as cluster_module
from maskvote.simulation.deterministic import deployment
from maskvote.simulation.deterministic.backhaul import Backhaul, Signal
from maskvote.simulation.deterministic.cluster import SimulatedCluster

ROUND_PERIOD_S, GATEWAY_ROUND_TRIP_S, CLOUD_ROUND_TRIP_S = 30.0, 0.1, 0.025
LOSS_RATE, SEGMENT_SIZE_BYTES, MIN_RETRANSMISSION_TIMEOUT_S = 0.005, 1448, 0.2
VARIANTS = ("none", "early", "redundant", "diff", "early+redundant+diff")


class LossyBackhaul(Backhaul):
    def transmit(self, sender, item):
        if sender.transport.role == sender.remote.transport.role == "cloud":
            delay_s = CLOUD_ROUND_TRIP_S / 2
        else:
            size_bytes = 1 if isinstance(item, Signal) else len(msgspec.msgpack.encode(item))
            segment_count, draw = math.ceil(size_bytes / SEGMENT_SIZE_BYTES), self.scheduler.random.random
            losses = [draw() < LOSS_RATE for _ in range(segment_count)]
            delay_s = GATEWAY_ROUND_TRIP_S * (0.5 + any(losses)) + MIN_RETRANSMISSION_TIMEOUT_S * losses[-1]
        self.min_delay_s = self.max_delay_s = delay_s
        super().transmit(sender, item)


def create_cluster(variant, gateway_count, election_timeout_s):
    if "early" not in variant:
        coordinator.EARLY_PASS_LEAD_S = 0.0
    if "redundant" not in variant:
        gateway_session.MIN_LATENCY_BOUND_ROUND_TRIP_S = math.inf
    if "diff" not in variant:
        publisher.get_level_diff = lambda *_: None
    deployment.TINY_NETWORK, deployment.MAX_DATAGRAM_BYTES = {"pretraining_step_count": 0}, 1024
    cluster_module.REPLY_TIMEOUT_S = 3.0
    for name, config_type in (("CLOUD_CONFIG", CloudConfig), ("GATEWAY_CONFIG", GatewayConfig)):
        fields = msgspec.structs.fields(config_type)
        timeouts = {field.name: field.default for field in fields if field.name.endswith("_s")}
        setattr(deployment, name, msgspec.structs.replace(getattr(deployment, name), **timeouts))
    if election_timeout_s is not None:
        deployment.CLOUD_CONFIG = msgspec.structs.replace(
            deployment.CLOUD_CONFIG, election_timeout_s=election_timeout_s
        )
    districts = tuple(range(gateway_count))
    cluster = SimulatedCluster(
        deployment.create_deployment(gateway_count, districts, ROUND_PERIOD_S), 901, is_relayed=True
    )
    cluster.backhaul = LossyBackhaul(cluster.scheduler, 10.0, 0.0, 0.0)
    cluster.checker.observe_event = lambda *_: None
    return cluster


def measure_variant(task):
    variant, options = task
    cluster = create_cluster(variant, options.gateways, options.election_timeout_s)
    deadlines_s, latencies_s = {}, {}

    def record_event(name, kind, fields):
        if kind == "collection_started" and fields["round_number"] not in deadlines_s:
            deadlines_s[fields["round_number"]] = cluster.scheduler.now_s
            if options.fault == "kill_leader":
                cluster.scheduler.call_later(0, cluster.find_leader().kill)
                cluster.scheduler.call_later(5, cluster.boot_machines)
            elif options.fault == "pause_leader":
                cluster.scheduler.call_later(0, cluster.find_leader().pause)
                cluster.scheduler.call_later(options.pause_s, cluster.find_leader().resume)
        elif kind == "version_held" and (number := fields["version_number"]) > 1:
            latencies_s.setdefault((name, number), cluster.scheduler.now_s - deadlines_s[number])

    cluster.event_sinks.append(record_event)
    cluster.boot_machines()
    cluster.scheduler.run_for((options.rounds + 1.5) * ROUND_PERIOD_S)
    p50, p99 = np.percentile(list(latencies_s.values()), [50, 99])
    return (
        f"{variant:<22} p50 {p50:.2f} s, p99 {p99:.2f} s over {len(latencies_s) // options.gateways} rounds"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", default=VARIANTS)
    parser.add_argument("--gateways", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--fault", choices=["kill_leader", "pause_leader"])
    parser.add_argument("--pause-s", type=float, default=5.0)
    parser.add_argument("--election-timeout-s", type=float)
    options = parser.parse_args()
    with multiprocessing.get_context("fork").Pool(
        2, maxtasksperchild=1
    ) as pool:  # A variant patches modules.
        for line in pool.imap(measure_variant, [(variant, options) for variant in options.variants]):
            print(line, flush=True)


if __name__ == "__main__":
    main()
