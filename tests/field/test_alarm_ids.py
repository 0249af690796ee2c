"""An alarm's ID and history across nodes, restarts, releases, late reports and replaced devices."""

import random

import pytest

from maskvote.cloud.field import alarm_changes, alarm_events
from maskvote.cloud.field.alarm_history import EVENT_TABLE
from maskvote.cloud.field.alarm_queries import list_alarm_events, sort_alarm_events
from maskvote.cloud.field.summaries import SUMMARY_TABLE
from maskvote.cloud.state import commands
from maskvote.field.nights import AlarmRule, AlarmState, Night
from maskvote.runtime.store import find_damaged_rows
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes
from tests.field.alarm_harness import AlarmCluster, ScriptedSensor, create_batch, get_time_s
from tests.reports.report_harness import restart_machines


def assert_histories(cluster, expected):
    cluster.scheduler.run_for(15)
    assert [cluster.list_history(cloud=index) for index in range(3)] == [expected] * 3
    assert len({cluster.get_alarm(cloud=index) for index in range(3)}) == 1


@pytest.mark.parametrize("fault", ["restart", "power cut", "empty disk", "downtime"])
def test_every_node_has_the_same_ids_after_a_fault(fault):
    cluster = AlarmCluster()
    cloud = cluster.find_leader()
    if fault == "downtime":
        cloud.kill()
    cluster.report_nights(0, "QLLLQQ???LLL")
    if fault == "restart":
        restart_machines(*cluster.servers)
    else:
        {"power cut": cloud.cut_power, "empty disk": lambda: cloud.restore_disk({})}.get(fault, cloud.kill)()
        cloud.boot()
    assert_histories(cluster, ["1 leak", "1 clear", "2 uncertain", "2 leak"])


@pytest.mark.parametrize("outage", ["gateways", "clouds"])
def test_an_alarm_starts_within_seconds_without_a_quorum(outage):
    cluster = AlarmCluster(7, 7)
    for machine in cluster.gateways[4:] if outage == "gateways" else cluster.clouds[1:]:
        machine.kill()
    cluster.scheduler.run_for(30)
    cluster.report_nights(0, "LLL")
    assert cluster.get_alarm(cloud=0).state == "leak"


def test_late_earlier_nights_a_time_zone_and_a_release_change_no_id():
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLL")
    expected = cluster.get_alarm().alarm_id
    cluster.report_nights(0, "LLLQQLL", last_day=-3)
    cluster.run_command(commands.Configure(time_zone="Pacific/Auckland"))
    cluster.deploy_release()
    cluster.rescore_nights(0, "F" * 10)
    assert_histories(cluster, ["1 leak"])
    assert cluster.get_alarm().alarm_id == expected


def test_an_alarm_that_a_bad_release_has_ended_returns_with_its_id_and_start():
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLLLL")
    expected = cluster.get_alarm()
    for letters in ("QQQQ", "LLLL"):
        cluster.deploy_release()
        cluster.rescore_nights(0, letters)
    assert_histories(cluster, ["1 leak", "1 clear", "1 leak"])
    assert cluster.get_alarm() == expected


def test_a_release_adds_no_alarm_to_the_past():
    cluster = AlarmCluster()
    cluster.report_nights(0, "QQQQQQ")
    cluster.deploy_release()
    cluster.rescore_nights(0, "LLLQQQ")
    assert_histories(cluster, [])


@pytest.mark.parametrize(
    ("letters", "late_letter", "expected"),
    [
        ("QLLL", "Q", ["1 leak", "1 clear late_clips"]),
        ("LLLQQ", "L", ["1 leak", "1 clear", "1 leak late_clips"]),
        ("QLLL", "L", ["1 leak"]),
    ],
)
def test_unexpected_clips_of_the_latest_night_revise_its_event(letters, late_letter, expected):
    cluster = AlarmCluster()
    cluster.report_nights(0, letters)
    cluster.report_batches(0, [create_batch(late_letter, get_time_s(0, 3), clip_count=4)])
    assert_histories(cluster, expected)


def test_a_replaced_device_ends_the_old_alarm_and_starts_a_new_one():
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLL")
    cluster.import_labels((0, -2, 0, 2))
    cluster.set_time(6)
    cluster.scripts[0] = ScriptedSensor(b"two")
    cluster.report_nights(0, "QQQLLL", last_day=6)
    assert_histories(
        cluster, ["1 leak", "s1 silent no_contact", "1 clear", "2 leak", "s1 clear reports_resumed"]
    )
    assert (cluster.get_alarm().start_s, cluster.get_alarm().label) == (get_time_s(4), None)


def test_a_new_journal_of_the_same_clips_repeats_no_alarm():
    cluster = AlarmCluster()
    for journal_id in (b"one", b"two"):
        cluster.scripts[0] = ScriptedSensor(journal_id)
        cluster.report_nights(0, "LLLQQLLL")
    assert_histories(cluster, ["1 leak", "1 clear", "2 leak"])


@pytest.mark.parametrize(
    ("letters", "expected"),
    [
        ("LLL", ["1 leak", "1 clear revocation", "1 leak"]),
        ("Q     ", ["s1 silent no_recordings", "s1 clear revocation", "s1 silent no_recordings"]),
    ],
)
def test_the_history_has_a_revocation_and_a_reinstatement(letters, expected):
    cluster = AlarmCluster()
    cluster.report_nights(0, letters)
    assert_histories(cluster, expected[:1])
    cluster.run_command(commands.RevokeSensors([cluster.sensors[0].name]))
    assert_histories(cluster, expected[:2])
    cluster.run_command(commands.ReinstateSensors([cluster.sensors[0].name]))
    assert_histories(cluster, expected)


