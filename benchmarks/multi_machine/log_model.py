"""What the cluster's state must be after each entry, from the commands as the operator sent them."""

from dataclasses import dataclass, field, replace

import numpy as np

# Labels cover whole days of this range, so one digit per day describes a sensor's labels.
DAY_S, FIRST_LABEL_DAY, LABEL_DAY_COUNT = 86400, 20000, 12
NO_LABELS = "0" * LABEL_DAY_COUNT
SETTING_NAMES = (
    "round_period_s",
    "cohort_size",
    "requires_approval",
    "release_interval_rounds",
    "false_alarms_per_1000",
)


@dataclass(frozen=True)
class ModelState:
    """`revoked`, `sensor_districts` and `cohort_size` apply to the open round; others follow all commands.

    `rollback_number` is the version that the last rollback published, or the restore that has resumed its
    pending release. `labels` is by sensor, and `district_gateways` is int[districts, 2].
    """

    gateways: frozenset
    cohort_size: int
    district_gateways: np.ndarray
    sensor_districts: np.ndarray
    next_sensor_districts: np.ndarray
    version_number: int = 0
    release_number: int = 0
    rollback_number: int = 0
    command_id: str | None = None
    is_paused: bool = False
    revoked: frozenset = frozenset()
    next_revoked: frozenset = frozenset()
    operators: frozenset = frozenset()
    settings: dict = field(default_factory=dict)
    labels: dict = field(default_factory=dict)


def parse_index(name):
    return int(name.partition("-")[2])


def apply_label_range(digits, start_s, end_s, value):
    start, stop = start_s // DAY_S - FIRST_LABEL_DAY, end_s // DAY_S - FIRST_LABEL_DAY
    return digits[:start] + str(value) * (stop - start) + digits[stop:]


def apply_command(state, action, arguments):
    sensors = [parse_index(name) for name in arguments.get("sensors", ())]
    match action:
        case "pause" | "resume":
            state = replace(state, is_paused=action == "pause")
        case "revoke_sensors":
            state = replace(state, next_revoked=state.next_revoked.union(sensors))
        case "reinstate_sensors":
            state = replace(state, next_revoked=state.next_revoked.difference(sensors))
        case "revoke_gateways":
            state = replace(state, gateways=state.gateways.difference(map(int, arguments["gateways"])))
        case "enroll_node" if arguments.get("node", "").startswith("gateway"):
            state = replace(state, gateways=state.gateways | {parse_index(arguments["node"])})
        case "assign_district":
            gateways, district = state.district_gateways.copy(), arguments["district"]
            gateways[parse_index(district["name"])] = district["primary"], district["standby"]
            state = replace(state, district_gateways=gateways)
        case "move_sensors":
            districts = state.next_sensor_districts.copy()
            districts[sensors] = parse_index(arguments["district"])
            state = replace(state, next_sensor_districts=districts)
        case "enroll_operator":
            state = replace(state, operators=state.operators | {arguments["name"]})
        case "revoke_operator":
            state = replace(state, operators=state.operators - {arguments["name"]})
        case "configure":
            changes = {name: arguments[name] for name in SETTING_NAMES if arguments.get(name) is not None}
            state = replace(state, settings=state.settings | changes)
        case "import_labels":
            labels, ranges = dict(state.labels), arguments["ranges"]
            for sensor, *row in zip(
                sensors, ranges["starts_s"], ranges["ends_s"], ranges["values"], strict=True
            ):
                labels[sensor] = apply_label_range(labels.get(sensor, NO_LABELS), *row)
            state = replace(state, labels=labels)
    return state


def resumes_rollback(entry, previous, states):
    """Whether `entry` restores a backup in which a rollback's release was pending."""
    arguments = entry.command.arguments
    backups = [previous] if "restored_version" in arguments else []
    if entry.command.action == "restore":
        backups = [state for state in states if state.version_number == arguments.get("version")]
    return entry.release is None and any(state.release_number < state.rollback_number for state in backups)


def replay_log(record):
    """Return the ModelState after each entry. A restore continues from the last entry of its backup."""
    sent = {
        event["command_id"]: event["command"] for _, event in record.list_events("operator", "command_sent")
    }
    topology = record.district_gateways, record.sensor_districts, record.sensor_districts
    states, state = [], ModelState(frozenset(range(record.gateway_count)), record.cohort_size, *topology)
    for index, entry in enumerate(record.entries):
        if record.discarded_indexes and index == record.discarded_indexes.stop:
            state = states[record.discarded_indexes.start - 1]
        if (command := entry.command) is not None:
            state = apply_command(state, command.action, sent.get(command.command_id, command.arguments))
            state = replace(state, command_id=command.command_id)
            if command.action == "rollback" or resumes_rollback(entry, state, states):
                state = replace(state, rollback_number=entry.version_number)
        if entry.version is not None:
            state = replace(
                state,
                version_number=entry.version.number,
                revoked=state.next_revoked,
                sensor_districts=state.next_sensor_districts,
                cohort_size=state.settings.get("cohort_size", record.cohort_size),
            )
        if entry.release is not None:
            state = replace(state, release_number=entry.release.number)
        states.append(state)
    return states
