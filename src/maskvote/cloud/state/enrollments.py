"""Hashes of sensor names, by which a restore recognizes the sensors of a lost enrollment."""

import hashlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from maskvote.protocol.entries import EntryRecord

ENROLLMENTS_PART, MAX_ENROLLMENT_COUNT = "enrollments", 256
# Among 200,000 new sensors, one matches any of 1,024 hashes by chance with a probability of 0.02%.
NAME_HASH_SIZE_BYTES = 5


class Enrollment(NamedTuple):
    """The sensors from index `start` to `stop` that one command added, and a hash of their names."""

    start: int
    stop: int
    digest: bytes


def build_enrollment(start: int, names: Sequence[str]) -> Enrollment:
    return Enrollment(
        start, start + len(names), hashlib.sha256("\n".join(names).casefold().encode()).digest()[:8]
    )


def compute_name_hash(name: str) -> bytes:
    return hashlib.sha256(name.casefold().encode()).digest()[:NAME_HASH_SIZE_BYTES]


def derive_enrollments(names: Sequence[str], records: Iterable[EntryRecord]) -> list[Enrollment]:
    """Return the first and the latest enrollments of a log without that list. `records` are newest first."""
    commands = (record.command for record in records if record.command)
    counts = (command.arguments["sensor_count"] for command in commands if command.action == "enroll_sensors")
    enrollments, stop = list[Enrollment](), len(names)
    for count in counts:
        assert isinstance(count, int)
        enrollments[MAX_ENROLLMENT_COUNT:] = [build_enrollment(stop - count, names[stop - count : stop])]
        stop -= count
    return enrollments[::-1]
