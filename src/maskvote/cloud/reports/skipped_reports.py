"""Remembers the gateways whose reports were skipped for an unknown key, until the log gets such a key.

A restore discards the later enrollments and rotations, and the operator then repeats them.
"""

import zlib

import msgspec

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.report_keys import get_report_key_table
from maskvote.protocol.sealed_keys import KEY_GENERATION_COUNT
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import Store, scan_intact_rows

SKIPPED_TABLE = "skipped_reports"


class _SkippedSensors(msgspec.Struct, frozen=True, array_like=True):
    """`key_checksum` identifies the keys that the log had for the sensors from `first` to `last`."""

    first: int
    last: int
    key_checksum: int


class SkippedReports:
    def __init__(self, store: Store, state: ClusterState) -> None:
        self._store, self._state = store, state
        migrate_table(store, SKIPPED_TABLE)
        self._rows = {
            gateway: msgspec.msgpack.decode(value, type=_SkippedSensors)
            for gateway, value in scan_intact_rows(store, SKIPPED_TABLE)[0]
        }
        self._checked_index = -1

    def add_sensor(self, gateway: int, sensor: int) -> None:
        held = self._rows.get(gateway)
        if held is None or not (held.first <= sensor <= held.last or self._has_new_keys(held)):
            first, last = (
                (sensor, sensor) if held is None else (min(held.first, sensor), max(held.last, sensor))
            )
            self._rows[gateway] = _SkippedSensors(first, last, self._compute_key_checksum(first, last))
            self._store.put(SKIPPED_TABLE, gateway, msgspec.msgpack.encode(self._rows[gateway]))

    def has_gateway(self, gateway: int) -> bool:
        return gateway in self._rows

    def remove_gateway(self, gateway: int) -> None:
        self._rows.pop(gateway, None)
        self._store.delete(SKIPPED_TABLE, gateway, gateway + 1)

    def list_readable_gateways(self) -> list[int]:
        """Return, once for each log entry, the gateways whose skipped sensors have new keys."""
        previous_index, self._checked_index = self._checked_index, self._state.log.commit_index
        rows = () if previous_index == self._checked_index else self._rows.items()
        return [gateway for gateway, row in rows if self._has_new_keys(row)]

    def _has_new_keys(self, row: _SkippedSensors) -> bool:
        return self._compute_key_checksum(row.first, row.last) != row.key_checksum

    def _compute_key_checksum(self, first: int, last: int) -> int:
        key_ids = get_report_key_table(self._state).keys.get_key_ids()
        start, stop = key_ids.searchsorted([first * KEY_GENERATION_COUNT, (last + 1) * KEY_GENERATION_COUNT])
        return zlib.crc32(key_ids[start:stop].data)
