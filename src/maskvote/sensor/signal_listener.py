"""Checks each gateway's wake-up signal, and applies its news (docs/reference/wake-signal.md).

The state is in RAM only, and a silent check writes nothing: its samples come from a fixed share of the
budget. All other listening is reserved in the ledger first, and limited to an allowance per check.
"""

import math
from collections.abc import Callable, Generator
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from maskvote.protocol import signals
from maskvote.protocol.broadcasts import TICKS_PER_SECOND, BroadcastObject
from maskvote.protocol.erasure_code import FragmentSet
from maskvote.protocol.sensor_messages import (
    FetchReply,
    FetchRequest,
    RequestSection,
    Section,
    encode_fetch_request,
)
from maskvote.protocol.signal_headers import Header
from maskvote.sensor.broadcast_listener import BroadcastListener
from maskvote.sensor.budget import AirtimeBudget
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.held_models import HeldModels
from maskvote.sensor.signal_check import Listen, OccasionReceiver
from maskvote.sensor.signal_radio import CarrierReceiver, CheckRunner, Sample, Steps
from maskvote.sensor.signal_scan import MAX_SCAN_MS, SignalScan, save_scan_settings, take_scan
from maskvote.sensor.signal_track import SignalTrack, convert_ticks
from maskvote.sensor.state import SensorStore
from maskvote.sensor.wake_timing import WakeTiming

SAMPLE_BYTES = 5  # A carrier sample takes the time of so many bytes.
# Each gateway's samples earn this share of the budget per hour, and save up to an hour of it. A start saves
# nothing, so no hour has more than the second share, with two gateways and any number of restarts.
SAMPLE_SHARE, MAX_SAMPLE_SHARE = 0.0075, 0.03
PRIMARY_SAMPLE_COUNT, STANDBY_SAMPLE_COUNT, SINGLE_SAMPLE_COUNT = 2, 1, 3
MAX_LATENESS_MS = 100


@dataclass(slots=True)
class _Gateway:
    """`used_s` is the listening since the regular check `used_check`."""

    section: bytes
    settings_id: bytes
    track: SignalTrack
    used_check: int = -1
    used_s: float = 0.0
    partial_object: tuple[BroadcastObject, FragmentSet] | None = None  # so that neither spoils the other's


def _create_gateway(section: bytes, now_ms: int, clock_ms: int) -> _Gateway:
    """Raise ValueError if the settings' `section` is malformed."""
    track = SignalTrack(signals.decode_signal_settings(section), now_ms, clock_ms)
    return _Gateway(section, signals.compute_settings_id(section), track)


