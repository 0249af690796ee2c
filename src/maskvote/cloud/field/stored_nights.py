"""This node's night table, and its stored copy, since deriving it again takes as long as a whole replay."""

import zlib
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.field.night_table import RETAINED_NIGHT_COUNT, NightTable, NightWindow, build_night_cells
from maskvote.field.nights import Night
from maskvote.protocol.field_messages import Rows
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

NIGHT_TABLE = "sensor_nights"
SENSORS_PER_KEY, LOADED_KEY_COUNT = 32, 512


class _Chunk(NamedTuple):
    """The columns of a NightWindow. Only the releases repeat enough to be worth compressing."""

    nights: tuple[int, ...]
    score_bins: bytes
    uncertain_bits: bytes
    compressed_releases: bytes


_decode_chunk = msgspec.msgpack.Decoder(_Chunk).decode


def encode_chunk(window: NightWindow) -> bytes:
    """`window` has SENSORS_PER_KEY sensors."""
    chunk = _Chunk(
        tuple(window.nights),
        window.score_bins.tobytes(),
        np.packbits(window.is_uncertain).tobytes(),
        zlib.compress(window.releases.astype("<u4").tobytes(), 1),
    )
    return msgspec.msgpack.encode(chunk)


class StoredNights:
    """A sensor whose chunk is missing or damaged at a start lacks its nights until it is derived again."""

    def __init__(self, host: Host, state: ClusterState) -> None:
        self._host, self._state, self._table = host, state, NightTable()
        self._unwritten: dict[int, Sequence[Night]] = {}  # by sensor; one write of many is far cheaper
        self._unsaved_keys: set[int] = set()
        migrate_table(host.store, NIGHT_TABLE)
        key_count = -(-state.next_fleet.sensor_count // SENSORS_PER_KEY)
        for start in range(0, key_count, LOADED_KEY_COUNT):
            self._load_chunks(start, min(start + LOADED_KEY_COUNT, key_count))

    def get_table(self) -> NightTable:
        """It has at least the sensors of the next version. Call it again after a derivation."""
        self._add_sensors(max([self._state.next_fleet.sensor_count, *(key + 1 for key in self._unwritten)]))
        if self._unwritten:
            unwritten, self._unwritten = self._unwritten, {}
            self._table.clear_sensors(np.fromiter(unwritten, np.intp))
            self._table.write_cells(build_night_cells(unwritten))
        return self._table

    def replace_nights(self, sensor: int, nights: Sequence[Night]) -> None:
        """They are stored with the next sync, like the sensor's summary."""
        self._unwritten[sensor] = nights[-RETAINED_NIGHT_COUNT:]
        self.save_chunk(sensor // SENSORS_PER_KEY)

    def select_incomplete_sensors(self, sensors: NDArray[np.intp], summaries: Rows) -> NDArray[np.bool_]:
        """Return whether the table lacks the latest night of each sensor's summary, and would retain it."""
        table, nights = self.get_table(), summaries["night"]
        retained = table.list_nights()
        first_night = retained[0] if len(retained) == RETAINED_NIGHT_COUNT else 1
        return np.asarray((nights >= first_night) & (table.read_cells(sensors, nights).score_bins == 0))

    def save_chunk(self, key: int) -> None:
        if not self._unsaved_keys:
            self._host.call_before_sync(self._write_chunks)
        self._unsaved_keys.add(key)

    def _add_sensors(self, sensor_count: int) -> None:
        if sensor_count > self._table.sensor_count:
            self._table.set_sensor_count(sensor_count + -sensor_count % SENSORS_PER_KEY)

    def _write_chunks(self) -> None:
        self._add_sensors(SENSORS_PER_KEY * (1 + max(self._unsaved_keys, default=0)))
        table = self.get_table()
        nights = table.list_nights()
        for key in sorted(self._unsaved_keys):
            window = table.read_window(nights, slice(key * SENSORS_PER_KEY, (key + 1) * SENSORS_PER_KEY))
            self._host.store.put(NIGHT_TABLE, key, encode_chunk(window))
        self._unsaved_keys = set()

    def _load_chunks(self, start: int, stop: int) -> None:
        """The chunks of one day have the same nights, and are written together."""
        self._add_sensors(self._state.next_fleet.sensor_count)
        groups = defaultdict[tuple[int, ...], dict[int, _Chunk]](dict)
        for key, value in scan_intact_rows(self._host.store, NIGHT_TABLE, start, stop)[0]:
            chunk = _decode_chunk(value)
            groups[chunk.nights][key] = chunk
        for nights, chunks in groups.items():
            sensors = (SENSORS_PER_KEY * np.array(list(chunks))[:, None] + np.arange(SENSORS_PER_KEY)).ravel()
            _, score_bins, uncertain_bits, releases = zip(*chunks.values(), strict=True)
            shape = len(sensors), len(nights)
            window = NightWindow(
                nights,
                np.frombuffer(b"".join(score_bins), np.uint8).reshape(shape),
                np.unpackbits(np.frombuffer(b"".join(uncertain_bits), np.uint8))
                .view(np.bool_)
                .reshape(shape),
                np.frombuffer(b"".join(map(zlib.decompress, releases)), "<u4").reshape(shape),
            )
            self._table.replace_sensors(sensors, window)
