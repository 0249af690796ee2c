"""The example's recorder runs every night, in every time zone."""

import re
from datetime import UTC, datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo, available_timezones


def test_no_time_zone_skips_the_recorders_time():
    timer = (Path(__file__).parents[1] / "deploy/systemd/maskvote-recorder@.timer").read_text()
    first = datetime.strptime("2027 " + re.search("^OnCalendar=(.*)", timer, re.MULTILINE)[1], "%Y %H:%M")
    for zone in map(ZoneInfo, available_timezones()):
        for day in range(366):
            local = (first + timedelta(day)).replace(tzinfo=zone)
            assert local.astimezone(UTC).astimezone(zone).hour == local.hour, local
