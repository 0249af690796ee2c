"""Writes a small synthetic fleet as the files that a utility would have, to rehearse a deployment."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np
import soundfile

from maskvote.recordings.manifests import LABEL_NAMES
from maskvote.recordings.tables import write_table
from maskvote.sensor.local_clips import LABELS_FILE_NAME
from maskvote.simulation.fleet_data import FleetSource, Split, draw_district_sizes, generate_waveforms
from maskvote.simulation.signals import DEFAULT_FAMILY

TAMPERED_SHARE = 0.08


def write_example(directory: Path, seed: int, sensor_count: int, district_count: int) -> None:
    """Write fleet.csv, trusted/labels.csv, recordings/SENSOR/labels.csv, their clips, and tampered.csv.

    The sensors in tampered.csv collude: each holds the clips of the first one, with every label inverted.
    """
    sizes = draw_district_sizes(seed, sensor_count, district_count)
    source = FleetSource(DEFAULT_FAMILY, seed, tuple(sizes))
    names = [f"S{index + 1:04d}" for index in range(sensor_count)]
    districts = [f"district-{index + 1}" for index, size in enumerate(sizes) for _ in range(size)]
    order = np.random.default_rng(seed).permutation(sensor_count)
    tampered = sorted(order[: int(TAMPERED_SHARE * sensor_count)].tolist())
    _write_csv(directory / "fleet.csv", ("sensor_id", "district_id"), zip(names, districts, strict=True))
    _write_csv(directory / "tampered.csv", ("sensor_id",), ([names[index]] for index in tampered))
    trusted_rows = []
    for index, name in enumerate(names):
        sensor_directory = directory / "recordings" / name
        is_tampered = index in tampered
        rows = _write_clips(
            source, tampered[0] if is_tampered else index, "train", sensor_directory, is_tampered
        )
        _write_csv(sensor_directory / LABELS_FILE_NAME, ("path", "label"), rows)
        trusted_rows += _write_clips(source, index, "trusted", directory / "trusted", False)
    _write_csv(directory / "trusted" / LABELS_FILE_NAME, ("path", "label"), trusted_rows)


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
    return rows


def _write_csv(path: Path, header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        write_table(file, header, rows)
