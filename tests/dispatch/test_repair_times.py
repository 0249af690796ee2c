"""`--repaired` is read as one time, or refused."""

from contextlib import suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.dispatch.actions import Status
from maskvote.cloud.dispatch.closures import format_repair_time, parse_repair_time
from maskvote.errors import InputError
from maskvote.field.night_calendar import load_calendar
from tests.dispatch.dispatch_harness import DispatchCluster, format_day

MIDNIGHT_S = 1_767_225_600  # of 2026-01-01 in UTC
NOW_S = MIDNIGHT_S + 3 * 86400


@pytest.mark.parametrize(
    "time",
    [" 14.30", "T14.30", " 14,30", " 14:30.5", " 08:00-10:00", " 08-10", " 0800-1000", "-14:30", "+01:00"],
)
def test_a_time_that_could_be_misread_is_refused(time):
    with pytest.raises(InputError, match="one time such as"):
        parse_repair_time(f"2026-01-01{time}", load_calendar("Europe/Oslo"), NOW_S)


@pytest.mark.parametrize(
    ("text", "expected_h"),
    [
        ("2026-01-01 14:30", 19.5),
        ("2026-01-01 14", 19),
        ("20260101T1430", 19.5),
        ("2026-01-01 14:30:00.250Z", 14.5),
        ("2026-01-01 14:30+01:00", 13.5),
        ("2026-01-01 14:30-05:00", 19.5),  # the cluster's own offset
        ("2026-01-01T08:00-10:00", 18),
        ("2026-01-01 08:00:00-10:00", 18),
    ],
)
def test_the_forms_of_iso_8601_are_accepted(text, expected_h):
    expected_s = MIDNIGHT_S + 3600 * expected_h
    assert parse_repair_time(text, load_calendar("America/New_York"), NOW_S) == (expected_s, expected_s)


@given(
    st.sampled_from(["", "2026-01-01", "2026-01-01 ", "0001-01-01 "]), st.text("0129:.,-+ TZW", max_size=16)
)
def test_any_text_is_a_past_time_or_an_input_error(prefix, text):
    with suppress(InputError):
        first_s, last_s = parse_repair_time(prefix + text, load_calendar("Europe/Oslo"), NOW_S)
        assert first_s <= min(last_s, NOW_S + 300)


@pytest.mark.parametrize(
    "text", ["2025-03-30", "2025-10-26", "2025-10-26 02:30", "2025-03-30 02:30", "2025-07-01 14:30", "now"]
)
@pytest.mark.parametrize("zone", ["Europe/Oslo", "America/New_York"])
def test_a_listed_repair_time_can_be_entered_again(text, zone):
    calendar = load_calendar(zone)
    range_s = parse_repair_time(text, calendar, NOW_S)
    assert parse_repair_time(format_repair_time(range_s, calendar), calendar, NOW_S) == range_s


@pytest.mark.parametrize("identifier", ["0-1", "0-g1"])
def test_closing_again_keeps_the_repair_until_the_outcome_changes(identifier):
    cluster = DispatchCluster()
    for day in range(1, 6):
        cluster.add_night(day, "L")
    cluster.close_alarms(identifier, repaired=format_day(4, 14))
    expected = cluster.list_ranges()
    cluster.close_alarms(identifier)
    assert cluster.list_ranges() == expected
    assert cluster.list_cells("repaired", statuses=tuple(Status)) == [f"0-1 {format_day(4, 14)}:00+00:00"]
    cluster.close_alarms(identifier, outcome="unknown")
    cluster.close_alarms(identifier)
    assert cluster.list_cells("repaired", statuses=tuple(Status)) == ["0-1 None"]
