"""The independent checker on reports, broadcasts, review rounds, deltas, closures, P12 and P13."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.multi_machine.delivery_checks import check_stages_follow_verdicts
from benchmarks.multi_machine.node_probes import compute_roster_digest
from benchmarks.multi_machine.review_checks import compute_specified_teacher_hash
from maskvote.protocol.entries import CommandRecord
from maskvote.protocol.review_messages import Teacher, compute_teacher_hash
from maskvote.protocol.stages import StageVerdict
from maskvote.training.plan_radio import RadioSettings
from tests.benchmarks import test_multi_machine_checks as base
from tests.benchmarks.test_multi_machine_checks import (
    add_events,
    add_read,
    add_rows,
    combine_mutations,
    create_event,
    list_failed_checks,
    set_cell,
    set_command,
    set_entry,
    set_event,
    set_round,
)

TEACHER = Teacher(1, base.VERSIONS[1].publication)
STAGED, RENUMBERED = (
    replace(base.RELEASE, number=3, publication=TEACHER.publication),
    replace(base.RELEASE, number=4),
)
SCORE_BINS = [100] * 12 + [255] * 3
ALL_BATCHES, STORED_BATCHES = [[0, "ab", range(15)]], [[0, "ab", *pair] for pair in enumerate(SCORE_BINS)]
REQUIRE_APPROVAL = CommandRecord("configure-1", "admin", "configure", {"requires_approval": True})
LISTED_LEAK = [0, "sensor-0-1", "open"]


def create_receipt(time_s, first_number, batch_count, is_saved=False):
    fields = {"sensor_index": 0, "gateway_index": 0, "journal_id": "ab", "is_saved": is_saved}
    return create_event(
        "report_acknowledged", time_s, first_number=first_number, batch_count=batch_count, **fields
    )


def create_alarm_read(time_s, *rows, is_current=True):
    read = base.create_read("alarms", {"is_current": is_current, "rows": rows})
    return read | {"start_s": time_s, "time_s": time_s + 0.1}


def create_record():
    """Round 2 is a review round. Sensor 0 reports its leak at 30 s, and cloud-2 runs alone from then on."""
    record = base.create_record()
    record.radio = RadioSettings(gateway_duty_cycle=0.1)
    prefix = int.from_bytes(compute_teacher_hash(TEACHER)[:8], "little")
    for mutate in (set_entry(1, teacher=TEACHER), set_round(4, teacher_number=1)):
        mutate(record)
    add_rows("teachers", (0, 1, prefix))(record)
    record.events["sensors-0"] += [
        create_event("vote_computed", 15, sensor_index=0, round_number=2, teacher_number=1),
        create_event("batches_added", 25, sensor_index=0, journal_id="ab", score_bins=SCORE_BINS),
        create_receipt(26, 0, 12),
        create_receipt(30, 12, 3, is_saved=True),
    ]
    record.events["gateway-0"] += [
        create_event("roster_held", 21, version_number=2, digest=compute_roster_digest([0, 4])),
        create_event("serving", 59),
        create_event("process_started", 60),
        create_event("batches_loaded", 61, rows=ALL_BATCHES),
        create_event("transmitted", 64, size_bytes=900),
    ]
    sample = {"clouds": [], "gateways": [0], "is_caught_up": True}
    record.events["cloud-2"] += [
        create_event("batches_synced", 27, rows=[[0, "ab", range(12)]]),
        *(create_event("connectivity", time_s, **sample) for time_s in range(30, 58)),
        create_event("batches_stored", 99, rows=STORED_BATCHES),
    ]
    record.events["operator"] += [create_alarm_read(39), create_alarm_read(50, LISTED_LEAK)]
    return record


def add_fault(time_s, node, action, **fields):
    return add_events("supervisor", create_event("fault", time_s, node=node, action=action, **fields))


def add_pause(time_s, node, duration_s):
    return add_events("supervisor", create_event("node_paused", time_s, node=node, duration_s=duration_s))


def set_samples(**fields):
    return lambda record: [sample.update(fields) for _, sample in record.list_events("", "connectivity")]


def add_low_turnout(round_number):
    """All five sensors have voted in round 2, and none in round 3."""
    reason = f"1 of 5 invited sensors answered in round {round_number}; 2 are required"
    return add_events("cloud-0", *(sample | {"wait_reason": reason} for sample in base.STALL_EVENTS))


def revoke_sensor(sensor):
    def mutate(record):
        command = CommandRecord("revoke-1", "admin", "revoke_sensors", {"sensors": [f"sensor-{sensor}"]})
        record.entries.append(base.create_entry(30, 3, replace(base.VERSIONS[2], number=3), command=command))
        for name in ("cloud-0", "cloud-1"):
            record.events[name].append(create_event("entry_accepted", 30, index=5, hash="ab"))

    return mutate


def end_stage(decision, release):
    """Release 3 is staged with the mask of version 1, and the verdict deploys `release`."""
    verdict = StageVerdict(3, decision, "", None)
    entries = (
        base.create_entry(30, 2, staged_release=STAGED),
        base.create_entry(31, 2, stage_verdict=verdict, release=release),
    )
    return lambda record: record.entries.extend(entries)


def defer_alarms(start_s, stop_s, rule_release_number=0):
    """Release 2 is from 20 s, and the longest sleep is 480 s, so its deferral may last until 990 s."""
    sample, times_s = {"clouds": [], "gateways": [], "is_caught_up": True}, range(start_s, stop_s)
    return add_events(
        "cloud-1",
        *(create_event("connectivity", time_s, **sample) for time_s in times_s),
        *(
            create_event("alarms_deferred", time_s, rule_release_number=rule_release_number)
            for time_s in times_s
        ),
    )


def delay_alarm_end(time_s):
    """Sensor 0's leak ends at 70 s, and it wakes every 100 s. The end is in the cloud at `time_s`."""
    return combine_mutations(
        add_events("sensors-0", create_event("alarm_changed", 70, sensor_index=0, sequence=2, state=0)),
        add_rows("contacts", *((0, wake_s, 2) for wake_s in range(100, time_s, 100))),
        add_events("cloud-2", create_event("alarms_logged", time_s, rows=[[0, 2]])),
    )


