"""The independent checker accepts a correct record, and each of its checks catches a planted violation."""

import random
from contextlib import closing
from functools import partial
from itertools import count, islice
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.multi_machine import checks, progress_checks, vote_checks
from benchmarks.multi_machine.__main__ import create_parser
from benchmarks.multi_machine.command_checks import compute_record_digest
from benchmarks.multi_machine.disk_damage import find_damaged_rows, flip_stored_bit
from benchmarks.multi_machine.latency import NO_FAULT_LABEL, measure_latencies
from benchmarks.multi_machine.log_model import DAY_S, FIRST_LABEL_DAY, NO_LABELS
from benchmarks.multi_machine.run_record import (
    RunRecord,
    compute_specified_hash,
    compute_specified_release_hash,
    decode_entries,
    find_discarded_indexes,
)
from maskvote.model.mask import Publication, compute_mask_hash
from maskvote.protocol.entries import CommandRecord, EntryRecord, RoundRecord, encode_record
from maskvote.protocol.releases import Release, compute_release_hash
from maskvote.protocol.review_messages import Teacher
from maskvote.protocol.versions import Version, compute_version_hash
from maskvote.protocol.votes import Outcome, UncountedVote, VoteStatus
from maskvote.runtime.store import SqliteStore
from maskvote.simulation.history.records import SENSOR_ROW_TYPES

ALL_CHECKS = [check for group in checks.CHECKS.values() for check in group]
VERSIONS = [
    Version(number, 0, 10 * number + 10, Publication(bytes([number] * 8), number, 0.5), True)
    for number in range(3)
]
RELEASE = Release(2, VERSIONS[2].publication)
RELEASE_HASH = compute_release_hash(RELEASE)
DIAGNOSTICS = SimpleNamespace(failed_audit_districts=[])
LABEL_IMPORT = {
    "action": "import_labels",
    "sensors": ["sensor-0"],
    "ranges": {
        "starts_s": [FIRST_LABEL_DAY * DAY_S],
        "ends_s": [(FIRST_LABEL_DAY + 1) * DAY_S],
        "values": [2],
    },
}
LABELS = "2" + NO_LABELS[1:]
BACKUP_RECORDS = {str(index): compute_record_digest(b"entry") for index in range(4)}
create_entry = partial(EntryRecord, format=2)


def create_event(kind, time_s, **fields):
    return {"kind": kind, "time_s": time_s, **fields}


def create_held_event(number, time_s):
    version_hash = compute_version_hash(VERSIONS[number]).hex()
    return create_event("version_held", time_s, version_number=number, version_hash=version_hash)


def create_collection_start(round_number, time_s, attempt=0):
    return create_event("collection_started", time_s, round_number=round_number, attempt=attempt)


def create_read(view, value, subject=None):
    return create_event("node_read", 14, view=view, value=value, subject=subject, start_s=13, node="cloud-2")


