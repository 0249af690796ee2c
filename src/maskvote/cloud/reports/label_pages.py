"""The leader sends each sensor's signed label pages to its two gateways, which keep them in memory."""

from dataclasses import dataclass, field

import numpy as np

from maskvote.cloud.state.assignments import list_gateway_districts, list_sensor_gateways
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.report_backhaul import LabelPages, LeaderPosition, SensorPages
from maskvote.runtime.host import Host

MESSAGE_SIZE_BYTES = 2048  # It delays a round on a slow backhaul by under a second.
SENSOR_OVERHEAD_BYTES = 16


@dataclass
class _Session:
    """`unsent` is an ordered set of sensors. A gateway gets one message at a time."""

    unsent: dict[int, None] = field(default_factory=dict)
    needs_reset: bool = True
    is_awaiting_receipt: bool = False
    entry_index: int | None = None


class PageDistributor:
    def __init__(self, host: Host, state: ClusterState) -> None:
        self._host, self._state = host, state
        self._pages: dict[int, SensorPages] = {}
        self._sessions: dict[int, _Session] = {}
        self._entry_index: int | None = None
        self._fleet, self._districts = state.fleet, state.topology.districts

    def set_pages(self, sensor: int, pages: SensorPages) -> None:
        if self._pages.get(sensor) != pages:
            self._pages[sensor] = pages
            self._queue_sensor(sensor)

    def mark_complete(self, entry_index: int) -> None:
        """`set_pages` has been called for all labels up to that log entry."""
        if entry_index != self._entry_index:
            self._entry_index = entry_index
            for gateway in self._sessions:
                self._send_pages(gateway)

    def handle_connect(self, gateway: int) -> None:
        session = self._sessions[gateway] = _Session()
        for district in list_gateway_districts(self._state, gateway) if self._pages else ():
            roster = self._state.rosters[district].tolist()
            session.unsent |= dict.fromkeys(filter(self._pages.__contains__, roster))
        self._send_pages(gateway)

    def handle_disconnect(self, gateway: int) -> None:
        self._sessions.pop(gateway, None)

    def handle_receipt(self, gateway: int) -> None:
        self._sessions[gateway].is_awaiting_receipt = False
        self._send_pages(gateway)

    def handle_log_change(self) -> None:
        """Drop all pages at the end of the leadership, and send those of moved sensors again."""
        state, fleet, districts = self._state, self._fleet, self._districts
        self._fleet, self._districts = state.fleet, state.topology.districts
        if not state.log.is_leader and (self._pages or self._entry_index is not None):
            self._pages, self._entry_index = {}, None
            for gateway, session in self._sessions.items():
                self._sessions[gateway] = _Session(is_awaiting_receipt=session.is_awaiting_receipt)
        if self._pages and (fleet is not self._fleet or districts is not self._districts):
            count = min(fleet.sensor_count, state.fleet.sensor_count)
            old, new = fleet.get_active_districts()[:count], state.fleet.get_active_districts()[:count]
            pairs = enumerate(zip(districts, self._districts, strict=False))
            changed = [index for index, (first, second) in pairs if first != second]
            for sensor in np.flatnonzero((old != new) | np.isin(new, changed)).tolist():
                if sensor in self._pages:
                    self._queue_sensor(sensor)

    def _queue_sensor(self, sensor: int) -> None:
        for gateway in list_sensor_gateways(self._state, sensor):
            if gateway in self._sessions:
                self._sessions[gateway].unsent[sensor] = None
                self._send_pages(gateway)

    def _send_pages(self, gateway: int) -> None:
        session, selected, size_bytes = self._sessions[gateway], {}, 0
        if session.is_awaiting_receipt or not (session.unsent or session.entry_index != self._entry_index):
            return
        for sensor in session.unsent:
            selected[sensor] = self._pages[sensor]
            size_bytes += SENSOR_OVERHEAD_BYTES + sum(len(page) for _, page in selected[sensor].pages)
            if size_bytes >= MESSAGE_SIZE_BYTES:
                break
        for sensor in selected:
            del session.unsent[sensor]
        session.entry_index = None if session.unsent else self._entry_index
        position = LeaderPosition(self._state.log.commit_index, self._state.log.promised_ballot)
        message = LabelPages(position, session.needs_reset, selected, session.entry_index)
        session.needs_reset, session.is_awaiting_receipt = False, True
        self._host.send(get_gateway_name(gateway), message)
