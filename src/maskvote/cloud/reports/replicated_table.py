"""A stored table whose rows merge in any order, with the digests by which cloud nodes compare it."""

import hashlib
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.write_back import WriteBackBuffer
from maskvote.errors import DamagedRowError
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.scrubbing import record_damage
from maskvote.runtime.store import MAX_KEY, scan_intact_rows

BUCKET_KEY_COUNT = 32  # One event merges at most this many records.
LOADED_KEYS_PER_STEP = 1024
DIGEST_TYPE = np.dtype("<u8")

Digests = NDArray[np.uint64]
# Commutative and idempotent
MergeFunction = Callable[[bytes, bytes], bytes]


class ReplicatedTable:
    """Row `key` belongs to the sensors from `key * sensors_per_key` on. An absent row is empty."""

    def __init__(
        self,
        host: Host,
        name: str,
        merge: MergeFunction,
        sensors_per_key: int = 1,
        buffer: WriteBackBuffer | None = None,
    ) -> None:
        self._store = buffer or host.store
        self._host, self.name, self._merge, self._sensors_per_key = host, name, merge, sensors_per_key
        migrate_table(host.store, name)
        self._digests: Digests = np.zeros(0, DIGEST_TYPE)  # by key; 0 for an absent row
        self._listeners: list[Callable[[int], object]] = []
        self._next_loaded_key = 0
        self._damaged_keys: set[int] = set()  # at the loading, so they have no digest
        self.deletion_count = 0
        self.loss_count = 0  # of data that `export_row` would have, deleted rows included

    @property
    def is_loaded(self) -> bool:
        """Whether the keys and digests are complete. Rows can be read and merged before that."""
        return self._next_loaded_key == MAX_KEY

    def add_listener(self, listener: Callable[[int], object]) -> None:
        """`listener(key)` follows each change of a row, before the store is synced."""
        self._listeners.append(listener)

    def get_key_count(self, sensor_count: int) -> int:
        return -(-sensor_count // self._sensors_per_key)

    def load_digests(self, sensor_count: int) -> None:
        """Read the next rows. Call it until `is_loaded`."""
        start, stop = self._next_loaded_key, self._next_loaded_key + LOADED_KEYS_PER_STEP
        self._next_loaded_key = stop = MAX_KEY if stop >= self.get_key_count(sensor_count) else stop
        rows, damaged_keys = scan_intact_rows(self._host.store, self.name, start, stop)
        self._damaged_keys.update(damaged_keys)
        for key, value in rows:
            self._set_digest(key, value)

    def list_keys(self) -> NDArray[np.intp]:
        return np.flatnonzero(self._digests)

    def has_row(self, key: int) -> bool:
        return 0 <= key < len(self._digests) and bool(self._digests[key])

    def validate_row(self, value: bytes) -> None:
        """Raise an error unless `value` passes the decoder of the merge, and that keeps all of it."""
        if (size_bytes := len(self._merge(value, value))) != len(value):
            raise ValueError(f"it has {len(value)} bytes, and {size_bytes} after decoding and encoding")

    def get_row(self, key: int) -> bytes:
        if key < self._next_loaded_key and not self.has_row(key) and key not in self._damaged_keys:
            return b""
        try:
            return self._store.get(self.name, key) or b""
        except DamagedRowError:
            record_damage(self._host, self.name, key)
            self.delete_row(key)
            return b""

    def list_exported_keys(self) -> NDArray[np.intp]:
        return self.list_keys()

    def export_row(self, key: int) -> bytes:
        """Return the row for a backup."""
        return self.get_row(key)

    def import_row(self, key: int, value: bytes) -> bool:
        """Merge the result of `export_row`. Return whether that has decoded a row."""
        is_decoded = self.has_row(key)
        self.merge_foreign_row(key, value)
        return is_decoded

    def merge_row(self, key: int, value: bytes) -> None:
        held = self.get_row(key)
        self.replace_row(key, held, self._merge(held, value) if held and held != value else value)

    def is_ancestor(self, key: int, digest: int) -> bool:
        """Whether merging the row with `digest` is known to leave the held one unchanged."""
        return False

    def merge_foreign_row(self, key: int, value: bytes, ancestor: int | None = None) -> None:
        """Merge another node's row. A failure is reported, and does not stop the copy.

        `value` includes the row with the digest `ancestor`, and replaces that one without being decoded.
        """
        with self._host.row_errors.isolate_sensor(f"copy of {self.name}", key * self._sensors_per_key):
            if self.has_row(key) and int(self._digests[key]) == ancestor:
                self.replace_row(key, b"", value)
            else:
                self.merge_row(key, value)

    def replace_row(self, key: int, held: bytes, value: bytes) -> None:
        """`value` is the result of a merge with the `held` row."""
        if value != held:
            self._store.put(self.name, key, value)
            self._announce_change(key, value)

    def delete_row(self, key: int) -> None:
        """The other cloud nodes' rows take its place, unless they delete theirs too."""
        self._store.delete(self.name, key, key + 1)
        self.deletion_count += 1
        self.loss_count += 1
        self._announce_change(key, b"")

    def get_row_digests(self, bucket: int) -> Digests:
        digests = self._digests[bucket * BUCKET_KEY_COUNT :][:BUCKET_KEY_COUNT]
        return digests if len(digests) else np.zeros(BUCKET_KEY_COUNT, DIGEST_TYPE)

    def compute_bucket_digest(self, bucket: int) -> int:
        return int(self.get_row_digests(bucket).sum(dtype=DIGEST_TYPE))

    def compute_bucket_digests(self) -> Digests:
        """Trailing empty buckets are omitted."""
        digests = self._digests.reshape(-1, BUCKET_KEY_COUNT).sum(axis=1, dtype=DIGEST_TYPE)
        return np.asarray(digests[: np.flatnonzero(digests).max(initial=-1) + 1])

    def _announce_change(self, key: int, value: bytes) -> None:
        self._set_digest(key, value)
        self._host.call_after_sync(lambda: None)
        for listener in self._listeners:
            listener(key)

    def _identify_content(self, value: bytes) -> bytes:
        """Equal contents must give equal bytes."""
        return value

    def _set_digest(self, key: int, value: bytes) -> None:
        if key >= len(self._digests):
            size = max(BUCKET_KEY_COUNT, 1 << key.bit_length())
            self._digests = np.pad(self._digests, (0, size - len(self._digests)))
        digest = hashlib.sha256(key.to_bytes(8) + self._identify_content(value)).digest()
        self._digests[key] = int.from_bytes(digest[: DIGEST_TYPE.itemsize]) | 1 if value else 0
