"""Finds the votes that the log has as late, so that a gateway without them does not call them lost."""

import numpy as np
from numpy.typing import NDArray

from maskvote.consensus.reader import LogReader
from maskvote.protocol.entries import decode_record
from maskvote.protocol.votes import Outcome, UncountedVote

# One step reads entries up to this size, each with an overhead for its lookup.
MAX_STEP_BYTES, ENTRY_OVERHEAD_BYTES = 2**18, 2**10


def _get_vote_key(vote: UncountedVote) -> int:
    return vote.round_number << 32 | vote.sensor_index


class LateVoteIndex:
    """Reads each entry once, so sensors that declare old rounds cannot cause repeated scans."""

    def __init__(self, log: LogReader) -> None:
        self._log = log
        self._entries: dict[int, tuple[int, NDArray[np.uint64]]] = {}  # (version number, vote keys) by index

    def load_entries(self, first_round: int) -> int:
        """Read some entries, latest first. Return the lowest round from `first_round` on that is complete.

        A vote is recorded with or after its round. A damaged entry is skipped.
        """
        indexes, remaining_bytes, version_number = self._log.list_indexes(), MAX_STEP_BYTES, first_round
        self._entries = {index: self._entries[index] for index in self._entries.keys() & indexes}
        for index in reversed(indexes):
            if index not in self._entries:
                if remaining_bytes <= 0:
                    return version_number + 1
                if (data := self._log.get_intact_record(index)) is None:
                    continue
                remaining_bytes -= ENTRY_OVERHEAD_BYTES + len(data)
                record = decode_record(data)
                keys = [_get_vote_key(vote) for vote in record.uncounted if vote.outcome is Outcome.LATE]
                self._entries[index] = record.version_number, np.array(keys, np.uint64)
            if (version_number := self._entries[index][0]) < first_round:
                break
        return first_round

    def select_late_votes(self, votes: list[UncountedVote]) -> set[UncountedVote]:
        """Return those of `votes` that a loaded entry has as late."""
        if not (votes and self._entries):
            return set()
        late_keys = np.concatenate([keys for _, keys in self._entries.values()])
        is_late = np.isin(np.array(list(map(_get_vote_key, votes)), np.uint64), late_keys)
        return {vote for vote, is_selected in zip(votes, is_late, strict=True) if is_selected}
