"""Checks a run against promises.md. It shares no logic with `maskvote verify`, only the file reader.

The reference is the log on the cloud nodes' disks at the end. Each check returns a list of violations.
"""

import hashlib
import json
from collections import Counter, defaultdict

import numpy as np

from benchmarks.multi_machine import command_checks, delivery_checks, vote_checks
from benchmarks.multi_machine.deployment import generate_training_fleet, load_deployment
from benchmarks.multi_machine.run_record import (
    LEDGER_KINDS,
    compute_specified_hash,
    estimate_clock_offset_s,
    load_run_record,
)
from maskvote.model.model_file import Model, predict_clips

MAX_STALL_PERIODS = 4
MAX_INVITED_SLEEP_PERIODS = 2
MAX_SAMPLE_GAP_S = 2.0
BYTES_PER_SECOND, HEADER_BYTES = 2500, 48
MIN_SILENCE_S = 7200
MAX_PRINTED_VIOLATIONS = 8
EXPECTED_EXIT_STATUSES = (-9, 0, 4)  # killed, stopped, and a storage error


def check_final_logs_agree(record):
    logs = record.final_logs
    violations = [f"only {sorted(logs)} wrote a final log"] if len(logs) < 3 else []
    reference = max(logs.values(), key=len)
    violations += [f"the final log of {name} differs" for name, log in logs.items() if log != reference]
    for index, records in record.committed_records.items():
        if len(records) > 1 or index >= len(reference):
            violations.append(f"a node committed an entry {index} that the final log lacks")
    expected, restore_index = 0, record.discarded_indexes.stop
    for index, entry in enumerate(record.entries):
        if (version := entry.version) is not None:
            if version.number != expected and not (index == restore_index and version.number > expected):
                violations.append(f"entry {index} has version {version.number}, expected {expected}")
            expected = version.number + 1
    return violations


def compute_mask_digest(publication):
    """Return `mask_sha256`: of the 3 low bits of each level XOR 2."""
    bits = (np.frombuffer(publication.levels, np.uint8)[:, None] ^ 2) >> np.array([2, 1, 0], np.uint8) & 1
    return hashlib.sha256(np.packbits(bits)).hexdigest()


def check_seen_versions_are_in_log(record):
    versions = {number: entry.version for number, entry in record.get_version_entries().items()}
    hashes = {number: compute_specified_hash(version) for number, version in versions.items()}
    flagged_hashes = {
        number: compute_specified_hash(entry.version, has_release_flag=True)
        for number, entry in record.get_release_entries().items()
        if entry.format == 1
    }
    violations = [
        f"{name} held a version {event['version_number']} that the final log lacks"
        for name, event in record.list_events("gateway", "version_held")
        if bytes.fromhex(event["version_hash"])
        not in (hashes.get(event["version_number"]), flagged_hashes.get(event["version_number"]))
    ]
    rows = record.tables["versions"]
    pairs = [*hashes.items(), *flagged_hashes.items()]
    prefixes = {(number, int.from_bytes(digest[:8], "little")) for number, digest in pairs}
    for number, _ in sorted(set(rows[["version", "hash_prefix"]].tolist()) - prefixes):
        violations.append(f"a sensor accepted a version {number} that the final log lacks")
    masks = {number: compute_mask_digest(version.publication) for number, version in versions.items()}
    for _, event in record.list_events("operator", "rounds_read"):
        for row in event["rows"]:
            if masks.get(row["version"]) != row["mask_sha256"]:
                violations.append(f"the operator read a version {row['version']} that the final log lacks")
    return violations


def check_versions_had_two_copies(record):
    """Before a gateway holds a version, two cloud nodes have synced the same entry at its index."""
    second_copy_times_s, first_held_s = record.list_second_copy_times_s(), {}
    for _, event in record.list_events("gateway", "version_held"):
        first_held_s.setdefault(event["version_number"], event["time_s"])
    violations = []
    for index, entry in enumerate(record.entries):
        if index > 0 and entry.version is not None and entry.version.number in first_held_s:
            limit_s = first_held_s[entry.version.number] + vote_checks.CLOCK_MARGIN_S
            if second_copy_times_s[index] > limit_s:
                violations.append(f"version {entry.version.number} was held before it had two copies")
    return violations


def check_versions_increase(record):
    """A restarted gateway may confirm its last version again, whichever disk it has, but no older one."""
    violations = []
    for name, events in record.events.items():
        highest, is_restarted = -1, False
        for event in events:
            if event["kind"] == "process_started":
                is_restarted = True
            elif event["kind"] == "version_held":
                if event["version_number"] < highest + (not is_restarted):
                    violations.append(f"{name} held version {event['version_number']} after {highest}")
                highest, is_restarted = max(highest, event["version_number"]), False
    rows = record.tables["versions"]
    rows = rows[np.argsort(rows["sensor"], kind="stable")]
    is_repeated = (rows["sensor"][1:] == rows["sensor"][:-1]) & (rows["version"][1:] <= rows["version"][:-1])
    for row in rows[1:][is_repeated]:
        violations.append(f"sensor {row['sensor']} accepted version {row['version']} after one as high")
    return violations


