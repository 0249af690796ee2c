"""Decides whether the hourly airtime budget pays for an exchange, and charges it to the ledger.

Each rule names the faults that it covers:

- A datagram costs its payload + 48 bytes and a request 38 more, all times 1 + `max_duplicates`; an unanswered
  one adds 50. A request also costs `reply_delay_s` (for unseen duplicates; listening).
- A charge lasts 61 to 65 minutes. A missing reply's reservation lasts an hour longer, or from that gateway's
  next reply (for a fast clock; late replies).
- Time between two runs counts in full while the kernel has not rebooted (for restarts).
- Time without power counts as far as both a gateway's monotonic clock and the sensor's own clock show it (for
  powering off; clock steps; forged clocks).
- Without `--once`, a cloud node's authenticated clock also suffices, once per start (for restarts without a
  real-time clock).
- After a boot with a fifth of the budget used, unanswered requests cost minutes of running time before the
  next start's wake; `--once` waits for it (for outages without power).
- At each start, the gateway says what it has metered in the last hour, and the ledger adopts a higher figure
  (for a marker restored with the state).
- A ledger that is lost, damaged or behind the start marker silences the sensor for two hours (for restored
  disks).
"""

import math
from dataclasses import dataclass

from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES, LISTENING_BYTES, UNANSWERED_LISTENING_BYTES
from maskvote.protocol.sensor_messages import MAX_BURST_LENGTH, MIN_DATAGRAM_BYTES, ClockReading
from maskvote.sensor.client import MAX_SHORT_REPLY_BYTES, GatewayClient
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.ledger import CHARGE_LIFETIME_S, RESERVATION_LIFETIME_S, Boot, Ledger, create_full_ledger
from maskvote.sensor.pacing import PACING_WINDOW_S, Pacer
from maskvote.sensor.persistent_clock import PersistentClock
from maskvote.sensor.state import LEDGER_TABLE, SensorStore

# A lost request reserves its whole burst, so small datagrams share the limit of a large one.
MAX_BURST_BYTES = 1024
MAX_LISTENING_SHARE = 0.4  # Broadcasts fill the ledger only this far, so a fetch can still start.
# From this share of the budget on, a sensor that has missed time asks for clocks, and pays for its probes.
DOWNTIME_SHARE = 0.2
PROBE_SHARE = 0.6  # of the budget, at which those probes level out


@dataclass(slots=True)
class Reservation:
    """`size_bytes` are still reserved, of which each reply accounts for `share_bytes`."""

    gateway_index: int
    slot: int
    size_bytes: int
    share_bytes: int


