"""One seeded schedule: random faults and operator commands, then a healed phase that must converge."""

import logging
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

from maskvote.cloud.node import CloudNode
from maskvote.cloud.state import commands
from maskvote.consensus.snapshot import RETAINED_ENTRY_COUNT
from maskvote.protocol.registry import get_quorum_size
from maskvote.simulation.deterministic.checker import ViolationError
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.convergence import Convergence
from maskvote.simulation.deterministic.deployment import (
    CLOUD_NAMES,
    create_deployment,
)
from maskvote.simulation.deterministic.disasters import MAX_REACTION_DELAY_S, Disasters
from maskvote.simulation.deterministic.dispatch import DispatchActivity
from maskvote.simulation.deterministic.duty_cycle import RADIO, start_hello_flood
from maskvote.simulation.deterministic.faults import FaultInjector
from maskvote.simulation.deterministic.field import FieldActivity
from maskvote.simulation.deterministic.machine import Machine
from maskvote.simulation.deterministic.operator_actions import EXTRA_SENSOR_COUNT, OperatorActions
from maskvote.simulation.deterministic.reads import Reader
from maskvote.simulation.deterministic.stages import StageActivity
from maskvote.simulation.deterministic.upgrades import UpgradeActivity

GATEWAY_COUNTS = (3, 4, 4, 5, 6)
ROUND_PERIOD_S = 2.0
FAULT_PHASE_S = 12.0
CONVERGENCE_TIMEOUT_S = 90.0
MIN_FAULT_COUNT, MAX_FAULT_COUNT = 4, 16
SNAPSHOT_COUNT, READ_COUNT = 3, 12
RETAINED_ENTRY_COUNTS = (2, 5, RETAINED_ENTRY_COUNT)
MAX_WORKER_DELAY_S = 1.5
MAX_CLOCK_DRIFT = 0.01
REVIEW_STEP_COUNT = 4
COPY_INTERRUPTION_PROBABILITY = 0.5


def run_schedule(
    seed: int,
    write_trace: Callable[[str], None] | None = None,
    is_relayed: bool | None = None,
    has_review: bool = False,
    has_duty_cycle: bool = False,
    has_broadcasts: bool = False,
    has_stages: bool = False,
    has_dispatch: bool = False,
    has_upgrades: bool = False,
) -> Counter[str]:
    """Return counts of what the schedule covered. Raise ViolationError, or whatever a node raises."""
    logger, handler = logging.getLogger("maskvote"), _FailureHandler(logging.ERROR)
    logger.addHandler(handler)
    try:
        return Schedule(
            seed,
            write_trace,
            is_relayed,
            has_review,
            has_duty_cycle,
            has_broadcasts,
            has_stages,
            has_dispatch,
            has_upgrades,
        ).run_phases()
    finally:
        logger.removeHandler(handler)


class _FailureHandler(logging.Handler):
    """No fault of a schedule justifies an exception, even one that a node survives."""

    def emit(self, record: logging.LogRecord) -> None:
        if record.exc_info:
            raise ViolationError(f"exception: {record.getMessage()}: {record.exc_info[1]!r}")


def compute_witness_tolerance(gateway_count: int) -> int:
    return 2 * get_quorum_size(gateway_count) - gateway_count - 1


