"""The cloud nodes return after an outage, and read `--days` of reports from the gateways' queues.

One in 100 sensors has a leak whose third night is the last of those. Meanwhile a sensor reports a new leak
every second. The times count from the first stored report.
"""

import json
import time

import numpy as np

from benchmarks.report_storm import observers, radio, stores
from benchmarks.report_storm.cluster import CLOUD_NAMES, fork_process, print_progress, wait_until
from benchmarks.report_storm.fleet import HISTORY_DAY_COUNT
from benchmarks.report_storm.morning import RETAINED_DAY_COUNT

LEAK_INTERVAL, NEW_LEAKS_PER_SECOND, STATUS_INTERVAL_S = 100, 1, 2
TIMEOUT_S, MAX_SIZE_MB = 3600, 4000


def add_options(parser):
    parser.add_argument("--days", type=int, default=1, choices=range(1, 17))
    parser.add_argument("--round-trip-ms", type=float, default=80, help="between gateways and cloud nodes")
    parser.add_argument("--power-losses", type=int, default=0, help="kills of all cloud nodes at once")


def start_cloud_nodes(cluster, options):
    for name in CLOUD_NAMES:
        paths = cluster.root / "nodes" / name / "node.toml", cluster.directory / f"{name}.meter"
        arguments = *paths, cluster.fleet.today - 1, options.round_trip_ms / 1000
        cluster.start_process(name, *arguments, module="benchmarks.report_storm.metered_node")


def read_meter(cluster, name):
    lines = (cluster.directory / f"{name}.meter").read_text().splitlines(keepends=True)
    return [json.loads(line) for line in lines if line.endswith("\n")]


def describe_meter(lines, report_count, sensor_count):
    start = max((line for line in lines if not line["stored"]), key=lambda line: line["time_s"])
    parts = []
    for name, count in (("stored", report_count), ("evaluated", sensor_count)):
        end = next((line for line in lines if line[name] >= count), lines[-1])
        duration_s, share = end["time_s"] - start["time_s"], min(1, end[name] / count)
        parts.append(
            f"{share:.0%} {name} in {duration_s:.1f} s ({share * report_count / duration_s:,.0f} reports/s, "
            f"{end['cpu_s'] - start['cpu_s']:.1f} CPU s in the node's process)"
        )
    lags_s = np.percentile([line["lag_s"] for line in lines if line["stored"]], [99, 100]).round(2)
    return f"{'; '.join(parts)}; lag of a timer (p99, maximum): {lags_s} s"


def run_scenario(cluster, options):
    """Return the number of violations of each check."""
    fleet, generator = cluster.fleet, np.random.default_rng(options.seed)
    old, new = (np.arange(start, options.sensors, LEAK_INTERVAL) for start in (0, LEAK_INTERVAL // 2))
    fleet.loud_ages[old], fleet.loud_ages[new] = 3, 2
    cluster.provision()
    stores.preload_stores(cluster, options.days + 1, range(options.days, 0, -1))
    report_count = max(cluster.count_unread_reports())
    start_cloud_nodes(cluster, options)
    cluster.start_nodes(*cluster.gateway_names)
    cluster.wait_for_gateways()
    cluster.run_command("bootstrap", "--timeout-s", 600)
    receipts_s, listed_s = (
        observers.create_shared_array(options.sensors),
        observers.start_event_reader(cluster),
    )
    wait_until(
        lambda: all(read_meter(cluster, name)[-1]["has_rule"] for name in CLOUD_NAMES), 300, "a rule", 0.2
    )
    order, start_s = generator.permutation(new).tolist(), time.monotonic()
    reporter = fork_process(radio.run_reporters, cluster, order, NEW_LEAKS_PER_SECOND, 1, 0, receipts_s)
    for _ in range(options.power_losses):
        time.sleep(generator.uniform(0.5, 3))
        cluster.kill_processes(*CLOUD_NAMES)
        start_cloud_nodes(cluster, options)
        cluster.wait_for_gateways()
    while time.monotonic() < start_s + (options.timeout_s or TIMEOUT_S):
        time.sleep(STATUS_INTERVAL_S)
        cluster.record_peak_sizes()
        cluster.require_processes(*cluster.client_ports)
        lines = [read_meter(cluster, name)[-1] for name in CLOUD_NAMES]
        stored, evaluated = ([line[key] for line in lines] for key in ("stored", "evaluated"))
        delays_s = observers.compute_delays_s(receipts_s, listed_s, new)
        print_progress(f"stored {stored}, evaluated {evaluated}, delays {delays_s}")
        if min(evaluated) >= 0.99 * options.sensors:
            reporter.kill()
        if min(evaluated) == options.sensors and not any(cluster.count_unread_reports()):
            break
    reporter.kill()
    new = new[receipts_s[new] > 0]
    print(f"{report_count:,} reports of {options.sensors:,} sensors")
    for name in () if options.power_losses else CLOUD_NAMES:
        print(f"{name}: {describe_meter(read_meter(cluster, name), report_count, options.sensors)}")
    wait_until(lambda: listed_s[new].all(), 300, "the new leaks")
    delays_s = observers.compute_delays_s(receipts_s, listed_s, new)
    print(f"delay of {len(new)} new leaks (median, p99, maximum): {delays_s} s")
    violations = {
        "unevaluated sensors": options.sensors - min(evaluated),
        "delay of a new leak": delays_s[2] > observers.MAX_DELAY_S and not options.power_losses,
        "memory": max(cluster.peak_sizes_mb.values()) > MAX_SIZE_MB,
    }
    if violations["unevaluated sensors"]:
        return violations
    for name in CLOUD_NAMES:
        rows = cluster.read_node(name, "alarms", state="leak")["alarms"]
        listed = {int(row["sensor_id"][1:]) for row in rows}
        violations[f"missing leaks on {name}"] = len({*old.tolist(), *new.tolist()} - listed)
        violations[f"quiet sensors in the list of {name}"] = sum(fleet.loud_ages[list(listed)] < 0)
    cluster.kill_processes(*cluster.processes)
    stops = HISTORY_DAY_COUNT + (receipts_s > 0)
    missing_counts = stores.count_missing_batches(cluster, stops - RETAINED_DAY_COUNT, stops)
    return violations | {
        f"incomplete records on {name}": count
        for name, count in zip(CLOUD_NAMES, missing_counts, strict=True)
    }
