"""P3: every acknowledged vote was durable, and ends as counted or is reported as not counted."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.backhaul_messages import MAX_UNCOUNTED_BATCH_SIZE
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.votes import Outcome, UncountedVote, VoteStatus
from maskvote.simulation.history import records
from maskvote.simulation.history.loading import (
    History,
    Keys,
    Rows,
    Source,
    Violation,
    describe_votes,
    get_vote_keys,
)
from maskvote.simulation.history.log_checks import find_commit_times
from maskvote.simulation.history.round_checks import CommittedRound

_NO_KEYS = np.empty(0, np.uint64)
_NO_VERSION = -1


@dataclass(frozen=True)
class VoteAccount:
    """Counts of distinct (round, sensor) pairs.

    `pending` votes, whose outcome was still open when a run was interrupted, are in no other count.
    """

    acknowledged: int
    saved: int
    counted: int
    reported_uncounted: int
    unaccounted: int
    pending: int


def _get_row_keys(rows: Rows) -> Keys:
    return get_vote_keys(rows["round"], rows["sensor"])


def _get_uncounted_keys(votes: Iterable[UncountedVote]) -> Keys:
    return np.array([vote.round_number << 32 | vote.sensor_index for vote in votes], np.uint64)


def _get_distinct(keys: Keys) -> Keys:
    """np.unique hashes integers, which is many times slower than this sort on millions of keys."""
    ordered = np.sort(keys)
    return np.asarray(ordered[np.concatenate([[True], ordered[1:] != ordered[:-1]])[: len(ordered)]])


def _is_member(keys: Keys, ordered: Keys) -> NDArray[np.bool_]:
    return np.asarray(np.searchsorted(ordered, keys, "right") > np.searchsorted(ordered, keys))


def _get_content_keys(rows: Rows) -> Keys:
    """Return a 64-bit hash of each (round, sensor, payload)."""
    return np.asarray(
        _get_row_keys(rows) + rows["payload_crc"].astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    )


def _check_acknowledgments(history: History) -> list[Violation]:
    """A vote is `received` once one gateway has synced it, and `saved` once two have."""
    rows = history.tables["acknowledgments"]
    copies = np.sort(
        np.concatenate(
            [
                _NO_KEYS,
                *(_get_distinct(_get_content_keys(stored)) for stored in history.stored_votes.values()),
            ]
        )
    )
    keys = _get_content_keys(rows)
    order = np.argsort(keys)
    copy_counts = np.searchsorted(copies, keys[order], "right") - np.searchsorted(copies, keys[order])
    is_false = copy_counts < np.where(rows["status"][order] == VoteStatus.SAVED, 2, 1)
    if not is_false.any():
        return []
    votes = describe_votes(np.sort(_get_row_keys(rows)[order][is_false]))
    return [Violation("P3", f"a vote was acknowledged with more copies than gateways had stored: {votes}")]


def _find_unreported_districts(keys: Keys, committed_rounds: list[CommittedRound]) -> NDArray[np.bool_]:
    """Return which votes belong to a district for which the round's entry has no report."""
    is_unreported = np.zeros(len(keys), np.bool_)
    for committed in committed_rounds:
        rows = np.flatnonzero(keys >> np.uint64(32) == committed.version.number)
        districts = committed.registry.fleet.get_districts().take(keys[rows].astype(np.uint32), mode="clip")
        is_unreported[rows] = ~np.isin(districts, list(committed.record.reporters))
    return is_unreported


def _find_next_versions(keys: Keys, history: History) -> NDArray[np.int64]:
    """Return the version at each vote's sensor's first contact after the vote's round, or _NO_VERSION."""
    tables, sensors = (history.tables[name] for name in ("versions", "contacts")), keys.astype(np.uint32)
    accepted = np.sort(np.concatenate([get_vote_keys(rows["sensor"], rows["version"]) for rows in tables]))
    accepted = np.append(accepted, np.uint64(2**64 - 1))
    found = accepted[np.searchsorted(accepted, get_vote_keys(sensors, keys >> np.uint64(32)))]
    return np.where(found >> np.uint64(32) == sensors, found.astype(np.uint32).astype(np.int64), _NO_VERSION)


