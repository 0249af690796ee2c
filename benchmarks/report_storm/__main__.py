import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from benchmarks import report_storm
from benchmarks.report_storm import morning, replay, restore
from benchmarks.report_storm.cluster import Cluster
from benchmarks.report_storm.fleet import Fleet


def parse_options():
    parser = argparse.ArgumentParser(
        description=report_storm.__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    subparsers = parser.add_subparsers(required=True)
    for module in (morning, replay, restore):
        subparser = subparsers.add_parser(module.__name__.rpartition(".")[2], description=module.__doc__)
        subparser.set_defaults(run_scenario=module.run_scenario)
        for name, default in {"sensors": 1_000_000, "gateways": 40, "seed": 4001}.items():
            subparser.add_argument(f"--{name}", type=int, default=default)
        subparser.add_argument(
            "--timeout-s", type=float, help="of the load, instead of one that fits the fleet"
        )
        module.add_options(subparser)
    return parser.parse_args()


def run_benchmark():
    options, process_id = parse_options(), os.getpid()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2) if os.getpid() == process_id else os._exit(2))
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), Fleet(options.sensors, options.gateways))
        try:
            violations = options.run_scenario(cluster, options)
        finally:
            cluster.kill_processes(*cluster.processes)
    print(f"peak memory in MB: {cluster.peak_sizes_mb}")
    if violations := {check: int(count) for check, count in violations.items() if count}:
        sys.exit(f"failed: {violations}")
    print("all checks passed")


run_benchmark()
