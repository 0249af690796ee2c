"""Up to 0.3.0, a sensor held labels by time, and the errors of its wall clock. Its clips become imports."""

from typing import Any

import msgspec
import numpy as np

from maskvote.field.labels import get_label_values
from maskvote.protocol.field_messages import LABEL_ROW
from maskvote.protocol.reports import MAX_FILE_TIME_S, UNKNOWN_STAMP, BatchSource
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import Store, scan_intact_rows
from maskvote.sensor.batching import Arrival
from maskvote.sensor.clip_history import HISTORY_TABLE, VOTED_TIMES_KEY
from maskvote.sensor.clip_records import ClipRecord
from maskvote.sensor.local_clips import ClipFile
from maskvote.sensor.state import IMPORT_OFFSET_TABLE, decode_row, encode_row

LABEL_TABLE, SAMPLE_TABLE = "labels", "time_samples"
OBSOLETE_TABLES = (LABEL_TABLE, SAMPLE_TABLE, "alarms", "informed_gateways", "label_certificate")


class _DatedClip(msgspec.Struct, array_like=True):
    """`offset_s` is how far the clip's time was ahead of the cloud's, unless samples were still awaited."""

    file: ClipFile
    position: Any
    sample_count: int
    offset_s: int | None = None


class _SampleRow(msgspec.Struct, array_like=True):
    """`samples` are (number, time_s, offset_s). `corrections` have (offset_s, sources) by wrong offset."""

    samples: list[tuple[int, int, int]] = []
    untrusted_count: int = 0
    sources: Any = None
    corrections: dict[int, tuple[int, Any]] = {}
    readings: Any = None
    migrated_offset_s: int | None = None
    verified_offset_s: int = 0
    unverified_offsets_s: list[int] = []


def migrate_clips(store: Store) -> None:
    def load_row(table: str, row_type: type[Any]) -> Any:
        rows = scan_intact_rows(store, table)[0]
        return decode_row(rows[0][1], row_type) if rows else row_type()

    _, labels, *fields = load_row(LABEL_TABLE, list) or [0, b""]
    voted_times_s = next((field for field in fields if isinstance(field, list)), [])
    if isinstance(labels, int):  # 0.2.0 had its clock's error here, and no history of its clips.
        store.put(IMPORT_OFFSET_TABLE, store.scan(LABEL_TABLE)[0][0], encode_row(labels))
        labels = b""
    label_rows, samples = np.frombuffer(labels, LABEL_ROW), load_row(SAMPLE_TABLE, _SampleRow)
    current_offset_s: int | None = None

    def convert_record(_: int, value: bytes) -> bytes:
        nonlocal current_offset_s
        if current_offset_s is None:
            current_offset_s = _estimate_current_offset_s(store, samples)
        clip = msgspec.msgpack.decode(value, type=_DatedClip)
        offset_s = current_offset_s if clip.offset_s is None else clip.offset_s
        if offset_s in samples.unverified_offsets_s:
            offset_s = samples.verified_offset_s
        time_s = clip.file.time_s - samples.corrections.get(offset_s, [offset_s])[0]
        time_s = min(max(time_s, 0), MAX_FILE_TIME_S)
        label = int(get_label_values(label_rows, np.zeros(1, np.int64), np.array([time_s]))[0])
        arrival = Arrival(BatchSource.IMPORT_WITH_ALARMS, UNKNOWN_STAMP, UNKNOWN_STAMP, time_s)
        return msgspec.msgpack.encode(ClipRecord(clip.file, arrival, migrated_label=label))

    migrate_table(store, HISTORY_TABLE, [convert_record])
    if voted_times_s:
        store.put(HISTORY_TABLE, VOTED_TIMES_KEY, np.array(voted_times_s, "<i8").tobytes())
    for table in OBSOLETE_TABLES:
        store.delete(table)


def _estimate_current_offset_s(store: Store, row: _SampleRow) -> int:
    """The latest dated clip's offset holds, unless the sensor's own clock has stepped since."""
    clips = (
        msgspec.msgpack.decode(value, type=_DatedClip)
        for _, value in scan_intact_rows(store, HISTORY_TABLE)[0]
    )
    dated = [(clip.sample_count, clip.offset_s) for clip in clips if clip.offset_s is not None]
    sample_count, offset_s = max(dated, default=(0, None))
    offsets_s = [sample[2] for sample in row.samples if sample[0] > sample_count] or [
        row.migrated_offset_s or 0
    ]
    return offset_s if offset_s is not None and len(set(offsets_s)) == 1 else offsets_s[-1]
