"""Set operations on the tables of a record. None of them changes its arguments."""

import operator

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.record_codec import (
    ANCHOR_KEY_LENGTH,
    BATCH_COLUMN_COUNT,
    BATCH_KEY_LENGTH,
    DELAY,
    EARLIEST_S,
    IS_DELAY_UNKNOWN,
    IS_UNCONFIRMED,
    JOURNAL_ID,
    LATEST_S,
    NUMBER,
    ORIGIN,
    RELEASE,
    SOURCE,
    SPAN_S,
    TIME,
    Table,
)
from maskvote.protocol.reports import MAX_REPORT_BATCH_COUNT, BatchSource

RECENT_SCORE_COUNT = 2  # of a batch's earlier scores that stay, beside its first ones

Mask = NDArray[np.bool_]


def build_sort_keys(table: Table) -> NDArray[np.bytes_]:
    """Return one byte string for each row, which compares as the row's values do."""
    return np.ascontiguousarray(table, ">u4").view(f"S{4 * table.shape[1]}").ravel()


def sort_rows(table: Table) -> Table:
    return table.take(build_sort_keys(table).argsort(kind="stable"), axis=0)


def replace_origins(table: Table, indexes: list[int]) -> Table:
    """Give the rows of origin i the origin `indexes[i]`, or drop them if that is -1."""
    if indexes == list(range(len(indexes))):
        return table
    origins = np.array(indexes)[table[:, ORIGIN]]
    kept = table[origins >= 0]
    kept[:, ORIGIN] = origins[origins >= 0]
    return sort_rows(kept)


def merge_arrivals(held: Table, added: Table) -> Table:
    """A stamp keeps its earliest confirmed arrival, or without one its earliest.

    Of those arrivals it keeps the latest known receipt, so that a lying gateway cannot backdate the time
    that an honest one knows.
    """
    if _is_appended(held, added, ANCHOR_KEY_LENGTH):
        return np.concatenate([held, added])
    if _is_repeated(held, added):
        return held
    table = sort_rows(np.concatenate([held, added]))
    if (is_first := _mark_key_changes(table, ANCHOR_KEY_LENGTH)[:-1]).all():
        return table
    arrivals, starts = table.compress(is_first, axis=0), is_first.nonzero()[0]
    earliest = np.minimum.reduceat(join_columns(table, IS_UNCONFIRMED, TIME), starts)
    arrivals[:, IS_UNCONFIRMED], arrivals[:, TIME] = np.divmod(earliest, 2**32)
    is_candidate = table[:, IS_UNCONFIRMED] == arrivals[is_first.cumsum() - 1, IS_UNCONFIRMED]
    is_candidate &= table[:, IS_DELAY_UNKNOWN] == 0
    is_known = np.logical_or.reduceat(is_candidate, starts)
    receipts = np.maximum.reduceat((table[:, TIME] - table[:, DELAY]) * is_candidate, starts)
    arrivals[:, DELAY] = (arrivals[:, TIME] - np.minimum(receipts, arrivals[:, TIME])) * is_known
    arrivals[:, IS_DELAY_UNKNOWN] = ~is_known
    return arrivals


def merge_tokens(held: Table, added: Table) -> Table:
    """A stamp keeps its latest token."""
    if _is_appended(held, added, ANCHOR_KEY_LENGTH):
        return np.concatenate([held, added])
    table = sort_rows(np.concatenate([held, added]))
    return table.compress(_mark_key_changes(table, ANCHOR_KEY_LENGTH)[1:], axis=0)


def merge_batches(held: Table, added: Table, previous: list[Table]) -> tuple[Table, Table]:
    """Return the batches with their highest scores, and the retained scores of lower releases.

    A batch keeps its first arrival by the rule of `merge_arrivals`, whichever scores that report had.
    """
    if len(previous) == 1 and _is_appended(held, added, BATCH_KEY_LENGTH):
        return np.concatenate([held, added]), previous[0]
    if len(previous) == 1 and _is_repeated(held, added):
        return held, previous[0]
    table = sort_rows(np.concatenate([held, added]))
    is_change = _mark_key_changes(table, BATCH_KEY_LENGTH)
    if len(previous) == 1 and is_change.all():
        return table, previous[0]
    batches = table.compress(is_change[1:], axis=0)
    arrivals = np.minimum.reduceat(join_columns(table, IS_UNCONFIRMED, TIME), is_change[:-1].nonzero()[0])
    batches[:, IS_UNCONFIRMED], batches[:, TIME] = np.divmod(arrivals, 2**32)
    candidates = np.concatenate([table.compress(~is_change[1:], axis=0), *previous])
    candidates[:, IS_UNCONFIRMED:] = 0
    return batches, _limit_previous_scores(sort_rows(select_previous_scores(candidates, batches)))


