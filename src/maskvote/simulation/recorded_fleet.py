"""The fleet and the clips that a recordings manifest defines."""

import os
from collections import Counter
from collections.abc import Hashable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.recordings.manifests import (
    MAX_TRUSTED_CLIP_COUNT,
    Manifest,
    Rows,
    load_manifest_features,
    parse_labels,
    parse_splits,
    read_manifest,
    require_both_labels,
    sample_balanced_rows,
    select_trusted_rows,
    sort_rows_by_path,
)
from maskvote.recordings.tables import Table, sort_naturally
from maskvote.simulation.fleet_data import FleetData

# With fewer train clips than this, withholding takes half of them instead of MAX_TRUSTED_CLIP_COUNT.
MIN_TRAIN_COUNT_FOR_FULL_WITHHOLDING = 500


@dataclass(frozen=True)
class RecordedFleet:
    """A validated manifest. Sensors are ordered by district, and both in natural order of their IDs."""

    manifest: Manifest
    district_names: tuple[str, ...]
    district_sizes: tuple[int, ...]
    sensor_names: tuple[str, ...]
    notes: tuple[str, ...]  # for the user
    labels: NDArray[np.bool_]  # by row
    row_sensors: NDArray[np.int64]  # by row; -1 if the row names no sensor of the fleet
    row_districts: NDArray[np.int64]  # by row; -1 if the row names no district of the fleet
    train_rows: Rows  # ordered by sensor
    trusted_rows: Rows
    test_rows: Rows


def _identify_file(path: Path) -> Hashable:
    """Return a value that is equal for all spellings of, and links to, one file."""
    try:
        status = path.stat()
    except OSError:
        return path  # load_fleet_data reports it, together with other unusable clips
    return (status.st_dev, status.st_ino) if status.st_ino else os.path.realpath(path)


def _find_distinct_rows(
    manifest: Manifest, labels: NDArray[np.bool_], splits: NDArray[np.str_], sensors: list[str]
) -> NDArray[np.bool_]:
    """Return bool[row_count], False for repetitions; raise InputError if a file's rows contradict."""
    table, is_distinct = manifest.table, np.ones(len(manifest.paths), np.bool_)
    is_test = splits == "test"
    rows_by_file: dict[Hashable, int] = {}
    uses: set[tuple[int, str, str]] = set()
    for row, path in enumerate(manifest.paths):
        first_row = rows_by_file.setdefault(_identify_file(path), row)
        if first_row == row:
            continue
        for column, values in (("split", is_test), ("label", labels)):
            if values[row] != values[first_row]:
                raise table.create_error(
                    row,
                    "path",
                    f"has {column} {table.columns[column][row]!r}, but line {table.line_numbers[first_row]} "
                    f"lists the same file with {column} {table.columns[column][first_row]!r}",
                )
        uses.add((first_row, splits[first_row], sensors[first_row]))
        is_distinct[row] = (first_row, splits[row], sensors[row]) not in uses
        uses.add((first_row, splits[row], sensors[row]))
    return is_distinct


def _map_sensors_to_districts(
    table: Table, sensors: list[str], districts: list[str], splits: NDArray[np.str_]
) -> dict[str, str]:
    """Return the district of each sensor that has a train row; only those form the fleet."""
    train_rows = np.flatnonzero(splits == "train").tolist()
    if not train_rows:
        raise InputError(f"{table.path}: column 'split': none of the {len(table)} rows has the value 'train'")
    for column, values in (("sensor_id", sensors), ("district_id", districts)):
        for row in train_rows:
            if not values[row]:
                raise table.create_error(row, column, "is empty in a train row")
    train_sensors = {sensors[row] for row in train_rows}
    first_rows: dict[str, int] = {}
    for row, (sensor, district) in enumerate(zip(sensors, districts, strict=True)):
        if sensor in train_sensors and district:
            first_row = first_rows.setdefault(sensor, row)
            if districts[first_row] != district:
                raise table.create_error(
                    row,
                    "sensor_id",
                    f"has district_id {district!r}, but {districts[first_row]!r} on line "
                    f"{table.line_numbers[first_row]}; a sensor belongs to exactly one district",
                )
    return {sensor: districts[row] for sensor, row in first_rows.items()}


