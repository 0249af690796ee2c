"""Writes a small synthetic fleet as the files that a utility would have, to rehearse a deployment."""

import os
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np
import soundfile

from maskvote.protocol.field_messages import NIGHT_LENGTH_S
from maskvote.provisioning.site_files import SITE_COLUMNS
from maskvote.recordings.manifests import LABEL_NAMES
from maskvote.recordings.tables import write_table
from maskvote.sensor.local_clips import LABELS_FILE_NAME
from maskvote.sensor.stamp_files import STAMP_SUFFIX
from maskvote.simulation.fleet_data import (
    FleetSource,
    Split,
    create_site,
    draw_district_sizes,
    draw_true_labels,
    generate_waveforms,
)
from maskvote.simulation.signals import DEFAULT_FAMILY

TAMPERED_SHARE, LEAKING_SHARE = 0.08, 0.05
RECENT_NIGHT_COUNT, LABELLED_CLIP_AGE_NIGHTS = 4, 30
ORIGIN_DEGREES, SENSORS_PER_STREET = (59.9, 10.7), 6
STREET_NAMES = ("Storgata", "Kirkeveien", "Sjøgata", "Møllebakken", "Parkveien", "Åsveien", "Fjordgata")
MATERIALS = ("cast iron", "ductile iron", "PE", "PVC")


def write_example(directory: Path, seed: int, sensor_count: int, district_count: int) -> None:
    """Write fleet.csv, trusted/labels.csv, recordings/SENSOR/labels.csv, their clips, and tampered.csv.

    Each sensor also has a stamped, unlabelled clip of each recent night. orders.csv has their true labels.

    The sensors in tampered.csv collude: each holds the clips of one sensor, with every label inverted. That
    sensor has the most of its rarer label, since a sensor with one label gives too faint an outlier.
    """
    sizes = draw_district_sizes(seed, sensor_count, district_count)
    source = FleetSource(DEFAULT_FAMILY, seed, tuple(sizes))
    names = [f"S{index + 1:04d}" for index in range(sensor_count)]
    districts = [f"district-{index + 1}" for index, size in enumerate(sizes) for _ in range(size)]
    order = np.random.default_rng(seed).permutation(sensor_count)
    tampered = sorted(order[: int(TAMPERED_SHARE * sensor_count)].tolist())
    copied = max(range(sensor_count), key=lambda index: np.var(draw_true_labels(source, index)).item())
    directory.mkdir(parents=True, exist_ok=True)
    sites = (_create_site_cells(index, number) for index, size in enumerate(sizes) for number in range(size))
    fleet_rows = ((*ids, *site) for *ids, site in zip(names, districts, sites, strict=True))
    _write_csv(directory / "fleet.csv", ("sensor_id", "district_id", *SITE_COLUMNS), fleet_rows)
    _write_csv(directory / "tampered.csv", ("sensor_id",), ([names[index]] for index in tampered))
    trusted_rows, order_rows = [], []
    leaking = order[-1 - int(LEAKING_SHARE * sensor_count) :].tolist()
    for index, name in enumerate(names):
        sensor_directory = directory / "recordings" / name
        is_tampered = index in tampered
        rows = _write_clips(source, copied if is_tampered else index, "train", sensor_directory, is_tampered)
        _write_csv(sensor_directory / LABELS_FILE_NAME, ("path", "label"), rows)
        order_rows.append((name, *_write_recent_nights(source, index, sensor_directory, index in leaking)))
        trusted_rows += _write_clips(source, index, "trusted", directory / "trusted", False)
    _write_csv(directory / "trusted" / LABELS_FILE_NAME, ("path", "label"), trusted_rows)
    _write_csv(directory / "orders.csv", ("sensor_id", "start", "end", "label"), order_rows)


def _create_site_cells(district: int, number: int) -> tuple[float, float, str, str]:
    """A district is a column of streets, each with SENSORS_PER_STREET sensors that are about 150 m apart."""
    street, position = divmod(number, SENSORS_PER_STREET)
    latitude = ORIGIN_DEGREES[0] + 0.0015 * street
    longitude = ORIGIN_DEGREES[1] + 0.0027 * (position + (SENSORS_PER_STREET + 1) * district)
    block, name_index = divmod(street, len(STREET_NAMES))
    address = f"{STREET_NAMES[name_index]} {1 + 100 * block + 12 * position}, district {district + 1}"
    return round(latitude, 6), round(longitude, 6), address, MATERIALS[(district + street) % len(MATERIALS)]


def _write_clips(
    source: FleetSource, sensor_index: int, split: Split, directory: Path, is_inverted: bool
) -> list[tuple[str, str]]:
    directory.mkdir(parents=True, exist_ok=True)
    waveforms, labels = generate_waveforms(source, sensor_index, split)
    rows = [
        (f"{sensor_index + 1}-{number}.wav", LABEL_NAMES[is_leak != is_inverted])
        for number, is_leak in enumerate(labels.tolist(), 1)
    ]
    for (file_name, _), waveform in zip(rows, waveforms, strict=True):
        soundfile.write(directory / file_name, waveform, source.sample_rate_hz, "FLOAT")
        time_s = time.time() - LABELLED_CLIP_AGE_NIGHTS * NIGHT_LENGTH_S
        os.utime(directory / file_name, (time_s, time_s))
    return rows


def _write_recent_nights(
    source: FleetSource, sensor_index: int, directory: Path, is_leak: bool
) -> tuple[str, ...]:
    """Return the times of the first and the last clip, and their label."""
    rng, labels = np.random.default_rng([source.seed, 0, sensor_index]), np.full(RECENT_NIGHT_COUNT, is_leak)
    times = [time.gmtime(time.time() - age * NIGHT_LENGTH_S) for age in reversed(range(RECENT_NIGHT_COUNT))]
    for night, waveform in zip(
        times, create_site(source, sensor_index).generate_clips(rng, labels), strict=True
    ):
        path = directory / time.strftime("%Y%m%dT%H0000Z.wav", night)
        soundfile.write(path, waveform, source.sample_rate_hz, "FLOAT")
        Path(f"{path}{STAMP_SUFFIX}").write_text(time.strftime("%Y-%m-%dT%H:00:00Z\n", night))
    return (
        time.strftime("%Y-%m-%d %H:00Z", times[0]),
        time.strftime("%Y-%m-%d %H:30Z", times[-1]),
        LABEL_NAMES[is_leak],
    )


def _write_csv(path: Path, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        write_table(file, header, rows)
