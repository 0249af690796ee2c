"""Receives a round's version from the broadcast that a reply has announced, without I/O (broadcast.md).

The announcement's checks make a forged fragment cost no more than a lost one. Nothing is stored, since a
sensor fetches at each start. A sensor that misses the fragments fetches again in its vote slot.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from maskvote.protocol.broadcasts import FRAGMENT_OVERHEAD_BYTES, TICKS_PER_SECOND
from maskvote.protocol.coap import LISTENING_BYTES
from maskvote.protocol.erasure_code import FragmentSet
from maskvote.protocol.fragment_checks import FragmentChecks
from maskvote.protocol.round_broadcasts import ROUND_KINDS, decode_round_announcement
from maskvote.protocol.sensor_messages import FetchReply, Section, decode_sections
from maskvote.sensor.broadcast_window import Receiver, WindowReception
from maskvote.sensor.budget import AirtimeBudget, Reservation
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.link import CONTINUATION_SHARE
from maskvote.sensor.state import SensorStore

MARGIN_S = 3 / TICKS_PER_SECOND  # for the rounding of the announcement, and the drift since


class _Plan(NamedTuple):
    """The times are on the host's `duration_clock`."""

    gateway_index: int
    start_s: float
    end_s: float
    checks: FragmentChecks


class RoundListener:
    """Its owner sets `receiver` if the radio can listen, and calls `start_reception` at `get_start_s`.

    `slot_s` is the time of the vote, or of the next fetch if the version has not arrived.
    """

    __slots__ = ("_budget", "_config", "_plan", "_reception", "_store", "receiver", "slot_s")

    def __init__(self, store: SensorStore, config: SensorConfig, budget: AirtimeBudget) -> None:
        self._store, self._config, self._budget = store, config, budget
        self.receiver: Receiver | None = None
        self._plan: _Plan | None = None
        self._reception: WindowReception | None = None
        self.slot_s = -math.inf

    def get_start_s(self) -> float:
        return math.inf if self._plan is None else self._plan.start_s

    def handle_reply(
        self, gateway_index: int, reply: FetchReply, header_time_s: float, period_s: float
    ) -> None:
        """Replace the plan. No gateway can make the sensor wait for more than `period_s`."""
        self.discard_plan()
        if self.receiver is None or (section := reply.sections.get(Section.ROUND_BROADCAST)) is None:
            return
        try:
            announcement = decode_round_announcement(section)
            start_s = header_time_s + reply.sleep_s - announcement.lead_ticks / TICKS_PER_SECOND
            slot_s = start_s + announcement.slot_ticks / TICKS_PER_SECOND
            frame_bytes = announcement.checks.layout.fragment_size_bytes + FRAGMENT_OVERHEAD_BYTES
            if slot_s > header_time_s + period_s or frame_bytes > self._config.max_datagram_bytes:
                raise ValueError(f"the announcement's {slot_s=} or {frame_bytes=} is out of range")
        except ValueError:
            self._store.host.counters["rejected_announcement"] += 1
            return
        end_s, margin_s = (
            start_s + announcement.duration_ticks / TICKS_PER_SECOND,
            self._config.broadcast_jitter_s + MARGIN_S,
        )
        self._plan = _Plan(gateway_index, start_s - margin_s, end_s + margin_s, announcement.checks)
        self.slot_s = slot_s

    def discard_plan(self) -> None:
        self._plan, self.slot_s = None, -math.inf

    def start_reception(self, on_done: Callable[[int, dict[Section, bytes] | None], None]) -> None:
        """`on_done` gets the gateway's index and the unverified sections, or None if they are incomplete."""
        plan, self._plan, host = self._plan, None, self._store.host
        assert plan is not None and self.receiver is not None
        bytes_per_second, fragments = self._config.bits_per_second / 8, FragmentSet(plan.checks.layout)
        duration_s = plan.end_s - host.duration_clock.get_time_s()
        if duration_s * bytes_per_second < plan.checks.layout.size_bytes:  # The sensor is too late.
            return on_done(plan.gateway_index, None)
        # It replaces a download, and has the same share of the budget.
        size_bytes = math.ceil(duration_s * bytes_per_second) + LISTENING_BYTES
        reservation = self._budget.reserve_listening(plan.gateway_index, size_bytes, CONTINUATION_SHARE)
        self._reception = reception = WindowReception(
            host.duration_clock,
            self._config,
            self.receiver,
            plan.gateway_index,
            reservation.size_bytes / bytes_per_second,
            lambda _: None,
            partial(self._end_reception, reservation, fragments, on_done),
            plan.checks,
        )
        host.call_after_sync(
            lambda: (
                reception.start_without_beacon(fragments, duration_s)
                if self._reception is reception
                else None
            )
        )

    def stop(self) -> None:
        """The reservation of an interrupted reception stays charged."""
        if self._reception is not None:
            self._reception.stop_radio()
        self._reception = None

    def _end_reception(
        self,
        reservation: Reservation,
        fragments: FragmentSet,
        on_done: Callable[[int, dict[Section, bytes] | None], None],
    ) -> None:
        reception, self._reception = self._reception, None
        assert reception is not None
        used_bytes = math.ceil(reception.listening_s * self._config.bits_per_second / 8)
        self._budget.settle_listening(reservation, used_bytes)
        try:
            sections = {} if fragments.missing_count else decode_sections(fragments.decode_object(), Section)
        except ValueError:
            sections = {}
        kept = {
            kind: data for kind, data in sections.items() if kind in ROUND_KINDS or kind is Section.KEY_SET
        }
        on_done(reservation.gateway_index, kept if Section.VERSION in kept else None)
