"""The format of each part of the log, and the upgrade of a state that an earlier release wrote.

The upgrade is a pure function of the committed state. Each node serves its result at once, and the leader
commits it as one entry, so it applies once and a crash at any point leaves the old state or the new one.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

import msgspec

from maskvote.errors import InputError

FORMATS_PART = "formats"
# A new field with a default that describes the old data needs no new format. Any other change raises the
# part's number here, and adds its conversion to _UPGRADES.
PART_FORMATS = {
    "control": 1,
    "fleet": 1,
    "learning": 1,
    "next_fleet": 1,
    "open_round": 1,
    "operations": 1,
    "parameters": 1,
    "sensor_names": 1,
    "sensor_table": 1,
    "topology": 1,
    "trusted": 1,
    "version": 1,
    "voter_scores": 1,
}
# Release 0.1 wrote no FORMATS_PART.
_FIRST_FORMATS = dict.fromkeys(
    (
        *("control", "fleet", "learning", "next_fleet", "open_round", "operations", "parameters"),
        *("sensor_names", "sensor_table", "topology", "trusted", "version", "voter_scores"),
    ),
    1,
)

PartReader = Callable[[str], bytes]


@dataclass(frozen=True)
class StoredState:
    """`get_part` raises KeyError for a missing part. `iterate_records` yields the newest record first."""

    get_part: PartReader
    iterate_records: Callable[[], Iterable[bytes]]


# By part name: returns the part in the current format, as bytes or as a value for MessagePack.
_UPGRADES: dict[str, Callable[[StoredState], object]] = {}


def encode_part(part: object) -> bytes:
    return part if isinstance(part, bytes) else msgspec.msgpack.encode(part)


def upgrade_parts(stored: StoredState) -> dict[str, bytes]:
    """Return the parts that differ in the current formats. A part that is no longer used becomes empty."""
    try:
        formats = msgspec.msgpack.decode(stored.get_part(FORMATS_PART), type=dict[str, int])
    except KeyError:
        formats = _FIRST_FORMATS
    else:
        if formats == PART_FORMATS:
            return {}
    for name, number in formats.items():
        if number > (supported := (_FIRST_FORMATS | PART_FORMATS).get(name, 0)):
            raise InputError(
                f"part {name!r} of the log has format {number}, and this release of maskvote reads at most "
                f"{supported}; install the release that wrote it"
            )
    outdated = [name for name, number in PART_FORMATS.items() if formats.get(name, 0) < number]
    return {
        **{name: b"" for name in formats if name not in PART_FORMATS},
        **{name: encode_part(_UPGRADES[name](stored)) for name in outdated},
        FORMATS_PART: encode_part(PART_FORMATS),
    }
