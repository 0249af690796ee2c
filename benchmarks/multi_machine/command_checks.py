"""Checks of P8, P9 and P11: the operator's commands, reads and backups, and the nodes' damaged rows."""

import hashlib
from collections import defaultdict

import numpy as np

from benchmarks.multi_machine.log_model import LABEL_DAY_COUNT, NO_LABELS, has_closure_labels
from benchmarks.multi_machine.run_record import compute_specified_release_hash
from benchmarks.multi_machine.vote_checks import list_counted_sensors


def check_commands_commit_once(record):
    """An answered command is in the entry that each answer names, and an abandoned one in at most one."""
    indexes, expected, violations = defaultdict(list), defaultdict(set), []
    for index, entry in enumerate(record.entries):
        if entry.command is not None:
            indexes[entry.command.command_id].append(index)
    for _, event in record.list_events("operator", "command_answered"):
        expected[event["command_id"]].add(event["entry_index"])
    for _, event in record.list_events("operator", "command_abandoned"):
        expected[event["command_id"]].update(indexes[event["command_id"]][:1])
    for _, event in record.list_events("operator", "command_refused"):
        if not event.get("is_refusal_valid"):
            violations.append(f"the valid command {event['command_id']} was refused: {event['reason']}")
    for command_id in expected.keys() | indexes.keys():
        kept = [index for index in indexes[command_id] if index not in record.discarded_indexes]
        if len(kept) > 1 or not set(kept) <= expected[command_id] <= set(indexes[command_id]):
            violations.append(
                f"{command_id} is in entries {indexes[command_id]}, expected {sorted(expected[command_id])}"
            )
    return violations


def find_rollback_levels(record, index):
    """Return the levels that the rollback in entry `index` must publish, or None if it must be refused.

    Of a version that a restore has discarded, only an adopted release remains. Training continues from its
    voted levels, and from the other levels of version 0.
    """
    number, discarded = record.entries[index].command.arguments["version"], record.discarded_indexes
    earlier = record.entries[:index]
    if index > discarded.stop:
        earlier = earlier[: discarded.start] + earlier[discarded.stop :]
    for entry in earlier:
        if entry.version is not None and entry.version.number == number:
            return entry.version.publication.levels
    for release in (entry.release for entry in earlier if entry.release is not None):
        if release.number == number:
            levels = np.frombuffer(record.entries[0].version.publication.levels, np.uint8).copy()
            voted = record.voted_indexes
            levels[voted] = np.frombuffer(release.publication.levels, np.uint8)[voted]
            return levels.tobytes()
    return None


def check_commands_take_effect(record):
    """A change to the sensors takes effect with the next version, which may be the command's own."""
    violations = []
    for index, (previous, entry) in enumerate(zip(record.states, record.entries[1:], strict=False), 1):
        if entry.command is not None and entry.command.action == "rollback":
            number, levels = entry.command.arguments["version"], find_rollback_levels(record, index)
            if entry.version is None or entry.version.publication.levels != levels:
                violations.append(f"the rollback to version {number} published another mask")
        if entry.round is not None and previous.is_paused:
            violations.append(f"round {entry.version_number} was committed during a pause")
        if previous.revoked and np.isin(list_counted_sensors(entry), list(previous.revoked)).any():
            violations.append(f"round {entry.version_number} counts a revoked sensor")
    return violations


def check_restore_followed_disk_loss(record):
    """A restore discards entries only after every cloud node that had synced the last one lost its disk."""
    if not record.discarded_indexes:
        return []
    accepted = [
        (event["index"], name, event["time_s"])
        for name, event in record.list_events("cloud", "entry_accepted")
        if event["index"] in record.discarded_indexes and event["index"] in record.committed_records
    ]
    last_index, faults = max(accepted, default=[0])[0], record.list_events("supervisor", "fault")
    return [
        f"a restore discarded entry {index}, although {name} had it on an intact disk"
        for index, name, time_s in accepted
        if index == last_index
        and not any(
            fault["node"] == name and fault["action"].endswith("_disk") and fault["time_s"] > time_s
            for _, fault in faults
        )
    ]


def is_view_of_state(read, state):
    value = read["value"]
    return {
        "alarms": lambda: (
            not value["is_current"]
            or all(
                state.alarm_statuses.get(alarm_id, "open") == status for _, alarm_id, status in value["rows"]
            )
        ),
        "audit": lambda: value == state.command_id,
        "backup": lambda: value["version"] == state.version_number,
        "configuration": lambda: state.settings.items() <= value.items(),
        "credential": lambda: value == (read["subject"] in state.operators),
        "fleet": lambda: value == len(state.next_sensor_districts),
        "labels": lambda: (
            value[:LABEL_DAY_COUNT] == state.labels.get(read["subject"], NO_LABELS)
            and has_closure_labels(state, read["subject"], value[LABEL_DAY_COUNT:])
        ),
        "model": lambda: value["version"] == state.release_number >= state.rollback_number,
        "sensors": lambda: set(value) == state.next_revoked,
        "status": lambda: value == [state.version_number, state.release_number],
    }[read["view"]]()


def check_reads_are_current(record):
    """A read shows the state after some entry, no earlier than any command answered before it began."""
    answers = [event for _, event in record.list_events("operator", "command_answered")]
    times_s = [event["time_s"] for event in answers]
    min_indexes = np.maximum.accumulate([0, *(event["entry_index"] for event in answers)])
    states, violations = record.states, []
    for _, read in record.list_events("operator", "node_read"):
        min_index = min_indexes[np.searchsorted(times_s, read["start_s"])]
        is_old_backup = read["view"] == "backup" and max(map(int, read["value"]["records"])) < min_index
        if is_old_backup or not any(is_view_of_state(read, state) for state in states[min_index:]):
            violations.append(f"no state from entry {min_index} on gives the read {str(read)[:300]}")
    return violations


def compute_record_digest(data):
    return hashlib.sha256(data).hexdigest()[:12]


def check_downloads_are_intact(record):
    digests = {
        str(index): set(map(compute_record_digest, records))
        for index, records in record.committed_records.items()
    }
    hashes = {
        number: compute_specified_release_hash(entry.release).hex()
        for number, entry in record.get_release_entries().items()
    }
    violations = []
    for _, read in record.list_events("operator", "node_read"):
        value = read["value"]
        if read["view"] == "model" and value["hash"] != hashes.get(value["version"]):
            violations.append(f"{read['node']} served a release {value['version']} that the log lacks")
        for index, digest in value["records"].items() if read["view"] == "backup" else ():
            if digest not in digests.get(index, ()):
                violations.append(f"a backup from {read['node']} has a wrong entry {index}")
    return violations


def check_damaged_rows_are_repaired(record):
    return [
        f"{event['node']} ended with the damaged rows {event['rows']}"
        for _, event in record.list_events("supervisor", "disk_verified")
        if event["rows"]
    ]
