"""Where each sensor is installed: fixed-width rows by sensor index, and a heap of their texts.

An update overwrites its rows and appends its texts, so the log replicates only those bytes.
It also appends the positions and texts that it replaces, since an alarm that has ended stays where it was.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import SiteColumns
from maskvote.errors import InputError
from maskvote.protocol.field_messages import Rows
from maskvote.protocol.report_backhaul import limit_time_s
from maskvote.recordings.coordinates import find_position_problem
from maskvote.recordings.tables import CONTROL_CHARACTER

ROWS_PART, TEXTS_PART, MOVES_PART = "site_rows1", "site_texts1", "site_moves1"
FORMER_ROWS_PART, FORMER_TEXTS_PART = "site_former_rows1", "site_former_texts1"
UNITS_PER_DEGREE = 10**7
MAX_TEXTS_SIZE_BYTES = 96 * 2**20  # With 2,000,000 sensors, the genesis entry then still fits its limit.
MIN_COMPACTED_SIZE_BYTES = 2**16
TEXT_COLUMNS = ("address", "material")
# A text is offset << 16 | size. The position (0, 0) means that it is unknown.
SITE_ROW = np.dtype([("latitude", "<i4"), ("longitude", "<i4"), *((name, "<i8") for name in TEXT_COLUMNS)])
# The sensor had this position until `moved_s`.
MOVE_ROW = np.dtype([("sensor", "<u4"), ("moved_s", "<u4"), ("latitude", "<i4"), ("longitude", "<i4")])
MAX_MOVE_COUNT = 2**21  # 32 MiB. Beyond it, only the latest half remains.
# The sensor had the next `size_bytes` of the former texts in that of TEXT_COLUMNS until `moved_s`.
FORMER_TEXT_ROW = np.dtype([("sensor", "<u4"), ("moved_s", "<u4"), ("column", "<u2"), ("size_bytes", "<u2")])
MAX_FORMER_TEXTS_SIZE_BYTES = 32 * 2**20  # with their rows. Beyond it, only the latest half remains.


class SiteLists(NamedTuple):
    latitudes: list[float | None]
    longitudes: list[float | None]
    addresses: list[str]
    materials: list[str]


class _ChangeIndex:
    """Finds rows, which have `sensor` and `moved_s`, by sensor and time."""

    def __init__(self, rows: Rows, indexes: NDArray[np.intp]) -> None:
        """It covers only the rows with these ascending `indexes`."""
        keys = rows["sensor"][indexes].astype(np.uint64) << 32 | rows["moved_s"][indexes]
        order = np.argsort(keys, kind="stable")
        self._keys, self._indexes = (
            np.append(keys[order], np.uint64(2**64 - 1)),
            np.append(indexes[order], -1),
        )

    def find_rows(self, sensors: NDArray[np.integer], times_s: NDArray[np.uint32]) -> NDArray[np.intp]:
        """Return the index of each sensor's first change from that time on, or -1."""
        positions = self._keys.searchsorted(sensors.astype(np.uint64) << 32 | times_s)
        return np.where(self._keys[positions] >> 32 == sensors, self._indexes[positions], -1)