def compute_worst_hours_s(record):
    """Return each sensor's highest airtime in any 3,600 s window."""
    rows, worst_s = record.tables["datagrams"], np.zeros(len(record.sensor_districts))
    if len(rows):
        times_s = rows["time_s"] - rows["time_s"].min()
        positions = rows["sensor"] * (times_s.max() + 7200) + times_s  # No window spans two sensors.
        order = np.argsort(positions)
        positions, totals = positions[order], np.cumsum(rows["size_bytes"][order] + np.int64(HEADER_BYTES))
        before = np.concatenate([[0], totals])[np.searchsorted(positions, positions - 3600)]
        np.maximum.at(worst_s, rows["sensor"][order], (totals - before) / BYTES_PER_SECOND)
    return worst_s


def check_radio_budget(record):
    worst_s, violations = compute_worst_hours_s(record), []
    rows = record.tables["datagrams"]
    largest_bytes = np.zeros(len(worst_s), rows["size_bytes"].dtype)
    np.maximum.at(largest_bytes, rows["sensor"], rows["size_bytes"])
    for name, worker in record.list_events("sensors", "worker_started"):
        if (airtime_s := worst_s[worker["first"] : worker["stop"]].max()) > worker["budget_s"]:
            violations.append(f"a sensor of {name} used {airtime_s:.1f} s of {worker['budget_s']} in an hour")
        size_bytes = largest_bytes[worker["first"] : worker["stop"]].max()
        if size_bytes > worker["max_datagram_bytes"]:
            violations.append(f"a datagram of {name} has {size_bytes} bytes")
    return violations


def check_sensor_disk_faults(record):
    """A sensor whose disk lost a charge is silent for MIN_SILENCE_S. An intact disk is never suspected."""
    rows, violations = record.tables["datagrams"], []
    for name, events in record.events.items():
        copied_s, is_intact = -np.inf, True
        for event in events if name.startswith("sensors") else ():
            if event["kind"] == "worker_started":
                worker = event
            elif event["kind"] == "state_copied":
                copied_s = event["time_s"]
            elif event["kind"] in LEDGER_KINDS and is_intact:
                violations.append(f"a sensor of {name} logged {event['kind']} with an intact disk")
            elif event["kind"] == "fault":
                is_intact, fault_s = False, event["time_s"]
                own_rows = rows[(rows["sensor"] >= worker["first"]) & (rows["sensor"] < worker["stop"])]
                sensors, times_s = own_rows["sensor"], own_rows["time_s"]
                lost_since_s = copied_s if event["action"] == "restore_old_disk" else -np.inf
                charged = sensors[(lost_since_s < times_s) & (times_s < fault_s)]
                active = sensors[(fault_s < times_s) & (times_s < fault_s + MIN_SILENCE_S)]
                for sensor in np.intersect1d(charged, active):
                    violations.append(f"sensor {sensor} transmitted although its ledger had lost charges")
    return violations


def check_nonces_are_unique(record):
    rows = record.tables["nonces"]
    rows = rows[np.lexsort([rows[field] for field in ("sequence", "context", "gateway", "sensor")])]
    return [f"sensor {row['sensor']} repeated a nonce" for row in rows[1:][rows[1:] == rows[:-1]]]


def list_planned_waits_s(record):
    """Return the (start, end) of each round that waits for sleeping sensors, as docs/operations.md allows.

    They sleep by the previous plan: at most its longest sleep, or two periods while it invites every sensor.
    If a command ends such a round, the next one waits again.
    """
    waits_s, wait_s, is_idle = [], 0.0, False
    period_s, cohort_size, sensor_count = record.period_s, record.cohort_size, len(record.sensor_districts)
    for entry, state, time_s in zip(record.entries, record.states, record.list_commit_times_s(), strict=True):
        if entry.version is None:
            continue
        next_period_s = state.settings.get("round_period_s", record.period_s)
        is_faster = next_period_s < period_s or min(state.cohort_size, sensor_count) > cohort_size
        starts_schedule = is_idle or (entry.command is not None and entry.command.action == "retrain")
        wait_s *= entry.round is None
        if starts_schedule or (is_faster and cohort_size < sensor_count):
            wait_s = max(wait_s, delivery_checks.MAX_SLEEP_PERIODS * period_s)
        elif is_faster:
            wait_s = max(wait_s, MAX_INVITED_SLEEP_PERIODS * period_s)
        if wait_s:
            deadline_s = entry.version.deadline_s - estimate_clock_offset_s(entry, time_s)
            waits_s.append((time_s, min(deadline_s, time_s + wait_s + next_period_s)))
        period_s, cohort_size, is_idle = next_period_s, state.cohort_size, not entry.version.is_training
    return waits_s


