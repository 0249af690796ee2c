"""The revocation list's content, and the patches that bring it to the gateways."""

import zlib

import msgspec
import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.cloud.gateways.revocations import build_revocations
from maskvote.cloud.state import commands
from maskvote.cloud.state.revocation_codec import CHUNK_SIZE_BYTES, decode_revocations, encode_revocations
from maskvote.cloud.state.revocation_list import RevocationList
from maskvote.protocol.byte_patches import create_patch, measure_patch
from maskvote.protocol.registry import NodeRecord
from maskvote.protocol.revocation_messages import RevocationsPatch, SignedRevocations
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_restored_revocations import wait_for_receipts


def create_records(count):
    return tuple(NodeRecord(f"gateway-{index}.example:1", f"10.0.0.{index}:2") for index in range(count))


def create_list(records, sensor_count, revoked=(), rotated=()):
    is_revoked, generations = np.zeros(sensor_count, np.bool_), np.zeros(sensor_count, "<u2")
    is_revoked[list(revoked)], generations[list(rotated)] = True, 1
    bitmap = np.packbits(is_revoked).tobytes()
    return RevocationList(
        gateways=tuple(records), revoked_sensors=bitmap, key_generations=generations.tobytes()
    )


@settings(max_examples=40, deadline=None)
@given(st.integers(0, 150), st.integers(0, 70), st.integers(1, 9 * CHUNK_SIZE_BYTES), st.data())
def test_list_survives_its_encoding(genesis_count, added_count, sensor_count, data):
    changed = data.draw(st.sets(st.integers(0, 220)))
    records = create_records(genesis_count + added_count)
    listed = [replace(record, generation=int(index in changed)) for index, record in enumerate(records)]
    sensors = st.lists(st.integers(0, sensor_count - 1) | st.just(sensor_count - 1))
    expected = create_list(listed, sensor_count, data.draw(sensors), data.draw(sensors))
    genesis = records[:genesis_count]
    assert decode_revocations(encode_revocations(expected, genesis), genesis) == expected


def test_content_of_release_0_3_0_decodes():
    expected = create_list(create_records(3), 10, [4], [5])
    assert decode_revocations(zlib.compress(msgspec.msgpack.encode(expected)), ()) == expected


def test_size_follows_the_changes_and_a_patch_follows_the_last_one():
    genesis, sensor_count, rng = create_records(4000), 2_000_000, np.random.default_rng(1)
    assert len(encode_revocations(create_list(genesis, sensor_count, [5]), genesis)) < 400
    records = [replace(record, is_enrolled=index % 4 > 0) for index, record in enumerate(genesis)]
    revoked, rotated = rng.integers(sensor_count, size=(2, 20_000)).tolist()
    base = encode_revocations(create_list(records, sensor_count, revoked, rotated), genesis)
    records[2001] = replace(records[2001], generation=1)
    content = encode_revocations(
        create_list(records, sensor_count, [*revoked, 7], [*rotated, 10**6]), genesis
    )
    assert measure_patch(create_patch(base, content)) < len(content) / 10


def record_lists(cluster):
    sent, observe_message = [], cluster.backhaul.on_send

    def record_message(sender, message):
        observe_message(sender, message)
        if isinstance(message, SignedRevocations | RevocationsPatch):
            sent.append(type(message))

    cluster.backhaul.on_send = record_message
    return sent


def check_held_lists(cluster):
    wait_for_receipts(cluster)
    cluster.scheduler.run_for(1)
    genesis_gateways = cluster.leader.revocations._genesis_gateways
    for gateway in cluster.gateways:
        content = gateway.node._revocations._held.content
        assert decode_revocations(content, genesis_gateways) == build_revocations(cluster.state)


def test_later_lists_are_patches_also_after_a_failover_and_a_gateways_outage():
    cluster = Cluster(gateway_count=4, sensor_count=8)
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    check_held_lists(cluster)
    sent = record_lists(cluster)
    cluster.find_leader().kill()
    cluster.gateways[0].kill()
    for name in ("sensor-1", "sensor-2"):
        cluster.run_command(commands.RevokeSensors([name]))
    cluster.gateways[0].boot()
    check_held_lists(cluster)
    assert set(sent) == {RevocationsPatch}
    cluster.restore_after_disk_loss(cluster.take_backup())
    check_held_lists(cluster)


def test_patch_for_another_base_ends_the_session_and_the_whole_list_follows():
    cluster = Cluster(sensor_count=6)
    cluster.run_command(commands.RevokeSensors(["sensor-0"]))
    check_held_lists(cluster)
    store, sent = cluster.gateways[0].node._revocations, record_lists(cluster)
    store._held = replace(store._held, content=bytes(len(store._held.content)))
    cluster.run_command(commands.RevokeSensors(["sensor-1"]))
    check_held_lists(cluster)
    assert sent.count(SignedRevocations) == 1
