"""When a night counts, and what `alarms` and `evaluate` list."""

from datetime import date, datetime

import pytest

from maskvote.cloud.field import update_scheduler
from maskvote.cloud.reports import records
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.field.night_calendar import DAY_S, HOUR_S, NIGHT_END_HOUR, load_calendar, parse_time_zone
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import BatchSource
from maskvote.protocol.sensor_messages import FetchRequest
from tests.field.alarm_harness import MIDNIGHT_S, AlarmCluster, create_batch, get_time_s
from tests.reports.report_harness import restart_machines

LEAK, NO_LEAK = LabelValue.LEAK, LabelValue.NO_LEAK


@pytest.mark.parametrize(("day", "hour_count"), [(date(2027, 3, 28), 23), (date(2027, 10, 31), 25)])
def test_a_night_follows_daylight_saving_time(day, hour_count):
    calendar, number = load_calendar("Europe/Oslo"), (day - date(1970, 1, 1)).days
    start_s, end_s = (calendar.get_time_s(night, NIGHT_END_HOUR) for night in (number - 1, number))
    assert end_s - start_s == hour_count * HOUR_S and datetime.fromtimestamp(end_s, calendar.zone).hour == 12
    offsets = [calendar.get_night(time_s) - number for time_s in (start_s - 1, start_s, end_s - 1, end_s)]
    assert offsets == [-1, 0, 0, 1]


@pytest.mark.parametrize("name", ["", "Oslo", "Europe", "../x", "+01:00", "a\0"])
def test_an_unknown_time_zone_is_refused(name):
    with pytest.raises(InputError, match="expected an IANA name"):
        parse_time_zone(name)


