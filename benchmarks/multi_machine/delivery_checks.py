"""Checks of P10 and of the field: releases and labels reach the sensors, and alarms reach the log."""

from collections import Counter, defaultdict
from itertools import groupby

import numpy as np

from benchmarks.multi_machine.log_model import NO_LABELS
from benchmarks.multi_machine.run_record import compute_specified_release_hash

MAX_SLEEP_PERIODS = 48
SLEEP_ROUNDING_FACTOR = 1.01
# A gateway without a leader serves until its sessions time out (10 s) and its deadline has passed.
LINK_TIMEOUT_S, MAX_STALE_PERIODS = 10, 2


def check_releases_are_committed(record):
    prefixes = {
        number: int.from_bytes(compute_specified_release_hash(entry.release)[:8], "little")
        for number, entry in record.get_release_entries().items()
    }
    held, violations = {}, []
    for sensor, number, prefix in record.tables["releases"].tolist():
        if prefixes.get(number) != prefix:
            violations.append(f"sensor {sensor} accepted a release {number} that the log lacks")
        if number <= held.get(sensor, 0):
            violations.append(f"sensor {sensor} accepted release {number} after {held[sensor]}")
        held[sensor] = number
    return violations


def check_releases_follow_commands(record):
    """Numbers rise, a required approval is awaited, and a rollback to a release deploys the same mask."""
    releases, states, violations, highest = record.get_release_entries(), record.states, [], -1
    for index, (entry, state) in enumerate(zip(record.entries, states, strict=True)):
        if (release := entry.release) is not None:
            if release.number <= highest:
                violations.append(f"release {release.number} follows release {highest}")
            highest, is_ordered = release.number, entry.command or release.number == state.rollback_number
            if state.settings.get("requires_approval") and not is_ordered:
                violations.append(f"release {release.number} was deployed without approval")
        if entry.command is not None and entry.command.action == "rollback":
            target = releases.get(entry.command.arguments["version"])
            if target in record.entries[:index] and not (
                release and release.publication == target.release.publication
            ):
                violations.append(f"the rollback to release {target.release.number} deployed another mask")
    if states[-1].release_number < states[-1].rollback_number:
        violations.append(f"the rollback that published version {states[-1].rollback_number} has no release")
    return violations


def get_max_period_s(record):
    return max(state.settings.get("round_period_s", record.period_s) for state in record.states)


def mark_honest_districts(record):
    """Return bool[sensors]: whether neither of the sensor's gateways lies."""
    liars = [int(name.partition("-")[2]) for name, _ in record.list_events("gateway", "lying_started")]
    return ~np.isin(record.district_gateways, liars).any(axis=1)[record.sensor_districts]


def check_wakes_deliver_releases(record):
    """An answered wake ends with every release that is older than a gateway can be stale."""
    held = [event for _, event in record.list_events("gateway", "release_held")]
    numbers = np.maximum.accumulate([0, *(event["release_number"] for event in held)])
    rows, delay_s = record.tables["contacts"], LINK_TIMEOUT_S + MAX_STALE_PERIODS * get_max_period_s(record)
    expected = numbers[np.searchsorted([event["time_s"] for event in held], rows["time_s"] - delay_s)]
    is_old = (rows["version"] < expected) & mark_honest_districts(record)[rows["sensor"]]
    return [
        f"sensor {sensor} held release {number} after its wake at {time_s:.1f}, expected {expected_number}"
        for (sensor, time_s, number), expected_number in zip(
            rows[is_old].tolist(), expected[is_old], strict=True
        )
    ]


def check_sensors_hold_last_release(record):
    """No sleep exceeds the longest one, and a sensor that drains for that long has the last release."""
    max_sleep_s, violations = MAX_SLEEP_PERIODS * SLEEP_ROUNDING_FACTOR * get_max_period_s(record), []
    expected, is_honest = max(record.get_release_entries(), default=0), mark_honest_districts(record)
    for name, event in record.list_events("sensors", "rollout_finished"):
        if event["max_sleep_s"] > max_sleep_s:
            violations.append(f"a sensor of {name} was told to sleep for {event['max_sleep_s']:.0f} s")
        for sensor, number in enumerate(event["releases"], event["first"]):
            if number != expected and is_honest[sensor]:
                violations.append(f"sensor {sensor} ended with release {number}, expected {expected}")
    return violations


def check_labels_reach_sensors(record):
    """A sensor holds only labels that it had in the log, gets no delivery twice, and ends with the last."""
    tables = [next(group).labels for _, group in groupby(record.states, lambda state: id(state.labels))]
    violations, deliveries = [], Counter()
    restored_s = record.list_second_copy_times_s()[record.discarded_indexes.stop]  # It can move cursors back.
    for _, event in record.list_events("sensors", "labels_received"):
        sensor = event["sensor_index"]
        deliveries[sensor, event["cursor"], event["time_s"] > restored_s] += 1
        if not any(table.get(sensor, NO_LABELS) == event["labels"] for table in tables):
            violations.append(f"sensor {sensor} held the labels {event['labels']}, which were never imported")
    violations += [
        f"(sensor, cursor) {key[:2]} got labels twice" for key, count in deliveries.items() if count > 1
    ]
    is_honest = mark_honest_districts(record)
    for _, event in record.list_events("sensors", "rollout_finished"):
        for sensor, labels in enumerate(event["labels"], event["first"]):
            if labels != (expected := tables[-1].get(sensor, NO_LABELS)) and is_honest[sensor]:
                violations.append(f"sensor {sensor} ended with the labels {labels}, expected {expected}")
    return violations


def check_alarms_reach_log(record):
    """An acknowledged event is stored once, unless a restore discarded it, and the final states agree."""

    def list_alarms(kind):
        events = (event for _, event in record.list_events("sensors", kind))
        return [((event["sensor_index"], event["sequence"], event["state"]), event) for event in events]

    raised, violations = [alarm for alarm, _ in list_alarms("alarm_changed")], []
    start_s = end_s = 0
    if indexes := record.discarded_indexes:
        start_s, end_s = record.list_second_copy_times_s()[[indexes.start - 1, indexes.stop]]
    for name, event in dict(record.list_events("cloud", "alarms_stored")).items():
        stored, final_states = Counter(map(tuple, event["rows"])), defaultdict(int)
        final_states.update((sensor, state) for sensor, _, state in event["rows"])
        violations += [f"{name} has an extra alarm event {alarm}" for alarm in stored - Counter(set(raised))]
        violations += [
            f"{name} lacks the acknowledged alarm event {alarm}"
            for alarm, receipt in list_alarms("alarm_acknowledged")
            if alarm not in stored and not start_s < receipt["time_s"] < end_s + LINK_TIMEOUT_S
        ]
        violations += [
            f"{name} has the alarm state {final_states[sensor]} for sensor {sensor}, expected {state}"
            for sensor, state in {sensor: state for sensor, _, state in raised}.items()
            if final_states[sensor] != state
        ]
    return violations
