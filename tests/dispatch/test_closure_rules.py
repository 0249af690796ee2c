"""Which nights a closure labels and judges. The alarms' labels start at hour -60."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.dispatch.actions import Status, get_actions
from maskvote.cloud.field import closure_labels
from maskvote.cloud.state import commands
from maskvote.field.nights import THRESHOLD_BIN, AlarmRule
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue
from tests.dispatch.dispatch_harness import format_day
from tests.dispatch.model_check import create_batch
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes

UNKNOWN, NO_LEAK, LEAK = LabelValue


@pytest.fixture
def cluster():
    """Sensors 0, 1 and 2 are neighbors."""
    with patch_cloud_nodes():
        yield ModelCluster((0, 80, 160))


def report_nights(cluster, letters, last_day=0, sensor=0, clips_h=(2,)):
    if last_day:
        cluster.set_time(last_day)
    pairs = enumerate(letters, last_day + 1 - len(letters))
    cluster.report_batches(sensor, [create_batch(letter, day, clips_h) for day, letter in pairs])


def list_actions(cluster):
    table = get_actions(cluster.state)
    return [table.read_action(index).kind.name.lower() for index in range(len(table.rows))]


@pytest.mark.parametrize("is_rollout", [False, True])
def test_a_leak_above_a_negative_threshold_reopens_and_gets_no_no_leak_label(cluster, is_rollout):
    cluster.set_threshold(-16)
    report_nights(cluster, "NNNN", 1)
    if is_rollout:
        cluster.start_rollout()
    cluster.close_alarms("0-1", repaired=format_day(0, 14))
    assert cluster.list_ranges() == [("leak", -60, 14)]
    report_nights(cluster, "N", 2)
    assert cluster.list_cells("status") == ["0-1 reopened"]


def test_a_night_is_after_the_repair_if_any_of_its_clips_is(cluster):
    report_nights(cluster, "LLLL", 1, clips_h=(-1, 3))
    cluster.close_alarms("0-1", repaired=format_day(0))
    assert cluster.list_ranges() == [("leak", -60, 0)]
    report_nights(cluster, "L", 2, clips_h=(-1, 3))
    assert cluster.list_cells("status") == ["0-1 reopened"]


def test_a_night_whose_missing_clips_could_make_it_loud_gets_no_label(cluster):
    report_nights(cluster, "LLL", clips_h=(-1, 2, 3))
    report_nights(cluster, "Q", 1, clips_h=(-1,))
    cluster.close_alarms("0-1", repaired=format_day(0, 14))
    assert cluster.list_ranges() == [("leak", -60, 14)]


@pytest.mark.parametrize("letters", ["LLLQQ" + "Q" * 15 + "L", "LLL" + "?" * 17 + "L"])
def test_a_loud_night_long_after_the_repair_erases_no_label(cluster, letters):
    report_nights(cluster, letters, 18)
    cluster.close_alarms("0-1", repaired=format_day(0, 14))
    assert cluster.list_ranges()[0] == ("leak", -60, 14)


def test_labels_start_with_the_first_night_of_an_alarm_that_began_as_uncertain(cluster):
    report_nights(cluster, "L?LLL", 2)
    cluster.close_alarms("0-1")
    assert "1 uncertain" in cluster.list_history()
    assert cluster.list_ranges() == [("leak", -60, 56)]


def test_a_leak_that_a_later_release_misses_is_labelled_up_to_the_night_that_raised_it(cluster):
    report_nights(cluster, "LLLL", 1)
    cluster.deploy_release()
    cluster.rescore_nights(0, "QQQ?")
    cluster.close_alarms("0-1")
    assert cluster.list_ranges() == [("leak", -60, 12)]


@pytest.mark.parametrize("is_one_report", [False, True])
@pytest.mark.parametrize(
    ("letters", "expected"),
    [
        ("LL", "repair_failed"),
        ("LLL", "repair_failed"),
        ("LLQQ", "repair_failed"),
        ("QLQLL", "repair_confirmed"),
    ],
)
def test_two_later_nights_judge_the_repair_of_an_ended_alarm(cluster, letters, expected, is_one_report):
    report_nights(cluster, "LLLQQ")
    cluster.close_alarms("0-1", repaired="now")
    cluster.wait_until_settled()
    assert list_actions(cluster) == ["closed"]
    for day, part in [(len(letters), letters)] if is_one_report else enumerate(letters, 1):
        report_nights(cluster, part, day)
    assert list_actions(cluster) == ["closed", expected]


@pytest.mark.parametrize(
    ("earlier", "later", "expected"),
    [(LEAK, None, "no_leak"), (None, LEAK, "leak"), (LEAK, LEAK, "leak"), (LEAK, UNKNOWN, "unknown")],
)
def test_a_verdict_overrides_only_the_imports_before_its_closure(cluster, earlier, later, expected):
    report_nights(cluster, "LLL", clips_h=(-1,))
    if earlier is not None:
        cluster.import_labels((0, 0, 0, earlier))
    cluster.close_alarms("0-1", repaired="now")
    if later is not None:
        cluster.import_labels((0, 0, 0, later))
    report_nights(cluster, "QQ", 2, clips_h=(-1,))
    assert cluster.read_labels(None, 0, [23, 47]) == [expected, "no_leak"]
    cluster.run_action(commands.ReopenAlarms, "0-1")
    assert cluster.list_ranges() == [("leak", 0, 24)] * (later is not UNKNOWN)


def test_a_node_withdraws_a_verdict_that_it_has_derived_with_an_outdated_rule(cluster, monkeypatch):
    report_nights(cluster, "LLL")
    cluster.close_alarms("0-1", repaired="now")
    cloud = next(index for index in range(3) if cluster.clouds[index] is not cluster.find_leader())
    deriver = cluster.get_node(cloud).field.deriver
    with monkeypatch.context() as patch:
        policy = replace(deriver.get_policy(), rule=AlarmRule(THRESHOLD_BIN - 16, 3))
        patch.setattr(deriver, "get_policy", lambda: policy)
        report_nights(cluster, "N?N", 3)
        assert cluster.list_cells("status", cloud=cloud) == ["0-1 reopened"]
    cluster.wait_until_settled()
    assert (cluster.list_cells(cloud=cloud), list_actions(cluster)) == ([], ["closed"])


def test_the_verdict_of_a_closure_without_a_reservation_fills_only_unlabelled_time():
    """Release 0.4.0 has stored such closures."""
    table = np.array([(7, 0, 0, 10, LEAK, 1, False)], closure_labels.CLOSURE_LABEL_ROW)
    labels = np.array([(7, 0, 0, 10, LEAK), (8, 0, 10, 15, LEAK)], LABEL_ROW)
    added = np.array([(7, 0, 10, 20, NO_LEAK, 1, True)], closure_labels.CLOSURE_LABEL_ROW)
    rows = closure_labels.change_closures(table, labels, {(7, 0, 1, closure_labels.RESERVED)}, added)[1]
    assert rows[["start_s", "end_s", "value"]].tolist() == [(0, 10, LEAK), (10, 15, LEAK), (15, 20, NO_LEAK)]


def test_neither_a_verdict_nor_a_correction_links_a_closed_alarm_with_a_later_one(cluster):
    report_nights(cluster, "LLL")
    cluster.close_alarms("0-g1", repaired="now")
    report_nights(cluster, "LLL", 2, sensor=1)
    report_nights(cluster, "QQ", 2)
    cluster.close_alarms("0-g1", repaired=format_day(0, 7))
    assert list_actions(cluster) == ["closed", "repair_confirmed"] * 2
    assert cluster.list_cells("group_id", "status") == ["1-1 1-g1 open"]


@pytest.mark.parametrize(("letters", "expected"), [("LLLQQ", "1-1 1-g1"), ("LLLLL", "1-1 0-g1")])
def test_an_alarm_that_has_ended_stays_where_its_sensor_was(cluster, letters, expected):
    def move_sensor(sensor, latitude):
        cluster.run_command(
            commands.UpdateSensors([cluster.sensors[sensor].name], commands.SiteColumns([latitude], [10.0]))
        )

    move_sensor(1, 61.0)
    report_nights(cluster, letters[:3])
    for sensor in (1, 2):
        report_nights(cluster, "LLL", sensor=sensor)
    report_nights(cluster, letters[3:], 2)
    for latitude in (62.0, 61.0):
        move_sensor(0, latitude)
    assert cluster.list_cells("group_id", sensor=1) == [expected]
    assert cluster.list_cells("group_id", sensor=2) == ["2-1 0-g1" if "Q" in letters else "2-1 2-g1"]


def test_closed_alarms_that_have_ended_are_listed_on_request_from_the_latest_closure_on():
    with patch_cloud_nodes():
        cluster = ModelCluster((0, 1000, 2000))
        for sensor, letters in enumerate(("LLLQQ", "LLLQQ", "LLL")):
            report_nights(cluster, letters, sensor=sensor)
        for alarm_id in ("2-1", "0-1", "1-1"):
            cluster.close_alarms(alarm_id, outcome="no_leak")
        assert cluster.list_cells("state", statuses=(Status.CLOSED,)) == [
            "2-1 leak",
            "1-1 clear",
            "0-1 clear",
        ]
        assert (cluster.list_cells(), cluster.list_alarms(statuses=tuple(Status)).closed_count) == ([], 1)


def test_a_late_report_does_not_link_two_alarms_of_one_sensor(cluster):
    report_nights(cluster, "LLLQQLLL")
    assert cluster.list_cells("group_id") == ["0-2 0-g2"]


def test_a_groups_correction_includes_its_closed_alarms_beside_one_that_has_ended(cluster):
    for sensor in range(2):
        report_nights(cluster, "LLL", sensor=sensor)
    cluster.run_action(commands.AssignAlarms, "0-g1", assignee="North")
    report_nights(cluster, "LLL", sensor=2)
    for sensor in range(3):
        report_nights(cluster, "QQQ", 3, sensor)
    cluster.close_alarms("0-g1", repaired=format_day(3, 8) + ":59")
    assert [len(cluster.list_ranges(sensor)) for sensor in range(3)] == [1, 1, 0]
    cluster.close_alarms("0-g1", repaired=format_day(0, 14))
    assert [cluster.read_labels(None, s, [2, 26, 74]) for s in range(3)] == [
        ["leak", "no_leak", "no_leak"]
    ] * 3


def test_an_assigned_alarm_of_a_revoked_sensor_stays_listed_and_keeps_its_last_night(cluster):
    report_nights(cluster, "LLL", sensor=1)
    cluster.run_action(commands.AssignAlarms, "1-1", assignee="North")
    district = cluster.get_alarm(1).district_id
    cluster.set_revoked(1, True)
    cluster.wait_until_settled()
    assert cluster.list_cells("state", "district_id", "note") == [f"1-1 clear {district} sensor revoked"]
    cluster.close_alarms("1-1")
    assert cluster.list_ranges(1) == [("leak", -60, 8)]


def test_a_reinstatement_does_not_escalate_a_closed_leak_alarm(cluster):
    report_nights(cluster, "LLL")
    cluster.close_alarms("0-1", outcome="no_leak")
    for is_revoked in (True, False):
        cluster.set_revoked(0, is_revoked)
        cluster.wait_until_settled()
    report_nights(cluster, "L", 1)
    assert list_actions(cluster) == ["closed"]


@pytest.mark.parametrize("closure_day", [0, 3])
def test_a_closed_alarms_sensor_gets_a_silence_whose_closure_keeps_the_labels(cluster, closure_day):
    report_nights(cluster, "LLL")
    cluster.set_time(closure_day, 15)
    cluster.close_alarms("0-1", repaired=format_day(0, 14))
    cluster.set_time(9)
    assert (cluster.get_alarm().alarm_id, cluster.get_alarm().state) == (f"{cluster.prefix}0-s1", "silent")
    cluster.close_alarms("0-s1", outcome="unknown")
    assert (cluster.get_alarm(), cluster.list_ranges()) == (None, [("leak", -60, 14)])