def list_change_waits_s(record):
    """Return the (start, end) of each wait after a change in mid-schedule, as cohorts.md allows.

    Only a version that adopts another fleet or plan may start one. A command does not restart it.
    """
    waits_s, end_s, previous = [], -np.inf, record.states[0]
    for entry, state, time_s in zip(record.entries, record.states, record.list_commit_times_s(), strict=True):
        if entry.version is None:
            continue
        period_s, next_period_s = (
            item.settings.get("round_period_s", record.period_s) for item in (previous, state)
        )
        names = ("revoked", "labels", "sensor_districts", "cohort_size")
        is_changed = not all(np.array_equal(getattr(previous, name), getattr(state, name)) for name in names)
        if entry.round is not None or time_s >= end_s:
            may_wait = is_changed and previous.cohort_size < len(record.sensor_districts)
            end_s = time_s + may_wait * (delivery_checks.MAX_SLEEP_PERIODS * period_s + next_period_s)
        deadline_s = entry.version.deadline_s - estimate_clock_offset_s(entry, time_s)
        end_s = end_s if deadline_s > time_s + 2 * next_period_s else time_s
        waits_s.append((time_s, min(end_s, deadline_s)))
        previous = state
    return waits_s


def list_stalls(record):
    """Return (duration, start, node, last reason) of each time without a new version despite a quorum.

    A quorum is a cloud node with sessions to another one and to 60% of the gateways, while nothing is paused.
    The first round is left out, and so is the time before the first sensor transmits.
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
    for name in sorted(name for name in record.events if name.startswith("cloud")):
        start_s, previous = None, (-np.inf, 0)
        for _, sample in record.list_events(name, "connectivity"):
            time_s = sample["time_s"]
            commit_count = np.searchsorted(commit_times_s, time_s)
            state = record.states[np.searchsorted(entry_times_s, time_s) - 1]
            has_quorum = sample["clouds"] and 10 * sample["gateway_count"] >= 6 * len(state.gateways)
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


def check_no_node_crashed(record):
    return [
        f"{event['node']} exited with status {event['status']} at {event['time_s']:.1f}"
        for _, event in record.list_events("supervisor", "node_exited")
        if event["status"] not in EXPECTED_EXIT_STATUSES
    ]


CHECKS = {
    "P1": [
        check_final_logs_agree,
        check_versions_had_two_copies,
        command_checks.check_restore_followed_disk_loss,
    ],
    "P2": [
        check_seen_versions_are_in_log,
        check_versions_increase,
        delivery_checks.check_releases_are_committed,
    ],
    "P3": [
        vote_checks.check_counted_votes_were_sent,
        vote_checks.check_acknowledged_votes_have_outcomes,
        vote_checks.check_told_outcomes,
        vote_checks.check_outcomes_were_logged_first,
        vote_checks.check_acknowledged_votes_were_durable,
        vote_checks.check_timely_saved_votes_count,
        vote_checks.check_operator_vote_reads,
    ],
    "P4": [vote_checks.check_report_quorum, vote_checks.check_cohort_sizes],
    "P5": [vote_checks.check_attackers_are_a_minority, vote_checks.check_honest_gateways_pass_audits],
    "P6": [check_radio_budget, check_sensor_disk_faults],
    "P7": [check_progress, check_no_node_crashed],
    "P8": [command_checks.check_commands_commit_once, command_checks.check_commands_take_effect],
    "P9": [command_checks.check_downloads_are_intact, command_checks.check_damaged_rows_are_repaired],
    "P10": [
        delivery_checks.check_releases_follow_commands,
        delivery_checks.check_wakes_deliver_releases,
        delivery_checks.check_sensors_hold_last_release,
    ],
    "P11": [command_checks.check_reads_are_current],
    "field": [
        delivery_checks.check_labels_reach_sensors,
        delivery_checks.check_wakes_deliver_labels,
        delivery_checks.check_alarms_reach_cloud,
        delivery_checks.check_alarms_arrive_in_two_wakes,
    ],
    "nonces": [check_nonces_are_unique],
}


def sum_counter(record, field):
    """Return the total of a counter of the cloud nodes, which restarts at 0 with each process."""
    total, previous = 0, {}
    for name, sample in record.list_events("cloud", "connectivity"):
        total += max(0, sample[field] - previous.get(name, 0))
        previous[name] = sample[field]
    return total


def summarize_run(record):
    rounds, worst_s = [entry.round for entry in record.entries if entry.round], compute_worst_hours_s(record)
    budgets = defaultdict(float)
    for _, worker in record.list_events("sensors", "worker_started"):
        airtime_s = float(worst_s[worker["first"] : worker["stop"]].max())
        budgets[worker["budget_s"]] = max(budgets[worker["budget_s"]], airtime_s)
    faults = record.list_events("supervisor", "fault")
    late, lost = (
        np.unique(vote_checks.list_uncounted_keys(record, [outcome]))
        for outcome in (vote_checks.LATE, vote_checks.LOST)
    )
    return {
        "versions": max(record.get_version_entries()),
        "rounds": len(rounds),
        "delayed_rounds": sum(item.was_delayed for item in rounds),
        "last_trusted_accuracy": rounds[-1].diagnostics.trusted_accuracy if rounds else None,
        "votes_acknowledged": len(np.unique(vote_checks.get_row_keys(record.tables["acknowledgments"]))),
        "votes_counted": len(vote_checks.list_counted_keys(record)),
        "votes_distrusted": sum(item.diagnostics.distrusted_vote_count for item in rounds),
        "votes_late": len(late),
        "votes_lost": len(lost),
        "votes_late_and_lost": len(np.intersect1d(late, lost)),
        "outcomes_told": np.bincount(record.tables["outcomes"]["outcome"]).tolist(),
        "datagrams": len(record.tables["datagrams"]),
        "relayed_requests": sum_counter(record, "relayed_request_count"),
        "relay_fallbacks": sum_counter(record, "relay_fallback_count"),
        "peak_faults": Counter(event["label"] for _, event in record.list_events("", "peak_fault")),
        "commands": Counter(entry.command.action for entry in record.entries if entry.command),
        "command_timeouts": len(record.list_events("operator", "command_timed_out")),
        "commands_refused": len(record.list_events("operator", "command_refused")),
        "commands_abandoned": len(record.list_events("operator", "command_abandoned")),
        "entries_discarded": len(record.discarded_indexes),
        "reads": Counter(event["view"] for _, event in record.list_events("operator", "node_read")),
        "reads_failed": len(record.list_events("operator", "node_read_failed")),
        "releases": len(record.get_release_entries()),
        "answered_wakes": len(record.tables["contacts"]),
        "label_deliveries": len(record.list_events("sensors", "labels_received")),
        "alarms_acknowledged": len(record.list_events("sensors", "alarm_acknowledged")),
        "forgeries_refused": sum(
            event["counters"].get("rejected_certificate", 0)
            for _, event in record.list_events("sensors", "worker_finished")
        ),
        "failed_audits": sum(len(item.diagnostics.failed_audit_districts) for item in rounds),
        "max_attacker_share": max(vote_checks.list_attacker_shares(record).values(), default=0),
        "process_faults": Counter(
            f"{event['node'].partition('-')[0]} {event['action']}" for _, event in faults
        ),
        "silenced_sensors": {kind: len(record.list_events("sensors", kind)) for kind in LEDGER_KINDS},
        "exit_statuses": Counter(
            event["status"] for _, event in record.list_events("supervisor", "node_exited")
        ),
        "longest_stalls_with_quorum": list_stalls(record)[:3],
        "worst_hour_s_by_budget_s": budgets,
    }


def measure_accuracy(deployment, record):
    """Return the last release's balanced accuracy in percent, on the training fleet's test clips."""
    fleet = generate_training_fleet(deployment.seed, deployment.district_sizes, deployment.has_own_clips)
    entries, clips = record.get_release_entries(), fleet.test
    if not entries:
        raise SystemExit("the final log has no release")
    model = Model(deployment.enrollment.parameters.settings, entries[max(entries)].release.publication, 0)
    is_leak = predict_clips(model, clips.features)[1]
    return 50 * float(is_leak[clips.labels].mean() + 1 - is_leak[~clips.labels].mean())


def print_accuracy(arguments):
    deployment = load_deployment(arguments.deployment)
    print(f"{measure_accuracy(deployment, load_run_record(deployment, arguments.records)):.2f}")


def run_checks(arguments):
    record = load_run_record(load_deployment(arguments.deployment), arguments.records)
    print(json.dumps(summarize_run(record)))
    is_broken = False
    for promise, checks in CHECKS.items():
        for check in checks:
            violations = check(record)
            is_broken |= bool(violations)
            print(
                f"{promise:<9}{f'BROKEN ({len(violations)})' if violations else 'kept':<14}{check.__name__}"
            )
            for violation in violations[:MAX_PRINTED_VIOLATIONS]:
                print(f"{'':<12}{violation}")
    raise SystemExit(int(is_broken))
