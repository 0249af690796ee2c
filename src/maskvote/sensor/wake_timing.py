"""When a sensor wakes next, and which gateway it asks first."""

import msgspec

from maskvote.protocol.cohorts import INVITED_SLEEP_PERIODS
from maskvote.protocol.sensor_messages import MAX_SLEEP_S, FetchReply, Participation, Section
from maskvote.protocol.versions import Version
from maskvote.sensor.gateway_checks import CROSS_CHECK_INTERVAL_S, CROSS_CHECK_SLEEP_COUNT, VersionLagMonitor
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import WAKE_TABLE, SensorStore

# The retry interval is at least this share of the outage so far. The fleet's retries then grow only with the
# logarithm of an outage's length, and it is back within that share of it.
OUTAGE_BACKOFF_SHARE = 1 / 16
MAX_BACKOFF_FACTOR = 48
RETRY_JITTER = 0.25
MIN_SLEEP_PERIODS = 1 / 128
FAILBACK_PERIODS = 3.5  # until a failed primary is tried first again
MAX_ALLOWANCE_FACTOR = 16


class _WakeRow(msgspec.Struct, frozen=True, array_like=True):
    """What the last reply said, and the outage since then in units of its retry interval.

    Times are on the PersistentClock. `suspected_gateway` may be withholding updates. `failback_s` is set from
    a failure of the primary until it answers again. `checked_deadline_s` is that of the version which the lag
    monitor saw last, and `retried_version` is the last one whose round had an extra wake. `unfinished_bytes`
    went to the gateway in use since the last complete reply, and `allowance_factor` scales their limit.
    `skipped_sleep_s` is the clock's sum since the last cross-check. `silent_gateway` has yet to answer the
    operation in progress. `unchecked_s` runs from the last cross-check to `reply_time_s`, less outages.
    `reply_gateway` gave the last complete reply. `resuming_gateway` may hold an unfinished download.
    """

    round_period_s: float
    cross_check_time_s: float
    retry_periods: int = 1
    outage_length: float = 0.0
    was_sleep_limited: bool = False
    current_until_s: float | None = None
    suspected_gateway: int | None = None
    longest_period_s: float = 0.0
    deadline_s: float | None = None
    failback_s: float | None = None
    checked_deadline_s: int | None = None
    retried_version: int | None = None
    unfinished_bytes: int = 0
    allowance_factor: int = 1
    skipped_sleep_s: float = 0.0
    silent_gateway: int | None = None
    reply_time_s: float | None = None
    unchecked_s: float = 0.0
    reply_gateway: int | None = None
    resuming_gateway: int | None = None