def _limit_previous_scores(table: Table) -> Table:
    """Keep one sorted row for each batch's lowest release, and for its RECENT_SCORE_COUNT highest ones.

    Invariant: a dropped row would also be dropped from any larger table, so records merge in any order.
    """
    table = table.compress(_mark_key_changes(table, RELEASE + 1)[1:], axis=0)
    is_change = _mark_key_changes(table, BATCH_KEY_LENGTH)
    is_kept = is_change[:-1].copy()
    for offset in range(RECENT_SCORE_COUNT):
        is_kept[: max(0, len(table) - offset)] |= is_change[1 + offset :]
    return table.compress(is_kept, axis=0)


def select_previous_scores(candidates: Table, batches: Table) -> Table:
    """Return the `candidates` whose batch is in `batches` with the scores of a higher release."""
    if not len(candidates) or not len(batches):
        return candidates[:0]
    keys, candidate_keys = (build_sort_keys(table[:, :BATCH_KEY_LENGTH]) for table in (batches, candidates))
    rows = np.minimum(keys.searchsorted(candidate_keys), len(keys) - 1)
    is_kept = (keys[rows] == candidate_keys) & (candidates[:, RELEASE] < batches[rows, RELEASE])
    return candidates.compress(is_kept, axis=0)


def has_repeated_number(batches: Table) -> bool:
    """Whether two of one journal's `batches` have the same number, and differ in more than their origin."""
    if not np.count_nonzero(batches[1:, NUMBER] <= batches[:-1, NUMBER]):
        return False
    return len(np.unique(build_sort_keys(batches[:, NUMBER:BATCH_KEY_LENGTH]))) > len(
        np.unique(batches[:, NUMBER])
    )


def merge_archives(held: Table, added: Table, max_count: int) -> Table:
    """Of two rows for a batch, the narrower one wins, since its node had more anchors. The latest stay."""
    if not len(added) or (len(held) == len(added) and np.array_equal(held, added)):
        return held
    table = np.concatenate([held, added])
    widths_s = table[:, LATEST_S] - table[:, EARLIEST_S]
    names = join_columns(table, JOURNAL_ID, NUMBER)
    table = table[np.lexsort((table[:, SPAN_S], table[:, EARLIEST_S], widths_s, names))]
    table = table[_mark_key_changes(table, NUMBER + 1)[:-1]]
    return table[np.sort(table[:, LATEST_S].argsort(kind="stable")[-max_count:])]


def mark_expired_rows(table: Table, first_time: int, max_count: int) -> Mask:
    """Return which rows precede the minute `first_time`, or are not among the last `max_count` to expire."""
    is_expired = table[:, TIME] < first_time
    if len(table) > max_count:
        is_expired[_sort_by_expiry(table)[:-max_count]] = True
    return is_expired


def mark_oldest_rows(table: Table, is_expired: Mask, divisor: int) -> Mask:
    """Return the expired rows, the oldest other one, and the oldest 1 / `divisor` of the rest."""
    is_oldest, expired_count = is_expired.copy(), np.count_nonzero(is_expired)
    count = expired_count + 1 + (len(table) - expired_count) // divisor
    order = _sort_by_expiry(table)
    is_oldest[order[np.argsort(~is_expired[order], kind="stable")[:count]]] = True
    return is_oldest


def _sort_by_expiry(table: Table) -> NDArray[np.intp]:
    """Return the rows' indexes by arrival. Imports come first, and among them those that raise no alarm."""
    if table.shape[1] != BATCH_COLUMN_COUNT:
        return table[:, TIME].argsort(kind="stable")
    sources = table[:, SOURCE]
    return np.lexsort((table[:, TIME], sources != BatchSource.IMPORT, sources < BatchSource.IMPORT))


def join_columns(table: Table, high: int, low: int) -> NDArray[np.uint64]:
    """Return one value for each row, which compares as the pair of those columns does."""
    return np.asarray(table[:, high].astype(np.uint64) << 32 | table[:, low])


def _is_appended(held: Table, added: Table, key_length: int) -> bool:
    """Whether a few `added` rows ascend by key, and follow the sorted `held` ones, as a new report's do."""
    if len(added) > MAX_REPORT_BATCH_COUNT:
        return False
    keys = held[-1:, :key_length].tolist() + added[:, :key_length].tolist()
    return all(map(operator.lt, keys, keys[1:]))


def _is_repeated(held: Table, added: Table) -> bool:
    """Whether `held` ends with the `added` rows, as when a peer's record has overtaken the report."""
    return held[-len(added) :].tobytes() == added.tobytes()


def _mark_key_changes(table: Table, key_length: int) -> Mask:
    """Item i says whether the sorted rows i - 1 and i differ in their keys. It is True at both ends."""
    keys, is_change = build_sort_keys(table[:, :key_length]), np.ones(len(table) + 1, np.bool_)
    is_change[1:-1] = keys[1:] != keys[:-1]
    return is_change
