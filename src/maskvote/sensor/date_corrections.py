"""When a repeated import replaces the dates of an earlier one."""

from collections.abc import Iterable
from typing import Generic, NamedTuple, TypeVar

from maskvote.protocol.field_messages import MIN_LABEL_START
from maskvote.runtime.logs import logger
from maskvote.sensor.clip_records import MAX_COPY_DURATION_S, MAX_WRITE_PAUSE_S, MIN_COPIED_SPAN_S

KeyT = TypeVar("KeyT")


class DateChange(NamedTuple, Generic[KeyT]):
    """The clip `key` was imported with the time `held_s`, and now with `new_s`."""

    key: KeyT
    held_s: int
    new_s: int


def select_corrections(changes: Iterable[DateChange[KeyT]]) -> list[DateChange[KeyT]]:
    """Return the changes that spread one download over the earlier nights of its recordings.

    Invariant: clips of different nights never move, since a copy may have the time of a wrong clock.
    """
    changed = [change for change in changes if abs(change.new_s - change.held_s) > MAX_WRITE_PAUSE_S]
    min_s = MIN_LABEL_START.timestamp()  # An earlier time is that of a clock that was never set.
    earlier = [item for item in changed if min_s <= item.new_s and not min_s <= item.held_s < item.new_s]
    held_s, new_s = [change.held_s for change in earlier], [change.new_s for change in earlier]
    held_span_s, new_span_s = (max(item, default=0) - min(item, default=0) for item in (held_s, new_s))
    corrections = earlier if held_span_s <= MAX_COPY_DURATION_S and new_span_s >= MIN_COPIED_SPAN_S else []
    if len(corrections) < len(changed):
        logger.warning(
            "%d clips were already imported with other times, and keep those. A new time counts only if it "
            "spreads the clips of one download over several earlier nights",
            len(changed) - len(corrections),
        )
    return corrections
