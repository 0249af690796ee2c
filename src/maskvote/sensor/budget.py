"""The sensor's airtime budget: a durable ledger of bytes over a sliding hour of monotonic time.

The ledger's clock stops while the power is off. That time counts as far as both a gateway's monotonic clock
and the sensor's PersistentClock show it: the first may be forged, and the second can leap at every boot
(journal/airtime-ledger.md).
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES, LISTENING_BYTES, UNANSWERED_LISTENING_BYTES
from maskvote.protocol.sensor_messages import MAX_BURST_LENGTH, MIN_DATAGRAM_BYTES, ClockReading
from maskvote.sensor.client import MAX_SHORT_REPLY_BYTES
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.pacing import Pacer
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import LEDGER_TABLE, SensorStore

# An hour and a margin for a fast clock (1.6%) or a datagram's time in flight.
CHARGE_LIFETIME_S = 3660
# A reply that has not come may still come, and then it counts for an hour from that time.
MAX_REPLY_DELAY_S = 3600
BUCKET_LENGTH_S = 60
# A lost request reserves its whole burst for two hours, so small datagrams share the limit of a large one.
MAX_BURST_BYTES = 1024
CLOCK_REQUEST_SHARE = 0.25  # of the budget, from which a gateway is asked for its clock
OUTAGE_SHARE = 0.6  # of the budget, at which the ledger of a sensor that powers off levels out in an outage
PROBE_PACING_SHARE = 0.5  # of the budget, from which a sensor whose wakes are cut off spaces its probes


class ClockSample(msgspec.Struct, frozen=True, array_like=True):
    """A gateway took `reading` after the ledger's `time_s`, and all of `charges` were made before it came.

    It came at `persistent_time_s` on the PersistentClock, which maskvote 0.2.0 did not have.
    """

    reading: ClockReading
    time_s: float
    charges: dict[int, int]
    persistent_time_s: float = -math.inf


class Ledger(msgspec.Struct, array_like=True):
    """`time_s` counts only time that the sensor ran. `charges` maps an expiry bucket to bytes.

    `reservation_count` never decreases, so that a StartMarker can recognize an old copy.
    `pacer_empty_time_s` is on the PersistentClock. `probe_time_s` is that of the last probe, until a
    gateway answers or the wake has had its required uptime. `probe_boot_count` boots have sent such probes.
    """

    time_s: float = 0.0
    charges: dict[int, int] = {}
    reservation_count: int = 0
    sample: ClockSample | None = None
    pacer_empty_time_s: float = -math.inf
    probe_time_s: float | None = None
    probe_boot_count: int = 0


@dataclass(slots=True)
class Reservation:
    """`size_bytes` are still reserved, of which each reply accounts for `share_bytes`."""

    bucket: int
    size_bytes: int
    share_bytes: int


def get_burst_length(max_datagram_bytes: int, max_burst_bytes: int = MAX_BURST_BYTES) -> int:
    return max(1, min(MAX_BURST_LENGTH, max_burst_bytes // max_datagram_bytes))


class AirtimeBudget:
    """A sensor cannot see what the link duplicates, so it charges each datagram 1 + max_duplicates times."""

    def __init__(self, store: SensorStore, config: SensorConfig, clock: PersistentClock) -> None:
        self._store, self._host, self._clock = store, store.host, clock
        self._copy_count = 1 + config.max_duplicates
        self.capacity_bytes = int(config.seconds_per_hour * config.bits_per_second / 8)
        # A small budget gets small blocks, so that a few lost replies do not reserve all of it.
        affordable_bytes = self.capacity_bytes // (8 * self._copy_count)
        self.max_datagram_bytes = max(MIN_DATAGRAM_BYTES, min(config.max_datagram_bytes, affordable_bytes))
        burst_length = get_burst_length(self.max_datagram_bytes, min(MAX_BURST_BYTES, affordable_bytes))
        self.burst_length = min(burst_length, config.max_burst_length)
        # The end of the budget only ever pays for reservations.
        paced_bytes = self.capacity_bytes - self.get_cost_bytes(self.burst_length * self.max_datagram_bytes)
        self.pacer = Pacer(paced_bytes, CHARGE_LIFETIME_S, config.sensor_index)
        damaged_row_count = self._host.counters["damaged_rows"]
        stored = store.load_row(LEDGER_TABLE, Ledger)
        ledger, self.was_stored = stored or Ledger(), stored is not None
        self._charges, self.reservation_count = Counter(ledger.charges), ledger.reservation_count
        self._sample, self._probe_time_s = ledger.sample, ledger.probe_time_s
        self._interrupted_count = self._probe_boot_count = ledger.probe_boot_count  # of earlier wakes
        self.needs_usage = False  # Set it if the ledger may be an old copy that no StartMarker exposes.
        # The limit applies only if the clock's row was lost.
        max_empty_time_s = clock.get_time_s() + MAX_REPLY_DELAY_S + CHARGE_LIFETIME_S
        self.pacer.empty_time_s = min(ledger.pacer_empty_time_s, max_empty_time_s) - clock.offset_s
        # No time passes between the last save and this boot.
        self._time_offset_s = ledger.time_s - self._host.duration_clock.get_time_s()
        if self._host.counters["damaged_rows"] > damaged_row_count:
            self.reserve_capacity()
            self.save_ledger()
        self._boot_bytes = self.get_used_bytes()  # 0 once a gateway has answered
        self.added_bytes = 0  # since the boot

    @property
    def needs_clock(self) -> bool:
        return self.get_used_bytes() > CLOCK_REQUEST_SHARE * self.capacity_bytes

    def set_schedule_length(self, length_s: float) -> None:
        """A training schedule of less than an hour may use the whole hour's budget."""
        self.pacer.window_s = min(CHARGE_LIFETIME_S, length_s)

    def take_required_uptime_s(self) -> float:
        """Return how long a wake that reached no gateway must last; 0 after the first call.

        Only running time drains the ledger then, so powering off at once would fill it with retries.
        """
        boot_bytes, self._boot_bytes = self._boot_bytes, 0
        if boot_bytes <= CLOCK_REQUEST_SHARE * self.capacity_bytes:
            return 0.0
        added_share = self.added_bytes / max(1, self.capacity_bytes)
        return added_share / OUTAGE_SHARE * (MAX_REPLY_DELAY_S + CHARGE_LIFETIME_S)

    def get_cost_bytes(self, size_bytes: int) -> int:
        return self._copy_count * (size_bytes + DATAGRAM_OVERHEAD_BYTES)

    def get_available_bytes(self) -> int:
        return self.capacity_bytes - self.get_used_bytes()

    def get_used_bytes(self) -> int:
        current_bucket = self._get_bucket(0)
        for bucket in [bucket for bucket in self._charges if bucket < current_bucket]:
            del self._charges[bucket]
        return self._charges.total()

    def reserve_exchange(
        self,
        request_sizes_bytes: Sequence[int],
        reply_limit_bytes: int,
        reply_count: int,
        spare_bytes: int,
        is_probe: bool = False,
    ) -> Reservation | None:
        """Charge a burst and reserve its replies, if `spare_bytes` then remain. Sync before sending.

        `is_probe` means that the gateway has not answered yet.
        """
        request_cost = LISTENING_BYTES + sum(map(self.get_cost_bytes, request_sizes_bytes))
        share_bytes = self.get_cost_bytes(reply_limit_bytes)
        # A gateway answers a protected request once, but sends an unprotected error for each copy.
        reply_cost = max(
            reply_count * share_bytes,
            self._copy_count * self.get_cost_bytes(MAX_SHORT_REPLY_BYTES),
        )
        reply_cost += UNANSWERED_LISTENING_BYTES - LISTENING_BYTES
        reservation = None
        is_affordable = request_cost + reply_cost + spare_bytes <= self.get_available_bytes()
        if is_affordable and (not is_probe or self._is_probe_due(request_cost + reply_cost, spare_bytes)):
            self._record_probe(is_probe)
            reservation = Reservation(
                self._get_bucket(MAX_REPLY_DELAY_S + CHARGE_LIFETIME_S), reply_cost, share_bytes
            )
            self._add_charge(self._get_bucket(CHARGE_LIFETIME_S), request_cost)
            self._add_charge(reservation.bucket, reply_cost)
            self.reservation_count += 1
        self.save_ledger()
        return reservation

    def finish_probes(self) -> None:
        """Call this when a gateway has answered, or a wake without an answer has had its required uptime."""
        self._record_probe(False)
        self.save_ledger()

    def apply_usage(self, size_bytes: int) -> None:
        """Charge what a gateway has metered in the last hour beyond the ledger's total."""
        missing_bytes = min(size_bytes, self.capacity_bytes) - self.get_used_bytes()
        self.needs_usage = False
        if missing_bytes > 0:
            self._charges[self._get_bucket(CHARGE_LIFETIME_S)] += missing_bytes
            self._store.record_event("ledger_corrected", missing_bytes=missing_bytes)
            self.save_ledger()

    def reserve_capacity(self) -> int:
        """Reserve the whole budget for as long as an earlier charge can count, and return that time."""
        duration_s = MAX_REPLY_DELAY_S + CHARGE_LIFETIME_S
        self._charges[self._get_bucket(duration_s)] += self.capacity_bytes
        return duration_s

    def apply_clock_reading(self, reading: ClockReading, max_age_s: float) -> None:
        """Age the charges before the previous reading by the time that the ledger has missed since then."""
        sample, now_s = self._sample, self._clock.get_time_s()
        is_comparable = sample is not None and sample.reading.clock_id == reading.clock_id
        if sample is not None and is_comparable and sample.persistent_time_s <= now_s:
            elapsed_s = reading.time_s - sample.reading.time_s - 1  # Both are rounded down to seconds.
            missed_s = min(elapsed_s, now_s - sample.persistent_time_s) - (self._get_time_s() - sample.time_s)
            bucket_count = int(missed_s // BUCKET_LENGTH_S)
            aged = Counter(sample.charges) & self._charges
            if bucket_count < 1 and aged:
                return
            self._charges -= aged
            self._charges.update({bucket - bucket_count: size_bytes for bucket, size_bytes in aged.items()})
        self._sample = ClockSample(reading, self._get_time_s() - max_age_s, dict(+self._charges), now_s)
        self.save_ledger()

    def settle_reply(self, reservation: Reservation, reply_bytes: int, is_complete: bool) -> None:
        """Charge an authenticated reply, and release its share, or the whole rest if no reply is missing."""
        released_bytes = reservation.size_bytes if is_complete else reservation.share_bytes
        reservation.size_bytes -= released_bytes
        self._boot_bytes = 0
        if reservation.bucket in self._charges:
            self._add_charge(reservation.bucket, -released_bytes)
        self._add_charge(self._get_bucket(CHARGE_LIFETIME_S), self.get_cost_bytes(reply_bytes))
        self.finish_probes()

    def save_ledger(self) -> None:
        charges = {bucket: size_bytes for bucket, size_bytes in self._charges.items() if size_bytes}
        empty_time_s = self.pacer.empty_time_s + self._clock.offset_s
        ledger = Ledger(
            self._get_time_s(),
            charges,
            self.reservation_count,
            self._sample,
            empty_time_s,
            self._probe_time_s,
            self._probe_boot_count,
        )
        self._store.save_row(LEDGER_TABLE, ledger)

    def _record_probe(self, is_unanswered: bool) -> None:
        if is_unanswered:
            self._probe_time_s, self._probe_boot_count = self._get_time_s(), self._interrupted_count + 1
        else:
            self._probe_time_s, self._probe_boot_count, self._interrupted_count = None, 0, 0

    def _is_probe_due(self, cost_bytes: int, spare_bytes: int) -> bool:
        """After two unanswered wakes that a power cut has ended, each probe is paid for before the next one.

        The required running time grows without bound as the ledger fills, so it is never full.
        """
        if self._interrupted_count < 2 or self._probe_time_s is None:
            return True
        usable_bytes, used_bytes = self.capacity_bytes - spare_bytes, self.get_used_bytes()
        lifetime_s = (MAX_REPLY_DELAY_S + CHARGE_LIFETIME_S) * cost_bytes / usable_bytes
        factor = (used_bytes - PROBE_PACING_SHARE * usable_bytes) / (2 * (usable_bytes - used_bytes))
        return self._get_time_s() - self._probe_time_s >= factor * lifetime_s

    def _add_charge(self, bucket: int, size_bytes: int) -> None:
        self._charges[bucket] += size_bytes
        self.added_bytes += size_bytes
        self.pacer.add_bytes(size_bytes, self._host.duration_clock.get_time_s())

    def _get_time_s(self) -> float:
        return self._host.duration_clock.get_time_s() + self._time_offset_s

    def _get_bucket(self, delay_s: float) -> int:
        return int((self._get_time_s() + delay_s) // BUCKET_LENGTH_S)
