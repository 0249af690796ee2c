"""The fleet and the clips that a recordings manifest defines."""

import contextlib
import copy
import hashlib
import os
from collections import Counter
from collections.abc import Hashable
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.assessment import MIN_USABLE_SHARE
from maskvote.model.clips import LabelledClips
from maskvote.model.features import ClipAnalysis, concatenate_analyses
from maskvote.model.views import FEATURE_VERSION
from maskvote.recordings.audio import map_clip_batches
from maskvote.recordings.manifests import (
    MAX_TRUSTED_CLIP_COUNT,
    Manifest,
    Rows,
    parse_labels,
    parse_splits,
    read_manifest,
    remove_copied_clips,
    require_both_labels,
    sample_balanced_rows,
    select_trusted_rows,
    sort_rows_by_path,
)
from maskvote.recordings.sensor_ids import find_respelled_sensor
from maskvote.recordings.tables import Table, sort_naturally
from maskvote.simulation.copied_clips import find_copies, find_overlaps, read_duration_s
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.held_out_sensors import number_held_out_sensors, split_by_sensor

# With fewer train clips than this, withholding takes half of them instead of MAX_TRUSTED_CLIP_COUNT.
MIN_TRAIN_COUNT_FOR_FULL_WITHHOLDING = 500
UNLABELLED = -1


@dataclass(frozen=True)
class RecordedFleet:
    """A validated manifest. Sensors are ordered by district, and both in natural order of their IDs."""

    manifest: Manifest
    district_names: tuple[str, ...]
    district_sizes: tuple[int, ...]
    sensor_names: tuple[str, ...]
    notes: tuple[str, ...]  # for the user
    test_sensors: dict[str, int]  # number_held_out_sensors, by the cell of `path`
    labels: NDArray[np.bool_]  # by row; False for a row without a label
    row_sensors: NDArray[np.int64]  # by row; -1 if the row names no sensor of the fleet
    row_districts: NDArray[np.int64]  # by row; -1 if the row names no district of the fleet
    train_rows: Rows  # those with a label, ordered by sensor
    unlabelled_rows: Rows  # the other train rows, likewise
    trusted_rows: Rows
    test_rows: Rows


def _identify_file(path: Path) -> Hashable:
    """Return a value that is equal for all spellings of, and links to, one file."""
    try:
        status = path.stat()
    except OSError:
        return path  # load_fleet_data reports it, together with other unusable clips
    return (status.st_dev, status.st_ino) if status.st_ino else os.path.realpath(path)


def _parse_optional_labels(table: Table) -> NDArray[np.int8]:
    """Return 1 for a leak, 0 for none, and UNLABELLED for an empty cell."""
    cells = table.columns["label"]
    is_empty = np.array([not cell for cell in cells], np.bool_)
    filled = replace(table, columns={"label": [cell or "no_leak" for cell in cells]})
    return np.where(is_empty, UNLABELLED, parse_labels(filled)).astype(np.int8)


def _find_distinct_rows(
    manifest: Manifest, labels: NDArray[np.int8], splits: NDArray[np.str_], sensors: list[str]
) -> NDArray[np.bool_]:
    """Return bool[row_count], False for repetitions; raise InputError if a file's rows contradict."""
    table, is_distinct = manifest.table, np.ones(len(manifest.paths), np.bool_)
    is_test = splits == "test"
    rows_by_file: dict[Hashable, int] = {}
    uses: set[tuple[int, str, str]] = set()
    # Of a file's spellings, the same one is kept in any order of the rows.
    for row in sort_rows_by_path(manifest, np.arange(len(manifest.paths))).tolist():
        first_row = rows_by_file.setdefault(_identify_file(manifest.paths[row]), row)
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


def _assign_splits(
    table: Table, sensors: list[str], districts: list[str], codes: NDArray[np.int8], seed: int
) -> tuple[NDArray[np.str_], list[str]]:
    """Return each row's split, and notes for the user."""
    if any(table.columns.get("split", ())):
        splits = np.array(parse_splits(table))
        for row in np.flatnonzero((codes == UNLABELLED) & (splits != "train"))[:1].tolist():
            raise table.create_error(row, "label", f"is empty in a {splits[row]} row")
        return splits, []
    splits = split_by_sensor(sensors, districts, codes == 1, codes != UNLABELLED, seed)
    for row in np.flatnonzero((splits == "validation") & (codes == UNLABELLED))[:1].tolist():
        raise table.create_error(row, "label", "is empty, and so is the row's sensor_id")
    if not (test_sensors := {sensors[row] for row in np.flatnonzero(splits == "test")}):
        raise InputError(
            f"{table.path}: column 'sensor_id': too few sensors have labels to test on some of them; "
            "add labelled sensors, or a 'split' column"
        )
    note = (
        f"The manifest has no split: {len(test_sensors)} of its {len(set(sensors) - {''})} sensors, drawn by "
        "the seed, do not train, and supply the test clips."
    )
    return splits, [note]


