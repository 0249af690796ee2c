"""The C sensor's records on flash with worn blocks, unreadable units and a device that stops answering."""

import random

import pytest

from tests.firmware.board import Flash, Status
from tests.firmware.layers import start_layers
from tests.firmware.test_storage import fill_records, start_with_flash

RECORD_SIZES_BYTES = {"first_directory": 200, "small": 200, "large": 5000}


def save_records(sensor, rng):
    """Return their contents."""
    contents = {name: rng.randbytes(size_bytes) for name, size_bytes in RECORD_SIZES_BYTES.items()}
    assert all(sensor.save_record(name, content) for name, content in contents.items())
    return contents


def load_records(sensor):
    return {name: sensor.load_record(name) for name in RECORD_SIZES_BYTES}


def run_with_worn_block(block_index, function_name):
    sensor, rng = start_layers(), random.Random(block_index)
    sensor.flash.worn_blocks[block_index] = function_name
    for _ in range(40):
        contents = save_records(sensor, rng)
    assert sensor.flash.failed_write_count and sensor.start() is Status.OK
    assert load_records(sensor) == contents


@pytest.mark.parametrize("function_name", ["program", "erase"])
def test_no_save_fails_with_a_worn_block(function_name):
    for block_index in range(2, 23):
        run_with_worn_block(block_index, function_name)


class FailureRecordingFlash(Flash):
    """`failed_blocks` has the indexes of the blocks that have refused a write."""

    failed_blocks = frozenset()

    def program_bytes(self, offset, data):
        if not (has_succeeded := super().program_bytes(offset, data)):
            self.failed_blocks |= {offset // self.block_size_bytes}
        return has_succeeded


@pytest.mark.parametrize("function_name", ["program", "erase"])
@pytest.mark.parametrize("block_index", [0, 1])
def test_no_save_fails_with_a_worn_superblock(block_index, function_name):
    """Only a directory's relocation writes to the superblock, so a block of each directory is worn too."""
    sensor, rng = start_layers(flash=(flash := FailureRecordingFlash(25))), random.Random(block_index)
    save_records(sensor, rng)
    superblock = flash.data[: 2 * 4096]
    revisions = [int.from_bytes(superblock[offset : offset + 4], "little") for offset in (0, 4096)]
    flash.worn_blocks = {flash.data.index(name) // 4096: "erase" for name in (b"first_directory", b"small")}
    flash.worn_blocks[block_index] = function_name
    for _ in range(100):
        contents = save_records(sensor, rng)
    assert flash.failed_write_count and flash.data[: 2 * 4096] != superblock
    is_appended_to = revisions[block_index] == max(revisions)
    assert (block_index in flash.failed_blocks) == (is_appended_to and function_name == "program")
    assert sensor.start() is Status.OK and load_records(sensor) == contents


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_no_save_fails_once_a_worn_superblock_must_be_erased():
    """With programs of 256 bytes, 16 relocations fill the superblock."""
    sensor, rng = start_with_flash((4096, 256), extra_block_count=20), random.Random(0)
    for _ in range(20):
        sensor.flash.worn_blocks = {0: "erase", 1: "erase"}
        sensor.flash.worn_blocks[sensor.flash.data.index(save_records(sensor, rng)["small"]) // 4096] = (
            "erase"
        )
        for _ in range(40):
            assert sensor.save_record("small", rng.randbytes(200))


@pytest.mark.parametrize(
    ("block_size_bytes", "extra_block_count"), [(2048, 0), (3072, 2), (6144, 2), (8192, 0)]
)
def test_a_flash_that_holds_the_directories_spares_its_superblock(block_size_bytes, extra_block_count):
    sensor = start_with_flash((block_size_bytes, 16), extra_block_count)
    superblock = sensor.flash.data[: 2 * block_size_bytes]
    fill_records(sensor, random.Random(0))
    assert sensor.flash.data[: 2 * block_size_bytes] == superblock


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_a_flash_with_small_blocks_spares_its_superblock():
    test_a_flash_that_holds_the_directories_spares_its_superblock(1024, 0)


def test_the_least_flash_moves_its_busiest_records_and_never_erases_its_superblock():
    sensor, rng = start_layers(), random.Random(0)
    sensor.flash.worn_blocks = {0: "erase", 1: "erase"}
    superblock, erase_count = sensor.flash.data[: 2 * 4096], sensor.flash.erase_count
    while sensor.flash.erase_count < erase_count + 600:  # littlefs moves its metadata after 500.
        assert sensor.save_record("ledger", rng.randbytes(250))
    assert sensor.flash.data[: 2 * 4096] != superblock and not sensor.flash.failed_write_count
    fill_records(sensor, rng)


def test_one_more_block_replaces_a_worn_one_with_all_records_at_their_largest():
    for block_index in (2, 11, 23):
        sensor = start_with_flash((4096, 16), extra_block_count=1)
        sensor.flash.worn_blocks[block_index] = "erase"
        fill_records(sensor, random.Random(block_index))


def test_a_flash_that_refuses_every_write_fails_and_keeps_its_records():
    contents = save_records(sensor := start_layers(), random.Random(0))
    sensor.flash.worn_blocks = dict.fromkeys(range(sensor.flash.block_count), "erase")
    assert not sensor.save_record("large", bytes(5000))
    assert sensor.call("maskvote_run_wake") == Status.FLASH_FAILED
    sensor.flash.worn_blocks = {}
    assert sensor.start() is Status.OK and load_records(sensor) == contents


class InterruptedFlash(Flash):
    """The reads whose indexes are in `failing_reads` fail."""

    read_count, failing_reads = 0, range(0)

    def is_readable(self, offset, size_bytes):
        self.read_count += 1
        return self.read_count - 1 not in self.failing_reads


@pytest.mark.parametrize("failure_count", [1, 2, 5, 10**6])
def test_reads_that_fail_for_a_while_lose_no_record(failure_count):
    contents = save_records(sensor := start_layers(flash=InterruptedFlash(23)), random.Random(0))
    for first_index in range(60):
        sensor.flash.read_count, sensor.flash.failing_reads = (
            0,
            range(first_index, first_index + failure_count),
        )
        assert sensor.start() is (Status.OK if failure_count < 23 else Status.FLASH_FAILED)
        sensor.flash.failing_reads = range(0)
        assert sensor.start() is Status.OK and load_records(sensor) == contents
