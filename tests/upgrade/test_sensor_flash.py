"""The C sensor opens the flash of an earlier release whole, and continues on it."""

import lzma
from pathlib import Path

import msgspec
import pytest

from tests.firmware.board import Status
from tests.firmware.test_request_limits import collect_batch_numbers
from tests.upgrade.create_flash import NIGHT_COUNT, describe_state, record_night, start_sensor


def read_fixture(release):
    """Return (the flash's content, what describe_state returned in that release)."""
    data = Path(__file__).with_name(f"flash-{release}.xz").read_bytes()
    return msgspec.msgpack.decode(lzma.decompress(data))


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_the_flash_of_a_release_keeps_its_models_clips_vote_and_batches(release):
    flash_data, expected = read_fixture(release)
    sensor = start_sensor(flash_data)
    assert describe_state(sensor) == expected and all(expected[1:]) and all(expected[-1])

    network, clip_count = sensor.network, len(sensor.list_clips())
    batch_numbers = collect_batch_numbers(network.gateways[0])
    record_night(sensor, NIGHT_COUNT)
    network.run_rounds(2)
    network.publish_release()
    for _ in range(2):
        assert sensor.call("maskvote_run_wake") == Status.OK
    assert sensor.get_numbers().release == network.release.number and len(sensor.list_clips()) == clip_count
    assert len(batch_numbers) > NIGHT_COUNT and "journal_replaced" not in [
        event[0] for event in sensor.events
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_the_flash_of_0_4_0_spares_its_first_blocks():
    flash_data, _ = read_fixture("0.4.0")
    sensor = start_sensor(flash_data)
    sensor.flash.worn_blocks = {0: "erase", 1: "erase"}
    assert all(sensor.save_record("a_record", bytes([index]) * 200) for index in range(60))