def create_record():
    """Five districts of one sensor. Sensor 4 is late in round 1, and every other vote is counted.

    Sensor 0 gets labels and raises an alarm, and version 2 is released.
    """
    entries = [
        create_entry(0, 0, VERSIONS[0]),
        create_entry(
            10,
            1,
            VERSIONS[1],
            RoundRecord(0, False, b"\x0f", None, {i: i for i in range(4)}, DIAGNOSTICS, invited_count=5),
        ),
        create_entry(11, 1, uncounted=(UncountedVote(1, 4, Outcome.LATE),)),
        create_entry(12, 1, command=CommandRecord("command-1", "admin", "import_labels", {})),
        create_entry(
            20,
            2,
            VERSIONS[2],
            RoundRecord(0, False, b"\x1f", None, {i: i for i in range(5)}, DIAGNOSTICS, invited_count=5),
            release=RELEASE,
        ),
    ]
    votes = [(sensor, number) for number in (1, 2) for sensor in range(5)]
    prefixes = [int.from_bytes(compute_version_hash(version)[:8], "little") for version in VERSIONS]
    rows = {
        "datagrams": [
            *((sensor, 3601.0 * number, 1000, sensor) for sensor, number in votes),
            (4, 0.5, 10, 4),
        ],
        "versions": [(sensor, number, prefixes[number]) for sensor, number in votes],
        "releases": [(sensor, 2, int.from_bytes(RELEASE_HASH[:8], "little")) for sensor in range(5)],
        "contacts": [(0, 25.0, 0), (0, 60.0, 2)],
        "sent": [(*vote, 7) for vote in votes],
        "acknowledgments": [(*vote, 7, VoteStatus.SAVED) for vote in votes],
        "outcomes": [(*vote, Outcome.LATE if vote == (4, 1) else Outcome.COUNTED) for vote in votes],
        "nonces": [(sensor, sensor, 1, number) for sensor, number in votes],
    }
    accepted = [create_event("entry_accepted", entries[i].time_s, index=i, hash="ab") for i in (1, 2, 4)]
    events = {
        "cloud-0": [*accepted, *(create_collection_start(number, 10 * number) for number in (1, 2))],
        "cloud-1": list(accepted),
        "cloud-2": [
            create_event("alarms_logged", 30, rows=[[0, 1]]),
            create_event("alarms_stored", 99, rows=[[0, 1, 1]]),
        ],
        "operator": [
            create_event("command_sent", 11, command_id="command-1", command=LABEL_IMPORT),
            create_read("audit", None) | {"start_s": 11.5},
            create_event("command_answered", 12, command_id="command-1", entry_index=3),
            create_read("audit", "command-1"),
            create_read("backup", {"version": 1, "records": BACKUP_RECORDS}),
            create_read("credential", False, "viewer"),
            create_read("labels", LABELS, 0),
            create_read("model", {"version": 2, "hash": RELEASE_HASH.hex()}),
            create_read("sensors", []),
            create_read("status", [1, 0]),
        ],
        "sensors-0": [
            create_event("worker_started", 0, first=0, stop=5, budget_s=0.5, max_datagram_bytes=1000),
            create_event("labels_received", 15, sensor_index=0, cursor=3, labels=LABELS),
            create_event("alarm_changed", 25, sensor_index=0, sequence=1, state=1),
            create_event("alarm_acknowledged", 35, sensor_index=0, sequence=1, state=1),
            create_event(
                "rollout_finished",
                99,
                first=0,
                max_sleep_s=480,
                releases=[2],
                labels=[LABELS],
                closure_labels=["000"],
            ),
        ],
        "supervisor": [],
    }
    for gateway in range(5):
        events[f"gateway-{gateway}"] = [create_held_event(number, 10 * number + 0.5) for number in range(3)]
        events[f"gateway-{gateway}"] += [
            create_event("report_requested", 10 * number, round_number=number)
            for number in ((1, 2) if gateway < 4 else (2,))
        ]
    events["gateway-0"].append(create_event("release_held", 21, release_number=2))
    return RunRecord(
        10.0,
        np.arange(5),
        np.array([(index, (index + 1) % 5) for index in range(5)]),
        5,
        {f"cloud-{index}": [b"entry"] * 5 for index in range(3)},
        entries,
        events,
        {name: np.array(rows.get(name, []), row_type) for name, row_type in SENSOR_ROW_TYPES.items()},
        np.array([10.0 * number - 5 for _, number in votes]),
        np.array([10.0 * number + 5 for _, number in votes]),
        5,
        {index: {b"entry"} for index in range(5)},
    )


def set_cell(table, field, index, value):
    return lambda record: record.tables[table][field].__setitem__(index, value)


def set_entry(index, **fields):
    return lambda record: record.entries.__setitem__(index, replace(record.entries[index], **fields))


def set_round(index, **fields):
    return lambda record: set_entry(index, round=replace(record.entries[index].round, **fields))(record)


def set_command(action, **arguments):
    def mutate(record):
        set_entry(3, command=CommandRecord("command-1", "admin", action, arguments))(record)
        set_event("command_sent", command={"action": action, **arguments})(record)

    return mutate


def set_event(kind, **fields):
    return lambda record: record.list_events("", kind)[0][1].update(fields)


def combine_mutations(*mutations):
    return lambda record: [mutate(record) for mutate in mutations]


def add_read(*arguments):
    return add_events("operator", create_read(*arguments))


def append_restore(record):
    """Restore a backup of entry 3, which discards round 2."""
    command = CommandRecord("restore-1", "admin", "recovery", {"restored_version": 1})
    record.entries.append(create_entry(30, 5, replace(VERSIONS[1], number=5), command=command))
    record.events["operator"].append(
        create_event("command_answered", 30, command_id="restore-1", entry_index=5)
    )
    record.discarded_indexes = range(4, 5)


def append_rollback(release):
    command = CommandRecord("command-2", "admin", "rollback", {"version": 2})
    entry = create_entry(30, 3, replace(VERSIONS[2], number=3), command=command, release=release)
    return lambda record: record.entries.append(entry)


def add_events(name, *events):
    return lambda record: record.events[name].extend(events)


def revoke_counted_sensor(record):
    record.entries.insert(0, create_entry(0, 0, command=CommandRecord("", "", "revoke_sensors", {})))
    record.entries[0].command.arguments["sensors"] = ["sensor-2"]


def restore_sensor_disks(copied_s):
    """Each sensor has a datagram at 3,601 s, and one at 7,202 s."""
    fault = create_event("fault", 5000, action="restore_old_disk")
    return add_events("sensors-0", create_event("state_copied", copied_s), fault)


def drop_vote_saved_after_deadline(record):
    """Sensor 0's vote is saved at 25 s, after round 2's deadline, and the round ends at 30 s without it."""
    set_round(4, counted=b"\x1e")(record)
    record.acknowledgment_times_s[5] = 25
    record.list_events("cloud", "collection_started")[1][1].update(time_s=30)


def resume_after_deadline(record):
    set_command("resume")(record)
    for name in ("cloud-0", "cloud-1"):
        record.events[name].append(create_event("entry_accepted", 29, index=3, hash="ab"))


