"""Gateway CPU per sensor exchange, and radio bytes per kind of wake.

Run from the repository root: python -m benchmarks.sensor_link

Real gateway nodes and clients run on an in-memory store and radio, so sockets and fsync are not included.
"""

import gc
import statistics
import time
import tracemalloc

from maskvote.protocol import mask_codec
from maskvote.protocol.sensor_messages import FetchRequest, Vote
from maskvote.protocol.versions import compute_version_hash
from maskvote.sensor.client import GatewayClient
from tests.sensor.radio_harness import RadioNetwork, get_secret

SENSOR_COUNT, REPEAT_COUNT = 2000, 7


def time_exchanges(network, clients):
    """Run one exchange per client; return the gateway's CPU microseconds per exchange."""
    gateway, replies = network.gateways[0], []
    network.transmit = lambda sensor_index, _gateway, _is_uplink, data: replies.append((sensor_index, data))
    requests = [client.build_datagram() for client in clients]
    gc.collect()
    start_s = time.process_time()
    for sensor_index, data in enumerate(requests):
        gateway.service.handle_datagram(data, sensor_index)
    network.clock.advance_time()
    elapsed_s = time.process_time() - start_s
    assert len(replies) == len(clients)
    for sensor_index, data in replies:
        clients[sensor_index].handle_datagram(data)
    return 1e6 * elapsed_s / len(clients)


def measure_gateway_cpu():
    network = RadioNetwork(SENSOR_COUNT)
    network.kill_gateway(1)
    samples = {"hello": [], "first fetch of a session": [], "fetch": [], "vote (with the vote log)": []}
    for _ in range(REPEAT_COUNT):
        clients = [GatewayClient(index, get_secret(index), 0) for index in range(SENSOR_COUNT)]
        network.run_rounds(1, changed_share=0.05)
        version = network.version
        mask_codec.encode_levels(
            version.publication.levels, network.gateways[0].node.intake.get_levels(version.number - 1)
        )
        vote = Vote(version.number + 1, compute_version_hash(version)[:2], 0, network.create_payload())
        for name, values in samples.items():
            for client in clients:
                if name.startswith("vote"):
                    client.start_vote(vote)
                else:
                    client.start_fetch(FetchRequest(version.number - 1))
            values.append(time_exchanges(network, clients))
    for name, values in samples.items():
        print(f"{name}: median {statistics.median(values):.1f} us, worst {max(values):.1f} us")


def measure_session_memory():
    network = RadioNetwork(SENSOR_COUNT)
    tracemalloc.start()
    clients = [GatewayClient(index, get_secret(index), 0) for index in range(SENSOR_COUNT)]
    for client in clients:
        client.start_fetch(FetchRequest(0))
    for _ in range(2):
        time_exchanges(network, clients)
    both_bytes = tracemalloc.get_traced_memory()[0]
    clients.clear()
    gateway_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    print(
        f"Python heap per sensor: gateway {gateway_bytes // SENSOR_COUNT} B, "
        f"client {(both_bytes - gateway_bytes) // SENSOR_COUNT} B"
    )


def measure_wake_bytes():
    """Print what a wake costs besides the levels of a version or release, and the vote's bits."""
    network = RadioNetwork(70_001)
    agent = network.boot_sensor(70_000)

    def measure_wake(name, content_bytes=0):
        network.transmissions.clear()
        network.run_wake(agent)
        print(
            f"{name}: {network.get_total_bytes() - content_bytes} B in {len(network.transmissions)} datagrams"
        )

    agent.is_abstaining = True
    measure_wake("first contact")
    measure_wake("idle poll")
    network.run_rounds(1, changed_share=0)
    agent.is_abstaining = False
    measure_wake("version and vote", network.parameters.settings.vote_size_bytes)
    network.run_rounds(1, changed_share=0, is_training=False)
    network.publish_release()
    measure_wake("release")


if __name__ == "__main__":
    measure_wake_bytes()
    measure_gateway_cpu()
    measure_session_memory()
