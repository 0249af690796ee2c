"""The POSIX port as a process, against gateways on UDP."""

import asyncio
import fcntl
import socket
import subprocess

import pytest
from msgspec.structs import replace

from maskvote.export.provisioning_image import build_image
from maskvote.sensor.config import GatewayAddress
from tests.firmware.board import create_blank_model, create_config, create_network, get_default_settings
from tests.firmware.builds import build_target
from tests.firmware.layers import generate_pcm16
from tests.sensor.broadcast_harness import BroadcastNetwork
from tests.sensor.radio_harness import serve_udp


@pytest.fixture
def run_port(tmp_path):
    program = build_target(create_blank_model(get_default_settings()), "maskvote_posix")
    return lambda *paths: subprocess.run(
        [program, "--once", *paths], cwd=tmp_path, capture_output=True, text=True
    )


def test_records_each_file_once_votes_and_keeps_the_release(run_port, tmp_path):
    network = create_network(period_s=3600)
    network.commit_round()
    network.publish_release()
    for seed, name in enumerate(["a.leak", "b.no_leak", "c.leak", "d.no_leak", "e"]):
        generate_pcm16(seed, 0.5).tofile(tmp_path / f"{name}.raw")
    (tmp_path / "empty.raw").touch()

    async def run_twice():
        async with serve_udp(network) as ports:
            gateways = tuple(GatewayAddress(index, f"127.0.0.1:{port}") for index, port in enumerate(ports))
            config = create_config(network, gateways=gateways, reply_timeout_s=60)
            (tmp_path / "image").write_bytes(build_image(config, network.enrollment))
            return [await asyncio.to_thread(run_port, "image", "flash", ".") for _ in range(2)]

    first, second = asyncio.run(run_twice())
    assert first.returncode == second.returncode == 0 and float(first.stdout) > 0
    assert (
        first.stderr.count("clip_scored") == 5 and "skipping empty.raw: the clip is shorter" in first.stderr
    )
    assert "release_accepted 1" in first.stderr and network.list_voters() == [0]
    assert "clip_scored" not in second.stderr and "release_accepted" not in second.stderr


def test_receives_a_broadcast_at_the_bundle_s_address(run_port, tmp_path):
    async def run_sensor(address):
        # The guard and the jitter allow for a loaded machine.
        options = {"broadcast_address": address, "broadcast_guard_s": 2, "broadcast_interval_s": 6}
        network = BroadcastNetwork(settings=get_default_settings(), period_s=10, **options)
        network.gateways[0].sender.stop()
        network.end_schedule()
        network.publish_release()
        enrollment = replace(network.enrollment, shared_clips=create_network().enrollment.shared_clips)
        async with serve_udp(network) as ports:
            config = create_config(
                network,
                network.idle_sensors[0],
                gateways=(GatewayAddress(0, f"127.0.0.1:{ports[0]}"),),
                seconds_per_hour=200,
                broadcast_address=address,
                broadcast_jitter_s=2,
            )
            (tmp_path / "image").write_bytes(build_image(config, enrollment))
            events = ""
            while "release_accepted" not in events:
                result = await asyncio.to_thread(run_port, "image", "flash")
                if "release_accepted" not in (events := events + result.stderr):
                    assert float(result.stdout) < 60, events
                    await asyncio.sleep(float(result.stdout))
            return events

    with socket.socket(type=socket.SOCK_DGRAM) as reserved:  # No other test gets its port.
        reserved.bind(("127.0.0.1", 0))
        assert "broadcast_received 1" in asyncio.run(
            run_sensor(f"127.255.255.255:{reserved.getsockname()[1]}")
        )


def test_bad_arguments_name_their_cause_and_destroy_nothing(run_port, tmp_path):
    image = build_image(create_config(network := create_network()), network.enrollment)
    (tmp_path / "image").write_bytes(image)
    with (tmp_path / "locked").open("w") as locked:
        fcntl.lockf(locked, fcntl.LOCK_EX)
        for paths, message in {
            ("image",): "usage:",
            ("absent", "flash"): "absent: No such file",
            ("image", "image"): "image: its size is not that of a flash file",
            ("locked", "flash"): "locked: this is no intact output of `maskvote sensor image`",
            ("image", "locked"): "locked: Device or resource busy",
            ("image", "flash", "absent"): "absent: No such file",
        }.items():
            result = run_port(*paths)
            assert result.returncode == 2 and message in result.stderr
    assert (tmp_path / "image").read_bytes() == image
