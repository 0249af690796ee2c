"""A sensor's clips and their labels survive the upgrade, before any contact."""

import asyncio
from contextlib import closing

import numpy as np
from msgspec.structs import replace

from maskvote.protocol.config import load_config
from maskvote.protocol.field_messages import LABEL_ROW
from maskvote.runtime.store import SqliteStore
from maskvote.sensor import clip_migration
from maskvote.sensor.clip_history import HISTORY_TABLE
from maskvote.sensor.config import SensorConfig, load_enrollment
from maskvote.sensor.main import create_process_host
from maskvote.sensor.process import SensorProcess
from maskvote.sensor.state import encode_row
from tests.upgrade import clips

FIRST_NIGHT_S = 1_798_768_800  # 2027-01-01 02:00


async def scan_clips(store, config):
    process = SensorProcess(
        create_process_host(store, lambda *_: None), config, load_enrollment(config.enrollment_file)
    )
    list(process._update_clips())
    process.stop()
    await asyncio.sleep(0)
    return process._history, process._agent.journal


def test_each_clip_is_in_one_batch_and_keeps_its_label(fixture_directory, request):
    recordings = fixture_directory / "cluster/recordings"
    clips.write_sensor_clips(recordings)
    clips.write_leak_nights(recordings)
    config = load_config(fixture_directory / "cluster/sensors/S8.toml", SensorConfig)
    config = replace(config, recordings_directory=recordings / "S8")
    with closing(SqliteStore(config.state_directory)) as store:
        expected_labels = [0] * 8  # Releases before 0.3.0 knew only the files.
        file_labels = [1, 2] * 4
        if "0.5.0" in request.node.name:  # The fixture's closure covers every night.
            file_labels, expected_labels = [2] * 8, [2] * 8
        elif "0.4.0" in request.node.name:
            expected_labels = [0] * 2 + [2] * 6  # of the fixture's closure
        elif store.scan(HISTORY_TABLE):
            expected_labels = [0] + [2] * 3 + [0] * 4
            rows = np.array([(0, 0, FIRST_NIGHT_S + 1800, FIRST_NIGHT_S + 100_000, 2)], LABEL_ROW)
            store.put(clip_migration.LABEL_TABLE, 8, encode_row([9, rows.tobytes()]))
            (recordings / "S8/nights/20270104T030000Z.wav").unlink()
        for _ in range(2):
            history, journal = asyncio.run(scan_clips(store, config))
            assert len(history.clips.names) == sum(entry.batch.clip_count for entry in journal.entries) == 16
            assert history.get_label_values().tolist() == file_labels + expected_labels
            assert FIRST_NIGHT_S in [entry.batch.declared_start_s for entry in journal.entries]
        assert not any(map(store.scan, clip_migration.OBSOLETE_TABLES))
