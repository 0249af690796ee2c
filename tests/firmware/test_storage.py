"""The C sensor's start, records and clip store."""

import ctypes
import random
import re
from bisect import bisect_right

import pytest
from msgspec.structs import replace

from maskvote.export.c_source import generate_c_sources
from maskvote.export.provisioning_image import build_image
from maskvote.protocol.field_messages import LabelValue
from tests.firmware.board import (
    Flash,
    Status,
    create_blank_model,
    create_config,
    create_network,
    get_default_settings,
    load_library,
)
from tests.firmware.layers import Layers, ModelKind, encode_version, get_site_features, start_layers

CLIPS_PER_PAGE = 7  # with the 80 bands of the default settings
CLIP_CAPACITY = 8 * CLIPS_PER_PAGE
MAX_INLINE_BYTES = 252  # A larger record takes whole blocks.


def test_image_omits_a_version_0_that_the_library_has():
    network, levels = create_network(), get_default_settings().initial_levels
    genesis = replace(network.version, publication=replace(network.version.publication, levels=levels))
    network.enrollment = replace(network.enrollment, genesis=genesis)
    sensor = start_layers(network)
    assert len(sensor.image) < 4000 and sensor.load_levels(ModelKind.GENESIS) == levels


def test_image_with_any_damage_is_refused():
    sensor = Layers(create_network())
    image = sensor.image
    for index in [*range(16), *range(16, len(image), 97), len(image) - 1]:
        for sensor.image in (image[:index], image[:index] + bytes([image[index] ^ 1]) + image[index + 1 :]):
            assert sensor.start() is Status.INVALID_IMAGE
    assert sensor.flash.write_count == 0
    sensor.image = image + b"\xff" * 100
    assert sensor.start() is Status.OK


def test_image_of_another_model_is_refused():
    sensor = Layers(network := create_network())
    parameters = replace(network.parameters, settings=replace(network.parameters.settings, seed=99))
    sensor.image = build_image(create_config(network), replace(network.enrollment, parameters=parameters))
    assert sensor.start() is Status.WRONG_MODEL


@pytest.mark.parametrize("version", [b"seventeen letters", b"1.0\n", "1.0\u00df".encode()])
def test_invalid_software_version_is_refused(version):
    (sensor := Layers(create_network())).board.software_version = version
    assert sensor.start() is Status.INVALID_SOFTWARE_VERSION


@pytest.mark.parametrize(
    ("field", "value", "expected"),
    [
        ("flash_block_count", 8, Status.TOO_FEW_BLOCKS),
        ("flash_block_count", 2**19, Status.TOO_MANY_BLOCKS),
        ("flash_block_size_bytes", 256, Status.INVALID_BLOCK_SIZE),
        ("flash_block_size_bytes", 4000, Status.INVALID_BLOCK_SIZE),
        ("flash_program_size_bytes", 3, Status.INVALID_PROGRAM_SIZE),
        ("flash_program_size_bytes", 0, Status.INVALID_PROGRAM_SIZE),
        *[(f"{verb}_datagram", 0, Status.MISSING_RADIO_FUNCTION) for verb in ("send", "receive")],
        *[(f"{verb}_flash", 0, Status.MISSING_FLASH_FUNCTION) for verb in ("read", "program", "erase")],
        *[
            (name, 0, Status.MISSING_INPUT_FUNCTION)
            for name in ("read_counter_ms", "fill_random", "read_audio")
        ],
    ],
)
def test_invalid_board_is_refused_with_a_description_that_names_the_field(field, value, expected):
    sensor = Layers(create_network())
    setattr(sensor.board, field, type(getattr(sensor.board, field))(value))
    assert sensor.start() is expected and sensor.call("maskvote_run_wake") == expected
    sensor.library.maskvote_describe_status.restype = ctypes.c_char_p
    assert field in sensor.library.maskvote_describe_status(expected).decode()