def delay_round(record):
    set_round(4, attempt=1)(record)
    delay = create_event("round_delayed", 21, round_number=2, attempt=1, deadline_s=30)
    record.events["cloud-0"] += [create_collection_start(2, 20), delay, create_collection_start(2, 30, 1)]


def commit_restore(record):
    append_restore(record)
    for name in ("cloud-0", "cloud-1"):
        record.events[name].append(create_event("entry_accepted", 30, index=5, hash="ab"))


def add_rows(table, *rows):
    def mutate(record):
        record.tables[table] = np.append(record.tables[table], np.array(list(rows), SENSOR_ROW_TYPES[table]))

    return mutate


def acknowledge_vote_in_open_round(record):
    add_rows("acknowledgments", (0, 3, 7, VoteStatus.SAVED))(record)
    record.acknowledgment_times_s = np.append(record.acknowledgment_times_s, 25)


def create_label_delivery(time_s, cursor):
    return create_event("labels_received", time_s, sensor_index=0, cursor=cursor, labels=LABELS)


def assign_district(index, primary, standby):
    district = {"name": f"district-{index}", "primary": primary, "standby": standby}
    return set_command("assign_district", district=district)


START_LYING = add_events("gateway-0", create_event("lying_started", 0))
ADD_LATE_WAKES = add_rows("contacts", (0, 200, 2), (0, 210, 2), (0, 400, 2))
STALL_EVENTS = [
    create_event("connectivity", time_s, clouds=[1], gateways=[0, 1, 2], phase="collect", wait_reason=None)
    for time_s in range(21, 70)
]
MUTATIONS = [
    ("check_final_logs_agree", lambda record: record.final_logs["cloud-2"].pop()),
    ("check_versions_had_two_copies", lambda record: record.events["cloud-1"].pop()),
    ("check_seen_versions_are_in_log", lambda record: record.entries.pop()),
    ("check_seen_versions_are_in_log", set_cell("versions", "hash_prefix", 0, 1)),
    (
        "check_seen_versions_are_in_log",
        add_events("operator", create_event("rounds_read", 30, rows=[{"version": 1, "mask_sha256": "0"}])),
    ),
    (
        "check_versions_increase",
        add_events("gateway-1", create_event("process_started", 30), create_held_event(1, 31)),
    ),
    ("check_versions_increase", set_cell("versions", "version", 5, 1)),
    ("check_counted_votes_were_sent", set_cell("sent", "round", 0, 3)),
    ("check_acknowledged_votes_have_outcomes", set_entry(2, uncounted=())),
    ("check_acknowledged_votes_have_outcomes", set_round(1, counted=b"\x1f")),
    ("check_told_outcomes", set_cell("outcomes", "outcome", 4, Outcome.COUNTED)),
    ("check_told_outcomes", set_cell("outcomes", "outcome", 0, Outcome.LOST)),
    ("check_outcomes_were_logged_first", lambda record: record.outcome_times_s.__setitem__(4, 10.5)),
    ("check_outcomes_were_logged_first", set_cell("outcomes", "outcome", 4, Outcome.LOST)),
    ("check_radio_budget", set_cell("datagrams", "size_bytes", 0, 1001)),
    ("check_acknowledged_votes_were_durable", set_entry(2, uncounted=(UncountedVote(1, 4, Outcome.LOST),))),
    ("check_timely_saved_votes_count", set_round(4, counted=b"\x1e")),
    (
        "check_operator_vote_reads",
        add_events(
            "operator", create_event("votes_read", 30, sensor=4, rows=[{"round": 1, "outcome": "counted"}])
        ),
    ),
    ("check_report_quorum", set_round(1, reporters={0: 1, 1: 1, 2: 3, 3: 3})),
    ("check_report_quorum", set_round(1, invited_count=13)),
    ("check_report_quorum", set_round(1, counted=b"\x03")),
    ("check_radio_budget", set_cell("datagrams", "time_s", 5, 7200.0)),
    ("check_sensor_disk_faults", add_events("sensors-0", create_event("ledger_outdated", 5000))),
    ("check_sensor_disk_faults", add_events("sensors-0", create_event("fault", 5000, action="wipe_disk"))),
    ("check_sensor_disk_faults", restore_sensor_disks(copied_s=3000)),
    ("check_nonces_are_unique", set_cell("nonces", "sequence", 5, 1)),
    ("check_commands_commit_once", set_entry(2, command=CommandRecord("command-1", "admin", "resume", {}))),
    ("check_commands_commit_once", set_entry(3, command=None)),
    ("check_commands_take_effect", set_command("pause")),
    ("check_commands_take_effect", set_command("rollback", version=0)),
    ("check_commands_take_effect", revoke_counted_sensor),
    ("check_final_logs_agree", lambda record: record.committed_records[2].add(b"fork")),
    ("check_final_logs_agree", lambda record: record.committed_records.update({5: {b"lost"}})),
    ("check_final_logs_agree", set_entry(4, version=VERSIONS[1])),
    ("check_restore_followed_disk_loss", append_restore),
    ("check_releases_are_committed", set_cell("releases", "hash_prefix", 0, 1)),
    ("check_releases_are_committed", set_cell("releases", "sensor", 1, 0)),
    ("check_report_quorum", set_command("revoke_gateways", gateways=[4])),
    ("check_cohort_sizes", set_round(1, invited_count=2)),
    ("check_cohort_sizes", set_round(1, invited_count=13)),
    ("check_attackers_are_a_minority", set_event("worker_started", attackers=[0, 1, 2])),
    (
        "check_honest_gateways_pass_audits",
        set_round(1, diagnostics=SimpleNamespace(failed_audit_districts=[0])),
    ),
    ("check_commands_commit_once", set_entry(2, command=CommandRecord("refused-1", "admin", "resume", {}))),
    (
        "check_commands_commit_once",
        add_events("operator", create_event("command_answered", 30, command_id="command-1", entry_index=2)),
    ),
    (
        "check_commands_commit_once",
        add_events("operator", create_event("command_refused", 30, command_id="", reason="")),
    ),
    ("check_downloads_are_intact", add_read("model", {"version": 2, "hash": "00"})),
    (
        "check_downloads_are_intact",
        add_read("backup", {"version": 1, "records": BACKUP_RECORDS | {"1": "00"}}),
    ),
    (
        "check_damaged_rows_are_repaired",
        add_events(
            "supervisor", create_event("disk_verified", 99, node="cloud-0", rows=[["log_entries", 1]])
        ),
    ),
    ("check_releases_follow_commands", set_command("configure", requires_approval=True)),
    ("check_releases_follow_commands", set_entry(2, release=RELEASE)),
    ("check_releases_follow_commands", append_rollback(None)),
    ("check_releases_follow_commands", append_rollback(Release(3, VERSIONS[1].publication))),
    ("check_wakes_deliver_releases", set_cell("contacts", "version", 1, 0)),
    ("check_sensors_hold_last_release", set_event("rollout_finished", releases=[2, 0])),
    ("check_sensors_hold_last_release", set_event("rollout_finished", max_sleep_s=490)),
    ("check_reads_are_current", add_read("audit", None)),
    ("check_reads_are_current", add_read("backup", {"version": 1, "records": {"1": BACKUP_RECORDS["1"]}})),
    ("check_reads_are_current", add_read("credential", True, "viewer")),
    ("check_reads_are_current", add_read("labels", NO_LABELS, 0)),
    ("check_reads_are_current", add_read("model", {"version": 1, "hash": ""})),
    ("check_reads_are_current", add_read("status", [0, 0])),
    ("check_reads_are_current", set_command("enroll_operator", name="viewer")),
    ("check_reads_are_current", set_command("revoke_sensors", sensors=["sensor-1"])),
    (
        "check_reads_are_current",
        combine_mutations(
            set_command("configure", cohort_size=4), add_read("configuration", {"cohort_size": 5})
        ),
    ),
    ("check_labels_reach_sensors", set_event("labels_received", labels=LABELS[::-1])),
    ("check_labels_reach_sensors", set_event("rollout_finished", labels=[NO_LABELS])),
    (
        "check_labels_reach_sensors",
        add_events("sensors-0", create_event("labels_received", 25, sensor_index=0, cursor=3, labels=LABELS)),
    ),
    ("check_alarms_reach_cloud", set_event("alarms_stored", rows=[[0, 1, 1], [0, 1, 1]])),
    ("check_alarms_reach_cloud", set_event("alarm_acknowledged", sequence=2)),
    (
        "check_alarms_reach_cloud",
        add_events("sensors-0", create_event("alarm_changed", 45, sensor_index=0, sequence=2, state=0)),
    ),
    (
        "check_timely_saved_votes_count",
        combine_mutations(drop_vote_saved_after_deadline, resume_after_deadline),
    ),
    ("check_timely_saved_votes_count", combine_mutations(drop_vote_saved_after_deadline, delay_round)),
    ("check_acknowledged_votes_have_outcomes", acknowledge_vote_in_open_round),
    (
        "check_acknowledged_votes_have_outcomes",
        combine_mutations(commit_restore, set_round(4, counted=b"\x1e")),
    ),
    ("check_report_quorum", set_round(1, counted=b"\x03", spare_reporters=(4,))),
    ("check_wakes_deliver_releases", combine_mutations(START_LYING, add_rows("contacts", (0, 132, 0)))),
    (
        "check_sensors_hold_last_release",
        combine_mutations(START_LYING, set_event("rollout_finished", releases=[0])),
    ),
    (
        "check_labels_reach_sensors",
        combine_mutations(START_LYING, set_event("rollout_finished", labels=[NO_LABELS])),
    ),
    (
        "check_labels_reach_sensors",
        combine_mutations(commit_restore, add_events("sensors-0", create_label_delivery(35, 3))),
    ),
    (
        "check_wakes_deliver_labels",
        combine_mutations(ADD_LATE_WAKES, set_event("labels_received", time_s=200.5)),
    ),
    (
        "check_alarms_reach_cloud",
        combine_mutations(commit_restore, set_event("alarm_acknowledged", sequence=2, time_s=31)),
    ),
    (
        "check_alarms_arrive_in_two_wakes",
        combine_mutations(ADD_LATE_WAKES, set_event("alarms_logged", time_s=400)),
    ),
    (
        "check_alarms_arrive_in_two_wakes",
        combine_mutations(ADD_LATE_WAKES, commit_restore, set_event("alarms_logged", time_s=26)),
    ),
    ("check_report_quorum", set_round(1, counted=b"\x03", empty_reporters={4: 4})),
    ("check_report_quorum", set_round(4, counted=b"\x03", empty_reporters={2: 4})),
    ("check_report_quorum", lambda record: record.events.update({"gateway-0": [], "gateway-1": []})),
    ("check_report_quorum", assign_district(0, 2, 3)),
    (
        "check_labels_reach_sensors",
        set_event("labels_received", labels=NO_LABELS),
    ),
    (
        "check_labels_reach_sensors",
        add_events("sensors-0", create_label_delivery(25, 2) | {"labels": NO_LABELS}),
    ),
    ("check_timely_saved_votes_count", set_round(4, counted=b"\x1e", attempt=1)),
    (
        "check_report_quorum",
        combine_mutations(
            set_command("revoke_gateways", gateways=[4]), lambda record: record.events["gateway-4"].clear()
        ),
    ),
    (
        "check_progress",
        combine_mutations(
            add_events("cloud-0", *STALL_EVENTS),
            lambda record: record.tables.update(datagrams=record.tables["datagrams"][:0]),
        ),
    ),
    ("check_progress", add_events("cloud-0", *STALL_EVENTS)),
    (
        "check_no_node_crashed",
        add_events("supervisor", create_event("node_exited", 5, node="cloud-0", status=1)),
    ),
]


