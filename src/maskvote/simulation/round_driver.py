"""Drives a running cluster through its rounds: wakes the sensors, advances the logical clock, and waits."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np

from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.rounds.releaser import APPROVAL_NOTE
from maskvote.cloud.state.commands import ApproveRelease, Retrain, RollBack
from maskvote.errors import StalledError
from maskvote.simulation.availability import draw_online_sensors
from maskvote.simulation.cluster.faults import FaultInjector
from maskvote.simulation.cluster.local_cluster import LocalCluster
from maskvote.simulation.cluster.messages import NodeStatus, PrepareRound
from maskvote.simulation.cluster.release_delay import estimate_computation_s
from maskvote.simulation.labels import build_label_imports
from maskvote.simulation.run_plan import RunPlan
from maskvote.simulation.schedules import ScheduleRun
from maskvote.simulation.sensor_driver import SensorDriver

POLL_INTERVAL_S = 0.1
# Without a possible quorum, the wait only gives the cloud time to notice that and to say why.
NO_QUORUM_TIMEOUT_S = 4.0
# The leader retries a round as soon as gateways return. If the sensors ran a whole period during that retry,
# their clocks would pass the next round's deadline before that round opens.
RETRY_TIMEOUT_S = 4.0
# A round that stays delayed for this many periods, and for this many budget windows, cannot progress.
MAX_DELAY_PERIODS, MAX_DELAY_S = 100, 3 * 3600
MAX_HEAL_WAIT_S = 15.0
CATCH_UP_TIMEOUT_S = 30.0
RELEASE_TIMEOUT_S = 300.0  # in addition to the stall timeout
LABEL_TIMEOUT_PER_REPORT_S = 0.005  # likewise: the cloud dates the reports before it sends their labels
# Sensors take no wall-clock time to wake, so a gateway that has just come back gets this long to catch up.
REJOIN_TIMEOUT_S = 1.5
_IDLE_STREAM = 0x1D1E


@dataclass
class RoundTiming:
    """The network time at the round's first wake and at its last deadline."""

    started_s: float
    deadline_s: float | None = None
    is_delayed: bool = False
    lacked_gateways: bool = False  # during the current attempt


