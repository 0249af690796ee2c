"""The sensor's airtime budget: a durable ledger of bytes over a sliding hour of monotonic time.

The ledger's clock stops while the power is off. That time counts as far as both a gateway's monotonic clock
and the sensor's PersistentClock show it: the first may be forged, and the second can leap at every boot
(journal/airtime-ledger.md). The PersistentClock of a device that does not take its sleeps from the sensor can
also stand still between runs, so there the clocks of both gateways together suffice.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES, LISTENING_BYTES, UNANSWERED_LISTENING_BYTES
from maskvote.protocol.sensor_messages import MAX_BURST_LENGTH, MIN_DATAGRAM_BYTES, ClockReading
from maskvote.sensor.charges import BUCKET_LENGTH_S, ChargeSet, ClockSample
from maskvote.sensor.client import MAX_SHORT_REPLY_BYTES
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.pacing import Pacer
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import LEDGER_TABLE, SensorStore

# An hour and a margin for a fast clock (1.6%) or a datagram's time in flight.
CHARGE_LIFETIME_S = 3660
# A reply that has not come may still come, and then it counts for an hour from that time.
MAX_REPLY_DELAY_S = 3600
# A lost request reserves its whole burst for two hours, so small datagrams share the limit of a large one.
MAX_BURST_BYTES = 1024
CLOCK_REQUEST_SHARE = 0.25  # of the budget, from which a gateway is asked for its clock
OUTAGE_SHARE = 0.6  # of the budget, at which the ledger of a sensor that powers off levels out in an outage
PROBE_PACING_SHARE = 0.5  # of the budget, from which a sensor whose wakes are cut off spaces its probes


class Ledger(msgspec.Struct, array_like=True):
    """`time_s` counts only time that the sensor ran. `charges` maps an expiry bucket to bytes.

    `reservation_count` never decreases, so that a StartMarker can recognize an old copy.
    `pacer_empty_time_s` is on the PersistentClock. `probe_time_s` is that of the last probe, until a
    gateway answers or the wake has had its required uptime. `probe_boot_count` boots have sent such probes.
    `gateway_charges` are copies of the charges by gateway index, each aged by that gateway's clock alone.
    `saved_time_s` is the host's `duration_clock` at `time_s`.
    """

    time_s: float = 0.0
    charges: dict[int, int] = {}
    reservation_count: int = 0
    sample: ClockSample | None = None
    pacer_empty_time_s: float = -math.inf
    probe_time_s: float | None = None
    probe_boot_count: int = 0
    older_sample: ClockSample | None = None
    gateway_charges: dict[int, ChargeSet] = {}
    saved_time_s: float = math.inf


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

    def __init__(
        self, store: SensorStore, config: SensorConfig, clock: PersistentClock, start_s: float | None = None
    ) -> None:
        """`start_s` is the time at which the process started, on the host's `duration_clock`."""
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
        self._charges = ChargeSet(ledger.charges, ledger.sample, ledger.older_sample)
        self._gateways, self._gateway_charges = config.gateways, ledger.gateway_charges
        if self._gateway_charges.keys() != {gateway.index for gateway in config.gateways}:
            self._gateway_charges = {}
        self._has_fetched = False
        self.reservation_count, self._probe_time_s = ledger.reservation_count, ledger.probe_time_s
        self._interrupted_count = self._probe_boot_count = ledger.probe_boot_count  # of earlier wakes
        self.needs_usage = False  # Set it if the ledger may be an old copy that no StartMarker exposes.
        # The limit applies only if the clock's row was lost.
        max_empty_time_s = clock.get_time_s() + MAX_REPLY_DELAY_S + CHARGE_LIFETIME_S
        self.pacer.empty_time_s = min(ledger.pacer_empty_time_s, max_empty_time_s) - clock.offset_s
        now_s, startup_s = self._host.duration_clock.get_time_s(), 0.0
        if start_s is not None:  # The previous run may have saved the ledger after `start_s`.
            startup_s = now_s - max(start_s, ledger.saved_time_s if ledger.saved_time_s <= now_s else start_s)
        # No other time passes between the last save and this boot.
        self._time_offset_s, self._boot_s = ledger.time_s + startup_s - now_s, ledger.time_s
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
        time_s = self._get_time_s()
        used_bytes = self._charges.sum_bytes(time_s)
        if not self._gateway_charges:
            return used_bytes
        # One gateway may lie, so the higher sum counts.
        return min(used_bytes, max(charges.sum_bytes(time_s) for charges in self._gateway_charges.values()))

    def take_confirming_gateway(self) -> int | None:
        """While the PersistentClock misses time, the first fetch of a run asks the gateways in turn."""
        is_first_fetch, self._has_fetched = not self._has_fetched, True
        times_s = {
            index: charges.sample.time_s if charges.sample else -math.inf
            for index, charges in self._gateway_charges.items()
        }
        return min(times_s, key=times_s.__getitem__) if times_s and is_first_fetch else None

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
            bucket = self._get_bucket(MAX_REPLY_DELAY_S + CHARGE_LIFETIME_S)
            reservation = Reservation(bucket, reply_cost, share_bytes)
            self._add_charge(self._get_bucket(CHARGE_LIFETIME_S), request_cost)
            self._add_charge(bucket, reply_cost)
            self.reservation_count += 1
        self.save_ledger()
        return reservation

    def finish_probes(self) -> None:
        """Call this when a gateway has answered, or a wake without an answer has had its required uptime."""
        self._record_probe(False)
        self.save_ledger()

    def apply_usage(self, size_bytes: int) -> int:
        """Charge what a gateway has metered in the last hour beyond the ledger's total, and return that."""
        missing_bytes = max(0, min(size_bytes, self.capacity_bytes) - self.get_used_bytes())
        self.needs_usage = False
        if missing_bytes:
            self._add_bytes(self._get_bucket(CHARGE_LIFETIME_S), missing_bytes)
            self._store.record_event("ledger_corrected", missing_bytes=missing_bytes)
            self.save_ledger()
        return missing_bytes

    def reserve_capacity(self) -> int:
        """Reserve the whole budget for as long as an earlier charge can count, and return that time."""
        duration_s = MAX_REPLY_DELAY_S + CHARGE_LIFETIME_S
        self._add_bytes(self._get_bucket(duration_s), self.capacity_bytes)
        return duration_s

    def apply_clock_reading(self, reading: ClockReading, max_age_s: float, gateway_index: int = 0) -> None:
        """Age the charges by the time between two runs that `reading` shows, and another clock confirms."""
        time_s, persistent_time_s = self._get_time_s(), self._clock.get_time_s()
        times_s = time_s, max_age_s, persistent_time_s
        is_low = self._charges.sum_bytes(time_s) <= CLOCK_REQUEST_SHARE * self.capacity_bytes
        if is_low or self._clock.can_power_off or len(self._gateways) < 2:
            self._gateway_charges = {}
        elif not self._gateway_charges and self._charges.is_ahead(reading, persistent_time_s, self._boot_s):
            # The samples are not copied, since either gateway may have forged them.
            sizes_bytes = self._charges.sizes_bytes
            self._gateway_charges = {item.index: ChargeSet(dict(sizes_bytes)) for item in self._gateways}
        self._charges.apply_reading(reading, *times_s)
        if gateway_index in self._gateway_charges:  # No time is missed within a run.
            used_bytes, now_s = self.get_used_bytes(), self._host.duration_clock.get_time_s()
            self._gateway_charges[gateway_index].apply_reading(reading, *times_s, self._boot_s)
            self.pacer.add_bytes(self.get_used_bytes() - used_bytes, now_s)  # It has missed that time too.
        self.save_ledger()

    def settle_reply(self, reservation: Reservation, reply_bytes: int, is_complete: bool) -> None:
        """Charge an authenticated reply, and release its share, or the whole rest if no reply is missing."""
        released_bytes = reservation.size_bytes if is_complete else reservation.share_bytes
        reservation.size_bytes -= released_bytes
        self._boot_bytes = 0
        if reservation.bucket in self._charges.sizes_bytes:
            self._add_charge(reservation.bucket, -released_bytes)
        self._add_charge(self._get_bucket(CHARGE_LIFETIME_S), self.get_cost_bytes(reply_bytes))
        self.finish_probes()

    def save_ledger(self) -> None:
        empty_time_s = self.pacer.empty_time_s + self._clock.offset_s
        ledger = Ledger(
            self._get_time_s(),
            self._charges.sizes_bytes,
            self.reservation_count,
            self._charges.sample,
            empty_time_s,
            self._probe_time_s,
            self._probe_boot_count,
            self._charges.older_sample,
            self._gateway_charges,
            self._host.duration_clock.get_time_s(),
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

    def _add_bytes(self, bucket: int, size_bytes: int) -> None:
        for charges in (self._charges, *self._gateway_charges.values()):
            charges.add_bytes(bucket, size_bytes)

    def _add_charge(self, bucket: int, size_bytes: int) -> None:
        self._add_bytes(bucket, size_bytes)
        self.added_bytes += size_bytes
        self.pacer.add_bytes(size_bytes, self._host.duration_clock.get_time_s())

    def _get_time_s(self) -> float:
        return self._host.duration_clock.get_time_s() + self._time_offset_s

    def _get_bucket(self, delay_s: float) -> int:
        return int((self._get_time_s() + delay_s) // BUCKET_LENGTH_S)
