"""A C and a Python sensor with carrier detection, each alone in a SignalNetwork, with one interface."""

import ctypes
import math
from collections import deque

from msgspec.structs import replace

from tests.firmware.board import Status, create_network, get_small_settings, load_library
from tests.firmware.layers import Layers
from tests.sensor.signal_harness import HOUR_S, SAMPLE_S, CarrierReceiver, SignalNetwork


def create_idle_network(settings):
    """Its schedule has ended with a release, whose signal has ended too."""
    network = SignalNetwork(settings=settings)
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(13 * HOUR_S)
    return network


class PythonListener:
    def __init__(self, position=0, **options):
        self.network = create_idle_network(get_small_settings())
        self.sensor_index = self.network.idle_sensors[position]
        self._agent = self.network.start_sensor(self.sensor_index, **options)
        self.receiver = self._agent.listener.receiver

    def run_until(self, time_s):
        self.network.clock.advance_time(time_s - self.network.clock.time_s)

    def get_release_number(self):
        return self._agent.models.verified_release_number

    def count_news(self):
        return self._agent.host.counters["signal_news_received"]

    def count_pages(self):
        return self._agent.host.counters["signal_pages_received"]


class ListeningBoard(Layers):
    """It follows the porting guide's main loop. `settings` select the build."""

    def __init__(
        self, network, settings, sensor_index, drift_ppm=0.0, has_carrier_detection=True, **config_overrides
    ):
        network.enrollment = replace(
            network.enrollment, shared_clips=create_network().enrollment.shared_clips
        )
        super().__init__(network, sensor_index, library=load_library(settings), **config_overrides)
        self._rate = 1 + 1e-6 * drift_ppm
        self.receiver, self._frames = CarrierReceiver(network), deque()
        if not has_carrier_detection:
            self.board.detect_carrier = type(self.board.detect_carrier)()
            self.board.suspend_receiver = type(self.board.suspend_receiver)()
        assert self.start("maskvote_start_sensor") is Status.OK

    def run_until(self, time_s):
        clock = self.network.clock
        while clock.time_s < time_s:
            if sleep_ms := self.call("maskvote_get_sleep_ms"):
                clock.advance_time(min(sleep_ms / 1000 / self._rate, time_s - clock.time_s + 1e-6))
            else:
                assert self.call("maskvote_run_wake") == Status.OK
                self._suspend_receiver(0)

    def get_release_number(self):
        return self.call("maskvote_get_release_number")

    def count_events(self, name):
        return sum(event[0] == name for event in self.events)

    def _read_counter_ms(self):
        return math.floor(1000 * self._rate * (self.network.clock.time_s - self.counter_origin_s))

    def _detect_carrier(self, gateway):
        assert self.receiver.start_s is None, "the receiver is on during a sample"
        results = []
        self.receiver.sample_carrier(gateway[0].index, results.append)
        self.network.clock.advance_time(SAMPLE_S + 1e-9)
        return results[0]

    def _suspend_receiver(self, duration_ms):
        if self.receiver.start_s is not None:
            self.receiver.stop_listening()
        self._frames.clear()
        self.network.clock.advance_time(duration_ms / 1000 / self._rate)

    def _receive_broadcast(self, gateway, buffer, capacity_bytes, timeout_ms):
        if self.receiver.start_s is None:
            self.receiver.start_listening(gateway[0].index, self._frames.append)
        if not self._frames:
            self.network.clock.advance_time(0.001)
        if not self._frames or len(data := self._frames.popleft()) > capacity_bytes:
            return 0
        ctypes.memmove(buffer, data, len(data))
        return len(data)


class CListener(ListeningBoard):
    def __init__(self, position=0, **options):
        network = create_idle_network(get_small_settings())
        super().__init__(network, get_small_settings(), network.idle_sensors[position], **options)

    def count_news(self):
        return self.count_events("news_received")

    def count_pages(self):
        return self.count_events("page_received")
