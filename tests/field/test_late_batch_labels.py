"""Batches that reach the cloud after later ones get their labels too."""

from types import SimpleNamespace

import numpy as np

from maskvote.cloud.field.batch_labels import build_label_pages
from maskvote.cloud.field.sensor_nights import DatedJournal
from maskvote.cloud.reports.records import StoredBatch
from maskvote.field.dating import ClipTimes
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue
from maskvote.protocol.reports import Batch, BatchSource, Stamp

DAY_S = 86400


def build_page(numbers):
    times = {number: ClipTimes(number * DAY_S, number * DAY_S, 0) for number in numbers}
    batch = Batch(BatchSource.STAMPS, Stamp(1, 1), Stamp(1, 1), 1)
    batches = [
        (StoredBatch(number, 0, 0, batch), SimpleNamespace(clip_times=times[number])) for number in numbers
    ]
    rows = np.array([(1, 0, 0, 100 * DAY_S, LabelValue.LEAK)], LABEL_ROW)
    (page,) = build_label_pages(DatedJournal(b"jid", batches, 0, {}), rows)
    return page


def test_earlier_batches_within_the_first_labelled_range_change_the_cursor():
    pages = [build_page(range(first_number, 10)) for first_number in (5, 2, 0)]
    assert [page.boundaries[0].number for page in pages] == [5, 2, 0]
    assert len({page.cursor for page in pages}) == 3
