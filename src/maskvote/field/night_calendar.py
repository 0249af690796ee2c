"""The utility's nights, from noon to noon. A night's number is its morning's date, in days since 1970."""

from datetime import datetime, timedelta
from functools import cache, lru_cache
from importlib.resources import files
from zoneinfo import ZoneInfo

from maskvote.errors import InputError

HOUR_S, DAY_S = 3600, 86400
DEFAULT_TIME_ZONE = "UTC"
NIGHT_END_HOUR = 12
_EPOCH = datetime(1970, 1, 1)


@cache
def _list_zone_names() -> frozenset[str]:
    return frozenset(files("tzdata").joinpath("zones").read_text().split())


def _load_packaged_zone(name: str) -> ZoneInfo | None:
    """Only the tzdata package is read, so that no machine's own files give it other nights."""
    if (name := name.removeprefix("posix/")) not in _list_zone_names():
        return None
    with files("tzdata").joinpath("zoneinfo", *name.split("/")).open("rb") as file:
        return ZoneInfo.from_file(file, name)


def parse_time_zone(name: str) -> str:
    """Return the IANA name for one that a user has given. Only such a name may enter the log."""
    if (zone := _load_packaged_zone(name)) is None:
        raise InputError(f"--time-zone {name!r}: expected an IANA name such as Europe/Oslo or UTC")
    return zone.key


def _load_logged_zone(name: str) -> ZoneInfo | None:
    """Up to 0.4.0, the log accepted the name of any file in the leader's zone directory."""
    try:
        return _load_packaged_zone(name) or ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        return None


class NightCalendar:
    """Invariant: no `time_zone` raises, since one in the log would end this node at each start."""

    def __init__(self, time_zone: str) -> None:
        zone = _load_logged_zone(time_zone)
        self.time_zone, self.is_zone_known = time_zone, zone is not None
        self.zone = zone or ZoneInfo(DEFAULT_TIME_ZONE)
        self.get_time_s = lru_cache(1024)(self._compute_time_s)

    def get_day(self, time_s: float) -> int:
        """Return the local date, in days since 1970."""
        return datetime.fromtimestamp(time_s, self.zone).toordinal() - _EPOCH.toordinal()

    def get_night(self, time_s: float) -> int:
        local_time = datetime.fromtimestamp(time_s, self.zone)
        return local_time.toordinal() - _EPOCH.toordinal() + (local_time.hour >= NIGHT_END_HOUR)

    def get_bounds_s(self, night: int) -> tuple[int, int]:
        """Return the start of `night`, and that of the next one."""
        return self.get_time_s(night - 1, NIGHT_END_HOUR), self.get_time_s(night, NIGHT_END_HOUR)

    def _compute_time_s(self, day: int, hour: int) -> int:
        """Return the Unix time of a local hour."""
        return int((_EPOCH + timedelta(days=day, hours=hour)).replace(tzinfo=self.zone).timestamp())


@cache
def load_calendar(time_zone: str = DEFAULT_TIME_ZONE) -> NightCalendar:
    return NightCalendar(time_zone)
