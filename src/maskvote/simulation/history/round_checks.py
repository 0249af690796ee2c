"""The committed rounds with the registry that each was based on, and P4."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from maskvote.aggregation import rounds
from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips, decode_clips
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.entries import RoundRecord
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology, get_quorum_size
from maskvote.protocol.versions import Version
from maskvote.simulation.history import records
from maskvote.simulation.history.loading import History, Source, Violation


@dataclass(frozen=True)
class Registry:
    """The committed state that a round is based on, apart from the learning state."""

    parameters: ClusterParameters
    trusted: LabelledClips
    topology: Topology
    fleet: Fleet
    next_fleet: Fleet


@dataclass(frozen=True)
class CommittedRound:
    """`learning` is the state before the round, if the genesis or an operator command has set it."""

    index: int
    version: Version
    record: RoundRecord
    registry: Registry
    learning: rounds.LearningState | None


def _decode_checkpoint(
    source: Source, checkpoint: records.StateCheckpoint
) -> tuple[Registry, rounds.LearningState]:
    parts, decode = checkpoint.parts, msgspec.msgpack.decode
    try:
        registry = Registry(
            decode(parts["parameters"], type=ClusterParameters),
            decode_clips(parts["trusted"]),
            decode(parts["topology"], type=Topology),
            decode(parts["fleet"], type=Fleet),
            decode(parts["next_fleet"], type=Fleet),
        )
        return registry, decode(parts["learning"], type=rounds.LearningState)
    except (KeyError, ValueError, msgspec.DecodeError) as error:
        raise InputError(
            f"{source.path}: the checkpoint of index {checkpoint.index} is invalid: {error}"
        ) from error


def list_committed_rounds(history: History) -> list[CommittedRound]:
    checkpoints = {
        record.index: (source, record) for source, record in history.iterate_records(records.StateCheckpoint)
    }
    committed, registry, learning = [], None, None
    for index, entry in history.entries.items():
        if entry.round is not None and entry.version is not None:
            if registry is None:
                raise InputError(
                    f"{history.directory}: no cloud node's file has a checkpoint before index {index}"
                )
            committed.append(CommittedRound(index, entry.version, entry.round, registry, learning))
            registry, learning = replace(registry, fleet=registry.next_fleet), None
        if index in checkpoints:
            registry, learning = _decode_checkpoint(*checkpoints[index])
    return committed


def check_quorums(history: History, committed_rounds: list[CommittedRound]) -> Iterator[Violation]:
    """P4: 60% of the gateways, each asked and entitled to report, gave the votes that the round counted."""
    asked = {
        (source.name, record.round_number)
        for source, record in history.iterate_records(records.ReportRequested)
        if record.pass_number == 2
    }
    for committed in committed_rounds:
        number, reporters = committed.version.number, committed.record.reporters
        topology, districts = committed.registry.topology, committed.registry.fleet.get_active_districts()
        counted = decode_bitmap(committed.record.counted)
        voting_districts = set(np.unique(districts[counted[counted < len(districts)]]).tolist())
        if counted.max(initial=0) >= len(districts) or not voting_districts <= reporters.keys():
            yield Violation("P3", f"round {number} counted a sensor that is in none of its reports")
        enrolled = set(topology.list_enrolled_gateways())
        signers = enrolled & {
            gateway
            for district, gateway in reporters.items()
            if district in voting_districts
            and 0 <= district < len(topology.districts)
            and gateway in topology.districts[district].get_gateways()
            and (get_gateway_name(gateway), number) in asked
        }
        if len(signers) < (quorum_size := get_quorum_size(len(enrolled))):
            reports = f"reports from {len(signers)} of {len(enrolled)} gateways"
            yield Violation("P4", f"round {number} was committed with {reports}; {quorum_size} are required")
