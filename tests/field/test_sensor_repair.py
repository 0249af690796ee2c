"""A running sensor rewrites each stored row that scrubbing finds damaged."""

from maskvote.runtime.migrations import FORMAT_TABLE
from maskvote.sensor.local_clips import CLIP_TABLE
from tests.field.recording_sensor import RecordingSensor


def test_each_damaged_row_is_rewritten_from_memory(tmp_path, monkeypatch):
    sensor = RecordingSensor(tmp_path, monkeypatch, "stamps")
    sensor.run_nights("QLL")
    sensor.import_labels(3)
    sensor.fetch_labels(60)
    sensor.process.stop()
    disk = sensor.machine.disk
    tables = disk.durable.keys() - {CLIP_TABLE, FORMAT_TABLE}  # Those have their files, or a second copy.
    assert {"batches", "batch_labels", "clip_history", "journal", "ledger", "release"} <= tables
    for table in sorted(tables):
        for key, value in disk.scan(table):
            disk.damage_row(table, key)
            sensor.process._repair_row(table, key)
            disk.sync()
            assert disk.get(table, key) == value, table
