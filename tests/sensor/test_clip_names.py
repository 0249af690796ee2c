from datetime import UTC, datetime, timedelta, timezone

import pytest

from maskvote.sensor import clip_files
from maskvote.sensor.clip_files import get_clip_time_s

LOCAL_TIME = datetime(2031, 3, 2, 2, 15)
UTC_TIME = LOCAL_TIME.replace(tzinfo=UTC)


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("20481234_20310302_021500.wav", LOCAL_TIME),
        ("20481201_20310302_021500.wav", LOCAL_TIME),
        ("20481201_2031-03-02_02-15-00.wav", LOCAL_TIME),
        ("20481201_20310302.wav", LOCAL_TIME.replace(hour=12, minute=0)),
        ("20310302T021500123.wav", LOCAL_TIME),
        ("20310302_021500_123.wav", LOCAL_TIME),
        ("2031-03-02 02h15m00s.wav", LOCAL_TIME),
        ("20310302_021500-0007.wav", LOCAL_TIME),
        ("20310302_021500-03.wav", LOCAL_TIME),
        ("20310302_021500-01_001.wav", LOCAL_TIME),
        ("2031-03-02_02-15-00-02-30-00.wav", LOCAL_TIME),
        ("20310302_021500+12dB.wav", LOCAL_TIME),
        ("20310302_0215-0300.wav", LOCAL_TIME),
        ("20310302_021500_20310302_031500.wav", LOCAL_TIME),
        ("20310302T021500.250Z.wav", UTC_TIME),
        ("20310302_021500_UTC.wav", UTC_TIME),
        ("20310302T031500+0100.wav", UTC_TIME),
        ("20310302T0315+01.wav", UTC_TIME),
        ("2031-03-02T07:45:00.123456+05:30.flac", UTC_TIME),
        ("20310301T211500-0500.wav", UTC_TIME),
        ("20310301T2115-05:00.wav", UTC_TIME),
        ("2031-03-01T21:15-05:00.wav", UTC_TIME),
        ("20310302_031500_+0100.wav", UTC_TIME),
        ("2031-03-01 21:15:00 -0500.wav", UTC_TIME),
        ("20310302_031500_UTC+1.wav", UTC_TIME),
        ("20310302_074500 (GMT+5:30).wav", UTC_TIME),
        ("20310301_2115utc-5.wav", UTC_TIME),
        ("20310301_211500_UTC_-0500.wav", UTC_TIME),
        ("2031-03-02 03.15.00 GMT +0100.wav", UTC_TIME),
        ("2031-03-02 2.15.00 p.m..wav", LOCAL_TIME.replace(hour=14)),
        ("20310301_161500_UTC-10.wav", UTC_TIME),
        ("20310302_021500_UTC-001.wav", UTC_TIME),
        ("20310302T021500Z-01.wav", UTC_TIME),
        ("20310302_021500_-12dB.wav", LOCAL_TIME),
        ("20310302_021500_+12.5C.wav", LOCAL_TIME),
        ("20310302_021500_+10.123_+008.512.wav", LOCAL_TIME),
        ("2031-03-02 02:15-05:00.wav", LOCAL_TIME),
        ("2031-03-02 02-15-00 PM.wav", LOCAL_TIME.replace(hour=14)),
        ("2031-03-02 at 2.15.00\u202fAM.wav", LOCAL_TIME),
        ("20310302_1215am.wav", LOCAL_TIME.replace(hour=0)),
        ("20310302_1415_PM.wav", LOCAL_TIME.replace(hour=14)),
        ("20310302_021500_PMP4.wav", LOCAL_TIME),
        ("20310301_091500PM-0500.wav", UTC_TIME),
    ],
)
def test_recorders_names_give_the_start_time(name, expected):
    assert get_clip_time_s(name, int(UTC_TIME.timestamp()) + 86400) == expected.timestamp()


@pytest.mark.parametrize("name", ["20310302T021500-11.wav", "20310302T0215-1100.wav"])
def test_an_offset_that_can_be_a_counter_is_confirmed_by_the_modification_time_or_reported(name, caplog):
    clip_files._report_ambiguous_suffix.cache_clear()
    local_s = int(LOCAL_TIME.timestamp())
    zoned_s = int(LOCAL_TIME.replace(tzinfo=timezone(timedelta(hours=-11))).timestamp())
    assert [get_clip_time_s(name, time_s + 30) for time_s in (local_s, zoned_s)] == [local_s, zoned_s]
    assert not caplog.records
    assert get_clip_time_s(name, local_s + 9 * 86400) == local_s
    assert "write UTC-11" in caplog.text


@pytest.mark.parametrize(
    ("suffix", "expected"),
    [("_UTC-03", UTC_TIME), ("_-1200", LOCAL_TIME), ("_+12", LOCAL_TIME), ("_PM-04", LOCAL_TIME)],
)
def test_a_suffix_is_no_zone_if_the_modification_time_confirms_the_plain_time(suffix, expected):
    time_s = int(expected.timestamp())
    assert get_clip_time_s(f"20310302_021500{suffix}.wav", time_s + 30) == time_s


@pytest.mark.parametrize("name", ["20270105_0099.wav", "20270105_8000Hz.wav", "sn20231107_2027-01-05.wav"])
def test_digits_that_are_no_time_do_not_displace_the_date_of_a_copied_clip(name):
    copy_time_s = int(datetime(2027, 3, 1).timestamp())
    assert get_clip_time_s(name, copy_time_s) == datetime(2027, 1, 5, 12).timestamp()


def test_a_counter_leaves_the_time_of_day_to_the_modification_time():
    write_time_s = int(datetime(2027, 1, 5, 2, 15).timestamp())
    assert get_clip_time_s("20270105_0099.wav", write_time_s) == write_time_s


@pytest.mark.parametrize(
    "date", ["%d-%m-%Y", "%m-%d-%Y", "%d.%m.%Y", "%d_%m_%Y", "%d%m%Y", "%-m-%-d-%Y", "%d-%b-%Y", "%B %d, %Y"]
)
@pytest.mark.parametrize("time", ["-%H-%M-%S", "_%H%M%S", " %H.%M", "_%H_%M"])
def test_a_name_may_have_the_year_last(date, time):
    for day_count in range(365):
        value = LOCAL_TIME + timedelta(days=day_count, hours=2)
        name, time_s = value.strftime(f"unit7_{date}{time}.wav"), int(value.timestamp())
        assert get_clip_time_s(name, time_s + 60) == time_s
        copy_s = time_s + 400 * 86400
        is_ambiguous = value.month != value.day <= 12 and not {*date} & {*".bB"}
        assert get_clip_time_s(name, copy_s) == (copy_s if is_ambiguous else time_s)


@pytest.mark.parametrize(
    "name",
    ["01_02_2031-03-02_0215", "01-02-2031-03-02-02-15-00", "1_2_20310302_0215", "01022019_20310302_0215"],
)
def test_numbers_before_a_date_with_the_year_first_are_no_day_and_month(name):
    assert get_clip_time_s(f"{name}.wav", 2**31) == LOCAL_TIME.timestamp()
