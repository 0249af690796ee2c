"""The uploads that this node has received and not yet answered, and the order in which they are stored.

Urgent and regular uploads alternate, and within each kind the gateways take turns. A few reports are
authenticated on the event loop, and more in the workers. Each lane's uploads finish in their order.
"""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec

from maskvote.cloud.reports.admission import PreparedUpload, ReportAdmission
from maskvote.cloud.reports.authentication import (
    Arrival,
    Authentication,
    authenticate_encoded_uploads,
    authenticate_uploads,
)
from maskvote.cloud.reports.cluster_clock import ClusterClock
from maskvote.cloud.reports.segment_blocks import Lane
from maskvote.protocol.report_backhaul import MAX_UPLOADS_IN_FLIGHT, ReportUpload
from maskvote.runtime.host import Host, Timer
from maskvote.runtime.worker_pool import WorkerPool

CLOCK_TIMEOUT_S, POLL_INTERVAL_S = 2.0, 0.1  # Uploads wait this long for two clocks to agree.
# In bytes of reports. The event loop authenticates the first in up to 10 ms, and a worker the second in 30.
MAX_INLINE_SIZE_BYTES, JOB_SIZE_BYTES = 2**13, 2**15
UPLOAD_COST_BYTES = 512  # Handling an upload takes about as long as authenticating this much.
JOBS_PER_WORKER, JOB_TIMEOUT_S = 2, 10.0
# A contact costs as much as four reports: it changes a row of the store.
FINISHED_UPLOADS_PER_STEP, FINISHED_REPORTS_PER_STEP, CONTACT_COST_BYTES = 32, 8192, 4


@dataclass
class QueuedUpload:
    """`received_s` is on the host's `clock`, and `duration_s` the same moment on its `duration_clock`."""

    lane: Lane
    upload: ReportUpload
    received_s: float
    duration_s: float
    size_bytes: int
    clock_deadline_s: float | None = None
    prepared: PreparedUpload | None = None
    result: Authentication | None = None
    is_stored: bool = False


