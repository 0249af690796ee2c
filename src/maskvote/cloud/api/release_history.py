"""Every release and withheld candidate, with the evidence that the log's permanent records have for it."""

from typing import Literal

import msgspec
from msgspec.structs import replace

from maskvote.cloud.api.queries import RowFilter, scan_records
from maskvote.cloud.field.stage_monitor import StageMonitor
from maskvote.cloud.rounds.releaser import APPROVAL_NOTE
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.errors import InputError
from maskvote.model.mask import compute_mask_hash
from maskvote.protocol.entries import CommandRecord, EntryRecord, GateRecord, ReleaseProvenance
from maskvote.protocol.releases import Release
from maskvote.protocol.stages import FieldComparison, StageVerdict
from maskvote.release.figures import GateFigures

ReleaseStatus = Literal["deployed", "replaced", "staged", "stopped", "unapproved", "superseded", "withheld"]
_STAGE_EVENTS = {"widen": "widened", "deploy": "passed", "stop": "stopped", None: "ended"}


class ReleaseRow(msgspec.Struct, frozen=True):
    """`source` is "training", "adoption" from the gateways, "stage_stop", or a command's action.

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
    """`reason` is the operator's, or else the cluster's. The end of a stage has its `field` comparison."""

    time_s: float
    event: str
    operator: str = ""
    reason: str = ""
    field: FieldComparison | None = None


class ReleaseDetails(msgspec.Struct, frozen=True):
    """`gate` and `inputs` are those of the mask's computation, and None if that preceded maskvote 0.4.0.

    `gate_finding` is the gate's objection, even if an operator overruled it. `field` is the latest
    comparison with the release that was deployed then, and None if this one had no stage.
    """

    release: ReleaseRow
    gate: GateFigures | None = None
    gate_finding: str = ""
    inputs: ReleaseProvenance | None = None
    events: list[ReleaseEvent] = []
    field: FieldComparison | None = None


class _History:
    """Takes the records oldest first."""

    def __init__(self) -> None:
        self.items: dict[int, ReleaseDetails] = {}
        self._rollbacks: dict[int, CommandRecord] = {}  # by the version that each created
        self._deployed_number = 0
        self._served_numbers: set[int] = set()  # to any sensor; their rows never move to another number
        self._repeated_items: dict[int, ReleaseDetails] = {}  # computed again under such a number

    def add_record(self, record: EntryRecord) -> None:
        command = record.command
        if command is not None and command.action == "rollback":
            self._rollbacks[record.version_number] = command
        if record.gate is not None:
            self._add_verdict(record.time_s, record.gate)
            command = self._rollbacks.get(record.gate.version_number)
        if record.stage_verdict is not None:
            self._add_stage_verdict(record.time_s, record.stage_verdict, command)
        if (release := record.release or record.staged_release) is not None:
            self._add_release(record, release, command)

    def _add_verdict(self, time_s: float, gate: GateRecord) -> None:
        accuracy = None if gate.trusted_accuracy is None else round(gate.trusted_accuracy, 2)
        row = ReleaseRow(
            gate.version_number, time_s, "withheld", "training", gate.mask_sha256, accuracy, note=gate.note
        )
        if gate.note.startswith(APPROVAL_NOTE):  # Only the latest candidate still waits.
            row = replace(row, status="superseded", note="")
        event = ReleaseEvent(time_s, "computed", reason=gate.finding)
        # A restore brings back the backup's job, although its release may have been served since.
        items = self._repeated_items if row.number in self._served_numbers else self.items
        items[row.number] = ReleaseDetails(row, gate.figures, gate.finding, gate.inputs, [event])

    def _add_stage_verdict(self, time_s: float, verdict: StageVerdict, command: CommandRecord | None) -> None:
        if (item := self.items.get(verdict.release_number)) is not None:
            event = _describe_event(time_s, _STAGE_EVENTS[verdict.decision], command)
            event = replace(event, reason=event.reason or verdict.reason, field=verdict.comparison)
            note = verdict.reason if command is None else f"{command.action} by {command.operator}"
            row, events = replace(item.release, time_s=time_s, note=note), [*item.events, event]
            self.items[row.number] = replace(item, release=row, events=events, field=verdict.comparison)

    def _add_release(self, record: EntryRecord, release: Release, command: CommandRecord | None) -> None:
        """`record` has deployed or staged it. The status is that of a release which has been superseded."""
        number, mask_hash = release.number, compute_mask_hash(release.publication)
        is_approval = command is not None and command.action == "approve_release"
        judged_number = record.gate.version_number if record.gate else number
        if command is not None and is_approval:
            judged_number = int(str(command.arguments["version"]))
        # A candidate whose number is no longer available is deployed under a new one.
        is_repeated = judged_number != number and judged_number in self._served_numbers
        if (item := (self._repeated_items if is_repeated else self.items).pop(judged_number, None)) is None:
            source = "restore" if is_repeated else "stage_stop" if record.stage_verdict else "adoption"
            row = ReleaseRow(number, record.time_s, "replaced", source, mask_hash)
            item = self._copy_original(row, command)
        event = _describe_event(record.time_s, "deployed" if record.release else "staged", command)
        row = replace(
            item.release,
            number=number,
            time_s=record.time_s,
            status="replaced" if record.release else "stopped",
            source=item.release.source if command is None or is_approval else command.action,
            mask_sha256=mask_hash,
            approver=event.operator or item.release.approver,
            note="",
        )
        self.items[number] = replace(item, release=row, events=[*item.events, event])
        self._served_numbers.add(number)
        if record.release is not None:
            self._deployed_number = number

    def _copy_original(self, row: ReleaseRow, command: CommandRecord | None) -> ReleaseDetails:
        """Add the evidence of a row with that mask: a rollback's target, the deployed or the latest one."""
        matches = [item for item in self.items.values() if item.release.mask_sha256 == row.mask_sha256]
        target = (
            command.arguments["version"]
            if command and command.action == "rollback"
            else self._deployed_number
        )
        if not (matches := [item for item in matches if item.release.number == target] or matches):
            return ReleaseDetails(row)
        original = matches[-1].release
        number, accuracy = original.original_number or original.number, original.trusted_accuracy
        return replace(
            matches[-1], release=replace(row, original_number=number, trusted_accuracy=accuracy), events=[]
        )

    def set_status(self, number: int, status: ReleaseStatus, note: str = "") -> None:
        if (item := self.items.get(number)) is not None:  # Its entry may be damaged on every node.
            if status == "unapproved" and item.release.status == "replaced":  # A backup has it as staged.
                status = "replaced"
            self.items[number] = replace(item, release=replace(item.release, status=status, note=note))


