"""Tells a cloud node that its bytes still arrive (journal/bugs/bandwidth-drop-rotates-leader.md).

On a slow line the leader's ping queues behind its other messages, so it would take the line for a failed one.
"""

from functools import partial

from maskvote.protocol.backhaul_messages import DownloadProgress
from maskvote.protocol.keys import parse_node_name
from maskvote.runtime.host import Host

NOTICE_DELAY_S = 0.2  # A message that completes within this time causes no notice.


class ProgressNotifier:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._is_incomplete: dict[str, bool] = {}  # by each cloud node whose timer runs

    def handle_partial_read(self, peer: str) -> None:
        if parse_node_name(peer)[0] == "cloud":
            if peer not in self._is_incomplete:
                self._host.clock.call_later(NOTICE_DELAY_S, partial(self._send_notice, peer))
            self._is_incomplete[peer] = True

    def handle_message(self, cloud: str) -> None:
        if cloud in self._is_incomplete:
            self._is_incomplete[cloud] = False

    def _send_notice(self, cloud: str) -> None:
        if self._is_incomplete.pop(cloud):
            self._host.send(cloud, DownloadProgress())
