"""Disk, memory and CPU of a cloud node's reports: python -m benchmarks.report_store [--sensors N]

The store is filled in random order with records of 30, 60 and 91 days, so that its pages split as they do in
operation. The records repeat 1,000 generated sensors. Each row is compressed alone, so that saves no space.
"""

import argparse
import random
import resource
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.contacts import CONTACT_TABLE, SENSORS_PER_KEY
from maskvote.cloud.reports.records import Record, merge_records
from maskvote.cloud.reports.replicated_table import ReplicatedTable
from maskvote.protocol.report_backhaul import CONTACT_ROW
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp
from maskvote.runtime.shell import PAGE_SIZES_BYTES
from maskvote.runtime.store import SqliteStore

START_S, TEMPLATE_COUNT, FILL_DAYS, TIMED_REPORT_COUNT = 1_800_000_000, 1000, (30, 60, 91), 2000
# capture: one boot, and a stamp for each clip. once: a boot for each wake, and a recorder that writes files.
RECORDERS = ("capture", "once")


def generate_reports(recorder, rng, day_count):
    """Yield each day's arguments of `Record.add_report`: a batch, and a token in each report.

    As in sensor/reporter.py, the second gateway gets a report every other day.
    """
    is_once, boot, origin_s, level = recorder == "once", 1, START_S + rng.randrange(86400), rng.gauss(105, 8)
    for day in range(1, day_count + 1):
        boot += is_once * rng.randint(2, 22)
        origin_s += rng.randrange(
            200 if is_once else 20
        )  # The counter drifts, and misses the time of a boot.
        minutes, score_bin = 1440 * day + rng.randrange(2), round(rng.gauss(level, 5))
        start = end = Stamp(boot, minutes)
        if is_once:
            start, end = (
                Stamp(boot - 1, minutes - rng.randrange(600)),
                Stamp(boot, minutes + rng.randrange(600)),
            )
        time_s = is_once * (START_S + 86400 * day + rng.randrange(60))
        clock_minutes, reports = is_once * (origin_s // 60 + end.minutes), []
        batch = Batch(
            BatchSource(is_once), start, end, 1, time_s, time_s, score_bin, clock_minutes=clock_minutes
        )
        for gateway in range(1 + day % 2):
            stamp = Stamp(
                boot + is_once * gateway, end.minutes + (gateway or not is_once) * rng.randrange(600)
            )
            token = HeldToken(
                b"", Stamp(max(1, boot - is_once * rng.randint(1, 20)), minutes - rng.randrange(1400))
            )
            report = Report(b"one", stamp, 40, day, (batch,), token)
            times_s = (origin_s + 60 * value.minutes + rng.randrange(60) for value in (stamp, token.stamp))
            reports.append((report, *times_s))
        yield reports


def build_template(recorder, seed):
    """Return the record after each of FILL_DAYS, and the next report."""
    record, encoded = Record(), []
    *days, next_day = generate_reports(recorder, random.Random(seed), FILL_DAYS[-1] + 1)
    for day, reports in enumerate(days, 1):
        for arguments in reports:
            record.add_report(*arguments)
        if day in FILL_DAYS:
            encoded.append(record.encode())
    return encoded, next_day[0]


def fill_store(directory, sensor_count, templates, rng):
    store = SqliteStore(directory, PAGE_SIZES_BYTES["cloud"])
    for key in range(sensor_count // SENSORS_PER_KEY):
        store.put(CONTACT_TABLE, key, bytes(SENSORS_PER_KEY * CONTACT_ROW.itemsize))
    for stage in range(len(FILL_DAYS)):
        for start in range(0, sensor_count, TEMPLATE_COUNT):
            for offset in rng.permutation(min(TEMPLATE_COUNT, sensor_count - start)).tolist():
                store.put(RECORD_TABLE, start + offset, templates[offset][0][stage])
            store.sync()
    store.close()


def measure_store(directory, sensor_count, templates, rng):
    start_s = time.perf_counter()
    store = SqliteStore(directory, PAGE_SIZES_BYTES["cloud"])
    print(f"disk: {store.path.stat().st_size / 1e9:.3f} GB; opened in {time.perf_counter() - start_s:.1f} s")
    host = SimpleNamespace(store=store, call_after_sync=lambda _: None)
    table, steps_s, reports_s = ReplicatedTable(host, RECORD_TABLE, merge_records), [], []
    while not table.is_loaded:
        start_s = time.perf_counter()
        table.load_digests(sensor_count)
        steps_s.append(time.perf_counter() - start_s)
    print(f"digests: {sum(steps_s):.1f} s, in steps of at most {1000 * max(steps_s):.0f} ms")
    for sensor in rng.choice(sensor_count, min(TIMED_REPORT_COUNT, sensor_count), replace=False).tolist():
        start_s = time.process_time()
        record = Record(held := table.get_row(sensor))
        record.add_report(*templates[sensor % TEMPLATE_COUNT][1])
        table.replace_row(sensor, held, record.encode())
        store.sync()
        reports_s.append(time.process_time() - start_s)
    print(f"CPU per report, with its sync: {1000 * np.mean(reports_s):.2f} ms")
    print(f"peak memory of this process: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MiB")
    store.close()


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=1_000_000)
    parser.add_argument("--recorder", choices=RECORDERS, default="once")
    parser.add_argument("--seed", type=int, default=3001)
    arguments = parser.parse_args()
    templates = [
        build_template(arguments.recorder, arguments.seed + index) for index in range(TEMPLATE_COUNT)
    ]
    print(
        f"record of {FILL_DAYS[-1]} days: {np.mean([len(encoded[-1]) for encoded, _ in templates]):.0f} bytes"
    )
    with tempfile.TemporaryDirectory() as directory:
        for run_phase in (fill_store, measure_store):
            run_phase(Path(directory), arguments.sensors, templates, np.random.default_rng(arguments.seed))


if __name__ == "__main__":
    run_benchmark()
