"""A night's score does not depend on how its clips are split into batches, nor on an upgrade."""

import random
from itertools import pairwise

import pytest
from msgspec.structs import replace

from maskvote.cloud.field.sensor_nights import build_nights, date_journal
from maskvote.field.night_calendar import DAY_S, HOUR_S, load_calendar
from maskvote.field.nights import THRESHOLD_BIN, Night, ScoreGroup, summarize_scores
from maskvote.sensor.batching import score_batch
from tests.field.alarm_harness import SCORE_BINS, AlarmCluster, create_batch, get_time_s


def create_scored_batch(bins, time_s=0):
    return score_batch(create_batch("Q", time_s, len(bins)), [(score_bin, False) for score_bin in bins])


def summarize_batches(parts):
    batches = map(create_scored_batch, parts)
    return summarize_scores(
        [ScoreGroup(batch.score_bin, False, batch.clip_count, batch.positive_count) for batch in batches]
    )[0]


def split_randomly(rng, bins):
    stops = sorted({0, len(bins), *(rng.randrange(len(bins)) for _ in range(rng.randrange(5)))})
    return [bins[start:stop] for start, stop in pairwise(stops)]


def get_median(bins):
    return sorted(bins)[(len(bins) - 1) // 2]


def test_any_split_gives_the_sign_of_the_median_of_all_clips():
    rng = random.Random(1)
    for _ in range(3000):
        bins = [rng.randint(100, 157) for _ in range(rng.randint(1, 14))]
        score_bin = summarize_batches(split_randomly(rng, bins))
        assert (score_bin > THRESHOLD_BIN) == (get_median(bins) > THRESHOLD_BIN)


def test_a_leak_and_a_background_of_one_level_each_give_the_exact_median():
    rng = random.Random(2)
    for _ in range(3000):
        bins = rng.choices([rng.randint(1, 128), rng.randint(129, 255)], k=rng.randint(1, 14))
        assert summarize_batches(split_randomly(rng, bins)) == get_median(bins)


def test_batches_of_one_level_each_give_the_exact_median():
    rng = random.Random(3)
    for _ in range(3000):
        parts = [[rng.randint(100, 157)] * rng.randint(1, 6) for _ in range(rng.randint(1, 5))]
        assert summarize_batches(parts) == get_median([score_bin for part in parts for score_bin in part])


def test_counts_that_contradict_their_median_give_one_of_the_medians():
    rng = random.Random(4)
    for _ in range(3000):
        counts = [rng.randint(1, 5) for _ in range(rng.randint(1, 4))]
        groups = [ScoreGroup(rng.randint(126, 131), False, count, rng.randint(0, count)) for count in counts]
        assert summarize_scores(groups)[0] in {group.score_bin for group in groups}


@pytest.mark.parametrize(
    ("parts", "expected"), [(("QQQLLL", "LLLLL"), ["1 leak"]), (("LLLLQQ", "QQQQQ"), [])]
)
def test_a_night_of_two_batches_alarms_as_most_of_its_clips_do(parts, expected):
    cluster = AlarmCluster()
    batches = [
        create_scored_batch([SCORE_BINS[letter] for letter in part], get_time_s(day, hour))
        for day in range(-3, 0)
        for hour, part in zip((-4, 2), parts, strict=True)
    ]
    cluster.report_batches(0, batches)
    assert cluster.list_history() == expected


@pytest.mark.parametrize("time_zone", ["UTC", "Asia/Tokyo", "America/Los_Angeles"])
@pytest.mark.parametrize(("hour", "span_hours"), [(2, 0), (13, 0), (22, 0), (22, 4)])
def test_clips_of_migrated_nights_count_once_when_the_sensor_reports_them_again(time_zone, hour, span_hours):
    cluster, calendar = AlarmCluster(), load_calendar(time_zone)
    starts_s = [get_time_s(day, hour) for day in (-9, -6, -3)]
    batches = [create_batch("L", start_s, 2) for start_s in starts_s]
    cluster.report_batches(
        0, [replace(batch, declared_end_s=batch.declared_start_s + span_hours * HOUR_S) for batch in batches]
    )
    unreported_day = get_time_s(-13) // DAY_S
    days = {
        unreported_day,
        *((start_s + hours * HOUR_S) // DAY_S for start_s in starts_s for hours in (0, span_hours)),
    }
    migrated = [Night(day * DAY_S, SCORE_BINS["L"], False, day) for day in sorted(days)]
    now_s = get_time_s(0, 8)
    journals = [date_journal(journal, calendar, now_s) for journal in cluster.leader.reports.read_journals(0)]
    nights = build_nights(journals, migrated, calendar, now_s).nights
    assert nights == [migrated[0], *build_nights(journals, [], calendar, now_s).nights] and len(nights) == 4
