"""One gateway sends every type of backhaul message with extreme values, and no other node may end.

    python -m tests.fuzz.extreme_messages --seed 4001 --count 500

A deployed node survives an exception while it handles a gateway's message, but none in a timer, in another
peer's message or at its start. So each run goes on through rounds, reads, a failover and a restart.
"""

import argparse
import logging
import random
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial

import msgspec
from msgspec import inspect

from maskvote.cloud.api.status import build_status
from maskvote.cloud.dispatch.alarm_list import AlarmFilter, AlarmList
from maskvote.cloud.field import queries
from maskvote.errors import StorageError
from maskvote.protocol.backhaul_messages import DECODERS
from maskvote.protocol.report_backhaul import STATUS_SIZE_BYTES, MigratedState, ReportUpload
from maskvote.runtime.links import MALFORMED_FRAME_ERRORS
from tests.field.alarm_harness import create_batch, get_time_s
from tests.fuzz.backhaul_targets import create_unchecked_cluster, wait_for_version
from tests.fuzz.mutation import BYTE_PATTERNS, FLOATS, MUTATION_SIZE_BYTES, mutate_msgpack

LIAR = "gateway-0"
EXTREME_INTEGERS = (-1, -1, -(2**63), 2**16, 2**32, 2**53, 2**63 - 1, 2**64 - 1)
MESSAGE_TYPES = [
    (role, info)
    for role in ("cloud", "gateway")
    for info in inspect.type_info(DECODERS["gateway", role].type).types
]


def draw_value(rng, info):
    """Return a value of this type as MessagePack has it. Most numbers are small, so that some checks pass."""
    draw_item = partial(draw_value, rng)
    match info:
        case inspect.StructType():
            values = {field.encode_name: draw_item(field.type) for field in info.fields}
            if info.array_like:
                return [info.tag] * (info.tag is not None) + list(values.values())
            return values | ({} if info.tag is None else {info.tag_field: info.tag})
        case inspect.NamedTupleType():
            return [draw_item(field.type) for field in info.fields]
        case inspect.UnionType():
            return draw_item(rng.choice(info.types))
        case inspect.TupleType():
            return list(map(draw_item, info.item_types))
        case inspect.CollectionType():
            return [draw_item(info.item_type) for _ in range(rng.randrange(4))]
        case inspect.DictType():
            return {draw_item(info.key_type): draw_item(info.value_type) for _ in range(rng.randrange(4))}
        case inspect.LiteralType():
            return rng.choice(info.values)
        case inspect.EnumType():
            return rng.choice(list(info.cls)).value
        case inspect.BytesType():
            size_bytes = rng.choice([0, 1, 4, 16, 32, 64, STATUS_SIZE_BYTES])
            size_bytes = min(max(size_bytes, info.min_length or 0), info.max_length or size_bytes)
            return (rng.choice([*BYTE_PATTERNS, rng.randbytes(size_bytes)]) * size_bytes)[:size_bytes]
        case inspect.IntType():
            lowest = -(2**63) if info.ge is None else info.ge
            highest = info.le if info.le is not None else (info.lt or 2**64) - 1
            return min(
                max(
                    rng.choice(EXTREME_INTEGERS)
                    if rng.random() < 0.3
                    else rng.randrange(1, 4) - (rng.random() < 0.3),
                    lowest,
                ),
                highest,
            )
        case inspect.FloatType():
            value = rng.choice([*FLOATS, 1.0, 1.0])
            return value if info.le is None else rng.choice([info.le, info.ge or 0.0])
        case inspect.StrType():
            return rng.choice(
                ["", "\0", "cloud-0", "cloud-9", "cloud--1", "gateway-1", "127.0.0.1:1", "a" * 300]
            )
        case inspect.BoolType():
            return rng.random() < 0.5
    return None


