"""Compares ways to replicate the table of pair keys after single enrollments (journal/part-patches.md).

Usage: python -m experiments.part_deltas [--sensors 2000000] [--gateways 80] [--enrollments 3]
                                         [--designs whole zlib chunks gateway_parts patches]
"""

import argparse
import time
import zlib

import msgspec
import numpy as np

from maskvote.consensus.chain import compute_hash, create_entry
from maskvote.consensus.patched_parts import PatchedParts
from maskvote.protocol.sealed_keys import KEY_GENERATION_COUNT, SealedKeys

CHUNK_SIZE_BYTES = 2**16
encode = msgspec.msgpack.encode


def split_chunks(table, _):
    data = encode(table)
    offsets = range(0, len(data), CHUNK_SIZE_BYTES)
    return {f"keys_{offset}": data[offset : offset + CHUNK_SIZE_BYTES] for offset in offsets}


# Each returns the stored parts that replace those of `previous`.
DESIGNS = {
    "whole": lambda table, _: {"keys": encode(table)},
    "zlib": lambda table, _: {"keys": zlib.compress(encode(table), 1)},
    "chunks": split_chunks,
    "gateway_parts": lambda table, _: {f"keys_{gateway}": encode(keys) for gateway, keys in table.items()},
    "patches": lambda table, previous: previous.patch_part("keys", encode(table), 0),
}


def add_keys(table, gateway, sensors, generator):
    held, key_ids = table.get(gateway, SealedKeys(gateway, 0, b"")), sensors * KEY_GENERATION_COUNT
    keys = held.encrypted_keys + generator.bytes(16 * len(sensors))
    table[gateway] = SealedKeys(gateway, 0, held.key_ids + key_ids.tobytes(), keys)


def measure_design(name, sensor_count, gateway_count, enrollment_count):
    generator, table = np.random.default_rng(0), {}
    districts = generator.integers(gateway_count, size=sensor_count)
    for gateway in range(gateway_count):
        is_served = (districts == gateway) | (districts == (gateway - 1) % gateway_count)
        add_keys(table, gateway, np.flatnonzero(is_served), generator)
    entry, stored = create_entry(None, 0, b"", DESIGNS[name](table, PatchedParts({}, {})))
    parts, sizes_bytes, durations_s = PatchedParts(entry.part_hashes, stored), [], []
    for sensor in range(sensor_count, sensor_count + enrollment_count):
        district = int(generator.integers(gateway_count))
        for gateway in (district, (district + 1) % gateway_count):
            add_keys(table, gateway, np.array([sensor]), generator)
        start_s = time.process_time()
        entry, changed = create_entry(entry, entry.index + 1, b"", DESIGNS[name](table, parts))
        added = [data for part_hash, data in changed.items() if part_hash not in stored]
        stored = {key: changed[key] if key in changed else stored[key] for key in entry.part_hashes.values()}
        parts = PatchedParts(entry.part_hashes, stored, parts)
        durations_s.append(time.process_time() - start_s)
        sizes_bytes.append(len(encode(entry)) + sum(map(len, added)))
    assert name != "patches" or compute_hash(parts["keys"]) == compute_hash(encode(table))
    median, mean, p99, *largest = (
        np.median(sizes_bytes),
        np.mean(sizes_bytes),
        np.percentile(sizes_bytes, 99),
        *sorted(sizes_bytes)[-2:],
    )
    print(
        f"{name}: bytes: median {median:,.0f}, mean {mean:,.0f}, p99 {p99:,.0f}, two largest {largest}, "
        f"the last of which in enrollment {np.argmax(sizes_bytes) + 1}; "
        f"median CPU {np.median(durations_s):.3f} s",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in {"sensors": 2_000_000, "gateways": 80, "enrollments": 3}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--designs", nargs="+", choices=list(DESIGNS), default=list(DESIGNS))
    options = parser.parse_args()
    for design in options.designs:
        measure_design(design, options.sensors, options.gateways, options.enrollments)