def delay_second_alarm(ended_s):
    """Sensor 0's leak returns at 80 s, which the cloud has at 900 s. It has the end at `ended_s`."""
    return combine_mutations(
        delay_alarm_end(ended_s),
        add_events("sensors-0", create_event("alarm_changed", 80, sensor_index=0, sequence=3, state=1)),
        add_rows("contacts", *((0, wake_s, 2) for wake_s in range(ended_s, 900, 100))),
        add_events("cloud-2", create_event("alarms_logged", 900, rows=[[0, 3]])),
        lambda record: record.tables["contacts"].sort(order="time_s"),
    )


def hold_staged_release(sensor):
    def mutate(record):
        record.entries.append(base.create_entry(30, 2, staged_release=STAGED))
        add_rows("contacts", *((sensor, wake_s, 3) for wake_s in range(150, 900, 100)))(record)

    return mutate


def lose_power(node, time_s):
    return combine_mutations(
        add_events(node, create_event("serving", time_s)),
        add_events("supervisor", create_event("supervisor_started", time_s + 5, nodes=[node])),
    )


def release_again(record):
    record.entries.append(base.create_entry(500, 2, release=replace(base.RELEASE, number=3)))
    for name in ("cloud-0", "cloud-1"):
        record.events[name].append(create_event("entry_accepted", 500, index=5, hash="ab"))


def dispatch_alarm(action, alarm_id="sensor-0-1", **arguments):
    command = CommandRecord(action, "admin", action, {"alarm_ids": [alarm_id], **arguments})
    return lambda record: record.entries.append(base.create_entry(60, 2, command=command))


def set_closure_labels(digits):
    return set_event("rollout_finished", closure_labels=[digits])


