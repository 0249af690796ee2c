"""Which clips a label range applies to: placeholder dates, the report retention, and local labels."""

import time

import pytest

from maskvote.cloud.api import preparation
from maskvote.cloud.field.queries import evaluate_release
from maskvote.cloud.reports import records
from maskvote.cloud.state.commands import ImportLabels, LabelRanges
from maskvote.errors import InputError
from maskvote.field.night_calendar import DAY_S, HOUR_S
from maskvote.protocol.field_messages import LabelValue
from tests.field.alarm_harness import AlarmCluster
from tests.field.recording_sensor import RecordingSensor
from tests.provisioning.running_cluster import RunningCluster

START_S, PLACEHOLDER_END_S = 1_700_000_000, 4_102_358_400  # 2023-11-14 and 2099-12-31
TOKYO_OFFSET_S = 9 * HOUR_S


def mark_open_bug(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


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
        assert client.get_json("labels") == []

        request_time_s = time.time()
        client.run_command(ImportLabels(names, LabelRanges([START_S] * 2, ends_s, [1, 1])))
        closed_end_s, open_end_s = (row["end_s"] for row in client.get_json("labels"))
        assert closed_end_s == START_S + 1 and (open_end_s + TOKYO_OFFSET_S) % DAY_S == 0
        assert request_time_s - 60 < open_end_s < time.time() + DAY_S + 60

        client.run_command(ImportLabels(names, LabelRanges([0, 0], ends_s, [0, 0])))
        assert client.get_json("labels") == []


@pytest.mark.parametrize("last_day", [0, mark_open_bug(26_000, "no migration truncates stored ranges")])
def test_a_stored_open_range_does_not_label_a_later_alarm(last_day):
    cluster = AlarmCluster()
    cluster.import_labels(
        (0, -9, last_day, LabelValue.NO_LEAK)
    )  # Stored without the API's limits, as in 0.3.0.
    cluster.set_time(4)
    cluster.report_nights(0, "LLL", last_day=4)
    assert cluster.get_alarm().label != "no_leak"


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
