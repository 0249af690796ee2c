"""One node's assessment of the cluster: its health, the reason, and the figures behind both."""

import bisect

import numpy as np

from maskvote.cloud.api.advice import OVERDUE_STAGE_ADVICE, find_advice
from maskvote.cloud.api.radio_summary import summarize_radio
from maskvote.cloud.api.views import Health, NodeRow, NodeState, RoundProgress, Status
from maskvote.cloud.field.tables import get_calendar
from maskvote.cloud.node import CloudNode, RoundStatus
from maskvote.cloud.reports.pending_reports import get_pending_reports
from maskvote.cloud.state.operators import CloudRecord, CloudRegistry
from maskvote.cloud.state.report_keys import list_missing_report_keys
from maskvote.protocol.entries import decode_record
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name, get_gateway_name, parse_node_name
from maskvote.protocol.registry import NodeRecord, Topology, get_quorum_size
from maskvote.protocol.report_backhaul import CopyState
from maskvote.release.gate import count_missing_clips

# A round counts as stalled half a period after its deadline, within these bounds.
MIN_OVERDUE_S, MAX_OVERDUE_S = 2.0, 60.0
# A gateway counts as catching up if it lacks a version of this age, or more than this many versions.
MAX_GATEWAY_LAG_S, MAX_GATEWAY_LAG_VERSIONS = 5.0, 3
MAX_CLOUD_LAG_S = 5.0
MAX_LISTED_NAMES = 10
OVERDUE_STAGE_REASON = "the staged release needs `maskvote approve` or `maskvote rollback`"
PHASE_REASONS = {
    "report": "waits for the gateways' reports",
    "commit": "waits for a second cloud node and the witnesses to store it",
}


def build_status(node: CloudNode) -> Status:
    round_status, log = node.get_status(), node.log
    clouds, gateways = _list_clouds(node, round_status), _list_gateways(node, round_status)
    absence = _describe_absence(node, [*clouds, *gateways]) + _describe_damage(node)
    absence += _describe_missing_reports(node) + _describe_unusable_input(node)
    absence += (link_faults := _describe_partner_links(round_status) + _describe_expired_certificates(node))
    keyless = _format_names(
        "gateways that lack sensor keys (run `sensors bundle`, or else `nodes replace`)",
        list(map(get_gateway_name, node.list_keyless_gateways())),
    )
    health, reason = _assess_health(node, round_status, absence + keyless)
    delayed_round = None
    if (stall_reason := _find_stall_reason(node, round_status, gateways, absence + keyless)) is not None:
        health, reason = "stalled", stall_reason
        delayed_round = round_status.round_number if _is_round_open(node, round_status) else None
    if link_faults not in reason:
        reason += link_faults
    if keyless not in reason:  # It may be why the round is delayed.
        reason += keyless
    # Each connection begins in this state, so it does not degrade the health.
    unanswered = list(map(get_gateway_name, node.reports.replays.list_unanswered_gateways()))
    reason += _format_names("gateways whose first upload is awaited", unanswered)
    is_finalized = node.state.cluster_version == node.host.versions.highest_version
    if log.is_caught_up and not is_finalized and "upgrade finalize" not in reason:
        reason += "; the upgrade awaits `maskvote upgrade finalize`"
    if log.is_caught_up and list_missing_report_keys(node.state):
        reason += (
            "; the cloud lacks report keys, so those sensors raise no alarm "
            "(run `maskvote sensors bundle SENSOR -o DIR` for any one sensor, with the authority)"
        )
    if node.holds_fleet_secret and log.is_caught_up and not keyless:
        reason += "; the sensor keys are sealed: delete fleet.secret from each cloud node, and restart it"
    progress = _build_progress(node, round_status) if log.is_caught_up else None
    advice = find_advice(reason if health == "stalled" else absence)
    if not advice and progress is not None and progress.is_stage_overdue:
        advice = OVERDUE_STAGE_ADVICE
    return Status(
        node=get_cloud_name(node.index),
        is_from_leader=log.is_leader,
        is_caught_up=_is_caught_up(node),
        health=health,
        reason=reason,
        leader=next((row.node for row in clouds if row.state == "leader"), None),
        required_gateways=get_quorum_size(sum(row.state != "revoked" for row in gateways)),
        clouds=clouds,
        gateways=gateways,
        progress=progress,
        radio=summarize_radio(node.state, round_status.radio_use) if progress else None,
        cloud_registry=_build_cloud_registry(node.state.topology),
        delayed_round=delayed_round,
        commit_index=log.commit_index,
        are_reports_current=node.reports.is_current and not node.reports.replays.list_awaited_gateways(),
        advice=advice,
    )


