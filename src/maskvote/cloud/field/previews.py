"""Adds a backlog's nights to the night table and the summaries, by column (journal/night-table.md).

Invariant: it changes no alarm, checkpoint or label, and only suffices for a sensor whose alarm those nights
cannot change. Each such sensor is still derived from its record, once nothing else waits.
"""

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.derivation import SensorDeriver
from maskvote.cloud.field.summaries import OUTDATED
from maskvote.cloud.reports.night_previews import NightPreview
from maskvote.field.night_table import NightCells
from maskvote.field.nights import HISTORY_NIGHT_COUNT, QUIET_NIGHT_COUNT, RULE_NIGHT_COUNT, THRESHOLD_BIN
from maskvote.protocol.field_messages import Rows

_NIGHT_BIT_COUNT = 16


def apply_preview(
    deriver: SensorDeriver, sensors: NDArray[np.intp], preview: NightPreview
) -> NDArray[np.bool_]:
    """Return for each of the ascending `sensors` whether `preview` had all that its reports change."""
    summaries, table = deriver.summaries.get_rows(), deriver.nights.get_table()
    is_applied = (sensors < len(summaries)) & ~np.isin(sensors, preview.excluded_sensors)
    is_applied[is_applied] = _select_plain_sensors(deriver, sensors[is_applied])
    cells = _select_cells(preview.cells, np.isin(preview.cells.sensors, sensors[is_applied]))
    keys = cells.sensors << _NIGHT_BIT_COUNT | cells.nights
    cells = _select_cells(cells, order := keys.argsort())
    indexes, is_repeated = sensors.searchsorted(cells.sensors), np.diff(keys[order], prepend=-1) == 0
    # A second report of a night is a copy if it has the same score. Otherwise the record must combine them.
    held = table.read_cells(cells.sensors, cells.nights)
    is_held, is_invalid = held.score_bins > 0, cells.releases != summaries["release"][cells.sensors]
    for name in ("score_bins", "is_uncertain", "releases"):
        values, held_values = getattr(cells, name), getattr(held, name)
        is_invalid |= is_held & (values != held_values) | is_repeated & (values != np.roll(values, 1))
    is_applied[indexes[is_invalid]] = False
    is_valid, is_copy = is_applied[indexes], is_repeated | is_held
    table.write_cells(added := _select_cells(cells, is_valid & ~is_copy))
    _add_cells(summaries, added)
    is_checked, has_loud_copy = (
        is_applied & summaries["is_suspect"][sensors.clip(max=len(summaries) - 1)],
        np.zeros_like(is_applied),
    )
    quiet_bins = deriver.get_threshold_bins(cells.sensors).clip(max=THRESHOLD_BIN)
    is_checked[indexes[is_valid & (cells.is_uncertain | (cells.score_bins > quiet_bins))]] = True
    has_loud_copy[indexes[is_copy & (cells.is_uncertain | (cells.score_bins > THRESHOLD_BIN))]] = True
    # A loud copy counts as a further night, in case its record dates it otherwise.
    run_lengths = _measure_suspect_runs(deriver, sensors[is_checked]) + has_loud_copy[is_checked]
    is_applied[is_checked] = run_lengths < RULE_NIGHT_COUNT
    return is_applied


def _measure_suspect_runs(deriver: SensorDeriver, sensors: NDArray[np.intp]) -> NDArray[np.int64]:
    """Return each sensor's longest run of nights that are not quiet, and update `is_suspect` of its summary.

    Only a run that reaches the evaluated night counts. No alarm starts with fewer than RULE_NIGHT_COUNT.
    """
    table, summaries = deriver.nights.get_table(), deriver.summaries.get_rows()
    nights, quiet_bins = table.list_nights(), deriver.get_threshold_bins(sensors).clip(max=THRESHOLD_BIN)
    score_bins = table.read_score_bins(nights, sensors)
    is_suspect = table.read_uncertain_flags(nights, sensors) | (score_bins > quiet_bins[:, None])
    is_recorded, counts = score_bins > 0, is_suspect.cumsum(axis=1, dtype=np.int8)
    lengths = counts - np.maximum.accumulate(counts * (is_recorded & ~is_suspect), axis=1)
    is_latest = is_recorded[:, ::-1].cumsum(axis=1, dtype=np.int8)[:, ::-1] <= QUIET_NIGHT_COUNT
    summaries["is_suspect"][sensors] = (is_suspect & is_latest).any(axis=1)
    is_unevaluated = np.array(nights) >= summaries["evaluated_night"][sensors, None]
    return np.asarray((lengths * is_unevaluated).max(axis=1, initial=0), np.int64)


def _select_plain_sensors(deriver: SensorDeriver, sensors: NDArray[np.intp]) -> NDArray[np.bool_]:
    """Return whether each has a derived summary with a night, and neither labels nor an alarm."""
    rows = deriver.summaries.get_rows().take(sensors)
    is_derived = (rows["due_s"] != OUTDATED) & (rows["settings_id"] == deriver.get_settings_id(False))
    has_labels = (
        deriver.labels.get_latest_entries()[sensors] | rows["label_entry"] | rows["label_cursor"]
    ) > 0
    is_unusual = has_labels | rows["lacks_reports"] | rows["lacks_scores"]
    is_unusual |= deriver.nights.select_incomplete_sensors(sensors, rows) | (rows["night"] == 0)
    return np.asarray(is_derived & ~is_unusual & (deriver.history.get_latest_events()["state"][sensors] == 0))


def _select_cells(cells: NightCells, selection: NDArray[np.bool_ | np.intp]) -> NightCells:
    return NightCells._make(column if column is None else column[selection] for column in cells)


def _add_cells(summaries: Rows, cells: NightCells) -> None:
    """`cells` are distinct, and ascend by sensor and then by night."""
    is_last = np.diff(cells.sensors, append=-1) != 0
    sensors, old_nights = cells.sensors[is_last], summaries["night"][cells.sensors[is_last]]
    shifts = (cells.nights[is_last] - old_nights).clip(0)
    ages = np.arange(HISTORY_NIGHT_COUNT) - shifts[:, None]
    summaries["night_bins"][sensors] = np.take_along_axis(
        summaries["night_bins"][sensors], ages.clip(0), 1
    ) * (ages >= 0)
    uncertain_nights = summaries["uncertain_nights"][sensors].astype(np.int64) << shifts.clip(
        max=HISTORY_NIGHT_COUNT
    )
    summaries["uncertain_nights"][sensors] = uncertain_nights % 2**HISTORY_NIGHT_COUNT
    summaries["night"][sensors] = old_nights + shifts
    ages = summaries["night"][cells.sensors] - cells.nights
    is_recent = ages < HISTORY_NIGHT_COUNT
    summaries["night_bins"][cells.sensors[is_recent], ages[is_recent]] = cells.score_bins[is_recent]
    is_flagged = is_recent & cells.is_uncertain
    np.bitwise_or.at(
        summaries["uncertain_nights"], cells.sensors[is_flagged], (1 << ages[is_flagged]).astype(np.uint16)
    )
    summaries["last_bin"][cells.sensors[ages == 0]] = cells.score_bins[ages == 0]
