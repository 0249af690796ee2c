"""Compares the nights that single reports preview with those that their whole record gives them later."""

from collections import Counter

from maskvote.cloud.field.sensor_nights import date_journal
from maskvote.cloud.field.tables import get_calendar
from maskvote.cloud.reports.night_previews import preview_nights
from maskvote.cloud.reports.segment_blocks import decode_entries
from maskvote.cloud.reports.segment_log import SegmentLog


class PreviewRecorder:
    """It keeps every report that a node admits from now on."""

    def __init__(self, monkeypatch):
        self._reports, append_block = [], SegmentLog.append_block

        def append_recorded_block(log, block):
            self._reports += [(log, admitted) for admitted in decode_entries(block)]
            append_block(log, block)

        monkeypatch.setattr(SegmentLog, "append_block", append_recorded_block)

    def compare_with_record(self, node):
        """Count the reports of sensor 0 that `node` has admitted."""
        calendar, now_s, counts = get_calendar(node.state), node.reports.clock.get_time_s(), Counter()
        nights = {
            (journal.journal_id, stored.number): date.night
            for journal in node.reports.read_journals(0)
            for stored, date in date_journal(journal, calendar, now_s).batches
        }
        for log, admitted in self._reports:
            report = admitted.decode_report()
            if log is node.reports.records.pending and report.batches:
                counts["reports"] += 1
                if (preview := preview_nights(admitted, report, calendar)) is not None:
                    numbers = range(report.first_number, report.first_number + len(report.batches))
                    counts["previewed_reports"] += 1
                    counts["wrong_previews"] += {
                        nights[report.journal_id, n] for n in numbers
                    } != preview.keys()
        return counts
