"""The whole sensor on an emulated Cortex-M4; run with -s to print its sizes and instruction counts."""

import asyncio
import socket
import struct
import subprocess

import pytest
from msgspec.structs import replace

from maskvote.export.firmware.ports.cortex_m4.bridge import Clip, Peripherals, run_emulator
from maskvote.export.provisioning_image import build_image
from maskvote.model.features import extract_features
from maskvote.model.model_file import Model, predict_clips
from maskvote.sensor.config import GatewayAddress
from tests.firmware.board import (
    build_initial_image,
    create_blank_model,
    create_config,
    create_network,
    get_default_settings,
    get_self_trained_settings,
)
from tests.firmware.builds import build_target
from tests.firmware.layers import encode_version, generate_pcm16, start_layers
from tests.firmware.test_broadcast_wakes import schedule_release
from tests.firmware.test_broadcasts import ListeningLayers
from tests.sensor.broadcast_harness import BroadcastNetwork
from tests.sensor.radio_harness import serve_udp
from tests.toolchains import cortex_m_toolchain  # noqa: F401

FLASH_LIMIT_BYTES, RAM_LIMIT_BYTES, CLIP_COUNT = 240_000, 104_000, 6
STACK_LIMIT_BYTES = 8000  # as in porting.md

pytestmark = pytest.mark.usefixtures("cortex_m_toolchain")


class SimulatedPeripherals(Peripherals):
    """The radio and the counter are those of one sensor of a RadioNetwork."""

    def __init__(self, network, sensor_index=0):
        super().__init__()
        self.network, self.sensor_index, self.inbox = network, sensor_index, []
        network.agents[sensor_index] = self

    def handle_datagram(self, _, data):
        self.inbox.append(data)

    def send_datagram(self, gateway_index, host, port, data):
        self.network.transmit(self.sensor_index, gateway_index, True, data)

    def receive_datagram(self, gateway_index, timeout_ms):
        self.wait_for_wake(min(timeout_ms, 100))
        return self.inbox.pop(0) if self.inbox else b""

    def read_counter_ms(self):
        return round(1000 * self.network.clock.time_s)

    def wait_for_wake(self, duration_ms):
        self.network.clock.advance_time(duration_ms / 1000)

    def list_values(self, name):
        return [event.first_value for event in self.events if event.name == name]


class ListeningPeripherals(SimulatedPeripherals):
    def __init__(self, host_sensor):
        super().__init__(host_sensor.network, host_sensor.sensor_index)
        self.receiver, self.frames = host_sensor.receiver, []

    def receive_broadcast(self, host, port, timeout_ms):
        assert f"{host}:{port}" == self.network.parameters.radio.broadcast_address
        if self.receiver.start_s is None:
            self.receiver.start_listening(0, self.frames.append)
        self.wait_for_wake(min(timeout_ms, 5))
        return self.frames.pop(0) if self.frames else b""

    def stop_listening(self):
        if self.receiver.start_s is not None:
            self.receiver.stop_listening()
        self.frames.clear()


def run_until(sleeps, is_done):
    assert any(is_done() for _ in zip(range(30), sleeps, strict=False))