class RoundDriver:
    def __init__(
        self, plan: RunPlan, cluster: LocalCluster, sensors: SensorDriver, faults: FaultInjector
    ) -> None:
        self._plan, self._cluster, self._sensors, self._faults = plan, cluster, sensors, faults
        self._observed, self._adversary = cluster.observed, plan.availability.adversary
        self._clock = cluster.network_clock
        self.serving_cpu_ms: Counter[str] = Counter()  # by role, during the rounds
        self.timings: dict[int, RoundTiming] = {}

    async def wait_for_start(self) -> None:
        gateway_count = len(self._cluster.gateways)
        await self._wait_until(
            lambda: len(self._observed.live_gateways) == gateway_count,
            "the cluster waits for its gateways to start",
        )

    async def import_labels(self) -> None:
        """Commit the fleet's labels as an operator does, and wait until the gateways can deliver them."""
        if self._plan.is_load_test:
            return
        plan, cluster, held_indexes = self._plan, self._cluster, self._observed.label_indexes
        client = ApiClient(cluster.provisioned.operator_config_file, cluster.timeouts.stall_timeout_s)
        await self._wait_for_round_updates()
        districts, report_count = cluster.provisioned.topology.districts, await self._sensors.send_reports()
        await self._wait_for_reports(report_count)

        def has_labels(gateway: int, entry_index: int) -> bool:
            return held_indexes.get(gateway, 0) >= entry_index

        for command, sensors in build_label_imports(plan.sensor_names, plan.fleet.label_counts):
            index = (await asyncio.to_thread(client.run_command, command)).entry_index
            for district in np.unique(plan.fleet.sensor_districts[sensors]).tolist():
                for gateway in districts[district].get_gateways():
                    await self._wait_until(
                        partial(has_labels, gateway, index),
                        f"gateway {gateway} waits for its labels",
                        LABEL_TIMEOUT_PER_REPORT_S * report_count,
                    )

    async def _wait_for_reports(self, report_count: int) -> None:
        """Only a time without any newly stored report counts as a stall."""
        cluster, previous_counts, limit_s = self._cluster, list[int](), 0.0
        while True:
            statuses = await cluster.fetch_statuses(cluster.clouds)
            counts = [status.counters.get("stored_reports", 0) for status in statuses.values()]
            if all(count >= report_count for count in counts):
                return
            if counts != previous_counts:
                previous_counts, limit_s = counts, time.monotonic() + cluster.timeouts.stall_timeout_s
            if time.monotonic() > limit_s:
                raise StalledError(f"the cloud nodes have {min(counts)} of {report_count} reports")
            await self._clock.sleep(POLL_INTERVAL_S)

    async def run_rounds(self, on_commit: Callable[[], None]) -> None:
        """`on_commit` runs after each round."""
        start_cpu_ms = await self._cluster.measure_cpu_time()
        self._cluster.set_release_held(True)
        while self._observed.version.is_training:
            await self._run_round()
            on_commit()
        self.serving_cpu_ms += await self._cluster.measure_cpu_time() - start_cpu_ms

    async def _run_round(self) -> None:
        """Return once the next version is committed and every live gateway holds it."""
        observed, round_number = self._observed, self._observed.version.number + 1
        attempt, deadline_s = 0, float(observed.version.deadline_s)
        first_deadline_s = deadline_s
        await self._wait_for_gateway_quorum(round_number)
        timing = self.timings[round_number] = RoundTiming(self._clock.get_time_s())

        def is_committed_or_delayed() -> bool:
            delay = observed.delays.get(round_number)
            is_delayed = delay is not None and delay.deadline_s > self._cluster.time_s
            # A leader that loses its witnesses together with the reports cannot announce the delay itself.
            lacks_gateways = self._faults.count_available_nodes("gateway", False) < self._cluster.quorum_size
            is_committed = observed.version.number >= round_number
            timing.lacked_gateways |= lacks_gateways
            timing.is_delayed |= is_delayed or (lacks_gateways and not is_committed)
            return is_committed or is_delayed

        while True:
            await self._collect_votes(round_number, attempt, deadline_s)
            await self._wait_until(is_committed_or_delayed, f"round {round_number} waits for its commit")
            if attempt == 0 and observed.version.number < round_number and self._faults.is_healing:
                await self._wait_for_timed_faults(round_number)
                timing.lacked_gateways = True
            await self._wait_for_gateway_quorum(round_number)
            if timing.lacked_gateways:
                await self._wait_at_most(lambda: observed.version.number >= round_number, RETRY_TIMEOUT_S)
                timing.lacked_gateways = False
            if observed.version.number >= round_number:
                break
            delay = observed.delays[round_number]
            attempt, deadline_s = max(attempt + 1, delay.attempt), delay.deadline_s
            if attempt > MAX_DELAY_PERIODS and deadline_s - first_deadline_s > MAX_DELAY_S:
                raise StalledError(
                    f"round {round_number} is still delayed after {attempt} attempts: {delay.reason}"
                )
            await self._wait_for_schedule(round_number, delay.attempt)
        self._faults.end_phase("commit")
        await self._wait_until(
            lambda: not observed.lagging_gateways, f"the live gateways wait for version {round_number}"
        )

    async def heal_cluster(self) -> None:
        """End the temporary faults, and wait until their nodes have caught up."""
        faults, observed = self._faults, self._observed
        await self._wait_at_most(lambda: not faults.is_healing, MAX_HEAL_WAIT_S)
        faults.heal_faults()
        if faults.has_quorum(includes_healing=False):
            await self._wait_until(
                self._has_caught_up, f"restored nodes wait for version {observed.version.number}"
            )

    async def wait_for_release(self) -> None:
        """Wait for the gate's verdict on the last version, and until the live gateways serve the release."""
        observed, description = (
            self._observed,
            f"version {self._observed.version.number} waits for its release",
        )
        if observed.is_release_pending:
            await self._wait_for_gateway_statuses(lambda status: status.is_release_pending)
            await self._sensors.run_idle_periods(estimate_computation_s(self._plan.parameters.settings))
        self._cluster.set_release_held(False)
        await self._wait_until(lambda: not observed.is_release_pending, description, RELEASE_TIMEOUT_S)
        if observed.verdict and observed.verdict.note.startswith(APPROVAL_NOTE):
            await self._approve_release(observed.verdict.version_number)
        await self._wait_until(observed.have_gateways_got_release, "the live gateways wait for the release")
        # A withheld release reaches the gateways only as the end of their wait.
        await self._wait_for_gateway_statuses(lambda status: not status.is_release_pending)

    async def _approve_release(self, version_number: int) -> None:
        """Act as an operator who always approves, so that waiting for one improves no result."""
        cluster = self._cluster
        client = ApiClient(cluster.provisioned.operator_config_file, cluster.timeouts.stall_timeout_s)
        await asyncio.to_thread(client.run_command, ApproveRelease(version_number))
        await self._wait_until(
            lambda: self._observed.is_verdict_deployed, f"version {version_number} waits for its approval"
        )

    async def roll_out_release(self, can_advance_time: bool) -> None:
        """Let the sensors fetch the last release and their outcomes, and wait until those are logged."""
        cluster, observed = self._cluster, self._observed
        await self._sensors.roll_out_release(can_advance_time, self._start_rollout_faults)
        await cluster.fetch_statuses(cluster.gateways)  # Their events have arrived once they have answered.
        if self._faults.has_quorum(includes_healing=False):
            await self._wait_at_most(lambda: not observed.count_uncommitted_outcomes(), CATCH_UP_TIMEOUT_S)

    async def start_next_schedule(self) -> None:
        observed = self._observed
        await self._run_later_command(Retrain())
        await self._wait_until(
            lambda: observed.version.is_training and not observed.lagging_gateways,
            "the live gateways wait for the next schedule",
        )
        self._sensors.schedules.append(ScheduleRun(observed.version.number, self._cluster.time_s))

    async def start_rollback(self) -> None:
        """Return to the first schedule's release, or else to version 0. It counts as a schedule."""
        observed, schedules, last_number = (
            self._observed,
            self._sensors.schedules,
            self._observed.version.number,
        )
        release = schedules[0].release if len(schedules) > 1 else None
        await self._run_later_command(RollBack(release.number if release else 0))
        await self._wait_until(
            lambda: bool(observed.release and observed.release.number > last_number),
            "the rollback waits for its release",
            RELEASE_TIMEOUT_S,
        )
        await self._wait_until(
            lambda: observed.have_gateways_got_release() and not observed.lagging_gateways,
            "the live gateways wait for the rollback",
        )
        schedules.append(ScheduleRun(observed.version.number, self._cluster.time_s, is_rollback=True))

    async def _run_later_command(self, command: Retrain | RollBack) -> None:
        """Let the fleet idle for one to two longest sleeps, and then commit `command` as an operator does."""
        cluster, observed, schedules = self._cluster, self._observed, self._sensors.schedules
        cluster.advance_time(schedules[-1].end_s)
        phase = np.random.default_rng([self._plan.scenario.seed, _IDLE_STREAM, len(schedules)]).random()
        await self._sensors.run_idle_periods((1 + phase) * observed.version.max_sleep_s)
        client = ApiClient(cluster.provisioned.operator_config_file, cluster.timeouts.stall_timeout_s)
        await asyncio.to_thread(client.run_command, command)

    async def _start_rollout_faults(self) -> None:
        """A rollout takes little wall-clock time, so it waits for the timed faults and for an election."""
        if self._faults.start_rollout_faults():
            await self.heal_cluster()
            if self._faults.has_quorum(includes_healing=False):
                await self._wait_until(
                    lambda: self._cluster.clouds[self._observed.leader_index].is_reachable,
                    "the rollout waits for a leader",
                )
                await self._clock.sleep(REJOIN_TIMEOUT_S)

    def _has_caught_up(self) -> bool:
        observed, clouds = self._observed, [node for node in self._cluster.clouds if node.is_reachable]
        return (
            len(observed.live_gateways) >= self._faults.count_available_nodes("gateway", False)
            and not observed.lagging_gateways
            and len({observed.commit_indexes.get(node.index, 0) for node in clouds}) == 1
        )

    async def _collect_votes(self, round_number: int, attempt: int, deadline_s: float) -> None:
        if attempt == 0:
            period_s = self._plan.parameters.round_period_s
            is_online = draw_online_sensors(self._plan.availability, round_number, 0, period_s)
            voter_counts = np.bincount(
                self._adversary.sensor_districts[is_online], minlength=len(self._cluster.gateways)
            )
            await self._faults.arm_round(round_number, dict(enumerate(voter_counts.tolist())))
        leaders = [node for node in [self._cluster.clouds[self._observed.leader_index]] if node.is_reachable]
        for leader in leaders:
            leader.send(PrepareRound())
        if self._faults.has_quorum(includes_healing=False):
            await self._wait_at_most(self._cluster.are_answering_gateways_live, REJOIN_TIMEOUT_S)
        if deadline_s - self._cluster.time_s >= 2 * self._plan.parameters.round_period_s:
            await self._wait_for_round_updates()

        async def run_early_pass(time_s: float) -> None:
            observed, count = self._observed, self._observed.early_pass_count
            self._faults.end_phase("collect")
            # Nodes pass deadlines on as durations, which must arrive before the clock jumps.
            for nodes in (self._cluster.clouds, self._cluster.gateways, self._cluster.clouds):
                await self._cluster.fetch_statuses(nodes)
            self._cluster.advance_time(time_s)
            await self._wait_at_most(
                lambda: observed.early_pass_count > count or observed.version.number >= round_number,
                deadline_s - time_s if self._plan.scenario.faults else CATCH_UP_TIMEOUT_S,
            )
            # The gateways have their requests for the second pass once they have answered.
            await self._clock.sleep(self._plan.scenario.backhaul.round_trip_ms / 1000)
            await self._cluster.fetch_statuses(self._cluster.gateways)

        async def pass_deadline() -> None:
            await self._cluster.fetch_statuses(leaders)  # The answer follows the preparation.
            if self._cluster.time_s < deadline_s and self._observed.version.number < round_number:
                self._faults.end_phase("collect")
                self.timings[round_number].deadline_s = self._clock.get_time_s()
            self._cluster.advance_time(deadline_s)

        await self._sensors.run_attempt(round_number, attempt, deadline_s, run_early_pass, pass_deadline)

    async def _wait_for_round_updates(self) -> None:
        """Call it before the clock jumps through the periods of a long round.

        A round's preparation repeats its update, which has the deadline as a duration. If that is in transit
        during a jump, the gateway's deadline is late by the jump. A gateway with a fault may never confirm.
        """
        cluster = self._cluster
        has_fault = self._faults.count_available_nodes("gateway", False) < len(cluster.gateways)
        limit_s = time.monotonic() + (REJOIN_TIMEOUT_S if has_fault else CATCH_UP_TIMEOUT_S)
        leaders = [node for node in [cluster.clouds[self._observed.leader_index]] if node.is_reachable]
        for leader in leaders:
            leader.send(PrepareRound())
        while time.monotonic() < limit_s:
            if not any(
                status.has_pending_updates for status in (await cluster.fetch_statuses(leaders)).values()
            ):
                return
            await self._clock.sleep(POLL_INTERVAL_S)

    async def _wait_for_gateway_quorum(self, round_number: int) -> None:
        """Sensors do not spend their budget on attempts that cannot commit while a fault lasts."""
        observed, quorum_size = self._observed, self._cluster.quorum_size
        await self._wait_until(
            lambda: observed.version.number >= round_number or len(observed.live_gateways) >= quorum_size,
            f"round {round_number} waits for {quorum_size} of {len(self._cluster.gateways)} gateways",
        )

    async def _wait_for_timed_faults(self, round_number: int) -> None:
        """Let a short outage end before the sensors run the delayed round's next period.

        The cloud's clock stands still within a period, so a commit there would shorten the next round.
        """
        faults, observed = self._faults, self._observed

        def has_ended() -> bool:
            are_live = len(observed.live_gateways) >= faults.count_available_nodes("gateway", True)
            return observed.version.number >= round_number or (are_live and not faults.is_healing)

        await self._wait_at_most(has_ended, MAX_HEAL_WAIT_S)

    async def _wait_for_schedule(self, round_number: int, attempt: int) -> None:
        """Wait until the live gateways know of the delay, since the attempt decides whom they invite."""
        await self._wait_for_gateway_statuses(
            lambda status: status.attempt >= attempt or self._observed.version.number >= round_number
        )

    async def _wait_for_gateway_statuses(self, is_expected: Callable[[NodeStatus], bool]) -> None:
        limit_s = time.monotonic() + (
            1.0 if self._plan.scenario.faults else self._cluster.timeouts.stall_timeout_s
        )
        while time.monotonic() < limit_s:
            gateways = [self._cluster.gateways[index] for index in self._observed.live_gateways]
            if all(map(is_expected, (await self._cluster.fetch_statuses(gateways)).values())):
                return
            await asyncio.sleep(POLL_INTERVAL_S / 20)

    async def _wait_at_most(self, is_done: Callable[[], bool], timeout_s: float) -> None:
        timeout = asyncio.create_task(self._clock.sleep(timeout_s))
        timeout.add_done_callback(lambda _: self._cluster.notify_change())
        try:
            while not is_done() and not timeout.done():
                await self._cluster.wait_for_change(POLL_INTERVAL_S)
        finally:
            timeout.cancel()

    async def _wait_until(
        self, is_done: Callable[[], bool], description: str, extra_timeout_s: float = 0.0
    ) -> None:
        """Raise StalledError if `is_done` stays false and no fault that is about to end can change that."""
        started_s, faults = time.monotonic(), self._faults
        while not is_done():
            idle_s, timeout_s = time.monotonic() - max(started_s, faults.last_change_s), NO_QUORUM_TIMEOUT_S
            if idle_s > min(timeout_s, self._cluster.timeouts.stall_timeout_s):
                if faults.has_quorum(includes_healing=True):
                    timeout_s = float("inf") if faults.is_healing else self._cluster.timeouts.stall_timeout_s
                    timeout_s += extra_timeout_s
                if idle_s > timeout_s:
                    raise StalledError(f"{description}: {await self._fetch_wait_reason(idle_s)}")
            await self._cluster.wait_for_change(POLL_INTERVAL_S)

    async def _fetch_wait_reason(self, idle_s: float) -> str:
        cluster = self._cluster
        clouds = sorted(
            cluster.clouds,
            key=lambda node: (not node.is_reachable, node.index != self._observed.leader_index),
        )
        statuses = await cluster.fetch_statuses(clouds)
        reasons = [
            f"{node.name} reports: {status.wait_reason}"
            for node, status in statuses.items()
            if status.wait_reason
        ]
        counts = (
            f"{self._faults.count_available_nodes('cloud', False)} of {len(clouds)} cloud nodes and "
            f"{self._faults.count_available_nodes('gateway', False)} of {len(cluster.gateways)} gateways "
            f"are up; a commit needs 2 and {cluster.quorum_size}"
        )
        return f"{reasons[0] if reasons else f'no progress for {idle_s:.0f} s'} ({counts})"