def list_failed_checks(record):
    return [check.__name__ for check in ALL_CHECKS if check(record)]


def test_correct_record_passes():
    assert list_failed_checks(create_record()) == []


@pytest.mark.parametrize(("check_name", "mutate"), MUTATIONS)
def test_planted_violation_is_caught(check_name, mutate):
    record = create_record()
    mutate(record)
    assert check_name in list_failed_checks(record)


def test_saved_vote_may_be_lost_only_with_both_disks():
    record = create_record()
    set_entry(2, uncounted=(UncountedVote(1, 4, Outcome.LOST),))(record)
    set_cell("outcomes", "outcome", 4, Outcome.LOST)(record)
    record.events["supervisor"].append(create_event("fault", 8, node="gateway-4", action="wipe_disk"))
    assert list_failed_checks(record) == ["check_acknowledged_votes_were_durable"]
    record.events["supervisor"].append(create_event("fault", 8, node="gateway-0", action="wipe_disk"))
    assert list_failed_checks(record) == []


def test_sensor_may_transmit_after_a_restore_that_lost_no_charge():
    record = create_record()
    restore_sensor_disks(copied_s=4000)(record)
    assert list_failed_checks(record) == []


def test_restore_may_discard_entries_whose_copies_are_lost():
    record = create_record()
    append_restore(record)
    for name in ("cloud-0", "cloud-1"):
        record.events["supervisor"].append(create_event("fault", 25, node=name, action="wipe_disk"))
    assert list_failed_checks(record) == []


