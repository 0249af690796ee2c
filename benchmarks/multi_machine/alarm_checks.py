"""Checks of P12: each alarm's start and end reach every cloud node, and a rollout's deferral ends."""

from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.multi_machine.delivery_checks import (
    get_max_period_s,
    list_delivery_delays_s,
    select_served_wakes,
)
from benchmarks.multi_machine.report_checks import MAX_LISTING_DELAY_S, SampleIndex

MAX_ALARM_WAKE_COUNT = 2
MAX_DEFERRAL_SLEEP_COUNT = 2


def list_deferrals(record):
    """Return (node's name, time, time limit) for each sample in which a node had a provisional rule.

    The limit counts from the log's first release after the one that has a rule, so that no further release
    extends it. It starts again at a restore, because the backup can lack the rule.
    """
    commit_times_s, discarded = record.list_commit_times_s(), record.discarded_indexes
    restored_s = commit_times_s[discarded.stop] if discarded else np.inf
    releases = [(0, commit_times_s[1])]  # Version 0 detects from the start of the run.
    releases += [
        (entry.release.number, time_s)
        for entry, time_s in zip(record.entries, commit_times_s, strict=True)
        if entry.release is not None
    ]
    max_wait_s = MAX_DEFERRAL_SLEEP_COUNT * record.get_longest_sleep_s(get_max_period_s(record))
    deferrals = []
    for name, event in record.list_events("cloud", "alarms_deferred"):
        time_s, rule_number = event["time_s"], event["rule_release_number"]
        starts_s = (start_s for number, start_s in releases if rule_number is None or number > rule_number)
        start_s = max(min(starts_s, default=-np.inf), restored_s if restored_s < time_s else -np.inf)
        deferrals.append((name, time_s, start_s + max_wait_s + MAX_LISTING_DELAY_S))
    return deferrals


def check_deferrals_end(record):
    """A running node that has caught up has a release's own rule after two longest sleeps."""
    index, delays_s = SampleIndex(record), {}
    for name, time_s, limit_s in list_deferrals(record):
        if time_s > limit_s:
            span = {"node": name, "start_s": time_s, "time_s": time_s}
            samples = index.select_steady_samples(span, MAX_LISTING_DELAY_S)
            if samples and samples[0]["is_caught_up"]:
                delays_s[name, limit_s] = time_s - limit_s
    return [
        f"{name} deferred alarms for {delay_s:.1f} s beyond the limit at {limit_s:.1f}"
        for (name, limit_s), delay_s in delays_s.items()
    ]


def check_alarms_reach_cloud(record):
    """An acknowledged event is stored once, also after a restore, and the final states agree."""

    def list_alarms(kind):
        events = (event for _, event in record.list_events("sensors", kind))
        return [(event["sensor_index"], event["sequence"], event["state"]) for event in events]

    raised, violations = list_alarms("alarm_changed"), []
    for name, event in dict(record.list_events("cloud", "alarms_stored")).items():
        stored, final_states = Counter(map(tuple, event["rows"])), defaultdict(int)
        final_states.update((sensor, state) for sensor, _, state in event["rows"])
        violations += [f"{name} has an extra alarm event {alarm}" for alarm in stored - Counter(set(raised))]
        violations += [
            f"{name} lacks the acknowledged alarm event {alarm}"
            for alarm in list_alarms("alarm_acknowledged")
            if alarm not in stored
        ]
        violations += [
            f"{name} has the alarm state {final_states[sensor]} for sensor {sensor}, expected {state}"
            for sensor, state in {sensor: state for sensor, _, state in raised}.items()
            if final_states[sensor] != state
        ]
    return violations


def select_staged_wakes(record, wakes):
    """Return the `wakes` that ended with a release that was then only staged."""
    deployed_s = {}
    for entry, time_s in zip(record.entries, record.list_commit_times_s(), strict=True):
        if entry.staged_release is not None:
            deployed_s.setdefault(entry.staged_release.number, np.inf)
        if entry.release is not None and entry.release.number in deployed_s:
            deployed_s[entry.release.number] = time_s
    return wakes[wakes["time_s"] < [deployed_s.get(number, -np.inf) for number in wakes["version"].tolist()]]


def find_arrival_s(logged, min_sequence):
    """`logged` has a sensor's (time, sequence) pairs."""
    return min((time_s for time_s, sequence in logged if sequence >= min_sequence), default=np.inf)


def check_alarms_arrive_in_two_wakes(record):
    """A sensor's latest alarm event is in the cloud soon after its second answered wake.

    The count starts at the event, and again at a restore and at each fault of the sensor's gateways.
    A provisional rule, within its limit, defers an alarm's end. So does a release that the sensor holds while
    it is only staged (field.md). Neither defers a start once the preceding end is in the cloud.
    """
    logged_s, violations = defaultdict(list), []
    for _, event in record.list_events("cloud", "alarms_logged"):
        for sensor, sequence in event["rows"]:
            logged_s[sensor].append((event["time_s"], sequence))
    fault_times_s = record.list_faults_s()
    deferrals_s = [time_s for _, time_s, limit_s in list_deferrals(record) if time_s <= limit_s]
    commit_times_s, discarded = record.list_commit_times_s(), record.discarded_indexes
    lost_s, restored_s = commit_times_s[[discarded.start, discarded.stop]] if discarded else (np.inf, np.inf)
    delays_s, wakes = list_delivery_delays_s(record), select_served_wakes(record)
    for sensor, events in record.group_sensor_events("alarm_changed").items():
        gateways = np.unique(record.sensor_gateways[:, sensor])
        faults_s = [time_s for gateway in gateways for time_s in fault_times_s[f"gateway-{gateway}"]]
        wakes_s = wakes["time_s"][wakes["sensor"] == sensor]
        staged_s = select_staged_wakes(record, wakes[wakes["sensor"] == sensor])["time_s"].tolist()
        for event in events:
            kept = [pair for pair in logged_s[sensor] if not lost_s <= pair[0] < restored_s]
            arrived_s, start_s = find_arrival_s(kept, event["sequence"]), event["time_s"]
            if discarded and arrived_s >= lost_s:
                start_s, kept = max(start_s, restored_s), [pair for pair in kept if pair[0] >= restored_s]
            last_end_sequence = event["sequence"] - event["state"]
            ended_s = find_arrival_s(kept, last_end_sequence) if last_end_sequence else -np.inf
            restarts_s = faults_s + [time_s for time_s in deferrals_s + staged_s if time_s < ended_s]
            bounds_s = sorted(time_s for time_s in (start_s, *restarts_s, np.inf) if time_s >= start_s)
            for first_s, stop_s in pairwise(bounds_s):
                due_s = wakes_s[wakes_s > first_s][MAX_ALARM_WAKE_COUNT - 1 :] + delays_s[sensor]
                if len(due_s) and due_s[0] < min(arrived_s, stop_s):
                    violations.append(
                        f"alarm {event['sequence']} of sensor {sensor} was due at {due_s[0]:.1f}"
                    )
    return violations
