"""Writes a network as the files that `maskvote backtest` reads."""

import json
from dataclasses import asdict
from datetime import timedelta
from functools import partial

import numpy as np
import soundfile

from benchmarks.audio_network.acoustics import FORMAT, render_sensor
from benchmarks.audio_network.network import NetworkSettings, get_network, get_recording_time
from benchmarks.audio_network.truth import GroundTruth
from maskvote.recordings.tables import write_table
from maskvote.runtime.process_pool import map_in_processes

SETTINGS_FILE_NAME = "settings.json"


def _write_clips(settings, output_directory, sensor):
    """Return the sensor's rows of NIGHTS.csv. The samples are already quantized, so PCM is lossless."""
    network, rows = get_network(settings), []
    sensor_id, codes = network.sensor_ids[sensor], (render_sensor(network, sensor) * 2**15).astype(np.int16)
    (output_directory / "clips" / sensor_id).mkdir(parents=True, exist_ok=True)
    for night in np.flatnonzero(~network.is_missing[sensor]):
        for clip in range(settings.clips_per_night):
            path = f"clips/{sensor_id}/{night:03d}-{clip}.wav"
            soundfile.write(output_directory / path, codes[night, clip], FORMAT.sample_rate_hz, "PCM_16")
            rows.append((path, sensor_id, get_recording_time(night, clip).isoformat()))
    return rows


def _list_orders(network):
    """Return a row for each leak and each sensor from which a crew finds it."""
    return sorted(
        (
            network.sensor_ids[sensor],
            get_recording_time(nights.start).isoformat(),
            (get_recording_time(nights.stop) - timedelta(seconds=1)).isoformat(),
            "leak",
        )
        for leak in GroundTruth(network).leaks
        for sensor, nights in leak.findable_nights.items()
    )


def export_network(settings, output_directory, worker_count=1):
    """Write clips/, NIGHTS.csv, FLEET.csv, ORDERS.csv and settings.json. A clip takes 24 kB."""
    network, sensors = get_network(settings), range(settings.sensor_count)
    streets = network.streets
    clip_rows = map_in_processes(partial(_write_clips, settings, output_directory), sensors, worker_count, 10)
    fleet_rows = zip(
        network.sensor_ids,
        (f"district-{index + 1}" for index in streets.sensor_districts),
        *streets.sensor_positions_degrees.round(6).T.tolist(),
        streets.sensor_materials,
        strict=True,
    )
    for name, header, rows in (
        ("NIGHTS.csv", ("path", "sensor_id", "recorded_at"), (row for part in clip_rows for row in part)),
        ("FLEET.csv", ("sensor_id", "district_id", "latitude", "longitude", "material"), fleet_rows),
        ("ORDERS.csv", ("sensor_id", "start", "end", "label"), _list_orders(network)),
    ):
        with (output_directory / name).open("w", encoding="utf-8", newline="") as file:
            write_table(file, header, rows)
    (output_directory / SETTINGS_FILE_NAME).write_text(json.dumps(asdict(settings)), encoding="utf-8")


def load_exported_settings(directory):
    return NetworkSettings(**json.loads((directory / SETTINGS_FILE_NAME).read_bytes()))
