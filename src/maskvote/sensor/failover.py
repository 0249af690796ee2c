"""Which gateway a sensor asks first: the primary, unless it has failed or the other is due for a cross-check.

A sensor cannot tell that a gateway withholds an update, so it fetches from each of them at intervals.
"""

import math

import msgspec

from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import CONTACT_TABLE, SensorStore
from maskvote.sensor.wake_timing import WakeTiming

# The interval is this many longest sleeps, and at most a day. Wakes recur at whole periods, so a whole
# number would leave the choice of the wake to their jitter.
CROSS_CHECK_SLEEP_COUNT, MAX_CROSS_CHECK_INTERVAL_S = 2.9, 86400
FAILBACK_PERIODS = 3.5  # until a failed primary is tried first again


class _Contact(msgspec.Struct, array_like=True, gc=False):
    """The last complete reply to a fetch, and the last failure unless the gateway has answered since.

    Both are on the PersistentClock.
    """

    checked_s: float
    failed_s: float = -math.inf
    round_trip_s: float = 0.0
    is_due: bool = False


class Failover:
    __slots__ = ("_clock", "_contacts", "_store", "_timing")

    def __init__(
        self, store: SensorStore, gateway_indexes: list[int], clock: PersistentClock, timing: WakeTiming
    ) -> None:
        self._store, self._clock, self._timing = store, clock, timing
        stored = store.load_row(CONTACT_TABLE, dict[int, _Contact]) or {}
        self._contacts = {index: stored.get(index, _Contact(clock.get_time_s())) for index in gateway_indexes}
        for contact in stored.values():  # Planned sleeps count toward the daily check, if the clock is slow.
            contact.checked_s -= clock.skipped_sleep_s * self._get_interval_s() / MAX_CROSS_CHECK_INTERVAL_S

    def list_gateways(self, first: int | None = None) -> list[int]:
        """Return the gateways' indexes in the order to try."""
        contacts, order = self._contacts, list(self._contacts)
        failback_s = contacts[order[0]].failed_s + FAILBACK_PERIODS * self._timing.round_period_s
        if self._clock.get_time_s() < failback_s or self.has_failed(order[-1]):
            order.sort(key=lambda index: contacts[index].failed_s)
        return sorted(order, key=lambda index: index != first)

    def list_due_gateways(self) -> list[int]:
        """Return those whose cross-check is due, the most overdue first."""
        order, now_s = (
            sorted(self._contacts, key=self.get_check_time_s),
            self._store.host.duration_clock.get_time_s(),
        )
        return [
            index for index in order if self._contacts[index].is_due or self.get_check_time_s(index) <= now_s
        ]

    def has_missed_wakes(self) -> bool:
        """Whether the interval has passed without contact. The check then waits, except the daily one."""
        ages_s = [
            self._clock.get_time_s() - max(item.checked_s, item.failed_s) for item in self._contacts.values()
        ]
        return self._get_interval_s() <= min(ages_s) and max(ages_s) < MAX_CROSS_CHECK_INTERVAL_S

    def get_check_time_s(self, gateway_index: int) -> float:
        """Return when that gateway's cross-check is due, on the host's `duration_clock`."""
        if len(self._contacts) == 1:
            return math.inf
        contact = self._contacts[gateway_index]
        return max(contact.checked_s, contact.failed_s) + self._get_interval_s() - self._clock.offset_s

    def get_round_trip_s(self, gateway_index: int) -> float:
        return self._contacts[gateway_index].round_trip_s

    def has_failed(self, gateway_index: int) -> bool:
        return self._contacts[gateway_index].failed_s > -math.inf

    def record_answer(self, gateway_index: int, round_trip_s: float) -> None:
        contact = self._contacts[gateway_index]
        contact.failed_s, contact.round_trip_s = -math.inf, round_trip_s
        self.save_rows()

    def record_failure(self, gateway_index: int) -> None:
        contact = self._contacts[gateway_index]
        contact.failed_s, contact.is_due = self._clock.get_time_s(), False
        self.save_rows()

    def record_check(self, gateway_index: int, is_suspect: bool) -> None:
        """Call this after a complete reply. With `is_suspect`, the other gateway's check is due at once."""
        for index, contact in self._contacts.items():
            contact.is_due = index != gateway_index and (contact.is_due or is_suspect)
        self._contacts[gateway_index].checked_s = self._clock.get_time_s()
        self.save_rows()

    def save_rows(self) -> None:
        self._store.save_row(CONTACT_TABLE, self._contacts)

    def _get_interval_s(self) -> float:
        return min(CROSS_CHECK_SLEEP_COUNT * self._timing.max_sleep_s, MAX_CROSS_CHECK_INTERVAL_S)