def test_the_history_has_each_start_and_end_of_silence():
    cluster = AlarmCluster()
    cluster.report_nights(0, "Q")
    cluster.set_time(3)
    cluster.report_nights(0, "QQQ", last_day=3)
    cluster.set_time(9)
    cluster.report_nights(0, "LLL", last_day=9)
    silent_events = ["s1 silent no_contact", "s1 clear reports_resumed", "s2 silent no_contact"]
    assert_histories(cluster, [*silent_events, "1 leak", "s2 clear reports_resumed"])


def test_a_node_that_was_down_for_days_lists_no_working_sensor_as_silent():
    cluster = AlarmCluster()
    cluster.report_nights(0, "Q")
    cluster.clouds[2].kill()
    for day in range(1, 6):
        cluster.set_time(day)
        cluster.report_nights(0, "Q", day)
    cluster.clouds[2].boot()
    assert_histories(cluster, [])


@pytest.mark.parametrize("table", [SUMMARY_TABLE, EVENT_TABLE])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_damaged_row_is_repaired(table, is_restarted):
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLLQQLLL")
    cloud = cluster.clouds[0]
    cloud.damage_row(table, 0)
    assert find_damaged_rows(cloud.disk)
    restart_machines(*[cloud] * is_restarted)
    cluster.wait_for(lambda: not find_damaged_rows(cloud.disk))
    assert_histories(cluster, ["1 leak", "1 clear", "2 leak"])


@pytest.mark.parametrize("seed", range(40))
def test_nodes_with_different_rules_converge_on_a_consistent_history(seed):
    rng, nights, rows = random.Random(seed), [], [b""] * 3
    rules = [AlarmRule(rng.randint(120, 136), 3) for _ in rows]

    def evaluate_rows():
        for index, rule in enumerate(rules):
            events = alarm_events.decode_events(rows[index])
            alarm_changes.evaluate_night(events, nights, rule, 10 * len(nights) + index, is_latest=True)
            rows[index] = alarm_events.encode_events(events)

    for number in range(1, 100):
        nights.append(Night(number, rng.choice([100, 124, 130, 150]), rng.random() < 0.1, number))
        evaluate_rows()
        first, second = rng.sample(range(3), 2)
        merged = alarm_events.merge_events(rows[first], rows[second])
        assert merged == alarm_events.merge_events(rows[second], rows[first])
        assert merged == alarm_events.merge_events(merged, rows[first])
        rows[first] = merged
    for _ in range(3):
        rows = [alarm_events.merge_events(rows[0], rows[1] + rows[2])] * 3
        evaluate_rows()
    assert len(set(rows)) == 1
    final_states = {event.number: event.state for event in alarm_events.decode_events(rows[0])}
    assert list(final_states) == list(range(1, len(final_states) + 1))
    assert set(list(final_states.values())[:-1]) <= {AlarmState.CLEAR}


def test_a_new_alarm_does_not_reuse_the_id_of_a_lost_alarm():
    cluster = AlarmCluster()
    backup = cluster.take_backup()
    cluster.report_nights(0, "LLL")
    lost_alarm_id = cluster.get_alarm().alarm_id
    for machine in cluster.servers:
        machine.restore_disk({})
    for gateway in cluster.gateways:
        gateway.boot()
    cluster.restore_after_disk_loss(backup)
    cluster.set_time(6)
    cluster.report_nights(0, "QQQLLL", last_day=6)
    assert cluster.get_alarm().alarm_id != lost_alarm_id


def test_an_alarm_that_survives_a_restore_keeps_its_id_in_later_events():
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLL")
    expected, backup = cluster.get_alarm().alarm_id, cluster.take_backup()
    row = cluster.leader.field.deriver.history.encoded_events[0]
    cluster.restore_after_disk_loss(backup)
    cluster.scheduler.run_for(20)
    assert cluster.get_alarm().alarm_id == f"{expected}r1000000"
    cluster.leader.field.deriver.history.table.merge_row(0, row)  # as from a backup, or an old disk
    cluster.set_time(3)
    cluster.report_nights(0, "QQQ", last_day=3)
    cluster.scheduler.run_for(20)
    for cloud in cluster.clouds:
        snapshot = cloud.node.field.take_snapshot()
        events = list_alarm_events(snapshot, sort_alarm_events(snapshot))
        rows = [(event.alarm_id, event.state) for event in events if event.alarm_id.startswith(expected)]
        assert rows == [(expected, "leak"), (expected, "clear")]


@pytest.mark.parametrize("change", ["threshold", "release"])
def test_clips_without_an_effect_let_no_later_rule_or_release_undo_their_nights_event(change):
    with patch_cloud_nodes():
        cluster = ModelCluster((0, 1000))
        cluster.report_nights(0, "FFF", clip_count=2)
        cluster.report_batches(0, [create_batch("F", get_time_s(0, 3))])
        if change == "threshold":
            cluster.set_threshold(8)
        else:
            cluster.deploy_release()
            script = cluster.scripts[0]
            script.release = cluster.take_snapshot().release_number
            script.batches[-2:] = [create_batch("Q", get_time_s(0), 2), create_batch("Q", get_time_s(0, 3))]
            cluster.run_fetch(0, 0)
        assert_histories(cluster, ["1 leak"])


def test_spare_clips_let_no_provisional_rule_end_an_uncertain_alarm():
    events, nights = [], [Night(number, 152, number < 3, number) for number in (1, 2, 3)]
    alarm_changes.evaluate_night(events, nights, AlarmRule(128, 3), 10, is_latest=True)
    nights[-1] = nights[-1]._replace(clip_count=3)
    alarm_changes.evaluate_night(events, nights, AlarmRule(254, 3, is_provisional=True), 20, is_latest=True)
    assert [event.state for event in events] == [AlarmState.UNCERTAIN]
