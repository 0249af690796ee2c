"""Every release and withheld candidate, with the evidence that the log's permanent records have for it."""

from typing import Literal

import msgspec
from msgspec.structs import replace

from maskvote.cloud.api.queries import RowFilter, scan_records
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.errors import InputError
from maskvote.model.mask import compute_mask_hash
from maskvote.protocol.entries import CommandRecord, EntryRecord, GateRecord, ReleaseProvenance
from maskvote.protocol.releases import Release
from maskvote.release.figures import GateFigures

ReleaseStatus = Literal["deployed", "replaced", "unapproved", "withheld"]


class ReleaseRow(msgspec.Struct, frozen=True):
    """`source` is "training", "adoption" from the gateways, or the command that repeated an earlier mask.

    `original_number` is the release whose mask it repeats. `approver` is the operator who
    approved the release or gave that command, and is empty if the cluster decided.
    `note` says why a candidate is not deployed. `time_s` is that of its last change.
    """

    number: int
    time_s: float
    status: ReleaseStatus
    source: str
    mask_sha256: str
    trusted_accuracy: float | None = None
    approver: str = ""
    original_number: int | None = None
    note: str = ""


class ReleaseEvent(msgspec.Struct, frozen=True):
    """`reason` is the operator's, or else the cluster's."""

    time_s: float
    event: str
    operator: str = ""
    reason: str = ""


class ReleaseDetails(msgspec.Struct, frozen=True):
    """`gate` and `inputs` are those of the mask's computation, and None if that preceded maskvote 0.4.0.

    `gate_finding` is the gate's objection, even if an operator overruled it.
    """

    release: ReleaseRow
    gate: GateFigures | None = None
    gate_finding: str = ""
    inputs: ReleaseProvenance | None = None
    events: list[ReleaseEvent] = []


class _History:
    """Takes the records oldest first."""

    def __init__(self) -> None:
        self.items: dict[int, ReleaseDetails] = {}
        self._rollbacks: dict[int, CommandRecord] = {}  # by the version that each created

    def add_record(self, record: EntryRecord) -> None:
        command = record.command
        if command is not None and command.action == "rollback":
            self._rollbacks[record.version_number] = command
        if record.gate is not None:
            self._add_verdict(record.time_s, record.gate)
            command = self._rollbacks.get(record.gate.version_number)
        if record.release is not None:
            self._add_deployment(record, record.release, command)

    def _add_verdict(self, time_s: float, gate: GateRecord) -> None:
        accuracy = None if gate.trusted_accuracy is None else round(gate.trusted_accuracy, 2)
        row = ReleaseRow(
            gate.version_number, time_s, "withheld", "training", gate.mask_sha256, accuracy, note=gate.note
        )
        event = ReleaseEvent(time_s, "computed", reason=gate.note)
        self.items[row.number] = ReleaseDetails(row, gate.figures, gate.finding, gate.inputs, [event])

    def _add_deployment(self, record: EntryRecord, release: Release, command: CommandRecord | None) -> None:
        number, mask_hash = release.number, compute_mask_hash(release.publication)
        is_approval = command is not None and command.action == "approve_release"
        judged_number = record.gate.version_number if record.gate else None
        if command is not None and is_approval:
            judged_number = int(str(command.arguments["version"]))
        # A candidate whose number is no longer available is deployed under a new one.
        if judged_number is None or (item := self.items.pop(judged_number, None)) is None:
            row = ReleaseRow(number, record.time_s, "replaced", "adoption", mask_hash)
            item = self._copy_original(row, command)
        event = _describe_event(record.time_s, "deployed", command)
        row = replace(
            item.release,
            number=number,
            time_s=record.time_s,
            status="replaced",
            source=item.release.source if command is None or is_approval else command.action,
            mask_sha256=mask_hash,
            approver=event.operator,
            note="",
        )
        self.items[number] = replace(item, release=row, events=[*item.events, event])

    def _copy_original(self, row: ReleaseRow, command: CommandRecord | None) -> ReleaseDetails:
        """Add the evidence of the row that `command` names, or else of the latest one with the same mask."""
        matches = [item for item in self.items.values() if item.release.mask_sha256 == row.mask_sha256]
        target = command and command.arguments.get("version")
        if not (matches := [item for item in matches if item.release.number == target] or matches):
            return ReleaseDetails(row)
        original = matches[-1].release
        number, accuracy = original.original_number or original.number, original.trusted_accuracy
        return replace(
            matches[-1], release=replace(row, original_number=number, trusted_accuracy=accuracy), events=[]
        )

    def set_status(self, number: int, status: ReleaseStatus) -> None:
        if (item := self.items.get(number)) is not None:  # Its entry may be damaged on every node.
            self.items[number] = replace(item, release=replace(item.release, status=status))


def _describe_event(time_s: float, event: str, command: CommandRecord | None) -> ReleaseEvent:
    if command is None:
        return ReleaseEvent(time_s, event)
    return ReleaseEvent(time_s, event, command.operator, str(command.arguments.get("reason", "")))


async def _read_history(state: ClusterState) -> dict[int, ReleaseDetails]:
    releases, history = state.releases, _History()
    for record in reversed([record async for record in scan_records(state) if record.is_permanent()]):
        history.add_record(record)
    if releases.unapproved is not None:
        history.set_status(releases.unapproved.release.number, "unapproved")
    if releases.deployed is not None:
        history.set_status(releases.deployed.release.number, "deployed")
    return history.items


async def list_releases(state: ClusterState, limit: int, is_selected: RowFilter) -> list[ReleaseRow]:
    """Return the latest `limit` selected rows, oldest first."""
    rows = (item.release for _, item in sorted((await _read_history(state)).items()))
    return list(filter(is_selected, rows))[-limit:]


async def describe_release(state: ClusterState, number: int | None) -> ReleaseDetails:
    """`number` defaults to the highest one."""
    if not (items := await _read_history(state)):
        raise InputError("no release has been computed yet")
    if (item := items.get(max(items) if number is None else number)) is None:
        raise InputError(f"release {number} is not in the log; the latest is {max(items)}")
    return item