@pytest.mark.parametrize("time_zone", ["UTC", "Europe/Moscow", "Pacific/Auckland", "America/Los_Angeles"])
def test_three_nights_raise_an_alarm_on_the_third_morning(time_zone):
    cluster, calendar = AlarmCluster(), load_calendar(time_zone)
    cluster.run_command(commands.Configure(time_zone=time_zone))
    states = []
    for day, letter in enumerate("QLLLQQ", 2):
        offset_hours = (calendar.get_time_s(MIDNIGHT_S // DAY_S + day, 0) - get_time_s(day, 0)) / HOUR_S
        cluster.set_time(day, 4.5 + offset_hours)
        cluster.report_batches(
            0, [create_batch(letter, get_time_s(day, hour + offset_hours)) for hour in (-1, 0.5, 2, 4)]
        )
        cluster.set_time(day, 5 + offset_hours)
        states.append(cluster.get_alarm() and cluster.get_alarm().state)
    assert states == [None, None, None, "leak", "leak", None]


@pytest.mark.parametrize(("hour", "usual_count"), [(3, 1), (8, 5)])
@pytest.mark.parametrize(("letters", "expected"), [("QLLLQ", []), ("LLLQQL", ["1 leak"])])
def test_the_first_clip_of_a_night_changes_no_alarm(hour, usual_count, letters, expected):
    cluster = AlarmCluster()
    cluster.report_nights(0, letters[:-2], clip_count=usual_count)
    cluster.set_time(1, hour)
    cluster.report_nights(0, letters[-2], 1)
    cluster.scheduler.run_for(20)
    cluster.report_nights(0, letters[-1], 1, clip_count=4)
    cluster.set_time(1, 13)
    assert cluster.list_history() == expected


@pytest.mark.parametrize("clip_count", [1, 3])
def test_a_short_night_counts_once_its_missing_clips_cannot_matter(clip_count):
    cluster = AlarmCluster()
    cluster.report_nights(0, "LL", -1, clip_count=5)
    cluster.report_nights(0, "L", clip_count=clip_count)
    assert bool(cluster.get_alarm()) == (clip_count == 3)
    cluster.set_time(0, 13)
    cluster.run_fetch(0)
    assert cluster.list_history() == ["1 leak"]


short_night_cases = pytest.mark.parametrize(
    ("letters", "before", "after"), [("LLL", [], ["1 leak"]), ("LLLQQ", ["1 leak"], ["1 leak", "1 clear"])]
)


@short_night_cases
def test_a_short_night_awaits_a_report_after_noon_despite_restarts_and_contacts(letters, before, after):
    """At 15:00, the sensor may still hold a batch from before noon."""
    cluster = AlarmCluster()
    cluster.report_nights(0, letters[:-1], -1, clip_count=5)
    cluster.report_nights(0, letters[-1])
    for hour in (15, 22):
        restart_machines(*cluster.clouds)
        cluster.set_time(0, hour)
        cluster.scheduler.run_for(20)
        if hour == 15:
            cluster.get_relay(0).handle_fetch(0, FetchRequest(0))
            cluster.scheduler.run_for(20)
        assert [cluster.list_history(cloud=index) for index in range(3)] == [before] * 3
        assert cluster.leader.dispatch.records.read_nights(0).extremes
    cluster.run_fetch(0)
    assert [cluster.list_history(cloud=index) for index in range(3)] == [after] * 3
    assert not cluster.leader.dispatch.records.read_nights(0).extremes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
@short_night_cases
def test_a_short_night_counts_at_a_contact_after_its_last_batch_has_closed(letters, before, after):
    """A sensor without a new clip sends no report. At 15:00, it may still hold a batch from before noon."""
    cluster = AlarmCluster()
    cluster.report_nights(0, letters[:-1], -1, clip_count=5)
    cluster.report_nights(0, letters[-1])
    for hour, expected in ((15, before), (22, after)):
        restart_machines(*cluster.clouds)
        cluster.set_time(0, hour)
        cluster.scheduler.run_for(20)
        assert cluster.list_history() == before
        cluster.get_relay(0).handle_fetch(0, FetchRequest(0))
        cluster.scheduler.run_for(20)
        assert [cluster.list_history(cloud=index) for index in range(3)] == [expected] * 3
        assert bool(cluster.leader.dispatch.records.read_nights(0).extremes) == (expected == before)


@pytest.mark.parametrize(("letters", "expected"), [("QQLLLQL", []), ("LLLQQLL", ["1 leak"])])
def test_a_contact_that_overtakes_the_clips_of_a_night_changes_no_alarm(letters, expected):
    """The contact is ahead of a backlog or forged. Night 0 gets its other clips together with night 1."""
    cluster = AlarmCluster()
    cluster.report_nights(0, letters[:4], -1, clip_count=4)
    cluster.report_nights(0, letters[4])
    cluster.set_time(1, 6)
    cluster.get_relay(0).handle_fetch(0, FetchRequest(0))
    cluster.scheduler.run_for(20)
    late_batches = [create_batch(letters[5 + day], get_time_s(day, 3), clip_count=3 + day) for day in (0, 1)]
    cluster.report_batches(0, late_batches)
    cluster.scheduler.run_for(20)
    assert [cluster.list_history(cloud=index) for index in range(3)] == [expected] * 3


def report_cut_backlog(cluster, letters, first_letter):
    """The report ends after the first of the three clips of night -2."""
    batches = [
        create_batch(letter, get_time_s(day), clip_count=3)
        for day, letter in enumerate(letters, -2 - len(letters))
    ]
    cluster.report_batches(0, [*batches, create_batch(first_letter, get_time_s(-2, 1))])
    cluster.scheduler.run_for(20)


@pytest.mark.parametrize(
    ("letters", "first_letter", "later_letters", "has_alarm"),
    [("LLLQ", "Q", "LLL", True), ("QQLL", "L", "QLL", False)],
)
def test_a_night_that_a_report_of_a_backlog_has_cut_counts_whole(
    letters, first_letter, later_letters, has_alarm
):
    cluster = AlarmCluster()
    report_cut_backlog(cluster, letters, first_letter)
    batches = [
        create_batch(letter, get_time_s(day, 3), clip_count=3 - (day == -2))
        for day, letter in enumerate(later_letters, -2)
    ]
    cluster.report_batches(0, batches)
    cluster.scheduler.run_for(20)
    assert (cluster.list_alarms().leak_count, len(cluster.list_history())) == (has_alarm, has_alarm)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_a_night_that_a_report_has_cut_counts_whole_after_a_long_pause():
    cluster = AlarmCluster()
    report_cut_backlog(cluster, "QQLL", "L")
    cluster.set_time(0, 11)
    later = [create_batch(letter, get_time_s(day, 3), 2) for day, letter in enumerate("QLL", -2)]
    cluster.report_batches(0, later)
    cluster.scheduler.run_for(20)
    assert cluster.list_history() == []


def test_a_short_last_night_of_a_backlog_counts_after_two_hours():
    cluster = AlarmCluster()
    report_cut_backlog(cluster, "QQLL", "L")
    cluster.set_time(0, 10.1)
    cluster.scheduler.run_for(20)
    assert cluster.list_alarms().leak_count == 1


def test_a_backlog_of_quiet_sensors_delays_no_alarm(monkeypatch):
    cluster = AlarmCluster(3, 12)
    for sensor in range(12):
        cluster.report_nights(sensor, "Q" if sensor else "LL", -1)
    monkeypatch.setattr(update_scheduler, "UPDATES_PER_STEP", 1)
    monkeypatch.setattr(update_scheduler, "STEP_DELAY_S", 9)
    for sensor in reversed(range(12)):
        cluster.report_nights(sensor, "Q" if sensor else "L")
    cluster.scheduler.run_for(9)
    assert cluster.get_alarm() and not cluster.find_leader().node.field.monitor.is_idle


def test_an_import_without_alarms_is_evaluated_and_raises_none():
    cluster = AlarmCluster()
    cluster.report_batches(
        0, [create_batch("L", get_time_s(-age), 2, BatchSource.IMPORT) for age in range(4)]
    )
    cluster.import_labels((0, -9, 0, LEAK))
    assert (cluster.list_history(), cluster.evaluate_fleet().clip_count) == ([], 8)


def test_nights_counts_those_with_clips_and_a_silence_is_a_second_alarm():
    cluster = AlarmCluster()
    cluster.report_nights(0, "QL LL  L")
    cluster.set_time(9)
    alarm, view = cluster.get_alarm(), cluster.list_alarms()
    assert (alarm.state, alarm.night_count, alarm.note) == ("leak", 4, "no radio contact")
    assert (view.leak_count, view.silent_count) == (1, 3)
    assert [row.state for row in view.alarms] == ["leak", "silent", "silent", "silent"]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ([(-4, -1, LEAK), (0, 0, NO_LEAK)], "leak"),
        ([(0, 0, NO_LEAK)], "no_leak"),
        ([(-4, 0, LEAK), (-4, 0, NO_LEAK)], "no_leak"),
        ([(-9, -5, LEAK), (2, 9, NO_LEAK)], None),
    ],
)
def test_the_label_is_what_a_crew_has_found_since_the_start(rows, expected):
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLLLL")
    cluster.report_nights(1, "FFF")
    cluster.import_labels(*((0, *row) for row in rows))
    assert cluster.get_alarm().label == expected
    assert cluster.list_alarms().alarms.index(cluster.get_alarm()) == bool(expected)


