"""Runs the sensors through periods of simulated time, with the scenario's misses and attacks."""

import math
import time
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.rounds import LearningState
from maskvote.cloud.rounds.coordinator import get_early_pass_lead_s
from maskvote.protocol.sensor_messages import MAX_SLEEP_S
from maskvote.protocol.votes import append_statistic
from maskvote.release.threshold import is_statistic_requested
from maskvote.simulation.attacks.crafting import craft_round_attack
from maskvote.simulation.attacks.statistics import forge_statistics
from maskvote.simulation.availability import draw_late_sensors, draw_online_sensors
from maskvote.simulation.cluster.local_cluster import LocalCluster
from maskvote.simulation.cluster.messages import SetForgery
from maskvote.simulation.cluster.shared_state import START_TIME_S
from maskvote.simulation.history.files import HistoryWriter
from maskvote.simulation.history.records import RolloutEnded
from maskvote.simulation.history.release_checks import MAX_RELEASE_DELAY_S
from maskvote.simulation.month import DAY_S, MONTH_S, select_month_sample
from maskvote.simulation.run_plan import RunPlan
from maskvote.simulation.schedules import ROLLOUT_SHARE, ScheduleRun, find_last_training
from maskvote.simulation.sensors import messages
from maskvote.simulation.sensors.pool import SensorPool, Worker
from maskvote.training.cohort import MAX_SLEEP_FACTOR
from maskvote.training.plan import FIRST_VOTE_PERIODS
from maskvote.training.vote import encode_votes

# The rollout is abandoned once no further sensor has got the release for this long.
MAX_ROLLOUT_GAP_S, MAX_ROLLOUT_GAP_PERIODS = 3 * MAX_RELEASE_DELAY_S, 3000


class Period(NamedTuple):
    """The rollout's periods have the number of the round that would follow the last one."""

    round_number: int
    start_s: float
    end_s: float