def _withhold_trusted_rows(
    table: Table, train_rows: Rows, labels: NDArray[np.bool_], seed: int
) -> tuple[Rows, list[str]]:
    require_both_labels(table, labels[train_rows], "train clips")
    count = MAX_TRUSTED_CLIP_COUNT
    if len(train_rows) < MIN_TRAIN_COUNT_FOR_FULL_WITHHOLDING:
        count = max(2, len(train_rows) // 2)
    # Sensors keep half of the rarer label's clips, or the same share as of all clips if that is lower.
    rows = sample_balanced_rows(train_rows, labels, count, seed, max(0.5, count / len(train_rows)))
    note = (
        f"The manifest has no validation rows: withholding {len(rows)} of the {len(train_rows)} train clips "
        f"({labels[rows].sum()} with a leak) as trusted validation clips"
    )
    if len(rows) < MAX_TRUSTED_CLIP_COUNT:
        note += f"; {MAX_TRUSTED_CLIP_COUNT} would leave too few for training"
    return rows, [note + "."]


def read_recorded_fleet(manifest_path: Path, seed: int) -> RecordedFleet:
    """Validate a manifest and assign its rows to sensors and splits, without reading any clip."""
    id_columns = ["sensor_id", "district_id"]
    manifest = read_manifest(manifest_path, [*id_columns, "label", "split"], nullable=id_columns)
    table = manifest.table
    labels, splits = parse_labels(table), np.array(parse_splits(table))
    sensors, districts = table.parse_identifiers("sensor_id"), table.parse_identifiers("district_id")
    sensor_districts = _map_sensors_to_districts(table, sensors, districts, splits)
    is_distinct = _find_distinct_rows(manifest, labels, splits, sensors)
    rows = {
        split: sort_rows_by_path(manifest, np.flatnonzero(is_distinct & (splits == split)))
        for split in ("train", "validation", "test")
    }
    if len(rows["validation"]):
        trusted_rows, notes = select_trusted_rows(manifest, rows["validation"], labels, seed)
    else:
        trusted_rows, notes = _withhold_trusted_rows(table, rows["train"], labels, seed)

    district_names = sort_naturally(set(sensor_districts.values()))
    district_indexes = {name: index for index, name in enumerate(district_names)}
    sensor_names = sorted(
        sort_naturally(sensor_districts), key=lambda name: district_indexes[sensor_districts[name]]
    )
    sensor_indexes = {name: index for index, name in enumerate(sensor_names)}
    row_sensors = np.array([sensor_indexes.get(name, -1) for name in sensors], np.int64)
    row_districts = [
        district_indexes.get(sensor_districts.get(sensor, district), -1)
        for sensor, district in zip(sensors, districts, strict=True)
    ]
    train_rows = rows["train"][~np.isin(rows["train"], trusted_rows)]
    sizes = Counter(sensor_districts.values())

    if not is_distinct.all():
        line_number = table.line_numbers[int(is_distinct.argmin())]
        notes.append(f"Ignoring {(~is_distinct).sum()} repeated rows, the first on line {line_number}.")
    if len(set(labels[rows["test"]].tolist())) < 2:
        notes.append(
            f"The {len(rows['test'])} test rows do not contain both labels: balanced accuracy is undefined."
        )
    return RecordedFleet(
        manifest,
        tuple(district_names),
        tuple(sizes[name] for name in district_names),
        tuple(sensor_names),
        tuple(notes),
        labels,
        row_sensors,
        np.array(row_districts, np.int64),
        train_rows[np.argsort(row_sensors[train_rows], kind="stable")],
        trusted_rows,
        rows["test"],
    )


def load_fleet_data(fleet: RecordedFleet) -> FleetData:
    """Read every clip in use; raise InputError for an unusable one."""
    used_rows = np.sort(np.concatenate([fleet.train_rows, fleet.trusted_rows, fleet.test_rows]))
    clips = LabelledClips(load_manifest_features(fleet.manifest, used_rows), fleet.labels[used_rows])

    def select_clips(rows: Rows) -> LabelledClips:
        return clips.select_rows(np.searchsorted(used_rows, rows))

    bounds = np.searchsorted(fleet.row_sensors[fleet.train_rows], np.arange(1, len(fleet.sensor_names)))
    return FleetData(
        train=[select_clips(rows) for rows in np.split(fleet.train_rows, bounds)],
        sensor_districts=np.repeat(np.arange(len(fleet.district_sizes)), fleet.district_sizes),
        district_materials=("unknown",) * len(fleet.district_sizes),
        trusted=select_clips(fleet.trusted_rows),
        test=select_clips(fleet.test_rows),
        test_districts=fleet.row_districts[fleet.test_rows],
    )