@dataclass(frozen=True)
class SiteTable:
    """`data` has a SITE_ROW for the first sensors. The others have no site.

    `moves` has MOVE_ROWs, and `former_rows` has FORMER_TEXT_ROWs.
    """

    data: bytes = b""
    texts: bytes = b""
    moves: bytes = b""
    former_rows: bytes = b""
    former_texts: bytes = b""

    def take_rows(self, sensors: NDArray[np.integer]) -> Rows:
        held, rows = np.frombuffer(self.data, SITE_ROW), np.zeros(len(sensors), SITE_ROW)
        rows[sensors < len(held)] = held.take(sensors[sensors < len(held)])
        return rows

    @cached_property
    def _move_index(self) -> _ChangeIndex:
        moves = np.frombuffer(self.moves, MOVE_ROW)
        return _ChangeIndex(moves, np.arange(len(moves)))

    @cached_property
    def _former_text_indexes(self) -> list[_ChangeIndex]:
        """One for each of TEXT_COLUMNS."""
        rows = np.frombuffer(self.former_rows, FORMER_TEXT_ROW)
        return [_ChangeIndex(rows, np.flatnonzero(rows["column"] == i)) for i in range(len(TEXT_COLUMNS))]

    @cached_property
    def _former_text_offsets(self) -> NDArray[np.int64]:
        return np.append(
            0, np.frombuffer(self.former_rows, FORMER_TEXT_ROW)["size_bytes"].cumsum(dtype=np.int64)
        )

    def get_degrees(
        self, sensors: NDArray[np.integer], times_s: NDArray[np.uint32] | None = None
    ) -> NDArray[np.float64]:
        """Return float64[2, n] with the latitudes and longitudes now or at `times_s`; NaN if unknown."""
        rows = self.take_rows(sensors)
        if times_s is not None and self.moves:
            indexes = self._move_index.find_rows(sensors, times_s)
            moves, is_moved = np.frombuffer(self.moves, MOVE_ROW).take(indexes), indexes >= 0
            for name in ("latitude", "longitude"):
                rows[name][is_moved] = moves[name][is_moved]
        units = np.stack([rows["latitude"], rows["longitude"]])
        return np.where(units.any(axis=0), units / UNITS_PER_DEGREE, np.nan)

    def list_all_positions(self) -> tuple[NDArray[np.intp], NDArray[np.float64]]:
        """Return the sensor of each known current or former position, and its degrees as float64[2, n]."""
        rows, moves = np.frombuffer(self.data, SITE_ROW), np.frombuffer(self.moves, MOVE_ROW)
        units = np.stack([np.append(rows[name], moves[name]) for name in ("latitude", "longitude")])
        is_known = units.any(axis=0)
        return np.append(np.arange(len(rows)), moves["sensor"])[is_known], units[
            :, is_known
        ] / UNITS_PER_DEGREE

    def list_columns(
        self, sensors: NDArray[np.integer], times_s: NDArray[np.uint32] | None = None
    ) -> SiteLists:
        """Return the sites now or at `times_s`. A value that was unknown then is the first later one."""
        rows, degrees = self.take_rows(sensors), self.get_degrees(sensors, times_s)
        latitudes, longitudes = np.where(np.isnan(degrees), np.array(None), degrees).tolist()
        columns = [list(map(bytes.decode, _read_texts(self.texts, rows[name]))) for name in TEXT_COLUMNS]
        if times_s is not None and self.former_rows:
            offsets = self._former_text_offsets
            for texts, index in zip(columns, self._former_text_indexes, strict=True):
                found = index.find_rows(sensors, times_s)
                for position in np.flatnonzero(found >= 0).tolist():
                    row = found[position]
                    texts[position] = self.former_texts[offsets[row] : offsets[row + 1]].decode()
        return SiteLists(latitudes, longitudes, *columns)

    def find_changed_sensors(self, sensors: NDArray[np.integer], time_s: int) -> NDArray[np.bool_]:
        """Return whether an update has replaced a known value of each sensor from `time_s` on."""
        times_s = np.full(len(sensors), time_s, np.uint32)
        indexes = self._move_index, *self._former_text_indexes
        return np.asarray(np.any([index.find_rows(sensors, times_s) >= 0 for index in indexes], axis=0))

    def build_parts(self, sensors: NDArray[np.integer], columns: SiteColumns) -> dict[str, bytes]:
        """Return the changed parts. Element i of each column belongs to `sensors[i]`."""
        _validate_columns(len(sensors), columns)
        if (is_repeated := np.diff(ordered := np.sort(sensors)) == 0).any():
            positions = np.flatnonzero(sensors == ordered[is_repeated.argmax()])
            raise InputError(f"sensors[{positions[1]}] repeats sensors[{positions[0]}]")
        rows, texts = self.take_rows(sensors), bytearray(self.texts)
        if columns.latitudes is not None:
            degrees = np.nan_to_num(np.array([columns.latitudes, columns.longitudes], np.float64))
            rows["latitude"], rows["longitude"] = np.rint(degrees * UNITS_PER_DEGREE)
        for name, values in zip(TEXT_COLUMNS, (columns.addresses, columns.materials), strict=True):
            if values is not None:
                rows[name] = _append_texts(texts, rows[name].tolist(), list(map(str.encode, values)))
        if not (is_changed := rows != self.take_rows(sensors)).any():
            return {}
        size_bytes = (int(sensors[is_changed].max()) + 1) * SITE_ROW.itemsize
        table = np.frombuffer(bytearray(self.data.ljust(size_bytes, b"\0")), SITE_ROW)
        table[sensors[is_changed]] = rows[is_changed]
        if len(texts) > max(MIN_COMPACTED_SIZE_BYTES, len(self.texts)):
            used_size_bytes = sum(int((table[name] & 0xFFFF).sum()) for name in TEXT_COLUMNS)
            if len(texts) > min(2 * used_size_bytes, MAX_TEXTS_SIZE_BYTES):
                texts = _compact_texts(table, texts)
        if len(texts) > MAX_TEXTS_SIZE_BYTES:
            raise InputError(
                f"the addresses and materials would take {len(texts)} bytes, expected at most "
                f"{MAX_TEXTS_SIZE_BYTES}; shorten them"
            )
        return {ROWS_PART: table.tobytes(), TEXTS_PART: bytes(texts)}


def get_sites(state: ClusterState) -> SiteTable:
    if not state.log.has_part(ROWS_PART):
        return SiteTable()
    log, names = state.log, (ROWS_PART, TEXTS_PART, MOVES_PART, FORMER_ROWS_PART, FORMER_TEXTS_PART)
    return state.compute_cached(
        "sites",
        list(filter(log.has_part, names)),
        lambda: SiteTable(*(log.get_part(name) if log.has_part(name) else b"" for name in names)),
    )


