"""An alarm's key, sensor << 33 | is_silence << 32 | number, and the IDs that operators see."""

import re
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.field.alarm_events import AlarmEvent, format_alarm_id
from maskvote.errors import InputError

SENSOR_SHIFT, SILENCE_BIT, NUMBER_MASK = 33, 1 << 32, 2**32 - 1

_ID = re.compile(r"(.+)-([sg]?)([0-9]{1,9})(?:r([0-9a-f]{1,8}))?", re.IGNORECASE | re.DOTALL)

Keys = NDArray[np.int64]
ValueT = TypeVar("ValueT", bound=np.generic)


class ParsedId(NamedTuple):
    sensor_id: str
    is_group: bool
    low_bits: int  # of the key
    restore_index: int


def build_keys(sensors: NDArray[np.integer], is_silence: NDArray[Any], numbers: NDArray[Any]) -> Keys:
    return np.asarray(sensors.astype(np.int64) << SENSOR_SHIFT | is_silence * SILENCE_BIT | numbers)


def select_alarm_events(events: list[AlarmEvent], key: int) -> list[AlarmEvent]:
    """`events` are those of the alarm's sensor."""
    return [event for event in events if event[:2] == (bool(key & SILENCE_BIT), key & NUMBER_MASK)]


def format_key(names: list[str], key: int, restore_index: int) -> str:
    name, is_silence = names[key >> SENSOR_SHIFT], bool(key & SILENCE_BIT)
    return format_alarm_id(name, is_silence, key & NUMBER_MASK, restore_index)


def format_group_id(names: list[str], key: int, restore_index: int) -> str:
    """The group whose first alarm is S0073-2 has the ID S0073-g2."""
    return "-g".join(format_key(names, key, restore_index).rsplit("-", 1))


def parse_id(text: str) -> ParsedId:
    if not (match := _ID.fullmatch(text.strip())):
        raise InputError(
            f"{text!r} is neither an alarm's ID, such as S0073-2, nor a group's, such as S0073-g2"
        )
    kind = match[2].lower()
    return ParsedId(
        match[1], kind == "g", (kind == "s") * SILENCE_BIT | int(match[3]), int(match[4] or "0", 16)
    )


def find_keys(sorted_keys: Keys, keys: Keys) -> NDArray[np.intp]:
    """Return the index of each key's last occurrence in `sorted_keys`, or -1."""
    indexes = np.searchsorted(sorted_keys, keys, "right") - 1
    return np.where(take_values(sorted_keys, indexes, -1) == keys, indexes, -1)


def take_values(values: NDArray[ValueT], indexes: NDArray[np.intp], default: Any = 0) -> NDArray[ValueT]:
    """Return `values[indexes]`, with `default` for the index -1."""
    taken = np.full(len(indexes), default, values.dtype)
    taken[indexes >= 0] = values[indexes[indexes >= 0]]
    return taken
