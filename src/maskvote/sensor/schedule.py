"""Wakes a sensor's agent at the times that its gateway gives, and retries a vote that is not saved.

In these situations the next wake differs from the given time:

- A batch could start an alarm: soon.
- A round's broadcast has not arrived: in the sensor's vote slot.
- A restart in a large district: after up to 40 minutes of listening, or when the signal's header says.
- A page of the wake-up signal lists the sensor: at the page's time.
- Vote not `saved`: halfway to the deadline; if it is not even `received`, within a period.
- Invited before the first scan has ended: when that scan ends.
- No gateway answers: the first time in training, if the retry interval is one period, halfway to the
  deadline, whatever the pacing; otherwise after the gateway's retry interval, or 1/16 of the outage so far,
  up to 48 intervals and the longest sleep.
- Over budget: after the retry interval, within 61 minutes; after a reboot, `--once` keeps running meanwhile.
- Spending over 80% of the budget per hour: whole periods later, so that the fleet does not run out together.
- A cross-check of the gateway that has cost less is due: within a longest sleep, whatever the pacing.

After a failover it stays with the standby for 3.5 periods. From the third unanswered wake on, it sends one
datagram to each address, but waits as long as for all attempts, about 30 s per gateway.

Between two runs, the sensor measures time by its wall clock. If that clock was reset or stopped, it assumes
that the device was off for the printed seconds.
"""

from collections.abc import Callable
from functools import partial
from operator import itemgetter

from maskvote.protocol.versions import Version
from maskvote.runtime.host import Timer
from maskvote.sensor.agent import SensorAgent, WakeResult


class WakeScheduler:
    """`compute_vote` returns the vote on a version, or None to abstain. `on_wake_end` precedes a sleep.

    While `can_vote` is False, an invitation waits for `enable_votes`.
    """

    def __init__(
        self,
        agent: SensorAgent,
        compute_vote: Callable[[Version], bytes | None],
        on_wake_end: Callable[[WakeResult], None] | None = None,
    ) -> None:
        self._agent, self._clock = agent, agent.host.duration_clock
        self._compute_vote, self._on_wake_end = compute_vote, on_wake_end
        self._timer: Timer | None = None
        self._wake_s: float | None = None  # None unless the sensor sleeps
        self._has_abstained = self._has_deferred_vote = False
        self.can_vote = True

    def start(self) -> None:
        if self._agent.listener.resume_plan():
            self._agent.schedule_alarm_report()
            return self._sleep_until(self._agent.next_wake_s)
        if self._agent.start_scan(self._end_wake):
            return
        self._timer = self._clock.call_later(self._agent.budget.get_required_uptime_s(), self._start_wake)

    def stop(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        self._agent.stop()

    def report_alarm(self) -> None:
        """Call this after a batch was added or scored outside a wake."""
        self._agent.schedule_alarm_report()
        self.restart_timer()

    def enable_votes(self) -> None:
        self.can_vote = True
        if self._has_deferred_vote:
            self._agent.timing.advance_wake(0)
            self.restart_timer()

    def restart_timer(self) -> None:
        """Call this after the next wake has advanced, and after a suspend, during which timers stop."""
        if self._timer is not None and self._wake_s is not None:
            self._timer.cancel()
            self._sleep_until(min(self._wake_s, self._agent.next_wake_s))

    def get_sleep_s(self) -> float:
        """Return the time to the next wake, or 0 during one and before a round's broadcast."""
        if self._wake_s is None or self._agent.rounds.get_start_s() < self._wake_s:
            return 0.0
        return max(0.0, self._wake_s - self._clock.get_time_s())

    def _sleep_until(self, wake_s: float) -> None:
        self._wake_s = wake_s
        time_s, start = min(
            (wake_s, self._start_wake),
            (self._agent.listener.get_window_time_s(), self._start_window),
            (self._agent.signal.get_check_time_s(), self._start_check),
            key=itemgetter(0),
        )
        if (round_s := self._agent.rounds.get_start_s()) < wake_s:  # The other two can wait for it.
            time_s, start = round_s, self._start_round
        self._timer = self._clock.call_later(max(0.0, time_s - self._clock.get_time_s()), start)

    def _start_round(self) -> None:
        self._wake_s = None
        self._agent.receive_round(self._handle_result)

    def _start_check(self) -> None:
        self._wake_s = None
        self._agent.check_signal(self._end_wake)

    def _start_window(self) -> None:
        self._wake_s = None
        self._agent.receive_broadcast(self._end_wake)

    def _start_wake(self) -> None:
        self._wake_s, self._has_abstained, self._has_deferred_vote = None, False, False
        self._agent.fetch(self._handle_result)

    def _handle_result(self, result: WakeResult) -> None:
        agent = self._agent
        self._has_deferred_vote = result is WakeResult.VOTE_NEEDED and not self.can_vote
        if result is WakeResult.VOTE_NEEDED and self.can_vote and not self._has_abstained:
            payload = self._compute_vote(agent.version)
            self._has_abstained = payload is None
            if agent.review.get_teachers() is None:
                agent.is_abstaining = payload is None
            elif payload is None:
                agent.is_abstaining, agent.review.has_clips = True, False
            if payload is None:  # The round would otherwise wait for this invitation.
                agent.fetch(self._handle_result)
            elif (delay_s := agent.rounds.slot_s - self._clock.get_time_s()) > 0:
                submit_vote = partial(agent.submit_vote_in_slot, payload, self._handle_result)
                self._timer = self._clock.call_later(delay_s, submit_vote)
            else:
                agent.submit_vote(payload, self._handle_result)
            return
        if result is WakeResult.UNREACHABLE or (result is WakeResult.VOTE_RECEIVED and agent.has_standby):
            agent.timing.schedule_vote_retry(agent.version.number)
        self._end_wake(result)

    def _end_wake(self, result: WakeResult) -> None:
        self._sleep_until(self._agent.next_wake_s)
        if self._on_wake_end is not None:
            self._on_wake_end(result)
