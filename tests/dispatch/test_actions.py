"""From alarms and commands to statuses and labels. The alarms start at 02:00 of day -2, or hour -46."""

import pytest

from maskvote.cloud.dispatch.actions import ActionKind, Status, get_actions
from maskvote.cloud.dispatch.alarm_list import AlarmList
from maskvote.cloud.dispatch.closures import parse_repair_time, resolve_relative_time
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.field.night_calendar import load_calendar
from maskvote.protocol.field_messages import LabelValue
from tests.dispatch.dispatch_harness import DispatchCluster, format_day
from tests.field.alarm_harness import SCORE_BINS
from tests.reports.report_harness import restart_machines

LEAK, NO_LEAK = LabelValue.LEAK, LabelValue.NO_LEAK


@pytest.fixture
def cluster():
    cluster = DispatchCluster()
    cluster.report_nights(0, "QFFF")
    return cluster


def count_new_leaks(cluster):
    return AlarmList(cluster.leader.dispatch.take_snapshot()).count_new_leaks()


def test_an_alarm_is_acknowledged_assigned_and_closed_on_every_node(cluster):
    assert (cluster.list_cells("status"), count_new_leaks(cluster)) == (["0-1 open"], 1)
    cluster.run_action(commands.AcknowledgeAlarms, "0-1", comment="=1+1")
    assert (cluster.list_cells("status", "comment"), count_new_leaks(cluster)) == (
        ["0-1 acknowledged =1+1"],
        0,
    )
    cluster.run_action(commands.AssignAlarms, "0-g1", assignee="North", work_order="007")
    cluster.run_action(commands.AcknowledgeAlarms, "0-1")
    restart_machines(*cluster.clouds)
    cluster.scheduler.run_for(20)
    for cloud in range(3):
        rows = cluster.list_cells("status", "assignee", "work_order", "comment", cloud=cloud)
        assert rows == ["0-1 assigned North 007 =1+1"]
    assert cluster.list_cells(assignee="north") == ["0-1"] and cluster.list_cells(assignee="south") == []
    cluster.close_alarms("0-1", outcome="unknown")
    view = cluster.list_alarms()
    assert (view.alarms, view.leak_count, view.closed_count, cluster.list_ranges()) == ([], 0, 1, [])
    assert cluster.list_cells("outcome", statuses=(Status.CLOSED,)) == ["0-1 unknown"]


def test_a_repair_labels_the_clips_before_it_and_the_quiet_ones_after_it(cluster):
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    assert cluster.list_ranges() == [("leak", -60, 7)]
    assert cluster.state.next_fleet.get_strata()[0] == LEAK
    cluster.add_night(1, "Q")
    cluster.add_night(2, "Q")
    cluster.add_night(3, "Q")
    assert cluster.fetch_labels(0) == [0, LEAK, LEAK, LEAK, NO_LEAK, NO_LEAK, 0]
    assert cluster.list_cells() == []
    assert cluster.list_cells("state", "status", statuses=tuple(Status)) == ["0-1 clear closed"]


def test_the_day_of_a_repair_without_a_time_gets_no_label(cluster):
    cluster.run_action(commands.AssignAlarms, "0-1", assignee="North")
    for day, letter in enumerate("FQQ", 1):
        cluster.add_night(day, letter)
    assert cluster.list_cells("state", "status") == ["0-1 clear assigned"]
    cluster.close_alarms("0-g1", repaired=format_day(1))
    assert cluster.fetch_labels(0) == [0, LEAK, LEAK, LEAK, 0, NO_LEAK, NO_LEAK]
    assert cluster.list_cells() == []


def test_a_leak_without_a_repair_date_labels_no_quiet_night(cluster):
    cluster.add_night(1, "Q")
    cluster.close_alarms("0-1")
    assert cluster.fetch_labels(0) == [0, LEAK, LEAK, LEAK, 0]


def test_a_closure_labels_no_night_before_a_long_gap_in_the_recordings(cluster):
    cluster.report_nights(1, "L" + " " * 20 + "L      L")
    cluster.close_alarms("1-1")
    assert cluster.fetch_labels(1) == [0, LEAK, LEAK]


def test_a_leak_that_goes_on_opens_again_at_the_top_and_loses_its_no_leak_label(cluster):
    cluster.report_nights(1, "LLL")
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    cluster.add_night(1, "FL")
    assert cluster.list_cells("status") == ["1-1 open"]
    cluster.add_night(2, "FL")
    assert [cluster.list_cells("status", cloud=cloud) for cloud in range(3)] == [
        ["0-1 reopened", "1-1 open"]
    ] * 3
    assert (cluster.list_ranges(), count_new_leaks(cluster)) == ([("leak", -60, 7)], 2)
    cluster.run_action(commands.AssignAlarms, "0-1", assignee="North")
    assert cluster.list_cells("status") == ["0-1 assigned", "1-1 open"]
    with pytest.raises(InputError, match=r"has lasted since .* is not later"):
        cluster.close_alarms("0-1", repaired=format_day(0, 7))
    cluster.close_alarms("0-1", outcome="no_leak")
    assert cluster.fetch_labels(0) == [0, LEAK, LEAK, LEAK, NO_LEAK, NO_LEAK]


