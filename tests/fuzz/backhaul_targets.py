"""Fuzz targets for the backhaul: its frames, a cluster in which one gateway lies, and operator commands."""

import random
from contextlib import suppress
from functools import cache

import msgspec

from maskvote.cloud.commands.apply import build_command_change
from maskvote.cloud.state import commands
from maskvote.cloud.state.pair_keys import PAIR_KEYS_PART, add_keys, get_key_table, replace_gateway_keys
from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.protocol import backhaul_messages as messages
from maskvote.protocol.level_diffs import decode_level_diff, encode_level_diff
from maskvote.protocol.sealed_keys import SealedKeys, unseal_secret
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.runtime.framing import FrameReader, encode_frame
from maskvote.runtime.links import MALFORMED_FRAME_ERRORS
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import ANCHOR, create_deployment, derive_key
from tests.fuzz.mutation import MUTATION_SIZE_BYTES, encode_examples, mutate_msgpack
from tests.fuzz.target import Target

MAX_FRAME_SIZE_BYTES = 1024
ROUND_PERIOD_S, ROUND_COUNT, TIMEOUT_S = 2.0, 3, 60.0
GATEWAY_COUNT = 7  # enough districts for the filter of the district tier
SENSOR_DISTRICTS = (0, 0, *range(GATEWAY_COUNT))
STEP_SIZE_BYTES = 1 + MUTATION_SIZE_BYTES


def read_frames(chunks):
    reader = FrameReader(MAX_FRAME_SIZE_BYTES)
    try:
        return [frame for chunk in chunks for frame in reader.read_frames(chunk)]
    except ValueError:
        return None


def check_frames(data):
    frames = read_frames([data])
    assert read_frames(data[start : start + 3] for start in range(0, len(data), 3)) == frames
    for frame in frames or ():
        for decoder in messages.DECODERS.values():
            with suppress(*MALFORMED_FRAME_ERRORS):
                decoder.decode(frame)


def build_frame_seeds():
    examples = encode_examples(*(decoder.type for decoder in messages.DECODERS.values()))
    return [bytes(encode_frame(msgspec.Raw(example))) for example in examples]


def create_unchecked_cluster():
    """The checker assumes honest gateways, so it is detached."""
    cluster = SimulatedCluster(create_deployment(GATEWAY_COUNT, SENSOR_DISTRICTS, ROUND_PERIOD_S), seed=0)
    cluster.checker.observe_event = cluster.backhaul.on_send = lambda *_: None
    for machine in (*cluster.servers, *cluster.sensors):
        machine.disk.on_synced_put = lambda *_: None
    return cluster


def wait_for_version(cluster, expected_number):
    def find_blocker():
        version = max((cloud.node.state.version for cloud in cluster.clouds), key=lambda item: item.number)
        is_done = version.number >= expected_number or not version.is_training
        return None if is_done else f"the latest version is {version.number}"

    cluster.wait_until(find_blocker, TIMEOUT_S)


def check_lying_gateway(data):
    """Each step of `data` passes, drops, repeats or mutates one message of gateway 0.

    No other node may raise, and rounds must commit.
    """
    cluster = create_unchecked_cluster()
    transmit = cluster.backhaul.transmit
    steps = [data[start : start + STEP_SIZE_BYTES] for start in range(0, len(data), STEP_SIZE_BYTES)]

    def transmit_mutation(endpoint, message):
        if endpoint.transport.name != "gateway-0" or not isinstance(message, msgspec.Struct) or not steps:
            return transmit(endpoint, message)
        step, decoder = steps.pop(0), messages.DECODERS["gateway", endpoint.remote.transport.role]
        if step[0] < 128:
            with suppress(*MALFORMED_FRAME_ERRORS):
                message = decoder.decode(mutate_msgpack(msgspec.msgpack.encode(message), step[1:]))
        for _ in range({0: 0, 1: 2}.get(step[0] % 32, 1)):
            transmit(endpoint, message)

    cluster.backhaul.transmit = transmit_mutation
    cluster.boot_machines()
    wait_for_version(cluster, ROUND_COUNT)


