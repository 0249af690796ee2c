"""The limits on label ranges, and long label histories on their way from the log to a sensor."""

import numpy as np
import pytest

from maskvote.cli import labels as labels_cli
from maskvote.cloud.commands import label_import
from maskvote.cloud.commands.apply import build_command_record
from maskvote.cloud.field import queries
from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import Operator
from maskvote.errors import InputError
from maskvote.field.labels import resolve_labels
from maskvote.gateway import field_service
from maskvote.protocol.field_messages import LABEL_ROW, MAX_SENSOR_LABEL_COUNT, decode_labels
from maskvote.protocol.sensor_messages import FetchRequest, Section
from tests.field.test_delivery import FieldCluster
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


def test_a_sensor_holds_as_many_ranges_as_the_cloud_accepts():
    field, starts_s = FieldCluster(), np.arange(1, MAX_SENSOR_LABEL_COUNT // 2) * 10
    for ranges in (([0], [10**6], [1]), (starts_s.tolist(), (starts_s + 5).tolist(), [2] * len(starts_s))):
        names = [field.sensors[0].name] * len(ranges[0])
        field.run_command(commands.ImportLabels(names, commands.LabelRanges(*ranges)))
    agent = field.sensors[0].node
    field.wait_until(lambda: agent.field.get_label_values(starts_s)[-1] == 2)
    assert (agent.field.get_label_values(starts_s) == 2).all()
    assert (agent.field.get_label_values(starts_s - 1) == 1).all()


def test_a_sensor_that_was_off_gets_the_ranges_in_force_and_not_their_history():
    field, starts_s = FieldCluster(), np.arange(1, 41) * 10
    for count in range(12):
        ranges = commands.LabelRanges(starts_s.tolist(), (starts_s + 5).tolist(), [1 + count % 2] * 40)
        field.run_command(commands.ImportLabels([field.sensors[0].name] * 40, ranges))
        if count == 0:
            field.wait_until(lambda: field.list_events("labels_received"))
            field.sensors[0].host.flush()
            field.sensors[0].kill()
    field.cluster.scheduler.run_for(5)
    field.sensors[0].boot()
    field.wait_until(lambda: (field.sensors[0].node.field.get_label_values(starts_s) == 2).all())
    assert all(event["label_count"] <= 41 for event in field.list_events("labels_received"))
    held = field.cluster.gateways[0].node.intake.field._labels[0]
    assert len(held) // LABEL_ROW.itemsize <= 2 * field_service.MAX_UNCOMPACTED_ROW_COUNT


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
        ranges = commands.LabelRanges([10, 30, 50] * 4, [20, 40, 60] * 4, [1] * 12)
        cluster.client.run_command(commands.ImportLabels(names, ranges))
        assert [row["sensor_id"] for row in cluster.run_json("labels", "list")] == names
        for limit in (2, 4, 5, 11, 3_000_000):
            rows = cluster.run_json("labels", "list", "--limit", limit)
            assert [row["sensor_id"] for row in rows] == names[:limit]
        assert len(cluster.run_json("labels", "list", "s0-1")) == 3


def test_ranges_that_a_sensor_of_0_2_0_drops_never_count_as_delivered_and_return_below_its_limit():
    field, held, cursor = FieldCluster(), build_rows(), 0
    field.sensors[0].kill()
    service = field.cluster.gateways[0].node.intake.field

    def import_and_fetch(rows):
        """Act as 0.2.0 does, and return how many ranges count as delivered."""
        nonlocal held, cursor
        ranges = commands.LabelRanges(*(rows[name].tolist() for name in ("start_s", "end_s", "value")))
        field.run_command(commands.ImportLabels([field.sensors[0].name] * len(rows), ranges))
        for _ in range(2):
            field.cluster.scheduler.run_for(5)
            if data := service.handle_fetch(0, FetchRequest(0, label_cursor=cursor)).get(Section.LABELS):
                delivery = decode_labels(data)
                added = build_rows(*((0, *label) for label in delivery.labels))
                held = resolve_labels(added if delivery.is_reset else np.concatenate([held, added]))[-4096:]
                cursor = delivery.cursor
        field.cluster.scheduler.run_for(5)
        return queries.count_labels(field.take_snapshot()).fleet.delivered_count

    ranges = build_separate_ranges(4097)
    assert import_and_fetch(ranges[:-1]) == 4096
    assert import_and_fetch(ranges[-1:]) == 0 and held.tolist() == ranges[1:].tolist()
    assert import_and_fetch(build_rows((0, 11, 15, 0))) == 4096
    assert held.tolist() == np.delete(ranges, 1).tolist()


def test_compaction_that_would_overfill_an_entry_waits_for_the_next_import(monkeypatch):
    monkeypatch.setattr(label_import, "MAX_LABEL_COUNT", 20)
    monkeypatch.setattr(label_import, "MAX_ENTRY_ROW_COUNT", 26, raising=False)
    held = np.concatenate([build_separate_ranges(19), build_rows(*[(1, 1, 5, 2)] * 3)])
    withdrawal = label_import.resolve_rows(build_rows((0, 0, 999, 0)), held, ["a", "b"])
    assert withdrawal.kept is None and len(withdrawal.changes) == 19
    assert len(import_rows(np.concatenate([held, withdrawal.changes]), build_rows((1, 1, 5, 1)))) == 4
