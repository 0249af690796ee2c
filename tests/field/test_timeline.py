"""The bounds and estimates of stamps, and the nights and label ranges of batches."""

import random

import pytest

from maskvote.field.dating import date_batches
from maskvote.field.night_calendar import DAY_S, HOUR_S, load_calendar
from maskvote.field.timeline import Timeline
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource, Stamp

FIRST_DAY = 20_000
ORIGIN_S = FIRST_DAY * DAY_S


@pytest.mark.parametrize("seed", range(100))
def test_bounds_contain_the_true_time_under_drift_early_wakes_old_tokens_and_delays(seed):
    rng = random.Random(seed)
    rate, boot, elapsed_s, time_s, samples = 1 + rng.uniform(-4e-4, 4e-4), 1, 0.0, ORIGIN_S, []
    for _ in range(60):
        duration_s, is_boot = rng.choice([90, 700, 9000, 80_000]), rng.random() < 0.3
        elapsed_s += duration_s * (rng.uniform(0, 3) if is_boot else rate)
        boot, time_s = boot + is_boot, time_s + duration_s
        samples.append((Stamp(boot, int(elapsed_s // 60)), time_s))
    tokens, arrivals = (
        [
            (stamp, true_s + sign * rng.choice([0, 0, 10**5]))
            for stamp, true_s in samples
            if rng.random() < 0.4
        ]
        for sign in (-1, 1)
    )
    timeline = Timeline(tokens, arrivals, time_s)
    for stamp, true_s in samples:
        earliest_s, estimate_s, latest_s = timeline.date_stamp(stamp)
        assert earliest_s <= true_s <= latest_s and earliest_s <= estimate_s <= latest_s
        if (stamp, true_s) in tokens and (stamp, true_s) in arrivals:
            assert latest_s - earliest_s <= 300


def test_reports_that_a_gateway_has_queued_are_spread_by_the_planned_sleeps():
    stamps = [Stamp(1 + day, 1440 * day) for day in range(5)]
    end_s = ORIGIN_S + 4 * DAY_S
    timeline = Timeline([(stamps[0], ORIGIN_S)], [(stamp, end_s) for stamp in stamps], end_s)
    assert [timeline.date_stamp(stamp)[1] for stamp in stamps] == list(range(ORIGIN_S, end_s + 1, DAY_S))


@pytest.mark.parametrize(
    "has_receipt_times",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="README.md#known-issues"))],
)
@pytest.mark.parametrize("outage_days", [range(2, 3), range(4, 5), range(2, 5)])
def test_a_backhaul_outage_past_noon_moves_no_stamped_batch_to_a_later_night(outage_days, has_receipt_times):
    """The sensor boots daily at 02:00, although it had planned a sleep of one hour.

    A gateway that restarts twice in the outage lacks the times of receipt before its last restart.
    """
    stamps = [Stamp(1 + day, 60 * day) for day in range(5)]
    outage_hours = 24 * outage_days[0] + 1, 24 * outage_days[-1] + 14
    tokens, arrivals = (
        [
            (stamp, ORIGIN_S + HOUR_S * (hour if day in outage_days else 24 * day + 2))
            for day, stamp in enumerate(stamps)
        ]
        for hour in outage_hours
    )
    batches = [Batch(BatchSource.STAMPS, stamp, stamp, 1) for stamp in stamps]
    receipt_times_s = {
        stamps[day]: ORIGIN_S + HOUR_S * (24 * day + 2) for day in outage_days if has_receipt_times
    }
    dates = date_batches(
        Timeline(tokens, arrivals, arrivals[-1][1], receipt_times_s), batches, load_calendar()
    )
    assert [date.night - FIRST_DAY for date in dates] == list(range(5))


def date_scans(scans, delay_s=0):
    """Each scan is (hour, its batches' hours by their files). Each is a boot, with a token and a report."""
    anchors, batches, start = [], [], UNKNOWN_STAMP
    for boot, (hour, file_hours) in enumerate(scans, 1):
        anchors.append((end := Stamp(boot, round(60 * hour)), ORIGIN_S + round(hour * HOUR_S)))
        for file_hour in file_hours:
            batches.append(
                Batch(
                    BatchSource.FILE_TIMES,
                    start,
                    end,
                    1,
                    *[ORIGIN_S + round(file_hour * HOUR_S)] * 2,
                    clock_minutes=anchors[-1][1] // 60,
                )
            )
        start = end
    arrivals = [(stamp, time_s + delay_s) for stamp, time_s in anchors]
    return date_batches(Timeline(anchors, arrivals, arrivals[-1][1]), batches, load_calendar())


@pytest.mark.parametrize("jitter_hours", [0, 1.5])
def test_right_file_times_are_the_label_ranges(jitter_hours):
    hours = [24 * day + 2 + random.Random(day).uniform(0, jitter_hours) for day in range(30)]
    dates = date_scans([(hour // 24 * 24 + 16, [hour]) for hour in hours])
    assert [date.night for date in dates] == list(range(FIRST_DAY, FIRST_DAY + 30))
    assert all(
        (date.time_s, *date.clip_times[:2]) == (ORIGIN_S + round(hour * HOUR_S),) * 3
        for date, hour in zip(dates, hours, strict=True)
    )


@pytest.mark.parametrize("wake_hour", [6, 16, 23])
@pytest.mark.parametrize("step_hours", [-9600, -72, -30, -24, -13, -5, 5, 13, 24, 30, 72, 9600])
def test_a_step_of_the_recorder_gives_no_clip_a_range_without_its_time(wake_hour, step_hours):
    dates = date_scans([(24 * day + wake_hour, [24 * day + 2 + step_hours * (day > 3)]) for day in range(10)])
    for day, date in enumerate(dates):
        assert date.clip_times.earliest_s <= ORIGIN_S + day * DAY_S + 2 * HOUR_S <= date.clip_times.latest_s
    assert len({date.night for date in dates}) == 10


def test_files_that_come_late_keep_their_nights():
    dates = date_scans([(255, []), (255.1, [122, 146]), (255.2, [170]), (255.3, [194]), (255.4, [194.1])])
    assert [date.night - FIRST_DAY for date in dates] == [5, 6, 7, 8, 8]


def test_copied_old_clips_are_outliers_without_the_label_of_their_arrival():
    dates = date_scans([(246, [242]), (270, [26, 50, 266]), (275, [74]), (294, [290])])
    assert [not date.is_confirmed for date in dates] == [False, True, True, False, True, False]
    assert all(
        date.clip_times.earliest_s <= ORIGIN_S + 74 * HOUR_S for date in dates if not date.is_confirmed
    )


@pytest.mark.parametrize("seed", range(100))
def test_arbitrary_stamps_and_file_times_get_valid_dates(seed):
    rng = random.Random(seed)

    def draw_stamps(count):
        return sorted(Stamp(rng.randrange(4), rng.choice([0, 5, 2000, 2**31 - 1])) for _ in range(count))

    tokens, arrivals = (
        [(stamp, ORIGIN_S - rng.randrange(10**6)) for stamp in draw_stamps(4)] for _ in range(2)
    )
    times_s = [0, 9, ORIGIN_S - DAY_S, ORIGIN_S, 2**32 - 1]
    batches = [
        Batch(BatchSource(rng.randrange(4)), *draw_stamps(2), 1, *sorted(rng.choices(times_s, k=2)))
        for _ in range(30)
    ]
    dates = date_batches(Timeline(tokens, arrivals, ORIGIN_S), batches, load_calendar())
    assert len(dates) == 30 and all(0 <= date.time_s < 2**32 and date.night < 2**16 for date in dates)


@pytest.mark.parametrize("delay_s", [240, 720, 40_000])
def test_delayed_reports_do_not_widen_the_ranges_of_right_file_times(delay_s):
    dates = date_scans([(24 * day + 6, [24 * day + 2]) for day in range(4)], delay_s)
    assert [date.clip_times[:2] for date in dates] == [
        (ORIGIN_S + day * DAY_S + 7200,) * 2 for day in range(4)
    ]


@pytest.mark.parametrize("interval_s", [60, 1200, 3 * HOUR_S])
@pytest.mark.parametrize("has_new_tokens", [True, False], ids=["busy_cloud", "outage"])
def test_a_slowly_forwarded_backlog_keeps_its_nights_apart(interval_s, has_new_tokens):
    """The sensor boots at 02:00 as planned. The reports of days 3 to 5 arrive from 02:10 of day 5 on."""
    stamps = [Stamp(1 + day, 1440 * day) for day in range(6)]
    times_s = [ORIGIN_S + DAY_S * day + 2 * HOUR_S for day in range(6)]
    token_times_s = times_s[:5] if has_new_tokens else times_s[:3] + [times_s[2] + HOUR_S] * 2
    arrival_times_s = times_s[:3] + [times_s[5] + 600 + interval_s * index for index in range(3)]
    tokens, arrivals = (list(zip(stamps, times, strict=False)) for times in (token_times_s, arrival_times_s))
    batches = [Batch(BatchSource.STAMPS, stamp, stamp, 1) for stamp in stamps]
    dates = date_batches(Timeline(tokens, arrivals, arrival_times_s[-1]), batches, load_calendar())
    assert [date.night - FIRST_DAY for date in dates] == list(range(6))


@pytest.mark.parametrize("token_count", [0, 3])
def test_timely_reports_keep_their_arrivals_if_sleeps_end_early(token_count):
    """After three days as planned, a recorder boots the sensor hourly, which plans sleeps of 12 hours."""
    stamps = [Stamp(1 + index, 1440 * min(index, 2) + 720 * max(index - 2, 0)) for index in range(8)]
    times_s = [ORIGIN_S + DAY_S * min(index, 2) + HOUR_S * max(index - 2, 0) for index in range(8)]
    arrivals = list(zip(stamps, times_s, strict=True))
    timeline = Timeline(arrivals[:token_count], arrivals, times_s[-1])
    assert [timeline.date_stamp(stamp)[1] for stamp in stamps] == times_s


@pytest.mark.parametrize(("boot", "expected_s"), [(3, DAY_S), (2, 2 * DAY_S)], ids=["own_boot", "same_boot"])
def test_a_lying_gateway_backdates_a_report_no_further_than_the_other_gateway_allows(boot, expected_s):
    stamps = [Stamp(1, 0), Stamp(2, 1440), Stamp(boot, 1441), Stamp(4, 2880)]
    times_s = [ORIGIN_S + DAY_S * day for day in (1, 2, 2, 3)]
    timeline = Timeline([], list(zip(stamps, times_s, strict=True)), times_s[-1], {stamps[1]: 60})
    assert timeline.date_stamp(stamps[1])[1] == pytest.approx(ORIGIN_S + expected_s, abs=180)
