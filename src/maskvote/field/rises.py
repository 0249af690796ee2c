"""Ranks sensors by how far their scores have risen above their own past (journal/rise-rule.md).

All values are score bins, and all arithmetic is in integers, so equal nights give equal ranks on any machine.
A night's *margin* is its score less its district's median in that night, which removes rain, seasons and new
releases. A *run* is a sensor's latest reported nights, and its *baseline* the median margin before them.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.field.night_table import NightTable
from maskvote.field.nights import THRESHOLD_BIN

WINDOW_NIGHT_COUNT = 56
MIN_MEDIAN_SENSOR_COUNT = 30  # A smaller district has the fleet's median, and a smaller fleet TYPICAL_BIN.
TYPICAL_BIN = THRESHOLD_BIN - 20
# A district's night is wet if its median is this far above the third lowest of the last 14.
WET_RISE, DRY_NIGHT_COUNT, DRY_RANK = 22, 14, 2
MAX_LATEST_AGE = 7  # nights without a report, as between those of a weekly recorder
MIN_MARGIN, MIN_RISE, MIN_PRIORITY = 10, 10, 30
SATURATED_MARGIN = 64  # Louder leaks score no higher.
# A leak that is louder than all trusted clips is uncertain, and scores lower. It counts as this margin.
UNCERTAIN_LEAK_MARGIN = 56
MIN_SURVEY_MARGIN, SURVEY_NIGHT_COUNT, MIN_SURVEY_NIGHT_COUNT = 24, 14, 7
MIN_BASELINE_NIGHT_COUNT = 3
VISIT_NIGHT_COUNT = 3  # The reported nights up to a visit that show what the crew has heard.
NEVER_VISITED = 2**30
SENSORS_PER_STEP = 2**16
_MISSING = 2**14  # above every margin, so that missing nights sort last

Bins = NDArray[np.int16]


class RunLength(NamedTuple):
    night_count: int
    lower_night_count: int  # of the run's nights, which may stay below its floor
    penalty: int  # Most other sounds end within days, so a short run needs a larger rise.


RUN_LENGTHS = (
    RunLength(3, 0, 62),
    RunLength(4, 0, 48),
    RunLength(5, 0, 35),
    RunLength(6, 0, 11),
    RunLength(7, 1, 13),
    RunLength(10, 1, 0),
    RunLength(14, 2, -6),
    RunLength(21, 4, -6),
)
MIN_RANKED_NIGHT_COUNT = RUN_LENGTHS[0].night_count + MIN_BASELINE_NIGHT_COUNT


class Rises(NamedTuple):
    """One item per sensor that is worth a visit, by ascending sensor.

    `night_counts`, `margins` and `baselines` describe the run with the highest priority. A sensor without a
    rise has a priority of 0. `survey_margins` is what a sensor has held for `survey_night_counts` nights,
    or 0 if that is little, or a crew has visited it.
    """

    sensors: NDArray[np.intp]
    priorities: Bins
    night_counts: Bins
    margins: Bins
    baselines: Bins
    survey_night_counts: Bins
    survey_margins: Bins


def compute_district_medians(score_bins: NDArray[np.uint8], districts: NDArray[np.integer]) -> Bins:
    """Return the median [district, night] of the reported `score_bins` [sensor, night]."""
    district_count, offsets = int(districts.max()) + 1, districts.astype(np.intp) * 256
    medians = np.empty((district_count, score_bins.shape[1]), np.int16)
    for night, bins in enumerate(score_bins.T):
        counts = np.bincount(offsets + bins, minlength=256 * district_count).reshape(district_count, 256)
        totals = np.vstack([counts, counts.sum(axis=0)])[:, 1:].cumsum(axis=1)
        values = 1 + (2 * totals > totals[:, -1:]).argmax(axis=1)
        is_measured = totals[:, -1] >= MIN_MEDIAN_SENSOR_COUNT
        medians[:, night] = np.where(is_measured, values, values[-1] if is_measured[-1] else TYPICAL_BIN)[:-1]
    return medians


def rank_sensors(
    table: NightTable, night: int, districts: NDArray[np.integer], visit_ages: NDArray[np.integer]
) -> Rises:
    """Rank the sensors after `night`. No later night is read.

    `visit_ages` [sensor] counts the nights since a crew's last visit, or is NEVER_VISITED.
    """
    nights = range(night + 1 - WINDOW_NIGHT_COUNT, night + 1)
    score_bins = table.read_score_bins(nights)[:, ::-1]  # From here on, the latest night is first.
    medians = compute_district_medians(score_bins, districts)
    score_bins = score_bins * ~_mark_wet_nights(medians, np.count_nonzero(score_bins, axis=0) > 0)[districts]
    listed = _select_loud_sensors(score_bins, medians, districts)
    parts = []
    for sensors in np.array_split(listed, 1 + len(listed) // SENSORS_PER_STEP):
        is_uncertain = table.read_uncertain_flags(nights, sensors)[:, ::-1]
        margins = _list_margins(
            score_bins[sensors], is_uncertain, medians[districts[sensors]], visit_ages[sensors]
        )
        parts.append(_measure_rises(sensors, margins, visit_ages[sensors] != NEVER_VISITED))
    return Rises._make(map(np.concatenate, zip(*parts, strict=True)))


def _mark_wet_nights(medians: Bins, has_reports: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Rain scores like a leak, and scores saturate, so such a night says nothing and is skipped.

    A lasting change of the median stops counting as wet within DRY_NIGHT_COUNT nights.
    """
    padded = np.pad(
        np.where(has_reports, medians, _MISSING), ((0, 0), (0, DRY_NIGHT_COUNT - 1)), constant_values=_MISSING
    )
    windows = np.lib.stride_tricks.sliding_window_view(padded, DRY_NIGHT_COUNT, axis=1)
    return np.asarray(medians >= np.sort(windows)[..., DRY_RANK] + WET_RISE)


