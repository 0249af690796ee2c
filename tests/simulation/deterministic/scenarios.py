"""Directed fault scenarios on the simulated cluster. The checker watches each of them throughout."""

from itertools import permutations

import pytest

from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.consensus.storage import ENTRY_TABLE, PROMISED_KEY, STATE_TABLE
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.convergence import Convergence
from maskvote.simulation.deterministic.deployment import create_deployment
from maskvote.simulation.deterministic.forgery import create_forging_gateway, forge_message
from maskvote.simulation.deterministic.operator_client import OperatorClient
from maskvote.simulation.deterministic.reads import Reader

ROUND_PERIOD_S = 2.0
TIMEOUT_S = 60.0
SLOW_LINK_RATE = 1e5  # bytes per second
parametrize_relay_mode = pytest.mark.parametrize("is_relayed", [False, True], ids=["direct", "relayed"])


def create_cluster(gateway_count=4, seed=0, round_period_s=ROUND_PERIOD_S, is_relayed=None):
    return SimulatedCluster(
        create_deployment(gateway_count, tuple(range(gateway_count)), round_period_s),
        seed,
        is_relayed=is_relayed,
    )


def start_cluster(gateway_count=4, seed=0, is_relayed=None):
    cluster = create_cluster(gateway_count, seed, is_relayed=is_relayed)
    cluster.boot_machines()
    commit_rounds(cluster, 2)
    return cluster


def wait_until(cluster, condition, description):
    cluster.wait_until(lambda: None if condition() else f"expected {description}", TIMEOUT_S, interval_s=0.05)


def commit_rounds(cluster, round_count):
    expected_count = cluster.log.count_rounds() + round_count
    wait_until(cluster, lambda: cluster.log.count_rounds() >= expected_count, f"{expected_count} rounds")
    cluster.scheduler.run_for(0.1)


def cut_links(cluster, machine, others):
    links = [(machine.name, other.name) for other in others]
    cluster.backhaul.block_links(links + [link[::-1] for link in links])


def heal_and_check_agreement(cluster):
    """All three cloud nodes must then hold every entry that any node ever committed."""
    cluster.backhaul.unblock_links(
        [link for link, count in cluster.backhaul.blocked.items() for _ in range(count)]
    )
    cluster.boot_machines()
    commit_rounds(cluster, 2)
    logs, entries = [cloud.node.log for cloud in cluster.clouds], cluster.log.entries
    wait_until(cluster, lambda: all(log.commit_index == max(entries) for log in logs), "equal commit indexes")
    for log in logs:
        assert {index: log.get_record(index) for index in entries} == {
            index: entry.record for index, entry in entries.items()
        }


def run_waking_leader(is_relayed, seed=0, has_old_gateway_disk=False):
    """A paused leader wakes with only a rolled-back follower, and meets a gateway that has lost its disk."""
    cluster = start_cluster(seed=seed, is_relayed=is_relayed)
    gateway_snapshot = cluster.gateways[0].disk.take_snapshot() if has_old_gateway_disk else {}
    leader, follower, third = cluster.clouds
    snapshot, old_index = follower.disk.take_snapshot(), cluster.log.last.index
    leader.pause()
    cut_links(cluster, leader, [follower, third, *cluster.gateways[1:]])
    wait_until(cluster, cluster.find_leader, "a new leader")
    OperatorClient(cluster).submit_command(commands.RollBack(0))
    wait_until(cluster, lambda: cluster.log.last.index > old_index, "the rollback")
    cluster.scheduler.run_for(0.1)
    third.kill()
    follower.restore_disk(snapshot)
    cluster.gateways[0].restore_disk(gateway_snapshot)
    follower.boot()
    cluster.gateways[0].boot()
    cluster.backhaul.unblock_links([(leader.name, follower.name), (follower.name, leader.name)])
    leader.resume()
    last_index = cluster.log.last.index
    OperatorClient(cluster).submit_command(commands.Resume())
    cluster.scheduler.run_for(10)
    assert cluster.log.last.index == last_index
    assert not cluster.gateways[0].node.is_serving
    heal_and_check_agreement(cluster)


