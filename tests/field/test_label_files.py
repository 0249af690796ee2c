import random
import re
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from maskvote.errors import InputError
from maskvote.recordings.dates import DateOrder
from maskvote.recordings.label_files import read_label_file
from maskvote.recordings.tables import write_table


def read_ranges(tmp_path, *ranges, order=None, zone=UTC):
    lines = ["Sensor ID;Start;End;Label", *(f"S1;{start};{end};Leak" for start, end in ranges)]
    (tmp_path / "labels.csv").write_text("\n".join(lines))
    rows = read_label_file(tmp_path / "labels.csv", 5, order, zone)
    return [
        " to ".join(f"{datetime.fromtimestamp(time_s, UTC):%F %T}" for time_s in pair)
        for pair in zip(rows.starts_s, rows.ends_s, strict=True)
    ]


@pytest.mark.parametrize(
    "cells",
    [
        ("2031-03-02", "2031-03-14"),
        ("2031/3/2", "2031/3/14"),
        ("20310302", "20310314"),
        ("02.03.2031", "14.03.2031"),
        ("2. 3. 2031", "14. 3. 2031"),
        ("02/03/2031", "14/03/2031"),
        ("3/2/31", "3/14/31"),
        ("02-Mar-31", "14-MAR-2031"),
        ("Sunday, March 2nd, 2031", "Mar. 14, 2031"),
        ("2031-03-02 00:00:00.000", "2031-03-14T00:00:00"),
        ("3/2/2031 12:00:00\u202fAM", "3/14/2031 0:00"),
        ("47909", "47921"),
        ("2031-03-02T01:00:00+01:00", "2031-03-15 00:00:00Z"),
        ("1930176000", "1931299200000"),
    ],
)
def test_the_same_days_in_each_usual_form(tmp_path, cells):
    assert read_ranges(tmp_path, cells) == ["2031-03-02 00:00:00 to 2031-03-15 00:00:00"]


def test_times_zones_and_single_instants(tmp_path):
    ranges = [
        ("2031-03-30", "2031-03-30"),
        ("2031-07-01 2:30 PM", "2031-07-02 00:00"),
        ("2031-01-01 02:00",) * 2,
    ]
    assert read_ranges(tmp_path, *ranges, zone=ZoneInfo("Europe/Oslo")) == [
        "2031-03-29 23:00:00 to 2031-03-30 22:00:00",
        "2031-07-01 12:30:00 to 2031-07-01 22:00:00",
        "2031-01-01 01:00:00 to 2031-01-01 01:00:01",
    ]
    assert read_ranges(tmp_path, ("47909.5", "47910.25")) == ["2031-03-02 12:00:00 to 2031-03-03 06:00:00"]
    assert read_ranges(tmp_path, ("03/04/2031",) * 2, order=DateOrder.MONTH_FIRST)[0].startswith("2031-03-04")


@pytest.mark.parametrize(
    ("ranges", "message"),
    [
        ([("02/03/2031", "04/03/2031")], "line 2: column 'start': value '02/03/2031' .* pass --date-order"),
        (
            [("14/03/2031", "15/03/2031"), ("03/01/2031", "03/15/2031")],
            "line 3: column 'end'.* are day-first",
        ),
        ([("47909.5", "47910")], "write 2031-03-03 to include it, or 2031-03-02 to exclude it"),
        (
            [("2031-03-02 00:00", "2031-03-04 00:00"), ("47909.5",) * 2],
            "line 2: .* that whole day or its start",
        ),
        ([("27-01-05", "27-01-06")], "the year may be first or last"),
        ([("27.01.05", "27.01.06")], "the year may be first or last"),
        ([("27-Jan-05 14:30", "27-Jan-06")], "the year may be first or last"),
        ([("27/01/05", "27/01/06"), ("14/03/2031",) * 2], "the year may be first or last"),
        ([("20.02.2031", "3/2/2031 2:30 PM")], "day and month are ambiguous"),
        ([("2031-02-30", "2031-03-14")], "day is out of range"),
        ([("2031-03-14", "2031-03-13")], "is before the start"),
        ([("2031-03-02 14:00 CET", "2031-03-14")], "in place of '14:00 cet'"),
        ([("2031", "2032")], "expected a form such as"),
        ([("2031-03-02", "9999-12-31")], "years 1970 to 2105"),
        ([("2031-03-02", "")], "column 'end': value '' is empty"),
        ([("2031-03-02", "2031-03-02")] * 6, "line 7: .* past the limit of 5 rows"),
    ],
)
def test_an_unclear_date_is_refused_with_its_cell(tmp_path, ranges, message):
    with pytest.raises(InputError, match=message):
        read_ranges(tmp_path, *ranges)


def test_identifier_that_the_csv_output_escapes_is_read_back(tmp_path):
    with (path := tmp_path / "labels.csv").open("w") as file:
        write_table(
            file, ["sensor_id", "start", "end", "label"], [("+4670", "2031-02-20", "2031-03-02", "leak")]
        )
    assert read_label_file(path, 10).sensors == ["+4670"]


