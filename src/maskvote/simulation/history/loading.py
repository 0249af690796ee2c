"""Loads the files of a history, which may have been gathered from several machines."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.protocol.entries import EntryRecord, decode_record
from maskvote.protocol.votes import is_payload_size_valid
from maskvote.simulation.history import files, records
from maskvote.simulation.invariants import Violation as Violation

RecordT = TypeVar("RecordT", bound=records.Record)
Rows = NDArray[np.void]
Keys = NDArray[np.uint64]
Location = tuple[Path, int]  # of a record: its file and offset


@dataclass(frozen=True)
class Source:
    """One start of one process."""

    name: str
    path: Path


@dataclass
class History:
    """`tables` has the sensors' rows, each sensor's in order; `datagram_rounds` has one per datagram."""

    directory: Path
    records_by_type: defaultdict[type, list[tuple[Source, records.Record]]] = field(
        default_factory=lambda: defaultdict(list)
    )
    tables: dict[str, Rows] = field(default_factory=dict)
    datagram_rounds: NDArray[np.uint32] = field(default_factory=lambda: np.empty(0, np.uint32))
    stored_votes: dict[str, Rows] = field(default_factory=dict)  # by gateway
    payload_locations: defaultdict[int, list[Location]] = field(default_factory=lambda: defaultdict(list))
    entries: dict[int, EntryRecord] = field(default_factory=dict)  # by index, ascending

    def iterate_records(self, record_type: type[RecordT]) -> Iterator[tuple[Source, RecordT]]:
        """Yield each process's records in the order in which it wrote them."""
        return (
            (source, record)
            for source, record in self.records_by_type[record_type]
            if isinstance(record, record_type)
        )

    def find_record(self, record_type: type[RecordT]) -> RecordT | None:
        return next((record for _, record in self.iterate_records(record_type)), None)


def read_payloads(locations: list[Location], vote_size_bytes: int) -> dict[int, bytes]:
    """Return each sensor's first payload of a valid size."""
    payloads: dict[int, bytes] = {}
    for path, offset in locations:
        record = files.read_record_at(path, offset)
        assert isinstance(record, records.VotePayloads)
        sensors = _decode_rows(path, record.sensor_indexes, np.dtype("<u4")).tolist()
        size_bytes, remainder = divmod(len(record.payloads), max(1, len(sensors)))
        if not remainder and is_payload_size_valid(size_bytes, vote_size_bytes):
            for row, sensor in enumerate(sensors):
                payloads.setdefault(sensor, record.payloads[row * size_bytes : (row + 1) * size_bytes])
    return payloads


def get_vote_keys(rounds: NDArray[np.generic] | int, sensors: NDArray[np.generic]) -> Keys:
    """Return one integer per (round, sensor) pair."""
    return np.asarray(np.asarray(rounds, np.uint64) << np.uint64(32) | sensors.astype(np.uint64))


def describe_votes(keys: Keys) -> str:
    round_number, sensor = divmod(int(keys[0]), 2**32)
    others = f" and {len(keys) - 1} more" if len(keys) > 1 else ""
    return f"sensor {sensor} in round {round_number}{others}"


def decode_entry(source: Source, index: int, record: bytes) -> EntryRecord:
    try:
        return decode_record(record)
    except msgspec.DecodeError as error:
        raise InputError(f"{source.path}: the entry with index {index} is invalid: {error}") from error


def load_history(directory: Path) -> History:
    """Read all history files under `directory`. Vote payloads stay on disk until a round is recomputed."""
    record_files = files.list_history_files(directory, ".records")
    if not record_files:
        raise InputError(f"{directory}: no history files (*.records); expected the output directory of a run")
    history = History(directory)
    tables = {name: [np.empty(0, row_type)] for name, row_type in records.SENSOR_ROW_TYPES.items()}
    datagram_rounds = [history.datagram_rounds]
    for name, path in record_files:
        source = Source(name, path)
        for offset, record in files.read_records(path):
            if isinstance(record, records.VotePayloads):
                history.payload_locations[record.round_number].append((path, offset))
            elif isinstance(record, records.SensorBatch):
                for table, row_type in records.SENSOR_ROW_TYPES.items():
                    tables[table].append(_decode_rows(path, record.tables.get(table, b""), row_type))
                datagram_rounds.append(np.full(len(tables["datagrams"][-1]), record.round_number, np.uint32))
            else:
                history.records_by_type[type(record)].append((source, record))
    if len(starts := history.records_by_type[records.RunStarted]) > 1:
        paths = ", ".join(str(source.path.parent) for source, _ in starts[:3])
        raise InputError(f"{directory}: it holds {len(starts)} runs ({paths}); verify one at a time")
    history.tables = {name: _concatenate_rows(parts) for name, parts in tables.items()}
    history.datagram_rounds = np.concatenate(datagram_rounds)
    stored = defaultdict(list)
    for name, path in files.list_history_files(directory, ".votes"):
        stored[name].append(files.read_stored_votes(path))
    history.stored_votes = {name: _concatenate_rows(parts) for name, parts in stored.items()}
    history.entries = _collect_entries(history)
    return history


def _decode_rows(path: Path, data: bytes, row_type: np.dtype[Any]) -> NDArray[Any]:
    if len(data) % row_type.itemsize:
        raise InputError(f"{path}: a table has {len(data)} bytes, expected a multiple of {row_type.itemsize}")
    return np.frombuffer(data, row_type)


def _concatenate_rows(parts: list[Rows]) -> Rows:
    """Join the bytes: np.concatenate copies structured arrays field by field."""
    return np.frombuffer(b"".join(part.data for part in parts), parts[0].dtype)


def _collect_entries(history: History) -> dict[int, EntryRecord]:
    commits: list[tuple[Source, records.EntryCommitted | records.StateCheckpoint]] = [
        *history.iterate_records(records.EntryCommitted),
        *history.iterate_records(records.StateCheckpoint),
    ]
    encoded = {record.index: (source, record.record) for source, record in reversed(commits)}
    return {index: decode_entry(source, index, record) for index, (source, record) in sorted(encoded.items())}
