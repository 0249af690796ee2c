"""Times the field and dispatch commands, and the dashboard, on a running cluster of the target size.

Usage: python -m benchmarks.field.scale [--sensors 1000000] [--districts 200] [--alarms 20000] [--rows 100000]

All cloud nodes and gateways run as processes. Each cloud node starts with 90 nights of every sensor. It has
the summaries of the quiet sensors, as after a restart, and derives the alarms of the others.
The sensors form a grid with 100 m between neighbors, and two neighbors hear each leak.
"""

import argparse
import subprocess
import sys
import tempfile
import time
import zlib
from contextlib import closing
from pathlib import Path

import numpy as np

from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.dashboard.relay import DashboardRelay
from maskvote.cloud.field import summaries
from maskvote.cloud.field.views import AlarmRow, Alarms
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.contacts import CONTACT_TABLE, SENSORS_PER_KEY
from maskvote.cloud.reports.records import Record
from maskvote.field.night_calendar import DAY_S, HOUR_S
from maskvote.protocol.report_backhaul import CONTACT_ROW
from maskvote.protocol.reports import Batch, BatchSource, HeldToken, Report, Stamp
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.shell import PAGE_SIZES_BYTES
from maskvote.runtime.store import SqliteStore

NIGHT_COUNT, LEAK_NIGHT_COUNT, REPEAT_COUNT = 90, 14, 5
QUIET_BIN, LEAK_BIN = 100, 170
READ_COMMANDS = (
    *("alarms", "alarms --csv", "alarms --json", "alarms --geojson", "alarms --events"),
    *("evaluate", "labels status", "sensors list --district d1 --csv", "sensors list", "sensors list --csv"),
)


def time_command(*arguments: object) -> float:
    start_s = time.perf_counter()
    subprocess.run(
        [sys.executable, "-m", "maskvote", *map(str, arguments)], stdout=subprocess.DEVNULL, check=True
    )
    return time.perf_counter() - start_s


def time_dashboard(client: ApiClient, alarm_id: str = "S1-1") -> dict[str, float]:
    timings = {}
    with DashboardRelay(client, 0) as relay:
        for name, fetch, expected in (
            ("alarm page", lambda: relay.fetch_alarm_page({}), b'id="alarm-table"'),
            ("sensor page", lambda: relay.fetch_sensor_page("S1"), b"cast iron"),
            ("cluster page", relay.fetch_page, b'id="evaluation"'),
            ("alarms.csv download", lambda: relay.fetch_download("alarms", {}), alarm_id.encode()),
        ):
            start_s = time.perf_counter()
            is_complete = expected in fetch()
            timings[name if is_complete else f"incomplete {name}"] = time.perf_counter() - start_s
    return timings


def encode_record(last_night: int, has_leak: bool) -> bytes:
    """A recorder writes four files at 02:00, and the sensor boots to report them at 04:00."""
    record = Record()
    for number, night in enumerate(range(last_night + 1 - NIGHT_COUNT, last_night + 1)):
        start, end = (Stamp(boot, 1440 * boot) for boot in (number + 1, number + 2))
        file_s, wake_s = night * DAY_S + 2 * HOUR_S, night * DAY_S + 4 * HOUR_S
        scores = (LEAK_BIN, 4) if has_leak and night > last_night - LEAK_NIGHT_COUNT else (QUIET_BIN, 0)
        batch = Batch(
            BatchSource.FILE_TIMES, start, end, 4, file_s, file_s + 900, *scores, clock_minutes=wake_s // 60
        )
        record.add_report(Report(b"jid", end, 0, number, (batch,), HeldToken(bytes(4), end)), wake_s, wake_s)
    return record.encode()


def store_reports(state_directory: Path, sensor_count: int, alarm_count: int) -> None:
    last_night = int(time.time() - 5 * HOUR_S) // DAY_S
    records = [encode_record(last_night, has_leak) for has_leak in (False, True)]
    has_leak = np.arange(sensor_count) // 2 * alarm_count % sensor_count < alarm_count
    rows, contacts = np.zeros(sensor_count, summaries.SUMMARY_ROW), np.zeros(sensor_count, CONTACT_ROW)
    rows["sensor"] = contacts["sensor"] = np.arange(sensor_count)
    rows["first_contact_s"] = contacts["contact_s"] = last_night * DAY_S + 4 * HOUR_S
    rows["night"] = rows["evaluated_night"] = last_night
    rows["night_bins"] = rows["last_bin"] = rows["peak_bin"] = QUIET_BIN
    rows["settings_id"], rows["due_s"] = zlib.crc32(b"UTC"), has_leak * summaries.OUTDATED
    with closing(SqliteStore(state_directory, PAGE_SIZES_BYTES["cloud"])) as store:
        migrate_table(store, RECORD_TABLE)
        for sensor, flag in enumerate(has_leak.tolist()):
            store.put(RECORD_TABLE, sensor, records[flag])
        for table, values, count in (
            (summaries.SUMMARY_TABLE, rows, summaries.CHUNK_ROW_COUNT),
            (CONTACT_TABLE, contacts, SENSORS_PER_KEY),
        ):
            migrate_table(store, table)
            for key, start in enumerate(range(0, sensor_count, count)):
                store.put(table, key, values[start:][:count].tobytes().ljust(count * values.itemsize, b"\0"))
        store.sync()


