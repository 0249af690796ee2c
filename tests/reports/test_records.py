"""A record depends only on the set of its reports."""

import random
from functools import reduce
from itertools import permutations

import pytest
from msgspec.structs import replace

from maskvote.cloud.reports import records
from maskvote.cloud.reports.records import Record, merge_records
from maskvote.protocol.report_backhaul import MAX_TIME_S
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp
from tests.reports.report_harness import create_report

START_S = 1_800_000_000


def generate_arrival(rng):
    """Return the arguments of `add_report`. Small values collide, and large ones overflow the differences."""

    def draw_value(bit_count):
        return rng.choice([0, 1, 2**bit_count - 1, rng.getrandbits(bit_count)])

    def draw_stamp():
        return Stamp(draw_value(31), draw_value(31))

    batches = tuple(
        Batch(
            *(rng.choice(list(BatchSource)), draw_stamp(), draw_stamp(), draw_value(11)),
            *(draw_value(32), draw_value(32), draw_value(8), draw_value(11), rng.random() < 0.5),
        )
        for _ in range(rng.randrange(4))
    )
    token = HeldToken(b"1234", draw_stamp())
    report = Report(
        rng.choice([b"one", b"two"]), draw_stamp(), draw_value(32), draw_value(29), batches, token
    )
    return report, min(draw_value(32), MAX_TIME_S), rng.choice([None, draw_value(32)]), rng.randrange(2)


def encode_arrivals(arrivals):
    record = Record()
    for arrival in arrivals:
        record.add_report(*arrival)
    return record.encode()


@pytest.mark.parametrize("seed", range(30))
def test_any_order_and_repetition_of_merges_gives_the_same_bytes_and_every_batch(seed):
    rng = random.Random(seed)
    arrivals = [generate_arrival(rng) for _ in range(20)]
    parts = [encode_arrivals([arrival]) for arrival in arrivals] * 2
    merged = reduce(merge_records, parts[: len(arrivals)])
    rng.shuffle(parts)
    assert reduce(merge_records, parts) == merged
    stored = {
        (journal.journal_id, number, release, batch)
        for journal in Record(merged).list_journals()
        for number, release, _, batch in journal.batches
    }
    assert stored == {
        (report.journal_id, number, report.release, batch)
        for report, *_ in arrivals
        for number, batch in enumerate(report.batches, report.first_number)
    }


@pytest.mark.parametrize("order", [1, -1])
def test_a_rescored_batch_has_the_latest_release_and_the_first_arrival(order):
    arrivals = [
        (create_report(0, 1, 200, 1), START_S, None),
        (create_report(0, 1, 90, 2), START_S + 600, None),
    ]
    ((_, release, received_s, batch),) = Record(encode_arrivals(arrivals[::order])).list_journals()[0].batches
    assert (release, received_s, batch.score_bin) == (2, START_S, 90)


@pytest.mark.parametrize("last_day", [120, 5000])
def test_a_record_keeps_91_days_also_if_the_clocks_jump_ahead(last_day):
    days = [*range(120), last_day]
    arrivals = [(create_report(number), START_S + 86400 * day, None) for number, day in enumerate(days)]
    (journal,) = Record(encode_arrivals(arrivals)).list_journals()
    assert [stored.number for stored in journal.batches] == list(range(30, 121))


@pytest.mark.parametrize("order", [1, -1])
def test_the_later_journal_of_one_minute_is_last_although_a_gateway_repeats_the_earlier(order):
    old, new = [create_report(0, journal_id=journal_id) for journal_id in (b"one", b"two")][::order]
    data = encode_arrivals((report, START_S, None) for report in (old, new, old))
    assert Record(data).list_journals()[-1].journal_id == new.journal_id


def test_a_tampered_sensor_cannot_grow_its_record_without_limit():
    reports = [
        replace(create_report(64 * index, 64), journal_id=(index // 8).to_bytes(3)) for index in range(200)
    ]
    journals = Record(
        encode_arrivals((report, START_S + 60 * index, None) for index, report in enumerate(reports))
    ).list_journals()
    assert len(journals) == records.MAX_JOURNAL_COUNT and journals[-1].journal_id == reports[-1].journal_id
    assert sum(len(journal.batches) for journal in journals) == records.MAX_BATCH_COUNT


@pytest.mark.parametrize("releases", list(permutations([3, 5, 8])))
def test_record_keeps_the_scores_of_the_two_highest_releases_in_any_order(releases):
    parts = [
        encode_arrivals([(create_report(0, score_bin=100 + release, release=release), START_S, None)])
        for release in releases
    ]
    record = Record(reduce(merge_records, parts))
    ((stored, previous),) = record.find_previous_scores(5).items()
    assert (stored.release, stored.batch.score_bin, previous.score_bin) == (8, 108, 105)
    assert record.list_journals()[0].batches == [stored] and not record.find_previous_scores(3)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("first_key", [(0, True), (1, False)], ids=["rotated_key", "sealed_after_upgrade"])
@pytest.mark.parametrize("first_release", [5, 8, 9])
def test_a_batch_that_is_reported_again_under_another_key_counts_once(order, first_key, first_release):
    """The later key's scores win, since a thief of the earlier one can claim any release."""
    arrivals = [
        (create_report(0, score_bin=200, release=first_release), START_S, None, *first_key),
        (create_report(0, score_bin=90, release=8), START_S + 600, None, 1, True),
    ]
    record = Record(encode_arrivals(arrivals[::order]))
    (stored,) = record.list_journals()[0].batches
    assert (stored.release, stored.received_s, stored.batch.score_bin) == (8, START_S, 90)
    expected = {stored: arrivals[0][0].batches[0]} if first_release < 8 else {}
    assert record.find_previous_scores(first_release) == expected