CLOSE_AS_LEAK = dispatch_alarm("close_alarms", outcome="leak")
OMIT_LEAK = add_events("operator", create_alarm_read(52))
FAIL_READ = add_events("operator", create_alarm_read(52) | {"kind": "node_read_failed", "reason": "503"})
LOSE_LOADED_BATCH = set_event("batches_loaded", rows=[[0, "ab", range(14)]])
LOSE_STORED_BATCH = set_event("batches_stored", rows=STORED_BATCHES[:-1])
LOSE_SYNCED_BATCH = add_events("cloud-2", create_event("batches_loaded", 98, rows=[[0, "ab", range(11)]]))
WITHHOLD_RELEASE = set_cell("contacts", "version", 1, 0)
ANNOUNCE_WINDOWS = add_events("sensors-0", create_event("windows_announced", 61, sensor_index=0, wake_s=60))
WITHHOLD_LABELS = combine_mutations(
    add_rows("contacts", (0, 200, 2)), set_event("labels_received", time_s=201)
)
RAISE_SECOND_ALARM = add_events(
    "sensors-0",
    *(
        create_event(kind, 70 + sequence, sensor_index=0, sequence=sequence, state=sequence % 2)
        for sequence in (2, 3)
        for kind in ("alarm_changed", "alarm_acknowledged")
    ),
)
STALL = add_events("cloud-0", *base.STALL_EVENTS)
MUTATIONS = [
    ("check_teachers_are_committed", set_cell("teachers", "hash_prefix", 0, 1)),
    ("check_teachers_are_committed", set_cell("teachers", "version", 0, 2)),
    ("check_votes_use_round_teachers", set_event("vote_computed", teacher_number=None)),
    ("check_votes_use_round_teachers", set_event("vote_computed", teacher_number=0)),
    ("check_votes_use_round_teachers", set_round(1, teacher_number=1)),
    ("check_gateways_hold_rosters", set_event("roster_held", digest=compute_roster_digest([0]))),
    ("check_gateways_hold_rosters", set_command("revoke_sensors", sensors=["sensor-4"])),
    (
        "check_gateways_hold_rosters",
        set_command("enroll_sensors", sensors=["sensor-5"], districts=["district-4"]),
    ),
    ("check_reads_are_current", add_read("fleet", 6)),
    ("check_reads_are_current", set_command("close_alarms", alarm_ids=["sensor-0-1"])),
    (
        "check_broadcasts_deliver_releases",
        combine_mutations(WITHHOLD_RELEASE, ANNOUNCE_WINDOWS, add_rows("contacts", (0, 70, 0))),
    ),
    (
        "check_releases_follow_commands",
        combine_mutations(
            set_entry(2, staged_release=STAGED),
            set_entry(1, command=REQUIRE_APPROVAL),
            set_entry(4, release=None),
        ),
    ),
    ("check_stages_follow_verdicts", end_stage("stop", STAGED)),
    ("check_radio_budget", add_rows("listening", (0, 3700, 0.1))),
    ("check_duty_cycles", set_event("transmitted", size_bytes=1000)),
    (
        "check_duty_cycles",
        add_events("gateway-0", *[create_event("transmitted", 9000, size_bytes=952)] * 901),
    ),
    ("check_batches_survive_restarts", LOSE_LOADED_BATCH),
    ("check_batches_survive_restarts", LOSE_SYNCED_BATCH),
    ("check_saved_batches_were_in_cloud", set_event("batches_synced", time_s=31)),
    ("check_cloud_has_acknowledged_batches", LOSE_STORED_BATCH),
    ("check_cloud_has_acknowledged_batches", set_event("batches_stored", rows=STORED_BATCHES * 2)),
    ("check_cloud_has_acknowledged_batches", set_event("batches_added", score_bins=[100] * 15)),
    ("check_leaks_are_listed", OMIT_LEAK),
    ("check_leaks_are_listed", add_events("operator", create_alarm_read(41))),
    ("check_leaks_are_listed", add_events("operator", create_alarm_read(52, is_current=False))),
    ("check_leaks_are_listed", add_events("operator", create_alarm_read(24, LISTED_LEAK))),
    ("check_lone_nodes_answer_alarm_reads", FAIL_READ),
    (
        "check_alarms_reach_cloud",
        combine_mutations(
            RAISE_SECOND_ALARM,
            add_events("cloud-2", create_event("batches_synced", 80, rows=[[0, "ab", [*range(15), 18]]])),
        ),
    ),
    ("check_deferrals_end", defer_alarms(20, 992)),
    ("check_deferrals_end", defer_alarms(20, 992, rule_release_number=None)),
    ("check_deferrals_end", defer_alarms(20, 40, rule_release_number=2)),
    ("check_deferrals_end", combine_mutations(release_again, defer_alarms(20, 992))),
    ("check_alarms_arrive_in_two_wakes", combine_mutations(delay_alarm_end(1200), defer_alarms(20, 1200))),
    (
        "check_alarms_arrive_in_two_wakes",
        combine_mutations(base.ADD_LATE_WAKES, set_event("alarms_logged", time_s=400), defer_alarms(20, 400)),
    ),
    ("check_closure_labels_reach_sensors", CLOSE_AS_LEAK),
    ("check_closure_labels_reach_sensors", set_closure_labels("222")),
    ("check_closure_labels_reach_sensors", combine_mutations(CLOSE_AS_LEAK, set_closure_labels("220"))),
    ("check_closure_labels_reach_sensors", combine_mutations(CLOSE_AS_LEAK, set_closure_labels("222000222"))),
    (
        "check_closure_labels_reach_sensors",
        combine_mutations(CLOSE_AS_LEAK, dispatch_alarm("reopen_alarms"), set_closure_labels("222")),
    ),
    ("check_reads_are_current", add_read("labels", base.LABELS + "222", 0)),
]
# (check, violation, a cause that excuses it, a similar one that does not)
EXCUSES = [
    (
        "check_alarms_arrive_in_two_wakes",
        delay_alarm_end(300),
        lose_power("gateway-0", 201),
        lose_power("gateway-2", 201),
    ),
    (
        "check_alarms_arrive_in_two_wakes",
        delay_alarm_end(900),
        hold_staged_release(0),
        hold_staged_release(1),
    ),
    (
        "check_alarms_arrive_in_two_wakes",
        hold_staged_release(0),
        delay_second_alarm(900),
        delay_second_alarm(200),
    ),
    (
        "check_alarms_arrive_in_two_wakes",
        defer_alarms(20, 900),
        delay_second_alarm(900),
        delay_second_alarm(200),
    ),
    ("check_deferrals_end", combine_mutations(), defer_alarms(20, 991), defer_alarms(20, 992)),
    (
        "check_deferrals_end",
        defer_alarms(20, 992),
        add_pause(985, "cloud-1", 2),
        add_pause(985, "cloud-0", 2),
    ),
    ("check_alarms_arrive_in_two_wakes", delay_alarm_end(900), defer_alarms(20, 900), defer_alarms(20, 500)),
    (
        "check_closure_labels_reach_sensors",
        set_closure_labels("222"),
        CLOSE_AS_LEAK,
        dispatch_alarm("close_alarms", outcome="no_leak"),
    ),
    (
        "check_closure_labels_reach_sensors",
        set_closure_labels("111111111"),
        dispatch_alarm("close_alarms", outcome="no_leak"),
        dispatch_alarm("close_alarms", "sensor-0-2", outcome="no_leak"),
    ),
    (
        "check_reads_are_current",
        add_read("labels", base.LABELS + "222", 0),
        CLOSE_AS_LEAK,
        dispatch_alarm("close_alarms", "sensor-1-1", outcome="leak"),
    ),
    (
        "check_batches_survive_restarts",
        LOSE_LOADED_BATCH,
        add_fault(59, "gateway-0", "wipe_disk"),
        add_fault(59, "gateway-0", "damage_disk", table="vote_batches"),
    ),
    (
        "check_cloud_has_acknowledged_batches",
        LOSE_STORED_BATCH,
        add_fault(31, "gateway-0", "wipe_disk"),
        add_fault(27, "gateway-0", "wipe_disk"),
    ),
    ("check_leaks_are_listed", OMIT_LEAK, set_samples(gateways=[1]), set_samples(gateways=[0, 1])),
    ("check_leaks_are_listed", OMIT_LEAK, add_pause(41, "gateway-0", 2), add_pause(39, "gateway-0", 2)),
    ("check_leaks_are_listed", OMIT_LEAK, base.START_LYING, add_fault(20, "gateway-0", "wipe_disk")),
    ("check_leaks_are_listed", OMIT_LEAK, set_samples(gateways=[]), set_samples(is_caught_up=False)),
    (
        "check_lone_nodes_answer_alarm_reads",
        FAIL_READ,
        set_samples(is_caught_up=False),
        set_samples(gateways=[]),
    ),
    ("check_wakes_deliver_releases", WITHHOLD_RELEASE, ANNOUNCE_WINDOWS, add_fault(59, "gateway-0", "kill")),
    ("check_wakes_deliver_releases", WITHHOLD_RELEASE, revoke_sensor(0), revoke_sensor(1)),
    (
        "check_wakes_deliver_labels",
        WITHHOLD_LABELS,
        add_events("gateway-1", create_event("leaderless_reply", 60, sensor_index=0)),
        add_events(
            "gateway-1", base.create_held_event(2, 59), create_event("leaderless_reply", 60, sensor_index=0)
        ),
    ),
    (
        "check_stages_follow_verdicts",
        add_rows("contacts", (0, 70, 3), (1, 70, 3), (2, 70, 3)),
        end_stage("stop", RENUMBERED),
        combine_mutations(end_stage("stop", RENUMBERED), add_rows("contacts", (3, 70, 3))),
    ),
    (
        "check_stages_follow_verdicts",
        combine_mutations(),
        end_stage("deploy", STAGED),
        end_stage("deploy", RENUMBERED),
    ),
    ("check_progress", STALL, add_pause(40, "gateway-2", 5), add_pause(40, "gateway-3", 5)),
    ("check_progress", STALL, add_pause(40, "cloud-1", 5), add_pause(40, "cloud-2", 5)),
    (
        "check_progress",
        add_low_turnout(3),
        add_fault(20, "gateway-0", "kill"),
        add_fault(5, "gateway-0", "kill"),
    ),
    ("check_progress", add_fault(20, "gateway-0", "kill"), add_low_turnout(3), add_low_turnout(2)),
]


