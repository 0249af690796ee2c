"""The utility's nights, from noon to noon. A night's number is its morning's date, in days since 1970."""

from datetime import datetime, timedelta
from functools import cache, lru_cache
from zoneinfo import ZoneInfo

from maskvote.errors import InputError

HOUR_S, DAY_S = 3600, 86400
DEFAULT_TIME_ZONE = "UTC"
NIGHT_END_HOUR = 12
_EPOCH = datetime(1970, 1, 1)


class NightCalendar:
    def __init__(self, time_zone: str) -> None:
        try:
            self.zone = ZoneInfo(time_zone)
        except (KeyError, ValueError, OSError) as error:
            message = f"--time-zone {time_zone!r}: expected an IANA name such as Europe/Oslo or UTC"
            raise InputError(message) from error
        self.get_time_s = lru_cache(1024)(self._compute_time_s)

    def get_day(self, time_s: float) -> int:
        """Return the local date, in days since 1970."""
        return datetime.fromtimestamp(time_s, self.zone).toordinal() - _EPOCH.toordinal()

    def get_night(self, time_s: float) -> int:
        local_time = datetime.fromtimestamp(time_s, self.zone)
        return local_time.toordinal() - _EPOCH.toordinal() + (local_time.hour >= NIGHT_END_HOUR)

    def _compute_time_s(self, day: int, hour: int) -> int:
        """Return the Unix time of a local hour."""
        return int((_EPOCH + timedelta(days=day, hours=hour)).replace(tzinfo=self.zone).timestamp())


@cache
def load_calendar(time_zone: str = DEFAULT_TIME_ZONE) -> NightCalendar:
    return NightCalendar(time_zone)