def list_commands(state):
    district = commands.DistrictAssignment("new", 0, 1)
    learning, trusted = msgspec.msgpack.encode(state.learning), state.log.get_part("trusted")
    return [
        commands.RollBack(0),
        commands.Retrain(trusted),
        commands.Restore(0, learning, trusted, b"", *map(state.log.get_part, ("releases", "release_jobs"))),
        commands.EnrollSensors(["a", "b"], ["new", "district-0"], (district,)),
        commands.RevokeSensors(["sensor-0"]),
        commands.RotateSensorKeys(["sensor-1"]),
        commands.MoveSensors(["sensor-1"], "district-2"),
        commands.AssignDistrict(district),
        commands.EnrollNode(f"gateway-{GATEWAY_COUNT}", 0, "a:1", "a:2"),
        commands.RevokeGateways((1,)),
        commands.EnrollOperator("second", "read-only", 0),
        commands.AddTrusted(encode_clips(LabelledClips(2 * state.trusted.features, state.trusted.labels))),
        commands.Configure(None, 5, 4, False, True, 2),
        commands.ApproveRelease(1),
        commands.ImportLabels(["sensor-0", "sensor-1"], commands.LabelRanges([1, 5], [9, 7], [2, 1])),
    ]


def check_command(data):
    """Mutate the command that `data[0]` selects. It is refused with an InputError, or rounds continue."""
    cluster, results = create_unchecked_cluster(), []
    cluster.boot_machines()
    wait_for_version(cluster, 1)
    node = cluster.find_leader().node
    examples = list_commands(node.state)
    command = examples[sum(data[:1]) % len(examples)]
    try:
        if isinstance(command, commands.Restore) and len(data) % 2:
            command = msgspec.structs.replace(command, learning=mutate_msgpack(command.learning, data[1:]))
        else:
            encoded = mutate_msgpack(msgspec.msgpack.encode(command), data[1:])
            command = msgspec.msgpack.decode(encoded, type=commands.Command)
    except msgspec.DecodeError:
        return
    request, now_s = commands.CommandRequest("command-1", command), node.host.schedule_clock.get_time_s()
    node.submit_change(
        lambda state: build_command_change(state, ANCHOR, FIRST_OPERATOR, request, now_s), results.append
    )
    cluster.wait_until(lambda: None if results else "the command has no result", TIMEOUT_S)
    if not isinstance(results[0], int | InputError):
        raise results[0]
    if node.state.next_parameters.round_period_s == ROUND_PERIOD_S:
        wait_for_version(cluster, node.state.version.number + 2)


@cache
def get_key_state():
    cluster = create_unchecked_cluster()
    cluster.boot_machines()
    return cluster.clouds[0].node.state


def check_sealed_keys(data):
    state = get_key_state()
    with suppress(InputError):
        replace_gateway_keys(state, commands.EnrollNode("gateway-0", 0, "a:1", "a:2", pair_keys=data))
    try:
        keys = msgspec.msgpack.decode(data, type=SealedKeys)
    except (msgspec.DecodeError, ValueError, RecursionError):
        return
    unseal_secret(keys.sealed_secret, derive_key("gateway-0"))
    with suppress(InputError):  # No key is missing, so no addition may change the table.
        assert add_keys(state, [keys]).parts[PAIR_KEYS_PART] == get_key_table(state)


def build_sealed_key_seeds():
    return [msgspec.msgpack.encode(keys) for keys in get_key_table(get_key_state()).values()]


def check_level_diff(data):
    with suppress(ValueError):
        assert len(decode_level_diff(data, bytes(64))) == 64


TARGETS = {
    "level_diff": Target(check_level_diff, lambda: [encode_level_diff(bytes(range(64)), bytes(64))]),
    "sealed_keys": Target(check_sealed_keys, build_sealed_key_seeds),
    "frames": Target(check_frames, build_frame_seeds, MAX_FRAME_SIZE_BYTES),
    "lying_gateway": Target(
        check_lying_gateway, lambda: [random.Random(seed).randbytes(500) for seed in range(4)], 500
    ),
    "command": Target(check_command, lambda: [bytes([index]) for index in range(15)], 10),
}