def test_correct_record_passes():
    assert list_failed_checks(create_record()) == []


@pytest.mark.parametrize(("check_name", "mutate"), MUTATIONS)
def test_planted_violation_is_caught(check_name, mutate):
    record = create_record()
    mutate(record)
    assert check_name in list_failed_checks(record)


def test_every_check_has_a_planted_violation():
    names = {name for name, _ in base.MUTATIONS + MUTATIONS}
    assert names == {check.__name__ for check in base.ALL_CHECKS}


@pytest.mark.parametrize(("check_name", "mutate", "add_cause", "add_other_cause"), EXCUSES)
@pytest.mark.parametrize("is_excused", [False, True])
def test_only_the_documented_cause_excuses(check_name, mutate, add_cause, add_other_cause, is_excused):
    record = create_record()
    combine_mutations(mutate, add_cause if is_excused else add_other_cause)(record)
    assert (check_name in list_failed_checks(record)) != is_excused


@pytest.mark.parametrize("revoked", [[], [1]])
def test_restore_keeps_a_revocation_that_followed_the_backup(revoked):
    record = base.create_record()
    set_entry(4, command=CommandRecord("revoke-1", "admin", "revoke_sensors", {"sensors": ["sensor-1"]}))(
        record
    )
    base.append_restore(record)
    record.events["operator"].append(base.create_read("sensors", revoked) | {"start_s": 31, "time_s": 32})
    assert ("check_reads_are_current" in list_failed_checks(record)) != bool(revoked)


@pytest.mark.parametrize(
    ("sensor_count", "sample_size", "is_widened", "is_valid"),
    [
        (600, 300, False, True),
        (600, 301, False, False),
        (8000, 1200, False, True),
        (8000, 1201, False, False),
        (8000, 4000, True, True),
        (8000, 4001, True, False),
    ],
)
def test_stage_has_at_most_its_documented_sample(sensor_count, sample_size, is_widened, is_valid):
    record = create_record()
    record.sensor_districts = np.arange(sensor_count) % 5
    record.entries.append(base.create_entry(30, 2, staged_release=STAGED))
    if is_widened:
        record.entries.append(base.create_entry(40, 2, stage_verdict=StageVerdict(3, "widen", "", None)))
        for name in ("cloud-0", "cloud-1"):
            record.events[name].append(create_event("entry_accepted", 40, index=6, hash="ab"))
    add_rows("contacts", *((sensor, 70, 3) for sensor in range(sample_size)))(record)
    assert bool(check_stages_follow_verdicts(record)) != is_valid


def test_teacher_hash_follows_the_specification():
    assert compute_specified_teacher_hash(TEACHER) == compute_teacher_hash(TEACHER)
