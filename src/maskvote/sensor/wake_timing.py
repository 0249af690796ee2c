"""When a sensor wakes next."""

import math

import msgspec

from maskvote.protocol.cohorts import INVITED_SLEEP_PERIODS
from maskvote.protocol.sensor_messages import (
    MAX_SLEEP_S,
    FetchReply,
    Participation,
    Section,
    decode_sleep_limit,
)
from maskvote.sensor.held_models import HeldModels
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import WAKE_TABLE, SensorStore

# The retry interval is at least this share of the outage so far. The fleet's retries then grow only with the
# logarithm of an outage's length, and it is back within that share of it.
OUTAGE_BACKOFF_SHARE = 1 / 16
MAX_BACKOFF_FACTOR = 48
RETRY_JITTER = 0.25
POLL_RETRY_JITTERS = 1.0, 0.5  # before and in an outage, since a whole district may have booted together
MIN_SLEEP_PERIODS = 1 / 128
# After a wake without budget, a forged retry interval causes no busy loop, and no idle budget.
MIN_BUDGET_DELAY_S, MAX_BUDGET_DELAY_S = 60, 3660
# A gateway's limit on the sleep is not signed, so it counts as at least this, or two longest periods if less.
MIN_ANNOUNCED_LIMIT_S = 600


class _WakeRow(msgspec.Struct, array_like=True, gc=False):
    """What the last reply said, and the outage since then in units of its retry interval.

    `deadline_s` is on the PersistentClock. `retried_version` is the last one whose round had an extra wake.
    `announced_limit_s` is the longest sleep of the gateway's newer version, or 0.
    """

    round_period_s: float
    retry_periods: int = 1
    outage_length: float = 0.0
    was_sleep_limited: bool = False
    longest_period_s: float = 0.0
    deadline_s: float | None = None
    retried_version: int | None = None
    announced_limit_s: float = 0.0