def build_gauges(status: Status) -> dict[str, float]:
    gauges: dict[str, float] = {
        "is_leader": status.is_from_leader,
        "is_caught_up": status.is_caught_up,
        "is_stalled": status.health == "stalled",
        "is_paused": status.health == "paused",
        "reachable_clouds": sum(row.state != "down" for row in status.clouds),
        "ready_gateways": sum(row.state == "up" for row in status.gateways),
        "enrolled_gateways": sum(row.state != "revoked" for row in status.gateways),
        "required_gateways": status.required_gateways,
    }
    if status.progress is not None and status.radio is not None:
        is_stage_on_time = bool(status.progress.staged_version) and not status.progress.is_stage_overdue
        gauges |= {
            "version": status.progress.version,
            "is_released": not status.progress.release_note or is_stage_on_time,
            "staged_version": status.progress.staged_version or 0,
            "released_version": status.progress.released_version or 0,
            "is_training": status.progress.phase != "finished",
            "round_attempt": status.progress.attempt,
            "active_sensors": status.progress.active_sensors,
            "radio_hourly_max_seconds": status.radio.hourly_max_s,
            "radio_hourly_budget_seconds": status.radio.budget.seconds_per_hour,
            "max_channel_occupancy": max(status.radio.channel_occupancy.values(), default=0.0),
            "max_gateway_duty_cycle": max(status.radio.duty_cycles.values(), default=0.0),
        }
    return gauges


def _build_cloud_registry(topology: Topology) -> CloudRegistry:
    nodes = [CloudRecord(node.address, node.client_address, node.generation) for node in topology.clouds]
    return CloudRegistry(key_set=topology.key_set, nodes=(nodes[0], nodes[1], nodes[2]))


def _format_names(label: str, names: list[str]) -> str:
    remainder = f" and {len(names) - MAX_LISTED_NAMES} more" if len(names) > MAX_LISTED_NAMES else ""
    return f"; {label}: {', '.join(names[:MAX_LISTED_NAMES])}{remainder}" if names else ""


def _describe_absence(node: CloudNode, rows: list[NodeRow]) -> str:
    """Return a suffix for the reason. It is empty if no node is missing and each district has a gateway."""
    topology = node.state.topology
    enrolled = set(topology.list_enrolled_gateways())
    unserved = [entry.name for entry in topology.districts if enrolled.isdisjoint(entry.get_gateways())]
    down, is_refused = [row.node for row in rows if row.state == "down"], node.host.versions.is_incompatible
    return (
        _format_names("refused for an incompatible release", list(filter(is_refused, down)))
        + _format_names("unavailable", [name for name in down if not is_refused(name)])
        + _format_names("connected and catching up", [row.node for row in rows if row.state == "catching_up"])
        + _format_names("districts without a gateway", unserved)
    )


def _describe_partner_links(status: RoundStatus) -> str:
    """Omit the links of a gateway that is unavailable, which the reason names already."""
    ready = set(status.ready_gateways)
    links = {
        (min(gateway, partner), max(gateway, partner))
        for gateway in ready
        for partner in ready.intersection(status.unreachable_partners[gateway])
    }
    pairs = [" and ".join(map(get_gateway_name, link)) for link in sorted(links)]
    return _format_names("no link between the partners", pairs)


def _describe_expired_certificates(node: CloudNode) -> str:
    """Clients refuse such a node, so they learn of it from its peers. A gateway's expiry has no effect."""
    identities = filter(None, map(node.identities.get, map(get_cloud_name, range(CLOUD_NODE_COUNT))))
    now_s = node.reports.clock.get_time_s()
    return _format_names("expired certificates", [item.name for item in identities if item.expiry_s < now_s])


def _describe_damage(node: CloudNode) -> str:
    pairs = [" and ".join(map(get_cloud_name, pair)) for pair in node.log.list_forked_pairs()]
    return _format_names("the log has forked between", pairs) + "".join(
        _format_names(f"damaged log entries on {get_cloud_name(index)}", list(map(str, entry_indexes)))
        for index, entry_indexes in node.log.list_damaged_entries().items()
    )