def _select_loud_sensors(
    score_bins: NDArray[np.uint8], medians: Bins, districts: NDArray[np.integer]
) -> NDArray[np.intp]:
    """Return the sensors whose latest report is recent, and has MIN_MARGIN."""
    ages = (score_bins[:, : MAX_LATEST_AGE + 1] > 0).argmax(axis=1)
    latest_bins = np.take_along_axis(score_bins, ages[:, None], axis=1)[:, 0]
    return np.flatnonzero((latest_bins > 0) & (latest_bins - medians[districts, ages] >= MIN_MARGIN))


def _list_margins(
    score_bins: NDArray[np.uint8],
    is_uncertain: NDArray[np.bool_],
    medians: Bins,
    visit_ages: NDArray[np.integer],
) -> Bins:
    """Return [sensor, night] with each sensor's reported nights first, and then _MISSING.

    The nights before a visit are dropped, so the sound that the crew has heard becomes the baseline.
    """
    is_reported, margins = score_bins > 0, score_bins - medians
    is_uncertain_leak = is_uncertain & (score_bins > THRESHOLD_BIN) & (margins >= MIN_MARGIN)
    margins = np.where(is_uncertain_leak, np.maximum(margins, UNCERTAIN_LEAK_MARGIN), margins)
    is_before_visit = is_reported & (np.arange(score_bins.shape[1]) >= visit_ages[:, None])
    is_kept = is_reported & (is_before_visit.cumsum(axis=1, dtype=np.int8) <= VISIT_NIGHT_COUNT)
    order = np.argsort(~is_kept, axis=1, kind="stable")
    return np.take_along_axis(np.where(is_kept, margins, _MISSING).astype(np.int16), order, axis=1)


def _measure_rises(sensors: NDArray[np.intp], margins: Bins, is_visited: NDArray[np.bool_]) -> Rises:
    counts = np.count_nonzero(margins != _MISSING, axis=1)
    result = Rises(sensors, *np.zeros((len(Rises._fields) - 1, len(sensors)), np.int16))
    for night_count, lower_count, penalty in RUN_LENGTHS:
        run = np.sort(margins[:, :night_count], axis=1)
        has_baseline = counts >= night_count + MIN_BASELINE_NIGHT_COUNT
        rows = np.flatnonzero(has_baseline & (run[:, lower_count] >= MIN_MARGIN))
        floors, run_medians = run[rows, lower_count], run[rows, (night_count - 1) // 2]
        held = floors + (run_medians - floors) * 5 // 8
        earlier, earlier_counts = np.sort(margins[rows, night_count:], axis=1), counts[rows] - night_count
        baselines, upper_quartiles = (earlier[np.arange(len(rows)), earlier_counts * n // 4] for n in (2, 3))
        rises = held - baselines
        # A crew has already heard a visited sensor's baseline, so only the rise counts there.
        levels = np.where(is_visited[rows], np.minimum(rises, held), held)
        evidence = np.minimum(rises, SATURATED_MARGIN) + np.minimum(levels, SATURATED_MARGIN)
        priorities = evidence - penalty - (upper_quartiles - baselines) * 3 // 4
        is_best = (rises >= MIN_RISE) & (priorities >= MIN_PRIORITY) & (priorities > result.priorities[rows])
        rows = rows[is_best]
        result.priorities[rows], result.night_counts[rows] = priorities[is_best], night_count
        result.margins[rows], result.baselines[rows] = held[is_best], baselines[is_best]
    result.survey_night_counts[:] = survey_counts = np.minimum(counts, SURVEY_NIGHT_COUNT)
    held = np.sort(margins[:, :SURVEY_NIGHT_COUNT], axis=1)[np.arange(len(sensors)), survey_counts // 7]
    is_surveyed = ~is_visited & (survey_counts >= MIN_SURVEY_NIGHT_COUNT) & (held >= MIN_SURVEY_MARGIN)
    result.survey_margins[:] = held * is_surveyed
    return Rises._make(column[is_surveyed | (result.priorities > 0)] for column in result)