@pytest.mark.parametrize("time_s", [25, 35])
@pytest.mark.parametrize("outcome", [Outcome.LOST, Outcome.UNKNOWN])
def test_vote_that_a_discarded_round_counted_may_only_become_unknown(time_s, outcome):
    record = create_record()
    commit_restore(record)
    record.tables["outcomes"]["outcome"][-1], record.outcome_times_s[-1] = outcome, time_s
    assert bool(vote_checks.check_told_outcomes(record)) == (time_s < 30 or outcome is Outcome.LOST)
    assert not vote_checks.check_acknowledged_votes_have_outcomes(record)
    set_entry(4 if time_s < 30 else 5, uncounted=(UncountedVote(2, 4, Outcome.LOST),))(record)
    assert vote_checks.check_acknowledged_votes_have_outcomes(record)


def test_vote_saved_after_the_deadline_of_the_committed_attempt_may_be_late():
    record = create_record()
    drop_vote_saved_after_deadline(record)
    assert not vote_checks.check_timely_saved_votes_count(record)


def test_labels_may_be_delivered_again_to_replace_discarded_ones():
    record = create_record()
    commit_restore(record)
    record.events["sensors-0"] += [create_label_delivery(25, 4), create_label_delivery(35, 3)]
    assert "check_labels_reach_sensors" not in list_failed_checks(record)


@pytest.mark.parametrize(("node", "repeat_count"), [("gateway-1", 1), ("gateway-1", 2), ("gateway-2", 1)])
def test_replaced_gateway_excuses_one_repeated_delivery_to_its_sensors(node, repeat_count):
    record = create_record()
    record.events["supervisor"].append(create_event("fault", 20, node=node, action="replace_key"))
    record.events["sensors-0"] += [create_label_delivery(25, 3)] * repeat_count
    assert bool(list_failed_checks(record)) == ((node, repeat_count) != ("gateway-1", 1))


