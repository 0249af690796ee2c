"""The log alone under dense faults, with more entries and changes of witnesses than a whole cluster has."""

import pytest

from maskvote.consensus import transfer
from maskvote.simulation.deterministic.durable_log import has_other_log_copy
from tests.consensus.log_harness import LogCluster, encode_topology

GATEWAY_COUNT = 6
STEP_COUNT = 150


class RandomRun:
    def __init__(self, seed):
        self.cluster = LogCluster(GATEWAY_COUNT, seed=seed, delay_s=(0.001, 0.04))
        self.random = self.cluster.scheduler.random
        self.snapshots = {cloud: [{}] for cloud in self.cluster.clouds}
        self.heals = []
        self.proposal_count = 0
        # Either kind of disk may be lost without limit while the other kind is intact.
        self.loses_cloud_disks = seed % 4 > 0
        self.faulty_clouds, self.loses_gateway_disks = self.cluster.clouds, not self.loses_cloud_disks

    def use_leaders(self):
        for cloud in self.cluster.clouds:
            if cloud.is_running and cloud.node.can_propose:
                self.proposal_count += 1
                record = f"entry {self.proposal_count}".encode()
                parts = {"value": record, f"part {self.random.randrange(3)}": self.random.randbytes(1500)}
                if self.random.random() < 0.2:
                    enrolled = self.random.sample(range(GATEWAY_COUNT), self.random.randint(1, GATEWAY_COUNT))
                    parts["topology"] = encode_topology(enrolled, GATEWAY_COUNT)
                cloud.node.propose(record, parts)
            if cloud.is_running:
                self.confirm_leadership(cloud.node)

    def confirm_leadership(self, log):
        expected_index = max(self.cluster.committed, default=0)

        def check_freshness():
            assert log.commit_index >= expected_index

        log.confirm_leadership(check_freshness)

    def inject_fault(self):
        cluster, random = self.cluster, self.random
        machine = random.choice(cluster.clouds * 3 + cluster.gateways)
        action = random.choice(["kill", "cut_power", "pause", "disk", "disk", "partition", "partition"])
        if action == "partition":
            others = [other for other in cluster.machines if other is not machine and random.random() < 0.4]
            self.heals.append(cluster.partition([machine], others, is_one_way=random.random() < 0.3))
        elif action != "disk":
            getattr(machine, action)()
        elif machine in cluster.gateways and self.loses_gateway_disks:
            machine.restore_disk({})
        elif (
            machine in self.faulty_clouds
            and self.loses_cloud_disks
            and has_other_log_copy(machine, cluster.clouds)
        ):
            machine.restore_disk(random.choice(self.snapshots[machine]))

    def repair_faults(self, probability):
        for machine in self.cluster.machines:
            if self.random.random() < probability:
                machine.resume()
                machine.boot()
        for heal in [heal for heal in self.heals if self.random.random() < probability]:
            self.heals.remove(heal)
            heal()

    def run_steps(self):
        for _ in range(STEP_COUNT):
            self.use_leaders()
            self.cluster.run_for(self.random.expovariate(1 / 0.15))
            cloud = self.random.choice(self.cluster.clouds)
            self.snapshots[cloud].append(cloud.disk.take_snapshot())
            if self.random.random() < 0.25:
                self.inject_fault()
            self.repair_faults(0.15)
        self.repair_faults(1)
        self.cluster.run_for(30)
        self.cluster.commit(b"last")
        records = self.cluster.wait_for_agreement()
        assert records[-1] == b"last" and len(set(records)) == len(records) == max(self.cluster.committed)


@pytest.mark.parametrize("seed", range(40))
def test_log_never_forks_confirms_only_fresh_state_and_converges(seed, monkeypatch):
    monkeypatch.setattr(transfer, "CHUNK_SIZE_BYTES", 1000)
    RandomRun(seed).run_steps()


@pytest.mark.parametrize("seed", range(20))
def test_log_survives_any_wiped_gateways_together_with_one_old_cloud_disk(seed):
    run = RandomRun(seed)
    run.loses_cloud_disks = run.loses_gateway_disks = True
    run.faulty_clouds = [run.cluster.clouds[seed % 3]]
    run.run_steps()