class UploadLanes:
    """`on_stored(queued)` follows the storing of an upload's reports, and precedes their sync."""

    def __init__(
        self,
        host: Host,
        clock: ClusterClock,
        admission: ReportAdmission,
        workers: WorkerPool,
        on_stored: Callable[[QueuedUpload, PreparedUpload, Authentication], object],
    ) -> None:
        self._host, self._clock, self._admission, self._workers = host, clock, admission, workers
        self._on_stored = on_stored
        self._lanes: dict[Lane, deque[QueuedUpload]] = {}  # none is empty
        # By `is_urgent`: ordered sets of the lanes with an upload to start, and with a result at their head
        self._waiting: tuple[dict[Lane, None], ...] = {}, {}
        self._finished: tuple[dict[Lane, None], ...] = {}, {}
        self._job_count, self._is_scheduled = 0, False
        self._poll_timer: Timer | None = None
        self._clock_timeout_s: float | None = None  # on the duration clock

    @property
    def has_uploads(self) -> bool:
        return bool(self._lanes)

    def has_regular_upload(self, gateway: int) -> bool:
        return Lane(gateway) in self._lanes

    def add_upload(self, gateway: int, upload: ReportUpload) -> None:
        """Only a lying gateway exceeds its window, and that upload gets no receipt."""
        lane, host = Lane(gateway, upload.is_urgent), self._host
        if len(uploads := self._lanes.setdefault(lane, deque())) < MAX_UPLOADS_IN_FLIGHT:
            times_s = host.clock.get_time_s(), host.duration_clock.get_time_s()
            size_bytes = sum([len(report.data) for report in upload.reports])
            uploads.append(QueuedUpload(lane, upload, *times_s, size_bytes))
            self._waiting[lane.is_urgent][lane] = None
            self._schedule_step()

    def drop_uploads(self, gateway: int) -> None:
        for lane in (Lane(gateway), Lane(gateway, is_urgent=True)):
            for lanes in (self._lanes, self._waiting[lane.is_urgent], self._finished[lane.is_urgent]):
                lanes.pop(lane, None)

    def _schedule_step(self) -> None:
        if self._poll_timer is not None:
            self._poll_timer.cancel()
        if not self._is_scheduled:
            self._is_scheduled = True
            self._host.background.call_later(0, self._run_step)

    def _run_step(self) -> None:
        """A short step leaves the event loop to the rounds, however many gateways have a backlog."""
        self._is_scheduled, has_started = False, False
        self._clock.check_own_clock()
        for is_urgent in (True, False):
            has_started |= self._start_uploads(self._waiting[is_urgent])
            self._finish_uploads(self._finished[is_urgent])
        self._admission.records.announce_added_blocks()
        if self._is_scheduled or any(self._finished) or (has_started and any(self._waiting)):
            self._schedule_step()
        elif any(self._waiting):  # They await a worker, the clock or the disk.
            self._poll_timer = self._host.background.call_later(POLL_INTERVAL_S, self._schedule_step)

    def _has_capacity(self) -> bool:
        return self._job_count < JOBS_PER_WORKER * self._workers.worker_count

    def _start_uploads(self, lanes: dict[Lane, None]) -> bool:
        """Return whether any has started. An urgent one is small, and waits for no worker."""
        started, size_bytes = list[QueuedUpload](), 0
        for queued in self._take_turns(lanes):
            started.append(queued)
            size_bytes += UPLOAD_COST_BYTES + queued.size_bytes
            if size_bytes >= (MAX_INLINE_SIZE_BYTES // 2 if queued.lane.is_urgent else JOB_SIZE_BYTES):
                break
        if not started:
            return False
        keyed = [queued.prepared.keyed for queued in started if queued.prepared]
        is_pooled, token_keys = size_bytes > MAX_INLINE_SIZE_BYTES, self._admission.tokens.get_key_set()
        has_backlog = is_pooled or not all(queued.upload.is_complete for queued in started)
        # An urgent report gets no preview, so that no wrong one can delay its alarm.
        time_zone = self._admission.get_time_zone() if has_backlog and not started[0].lane.is_urgent else None

        def finish_job(results: list[Authentication] | None) -> None:
            self._job_count -= 1
            self._set_results(started, results or authenticate_uploads(keyed, token_keys))
            self._schedule_step()

        if is_pooled:
            self._job_count += 1
            arguments = msgspec.msgpack.encode(keyed), token_keys, time_zone
            self._workers.submit_job(authenticate_encoded_uploads, arguments, JOB_TIMEOUT_S, finish_job)
        else:
            self._set_results(started, authenticate_uploads(keyed, token_keys, time_zone))
        return True

    def _take_turns(self, lanes: dict[Lane, None]) -> Iterator[QueuedUpload]:
        """Yield the next upload of each lane that can start one, with its keys. Its lane is then the last."""
        for _ in range(len(lanes)):
            if not ((lane := next(iter(lanes))).is_urgent or self._has_capacity()):
                return
            queued, *later = (queued for queued in self._lanes[lane] if queued.prepared is None)
            is_confirmed = self._clock.is_confirmed_since(queued.duration_s, queued.upload.sent_s)
            must_wait = self._admission.records.pending.is_lane_full(lane) or (
                not is_confirmed and self._must_wait_for_clock(queued)
            )
            del lanes[lane]
            if later or must_wait:
                lanes[lane] = None
            if not must_wait:
                arrival = Arrival(lane, self._clock.get_time_s(), is_confirmed)
                queued.prepared = self._admission.prepare_upload(queued.upload.reports, arrival)
                yield queued

    def _must_wait_for_clock(self, queued: QueuedUpload) -> bool:
        """After one timeout, no upload waits until a later reading has confirmed the time."""
        if self._clock_timeout_s is not None and not self._clock.is_confirmed_since(self._clock_timeout_s):
            return False
        now_s = self._host.clock.get_time_s()
        queued.clock_deadline_s = queued.clock_deadline_s or now_s + CLOCK_TIMEOUT_S
        is_overdue = now_s >= queued.clock_deadline_s
        self._clock_timeout_s = self._host.duration_clock.get_time_s() if is_overdue else None
        if not is_overdue:
            self._clock.request_readings_since(queued.duration_s)
        return not is_overdue

    def _set_results(self, uploads: list[QueuedUpload], results: list[Authentication]) -> None:
        for queued, result in zip(uploads, results, strict=True):
            queued.result = result
            self._queue_result(queued.lane)

    def _queue_result(self, lane: Lane) -> None:
        if lane in self._lanes and self._lanes[lane][0].result is not None:
            self._finished[lane.is_urgent][lane] = None

    def _finish_uploads(self, lanes: dict[Lane, None]) -> None:
        """A sensor with too many pending reports is merged before the receipt, in a turn of its lane."""
        report_count = 0
        for _ in range(FINISHED_UPLOADS_PER_STEP):
            if not lanes or report_count >= FINISHED_REPORTS_PER_STEP:
                return
            del lanes[lane := next(iter(lanes))]
            queued = (uploads := self._lanes[lane])[0]
            assert queued.prepared is not None and queued.result is not None
            if not queued.is_stored:
                self._admission.store_upload(queued.prepared, queued.result)
                queued.is_stored = True
            if self._admission.records.merge_oversized_backlog(queued.result.block.rows["sensor"]):
                self._queue_result(lane)
                return
            if self._lanes.get(lane) is uploads:  # A damaged record resets the cursor.
                uploads.popleft()
                if not uploads:
                    del self._lanes[lane]
                self._queue_result(lane)
                self._on_stored(queued, queued.prepared, queued.result)
            report_count += len(queued.upload.reports) + len(queued.upload.contacts) // CONTACT_COST_BYTES
