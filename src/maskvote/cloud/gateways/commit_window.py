"""The time from a round's deadline until the gateways hold the new version (journal/background-work.md).

The leader suspends the background work of all cloud nodes meanwhile, since the followers store the entry and
relay the exchanges. Each node ends a suspension by itself if the leader fails or the round stalls.
"""

from collections.abc import Iterable

from maskvote.protocol.backhaul_messages import CommitNotice
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name
from maskvote.runtime.host import Host

_CLOUD_NAMES = tuple(map(get_cloud_name, range(CLOUD_NODE_COUNT)))


class CommitWindow:
    def __init__(self, host: Host) -> None:
        self._host = host
        self.is_open = False
        self._unconfirmed_gateways: set[int] = set()

    def open_window(self) -> None:
        self.is_open, self._unconfirmed_gateways = True, set()
        self._announce_state()

    def close_window(self) -> None:
        if self.is_open:
            self.is_open = False
            self._announce_state()

    def await_gateways(self, gateways: Iterable[int]) -> None:
        """Close the window once each of `gateways` has confirmed the version or has disconnected."""
        self._unconfirmed_gateways = set(gateways)

    def remove_gateway(self, gateway: int) -> None:
        if gateway in self._unconfirmed_gateways:
            self._unconfirmed_gateways.remove(gateway)
            if not self._unconfirmed_gateways:
                self.close_window()

    def handle_notice(self, notice: CommitNotice) -> None:
        if notice.is_in_progress:
            self._host.background.suspend()
        else:
            self._host.background.resume()

    def _announce_state(self) -> None:
        """The notice promises nothing, so it does not wait for a sync."""
        notice = CommitNotice(self.is_open)
        self._host.transport.send(_CLOUD_NAMES, notice)
        self.handle_notice(notice)
