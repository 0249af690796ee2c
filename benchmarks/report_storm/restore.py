"""A cluster is backed up, loses all cloud disks, and is restored while its gateways replay their queues.

The gateways hold 16 days of reports, of which the backup lacks the last `--backup-age-days`. During the
replay a sensor reports a new leak every few seconds, and a second backup must have every report.
"""

import shutil
import time

import numpy as np

from benchmarks.report_storm import observers, radio, stores
from benchmarks.report_storm.cluster import (
    CLOUD_NAMES,
    fork_process,
    map_in_processes,
    print_progress,
    wait_until,
)
from benchmarks.report_storm.fleet import HISTORY_DAY_COUNT
from benchmarks.report_storm.morning import RETAINED_DAY_COUNT, STATUS_INTERVAL_S
from maskvote.cloud.api.backup import BACKUP_FORMAT
from maskvote.cloud.reports.admission import RECORD_TABLE
from maskvote.cloud.reports.backup_pages import decode_page

QUEUE_DAY_COUNT, LEAK_INTERVAL, NEW_LEAKS_PER_SECOND = 16, 500, 0.5
MAX_RESTORE_S, MAX_REPLAY_S, MAX_SIZE_MB = 900, 3600, 4000


def add_options(parser):
    parser.add_argument("--backup-age-days", type=int, default=1, choices=range(1, QUEUE_DAY_COUNT))


def count_current_records(page_data):
    """Return how many of the page's records have last morning's batch."""
    page = decode_page(page_data)
    rows = page.rows.values() if page.table == RECORD_TABLE else ()
    return sum(HISTORY_DAY_COUNT - 1 in stores.list_batch_numbers(row) for row in rows)


def run_scenario(cluster, options):
    """Return the number of violations of each check."""
    fleet, backup_age = cluster.fleet, 1 + options.backup_age_days
    old, new = (np.arange(start, options.sensors, LEAK_INTERVAL) for start in (0, LEAK_INTERVAL // 2))
    fleet.loud_ages[old], fleet.loud_ages[new] = backup_age + 5, 2
    cluster.provision()
    stores.preload_stores(cluster, backup_age, range(QUEUE_DAY_COUNT, backup_age - 1, -1))
    cluster.bootstrap()
    cluster.wait_for_alarms("leak", len(old))
    cluster.run_command("alarms", "close", f"S{old[0]}-1", "--outcome", "leak", "--timeout-s", 60)
    print_progress(f"`backup` took {cluster.run_command('backup', 'first.bin')[1]:.0f} s")
    cluster.kill_processes(*cluster.processes)
    for name in CLOUD_NAMES:
        shutil.rmtree(cluster.get_state_directory(name))
    stores.append_to_queues(cluster, range(backup_age - 1, 0, -1))
    cluster.start_nodes(*cluster.client_ports)
    cluster.wait_for_gateways()
    restore_s = cluster.run_command("restore", "first.bin", "--after-disk-loss")[1]
    print_progress(f"`restore` took {restore_s:.0f} s")
    start_s, receipts_s = time.monotonic(), observers.create_shared_array(options.sensors)
    listed_s, order = (
        observers.start_event_reader(cluster),
        np.random.default_rng(options.seed).permutation(new),
    )
    reporter = fork_process(
        radio.run_reporters, cluster, order.tolist(), NEW_LEAKS_PER_SECOND, 1, 0, receipts_s
    )
    backup = cluster.start_process("backup", "backup", "second.bin")
    while time.monotonic() < start_s + (options.timeout_s or MAX_REPLAY_S):
        time.sleep(STATUS_INTERVAL_S)
        cluster.record_peak_sizes()
        unread_counts, delays_s = (
            cluster.count_unread_reports(),
            observers.compute_delays_s(receipts_s, listed_s, new),
        )
        print_progress(f"unread {unread_counts}, delays {delays_s}, backup's exit status {backup.poll()}")
        if max(unread_counts) < 10:
            reporter.kill()
        if not any(unread_counts):
            break
    reporter.kill()
    replay_s, new = time.monotonic() - start_s, new[receipts_s[new] > 0]
    wait_until(lambda: listed_s[new].all() and backup.poll() is not None, 900, "the new leaks and the backup")
    delays_s = observers.compute_delays_s(receipts_s, listed_s, new)
    print(f"restore: {restore_s:.0f} s; replay: {replay_s:.0f} s")
    print(f"the second backup ended within {time.monotonic() - start_s:.0f} s")
    print(f"delay of {len(new)} new leaks (median, p99, maximum): {delays_s} s")
    violations = {
        "duration of the restore": restore_s > MAX_RESTORE_S,
        "unread reports": sum(unread_counts),
        "delay of a new leak": delays_s[2] > observers.MAX_DELAY_S,
        "memory": max(cluster.peak_sizes_mb.values()) > MAX_SIZE_MB,
    }
    for name in CLOUD_NAMES:
        rows = cluster.read_node(name, "alarms", state="leak", status="all")["alarms"]
        statuses = {int(row["sensor_id"][1:]): row["status"] for row in rows}
        violations[f"missing leaks on {name}"] = len({*old.tolist(), *new.tolist()} - statuses.keys())
        violations[f"lost closure on {name}"] = statuses.get(old[0]) != "closed"
        violations[f"lost label on {name}"] = not cluster.read_node(name, "labels", sensor=f"S{old[0]}")
    cluster.kill_processes(*cluster.processes)
    pages = [] if backup.returncode else BACKUP_FORMAT.load_body(cluster.directory / "second.bin").reports
    current_count = sum(map_in_processes(count_current_records, pages))
    violations["incomplete records in the second backup"] = options.sensors - current_count
    stops = HISTORY_DAY_COUNT + (receipts_s > 0)
    missing_counts = stores.count_missing_batches(cluster, stops - RETAINED_DAY_COUNT, stops)
    return violations | {
        f"incomplete records on {name}": count
        for name, count in zip(CLOUD_NAMES, missing_counts, strict=True)
    }