class Schedule:
    """Each district has one sensor that is never revoked, moved or over budget, so a quorum is possible.

    With `has_review`, review rounds start during the faults. They follow up to REVIEW_STEP_COUNT - 1 labelled
    rounds, in which the extra sensors abstain; without such a round, no sensor has labels.
    With `has_duty_cycle`, the gateways have one, and a flood of hellos accompanies the faults.
    With `has_broadcasts`, every round has a release, which the gateways broadcast among injected frames.
    With `has_stages`, every round has a release, which goes to half of the sensors first.
    With `has_dispatch`, two sensors hear a leak from the start, and a dispatcher handles their alarms.
    With `has_upgrades`, nodes go up to a next release and back, and an operator tries to finalize it.
    """

    def __init__(
        self,
        seed: int,
        write_trace: Callable[[str], None] | None,
        is_relayed: bool | None,
        has_review: bool = False,
        has_duty_cycle: bool = False,
        has_broadcasts: bool = False,
        has_stages: bool = False,
        has_dispatch: bool = False,
        has_upgrades: bool = False,
    ) -> None:
        self._has_stages, self._has_dispatch = has_stages, has_dispatch
        self._gateway_count = count = GATEWAY_COUNTS[seed % len(GATEWAY_COUNTS)]
        districts, review_step = (*range(count), *range(EXTRA_SENSOR_COUNT)), seed // 2 % REVIEW_STEP_COUNT
        deployment = create_deployment(
            count, districts, ROUND_PERIOD_S, review_step * has_review, RADIO if has_duty_cycle else None
        )
        self.cluster = cluster = SimulatedCluster(deployment, seed, (0.002, 0.02, 0.06)[seed % 3], is_relayed)
        if has_review:
            cluster.unlabelled_sensors.update(range(count if review_step else 0, len(districts)))
        cluster.has_broadcasts = has_broadcasts
        if has_duty_cycle:
            start_hello_flood(cluster, FAULT_PHASE_S)
        self._random, self._write_trace = cluster.random, write_trace
        self._disaster = self._random.choice(["override", "restore", *[None] * 4])
        self._retained_count = self._random.choice(RETAINED_ENTRY_COUNTS)
        gateway_change = self._random.choice([0, 0, 0, 0, 1, -1])
        tolerance = min(map(compute_witness_tolerance, (count, count + gateway_change)))
        self._injector = FaultInjector(cluster, *((0, 1) if self._disaster == "override" else (tolerance, 3)))
        self._injector.will_lose_cloud_disks = self._disaster == "restore"
        self._injector.needs_all_cloud_links = self._disaster is not None
        self._injector.allows_any_wipes = self._disaster is None
        self._injector.on_fault = lambda action, name: self._record_event(name, "FAULT", {"action": action})
        self._actions, self._reader = OperatorActions(cluster, gateway_change), Reader(cluster)
        self._disasters = Disasters(cluster, self._injector, self._reader)
        self._field = FieldActivity(cluster, self._actions.operator)
        self._dispatch = DispatchActivity(cluster)
        self._upgrades = UpgradeActivity(cluster) if has_upgrades else None
        self._event_counts: Counter[str] = Counter()
        self._lost_disks: set[str] = set()  # the cloud nodes whose copy of the reports has yet to start
        cluster.event_sinks.append(self._record_event)

    def run_phases(self) -> Counter[str]:
        cluster, random = self.cluster, self._random
        if random.random() < 0.3:
            cluster.airtime_limits_s[cluster.sensors[-1].name] = random.uniform(0.8, 3.0)
        if random.random() < 0.3:
            cluster.add_sensor(self._gateway_count, "sensor-clone")
        for machine in (*cluster.servers, *cluster.sensors):
            machine.clock_rate = 1 + random.uniform(-MAX_CLOCK_DRIFT, MAX_CLOCK_DRIFT)
            machine.worker_delay_s = random.uniform(0, MAX_WORKER_DELAY_S)
        cluster.boot_machines()
        if cluster.has_broadcasts:
            self._actions.operator.submit_command(commands.Configure(release_interval_rounds=1))
        if self._has_stages:
            StageActivity(cluster, self._actions.operator, FAULT_PHASE_S)
        if self._has_dispatch:
            self._field.start_leaks()
            self._dispatch.schedule_actions(FAULT_PHASE_S)
        if self._upgrades is not None:
            self._upgrades.start()
        self._schedule_faults()
        cluster.scheduler.run_for(FAULT_PHASE_S)
        self._record_event("cluster", "HEALED", {})
        if self._upgrades is not None:
            self._upgrades.end_upgrade()
        self._injector.heal_faults()
        # Its commit also settles every abandoned command.
        self._actions.operator.submit_command(commands.Resume())
        cluster.wait_until(self._find_pending_command, CONVERGENCE_TIMEOUT_S)
        self._injector.heal_lasting_faults()
        cluster.wait_until(self._reader.taker.find_blocker, CONVERGENCE_TIMEOUT_S)
        self._actions.assign_unserved_districts()
        self._actions.revoke_absent_sensors()
        cluster.wait_until(self._find_pending_command, CONVERGENCE_TIMEOUT_S)
        convergence = Convergence(cluster, self._reader, self._actions.revoked_sensors)
        cluster.wait_until(convergence.find_blocker, CONVERGENCE_TIMEOUT_S)
        self._injector.correct_clocks_without_agreement()
        cluster.wait_until(self._field.find_blocker, CONVERGENCE_TIMEOUT_S)
        if self._has_dispatch:
            cluster.wait_until(self._dispatch.find_blocker, CONVERGENCE_TIMEOUT_S)
        cluster.check_airtime()
        self._check_rejections()
        return self._count_coverage(convergence)

    def _check_rejections(self) -> None:
        """A sensor recovers from an invalid update, so convergence would not show that a gateway sent one."""
        for sensor in [] if self._injector.counts["forge_versions"] else self.cluster.sensors:
            if (
                sensor.host.counters["rejected_certificate"]
                or sensor.host.counters["rejected_malformed_update"]
            ):
                raise ViolationError(f"P2: {sensor.name} got an invalid update from an honest gateway")

    def _record_event(self, name: str, kind: str, fields: dict[str, Any]) -> None:
        self._event_counts[kind] += 1
        if kind == "crashed":
            self._check_rejections()
        if (
            kind == "booted"
            and name in CLOUD_NAMES
            and (node := self.cluster.clouds[CLOUD_NAMES.index(name)].node)
        ):
            node.log.retained_entry_count = self._retained_count
        if kind == "booted" and name in self._lost_disks:
            self._lost_disks.remove(name)
            if self._random.random() < COPY_INTERRUPTION_PROBABILITY:
                cloud = self.cluster.clouds[CLOUD_NAMES.index(name)]
                self._injector.interrupt_copy(cloud, partial(self._request_backup, cloud))
        elif kind == "disk_restored" and name in CLOUD_NAMES:
            self._lost_disks.add(name)
        if self._write_trace is not None and kind != "nonce_used":
            values = (
                f"{key}={value.hex()[:8] if isinstance(value, bytes) else value!r}"
                for key, value in fields.items()
            )
            self._write_trace(f"{self.cluster.scheduler.now_s:8.4f} {name:12} {kind} {' '.join(values)}")

    def _request_backup(self, cloud: Machine[CloudNode]) -> None:
        if cloud.node is not None and cloud.is_running and cloud.node.log.is_caught_up:
            self._reader.taker.start_backup(cloud.node)

    def _schedule_faults(self) -> None:
        """A schedule uses a random subset of the fault kinds, so that it repeats some of them often."""
        random, scheduler = self._random, self.cluster.scheduler
        faults = random.sample(list(self._injector.faults), random.randint(3, len(self._injector.faults)))
        weights = [self._injector.faults[fault] for fault in faults]
        for fault in random.choices(faults, weights, k=random.randint(MIN_FAULT_COUNT, MAX_FAULT_COUNT)):
            self._injector.schedule_fault(random.uniform(0, FAULT_PHASE_S - 1), fault)
        for _ in range(SNAPSHOT_COUNT):
            scheduler.call_later(random.uniform(0, FAULT_PHASE_S / 2), self._injector.take_snapshots)
        for _ in range(READ_COUNT):
            start_read = partial(self._reader.start_read, random.choice(self.cluster.clouds))
            scheduler.call_later(random.uniform(0, FAULT_PHASE_S), start_read)
        self._actions.schedule_actions(FAULT_PHASE_S - 2)
        self._field.schedule_actions(FAULT_PHASE_S)
        if self._disaster is not None:
            disasters, start_s = self._disasters, random.uniform(2, FAULT_PHASE_S - 2 * MAX_REACTION_DELAY_S)
            scheduler.call_later(
                start_s,
                disasters.lose_gateways if self._disaster == "override" else disasters.lose_cloud_disks,
            )

    def _find_pending_command(self) -> str | None:
        """The operator also repeats an abandoned restore, and follows the advice of one that waits."""
        if self._disaster == "restore":
            self._actions.restart_refused_gateways()
        is_log_missing = self._disaster == "restore" and any(
            "restore" in (reason or "") for reason in self.cluster.list_wait_reasons()
        )
        if is_log_missing and self._reader.backups and not self._disasters.operator.pending:
            self._disasters.restore_backup()
        if self._dispatch.operator.pending and not self._disasters.operator.pending:
            self._reader.taker.resend_pages()  # A dispatcher's command needs the restore's reports.
        pending = [
            *self._disasters.operator.pending,
            *self._actions.operator.pending,
            *self._dispatch.operator.pending,
        ]
        return f"{pending[0].request} has no answer" if pending else None

    def _count_coverage(self, convergence: Convergence) -> Counter[str]:
        cluster, log = self.cluster, self.cluster.log
        counts = (
            self._injector.counts
            + self._reader.counts
            + self._reader.taker.counts
            + self._actions.operator.counts
            + self._disasters.operator.counts
            + self._dispatch.operator.counts
        )
        if self._upgrades is not None:
            counts += self._upgrades.operator.counts
        counts.update(
            {
                kind: self._event_counts[kind]
                for kind in (
                    "ballot_started",
                    "broadcast_received",
                    "round_delayed",
                    "round_abandoned",
                    "teacher_accepted",
                    "vote_conflict",
                    "entry_repaired",
                    "labels_received",
                    "report_acknowledged",
                    "release_staged",
                    "stage_ended",
                )
            }
        )
        audit_trail = [record.command for record in log.records.values() if record.command is not None]
        counts.update(
            schedules=1,
            replies_suppressed=sum(
                gateway.node.host.counters["replies_suppressed"]
                for gateway in cluster.gateways
                if gateway.node
            ),
            faults=self._event_counts["FAULT"],
            commands=len(audit_trail),
            overrides=sum(command.arguments.get("is_override") is True for command in audit_trail),
            dispatch_commands=sum(command.action.endswith("_alarms") for command in audit_trail),
            restores=sum(command.action == "recovery" for command in audit_trail),
            releases=len(log.release_hashes),
            entries=len(log.entries) - 1,
            rounds=log.count_rounds(),
            rounds_recomputed=cluster.checker.recomputed_round_count,
            votes_acknowledged=len(cluster.checker.acknowledged),
            votes_uncounted=len(log.uncounted),
            votes_untraceable=sum(
                not convergence.is_traceable(vote)
                for vote in cluster.checker.list_unaccounted_votes(log.version_number - 1)
            ),
            simulated_seconds=round(cluster.scheduler.now_s),
        )
        return counts
