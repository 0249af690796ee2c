"""A record depends only on the set of its reports."""

import random
import zlib
from functools import reduce
from itertools import permutations

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.reports import record_codec, record_tables, records
from maskvote.cloud.reports.record_codec import decompress_record
from maskvote.cloud.reports.records import Record, merge_records
from maskvote.field.night_calendar import load_calendar
from maskvote.protocol.report_backhaul import MAX_TIME_S
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource, HeldToken, Report, Stamp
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


@pytest.mark.parametrize("seed", range(20))
def test_any_grouping_of_merges_keeps_the_latest_known_receipt_of_the_best_arrivals(seed):
    rng, report = random.Random(seed), create_report(0)
    arrivals = [
        (START_S + 3600 * rng.randrange(4, 8), rng.random() < 0.7, rng.choice([0, START_S + 3600 * hour]))
        for hour in range(4)
    ]
    parts = [
        encode_arrivals([(report, arrival_s, None, 0, True, is_confirmed, received_s)])
        for arrival_s, is_confirmed, received_s in arrivals
    ]
    results = {
        merged
        for first, second, third, fourth in permutations(parts)
        for merged in (
            reduce(merge_records, [first, second, third, fourth, first]),
            merge_records(merge_records(first, second), merge_records(third, fourth)),
        )
    }
    assert len(results) == 1
    best = [arrival for arrival in arrivals if arrival[1]] or arrivals
    expected_s = max(received_s for _, _, received_s in best)
    (journal,) = Record(results.pop()).list_journals()
    assert journal.receipt_times_s == ({report.stamp: expected_s} if expected_s else {})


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


@pytest.mark.parametrize(
    ("held_source", "source"),
    [
        (BatchSource.STAMPS, BatchSource.IMPORT),
        (BatchSource.STAMPS, BatchSource.IMPORT_WITH_ALARMS),
        (BatchSource.IMPORT_WITH_ALARMS, BatchSource.IMPORT),
    ],
)
def test_a_large_import_displaces_no_recorded_batch(monkeypatch, held_source, source):
    monkeypatch.setattr(records, "MAX_BATCH_COUNT", 32)
    held = tuple(replace(batch, source=held_source) for batch in create_report(0, 3).batches)
    arrivals = [(replace(create_report(0, 3), batches=held), START_S, None)]
    for number in range(3, 51, 8):
        times_s = range(START_S - 10**7 + 1000 * number, START_S, 1000)[:8]
        batches = tuple(
            Batch(source, UNKNOWN_STAMP, UNKNOWN_STAMP, 1, time_s, time_s, 90) for time_s in times_s
        )
        arrivals.append((replace(create_report(number, 8), batches=batches), START_S + 60 * number, None))
    parts = [encode_arrivals([arrival]) for arrival in arrivals]
    for data in (encode_arrivals(arrivals), reduce(merge_records, parts), reduce(merge_records, parts[::-1])):
        (journal,) = Record(data).list_journals(includes_archive=True)
        assert [stored.number for stored in journal.batches] == [*range(3), *range(22, 51)]
        assert journal.archive.keys() >= set(range(3, 22))


def test_record_keeps_the_scores_of_the_lowest_and_the_three_highest_releases_in_any_order():
    parts = [
        encode_arrivals([(create_report(0, score_bin=100 + release, release=release), START_S, None)])
        for release in (1, 2, 3, 5, 8)
    ]
    (data,) = {
        merge_records(reduce(merge_records, order[:count]), reduce(merge_records, order[count:]))
        for order in permutations(parts)
        for count in (2, 4)
    }
    record = Record(data)
    ((stored, previous),) = record.find_previous_scores(5).items()
    assert (stored.release, stored.batch.score_bin, previous.score_bin) == (8, 108, 105)
    assert record.list_journals()[0].batches == [stored] and not record.find_previous_scores(2)
    assert [version.batch.score_bin for version in record.list_score_versions()[stored]] == [
        101,
        103,
        105,
        108,
    ]


