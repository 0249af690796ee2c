"""How fast real cloud nodes derive a backlog: python -m benchmarks.report_backlog [--sensors N] [--large]

Each sensor has 90 nights and a leak that no node has derived. With --large, it has reported each of eight
clips a night, and the report of its loud nights is pending. The time runs from the bootstrap to the last
listed leak, for at most a minute.
"""

import argparse
import tempfile
import time
from contextlib import closing
from pathlib import Path

import msgspec

from benchmarks.field import scale
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.field.views import Alarms
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.deferred_migration import DEFERRED_TABLE
from maskvote.cloud.reports.records import AdmittedReport, Record
from maskvote.field.night_calendar import DAY_S, HOUR_S
from maskvote.protocol.report_backhaul import ForwardedReport
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp, encode_report
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.runtime.shell import PAGE_SIZES_BYTES
from maskvote.runtime.store import SqliteStore

CLIPS_PER_NIGHT, LOUD_NIGHT_COUNT, TIMEOUT_S = 8, 3, 60


def store_large_records(state_directory, sensor_count):
    start_s = (int(time.time() - 9 * HOUR_S) // DAY_S + 1 - scale.NIGHT_COUNT - LOUD_NIGHT_COUNT) * DAY_S
    record, loud_batches, quiet_count = Record(), [], scale.NIGHT_COUNT * CLIPS_PER_NIGHT
    for number in range(quiet_count + LOUD_NIGHT_COUNT * CLIPS_PER_NIGHT):
        stamp = Stamp(1, 1440 * (number // CLIPS_PER_NIGHT) + 60 + 10 * (number % CLIPS_PER_NIGHT))
        time_s, batch = start_s + 60 * stamp.minutes, Batch(BatchSource.STAMPS, stamp, stamp, 1)
        if number < quiet_count:
            batches = (msgspec.structs.replace(batch, score_bin=scale.QUIET_BIN),)
            report = Report(b"jid", stamp, 0, number, batches, HeldToken(bytes(4), stamp))
            record.add_report(report, time_s, time_s, received_s=time_s)
        else:
            loud_batches.append(msgspec.structs.replace(batch, score_bin=scale.LEAK_BIN, positive_count=1))
    data = encode_report(Report(b"jid", stamp, 0, quiet_count, tuple(loud_batches)), bytes(16), 0)
    encoded_record = record.encode()
    with closing(SqliteStore(state_directory, PAGE_SIZES_BYTES["cloud"])) as store:
        for sensor in range(sensor_count):
            forwarded = ForwardedReport(sensor, 0, 0, data, received_s=time_s)
            reports = [AdmittedReport(forwarded, time_s, None, True, True, False)]
            row = len(loud_batches), {0: 0}, reports  # The node's start moves it into a segment.
            store.put(RECORD_TABLE, sensor, encoded_record)
            store.put(DEFERRED_TABLE, sensor, msgspec.msgpack.encode(row))
        store.sync()


def create_cluster(directory, sensor_count, is_large):
    example, cluster = directory / "example", directory / "cluster"
    scale.time_command("example", example, "--sensors", 20, "--districts", 3)
    rows = "".join(scale.format_fleet_row(index, index % 3) for index in range(sensor_count))
    (example / "fleet.csv").write_text(f"sensor_id,district_id,latitude,longitude,address,material\n{rows}")
    options = "--width", 8, "--time-zone", "UTC", "--gateway-duty-cycle", 1
    scale.time_command("init", example / "fleet.csv", example / "trusted/labels.csv", "-o", cluster, *options)
    for index in range(3):
        state_directory = cluster / f"nodes/cloud-{index}/state"
        scale.store_reports(state_directory, sensor_count, 0 if is_large else sensor_count)
        if is_large:
            store_large_records(state_directory, sensor_count)
    return cluster


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=5000)
    parser.add_argument("--large", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory), options.sensors, options.large)
        with local_cluster.run_processes(local_cluster.list_node_jobs(cluster), cluster / "run"):
            bootstrap_cluster(cluster)
            client, start_s = ApiClient(cluster / "operators/admin/operator.toml", 300), time.monotonic()
            leak_count = duration_s = 0
            while leak_count < options.sensors and duration_s < TIMEOUT_S:
                time.sleep(1)
                leak_count = client.get_view("alarms", Alarms, {"limit": 1}).leak_count
                duration_s = time.monotonic() - start_s
    print(f"{leak_count:,} leaks in {duration_s:.1f} s: {leak_count / duration_s:.1f} a second")


if __name__ == "__main__":
    run_benchmark()