@pytest.mark.parametrize("retained_count", [1, 3])
def test_counted_vote_may_be_unknown_once_its_round_is_compacted(retained_count):
    record = create_record()
    record.events["cloud-2"].append(create_event("process_started", 0, retained_entry_count=retained_count))
    set_cell("outcomes", "outcome", 0, Outcome.UNKNOWN)(record)
    assert bool(list_failed_checks(record)) == (retained_count == 3)


def append_command_version(record, action, is_training=True, clock_offset_s=0, time_s=21, **arguments):
    """The command publishes a version at `time_s`, whose deadline is far beyond any documented wait."""
    index, number = len(record.entries), record.entries[-1].version_number + 1
    version = replace(VERSIONS[2], number=number, deadline_s=9000 + clock_offset_s, is_training=is_training)
    command = CommandRecord(f"command-{index}", "admin", action, arguments)
    record.entries.append(create_entry(time_s + clock_offset_s, number, version, command=command))
    for name in ("cloud-0", "cloud-1"):
        record.events[name].append(create_event("entry_accepted", time_s, index=index, hash="ab"))


@pytest.mark.parametrize(
    ("commands", "cohort_size", "expected_wait_s"),
    [
        ([("retrain", {})], 5, 490),
        ([("retrain", {"clock_offset_s": -13 * 3600})], 5, 490),
        ([("retrain", {}), ("rollback", {})], 5, 490),
        ([("retrain", {}), ("rollback", {"time_s": 300})], 5, 769),
        ([("restore", {})], 5, 0),
        ([("rollback", {"is_training": False}), ("restore", {})], 5, 490),
        ([("configure", {"round_period_s": 20})], 4, 0),
        ([("rollback", {})], 4, 0),
        ([("revoke_sensors", {"sensors": ["sensor-1"]})], 5, 0),
        ([("revoke_sensors", {"sensors": ["sensor-1"]})], 4, 490),
        ([("revoke_sensors", {"sensors": ["sensor-1"]}), ("rollback", {})], 4, 490),
        ([("configure", {"round_period_s": 5})], 4, 485),
        ([("configure", {"cohort_size": 5})], 4, 490),
        ([("configure", {"round_period_s": 5})], 5, 25),
        ([("configure", {"cohort_size": 9})], 5, 0),
        ([("retrain", {}), ("configure", {"round_period_s": 20})], 5, 500),
    ],
)
@pytest.mark.parametrize("is_too_long", [False, True])
def test_round_may_wait_only_as_documented(commands, cohort_size, expected_wait_s, is_too_long):
    record = create_record()
    record.cohort_size = cohort_size
    for action, arguments in commands:
        append_command_version(record, action, **arguments)
    stall_s = expected_wait_s + progress_checks.MAX_STALL_PERIODS * 10 + 4 * is_too_long
    record.events["cloud-0"] += [STALL_EVENTS[0] | {"time_s": time_s} for time_s in range(21, 21 + stall_s)]
    assert bool(progress_checks.check_progress(record)) == is_too_long


@pytest.mark.parametrize("action", ["rollback", "configure"])
@pytest.mark.parametrize("teacher_index", [1, 5])
def test_rollback_may_wait_for_sleeping_sensors_only_if_it_restarts_the_review(action, teacher_index):
    """The command is entry 5."""
    record = create_record()
    record.cohort_size = 4
    append_command_version(record, action)
    set_entry(teacher_index, teacher=Teacher(1, VERSIONS[1].publication))(record)
    record.events["cloud-0"] += STALL_EVENTS
    assert bool(progress_checks.check_progress(record)) != ((action, teacher_index) == ("rollback", 5))


@pytest.mark.parametrize(("round_count", "step", "is_stall"), [(49, 1, False), (51, 1, True), (49, 2, True)])
def test_rollback_may_wait_if_it_adds_rounds_within_a_longest_sleep_of_the_end(round_count, step, is_stall):
    """The schedule is at step 2, and the longest sleep is 48 periods."""
    record = create_record()
    record.round_count = round_count
    append_command_version(record, "rollback")
    set_entry(5, version=replace(record.entries[5].version, publication=VERSIONS[step].publication))(record)
    record.events["cloud-0"] += STALL_EVENTS
    assert bool(progress_checks.check_progress(record)) == is_stall


@pytest.mark.parametrize(
    ("round_count", "configured_count", "is_stall"), [(1000, 49, False), (49, 1000, True)]
)
def test_end_of_the_schedule_follows_the_configured_round_count(round_count, configured_count, is_stall):
    """The round after `configure` commits at once, and the rollback then adds one round."""
    record = create_record()
    record.round_count = round_count
    set_command("configure", rounds=configured_count)(record)
    append_command_version(record, "rollback")
    set_entry(5, version=replace(record.entries[5].version, publication=VERSIONS[1].publication))(record)
    record.events["cloud-0"] += STALL_EVENTS
    assert any(start_s == 21 for start_s, _ in progress_checks.list_planned_waits_s(record)) != is_stall


