"""Commit without waiting for witnesses once all three cloud nodes have synced (journal/log-fast-path.md).

    python -m experiments.all_three_fast_path latency --variant skip --failovers 0
    python -m experiments.all_three_fast_path safety --variant background

Variants: `witnessed` is the product. `skip` sends no header unless the third node is down or a tick late.
`background` always sends the header, but does not wait for it. Phase 1 needs the witnesses in all three.
"""

from collections import Counter

from benchmarks.quorum_log import create_parser, run_benchmark
from maskvote.consensus import log
from maskvote.consensus.proposer import Proposer
from maskvote.simulation.deterministic.sweep import check_seed
from tests.consensus.log_harness import LogCluster


class BackgroundProposer(Proposer):
    def _advance_slot(self, entry, acceptors):
        header = self._storage.accepted_header
        if header is not None and sum(status.accepted == header for status in acceptors.values()) == 2:
            self._storage.commit(entry)
        elif header is not None and self._is_waiting_for_third_node(acceptors):
            return False
        return super()._advance_slot(entry, acceptors)

    def _is_waiting_for_third_node(self, acceptors):
        return False


class SkippingProposer(BackgroundProposer):
    def _is_waiting_for_third_node(self, acceptors):
        is_header_sent = self._request.signed.header.index == self.in_flight.entry.index
        return len(acceptors) == 2 and self._waiting_ticks == 0 and not is_header_sent


PROPOSERS = {"witnessed": Proposer, "background": BackgroundProposer, "skip": SkippingProposer}


def run_old_disks(old_disk_count, are_gateways_cut_off):
    """Propose an entry, stop the leader, and restart its peers, of which `old_disk_count` roll back."""
    cluster = LogCluster(20)
    leader, *followers = cluster.clouds
    cluster.commit(b"first")
    cluster.run_for(1)
    snapshots = [follower.disk.take_snapshot() for follower in followers]
    heal = cluster.partition([leader], cluster.gateways if are_gateways_cut_off else [])
    leader.node.propose(b"second", {})
    cluster.run_for(1)
    was_committed = 2 in cluster.committed
    for cloud in cluster.clouds:
        cloud.kill()
    heal()
    for follower, snapshot in zip(followers[:old_disk_count], snapshots, strict=False):
        follower.restore_disk(snapshot)
    for follower in followers:
        follower.boot()
    cluster.run_for(10)
    if (new_leader := cluster.find_leader()) is None:
        return "waits for the third node"
    if new_leader.node.get_record(2) == b"second":
        return "keeps the entry"
    return "LOSES A COMMITTED ENTRY" if was_committed else "drops an uncommitted entry"


def measure_safety(schedule_count):
    for old_disk_count, are_gateways_cut_off in ((1, False), (2, False), (2, True)):
        outcome = run_old_disks(old_disk_count, are_gateways_cut_off)
        print(f"{old_disk_count=} {are_gateways_cut_off=}: {outcome}")
    failures = (check_seed(seed).failure for seed in range(schedule_count))
    promises = Counter(failure.split(": ")[1] for failure in failures if failure)
    print(f"violations in {schedule_count} random schedules: {dict(promises)}")


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("measurement", choices=["latency", "safety"])
    parser.add_argument("--variant", choices=PROPOSERS, default="skip")
    parser.add_argument("--schedules", type=int, default=2000)
    options = parser.parse_args()
    log.Proposer = PROPOSERS[options.variant]
    if options.measurement == "latency":
        run_benchmark(options)
    else:
        measure_safety(options.schedules)