def test_a_record_at_all_of_its_limits_can_be_decoded():
    tables = record_codec.create_empty_tables()
    tables.origins = {
        record_codec.Origin(b"jid", generation, True): record_codec.Activity(1)
        for generation in range(records.MAX_JOURNAL_COUNT)
    }
    row_counts = {
        "batches": records.MAX_BATCH_COUNT,
        "previous": records.MAX_BATCH_COUNT * (record_tables.RECENT_SCORE_COUNT + 1),
        "arrivals": records.MAX_ANCHOR_COUNT,
        "tokens": records.MAX_ANCHOR_COUNT,
        "archive": records.MAX_ARCHIVED_COUNT,
    }
    for name, row_count in row_counts.items():
        setattr(tables, name, np.ones((row_count, getattr(tables, name).shape[1]), np.uint32))
    decoded, _ = record_codec.decode_tables(record_codec.encode_tables(tables))
    assert list(map(len, decoded.list_tables())) == list(row_counts.values())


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


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("error_s", [-10 * 86400, 10 * 86400])
def test_a_confirmed_arrival_replaces_an_unconfirmed_one(order, error_s):
    arrivals = [
        (create_report(0), START_S + error_s, None, 0, True, False),
        (create_report(0), START_S, None),
    ]
    parts = [encode_arrivals([arrival]) for arrival in arrivals[::order]]
    assert reduce(merge_records, parts) == encode_arrivals(arrivals[1:])


def test_an_unconfirmed_arrival_of_long_ago_does_not_expire_its_report():
    record = Record(encode_arrivals((create_report(day), START_S + 86400 * day, None) for day in range(95)))
    record.add_report(create_report(95), START_S - 365 * 86400, None, is_confirmed=False)
    assert Record(record.encode()).list_journals()[0].batches[-1].number == 95


def test_the_late_report_of_a_replaced_device_does_not_make_its_journal_the_latest():
    arrivals = [
        (create_report(0, journal_id=b"new"), START_S, None, 0, True, True, START_S),
        (create_report(0, journal_id=b"old"), START_S + 600, None, 0, True, True, START_S - 5),
    ]
    assert Record(encode_arrivals(arrivals)).list_journals()[-1].journal_id == b"new"


@pytest.mark.parametrize(("reports_per_merge", "delay_s"), [(1, 0), (40, 0), (1, 5 * 86400)])
def test_a_batch_keeps_its_times_when_its_anchors_exceed_their_limit(monkeypatch, reports_per_merge, delay_s):
    """The sensor boots for each clip, so only its own anchors bound a batch."""
    monkeypatch.setattr(records, "MAX_ANCHOR_COUNT", 32)
    record = Record()
    for number in range(120):
        stamp, time_s = Stamp(number + 1, 15 * number), START_S + 900 * number
        report = Report(b"jid", stamp, 0, number, (Batch(BatchSource.STAMPS, stamp, stamp, 1),))
        record.add_report(replace(report, token=HeldToken(b"", stamp)), time_s + delay_s, time_s)
        if (number + 1) % reports_per_merge == 0:
            record = Record(record.encode())
    (journal,) = record.list_journals(includes_archive=True)
    _, dates = journal.date_batches(load_calendar(), START_S + 86400 * 9)
    assert len(journal.tokens) == 32
    assert [date.clip_times.earliest_s for date in dates] == [
        START_S + 900 * index - 60 for index in range(120)
    ]


@pytest.mark.parametrize("seed", range(5))
def test_a_malformed_record_raises_value_error_or_can_be_read_and_merged(seed):
    rng = random.Random(seed)
    valid = encode_arrivals((*generate_arrival(rng), True, rng.random() < 0.5, 5) for _ in range(8))
    for _ in range(100):
        content = bytearray(decompress_record(valid)[0])
        content[rng.randrange(rng.choice([60, len(content)]))] ^= 1 << rng.randrange(8)
        data = zlib.compress(
            content[: rng.choice([None, rng.randrange(len(content))])], wbits=-zlib.MAX_WBITS
        )
        try:
            record = Record(rng.choice([data, data, data[:-1], data + b"\x91"]))
        except ValueError:
            continue
        record.list_journals(includes_archive=True)
        record.find_previous_scores(1)
        Record(merge_records(valid, data))


def test_the_abandoned_journal_of_a_restored_sensor_keeps_its_nights():
    """The image is from day 0. The sensor reuses boot 2 on day 24, and only then starts a new journal."""
    record, days = Record(), [0, 1, 2, 3, 24]
    for number, boot, day in zip([0, 1, 2, 3, 1], [1, 2, 3, 4, 2], days, strict=True):
        stamp, time_s = Stamp(boot, 3000 if day == 24 else 1440 * day), START_S + 86400 * day
        batches = (Batch(BatchSource.STAMPS, stamp, stamp, 1),)
        record.add_report(Report(b"jid", stamp, 0, number, batches, HeldToken(b"", stamp)), time_s, time_s)
    _, dates = record.list_journals()[0].date_batches(load_calendar(), time_s)
    assert sorted(date.night - dates[0].night for date in dates) == days
