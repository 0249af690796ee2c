"""The `maskvote sensor` process gets a rollback from the wake-up signal on the loopback network."""

import asyncio
import json
import socket
import sys

from maskvote.sensor.carrier_file import CarrierSocket
from maskvote.sensor.config import GatewayAddress, SensorConfig, write_enrollment
from tests.firmware.board import create_network
from tests.sensor.broadcast_harness import BroadcastNetwork
from tests.sensor.radio_harness import SETTINGS, format_sensor_config, get_secret, serve_udp


async def read_until(process, message):
    """Return the messages of the log up to `message`."""
    messages = []
    while message not in messages:
        messages.append(json.loads(await process.stderr.readline())["message"])
    return messages


def test_a_sensor_process_gets_a_release_between_its_polls(tmp_path):
    async def run_sensor(address):
        radio = {"bits_per_second": 1e6, "configured_check_interval_s": 16}
        network = BroadcastNetwork(period_s=10, radio=radio, broadcast_address=address)
        network.gateways[0].sender.stop()
        network.end_schedule()
        async with serve_udp(network) as ports, asyncio.timeout(300):
            config = SensorConfig(
                sensor_index=(index := network.idle_sensors[0]),
                secret=get_secret(index).hex(),
                gateways=(GatewayAddress(0, f"127.0.0.1:{ports[0]}"),),
                bits_per_second=1e6,
                broadcast_address=address,
                broadcast_jitter_s=0.5,  # for a loaded machine
                carrier_path=tmp_path / "carrier",
            )
            (tmp_path / "sensor.toml").write_text(format_sensor_config(config))
            command = sys.executable, "-m", "maskvote", "sensor", tmp_path / "sensor.toml"
            process = await asyncio.create_subprocess_exec(*command, stderr=asyncio.subprocess.PIPE)
            try:
                await read_until(process, "wake_ended")
                network.publish_release()
                assert "release_accepted" in await read_until(process, "broadcast_received")
                counters = network.gateways[0].host.counters
                assert counters["signals"] and not counters["broadcast_windows"]
            finally:
                process.kill()
                await process.wait()

    (tmp_path / "carrier").write_text("1\n")
    write_enrollment(tmp_path / "enrollment.bin", create_network(SETTINGS).enrollment)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as reserved:  # No other test gets its port.
        reserved.bind(("127.0.0.1", 0))
        asyncio.run(run_sensor(f"127.255.255.255:{reserved.getsockname()[1]}"))


def test_a_missing_carrier_file_counts_as_a_carrier_and_is_logged_once(tmp_path, caplog):
    async def take_samples():
        receiver, results = CarrierSocket("127.255.255.255:5684", 255, tmp_path / "carrier"), []
        for content in None, None, "0\n", "1\n":
            if content:
                (tmp_path / "carrier").write_text(content)
            receiver.sample_carrier(0, results.append)
        return results

    assert asyncio.run(take_samples()) == [True, True, False, True]
    assert caplog.text.count("carrier_path") == 1
