"""Follows the broadcast windows that a gateway has announced, without I/O (docs/reference/broadcast.md).

Anyone can send a frame. The certificate protects the result, and an allowance bounds the time. Windows that
replace a download have checks, with which the sensor ignores all beacons once one has led to nothing.

The sensor drops fragments that fail their checks, and ignores beacons after one has led to no valid fragment,
and in its last two windows.

One announcement allows the listening time of 3 objects of one bit per weight plus 512 bytes, and of 4 silent
windows; without beacons, three times that once more. Each window's time is reserved in the ledger first,
which listening never fills beyond 40%.
"""

import math
from collections.abc import Callable
from functools import partial

from maskvote.model.settings import TrainingSettings
from maskvote.protocol import broadcasts
from maskvote.protocol.broadcasts import FRAGMENT_OVERHEAD_BYTES, WINDOW_COUNT, BroadcastObject
from maskvote.protocol.erasure_code import FragmentSet, Layout
from maskvote.protocol.sensor_messages import FetchReply, Section, decode_sections
from maskvote.sensor.broadcast_plan import BroadcastPlan, load_plan, save_plan
from maskvote.sensor.broadcast_window import Receiver, WindowReception
from maskvote.sensor.budget import AirtimeBudget, Reservation
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.held_models import HeldModels
from maskvote.sensor.state import SensorStore
from maskvote.sensor.wake_timing import WakeTiming

# An announcement's allowance pays for this many objects of one bit per weight and of these further bytes.
ALLOWED_OBJECT_COUNT, OBJECT_OVERHEAD_BYTES = 3, 512
MAX_SILENT_WINDOW_COUNT = 4
# A fade can outlast the beacon timeout, and then costs a whole interval. After a silent window the gateway is
# more likely to be down, so only other windows extend the timeout.
FIRST_TIMEOUT_FACTOR = 3
CHECKED_ALLOWANCE_FACTOR = 3  # Without beacons, a sensor also listens to the guard time.
FINAL_WINDOW_COUNT = 2  # In these, no time is left to find out whether the beacons are forged.
MAX_LATENESS_S = 1.0  # A later sensor, as after a long wake, skips the window.
BOOT_LEAD_S = 30.0  # A device that powers off starts this long before a window.

WindowCallback = Callable[[bool], None]  # with whether a release was stored


