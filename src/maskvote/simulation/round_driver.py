"""Drives a running cluster through its rounds: wakes the sensors, advances the logical clock, and waits."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from maskvote.aggregation.rounds import LearningState
from maskvote.errors import StalledError
from maskvote.simulation.attacks.crafting import craft_round_attack
from maskvote.simulation.availability import draw_online_sensors
from maskvote.simulation.cluster.faults import FaultInjector
from maskvote.simulation.cluster.local_cluster import LocalCluster
from maskvote.simulation.cluster.messages import PrepareRound, SetForgery
from maskvote.simulation.run_plan import RunPlan
from maskvote.simulation.sensors.messages import (
    FetchFinal,
    InstallSensors,
    StepResult,
    SubmitVotes,
    WakeSensors,
)
from maskvote.simulation.sensors.pool import SensorPool, Worker
from maskvote.training.vote import encode_votes

POLL_INTERVAL_S = 0.1
# Without a possible quorum, the wait only gives the cloud time to notice that and to say why.
NO_QUORUM_TIMEOUT_S = 4.0
# The leader retries a round as soon as gateways return. If the sensors ran a whole period during that retry,
# their clocks would pass the next round's deadline before that round opens.
RETRY_TIMEOUT_S = 4.0
# A round that stays delayed for this many periods, and for this many budget windows, cannot progress.
MAX_DELAY_PERIODS, MAX_DELAY_S = 100, 3 * 3600
MAX_FINAL_HEAL_WAIT_S = 15.0
CATCH_UP_TIMEOUT_S = 30.0
# A sensor that is over its budget gets this many more chances, this far apart, to fetch the final version.
MAX_FINAL_FETCH_COUNT, FINAL_FETCH_INTERVAL_S = 12, 1900


@dataclass
class RoundTiming:
    """time.monotonic() at the round's first wake and at its last deadline."""

    started_s: float
    deadline_s: float | None = None
    is_delayed: bool = False
    lacked_gateways: bool = False  # during the current attempt


