"""Seconds from a report's receipt until `alarms` lists it in an outage: python -m benchmarks.alarm_latency"""

import tempfile
import time
from functools import partial
from pathlib import Path

from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.reports.test_real_cluster import list_leaks, report_leak

GATEWAY_COUNT, REPORT_COUNT = 11, 4  # Every second report is followed by a crash of its gateway.
OUTAGES = {
    "45% of the gateways": [f"gateway-{index}" for index in range(1, 6)],
    "two cloud nodes": ["cloud-0", "cloud-1"],
}


def measure_latency_s(cluster, index):
    wait_until(partial(report_leak, cluster, f"s0-{index}"), "a receipt")
    start_s = time.monotonic()
    if index % 2:
        cluster.kill_nodes("gateway-0")
        cluster.start_node("gateway-0")
    wait_until(lambda: len(list_leaks(cluster)) > index, "the alarm")
    return time.monotonic() - start_s


def run_benchmark():
    districts = [f"d{index}" for index in range(GATEWAY_COUNT)]
    for outage, names in OUTAGES.items():
        with (
            tempfile.TemporaryDirectory() as directory,
            RunningCluster(
                Path(directory, "cluster"), districts, sensors_per_district=REPORT_COUNT
            ) as cluster,
        ):
            cluster.kill_nodes(*names)
            latencies_s = [round(measure_latency_s(cluster, index), 1) for index in range(REPORT_COUNT)]
            print(
                f"{outage} down: {latencies_s[::2]} s; with a restart of the gateway: {latencies_s[1::2]} s"
            )


if __name__ == "__main__":
    run_benchmark()
