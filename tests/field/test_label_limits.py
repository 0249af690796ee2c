"""The limits on label ranges, and long label histories on their way from the log to a sensor."""

from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cli import labels as labels_cli
from maskvote.cloud.commands import label_import
from maskvote.cloud.commands.apply import build_command_record
from maskvote.cloud.field import queries
from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import Operator
from maskvote.errors import InputError
from maskvote.field import labels
from maskvote.field.labels import resolve_labels
from maskvote.protocol.field_messages import LABEL_ROW, MAX_SENSOR_LABEL_COUNT
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.provisioning.running_cluster import RunningCluster


def build_rows(*rows):
    return np.array([(0, *row) for row in rows], LABEL_ROW)


def build_separate_ranges(count, sensor=0):
    return build_rows(*((sensor, 10 * index + 1, 10 * index + 5, 2) for index in range(count)))


def import_rows(held, rows):
    resolved = label_import.resolve_rows(rows, held, ["a", "b"])
    return np.concatenate([held if resolved.kept is None else resolved.kept, resolved.changes])


@pytest.mark.parametrize("limit_name", ["MAX_SENSOR_LABEL_COUNT", "MAX_LABEL_COUNT"])
@pytest.mark.parametrize(
    ("row", "expected_count"), [((1, 5, 0), 19), ((1, 5, 1), 20), ((0, 999, 2), 1), ((0, 999, 0), 0)]
)
def test_ranges_can_be_withdrawn_corrected_and_merged_at_a_limit(
    limit_name, row, expected_count, monkeypatch
):
    monkeypatch.setattr(label_import, limit_name, 20)
    held = build_separate_ranges(20)
    with pytest.raises(InputError, match="label ranges"):
        import_rows(held, build_rows((0, 500, 501, 2)))
    assert len(resolve_labels(import_rows(held, build_rows((0, *row))))) == expected_count


@pytest.mark.parametrize(("limit_name", "sensor"), [("MAX_SENSOR_LABEL_COUNT", 0), ("MAX_LABEL_COUNT", 1)])
def test_the_parts_of_a_split_range_count_toward_a_limit(limit_name, sensor, monkeypatch):
    monkeypatch.setattr(label_import, limit_name, 21)
    held = import_rows(build_rows((0, 0, 999, 1)), build_separate_ranges(10))
    with pytest.raises(InputError, match="label ranges"):
        import_rows(held, build_rows((sensor, 2000, 2001, 2)))


def test_the_stored_rows_stay_bounded_at_the_limit(monkeypatch):
    monkeypatch.setattr(label_import, "MAX_SENSOR_LABEL_COUNT", 20)
    held = build_separate_ranges(20)
    for count in range(50):
        held = import_rows(held, build_rows((0, 1, 5, 1 + count % 2)))
        assert len(held) <= 22


