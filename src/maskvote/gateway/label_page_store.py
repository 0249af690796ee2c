"""The label pages that a gateway holds for its sensors, in memory."""

from maskvote.protocol.log_messages import NULL_BALLOT
from maskvote.protocol.report_backhaul import LabelPages, LeaderPosition, SensorPages


class LabelPageStore:
    """A new leader signs all pages again, which takes minutes in a large fleet.

    Honest voters would abstain without labels, so a sensor meanwhile gets the former leader's pages.
    Invariant: no message replaces a page of a later LeaderPosition, in whatever order the links deliver them.
    """

    def __init__(self) -> None:
        self._pages: dict[int, SensorPages] = {}  # by sensor
        self._position = LeaderPosition(0, NULL_BALLOT)
        self._unconfirmed_sensors: set[int] = set()  # Their pages are from before the last reset.

    def get_pages(self, sensor: int) -> SensorPages | None:
        return self._pages.get(sensor)

    def add_pages(self, message: LabelPages) -> None:
        if message.position < self._position:
            return
        self._position = message.position
        if message.is_reset:
            self._unconfirmed_sensors = set(self._pages)
        self._pages.update(message.sensors)
        self._unconfirmed_sensors.difference_update(message.sensors)
        if message.entry_index is not None:  # A leader omits the sensors that need no page.
            while self._unconfirmed_sensors:
                del self._pages[self._unconfirmed_sensors.pop()]