def _describe_missing_reports(node: CloudNode) -> str:
    if get_pending_reports(node.state) is not None:
        return "; the restored backup's reports are not on two cloud nodes yet"
    if node.log.is_leader and not node.reports.is_current:
        return "; the leader is catching up with the other cloud nodes' reports"
    names = list(map(get_gateway_name, node.reports.replays.list_replaying_gateways()))
    return _format_names("gateways that replay their reports", names)


def _describe_unusable_input(node: CloudNode) -> str:
    names, calendar = node.state.sensor_names, get_calendar(node.state)
    sensors = [names[sensor] for sensor in node.host.row_errors.list_sensors() if sensor < len(names)]
    text = _format_names("sensors whose stored data cannot be processed", sensors)
    if not calendar.is_zone_known:
        text += f"; this node lacks the time zone {calendar.time_zone!r}, and counts nights in UTC"
    return text


def _find_stall_reason(
    node: CloudNode, status: RoundStatus, gateways: list[NodeRow], absence: str
) -> str | None:
    """Return why no round can commit, or None."""
    if (log_reason := node.log.get_wait_reason()) is not None:
        return log_reason + absence
    if status.wait_reason is not None:
        return status.wait_reason + (_describe_damage(node) if status.is_delayed else absence)
    if not _is_caught_up(node):
        return f"{get_cloud_name(node.index)} is catching up with the log{absence}"
    if status.phase == "no_leader":
        return f"the cloud nodes are electing a leader{absence}"
    states = [row.state for row in gateways if row.state != "revoked"]
    if states.count("up") < (quorum_size := get_quorum_size(len(states))):
        holders = f"{states.count('up')} of {len(states)} gateways serve version {node.state.version.number}"
        return f"{holders}; {quorum_size} are required{absence}"
    if status.phase == "follower" and status.attempt > 0 and _is_round_open(node, status):
        return f"round {status.round_number} is past its deadline; the leader's status says why{absence}"
    return None


def _is_round_open(node: CloudNode, status: RoundStatus) -> bool:
    """Return False also if this node may lack the latest version."""
    state, newest_version = node.state, max(status.gateway_versions.values(), default=None)
    is_known = node.log.is_caught_up or state.version.number == newest_version
    return is_known and state.version.is_training and not state.is_paused


def _assess_health(node: CloudNode, status: RoundStatus, absence: str) -> tuple[Health, str]:
    """Assess a cluster that has its quorums."""
    state, name = node.state, f"round {status.round_number}"
    if (job := state.release_job) is not None and node.releaser.failure is not None:
        return "stalled", f"the release of version {job.version_number} failed: {node.releaser.failure}"
    if state.control.is_paused:
        return "paused", f"an operator paused training; `maskvote resume` continues it{absence}"
    if state.awaits_upgrade and state.version.is_training:
        return "paused", f"the schedule waits for `maskvote upgrade finalize`{absence}"
    is_stage_overdue = node.field.stages.is_overdue()
    stage_reason = (
        f"{OVERDUE_STAGE_REASON}; " * is_stage_overdue
    )  # It comes first, unless the round has stalled.
    health: Health = "degraded" if absence or stage_reason else "healthy"
    if job is not None and not state.version.is_training:
        return health, f"{stage_reason}the release of version {job.version_number} is being computed{absence}"
    if not state.version.is_training:
        return health, f"{stage_reason}the schedule is finished; `maskvote retrain` starts another{absence}"
    overdue_s = node.host.schedule_clock.get_time_s() - status.deadline_s
    activity = PHASE_REASONS.get(status.phase, "collects votes" if overdue_s < 0 else "waits for the leader")
    if overdue_s < 0 and state.open_round.is_waking:
        activity += " and waits for sleeping sensors"
    unpaused_s = min(overdue_s, node.host.duration_clock.get_time_s() - node.pause_end_s)
    if unpaused_s > min(MAX_OVERDUE_S, max(MIN_OVERDUE_S, state.parameters.round_period_s / 2)):
        absence = f"; {OVERDUE_STAGE_REASON}" * is_stage_overdue + absence
        return "stalled", f"{name} is {overdue_s:.0f} s past its deadline and {activity}{absence}"
    return health, f"{stage_reason}{name} {activity}{absence}"


def _build_row(name: str, state: NodeState, record: NodeRecord) -> NodeRow:
    return NodeRow(name, state, record.generation, record.address, record.client_address)