class WakeTiming:
    """`next_wake_s` and `deadline_s` are on the host's `duration_clock`.

    `is_paced` is False while the next wake must not wait for the pacing. All other state is stored.
    """

    __slots__ = ("_clock", "_host", "_models", "_row", "_store", "is_paced", "next_wake_s")

    def __init__(
        self, store: SensorStore, clock: PersistentClock, enrolled_period_s: float, models: HeldModels
    ) -> None:
        self._store, self._host, self._clock, self._models = store, store.host, clock, models
        self._row = row = store.load_row(WAKE_TABLE, _WakeRow) or _WakeRow(enrolled_period_s)
        row.longest_period_s = max(row.longest_period_s, row.round_period_s, enrolled_period_s)
        self.next_wake_s, self.is_paced = self._host.duration_clock.get_time_s(), True

    @property
    def round_period_s(self) -> float:
        """The period in the last reply. It is not signed, and may be as short as MIN_PERIOD_S."""
        return self._row.round_period_s

    @property
    def longest_period_s(self) -> float:
        """The longest period so far. No gateway can shorten it, so it scales timeouts and intervals."""
        return self._row.longest_period_s

    @property
    def max_sleep_s(self) -> float:
        """The bound on the sleeps that the sensor chooses itself. A gateway can only lower it."""
        return min(self._get_signed_limit_s(), self._row.announced_limit_s or math.inf)

    @property
    def deadline_s(self) -> float:
        stored_s = self._row.deadline_s
        return (self._clock.get_time_s() if stored_s is None else stored_s) - self._clock.offset_s

    @property
    def has_had_reply(self) -> bool:
        return self._row.deadline_s is not None

    @property
    def was_unreachable(self) -> bool:
        return self._row.outage_length > 0

    @property
    def is_in_outage(self) -> bool:
        """Whether at least two consecutive wakes have reached no gateway."""
        return self._row.outage_length >= 2

    @property
    def needs_version(self) -> bool:
        """Whether the limit on the sleep may have changed without an invitation."""
        return self._row.was_sleep_limited

    def draw_report_delay_s(self) -> float:
        """Return a random delay for an unscheduled wake, since many sensors record at the same hour."""
        return self._get_retry_interval_s() * self._draw_share()

    def handle_reply(self, reply: FetchReply) -> bool:
        """Return whether the reply's sleep is forged."""
        row, max_sleep_s = self._row, self._get_signed_limit_s()
        # An honest gateway sends its version, and so the limit that it follows, on request or invitation.
        is_invited, is_limited = (
            reply.participation is not Participation.NOT_INVITED,
            reply.sleep_s > max_sleep_s,
        )
        is_forged = is_limited and (row.was_sleep_limited or is_invited or Section.VERSION in reply.sections)
        if is_forged:
            self._host.counters["rejected_sleep_time"] += 1
        row.round_period_s = period_s = min(reply.round_period_s, max_sleep_s / INVITED_SLEEP_PERIODS)
        row.longest_period_s = max(row.longest_period_s, period_s)
        row.retry_periods = min(reply.retry_periods, int(max_sleep_s / period_s))
        row.outage_length, row.was_sleep_limited = 0.0, is_limited
        if Section.VERSION in reply.sections or Section.RELEASE not in reply.sections:
            row.announced_limit_s = self._read_announced_limit_s(reply)
        row.deadline_s = self._clock.get_time_s() + reply.remaining_s
        self.save_rows()
        sleep_s = max(min(reply.sleep_s, max_sleep_s), MIN_SLEEP_PERIODS * period_s)
        self.next_wake_s, self.is_paced = self._host.duration_clock.get_time_s() + sleep_s, True
        return is_forged

    def handle_failure(self, wake_s: float, is_unreachable: bool) -> None:
        """Schedule the repetition of a fetch that began at `wake_s`, within the longest sleep."""
        row, now_s = self._row, self._host.duration_clock.get_time_s()
        max_factor = MAX_BACKOFF_FACTOR * row.longest_period_s / row.round_period_s
        factor = min(max(1.0, OUTAGE_BACKOFF_SHARE * row.outage_length), max_factor)
        row.outage_length += factor * is_unreachable
        self.save_rows()
        delay_s = min(factor * self._get_retry_interval_s(), self.max_sleep_s)
        is_poll = is_unreachable and row.retry_periods > 1
        jitter = POLL_RETRY_JITTERS[self.is_in_outage] if is_poll else RETRY_JITTER * self.is_in_outage
        delay_s *= 1 - jitter * self._draw_share()
        if not is_unreachable:
            delay_s = min(max(delay_s, min(MIN_BUDGET_DELAY_S, row.longest_period_s)), MAX_BUDGET_DELAY_S)
        # A wake that has outlasted the delay must still be followed by a sleep, in which `--once` exits.
        self.next_wake_s = (wake_s if wake_s + delay_s > now_s else now_s) + delay_s
        is_vote_due = (
            self._models.version.is_training and row.retry_periods == 1 and self.deadline_s <= wake_s
        )
        remaining_s = wake_s + (self.deadline_s - wake_s) % row.round_period_s - now_s
        self.is_paced = not (is_vote_due and is_unreachable and remaining_s > 0) or self.is_in_outage
        if not self.is_paced:  # The round of `wake_s` has had no reply.
            self.advance_wake(remaining_s / 2)

    def advance_wake(self, delay_s: float) -> None:
        self.next_wake_s = min(self.next_wake_s, self._host.duration_clock.get_time_s() + delay_s)

    def spread_wake(self, start_s: float, duration_s: float) -> None:
        """Move the next wake to a random time in `duration_s` from `start_s` on, within the longest sleep."""
        start_s = min(start_s, self.max_sleep_s / 2)
        delay_s = start_s + min(duration_s, self.max_sleep_s - start_s) * self._draw_share()
        self.next_wake_s = self._host.duration_clock.get_time_s() + delay_s

    def schedule_paged_wake(self, time_s: float) -> None:
        """Advance the next wake to `time_s`, and repeat it each period if it fails, as for any vote."""
        if time_s < self.next_wake_s:
            self.next_wake_s, self._row.retry_periods = time_s, 1
            self.save_rows()

    def schedule_vote_retry(self, version_number: int) -> None:
        """Add one wake per round, halfway to the deadline."""
        remaining_s = self.deadline_s - self._host.duration_clock.get_time_s()
        if remaining_s > 0 and self._row.retried_version != version_number:
            self._row.retried_version = version_number
            self.save_rows()
            self.advance_wake(remaining_s / 2)

    def save_rows(self) -> None:
        self._store.save_row(WAKE_TABLE, self._row)

    def _get_signed_limit_s(self) -> int:
        return self._models.version.max_sleep_s or MAX_SLEEP_S

    def _read_announced_limit_s(self, reply: FetchReply) -> float:
        """Return 0 unless `reply` has a valid one."""
        if Section.SLEEP_LIMIT not in reply.sections:
            return 0.0
        try:
            limit_s = decode_sleep_limit(reply.sections[Section.SLEEP_LIMIT])
        except ValueError:
            return 0.0
        return max(limit_s, min(MIN_ANNOUNCED_LIMIT_S, INVITED_SLEEP_PERIODS * self._row.longest_period_s))

    def _get_retry_interval_s(self) -> float:
        return min(self._row.retry_periods * self._row.round_period_s, MAX_SLEEP_S)

    def _draw_share(self) -> float:
        return int.from_bytes(self._host.get_random_bytes(2)) / 2**16
