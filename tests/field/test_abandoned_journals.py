"""A gateway that withholds or repeats reports of an abandoned journal changes no night or label."""

import pytest

from maskvote.cloud.field.sensor_nights import build_nights, date_journal
from maskvote.cloud.reports.records import Record
from maskvote.field.night_calendar import DAY_S, HOUR_S, load_calendar
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp

FIRST_CLIP_S, QUIET_BIN, LOUD_BIN = 22_000 * DAY_S + 2 * HOUR_S, 100, 160


def add_night(record, journal_id, number, score_bin, arrival_day, token_day, release=1):
    """Each night is another boot, so only its token bounds it from below. `token_day` may be None."""
    stamp, arrival_s = Stamp(1 + number, 1440 * number), FIRST_CLIP_S + round(arrival_day * DAY_S)
    batch = Batch(BatchSource.STAMPS, stamp, stamp, 1, score_bin=score_bin)
    token, token_s = (
        (None, None) if token_day is None else (HeldToken(b"", stamp), FIRST_CLIP_S + token_day * DAY_S)
    )
    report = Report(journal_id, stamp, release, number, (batch,), token)
    record.add_report(report, arrival_s, token_s, received_s=arrival_s)


def list_scores(record):
    calendar, now_s = load_calendar(), FIRST_CLIP_S + 9 * DAY_S
    journals = [date_journal(journal, calendar, now_s) for journal in Record(record.encode()).list_journals()]
    return [night.score_bin for night in build_nights(journals, [], calendar, now_s).nights]


@pytest.mark.parametrize("old_token_day", [0, None])
@pytest.mark.parametrize(
    ("true_bin", "withheld_bin", "has_tokens"),
    [(LOUD_BIN, QUIET_BIN, True), (LOUD_BIN, QUIET_BIN, False), (QUIET_BIN, LOUD_BIN, True)],
)
def test_a_withheld_report_replaces_no_later_night(true_bin, withheld_bin, has_tokens, old_token_day):
    record = Record()
    for day in range(1, 7):
        add_night(record, b"new", day - 1, true_bin, day, day if has_tokens else None)
        if day >= 5:
            add_night(record, b"old", day - 5, withheld_bin, day + 0.05, old_token_day)
            record = Record(record.encode())
    assert list_scores(record) == [true_bin] * 6


def test_a_later_release_in_a_new_journal_replaces_a_loud_night():
    record = Record()
    add_night(record, b"old", 0, LOUD_BIN, 1, 1)
    add_night(record, b"new", 0, QUIET_BIN, 1.05, None, release=2)
    assert list_scores(record) == [QUIET_BIN]


@pytest.mark.parametrize("is_repeated", [False, True])
def test_labels_go_to_the_journal_with_the_latest_token(is_repeated):
    record = Record()
    add_night(record, b"old", 0, QUIET_BIN, 0, 0)
    add_night(record, b"new", 0, QUIET_BIN, 1, None)
    assert record.list_journals()[-1].journal_id == b"new"
    for day in range(2, 6):
        add_night(record, b"new", day, QUIET_BIN, day, day)
        add_night(record, b"old", 0 if is_repeated else day, QUIET_BIN, day + 0.05, 0)
        assert record.list_journals()[-1].journal_id == b"new"
    add_night(record, b"old", 9, QUIET_BIN, 7, 7)  # The sensor was restored from a disk image.
    assert record.list_journals()[-1].journal_id == b"old"