def _is_caught_up(node: CloudNode) -> bool:
    """`log.is_caught_up` stays set when the node falls behind again."""
    return node.log.is_caught_up and node.log.get_lag_s() <= MAX_CLOUD_LAG_S


def _list_lagging_clouds(node: CloudNode) -> list[int]:
    """Return the peers that lack an entry of more than MAX_CLOUD_LAG_S ago, as after a partition."""
    log, now_s, lagging = node.log, node.reports.clock.get_precise_time_s(), []
    for peer, commit_index in log.get_peer_commit_indexes().items():
        if commit_index < log.commit_index:
            indexes = log.list_indexes()
            record = log.get_intact_record(indexes[bisect.bisect(indexes, commit_index)])
            if record is None or now_s - decode_record(record).time_s > MAX_CLOUD_LAG_S:
                lagging.append(peer)
    return lagging


def _list_clouds(node: CloudNode, status: RoundStatus) -> list[NodeRow]:
    states: dict[int, NodeState] = dict.fromkeys(status.connected_clouds, "up")
    states |= dict.fromkeys(_list_lagging_clouds(node), "catching_up")
    if node.log.is_caught_up:
        for peer, state in node.reports.catch_up.get_peer_states().items():
            if state is not CopyState.CURRENT:
                states[parse_node_name(peer)[1]] = "catching_up"
    states[node.index] = "up" if _is_caught_up(node) and node.reports.is_current else "catching_up"
    if status.phase != "no_leader" and node.log.leader_index in states:
        states[node.log.leader_index] = "leader"
    records = enumerate(node.state.topology.clouds)
    return [_build_row(get_cloud_name(index), states.get(index, "down"), record) for index, record in records]


def _list_gateways(node: CloudNode, status: RoundStatus) -> list[NodeRow]:
    states: dict[int, NodeState] = dict.fromkeys(status.connected_gateways, "catching_up")
    version, duration_s = node.state.version, node.state.parameters.round_period_s
    if version.is_training:
        duration_s = node.state.open_round.get_duration_s((1 + status.attempt) * duration_s)
    age_s = node.host.schedule_clock.get_time_s() - (status.deadline_s - duration_s)
    oldest_version = version.number - (MAX_GATEWAY_LAG_VERSIONS if age_s < MAX_GATEWAY_LAG_S else 0)
    for index in status.ready_gateways:
        if status.gateway_versions[index] >= oldest_version:
            states[index] = "up"
    return [
        _build_row(
            get_gateway_name(index), states.get(index, "down") if record.is_enrolled else "revoked", record
        )
        for index, record in enumerate(node.state.topology.gateways)
    ]


def _build_progress(node: CloudNode, status: RoundStatus) -> RoundProgress:
    state = node.state
    version, revoked_count = state.version, int(np.count_nonzero(state.fleet.get_revoked()))
    phase: str = "paused" if state.is_paused else status.phase
    releases, job = state.releases, state.release_job
    note = f"the release of version {job.version_number} is being computed" if job else releases.note
    note, staged = node.field.stages.describe_stage() or note, releases.staged_release
    released_version = None if state.release is None else state.release.number
    if not version.is_training:
        phase = "release" if job else "finished"
    missing_no_leak_count, missing_leak_count = count_missing_clips(state.trusted)
    return RoundProgress(
        version=version.number,
        is_released=released_version == version.number or not (version.is_training or note),
        round=status.round_number,
        phase=phase,
        attempt=status.attempt,
        remaining_s=round(status.deadline_s - node.host.schedule_clock.get_time_s(), 1),
        schedule_step=version.publication.step,
        # `configure --rounds` can go below the step of a finished or restored schedule.
        schedule_length=max(state.parameters.settings.round_count, version.publication.step),
        active_sensors=state.fleet.sensor_count - revoked_count,
        revoked_sensors=revoked_count,
        has_pending_fleet_change=state.next_fleet.epoch != state.fleet.epoch,
        released_version=released_version,
        unapproved_version=None if releases.unapproved is None else releases.unapproved.release.number,
        release_note=note,
        review_rounds=state.parameters.settings.review_round_count,
        teacher_version=None if state.review.teacher is None else state.review.teacher.number,
        staged_version=None if staged is None else staged.number,
        is_stage_overdue=node.field.stages.is_overdue(),
        retraining_note=node.retrainer.describe_triggers(),
        missing_leak_clips=missing_leak_count,
        missing_no_leak_clips=missing_no_leak_count,
    )