@pytest.mark.parametrize(("revoked_counts", "is_stall"), [([5], True), ([10], False), ([5, 5], False)])
def test_only_changes_to_enough_sensors_may_start_a_wait(revoked_counts, is_stall):
    record, sensors = create_record(), count()
    record.sensor_districts = np.arange(1000) % 5
    for revoked_count in revoked_counts:
        names = [f"sensor-{sensor}" for sensor in islice(sensors, revoked_count)]
        append_command_version(record, "revoke_sensors", sensors=names)
    record.events["cloud-0"] += STALL_EVENTS
    assert bool(progress_checks.check_progress(record)) == is_stall


@pytest.mark.parametrize(
    ("status", "faults", "is_valid"),
    [
        (0, [], False),
        (4, [], False),
        (4, [(40, "cloud-0", "damage_disk")], True),
        (4, [(40, "cloud-1", "damage_disk")], False),
        (4, [(10, "cloud-0", "full_disk_started")], True),
        (4, [(10, "cloud-0", "full_disk_started"), (49, "cloud-0", "full_disk_ended")], True),
        (4, [(10, "cloud-0", "full_disk_started"), (20, "cloud-0", "full_disk_ended")], False),
    ],
)
def test_node_may_exit_only_after_a_fault_of_its_own_disk(status, faults, is_valid):
    record = create_record()
    record.events["cloud-0"].append(create_event("process_started", 30))
    record.events["supervisor"] += [
        *(create_event("fault", time_s, node=node, action=action) for time_s, node, action in faults),
        create_event("node_exited", 50, node="cloud-0", status=status),
    ]
    assert bool(progress_checks.check_no_node_crashed(record)) != is_valid


@pytest.mark.parametrize(
    ("deadline_s", "invited_count", "is_valid"), [(20, 5, False), (500, 5, True), (500, 8, False)]
)
def test_all_invited_sensors_may_vote_only_in_a_round_that_waits(deadline_s, invited_count, is_valid):
    """Round 2 starts at 10 s, and has five votes for a cohort of 3."""
    record = create_record()
    record.cohort_size = 3
    set_entry(1, version=replace(VERSIONS[1], deadline_s=deadline_s))(record)
    set_round(4, invited_count=invited_count)(record)
    assert bool(vote_checks.check_cohort_sizes(record)) != is_valid


@pytest.mark.parametrize(("has_review", "step"), [(True, 0), (True, 1), (False, 0)])
def test_rollback_may_wait_if_it_returns_from_the_review_to_a_labelled_round(has_review, step):
    """The review starts at step 1, and the schedule is at step 2."""
    record = create_record()
    record.cohort_size = 4
    set_entry(1, teacher=Teacher(1, VERSIONS[1].publication) if has_review else None)(record)
    append_command_version(record, "rollback")
    set_entry(5, version=replace(record.entries[5].version, publication=VERSIONS[step].publication))(record)
    record.events["cloud-0"] += STALL_EVENTS
    assert bool(progress_checks.check_progress(record)) != ((has_review, step) == (True, 0))


@pytest.mark.parametrize("offset_s", [-13 * 3600, 3600])
def test_wrong_clock_of_a_leader_moves_no_deadline_if_the_entry_has_the_other_clocks_time(offset_s):
    record = create_record()
    set_entry(1, version=replace(VERSIONS[1], deadline_s=20 + offset_s))(record)
    fields = {"node": "cloud-0", "action": "wrong_clock_started", "clock_offsets_s": {"cloud-0": offset_s}}
    record.events["supervisor"].append(create_event("fault", 5, **fields))
    record.list_events("cloud", "collection_started")[1][1].update(time_s=30)
    assert vote_checks.list_closing_times_s(record)[2] == 20


@pytest.mark.parametrize(("first_datagram_s", "is_stall"), [(25, True), (30, False)])
def test_stall_starts_with_the_first_datagram(first_datagram_s, is_stall):
    record = create_record()
    record.tables["datagrams"]["time_s"][-1] = first_datagram_s
    record.events["cloud-0"] += STALL_EVENTS
    assert bool(progress_checks.check_progress(record)) == is_stall


@pytest.mark.parametrize("clock_offset_h", [-13, 26])
def test_wrong_clock_of_a_leader_moves_no_deadline(clock_offset_h):
    record, offset_s = create_record(), 3600 * clock_offset_h
    set_entry(1, time_s=10 + offset_s, version=replace(VERSIONS[1], deadline_s=20 + offset_s))(record)
    record.list_events("cloud", "collection_started")[1][1].update(time_s=30)
    assert vote_checks.list_closing_times_s(record)[2] == 20


def test_moved_sensor_votes_in_its_new_district_from_the_next_version():
    record = create_record()
    set_command("move_sensors", sensors=["sensor-2", "sensor-3", "sensor-4"], district="district-0")(record)
    assert vote_checks.check_report_quorum(record) == []
    record = create_record()
    set_command("move_sensors", sensors=["sensor-2", "sensor-3", "sensor-4"], district="district-0")(record)
    set_entry(3, version=VERSIONS[1])(record)
    assert vote_checks.check_report_quorum(record) == ["round 2 has votes from 2 of 5 gateways"]


