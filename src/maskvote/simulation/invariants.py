"""The invariants that the deterministic checker and the history checker share.

Each checker gathers the evidence in its own way. The quorums are spelled out here, not imported, so that a
wrong constant in the product is a violation.
"""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.entries import EntryRecord, RoundRecord
from maskvote.protocol.registry import Fleet, Topology
from maskvote.training.cohort import Cohort, CohortIndex


@dataclass(frozen=True)
class Violation:
    """`promise` is a key of history.checker.PROMISES."""

    promise: str
    description: str

    def __str__(self) -> str:
        return f"{self.promise}: {self.description}"


def check_copies(index: int, holders: Collection[str]) -> Iterator[Violation]:
    """`holders` had synced the entry when it was first committed."""
    if index > 0 and len(holders) < 2:
        yield Violation(
            "P1", f"entry {index} was committed while {len(holders)} of 3 cloud nodes had stored it"
        )


def check_sequence(records: Mapping[int, EntryRecord]) -> Iterator[Violation]:
    """`records` are one history by ascending index: only a restore skips, and nothing is used twice."""
    previous_index, release_number, command_ids = None, -1, set()
    staged = None  # until a release has replaced it
    for index, record in records.items():
        if previous_index is not None:
            previous_number = records[previous_index].version_number
            if index == previous_index + 1:
                if record.version_number != previous_number + (record.version is not None):
                    yield Violation(
                        "P1",
                        f"entry {index} has version {record.version_number} after version {previous_number}",
                    )
            elif record.command is None or record.version_number != index:
                yield Violation(
                    "P1", f"the entries between index {previous_index} and index {index} are lost"
                )
        if (release := record.release or record.staged_release) is not None:
            if release.number <= release_number and not (staged and record.release == staged):
                yield Violation("P2", f"entry {index} has release {release.number} after {release_number}")
            release_number, staged = release.number, record.staged_release
        if record.command is not None:
            if record.command.command_id in command_ids:
                yield Violation("P8", f"command {record.command.command_id} was applied twice")
            command_ids.add(record.command.command_id)
        previous_index = index


def check_increase(name: str, kind: str, previous: int, number: int, may_repeat: bool) -> Iterator[Violation]:
    """`kind` is "version" or "release". A gateway `may_repeat` its last one after a restart."""
    if number < previous or (number == previous and not may_repeat):
        yield Violation("P2", f"{name} went from {kind} {previous} to {number}")


def check_round(
    number: int,
    record: RoundRecord,
    topology: Topology,
    fleet: Fleet,
    cohort: Cohort,
    asked_gateways: Collection[int],
    version_holders: Collection[int],
) -> Iterator[Violation]:
    """P4: 60% of the gateways reported, each for its own district, and a third of the invited sensors
    with an enrolled gateway answered. The 60% must hold both without the gateways that have no district,
    and with them. Those report by being among the `version_holders`, which had the preceding version."""
    districts, counted = fleet.get_active_districts(), decode_bitmap(record.counted)
    voting_districts = set(np.unique(districts[counted[counted < len(districts)]]).tolist())
    if counted.max(initial=0) >= len(districts) or not voting_districts <= record.reporters.keys():
        yield Violation("P3", f"round {number} counted a sensor that is in none of its reports")
    invited = CohortIndex(cohort.plan.key, fleet.get_cells()).list_invited(cohort, record.attempt)
    invited_districts = set(np.unique(districts[invited]).tolist())
    reports = [item for item in record.reporters.items() if item[0] in voting_districts]
    if len(invited_districts & record.empty_reporters.keys()) <= record.abstention_count:
        reports += record.empty_reporters.items()
    reports = [item for item in reports if item[1] in asked_gateways]
    assigned = {gateway for entry in topology.districts for gateway in entry.get_gateways()}
    enrolled = assigned.intersection(topology.list_enrolled_gateways())
    signers = enrolled & {
        gateway
        for district, gateway in reports
        if 0 <= district < len(topology.districts) and gateway in topology.districts[district].get_gateways()
    }
    # A gateway that is only a standby must have reported for one of its districts.
    for gateway in enrolled.intersection(record.spare_reporters):
        own = {
            index: entry for index, entry in enumerate(topology.districts) if gateway in entry.get_gateways()
        }
        is_primary = any(entry.primary == gateway for entry in own.values())
        has_reported = gateway in asked_gateways and any(district in own for district, _ in reports)
        if not is_primary and has_reported:
            signers.add(gateway)
    if 10 * len(signers) < 6 * len(enrolled):
        yield Violation(
            "P4", f"round {number} was committed with reports from {len(signers)} of {len(enrolled)} gateways"
        )
    idle = set(topology.list_enrolled_gateways()) - assigned
    reporting_count, gateway_count = len(signers | idle.intersection(version_holders)), len(enrolled | idle)
    if idle and 10 * reporting_count < 6 * gateway_count:
        yield Violation(
            "P4",
            f"round {number} was committed with reports from {reporting_count} of {gateway_count} gateways",
        )
    served = [index for index, entry in enumerate(topology.districts) if enrolled & set(entry.get_gateways())]
    invited = invited[np.isin(districts[invited], served)]
    answer_count = int(np.isin(counted, invited, kind="table").sum()) + record.abstention_count
    if 3 * answer_count < len(invited):
        yield Violation(
            "P4", f"round {number} was committed with {answer_count} of {len(invited)} invited sensors"
        )
