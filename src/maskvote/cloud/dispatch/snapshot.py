"""The inputs of the dispatch views, so that a thread can build them while the node goes on."""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.dispatch.actions import ActionTable
from maskvote.cloud.dispatch.alarm_keys import Keys, build_keys
from maskvote.cloud.field.snapshot import FieldSnapshot
from maskvote.cloud.state.sites import SiteTable
from maskvote.field.nights import AlarmState
from maskvote.protocol.field_messages import MAX_TIME_S


class AlarmSpans(NamedTuple):
    """Every retained alarm, by ascending key. It was first logged at `opened_s`; `ended_s` may be MAX_TIME_S.

    `starts_s` is the start of its last state other than CLEAR.
    """

    keys: Keys
    restore_indexes: NDArray[np.uint32]
    opened_s: NDArray[np.uint32]
    ended_s: NDArray[np.uint32]
    starts_s: NDArray[np.uint32]


@dataclass(frozen=True)
class DispatchSnapshot:
    """`actions` includes the verdicts that this node has derived, and the leader has yet to commit."""

    field: FieldSnapshot
    sites: SiteTable = SiteTable()  # noqa: RUF009
    actions: ActionTable = ActionTable()  # noqa: RUF009
    incarnation: int = 0  # the entry of the last restore after disk loss

    def select_sensors(self, sensors: NDArray[np.integer]) -> "DispatchSnapshot":
        """Return a snapshot with only the events of `sensors`, by ascending sensor. It has all actions."""
        return replace(self, field=self.field.select_sensors(sensors))

    @cached_property
    def event_keys(self) -> Keys:
        """The alarm of each of `field.events`. An alarm's events are adjacent, and in order."""
        sensors, events = self.field.events
        return build_keys(sensors, events["is_silence"], events["number"])

    @cached_property
    def spans(self) -> AlarmSpans:
        keys, events = self.event_keys, self.field.events[1]
        firsts, lasts = np.flatnonzero(np.diff(keys, prepend=-1)), np.flatnonzero(np.diff(keys, append=-1))
        order = np.argsort(keys[firsts])
        firsts, lasts = firsts[order], lasts[order]
        has_ended = events["state"][lasts] == AlarmState.CLEAR
        return AlarmSpans(
            keys[firsts],
            events["restore_index"][firsts],
            events["logged_s"][firsts],
            np.where(has_ended, events["logged_s"][lasts], np.uint32(MAX_TIME_S)),
            events["start_s"][np.maximum(firsts, lasts - has_ended)],
        )