@pytest.mark.parametrize(
    "cells",
    [
        ("2.3.2031 14.30", "3.3.2031 0.00"),
        ("20310302T1430", "20310303T0000"),
        ("2031-03-02 14:30", "2.3.2031"),
    ],
)
def test_midnight_without_a_colon_is_a_time_and_not_a_whole_day(tmp_path, cells):
    assert read_ranges(tmp_path, cells) == ["2031-03-02 14:30:00 to 2031-03-03 00:00:00"]


@pytest.mark.parametrize(
    "time_format",
    ["%Y-%m-%dT%H:%M:%S", "%d.%m.%Y %H:%M+05:30", "%b %d, %Y %I:%M:%S %p", "%Y%m%d %H%M+05:%M"],
)
def test_times_within_one_hour_match_the_standard_library(tmp_path, time_format):
    rng, zone = random.Random(1), ZoneInfo("Australia/Lord_Howe")  # Its clocks change by 30 minutes.
    transition_days = [datetime(2031, 4, 6), datetime(2031, 10, 5)]
    times = [rng.choice(transition_days) + timedelta(seconds=rng.randrange(86400)) for _ in range(1000)]
    times = [value for value in times if zone.utcoffset(value) == zone.utcoffset(value.replace(fold=1))]
    cells = [value.strftime(time_format) for value in times]
    rows = "".join(f"S1;{cell};{cell};leak\n" for cell in cells)
    (tmp_path / "labels.csv").write_text(f"sensor_id;start;end;label\n{rows}")
    parsed = [datetime.strptime(cell, re.sub(r"\+.*", "%z", time_format)) for cell in cells]
    expected = [value.replace(tzinfo=value.tzinfo or zone).timestamp() for value in parsed]
    assert read_label_file(tmp_path / "labels.csv", 1000, zone=zone).starts_s == expected


@pytest.mark.parametrize("invalid_time", ["14:60:00", "14:30:60", "14:30:1"])
def test_invalid_time_is_refused_after_a_valid_one_of_the_same_hour(tmp_path, invalid_time):
    ranges = [(f"2031-03-02 {start}", "2031-03-03") for start in ("14:30:10", invalid_time)]
    with pytest.raises(InputError, match=f"line 3: column 'start': value '2031-03-02 {invalid_time}'"):
        read_ranges(tmp_path, *ranges)


ROWS = [
    ("47909", "47909"),
    ("47909", "47911"),
    ("47900", "47901.25"),
    ("2031-03-03", "2031-03-09 06:00"),
    ("2031-03-03", "2031-03-09 00:00"),
    ("2031-03-02 00:00:00", "2031-03-02 00:00:00"),
    ("2031-03-02 00:00:00", "2031-03-04 00:00:00"),
    ("02.03.2031", "04.03.2031"),
    ("3/20/2031", "3/21/2031 2:30 PM"),
    ("20-03-2031", "21-03-2031"),
]


@pytest.mark.parametrize("row", ROWS)
def test_a_row_means_the_same_beside_any_other_or_is_refused(tmp_path, row):
    expected = read_ranges(tmp_path, row)
    for other_row in ROWS:
        try:
            assert read_ranges(tmp_path, other_row, row)[1:] == expected
        except InputError as error:
            assert ROWS[6] in (row, other_row) and "that whole day or its start" in str(error)


def test_month_first_option_does_not_swap_dotted_dates_of_a_mixed_file(tmp_path):
    dotted, order = ("02.03.2031", "02.04.2031"), DateOrder.MONTH_FIRST
    assert read_ranges(tmp_path, dotted, order=order)[0].startswith("2031-02-03")
    with pytest.raises(InputError, match="may not apply to dates with dots"):
        read_ranges(tmp_path, dotted, ("3/2/2031",) * 2, order=order)


@pytest.mark.parametrize(
    ("cell", "order", "expected"),
    [
        ("27.01.05", DateOrder.DAY_FIRST, "2005-01-27"),
        ("25.01.27", None, "2027-01-25"),
        ("25-Jan-27", None, "2027-01-25"),
        ("Jan 27, 05", None, "2005-01-27"),
    ],
)
def test_a_short_year_is_last_if_that_is_plausible_or_stated(tmp_path, cell, order, expected):
    assert read_ranges(tmp_path, (cell, cell), order=order)[0].startswith(expected)


@pytest.mark.parametrize(
    "row", ["S1 Total;;;1", "Grand Total;2031-03-02;2031-03-14;2", "Total;2;2;2", ";;;2"]
)
def test_a_subtotal_row_is_refused_with_its_line(tmp_path, row):
    (tmp_path / "labels.csv").write_text(f"sensor_id;start;end;label\nS1;2031-03-02;2031-03-14;leak\n{row}\n")
    with pytest.raises(InputError, match="line 3"):
        read_label_file(tmp_path / "labels.csv", 5)


def test_a_range_of_hours_is_not_a_utc_offset(tmp_path):
    with pytest.raises(InputError, match=r"column 'start'.*offset of at most 14 hours"):
        read_ranges(tmp_path, ("2031-03-02 08:00-16:00", "2031-03-05"))


