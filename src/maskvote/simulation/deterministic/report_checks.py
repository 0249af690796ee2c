"""No acknowledged report is lost, unless every node that was said to have it is lost or revoked."""

from contextlib import suppress
from typing import Any

import msgspec

from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.records import Record
from maskvote.cloud.reports.segment_blocks import decode_blocks, decode_entries
from maskvote.cloud.reports.segment_log import SEGMENT_TABLE, SegmentRow
from maskvote.protocol.keys import get_gateway_name
from maskvote.simulation.deterministic.checker import require
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import CLOUD_NAMES
from maskvote.simulation.deterministic.disk import FILE_TABLE
from maskvote.simulation.deterministic.machine import Machine

_BatchId = tuple[int, str, int]  # (sensor, journal ID, number)
MAX_REPLY_DELAY_S = 7.0  # A disk may be lost while a receipt is on its way, or its sensor is paused.


class ReportChecker:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._receipt_times_s: dict[tuple[_BatchId, str], float] = {}  # of the first, by batch and gateway
        self._saved: set[tuple[_BatchId, str]] = set()
        self._loss_times_s: dict[str, float] = {}  # by machine
        cluster.event_sinks.append(self._observe_event)

    def find_blocker(self) -> str | None:
        enrolled = set(map(get_gateway_name, self._cluster.log.topology.list_enrolled_gateways()))
        for (batch, gateway), time_s in self._receipt_times_s.items():
            is_in_cloud = (batch, gateway) in self._saved and not self._has_lost_disk(CLOUD_NAMES, time_s)
            holders = [cloud.name for cloud in self._cluster.clouds if has_batch(cloud, batch)]
            is_at_gateway = gateway in enrolled and not self._has_lost_disk((gateway,), time_s)
            if (holders or is_in_cloud or is_at_gateway) and len(holders) < len(CLOUD_NAMES):
                return f"reports: {gateway} has acknowledged batch {batch}, and only {holders} have it"
        return None

    def _has_lost_disk(self, names: tuple[str, ...], since_s: float) -> bool:
        times_s = (self._loss_times_s[name] for name in names if name in self._loss_times_s)
        return any(time_s >= since_s - MAX_REPLY_DELAY_S for time_s in times_s)

    def _observe_event(self, name: str, kind: str, fields: dict[str, Any]) -> None:
        now_s = self._cluster.scheduler.now_s
        if kind in ("disk_restored", "disk_damaged"):
            self._loss_times_s[name] = now_s
        if kind != "report_acknowledged":
            return
        journal, gateway = (
            (fields["sensor_index"], fields["journal_id"]),
            get_gateway_name(fields["gateway_index"]),
        )
        for (batch, holder), time_s in self._receipt_times_s.items() if fields["is_saved"] else ():
            if (batch[:2], holder) == (journal, gateway) and batch[2] < fields["first_number"]:
                self._check_saved_batch(batch, gateway, time_s)
        for offset in range(fields["batch_count"]):
            self._receipt_times_s.setdefault(((*journal, fields["first_number"] + offset), gateway), now_s)

    def _check_saved_batch(self, batch: _BatchId, gateway: str, receipt_s: float) -> None:
        if any(has_batch(cloud, batch) or has_pending_batch(cloud, batch) for cloud in self._cluster.clouds):
            self._saved.add((batch, gateway))
        else:
            require(
                self._has_lost_disk((gateway, *CLOUD_NAMES), receipt_s),
                lambda: f"reports: {gateway} has confirmed batch {batch} as saved, and no cloud node has it",
            )


def has_batch(cloud: Machine[Any], batch: _BatchId) -> bool:
    journals = Record(cloud.disk.durable.get(RECORD_TABLE, {}).get(batch[0], b"")).list_journals()
    return any(
        (journal.journal_id.hex(), stored.number) == batch[1:]
        for journal in journals
        for stored in journal.batches
    )


def has_pending_batch(cloud: Machine[Any], batch: _BatchId) -> bool:
    """Whether the synced part of a segment has it."""
    files, rows = (cloud.disk.durable.get(table, {}) for table in (FILE_TABLE, SEGMENT_TABLE))
    for number, value in rows.items():
        row = msgspec.msgpack.decode(value, type=SegmentRow)
        with suppress(ValueError):
            for block in decode_blocks(files.get(number, b"")[: row.size_bytes], row.salt):
                for admitted in decode_entries(block):
                    report, (sensor, journal_id, batch_number) = admitted.decode_report(), batch
                    is_own = (admitted.forwarded.sensor, report.journal_id.hex()) == (sensor, journal_id)
                    if is_own and 0 <= batch_number - report.first_number < len(report.batches):
                        return True
    return False
