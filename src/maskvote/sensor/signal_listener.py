"""Checks each gateway's wake-up signal, and applies its news (docs/reference/wake-signal.md).

The state is in RAM only, and a silent check writes nothing: its samples come from a fixed share of the
budget. All other listening is reserved in the ledger first, and limited to an allowance per check.
"""

import math
from collections.abc import Callable, Generator
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from maskvote.protocol import signals
from maskvote.protocol.broadcasts import TICKS_PER_SECOND, BroadcastObject
from maskvote.protocol.coap import LISTENING_BYTES
from maskvote.protocol.erasure_code import FragmentSet
from maskvote.protocol.sensor_messages import (
    FetchReply,
    FetchRequest,
    RequestSection,
    Section,
    encode_fetch_request,
)
from maskvote.protocol.signal_headers import Header
from maskvote.runtime.host import Timer
from maskvote.sensor.broadcast_listener import BroadcastListener
from maskvote.sensor.broadcast_window import Receiver
from maskvote.sensor.budget import AirtimeBudget, Reservation
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.held_models import HeldModels
from maskvote.sensor.signal_check import Listen, OccasionReceiver
from maskvote.sensor.signal_track import SignalTrack, convert_ticks
from maskvote.sensor.state import SensorStore
from maskvote.sensor.wake_timing import WakeTiming

SAMPLE_BYTES = 5  # A carrier sample takes the time of so many bytes.
# Each gateway's samples earn this share of the budget per hour, and save up to an hour of it. A start saves
# nothing, so no hour has more than the second share, with two gateways and any number of restarts.
SAMPLE_SHARE, MAX_SAMPLE_SHARE = 0.0075, 0.03
PRIMARY_SAMPLE_COUNT, STANDBY_SAMPLE_COUNT, SINGLE_SAMPLE_COUNT = 2, 1, 3
MAX_LATENESS_MS = 100


class CarrierReceiver(Receiver, Protocol):
    def sample_carrier(self, gateway_index: int, on_result: Callable[[bool], None]) -> None: ...


class _Sample(NamedTuple):
    time_s: float


@dataclass(slots=True)
class _Check:
    """One occasion in progress. Listening needs `reservation`, and has taken `listening_s` of it."""

    gateway_index: int
    on_done: Callable[[bool], None]
    steps: Generator[_Sample | Listen, bool | None, None]
    reservation: Reservation | None = None
    listening_s: float = 0.0
    listening_start_s: float | None = None  # while the radio is on
    timer: Timer | None = None


@dataclass(slots=True)
class _Gateway:
    """`used_s` is the listening since the regular check `used_check`."""

    settings_id: bytes
    track: SignalTrack
    used_check: int = -1
    used_s: float = 0.0
    partial_object: tuple[BroadcastObject, FragmentSet] | None = None  # so that neither spoils the other's


