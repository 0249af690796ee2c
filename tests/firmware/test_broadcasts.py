"""The C erasure decoder against PyECLib, and the C listener against production gateways."""

import ctypes
import random
from collections import deque

import pytest
from msgspec.structs import replace

from maskvote.gateway.sensor_updates import UpdateCache
from maskvote.protocol.erasure_code import encode_fragments, select_layout
from maskvote.protocol.sensor_messages import FetchRequest
from tests.firmware.board import create_network, create_span, get_default_settings, load_library
from tests.firmware.layers import Layers
from tests.sensor.broadcast_harness import PERIOD_S, BroadcastNetwork, Receiver
from tests.sensor.test_broadcasts import ATTACKS


class ListeningLayers(Layers):
    """Its receiver stays on between consecutive calls of the board."""

    def __init__(self, datagram_bytes=255):
        network = BroadcastNetwork(datagram_bytes, get_default_settings())
        network.parameters, parameters = create_network().parameters, network.parameters  # for one build
        network.enrollment = replace(
            network.enrollment, shared_clips=create_network().enrollment.shared_clips
        )
        super().__init__(network, network.idle_sensors[0])
        network.parameters, self.receiver, self._frames = parameters, Receiver(network), deque()
        self.start()
        self.call("probe_load_listener")

    def fetch_announcement(self):
        is_preferred = bool(self.call("probe_prefers_broadcast"))
        request = FetchRequest(0, supports_sections=True, prefers_broadcast=is_preferred)
        reply, _ = UpdateCache(self.network.gateways[0].node.intake).build_fetch_reply(
            self.sensor_index, request
        )
        self.call("probe_plan_windows", create_span(reply))

    def run_windows(self):
        """Return the charged seconds, and whether the sensor falls back to a download."""
        result, charged_s, clock = (ctypes.c_uint32 * 3)(), 0.0, self.network.clock
        while (window_ms := self.call("probe_get_window_ms")) >= 0:
            clock.advance_time(max(0.0, window_ms / 1000 - clock.time_s))
            self._frames.clear()
            self.receiver.start_listening(0, self._frames.append)
            self.call("probe_run_window", result)
            self.receiver.stop_listening()
            charged_s += result[0] / 1000
        return charged_s, result[1] > 0

    def get_release_number(self):
        self.call("probe_get_numbers", numbers := (ctypes.c_uint32 * 6)())
        return numbers[3]

    def _receive_broadcast(self, gateway, buffer, capacity_bytes, timeout_ms):
        for _ in range(timeout_ms):
            if self._frames and len(data := self._frames.popleft()) <= capacity_bytes:
                ctypes.memmove(buffer, data, len(data))
                return len(data)
            self.network.clock.advance_time(0.001)
        return 0


@pytest.mark.parametrize(
    ("size_bytes", "fragment_bytes"), [(1, 53), (700, 1013), (1650, 244), (6784, 53), (6785, 53), (28672, 53)]
)
def test_the_decoder_inverts_the_library_encoder(size_bytes, fragment_bytes):
    rng, library = random.Random(size_bytes), load_library(get_default_settings())
    data, layout = rng.randbytes(size_bytes), select_layout(size_bytes, fragment_bytes)
    fragments = encode_fragments(data, layout)
    for _ in range(5):
        indexes = rng.choices(range(len(fragments)), k=2 * len(fragments))
        received, buffer = (
            b"".join(fragments[i] for i in indexes),
            ctypes.create_string_buffer(2 * size_bytes),
        )
        arguments = (ctypes.c_uint32 * len(indexes))(*indexes), create_span(received), buffer
        assert library.probe_decode_object(size_bytes, layout.fragment_size_bytes, *arguments) == 0
        assert buffer.raw[:size_bytes] == data


@pytest.mark.parametrize(
    ("datagram_bytes", "loss_rate", "delay_s"), [(64, 0.4, 0), (255, 0, 300), (1024, 0.1, 0)]
)
def test_the_listener_stores_an_announced_release(datagram_bytes, loss_rate, delay_s):
    network = (sensor := ListeningLayers(datagram_bytes)).network
    network.alter_frame = lambda data: [data] * (network.random.random() >= loss_rate)
    sensor.fetch_announcement()
    network.clock.call_later(PERIOD_S + delay_s, lambda: network.commit_round(is_training=False))
    network.clock.call_later(PERIOD_S + delay_s + 0.001, network.publish_release)
    charged_s, falls_back = sensor.run_windows()
    assert sensor.get_release_number() == 1 and not falls_back
    assert 0 < sensor.receiver.sum_listening_s() <= charged_s < sensor.receiver.sum_listening_s() + 0.2


@pytest.mark.parametrize("attack", ATTACKS)
@pytest.mark.parametrize("datagram_bytes", [64, 255])
def test_only_jamming_ends_in_a_download(attack, datagram_bytes):
    network = (sensor := ListeningLayers(datagram_bytes)).network
    network.alter_frame = lambda data: ATTACKS[attack](data) * (network.random.random() >= 0.1)
    network.end_schedule()
    network.publish_release()
    sensor.fetch_announcement()
    flash = bytes(sensor.flash.data)
    charged_s, falls_back = sensor.run_windows()
    assert falls_back == (sensor.flash.data == flash) == (attack == "jamming")
    assert sensor.get_release_number() == (not falls_back)
    limit_s = 6 if (attack, datagram_bytes) == ("wrong_delay", 64) else 5
    assert 0 < sensor.receiver.sum_listening_s() <= charged_s < limit_s
    sensor.start()
    sensor.call("probe_load_listener")
    assert sensor.call("probe_prefers_broadcast") == (not falls_back)
