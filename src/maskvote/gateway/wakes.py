"""Decides what a sensor does in a wake, and when it wakes next (docs/reference/cohorts.md).

Each reply gives the sensor its next wake: a vote if one is due within the longest sleep, and else a poll.
Gateways know the review's invitations in advance, so its first round needs no wait.

- First contact: when the sensor is switched on. Round 1 is extended by the time that the largest district
  needs for this. An invited sensor that abstains that early returns three periods before the deadline,
  since its labels follow its first report.
- Vote: between 10% and 70% of the period, spread evenly over the district's invited sensors. If the
  gateway broadcasts the round's version, the wakes end at 22%.
- Poll: once per poll interval, evenly spread. During training, between 80% of a period and 6% of the next,
  away from the votes.
- Release: the poll after the schedule's end. Each sensor has its own slot, 9 s apart at 20 kbit/s and a duty
  cycle of 10%, or closer with broadcast.

Once a period is 40% used, or the duty cycle is, the gateway queues further downloads, each only once: after
all sensors' slots while the longest sleep has room, and otherwise at once. A single sensor counts toward that
share with at most two wakes of each kind. A gateway that has had no leader for a period sends its sensors to
its partner. It first delivers its release if that partner is connected and holds no later version.

In a pause, invited sensors check back at an eighth of its length so far, or within two periods if all are
invited. The round after `resume` waits for them.
"""

import math
import operator
from typing import NamedTuple

import numpy as np

from maskvote.gateway.districts import ServedDistrict
from maskvote.gateway.rollout import RolloutSlots
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol.cohorts import BACKOFF_FACTOR, UNLIMITED_RADIO
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.sensor_messages import Participation
from maskvote.protocol.votes import VoteStatus
from maskvote.training.plan import FIRST_VOTE_PERIODS, USED_VOTE_SHARE
from maskvote.training.plan_radio import compute_spacings, estimate_airtimes
from maskvote.training.plan_round_broadcast import (
    FETCH_WINDOW_LENGTH,
    FETCH_WINDOW_START,
    is_round_broadcast_needed,
)

# In round periods. Wake times start after the commit is expected, and leave time for retries and failover.
WAKE_WINDOW_START, WAKE_WINDOW_LENGTH = 0.1, 0.6
# Sensors cannot hear each other, so a poll in that window would often destroy a vote (journal/radio-plan.md).
POLL_WINDOW_START, POLL_WINDOW_LENGTH = -0.2, 0.26
MIN_OVERDUE_SLEEP = 0.125
# A failed poll is repeated at most this often per rollout, so that a whole district's retries fit its
# channel, and per poll interval, so that an outage costs an idle sensor little.
RETRIES_PER_ROLLOUT, RETRIES_PER_POLL_INTERVAL, MAX_RETRY_PERIODS = 4, 16, 255
FAILOVER_DELAY_FACTOR = 2.5  # After a failover, a slot's time serves two downloads and their deferrals.

_PARTICIPATIONS = {VoteStatus.RECEIVED: Participation.RECEIVED, VoteStatus.SAVED: Participation.SAVED}


class WakePlan(NamedTuple):
    """`retry_periods` is the time between attempts if the next wake reaches no gateway.

    `is_poll`: no round needs the next wake, so it may be delayed.
    """

    participation: Participation
    sleep_s: float
    retry_periods: int
    includes_release: bool
    is_poll: bool = False


