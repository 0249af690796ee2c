"""What a sensor remembers of each clip: its arrival, its batch, and the features of recent deleted ones.

A recorder may delete a clip at any time. Its batch, and what the sensor usually hears, must not change then,
also when a later release scores them again.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from pathlib import Path
from zlib import crc32

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.model.sound_history import HISTORY_LENGTH
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import UNKNOWN_STAMP, BatchSource, Stamp
from maskvote.runtime.host import Host
from maskvote.runtime.store import scan_intact_rows
from maskvote.sensor import batching
from maskvote.sensor.batching import Arrival
from maskvote.sensor.journal import DAY_MINUTES, FIRST_STAMP, Journal
from maskvote.sensor.local_clips import ClipFile, ListedClip, build_clip_set, compute_row_key
from maskvote.sensor.reporter import URGENT_BATCH_COUNT, Reporter, is_suspect
from maskvote.sensor.stamp_files import IMPORT_STAMPS, compute_capture_age_s, read_stamp

HISTORY_TABLE = "clip_history"
# A new release scores the batches of the alarm rule's nights again, and those that `evaluate` uses.
RESCORED_NIGHT_COUNT, EVALUATED_NIGHT_COUNT, MAX_RESCORED_BATCH_COUNT = 16, 90, 256
# Deleted clips are kept while their batch would be scored again, within these counts.
MIN_KEPT_CLIP_COUNT, MAX_KEPT_CLIP_COUNT = 8 * HISTORY_LENGTH, 32768
MAX_EARLY_BATCH_COUNT, EARLY_BATCH_WINDOW_MINUTES = 4, 720
MAX_WRITE_PAUSE_S = 600  # A file that changes within this time is still the same recording.


class ClipRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`stamp` is the content of its stamp file. `batch_number` is None while its batch is open."""

    file: ClipFile
    arrival: Arrival
    stamp: bytes = b""
    journal_id: bytes = b""
    batch_number: int | None = None