def get_burst_length(max_datagram_bytes: int, max_burst_bytes: int = MAX_BURST_BYTES) -> int:
    return max(1, min(MAX_BURST_LENGTH, max_burst_bytes // max_datagram_bytes))


class AirtimeBudget:
    """A sensor cannot see what the link duplicates, so it charges each datagram 1 + max_duplicates times.

    `has_missed_time` means that the ledger has not counted all the time before this run, and no
    gateway has replied since. `may_lose_downtime` means that the device has rebooted since the ledger's last
    run, or cannot tell, so that the time until the next run may not count either.
    """

    def __init__(self, store: SensorStore, config: SensorConfig, clock: PersistentClock, boot: Boot) -> None:
        self._store, self._host, self._copy_count = store, store.host, 1 + config.max_duplicates
        self.capacity_bytes = int(config.seconds_per_hour * config.bits_per_second / 8)
        delay_bytes = math.ceil(config.reply_delay_s * config.bits_per_second / 8)
        self._listening_bytes = self._copy_count * LISTENING_BYTES + delay_bytes  # per request
        # A small budget gets small blocks, so that a few lost replies do not reserve all of it.
        affordable_bytes = self.capacity_bytes // (8 * self._copy_count)
        self.max_datagram_bytes = max(MIN_DATAGRAM_BYTES, min(config.max_datagram_bytes, affordable_bytes))
        burst_length = get_burst_length(self.max_datagram_bytes, min(MAX_BURST_BYTES, affordable_bytes))
        self.burst_length = min(burst_length, config.max_burst_length)
        # The end of the budget only ever pays for reservations.
        paced_bytes = self.capacity_bytes - self.get_cost_bytes(self.burst_length * self.max_datagram_bytes)
        self.pacer = Pacer(paced_bytes, PACING_WINDOW_S, config.sensor_index)
        ledger = store.load_row(LEDGER_TABLE, Ledger, create_full_ledger()) or Ledger()
        now_s = self._host.duration_clock.get_time_s()
        self.has_missed_time = not (b"" != boot.kernel_id == ledger.kernel_id and ledger.uptime_s <= now_s)
        self.may_lose_downtime = not boot.kernel_id or (self.has_missed_time and bool(ledger.kernel_id))
        if self.has_missed_time:
            ledger.kernel_id, ledger.uptime_s = boot.kernel_id, min(boot.start_s, now_s)
        self._ledger, self._clock = ledger, clock
        self.needs_usage = False  # Set it if the ledger may be an old copy that no StartMarker exposes.
        used_share = 1 - self.get_available_bytes() / max(1, self.capacity_bytes)
        self.pacer.restore_level(ledger.pacer_empty_time_s - clock.offset_s, used_share, now_s)

    @property
    def needs_clock(self) -> bool:
        return (
            self.has_missed_time and self.get_available_bytes() < (1 - DOWNTIME_SHARE) * self.capacity_bytes
        )

    @property
    def reservation_count(self) -> int:
        return self._ledger.reservation_count

    def get_required_uptime_s(self) -> float:
        """Return how long to run before the next wake. Without a gateway, nothing else drains the ledger."""
        return max(0.0, self._ledger.probe_time_s - self._update_ledger().time_s)

    def start_wake(self) -> None:
        """Only the last wake's probes are paid for, or a run's would add up, and delay the next start."""
        self._ledger.probe_time_s = 0.0

    def get_cost_bytes(self, size_bytes: int) -> int:
        return self._copy_count * (size_bytes + DATAGRAM_OVERHEAD_BYTES)

    def get_available_bytes(self) -> int:
        return self.capacity_bytes - sum(map(self.get_used_bytes, self._update_ledger().charges))

    def get_used_bytes(self, gateway_index: int) -> int:
        return sum(self._update_ledger().charges.get(gateway_index, {}).values())

    def reserve_exchange(
        self, client: GatewayClient, burst: list[bytes], spare_bytes: int
    ) -> Reservation | None:
        """Charge the `burst` that `client` has built, and reserve its replies, if `spare_bytes` then remain.

        Sync before sending.
        """
        request_cost = self._listening_bytes + sum(self.get_cost_bytes(len(data)) for data in burst)
        share_bytes = self.get_cost_bytes(client.get_reply_limit_bytes())
        # A gateway answers a protected request once, but sends an unprotected error for each copy.
        error_cost = self._copy_count * self.get_cost_bytes(MAX_SHORT_REPLY_BYTES)
        reply_cost = max(client.get_reply_count() * share_bytes, error_cost)
        reply_cost += UNANSWERED_LISTENING_BYTES - LISTENING_BYTES
        if not client.has_session:  # A hello is wasted unless the exchange after it is affordable.
            spare_bytes += self.get_cost_bytes(self.max_datagram_bytes + 2 * MIN_DATAGRAM_BYTES)
        if request_cost + reply_cost + spare_bytes > self.get_available_bytes():
            return None
        ledger, slot = self._ledger, self._ledger.get_slot(RESERVATION_LIFETIME_S)
        self._add_charge(client.gateway_index, ledger.get_slot(CHARGE_LIFETIME_S), request_cost)
        self._add_charge(client.gateway_index, slot, reply_cost)
        if self.needs_clock:
            cost_s = (
                RESERVATION_LIFETIME_S * (request_cost + reply_cost) / (PROBE_SHARE * self.capacity_bytes)
            )
            ledger.probe_time_s = max(ledger.probe_time_s, ledger.time_s) + cost_s
        ledger.reservation_count += 1
        self.save_rows()
        return Reservation(client.gateway_index, slot, reply_cost, share_bytes)

    def settle_reply(self, reservation: Reservation, reply_bytes: int, is_complete: bool) -> None:
        """Charge an authenticated reply, and release its share, or the whole rest if no reply is missing."""
        released_bytes = reservation.size_bytes if is_complete else reservation.share_bytes
        reservation.size_bytes -= released_bytes
        slot, self._ledger.probe_time_s = self._update_ledger().get_slot(CHARGE_LIFETIME_S), 0.0
        self._add_charge(reservation.gateway_index, reservation.slot, -released_bytes)
        self._add_charge(reservation.gateway_index, slot, self.get_cost_bytes(reply_bytes))
        self.save_rows()

    def close_reservations(self, gateway_index: int) -> None:
        self._update_ledger().close_reservations(gateway_index)

    def apply_clock_reading(self, gateway_index: int, reading: ClockReading, max_age_s: float) -> bool:
        """Return whether the cloud's clock is needed. Without planned sleeps, the sensor's own may stop."""
        ledger, own_time_s = self._update_ledger(), self._clock.get_time_s()
        may_have_stopped = ledger.apply_reading(gateway_index, reading, max_age_s, own_time_s)
        return may_have_stopped and not self._clock.can_power_off

    def apply_usage(self, gateway_index: int, size_bytes: int) -> None:
        """Charge what that gateway has metered in the last hour and the ledger lacks, as after a restore."""
        if (missing_bytes := size_bytes - self.get_used_bytes(gateway_index)) > 0:
            self._ledger.add_bytes(gateway_index, self._ledger.get_slot(CHARGE_LIFETIME_S), missing_bytes)
            self._store.record_event("ledger_corrected", missing_bytes=missing_bytes)
            self.save_rows()

    def reserve_listening(
        self, gateway_index: int, size_bytes: int, max_share: float = MAX_LISTENING_SHARE
    ) -> Reservation:
        """Reserve the time of up to `size_bytes`, within `max_share` of the budget. Sync before listening."""
        room_bytes = self.get_available_bytes() - math.ceil((1 - max_share) * self.capacity_bytes)
        size_bytes, slot = max(0, min(size_bytes, room_bytes)), self._ledger.get_slot(RESERVATION_LIFETIME_S)
        self._add_charge(gateway_index, slot, size_bytes)
        self._ledger.reservation_count += 1
        self.save_rows()
        return Reservation(gateway_index, slot, size_bytes, size_bytes)

    def settle_listening(self, reservation: Reservation, used_bytes: int) -> None:
        slot = self._update_ledger().get_slot(CHARGE_LIFETIME_S)
        self._add_charge(reservation.gateway_index, reservation.slot, -reservation.size_bytes)
        self._add_charge(reservation.gateway_index, slot, used_bytes)
        self.save_rows()

    def save_rows(self) -> None:
        ledger = self._update_ledger()
        ledger.pacer_empty_time_s = self.pacer.empty_time_s + self._clock.offset_s
        self._store.save_row(LEDGER_TABLE, ledger)

    def _add_charge(self, gateway_index: int, slot: int, size_bytes: int) -> None:
        self._ledger.add_bytes(gateway_index, slot, size_bytes)
        self.pacer.add_bytes(size_bytes, self._ledger.uptime_s)

    def _update_ledger(self) -> Ledger:
        ledger, now_s = self._ledger, self._host.duration_clock.get_time_s()
        ledger.advance_time(now_s - ledger.uptime_s)
        ledger.uptime_s = now_s
        return ledger