def encode_lie(rng, message, message_type):
    """Return a mutation of the honest `message`, or any message of `message_type`."""
    if not isinstance(message, message_type.cls) or rng.random() < 0.1:
        return msgspec.msgpack.encode(draw_value(rng, message_type))
    if isinstance(message, ReportUpload) and rng.random() < 0.5:
        state = msgspec.msgpack.encode(draw_value(rng, inspect.type_info(MigratedState)))
        upload = msgspec.msgpack.decode(msgspec.msgpack.encode(message))
        upload[3] = [[rng.randrange(2), 0, 0, state, True]]
        return msgspec.msgpack.encode(upload)
    mutations = rng.randbytes(rng.randint(1, 2) * MUTATION_SIZE_BYTES)
    return mutate_msgpack(msgspec.msgpack.encode(message), mutations)


def read_views(node):
    """A read that raises would end no node, but would fail for as long as the input stays."""
    msgspec.json.encode(build_status(node))
    queries.evaluate_release(node.field.take_snapshot())
    alarms = AlarmList(node.dispatch.take_snapshot())
    msgspec.json.encode(alarms.build_view(alarms.select_ranks(AlarmFilter())))


def run_lies(seed):
    cluster, rng = create_unchecked_cluster(), random.Random(seed)
    transmit, invented_share = cluster.backhaul.transmit, rng.choice([0.02, 0.2, 1])
    role, message_type = MESSAGE_TYPES[
        seed % len(MESSAGE_TYPES)
    ]  # Lies of other types would end the session.

    def transmit_lies(endpoint, message):
        lies = []
        is_target = (endpoint.transport.name, endpoint.remote.transport.role) == (LIAR, role)
        if is_target and isinstance(message, msgspec.Struct):
            for _ in range(
                rng.randint(1, 3) * (isinstance(message, message_type.cls) or rng.random() < invented_share)
            ):
                with suppress(*MALFORMED_FRAME_ERRORS):
                    lies.append(DECODERS["gateway", role].decode(encode_lie(rng, message, message_type)))
        for item in rng.choice([[message, *lies], [*lies, message], lies]) if lies else [message]:
            transmit(endpoint, item)

    def guard_node(name, kind, _):
        """As `Links.deliver_message` does. The liar's own state does not matter."""
        machine = next((item for item in cluster.servers if item.name == name), None)
        if kind == "booted" and machine is not None:
            handle_message = machine.node.handle_message

            def handle_guarded(peer, message, **options):
                try:
                    handle_message(peer, message, **options)
                except Exception as error:
                    if isinstance(error, StorageError) or LIAR not in (peer, name):
                        raise
                    machine.host.transport.disconnect(peer)

            machine.node.handle_message = handle_guarded

    cluster.backhaul.transmit = transmit_lies
    cluster.event_sinks.append(guard_node)
    cluster.boot_machines()
    for sensor in cluster.sensors[:3]:
        for day in range(-5, -1):
            sensor.node.journal.add_batch(create_batch("L", get_time_s(day)), 0)
    for expected_number in (2, 3, 4):
        wait_for_version(cluster, expected_number)
        cluster.scheduler.run_for(1)
        for cloud in cluster.clouds:
            read_views(cloud.node)
        for machine in [cluster.find_leader()] if expected_number == 2 else cluster.servers:
            machine and machine.kill()
        cluster.scheduler.run_for(1)
        cluster.boot_machines()
    cluster.scheduler.run_for(6)


def describe_failure(seed):
    logging.disable()
    try:
        run_lies(seed)
    except Exception as error:
        frames = [
            frame for frame in traceback.extract_tb(error.__traceback__) if "/maskvote/" in frame.filename
        ]
        return f"{type(error).__name__} in {' < '.join(frame.name for frame in frames[:-4:-1])}", str(error)[
            :150
        ]
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--processes", type=int)
    options, counts = parser.parse_args(), Counter()
    seeds = range(options.seed, options.seed + options.count)
    with ProcessPoolExecutor(options.processes) as pool:
        for seed, failure in zip(seeds, pool.map(describe_failure, seeds), strict=True):
            if failure:
                if not counts[failure[0]]:
                    print(f"seed {seed}:", *failure, flush=True)
                counts[failure[0]] += 1
    print(f"{counts.total()} of {options.count} seeds failed: {dict(counts)}")
    raise SystemExit(bool(counts))


if __name__ == "__main__":
    main()
