"""Checks of P7: commits resume whenever the promises allow it, and no node exits with an exception."""

import math
import re

import numpy as np

from benchmarks.multi_machine import delivery_checks
from benchmarks.multi_machine.run_record import has_overlap

MAX_STALL_PERIODS = 4
MAX_INVITED_SLEEP_PERIODS = 2
MAX_SAMPLE_GAP_S = 2.0
KILLED_STATUS, STORAGE_ERROR_STATUS = -9, 4
# Half of the smallest change that made sensors miss 20% of the invitations (journal/cohorts.md). The checker
# cannot compute the missed share itself, because the order of the invitations is secret.
MIN_CHANGED_SHARE = 0.01
TURNOUT_PATTERN = re.compile(r"\d+ of (\d+) invited sensors answered in round (\d+)")


def list_planned_waits_s(record):
    """Return the (start, end) of each round that waits for sleeping sensors, as docs/operations.md allows.

    They sleep by the previous plan: at most its longest sleep, or two periods while it invites every sensor.
    A command that adds rounds may wait if the schedule was to end within that sleep (cohorts.md).
    So may a restore from disk loss, unless every sensor is invited.
    If a command ends such a round, the next one waits again (cohorts.md).
    """
    waits_s, wait_s, is_idle, remaining_count = [], 0.0, False, record.round_count
    period_s, cohort_size, sensor_count = record.period_s, record.cohort_size, len(record.sensor_districts)
    for entry, state, time_s in zip(record.entries, record.states, record.list_commit_times_s(), strict=True):
        if entry.version is None:
            continue
        next_period_s = state.settings.get("round_period_s", record.period_s)
        is_faster = next_period_s < period_s or min(state.cohort_size, sensor_count) > cohort_size
        starts_schedule = is_idle or (entry.command is not None and entry.command.action == "retrain")
        wait_s *= entry.round is None
        is_near_end = remaining_count * period_s <= record.get_longest_sleep_s(period_s)
        next_count = state.round_count - entry.version.publication.step
        adds_rounds = next_count > remaining_count - (entry.round is not None)
        is_restore = entry.command is not None and "restored_version" in entry.command.arguments
        if (
            starts_schedule
            or (adds_rounds and is_near_end)
            or ((is_faster or is_restore) and cohort_size < sensor_count)
        ):
            wait_s = max(wait_s, record.get_longest_sleep_s(period_s))
        elif is_faster:
            wait_s = max(wait_s, MAX_INVITED_SLEEP_PERIODS * period_s)
        if wait_s:
            deadline_s = record.estimate_deadline_s(entry, time_s)
            waits_s.append((time_s, min(deadline_s, time_s + wait_s + next_period_s)))
        period_s, cohort_size, is_idle = next_period_s, state.cohort_size, not entry.version.is_training
        remaining_count = next_count
    return waits_s


def measure_changed_share(previous, state):
    """Return the share of the sensors with other labels, district or revocation, plus that of the cohort."""
    count = min(len(previous.sensor_districts), len(state.sensor_districts))
    sensors = {sensor for sensor, _ in previous.labels.items() ^ state.labels.items()}
    sensors |= previous.revoked ^ state.revoked
    sensors.update(np.flatnonzero(previous.sensor_districts[:count] != state.sensor_districts[:count]))
    enrolled_count = abs(len(state.sensor_districts) - len(previous.sensor_districts))
    return (len(sensors) + enrolled_count) / count + abs(state.cohort_size / previous.cohort_size - 1)


def list_change_waits_s(record):
    """Return the (start, end) of each wait after a change in mid-schedule, as cohorts.md allows.

    Only a version that adopts other labels, another fleet or another plan may start one, if the changes since
    the last wait and within a longest sleep of rounds reach MIN_CHANGED_SHARE. So may a rollback that
    restarts the review with a new teacher, at once or after labelled rounds. A command does not restart it.
    """
    waits_s, end_s, previous, shares = [], -np.inf, record.states[0], [0.0]  # `shares` is by round.
    step, review_step = 0, np.inf
    for entry, state, time_s in zip(record.entries, record.states, record.list_commit_times_s(), strict=True):
        if entry.version is None:
            continue
        period_s, next_period_s = (
            item.settings.get("round_period_s", record.period_s) for item in (previous, state)
        )
        sleep_s, share = record.get_longest_sleep_s(period_s), measure_changed_share(previous, state)
        shares = (shares + [0.0] * (entry.round is not None))[-math.ceil(sleep_s / period_s) - 1 :]
        shares[-1] += share
        is_changed = share > 0 and sum(shares) >= MIN_CHANGED_SHARE
        previous_step, step = step, entry.version.publication.step
        restarts_review = entry.teacher is not None or step < review_step <= previous_step
        is_changed |= restarts_review and entry.command is not None and entry.command.action == "rollback"
        review_step = review_step if entry.teacher is None else entry.teacher.publication.step
        if entry.round is not None or time_s >= end_s:
            may_wait = is_changed and previous.cohort_size < len(record.sensor_districts)
            end_s = time_s + may_wait * (sleep_s + next_period_s)
        deadline_s = record.estimate_deadline_s(entry, time_s)
        end_s = end_s if deadline_s > time_s + 2 * next_period_s else time_s
        waits_s.append((time_s, min(end_s, deadline_s)))
        previous, shares = state, [0.0] if end_s > time_s else shares
    return waits_s


