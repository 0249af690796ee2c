"""Recomputes a round from the votes that the sensors sent, with the history checker's reference."""

from collections.abc import Mapping

import msgspec
import numpy as np

from maskvote.cloud.learning_parts import decode_learning
from maskvote.model.clips import decode_clips
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.entries import EntryRecord
from maskvote.protocol.log_messages import Entry
from maskvote.protocol.registry import ClusterParameters
from maskvote.simulation.deterministic.committed_log import CommittedLog, VoteKey
from maskvote.simulation.history.recomputation import recompute_round
from maskvote.simulation.history.round_checks import CommittedRound, Registry


def compare_round(
    log: CommittedLog, entry: Entry, record: EntryRecord, sent_payloads: Mapping[VoteKey, set[bytes]]
) -> bool | None:
    """Return whether the votes in `record`, each taken once, give the state in `entry`, which follows `log`.

    Return None if a sensor sent two different votes for the round, since either may have been used.
    """
    assert record.round is not None and record.version is not None
    senders = np.union1d(decode_bitmap(record.round.counted), decode_bitmap(record.round.summarized or b""))
    choices = [sent_payloads[record.version_number, index] for index in senders.tolist()]
    if any(len(choice) > 1 for choice in choices):
        return None
    payloads = np.frombuffer(b"".join(min(choice) for choice in choices), np.uint8).reshape(len(senders), -1)
    parameters = msgspec.msgpack.decode(log.get_part("parameters"), type=ClusterParameters)
    registry = Registry(parameters, decode_clips(log.get_part("trusted")), log.topology, log.fleet, log.fleet)
    previous = decode_learning(log.get_part)
    committed = CommittedRound(entry.index, record.version, record.round, registry, previous)
    expected = recompute_round(committed, previous, senders, payloads, {})
    actual = decode_learning(lambda name: log.parts[entry.part_hashes[name]])
    return (expected.optimizer, expected.publication) == (actual.optimizer, record.version.publication)
