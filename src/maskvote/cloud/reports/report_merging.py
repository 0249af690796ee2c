"""Adds admitted reports to an encoded record: a pure function, which a worker can compute."""

from collections.abc import Sequence
from typing import NamedTuple

from maskvote.cloud.reports.records import AdmittedReport, Record


class MergeResult(NamedTuple):
    """`conflicting_journal` is empty, unless the sensor has continued that journal from an old disk."""

    record: bytes
    rejected_count: int
    conflicting_journal: bytes


def merge_reports(record: Record, reports: Sequence[AdmittedReport]) -> MergeResult:
    """`reports` is not empty. It changes `record`."""
    rejected_count = 0
    for admitted in reports:
        report = admitted.decode_report()
        rejected_count += not record.add_admitted_report(admitted, report)
    conflicting_journal = report.journal_id if record.has_conflict(report, admitted.token_s) else b""
    return MergeResult(record.encode(), rejected_count, conflicting_journal)
