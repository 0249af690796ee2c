"""Validates the pages of a backup that an operator sends, and stages them for the restore."""

import asyncio
from collections.abc import Sequence
from itertools import cycle

from aiohttp import web

from maskvote.cloud.api.authorization import authorize_request
from maskvote.cloud.api.backup import BACKUP_FORMAT, Backup
from maskvote.cloud.api.backup_reader import BackupReader
from maskvote.cloud.api.restore_client import is_batch_full
from maskvote.cloud.api.streaming import WRITE_SIZE_BYTES, iterate_in_slices
from maskvote.cloud.api.writes import require_content_length
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.backup_pages import (
    Page,
    decode_page,
    extend_pages_hash,
    validate_records,
    validate_rows,
)
from maskvote.cloud.state.operators import ROOT_OPERATOR
from maskvote.errors import StalledError
from maskvote.runtime.process_pool import count_usable_cores
from maskvote.runtime.worker import ProcessWorker, WorkerError

MAX_WORKER_COUNT, WORKER_IDLE_TIMEOUT_S = 8, 30.0
MAX_THREAD_ROW_COUNT = 1024  # Fewer records are validated sooner than a process starts.


class PageReceiver:
    def __init__(self, node: CloudNode) -> None:
        self._node = node
        self._workers = [ProcessWorker() for _ in range(min(count_usable_cores(), MAX_WORKER_COUNT))]
        self._idle_timer: asyncio.TimerHandle | None = None

    async def stage_pages(self, request: web.Request, previous_hash: bytes, pages: Sequence[bytes]) -> None:
        """Raise InputError for an invalid page. The pages are durable when it returns."""
        node = self._node
        if pages and node.report_restorer.accepts_pages(previous_hash):
            await self._validate_pages(pages)
        operator = await authorize_request(
            node, request, "administrator", False
        )  # The body may be hours late.
        if pages and operator != ROOT_OPERATOR and not node.reports.catch_up.get_peer_states():
            raise NotLeaderError(
                "a lone cloud node may lack this credential's revocation, and takes no pages"
            )
        node.report_restorer.stage_pages(previous_hash, pages)
        node.host.flush()

    async def receive_backup(self, request: web.Request) -> tuple[Backup, bytes]:
        """Stage the pages of the file in the request's body. Return its other fields, and the pages' hash."""
        require_content_length(request, BACKUP_FORMAT.max_size_bytes)
        reader, batch, pages_hash = BackupReader("the request body"), list[bytes](), b""
        while True:
            data = await request.content.read(WRITE_SIZE_BYTES)
            batch += await asyncio.to_thread(reader.add_data, data)
            backup = None if data else reader.finish_backup()
            if backup is not None or is_batch_full(batch):
                await self.stage_pages(request, pages_hash, batch)
                while batch:
                    pages_hash = extend_pages_hash(pages_hash, batch.pop(0))
            if backup is not None:
                return backup, pages_hash

    async def _validate_pages(self, encoded: Sequence[bytes]) -> None:
        record_pages = []
        async for page in iterate_in_slices(map(decode_page, encoded)):
            if page.table == RECORD_TABLE:
                record_pages.append(page)
            else:
                async for _ in iterate_in_slices(validate_rows(self._node.reports, page)):
                    pass
        if sum(len(page.rows) for page in record_pages) <= MAX_THREAD_ROW_COUNT:
            for page in record_pages:
                await asyncio.to_thread(validate_records, page)
        else:
            await self._validate_in_workers(record_pages)

    async def _validate_in_workers(self, pages: list[Page]) -> None:
        loop = asyncio.get_running_loop()
        outcomes: list[asyncio.Future[Exception | None]] = [loop.create_future() for _ in pages]
        for page, outcome, worker in zip(pages, outcomes, cycle(self._workers)):
            worker.submit_job(validate_records, (page,), outcome.set_result, outcome.set_result)
        await asyncio.wait(outcomes)  # Its cancellation leaves the futures to the workers.
        if self._idle_timer is not None:
            self._idle_timer.cancel()
        self._idle_timer = loop.call_later(WORKER_IDLE_TIMEOUT_S, self._stop_workers)
        for outcome in outcomes:
            if isinstance(error := outcome.result(), WorkerError):
                raise StalledError(f"cannot validate the backup's reports: {error}")
            if error is not None:
                raise error

    def _stop_workers(self) -> None:
        for worker in self._workers:
            worker.stop_process()