@pytest.mark.parametrize(("letter", "note"), [(" ", "no recent recordings"), ("-", "no scores")])
def test_a_sensor_with_contact_and_no_scores_is_silent_after_three_nights(letter, note):
    """Its first contact is on day -1 at 08:00."""
    cluster, notes = AlarmCluster(), []
    for day, hour in ((0, 8), (1, 8), (2, 7), (2, 9)):
        cluster.set_time(day, hour)
        cluster.report_nights(0, letter, day)
        cluster.run_fetch(0)
        cluster.scheduler.run_for(20)
        restart_machines(*cluster.clouds)
        cluster.scheduler.run_for(20)
        notes.append(cluster.get_alarm() and cluster.get_alarm().note)
    assert notes == [None] * 3 + [note]


def test_a_sensor_is_silent_two_days_after_its_enrollment():
    cluster, listed = AlarmCluster(), []
    cluster.set_time(9)
    cluster.run_command(commands.EnrollSensors(["new"], cluster.take_snapshot().district_names[:1]))
    cluster.deploy_release()  # Its version adopts the new fleet.
    for hour in (9, 55, 57):
        cluster.set_time(9, hour)
        listed.append(any(row.sensor_id == "new" for row in cluster.list_alarms().alarms))
    assert listed == [False, False, True]


@pytest.mark.parametrize("downtime_days", [0, 1])
def test_a_restarted_cloud_lists_the_silent_sensors_of_an_unreported_district(downtime_days):
    cluster = AlarmCluster(5, 5)
    cluster.report_nights(0, "Q", -9)
    cluster.wait_for(cluster.get_alarm)
    cluster.scheduler.run_for(5)
    for machine in (*cluster.gateways[:2], *cluster.clouds):
        machine.cut_power()
    cluster.set_time(downtime_days, 9)
    restart_machines(*cluster.clouds)
    cluster.scheduler.run_for(20)
    assert cluster.get_alarm().note == "no recent recordings"
    assert cluster.list_alarms().unreported_districts == cluster.take_snapshot().district_names[:2]


def test_each_clip_of_a_dead_sensor_expires_after_90_days():
    cluster, figures = AlarmCluster(), []
    cluster.report_nights(0, "LLLQQQQL")
    cluster.import_labels((0, -7, -4, LEAK), (0, -3, 0, NO_LEAK))
    for day in (1, 80, 84, 89, 91):
        cluster.set_time(day)
        row = cluster.evaluate_fleet()
        figures.append((row.clip_count, row.leak_recall, row.false_positive_rate))
    assert figures == [(8, 75, 25), (8, 75, 25), (6, 50, 25), (1, None, 100), (0, None, None)]


def test_the_evaluation_follows_the_labels_without_contact():
    cluster, counts = AlarmCluster(), []
    cluster.report_nights(0, "LLLLL")
    for row in ((0, -4, -2, LEAK), (1, -4, 0, LEAK), (0, -4, -4, LabelValue.UNKNOWN), (0, -2, 0, NO_LEAK)):
        cluster.import_labels(row)
        counts.append(cluster.take_snapshot().summaries["evaluation"][0].tolist())
    assert counts == [[0, 0, 0, 3], [0, 0, 0, 3], [0, 0, 0, 2], [0, 0, 3, 1]]


