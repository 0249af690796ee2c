"""Checks of the review rounds: sensors get only committed teachers, and a round's votes all use its own."""

import hashlib
import struct

from benchmarks.multi_machine.vote_checks import list_counted_sensors, list_rounds


def compute_specified_teacher_hash(teacher):
    publication = teacher.publication
    return hashlib.sha256(
        struct.pack(">Ie", publication.step, publication.threshold) + publication.levels
    ).digest()


def check_teachers_are_committed(record):
    committed = {
        (entry.teacher.number, int.from_bytes(compute_specified_teacher_hash(entry.teacher)[:8], "little"))
        for entry in record.entries
        if entry.teacher is not None
    }
    return [
        f"sensor {sensor} accepted a teacher {number} that the log lacks"
        for sensor, number, prefix in record.tables["teachers"].tolist()
        if (number, prefix) not in committed
    ]


def check_votes_use_round_teachers(record):
    """A review round has the log's latest teacher. A labelled round has none, and neither have its votes."""
    teachers = {
        (event["round_number"], event["sensor_index"]): event["teacher_number"]
        for _, event in record.list_events("sensors", "vote_computed")
    }
    violations = []
    for state, entry in list_rounds(record):
        number, expected = entry.version_number, entry.round.teacher_number
        if expected not in (None, state.teacher_number):
            violations.append(f"round {number} has teacher {expected}, expected {state.teacher_number}")
        violations += [
            f"round {number} with teacher {expected} counts a vote of sensor {sensor} with teacher {teacher}"
            for sensor in list_counted_sensors(entry).tolist()
            if (teacher := teachers.get((number, sensor), expected)) != expected
        ]
    return violations
