"""The stores of simulated sensors."""

from maskvote.runtime.store import MAX_KEY, RowId, SqliteStore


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

    def verify_rows(self, start: RowId, max_size_bytes: int) -> tuple[list[RowId], RowId | None]:
        return [], None


class StepSyncedStore(SqliteStore):
    """One file for all sensors of a process, synced once per step: a simulated reboot loses no write."""

    def sync(self) -> None:
        pass

    def sync_step(self) -> None:
        super().sync()