class SignalListener:
    """It does nothing before `attach_receiver`. Call `start_check` at `get_check_time_s`, outside a wake."""

    __slots__ = (
        "_budget",
        "_check",
        "_cluster_id",
        "_config",
        "_gateways",
        "_is_asking",
        "_models",
        "_receiver",
        "_savings_starts_s",
        "_store",
        "_timing",
        "_windows",
    )

    def __init__(
        self,
        store: SensorStore,
        config: SensorConfig,
        cluster_id: bytes,
        models: HeldModels,
        budget: AirtimeBudget,
        timing: WakeTiming,
        windows: BroadcastListener,
    ) -> None:
        self._store, self._config, self._cluster_id = store, config, cluster_id
        self._models, self._budget, self._timing, self._windows = models, budget, timing, windows
        self._receiver: CarrierReceiver | None = None
        self._gateways: dict[int, _Gateway] = {}
        self._check: _Check | None = None
        self._savings_starts_s, self._is_asking = dict[int, float](), False

    def attach_receiver(self, receiver: CarrierReceiver) -> None:
        """Call this once, before the first wake, if the radio detects a carrier and the device stays on."""
        self._receiver, now_s = receiver, self._store.host.duration_clock.get_time_s()
        self._savings_starts_s = {gateway.index: now_s for gateway in self._config.gateways}
        self._budget.capacity_bytes -= math.ceil(MAX_SAMPLE_SHARE * self._budget.capacity_bytes)

    def extend_request(self, gateway_index: int, request: FetchRequest, max_size_bytes: int) -> FetchRequest:
        """Ask for the gateway's signal clock, if that fits."""
        if self._receiver is None:
            return request
        gateway = self._gateways.get(gateway_index)
        section = {RequestSection.SIGNAL: gateway.settings_id if gateway else b""}
        extended = replace(request, sections=request.sections | section)
        self._is_asking = len(encode_fetch_request(extended)) <= max_size_bytes
        return extended if self._is_asking else request

    def handle_reply(self, gateway_index: int, reply: FetchReply, header_time_s: float) -> None:
        """The gateway sent the reply's header at `header_time_s`."""
        if not self._is_asking or (
            Section.SIGNAL_CLOCK not in reply.sections and signals.has_model_section(reply.sections)
        ):
            return
        gateway, now_ms = self._gateways.pop(gateway_index, None), math.floor(1000 * header_time_s)
        if Section.SIGNAL_CLOCK not in reply.sections:  # This gateway sends no signal.
            return
        try:
            ticks = signals.decode_signal_clock(reply.sections[Section.SIGNAL_CLOCK])
            clock_ms = convert_ticks(ticks - round(reply.sleep_s * TICKS_PER_SECOND))
            if (section := reply.sections.get(Section.SIGNAL_SETTINGS)) is not None:
                settings, settings_id = (
                    signals.decode_signal_settings(section),
                    signals.compute_settings_id(section),
                )
                gateway = _Gateway(settings_id, SignalTrack(settings, now_ms, clock_ms))
        except ValueError:
            self._store.host.counters["rejected_signal_settings"] += 1
            return
        if gateway is not None:
            gateway.track.record_clock(now_ms, clock_ms)
            self._gateways[gateway_index] = gateway

    def get_check_time_s(self) -> float:
        """Return the next sample's time on the host's `duration_clock`, or infinity."""
        return (
            min((self._list_sample_times_ms(index)[0] for index in self._gateways), default=math.inf) / 1000
        )

    def start_check(self, on_done: Callable[[bool], None]) -> None:
        """`on_done` is told whether the sensor has listened, and so has rows to save."""
        times_ms, index = min((self._list_sample_times_ms(index), index) for index in self._gateways)
        now_s = self._store.host.duration_clock.get_time_s()
        if 1000 * now_s > times_ms[0] + MAX_LATENESS_MS or not self._spend_samples(
            index, len(times_ms), now_s
        ):
            self._gateways[index].track.skip_occasion(math.floor(1000 * now_s))
            return on_done(False)
        self._check = _Check(index, on_done, self._run_check(index, times_ms))
        self._continue_check(self._check, None)

    def stop(self) -> None:
        """The reservation of an interrupted check stays charged."""
        if (check := self._check) is not None:
            self._stop_radio(check)
        self._check = None

    def _list_sample_times_ms(self, gateway_index: int) -> list[int]:
        count = PRIMARY_SAMPLE_COUNT if self._is_primary(gateway_index) else STANDBY_SAMPLE_COUNT
        track = self._gateways[gateway_index].track
        return track.list_sample_times_ms(count if len(self._gateways) > 1 else SINGLE_SAMPLE_COUNT)

    def _is_primary(self, gateway_index: int) -> bool:
        return gateway_index == self._config.gateways[0].index

    def _spend_samples(self, gateway_index: int, sample_count: int, now_s: float) -> bool:
        """The savings are the time since the gateway's entry of `_savings_starts_s`."""
        hourly_bytes = SAMPLE_SHARE * self._config.seconds_per_hour * self._config.bits_per_second / 8
        start_s = max(self._savings_starts_s[gateway_index], now_s - 3600)
        if (start_s := start_s + 3600 * sample_count * SAMPLE_BYTES / hourly_bytes) > now_s:
            return False
        self._savings_starts_s[gateway_index] = start_s
        return True

    # One occasion

    def _run_check(self, index: int, times_ms: list[int]) -> Generator[_Sample | Listen, bool | None, None]:
        track, host = self._gateways[index].track, self._store.host
        receiver, signal = None, None  # The first exists once a sample has found a carrier.
        for time_ms in times_ms:
            if (yield _Sample(time_ms / 1000)):
                receiver = receiver or OccasionReceiver(self._config, self._cluster_id, index, track)
                signal = yield from receiver.receive_signal(host.duration_clock.get_time_s())
                if signal is not None:
                    break
        if receiver is None or (signal is not None and signal.news_id == track.news_id):
            return track.record_silence()
        if signal is None:
            return track.record_failure()
        if signal.news_id == signals.get_release_news_id(self._models.verified_release_number):
            return track.record_news(signal.news_id, None)
        header = yield from receiver.receive_header(signal)
        host.counters["rejected_signal_header"] += receiver.rejected_count
        if header is not None and (yield from self._receive_news(index, receiver, header)):
            host.counters["signal_news_received"] += 1
            return track.record_news(header.news_id, header.due_occasions)
        track.record_failure()

    def _receive_news(
        self, index: int, receiver: OccasionReceiver, header: Header
    ) -> Generator[Listen, None, bool]:
        """Return whether the sensor has all that the header offers it."""
        is_complete = True
        if header.pages is not None and (header.pages_standby or self._is_primary(index)):
            page = yield from receiver.receive_page(header, header.pages)
            rank, is_complete = self._config.sensor_index // len(header.pages.hashes), page is not None
            if page is not None and (delay_s := page.delays_s.get(rank)) is not None:
                self._store.host.counters["signal_pages_received"] += 1
                self._timing.schedule_paged_wake(
                    self._gateways[index].track.get_occasion_ms() / 1000 + delay_s
                )
        content, run = header.release, header.fragments
        if content is None or run is None or not self._windows.can_use_object(content):
            return is_complete
        gateway = self._gateways[index]
        if gateway.partial_object is None or gateway.partial_object[0] != content:
            gateway.partial_object = content, FragmentSet(content.layout)
        fragments = gateway.partial_object[1]
        if not (yield from receiver.receive_fragments(header, run, fragments)):
            return False
        gateway.partial_object = None
        # An invalid release under a valid header is the gateway's lie, and would only come again.
        if self._windows.apply_object(fragments):
            self._windows.discard_plan()
        return is_complete

    # The radio

    def _continue_check(self, check: _Check, result: bool | None) -> None:
        if check is not self._check:
            return
        try:
            step = check.steps.send(result)
        except StopIteration:
            return self._finish_check(check)
        if isinstance(step, _Sample):
            self._call_at(check, step.time_s, partial(self._take_sample, check))
        elif check.reservation is None:
            self._reserve_listening(check)
            self._store.host.call_after_sync(partial(self._start_reserved, check, step))
        else:
            self._call_at(check, step.start_s, partial(self._start_radio, check, step))

    def _call_at(self, check: _Check, time_s: float, callback: Callable[[], None]) -> None:
        clock = self._store.host.duration_clock
        if (delay_s := time_s - clock.get_time_s()) <= 0:
            return callback()
        check.timer = clock.call_later(delay_s, callback)

    def _take_sample(self, check: _Check) -> None:
        assert self._receiver is not None
        self._receiver.sample_carrier(check.gateway_index, partial(self._continue_check, check))

    def _reserve_listening(self, check: _Check) -> None:
        gateway = self._gateways[check.gateway_index]
        if gateway.used_check != gateway.track.check:
            gateway.used_check, gateway.used_s = gateway.track.check, 0.0
        allowance_s = self._windows.compute_allowance_s() - gateway.used_s
        size_bytes = int(allowance_s * self._config.bits_per_second / 8)
        check.reservation = self._budget.reserve_listening(check.gateway_index, size_bytes)

    def _start_reserved(self, check: _Check, step: Listen) -> None:
        """The first step waits for a signal frame, so the sync's duration only shifts it."""
        if check is self._check:
            now_s = self._store.host.duration_clock.get_time_s()
            self._start_radio(check, step._replace(end_s=now_s + step.end_s - step.start_s))

    def _start_radio(self, check: _Check, step: Listen) -> None:
        assert self._receiver is not None and check.reservation is not None
        clock, byte_s = self._store.host.duration_clock, 8 / self._config.bits_per_second
        limit_s = (check.reservation.size_bytes - LISTENING_BYTES) * byte_s - check.listening_s
        if (duration_s := min(step.end_s - clock.get_time_s(), limit_s)) <= 0:
            return self._continue_check(check, None)

        def end_step() -> None:
            self._stop_radio(check)
            self._continue_check(check, None)

        check.listening_s += LISTENING_BYTES * byte_s
        check.listening_start_s, check.timer = clock.get_time_s(), clock.call_later(duration_s, end_step)
        self._receiver.start_listening(
            check.gateway_index,
            lambda data: end_step() if step.handle_frame(data, clock.get_time_s()) else None,
        )

    def _stop_radio(self, check: _Check) -> None:
        assert self._receiver is not None
        if check.timer is not None:
            check.timer.cancel()
        if check.listening_start_s is not None:
            self._receiver.stop_listening()
            check.listening_s += self._store.host.duration_clock.get_time_s() - check.listening_start_s
        check.timer = check.listening_start_s = None

    def _finish_check(self, check: _Check) -> None:
        self._check = None
        if check.reservation is not None:
            self._gateways[check.gateway_index].used_s += check.listening_s
            used_bytes = math.ceil(check.listening_s * self._config.bits_per_second / 8)
            self._budget.settle_listening(check.reservation, used_bytes)
        check.on_done(check.reservation is not None)
