"""The `maskvote sensor` process receives a broadcast on the loopback network."""

import asyncio
import json
import socket
import sys

import pytest

from maskvote.sensor.config import GatewayAddress, SensorConfig, write_enrollment
from tests.firmware.board import create_network
from tests.sensor.broadcast_harness import BroadcastNetwork
from tests.sensor.radio_harness import SETTINGS, format_sensor_config, get_secret, serve_udp


@pytest.mark.parametrize("options", [(), ("--once",)])
def test_a_sensor_process_gets_a_broadcast_release(tmp_path, options):
    async def run_sensor(address):
        # The guard and the jitter allow for a loaded machine.
        network = BroadcastNetwork(
            period_s=10, broadcast_address=address, broadcast_guard_s=2, broadcast_interval_s=6
        )
        network.gateways[0].sender.stop()
        network.end_schedule()
        network.publish_release()
        async with serve_udp(network) as ports, asyncio.timeout(300):
            config = SensorConfig(
                sensor_index=(index := network.idle_sensors[0]),
                secret=get_secret(index).hex(),
                gateways=(GatewayAddress(0, f"127.0.0.1:{ports[0]}"),),
                seconds_per_hour=600,
                broadcast_address=address,
                broadcast_jitter_s=2,
            )
            (tmp_path / "sensor.toml").write_text(format_sensor_config(config))
            command = sys.executable, "-m", "maskvote", "sensor", tmp_path / "sensor.toml", *options
            process = await asyncio.create_subprocess_exec(
                *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
            )
            try:
                while json.loads(await process.stderr.readline())["message"] != "release_accepted":
                    pass
                assert json.loads(await process.stderr.readline())["message"] == "broadcast_received"
                if options:
                    assert float((await process.communicate())[0]) > 100 and process.returncode == 0
            finally:
                if process.returncode is None:
                    process.kill()
                    await process.wait()

    write_enrollment(tmp_path / "enrollment.bin", create_network(SETTINGS).enrollment)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as reserved:  # No other test gets its port.
        reserved.bind(("127.0.0.1", 0))
        asyncio.run(run_sensor(f"127.255.255.255:{reserved.getsockname()[1]}"))
