"""Finds the batches that would count a clip twice, because it was scanned and then imported.

The sensor cannot take a clip out of a scanned batch. It has one microphone, so equal file times mean equal
clips.
"""

from collections.abc import Iterable, Iterator

from maskvote.cloud.reports.records import StoredBatch
from maskvote.protocol.reports import NO_SCORE_BIN, BatchSource


def find_repeated_numbers(batches: Iterable[StoredBatch]) -> set[int]:
    """Of the batches whose file times overlap, return the scanned or the later imported ones.

    The kind with more clips stays. The two kinds have different boundaries, so only whole runs compare.
    An import with outcomes stays too, since the sensor omits its clips from the scanned batch's outcomes.
    """
    dated = [
        stored
        for stored in batches
        if stored.batch.score_bin != NO_SCORE_BIN and stored.batch.source != BatchSource.STAMPS
    ]
    if not any(stored.batch.is_imported for stored in dated):
        return set()
    numbers = set[int]()
    for run in _group_overlaps(dated):
        last_import = max((stored.number for stored in run if stored.batch.is_imported), default=-1)
        scanned = [stored for stored in run if not stored.batch.is_imported and stored.number < last_import]
        first_scan = min((stored.number for stored in scanned), default=last_import)
        imports = [stored for stored in run if stored.batch.is_imported and stored.number > first_scan]
        if _count_clips(imports) >= _count_clips(scanned):
            numbers.update(stored.number for stored in scanned)
        else:
            numbers.update(item.number for item in imports if not any(item.batch.outcomes))
    return numbers


def _group_overlaps(batches: list[StoredBatch]) -> Iterator[list[StoredBatch]]:
    run, end_s = list[StoredBatch](), 0
    for stored in sorted(batches, key=lambda stored: stored.batch.declared_start_s):
        if run and stored.batch.declared_start_s > end_s:
            yield run
            run = []
        run.append(stored)
        end_s = max(end_s, stored.batch.declared_end_s)
    yield run


def _count_clips(batches: list[StoredBatch]) -> int:
    return sum(stored.batch.clip_count for stored in batches)
