"""The label pages that a gateway holds for its sensors, in memory."""

from maskvote.protocol.report_backhaul import LabelPages, SensorPages


class LabelPageStore:
    """A former leader's message can follow its successor's, so each sender's pages are kept apart.

    A new leader signs all pages again, which takes minutes in a large fleet. Honest voters would abstain
    without labels, so a sensor meanwhile gets the pages that arrived last from any cloud node.
    Invariant: a node's pages count as complete only if it has said so since its reset and its last loss of
    the lead, because those of an earlier leadership lack its successors' corrections.
    """

    def __init__(self) -> None:
        self._pages: dict[str, dict[int, SensorPages]] = {}  # by cloud node and sensor
        self._latest_pages: dict[int, SensorPages] = {}
        self._complete_clouds: set[str] = set()
        self._former_leaders: set[str] = set()  # They have sent no reset since.
        self._leader = ""

    def get_pages(self, sensor: int) -> SensorPages | None:
        is_complete = self._leader in self._complete_clouds
        return (self._pages[self._leader] if is_complete else self._latest_pages).get(sensor)

    def set_leader(self, leader: str) -> None:
        if leader != self._leader:
            self._end_completeness(self._leader)
            self._complete_clouds &= {leader}
            self._former_leaders.add(self._leader)
            self._leader = leader

    def add_pages(self, cloud: str, message: LabelPages) -> None:
        if message.is_reset:
            self._end_completeness(cloud)
            self._former_leaders.discard(cloud)
            self._pages[cloud] = {}
        self._pages.setdefault(cloud, {}).update(message.sensors)
        self._latest_pages.update(message.sensors)
        # A late message of a former leader must not mark its pages for its next leadership.
        if message.entry_index is not None and (cloud == self._leader or cloud not in self._former_leaders):
            self._complete_clouds.add(cloud)

    def _end_completeness(self, cloud: str) -> None:
        """A leader omits sensors that need no page, so its complete set replaces all earlier pages."""
        if cloud == self._leader and cloud in self._complete_clouds:
            self._latest_pages = self._pages[cloud].copy()
        self._complete_clouds.discard(cloud)