@pytest.mark.parametrize(
    ("has_district", "held_version", "expected"),
    [
        (True, 1, ["round 2 has votes from 3 of 6 gateways"]),
        (False, 0, ["round 2 has reports from 3 of 6 gateways"]),
        (False, 1, []),
    ],
)
def test_added_gateway_enlarges_the_quorum(has_district, held_version, expected):
    record = create_record()
    set_entry(2, command=CommandRecord("add-1", "admin", "enroll_node", {"node": "gateway-5"}))(record)
    if has_district:
        assign_district(4, 4, 5)(record)
    set_round(4, counted=b"\x07", spare_reporters=(5,))(record)
    record.events["gateway-5"] = [
        create_event("version_held", 19, version_number=held_version),
        create_event("report_requested", 20, round_number=2),
    ]
    assert vote_checks.check_report_quorum(record) == expected


@pytest.mark.parametrize(("nodes", "is_excused"), [((0, 1), True), ((1, 1), False)])
def test_second_replacement_before_a_repetition_excuses_another_only_for_another_gateway(nodes, is_excused):
    record = create_record()
    for time_s, node in enumerate(nodes, 20):
        record.events["supervisor"].append(
            create_event("fault", time_s, node=f"gateway-{node}", action="replace_key")
        )
    record.events["sensors-0"] += [create_label_delivery(25, 3), create_label_delivery(35, 3)]
    assert bool(list_failed_checks(record)) != is_excused


@pytest.mark.parametrize(("sensor", "repeat_count"), [(0, 1), (0, 2), (1, 1)])
def test_new_bundle_excuses_one_repeated_delivery_to_its_sensor(sensor, repeat_count):
    record = create_record()
    record.events["sensors-0"].append(create_event("bundle_installed", 20, sensor_index=sensor))
    record.events["sensors-0"] += [create_label_delivery(25, 3)] * repeat_count
    assert bool(list_failed_checks(record)) == ((sensor, repeat_count) != (0, 1))


@pytest.mark.parametrize(("reported_round", "district"), [(1, 0), (2, 0), (1, 4)])
def test_standby_only_gateway_counts_toward_the_quorum_only_with_its_own_report(reported_round, district):
    """The round omits district 4."""
    record = create_record()
    record.district_gateways[[district, 4]] = 0, 4
    set_round(1, counted=b"\x03", spare_reporters=(4,))(record)
    record.events["gateway-4"].append(create_event("report_requested", 9, round_number=reported_round))
    assert bool(vote_checks.check_report_quorum(record)) == ((reported_round, district) != (1, 0))


def test_gateway_fault_restarts_an_alarms_count_of_wakes():
    record = create_record()
    combine_mutations(ADD_LATE_WAKES, set_event("alarms_logged", time_s=400))(record)
    record.events["supervisor"].append(create_event("fault", 205, node="gateway-0", action="kill"))
    assert list_failed_checks(record) == []


def test_entries_that_a_restore_discarded_come_from_the_history():
    restore = create_entry(
        3, 3, command=CommandRecord("restore-1", "admin", "recovery", {"restored_version": 0})
    )
    final_log = [encode_record(create_entry(0, 0)), None, None, encode_record(restore)]
    entries = decode_entries(final_log, {1: {encode_record(create_entry(1, 1))}})
    assert [entry.version_number for entry in entries] == [0, 1, 1, 3]
    assert find_discarded_indexes(final_log, entries) == range(1, 3)


def test_flipped_bit_is_found_in_the_store(tmp_path):
    with closing(SqliteStore(tmp_path)) as store:
        store.put("levels", 7, b"value")
        store.sync()
    assert find_damaged_rows(tmp_path) == []
    assert [flip_stored_bit(tmp_path, random.Random(0))] == find_damaged_rows(tmp_path) == [("levels", 7)]


def test_hashes_follow_the_specification():
    assert compute_specified_release_hash(RELEASE) == RELEASE_HASH
    publication = Publication(bytes(range(8)), 0, 0.5)
    assert checks.compute_mask_digest(publication) == compute_mask_hash(publication)
    assert compute_specified_hash(VERSIONS[1]) == compute_version_hash(VERSIONS[1])


def test_latency_leaves_out_only_the_struck_gateway():
    record = create_record()
    fault = create_event("peak_fault", 20, action="kill", label="kill", round_number=2)
    record.events["gateway-3"].append(fault)
    assert measure_latencies(record, 1, 2) == {NO_FAULT_LABEL: {1: [0.5] * 5}, "kill": {2: [0.5] * 4}}


def test_peak_fault_option_is_parsed():
    options = "nodes --deployment d --records r --state s --host h --peak-fault cloud-*:kill:deadline:4,7"
    (fault,) = create_parser().parse_args(options.split()).peak_fault
    assert (fault.pattern, fault.action, fault.kind, fault.rounds) == ("cloud-*", "kill", "deadline", {4, 7})


def test_replacement_before_the_first_delivery_excuses_no_repetition():
    record = create_record()
    record.events["supervisor"].append(create_event("fault", 0, node="gateway-1", action="replace_key"))
    record.events["sensors-0"].append(create_label_delivery(25, 3))
    assert "check_labels_reach_sensors" in list_failed_checks(record)