def run_repeated_ballot_counter(is_relayed, seed=0):
    """A leader proposes, loses its disk, and starts the same ballot counter with a peer that never saw it."""
    cluster = create_cluster(seed=seed, round_period_s=20.0, is_relayed=is_relayed)
    leader, follower, third = cluster.clouds
    for machine in cluster.servers:
        machine.boot()
    third.kill()  # It ran only for the bootstrap.
    wait_until(cluster, cluster.find_leader, "a leader")
    cut_links(cluster, leader, cluster.gateways)
    if is_relayed:  # No witness may get the header, which the follower would relay.
        cut_links(cluster, follower, cluster.gateways)
    operator = OperatorClient(cluster)
    operator.submit_command(commands.RollBack(0))
    cluster.scheduler.run_for(0.2)
    follower.kill()
    leader.cut_power()
    leader.restore_disk({})
    cluster.backhaul.unblock_links(list(cluster.backhaul.blocked))
    leader.boot()
    wait_until(cluster, lambda: len(leader.node.get_status().connected_gateways) == 4, "4 gateway sessions")
    third.boot()
    wait_until(cluster, lambda: not operator.pending, "an answer to the command")
    heal_and_check_agreement(cluster)


def run_read_at_lagging_follower(is_relayed):
    """The follower needs several round trips to catch up, and the leadership check needs only one."""
    cluster = start_cluster(is_relayed=is_relayed)
    reader, follower = Reader(cluster), cluster.clouds[2]
    follower.kill()
    commit_rounds(cluster, 2)
    cluster.backhaul.extra_delays_s = {follower.name: 0.05}
    follower.boot()
    reader.start_read(follower)
    wait_until(cluster, lambda: reader.counts["reads"], "a successful read")


def run_read_of_altered_entry(is_relayed):
    cluster = start_cluster(is_relayed=is_relayed)
    reader, cloud = Reader(cluster), cluster.clouds[1]
    rows, record = cloud.disk.durable[ENTRY_TABLE], cluster.log.entries[1].record
    rows[1] = rows[1].replace(record, record[:-1] + bytes([record[-1] ^ 1]))
    cloud.damage_row(STATE_TABLE, PROMISED_KEY)
    reader.start_read(cloud)
    cluster.wait_until(Convergence(cluster, reader, set()).find_blocker, 10)


def run_vote_of_compacted_round(is_relayed):
    """A sensor asks for the outcome of a counted vote that its gateways and the log have forgotten."""
    cluster = start_cluster(is_relayed=is_relayed)
    vote = cluster.log.version_number + 1, 0
    for cloud in cluster.clouds:
        cloud.node.log.retained_entry_count = 1
    assert cluster.scheduler.run_for(10, lambda: vote in cluster.checker.acknowledged)
    cluster.sensors[0].kill()
    commit_rounds(cluster, 4)
    for gateway in cluster.gateways[:2]:
        gateway.restore_disk({})
    cluster.boot_machines()
    wait_until(cluster, lambda: vote in cluster.checker.outcomes, "an outcome")
    assert vote in cluster.log.counted and cluster.checker.outcomes[vote] is Outcome.UNKNOWN


def run_forgeries(is_relayed):
    """The cloud nodes and a gateway offer forged versions, and after a rollback forged releases."""
    cluster = start_cluster(is_relayed=is_relayed)
    for cloud in cluster.clouds:
        cluster.backhaul.transports[cloud.name].derive_extra_message = forge_message
    cluster.serve_sensors(cluster.gateways[0], create_forging_gateway(cluster.gateways[0].node.intake))
    commit_rounds(cluster, 2)
    OperatorClient(cluster).submit_command(commands.RollBack(0))
    cluster.serve_sensors(cluster.gateways[1], create_forging_gateway(cluster.gateways[1].node.intake))
    cluster.scheduler.run_for(3 * ROUND_PERIOD_S)


def run_reboot_loop(is_relayed):
    cluster = create_cluster(is_relayed=is_relayed)
    sensor = cluster.sensors[0]
    cluster.airtime_limits_s[sensor.name] = 0.8
    cluster.boot_machines()
    for _ in range(30):
        cluster.scheduler.run_for(ROUND_PERIOD_S / 2)
        sensor.cut_power()
        sensor.boot()
    cluster.check_airtime()