def test_the_most_ranges_that_the_cloud_accepts_label_a_sensors_batches_in_several_pages():
    cluster, starts_s = AlarmCluster(), get_time_s(-1) + np.arange(1, MAX_SENSOR_LABEL_COUNT // 2) * 10
    times_s = [start_s + offset_s for start_s in starts_s[::-40].tolist() for offset_s in (-1, 0)]
    cluster.report_batches(0, [create_batch("Q", time_s) for time_s in times_s])
    for ranges in (
        ([0], [get_time_s(0)], [1]),
        (starts_s.tolist(), (starts_s + 5).tolist(), [2] * len(starts_s)),
    ):
        names = [cluster.sensors[0].name] * len(ranges[0])
        cluster.run_command(commands.ImportLabels(names, commands.LabelRanges(*ranges)))
    cluster.scheduler.run_for(1)
    assert cluster.fetch_labels(0) == [1, 2] * (len(times_s) // 2)


def test_the_audit_record_of_an_import_does_not_grow_with_its_rows():
    names = [f"sensor-{index // 2}" for index in range(2000)]
    command = commands.ImportLabels(names, commands.LabelRanges([1] * 2000, [2] * 2000, [1] * 2000))
    record = build_command_record(
        Operator("admin", "administrator", 0), commands.CommandRequest("1", command)
    )
    assert (record.arguments["row_count"], record.arguments["sensor_count"]) == (2000, 1000)
    assert len(record.arguments["sensors"]) == 10


def test_the_list_is_complete_across_pages(tmp_path, monkeypatch):
    monkeypatch.setattr(labels_cli, "LABEL_PAGE_SIZE", 4)
    monkeypatch.setattr(queries, "RESOLUTION_ROW_COUNT", 4)  # The nodes are forked.
    names = [name for name in ("s0-0", "s0-1", "s1-0", "s1-1") for _ in range(3)]
    with RunningCluster(tmp_path / "cluster") as cluster:
        starts_s = [1_700_000_010, 1_700_000_030, 1_700_000_050] * 4
        ranges = commands.LabelRanges(starts_s, [start_s + 10 for start_s in starts_s], [1] * 12)
        cluster.client.run_command(commands.ImportLabels(names, ranges))
        assert [row["sensor_id"] for row in cluster.run_json("labels", "list")] == names
        for limit in (2, 4, 5, 11, 3_000_000):
            rows = cluster.run_json("labels", "list", "--limit", limit)
            assert [row["sensor_id"] for row in rows] == names[:limit]
        assert len(cluster.run_json("labels", "list", "s0-1")) == 3


def test_compaction_that_would_overfill_an_entry_waits_for_the_next_import(monkeypatch):
    monkeypatch.setattr(label_import, "MAX_LABEL_COUNT", 20)
    monkeypatch.setattr(label_import, "MAX_ENTRY_ROW_COUNT", 26, raising=False)
    held = np.concatenate([build_separate_ranges(19), build_rows(*[(1, 1, 5, 2)] * 3)])
    withdrawal = label_import.resolve_rows(build_rows((0, 0, 999, 0)), held, ["a", "b"])
    assert withdrawal.kept is None and len(withdrawal.changes) == 19
    assert len(import_rows(np.concatenate([held, withdrawal.changes]), build_rows((1, 1, 5, 1)))) == 4


def test_an_import_resolves_each_stored_row_once_even_near_the_limit(monkeypatch):
    held, sizes, list_bounds = (
        np.concatenate([build_separate_ranges(100, sensor) for sensor in (0, 1)]),
        [],
        labels._list_bounds,
    )
    monkeypatch.setattr(label_import, "MAX_LABEL_COUNT", 201)
    monkeypatch.setattr(label_import, "COMPACTION_INTERVAL_ROWS", 201)
    monkeypatch.setattr(labels, "_list_bounds", lambda rows: sizes.append(len(rows)) or list_bounds(rows))
    assert len(import_rows(held, build_rows((0, 5000, 5001, 2)))) == 201
    assert sum(sizes) < 210


@given(
    st.lists(st.tuples(st.integers(0, 1), st.integers(0, 20), st.integers(1, 6), st.integers(0, 2))),
    st.integers(1, 4),
)
def test_an_import_counts_the_ranges_in_force_exactly(items, count):
    rows = build_rows(
        *((sensor, start_s, start_s + length_s, value) for sensor, start_s, length_s, value in items)
    )
    held, added, expected = rows[:-count], rows[-count:], resolve_labels(rows)
    with patch.object(labels, "BLOCK_ROW_COUNT", 3):
        with patch.object(label_import, "MAX_LABEL_COUNT", len(expected)):
            assert resolve_labels(import_rows(held, added)).tolist() == expected.tolist()
        if len(expected) > len(resolve_labels(held)):
            with patch.object(label_import, "MAX_LABEL_COUNT", len(expected) - 1), pytest.raises(InputError):
                import_rows(held, added)