def record_moves(state: ClusterState, parts: Mapping[str, object], now_s: float) -> dict[str, object]:
    """Return the parts that keep the known positions and texts which `parts` replace."""
    data, texts = parts.get(ROWS_PART), parts.get(TEXTS_PART)
    if not (isinstance(data, bytes) and isinstance(texts, bytes)):
        return {}
    table, time_s = get_sites(state), limit_time_s(now_s)
    held = np.frombuffer(table.data, SITE_ROW)
    changed = np.frombuffer(data, SITE_ROW, len(held))
    return _record_positions(table, changed, time_s) | _record_texts(table, changed, texts, time_s)


def _record_positions(table: SiteTable, changed: Rows, time_s: int) -> dict[str, object]:
    held = np.frombuffer(table.data, SITE_ROW)
    is_moved = (held["latitude"] != changed["latitude"]) | (held["longitude"] != changed["longitude"])
    sensors = np.flatnonzero(is_moved & (held["latitude"] | held["longitude"] != 0))
    moves = np.zeros(len(sensors), MOVE_ROW)
    moves["sensor"], moves["moved_s"] = sensors, time_s
    moves["latitude"], moves["longitude"] = held["latitude"][sensors], held["longitude"][sensors]
    if len(data := table.moves + moves.tobytes()) > MAX_MOVE_COUNT * MOVE_ROW.itemsize:
        data = data[-MAX_MOVE_COUNT // 2 * MOVE_ROW.itemsize :]
    return {MOVES_PART: data} if len(sensors) else {}


def _record_texts(table: SiteTable, changed: Rows, texts: bytes, time_s: int) -> dict[str, object]:
    held, added_rows, added_texts = np.frombuffer(table.data, SITE_ROW), [], []
    is_compacted = not texts.startswith(table.texts)  # Equal references may then have different texts.
    for column, name in enumerate(TEXT_COLUMNS):
        sensors = np.flatnonzero((held[name] != 0) & ((held[name] != changed[name]) | is_compacted))
        pairs = _read_texts(table.texts, held[name][sensors]), _read_texts(texts, changed[name][sensors])
        for sensor, former, text in zip(sensors.tolist(), *pairs, strict=True):
            if former != text:
                added_rows.append((sensor, time_s, column, len(former)))
                added_texts.append(former)
    if not added_rows:
        return {}
    rows = np.frombuffer(table.former_rows + np.array(added_rows, FORMER_TEXT_ROW).tobytes(), FORMER_TEXT_ROW)
    data = b"".join([table.former_texts, *added_texts])
    if rows.nbytes + len(data) > MAX_FORMER_TEXTS_SIZE_BYTES:
        sizes_bytes = (rows["size_bytes"][::-1].astype(np.int64) + FORMER_TEXT_ROW.itemsize).cumsum()
        rows = rows[len(rows) - sizes_bytes.searchsorted(MAX_FORMER_TEXTS_SIZE_BYTES // 2) :]
        data = data[len(data) - int(rows["size_bytes"].sum()) :]
    return {FORMER_ROWS_PART: rows.tobytes(), FORMER_TEXTS_PART: data}


def _read_texts(texts: bytes, references: NDArray[np.int64]) -> list[bytes]:
    return [texts[text >> 16 : (text >> 16) + (text & 0xFFFF)] for text in references.tolist()]


def _append_texts(texts: bytearray, references: list[int], values: list[bytes]) -> list[int]:
    """Append the `values` that differ from the referenced ones, each once, and return their references."""
    appended = {b"": 0}
    for index, (held, value) in enumerate(zip(references, values, strict=True)):
        if texts[held >> 16 : (held >> 16) + (held & 0xFFFF)] != value:
            if value not in appended:
                appended[value] = len(texts) << 16 | len(value)
                texts += value
            references[index] = appended[value]
    return references


def _compact_texts(table: Rows, texts: bytearray) -> bytearray:
    """Return the texts that are in use, and change the references of `table` in place."""
    compacted, held = bytearray(), bytes(texts)
    for name in TEXT_COLUMNS:
        table[name] = _append_texts(compacted, [0] * len(table), _read_texts(held, table[name]))
    return compacted


def _validate_columns(sensor_count: int, columns: SiteColumns) -> None:
    if (columns.latitudes is None) != (columns.longitudes is None):
        raise InputError("sites has only one of latitudes and longitudes; expected both or neither")
    for name in columns.__struct_fields__:
        if (values := getattr(columns, name)) is not None and len(values) != sensor_count:
            raise InputError(f"sites.{name} has {len(values)} elements, but sensors has {sensor_count}")
    for index, position in enumerate(zip(columns.latitudes or (), columns.longitudes or (), strict=True)):
        if problem := find_position_problem(*position):
            raise InputError(f"sites: the {problem[0]} of position {index}, {position}, {problem[1]}")
    for name, texts in (("addresses", columns.addresses), ("materials", columns.materials)):
        if text := next(filter(CONTROL_CHARACTER.search, texts or ()), None):
            raise InputError(f"sites.{name}: {text!r} contains a control character")
