"""The stored record of a sensor's recent airtime, in a fixed number of slots (journal/airtime-ledger.md).

Its clock counts only time that a monotonic clock has measured, so it never runs ahead of real time. Time
without power expires a charge only if a cloud node's clock shows it, or both a gateway's and the sensor's
own: a gateway may lie, and a wall clock may step.
"""

import math
from typing import NamedTuple

import msgspec

from maskvote.protocol.sensor_messages import ClockReading

# An hour and a margin for a fast clock (1.6%) or a datagram's time in flight.
CHARGE_LIFETIME_S = 3660
# A missing reply may still come within an hour, and then it counts from that time.
RESERVATION_LIFETIME_S = 3600 + CHARGE_LIFETIME_S
SLOT_LENGTH_S = 240  # At most 33 slots per gateway are in use.
MIN_MISSED_S = 60  # A stopped clock gains less than this between two runs.
UNKNOWN_GATEWAY = -1
CLOUD_CLOCK = -1  # in place of a gateway index


class Boot(NamedTuple):
    """Runs with one nonempty `kernel_id` share their `duration_clock`. This run began at `start_s`."""

    kernel_id: bytes = b""
    start_s: float = math.inf


class _GatewayClock(msgspec.Struct, array_like=True):
    clock_id: bytes
    offset_s: float  # at the checkpoint, or at a later reading if `is_late`
    is_late: bool


class _Checkpoint(msgspec.Struct, array_like=True):
    """The ledger's charges at one time. Each offset is a clock's reading less the ledger's time."""

    charges: dict[int, dict[int, int]] = {}
    own_offset_s: float = 0.0
    gateway_clocks: dict[int, _GatewayClock] = {}


class Ledger(msgspec.Struct, array_like=True):
    """`charges` maps a gateway index and an expiry slot to bytes. `uptime_s` is the host's clock at `time_s`.

    `reservation_count` never decreases, so that a StartMarker can recognize an old copy.
    `pacer_empty_time_s` is on the PersistentClock. Unanswered requests are paid for at `probe_time_s`.
    """

    time_s: float = 0.0
    charges: dict[int, dict[int, int]] = {}
    reservation_count: int = 0
    pacer_empty_time_s: float = -math.inf
    probe_time_s: float = 0.0
    kernel_id: bytes = b""
    uptime_s: float = 0.0
    checkpoint: _Checkpoint = msgspec.field(default_factory=_Checkpoint)

    def get_slot(self, lifetime_s: float) -> int:
        return int((self.time_s + lifetime_s) // SLOT_LENGTH_S)

    def add_bytes(self, gateway_index: int, slot: int, size_bytes: int) -> None:
        """A negative `size_bytes` releases a reservation, unless that has expired."""
        sizes = self.charges.setdefault(gateway_index, {})
        if (total_bytes := sizes.pop(slot, 0) + size_bytes) > 0:
            sizes[slot] = total_bytes

    def advance_time(self, elapsed_s: float) -> None:
        previous_slot = self.get_slot(0)
        self.time_s += elapsed_s
        if (current_slot := self.get_slot(0)) != previous_slot:
            for index, sizes in self.charges.items():
                self.charges[index] = {slot: size for slot, size in sizes.items() if slot >= current_slot}

    def close_reservations(self, gateway_index: int) -> None:
        """A gateway that has answered the latest request answers no earlier one, so those count from now."""
        sizes, last_slot = self.charges[gateway_index], self.get_slot(CHARGE_LIFETIME_S)
        for slot in [slot for slot in sizes if slot > last_slot]:
            self.add_bytes(gateway_index, last_slot, sizes.pop(slot))
            self.checkpoint.charges.get(gateway_index, {}).pop(slot, None)

    def apply_reading(
        self, gateway_index: int, reading: ClockReading, age_s: float, own_time_s: float
    ) -> bool:
        """Count the time that the ledger has missed since its checkpoint. `reading` is at most `age_s` old.

        Return whether the sensor's own clock shows no missed time, as if it had stopped.
        """
        checkpoint, own_gain_s = self.checkpoint, own_time_s - self.time_s - self.checkpoint.own_offset_s
        may_have_stopped = own_gain_s < MIN_MISSED_S
        clocks = checkpoint.gateway_clocks
        clock, is_late = clocks.get(gateway_index), bool(clocks)
        gain_s = reading.time_s - self.time_s - clock.offset_s if clock else 0.0
        if clock is not None and clock.clock_id == reading.clock_id and gain_s > -MIN_MISSED_S:
            missed_s = gain_s if gateway_index == CLOUD_CLOCK else min(own_gain_s, gain_s)
            if missed_s < MIN_MISSED_S:
                return may_have_stopped
            self._skip_time(missed_s, checkpoint.charges)
            # The other clocks' new offsets are known if two clocks have covered the whole interval.
            if clock.is_late or own_gain_s < missed_s:
                clocks.clear()
            for other in clocks.values():
                other.offset_s, other.is_late = other.offset_s + max(own_gain_s, gain_s) - missed_s, False
            is_late = False
        if not is_late:
            checkpoint.charges = {index: dict(sizes) for index, sizes in self.charges.items()}
            checkpoint.own_offset_s = own_time_s - self.time_s
        offset_s = reading.time_s + 1 + age_s - self.time_s  # The reading is rounded down.
        clocks[gateway_index] = _GatewayClock(reading.clock_id, offset_s, is_late)
        return may_have_stopped

    def _skip_time(self, missed_s: float, earlier_charges: dict[int, dict[int, int]]) -> None:
        """Any other charge may have been made after the missed time, so its expiry moves along."""
        charges, self.charges = self.charges, {}
        for index, sizes in charges.items():
            for slot, size_bytes in sizes.items():
                earlier_bytes = min(size_bytes, earlier_charges.get(index, {}).get(slot, 0))
                self.add_bytes(index, slot, earlier_bytes)
                self.add_bytes(index, slot + math.ceil(missed_s / SLOT_LENGTH_S), size_bytes - earlier_bytes)
        self.advance_time(missed_s)


def create_full_ledger(reservation_count: int = 0) -> Ledger:
    """Return the replacement of a lost ledger. It is full for as long as a lost charge can count."""
    time_s, slot = -RESERVATION_LIFETIME_S % SLOT_LENGTH_S, RESERVATION_LIFETIME_S // SLOT_LENGTH_S
    return Ledger(time_s, {UNKNOWN_GATEWAY: {slot: 2**60}}, reservation_count)