def run_round_with_absent_sensors(is_relayed):
    """Every gateway has a vote, but 4 sensors are fewer than a third of the 13 that are enrolled."""
    cluster = start_cluster(is_relayed=is_relayed)
    names = [f"absent-{index}" for index in range(9)]
    OperatorClient(cluster).submit_command(
        commands.EnrollSensors(names, ["district-0"] * 9), is_immediate=True
    )
    cluster.scheduler.run_for(1)
    cluster.reconfigure_sensors()
    cluster.scheduler.run_for(3 * ROUND_PERIOD_S)
    assert cluster.find_leader().node.get_status().wait_reason.startswith("4 of 13 invited sensors answered")


def run_chain_partition(is_relayed, is_committed):
    """Only cloud-2 holds the last entry, and it reaches the proposer only through a wiped node."""
    cluster = start_cluster(is_relayed=is_relayed)
    stale, wiped, holder = cluster.clouds
    stale.kill()
    commit_rounds(cluster, 1)
    assert cluster.find_leader() is wiped
    last_index = cluster.log.last.index
    wiped.node.submit_change(lambda _: Change(), lambda _: None)
    assert cluster.scheduler.run_for(1, lambda: cluster.log.last.index > last_index)
    cluster.scheduler.run_for(0.1 * is_committed)
    assert holder.node.log.commit_index == last_index + is_committed
    holder.kill()
    wiped.restore_disk({})
    cut_links(cluster, stale, [holder])
    stale.boot()
    wiped.boot()
    wait_until(cluster, lambda: "no reachable cloud node" in (cluster.list_wait_reasons()[0] or ""), "a wait")
    holder.boot()
    commit_rounds(cluster, 2)
    heal_and_check_agreement(cluster)


def run_large_entry_on_slow_link(is_relayed, size_bytes):
    """With one cloud node down, an entry that takes 20 s or more commits in about that time."""
    cluster, results = start_cluster(is_relayed=is_relayed), []
    leader, follower, third = cluster.clouds
    third.kill()
    cluster.backhaul.link_rates = dict.fromkeys(permutations([leader.name, follower.name]), SLOW_LINK_RATE)
    leader.node.submit_change(lambda _: Change({"padding": bytes(size_bytes)}), results.append)
    cluster.wait_until(
        lambda: (
            None if results and isinstance(results[0], int) else f"the large entry has the result {results}"
        ),
        1.1 * size_bytes / SLOW_LINK_RATE,
    )
    commit_rounds(cluster, 1)
    heal_and_check_agreement(cluster)


def run_pause_across_deadline(_):
    """A sensor votes in a pause that began after the early pass, and the leader fails before the resume."""
    deployment = create_deployment(4, (0, 1, 2, 3, 0), 20.0)
    cluster = SimulatedCluster(deployment, 0, max_delay_s=0.1, is_relayed=True)
    sleeper, operator, passes = cluster.sensors[4], OperatorClient(cluster), []
    cluster.boot_machines()
    sleeper.kill()
    commit_rounds(cluster, 1)
    cluster.event_sinks.append(lambda _, kind, fields: kind == "early_pass_ended" and passes.append(fields))
    wait_until(cluster, lambda: passes and passes[0]["has_probes"], "the early pass")
    operator.submit_command(commands.Pause())
    cluster.scheduler.run_for(cluster.find_leader().node._coordinator.get_remaining_s() + 0.3)
    sleeper.boot()
    wait_until(cluster, lambda: cluster.checker.acknowledged.get((2, 4)) is VoteStatus.SAVED, "a saved vote")
    cluster.find_leader().kill()
    operator.submit_command(commands.Resume())
    commit_rounds(cluster, 1)
    assert (2, 4) in cluster.log.counted


def run_revocation_before_deadline(is_relayed):
    """The operator revokes the sensors that the round needs, without `--now` and before it is delayed."""
    cluster = start_cluster(is_relayed=is_relayed)
    names, operator = [f"absent-{index}" for index in range(9)], OperatorClient(cluster)
    operator.submit_command(commands.EnrollSensors(names, ["district-0"] * 9), is_immediate=True)
    operator.submit_command(commands.RevokeSensors(names))
    wait_until(cluster, lambda: not operator.pending, "both commands")
    assert cluster.find_leader().node.get_status().phase == "collect"
    commit_rounds(cluster, 1)
