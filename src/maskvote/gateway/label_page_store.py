"""The label pages that a gateway holds for its sensors, in memory."""

from maskvote.protocol.report_backhaul import LabelPages, SensorPages


class LabelPageStore:
    """A former leader's message can follow its successor's, so each sender's pages are kept apart.

    A new leader signs all pages again, which takes minutes in a large fleet. Without the former pages, honest
    voters would abstain meanwhile. Invariant: `_former_pages` is empty once the leader has sent all its own.
    """

    def __init__(self) -> None:
        self._pages: dict[str, dict[int, SensorPages]] = {}  # by cloud node and sensor
        self._former_pages: dict[int, SensorPages] = {}
        self._complete_clouds: set[str] = set()
        self._leader = ""

    def get_pages(self, sensor: int) -> SensorPages | None:
        return self._pages.get(self._leader, {}).get(sensor) or self._former_pages.get(sensor)

    def set_leader(self, leader: str) -> None:
        if leader != self._leader:
            self._outdate_pages(self._leader)
            self._leader = leader
            self._drop_former_pages()

    def add_pages(self, cloud: str, message: LabelPages) -> None:
        if message.is_reset:
            self._outdate_pages(cloud)
            self._pages[cloud] = {}
        self._pages.setdefault(cloud, {}).update(message.sensors)
        if message.entry_index is not None:
            self._complete_clouds.add(cloud)
        self._drop_former_pages()

    def _outdate_pages(self, cloud: str) -> None:
        self._complete_clouds.discard(cloud)
        if cloud == self._leader:
            self._former_pages |= self._pages.get(cloud, {})

    def _drop_former_pages(self) -> None:
        if self._leader in self._complete_clouds:
            self._former_pages = {}