class SensorDriver:
    def __init__(
        self, plan: RunPlan, cluster: LocalCluster, sensors: SensorPool, history: HistoryWriter
    ) -> None:
        self._plan, self._cluster, self._sensors = plan, cluster, sensors
        self._observed, self._adversary = cluster.observed, plan.availability.adversary
        self._history = history
        self._forgeries: set[tuple[int, int]] = set()  # (round number, district)
        self.schedules = [ScheduleRun(0, START_TIME_S)]
        self.periods: list[Period] = []
        self._first_period_index = 0  # of a period with wakes
        self._idle_period_index: int | None = None  # of the latest one

    @property
    def _finish_times_s(self) -> list[float]:
        return self.schedules[-1].finish_times_s

    def get_training_duration_s(self) -> float | None:
        """Return that of the last schedule."""
        return self.schedules[-1].get_duration_s(len(self._plan.sensor_names))

    async def run_idle_periods(self, duration_s: float) -> None:
        """Run the sensors for `duration_s` while no round is open."""
        cluster, stop_s = self._cluster, self._cluster.time_s + duration_s
        while cluster.time_s < stop_s:
            self._continue_idle_period()
            end_s = min(stop_s, self.periods[-1].end_s)
            await self._run_until(end_s, np.full(len(self._plan.sensor_names), messages.CAN_WAKE))
            cluster.advance_time(end_s)

    async def measure_idle_month_s(self) -> float:
        """Return a sensor's mean radio time in the rest of the 30 days that begin with the last schedule.

        This ends the run for the sensors. The cloud's clock stands still, since it would otherwise raise an
        alarm for each sensor that is switched off. A gateway's clock shows each request's time, as always.
        """
        availability, last = self._plan.availability, self.periods[-1]
        schedule = self.schedules[find_last_training(self.schedules)]
        if (idle_s := MONTH_S - (schedule.end_s - schedule.start_s)) <= 0:
            return 0.0
        poll_interval_s = (self._observed.version.max_sleep_s or MAX_SLEEP_S) / MAX_SLEEP_FACTOR
        sample = select_month_sample(availability, idle_s, poll_interval_s)

        def build_start(worker: Worker) -> messages.StartMonth:
            is_sampled = np.isin(worker.sensor_indexes, sample.sensor_indexes)
            return messages.StartMonth(np.flatnonzero(is_sampled).tolist(), last.end_s)

        await self._sensors.run_steps(build_start)
        flags = messages.CAN_WAKE | (availability.miss_rates == 1) * messages.HAS_NO_OUTAGES
        day_count, results = math.ceil(sample.duration_s / DAY_S), []
        for start_s, end_s in pairwise(np.linspace(0, sample.duration_s, day_count + 1) + last.end_s):
            day = Period(last.round_number, float(start_s), float(end_s))
            results = (await self._sensors.run_steps(partial(self._build_period, day, flags, False, None)))[
                -1
            ]
        radio_s = {index: sum_s for result in results for index, sum_s in result.month_radio_s.items()}
        return sample.scale_idle_s(np.array([radio_s[index] for index in sample.sensor_indexes]), idle_s)

    async def send_reports(self) -> int:
        """Run the time in which the sensors report, which counts for round 1. Return the report count."""
        if not self._sensors.report_lead_s:
            voting_s = (FIRST_VOTE_PERIODS - 1) * self._plan.parameters.round_period_s
            await self._run_leading_periods(1, self._observed.version.deadline_s - voting_s)
            return self._sensors.counters["reporting_sensors"]
        end_s = self._cluster.time_s
        self.periods.append(Period(1, end_s - self._sensors.report_lead_s, end_s))
        self._first_period_index = 1
        await self._run_until(end_s, np.zeros(len(self._plan.sensor_names), int))
        if report_count := self._sensors.counters["reporting_sensors"]:
            self.schedules[0].start_s = self.periods[0].start_s
        return report_count

    async def run_attempt(
        self,
        round_number: int,
        attempt: int,
        deadline_s: float,
        run_early_pass: Callable[[float], Awaitable[None]],
        pass_deadline: Callable[[], Awaitable[None]],
    ) -> None:
        """Run the sensors up to `deadline_s`, stopping at the time of the cloud's early pass.

        `pass_deadline` is called while the late votes are sent.
        """
        availability, period_s = self._plan.availability, self._plan.parameters.round_period_s
        flags = await self._run_leading_periods(round_number, deadline_s)
        period_index = self._open_period(round_number, max(self._cluster.time_s, deadline_s))
        is_online = draw_online_sensors(availability, round_number, attempt, period_s)
        flags |= is_online * (messages.CAN_WAKE | messages.HAS_NO_OUTAGES)
        flags |= draw_late_sensors(self._plan.scenario, len(flags), period_index) * messages.IS_LATE
        if (early_s := deadline_s - get_early_pass_lead_s(period_s)) > self._cluster.time_s:
            await self._run_until(early_s, flags)
            await run_early_pass(early_s)
        results = await self._run_until(deadline_s, flags) if deadline_s > self._cluster.time_s else []
        if not any(result.held_count for result in results):
            await pass_deadline()
        while any(result.held_count for result in results):
            steps = await self._sensors.run_steps(lambda _: messages.SubmitVotes({}, True), pass_deadline)
            results = steps[-1]

    async def roll_out_release(
        self, can_advance_time: bool, on_first_delivery: Callable[[], Awaitable[None]]
    ) -> None:
        """Run periods until every sensor with a live gateway has the release and its last vote's outcome."""
        cluster = self._cluster
        period_s, release = self._plan.parameters.round_period_s, self._observed.release
        target = messages.RolloutTarget(release.number if release else 0)
        max_gap_s = min(max(MAX_ROLLOUT_GAP_S, 30 * period_s), MAX_ROLLOUT_GAP_PERIODS * period_s)
        start_s = progress_s = self.schedules[-1].rollout_start_s = cluster.time_s
        while cluster.time_s < progress_s + max_gap_s:
            self._continue_idle_period()
            # Misses would prolong the last sensors' wait, and add the others' idle polls to the job's cost.
            miss_rates, end_s = self._plan.availability.miss_rates, self.periods[-1].end_s
            is_exempt = (miss_rates == 1) | (len(self._finish_times_s) >= ROLLOUT_SHARE * len(miss_rates))
            flags = messages.CAN_WAKE | is_exempt * messages.HAS_NO_OUTAGES
            results = await self._run_until(end_s, flags, target)
            if not can_advance_time or not any(result.unfinished_count for result in results):
                break
            if progress_s == start_s and self._finish_times_s:
                await on_first_delivery()
            progress_s = max([progress_s, *self._finish_times_s[-1:]])
            cluster.advance_time(end_s)
        self._history.append_record(RolloutEnded(time.time(), target.release_number, start_s, cluster.time_s))
        self.schedules[-1].end_s, self.schedules[-1].release = self.periods[-1].end_s, release

    async def _run_leading_periods(self, round_number: int, deadline_s: float) -> NDArray[np.int_]:
        """Run all but the last period of a round that wakes the fleet. Return the attackers' flags."""
        flags = self._adversary.is_attacker * messages.IS_ATTACKER
        flags |= self._find_tampered_sensors(round_number) * messages.IS_TAMPERED
        start_s = self._cluster.time_s
        period_count = max(1, int((deadline_s - start_s) / self._plan.parameters.round_period_s))
        for end_s in np.linspace(start_s, deadline_s, period_count + 1)[1:-1].tolist():
            self._open_period(round_number, end_s)
            await self._run_until(end_s, flags | messages.CAN_WAKE)
            self._cluster.advance_time(end_s)
        return flags

    def _find_tampered_sensors(self, round_number: int) -> NDArray[np.bool_]:
        """Return bool[N]: the sensors whose vote an attack replaces."""
        is_tampered = np.zeros(len(self._plan.sensor_names), np.bool_)
        for team in self._adversary.teams:
            is_tampered[team.select_active_sensors(round_number)] = True
        return is_tampered

    def _continue_idle_period(self) -> None:
        """Open a period without a round, unless one is unfinished."""
        time_s = self._cluster.time_s
        is_last = self._idle_period_index == len(self.periods) - 1 - self._first_period_index
        if self._idle_period_index is None or not is_last or time_s >= self.periods[-1].end_s:
            end_s = time_s + self._plan.parameters.round_period_s
            self._idle_period_index = self._open_period(self._observed.version.number + 1, end_s)

    def _open_period(self, round_number: int, end_s: float) -> int:
        """Return the period's index."""
        self.periods.append(Period(round_number, self._cluster.time_s, end_s))
        return len(self.periods) - 1 - self._first_period_index

    async def _run_until(
        self, end_s: float, flags: NDArray[np.int_], target: messages.RolloutTarget | None = None
    ) -> list[messages.StepResult]:
        """Continue the open period, and return the last results. Attackers see all honest votes first."""
        period = self.periods[-1]._replace(end_s=end_s)
        round_number = period.round_number
        is_attacked = target is None and (
            bool((flags & messages.IS_TAMPERED).any())
            or any(
                team.lying_districts and team.attack.is_active(round_number) for team in self._adversary.teams
            )
        )
        steps = await self._sensors.run_steps(partial(self._build_period, period, flags, is_attacked, target))
        results = [result for step in steps for result in step]
        self._finish_times_s.extend(time_s for result in results for time_s in result.finish_times_s)
        if is_attacked:
            payloads = self._sensors.split_by_worker(await self._craft_attack(round_number, results))
            steps = await self._sensors.run_steps(
                lambda worker: messages.SubmitVotes(payloads[worker], False)
            )
        return steps[-1]

    def _build_period(
        self,
        period: Period,
        flags: NDArray[np.int_],
        is_observed: bool,
        target: messages.RolloutTarget | None,
        worker: Worker,
    ) -> messages.RunPeriod:
        own_flags = flags[worker.sensor_indexes].astype(np.uint8).tobytes()
        return messages.RunPeriod(
            *period, self._plan.parameters.round_period_s, own_flags, is_observed, target
        )

    async def _craft_attack(self, round_number: int, results: list[messages.StepResult]) -> dict[int, bytes]:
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
        features = {index: clips for part in parts for index, clips in part.site_features.items()}
        attack = craft_round_attack(
            self._adversary,
            round_number,
            settings,
            publication,
            plan.fleet,
            indexes,
            expected,
            state,
            features,
        )
        liars = [
            self._cluster.gateways[district]
            for district in attack.forgeries
            if (round_number, district) not in self._forgeries
        ]
        for gateway in liars:
            if gateway.is_reachable:
                gateway.send(SetForgery(round_number, attack.forgeries[gateway.index]))
        self._forgeries.update((round_number, district) for district in attack.forgeries)
        await self._cluster.fetch_statuses(liars)
        payloads = encode_votes(settings, round_number, attack.sensor_indexes, attack.expected)
        statistics = np.full(len(payloads), np.nan, np.float16)
        if is_statistic_requested(settings, publication.step):
            statistics = forge_statistics(self._adversary, round_number, attack.sensor_indexes, statistics)
        return {
            index: append_statistic(bytes(bits), None if math.isnan(statistic) else statistic)
            for index, bits, statistic in zip(
                attack.sensor_indexes.tolist(), payloads, statistics.tolist(), strict=True
            )
        }

    async def _fetch_learning_state(self) -> LearningState | None:
        if not self._adversary.needs_state:
            return None
        statuses = await self._cluster.fetch_statuses(self._cluster.clouds, includes_learning=True)
        states = (status.learning for status in statuses.values())
        publication = self._observed.version.publication
        return next((state for state in states if state and state.publication == publication), None)
