"""Times `labels import`, `alarms`, `evaluate` and the dashboard on a running cluster of the target size.

Usage: python -m benchmarks.field.scale [--sensors 200000] [--districts 400] [--rows 100000]

All cloud nodes and gateways run as processes. Each gateway starts with a stored status for every sensor of
its district, and an alarm for every tenth, which it then sends to the cloud as usual.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.dashboard.relay import DashboardRelay
from maskvote.cloud.field.views import Alarms, Evaluation
from maskvote.field.nights import DEFAULT_RULE
from maskvote.gateway.field_service import FieldService
from maskvote.protocol.field_messages import AlarmEvent, AlarmMark, AlarmState, Status
from maskvote.protocol.sensor_messages import FetchRequest
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.runtime.host import Host
from maskvote.runtime.store import SqliteStore
from maskvote.simulation.fleet_data import draw_district_sizes

ALARM_STRIDE, REPEAT_COUNT = 10, 5


def time_command(*arguments: object) -> float:
    start_s = time.perf_counter()
    subprocess.run(
        [sys.executable, "-m", "maskvote", *map(str, arguments)], stdout=subprocess.DEVNULL, check=True
    )
    return time.perf_counter() - start_s


def time_dashboard(client: ApiClient) -> dict[str, float]:
    with DashboardRelay(client, 0) as relay:
        start_s = time.perf_counter()
        page = relay.fetch_page()
        page_end_s = time.perf_counter()
        relay.fetch_download("alarms")
    if b'id="alarm-table"' not in page:
        raise RuntimeError("the dashboard lacks the alarm table")
    return {"dashboard": page_end_s - start_s, "alarms.csv download": time.perf_counter() - page_end_s}


def store_statuses(state_directory: Path, sensors: list[int]) -> None:
    clock, rng = (
        SimpleNamespace(get_time_s=time.time, call_later=lambda *_: None),
        np.random.default_rng(sensors[0]),
    )
    with closing(SqliteStore(state_directory)) as store:
        service = FieldService(Host(store, None, clock, clock, print))
        for sensor in sensors:
            has_alarm = sensor % ALARM_STRIDE == 0
            mark, bins = AlarmMark(has_alarm, AlarmState(has_alarm)), rng.normal(100 + 60 * has_alarm, 12, 16)
            events = (AlarmEvent(AlarmMark(1, AlarmState.LEAK), 250_000, 150),) * has_alarm
            status = Status(DEFAULT_RULE, mark, 0, bins.astype(np.uint8).tobytes(), 0, (9, 0, 1, 3), events)
            service.handle_fetch(sensor, FetchRequest(0, held_release=1, status=status))
            service.statuses.rewrite_row(sensor)
        store.sync()


def write_labels(path: Path, row_count: int, sensor_count: int, seed: int) -> None:
    rng = np.random.default_rng(seed)
    starts = np.datetime64("2026-01-01T00:00:00") + rng.integers(300 * 86400, size=row_count)
    ends, labels = starts + rng.integers(1, 14 * 86400, row_count), rng.choice(["leak", "no_leak"], row_count)
    rows = zip(rng.integers(sensor_count, size=row_count), starts, ends, labels, strict=True)
    path.write_text("sensor_id,start,end,label\n" + "".join("S{},{},{},{}\n".format(*row) for row in rows))


def count_elections(directory: Path) -> int:
    return sum(path.read_text().count("leader_ready") for path in directory.glob("run/cloud-*.log"))


def measure_cluster(directory: Path, sensor_count: int, row_count: int) -> dict[str, list[float]]:
    options = ("-c", directory, "--timeout-s", 300)
    client = ApiClient(directory / "operators/admin/operator.toml", 300)
    time_command("status", "--wait", *options)
    time_command("rollback", 0, *options)  # This makes release 1.
    while (
        client.get_view("evaluation", Evaluation).fleet.reporting_count < sensor_count
        or client.get_view("alarms", Alarms, {"limit": 1}).leak_count < sensor_count / ALARM_STRIDE
    ):
        time.sleep(1)
    timings: dict[str, list[float]] = {}
    election_count = count_elections(directory)
    for seed in range(REPEAT_COUNT):
        write_labels(directory / "labels.csv", row_count, sensor_count, seed)
        timings.setdefault("labels import", []).append(
            time_command("labels", "import", directory / "labels.csv", *options)
        )
        time.sleep(5)
        for command in ("alarms", "alarms --csv", "alarms --json", "evaluate", "labels status"):
            timings.setdefault(command, []).append(time_command(*command.split(), *options))
        for name, duration_s in time_dashboard(client).items():
            timings.setdefault(name, []).append(duration_s)
    print("elections meanwhile:", count_elections(directory) - election_count)
    return timings


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"sensors": 200_000, "districts": 400, "rows": 100_000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    districts = np.repeat(
        np.arange(options.districts), draw_district_sizes(1, options.sensors, options.districts)
    )
    with tempfile.TemporaryDirectory() as temporary_directory:
        example, cluster = Path(temporary_directory, "example"), Path(temporary_directory, "cluster")
        time_command("example", example, "--sensors", 20, "--districts", 3)
        rows = "".join(f"S{index},d{district}\n" for index, district in enumerate(districts))
        (example / "fleet.csv").write_text(f"sensor_id,district_id\n{rows}")
        time_command(
            "init", example / "fleet.csv", example / "trusted/labels.csv", "-o", cluster, "--width", 8
        )
        for district in range(options.districts):
            store_statuses(
                cluster / f"nodes/gateway-{district}/state", np.flatnonzero(districts == district).tolist()
            )
        with local_cluster.run_processes(local_cluster.list_node_jobs(cluster), cluster / "run"):
            bootstrap_cluster(cluster)
            timings = measure_cluster(cluster, options.sensors, options.rows)
    for name, values in timings.items():
        print(f"{name}: median {np.median(values):.2f} s, worst {max(values):.2f} s")


if __name__ == "__main__":
    run_benchmark()