def read_recorded_fleet(manifest_path: Path, seed: int) -> RecordedFleet:
    """Validate a manifest and assign its rows to sensors and splits, without reading any clip."""
    id_columns = ["sensor_id", "district_id"]
    manifest = read_manifest(
        manifest_path, [*id_columns, "label"], ["split"], nullable=[*id_columns, "label"]
    )
    table = manifest.table
    sensors, districts = table.parse_identifiers("sensor_id"), table.parse_identifiers("district_id")
    if respelled := find_respelled_sensor((), list(dict.fromkeys(sensors))):
        raise table.create_error(sensors.index(respelled[0]), "sensor_id", respelled[1])
    label_codes = _parse_optional_labels(table)
    splits, split_notes = _assign_splits(table, sensors, districts, label_codes, seed)
    labels, is_labelled = label_codes == 1, label_codes != UNLABELLED
    sensor_districts = _map_sensors_to_districts(table, sensors, districts, splits)
    is_distinct = _find_distinct_rows(manifest, label_codes, splits, sensors)
    rows = {
        split: sort_rows_by_path(manifest, np.flatnonzero(is_distinct & is_labelled & (splits == split)))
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
    unlabelled_rows = sort_rows_by_path(
        manifest, np.flatnonzero(is_distinct & ~is_labelled & (splits == "train"))
    )
    sizes = Counter(sensor_districts.values())

    if not is_distinct.all():
        line_number = table.line_numbers[int(is_distinct.argmin())]
        notes.append(f"Ignoring {(~is_distinct).sum()} repeated rows, the first on line {line_number}.")
    if not len(train_rows) + len(unlabelled_rows):
        raise InputError(f"{table.path}: column 'label': no labelled train row is left for the sensors")
    return RecordedFleet(
        manifest,
        tuple(district_names),
        tuple(sizes[name] for name in district_names),
        tuple(sensor_names),
        (*split_notes, *notes),
        dict(zip(table.columns["path"], number_held_out_sensors(sensors, splits == "test"), strict=True)),
        labels,
        row_sensors,
        np.array(row_districts, np.int64),
        train_rows[np.argsort(row_sensors[train_rows], kind="stable")],
        unlabelled_rows[np.argsort(row_sensors[unlabelled_rows], kind="stable")],
        trusted_rows,
        rows["test"],
    )


def compute_recordings_hash(fleet: RecordedFleet) -> str:
    """Return the SHA-256 of the manifest's cells, with each clip's content in place of its path."""
    digest = hashlib.sha256()
    table = fleet.manifest.table
    digest.update(
        repr([table.columns.get(name) for name in ("sensor_id", "district_id", "label", "split")]).encode()
    )
    for path in fleet.manifest.paths:
        with contextlib.suppress(OSError):  # load_fleet_data reports an unreadable clip if it is in use.
            if path.is_file():
                with path.open("rb") as file:
                    digest.update(hashlib.file_digest(file, "sha256").digest())
    return digest.hexdigest()


def _analyze_rows(manifest: Manifest, rows: list[int]) -> ClipAnalysis:
    def describe_clip(position: int) -> str:
        return manifest.table.describe_cell(rows[position], "path")

    paths = [manifest.paths[row] for row in rows]
    return concatenate_analyses(
        map_clip_batches(copy.copy, paths, describe_clip, FEATURE_VERSION, MIN_USABLE_SHARE), FEATURE_VERSION
    )


def load_fleet_data(fleet: RecordedFleet) -> tuple[FleetData, list[str]]:
    """Return the clips in use and notes for the user; raise InputError for an unusable clip."""
    training_rows = np.concatenate([fleet.train_rows, fleet.unlabelled_rows, fleet.trusted_rows])
    used_rows = np.sort(np.concatenate([training_rows, fleet.test_rows]))
    analysis = _analyze_rows(fleet.manifest, used_rows.tolist())
    clips = LabelledClips(analysis.features, fleet.labels[used_rows])

    def select_clips(rows: Rows) -> LabelledClips:
        return clips.select_rows(np.searchsorted(used_rows, rows))

    def split_by_sensor(rows: Rows) -> list[LabelledClips]:
        bounds = np.searchsorted(fleet.row_sensors[rows], np.arange(1, len(fleet.sensor_names)))
        return list(map(select_clips, np.split(rows, bounds)))

    trusted, notes = remove_copied_clips(
        fleet.manifest.table, fleet.trusted_rows, select_clips(fleet.trusted_rows).features, fleet.labels
    )
    test_paths, training_paths = (
        [fleet.manifest.paths[row] for row in rows.tolist()] for rows in (fleet.test_rows, training_rows)
    )
    durations_s = list(map(read_duration_s, test_paths))
    originals = find_copies(
        select_clips(fleet.test_rows).features, durations_s, select_clips(training_rows).features
    )
    originals = np.where(originals < 0, find_overlaps(test_paths, training_paths), originals)
    test_rows = fleet.test_rows[originals < 0]
    if len(copies := np.flatnonzero(originals >= 0)):
        line_numbers = fleet.manifest.table.line_numbers
        notes.append(
            f"Ignoring {len(copies)} of the {len(originals)} test clips, which are copies of train or "
            f"validation clips: line {line_numbers[fleet.test_rows[copies[0]]]} has the audio of line "
            f"{line_numbers[training_rows[originals[copies[0]]]]}."
        )
    if len(set(fleet.labels[test_rows].tolist())) < 2:
        notes.append(
            f"The {len(test_rows)} test rows do not contain both labels: balanced accuracy is undefined."
        )
    positions = np.searchsorted(used_rows, test_rows)
    data = FleetData(
        train=split_by_sensor(fleet.train_rows),
        unlabelled_features=[clips.features for clips in split_by_sensor(fleet.unlabelled_rows)],
        sensor_districts=np.repeat(np.arange(len(fleet.district_sizes)), fleet.district_sizes),
        district_materials=("unknown",) * len(fleet.district_sizes),
        trusted=trusted,
        test=select_clips(test_rows),
        test_districts=fleet.row_districts[test_rows],
        test_names=[fleet.manifest.table.columns["path"][row] for row in test_rows.tolist()],
        test_analysis=ClipAnalysis(*(values[positions] for values in vars(analysis).values())),
    )
    return data, notes
