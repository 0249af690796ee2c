"""Which clips a label range applies to: placeholder dates, the report retention, and local labels."""

import time
from types import SimpleNamespace

import numpy as np
import pytest

from maskvote.cloud.api import preparation
from maskvote.cloud.commands import open_labels
from maskvote.cloud.field.batch_labels import resolve_sensor_labels
from maskvote.cloud.field.queries import evaluate_release
from maskvote.cloud.reports import records
from maskvote.cloud.state.commands import ImportLabels, LabelRanges
from maskvote.errors import InputError
from maskvote.field.labels import resolve_labels
from maskvote.field.night_calendar import DAY_S, HOUR_S
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue
from tests.field.alarm_harness import AlarmCluster
from tests.field.recording_sensor import RecordingSensor
from tests.provisioning.running_cluster import RunningCluster
from tests.reports.report_harness import restart_machines

START_S, PLACEHOLDER_END_S = 1_700_000_000, 4_102_358_400  # 2023-11-14 and 2099-12-31
TOKYO_OFFSET_S = 9 * HOUR_S


@pytest.mark.parametrize("max_inline_size_bytes", [0, 2**20], ids=["worker", "inline"])
def test_the_api_refuses_placeholder_starts_and_truncates_open_ranges(
    tmp_path, monkeypatch, max_inline_size_bytes
):
    monkeypatch.setattr(preparation, "MAX_INLINE_BODY_SIZE_BYTES", max_inline_size_bytes)
    with RunningCluster(tmp_path / "cluster") as cluster:
        client, names, ends_s = cluster.client, ["s0-0", "s0-1"], [START_S + 1, PLACEHOLDER_END_S]
        cluster.run("configure", "--time-zone", "Asia/Tokyo")
        with pytest.raises(InputError, match=r"starts_s\[1\] is 0, .* before 2002"):
            client.run_command(ImportLabels(names, LabelRanges([START_S, 0], ends_s, [1, 1])))
        with pytest.raises(InputError, match=r"starts_s\[1\] is 4000000000, .* once it has started"):
            client.run_command(ImportLabels(names, LabelRanges([START_S, 4_000_000_000], ends_s, [1, 1])))
        assert client.get_json("labels") == []

        request_time_s = time.time()
        client.run_command(ImportLabels(names, LabelRanges([START_S] * 2, ends_s, [1, 1])))
        closed_end_s, open_end_s = (row["end_s"] for row in client.get_json("labels"))
        assert closed_end_s == START_S + 1 and (open_end_s + TOKYO_OFFSET_S) % DAY_S == 0
        assert request_time_s - 60 < open_end_s < time.time() + DAY_S + 60

        client.run_command(ImportLabels(names, LabelRanges([0, 0], ends_s, [0, 0])))
        assert client.get_json("labels") == []


def test_the_command_skips_the_long_rows_that_start_in_the_future(tmp_path, capsys):
    path, text = tmp_path / "orders.csv", "sensor_id,start,end,label\ns0-0,2099-01-01,2099-12-31,no_leak\n"
    with RunningCluster(tmp_path / "cluster") as cluster:
        path.write_text(text)
        with pytest.raises(InputError, match="starts in the future"):
            cluster.run("labels", "import", path)
        path.write_text(text + "s0-1,2099-01-01,2099-01-02,leak\n")
        cluster.run("labels", "import", path)
        assert "1 rows of over 31 days start in the future, and are skipped" in capsys.readouterr().err
        assert [row["sensor_id"] for row in cluster.client.get_json("labels")] == ["s0-1"]


@pytest.fixture
def upgraded_cluster(monkeypatch):
    """Its imports lack the API's limits, as those of 0.3.0 did."""
    monkeypatch.setattr(open_labels, "get_report_key_table", lambda _: SimpleNamespace(is_upgraded=True))
    return AlarmCluster()


@pytest.mark.parametrize(("first_day", "last_day"), [(-9, 0), (-9, 26_000), (2, 26_000)])
def test_a_stored_open_range_does_not_label_a_later_alarm(upgraded_cluster, first_day, last_day):
    cluster = upgraded_cluster
    cluster.import_labels((0, first_day, last_day, LabelValue.NO_LEAK))
    cluster.report_nights(0, "Q")
    cluster.set_time(4)
    cluster.report_nights(0, "LLL", last_day=4)
    assert cluster.get_alarm().label != "no_leak"
    assert cluster.fetch_labels(0) == [first_day < 0, 0, 0, 0]


def test_cloud_clocks_that_are_behind_end_no_stored_range(upgraded_cluster):
    cluster = upgraded_cluster
    cluster.import_labels((0, -9, 0, LabelValue.LEAK))
    cluster.set_time(-50)
    restart_machines(*cluster.clouds)
    cluster.scheduler.run_for(60)
    assert len(cluster.take_snapshot().labels) == 1


@pytest.mark.parametrize("age_days", [2, 8])
@pytest.mark.parametrize(("previous", "expected"), [(0, 2), (2, 0)], ids=["import", "withdrawal"])
def test_a_label_changes_at_any_clip_age(monkeypatch, age_days, previous, expected):
    monkeypatch.setattr(records, "RETAINED_DAY_COUNT", 5)
    cluster = AlarmCluster()
    cluster.report_nights(0, "Q")
    cluster.deliver_labels(0, previous)
    for day in range(1, age_days + 1):
        cluster.set_time(day)
        cluster.report_nights(0, "Q", last_day=day)
    cluster.import_labels((0, -9, 0, expected))
    assert cluster.fetch_labels(0)[0] == expected


@pytest.mark.parametrize("is_imported", [True, False])
def test_the_evaluation_counts_locally_labelled_clips(tmp_path, monkeypatch, is_imported):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("QL")
    (sensor.directory / "labels.csv").write_text("path,label\n2.wav,no_leak\n26.wav,leak\n")
    if is_imported:
        sensor.import_labels(2)
    sensor.fetch_labels(31)
    assert evaluate_release(sensor.cluster.clouds[0].node.field.take_snapshot()).fleet.clip_count == 2


def test_the_evaluation_follows_the_labels_within_a_batch_and_omits_voted_clips(tmp_path, monkeypatch):
    def count_clips(hour):
        sensor.fetch_labels(hour)
        return evaluate_release(sensor.cluster.clouds[0].node.field.take_snapshot()).fleet.clip_count

    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_schedule({23: "Q", 25: "Q", 26: "Q"}, [6, 30])
    sensor.import_labels(1)
    assert count_clips(31) == 1
    (sensor.directory / "labels.csv").write_text("path,label\n25.wav,no_leak\n26.wav,leak\n")
    assert count_clips(34) == 3
    sensor.process._history.record_vote(np.array([0, 2]))
    assert count_clips(37) == 1
    sensor.power_off()
    (sensor.directory / "labels.csv").unlink()
    assert count_clips(40) == 0


@pytest.mark.parametrize("seed", range(4))
def test_one_sensors_labels_resolve_like_those_of_a_table(seed):
    rng = np.random.default_rng(seed)
    for row_count in rng.integers(5, size=200):
        rows = np.zeros(row_count, LABEL_ROW)
        rows["start_s"], rows["value"] = rng.integers(8, size=row_count), rng.integers(3, size=row_count)
        rows["end_s"] = rows["start_s"] + rng.integers(1, 3, size=row_count)
        expected = resolve_labels(rows)
        assert resolve_sensor_labels(rows) == tuple(expected[name].tolist() for name in LABEL_ROW.names[2:])
