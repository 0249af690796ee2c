from datetime import UTC, datetime

import pytest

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
    ],
)
def test_recorders_names_give_the_start_time(name, expected):
    assert get_clip_time_s(name, int(UTC_TIME.timestamp()) + 86400) == expected.timestamp()
