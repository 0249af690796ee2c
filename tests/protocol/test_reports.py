import random

import pytest

from maskvote.protocol import reports
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.label_pages import LabelPage, decode_label_page, encode_label_page
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource, HeldToken, Receipt, Report, Stamp

KEY = reports.derive_report_key(bytes(32))


def draw_stamp(rng, latest):
    return Stamp(
        rng.choice([max(0, latest.boot - rng.randrange(5)), rng.randint(0, latest.boot)]),
        rng.randint(0, latest.minutes),
    )


def draw_batch(rng, now):
    source, clip_count, score_bin = (
        BatchSource(rng.randrange(4)),
        rng.choice([1, 2, 2047]),
        rng.randrange(256),
    )
    end = draw_stamp(rng, now) if source < BatchSource.IMPORT else UNKNOWN_STAMP
    declared_range = sorted(rng.randrange(2**32) * bool(source) for _ in range(2))
    declared_range[1] -= (declared_range[1] - declared_range[0]) % reports.SPAN_UNIT_S
    positive_count = rng.randint(0, clip_count) if clip_count > 1 else int(score_bin > 128)
    scores = score_bin, positive_count, rng.random() < 0.5
    clock_minutes = rng.randrange(2**32 // 60) * (source == BatchSource.FILE_TIMES)
    outcomes = rng.choice([(), (1, (0, 0, 0, 0)), (300, (0, 1, 0, clip_count - 1), True)])
    return Batch(
        source, draw_stamp(rng, end), end, clip_count, *declared_range, *scores, clock_minutes, *outcomes
    )


def draw_report(seed):
    rng = random.Random(seed)
    now = draw_stamp(rng, Stamp(2**31 - 1, 2**31 - 1))
    batches = tuple(draw_batch(rng, now) for _ in range(rng.randrange(5)))
    token = rng.choice([None, HeldToken(rng.randbytes(4), draw_stamp(rng, now))])
    return Report(rng.randbytes(3), now, rng.choice([0, 7]), rng.randrange(2**29), batches, token)


def test_random_reports_round_trip():
    for report in map(draw_report, range(300)):
        assert reports.verify_report(reports.encode_report(report, KEY, 7), 7, KEY) == report


def test_mac_covers_every_byte_and_the_implied_release():
    data = reports.encode_report(Report(b"abc", Stamp(3, 900), 7, 5), KEY, 7)
    changed = [(data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :], 7) for index in range(len(data))]
    for forged, held_release in [*changed, (data, 8)]:
        with pytest.raises(ValueError, match=r"MAC|varint|payload|offset"):
            reports.verify_report(forged, held_release, KEY)


def test_receipt_and_label_page_round_trip():
    assert reports.decode_receipt(reports.encode_receipt(Receipt(300, False, True))) == (300, False, True)
    page = LabelPage(
        9, 2**31, 4, ((3, 0, LabelValue.LEAK), (3, 900, 1), (2**30 - 1, 0, 0)), True, 2, bytes(64)
    )
    assert decode_label_page(encode_label_page(page)) == page


@pytest.mark.parametrize(
    "boundaries",
    [[(1, 0, 0)], [(1, 9, 1), (1, 9, 0)], [(1, 9, 1), (1, 0, 0)], [(n, 0, 1) for n in range(66)]],
)
def test_a_label_page_needs_2_to_65_ascending_boundaries(boundaries):
    with pytest.raises(ValueError, match="label page"):
        decode_label_page(encode_label_page(LabelPage(9, 9, 4, boundaries, signature=bytes(64))))
