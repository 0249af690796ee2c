"""Checks a run against promises.md. It shares no logic with `maskvote verify`, only the file reader.

The reference is the log on the cloud nodes' disks at the end. Each check returns a list of violations.
"""

import hashlib
import json
from collections import Counter, defaultdict

import numpy as np

from benchmarks.multi_machine import (
    alarm_checks,
    command_checks,
    delivery_checks,
    progress_checks,
    radio_checks,
    report_checks,
    review_checks,
    vote_checks,
)
from benchmarks.multi_machine.deployment import generate_training_fleet, load_deployment
from benchmarks.multi_machine.run_record import (
    LEDGER_KINDS,
    compute_specified_hash,
    load_run_record,
)
from maskvote.model.model_file import Model, predict_clips

MAX_PRINTED_VIOLATIONS = 8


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


def check_nonces_are_unique(record):
    rows = record.tables["nonces"]
    rows = rows[np.lexsort([rows[field] for field in ("sequence", "context", "gateway", "sensor")])]
    return [f"sensor {row['sensor']} repeated a nonce" for row in rows[1:][rows[1:] == rows[:-1]]]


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
        review_checks.check_teachers_are_committed,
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
    "P5": [
        vote_checks.check_attackers_are_a_minority,
        vote_checks.check_honest_gateways_pass_audits,
        review_checks.check_votes_use_round_teachers,
    ],
    "P6": [radio_checks.check_radio_budget, radio_checks.check_sensor_disk_faults],
    "P7": [progress_checks.check_progress, progress_checks.check_no_node_crashed],
    "P8": [
        command_checks.check_commands_commit_once,
        command_checks.check_commands_take_effect,
        delivery_checks.check_gateways_hold_rosters,
    ],
    "P9": [command_checks.check_downloads_are_intact, command_checks.check_damaged_rows_are_repaired],
    "P10": [
        delivery_checks.check_releases_follow_commands,
        delivery_checks.check_stages_follow_verdicts,
        delivery_checks.check_wakes_deliver_releases,
        delivery_checks.check_broadcasts_deliver_releases,
        delivery_checks.check_sensors_hold_last_release,
    ],
    "P11": [command_checks.check_reads_are_current],
    "P12": [
        alarm_checks.check_alarms_reach_cloud,
        alarm_checks.check_alarms_arrive_in_two_wakes,
        alarm_checks.check_deferrals_end,
        report_checks.check_leaks_are_listed,
        report_checks.check_lone_nodes_answer_alarm_reads,
    ],
    "P13": [radio_checks.check_duty_cycles],
    "labels": [
        delivery_checks.check_labels_reach_sensors,
        delivery_checks.check_wakes_deliver_labels,
        delivery_checks.check_closure_labels_reach_sensors,
    ],
    "reports": [
        report_checks.check_batches_survive_restarts,
        report_checks.check_saved_batches_were_in_cloud,
        report_checks.check_cloud_has_acknowledged_batches,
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
    rounds, worst_s = (
        [entry.round for entry in record.entries if entry.round],
        radio_checks.compute_worst_hours_s(record),
    )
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
        "review_rounds": sum(item.teacher_number is not None for item in rounds),
        "teachers_accepted": len(record.tables["teachers"]),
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
        "entries_discarded": len(record.committed_records.keys() & record.discarded_indexes),
        "releases_discarded": sum(
            record.entries[index].release is not None for index in record.discarded_indexes
        ),
        "reads": Counter(event["view"] for _, event in record.list_events("operator", "node_read")),
        "reads_failed": len(record.list_events("operator", "node_read_failed")),
        "releases": len(record.get_release_entries()),
        "stage_verdicts": Counter(
            entry.stage_verdict.decision or "command" for entry in record.entries if entry.stage_verdict
        ),
        "releases_accepted": len(record.tables["releases"]),
        "releases_from_broadcasts": len(record.list_events("sensors", "broadcast_received")),
        "max_duty_cycle": max(radio_checks.measure_duty_cycles(record).values(), default=None),
        "reports_acknowledged": len(record.list_events("sensors", "report_acknowledged")),
        "due_leak_listings": len(report_checks.list_due_leaks(record)),
        "deferral_samples": len(record.list_events("cloud", "alarms_deferred")),
        "closures": Counter(record.states[-1].closure_outcomes.values()),
        "node_starts": len(record.list_events("", "process_started")),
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
        "longest_stalls_with_quorum": progress_checks.list_stalls(record)[:3],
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


def print_results(checks_by_promise, record):
    """Return the exit status: 1 if a check found a violation."""
    is_broken = False
    for promise, checks in checks_by_promise.items():
        for check in checks:
            violations = check(record)
            is_broken |= bool(violations)
            print(
                f"{promise:<9}{f'BROKEN ({len(violations)})' if violations else 'kept':<14}{check.__name__}"
            )
            for violation in violations[:MAX_PRINTED_VIOLATIONS]:
                print(f"{'':<12}{violation}")
    return int(is_broken)


def run_checks(arguments):
    record = load_run_record(load_deployment(arguments.deployment), arguments.records)
    print(json.dumps(summarize_run(record)))
    raise SystemExit(print_results(CHECKS, record))