def test_a_late_closure_of_a_failed_repair_never_writes_no_leak(cluster):
    cluster.add_night(1, "F")
    cluster.add_night(2, "F")
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    assert cluster.list_cells("status") == ["0-1 reopened"]
    assert cluster.take_snapshot().labels["value"].tolist() == [LEAK]


@pytest.mark.parametrize("letters", ["FQQ", "??QQ"])
def test_one_loud_night_or_rain_after_a_repair_does_not_reopen_it(cluster, letters):
    cluster.close_alarms("0-1", repaired="now")
    for day, letter in enumerate(letters, 1):
        cluster.add_night(day, letter)
        assert cluster.list_cells() == []
    assert cluster.fetch_labels(0)[4:] == [0] * (len(letters) - 2) + [NO_LEAK] * 2


def test_a_limit_on_the_labels_blocks_no_verdict(cluster, monkeypatch):
    cluster.close_alarms("0-1", repaired="now")
    monkeypatch.setattr("maskvote.cloud.commands.label_import.MAX_SENSOR_LABEL_COUNT", 1)
    cluster.add_night(1, "Q")
    cluster.add_night(2, "Q")
    assert get_actions(cluster.state).rows["kind"].tolist() == [
        ActionKind.CLOSED,
        ActionKind.REPAIR_CONFIRMED,
    ]
    assert cluster.list_ranges() == [("leak", -60, 8)]


def test_a_lone_cloud_node_shows_a_failed_repair(cluster):
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    cluster.set_time(2)
    for machine in cluster.clouds[1:]:
        machine.kill()
    cluster.report_nights(0, "FF", 2)
    cluster.scheduler.run_for(5)
    assert cluster.list_cells("status", cloud=0) == ["0-1 reopened"]
    for machine in cluster.clouds[1:]:
        machine.boot()
    cluster.wait_for(lambda: cluster.list_ranges() == [("leak", -60, 7)])


def test_a_correction_replaces_only_the_closures_own_labels(cluster):
    cluster.close_alarms("0-1")
    cluster.close_alarms("0-1", outcome="no_leak")
    assert cluster.list_ranges() == [("no_leak", -60, 8)]
    cluster.import_labels((0, -1, -1, LEAK))
    with pytest.raises(InputError, match="0-1' is closed"):
        cluster.run_action(commands.AssignAlarms, "0-1", assignee="North")
    cluster.run_action(commands.ReopenAlarms, "0-g1")
    assert (cluster.list_ranges(), cluster.list_cells("status")) == ([("leak", -24, 0)], ["0-1 acknowledged"])


def test_closing_an_old_alarm_labels_nothing_of_the_next_one(cluster):
    for day, letter in enumerate("QQLLL", 1):
        cluster.add_night(day, letter)
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    assert cluster.fetch_labels(0) == [0, LEAK, LEAK, LEAK, NO_LEAK, NO_LEAK, 0, 0, 0]
    assert cluster.list_cells("status", "label") == ["0-2 open None"]


def test_a_closure_hides_neither_a_silence_nor_an_escalation_nor_a_sound_of_over_30_days(cluster):
    cluster.report_nights(1, "???")
    cluster.close_alarms("0-1", "1-1", outcome="no_leak")
    cluster.set_time(3)
    rows = [(row.alarm_id.removeprefix(cluster.prefix), row.status) for row in cluster.list_alarms().alarms]
    assert sorted(rows) == [("0-s1", "open"), ("1-s1", "open"), ("2-s1", "open")]
    cluster.report_nights(0, "FFF", 3)
    cluster.report_nights(1, "LLL", 3)
    cluster.scheduler.run_for(3)
    assert cluster.list_cells("state", "status") == ["1-1 leak open"]
    cluster.add_night(31, "FL")
    assert cluster.list_cells("status") == ["1-1 open", "0-1 open"]
    assert cluster.list_ranges() == [("no_leak", -60, 8)]


def test_closing_a_group_labels_each_unsettled_alarm():
    cluster = DispatchCluster((0, 150, 300, 450, 900))
    for sensor, letters in enumerate(("FFF", "LLL", "QFFF", "FFF", "LLL")):
        cluster.report_nights(sensor, letters)
    assert SCORE_BINS["L"] > SCORE_BINS["F"] and count_new_leaks(cluster) == 2
    assert cluster.list_cells("group_id") == ["1-1 0-g1", "0-1 0-g1", "2-1 0-g1", "3-1 0-g1", "4-1 4-g1"]
    cluster.close_alarms("3-1", outcome="no_leak")
    cluster.close_alarms("0-g1")
    cluster.close_alarms("2-g1", repaired=format_day(0, 8))  # Any member's number names the group.
    assert [cluster.list_ranges(sensor)[:1] for sensor in range(5)] == [
        *[[("leak", -60, 8)]] * 3,
        [("no_leak", -60, 8)],
        [],
    ]
    cluster.add_night(1, "QFQFL")
    cluster.add_night(2, "QFQFL")
    assert cluster.list_cells("group_id", "status") == ["1-1 0-g1 reopened", "4-1 4-g1 open"]


