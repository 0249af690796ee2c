"""A stored report is derived again after each restart, so no content may raise an error in a cloud node."""

import random

import msgspec
import pytest

from maskvote.cloud.dispatch.alarm_list import build_field_overview
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.field import alarm_queries
from maskvote.protocol.label_pages import decode_label_page
from maskvote.protocol.report_backhaul import MigratedState
from maskvote.protocol.reports import (
    MAX_BATCH_CLIP_COUNT,
    MAX_BATCH_NUMBER,
    SPAN_UNIT_S,
    Batch,
    BatchSource,
    Report,
    Stamp,
)
from tests.field.alarm_harness import AlarmCluster, get_time_s


def draw_report(rng):
    def draw_batch():
        start, end = map(Stamp, *(sorted(rng.choices([0, value // 2, value], k=2)) for value in stamp))
        times_s = sorted(rng.choices([0, 2**32 - 1, *[get_time_s(rng.randint(-20, 3))] * 9], k=2))
        times_s[0] += (times_s[1] - times_s[0]) % SPAN_UNIT_S
        extras = rng.choice([0, 2**32 - 1, get_time_s(0)]) // 60, rng.choice([0, 2**32 - 1]), (0, 1, 1, 0)
        clip_count = rng.choice([2, MAX_BATCH_CLIP_COUNT])
        scores = rng.choice([0, 1, 255, 255]), rng.randint(0, clip_count), rng.random() < 0.2
        return Batch(BatchSource(rng.randrange(4)), start, end, clip_count, *times_s, *scores, *extras)

    stamp = Stamp(*rng.choices([0, 3, 20_000, 2**30], k=2))
    release, first_number = rng.choice([0, 0, 7, 2**32 - 1]), rng.choice([0, 5, 70, MAX_BATCH_NUMBER - 64])
    batches = tuple(draw_batch() for _ in range(rng.choice([0, 3, 64])))
    return Report(rng.choice([b"one", b"two"]), stamp, release, first_number, batches)


@pytest.mark.parametrize("seed", range(4))
def test_arbitrary_reports_and_migrated_states_give_every_node_the_same_valid_views(seed):
    cluster, rng = AlarmCluster(3, 12), random.Random(seed)
    cluster.import_labels(*((sensor, -9, 1, 1 + sensor % 2) for sensor in range(12)))
    for day in range(4):
        cluster.set_time(day, 9)
        for sensor in range(12):
            cluster.submit_report(draw_report(rng), sensor, sensor % 3)
        alarms = [(rng.randrange(2**16), rng.randrange(4), 255, rng.choice([0, 2**32 - 1])) for _ in range(4)]
        row = msgspec.msgpack.encode(MigratedState(rng.randbytes(52), alarms))
        cluster.clouds[0].node.reports.migrated.merge_row(day, row)
    cluster.scheduler.run_for(30)
    snapshots = list(map(cluster.take_snapshot, range(3)))
    histories = [
        list(alarm_queries.list_alarm_events(snapshot, alarm_queries.sort_alarm_events(snapshot)))
        for snapshot in snapshots
    ]
    assert histories[0] and histories == histories[:1] * 3
    assert all(
        build_field_overview(DispatchSnapshot(snapshot), 9).alarms.is_current for snapshot in snapshots
    )
    assert [decode_label_page(page) for page in map(cluster.get_label_section, range(12)) if page]