def write_labels(path: Path, row_count: int, sensor_count: int, seed: int) -> None:
    rng = np.random.default_rng(seed)
    starts = np.datetime64("now") - rng.integers(14 * DAY_S, NIGHT_COUNT * DAY_S, row_count)
    ends, labels = starts + rng.integers(1, 14 * 86400, row_count), rng.choice(["leak", "no_leak"], row_count)
    rows = zip(rng.integers(sensor_count, size=row_count), starts, ends, labels, strict=True)
    path.write_text("sensor_id,start,end,label\n" + "".join("S{},{},{},{}\n".format(*row) for row in rows))


def format_fleet_row(index: int, district: int) -> str:
    street, number = divmod(index, 1013)
    position = f"{59 + 0.0009 * street:.6f},{10 + 0.00175 * number:.6f}"
    return f"S{index},d{district},{position},Street {street} no. {number},cast iron\n"


def list_dispatch_commands(directory: Path, alarm: AlarmRow) -> dict[str, list[object]]:
    """Return the arguments by title, to run in this order."""
    (directory / "site.csv").write_text(f"sensor_id,address\n{alarm.sensor_id},New Street 1\n")
    return {
        "sensors update": ["sensors", "update", directory / "site.csv"],
        "alarms acknowledge": ["alarms", "acknowledge", alarm.group_id],
        "alarms assign": ["alarms", "assign", alarm.group_id, "--to", "North"],
        "alarms close": ["alarms", "close", alarm.group_id, "--outcome", "leak", "--repaired", "now"],
        "sensors show": ["sensors", "show", alarm.sensor_id],
        "alarms reopen": ["alarms", "reopen", alarm.group_id],
    }


def count_elections(directory: Path) -> int:
    return sum(path.read_text().count("leader_ready") for path in directory.glob("run/cloud-*.log"))


def measure_cluster(
    directory: Path, sensor_count: int, alarm_count: int, row_count: int
) -> dict[str, list[float]]:
    options, start_s = ("-c", directory, "--timeout-s", 300), time.perf_counter()
    client = ApiClient(directory / "operators/admin/operator.toml", 300)
    while (leak_count := client.get_view("alarms", Alarms, {"limit": 1}).leak_count) < alarm_count:
        print(f"{leak_count:,} of {alarm_count:,} alarms are derived", flush=True)
        time.sleep(10)
    print(f"all alarms were listed {time.perf_counter() - start_s:.0f} s after the nodes' start", flush=True)
    timings: dict[str, list[float]] = {}
    election_count = count_elections(directory)
    for seed in range(REPEAT_COUNT):
        write_labels(directory / "labels.csv", row_count, sensor_count, seed)
        timings.setdefault("labels import", []).append(
            time_command("labels", "import", directory / "labels.csv", *options)
        )
        time.sleep(5)
        alarm = client.get_view("alarms", Alarms, {"limit": 1, "status": "open"}).alarms[0]
        commands = {command: command.split() for command in READ_COMMANDS}
        for name, arguments in (commands | list_dispatch_commands(directory, alarm)).items():
            timings.setdefault(name, []).append(time_command(*arguments, *options))
        for name, duration_s in time_dashboard(client).items():
            timings.setdefault(name, []).append(duration_s)
        print({name: round(values[-1], 2) for name, values in timings.items()}, flush=True)
    if (leak_count := client.get_view("alarms", Alarms, {"limit": 1}).leak_count) != alarm_count:
        sys.exit(f"leak_count is {leak_count}, expected {alarm_count}")
    print("elections meanwhile:", count_elections(directory) - election_count)
    return timings


def create_cluster(directory: Path, sensor_count: int, district_count: int, *options: object) -> Path:
    example, cluster = directory / "example", directory / "cluster"
    time_command("example", example, "--sensors", 20, "--districts", 3)
    districts = np.arange(sensor_count) * district_count // sensor_count
    rows = "".join(map(format_fleet_row, range(sensor_count), districts.tolist()))
    (example / "fleet.csv").write_text(f"sensor_id,district_id,latitude,longitude,address,material\n{rows}")
    settings = ("--width", 8, "--time-zone", "UTC", "--gateway-duty-cycle", 1, *options)
    time_command("init", example / "fleet.csv", example / "trusted/labels.csv", "-o", cluster, *settings)
    return cluster


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"sensors": 1_000_000, "districts": 200, "alarms": 20_000, "rows": 100_000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory), options.sensors, options.districts)
        for index in range(3):
            store_reports(cluster / f"nodes/cloud-{index}/state", options.sensors, options.alarms)
        with local_cluster.run_processes(local_cluster.list_node_jobs(cluster), cluster / "run"):
            bootstrap_cluster(cluster)
            timings = measure_cluster(cluster, options.sensors, options.alarms, options.rows)
    for name, values in timings.items():
        print(f"{name}: median {np.median(values):.2f} s, worst {max(values):.2f} s")


if __name__ == "__main__":
    run_benchmark()
