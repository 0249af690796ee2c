"""Finds the batches that would count a clip twice, because it was scanned and then imported.

The scanned batch keeps its scores for the alarms. A sensor has one microphone, so equal file times mean
equal clips.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence

from maskvote.cloud.reports.records import StoredBatch
from maskvote.protocol.reports import NO_SCORE_BIN, BatchSource

MAX_OVERLAP_COUNT = 16  # It bounds the work on a tampered sensor's record.


def find_repeated_numbers(batches: Iterable[StoredBatch]) -> set[int]:
    """Return the scanned batches that later imports cover, and the imports that overlap another scanned one.

    An import with outcomes stays, since the sensor omits its clips from the scanned batch's outcomes.
    """
    scored = [stored for stored in batches if stored.batch.score_bin != NO_SCORE_BIN]
    imports = sorted((stored for stored in scored if stored.batch.is_imported), key=_get_start_s)
    if not imports:
        return set()
    numbers = set()
    for scanned in scored:
        if scanned.batch.source != BatchSource.FILE_TIMES:
            continue
        start_s, end_s = scanned.batch.declared_start_s, scanned.batch.declared_end_s
        later = [other for other in _list_overlaps(imports, start_s, end_s) if other.number > scanned.number]
        if sum(other.batch.clip_count for other in later) >= scanned.batch.clip_count:
            numbers.add(scanned.number)
        else:
            numbers.update(other.number for other in later if not any(other.batch.outcomes))
    return numbers


def _list_overlaps(imports: Sequence[StoredBatch], start_s: int, end_s: int) -> list[StoredBatch]:
    """Return up to MAX_OVERLAP_COUNT of the sorted `imports` whose file times overlap that range."""
    stop = bisect_left(imports, end_s + 1, key=_get_start_s)
    candidates = imports[max(0, stop - MAX_OVERLAP_COUNT) : stop]
    return [stored for stored in candidates if stored.batch.declared_end_s >= start_s]


def _get_start_s(stored: StoredBatch) -> int:
    return stored.batch.declared_start_s
