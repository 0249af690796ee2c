"""What the cluster's state must be after each entry, from the commands as the operator sent them."""

import re
from dataclasses import dataclass, field, replace

import numpy as np

# Labels cover whole days of this range, so one digit per day describes a sensor's labels.
DAY_S, FIRST_LABEL_DAY, LABEL_DAY_COUNT = 86400, 20000, 12
NO_LABELS = "0" * LABEL_DAY_COUNT
FIELD_SENSOR_STRIDE = 10  # Every sensor with imported labels is among these, which also have the alarms.
NIGHTS_PER_EVENT = 3  # Each start or end of an alarm adds this many batches, after those of the label days.
MAX_ALARM_EVENT_COUNT = 6
NIGHT_COUNT = LABEL_DAY_COUNT + MAX_ALARM_EVENT_COUNT * NIGHTS_PER_EVENT
CLIP_OFFSET_S = DAY_S // 12  # from midnight to each day's clip
LABEL_VALUES = {"unknown": 0, "no_leak": 1, "leak": 2}
ALARM_STATUSES = {
    "acknowledge_alarms": "acknowledged",
    "assign_alarms": "assigned",
    "close_alarms": "closed",
    "reopen_alarms": "assigned",  # The operator closes only assigned alarms.
}
ALARM_ID_PATTERN = re.compile(r"sensor-(\d+)-(\d+)")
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
    pending release. `labels` is by sensor, `alarm_statuses` by alarm ID, `closure_outcomes` by sensor and
    alarm number, and `district_gateways` is int[districts, 2].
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
    alarm_statuses: dict = field(default_factory=dict)
    closure_outcomes: dict = field(default_factory=dict)
    teacher_number: int = 0
    round_count: float = np.inf


def parse_index(name):
    return int(name.partition("-")[2])


def parse_alarm_id(alarm_id):
    """Return (sensor, alarm number)."""
    return tuple(map(int, ALARM_ID_PATTERN.match(alarm_id).groups()))


def apply_label_range(digits, start_s, end_s, value):
    first_s = FIRST_LABEL_DAY * DAY_S + CLIP_OFFSET_S
    return "".join(
        str(value) if start_s <= first_s + day * DAY_S < end_s else digit for day, digit in enumerate(digits)
    )


def has_closure_labels(state, sensor, digits):
    """Whether each alarm's loud nights have the label of its closure, or none, as dispatch.md says.

    `digits` has one for each night after the label days. A `no_leak` closure of an open alarm lasts until
    now, so it may cover the backdated nights of a later alarm that has no label of its own.
    """
    may_be_covered = False
    for number, start in enumerate(range(0, len(digits), 2 * NIGHTS_PER_EVENT), 1):
        outcome = state.closure_outcomes.get((sensor, number), "unknown")
        values = {LABEL_VALUES[outcome]}
        if may_be_covered and outcome == "unknown":
            values.add(LABEL_VALUES["no_leak"])
        if not values.issuperset(map(int, digits[start : start + NIGHTS_PER_EVENT])):
            return False
        may_be_covered |= outcome == "no_leak"
    return True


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
        case "enroll_sensors":
            districts = np.append(state.next_sensor_districts, list(map(parse_index, arguments["districts"])))
            state = replace(state, next_sensor_districts=districts)
        case "acknowledge_alarms" | "assign_alarms" | "close_alarms" | "reopen_alarms":
            statuses = dict.fromkeys(arguments["alarm_ids"], ALARM_STATUSES[action])
            state = replace(state, alarm_statuses=state.alarm_statuses | statuses)
            if action in ("close_alarms", "reopen_alarms"):
                outcomes = dict.fromkeys(map(parse_alarm_id, statuses), arguments.get("outcome", "unknown"))
                state = replace(state, closure_outcomes=state.closure_outcomes | outcomes)
        case "enroll_operator":
            state = replace(state, operators=state.operators | {arguments["name"]})
        case "revoke_operator":
            state = replace(state, operators=state.operators - {arguments["name"]})
        case "configure":
            changes = {name: arguments[name] for name in SETTING_NAMES if arguments.get(name) is not None}
            round_count = arguments.get("rounds") or state.round_count
            state = replace(state, settings=state.settings | changes, round_count=round_count)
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


def restore_state(backup, lost):
    """A restore continues from the state of its `backup`, but with the revocations of the `lost` one."""
    return replace(
        backup,
        next_revoked=lost.next_revoked,
        gateways=backup.gateways & lost.gateways,
        operators=backup.operators & lost.operators,
    )


def replay_log(record):
    """Return the ModelState after each entry."""
    sent = {
        event["command_id"]: event["command"] for _, event in record.list_events("operator", "command_sent")
    }
    topology = record.district_gateways, record.sensor_districts, record.sensor_districts
    gateways, states = frozenset(range(record.gateway_count)), []
    state = ModelState(gateways, record.cohort_size, *topology, round_count=record.round_count)
    for index, entry in enumerate(record.entries):
        if record.discarded_indexes and index == record.discarded_indexes.stop:
            state = restore_state(states[record.discarded_indexes.start - 1], state)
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
        if entry.teacher is not None:
            state = replace(state, teacher_number=entry.teacher.number)
        if entry.release is not None:
            state = replace(state, release_number=entry.release.number)
        states.append(state)
    return states
