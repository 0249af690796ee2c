"""Checks of P10 and of the labels: both reach the sensors, unchanged and in time."""

import math
from collections import defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.multi_machine.log_model import NO_LABELS, has_closure_labels, parse_index
from benchmarks.multi_machine.node_probes import compute_roster_digest
from benchmarks.multi_machine.run_record import compute_specified_release_hash, has_overlap
from benchmarks.multi_machine.vote_checks import CLOCK_MARGIN_S

SLEEP_ROUNDING_FACTOR = 1.01
# A gateway without a leader serves until its sessions time out (10 s) and its deadline has passed.
LINK_TIMEOUT_S, MAX_STALE_PERIODS = 10, 2
MAX_WITHHOLDING_PERIODS = 8  # by a lying gateway
# The table of stages in operations.md: (share of the fleet, its maximum, labelled sensors in addition)
STAGE_SIZES, MIN_STAGE_SENSOR_COUNT = ((0.05, 2000, 800), (0.25, 10_000, 4000)), 200
MAX_WAKE_S = 2.0  # from its start to its fetch, with retries


def check_releases_are_committed(record):
    prefixes = {
        release.number: int.from_bytes(compute_specified_release_hash(release)[:8], "little")
        for entry in record.entries
        for release in filter(None, (entry.staged_release, entry.release))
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
    """Numbers rise, a required approval is awaited, and a rollback to a release deploys the same mask.

    A restored log may adopt a discarded release unchanged, if that is later than its own.
    """
    states, violations, highest, discarded = record.states, [], -1, record.discarded_indexes
    deployed, lost = {}, []
    for index, (entry, state) in enumerate(zip(record.entries, states, strict=True)):
        if discarded and index == discarded.stop:
            backup_number = states[discarded.start - 1].release_number
            lost = [deployed.pop(number) for number in list(deployed) if number > backup_number]
        release = entry.release
        if entry.command is not None and entry.command.action == "rollback":
            target = deployed.get(entry.command.arguments["version"])
            if target is not None and not (release and release.publication == target.publication):
                violations.append(f"the rollback to release {target.number} deployed another mask")
        if (staged := entry.staged_release) is not None:
            deployed[staged.number] = staged
            if state.settings.get("requires_approval") and entry.command is None:
                violations.append(f"release {staged.number} was staged without approval")
        if release is None:
            continue
        deployed[release.number] = release
        if release in lost and release.number > states[index - 1].release_number:
            continue
        if release.number <= highest:
            violations.append(f"release {release.number} follows release {highest}")
        highest, is_ordered = release.number, entry.command or release.number == state.rollback_number
        if state.settings.get("requires_approval") and not (is_ordered or entry.stage_verdict):
            violations.append(f"release {release.number} was deployed without approval")
    if states[-1].release_number < states[-1].rollback_number:
        violations.append(f"the rollback that published version {states[-1].rollback_number} has no release")
    return violations


def compute_max_sample_size(sensor_count, stage_index):
    share, max_count, labelled_count = STAGE_SIZES[stage_index]
    uniform_count = min(max(math.ceil(share * sensor_count), MIN_STAGE_SENSOR_COUNT), max_count)
    return min(uniform_count + labelled_count, math.ceil(sensor_count / 2))


def list_oversized_stages(record, index):
    """Return the violations of the release that entry `index` staged. It omits the sensors then revoked."""
    number, state = record.entries[index].staged_release.number, record.states[index]
    rows, widened_s, deployed_s = record.tables["contacts"], np.inf, np.inf
    for entry, time_s in zip(record.entries[index:], record.list_commit_times_s()[index:], strict=True):
        verdict = entry.stage_verdict
        if verdict is not None and (verdict.release_number, verdict.decision) == (number, "widen"):
            widened_s = min(widened_s, time_s)
        if entry.release is not None and entry.release.number == number:
            deployed_s = min(deployed_s, time_s)
    rows, violations = rows[(rows["version"] == number) & ~np.isin(rows["sensor"], list(state.revoked))], []
    for stage_index, end_s in enumerate([min(widened_s, deployed_s), deployed_s]):
        count = len(np.unique(rows["sensor"][rows["time_s"] < end_s - MAX_WAKE_S]))
        if count > compute_max_sample_size(len(state.sensor_districts), stage_index):
            violations.append(f"{count} sensors got release {number} by the end of stage {stage_index + 1}")
    return violations


def check_stages_follow_verdicts(record):
    """Only a sample of the fleet gets a release before its deployment. A verdict deploys the right mask."""
    staged, deployed, violations = {}, None, []
    for index, entry in enumerate(record.entries):
        if (release := entry.staged_release) is not None:
            staged[release.number] = release
            violations += list_oversized_stages(record, index)
        if (verdict := entry.stage_verdict) is not None and verdict.decision in ("deploy", "stop"):
            expected = staged.get(verdict.release_number) if verdict.decision == "deploy" else deployed
            if not (entry.release and expected and entry.release.publication == expected.publication):
                violations.append(
                    f"the verdict {verdict.decision} on {verdict.release_number} has another mask"
                )
        deployed = entry.release or deployed
    return violations


def get_max_period_s(record):
    return max(state.settings.get("round_period_s", record.period_s) for state in record.states)


def list_delivery_delays_s(record):
    """Return float[sensors]: for how long a sensor's gateways may serve an outdated state."""
    has_liar = np.isin(record.sensor_gateways, list(record.list_liars())).any(axis=(0, 2))
    return LINK_TIMEOUT_S + (MAX_STALE_PERIODS + MAX_WITHHOLDING_PERIODS * has_liar) * get_max_period_s(
        record
    )


def select_served_wakes(record):
    """Return the rows of the answered wakes, but not of revoked sensors, which get only their outcomes."""
    rows, delays_s = record.tables["contacts"], list_delivery_delays_s(record)
    is_served = np.ones(len(rows), bool)
    for sensor, spans_s in record.list_revocations_s().items():
        for index in np.flatnonzero(rows["sensor"] == sensor):
            time_s = rows["time_s"][index]
            is_served[index] = not has_overlap(spans_s, time_s - delays_s[sensor], time_s + MAX_WAKE_S)
    return rows[is_served]


def list_outdated_wakes(record):
    """Return (sensor, start, held release, expected release) of each served wake that ends without a release
    that is older than a gateway can be stale.
    """
    held = [event for _, event in record.list_events("gateway", "release_held")]
    numbers = np.maximum.accumulate([0, *(event["release_number"] for event in held)])
    rows = select_served_wakes(record)
    limits_s = rows["time_s"] - list_delivery_delays_s(record)[rows["sensor"]]
    expected = numbers[np.searchsorted([event["time_s"] for event in held], limits_s)]
    is_old = rows["version"] < expected
    return [(*row, number) for row, number in zip(rows[is_old].tolist(), expected[is_old], strict=True)]


def list_announced_wakes(record):
    events = record.list_events("sensors", "windows_announced")
    return {(event["sensor_index"], event["wake_s"]) for _, event in events}


def check_wakes_deliver_releases(record):
    """A wake delivers each due release, or announces broadcast windows."""
    announced = list_announced_wakes(record)
    return [
        f"sensor {sensor} held release {number} after its wake at {time_s:.1f}, expected {expected}"
        for sensor, time_s, number, expected in list_outdated_wakes(record)
        if (sensor, time_s) not in announced
    ]


def check_broadcasts_deliver_releases(record):
    """If a wake leaves a due release to broadcast windows, they or the next served wake deliver it."""
    rows, announced, violations = select_served_wakes(record), list_announced_wakes(record), []
    for sensor, time_s, _, expected in list_outdated_wakes(record):
        later = rows[(rows["sensor"] == sensor) & (rows["time_s"] > time_s)]
        if (sensor, time_s) in announced and len(later) and later["version"][0] < expected:
            violations.append(f"the windows of {time_s:.1f} left sensor {sensor} without release {expected}")
    return violations


def check_gateways_hold_rosters(record):
    """With each version, a gateway serves exactly the active sensors of its districts."""
    states = defaultdict(dict)  # A district's gateways can change within a version.
    for state in record.states:
        states[state.version_number][id(state.district_gateways)] = state

    def compute_digest(state, gateway):
        is_served = (state.district_gateways == gateway).any(axis=1)[state.sensor_districts]
        is_served[list(state.revoked)] = False
        return compute_roster_digest(np.flatnonzero(is_served))

    return [
        f"{name} served other sensors than version {event['version_number']} has"
        for name, event in record.list_events("gateway", "roster_held")
        if event["digest"]
        not in (
            compute_digest(state, parse_index(name)) for state in states[event["version_number"]].values()
        )
    ]


def check_sensors_hold_last_release(record):
    """No sleep exceeds the longest one, and a sensor that drains for that long has the last release."""
    max_sleep_s, violations = SLEEP_ROUNDING_FACTOR * record.get_longest_sleep_s(get_max_period_s(record)), []
    expected = max(record.get_release_entries(), default=0)
    for name, event in record.list_events("sensors", "rollout_finished"):
        if event["max_sleep_s"] > max_sleep_s:
            violations.append(f"a sensor of {name} was told to sleep for {event['max_sleep_s']:.0f} s")
        for sensor, number in enumerate(event["releases"], event["first"]):
            if number != expected and sensor not in record.states[-1].revoked:
                violations.append(f"sensor {sensor} ended with release {number}, expected {expected}")
    return violations


def list_replacements(record):
    """Return (time, gateway) for each new key of a gateway."""
    faults = (fault for _, fault in record.list_events("supervisor", "fault"))
    return [
        (fault["time_s"], parse_index(fault["node"]))
        for fault in faults
        if fault["action"] == "replace_key" and fault["node"].startswith("gateway")
    ]


def check_labels_reach_sensors(record):
    """A sensor gets the labels that it had in the log at each cursor, in order, and ends with the last.

    It may start again once for each of its gateways that is replaced after its first delivery, once after
    a new bundle, and in place of a delivery that a restore has discarded.
    """
    violations, replacements, discarded = [], list_replacements(record), record.discarded_indexes
    installations = record.group_sensor_events("bundle_installed")
    for sensor, events in record.group_sensor_events("labels_received").items():
        resets = [pair for pair in replacements if pair[1] in record.sensor_gateways[:, sensor]]
        resets += [(event["time_s"], None) for event in installations[sensor]]
        resets = [pair for pair in resets if pair[0] > events[0]["time_s"]]
        for event in events:
            states = record.states[event["cursor"] :][:1]
            if [state.labels.get(sensor, NO_LABELS) for state in states] != [event["labels"]]:
                violations.append(f"sensor {sensor} held the labels {event['labels']}, unlike its cursor's")
        for previous, event in pairwise(events):
            cursor = event["cursor"]
            if cursor > previous["cursor"] or (cursor < discarded.start and previous["cursor"] in discarded):
                continue
            if earlier := [pair for pair in resets if pair[0] <= event["time_s"]]:
                resets = [pair for pair in resets if pair not in earlier or pair[1] != earlier[0][1]]
            else:
                violations.append(f"sensor {sensor} got cursor {cursor} after {previous['cursor']}")
    final_labels = record.states[-1].labels
    for _, event in record.list_events("sensors", "rollout_finished"):
        for sensor, labels in enumerate(event["labels"], event["first"]):
            if labels != (expected := final_labels.get(sensor, NO_LABELS)):
                violations.append(f"sensor {sensor} ended with the labels {labels}, expected {expected}")
    return violations


def check_closure_labels_reach_sensors(record):
    """A sensor ends with the labels of its alarms' closures, and without those of an undone closure."""
    return [
        f"sensor {sensor} ended with the labels {labels} for its alarms' nights, unlike its closures'"
        for _, event in record.list_events("sensors", "rollout_finished")
        for sensor, labels in enumerate(event["closure_labels"], event["first"])
        if not has_closure_labels(record.states[-1], sensor, labels)
    ]


def list_leaderless_replies_s(record):
    """Return, by sensor, the times of the replies with only a release, from gateways that had no leader.

    Such a gateway has got no version for half a period, unless it has just restarted.
    """
    times_s = defaultdict(list)
    for name, events in record.events.items():
        held_s = -np.inf
        for event in events if name.startswith("gateway") else ():
            if event["kind"] in ("version_held", "process_started"):
                held_s = event["time_s"] if event["kind"] == "version_held" else -np.inf
            elif event["kind"] == "leaderless_reply" and event["time_s"] - held_s > record.period_s / 2:
                times_s[event["sensor_index"]].append(event["time_s"] + CLOCK_MARGIN_S)
    return times_s


def check_wakes_deliver_labels(record):
    """An answered wake ends with every import that is older than a gateway can be stale.

    The first answered wake only reports the batches, and its gateway may need as long to forward them.
    A gateway without a leader delivers only the release (architecture.md), but none that gets new versions
    may do that.
    """
    deliveries, delays_s = record.group_sensor_events("labels_received"), list_delivery_delays_s(record)
    commit_times_s, violations = record.list_commit_times_s(), []
    wakes, leaderless_s = select_served_wakes(record), list_leaderless_replies_s(record)
    for sensor in sorted({sensor for state in record.states for sensor in state.labels}):
        last_indexes = {state.labels.get(sensor, NO_LABELS): i for i, state in enumerate(record.states)}
        wakes_s = wakes["time_s"][wakes["sensor"] == sensor]
        for wake_s, next_wake_s in pairwise([*wakes_s, np.inf]):
            is_leaderless = any(wake_s <= time_s < next_wake_s for time_s in leaderless_s[sensor])
            if is_leaderless or wake_s < wakes_s[0] + delays_s[sensor]:
                continue
            held = [event["labels"] for event in deliveries[sensor] if event["time_s"] < next_wake_s]
            min_index = np.searchsorted(commit_times_s, wake_s - delays_s[sensor]) - 1
            if last_indexes.get([NO_LABELS, *held][-1], min_index) < min_index:
                violations.append(f"sensor {sensor} lacked the labels of entry {min_index} at {wake_s:.1f}")
    return violations