def is_turnout_low(record, sample, round_start_s):
    """Whether P4 delays the round after a fault, and the sensors' own acknowledgments confirm its reason.

    The round may use no vote of the last period yet.
    """
    if (match := TURNOUT_PATTERN.match(sample["wait_reason"] or "")) is None:
        return False
    rows, (invited_count, round_number) = record.tables["acknowledgments"], map(int, match.groups())
    is_usable = (rows["round"] == round_number) & (
        record.acknowledgment_times_s < sample["time_s"] - record.period_s
    )
    has_fault = any(
        round_start_s - delivery_checks.LINK_TIMEOUT_S < time_s < sample["time_s"]
        for times_s in record.list_faults_s().values()
        for time_s in times_s
    )
    return has_fault and 3 * len(np.unique(rows["sensor"][is_usable])) < invited_count


def count_running_peers(sample, role, pauses_s):
    """A paused peer keeps its session until the link's timeout."""
    time_s = sample["time_s"]
    return sum(not has_overlap(pauses_s[f"{role}-{index}"], time_s, time_s) for index in sample[f"{role}s"])


def list_stalls(record):
    """Return (duration, start, node, last reason) of each time without a new version despite a quorum.

    A quorum is a cloud node that reaches another one and 60% of the gateways, and a third of the invited
    sensors. Left out are the operator's pauses, the first round, and the time before any sensor transmits.
    """
    first_held_s = {}
    for _, event in record.list_events("gateway", "version_held"):
        first_held_s.setdefault(event["version_number"], event["time_s"])
    commit_times_s = sorted(time_s for number, time_s in first_held_s.items() if number > 0)
    pause_edges_s = [  # from the sending of each pause to the answer to the following resume
        event["time_s"]
        for event in record.events.get("operator", ())
        if event["kind"] == "command_sent" and event["command"]["action"] in ("pause", "resume")
    ]
    entry_times_s, versions = record.list_commit_times_s(), record.get_version_entries()
    datagram_times_s = record.tables["datagrams"]["time_s"]
    first_datagram_s = datagram_times_s.min() if len(datagram_times_s) else -np.inf
    stalls, waits_s = {}, [(-np.inf, first_datagram_s), *list_planned_waits_s(record)]
    waits_s += list_change_waits_s(record)
    pauses_s = record.list_pauses_s()
    for name in sorted(name for name in record.events if name.startswith("cloud")):
        start_s, previous = None, (-np.inf, 0)
        for _, sample in record.list_events(name, "connectivity"):
            time_s = sample["time_s"]
            commit_count = np.searchsorted(commit_times_s, time_s)
            state = record.states[np.searchsorted(entry_times_s, time_s) - 1]
            has_quorum = (
                count_running_peers(sample, "cloud", pauses_s)
                and 10 * count_running_peers(sample, "gateway", pauses_s) >= 6 * len(state.gateways)
                and not (commit_count and is_turnout_low(record, sample, commit_times_s[commit_count - 1]))
            )
            is_finished = not versions[state.version_number].version.is_training
            is_idle = np.searchsorted(pause_edges_s, time_s) % 2 or commit_count == 0 or is_finished
            if not has_quorum or is_idle or any(start <= time_s < end for start, end in waits_s):
                start_s = None
            elif start_s is None or time_s - previous[0] > MAX_SAMPLE_GAP_S or commit_count != previous[1]:
                start_s = time_s
            else:
                stalls[name, start_s] = (
                    time_s - start_s,
                    start_s,
                    name,
                    sample["wait_reason"] or sample["phase"],
                )
            previous = time_s, commit_count
    return sorted(stalls.values(), reverse=True)


def check_progress(record):
    violations = [
        f"{name} had a quorum for {duration_s:.0f} s from {start_s:.1f}, without a commit: {reason}"
        for duration_s, start_s, name, reason in list_stalls(record)
        if duration_s > MAX_STALL_PERIODS * record.period_s
    ]
    return violations if any(entry.round for entry in record.entries) else ["no round was committed"]


def has_storage_fault(record, name, time_s):
    """Whether the node's disk has been damaged by `time_s`, or was full since the node's latest start."""
    starts_s = [event["time_s"] for event in record.events[name] if event["kind"] == "process_started"]
    start_s = max((start_s for start_s in starts_s if start_s < time_s), default=-np.inf)
    has_fault = False
    for _, fault in record.list_events("supervisor", "fault"):
        if fault["node"] == name and fault["time_s"] < time_s:
            if fault["action"] == "damage_disk":
                return True
            if fault["action"] == "full_disk_started":
                has_fault = True
            elif fault["action"] == "full_disk_ended":
                has_fault = fault["time_s"] > start_s - MAX_SAMPLE_GAP_S
    return has_fault


def check_no_node_crashed(record):
    """Before the end of the run, a node exits only if it is killed, or cannot use its disk."""
    return [
        f"{event['node']} exited with status {event['status']} at {event['time_s']:.1f}"
        for _, event in record.list_events("supervisor", "node_exited")
        if event["status"] != KILLED_STATUS
        and not (
            event["status"] == STORAGE_ERROR_STATUS
            and has_storage_fault(record, event["node"], event["time_s"])
        )
    ]