def test_no_zone_is_more_than_12_hours_west(tmp_path):
    with pytest.raises(InputError, match="12 west"):
        read_ranges(tmp_path, ("2031-03-02 08:00-13:00", "2031-03-05"))
    ranges = read_ranges(tmp_path, ("2031-03-02 15:00+14:00", "2031-03-02 08:00-12:00"))
    assert ranges == ["2031-03-02 01:00:00 to 2031-03-02 20:00:00"]


@pytest.mark.parametrize("cells", [("2027010502", "2027010624"), ("2701050215", "2701060215")])
def test_a_date_and_time_of_ten_digits_is_not_a_unix_time(tmp_path, cells):
    with pytest.raises(InputError, match=r"line 2: column 'start'.*without separators"):
        read_ranges(tmp_path, cells)


def test_a_unix_time_that_resembles_a_date_is_read_among_others(tmp_path):
    ranges = read_ranges(tmp_path, ("2027010502", "2027096902"))
    assert ranges == ["2034-03-26 18:28:22 to 2034-03-27 18:28:22"]


@pytest.mark.parametrize("cell", ["2031-03-02T00:00:00.000Z", "2031/03/02 00:00:00+01", "1930176000000"])
def test_a_date_that_is_exported_with_an_offset_does_not_label_one_second(tmp_path, cell):
    with pytest.raises(InputError, match=r"line 2: .*whole day or one second; .* 2031-03-02,"):
        read_ranges(tmp_path, (cell, cell))
    ranges = read_ranges(tmp_path, (cell, "2031-03-02 00:00:01Z"), ("2031-03-02 02:00Z",) * 2)
    assert [text[-8:] for text in ranges] == ["00:00:01", "02:00:01"]


@pytest.mark.parametrize(
    ("midnight", "other"), [("2031-03-02 00:00:00", "2031-03-02 06:00:00"), ("47909", "47909.25")]
)
def test_a_clip_at_midnight_among_per_clip_rows_does_not_label_its_day(tmp_path, midnight, other):
    with pytest.raises(InputError, match=r"line 2: .*that whole day or one second"):
        read_ranges(tmp_path, (midnight, midnight), (other, other))
    assert read_ranges(tmp_path, (midnight, "2031-03-02 00:00:01"), (other, other), ("2031-03-04",) * 2) == [
        "2031-03-02 00:00:00 to 2031-03-02 00:00:01",
        "2031-03-02 06:00:00 to 2031-03-02 06:00:01",
        "2031-03-04 00:00:00 to 2031-03-05 00:00:00",
    ]


@pytest.mark.parametrize(
    "start", ["1970-01-01", "01.01.1970 01:00", "1980-01-06", "1/1/00", "2001-01-01T00:00:00Z", "0000000000"]
)
def test_a_placeholder_start_is_refused(tmp_path, start):
    with pytest.raises(InputError, match=rf"line 2: column 'start': value '{start}' .* missing date"):
        read_ranges(tmp_path, (start, "2025-10-24"))


def test_a_withdrawal_may_cover_all_time(tmp_path):
    (tmp_path / "labels.csv").write_text("sensor_id,start,end,label\nS1,1970-01-01,2100-01-01,unknown\n")
    assert read_label_file(tmp_path / "labels.csv", 5).starts_s == [0]


def read_oslo_range(tmp_path, day, start, end):
    """Return the UTC times of day, and the notes."""
    (tmp_path / "labels.csv").write_text(f"sensor_id,start,end,label\nS1,{day} {start},{day} {end},leak\n")
    rows = read_label_file(tmp_path / "labels.csv", 5, zone=ZoneInfo("Europe/Oslo"))
    return [f"{datetime.fromtimestamp(time_s, UTC):%R}" for time_s in rows.starts_s + rows.ends_s], rows.notes


@pytest.mark.parametrize(
    ("cells", "expected", "has_note"),
    [
        (("2025-10-26", "02:45", "02:15"), ["00:45", "01:15"], False),
        (("2025-10-26", "02:30", "04:00"), ["01:30", "03:00"], True),
        (("2025-10-26", "01:00", "02:30"), ["23:00", "00:30"], True),
        (("2025-03-30", "02:00", "04:00"), ["01:00", "02:00"], False),
        (("2025-03-30", "01:00", "02:00"), ["00:00", "01:00"], False),
    ],
)
def test_ranges_around_a_change_of_the_clocks(tmp_path, cells, expected, has_note):
    times, notes = read_oslo_range(tmp_path, *cells)
    assert (times, bool(notes)) == (expected, has_note)


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        (("2025-03-30", "02:30", "03:15"), "'start'.* does not exist in Europe/Oslo"),
        (("2025-03-30", "01:30", "02:15"), "'end'.* does not exist"),
        (("2025-10-26", "02:15", "02:45"), "occurs twice in Europe/Oslo"),
        (("2025-10-26", "02:15", "01:45"), "is before the start"),
    ],
)
def test_skipped_and_repeated_times_are_named(tmp_path, cells, message):
    with pytest.raises(InputError, match=message):
        read_oslo_range(tmp_path, *cells)
