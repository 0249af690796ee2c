"""Scores an archive's clips as their sensors would, and summarizes them by night."""

from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.field.night_calendar import NightCalendar
from maskvote.field.night_table import NightCells
from maskvote.field.nights import compute_score_bins, is_mostly_uncertain
from maskvote.model.assessment import Assessment, assess_clips, concatenate_assessments
from maskvote.model.features import ClipAnalysis
from maskvote.model.model_file import Model
from maskvote.model.sound_history import mark_changed_clips
from maskvote.recordings.archives import Archive
from maskvote.recordings.audio import map_clip_batches

CLIPS_PER_STEP = 2**16  # Their features take about 100 MB.


class ScoredArchive(NamedTuple):
    """`cells` ascend by night, and `last_times_s` has the time of each cell's last clip."""

    cells: NightCells
    last_times_s: NDArray[np.int64]
    clips: Assessment  # in the order of Archive.rows


def _assess_batch(model: Model, analysis: ClipAnalysis) -> tuple[Assessment, NDArray[np.float32]]:
    return assess_clips(model, analysis), analysis.features


def _assess_sensors(model: Model, archive: Archive, starts: list[int]) -> Iterator[Assessment]:
    """`starts` are the bounds of consecutive sensors' clips. A clip is compared only with earlier ones."""
    manifest, rows, scaling = (
        archive.manifest,
        archive.rows[starts[0] : starts[-1]].tolist(),
        model.settings.scaling,
    )
    batches = map_clip_batches(
        partial(_assess_batch, model),
        [manifest.paths[row] for row in rows],
        lambda index: manifest.table.describe_cell(rows[index], "path"),
        scaling.feature_version,
    )
    result = concatenate_assessments([assessment for assessment, _ in batches])
    features = np.concatenate([values for _, values in batches])
    for start, stop in pairwise(starts):
        own = slice(start - starts[0], stop - starts[0])
        assessment = Assessment(result.scores[own], result.is_leak[own], result.causes[own])
        yield mark_changed_clips(scaling, features[own], assessment)


def _assess_archive(model: Model, archive: Archive) -> Assessment:
    parts, starts = list[Assessment](), [0]
    for stop in (1 + np.flatnonzero(np.diff(archive.sensors, append=-1))).tolist():
        starts.append(stop)
        if stop - starts[0] >= CLIPS_PER_STEP or stop == len(archive.rows):
            parts += _assess_sensors(model, archive, starts)
            starts = [stop]
    return concatenate_assessments(parts)


def score_archive(model: Model, archive: Archive, calendar: NightCalendar) -> ScoredArchive:
    """A night has the bin that more than half of its clips reach, as in a sensor's report."""
    clips = _assess_archive(model, archive)
    bins = compute_score_bins(clips.scores, model.publication.threshold)
    times_s, time_indexes = np.unique(archive.times_s, return_inverse=True)
    nights = np.array(list(map(calendar.get_night, times_s.tolist())))[time_indexes]
    order = np.lexsort((bins, archive.sensors, nights))
    sensors, nights = archive.sensors[order], nights[order]
    starts = np.flatnonzero(np.diff(sensors, prepend=-1) | np.diff(nights, prepend=-1))
    counts = np.diff(starts, append=len(order))
    uncertain_counts = np.add.reduceat(clips.is_uncertain[order].astype(np.int64), starts)
    cells = NightCells(
        sensors[starts],
        nights[starts],
        bins[order][starts + (counts - 1) // 2],
        np.array(list(map(is_mostly_uncertain, uncertain_counts.tolist(), counts.tolist()))),
        np.full(len(starts), model.version, np.uint32),
    )
    return ScoredArchive(cells, np.maximum.reduceat(archive.times_s[order], starts), clips)
