"""The whole fleet reports and a tenth alarms, while rounds commit and a dispatcher acknowledges alarms.

The leader and a gateway are killed once a third of the leaks are listed.
"""

import time

import numpy as np

from benchmarks.report_storm import observers, radio, stores
from benchmarks.report_storm.cluster import CLOUD_NAMES, fork_process, print_progress, wait_until
from benchmarks.report_storm.fleet import HISTORY_DAY_COUNT, LARGE_REPORTS_PER_NIGHT
from maskvote.cloud.reports.records import MAX_BATCH_COUNT
from maskvote.protocol.reports import MAX_REPORT_BATCH_COUNT

REPORTER_COUNT, STATUS_INTERVAL_S, LOUD_AGE, RETAINED_DAY_COUNT = 8, 10, 2, 80
TIMEOUT_S, TIMEOUT_PER_SENSOR_S = 300, 0.012


def add_options(parser):
    parser.add_argument("--reports-per-second", type=float, default=1000)
    parser.add_argument("--queue-days", type=int, default=2, help="of reports that the gateways hold")
    parser.add_argument("--cloud-outage-days", type=int, default=0, help="of those that the cloud lacks")
    parser.add_argument("--radio-outage-days", type=int, default=0, help="2 or more leave the fleet silent")
    parser.add_argument("--rescored-nights", type=int, default=0, help="that a new release reports again")
    parser.add_argument("--large-share", type=float, default=0, help="of sensors with 8 reports a night")
    parser.add_argument("--tampered-share", type=float, default=0, help="with full records and loud reports")
    parser.add_argument("--tampered-batches", type=int, default=MAX_REPORT_BATCH_COUNT, help="per report")


