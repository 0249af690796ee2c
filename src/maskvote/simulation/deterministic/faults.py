"""Random faults, kept within what the design tolerates, so that every schedule must be safe and converge."""

from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from itertools import combinations, permutations
from typing import Any

from maskvote.cloud.state.cluster_state import Change
from maskvote.consensus.storage import ENTRY_TABLE
from maskvote.protocol.report_backhaul import MAX_CLOCK_DIFFERENCE_S
from maskvote.runtime.host import Callback
from maskvote.runtime.migrations import FORMAT_COPY_COUNT, FORMAT_TABLE
from maskvote.sensor.state import LEDGER_TABLE
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.disk import Tables
from maskvote.simulation.deterministic.durable_log import has_other_log_copy
from maskvote.simulation.deterministic.forgery import create_forging_gateway, forge_message
from maskvote.simulation.deterministic.machine import Machine

# Half of the faults wait for one of these events, since a random time rarely hits a critical section.
TRIGGER_EVENTS = (
    "ballot_started",
    "leader_ready",
    "collection_started",
    "report_requested",
    "round_proposed",
    "entry_accepted",
    "log_committed",
    "version_certified",
    "version_held",
    "votes_stored",
    "vote_acknowledged",
)
MIN_DURATION_S, MAX_DURATION_S = 0.02, 6.0
MAX_COPY_DURATION_S = 3.0
REBOOT_LOOP_COUNT = 20
# A large entry takes from 0.3 to 25 s on a throttled link, and does or does not fit into one Accept.
LINK_RATES_BYTES_PER_S, LARGE_PART_SIZES_BYTES = (1e5, 3e5, 1e6), (300_000, 1_500_000, 2_500_000)

Fault = Callable[[Machine[Any]], None]


