"""The committed rounds with the registry that each was based on, and P4."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

import msgspec

from maskvote.aggregation import rounds
from maskvote.aggregation.config import RuleConfig
from maskvote.cloud.state.cohort_parts import (
    PLAN_PART,
    PROGRESS_PART,
    CohortInputs,
    CohortParts,
    StoredPlan,
    update_cohort_parts,
)
from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips, decode_clips
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.entries import RoundRecord
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology
from maskvote.protocol.versions import Version
from maskvote.simulation.history import records
from maskvote.simulation.history.loading import History, Source, Violation
from maskvote.simulation.invariants import check_round
from maskvote.training.cohort import Cohort, CohortProgress, advance_cohort


@dataclass(frozen=True)
class Registry:
    """The committed state that a round is based on, apart from the learning state."""

    parameters: ClusterParameters
    trusted: LabelledClips
    topology: Topology
    fleet: Fleet
    next_fleet: Fleet
    cohort_parts: CohortParts

    @property
    def cohort(self) -> Cohort:
        return self.cohort_parts.cohort


def decode_registry(get_part: Callable[[str], bytes]) -> Registry:
    decode = msgspec.msgpack.decode
    stored = decode(get_part(PLAN_PART), type=StoredPlan)
    return Registry(
        decode(get_part("parameters"), type=ClusterParameters),
        decode_clips(get_part("trusted")),
        decode(get_part("topology"), type=Topology),
        decode(get_part("fleet"), type=Fleet),
        decode(get_part("next_fleet"), type=Fleet),
        CohortParts(stored, decode(get_part(PROGRESS_PART), type=CohortProgress)),
    )


def _advance_registry(registry: Registry, version: Version, record: RoundRecord) -> Registry:
    """Return the registry of the next round. A bitmap with unknown sensors is reported by another check."""
    cells, counted = registry.fleet.get_cells(), decode_bitmap(record.counted)
    cohort = advance_cohort(registry.cohort, cells, counted[counted < len(cells)])
    inputs = CohortInputs(
        registry.parameters, registry.next_fleet, registry.topology, version.publication.step
    )
    parts = update_cohort_parts(registry.cohort_parts._replace(progress=cohort.progress), inputs, version)
    return replace(registry, fleet=registry.next_fleet, cohort_parts=parts)


@dataclass(frozen=True)
class CommittedRound:
    """`learning` is the state before the round, if the genesis or an operator command has set it.

    `adopted_parameters` are those of `version`, if they differ from the registry's.
    """

    index: int
    version: Version
    record: RoundRecord
    registry: Registry
    learning: rounds.LearningState | None
    adopted_parameters: ClusterParameters | None = None


def _decode_checkpoint(
    source: Source, checkpoint: records.StateCheckpoint
) -> tuple[Registry, rounds.LearningState]:
    parts, decode = checkpoint.parts, msgspec.msgpack.decode
    try:
        registry = decode_registry(parts.__getitem__)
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
        checkpoint = _decode_checkpoint(*checkpoints[index]) if index in checkpoints else None
        if entry.round is not None and entry.version is not None:
            if registry is None:
                raise InputError(
                    f"{history.directory}: no cloud node's file has a checkpoint before index {index}"
                )
            parameters = checkpoint[0].parameters if checkpoint else registry.parameters
            adopted = None if parameters == registry.parameters else parameters
            committed.append(CommittedRound(index, entry.version, entry.round, registry, learning, adopted))
            # The learning state after a round is recomputed, and never taken from a checkpoint unverified.
            registry = (
                checkpoint[0] if checkpoint else _advance_registry(registry, entry.version, entry.round)
            )
            learning = None
        elif checkpoint:
            registry, learning = checkpoint
    return committed


def check_quorums(history: History, committed_rounds: list[CommittedRound]) -> Iterator[Violation]:
    asked_gateways = defaultdict(set)
    for source, request in history.iterate_records(records.ReportRequested):
        asked_gateways[request.round_number, request.pass_number].add(source.name)
    holder_names = defaultdict(set)
    for source, held in history.iterate_records(records.VersionHeld):
        holder_names[held.version_number].add(source.name)
    for committed in committed_rounds:
        number, record, registry = committed.version.number, committed.record, committed.registry
        # A round whose first pass revealed every vote needs no second pass.
        is_revealed = (
            record.summarized is None and len(decode_bitmap(record.counted)) <= RuleConfig().sample_size
        )
        names = asked_gateways[number, 2] | (asked_gateways[number, 1] if is_revealed else set())
        asked = {index for index in record.reporters.values() if get_gateway_name(index) in names}
        names |= asked_gateways[number, 1]  # A report that adds no vote needs no second pass.
        others = (*record.spare_reporters, *record.empty_reporters.values())
        asked |= {index for index in others if get_gateway_name(index) in names}
        inputs = registry.topology, registry.fleet, registry.cohort
        gateways = registry.topology.list_enrolled_gateways()
        holders = {index for index in gateways if get_gateway_name(index) in holder_names[number - 1]}
        yield from check_round(number, record, *inputs, asked, holders)
