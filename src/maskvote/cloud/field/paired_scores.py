"""Counts the clips that one sensor has scored with both the deployed and the staged release."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.batch_labels import find_batch_labels
from maskvote.cloud.field.record_analysis import EVALUATION_WINDOW_S
from maskvote.cloud.field.sensor_nights import DatedJournal, group_scored_batches
from maskvote.cloud.reports.records import StoredBatch
from maskvote.field.labels import resolve_labels
from maskvote.field.stage_comparison import COUNTS_SHAPE, ClipGroup
from maskvote.protocol.field_messages import LabelValue, Rows
from maskvote.protocol.reports import NO_SCORE_BIN, Batch


def find_label_strata(labels: Rows, now_s: int) -> tuple[int, int]:
    """Return one row of SampleCounts.label_strata."""
    ranges = resolve_labels(labels) if len(labels) else labels
    recent = ranges[ranges["end_s"] > now_s - EVALUATION_WINDOW_S]
    return int(recent["value"].max(initial=0)), int(ranges["value"].max(initial=0))


def count_paired_clips(
    journals: Sequence[DatedJournal], labels: Rows, deployed: Mapping[StoredBatch, Batch], staged_number: int
) -> NDArray[np.int64]:
    """Return an array of COUNTS_SHAPE. `labels` are the sensor's imported rows.

    `deployed` has the deployed release's scores of the batches.
    """
    batches = [
        (stored, date)
        for night in group_scored_batches(journals, is_for_alarms=False).values()
        for stored, date in night
        if stored.release == staged_number
        and stored in deployed
        and deployed[stored].score_bin != NO_SCORE_BIN
    ]
    counts = np.zeros(COUNTS_SHAPE, np.int64)
    for (stored, _), value in zip(batches, find_batch_labels(labels, batches), strict=True):
        pair, clip_count = (deployed[stored], stored.batch), stored.batch.clip_count
        positive_counts = [min(batch.positive_count, clip_count) for batch in pair]
        counts[ClipGroup.PAIRED] += clip_count, *positive_counts
        if value:
            group = ClipGroup.LEAK if value == LabelValue.LEAK else ClipGroup.NO_LEAK
            counts[group] += clip_count, *positive_counts
        else:
            _add_own_outcomes(counts, *pair)
        has_own_leaks = any(batch.has_used_leaks or any(batch.outcomes[1::2]) for batch in pair)
        if value != LabelValue.LEAK and not has_own_leaks:
            counts[ClipGroup.ALARMS] += clip_count, *map(_count_suspect_clips, pair)
    return counts


def _add_own_outcomes(counts: NDArray[np.int64], deployed: Batch, staged: Batch) -> None:
    """Outcomes omit the clips that a vote has used, so the two may cover different clips."""
    for is_leak, group in enumerate((ClipGroup.OWN_NO_LEAK, ClipGroup.OWN_LEAK)):
        before, after = deployed.outcomes[is_leak::2], staged.outcomes[is_leak::2]
        if sum(before) == sum(after):
            counts[group] += sum(before), before[1], after[1]


def _count_suspect_clips(batch: Batch) -> int:
    return batch.clip_count if batch.is_uncertain else min(batch.positive_count, batch.clip_count)
