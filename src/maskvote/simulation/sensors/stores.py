"""The stores of simulated sensors."""

import hashlib
from pathlib import Path

from maskvote.runtime.store import MAX_KEY, RowId, SqliteStore

SHARED_TABLE, MIN_SHARED_SIZE_BYTES = "shared_values", 1024


class DiscardingStore:
    """The Store of sensors that never reboot, and so never read what they wrote."""

    def get(self, table: str, key: int = 0) -> bytes | None:
        return None

    def put(self, table: str, key: int, value: bytes) -> None:
        pass

    def scan(self, table: str, start: int = 0, stop: int = MAX_KEY) -> list[tuple[int, bytes]]:
        return []

    def delete(self, table: str, start: int = 0, stop: int = MAX_KEY) -> None:
        pass

    def sync(self) -> None:
        pass

    def sync_step(self) -> None:
        pass

    def prepare_syncs(self) -> None:
        """There is no periodic work."""

    def verify_rows(self, start: RowId, max_size_bytes: int) -> tuple[list[RowId], RowId | None]:
        return [], None


class StepSyncedStore(SqliteStore):
    """One file for all sensors of a process, synced once per step: a simulated reboot loses no write.

    Many sensors hold the same version or release, so a large value is stored once, and their rows hold its
    SHA-256 digest.
    """

    def __init__(self, state_directory: Path) -> None:
        super().__init__(state_directory)
        self._shared_keys: dict[bytes, int] = {}  # by digest

    def get(self, table: str, key: int = 0) -> bytes | None:
        row = super().get(table, key)
        return None if row is None else self._resolve_row(row)

    def put(self, table: str, key: int, value: bytes) -> None:
        if len(value) >= MIN_SHARED_SIZE_BYTES:
            digest = hashlib.sha256(value).digest()
            if digest not in self._shared_keys:
                self._shared_keys[digest] = len(self._shared_keys)
                super().put(SHARED_TABLE, self._shared_keys[digest], value)
            value = digest
        super().put(table, key, value)

    def scan(self, table: str, start: int = 0, stop: int = MAX_KEY) -> list[tuple[int, bytes]]:
        return [(key, self._resolve_row(row)) for key, row in super().scan(table, start, stop)]

    def sync(self) -> None:
        pass

    def sync_step(self) -> None:
        super().sync()

    def _resolve_row(self, row: bytes) -> bytes:
        if row not in self._shared_keys:
            return row
        value = super().get(SHARED_TABLE, self._shared_keys[row])
        assert value is not None
        return value
