"""When a sensor wakes next, and when it must ask its other gateway."""

import msgspec

from maskvote.protocol.cohorts import INVITED_SLEEP_PERIODS
from maskvote.protocol.sensor_messages import MAX_SLEEP_S, FetchReply, Participation, Section
from maskvote.protocol.versions import Version
from maskvote.sensor.gateway_checks import CROSS_CHECK_INTERVAL_S, VersionLagMonitor
from maskvote.sensor.state import WAKE_TABLE, SensorStore

# The retry interval is at least this share of the outage so far. The fleet's retries then grow only with the
# logarithm of an outage's length, and it is back within that share of it.
OUTAGE_BACKOFF_SHARE = 1 / 16
MAX_BACKOFF_FACTOR = 48
RETRY_JITTER = 0.25
MIN_SLEEP_PERIODS = 1 / 128


class _WakeRow(msgspec.Struct, frozen=True, array_like=True):
    """What the last reply said, and the outage since then in units of its retry interval.

    Times are on the wall clock, which also runs while the power is off. `suspected_gateway` seems to withhold
    versions.
    """

    round_period_s: float
    cross_check_time_s: float
    retry_periods: int = 1
    outage_length: float = 0.0
    was_sleep_limited: bool = False
    current_until_s: float | None = None
    suspected_gateway: int | None = None


class WakeTiming:
    """`next_wake_s` and `deadline_s` are on the host's `duration_clock`."""

    __slots__ = ("_host", "_lag_monitor", "_row", "_store", "deadline_s", "next_wake_s")

    def __init__(self, store: SensorStore, enrolled_period_s: float, version: Version) -> None:
        self._store, self._host = store, store.host
        row = store.load_row(WAKE_TABLE, _WakeRow)
        self._row = row or _WakeRow(enrolled_period_s, self._host.schedule_clock.get_time_s())
        if row is None:
            self.save_rows()
        self.next_wake_s = self.deadline_s = self._host.duration_clock.get_time_s()
        stored_s, wall_time_s = self._row.current_until_s, self._host.schedule_clock.get_time_s()
        self._lag_monitor = VersionLagMonitor(version, wall_time_s if stored_s is None else stored_s)

    @property
    def round_period_s(self) -> float:
        return self._row.round_period_s

    @property
    def is_in_outage(self) -> bool:
        """Whether at least two consecutive wakes have reached no gateway."""
        return self._row.outage_length >= 2

    def draw_report_delay_s(self) -> float:
        """Return a random delay for an unscheduled wake, since many sensors record at the same hour."""
        return self._get_retry_interval_s() * self._draw_share()

    @property
    def needs_version(self) -> bool:
        """Whether the limit on the sleep may have changed without an invitation."""
        return self._row.was_sleep_limited

    def handle_reply(self, reply: FetchReply, version: Version, gateway_index: int) -> None:
        now_s, max_sleep_s = self._host.duration_clock.get_time_s(), version.max_sleep_s or MAX_SLEEP_S
        period_s, is_limited = (
            min(reply.round_period_s, max_sleep_s / INVITED_SLEEP_PERIODS),
            reply.sleep_s > max_sleep_s,
        )
        # An honest gateway sends its version, and so the limit that it follows, on request or invitation.
        is_invited = reply.participation is not Participation.NOT_INVITED
        is_forged = is_limited and (self.needs_version or is_invited or Section.VERSION in reply.sections)
        if is_forged:
            self._host.counters["rejected_sleep_time"] += 1
        self._update_row(
            round_period_s=period_s,
            retry_periods=min(reply.retry_periods, int(max_sleep_s / period_s)),
            outage_length=0.0,
            was_sleep_limited=is_limited,
        )
        self.next_wake_s = now_s + max(min(reply.sleep_s, max_sleep_s), MIN_SLEEP_PERIODS * period_s)
        self.deadline_s = now_s + reply.remaining_s
        is_invited |= version.invites_everyone and version.is_training
        monitor, wall_time_s = self._lag_monitor, self._host.schedule_clock.get_time_s()
        is_suspected = (is_invited and monitor.check_lag(version, wall_time_s, period_s)) or is_forged
        self._update_row(
            current_until_s=monitor.current_until_s, suspected_gateway=gateway_index if is_suspected else None
        )

    def take_suspected_gateway(self) -> int | None:
        """Return, once, the gateway that the next fetch should try last."""
        gateway_index = self._row.suspected_gateway
        self._update_row(suspected_gateway=None)
        return gateway_index

    def handle_failure(self, wake_s: float, is_unreachable: bool) -> None:
        """Schedule the repetition of a fetch that began at `wake_s`."""
        factor = min(max(1.0, OUTAGE_BACKOFF_SHARE * self._row.outage_length), MAX_BACKOFF_FACTOR)
        self._update_row(outage_length=self._row.outage_length + factor * is_unreachable)
        delay_s = min(factor * self._get_retry_interval_s(), MAX_SLEEP_S)
        self.next_wake_s = wake_s + delay_s * (1 - RETRY_JITTER * self._draw_share() * self.is_in_outage)

    def advance_wake(self, delay_s: float) -> None:
        self.next_wake_s = min(self.next_wake_s, self._host.duration_clock.get_time_s() + delay_s)

    def start_cross_check(self) -> bool:
        """Return True once per CROSS_CHECK_INTERVAL_S. A step of the wall clock adds at most one check."""
        now_s = self._host.schedule_clock.get_time_s()
        is_due = abs(now_s - self._row.cross_check_time_s) >= CROSS_CHECK_INTERVAL_S
        if is_due:
            self._update_row(cross_check_time_s=now_s)
        return is_due

    def save_rows(self) -> None:
        self._store.save_row(WAKE_TABLE, self._row)

    def _get_retry_interval_s(self) -> float:
        return min(self._row.retry_periods * self._row.round_period_s, MAX_SLEEP_S)

    def _draw_share(self) -> float:
        return int.from_bytes(self._host.get_random_bytes(2)) / 2**16

    def _update_row(self, **changes: float | None) -> None:
        if (row := msgspec.structs.replace(self._row, **changes)) != self._row:
            self._row = row
            self.save_rows()
