"""A removed label leaves the sensor, although the leader lacks the labelled batch when it signs the pages."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.field import batch_labels
from maskvote.cloud.field.sensor_nights import DatedJournal
from maskvote.cloud.reports.records import StoredBatch
from maskvote.field.dating import BatchDate, ClipTimes
from maskvote.field.labels import get_label_values
from maskvote.protocol.field_messages import LABEL_ROW, LabelValue
from maskvote.protocol.label_pages import decode_label_page, encode_label_page
from maskvote.protocol.reports import MAX_BATCH_NUMBER
from maskvote.sensor.journal import MAX_ENTRY_COUNT
from tests.cloud.test_restored_releases import restore_after_disk_loss
from tests.field.alarm_harness import AlarmCluster, create_batch
from tests.sensor.radio_harness import ANCHOR, RadioNetwork, create_key_set, encode_signed_page

UNKNOWN, NO_LEAK, LEAK = LabelValue
BATCH_COUNT = 12


def build_pages(numbers, ranges, is_log_restored=False, archived_numbers=()):
    """Batch n has one clip, at n seconds. Each of `ranges` is (start_s, end_s, value)."""
    batches = [(StoredBatch(n, 0, 0, None), BatchDate(1, 0, ClipTimes(n, n, 0))) for n in sorted(numbers)]
    journal = DatedJournal(b"jid", batches, 0, {n: ClipTimes(n, n, 0) for n in archived_numbers})
    return batch_labels.build_label_pages(journal, create_rows(ranges), is_log_restored)


def create_rows(ranges):
    return np.array([(entry, 0, *item) for entry, item in enumerate(ranges, 1)], LABEL_ROW)


def fetch_pages(journal, pages, max_page_count=None):
    """Apply the pages that a gateway serves for the cursor of `journal`."""
    cursors = [page.cursor for page in pages]
    start = cursors.index(journal.label_cursor) + 1 if journal.label_cursor in cursors else 0
    for page in pages[start:][:max_page_count]:
        signed = decode_label_page(encode_signed_page(page, journal))
        journal.apply_label_page(signed, ANCHOR.cluster_id, create_key_set(0))


@pytest.mark.parametrize("value", [UNKNOWN, NO_LEAK])
def test_a_restore_discards_the_labels_of_batches_that_are_replayed_after_a_wake(monkeypatch, value):
    cluster = AlarmCluster()
    cluster.report_nights(0, "QQQ", last_day=-3)
    if value:
        cluster.import_labels((0, -5, -4, value))
    backup, script = cluster.take_backup(), cluster.scripts[0]
    cluster.report_nights(0, "QQQ")
    cluster.import_labels((0, -1, 0, LEAK))
    assert cluster.fetch_labels(0) == [value, value, 0, 0, LEAK, LEAK]
    for sensor in cluster.sensors:
        monkeypatch.setattr(sensor, "boot", lambda: None)
    cluster.gateways[0].restore_disk({})
    restore_after_disk_loss(cluster, backup)
    cluster.scheduler.run_for(20)
    script.batches, later_batches = script.batches[:3], script.batches[3:]
    cluster.run_fetch(0, 0)
    cluster.fetch_labels(0)
    cluster.report_batches(0, later_batches)
    assert cluster.list_numbers(0) == list(range(6))
    assert cluster.fetch_labels(0) == [value, value, 0, 0, 0, 0]


@pytest.mark.parametrize("seed", range(10))
def test_a_sensor_ends_with_the_clouds_labels_whichever_batches_its_leaders_had(monkeypatch, seed):
    monkeypatch.setattr(batch_labels, "MAX_PAGE_RUN_COUNT", 3)
    rng, journal = random.Random(seed), RadioNetwork(1).boot_sensor().journal
    numbers = np.arange(BATCH_COUNT)
    for _ in range(20):
        journal.reset_journal()
        for _ in numbers:
            journal.add_batch(create_batch("Q", 0), 0)
        ranges, is_log_restored = [], False
        for _ in range(6):
            first, last = sorted(rng.choices(range(BATCH_COUNT), k=2))
            if rng.random() < 0.2:
                ranges, is_log_restored = ranges[: rng.randint(0, len(ranges))], True
            elif rng.random() < 0.7:
                ranges.append((first, last + 1, rng.randrange(3)))
            first, last = sorted(rng.choices(range(BATCH_COUNT), k=2))
            held_numbers = rng.choice([range(first, last + 1), range(last + 1), range(BATCH_COUNT)])
            fetch_pages(journal, build_pages(held_numbers, ranges, is_log_restored))
        fetch_pages(journal, build_pages(range(BATCH_COUNT), ranges, is_log_restored))
        expected = get_label_values(create_rows(ranges), np.zeros_like(numbers), numbers)
        assert [journal.get_label(number) for number in range(BATCH_COUNT)] == expected.tolist()


def test_a_page_covers_only_the_clouds_batches_unless_a_label_was_removed():
    (page,) = build_pages(range(2, 6), [(3, 4, LEAK), (3, 4, UNKNOWN), (3, 4, NO_LEAK)])
    assert page.boundaries == ((2, 0, UNKNOWN), (3, 0, NO_LEAK), (4, 0, UNKNOWN), (6, 0, UNKNOWN))


def test_after_a_restore_an_unlabelled_batch_keeps_the_cursor_and_a_page_grows_by_3_bytes():
    pages = [build_pages(range(count), [(3, 6, LEAK)], True)[0] for count in (6, 7, 300)]
    assert len({page.cursor for page in pages}) == 1
    assert pages[0].boundaries[-1].number >= pages[0].checked_number + MAX_ENTRY_COUNT
    (ordinary,) = build_pages(range(6), [(3, 6, LEAK)])
    assert (
        len(encode_label_page(replace(pages[0], cursor=ordinary.cursor)))
        == len(encode_label_page(ordinary)) + 3
    )


def test_a_restore_keeps_the_labels_of_batches_that_a_full_archive_has_dropped(monkeypatch):
    monkeypatch.setattr(batch_labels, "MAX_ARCHIVED_COUNT", 2)
    (page,) = build_pages([5], [(0, 6, LEAK)], True, archived_numbers=[3, 4])
    assert page.boundaries[0] == (3, 0, LEAK)


@pytest.mark.parametrize("value", [UNKNOWN, LEAK])
def test_a_page_for_the_highest_batch_number_decodes(value):
    (page,) = build_pages([MAX_BATCH_NUMBER - 1], [(0, MAX_BATCH_NUMBER, value)], True)
    assert (
        decode_label_page(encode_label_page(replace(page, signature=bytes(64)))).boundaries == page.boundaries
    )