@pytest.mark.parametrize("get_settings", [get_default_settings, get_self_trained_settings])
def test_sensor_fits_and_agrees_with_the_host_and_with_predict(tmp_path, get_settings):
    host_sensor = start_layers(network := create_network(get_settings(), sensor_count=1))
    settings, peripherals = network.parameters.settings, SimulatedPeripherals(network)
    firmware = build_target(create_blank_model(settings), "maskvote_cortex_m4", "cortex_m4")
    (tmp_path / "image").write_bytes(host_sensor.image)
    waveforms = [generate_pcm16(seed, 1) for seed in range(CLIP_COUNT)]
    features = extract_features([samples / 2**15 for samples in waveforms], 8000)
    clips = [Clip(samples.tobytes(), 1 + index % 2) for index, samples in enumerate(waveforms)]
    network.commit_round()
    network.publish_release()
    with run_emulator(firmware, tmp_path / "image", peripherals) as sleeps:
        peripherals.clips += clips
        run_until(sleeps, lambda: network.list_voters() and peripherals.list_values("release_accepted"))
        peripherals.is_reset_due = True
        run_until(sleeps, lambda: peripherals.list_values("started") == [0, 1])
        peripherals.clips += clips
        run_until(sleeps, lambda: not peripherals.clips)

    scores = [
        struct.unpack("<f", struct.pack("<I", bits))[0] for bits in peripherals.list_values("clip_scored")
    ]
    publications = network.enrollment.genesis.publication, network.release.publication
    expected = [
        score for item in publications for score in predict_clips(Model(settings, item, 0), features)[0]
    ]
    assert scores == pytest.approx(expected, abs=1e-4)

    host_sensor.apply_sections(encode_version(network))
    for row, clip in zip(features, clips, strict=True):
        host_sensor.add_clip(row, clip.label)
    payloads = network.list_event_values("vote_stored", "payload")[0], host_sensor.compute_vote()[0].payload
    assert (
        int.from_bytes(payloads[0]) ^ int.from_bytes(payloads[1])
    ).bit_count() < settings.vote_bit_count / 100

    sizes = subprocess.check_output(["arm-none-eabi-size", firmware], text=True).splitlines()[1]
    text_bytes, data_bytes, bss_bytes = map(int, sizes.split()[:3])
    flash_bytes = (
        text_bytes + data_bytes,
        len(build_initial_image(network)),
        peripherals.events[0].second_value,
    )
    stack_bytes = max(event.second_value for event in peripherals.events if event.name.endswith("_cost"))
    ram_bytes = data_bytes + bss_bytes, stack_bytes
    print(f"\nflash of code, image and storage: {flash_bytes} B; static RAM and stack: {ram_bytes} B")
    print("instructions:", {name: peripherals.list_values(name) for name in ("clip_cost", "wake_cost")})
    assert sum(flash_bytes) <= FLASH_LIMIT_BYTES and sum(ram_bytes) <= RAM_LIMIT_BYTES
    assert stack_bytes <= STACK_LIMIT_BYTES


def test_sensor_receives_a_broadcast_release(tmp_path):
    peripherals = ListeningPeripherals(host_sensor := ListeningLayers())
    firmware = build_target(create_blank_model(get_default_settings()), "maskvote_cortex_m4", "cortex_m4")
    (tmp_path / "image").write_bytes(host_sensor.image)
    schedule_release(peripherals.network)
    with run_emulator(firmware, tmp_path / "image", peripherals) as sleeps:
        run_until(sleeps, lambda: peripherals.list_values("broadcast_received") == [1])
    assert max(event.second_value for event in peripherals.events if event.name == "wake_cost") < 8000


def test_sensor_gets_a_release_from_the_wake_up_signal_on_the_loopback_network(tmp_path):
    firmware = build_target(create_blank_model(get_default_settings()), "maskvote_cortex_m4", "cortex_m4")
    peripherals = Peripherals()

    async def await_event(sleeps, name):
        while name not in [event.name for event in peripherals.events]:
            await asyncio.to_thread(next, sleeps)

    async def run_sensor(address):
        radio = {"bits_per_second": 1e6, "configured_check_interval_s": 16}
        network = BroadcastNetwork(255, get_default_settings(), 10, radio, broadcast_address=address)
        network.gateways[0].sender.stop()
        network.end_schedule()
        enrollment = replace(network.enrollment, shared_clips=create_network().enrollment.shared_clips)
        async with serve_udp(network) as ports, asyncio.timeout(300):
            config = create_config(
                network,
                network.idle_sensors[0],
                gateways=(GatewayAddress(0, f"127.0.0.1:{ports[0]}"),),
                bits_per_second=1e6,
                broadcast_address=address,
                broadcast_jitter_s=0.5,  # for a loaded machine
            )
            (tmp_path / "image").write_bytes(build_image(config, enrollment))
            with run_emulator(firmware, tmp_path / "image", peripherals) as sleeps:
                await await_event(sleeps, "wake_cost")
                network.publish_release()
                await await_event(sleeps, "news_received")
        assert not network.gateways[0].host.counters["broadcast_windows"]

    with socket.socket(type=socket.SOCK_DGRAM) as reserved:  # No other test gets its port.
        reserved.bind(("127.0.0.1", 0))
        asyncio.run(run_sensor(f"127.255.255.255:{reserved.getsockname()[1]}"))
    *_, release, _, cost = peripherals.events
    print(f"\ninstructions of the check that has received the release: {cost.first_value}")
    assert release[:2] == ("release_accepted", 1) and cost.second_value <= STACK_LIMIT_BYTES


def test_bridge_listens_only_until_the_next_sleep():
    peripherals = Peripherals()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))  # No other test gets its port.
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, True)
        address = "127.255.255.255", sender.getsockname()[1]
        for frame in (b"first", b"second"):
            assert peripherals.receive_broadcast(*address, 0) == b""
            sender.sendto(frame, address)
            assert peripherals.receive_broadcast(*address, 60_000) == frame
            sender.sendto(b"unread", address)
            peripherals.stop_listening()
