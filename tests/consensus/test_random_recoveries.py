"""The log alone under repeated and interrupted overrides and restores.

python -m tests.consensus.test_random_recoveries 1000 counts the forks with and without each guard.
"""

import sys

import pytest

from maskvote.consensus.backup import decode_snapshot
from tests.consensus.log_harness import LogCluster, encode_topology
from tests.simulation.deterministic import mutants

STEP_COUNT = 8


def interrupt_at_random(cluster, clouds, delay_s):
    random = cluster.scheduler.random
    if random.random() < 0.3:
        cluster.run_for(delay_s + random.uniform(0, 0.04))
        random.choice(clouds).kill()


def run_overrides(seed):
    """Two groups of gateways take turns to run, and the disk of one cloud node returns to earlier states."""
    gateway_count = (5, 6, 10)[seed % 3]
    cluster = LogCluster(gateway_count, seed=seed)
    random, gateways = cluster.scheduler.random, set(range(gateway_count))
    cluster.commit(b"first")
    unreliable, old_disks = random.choice(cluster.clouds), [{}]
    group = set(random.sample(range(gateway_count), random.randint(1, gateway_count // 2)))
    for step in range(STEP_COUNT):
        group = gateways - group if random.random() < 0.6 else group
        old_disks.append(unreliable.disk.take_snapshot())
        if random.random() < 0.5:
            unreliable.restore_disk(random.choice(old_disks))
        running = random.sample(cluster.clouds, random.choice([2, 2, 3]))
        for cloud in cluster.clouds:
            cloud.boot() if cloud in running else cloud.kill()
        cluster.run_only_gateways(group)
        if random.random() < 0.7:
            cluster.start_recovery(
                random.choice(running), b"override %d" % step, lost=gateways - group, timeout_s=3
            )
        interrupt_at_random(cluster, running, 0)
        cluster.run_for(2)
        if (leader := cluster.find_leader()) is not None:
            leader.node.propose(b"entry %d" % step, {})
            cluster.run_for(random.choice([0.005, 0.015, 0.5]))


def run_restores(seed, is_authority_old=False):
    """The witnesses change between disasters, and a restore uses any earlier backup and any gateways.

    Either the gateways lose their disks too, or the authority loses its count.
    """
    cluster = LogCluster(8, enrolled=range(3), seed=seed)
    random, backups = cluster.scheduler.random, [cluster.create_backup()]
    memberships = [range(3)]
    for step in range(STEP_COUNT // 2):
        for entry in range(random.randint(1, 4)):
            cluster.run_only_gateways(random.sample(range(8), 7))
            if (leader := cluster.find_leader()) is not None:
                backups.append(cluster.create_backup())
                memberships.append(random.sample(range(8), random.choice([2, 3, 5])))
                topology = encode_topology(memberships[-1], 8)
                leader.node.propose(b"entry %d %d" % (step, entry), {"topology": topology})
                cluster.run_for(random.choice([0.015, 0.1, 0.1]))
        cluster.run_only_gateways(
            {*random.choice(memberships), *random.sample(range(8), random.choice([0, 4, 7]))}
        )
        if is_authority_old:
            cluster.authority.last = None
        elif random.random() < 0.3:
            for machine in (*cluster.clouds, *random.sample(cluster.gateways, random.choice([2, 6, 8]))):
                machine.restore_disk({})
            cluster.run_only_gateways(range(8))
        cluster.wipe_clouds()
        last_index = max(cluster.committed, default=0)
        backup = random.choice(backups)
        headers = [gateway.node.highest_header for gateway in cluster.gateways if gateway.is_running]
        known_index = max(item.index for item in (decode_snapshot(backup).snapshot.head, *headers) if item)
        results = cluster.start_recovery(
            random.choice(cluster.clouds), b"restore %d" % step, backup=backup, timeout_s=3
        )
        interrupt_at_random(cluster, cluster.clouds, 2.98)
        cluster.run_for(6.5)
        assert not any(isinstance(index, int) and index <= last_index for index in results), (
            "fork at a restore"
        )
        if is_authority_old and any(isinstance(index, int) for index in results):
            assert known_index >= last_index, "fork at a restore whose gateways have missed the last entry"


def run_restores_with_old_authority(seed):
    run_restores(seed, is_authority_old=True)


@pytest.mark.parametrize("run_schedule", [run_overrides, run_restores, run_restores_with_old_authority])
@pytest.mark.parametrize("seed", range(30))
def test_recoveries_never_fork_the_log(run_schedule, seed):
    run_schedule(seed)


def has_fork(run_schedule, seed):
    try:
        run_schedule(seed)
    except AssertionError as error:
        assert str(error).startswith("fork at")
        return True
    return False


GUARDS = [
    (run_overrides, mutants.remove_third_cloud_node),
    (run_restores_with_old_authority, mutants.remove_header_witnesses),
]


@pytest.mark.parametrize(("run_schedule", "remove_guard"), GUARDS)
def test_schedules_fork_without_the_guard(run_schedule, remove_guard, monkeypatch):
    remove_guard(monkeypatch)
    assert any(has_fork(run_schedule, seed) for seed in range(500))


if __name__ == "__main__":
    for run_schedule, remove_guard in GUARDS:
        seeds = range(int(sys.argv[1]))
        print(run_schedule.__name__, "forks:", [seed for seed in seeds if has_fork(run_schedule, seed)])
        with pytest.MonkeyPatch.context() as patches:
            remove_guard(patches)
            print(remove_guard.__name__, "forks:", sum(has_fork(run_schedule, seed) for seed in seeds))
