"""Read-only queries of the committed state. Scans of the log yield to the event loop as they go."""

import asyncio
import time
from bisect import bisect
from collections.abc import AsyncIterator, Callable

import numpy as np
from msgspec.structs import replace

from maskvote.aggregation.rounds import get_rule
from maskvote.cloud.api import views
from maskvote.cloud.api.streaming import iterate_in_slices
from maskvote.cloud.commands.fleet import find_sensors, prepare_sensor_indexes
from maskvote.cloud.rounds.releaser import APPROVAL_NOTE, STAGED_NOTE
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.command_index import find_command_index, iterate_commands
from maskvote.cloud.state.version_archive import iterate_archived_versions
from maskvote.consensus.storage import DamagedEntryError
from maskvote.model.clips import LabelledClips
from maskvote.model.evaluation import compute_balanced_accuracy, compute_false_positive_rate, compute_recall
from maskvote.model.held_out import select_held_out_clips
from maskvote.model.mask import compute_mask_hash
from maskvote.model.model_file import Model, predict_clips
from maskvote.protocol.bitmaps import decode_bitmap, is_bit_set
from maskvote.protocol.entries import EntryRecord, GateRecord
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.releases import Release
from maskvote.protocol.versions import Version

# Commands may follow the last round; the district figures of an older round would mislead.
MAX_VERSIONS_SINCE_ROUND = 100
REPAIR_TIMEOUT_S, REPAIR_POLL_INTERVAL_S = 2.0, 0.05
RELEASING_COMMANDS = ("rollback", "restore")
SUPERSEDED_NOTE = "it was superseded before its approval"

RowFilter = Callable[[object], bool]


def select_any_row(_: object) -> bool:
    return True


async def read_record(state: ClusterState, index: int) -> EntryRecord | None:
    """Wait for the repair of a damaged entry. One that is damaged everywhere gives None; the status names
    it."""
    deadline_s = time.monotonic() + REPAIR_TIMEOUT_S
    while True:
        try:
            return state.get_record(index)
        except DamagedEntryError:
            if state.log.is_entry_lost(index):
                return None
            if time.monotonic() >= deadline_s:
                raise
        await asyncio.sleep(REPAIR_POLL_INTERVAL_S)


async def scan_records(state: ClusterState) -> AsyncIterator[EntryRecord]:
    """Yield the committed records, newest first. It omits those that have only a routine command."""
    async for index in iterate_in_slices(state.log.iterate_significant_indexes()):
        if (record := await read_record(state, index)) is not None:
            yield record


async def scan_versions(state: ClusterState, limit: int) -> AsyncIterator[tuple[EntryRecord, Version]]:
    """Yield at most `limit` versions with their records, newest first."""
    async for record in scan_records(state):
        if record.version is not None:
            yield record, record.version
            if (limit := limit - 1) == 0:
                return


async def list_versions(
    state: ClusterState, limit: int, is_selected: RowFilter = select_any_row
) -> list[views.VersionRow]:
    """Return the latest `limit` selected versions, oldest first."""
    rows: list[views.VersionRow] = []
    retained_numbers: set[int] = set()
    staged_numbers: set[int] = set()
    deployments: dict[int, EntryRecord] = {}
    unjudged: dict[int, Release] = {}  # The gate has no figure for these, as for a rollback.
    verdicts: dict[int, GateRecord] = {}
    pending, successor = {job.version_number for job in state.release_jobs}, None
    unapproved = state.releases.unapproved
    async for record in scan_records(state):  # A release is recorded with or after its version.
        if record.release is not None:
            deployments[record.release.number] = record
        if record.staged_release is not None:
            staged_numbers.add(record.staged_release.number)
        if record.gate is not None:
            verdicts[record.gate.version_number] = record.gate
        if (version := record.version) is not None:
            deployment, verdict = deployments.pop(version.number, None), verdicts.pop(version.number, None)
            row = _describe_version(record, version, deployment, verdict)
            if deployment and deployment.release and row.trusted_accuracy is None:
                unjudged[row.version] = deployment.release
            if unapproved is None or unapproved.release.number != row.version:
                outcome = STAGED_NOTE if row.version in staged_numbers else SUPERSEDED_NOTE
                row = replace(row, note=row.note.replace(APPROVAL_NOTE, outcome))
            if record.is_release_due or row.source in RELEASING_COMMANDS:
                if not (deployment or verdict):
                    row = replace(
                        row, note=_explain_missing_release(record, row.version in pending, successor)
                    )
                successor = row
            retained_numbers.add(row.version)
            rows += filter(is_selected, [row])
            if len(rows) == limit:
                break
    oldest_number = rows[-1].version if len(rows) == limit else 0
    by_number = {row.version: row for row in rows}
    async for item in iterate_in_slices(iterate_archived_versions(state.log.get_part_view().parts)):
        if (number := item.version.number) < oldest_number or len(by_number) == len(rows) + limit:
            break
        source, mask_hash = (
            "round" if item.is_round else "pending_change",
            compute_mask_hash(item.version.publication),
        )
        row = views.VersionRow(number, item.time_s, source, False, mask_hash)
        if number not in retained_numbers and is_selected(row):
            by_number[number] = row
    if state.release is not None:
        unjudged[state.release.number] = state.release
    for number, release in unjudged.items():
        if number in by_number and by_number[number].trusted_accuracy is None:
            accuracy = (await _evaluate_release(state, release)).trusted_accuracy
            by_number[number] = replace(by_number[number], trusted_accuracy=accuracy)
    return [by_number[number] for number in sorted(by_number)[-limit:]]


