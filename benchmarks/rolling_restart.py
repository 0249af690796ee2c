"""Restarts every node of a training cluster in turn, and reports what the rounds and votes suffered.

Usage: python benchmarks/rolling_restart.py [--districts 20] [--sensors 200] [--round-period-s 10]

Each node is stopped with SIGTERM, stays down for --downtime-s, and has caught up before the next one stops.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from maskvote.cli.status import wait_for_nodes
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.views import SensorTable, SensorVotes, VersionRow
from maskvote.provisioning import local_cluster
from maskvote.provisioning.incarnations import bootstrap_cluster
from maskvote.simulation.example_files import write_example


def list_versions(client: ApiClient) -> list[VersionRow]:
    return client.get_view("rounds", list[VersionRow], {"limit": 10_000})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--districts", type=int, default=20)
    parser.add_argument("--sensors", type=int, default=200)
    parser.add_argument("--round-period-s", type=float, default=10)
    parser.add_argument("--downtime-s", type=float, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        example, cluster = Path(name) / "example", Path(name) / "cluster"
        example.mkdir()
        write_example(example, 1, options.sensors, options.districts)
        files = [example / "fleet.csv", example / "trusted/labels.csv"]
        settings = ["--round-period-s", str(options.round_period_s), "--rounds", "1000"]
        settings += ["--cohort-size", str(options.sensors)]
        # The budget is scaled with the period; otherwise sensors would skip rounds to save airtime.
        settings += ["--radio-bits-per-second", str(20_000 * 600 / options.round_period_s)]
        subprocess.run(
            [sys.executable, "-m", "maskvote", "init", *files, "-o", cluster, *settings], check=True
        )
        client = ApiClient(cluster / "operators/admin/operator.toml", timeout_s=120)
        node_jobs = local_cluster.list_node_jobs(cluster)
        jobs = node_jobs | local_cluster.list_sensor_jobs(cluster, example / "recordings")
        with local_cluster.run_processes(jobs, cluster / "run") as processes:
            bootstrap_cluster(cluster)
            while list_versions(client)[-1].counted_votes != options.sensors:
                time.sleep(0.5)
            first_version = list_versions(client)[-1].version
            for node, job in node_jobs.items():
                local_cluster.stop_processes([processes[node]])
                time.sleep(options.downtime_s)
                processes[node] = local_cluster.start_process(node, job, cluster / "run")
                wait_for_nodes(client)
            time.sleep(2 * options.round_period_s)
            rounds = list_versions(client)[first_version + 1 :]
            numbers = [row.version for row in rounds]
            outcomes = Counter(
                vote.outcome
                for sensor in client.get_view("sensors", SensorTable).names
                for vote in client.get_view("votes", SensorVotes, {"sensor": sensor, "limit": 10_000}).votes
                if vote.round in numbers
            )
    print(f"{len(node_jobs)} restarts; versions {numbers}")
    print(f"delayed rounds: {sum(bool(row.was_delayed) for row in rounds)}; votes: {dict(outcomes)}")


if __name__ == "__main__":
    main()
