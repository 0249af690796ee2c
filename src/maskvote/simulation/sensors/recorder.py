"""Collects what a worker's sensors send and receive, and writes it to the history in batches."""

import time
import zlib
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

from maskvote.simulation.history.files import HistoryWriter
from maskvote.simulation.history.records import SENSOR_ROW_TYPES, SensorBatch, VotePayloads

# A step ends at the deadline, where packing all of its rows would take the cores from the nodes that are
# measured (journal/serving-performance.md).
MAX_UNPACKED_NONCE_COUNT = 128


class SensorRecorder:
    """Use `record_event` as the sensors' observer. The radio relay appends to `rows` itself."""

    def __init__(self, history_directory: Path, process_name: str) -> None:
        self._writer = HistoryWriter(history_directory, process_name)
        self.rows: dict[str, list[tuple[float, ...]]] = {name: [] for name in SENSOR_ROW_TYPES}
        self._packed_rows: defaultdict[str, list[bytes]] = defaultdict(list)
        self._payloads: defaultdict[tuple[int, int], dict[int, bytes]] = defaultdict(dict)  # by round, size

    def record_event(self, kind: str, fields: dict[str, Any]) -> None:
        sensor = fields["sensor_index"]
        if kind == "nonce_used":
            context = zlib.crc32(fields["id_context"]) << 32 | zlib.crc32(fields["id_context"][::-1])
            self.rows["nonces"].append((sensor, fields["gateway_index"], context, fields["sequence_number"]))
            if len(self.rows["nonces"]) > MAX_UNPACKED_NONCE_COUNT:
                self._pack_rows()
        elif kind == "version_accepted":
            hash_prefix = int.from_bytes(fields["version_hash"][:8], "little")
            self.rows["versions"].append((sensor, fields["version_number"], hash_prefix))
        elif kind == "release_accepted":
            hash_prefix = int.from_bytes(fields["release_hash"][:8], "little")
            self.rows["releases"].append((sensor, fields["release_number"], hash_prefix))
        elif kind == "teacher_accepted":
            hash_prefix = int.from_bytes(fields["teacher_hash"][:8], "little")
            self.rows["teachers"].append((sensor, fields["teacher_number"], hash_prefix))
        elif kind == "vote_sent":
            self.rows["sent"].append((sensor, fields["round_number"], zlib.crc32(fields["payload"])))
            self._payloads[fields["round_number"], len(fields["payload"])][sensor] = fields["payload"]
        elif kind == "vote_acknowledged":
            row = sensor, fields["round_number"], zlib.crc32(fields["payload"]), fields["status"]
            self.rows["acknowledgments"].append(row)
        elif kind == "vote_outcome":
            self.rows["outcomes"].append((sensor, fields["round_number"], fields["outcome"]))

    def write_batch(self, round_number: int) -> None:
        for (vote_round, _), payloads in self._payloads.items():
            indexes = np.array(list(payloads), "<u4").tobytes()
            self._writer.append_record(
                VotePayloads(time.time(), vote_round, indexes, b"".join(payloads.values()))
            )
        self._payloads.clear()
        self._pack_rows()
        tables = {name: b"".join(parts) for name, parts in self._packed_rows.items()}
        self._writer.append_record(SensorBatch(time.time(), round_number, tables))
        self._packed_rows.clear()

    def _pack_rows(self) -> None:
        for name, rows in self.rows.items():
            if rows:
                self._packed_rows[name].append(np.array(rows, SENSOR_ROW_TYPES[name]).tobytes())
                rows.clear()