class FaultInjector:
    """`witness_tolerance` gateways may lose their disks together with cloud disks; any number may without.

    At most `cloud_tolerance` cloud nodes lose theirs. With `allows_any_wipes` and only one such cloud node, a
    gateway whose disk is wiped does not count.
    """

    def __init__(self, cluster: SimulatedCluster, witness_tolerance: int, cloud_tolerance: int) -> None:
        self._cluster, self._scheduler, self._random = cluster, cluster.scheduler, cluster.random
        self._witness_tolerance, self._cloud_tolerance = witness_tolerance, cloud_tolerance
        self.will_lose_cloud_disks = self.allows_any_wipes = False
        self._unaware_names: set[str] = set()  # of the machines that have had an old or damaged disk
        self._snapshots: dict[str, list[Tables]] = {}
        self._triggers: dict[str, list[Fault]] = {}
        self._repairs: dict[Callback, None] = {}
        self._is_healed = False
        self._cloud_cut: list[tuple[str, str]] = []
        self.needs_all_cloud_links = False
        self.counts: Counter[str] = Counter()
        self.on_fault: Callable[[str, str], None] = lambda action, name: None
        cluster.event_sinks.append(self._handle_event)
        self.faults: dict[Fault, int] = {
            self.kill_process: 5,
            self.cut_power: 4,
            self.pause_process: 4,
            self.restore_disk: 7,
            self.fill_disk: 2,
            self.damage_rows: 5,
            self.alter_old_entry: 1,
            self.damage_sensor: 2,
            self.partition_network: 6,
            self.reset_sessions: 2,
            self.slow_links: 2,
            self.step_clock: 1,
            self.cut_all_power: 1,
            self.isolate_old_disks: 2,
            self.restore_two_disks: 2,
            self.strand_leader: 2,
            self.loop_reboots: 1,
            self.forge_versions: 1,
            self.degrade_radio: 2,
            self.reboot_sensor: 2,
            self.throttle_clouds: 1,
            self.chain_clouds: 3,
        }

    def schedule_fault(self, delay_s: float, fault: Fault) -> None:
        if self._random.random() < 0.5:
            self._scheduler.call_later(delay_s, partial(self._inject_fault, fault, None))
        else:
            triggers = self._triggers.setdefault(self._random.choice(TRIGGER_EVENTS), [])
            self._scheduler.call_later(delay_s, partial(triggers.append, fault))

    def take_snapshots(self) -> None:
        for machine in (*self._cluster.servers, *self._cluster.sensors):
            self._snapshots.setdefault(machine.name, [{}]).append(machine.disk.take_snapshot())

    def heal_faults(self) -> None:
        self._is_healed = True
        for repair in list(self._repairs):
            self._run_repair(repair)
        self._cluster.boot_machines()

    def heal_lasting_faults(self) -> None:
        """These outlast `heal_faults`, since the log must commit in spite of them."""
        self._cluster.backhaul.link_rates.clear()
        self._cluster.backhaul.unblock_links(self._cloud_cut)

    def correct_clocks_without_agreement(self) -> None:
        """A gateway cannot know the time if no two agree among its clock and the three of the cloud."""
        clouds = self._cluster.clouds
        for gateway in self._cluster.gateways:
            pairs = combinations([gateway.clock_offset_s, *(cloud.clock_offset_s for cloud in clouds)], 2)
            if all(abs(first_s - second_s) > MAX_CLOCK_DIFFERENCE_S for first_s, second_s in pairs):
                for cloud in clouds:
                    cloud.set_clock_offset(0.0)

    def _handle_event(self, name: str, kind: str, fields: dict[str, Any]) -> None:
        if self._triggers.get(kind):
            delay_s = self._random.expovariate(1 / self._cluster.backhaul.max_delay_s)
            self._scheduler.call_later(delay_s, partial(self._inject_fault, self._triggers[kind].pop(), name))

    def _inject_fault(self, fault: Fault, trigger_name: str | None) -> None:
        if self._is_healed:
            return
        cluster = self._cluster
        source = next((machine for machine in cluster.servers if machine.name == trigger_name), None)
        targets = [source, source, cluster.find_leader(), self._random.choice(cluster.clouds)]
        targets += self._random.choices(cluster.gateways, k=2)
        target = self._random.choice([target for target in targets if target is not None])
        self.counts[fault.__name__] += 1
        self.on_fault(fault.__name__, target.name)
        fault(target)

    def _draw_duration_s(self) -> float:
        return MIN_DURATION_S * float((MAX_DURATION_S / MIN_DURATION_S) ** self._random.random() ** 0.5)

    def _schedule_repair(self, repair: Callback, delay_s: float | None = None) -> None:
        repair = partial(repair)  # Bound methods of one object compare equal, and each repair runs once.
        self._repairs[repair] = None
        self._scheduler.call_later(delay_s or self._draw_duration_s(), partial(self._run_repair, repair))

    def _run_repair(self, repair: Callback) -> None:
        if repair in self._repairs:
            del self._repairs[repair]
            repair()

    def _block_links(self, links: list[tuple[str, str]], duration_s: float | None = None) -> None:
        self._cluster.backhaul.block_links(links)
        self._schedule_repair(partial(self._cluster.backhaul.unblock_links, links), duration_s)

    def _cut_links(self, machine: Machine[Any], others: Sequence[Machine[Any]], duration_s: float) -> None:
        links = [(machine.name, other.name) for other in others]
        self._block_links(links + [(second, first) for first, second in links], duration_s)

    def kill_process(self, machine: Machine[Any]) -> None:
        machine.kill()
        self._schedule_repair(machine.boot)

    def cut_power(self, machine: Machine[Any]) -> None:
        machine.cut_power()
        self._schedule_repair(machine.boot)

    def cut_all_power(self, _: Machine[Any]) -> None:
        for machine in self._cluster.servers:
            self.cut_power(machine)

    def pause_process(self, machine: Machine[Any]) -> None:
        machine.pause()
        self._schedule_repair(machine.resume)

    def restore_disk(self, machine: Machine[Any]) -> None:
        """Roll the disk back to a snapshot or wipe it; beyond the tolerance, only kill the process."""
        self._lose_disk(machine, self._random.choice(self._snapshots.get(machine.name, [{}])))
        self.kill_process(machine)

    def _lose_disk(self, machine: Machine[Any], snapshot: Tables) -> None:
        if self._can_lose_disk(machine, is_wipe=not snapshot):
            self.counts[f"lost_{machine.name.partition('-')[0]}_disk"] += 1
            self._unaware_names.update([machine.name] if snapshot else [])
            machine.restore_disk(snapshot)

    def _can_lose_disk(self, machine: Machine[Any], is_wipe: bool = False) -> bool:
        cluster, names = self._cluster, {machine.name, *self._cluster.checker.restore_counts}
        old_cloud_count = sum(cloud.name in names for cloud in cluster.clouds)
        if old_cloud_count > self._cloud_tolerance:
            return False
        if self.allows_any_wipes and old_cloud_count == 1:
            names = self._unaware_names if is_wipe else {machine.name, *self._unaware_names}
        has_old_cloud = old_cloud_count > 0 or self.will_lose_cloud_disks
        if (
            has_old_cloud
            and sum(gateway.name in names for gateway in cluster.gateways) > self._witness_tolerance
        ):
            return False
        return machine not in cluster.clouds or has_other_log_copy(machine, cluster.clouds)

    def damage_rows(self, machine: Machine[Any]) -> None:
        """Damage up to three rows of any tables. It counts as a lost disk, since any row may be the
        promise."""
        random, tables = self._random, {name: rows for name, rows in machine.disk.durable.items() if rows}
        if machine in self._cluster.sensors[: self._cluster.deployment.gateway_count]:
            tables.pop(
                LEDGER_TABLE, None
            )  # The district's only sensor would rightly be silent for two hours.
        if tables and self._can_lose_disk(machine):
            self._unaware_names.add(machine.name)
            for table in random.sample(sorted(tables), min(len(tables), random.randint(1, 3))):
                self.counts[f"damaged_{machine.name.partition('-')[0]}_rows"] += 1
                # Both copies of a format number are damaged only in tests/runtime, since that stops the node.
                keys = [key for key in tables[table] if table != FORMAT_TABLE or key % FORMAT_COPY_COUNT == 0]
                machine.damage_row(table, random.choice(keys))
        if random.random() < 0.5:
            self.kill_process(machine)

    def damage_sensor(self, _: Machine[Any]) -> None:
        self.damage_rows(self._random.choice(self._cluster.sensors))

    def alter_old_entry(self, _: Machine[Any]) -> None:
        """Flip a bit under a valid row checksum, as in a row that was damaged before the upgrade added
        that."""
        cloud = self._random.choice(self._cluster.clouds)
        rows = cloud.disk.durable.get(ENTRY_TABLE, {})
        if len(rows) > 2 and has_other_log_copy(cloud, self._cluster.clouds):
            index = self._random.choice(sorted(rows)[1:-1])
            row = bytearray(rows[index])
            row[self._random.randrange(len(row))] ^= 1 << self._random.randrange(8)
            rows[index] = bytes(row)

    def isolate_machine(self, machine: Machine[Any], duration_s: float) -> None:
        """Its sessions end at once, and it stays cut off even if another fault's repair boots it."""
        machine.kill()
        self._cut_links(machine, self._cluster.servers, duration_s)
        self._schedule_repair(machine.boot, duration_s)

    def isolate_old_disks(self, _: Machine[Any]) -> None:
        """Let two cloud nodes commit alone, then leave the third with one of them, whose disk is old."""
        stale, holder, restored = self._random.sample(self._cluster.clouds, 3)
        stop, start = self._random.choice([(stale.kill, stale.boot), (stale.pause, stale.resume)])

        def swap_nodes() -> None:
            if not self._is_healed:
                self._random.choice([self.kill_process, self.pause_process, self.cut_power])(holder)
                self.restore_disk(restored)
                restored.boot()
            start()

        stop()
        self._schedule_repair(swap_nodes, self._random.uniform(1, 4))

    def restore_two_disks(self, machine: Machine[Any]) -> None:
        """Stop one cloud node, and restart the other two from snapshots of the same moment."""
        clouds = self._cluster.clouds
        holder = machine if machine in clouds else self._random.choice(clouds)
        snapshots = {cloud: cloud.disk.take_snapshot() for cloud in clouds if cloud is not holder}

        def restore_disks() -> None:
            if not self._is_healed:
                self.kill_process(holder)
                for cloud, snapshot in snapshots.items():
                    self._lose_disk(cloud, snapshot)
                    cloud.boot()

        self._schedule_repair(restore_disks, self._random.uniform(0.5, 4))

    def strand_leader(self, _: Machine[Any]) -> None:
        """Pause the leader, then wake it among nodes whose disks are as old as its memory."""
        cluster, random = self._cluster, self._random
        leader = cluster.find_leader() or random.choice(cluster.clouds)
        restored, third = random.sample([cloud for cloud in cluster.clouds if cloud is not leader], 2)
        gateway, unaware = random.sample(cluster.gateways, 2)
        snapshots = {machine: machine.disk.take_snapshot() for machine in (restored, gateway)}
        pause_s = random.uniform(2, 5)

        def wake_leader() -> None:
            if not self._is_healed:
                self._cut_links(restored, [third], random.uniform(1, 3))
                for machine in random.sample(list(snapshots), 2):
                    self._lose_disk(machine, snapshots[machine])
                    machine.boot()
            leader.resume()

        leader.pause()
        self._cut_links(leader, [restored], pause_s)
        self._cut_links(leader, [third], pause_s + random.uniform(1, 3))
        self._cut_links(unaware, [restored, third], pause_s * random.uniform(0, 2))
        self._schedule_repair(wake_leader, pause_s)

    def fill_disk(self, machine: Machine[Any]) -> None:
        def free_disk() -> None:
            machine.disk.is_full = False
            machine.boot()

        machine.disk.is_full = True
        self._schedule_repair(free_disk)

    def partition_network(self, machine: Machine[Any]) -> None:
        cluster, random = self._cluster, self._random
        side = [
            machine,
            *(other for other in cluster.servers if other is not machine and random.random() < 0.2),
        ]
        candidates: list[Machine[Any]] = random.choice(
            [cluster.servers, [*cluster.clouds], [*cluster.gateways]]
        )
        share = random.choice([0.5, 1.0])
        others = [other for other in candidates if other not in side and random.random() < share]
        outgoing = [(first.name, second.name) for first in side for second in others]
        incoming = [(second, first) for first, second in outgoing]
        self._block_links(random.choice([outgoing, incoming, outgoing + incoming]))

    def reset_sessions(self, machine: Machine[Any]) -> None:
        transport = self._cluster.backhaul.transports.get(machine.name)
        for peer in list(transport.sessions) if transport is not None else ():
            if transport is not None and self._random.random() < 0.6:
                transport.disconnect(peer)

    def interrupt_copy(self, machine: Machine[Any], before_reset: Callback) -> None:
        """Let a cloud node get the log and no reports, and then cut it off from its peers for a while."""
        backhaul, peers = (
            self._cluster.backhaul,
            [cloud for cloud in self._cluster.clouds if cloud is not machine],
        )
        if self._is_healed or machine.name in backhaul.stalled_copies:
            return

        def reset_links() -> None:
            before_reset()
            backhaul.stalled_copies.remove(machine.name)
            if (transport := backhaul.transports.get(machine.name)) is not None:
                for peer in peers:
                    transport.disconnect(peer.name)
            if not self._is_healed:
                self._cut_links(machine, peers, self._draw_duration_s())

        self.counts["interrupt_copy"] += 1
        self.on_fault("interrupt_copy", machine.name)
        backhaul.stalled_copies.add(machine.name)
        self._schedule_repair(reset_links, self._random.uniform(MIN_DURATION_S, MAX_COPY_DURATION_S))

    def slow_links(self, machine: Machine[Any]) -> None:
        delays_s = self._cluster.backhaul.extra_delays_s

        def restore_links() -> None:
            delays_s.pop(machine.name, None)

        delays_s[machine.name] = self._random.uniform(0.05, 1.0)
        self._schedule_repair(restore_links)

    def throttle_clouds(self, _: Machine[Any]) -> None:
        """Limit the rate between the cloud nodes, and propose an entry that is large for it."""
        cluster, random = self._cluster, self._random
        if not cluster.backhaul.link_rates:
            links = permutations([cloud.name for cloud in cluster.clouds], 2)
            cluster.backhaul.link_rates.update(dict.fromkeys(links, random.choice(LINK_RATES_BYTES_PER_S)))
            if (leader := cluster.find_leader()) is not None and leader.node is not None:
                change = Change({"padding": bytes(random.choice(LARGE_PART_SIZES_BYTES))})
                submit = partial(leader.node.submit_change, lambda _: change, lambda _: None)
                self._scheduler.call_later(0, submit, leader.process)

    def chain_clouds(self, _: Machine[Any]) -> None:
        """Cut one link between cloud nodes, so that two of them reach each other only through the third."""
        if not self._cloud_cut and not self.needs_all_cloud_links:
            first, second = (cloud.name for cloud in self._random.sample(self._cluster.clouds, 2))
            self._cloud_cut = [(first, second), (second, first)]
            self._cluster.backhaul.block_links(self._cloud_cut)

    def step_clock(self, machine: Machine[Any]) -> None:
        """Set the wall clock wrong by seconds or by a day. It stays wrong in the healed phase."""
        machine.set_clock_offset(self._random.choice([5.0, 86400.0]) * self._random.uniform(-1, 1))

    def forge_versions(self, machine: Machine[Any]) -> None:
        cluster, node, process = self._cluster, machine.node, machine.process
        if machine in cluster.gateways and node is not None:
            cluster.serve_sensors(machine, create_forging_gateway(node.intake))
            self._schedule_repair(
                lambda: cluster.serve_sensors(machine, node.intake) if process.is_alive else None
            )
        elif machine.is_running:
            transport = cluster.backhaul.transports[machine.name]
            transport.derive_extra_message = forge_message
            self._schedule_repair(partial(setattr, transport, "derive_extra_message", None))

    def degrade_radio(self, _: Machine[Any]) -> None:
        radio = self._cluster.radio

        def restore_radio() -> None:
            radio.loss_rate = radio.duplicate_rate = radio.late_rate = 0.0

        radio.loss_rate, radio.duplicate_rate, radio.late_rate = (
            self._random.uniform(0, 0.4) for _ in range(3)
        )
        self._schedule_repair(restore_radio, self._random.uniform(2, 10))

    def reboot_sensor(self, _: Machine[Any]) -> None:
        """A sensor with a tight budget keeps its disk: it cannot tell that a ledger is old."""
        sensor = self._random.choice(self._cluster.sensors)
        if sensor.name not in self._cluster.airtime_limits_s and self._random.random() < 0.5:
            self.restore_disk(sensor)
        else:
            self.cut_power(sensor)

    def loop_reboots(self, _: Machine[Any]) -> None:
        limited = [
            sensor for sensor in self._cluster.sensors if sensor.name in self._cluster.airtime_limits_s
        ]
        sensor = self._random.choice(limited or self._cluster.sensors)

        def reboot_sensor() -> None:
            sensor.cut_power()
            sensor.boot()

        for _reboot in range(REBOOT_LOOP_COUNT):
            self._schedule_repair(reboot_sensor, self._random.uniform(0.01, MAX_DURATION_S))