def test_a_refused_command_changes_nothing():
    cluster = DispatchCluster(range(0, 1200, 190))
    for sensor in range(7):
        cluster.report_nights(sensor, "LLL")
    for ids, fields, message in (
        (["0-1", "0-2"], {}, "no alarm or group has the ID '.*0-2'"),
        (["0-1r5"], {}, "no alarm or group"),
        (["0-x"], {}, "neither an alarm's ID"),
        (["99-1"], {}, "not in the registry"),
        (["0-1"], {"repaired": format_day(1)}, "expected a time from 2002 to now"),
        (["0-1"], {"repaired": format_day(-3)}, "is not later"),
        (["0-1"], {"repaired": "3/2/2031"}, "expected 2031-03-02"),
        (["0-1"], {"repaired": "now", "outcome": "no_leak"}, "expected leak"),
    ):
        with pytest.raises(InputError, match=message):
            cluster.close_alarms(*ids, **fields)
    with pytest.raises(InputError, match="is not closed"):
        cluster.run_action(commands.ReopenAlarms, "0-1")
    assert not len(cluster.leader.dispatch.take_snapshot().actions.rows) and cluster.list_ranges() == []


def test_closing_a_group_of_a_chain_labels_no_alarm_beyond_five_radii():
    cluster = DispatchCluster(range(0, 1200, 190))
    for sensor in range(7):
        cluster.report_nights(sensor, "LLL")
    cluster.close_alarms("0-g1")
    assert cluster.list_cells("group_id") == ["6-1 6-g1"]
    assert [bool(cluster.list_ranges(sensor)) for sensor in range(7)] == [True] * 6 + [False]


def test_a_silence_is_closed_without_a_label(cluster):
    cluster.set_time(4)
    cluster.wait_for(lambda: cluster.list_alarms().silent_count == 3)
    with pytest.raises(InputError, match="is a silence"):
        cluster.close_alarms("1-s1", outcome="no_leak")
    cluster.close_alarms("1-s1", outcome="unknown")
    assert (cluster.list_alarms().silent_count, cluster.get_alarm(2).group_id) == (2, None)


def test_an_assigned_silence_stays_listed_until_it_is_closed(cluster):
    cluster.set_time(4)
    cluster.wait_for(lambda: cluster.list_alarms().silent_count == 3)
    cluster.run_action(commands.AssignAlarms, "1-s1", "2-s1", assignee="North")
    cluster.report_nights(1, "Q", 4)
    cluster.run_command(commands.RevokeSensors([cluster.sensors[2].name]))
    cluster.scheduler.run_for(10)

    def list_silences():
        return sorted(cell for cell in cluster.list_cells("state", "status", "group_id") if "-s" in cell)

    assert list_silences() == ["1-s1 clear assigned None", "2-s1 clear assigned None"]
    cluster.close_alarms("1-s1", "2-s1", outcome="unknown")
    assert list_silences() == []


def test_a_repair_time_covers_every_reading_in_the_clusters_zone():
    calendar, midnight_s = load_calendar("Europe/Oslo"), 1_792_879_200  # of 2026-10-25, which has 25 hours
    texts = "2026-10-25", "yesterday", "2026-10-25 02:30", "2026-10-25T02:30Z"
    ranges_s = [parse_repair_time(text, calendar, midnight_s + 30 * 3600) for text in texts]
    hours = [tuple((time_s - midnight_s) / 3600 for time_s in range_s) for range_s in ranges_s]
    assert hours == [(0, 25), (0, 25), (2.5, 3.5), (4.5, 4.5)]


@pytest.mark.parametrize("text", ["now", " Today", "yesterday", "2026-10-25 02:30"])
def test_the_logged_repair_time_means_the_same_a_week_later(text):
    calendar, now_s = load_calendar("Europe/Oslo"), 1_792_987_200
    logged = resolve_relative_time(text, calendar, now_s)
    assert parse_repair_time(logged, calendar, now_s + 7 * 86400) == parse_repair_time(text, calendar, now_s)


@pytest.mark.parametrize("lost_id", ["0-1", "0-g1"])
def test_the_refusal_of_an_id_that_a_restore_has_lost_names_the_new_one(lost_id):
    cluster = DispatchCluster()
    backup = cluster.take_backup()
    cluster.report_nights(0, "LLL")
    cluster.restore_after_disk_loss(backup)
    cluster.wait_for(cluster.get_alarm)
    new_id = f"{lost_id}r1000000"
    with pytest.raises(InputError, match=f"began at {format_day(-2)} 02:00:00Z, use '.*{new_id}'"):
        cluster.close_alarms(lost_id)
    cluster.close_alarms(new_id)