def _describe_event(time_s: float, event: str, command: CommandRecord | None) -> ReleaseEvent:
    if command is None:
        return ReleaseEvent(time_s, event)
    return ReleaseEvent(time_s, event, command.operator, str(command.arguments.get("reason", "")))


async def _read_history(state: ClusterState, stages: StageMonitor) -> dict[int, ReleaseDetails]:
    releases, history = state.releases, _History()
    stage_note, comparison = stages.describe_stage(), stages.get_comparison()
    for record in reversed([record async for record in scan_records(state) if record.is_permanent()]):
        history.add_record(record)
    if releases.unapproved is not None:
        prefix = f"version {(number := releases.unapproved.release.number)} is not released: "
        is_own_note = releases.note.startswith(prefix)  # Otherwise a later candidate was withheld.
        history.set_status(number, "unapproved", releases.note if is_own_note else prefix + APPROVAL_NOTE)
    if releases.deployed is not None:
        history.set_status(releases.deployed.release.number, "deployed")
    if (staged := releases.staged_release) is not None and staged.number in history.items:
        history.set_status(staged.number, "staged", stage_note)
        history.items[staged.number] = replace(history.items[staged.number], field=comparison)
    return history.items


async def list_releases(
    state: ClusterState, stages: StageMonitor, limit: int, is_selected: RowFilter
) -> list[ReleaseRow]:
    """Return the latest `limit` selected rows, oldest first."""
    rows = (item.release for _, item in sorted((await _read_history(state, stages)).items()))
    return list(filter(is_selected, rows))[-limit:]


async def describe_release(state: ClusterState, stages: StageMonitor, number: int | None) -> ReleaseDetails:
    """`number` defaults to the highest one."""
    if not (items := await _read_history(state, stages)):
        raise InputError("no release has been computed yet")
    if (item := items.get(max(items) if number is None else number)) is None:
        raise InputError(f"release {number} is not in the log; the latest is {max(items)}")
    return item
