"""Times a new alarm, from the start of its sensor's wake until the API lists it, while nodes are down.

Usage: python -m benchmarks.field.outage

All nodes and sensors are processes. With a restart, the cloud nodes are paused during the wake, and both of
the sensor's gateways are killed after it, so the report can come only from their disks.
"""

import csv
import os
import shutil
import signal
import sys
import tempfile
import time
from itertools import count, product
from pathlib import Path

from benchmarks.field.scale import time_command
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.field.views import Alarms
from maskvote.field.night_calendar import DAY_S, HOUR_S
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster

GATEWAY_COUNT, REPEAT_COUNT, CLIPS_PER_NIGHT = 11, 3, 5
LIMIT_S, TIMEOUT_S, SETTLING_TIME_S = 10, 120, 15
SENSOR_GATEWAYS = ("gateway-0", "gateway-1")
OUTAGES = {
    "5 of 11 gateways": [f"gateway-{index}" for index in range(6, GATEWAY_COUNT)],
    "2 cloud nodes": ["cloud-1", "cloud-2"],
}


def create_cluster(example: Path, cluster: Path) -> None:
    """The sensors S0, S1, ... are in the district of SENSOR_GATEWAYS."""
    time_command("example", example, "--sensors", 20, "--districts", 3)
    rows = [f"S{index},d0" for index in range(2 * REPEAT_COUNT * len(OUTAGES))]
    rows += [f"other{index},d{index}" for index in range(1, GATEWAY_COUNT)]
    (example / "fleet.csv").write_text("\n".join(["sensor_id,district_id", *rows]))
    time_command(
        "init", example / "fleet.csv", example / "trusted/labels.csv", "-o", cluster, "--time-zone", "UTC"
    )


def record_leak(example: Path, directory: Path) -> None:
    with (example / "trusted/labels.csv").open() as file:
        names = [row["path"] for row in csv.DictReader(file) if row["label"] == "leak"]
    directory.mkdir(parents=True, exist_ok=True)
    for age, index in product((3, 2, 1), range(CLIPS_PER_NIGHT)):
        time_s = (time.time() // DAY_S - age) * DAY_S + 2 * HOUR_S + 60 * index
        path = directory / time.strftime("%Y%m%dT%H%M%SZ.wav", time.gmtime(time_s))
        shutil.copyfile(example / "trusted" / names[index], path)


def wait_for_alarm(client: ApiClient, sensor_id: str) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not any(row.sensor_id == sensor_id for row in client.get_view("alarms", Alarms).alarms):
        if time.monotonic() > deadline_s:
            sys.exit(f"{sensor_id} has no alarm after {TIMEOUT_S} s")
        time.sleep(0.05)


def measure_outages(example: Path, cluster: Path) -> list[float]:
    jobs, sensor_indexes, results_s = local_cluster.list_node_jobs(cluster), count(), []
    client = ApiClient(cluster / "operators/admin/operator.toml", TIMEOUT_S)
    with local_cluster.run_processes(jobs, cluster / "run") as processes:
        bootstrap_cluster(cluster)

        def kill_nodes(names: list[str] | tuple[str, ...]) -> None:
            for name in names:
                processes.pop(name).kill()

        def start_nodes() -> None:
            for name in jobs.keys() - processes.keys() - set(stopped):
                processes[name] = local_cluster.start_process(name, jobs[name], cluster / "run")

        def signal_clouds(number: int) -> None:
            for name in filter(lambda name: name.startswith("cloud"), processes):
                os.kill(processes[name].pid, number)

        for outage, stopped in OUTAGES.items():
            start_nodes()
            time.sleep(SETTLING_TIME_S)
            kill_nodes(stopped)
            for is_restarted, _ in product((False, True), range(REPEAT_COUNT)):
                time.sleep(3)
                sensor_id = f"S{next(sensor_indexes)}"
                record_leak(example, cluster / "sensors/recordings" / sensor_id)
                start_s = time.monotonic()
                if is_restarted:
                    signal_clouds(signal.SIGSTOP)
                wake_s = time_command("sensor", cluster / f"sensors/{sensor_id}.toml", "--once")
                if is_restarted:
                    kill_nodes(SENSOR_GATEWAYS)
                    signal_clouds(signal.SIGCONT)
                    start_nodes()
                wait_for_alarm(client, sensor_id)
                results_s.append(time.monotonic() - start_s)
                print(
                    f"{outage} down, {is_restarted=}: {results_s[-1]:.1f} s, of which the wake {wake_s:.1f}"
                )
    return results_s


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory, "example"), Path(directory, "cluster")
        create_cluster(*paths)
        sys.exit(max(measure_outages(*paths)) > LIMIT_S)
