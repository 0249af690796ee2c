"""What dispatchers have done about each alarm: append-only rows in the log, and a heap of their details."""

from bisect import bisect_right
from collections.abc import Sequence
from enum import IntEnum
from functools import cached_property
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.dispatch.alarm_keys import SENSOR_SHIFT, Keys, find_keys, take_values
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import Outcome
from maskvote.cloud.state.part_chunks import ChunkedPart, JoinedChunks, are_chunks_extended
from maskvote.errors import InputError
from maskvote.protocol.field_messages import MAX_TIME_S, Rows

ROWS_PART, DETAILS_PART = ChunkedPart("action_rows1"), ChunkedPart("action_details1")
# The heap has a longer text once, and the stored details of the alarm's actions have its TextReference.
MAX_INLINE_TEXT_LENGTH, TEXT_FIELDS = 24, ("assignee", "work_order", "comment")
MAX_HEAP_SIZE_BYTES = 2**32 - 1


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
TextReference = tuple[int, int]  # the offset and size of its UTF-8 in the heap
_StoredDetails = msgspec.defstruct(
    "_StoredDetails",
    [
        (field.name, str | TextReference if field.name in TEXT_FIELDS else field.type, field.default)
        for field in msgspec.structs.fields(Details)
    ],
    array_like=True,
    gc=False,
)
_DETAILS_DECODER: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(_StoredDetails)


class ClosedIntervals(NamedTuple):
    """The alarm with each of `indexes` was closed from `closed_s` until `reopened_s`."""

    indexes: NDArray[np.intp]
    closed_s: NDArray[np.uint32]
    reopened_s: NDArray[np.uint32]


