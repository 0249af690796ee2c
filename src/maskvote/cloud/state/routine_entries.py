"""Lets a scan of the log skip the routine commands, which accumulate for years and concern no version."""

from collections.abc import Iterator
from itertools import filterfalse

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.entries import EntryRecord

ROUTINE_ACTIONS = frozenset(
    (
        "acknowledge_alarms",
        "assign_alarms",
        "close_alarms",
        "reopen_alarms",
        "import_labels",
        "update_sensors",
    )
)


def iterate_unskipped_indexes(state: ClusterState) -> Iterator[int]:
    """Yield the log's indexes, newest first, except those that `classify_record` has found to be routine."""
    return filterfalse(_get_routine_indexes(state).__contains__, reversed(state.log.list_indexes()))


def classify_record(state: ClusterState, index: int, record: EntryRecord) -> None:
    """Remember an entry that has a routine command and nothing else, not even an uncounted vote."""
    if (command := record.command) is not None and command.action in ROUTINE_ACTIONS:
        bare = EntryRecord(record.time_s, record.version_number, command=command, format=record.format)
        if record == bare:
            _get_routine_indexes(state).add(index)


def _get_routine_indexes(state: ClusterState) -> set[int]:
    """A restore may replace entries, so each incarnation has its own set."""
    by_incarnation = state.compute_cached("routine_indexes", [], dict[int, set[int]])
    return by_incarnation.setdefault(state.log.incarnation_counter, set())