def _explain_missing_release(
    record: EntryRecord, is_pending: bool, successor: views.VersionRow | None
) -> str:
    """`successor` is the next version that asked for a release."""
    if is_pending:
        return "its release is being computed"
    if not record.is_release_due:
        return "the backup has no release"
    if successor is None:
        return "it continues the release of an earlier version"
    return f"version {successor.version} ({successor.source}) superseded it before its release was computed"


def _describe_version(
    record: EntryRecord, version: Version, deployment: EntryRecord | None, verdict: GateRecord | None
) -> views.VersionRow:
    release, release_source = (deployment.release, deployment.release_source) if deployment else (None, None)
    source = "round" if record.round else "recovery" if record.gate else "pending_change"
    source = "no_labels" if source == "pending_change" and record.teacher else source
    source = "stage_stop" if record.stage_verdict else source
    fields = (
        version.number,
        record.time_s,
        record.command.action if record.command else source if version.number else "genesis",
        release is not None,
        compute_mask_hash(version.publication),
    )
    release_hash = compute_mask_hash(release.publication) if release else ""
    is_foreign = release_source is not None and release_source.levels != version.publication.levels
    source_hash = compute_mask_hash(release_source) if release_source and is_foreign else ""
    note = verdict.note if verdict and not release else ""
    if record.round is None:
        command = record.command
        target = command.arguments.get("version") if command and command.action == "rollback" else None
        source_version = target if isinstance(target, int) else None
        return views.VersionRow(
            *fields,
            note=note,
            release_sha256=release_hash,
            source_version=source_version,
            release_source_sha256=source_hash,
        )
    reporters, accuracy = record.round.reporters, (verdict or record.round.diagnostics).trusted_accuracy
    audited = {reporters[district] for district in record.round.diagnostics.failed_audit_districts}
    return views.VersionRow(
        *fields,
        counted_votes=int(np.bitwise_count(np.frombuffer(record.round.counted, np.uint8)).sum()),
        distrusted_votes=record.round.diagnostics.distrusted_vote_count,
        reporting_gateways=len(record.round.list_reporting_gateways()),
        was_delayed=record.round.was_delayed,
        trusted_accuracy=None if accuracy is None else round(accuracy, 2),
        note=note,
        failed_audit_gateways=" ".join(map(get_gateway_name, sorted(audited))),
        invited_sensors=record.round.invited_count or None,
        release_sha256=release_hash,
        round_kind="labelled" if record.round.teacher_number is None else "review",
    )


async def evaluate_deployed_release(state: ClusterState) -> views.DeployedRelease | None:
    """The gate's verdict does not suffice: a rollback has none, and the trusted clips can change."""
    return None if state.release is None else await _evaluate_release(state, state.release)


async def _evaluate_release(state: ClusterState, release: Release) -> views.DeployedRelease:
    tasks: dict[int, asyncio.Task[views.DeployedRelease]]
    tasks = state.compute_cached("release_evaluations", ["releases", "trusted"], dict)
    if (number := release.number) not in tasks:
        model = Model(state.parameters.settings, release.publication, number)
        tasks[number] = asyncio.create_task(asyncio.to_thread(_evaluate_model, model, number, state.trusted))
    return await asyncio.shield(tasks[number])


def _evaluate_model(model: Model, number: int, trusted: LabelledClips) -> views.DeployedRelease:
    if (clips := select_held_out_clips(model.settings, trusted)) is None:
        return views.DeployedRelease(number, 0, None, None, None)
    _, is_leak = predict_clips(model, clips.features)
    metrics = (compute_balanced_accuracy, compute_recall, compute_false_positive_rate)
    return views.DeployedRelease(
        number, len(clips), *(round(metric(is_leak, clips.labels), 2) for metric in metrics)
    )


