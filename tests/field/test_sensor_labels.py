"""Clips in, labels out."""

import random
import shutil

import pytest

from maskvote.cloud.state import commands
from maskvote.sensor.clip_import import import_clips
from tests.field.recording_sensor import DAY_S, HOUR_S, RecordingSensor, convert_hour
from tests.field.test_night_counts import step_cloud_clocks


def import_range(sensor, first_day, last_day, value):
    ranges = commands.LabelRanges([convert_hour(24 * first_day)], [convert_hour(24 * last_day + 24)], [value])
    sensor.run_command(commands.ImportLabels([sensor.machine.name], ranges))


def replace_gateway(sensor, index):
    cluster = sensor.cluster
    gateway, record = cluster.gateways[index], cluster.log.topology.gateways[index]
    gateway.generation += 1
    sensor.run_command(
        commands.EnrollNode(gateway.name, gateway.generation, record.address, record.client_address)
    )
    gateway.kill()
    gateway.boot()
    cluster.reconfigure_sensors()


@pytest.mark.parametrize("seed", range(8))
def test_a_sensors_labels_become_those_of_the_log(seed, tmp_path, monkeypatch):
    rng, mode = random.Random(seed), ("stamps", "scans", "once", "stamps_once")[seed % 4]
    sensor = RecordingSensor(tmp_path, monkeypatch, mode, seed, max_datagram_bytes=(64, 1024)[seed // 4])
    expected = [0] * 10
    for day in range(10):
        sensor.run_nights("Q", first_day=day)
        (first, last), value = sorted(rng.choices(range(10), k=2)), rng.randrange(3)
        import_range(sensor, first, last, value)
        expected[first : last + 1] = [value] * (last + 1 - first)
        if rng.random() < 0.4:
            (machine := rng.choice(sensor.cluster.servers)).kill()
            machine.boot()
            sensor.cluster.scheduler.run_for(8)
    assert list(sensor.fetch_labels(250).values()) == expected


@pytest.mark.parametrize("seed", range(8))
def test_labels_survive_a_fault_on_each_day(seed, tmp_path, monkeypatch):
    rng, mode = random.Random(seed), ("stamps", "scans", "once", "stamps_once")[seed % 4]
    sensor = RecordingSensor(tmp_path, monkeypatch, mode, seed, max_datagram_bytes=64, max_burst_length=1)
    expected, errors_s = [0] * 10, (1000, 3 * DAY_S, 400 * DAY_S)
    for day in range(10):
        sensor.run_nights("Q", first_day=day)
        for _ in range(rng.randrange(1, 4)):
            (first, last), value = sorted(rng.choices(range(10), k=2)), rng.randrange(3)
            import_range(sensor, first, last, value)
            expected[first : last + 1] = [value] * (last + 1 - first)
        fault = rng.choice(["clock", "radio", "radio", "replacement", "empty disk"])
        if fault == "replacement":
            replace_gateway(sensor, rng.randrange(2))
        elif fault == "empty disk":
            (gateway := sensor.cluster.gateways[rng.randrange(2)]).restore_disk({})
            gateway.boot()
        sensor.cluster.scheduler.run_for(5)
        sensor.cluster.radio.loss_rate = 0.4 * (fault == "radio")
        sensor.clock_error_s = rng.choice((-1, 1)) * rng.choice(errors_s) * (fault == "clock")
        sensor.run_wake(24 * day + 9, 24 * day + 15)
        sensor.cluster.radio.loss_rate = sensor.clock_error_s = 0
        sensor.run_wake(24 * day + 15, 24 * day + 30)
    assert list(sensor.fetch_labels(250).values()) == expected


@pytest.mark.parametrize("mode", ["stamps", "once"])
@pytest.mark.parametrize("error_s", [-5 * DAY_S, -HOUR_S, HOUR_S, 5 * DAY_S])
def test_one_wake_with_a_wrong_clock_moves_no_label(tmp_path, monkeypatch, mode, error_s):
    sensor = RecordingSensor(tmp_path, monkeypatch, mode)
    sensor.run_nights("Q" * 10)
    import_range(sensor, 0, 4, 2)
    sensor.clock_error_s = error_s
    sensor.run_wake(225, 226)
    sensor.clock_error_s = 0
    sensor.run_wake(226, 227)
    assert sensor.process._history.get_label_values().tolist() == [2] * 5 + [0] * 5
    import_range(sensor, 0, 4, 0)
    sensor.run_wake(227)  # One wake after an import suffices.
    assert sensor.process._history.get_label_values().tolist() == [0] * 10


@pytest.mark.parametrize(
    ("error_s", "has_latest_token"),
    [
        *((hours * HOUR_S, True) for hours in (26, -5, -26, -60, -240)),
        (26 * HOUR_S, False),
        *(
            pytest.param(
                hours * HOUR_S, False, marks=pytest.mark.xfail(strict=True, reason="README.md#known-issues")
            )
            for hours in (-26, -240)
        ),
    ],
)
def test_equally_wrong_server_clocks_move_no_label_of_an_earlier_clip(
    tmp_path, monkeypatch, error_s, has_latest_token
):
    """One report arrives while every server's clock is `error_s` ahead."""
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_schedule(dict.fromkeys(range(2, 96, 24), "Q"), [6, 30, 54, 78, 80])
    expected, report_count = sensor.import_labels(4), len(sensor.list_events("report_acknowledged"))
    step_cloud_clocks(sensor, error_s)
    sensor.cluster.scheduler.run_for(150)
    sensor.clock_error_s = -error_s  # Only the sensor has the right time.
    latest_gateway = sensor.list_events("report_acknowledged")[-1]["gateway_index"]
    absent_gateway = sensor.cluster.gateways[1 - latest_gateway if has_latest_token else latest_gateway]
    absent_gateway.pause()  # A report carries the token of its own gateway's last reply.
    sensor.run_wake(-(10**6), 1 - 10**6)  # It skips no time.
    absent_gateway.resume()
    assert len(sensor.list_events("report_acknowledged")) > report_count
    step_cloud_clocks(sensor, -error_s)
    sensor.clock_error_s = 0
    sensor.cluster.scheduler.run_for(150)
    assert sensor.fetch_labels(81) == expected


@pytest.mark.parametrize("is_imported", [False, True])
def test_old_clips_get_the_labels_of_their_file_times(tmp_path, monkeypatch, is_imported):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    if is_imported:
        sensor.fetch_labels(190)
    for hour in range(0, 96, 2):
        sensor.write_clip(hour + 0.5, "Q")
    if is_imported:  # The sensor has already scanned them as if they were new.
        assert not any(sensor.fetch_labels(195).values())
        import_clips([sensor.directory], sensor.directory)
    assert sensor.import_labels(10) == sensor.fetch_labels(200)


def test_an_archived_clip_keeps_its_label(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("QQQQ", get_error_s=lambda hour: 10**6)
    expected = sensor.import_labels(6)
    (sensor.directory / "archive").mkdir()
    for name in expected:
        (sensor.directory / name).rename(sensor.directory / "archive" / name)
    assert sensor.fetch_labels(100) == {f"archive/{name}": value for name, value in expected.items()}


@pytest.mark.parametrize("errors_s", [(-86400, 0), (0, 3 * 3600)])
def test_a_plain_clip_that_is_archived_after_a_clock_step_keeps_its_label(tmp_path, monkeypatch, errors_s):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_nights([*"QQQQ", *[""] * 4], get_error_s=lambda hour: errors_s[hour >= 120])
    shutil.copytree(sensor.directory, tmp_path / "copy")
    (tmp_path / "copy").rename(sensor.directory / "archive")
    sensor.run_wake(175, 176)
    for path in sensor.directory.glob("*.wav"):
        path.unlink()
    expected = sensor.import_labels(4)
    assert sensor.fetch_labels(176) == {f"archive/{name}": value for name, value in expected.items()}


def test_the_stamp_of_an_overwritten_clip_does_not_date_its_successor(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("Q", name="clip.wav")
    sensor.mode = "scans"
    sensor.run_nights("Q", first_day=1, name="clip.wav")
    assert sensor.import_labels(2) == sensor.fetch_labels(31) == {"clip.wav": 2}


def test_a_shared_clock_that_is_hours_behind_gives_no_wrong_label(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch)
    sensor.run_nights("Q" * 6, get_error_s=lambda hour: -5 * 3600)
    expected = sensor.import_labels(6)
    assert all(value in (0, expected[name]) for name, value in sensor.fetch_labels(130).items())


@pytest.mark.parametrize("is_first_scan", [False, True])
def test_a_shared_clock_that_is_days_ahead_costs_no_label(tmp_path, monkeypatch, is_first_scan):
    sensor, error_s = RecordingSensor(tmp_path, monkeypatch), 5 * 86400
    sensor.clock_error_s = error_s
    if is_first_scan:
        for day in range(10):
            sensor.write_clip(24 * day + 2, "Q", error_s)
    else:
        sensor.run_nights("Q" * 10, get_error_s=lambda hour: error_s)
    assert sensor.import_labels(10) == sensor.fetch_labels(230)


def test_clips_on_both_sides_of_midnight_get_their_days_labels(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_schedule({23: "Q", 26: "Q"}, [6, 30])
    assert sensor.import_labels(2) == sensor.fetch_labels(40)
