"""Tells a sensor the current longest sleep if its older version may have another one."""

from maskvote.protocol.sensor_messages import Section
from maskvote.protocol.varints import encode_varint
from maskvote.protocol.versions import Version


class SleepLimits:
    """This process has seen each version from `_first_number` to `_last_number`, and all had `_limit_s`."""

    def __init__(self) -> None:
        self._first_number = self._last_number = self._limit_s = 0

    def build_sections(
        self, version: Version, held_number: int, sections: dict[Section, bytes]
    ) -> dict[Section, bytes]:
        """Return what to add to `sections`. A download gets nothing, so that the partner can resume it."""
        if version.max_sleep_s != self._limit_s or not 0 <= version.number - self._last_number <= 1:
            self._first_number, self._limit_s = version.number, version.max_sleep_s
        self._last_number = version.number
        has_download = not sections.keys().isdisjoint((Section.VERSION, Section.RELEASE))
        if held_number >= self._first_number or has_download or not self._limit_s:
            return {}
        return {Section.SLEEP_LIMIT: encode_varint(self._limit_s)}
