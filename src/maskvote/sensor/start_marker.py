"""Detects a state directory that was lost, or restored from an old copy (journal/code-review.md).

Its airtime ledger then lacks charges that may still count. A marker file outside the state directory holds
the ledger's `reservation_count` as of the last transmission, so such a ledger is behind its marker.
"""

import math
import os
from collections.abc import Iterator
from contextlib import contextmanager

from maskvote.atomic_files import create_synced_directory, sync_path
from maskvote.errors import StorageError
from maskvote.runtime.host import Host
from maskvote.sensor.budget import LEDGER_TABLE, AirtimeBudget, Ledger
from maskvote.sensor.config import SensorConfig
from maskvote.sensor.state import load_row

# The file is a format byte and a big-endian count. It is overwritten in place, within one disk sector.
_MARKER_FORMAT, _COUNT_SIZE_BYTES = b"\x01", 8


class StartMarker:
    def __init__(self, host: Host, config: SensorConfig) -> None:
        self._host, self._config = host, config
        self._path = config.start_marker_directory / str(config.sensor_index)
        self._reservation_count = 0

    def ensure_ledger(self) -> None:
        """Reserve the whole budget if the ledger may lack charges. Call this before the agent is created."""
        with self._convert_errors():
            marked_count = self._read_count()
            create_synced_directory(self._path.parent)
        ledger, budget = self._load_ledger(), AirtimeBudget(self._host, self._config, math.inf)
        if marked_count is not None and (ledger is None or ledger.reservation_count < marked_count):
            budget.reservation_count = marked_count
            kind = "ledger_lost" if ledger is None else "ledger_outdated"
            self._host.record_event(kind, silence_s=budget.reserve_capacity())
        budget.save_ledger()
        self._host.store.sync()
        with self._convert_errors():
            self._write_count(budget.reservation_count)
            sync_path(self._path.parent)

    def record_reservations(self) -> None:
        """Call this before each transmission, once the ledger is synced."""
        ledger = self._load_ledger()
        if ledger is not None and ledger.reservation_count > self._reservation_count:
            with self._convert_errors():
                self._write_count(ledger.reservation_count)

    def _load_ledger(self) -> Ledger | None:
        return load_row(self._host.store, LEDGER_TABLE, self._config.sensor_index, Ledger)

    def _read_count(self) -> int | None:
        """Return None without a marker, and 0 for an empty one, as after a crash during its creation."""
        if not self._path.exists():
            return None
        with self._path.open("rb") as file:
            data = file.read(_COUNT_SIZE_BYTES + 2)
        if data and (len(data) != _COUNT_SIZE_BYTES + 1 or not data.startswith(_MARKER_FORMAT)):
            raise StorageError(
                f"start_marker_directory: {self._path} starts with {data.hex()}, expected "
                f"{_MARKER_FORMAT.hex()} and {_COUNT_SIZE_BYTES} more bytes"
            )
        return int.from_bytes(data[1:])

    def _write_count(self, reservation_count: int) -> None:
        """Without O_TRUNC, a crash leaves the old count or the new one."""
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(_MARKER_FORMAT + reservation_count.to_bytes(_COUNT_SIZE_BYTES))
            file.flush()
            os.fsync(file.fileno())
        self._reservation_count = reservation_count

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise StorageError(
                f"start_marker_directory: cannot use {self._path}: {error.strerror}"
            ) from error
