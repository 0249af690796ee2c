"""A cloud leader's CPU time per report: python -m benchmarks.report_costs [--sensors N] [--seed N]

The leader of a deterministic cluster admits one report of each sensor into an SQLite store, and derives its
alarms and label pages. In a backlog, workers compute most of that, and the event loop keeps the stated part.
The digest covers all results, so two commits that print it alike agree bit for bit.
"""

import argparse
import hashlib
import pickle
import random
import tempfile
import time
from contextlib import closing
from pathlib import Path

from benchmarks.report_store import START_S, generate_reports
from maskvote.cloud.field.record_analysis import analyze_records
from maskvote.cloud.field.update_priorities import QueueKind
from maskvote.cloud.reports.authentication import Arrival, authenticate_uploads
from maskvote.cloud.reports.records import RETAINED_DAY_COUNT, Record
from maskvote.cloud.reports.segment_blocks import Lane
from maskvote.cloud.state.commands import ImportLabels, LabelRanges
from maskvote.field.night_calendar import DAY_S
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.report_backhaul import BASE_UPLOAD_REPORT_COUNT, ForwardedReport
from maskvote.protocol.reports import UNKNOWN_STAMP, Batch, BatchSource, Report, Stamp, encode_report
from maskvote.runtime.shell import PAGE_SIZES_BYTES
from maskvote.runtime.store import SqliteStore
from tests.reports.report_harness import ReportCluster, derive_report_key

# A record retains 91 nights, and archives the oldest ones about every 11 nights. The sensors are out of step.
NIGHT_COUNT, ARCHIVE_INTERVAL = 104, 11
# The recorder of report_store.py or None for a first report, and whether the sensors have labels
WORKLOADS = {
    "first report, with labels": (None, True),
    "90 nights of stamps": ("capture", False),
    "90 nights of files": ("once", False),
    "90 nights of files, with labels": ("once", True),
}


def build_history(recorder, rng):
    """Return a sensor's record, and its next report."""
    if recorder is None:
        times_s = (START_S + day * DAY_S + rng.randrange(DAY_S) for day in (15, 45))
        batches = tuple(Batch(BatchSource.IMPORT, UNKNOWN_STAMP, UNKNOWN_STAMP, 8, s, s) for s in times_s)
        return b"", Report(rng.randbytes(3), Stamp(1, 0), 0, 0, batches)
    record = Record()
    *days, ((report, *_), *_) = generate_reports(recorder, rng, NIGHT_COUNT + 1)
    del days[: rng.randrange(ARCHIVE_INTERVAL)]
    for count, reports in enumerate(days, 1):
        for arguments in reports:
            record.add_report(*arguments, received_s=arguments[1])
        if count >= RETAINED_DAY_COUNT:
            record.encode()
    return record.encode(), Report(report.journal_id, report.stamp, 0, report.first_number, report.batches)


def create_cluster(sensor_count, has_labels):
    cluster = ReportCluster(3, sensor_count)
    for machine in cluster.servers:
        machine.set_clock_offset(START_S + (NIGHT_COUNT + 2.5) * DAY_S - cluster.now_s)
    if has_labels:
        starts_s = [START_S, START_S + 30 * DAY_S] * sensor_count
        values = [int(LabelValue.LEAK), int(LabelValue.NO_LEAK)] * sensor_count
        ranges = LabelRanges(starts_s, [start_s + 30 * DAY_S for start_s in starts_s], values)
        cluster.run_command(ImportLabels([sensor.name for sensor in cluster.sensors for _ in "ab"], ranges))
    cluster.scheduler.run_for(12)
    return cluster


def measure_cpu_s(host, function, sensor_count):
    """Return the mean per sensor, with one sync for each upload."""
    start_s = time.process_time()
    for sensor in range(sensor_count):
        function(sensor)
        if sensor % BASE_UPLOAD_REPORT_COUNT == 0:
            host.flush()
    return (time.process_time() - start_s) / sensor_count


def measure_pooled_cpu_s(host, deriver, time_s, sensor_count):
    """Return the event loop's part of a derivation whose analysis a worker computes."""
    tasks = [deriver.create_task(sensor, QueueKind.ROUTINE, time_s) for sensor in range(sensor_count)]
    replies = [pickle.dumps(item) for item in analyze_records([task.inputs for task in tasks], time_s)]

    def apply_reply(sensor):
        pickle.dumps((task := deriver.create_task(sensor, QueueKind.ROUTINE, time_s)).inputs)
        assert deriver.is_task_current(task)
        deriver.update_sensor(sensor, pickle.loads(replies[sensor]))

    return measure_cpu_s(host, apply_reply, sensor_count)


def compute_digest(node):
    deriver, digest = (
        node.field.deriver,
        hashlib.sha256(node.reports.records.compute_bucket_digests().tobytes()),
    )
    summaries = deriver.summaries.get_rows()
    for name in sorted(set(summaries.dtype.names) - {"first_contact_s", "label_entry"}):
        digest.update(summaries[name].tobytes())
    digest.update(repr((deriver.history.encoded_events, sorted(node.reports.pages._pages.items()))).encode())
    return digest.hexdigest()[:8]


def measure_workload(directory, recorder, has_labels, sensor_count, seed):
    node, rng, forwarded = create_cluster(sensor_count, has_labels).leader, random.Random(seed), []
    host, records, deriver = node.host, node.reports.records, node.field.deriver
    with closing(SqliteStore(directory, PAGE_SIZES_BYTES["cloud"])) as host.store:
        for sensor in range(sensor_count):
            held, report = build_history(recorder, rng)
            records.replace_row(sensor, b"", held)
            deriver.update_sensor(sensor)
            data = encode_report(report, derive_report_key(sensor), 0)
            forwarded.append(ForwardedReport(sensor, 0, 0, data, received_s=node.reports.clock.get_time_s()))
        admission, arrival = (
            node.reports._uploads._admission,
            Arrival(Lane(0), node.reports.clock.get_time_s(), True),
        )
        prepared = admission.prepare_upload(forwarded, arrival)
        admission.store_upload(
            prepared, *authenticate_uploads([prepared.keyed], admission.tokens.get_key_set())
        )
        records.announce_added_blocks()
        merge_s = measure_cpu_s(host, records.merge_due_reports, sensor_count)
        derivation_s = measure_cpu_s(host, deriver.update_sensor, sensor_count)
        digest = compute_digest(node)
        pooled_s = measure_pooled_cpu_s(host, deriver, arrival.time_s, sensor_count)
    return (
        f"merge {1000 * merge_s:.2f} ms, derivation {1000 * derivation_s:.2f} ms "
        f"({1000 * pooled_s:.2f} ms beside workers), digest {digest}"
    )


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=500)
    parser.add_argument("--seed", type=int, default=4001)
    options = parser.parse_args()
    for name, workload in WORKLOADS.items():
        with tempfile.TemporaryDirectory() as directory:
            print(f"{name}: {measure_workload(Path(directory), *workload, options.sensors, options.seed)}")


if __name__ == "__main__":
    run_benchmark()