class WakePlanner:
    _slots: RolloutSlots

    def __init__(self, intake: VoteIntake) -> None:
        self._intake = intake
        self._parameters: ClusterParameters | None = None
        self._round_key: tuple[object, object] | None = None
        self._is_round_broadcast = False

    def plan_wake(self, sensor_index: int, is_abstaining: bool, lacks_release: bool) -> WakePlan:
        """Answer a fetch, and record an invited sensor's abstention."""
        intake = self._intake
        district = intake.districts.sensor_districts[sensor_index]
        plan = district.invitations.cohort.plan
        # Each assignment has its own object.
        if intake.parameters is not self._parameters or plan.poll_interval_s != self._slots.poll_interval_s:
            self._apply_assignment(plan.poll_interval_s)
        position, status = district.positions[sensor_index], intake.get_vote_status(sensor_index)
        participation = Participation.NOT_INVITED if status is None else _PARTICIPATIONS[status]
        has_abstained = False
        if status is None and intake.is_invited(sensor_index):
            if has_abstained := is_abstaining:
                intake.record_abstention(sensor_index)
            else:
                participation = Participation.VOTE_NEEDED
        now_s, period_s = intake.host.duration_clock.get_time_s(), intake.parameters.round_period_s
        remaining_s = intake.get_remaining_s()
        is_voting = participation is not Participation.NOT_INVITED
        sleep_s, retry_periods = self._find_vote_sleep_s(district, position, is_voting, remaining_s), 1
        is_poll = sleep_s is None
        if sleep_s is None:
            sleep_s = self._compute_poll_sleep_s(district, position, remaining_s)
            retry_s = max(
                self._slots.get_delay_s(district, len(district.roster)) / RETRIES_PER_ROLLOUT,
                plan.poll_interval_s / RETRIES_PER_POLL_INTERVAL,
            )
            retry_periods = min(math.ceil(retry_s / period_s), MAX_RETRY_PERIODS)
        early_periods = remaining_s / period_s - FIRST_VOTE_PERIODS
        if has_abstained and early_periods > 0 and intake.certified.version.publication.step == 0:
            return_s = period_s * compute_vote_sleep(0, early_periods, district.get_wake_phase(position))
            if return_s < sleep_s:
                sleep_s, retry_periods = return_s, 1
        intake.admission.observe_period(now_s, now_s + period_s - -remaining_s % period_s, period_s)
        intake.admission.observe_plan(plan)
        if not lacks_release or intake.admission.admit_download(sensor_index, now_s):
            return WakePlan(participation, sleep_s, retry_periods, lacks_release, is_poll)
        intake.host.counters["releases_deferred"] += 1
        duration_s = self._slots.duration_s
        slots_end_s = now_s + duration_s - -self._compute_first_slot_s(remaining_s) % plan.poll_interval_s
        deferred_s = intake.admission.queue_download(sensor_index, now_s, slots_end_s, duration_s)
        if not intake.certified.version.is_training:  # The slot replaces a poll.
            sleep_s = plan.max_sleep_s
        return WakePlan(participation, min(sleep_s, deferred_s - now_s), retry_periods, False)

    def is_round_broadcast(self) -> bool:
        """Whether the plan's votes, with those of the standby districts, need the version to be broadcast."""
        intake = self._intake
        key = intake.parameters, intake.certified
        if self._round_key is None or not all(map(operator.is_, key, self._round_key)):
            self._round_key, self._is_round_broadcast = key, self._decide_round_broadcast()
        return self._is_round_broadcast

    def compute_retry_sleep_s(self, sensor_index: int) -> float:
        """Return the time to the sensor's fetch before the next round's broadcast."""
        district, period_s = (
            self._intake.districts.sensor_districts[sensor_index],
            self._intake.parameters.round_period_s,
        )
        offset = FETCH_WINDOW_START + FETCH_WINDOW_LENGTH * district.get_wake_phase(
            district.positions[sensor_index]
        )
        return self._intake.get_remaining_s() % period_s + offset * period_s

    def _decide_round_broadcast(self) -> bool:
        intake, settings = self._intake, self._intake.parameters.settings
        radio = intake.parameters.radio
        if (
            radio is None
            or radio.has_broadcast_rounds is not True
            or not intake.broadcast_windows.get_address(radio)
        ):
            return False
        airtimes = estimate_airtimes(radio, settings.vote_bit_count, settings.mask_bit_count)
        download_s = airtimes.version_s + airtimes.teacher_s * bool(intake.review.kind.teacher_number)
        vote_count = USED_VOTE_SHARE * sum(
            float(district.invitations.cohort.plan.compute_shares()[district.strata].sum())
            for district in intake.districts
        )
        return is_round_broadcast_needed(
            radio, download_s, airtimes.upload_s, vote_count, intake.parameters.round_period_s
        )

    def list_vote_sleeps(self, district: ServedDistrict, earliest_s: float) -> list[tuple[int, float]]:
        """Return (sensor index, time to its vote) for each sensor that must vote before its next poll.

        No time is below `earliest_s`. A sensor that the open round invites votes then, if it is still open.
        """
        intake, period_s = self._intake, self._intake.parameters.round_period_s
        if not intake.certified.version.is_training:
            return []
        remaining_s, period_count = intake.get_remaining_s(), intake.count_later_rounds() + 1
        is_due = district.invitations.mark_invited_within(intake.attempt, period_count)
        if (review := district.review_invitations) is not None:
            is_due = is_due | review.mark_invited_within(0, intake.parameters.settings.review_round_count)
        sleeps_s = []
        for position in np.flatnonzero(is_due).tolist():
            sensor_index = district.roster.item(position)
            has_voted = sensor_index in intake.vote_log.payloads
            sleep_s: float | None = earliest_s + WAKE_WINDOW_LENGTH * period_s * district.get_wake_phase(
                position
            )
            if has_voted or not intake.is_invited(sensor_index) or earliest_s >= remaining_s:
                sleep_s = self._find_vote_sleep_s(district, position, has_voted, remaining_s)
            if sleep_s is not None:
                sleeps_s.append((sensor_index, max(sleep_s, earliest_s)))
        return sleeps_s

    def _apply_assignment(self, poll_interval_s: float) -> None:
        parameters = self._parameters = self._intake.parameters
        radio, settings = parameters.radio or UNLIMITED_RADIO, parameters.settings
        airtimes = estimate_airtimes(radio, settings.vote_bit_count, settings.mask_bit_count)
        self._intake.admission.set_radio(radio, airtimes)
        spacing_s = compute_spacings(radio, airtimes).download_s
        min_duration_s = WAKE_WINDOW_LENGTH * parameters.round_period_s
        self._slots = RolloutSlots(self._intake.districts, spacing_s, min_duration_s, poll_interval_s)

    def _compute_first_slot_s(self, remaining_s: float) -> float:
        """Return the time to the rollout's start. After a schedule, the deadline is a period past its end."""
        period_count = self._intake.count_later_rounds() + WAKE_WINDOW_START
        return remaining_s + period_count * self._intake.parameters.round_period_s

    def _find_vote_sleep_s(
        self, district: ServedDistrict, position: int, is_voting: bool, remaining_s: float
    ) -> float | None:
        """Return the time until the sensor's next invitation, or None if it must poll first."""
        period_s, invitations = self._intake.parameters.round_period_s, district.invitations
        periods = invitations.count_sleep_periods(position, self._intake.attempt, is_voting)
        review_periods = (
            self._intake.count_later_rounds() - self._intake.parameters.settings.review_round_count
        )
        # No review is ahead if that is negative, as after a finished schedule's rollback to a labelled round.
        if (review := district.review_invitations) is not None and review_periods >= 0:
            if not review.mark_invited(0).item(position):
                review_periods += 1 + review.count_sleep_periods(position, 0, False)
            # An earlier wake stays, since the last labelled round invites further sensors if it is delayed.
            if review_periods <= periods:
                periods, invitations = review_periods, review
        phase = district.get_wake_phase(position, invitations)
        if self.is_round_broadcast():  # Both windows have the same start.
            phase *= FETCH_WINDOW_LENGTH / WAKE_WINDOW_LENGTH
        sleep_s = period_s * compute_vote_sleep(periods, remaining_s / period_s, phase)
        if self._intake.schedule is not None and self._intake.schedule.is_paused:
            sleep_s = max(sleep_s, period_s * math.floor(BACKOFF_FACTOR * -remaining_s / period_s))
        is_due = (
            periods <= self._intake.count_later_rounds() and sleep_s <= invitations.cohort.plan.max_sleep_s
        )
        return sleep_s if is_due else None

    def _compute_poll_sleep_s(self, district: ServedDistrict, position: int, remaining_s: float) -> float:
        """Return the time until the sensor's next poll, at most CohortPlan.max_sleep_s."""
        intake, plan = self._intake, district.invitations.cohort.plan
        version, schedule, period_s = (
            intake.certified.version,
            intake.schedule,
            intake.parameters.round_period_s,
        )
        assert schedule is not None
        phase = district.get_wake_phase(position)
        first_slot_s = self._compute_first_slot_s(remaining_s)
        slot_s = first_slot_s + (delay_s := self._slots.get_delay_s(district, position))
        poll_s = self._compute_regular_poll_s(district, position, remaining_s)
        min_sleep_s = plan.max_sleep_s - plan.poll_interval_s
        if version.is_training or schedule.is_release_pending:  # The slot itself must not be skipped.
            waited_s = max(0.0, (schedule.attempt + 1) * period_s - remaining_s)
            backoff_s = max(BACKOFF_FACTOR * waited_s, period_s * WAKE_WINDOW_LENGTH / 2) * (1 + phase)
            queued_s = min(first_slot_s + FAILOVER_DELAY_FACTOR * delay_s, poll_s)
            if max(slot_s, queued_s, backoff_s) <= plan.max_sleep_s and (
                slot_s > 0 or not schedule.is_paused
            ):
                return max(slot_s, backoff_s)
        sleep_s = (poll_s - min_sleep_s) % plan.poll_interval_s + min_sleep_s
        if version.is_training and not schedule.is_paused and min_sleep_s > period_s:
            periods, offset = divmod((sleep_s - remaining_s) / period_s, 1)
            return remaining_s + period_s * (periods + POLL_WINDOW_START + POLL_WINDOW_LENGTH * offset)
        return sleep_s

    def _compute_regular_poll_s(self, district: ServedDistrict, position: int, remaining_s: float) -> float:
        """Polls fill their interval evenly, so that the downloads of a rollback can use all of it."""
        delay_s = self._slots.get_phase(district, position) * district.invitations.cohort.plan.poll_interval_s
        return self._compute_first_slot_s(remaining_s) + delay_s


def compute_vote_sleep(skipped_periods: int, remaining: float, phase: float) -> float:
    """Return the time to the wake for a vote. It and `remaining`, the time to the deadline, are in
    periods."""
    if remaining > 0 or skipped_periods:
        return max(0.0, remaining) + skipped_periods + WAKE_WINDOW_START + WAKE_WINDOW_LENGTH * phase
    # The commit is overdue or training is paused. Sleeping as long as it is overdue doubles the interval.
    return min(1.0, max(-remaining, MIN_OVERDUE_SLEEP * (1 + phase)))
