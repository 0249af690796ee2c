"""An archive of past recordings: a manifest that gives each clip's sensor and time (docs/backtest.md)."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date, datetime, tzinfo
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from maskvote.recordings.dates import DateOrder, parse_dates
from maskvote.recordings.manifests import Manifest, read_manifest

MAX_CLIP_COUNT = 20_000_000


@dataclass(frozen=True)
class Archive:
    """`rows` lists the manifest's distinct clips by sensor and then time. The other arrays follow it."""

    manifest: Manifest
    rows: NDArray[np.intp]
    sensors: NDArray[np.int64]
    times_s: NDArray[np.int64]


def find_sensor_indexes(names: Sequence[str], fleet_sensors: Sequence[str]) -> list[int]:
    """Return -1 for an unknown name. Letter case does not matter, as in a cluster."""
    indexes = {name.casefold(): index for index, name in enumerate(fleet_sensors)}
    return [indexes.get(name.casefold(), -1) for name in names]


def _convert_time(value: date, zone: tzinfo) -> int:
    """A date alone names a night's morning. A repeated local hour lies within one night."""
    time = value if isinstance(value, datetime) else datetime(value.year, value.month, value.day)
    return int(time.replace(tzinfo=time.tzinfo or zone).timestamp())


def read_archive(path: Path, fleet_sensors: Sequence[str], zone: tzinfo, order: DateOrder | None) -> Archive:
    """`zone` applies to the times without an offset. No clip is opened."""
    manifest = read_manifest(path, ["sensor_id", "recorded_at"])
    table = manifest.table
    if len(table) > MAX_CLIP_COUNT:
        raise table.create_error(MAX_CLIP_COUNT, "path", f"is past the limit of {MAX_CLIP_COUNT:,} rows")
    sensors = np.array(find_sensor_indexes(table.parse_identifiers("sensor_id"), fleet_sensors))
    if sensors.min() < 0:
        raise table.create_error(int(sensors.argmin()), "sensor_id", "is not in the fleet file")
    (values,) = parse_dates(table, ["recorded_at"], order)
    times_s = np.array([_convert_time(value, zone) for value in values])
    clips = zip(sensors.tolist(), times_s.tolist(), map(str, manifest.paths), strict=True)
    rows_by_clip = {clip: row for row, clip in enumerate(clips)}  # A repeated row counts once.
    rows = np.array([rows_by_clip[clip] for clip in sorted(rows_by_clip)], np.intp)
    return Archive(manifest, rows, sensors[rows], times_s[rows])