def test_a_driver_that_wraps_writes_within_a_page_is_distinguished_from_one_that_fails():
    class WrappingFlash(Flash):
        def program_bytes(self, offset, data):
            for index, byte in enumerate(data):
                self.data[offset // 64 * 64 + (offset + index) % 64] &= byte
            return True

    assert Layers(create_network(), flash=WrappingFlash(23)).start() is Status.FILE_SYSTEM_FAILED
    (flash := Flash(23)).cut_write_index = 1
    assert Layers(create_network(), flash=flash).start() is Status.FLASH_FAILED


@pytest.mark.parametrize(("block_size_bytes", "expected"), [(512, 171), (2048, 42), (4096, 23), (65536, 19)])
def test_least_block_counts_are_those_of_the_porting_guide(block_size_bytes, expected):
    assert load_library(get_default_settings()).maskvote_get_min_block_count(block_size_bytes) == expected


def test_state_of_another_sensor_or_geometry_is_refused_and_kept():
    flash = start_layers(network := create_network()).flash
    assert Layers(network, flash=flash, secret="11" * 32).start() is Status.OK
    write_count = flash.write_count
    assert Layers(network, sensor_index=1, flash=flash).start() is Status.FOREIGN_STATE
    flash.block_count += 1
    assert Layers(network, flash=flash).start() is Status.FOREIGN_GEOMETRY
    assert flash.write_count == write_count


def test_state_of_another_format_is_refused():
    sensor = start_layers()
    sensor.save_record("owner", b"\xff" + sensor.load_record("owner")[1:])
    assert sensor.start() is Status.FOREIGN_BUILD


def test_a_damaged_record_counts_as_absent_and_can_be_saved_again():
    sensor, content = start_layers(), random.Random(0).randbytes(3000)
    sensor.save_record("record", content)
    write_count = sensor.flash.write_count
    assert sensor.save_record("record", content) and sensor.flash.write_count == write_count
    sensor.flash.data[sensor.flash.data.index(content) + 1000] ^= 1
    assert sensor.load_record("record") == b""
    sensor.save_record("record", content)
    assert sensor.load_record("record") == content


def test_a_damaged_version_discards_a_partial_download_once():
    (network := create_network()).commit_round()
    (sensor := start_layers(network)).apply_sections(encode_version(network))
    sensor.save_record("download_0", b"coded against it")
    sensor.flash.data[sensor.flash.data.index(sensor.load_record("version")) + 500] ^= 1
    assert sensor.start() is Status.OK and sensor.load_record("download_0") == b""
    sensor.save_record("download_0", b"coded against version 0")
    assert sensor.start() is Status.OK and sensor.load_record("download_0") == b"coded against version 0"


def test_a_full_store_keeps_labelled_clips_and_some_of_each_batch():
    sensor, features = start_layers(), get_site_features()[0]
    for _ in range(10):
        sensor.add_clip(features, LabelValue.LEAK)
    for batch_number in range(1, 21):
        for _ in range(10):
            sensor.add_clip(features, batch_number=batch_number)
    clips = sensor.list_clips()
    assert [clip.serial for clip in clips if clip.label] == list(range(3, 11))
    assert len(clips) == CLIP_CAPACITY and clips[-1].serial == 210
    assert all([clip.batch_number for clip in clips].count(number) >= 3 for number in range(6, 21))
    sensor.start()
    assert sensor.list_clips() == clips


def test_a_new_clip_does_not_inherit_the_label_of_its_slot():
    sensor, features = start_layers(), get_site_features()[0]
    for _ in range(CLIP_CAPACITY):
        sensor.add_clip(features, LabelValue.NO_LEAK)
    sensor.call("probe_label_batch", 0, LabelValue.LEAK)
    sensor.add_clip(features, batch_number=1)
    sensor.start()
    assert [clip.label for clip in sensor.list_clips()] == [LabelValue.LEAK] * (CLIP_CAPACITY - 1) + [
        LabelValue.UNKNOWN
    ]


def test_a_damaged_page_loses_only_its_clips_and_gives_no_vote():
    sensor = start_layers()
    for index, features in enumerate(get_site_features()[:20]):
        sensor.add_clip(features, 1 + index % 2)
    sensor.flash.data[sensor.flash.data.index(sensor.load_record("clips_000")) + 500] ^= 1
    assert sensor.compute_vote()[0] is None
    assert [clip.serial for clip in sensor.list_clips()] == [*range(CLIPS_PER_PAGE + 1, 21)]
    assert sensor.compute_vote()[0] is not None


def list_record_sizes(sensor):
    sources = generate_c_sources(create_blank_model(sensor.network.parameters.settings))
    names = re.findall(r'_RECORD "(\w+)"', "".join(sources.values()))
    names += ["version", "release", "teacher", "download_0", "download_1"]
    names += [f"clips_{index:03}" for index in range(CLIP_CAPACITY // CLIPS_PER_PAGE)]
    sizes_bytes = {
        name: sensor.library.probe_get_record_size(name.rstrip("0123456789").encode()) for name in names
    }
    assert all(sizes_bytes.values()), "probes/records.c lacks a record"
    return sizes_bytes


def fill_records(sensor, rng):
    """The first passes split the metadata while blocks are still free."""
    sizes_bytes = list_record_sizes(sensor)
    for pass_index in range(8):
        for name in rng.sample(sorted(sizes_bytes), len(sizes_bytes)):
            size_bytes = sizes_bytes[name]
            if pass_index < 6 and size_bytes > MAX_INLINE_BYTES:
                size_bytes = rng.choice([0, MAX_INLINE_BYTES]) * name.startswith(("batches", "download"))
            contents = rng.randbytes(size_bytes * (pass_index >= 4 or rng.random() < 0.5))
            is_stored = sensor.save_record(name, contents) and sensor.load_record(name) == contents
            assert is_stored, f"{name=}"


def start_with_flash(geometry, extra_block_count=0):
    network = create_network()
    block_count = load_library(network.parameters.settings).maskvote_get_min_block_count(geometry[0])
    return start_layers(network, flash=Flash(block_count + extra_block_count, *geometry))


@pytest.mark.parametrize("geometry", [(4096, 16), (4096, 256), (2048, 8), (512, 256), (8192, 16)], ids=str)
def test_the_least_flash_holds_all_records_at_their_largest(geometry):
    for seed in range(4):
        fill_records(start_with_flash(geometry), random.Random(seed))


def test_no_split_directory_takes_the_blocks_of_records():
    fill_records(start_with_flash((2048, 8)), random.Random(113))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_no_split_root_directory_takes_the_blocks_of_records():
    """About one order in a hundred fails, and each change of a record's size selects others."""
    for seed in range(300):
        fill_records(start_with_flash((4352, 16)), random.Random(seed))


def test_the_bounds_of_the_record_groups_are_those_of_their_records():
    sizes_bytes, group_sizes_bytes = list_record_sizes(start_layers()), [0] * 4
    for name, size_bytes in sizes_bytes.items():
        if name.startswith(("batches", "download")):  # Their sizes vary.
            size_bytes = MAX_INLINE_BYTES
        content_bytes = size_bytes + 4 if size_bytes <= MAX_INLINE_BYTES else 8
        group_sizes_bytes[bisect_right("djr", name[0])] += 8 + len(name) + content_bytes
    source = generate_c_sources(create_blank_model(get_default_settings()))["sensor/startup.c"]
    fixed_bytes = map(int, re.findall(r"#define GROUP_\d_SIZE_BYTES\W+(\d+)u", source))
    clip_bytes = 25 * (CLIP_CAPACITY // CLIPS_PER_PAGE) + CLIP_CAPACITY, 0, 0, CLIP_CAPACITY
    assert group_sizes_bytes == list(map(sum, zip(fixed_bytes, clip_bytes, strict=True)))


@pytest.mark.parametrize("extra_block_count", [0, 2])
def test_a_worn_flash_still_holds_all_records(extra_block_count):
    sensor, rng = start_with_flash((4096, 256), extra_block_count), random.Random(3)
    while sensor.flash.erase_count < 600:  # littlefs would move its metadata after 500.
        sensor.save_record("ledger", rng.randbytes(MAX_INLINE_BYTES))
    fill_records(sensor, rng)


def test_a_damaged_ledger_silences_the_sensor_for_two_hours():
    sensor = Layers(network := create_network())
    assert sensor.start("maskvote_start_sensor") is Status.OK
    sensor.save_record("ledger", b"")  # A damaged record counts as absent.
    assert sensor.start("maskvote_start_sensor") is Status.OK
    while not network.transmissions:
        network.clock.advance_time(sensor.call("maskvote_get_sleep_ms") / 1000)
        assert sensor.call("maskvote_run_wake") == Status.OK and network.clock.time_s < 3 * 3600
    assert network.transmissions[0].time_s >= 7260


@pytest.mark.parametrize(
    ("counter_ids", "is_sleep_counted"), [((7, 7), False), ((7, 8), True), ((0, 0), True)]
)
def test_seconds_between_two_starts_count_as_such_with_one_counter_id(counter_ids, is_sleep_counted):
    sensor = Layers(network := create_network())
    sensor.board.can_power_off, offsets_s = True, []
    for sensor.board.counter_id in counter_ids:
        assert sensor.start("maskvote_start_sensor") is Status.OK
        offsets_s.append(sensor.call("probe_get_stamp_offset_s"))
        assert sensor.call("maskvote_run_wake") == Status.OK
        assert sensor.call("maskvote_prepare_power_off") > 60_000
        network.clock.advance_time(20)
    assert (offsets_s[1] > offsets_s[0]) == is_sleep_counted


def test_a_silenced_sensor_stays_on_only_after_its_counter_has_restarted():
    sensor, results = Layers(create_network()), []
    sensor.board.can_power_off, sensor.board.counter_id = True, 7
    assert sensor.start("maskvote_start_sensor") is Status.OK
    sensor.save_record("ledger", b"")
    for sensor.board.counter_id in (7, 8, 0):
        assert sensor.start("maskvote_start_sensor") is Status.OK
        assert sensor.call("maskvote_run_wake") == Status.OK
        results.append(sensor.call("maskvote_prepare_power_off") > 0)
    assert results == [True, False, False]
