"""Recomputes a round from the votes that the sensors sent, with the history checker's reference."""

from collections.abc import Container, Mapping
from itertools import product

import msgspec
import numpy as np

from maskvote.aggregation.rounds import LearningState
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.entries import EntryRecord
from maskvote.protocol.log_messages import Entry
from maskvote.protocol.registry import ClusterParameters
from maskvote.simulation.deterministic.committed_log import CommittedLog, VoteKey
from maskvote.simulation.history.recomputation import recompute_round
from maskvote.simulation.history.round_checks import CommittedRound, decode_registry


def compare_round(
    log: CommittedLog,
    entry: Entry,
    record: EntryRecord,
    sent_payloads: Mapping[VoteKey, set[bytes]],
    replaced_vote_districts: Container[int],
) -> bool:
    """Return whether the votes in `record`, each taken once, give the state in `entry`, which follows `log`.

    If a sensor sent two different votes for the round, either may have been used. The reporters of the
    `replaced_vote_districts` stored both, one before and one after the loss of their disk.
    """
    assert record.round is not None and record.version is not None
    senders = np.union1d(decode_bitmap(record.round.counted), decode_bitmap(record.round.summarized or b""))
    choices = [sent_payloads[record.version_number, index] for index in senders.tolist()]
    registry = decode_registry(log.get_part)
    previous, actual = (
        msgspec.msgpack.decode(part, type=LearningState)
        for part in (log.get_part("learning"), log.get_part("learning", entry))
    )
    parameters = msgspec.msgpack.decode(log.get_part("parameters", entry), type=ClusterParameters)
    adopted = None if parameters == registry.parameters else parameters
    committed = CommittedRound(entry.index, record.version, record.round, registry, previous, adopted)
    states = (
        recompute_round(committed, previous, dict(zip(senders.tolist(), votes, strict=True)), {})
        for votes in product(*map(sorted, choices))
    )
    expected = actual.optimizer, record.version.publication
    is_equal = any((state.optimizer, state.publication) == expected for state in states)
    # The audit corrects a wrong tally, but a gateway of a schedule sends one only in those districts.
    failed_districts = record.round.diagnostics.failed_audit_districts
    return is_equal and all(district in replaced_vote_districts for district in failed_districts)