def _list_overdue_votes(history: History, committed_rounds: list[CommittedRound]) -> Keys:
    """Return the votes that a gateway recorded as uncounted before a report that a committed round used.

    Such a vote reaches the leader ahead of the report, so that round's entry must list it. The exception
    is a gateway that still awaited the receipt of earlier votes, since it sends one batch at a time.
    """
    commit_times_s = find_commit_times(history)
    settled_s: dict[int, float] = {}  # by key: the commit that lets the leader answer the gateway
    for index, entry in history.entries.items():
        for key in _get_uncounted_keys(entry.uncounted).tolist():
            settled_s[key] = commit_times_s.get(index, np.inf)
    rounds = {committed.version.number: committed for committed in committed_rounds}
    first_requests_s: defaultdict[Source, dict[int, float]] = defaultdict(dict)
    for source, request in history.iterate_records(records.ReportRequested):
        first_requests_s[source].setdefault(request.round_number, request.time_s)
    last_reports_s = {
        source: time_s
        for source, times_s in first_requests_s.items()
        for number, time_s in times_s.items()
        if number in rounds and source.name in map(get_gateway_name, rounds[number].record.reporters.values())
    }
    overdue, busy_until_s = [_NO_KEYS], defaultdict[Source, float](float)
    for source, record in history.iterate_records(records.VotesUncounted):
        keys = _get_uncounted_keys(record.votes)
        if max(record.time_s, busy_until_s[source]) < last_reports_s.get(source, -np.inf):
            overdue.append(keys[:MAX_UNCOUNTED_BATCH_SIZE])
        # The log does not list a vote that turns out to be counted, but answers it with the next entry.
        next_commit_s = min(
            (time_s for time_s in commit_times_s.values() if time_s > record.time_s), default=0.0
        )
        busy_until_s[source] = max(
            busy_until_s[source], *(settled_s.get(key, next_commit_s) for key in keys.tolist())
        )
    return np.sort(np.concatenate(overdue))


def _find_stalled_outcomes(
    keys: Keys, next_versions: NDArray[np.int64], history: History, committed_rounds: list[CommittedRound]
) -> NDArray[np.bool_]:
    """Return which votes a gateway has recorded as uncounted, while a stalled log withholds their outcome.

    The fetch that gives a sensor `next_versions` also declares its vote. The round that is then open may
    already have the gateway's report, so the log counts as stalled only if no later version exists.
    """
    recorded = _get_uncounted_keys(
        vote for _, record in history.iterate_records(records.VotesUncounted) for vote in record.votes
    )
    last_version = max((entry.version_number for entry in history.entries.values()), default=0)
    is_answered = _is_member(keys, np.sort(_get_row_keys(history.tables["outcomes"])))
    is_overdue = _is_member(keys, _list_overdue_votes(history, committed_rounds))
    return (
        _is_member(keys, np.sort(recorded)) & ~is_answered & ~is_overdue & (last_version <= next_versions + 1)
    )


def check_votes(
    history: History, committed_rounds: list[CommittedRound]
) -> tuple[VoteAccount, list[Violation]]:
    violations = _check_acknowledgments(history)
    counted = np.concatenate(
        [
            _NO_KEYS,
            *(
                get_vote_keys(entry.version.number, decode_bitmap(entry.record.counted))
                for entry in committed_rounds
            ),
        ]
    )
    counted = np.sort(counted)
    if len(repeated := counted[1:][counted[1:] == counted[:-1]]):
        violations.append(Violation("P3", f"a vote was counted by two entries: {describe_votes(repeated)}"))
    outcomes, acknowledgments = history.tables["outcomes"], history.tables["acknowledgments"]
    told_counted = _get_distinct(_get_row_keys(outcomes)[outcomes["outcome"] == Outcome.COUNTED])
    told_uncounted = _get_row_keys(outcomes)[np.isin(outcomes["outcome"], [Outcome.LATE, Outcome.LOST])]
    logged = _get_uncounted_keys(vote for entry in history.entries.values() for vote in entry.uncounted)
    reported = _get_distinct(np.concatenate([told_uncounted, logged]))
    if len(wrong := told_counted[~_is_member(told_counted, counted)]):
        violations.append(
            Violation("P3", f"a vote was reported as counted, but is not: {describe_votes(wrong)}")
        )
    if len(wrong := reported[_is_member(reported, counted)]):
        violations.append(
            Violation("P3", f"a counted vote was reported as late or lost: {describe_votes(wrong)}")
        )

    acknowledged = _get_distinct(_get_row_keys(acknowledgments))
    saved = _get_distinct(_get_row_keys(acknowledgments)[acknowledgments["status"] == VoteStatus.SAVED])
    uncounted = acknowledged[~_is_member(acknowledged, counted)]
    open_votes = uncounted[~_is_member(uncounted, reported)]
    next_versions = _find_next_versions(open_votes, history)
    is_uninformed = next_versions == _NO_VERSION
    # If both gateways of a district stay down, the entry's lack of a report for it is the report of the loss.
    is_reported = is_uninformed & _find_unreported_districts(open_votes, committed_rounds)
    is_pending = np.zeros(len(open_votes), np.bool_)
    if history.find_record(records.RunFinished) is None:
        is_pending = ~is_reported & (
            is_uninformed | _find_stalled_outcomes(open_votes, next_versions, history, committed_rounds)
        )
    pending, unaccounted = open_votes[is_pending], open_votes[~is_reported & ~is_pending]
    if len(unaccounted):
        description = f"an acknowledged vote was neither counted nor reported: {describe_votes(unaccounted)}"
        violations.append(Violation("P3", description))
    account = VoteAccount(
        acknowledged=len(acknowledged) - len(pending),
        saved=len(saved) - int(_is_member(pending, saved).sum()),
        counted=len(_get_distinct(counted)),
        reported_uncounted=len(uncounted) - len(pending) - len(unaccounted),
        unaccounted=len(unaccounted),
        pending=len(pending),
    )
    return account, violations