async def list_districts(state: ClusterState) -> list[views.DistrictRow]:
    last_round = None
    async for record, _ in scan_versions(state, MAX_VERSIONS_SINCE_ROUND):
        if (last_round := record.round) is not None:
            break
    districts = state.topology.districts
    sensor_districts = state.next_fleet.get_active_districts() + 1  # Bin 0 takes the revoked sensors.
    voters = decode_bitmap(last_round.counted if last_round else b"")
    sensor_counts, vote_counts = (
        np.bincount(bins, minlength=len(districts) + 1)[1:].tolist()
        for bins in (sensor_districts, sensor_districts[voters])
    )
    trust = last_round.diagnostics.district_trust if last_round else b""
    return [
        views.DistrictRow(
            index,
            district.name,
            district.primary,
            district.standby,
            sensor_counts[index],
            vote_counts[index],
            round(vote_counts[index] / max(1, sensor_counts[index]), 3),
            round(trust[index] / 255, 3) if last_round and index in last_round.reporters else None,
        )
        for index, district in enumerate(districts)
    ]


async def find_suspects(
    state: ClusterState, limit: int | None, district: int | None = None
) -> views.Suspects:
    names, districts = state.sensor_names, state.topology.districts
    sensor_districts = state.next_fleet.get_active_districts().astype(np.int64)
    if district is not None:
        sensor_districts[sensor_districts != district] = -1
    rule = get_rule(state.parameters.settings)
    suspects = await asyncio.to_thread(rule.list_suspects, state.learning.rule_state, sensor_districts, limit)
    sensor_rows = [
        views.SuspectRow(
            names[suspect.sensor_index],
            suspect.sensor_index,
            districts[suspect.district].name,
            suspect.distrust,
            suspect.deviation,
            suspect.scored_count,
        )
        for suspect in suspects.sensors
    ]
    district_rows, uncovered_rows = (
        [
            views.SuspectDistrictRow(districts[entry.district].name, entry.distrust, entry.evidence)
            for entry in findings
        ]
        for findings in (suspects.districts, suspects.uncovered_districts)
    )
    return views.Suspects(suspects.sensor_suspect_count, sensor_rows, district_rows, uncovered_rows)


async def trace_votes(
    state: ClusterState, name: str, limit: int, is_selected: RowFilter = select_any_row
) -> views.SensorVotes:
    """Return what became of a sensor's vote in each of the latest `limit` selected rounds, oldest first."""
    await prepare_sensor_indexes(state)
    index, rows = int(find_sensors(state, [name])[0]), list[views.VoteRow]()
    outcomes: dict[int, str] = {}
    # An uncounted vote is recorded with or after its round, so any later entry that is gone may have held it.
    default_outcome, indexes = "none", state.log.list_indexes()
    async for entry_index in iterate_in_slices(state.log.iterate_significant_indexes()):
        record = await read_record(state, entry_index)
        if record is None or len(indexes) - bisect(indexes, entry_index) < indexes[-1] - entry_index:
            default_outcome = "unknown"
        if record is None:
            continue
        for vote in record.uncounted:
            # "lost" says only that one gateway lacks the vote, whether before or after its holder's report.
            if vote.sensor_index == index and outcomes.get(vote.round_number) != "late":
                outcomes[vote.round_number] = vote.outcome.name.lower()
        if record.version is not None and record.version.number > 0:
            is_counted = record.round is not None and is_bit_set(record.round.counted, index)
            outcome = "counted" if is_counted else outcomes.get(record.version.number, default_outcome)
            rows += filter(is_selected, [views.VoteRow(record.version.number, outcome)])
            if len(rows) == limit:
                break
    fleet, rule = state.next_fleet, get_rule(state.parameters.settings)
    trust = rule.get_last_trust(state.learning.rule_state, np.array([index])).item()
    return views.SensorVotes(
        state.sensor_names[index],
        state.topology.districts[fleet.get_districts()[index]].name,
        bool(fleet.get_revoked()[index]),
        None if np.isnan(trust) else round(trust, 3),
        rows[::-1],
    )


async def list_commands(
    state: ClusterState,
    limit: int,
    is_selected: RowFilter = select_any_row,
    command_id: str | None = None,
    last_index: int | None = None,
) -> list[views.AuditRow]:
    """Return the latest `limit` selected lines of the audit trail up to entry `last_index`, oldest first."""
    rows, commands = list[views.AuditRow](), iterate_commands(state)
    if command_id is not None:
        found = find_command_index(state, command_id)
        commands = iter([] if found is None else [(command_id, found)])
    async for key, index in iterate_in_slices(commands):
        if len(rows) == limit:
            break
        if last_index is not None and index > last_index:
            continue
        record = await read_record(state, index)
        if record is None:
            rows += filter(is_selected, [views.AuditRow(index, None, None, "", "damaged", {}, key)])
        elif (command := record.command) is not None:
            fields = (command.operator, command.action, command.arguments, command.command_id)
            rows += filter(
                is_selected, [views.AuditRow(index, record.time_s, record.version_number, *fields)]
            )
    return rows[::-1]