@pytest.mark.parametrize(("days", "expected_count"), [([-5, -4, 3650], 2), ([-201, -200, -199], 0)])
def test_the_evaluation_covers_the_90_days_before_the_present(days, expected_count):
    cluster = AlarmCluster()
    cluster.report_batches(0, [create_batch("L", get_time_s(day)) for day in days])
    cluster.import_labels((0, -300, 0, LEAK))
    assert cluster.evaluate_fleet().clip_count == expected_count


def test_the_evaluation_omits_the_clips_that_had_labels_before_a_trained_release():
    cluster = AlarmCluster()
    cluster.report_nights(0, "LLLLL", last_day=-3)
    cluster.import_labels((0, -7, -5, LEAK))
    previous = cluster.take_snapshot().release_number
    cluster.run_command(commands.RollBack(1))
    cluster.wait_for(lambda: cluster.take_snapshot().release_number != previous)
    cluster.import_labels((0, -7, 0, LEAK))
    assert cluster.evaluate_fleet().clip_count == 0
    cluster.rescore_nights(0, "LLLLL")
    assert cluster.evaluate_fleet().clip_count == 2


def test_a_weekly_recorders_leak_raises_an_alarm_after_three_recorded_nights():
    cluster, states = AlarmCluster(), []
    for day in (0, 7, 14):
        cluster.set_time(day)
        cluster.report_nights(0, "L", last_day=day)
        states.append((alarm := cluster.get_alarm()) and alarm.state)
    assert states == [None, None, "leak"] and alarm.night_count == 3


def test_a_short_leak_that_one_gateway_withholds_enters_the_history_with_the_other_gateways_copy():
    cluster = AlarmCluster()
    cluster.report_nights(0, "Q", last_day=-6)
    cluster.scripts[0].batches += [
        create_batch(letter, get_time_s(day)) for day, letter in enumerate("LLLQQQ", -5)
    ]
    cluster.run_fetch(0, 4)
    cluster.run_fetch(0, 1, gateway=1)
    assert [row.split()[1] for row in cluster.list_history()] == ["leak", "clear"]


def test_an_alarm_and_the_evaluation_have_the_reported_figures():
    cluster = AlarmCluster(3, 4)
    cluster.deploy_release()
    for sensor in range(4):
        cluster.scripts[sensor].release = cluster.take_snapshot().release_number
        cluster.report_nights(sensor, "QQQQLLLL" if sensor == 2 else "Q" * 8)
    cluster.import_labels((2, -7, -5, NO_LEAK), (2, -4, 0, LEAK))
    (alarm,) = cluster.list_alarms().alarms
    assert (alarm.sensor_id, alarm.state, alarm.label) == (cluster.sensors[2].name, "leak", "leak")
    assert (alarm.score, alarm.start_s) == (3, get_time_s(-3))
    fleet = cluster.evaluate_fleet()
    assert (fleet.release_share, fleet.clip_count, fleet.leak_recall, fleet.alarm_rate) == (100, 8, 80, 25)


@pytest.mark.parametrize("clip_count", [1, 2])
def test_an_alarm_counts_its_nights_beyond_the_retained_ones(monkeypatch, clip_count):
    """Each clip is a batch. The quiet nights before the alarm, and the night without clips, do not count."""
    monkeypatch.setattr(records, "RETAINED_DAY_COUNT", 8)  # in place of 91
    cluster = AlarmCluster()
    for day, letter in enumerate("QQLLL LLLLLLLLLL"):
        cluster.set_time(day)
        hours = (-1, 2)[:clip_count] if letter != " " else ()
        cluster.report_batches(0, [create_batch(letter, get_time_s(day, hour)) for hour in hours])
    cluster.clouds[0].restore_disk({})
    cluster.clouds[0].boot()
    cluster.scheduler.run_for(30)
    assert len(cluster.leader.dispatch.records.read_nights(0).nights) == 8
    assert [cluster.get_alarm(cloud=index).night_count for index in range(3)] == [13] * 3


@pytest.mark.parametrize("has_labels", [False, True])
def test_the_silence_of_a_sensor_of_0_3_0_names_its_cause_until_its_upgrade(has_labels):
    """Such a sensor sends no report, so it can raise no leak alarm."""
    cluster = AlarmCluster()
    if has_labels:
        cluster.import_labels((0, -9, 0, 1))
    for day in range(1, 6):
        cluster.set_time(day)
        cluster.get_relay(0).handle_fetch(0, FetchRequest(0))
        cluster.scheduler.run_for(12)
    assert "before 0.4.0" in cluster.get_alarm().note
    cluster.report_nights(0, "Q", 5)
    assert cluster.get_alarm() is None