class WakeTiming:
    """`next_wake_s` and `deadline_s` are on the host's `duration_clock`. All other state is stored."""

    __slots__ = ("_clock", "_enrolled_period_s", "_host", "_row", "_store", "next_wake_s")

    def __init__(
        self, store: SensorStore, clock: PersistentClock, enrolled_period_s: float, version: Version
    ) -> None:
        self._store, self._host, self._clock = store, store.host, clock
        self._enrolled_period_s, now_s = enrolled_period_s, clock.get_time_s()
        self._row = store.load_row(WAKE_TABLE, _WakeRow) or _WakeRow(enrolled_period_s, now_s)
        if self._row.checked_deadline_s is None:
            self._update_row(checked_deadline_s=version.deadline_s)
        if self._row.silent_gateway is not None:  # The power was cut before the failover.
            self._update_row(
                suspected_gateway=self._row.silent_gateway, silent_gateway=None, resuming_gateway=None
            )
        self._update_row(skipped_sleep_s=self._row.skipped_sleep_s + clock.skipped_sleep_s)
        self.next_wake_s = self._host.duration_clock.get_time_s()

    @property
    def round_period_s(self) -> float:
        """The period in the last reply. It is not signed, and may be as short as MIN_PERIOD_S."""
        return self._row.round_period_s

    @property
    def longest_period_s(self) -> float:
        """The longest period so far. No gateway can shorten it, so it scales timeouts and intervals."""
        return max(self._enrolled_period_s, self._row.longest_period_s, self._row.round_period_s)

    @property
    def deadline_s(self) -> float:
        stored_s = self._row.deadline_s
        return (self._clock.get_time_s() if stored_s is None else stored_s) - self._clock.offset_s

    @property
    def is_in_outage(self) -> bool:
        """Whether at least two consecutive wakes have reached no gateway."""
        return self._row.outage_length >= 2

    @property
    def needs_version(self) -> bool:
        """Whether the limit on the sleep may have changed without an invitation."""
        return self._row.was_sleep_limited

    @property
    def suspected_gateway(self) -> int | None:
        """The gateway that fetches try last, until one of them gets a complete reply."""
        return self._row.suspected_gateway

    @property
    def resuming_gateway(self) -> int | None:
        """The gateway that fetches try first. Its reply is no cross-check."""
        return self._row.resuming_gateway

    @property
    def has_primary_failed(self) -> bool:
        return self._row.failback_s is not None

    @property
    def is_standby_preferred(self) -> bool:
        return self._row.failback_s is not None and self._clock.get_time_s() < self._row.failback_s

    def draw_report_delay_s(self) -> float:
        """Return a random delay for an unscheduled wake, since many sensors record at the same hour."""
        return self._get_retry_interval_s() * self._draw_share()

    def handle_reply(self, reply: FetchReply, version: Version, gateway_index: int) -> None:
        now_s, max_sleep_s = self._clock.get_time_s(), _get_max_sleep_s(version)
        period_s = min(reply.round_period_s, max_sleep_s / INVITED_SLEEP_PERIODS)
        is_limited = reply.sleep_s > max_sleep_s
        # An honest gateway sends its version, and so the limit that it follows, on request or invitation.
        is_invited = reply.participation is not Participation.NOT_INVITED
        is_forged = is_limited and (self.needs_version or is_invited or Section.VERSION in reply.sections)
        if is_forged:
            self._host.counters["rejected_sleep_time"] += 1
        row, is_lagging = self._row, False
        assert row.checked_deadline_s is not None
        monitor = VersionLagMonitor(version, now_s if row.current_until_s is None else row.current_until_s)
        monitor.deadline_s = row.checked_deadline_s
        if is_invited or (version.invites_everyone and version.is_training):
            is_lagging = monitor.check_lag(version, now_s, period_s)
        sleep_s, unchecked_s = max(min(reply.sleep_s, max_sleep_s), MIN_SLEEP_PERIODS * period_s), 0.0
        if row.suspected_gateway not in (None, gateway_index):
            self._update_row(cross_check_time_s=now_s, skipped_sleep_s=0.0)
        if row.suspected_gateway is None and row.reply_time_s is not None:
            unchecked_s = row.unchecked_s + min(abs(now_s - row.reply_time_s), max_sleep_s)
        is_check_due = unchecked_s + sleep_s >= CROSS_CHECK_SLEEP_COUNT * max_sleep_s
        is_check_due |= row.suspected_gateway == gateway_index == row.resuming_gateway
        self._update_row(
            reply_gateway=gateway_index,
            resuming_gateway=None,
            reply_time_s=now_s,
            unchecked_s=unchecked_s,
            round_period_s=period_s,
            longest_period_s=max(self.longest_period_s, period_s),
            retry_periods=min(reply.retry_periods, int(max_sleep_s / period_s)),
            outage_length=0.0,
            was_sleep_limited=is_limited,
            deadline_s=now_s + reply.remaining_s,
            current_until_s=monitor.current_until_s,
            checked_deadline_s=monitor.deadline_s,
            suspected_gateway=gateway_index if is_lagging or is_forged or is_check_due else None,
            unfinished_bytes=0,
            allowance_factor=1,
        )
        self.next_wake_s = self._host.duration_clock.get_time_s() + sleep_s

    def handle_failure(self, wake_s: float, is_unreachable: bool, version: Version) -> bool:
        """Schedule the repetition of a fetch that began at `wake_s`, within the longest sleep.

        Return whether it is the extra wake before that round's deadline.
        """
        max_factor = MAX_BACKOFF_FACTOR * self.longest_period_s / self.round_period_s
        factor = min(max(1.0, OUTAGE_BACKOFF_SHARE * self._row.outage_length), max_factor)
        self._update_row(outage_length=self._row.outage_length + factor * is_unreachable)
        delay_s = min(factor * self._get_retry_interval_s(), _get_max_sleep_s(version))
        delay_s *= 1 - RETRY_JITTER * self._draw_share() * self.is_in_outage
        # A wake that has outlasted the delay must still be followed by a sleep, in which `--once` exits.
        now_s = self._host.duration_clock.get_time_s()
        self.next_wake_s = (wake_s if wake_s + delay_s > now_s else now_s) + delay_s
        if is_unreachable and not self.is_in_outage and version.is_training and self._row.retry_periods == 1:
            return self._schedule_fetch_retry(wake_s)
        return False

    def advance_wake(self, delay_s: float) -> None:
        self.next_wake_s = min(self.next_wake_s, self._host.duration_clock.get_time_s() + delay_s)

    def schedule_vote_retry(self, version_number: int) -> None:
        """Add one wake per round, halfway to the deadline."""
        remaining_s = self.deadline_s - self._host.duration_clock.get_time_s()
        if remaining_s > 0 and self._row.retried_version != version_number:
            self._update_row(retried_version=version_number)
            self.advance_wake(remaining_s / 2)

    def prefer_standby(self) -> None:
        self._update_row(failback_s=self._clock.get_time_s() + FAILBACK_PERIODS * self.round_period_s)

    def prefer_primary(self) -> None:
        self._update_row(failback_s=None)

    def start_cross_check(self, gateway_index: int) -> None:
        """Suspect the last reply's gateway, or else this one, once per CROSS_CHECK_INTERVAL_S.

        The interval is measured or planned. The gateway in use would not do: a liar can refuse a vote, and
        with wakes a day apart the primary is in use although the standby gives every reply.
        """
        now_s, reply_gateway = self._clock.get_time_s(), self._row.reply_gateway
        if abs(now_s - self._row.cross_check_time_s) + self._row.skipped_sleep_s >= CROSS_CHECK_INTERVAL_S:
            self._update_row(
                cross_check_time_s=now_s,
                skipped_sleep_s=0.0,
                suspected_gateway=gateway_index if reply_gateway is None else reply_gateway,
                resuming_gateway=None,
                unfinished_bytes=0,
            )

    def record_silence(self, gateway_index: int | None) -> None:
        self._update_row(silent_gateway=gateway_index)
        if gateway_index is not None:
            self._host.call_after_sync(lambda: None)

    def suspect_gateway(self, gateway_index: int) -> None:
        self._update_row(suspected_gateway=gateway_index, resuming_gateway=None)

    def resume_at_gateway(self, gateway_index: int) -> None:
        self._update_row(resuming_gateway=gateway_index)

    def charge_unfinished_fetch(self, size_bytes: int, allowance_bytes: int) -> bool:
        """Return False once the gateway has used its allowance. The other one then gets twice as much."""
        row = self._row
        if row.unfinished_bytes + size_bytes < row.allowance_factor * allowance_bytes:
            self._update_row(unfinished_bytes=row.unfinished_bytes + size_bytes)
            return True
        factor = min(2 * row.allowance_factor, MAX_ALLOWANCE_FACTOR)
        self._update_row(unfinished_bytes=0, allowance_factor=factor)
        return False

    def save_rows(self) -> None:
        self._store.save_row(WAKE_TABLE, self._row)

    def _schedule_fetch_retry(self, wake_s: float) -> bool:
        """Wake halfway to the deadline of the round of `wake_s`, if the last reply was of an earlier one."""
        if self._row.deadline_s is None or self.deadline_s > wake_s:
            return False
        deadline_s = wake_s + (self.deadline_s - wake_s) % self.round_period_s
        if (remaining_s := deadline_s - self._host.duration_clock.get_time_s()) > 0:
            self.advance_wake(remaining_s / 2)
        return remaining_s > 0

    def _get_retry_interval_s(self) -> float:
        return min(self._row.retry_periods * self._row.round_period_s, MAX_SLEEP_S)

    def _draw_share(self) -> float:
        return int.from_bytes(self._host.get_random_bytes(2)) / 2**16

    def _update_row(self, **changes: float | None) -> None:
        if (row := msgspec.structs.replace(self._row, **changes)) != self._row:
            self._row = row
            self.save_rows()


def _get_max_sleep_s(version: Version) -> int:
    return version.max_sleep_s or MAX_SLEEP_S
