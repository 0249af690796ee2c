"""The API's handler for a backup."""

import asyncio
import math

import msgspec
from aiohttp import web

from maskvote.cloud.api.backup import (
    MAX_UNREAD_GATEWAY_COUNT,
    REPORT_WAIT_S,
    UNREAD_GATEWAYS_HEADER,
    Backup,
    encode_backup,
)
from maskvote.cloud.api.barrier import ReportsPendingError
from maskvote.cloud.api.streaming import create_streamed_response, iterate_in_slices
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.reports.backup_pages import export_pages
from maskvote.protocol.keys import get_gateway_name

POLL_INTERVAL_S = 0.01
RETRY_INTERVAL_S = 30.0  # within which a client repeats its request, after it has tried the other nodes


class BackupWriter:
    def __init__(self, node: CloudNode) -> None:
        self._node = node
        self._unfinished_barrier, self._retry_deadline_s = 0, -math.inf

    async def get_backup(self, _: web.Request) -> web.Response:
        await self._pull_peer_reports()
        node = self._node
        state, time_s = node.state, node.host.schedule_clock.get_time_s()
        learning, trusted = msgspec.msgpack.encode(state.learning), node.log.get_part("trusted")
        backup = Backup(node.anchor.cluster_id, time_s, state.version.number, learning, trusted, b"")
        # The cursors must pass no report of a sensor that the log's snapshot lacks, so both are read at once.
        snapshot, (page_count, pages) = node.log.export_snapshot(), export_pages(node.reports)
        unread = node.reports.list_unreplayed_gateways()
        log_pieces = [piece async for piece in iterate_in_slices(snapshot)]
        pieces = encode_backup(backup, log_pieces, page_count, pages)
        response = create_streamed_response(pieces, None, "application/octet-stream")
        if unread:
            names = map(get_gateway_name, unread[:MAX_UNREAD_GATEWAY_COUNT])
            response.headers[UNREAD_GATEWAYS_HEADER] = " ".join(names)
        return response

    async def _pull_peer_reports(self) -> None:
        """A report counts as saved on any one cloud node. Under load a pass outlasts a request."""
        catch_up, clock = self._node.reports.catch_up, self._node.host.clock
        is_retry = clock.get_time_s() < self._retry_deadline_s
        barrier = self._unfinished_barrier if is_retry else catch_up.start_barrier()
        deadline_s = clock.get_time_s() + REPORT_WAIT_S
        bucket_counts = set[int]()
        while not catch_up.is_barrier_passed(barrier):
            bucket_counts.add(catch_up.count_required_buckets())
            if clock.get_time_s() > deadline_s:
                self._unfinished_barrier, self._retry_deadline_s = barrier, deadline_s + RETRY_INTERVAL_S
                awaited = self._node.reports.replays.list_awaited_gateways()
                if self._node.reports.is_current and awaited:
                    names = ", ".join(map(get_gateway_name, awaited[:MAX_UNREAD_GATEWAY_COUNT]))
                    raise ReportsPendingError(
                        f"this cloud node is still reading the gateways' earlier reports: {names}"
                    )
                is_advancing = len(bucket_counts - {0}) > 1
                error_type = ReportsPendingError if is_advancing else NotLeaderError
                raise error_type("this cloud node is still copying the sensors' reports from the others")
            await asyncio.sleep(POLL_INTERVAL_S)
        self._retry_deadline_s = -math.inf
