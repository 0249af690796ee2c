"""Damage to littlefs's metadata leaves each of the C sensor's records current or absent."""

import random
import struct
import zlib

import pytest

from tests.firmware.board import Status
from tests.firmware.layers import start_layers
from tests.firmware.test_storage import fill_records, start_with_flash

RECORD_SIZES_BYTES = {"a_record": 20, "e_record": 200, "k_record": 120, "l_record": 600, "s_record": 5000}
SAVE_COUNT, DAMAGE_COUNT = 80, 100


def test_damaged_metadata_brings_back_no_earlier_content():
    sensor, rng = start_layers(), random.Random(0)
    contents = [rng.randbytes(100) for _ in range(3)]
    for content in contents:
        sensor.save_record("record", content)
    sensor.flash.data[sensor.flash.data.index(contents[1])] ^= 1
    assert sensor.start() is Status.OK and sensor.load_record("record") in (b"", contents[-1])
    assert ("records_lost", 1, 0) in sensor.events


def save_random_records(sensor, rng):
    """Return the last content of each record. A tenth of the saves are deletions."""
    contents = {}
    for name in rng.choices(list(RECORD_SIZES_BYTES), k=SAVE_COUNT):
        contents[name] = rng.randbytes(RECORD_SIZES_BYTES[name] * (rng.random() < 0.9))
        assert sensor.save_record(name, contents[name])
    return contents


def count_lost_records(sensor, contents):
    """Each record must be current or absent, also at a second start."""
    results = []
    for _ in range(2):
        assert sensor.start() is Status.OK
        results.append({name: sensor.load_record(name) for name in contents})
    assert results[0] == results[1] and all(results[0][name] in (b"", contents[name]) for name in contents)
    return sum(results[0][name] != contents[name] for name in contents)


def damage_metadata(geometry, has_ecc):
    sensor, rng = start_with_flash(geometry), random.Random(0)
    contents, flash, lost_count = save_random_records(sensor, rng), sensor.flash, 0
    intact, size_bytes = bytes(flash.data), flash.block_size_bytes
    starts = range(0, len(intact), size_bytes)
    metadata_starts = [start for start in starts if b"_record" in intact[start : start + size_bytes]]
    offsets = [offset for start in metadata_starts for offset in range(start, start + size_bytes)]
    for offset in rng.sample([offset for offset in offsets if intact[offset] != 0xFF], DAMAGE_COUNT):
        flash.data[:], flash.unreadable_offsets = intact, set()
        if has_ecc:
            flash.unreadable_offsets.add(offset - offset % flash.program_size_bytes)
        else:
            flash.data[offset] ^= 1 << rng.randrange(8)
        print(f"{offset=}")
        lost_count += count_lost_records(sensor, contents)

    assert lost_count


@pytest.mark.parametrize("has_ecc", [False, True])
@pytest.mark.parametrize("geometry", [(4096, 16), (4096, 256), (2048, 8), (8192, 16)], ids=str)
def test_no_flipped_bit_or_unreadable_unit_brings_back_earlier_content(geometry, has_ecc):
    damage_metadata(geometry, has_ecc)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_no_earlier_content_returns_without_directories():
    damage_metadata((512, 16), has_ecc=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_no_earlier_content_returns_after_the_loss_of_a_whole_block():
    sensor, rng = start_layers(), random.Random(0)
    for _ in range(40):
        sensor.save_record("record", content := rng.randbytes(200))
    sensor.flash.erase_block(sensor.flash.data.index(content) // 4096 * 4096)
    count_lost_records(sensor, {"record": content})


def test_no_seal_wears_the_first_blocks_of_a_flash_without_directories():
    sensor, rng = start_with_flash((1024, 16)), random.Random(0)
    fill_records(sensor, rng)
    superblock = sensor.flash.data[: 2 * 1024]
    assert all(sensor.save_record("windows", rng.randbytes(100)) for _ in range(20))
    assert sensor.flash.data[: 2 * 1024] == superblock


def test_only_a_seal_with_the_secret_marker_deletes_a_record():
    """A gateway chooses the bytes of a download."""
    sensor = start_layers()
    sensor.save_record("record", b"content")
    own_marker = sensor.load_record("j")[:4]
    for marker, expected in ((bytes(4), b"content"), (own_marker, b"")):
        seal = struct.pack("<4sII16s", marker, 10**6, 0, b"record")
        sensor.save_record("download_0", struct.pack("<I", zlib.crc32(seal) ^ 0xFFFFFFFF) + seal + bytes(300))
        assert sensor.start() is Status.OK and sensor.load_record("record") == expected
    other_sensor = start_layers(secret="11" * 32)
    assert other_sensor.load_record("j")[:4] != own_marker