class ClipHistory:
    """`clips` has the listed and the kept deleted clips, and all other sequences follow its order.

    If `import_offset_s` is set, a journal's first scan imports its clips, whose clock was that far ahead.
    With `can_power_off`, a stamped clip is reported at once, since only a token of its own boot dates it.
    """

    def __init__(
        self, host: Host, journal: Journal, reporter: Reporter, directory: Path, feature_version: int
    ) -> None:
        self._host, self._journal, self._reporter = host, journal, reporter
        self._directory, self._feature_version = directory, feature_version
        decode = msgspec.msgpack.Decoder(ClipRecord).decode
        self._records = {key: decode(value) for key, value in scan_intact_rows(host.store, HISTORY_TABLE)[0]}
        self._listing: list[ListedClip] | None = None
        self.import_offset_s: int | None = None
        self.can_power_off = False
        self._build_arrays({})

    def apply_listing(self, listing: list[ListedClip]) -> Iterator[None]:
        """Record the result of a scan. It yields only before its first change."""
        if listing is self._listing:
            return
        listed = {}
        for file, value in listing:
            key = compute_row_key(f"{file.name}/{file.time_s}/{file.stamp}/{crc32(file.clip.features)}")
            listed[key] = file, value
            yield
        self._listing = listing
        self._add_records(listed)
        self._prune_records(listed)
        self._build_arrays(listed)

    def get_label_values(self) -> NDArray[np.uint8]:
        """An imported label overrides labels.csv, which the operator cannot correct from afar."""
        numbers = (self._get_batch_number(self._records[key]) for key in self._keys)
        imported = np.array(
            [0 if number is None else self._journal.get_label(number) for number in numbers], np.uint8
        )
        return np.where(self.is_listed & (imported != LabelValue.UNKNOWN), imported, self.clips.label_values)

    def update_journal(self, release: int, scores: Sequence[tuple[int, bool]]) -> None:
        """Add the batches that are due, and score recent ones again. `scores` are (bin, is_uncertain)."""
        journal, open_rows = self._journal, list[tuple[Arrival, int]]()
        batch_scores = defaultdict[int, list[tuple[int, bool]]](list)
        for row, key in enumerate(self._keys):
            if (number := self._get_batch_number(record := self._records[key])) is None:
                open_rows.append((self._get_arrival(record), row))
            else:
                batch_scores[number].append(scores[row])
        for number in range(self._find_first_rescored_number(), journal.next_number):
            if (entry := journal.get_entry(number)) and entry.release != release and number in batch_scores:
                journal.rescore_batch(
                    number, batching.score_batch(entry.batch, batch_scores[number]), release
                )
                self._reporter.resend_batches(number)
        open_rows.sort()
        arrivals, rows = [arrival for arrival, _ in open_rows], [row for _, row in open_rows]
        for part in batching.split_arrivals(arrivals):
            batch = batching.score_batch(
                batching.build_batch(arrivals[part]), [scores[row] for row in rows[part]]
            )
            if part.stop == len(rows) and not self._is_batch_due(
                arrivals[part.start], is_suspect(batch.score_bin, batch.is_uncertain)
            ):
                break
            number = journal.add_batch(batch, release, arrivals[part.start].label)
            for key in (self._keys[row] for row in rows[part]):
                record = self._records[key]
                arrival = replace(record.arrival, label=LabelValue.UNKNOWN)
                self._save_record(
                    key, ClipRecord(record.file, arrival, record.stamp, journal.journal_id, number)
                )

    def repair_row(self, key: int) -> None:
        self._save_record(key, self._records.get(key))

    def _get_batch_number(self, record: ClipRecord) -> int | None:
        return record.batch_number if record.journal_id == self._journal.journal_id else None

    def _get_arrival(self, record: ClipRecord) -> Arrival:
        """The stamps of an earlier journal date nothing in this one."""
        if record.journal_id == self._journal.journal_id or record.arrival.source >= BatchSource.IMPORT:
            return record.arrival
        return Arrival(BatchSource.FILE_TIMES, FIRST_STAMP, UNKNOWN_STAMP, record.arrival.time_s)

    def _is_batch_due(self, first: Arrival, is_batch_suspect: bool) -> bool:
        """A batch that could start an alarm closes at once, unless many have closed recently."""
        if self.can_power_off and first.source == BatchSource.STAMPS:
            return True
        now, reporter = self._journal.get_stamp(), self._reporter
        is_urgent = reporter.count_suspect_batches() + is_batch_suspect >= URGENT_BATCH_COUNT
        earlier = self._journal.get_entry(self._journal.next_number - MAX_EARLY_BATCH_COUNT)
        is_limited = earlier is not None and now.minutes - earlier.added_minutes < EARLY_BATCH_WINDOW_MINUTES
        return (
            reporter.is_commissioning
            or not batching.is_batch_open(first, now)
            or (is_urgent and not is_limited)
        )

    def _find_first_rescored_number(self) -> int:
        journal, now_minutes = self._journal, self._journal.get_stamp().minutes
        entries = journal.entries[-MAX_RESCORED_BATCH_COUNT:]
        for index, entry in enumerate(entries):
            night_count = EVALUATED_NIGHT_COUNT if entry.label else RESCORED_NIGHT_COUNT
            if (
                now_minutes - entry.added_minutes < night_count * DAY_MINUTES
                or len(entries) - index <= RESCORED_NIGHT_COUNT
            ):
                return journal.next_number - len(entries) + index
        return journal.next_number

    def _add_records(self, listed: dict[int, ListedClip]) -> None:
        known = defaultdict[Hashable, list[int]](list)
        for key, record in self._records.items():
            for identity in _list_identities(record.file):
                known[identity].append(key)
        now, uptime_s = self._journal.get_stamp(), self._host.duration_clock.get_time_s()
        for key, (file, _) in listed.items():
            if key in self._records and self._records[key].file == file:
                continue
            keys = [
                other for item in _list_identities(file) for other in known[item] if other in self._records
            ]
            stamp, original = read_stamp(self._directory / file.name), self._records.get(key)
            is_stale = stamp not in IMPORT_STAMPS and any(
                self._records[other].stamp == stamp for other in keys
            )
            for other in keys:
                if original is None and _is_same_recording(self._records[other].file, file, other in listed):
                    original = self._records[other]
                    if other not in listed:
                        self._save_record(other, None)
            if original is not None and (stamp == original.stamp or stamp not in IMPORT_STAMPS):
                self._save_record(key, replace(original, file=file))
            else:
                arrival = self._date_clip(file, b"" if is_stale else stamp, now, uptime_s)
                self._save_record(key, ClipRecord(file, arrival, stamp, self._journal.journal_id))

    def _date_clip(self, file: ClipFile, stamp: bytes, now: Stamp, uptime_s: float) -> Arrival:
        journal = self._journal
        if stamp in IMPORT_STAMPS:
            return Arrival(IMPORT_STAMPS[stamp], UNKNOWN_STAMP, UNKNOWN_STAMP, file.time_s)
        age_s = compute_capture_age_s(stamp, uptime_s)
        if age_s is not None and (capture := journal.get_stamp(age_s)).minutes >= 0:
            return Arrival(BatchSource.STAMPS, capture, capture, file.time_s)
        if journal.last_scan == UNKNOWN_STAMP and self.import_offset_s is not None:
            time_s = file.time_s - self.import_offset_s
            return Arrival(BatchSource.IMPORT_WITH_ALARMS, UNKNOWN_STAMP, UNKNOWN_STAMP, time_s)
        return Arrival(BatchSource.FILE_TIMES, now, journal.last_scan, file.time_s)

    def _prune_records(self, listed: dict[int, ListedClip]) -> None:
        numbers = {key: self._get_batch_number(record) for key, record in self._records.items()}
        latest = sorted(
            ((number, key) for key, number in numbers.items() if number is not None), reverse=True
        )
        first_number = self._find_first_rescored_number()
        for count, (number, key) in enumerate(latest):
            if key not in listed and count >= (
                MIN_KEPT_CLIP_COUNT if number < first_number else MAX_KEPT_CLIP_COUNT
            ):
                self._save_record(key, None)

    def _build_arrays(self, listed: dict[int, ListedClip]) -> None:
        records = self._records
        self._keys = sorted(records, key=lambda key: (records[key].file.time_s, records[key].file.name))
        clips = [listed.get(key) or (records[key].file, LabelValue.UNKNOWN) for key in self._keys]
        self.clips = build_clip_set(clips, self._feature_version)
        self.is_listed = np.array([key in listed for key in self._keys], np.bool_)

    def _save_record(self, key: int, record: ClipRecord | None) -> None:
        if record is None:
            self._records.pop(key, None)
            self._host.store.delete(HISTORY_TABLE, key, key + 1)
        else:
            self._records[key] = record
            self._host.store.put(HISTORY_TABLE, key, msgspec.msgpack.encode(record))


def _list_identities(file: ClipFile) -> list[Hashable]:
    """Two files can be the same recording only if they share one of these."""
    return [file.name, (file.time_s, file.clip.features), (file.stamp, file.clip.features)]


def _is_same_recording(earlier: ClipFile, file: ClipFile, is_earlier_listed: bool) -> bool:
    """A file may be copied, moved or completed, but a ring buffer also reuses a name for a new clip."""
    if earlier.clip.features == file.clip.features:
        return earlier.time_s == file.time_s or (earlier.stamp == file.stamp and not is_earlier_listed)
    pause_s = (file.clip.modification_time_ns - earlier.clip.modification_time_ns) / 10**9
    is_continued = file.clip.size_bytes > earlier.clip.size_bytes or (
        pause_s > 0 and file.time_s == earlier.time_s
    )
    return is_continued and 0 <= pause_s <= MAX_WRITE_PAUSE_S
