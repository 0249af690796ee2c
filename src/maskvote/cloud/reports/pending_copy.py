"""Sends this node's pending reports to a peer that takes a backup, which adds them to its own segments."""

import math

from maskvote.cloud.reports.segment_log import PendingReports, SegmentLog
from maskvote.protocol.report_backhaul import PendingReportPage
from maskvote.runtime.host import Host

# The log shares the link, so one page is in flight, and pages grow only while they hardly queue.
MIN_PAGE_SIZE_BYTES, MAX_PAGE_SIZE_BYTES, MAX_QUEUE_DELAY_S = 2**12, 2**18, 0.2


class PendingCopy:
    """Invariant: once `is_done`, the peer or a record has each report that was pending at the start."""

    def __init__(self, host: Host, peer: str, request_id: bytes, segments: SegmentLog) -> None:
        self._host, self._peer, self._request_id, self._segments = host, peer, request_id, segments
        self._sensors, self._next_index = segments.list_sensors(), 0
        self._size_bytes, self._min_latency_s = MIN_PAGE_SIZE_BYTES, math.inf
        self._sent_s: float | None = None
        self._send_page()

    @property
    def is_done(self) -> bool:
        return self._sent_s is None

    def handle_receipt(self, request_id: bytes) -> None:
        if request_id == self._request_id and self._sent_s is not None:
            latency_s = self._host.clock.get_time_s() - self._sent_s
            self._min_latency_s = min(self._min_latency_s, latency_s)
            factor = 2 if latency_s < self._min_latency_s + MAX_QUEUE_DELAY_S else 0.5
            self._size_bytes = min(
                max(int(factor * self._size_bytes), MIN_PAGE_SIZE_BYTES), MAX_PAGE_SIZE_BYTES
            )
            self._send_page()

    def _send_page(self) -> None:
        reports, size_bytes, self._sent_s = list[bytes](), 0, None
        if self._next_index == len(self._sensors):
            return
        while self._next_index < len(self._sensors) and size_bytes < self._size_bytes:
            added = self._segments.read_reports(self._sensors.item(self._next_index)).reports
            reports += added
            size_bytes += 1 + sum(map(len, added))
            self._next_index += 1
        data, remaining_count = (
            PendingReports(reports=tuple(reports)).encode_list(),
            len(self._sensors) - self._next_index,
        )
        self._host.send(self._peer, PendingReportPage(self._request_id, data, remaining_count))
        self._sent_s = self._host.clock.get_time_s()