class SignalListener:
    """It does nothing before `attach_receiver`. Call `start_check` at `get_check_time_s`, outside a wake."""

    __slots__ = (
        "_budget",
        "_cluster_id",
        "_config",
        "_gateways",
        "_has_scanned",
        "_is_asking",
        "_models",
        "_receiver",
        "_runner",
        "_savings_starts_s",
        "_scan",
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
        self._runner: CheckRunner | None = None
        self._scan: SignalScan | None = None
        self._has_scanned = False
        self._savings_starts_s, self._is_asking = dict[int, float](), False

    def attach_receiver(self, receiver: CarrierReceiver) -> None:
        """Call this once, before the first wake, if the radio detects a carrier and the device stays on."""
        self._receiver, now_s = receiver, self._store.host.duration_clock.get_time_s()
        self._savings_starts_s = {gateway.index: now_s for gateway in self._config.gateways}
        self._budget.capacity_bytes -= math.ceil(MAX_SAMPLE_SHARE * self._budget.capacity_bytes)

    def start_scan(self) -> bool:
        """Call this at a start. Return whether the sensor listens first, and if so, set the next wake.

        One that was in the open round fetches at once, so that a restart costs no vote.
        """
        timing, now_s = self._timing, self._store.host.duration_clock.get_time_s()
        if self._receiver is None or (self._models.version.is_training and now_s < timing.deadline_s):
            return False
        if (scan := take_scan(self._store, self._config.gateways[0].index, math.floor(1000 * now_s))) is None:
            return False
        size_bytes = SAMPLE_BYTES * scan.count_samples()
        if self._budget.reserve_listening(scan.gateway_index, size_bytes).size_bytes < size_bytes:
            return False
        self._scan, self._has_scanned, timing.next_wake_s = scan, True, now_s + MAX_SCAN_MS / 1000
        return True

    def end_scan(self) -> None:
        """Call this when a fetch starts."""
        self._scan = None

    def extend_request(self, gateway_index: int, request: FetchRequest, max_size_bytes: int) -> FetchRequest:
        """Ask for the gateway's signal clock, if that fits."""
        if self._receiver is None:
            return request
        gateway = self._gateways.get(gateway_index)
        held_id = gateway.settings_id if gateway else signals.SCANNED_SECTION * self._has_scanned
        section = {RequestSection.SIGNAL: held_id}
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
            return self._save_settings(gateway_index, None)
        try:
            ticks = signals.decode_signal_clock(reply.sections[Section.SIGNAL_CLOCK])
            clock_ms = convert_ticks(ticks - round(reply.sleep_s * TICKS_PER_SECOND))
            if (section := reply.sections.get(Section.SIGNAL_SETTINGS)) is not None:
                gateway = _create_gateway(section, now_ms, clock_ms)
        except ValueError:
            self._store.host.counters["rejected_signal_settings"] += 1
            return
        if gateway is not None:
            gateway.track.record_clock(now_ms, clock_ms)
            self._gateways[gateway_index], self._has_scanned = gateway, False
            self._save_settings(gateway_index, gateway.section)

    def get_check_time_s(self) -> float:
        """Return the next sample's time on the host's `duration_clock`, or infinity."""
        if self._scan is not None:
            return self._scan.next_ms / 1000
        return (
            min((self._list_sample_times_ms(index)[0] for index in self._gateways), default=math.inf) / 1000
        )

    def start_check(self, on_done: Callable[[bool], None]) -> None:
        """`on_done` is told whether the sensor has listened, and so has rows to save."""
        if self._scan is not None:
            return self._start_steps(self._scan.gateway_index, self._run_scan_step(self._scan), on_done)
        times_ms, index = min((self._list_sample_times_ms(index), index) for index in self._gateways)
        now_s = self._store.host.duration_clock.get_time_s()
        if 1000 * now_s > times_ms[0] + MAX_LATENESS_MS or not self._spend_samples(
            index, len(times_ms), now_s
        ):
            self._gateways[index].track.skip_occasion(math.floor(1000 * now_s))
            return on_done(False)
        self._start_steps(index, self._run_check(index, times_ms), on_done)

    def stop(self) -> None:
        if self._runner is not None:
            self._runner.stop()

    def _start_steps(self, index: int, steps: Steps[None], on_done: Callable[[bool], None]) -> None:
        def finish_steps(listening_s: float | None) -> None:
            self._runner = None
            if listening_s and index in self._gateways:
                self._gateways[index].used_s += listening_s
            on_done(listening_s is not None)

        assert self._receiver is not None
        arguments = (
            self._receiver,
            index,
            self._config.bits_per_second,
            partial(self._compute_allowance_s, index),
        )
        self._runner = CheckRunner(self._store.host, self._budget, *arguments)
        self._runner.start(steps, finish_steps)

    def _compute_allowance_s(self, gateway_index: int) -> float:
        gateway = self._gateways.get(gateway_index)  # A scan has none.
        if gateway is not None and gateway.used_check != gateway.track.check:
            gateway.used_check, gateway.used_s = gateway.track.check, 0.0
        return self._windows.compute_allowance_s() - (gateway.used_s if gateway else 0.0)

    def _list_sample_times_ms(self, gateway_index: int) -> list[int]:
        count = PRIMARY_SAMPLE_COUNT if self._is_primary(gateway_index) else STANDBY_SAMPLE_COUNT
        track = self._gateways[gateway_index].track
        return track.list_sample_times_ms(count if len(self._gateways) > 1 else SINGLE_SAMPLE_COUNT)

    def _is_primary(self, gateway_index: int) -> bool:
        return gateway_index == self._config.gateways[0].index

    def _save_settings(self, gateway_index: int, section: bytes | None) -> None:
        if self._is_primary(gateway_index):
            save_scan_settings(self._store, gateway_index, section)

    def _spend_samples(self, gateway_index: int, sample_count: int, now_s: float) -> bool:
        """The savings are the time since the gateway's entry of `_savings_starts_s`."""
        hourly_bytes = SAMPLE_SHARE * self._config.seconds_per_hour * self._config.bits_per_second / 8
        start_s = max(self._savings_starts_s[gateway_index], now_s - 3600)
        if (start_s := start_s + 3600 * sample_count * SAMPLE_BYTES / hourly_bytes) > now_s:
            return False
        self._savings_starts_s[gateway_index] = start_s
        return True

    def _run_check(self, index: int, times_ms: list[int]) -> Steps[None]:
        track, host = self._gateways[index].track, self._store.host
        receiver, signal = yield from self._find_signal(index, track.settings, track.occasion, times_ms)
        if receiver is None or (signal is not None and signal.news_id == track.news_id):
            return track.record_silence()
        if signal is None:
            return track.record_failure()
        if signal.news_id == signals.get_release_news_id(self._models.verified_release_number):
            return track.record_news(signal.news_id, None)
        header = yield from receiver.receive_header(signal)
        host.counters["rejected_signal_header"] += receiver.rejected_count
        yield from self._record_header(index, receiver, header)

    def _run_scan_step(self, scan: SignalScan) -> Steps[None]:
        """A header that spreads the fetches gives the clock, and then counts like that of a check."""
        host, index, settings = self._store.host, scan.gateway_index, scan.settings
        times_ms = scan.start_step(math.floor(1000 * host.duration_clock.get_time_s()))
        receiver, signal = yield from self._find_signal(index, settings, None, times_ms)
        header = (yield from receiver.receive_header(signal)) if receiver and signal else None
        if receiver is None or header is None or not header.access_s:
            if (delay_ms := scan.record_silence(host.get_random_bytes)) is not None:
                self._scan = None
                self._timing.advance_wake(delay_ms / 1000)
            return
        # The track starts just before the header's occasion, which is thus its first.
        half_ms, start_ms = (
            convert_ticks(settings.signal_ticks) // 2,
            math.floor(1000 * receiver.header_start_s),
        )
        occasion_ms = 1000 * settings.interval_s * header.occasion
        self._scan, gateway = (
            None,
            _create_gateway(scan.section, start_ms - 2 * half_ms, occasion_ms - half_ms),
        )
        self._gateways[index], gateway.track.occasion = gateway, header.occasion
        self._timing.spread_wake(MAX_SCAN_MS / 1000, header.access_s)  # The signal has ended by then.
        self._store.record_event("scan_ended", gateway_index=index)
        yield from self._record_header(index, receiver, header)

    def _find_signal(
        self, index: int, settings: signals.SignalSettings, occasion: int | None, times_ms: list[int]
    ) -> Steps[tuple[OccasionReceiver | None, signals.Signal | None]]:
        """The receiver is None if no sample has found a carrier."""
        receiver = None
        for time_ms in times_ms:
            if (yield Sample(time_ms / 1000)):
                receiver = receiver or OccasionReceiver(
                    self._config, self._cluster_id, index, settings, occasion
                )
                if signal := (
                    yield from receiver.receive_signal(self._store.host.duration_clock.get_time_s())
                ):
                    return receiver, signal
        return receiver, None

    def _record_header(
        self, index: int, receiver: OccasionReceiver, header: Header | None
    ) -> Generator[Listen, None, None]:
        track = self._gateways[index].track
        if header is not None and (yield from self._receive_news(index, receiver, header)):
            self._store.host.counters["signal_news_received"] += 1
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
