"""Nodes that are started by their own commands and run on wall-clock deadlines."""

import resource
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress

import pytest
import tomli_w

from maskvote.cloud.api.client import ApiClient
from maskvote.model.settings import DEFAULT_MIN_VOTE_CLIP_COUNT
from maskvote.protocol.config import read_toml, split_address
from maskvote.protocol.sensor_messages import HASH_PREFIX_SIZE_BYTES, FetchRequest, Participation, Vote
from maskvote.protocol.versions import compute_version_hash
from maskvote.protocol.votes import VoteStatus
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.runtime.store import STORE_FILE_NAME
from maskvote.sensor.client import GatewayClient, Progress
from maskvote.sensor.config import load_enrollment
from tests.provisioning.running_cluster import provision, wait_until
from tests.simulation.scenario_runs import COMMAND
from tests.upgrade.clips import write_clips

WRONG_CLOCK_PROGRAM = """
import time
from maskvote.cli.main import run_cli
get_true_time = time.time
time.time = lambda: get_true_time() + {offset_s}
run_cli()
"""


@pytest.fixture
def start_node(tmp_path):
    """Return a function that starts one role, with its output in a log file beside the configuration."""
    with ExitStack() as stack:

        def start_process(role, config_file, clock_offset_s=0):
            wrong_clock = (sys.executable, "-c", WRONG_CLOCK_PROGRAM.format(offset_s=clock_offset_s))
            log = stack.enter_context(config_file.with_suffix(".log").open("a"))
            command = [*(wrong_clock if clock_offset_s else COMMAND), role, config_file]
            process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(process.kill)
            return process

        yield start_process


def wait_for_log_text(config_file, text, count=1):
    wait_until(
        lambda: config_file.with_suffix(".log").read_text().count(text) >= count, f"{text} from {config_file}"
    )


def test_training_finishes_on_wall_clock_deadlines_despite_wrong_clocks(tmp_path, start_node):
    cluster = provision(tmp_path / "cluster", ["north", "south"], sensors_per_district=1, round_count=3)
    gateway_file = cluster.gateway_config_files[0]
    config = read_toml(gateway_file)  # The address that it binds, the advertised one and its name all differ.
    config["bind_address"] = config["bind_address"].replace("127.0.0.1", "localhost")
    gateway_file.write_text(tomli_w.dumps(config))
    nodes = [start_node("gateway", gateway_file, clock_offset_s=86400)]
    wait_for_log_text(gateway_file, "cannot keep a session to cloud-0")
    nodes.append(start_node("gateway", cluster.gateway_config_files[1], clock_offset_s=-86400))
    nodes += [start_node("cloud", path) for path in cluster.cloud_config_files]
    bootstrap_cluster(cluster.directory)
    sensor_files = sorted((cluster.directory / "sensors").glob("*.toml"))
    for seed, path in enumerate(sensor_files):
        write_clips(tmp_path / path.stem, seed, [8000] * DEFAULT_MIN_VOTE_CLIP_COUNT)
        path.write_text(tomli_w.dumps(read_toml(path) | {"recordings_directory": str(tmp_path / path.stem)}))
    nodes += [start_node("sensor", path, clock_offset_s=-(10**9)) for path in sensor_files]

    client = ApiClient(cluster.operator_config_file, 60)
    wait_until(lambda: (progress := client.get_status().progress) and progress.version == 3, "version 3")
    wait_until(
        lambda: (progress := client.get_status().progress) and progress.phase == "finished",
        "the end of training",
    )
    for path in sensor_files:
        wait_for_log_text(path, '"outcome":"COUNTED"', 3)
    for process in nodes:
        process.terminate()
    assert [process.wait(60) for process in nodes] == [0] * 7


def exchange_request(client, address):
    """Return the gateway's answer to the request that `client` has started, or None if it has stopped."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket, suppress(ConnectionRefusedError):
        udp_socket.connect(split_address(address))
        udp_socket.settimeout(0.5)
        for _ in range(60):
            udp_socket.send(client.build_datagram())
            with suppress(TimeoutError):
                if not isinstance(result := client.handle_datagram(udp_socket.recv(2048)), Progress):
                    return result
    return None


@pytest.mark.skipif(
    not hasattr(resource, "prlimit"), reason="needs prlimit to limit a running process's files"
)
def test_gateway_with_a_full_disk_stops_with_a_message_and_acknowledges_only_what_it_stored(
    tmp_path, start_node
):
    cluster = provision(tmp_path / "cluster", ["only"], sensors_per_district=100, round_period_s=3600)
    (gateway_file,) = cluster.gateway_config_files
    clouds = [start_node("cloud", path) for path in cluster.cloud_config_files]
    gateway = start_node("gateway", gateway_file)
    bootstrap_cluster(cluster.directory)  # It needs all three cloud nodes.
    clouds[2].kill()
    wait_for_log_text(gateway_file, '"serving"')
    limit_bytes = (gateway_file.parent / "state" / f"{STORE_FILE_NAME}-wal").stat().st_size + 100_000
    resource.prlimit(gateway.pid, resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))

    sensor_files = sorted((cluster.directory / "sensors").glob("*.toml"))
    configs, address = [read_toml(path) for path in sensor_files], cluster.topology.gateways[0].client_address
    settings = load_enrollment(
        sensor_files[0].parent / configs[0].get("enrollment_file", "enrollment.bin")
    ).parameters.settings
    prefix = compute_version_hash(cluster.genesis_version)[:HASH_PREFIX_SIZE_BYTES]
    acknowledged = []
    for config in configs:
        client = GatewayClient(config["sensor_index"], bytes.fromhex(config["secret"]), 0)
        client.start_vote(Vote(1, prefix, 0, bytes(settings.vote_size_bytes)))
        if exchange_request(client, address) is VoteStatus.RECEIVED:
            acknowledged.append(client)
    assert 0 < len(acknowledged) < 100
    assert gateway.wait(60) == 4
    last_line = gateway_file.with_suffix(".log").read_text().splitlines()[-1]
    assert last_line.startswith("maskvote: cannot use") and STORE_FILE_NAME in last_line

    start_node("gateway", gateway_file)
    wait_for_log_text(gateway_file, '"serving"', 2)
    for client in acknowledged:
        client.start_fetch(FetchRequest(0, 1, 0))
        assert exchange_request(client, address).participation is Participation.RECEIVED
