import random

import pytest

from maskvote.protocol import reports
from maskvote.protocol.reports import UNKNOWN_STAMP, BatchSource, Stamp
from maskvote.sensor import batching


@pytest.mark.parametrize("seed", range(40))
def test_each_clip_lies_within_exactly_one_batch_that_a_report_can_carry(seed):
    rng, arrivals, start, now = random.Random(seed), [], UNKNOWN_STAMP, Stamp(1, 10_080)
    for _ in range(40):
        for _ in range(rng.choice([0, 1, 1, 3, 70])):
            source, capture = (
                BatchSource(rng.randrange(4)),
                Stamp(now.boot, now.minutes - rng.choice([0, 99, 999])),
            )
            stamps = [(capture, capture), (now, start), (UNKNOWN_STAMP, UNKNOWN_STAMP)][min(source, 2)]
            arrivals.append(
                batching.Arrival(source, *stamps, 60 * now.minutes + rng.randint(-30_000, 30_000))
            )
        start, now = now, Stamp(now.boot + rng.randrange(2), now.minutes + rng.choice([0, 1, 60, 1440]))
    arrivals.sort()
    parts = [arrivals[part] for part in batching.split_arrivals(arrivals)]
    assert [arrival for part in parts for arrival in part] == arrivals
    for part in parts:
        report = reports.Report(b"abc", now, 0, 0, (batch := batching.build_batch(part),))
        assert reports.decode_report(reports.encode_report(report, b"", 0), 0) == report
        assert batch.declared_end_s - batch.declared_start_s <= batching.SPAN_S
        for clip in part:
            assert batch.start <= clip.start <= clip.end <= batch.end and clip.source == batch.source
            assert not clip.source or batch.declared_start_s <= clip.time_s <= batch.declared_end_s
