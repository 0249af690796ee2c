"""Writes the flash of a C sensor with a full clip store, and what it holds. Run it in a release's checkout:

python -m tests.upgrade.create_flash flash-VERSION.xz
"""

import ctypes
import lzma
import sys
from pathlib import Path

import msgspec

from tests.firmware.board import Status, create_network, get_small_settings
from tests.firmware.layers import Layers, ModelKind, generate_pcm16
from tests.firmware.test_reports import HOUR_S, build_request

NIGHT_COUNT, CLIP_COUNT = 10, 8


def start_sensor(flash_data=None):
    sensor = Layers(create_network(get_small_settings(), sensor_count=1))
    if flash_data is not None:
        sensor.flash.data[:] = flash_data
    assert sensor.start("maskvote_start_sensor") is Status.OK
    return sensor


def record_night(sensor, night):
    for index in range(CLIP_COUNT):
        sensor.set_audio(generate_pcm16(night * CLIP_COUNT + index, 0.13))
        assert sensor.call("maskvote_record_clip", 8000, night % 3, ctypes.c_void_p()) == Status.OK
    sensor.network.clock.advance_time(24 * HOUR_S)


def describe_state(sensor):
    """Return the held models, the clips, the stored vote and the report of the unsent batches."""
    levels = [sensor.load_levels(kind) for kind in (ModelKind.VERSION, ModelKind.RELEASE)]
    reports = [build_request(sensor, slot).sections.get(0) for slot in range(2)]
    state = sensor.get_numbers(), levels, sensor.list_clips(), sensor.load_record("vote"), reports
    return msgspec.msgpack.decode(msgspec.msgpack.encode(state))


def write_fixture(path):
    network = (sensor := start_sensor()).network
    for night in range(NIGHT_COUNT):
        record_night(sensor, night)
        if night == NIGHT_COUNT // 2:
            network.commit_round()
            network.publish_release()
            assert sensor.call("maskvote_run_wake") == Status.OK
    flash_data = bytes(sensor.flash.data)
    path.write_bytes(
        lzma.compress(msgspec.msgpack.encode([flash_data, describe_state(start_sensor(flash_data))]))
    )


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