def prepare_cluster(cluster, options):
    """Return the release that has scored this morning's reports."""
    fleet, draws = cluster.fleet, np.random.default_rng(options.seed).random((2, options.sensors))
    fleet.is_tampered[:], fleet.is_large[:] = (
        draws[0] < options.tampered_share,
        draws[1] < options.large_share,
    )
    fleet.loud_ages[(np.arange(options.sensors) // 50 % 10 == 0) & ~fleet.is_tampered] = LOUD_AGE
    cluster.provision("--cohort-size", 300, "--round-period-s", radio.ROUND_PERIOD_S, "--rounds", 2000)
    last_age = 1 + options.radio_outage_days
    queue_ages = range(last_age + max(options.queue_days, options.cloud_outage_days) - 1, last_age - 1, -1)
    stores.preload_stores(cluster, last_age + options.cloud_outage_days, queue_ages)
    cluster.bootstrap()
    if options.radio_outage_days >= 2:
        cluster.wait_for_alarms("silent", options.sensors)
        print_progress(f"the fleet is silent; `alarms` took {cluster.run_command('alarms')[1]:.1f} s")
    if not options.rescored_nights:
        return 0
    cluster.run_command("rollback", 0)
    return wait_until(lambda: cluster.get_leader_status().progress.released_version, 300, "the release")


def run_scenario(cluster, options):
    """Return the number of violations of each check."""
    release, fleet = prepare_cluster(cluster, options), cluster.fleet
    loud, honest = np.flatnonzero(fleet.loud_ages >= 0), np.flatnonzero(~fleet.is_tampered)
    receipts_s = observers.create_shared_array(options.sensors)
    next_numbers = observers.create_shared_array(options.sensors, np.int64)
    listed_s, delivered_s = observers.start_event_reader(cluster), observers.start_forwarder(cluster)
    fork_process(radio.run_voters, cluster)
    next_numbers[:], generator = MAX_BATCH_COUNT, np.random.default_rng(options.seed)
    attackers = [
        fork_process(
            radio.run_tampered_sensors, cluster, part.tolist(), options.tampered_batches, next_numbers
        )
        for part in np.array_split(generator.permutation(np.flatnonzero(fleet.is_tampered)), REPORTER_COUNT)
        if len(part)
    ]
    night_count, start_s = max(1 + options.radio_outage_days, options.rescored_nights), time.monotonic()
    arguments = options.reports_per_second / REPORTER_COUNT, night_count, release, receipts_s
    for part in np.array_split(generator.permutation(honest), REPORTER_COUNT):
        fork_process(radio.run_reporters, cluster, part.tolist(), *arguments)
    first_leadership_count, first_version = (
        cluster.count_leaderships(),
        cluster.get_leader_status().progress.version,
    )
    deadline_s = start_s + (options.timeout_s or TIMEOUT_S + TIMEOUT_PER_SENSOR_S * options.sensors)
    dispatched, command_times_s, failure_count, victims, has_killed = set(), [], 0, [], False
    while time.monotonic() < deadline_s:
        time.sleep(STATUS_INTERVAL_S)
        cluster.start_nodes(*victims)
        status, victims, unread_counts = cluster.get_leader_status(), [], cluster.count_unread_reports()
        if not has_killed and status and np.count_nonzero(listed_s[loud]) > len(loud) // 3:
            victims, has_killed = [status.node, "gateway-1"], True
            cluster.kill_processes(*victims)
        if delivered_s[sensor := int(loud[delivered_s[loud].argmax()])] and sensor not in dispatched:
            exit_status, duration_s = cluster.run_command(
                "alarms", "acknowledge", f"S{sensor}-1", is_checked=False
            )
            dispatched |= set() if exit_status else {sensor}
            failure_count += bool(exit_status)
            command_times_s.append(duration_s)
        counts = [np.count_nonzero(times_s) for times_s in (receipts_s, listed_s[loud], delivered_s[loud])]
        print_progress(
            f"receipts, listed, delivered {list(map(int, counts))}, unread {unread_counts}, "
            f"delays {observers.compute_delays_s(receipts_s, listed_s, loud)}, "
            f"elections {cluster.count_leaderships() - first_leadership_count}, killed {victims}"
        )
        if receipts_s[honest].all() and delivered_s[loud].all() and not victims:
            for attacker in attackers:
                attacker.kill()
            if not any(unread_counts) and not any(cluster.count_unread_reports()):
                break
    duration_s, delays_s = time.monotonic() - start_s, observers.compute_delays_s(receipts_s, listed_s, loud)
    print(f"receipts a second: {np.count_nonzero(receipts_s) / (receipts_s.max() - start_s):.0f}")
    print(f"all leaks listed: {listed_s[loud].max() - start_s:.0f} s")
    print(f"all reports on three nodes: {duration_s:.0f} s")
    print(f"delay to the list (median, p99, maximum): {delays_s} s")
    large = loud[fleet.is_large[loud]]
    print(f"the same for large records: {observers.compute_delays_s(receipts_s, listed_s, large)} s")
    print(f"delay to the webhook: {observers.compute_delays_s(receipts_s, delivered_s, loud)} s")
    percentiles_s = np.percentile(command_times_s or [np.inf], [50, 100]).round(1)
    print(f"`alarms acknowledge` (median, maximum): {percentiles_s} s")
    violations = {
        "p99 of the delay": delays_s[1] > observers.MAX_DELAY_S,
        "sensors without a receipt": np.count_nonzero(receipts_s[honest] == 0),
        "differences at the webhook": np.count_nonzero(
            (delivered_s[honest] > 0) != (fleet.loud_ages[honest] >= 0)
        ),
        "failed commands": failure_count,
        "other elections than the kill's": abs(cluster.count_leaderships() - first_leadership_count - 1),
        "no committed round": cluster.get_leader_status().progress.version == first_version,
    }
    for name in CLOUD_NAMES:
        rows = cluster.read_node(name, "alarms", state="leak")["alarms"]
        statuses = {int(row["sensor_id"][1:]): row["status"] for row in rows}
        listed = {sensor for sensor in statuses if not fleet.is_tampered[sensor]}
        violations[f"differences in the list of {name}"] = len(listed ^ set(loud.tolist()))
        violations[f"lost actions on {name}"] = sum(
            statuses.get(sensor) != "acknowledged" for sensor in dispatched
        )
    cluster.kill_processes(*cluster.processes)
    report_counts = np.where(fleet.is_large, LARGE_REPORTS_PER_NIGHT, 1)
    stops = np.where(fleet.is_tampered, next_numbers, (HISTORY_DAY_COUNT + 1) * report_counts)
    starts = stops - np.where(fleet.is_tampered, MAX_BATCH_COUNT // 2, RETAINED_DAY_COUNT * report_counts)
    missing_counts = stores.count_missing_batches(cluster, starts, stops)
    return violations | {
        f"incomplete records on {name}": count
        for name, count in zip(CLOUD_NAMES, missing_counts, strict=True)
    }