class ActionTable:
    """`rows` has one ACTION_ROW per action, oldest first. Only those after `previous`'s are indexed.

    `latest_indexes` and `latest_rows` have the last row of each alarm, by ascending key.
    `closed_times_s` is by row: since when its alarm has been closed, or MAX_TIME_S. No correction or verdict
    moves it.
    """

    def __init__(
        self,
        rows: ChunkedPart = ROWS_PART,
        details: ChunkedPart = DETAILS_PART,
        previous: "ActionTable | None" = None,
    ) -> None:
        if previous is not None and not are_chunks_extended(previous._rows.chunks, rows.chunks):
            previous = None
        self._rows: ChunkedPart = rows
        self._details = details
        self._joined: JoinedChunks = JoinedChunks(rows.chunks, previous._joined if previous else None)
        self.rows: Rows = self._joined.data.view(ACTION_ROW)
        self._latest_keys: Keys = previous._latest_keys if previous else np.zeros(0, np.int64)
        self.latest_indexes: NDArray[np.intp] = previous.latest_indexes if previous else np.zeros(0, np.intp)
        self.closed_times_s: NDArray[np.uint32] = (
            previous.closed_times_s if previous else np.zeros(0, np.uint32)
        )
        self._index_new_rows()

    def _index_new_rows(self) -> None:
        start = len(self.closed_times_s)
        earlier = self.find_latest_indexes(np.unique(self.rows["key"][start:]))
        earlier = earlier[earlier >= 0]
        indexes = np.append(earlier, np.arange(start, len(self.rows)))
        times_s = np.append(self.closed_times_s[earlier], self.rows["time_s"][start:])
        order = np.argsort(self.rows["key"][indexes], kind="stable")
        indexes, times_s = indexes[order], times_s[order]
        keys, is_closed = self.rows["key"][indexes], self.rows["status"][indexes] == Status.CLOSED
        is_first = (np.diff(keys, prepend=-1) != 0) | np.diff(is_closed, prepend=False)
        self.closed_times_s = np.pad(self.closed_times_s, (0, len(self.rows) - start))
        self.closed_times_s[indexes] = np.where(
            is_closed, times_s[is_first][is_first.cumsum() - 1], MAX_TIME_S
        )
        keys, indexes = (column[np.diff(keys, append=-1) != 0] for column in (keys, indexes))
        added = keys[find_keys(self._latest_keys, keys) < 0]
        positions = self._latest_keys.searchsorted(added)
        self._latest_keys = np.insert(self._latest_keys, positions, added)
        self.latest_indexes = np.insert(self.latest_indexes, positions, 0)
        self.latest_indexes[self._latest_keys.searchsorted(keys)] = indexes

    @cached_property
    def latest_rows(self) -> Rows:
        return self.rows.take(self.latest_indexes)

    @cached_property
    def _sensors(self) -> NDArray[np.int64]:
        return np.asarray(self.rows["key"] >> SENSOR_SHIFT)

    def find_latest_indexes(self, keys: Keys) -> NDArray[np.intp]:
        """Return the last row of each alarm, or -1."""
        return take_values(self.latest_indexes, find_keys(self._latest_keys, keys), -1)

    def find_sensor_rows(self, sensors: NDArray[np.integer]) -> NDArray[np.intp]:
        """Return the ascending rows of these sensors' alarms."""
        is_selected = np.zeros(int(sensors.max(initial=0)) + 2, np.bool_)  # The last is for all higher ones.
        is_selected[sensors] = True
        return np.flatnonzero(is_selected.take(self._sensors, mode="clip"))

    def find_closed_intervals(self, keys: Keys) -> ClosedIntervals:
        """Return the closures of these alarms that a command or a verdict has ended. They index `keys`."""
        rows = self.find_sensor_rows(keys >> SENSOR_SHIFT)
        rows = rows[np.argsort(self.rows["key"][rows], kind="stable")]
        order, closed_s = np.argsort(keys), self.closed_times_s[rows]
        indexes = take_values(order, find_keys(keys[order], self.rows["key"][rows]), -1)
        is_reopened = (closed_s[:-1] < MAX_TIME_S) & (closed_s[1:] == MAX_TIME_S)
        is_reopened &= (indexes[:-1] == indexes[1:]) & (indexes[1:] >= 0)
        reopened_s = self.rows["time_s"][rows[1:][is_reopened]]
        return ClosedIntervals(indexes[1:][is_reopened], closed_s[:-1][is_reopened], reopened_s)

    def find_changed_sensors(self, other: "ActionTable") -> NDArray[np.int64]:
        """Return the sensors of the rows that differ in `other`, or that only one table has."""
        count = min(len(self.rows), len(other.rows))
        own_words, other_words = (table.rows[:count].view(np.uint64) for table in (self, other))
        differences = np.flatnonzero(own_words != other_words)
        start = int(differences[0]) * own_words.itemsize // ACTION_ROW.itemsize if len(differences) else count
        return np.concatenate([table.rows["key"][start:] >> SENSOR_SHIFT for table in (self, other)])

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
        details = self._read_details(*row[-2:])
        return Action._make((*row[:4], ActionKind(row[4]), Status(row[5]), *row[6:-2], details))

    def list_details(self, indexes: NDArray[np.intp]) -> list[Details]:
        """The index -1 has the defaults of Details."""
        offsets, sizes = (take_values(self.rows[name], indexes).tolist() for name in ACTION_ROW.names[-2:])  # type: ignore[index]
        default = Details()
        return [
            self._read_details(offset, size) if size else default
            for offset, size in zip(offsets, sizes, strict=True)
        ]

    def append_actions(self, actions: Sequence[Action]) -> "ActionTable":
        return ActionTable(*self._append_chunks(actions), self)

    def get_parts(self) -> dict[str, object]:
        return self._rows.get_parts(ROWS_PART) | self._details.get_parts(DETAILS_PART)

    def build_parts(self, actions: Sequence[Action]) -> dict[str, object]:
        """Return the parts that append `actions` to this table, which is the committed one."""
        rows, details = self._append_chunks(actions)
        return rows.get_parts(self._rows) | details.get_parts(self._details)

    def _append_chunks(self, actions: Sequence[Action]) -> tuple[ChunkedPart, ChunkedPart]:
        heap, offset, rows = bytearray(), self._details.offsets[-1], []
        references = self._list_text_references(np.array([action.key for action in actions], np.int64))

        def append_bytes(data: bytes) -> TextReference:
            heap.extend(data)
            return offset + len(heap) - len(data), len(data)

        for action in actions:
            stored = _StoredDetails(*msgspec.structs.astuple(action.details))
            for name in TEXT_FIELDS:
                if len(text := getattr(stored, name)) > MAX_INLINE_TEXT_LENGTH:
                    references[text] = references.get(text) or append_bytes(text.encode())
                    setattr(stored, name, references[text])
            rows.append((*action[:-1], *append_bytes(msgspec.msgpack.encode(stored))))
        if offset + len(heap) > MAX_HEAP_SIZE_BYTES:
            raise InputError(f"the details of all actions would exceed {MAX_HEAP_SIZE_BYTES} bytes")
        return self._rows.append_bytes(np.array(rows, ACTION_ROW).tobytes()), self._details.append_bytes(
            bytes(heap)
        )

    def _list_text_references(self, keys: Keys) -> dict[str, TextReference]:
        """Return the long texts of these alarms' latest actions, which their next ones inherit."""
        indexes, references = self.find_latest_indexes(keys), set[str | TextReference]()
        for row in self.rows.take(indexes[indexes >= 0]).tolist():
            stored = _DETAILS_DECODER.decode(self._read_heap(*row[-2:]))
            references.update(getattr(stored, name) for name in TEXT_FIELDS)
        pairs = sorted(reference for reference in references if isinstance(reference, tuple))
        return {self._read_heap(*reference).decode(): reference for reference in pairs}

    def _read_details(self, offset: int, size: int) -> Details:
        stored = _DETAILS_DECODER.decode(self._read_heap(offset, size))
        for name in TEXT_FIELDS:
            if isinstance(reference := getattr(stored, name), tuple):
                setattr(stored, name, self._read_heap(*reference).decode())
        return Details(*msgspec.structs.astuple(stored))

    def _read_heap(self, offset: int, size: int) -> bytes:
        index = bisect_right(self._details.offsets, offset) - 1
        start = offset - self._details.offsets[index]
        return self._details.chunks[index][start : start + size]


def get_actions(state: ClusterState) -> ActionTable:
    def read_table() -> ActionTable:
        previous = state.get_outdated_value("actions")
        return ActionTable(ROWS_PART.read_chunks(state), DETAILS_PART.read_chunks(state), previous)

    names = ROWS_PART.list_stored_names(state) + DETAILS_PART.list_stored_names(state)
    return state.compute_cached("actions", names, read_table)
