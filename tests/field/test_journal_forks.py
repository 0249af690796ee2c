"""A sensor that continues from a disk image changes no date of its earlier clips."""

import random

import pytest

from maskvote.cloud.reports.records import Record
from maskvote.field.night_calendar import DAY_S, load_calendar
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp

FIRST_CLIP_S, NIGHT_COUNT = 22_000 * DAY_S + 7200, 12


def add_report(record, stamp, time_s, number=None, has_token=True):
    """Without `number`, the report has no batch."""
    batches = () if number is None else (Batch(BatchSource.STAMPS, stamp, stamp, 1),)
    token = HeldToken(b"", stamp) if has_token else None
    record.add_report(Report(b"jid", stamp, 0, number or 0, batches, token), time_s, time_s)


def get_dates(record):
    (journal,) = record.list_journals()
    _, dates = journal.date_batches(load_calendar(), FIRST_CLIP_S + 60 * DAY_S)
    return {stored.received_s: date for stored, date in zip(journal.batches, dates, strict=True)}


@pytest.mark.parametrize(
    ("has_batch", "has_token"), [(True, True), (True, False), (False, True), (False, False)]
)
def test_reports_from_a_disk_image_move_no_earlier_night(has_batch, has_token):
    for seed in range(50):
        rng, record = random.Random(seed), Record()
        for day in range(NIGHT_COUNT):
            add_report(record, Stamp(1 + day, 1440 * day), FIRST_CLIP_S + DAY_S * day, day)
        expected = get_dates(record)
        image_day, time_s = (
            rng.randrange(NIGHT_COUNT - 3),
            FIRST_CLIP_S + DAY_S * rng.randrange(NIGHT_COUNT, 40),
        )
        stamp = Stamp(image_day + 2, 1440 * image_day + rng.randrange(1441, 6000))
        add_report(record, stamp, time_s, image_day + 1 if has_batch else None, has_token)
        dates = get_dates(record)
        assert [dates[key].night for key in expected] == [date.night for date in expected.values()], seed
        assert all(times.earliest_s <= key <= times.latest_s for key, (_, _, times, _) in dates.items()), seed
        assert not has_batch or dates[time_s].night == load_calendar().get_night(time_s)


def test_a_delayed_report_keeps_the_bounds_of_its_neighbors():
    record = Record()
    for day in range(4):
        arrival_s = FIRST_CLIP_S + DAY_S * (9 if day == 1 else day)
        add_report(record, Stamp(1 + day, 1440 * day), arrival_s, day, has_token=day != 1)
    times = get_dates(record)[FIRST_CLIP_S + 9 * DAY_S].clip_times
    assert times.earliest_s >= FIRST_CLIP_S - 60 and times.latest_s <= FIRST_CLIP_S + 2 * DAY_S + 60
