"""What dispatchers have done about each alarm: append-only rows in the log, and a heap of their details."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.dispatch.alarm_keys import Keys, find_keys, take_values
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import Outcome
from maskvote.protocol.field_messages import MAX_TIME_S, Rows

ROWS_PART, DETAILS_PART = "action_rows1", "action_details1"


class Status(IntEnum):
    OPEN = 0
    ACKNOWLEDGED = 1
    ASSIGNED = 2
    CLOSED = 3
    REOPENED = 4


class ActionKind(IntEnum):
    """The kinds from REPAIR_FAILED on are verdicts, which the cloud derives from a closed alarm's nights."""

    ACKNOWLEDGED = 0
    ASSIGNED = 1
    CLOSED = 2
    REOPENED = 3
    REPAIR_FAILED = 4
    REPAIR_CONFIRMED = 5
    ESCALATED = 6
    CLOSURE_EXPIRED = 7


LabelRange = tuple[int, int, int]  # start_s, the exclusive end_s, and a LabelValue


class Closure(NamedTuple):
    """A closure that can be undone: its entry, and the alarm's `min_label_s` and `is_urgent` before it."""

    entry: int
    min_label_s: int
    is_urgent: bool


class Details(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The repair took place within `repair_range_s`. The closure has written `labels`.

    A later closure labels nothing before `min_label_s`, which an earlier visit has settled.
    `closures` has one for each visit, oldest first, including those whose verdict has opened the alarm again.
    """

    operator: str = ""
    assignee: str = ""
    work_order: str = ""
    comment: str = ""
    outcome: Outcome | None = None
    repair_range_s: tuple[int, int] | None = None
    labels: tuple[LabelRange, ...] = ()
    min_label_s: int = 0
    closures: tuple[Closure, ...] = ()


class Action(NamedTuple):
    """The alarm's whole record after the action. It has followed the alarm's event with the number `step`.

    `entry` is the action's log entry, or for a verdict that of the previous action.
    `is_urgent`: a repair has failed since the last closure.
    """

    key: int
    entry: int = 0
    time_s: int = 0
    step: int = 0
    kind: ActionKind = ActionKind.REOPENED
    status: Status = Status.OPEN
    is_urgent: bool = False
    awaits_verdict: bool = False
    details: Details = Details()


ACTION_ROW = np.dtype(
    [
        *zip(Action._fields[:-1], ("<i8", "<u4", "<u4", "<u4", "u1", "u1", "?", "?"), strict=True),
        ("details_offset", "<u4"),
        ("details_size", "<u4"),
    ]
)
_DETAILS_DECODER = msgspec.msgpack.Decoder(Details)


@dataclass(frozen=True)
class ActionTable:
    """`data` has one ACTION_ROW per action, oldest first."""

    data: bytes = b""
    details: bytes = b""

    @cached_property
    def rows(self) -> Rows:
        return np.frombuffer(self.data, ACTION_ROW)

    @cached_property
    def _order(self) -> NDArray[np.intp]:
        """The rows by alarm, and in order within each."""
        return np.argsort(self.rows["key"], kind="stable")

    @cached_property
    def latest_indexes(self) -> NDArray[np.intp]:
        """The last row of each alarm, by ascending key."""
        return self._order.compress(np.diff(self.rows["key"][self._order], append=-1))

    @cached_property
    def latest_rows(self) -> Rows:
        return self.rows.take(self.latest_indexes)

    @cached_property
    def closed_times_s(self) -> NDArray[np.uint32]:
        """By row: since when its alarm has been closed, or MAX_TIME_S. No correction or verdict moves it."""
        keys, statuses, times_s = (self.rows[name][self._order] for name in ("key", "status", "time_s"))
        is_closed = statuses == Status.CLOSED
        is_first = (np.diff(keys, prepend=-1) != 0) | np.diff(is_closed, prepend=False)
        closed_times_s = np.empty(len(keys), np.uint32)
        closed_times_s[self._order] = np.where(
            is_closed, times_s[is_first][is_first.cumsum() - 1], MAX_TIME_S
        )
        return closed_times_s

    def find_latest_indexes(self, keys: Keys) -> NDArray[np.intp]:
        """Return the last row of each alarm, or -1."""
        return take_values(self.latest_indexes, find_keys(self.latest_rows["key"], keys), -1)

    def list_revisions(self, indexes: NDArray[np.intp]) -> list[int]:
        """Return a number for each row that no other action of its alarm has, or 0 for the index -1."""
        entries, kinds = (
            take_values(self.rows[name], indexes).astype(np.int64) for name in ("entry", "kind")
        )
        return list((entries * len(ActionKind) + kinds).tolist())

    def read_latest_actions(self, keys: Sequence[int]) -> list[Action]:
        """An alarm without any action has the defaults of Action."""
        indexes = self.find_latest_indexes(np.array(keys, np.int64)).tolist()
        return [Action(key) if i < 0 else self.read_action(i) for key, i in zip(keys, indexes, strict=True)]

    def read_action(self, index: int) -> Action:
        row = self.rows[index].item()
        details = _DETAILS_DECODER.decode(self.details[row[-2] : row[-2] + row[-1]])
        return Action._make((*row[:4], ActionKind(row[4]), Status(row[5]), *row[6:-2], details))

    def list_details(self, indexes: NDArray[np.intp]) -> list[Details]:
        """The index -1 has the defaults of Details."""
        offsets, sizes = (take_values(self.rows[name], indexes).tolist() for name in ACTION_ROW.names[-2:])  # type: ignore[index]
        default, data = Details(), self.details
        return [
            _DETAILS_DECODER.decode(data[offset : offset + size]) if size else default
            for offset, size in zip(offsets, sizes, strict=True)
        ]

    def append_actions(self, actions: Sequence[Action]) -> "ActionTable":
        rows, offset = [], len(self.details)
        encoded = [msgspec.msgpack.encode(action.details) for action in actions]
        for action, details in zip(actions, encoded, strict=True):
            rows.append((*action[:-1], offset, len(details)))
            offset += len(details)
        return ActionTable(self.data + np.array(rows, ACTION_ROW).tobytes(), self.details + b"".join(encoded))

    def get_parts(self) -> dict[str, object]:
        return {ROWS_PART: self.data, DETAILS_PART: self.details}


def get_actions(state: ClusterState) -> ActionTable:
    names = [ROWS_PART, DETAILS_PART] if state.log.has_part(ROWS_PART) else []
    return state.compute_cached("actions", names, lambda: ActionTable(*map(state.log.get_part, names)))