class BroadcastListener:
    """Its owner sets `receiver` if the radio can listen, and calls `start_window` at `get_window_time_s`."""

    __slots__ = (
        "_budget",
        "_config",
        "_models",
        "_partial_object",
        "_reception",
        "_settings",
        "_store",
        "_timing",
        "plan",
        "receiver",
    )

    def __init__(
        self,
        store: SensorStore,
        config: SensorConfig,
        settings: TrainingSettings,
        models: HeldModels,
        budget: AirtimeBudget,
        timing: WakeTiming,
    ) -> None:
        self._store, self._config, self._settings = store, config, settings
        self._models, self._budget, self._timing = models, budget, timing
        self.receiver: Receiver | None = None
        self.plan = load_plan(store)
        if self.plan and all(gateway.index != self.plan.gateway_index for gateway in config.gateways):
            self.plan = None
        self._reception: WindowReception | None = None
        self._partial_object: tuple[BroadcastObject | None, FragmentSet] | None = None

    @property
    def fallback_gateway(self) -> int | None:
        """The gateway that has replaced a download with windows, which have not delivered it yet."""
        return self.plan.gateway_index if self.plan is not None and self.plan.replaces_download else None

    def get_window_time_s(self) -> float:
        """Return the next window's time on the host's `duration_clock`, or infinity."""
        plan = self.plan
        return plan.window_s if plan is not None and plan.window_count and self.receiver else math.inf

    def get_power_off_s(self) -> float:
        """Return for how long the device may power off now. It stays on while it holds fragments."""
        now_s, window_s = self._store.host.duration_clock.get_time_s(), self.get_window_time_s()
        if window_s >= self._timing.next_wake_s:
            return max(0.0, self._timing.next_wake_s - now_s)
        is_far = window_s - now_s > 2 * BOOT_LEAD_S and self._partial_object is None
        return window_s - now_s - BOOT_LEAD_S if is_far else 0.0

    def resume_plan(self) -> bool:
        """Call this at a start. Return whether it is for a window, and if so, restore the next wake."""
        plan, now_s = self.plan, self._store.host.duration_clock.get_time_s()
        if plan is None or not -plan.interval_s < self.get_window_time_s() - now_s <= 2 * BOOT_LEAD_S:
            return False
        self._timing.next_wake_s = plan.wake_s
        return True

    def start_fetch(self, gateway_index: int) -> bool:
        """Return whether the request prefers a broadcast, which it does not twice for one release."""
        fallback_gateway = self.fallback_gateway
        if gateway_index == fallback_gateway:
            self._set_plan(None)
        return self.receiver is not None and fallback_gateway is None

    def handle_reply(
        self, gateway_index: int, reply: FetchReply, header_time_s: float, was_asked: bool
    ) -> None:
        """Call this once the next wake is set. The gateway sent the reply's header at `header_time_s`."""
        if self.receiver is None or (
            self.fallback_gateway is not None and Section.RELEASE not in reply.sections
        ):
            return
        if Section.BROADCAST not in reply.sections:
            return self._set_plan(None)
        try:
            announcement = broadcasts.decode_announcement(reply.sections[Section.BROADCAST])
        except ValueError:
            self._store.host.counters["rejected_announcement"] += 1
            return self._set_plan(None)
        plan = BroadcastPlan(
            gateway_index,
            header_time_s + reply.sleep_s - announcement.lead_ticks / broadcasts.TICKS_PER_SECOND,
            self._timing.next_wake_s,
            announcement.interval_s,
            announcement.window_count,
            announcement.replaces_download and was_asked,
            self.compute_allowance_s(),
        )
        checks = announcement.checks
        if was_asked and checks and announcement.listening_s and self._can_receive(checks.layout):
            plan.checks, plan.listening_s = checks, announcement.listening_s
        self._set_plan(plan)

    def start_window(self, on_done: WindowCallback) -> None:
        """The next wake may be earlier afterwards."""
        plan, host, bytes_per_second = self.plan, self._store.host, self._config.bits_per_second / 8
        assert plan is not None and self.receiver is not None
        if host.duration_clock.get_time_s() > plan.window_s + MAX_LATENESS_S:
            return self.skip_window(on_done)
        if plan.window_count <= FINAL_WINDOW_COUNT:
            self._ignore_beacons(plan)
        reservation = self._budget.reserve_listening(
            plan.gateway_index, int(plan.allowance_s * bytes_per_second)
        )
        self._advance_window(plan)
        self._reception = reception = WindowReception(
            host.duration_clock,
            self._config,
            self.receiver,
            plan.gateway_index,
            reservation.size_bytes / bytes_per_second,
            self._select_fragments,
            partial(self._end_window, plan, reservation, on_done),
            plan.checks,
        )
        start: Callable[[], None] = partial(reception.start, 1 if plan.silent_count else FIRST_TIMEOUT_FACTOR)
        if plan.checks is not None and plan.ignores_beacons:
            fragments = self._find_fragment_set(plan.checks.layout, None)
            start = partial(reception.start_without_beacon, fragments, plan.listening_s)
        self.save_rows()
        host.call_after_sync(lambda: start() if self._reception is reception else None)

    def skip_window(self, on_done: WindowCallback) -> None:
        assert self.plan is not None
        self._advance_window(self.plan)
        self._finish_window(self.plan)
        on_done(False)

    def stop(self) -> None:
        """The reservation of an interrupted window stays charged."""
        if self._reception is not None:
            self._reception.stop_radio()
        self._reception = None

    def save_rows(self) -> None:
        if self.plan is not None:
            self.plan.wake_s = self._timing.next_wake_s
        save_plan(self._store, self.plan)

    def discard_plan(self) -> None:
        """Call this when the release has arrived outside the windows."""
        self._set_plan(None)

    def _set_plan(self, plan: BroadcastPlan | None) -> None:
        if plan is not self.plan:
            self.plan, self._partial_object = plan, None
            self.save_rows()

    def compute_allowance_s(self) -> float:
        bits_per_second, datagram_bytes = self._config.bits_per_second, self._config.max_datagram_bytes
        size_bytes = self._settings.weight_count // 8 + OBJECT_OVERHEAD_BYTES
        count = math.ceil(size_bytes / (datagram_bytes - FRAGMENT_OVERHEAD_BYTES))
        frame_s = broadcasts.compute_spacing_s(size_bytes // count + FRAGMENT_OVERHEAD_BYTES, bits_per_second)
        window_s = broadcasts.compute_beacon_timeout_s(bits_per_second) + 3 * self._config.broadcast_jitter_s
        return ALLOWED_OBJECT_COUNT * count * frame_s + MAX_SILENT_WINDOW_COUNT * window_s

    def can_use_object(self, content: BroadcastObject) -> bool:
        is_newer = content.kind == Section.RELEASE and content.number > self._models.verified_release_number
        return is_newer and self._can_receive(content.layout)

    def _select_fragments(self, content: BroadcastObject) -> FragmentSet | None:
        if not self.can_use_object(content):
            return None
        checks = self.plan.checks if self.plan else None
        is_checked = checks is not None and checks.layout == content.layout
        return self._find_fragment_set(content.layout, None if is_checked else content)

    def _find_fragment_set(self, layout: Layout, content: BroadcastObject | None) -> FragmentSet:
        """A `content` of None is the object of the plan's checks."""
        if self._partial_object is None or self._partial_object[0] != content:
            self._partial_object = content, FragmentSet(layout)
        return self._partial_object[1]

    def _can_receive(self, layout: Layout) -> bool:
        return layout.fragment_size_bytes + FRAGMENT_OVERHEAD_BYTES <= self._config.max_datagram_bytes

    def _ignore_beacons(self, plan: BroadcastPlan) -> None:
        """A forged beacon may have used up the allowance, so it is renewed, once."""
        if plan.checks is not None and not plan.ignores_beacons:
            plan.ignores_beacons = True
            plan.allowance_s = CHECKED_ALLOWANCE_FACTOR * self.compute_allowance_s()

    def _end_window(self, plan: BroadcastPlan, reservation: Reservation, on_done: WindowCallback) -> None:
        reception, self._reception, bits_per_second = self._reception, None, self._config.bits_per_second
        assert reception is not None
        self._budget.settle_listening(reservation, math.ceil(reception.listening_s * bits_per_second / 8))
        plan.allowance_s -= reception.listening_s
        beacon, fragments = reception.beacon, reception.fragments
        plan.silent_count = 0 if beacon or reception.has_checked_fragment else plan.silent_count + 1
        is_received = fragments is not None and not fragments.missing_count and self.apply_object(fragments)
        plan.replaces_download &= not is_received
        if is_received and plan.checks is not None:
            plan.checks, plan.window_count = None, 0
        min_allowance_s = broadcasts.compute_beacon_timeout_s(bits_per_second)
        if beacon is not None and plan.checks is not None:
            if not reception.has_checked_fragment or plan.allowance_s < min_allowance_s:
                self._ignore_beacons(plan)
        elif beacon is not None and (fragments is None or is_received):
            plan.window_s += beacon.postponement_s - plan.interval_s
            plan.window_count = WINDOW_COUNT if beacon.postponement_s and not plan.replaces_download else 0
        if plan.allowance_s < min_allowance_s or plan.silent_count >= MAX_SILENT_WINDOW_COUNT:
            plan.window_count = 0
        self._finish_window(plan)
        on_done(is_received)

    def _advance_window(self, plan: BroadcastPlan) -> None:
        plan.window_s += plan.interval_s
        plan.window_count -= 1

    def _finish_window(self, plan: BroadcastPlan) -> None:
        host = self._store.host
        if not plan.window_count:
            self.plan, self._partial_object = plan if plan.replaces_download else None, None
            if plan.replaces_download:  # The sensors of one window fall back at different times.
                host.counters["broadcast_fallbacks"] += 1
                self._timing.advance_wake(plan.interval_s * (1 + host.get_random_bytes(1)[0]) / 256)
        self.save_rows()

    def apply_object(self, fragments: FragmentSet) -> bool:
        """Return whether the complete `fragments` had a release, which is then stored."""
        self._partial_object = None
        try:
            is_valid = self._models.apply_broadcast(decode_sections(fragments.decode_object(), Section))
        except ValueError:
            is_valid = False
        self._store.host.counters["broadcasts_received" if is_valid else "rejected_broadcast"] += 1
        if is_valid:
            self._store.record_event(
                "broadcast_received", release_number=self._models.verified_release_number
            )
        return is_valid