class RoundDriver:
    def __init__(
        self, plan: RunPlan, cluster: LocalCluster, sensors: SensorPool, faults: FaultInjector
    ) -> None:
        self._plan, self._cluster, self._sensors, self._faults = plan, cluster, sensors, faults
        self._observed, self._adversary = cluster.observed, plan.availability.adversary
        self._forged_districts: set[int] = set()
        self.serving_cpu_ms: Counter[str] = Counter()  # by role, during the rounds
        self.timings: dict[int, RoundTiming] = {}

    async def wait_for_start(self) -> None:
        gateway_count = len(self._cluster.gateways)
        await self._wait_until(
            lambda: len(self._observed.live_gateways) == gateway_count,
            "the cluster waits for its gateways to start",
        )

    async def run_rounds(self, on_commit: Callable[[], None]) -> None:
        """`on_commit` runs after each round."""
        if self._plan.scenario.aggregation.cohort_size is not None:
            # Real sensors are installed over weeks. Without this, round 1 would wake the whole fleet.
            await self._sensors.run_step(lambda _: InstallSensors())
        start_cpu_ms = await self._cluster.measure_cpu_time()
        while self._observed.version.is_training:
            await self._run_round()
            on_commit()
        self.serving_cpu_ms = await self._cluster.measure_cpu_time() - start_cpu_ms

    async def _run_round(self) -> None:
        """Return once the next version is committed and every live gateway holds it."""
        observed, round_number = self._observed, self._observed.version.number + 1
        attempt, deadline_s = 0, float(observed.version.deadline_s)
        first_deadline_s, self._forged_districts = deadline_s, set()
        await self._wait_for_gateway_quorum(round_number)
        timing = self.timings[round_number] = RoundTiming(time.monotonic())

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
        await self._wait_at_most(lambda: not faults.is_healing, MAX_FINAL_HEAL_WAIT_S)
        faults.heal_faults()
        if faults.has_quorum(includes_healing=False):
            await self._wait_until(
                self._has_caught_up, f"restored nodes wait for version {observed.version.number}"
            )

    async def fetch_final_version(self, can_advance_time: bool) -> None:
        """Let the sensors fetch the last version and their outcomes, and wait until those are logged."""
        cluster, observed = self._cluster, self._observed
        for _ in range(MAX_FINAL_FETCH_COUNT if can_advance_time else 1):
            results = await self._sensors.run_step(lambda _: FetchFinal(observed.version.number + 1))
            if not any(result.unfinished_count for result in results):
                break
            if can_advance_time:
                cluster.advance_time(cluster.time_s + FINAL_FETCH_INTERVAL_S)
        await cluster.fetch_statuses(cluster.gateways)  # Their events have arrived once they have answered.
        if self._faults.has_quorum(includes_healing=False):
            await self._wait_at_most(lambda: not observed.count_uncommitted_outcomes(), CATCH_UP_TIMEOUT_S)

    def _has_caught_up(self) -> bool:
        observed, clouds = self._observed, [node for node in self._cluster.clouds if node.is_reachable]
        return (
            len(observed.live_gateways) >= self._faults.count_available_nodes("gateway", False)
            and not observed.lagging_gateways
            and len({observed.commit_indexes.get(node.index, 0) for node in clouds}) == 1
        )

    async def _collect_votes(self, round_number: int, attempt: int, deadline_s: float) -> None:
        adversary = self._adversary
        is_online = draw_online_sensors(self._plan.availability, round_number, attempt)
        if attempt == 0:
            voter_counts = np.bincount(
                adversary.sensor_districts[is_online], minlength=len(self._cluster.gateways)
            )
            await self._faults.arm_round(round_number, dict(enumerate(voter_counts.tolist())))
        leaders = [node for node in [self._cluster.clouds[self._observed.leader_index]] if node.is_reachable]
        for leader in leaders:
            leader.send(PrepareRound())
        is_attacked = any(
            len(team.select_active_sensors(round_number))
            or (team.lying_districts and team.attack.is_active(round_number))
            for team in adversary.teams
        )

        def build_wake(worker: Worker) -> WakeSensors:
            return WakeSensors(round_number, attempt, deadline_s, worker.select_own(is_online), is_attacked)

        def pass_deadline() -> None:
            if self._cluster.time_s < deadline_s and self._observed.version.number < round_number:
                self._faults.end_phase("collect")
                self.timings[round_number].deadline_s = time.monotonic()
                self._cluster.advance_time(deadline_s)

        on_deadline = pass_deadline if self._plan.scenario.availability.late_share else None
        results = await self._sensors.run_step(build_wake, None if is_attacked else on_deadline)
        if is_attacked:
            payloads = await self._craft_attack(round_number, results)
            await self._sensors.run_step(
                lambda worker: SubmitVotes(
                    round_number,
                    {sensor: vote for sensor, vote in payloads.items() if sensor in worker.sensors},
                ),
                on_deadline,
            )
        if self._cluster.time_s < deadline_s:
            await self._cluster.fetch_statuses(leaders)  # The answer follows the preparation.
            pass_deadline()

    async def _craft_attack(self, round_number: int, results: list[StepResult]) -> dict[int, bytes]:
        """Return the attackers' payloads, given all honest votes, and send the lying gateways' forgeries."""
        parts, plan = [result.expected for result in results if result.expected is not None], self._plan
        if not parts or self._observed.version.number >= round_number:
            return {}
        indexes = np.sort(np.concatenate([part.sensor_indexes for part in parts]))
        settings = plan.parameters.settings
        expected = np.empty((len(indexes), settings.vote_bit_count), np.float32)
        for part in parts:
            expected[np.searchsorted(indexes, part.sensor_indexes)] = part.rows[part.row_indexes]
        publication, state = self._observed.version.publication, await self._fetch_learning_state()
        if self._adversary.needs_state and state is None:
            return {}
        attack = craft_round_attack(
            self._adversary, round_number, settings, publication, plan.fleet, indexes, expected, state
        )
        liars = [
            self._cluster.gateways[district] for district in attack.forgeries.keys() - self._forged_districts
        ]
        for gateway in liars:
            if gateway.is_reachable:
                gateway.send(SetForgery(round_number, attack.forgeries[gateway.index]))
        self._forged_districts.update(attack.forgeries)
        await self._cluster.fetch_statuses(liars)
        payloads = encode_votes(settings, round_number, attack.sensor_indexes, attack.expected)
        return dict(zip(attack.sensor_indexes.tolist(), map(bytes, payloads), strict=True))

    async def _fetch_learning_state(self) -> LearningState | None:
        if not self._adversary.needs_state:
            return None
        statuses = await self._cluster.fetch_statuses(self._cluster.clouds, includes_learning=True)
        states = (status.learning for status in statuses.values())
        publication = self._observed.version.publication
        return next((state for state in states if state and state.publication == publication), None)

    async def _wait_for_gateway_quorum(self, round_number: int) -> None:
        """Sensors do not spend their budget on attempts that cannot commit while a fault lasts."""
        observed, quorum_size = self._observed, self._cluster.quorum_size
        await self._wait_until(
            lambda: observed.version.number >= round_number or len(observed.live_gateways) >= quorum_size,
            f"round {round_number} waits for {quorum_size} of {len(self._cluster.gateways)} gateways",
        )

    async def _wait_for_schedule(self, round_number: int, attempt: int) -> None:
        """Wait until the live gateways know of the delay, since the attempt decides whom they invite."""
        limit_s = time.monotonic() + (
            1.0 if self._plan.scenario.faults else self._cluster.timeouts.stall_timeout_s
        )
        while time.monotonic() < limit_s and self._observed.version.number < round_number:
            gateways = [self._cluster.gateways[index] for index in self._observed.live_gateways]
            if all(
                status.attempt >= attempt
                for status in (await self._cluster.fetch_statuses(gateways)).values()
            ):
                return
            await asyncio.sleep(POLL_INTERVAL_S / 20)

    async def _wait_at_most(self, is_done: Callable[[], bool], timeout_s: float) -> None:
        limit_s = time.monotonic() + timeout_s
        while not is_done() and time.monotonic() < limit_s:
            await self._cluster.wait_for_change(POLL_INTERVAL_S)

    async def _wait_until(self, is_done: Callable[[], bool], description: str) -> None:
        """Raise StalledError if `is_done` stays false and no fault that is about to end can change that."""
        started_s, faults = time.monotonic(), self._faults
        while not is_done():
            idle_s, timeout_s = time.monotonic() - max(started_s, faults.last_change_s), NO_QUORUM_TIMEOUT_S
            if idle_s > min(timeout_s, self._cluster.timeouts.stall_timeout_s):
                if faults.has_quorum(includes_healing=True):
                    timeout_s = float("inf") if faults.is_healing else self._cluster.timeouts.stall_timeout_s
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
