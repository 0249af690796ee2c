"""Detects a state directory that was lost, or restored from an old copy (journal/code-review.md).

Its airtime ledger then lacks charges that may still count. A marker file outside the state directory holds
the ledger's `reservation_count` as of the last transmission, so such a ledger is behind its marker. It
also holds the highest version and release, so that the sensor does not detect with a withdrawn release.
"""

import os
import struct
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from maskvote.atomic_files import create_synced_directory, sync_path
from maskvote.errors import StorageError
from maskvote.runtime.host import Host
from maskvote.sensor.agent import SensorAgent
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.ledger import RESERVATION_LIFETIME_S, Ledger, create_full_ledger
from maskvote.sensor.state import JOURNAL_TABLE, LEDGER_TABLE, SensorStore

# The file is a format byte, the fields and, in format 2, a CRC-32. It is overwritten within one disk sector.
_FIELDS, _FORMAT_1_FIELDS = struct.Struct(">Q16sII"), struct.Struct(">Q")
_CHECKSUM_SIZE_BYTES = 4


class _Marks(NamedTuple):
    reservation_count: int = 0
    cluster_id: bytes = b""
    version_number: int = 0
    release_number: int = 0


class StartMarker:
    def __init__(self, host: Host, config: SensorConfig, cluster_id: bytes) -> None:
        self._store, self._config = SensorStore(host, config.sensor_index), config
        self._path = config.start_marker_directory / str(config.sensor_index)
        self._marks = _Marks(cluster_id=cluster_id)

    def ensure_ledger(self) -> None:
        """Reserve the whole budget if the ledger may lack charges. Call this before the agent is created."""
        stored = self._store.load_row(LEDGER_TABLE, Ledger, create_full_ledger())
        ledger = stored or Ledger()
        with self._convert_errors():
            marks = self._read_marks(ledger.reservation_count)
            create_synced_directory(self._path.parent)
        if marks is not None and (stored is None or ledger.reservation_count < marks.reservation_count):
            ledger = create_full_ledger(marks.reservation_count)
            kind = "ledger_outdated" if stored else "ledger_lost"
            self._store.host.record_event(kind, silence_s=RESERVATION_LIFETIME_S)
            self._store.save_row(JOURNAL_TABLE, None)  # Its later boots and batch numbers may have been sent.
        self._store.save_row(LEDGER_TABLE, ledger)
        self._store.host.store.sync()
        if marks is not None and marks.cluster_id == self._marks.cluster_id:
            self._marks = marks
        with self._convert_errors():
            self._write_marks(self._marks._replace(reservation_count=ledger.reservation_count))
            sync_path(self._path.parent)

    def restrict_models(self, agent: SensorAgent) -> None:
        agent.models.set_minimum_numbers(self._marks.version_number, self._marks.release_number)

    def record_progress(self, agent: SensorAgent) -> None:
        """Call this before each transmission and each use of a new release."""
        marks = _Marks(
            agent.budget.reservation_count,
            self._marks.cluster_id,
            max(self._marks.version_number, agent.version.number),
            max(self._marks.release_number, 0 if agent.release is None else agent.release.number),
        )
        if marks != self._marks:
            self._store.host.store.sync()  # The marker must never be ahead of a current ledger.
            with self._convert_errors():
                self._write_marks(marks)

    def _read_marks(self, ledger_count: int) -> _Marks | None:
        """A crash during its creation leaves an empty marker. A damaged one may have been ahead."""
        if not self._path.exists():
            return None
        with self._path.open("rb") as file:
            data = file.read(_FIELDS.size + _CHECKSUM_SIZE_BYTES + 2)
        if not data:
            return _Marks()
        if (data[0], len(data)) == (1, 1 + _FORMAT_1_FIELDS.size):
            return _Marks(*_FORMAT_1_FIELDS.unpack_from(data, 1))
        if len(data) != 1 + _FIELDS.size + _CHECKSUM_SIZE_BYTES:
            raise StorageError(
                f"start_marker_directory: {self._path} starts with {data.hex()}, expected "
                f"02 and {_FIELDS.size + _CHECKSUM_SIZE_BYTES} more bytes"
            )
        if _encode_marks(marks := _Marks(*_FIELDS.unpack_from(data, 1))) == data:
            return marks
        self._store.host.record_event("start_marker_damaged", path=str(self._path))
        return _Marks(ledger_count + 1)

    def _write_marks(self, marks: _Marks) -> None:
        """Without O_TRUNC, a crash leaves the old content or the new one."""
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(_encode_marks(marks))
            file.flush()
            os.fsync(file.fileno())
        self._marks = marks

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise StorageError(
                f"start_marker_directory: cannot use {self._path}: {error.strerror}"
            ) from error


def _encode_marks(marks: _Marks) -> bytes:
    content = b"\x02" + _FIELDS.pack(*marks)
    return content + zlib.crc32(content).to_bytes(_CHECKSUM_SIZE_BYTES)
