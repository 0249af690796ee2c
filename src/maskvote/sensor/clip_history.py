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
from maskvote.protocol.reports import (
    MAX_FILE_TIME_S,
    UNKNOWN_STAMP,
    URGENT_BATCH_COUNT,
    Batch,
    BatchSource,
    Stamp,
    is_suspect,
)
from maskvote.runtime.host import Host
from maskvote.runtime.store import scan_intact_rows
from maskvote.sensor import batching
from maskvote.sensor.batching import Arrival
from maskvote.sensor.journal import DAY_MINUTES, Journal
from maskvote.sensor.local_clips import ClipFile, ListedClip, build_clip_set, compute_row_key
from maskvote.sensor.reporter import Reporter
from maskvote.sensor.stamp_files import IMPORT_STAMPS, compute_capture_age_s, read_stamp

HISTORY_TABLE, VOTED_TIMES_KEY = "clip_history", 2**62  # above the key of any clip
MAX_VOTED_CLIP_COUNT = 4096
# A new release scores the batches of the alarm rule's nights again, and those that `evaluate` uses.
RESCORED_NIGHT_COUNT, EVALUATED_NIGHT_COUNT, MAX_RESCORED_BATCH_COUNT = 16, 90, 256
# Deleted clips are kept while their batch would be scored again, within these counts.
MIN_KEPT_CLIP_COUNT, MAX_KEPT_CLIP_COUNT = 8 * HISTORY_LENGTH, 32768
MAX_EARLY_BATCH_COUNT, EARLY_BATCH_WINDOW_MINUTES = 4, 720
MAX_WRITE_PAUSE_S = 600  # A file that changes within this time is still the same recording.


class ClipRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`stamp` is the content of its stamp file. `batch_number` is None while its batch is open.

    `offset_s` is its position in that batch. `migrated_label` applies until a label page covers it.
    """

    file: ClipFile
    arrival: Arrival
    stamp: bytes = b""
    journal_id: bytes = b""
    batch_number: int | None = None
    offset_s: int = 0
    migrated_label: int = 0


class ClipHistory:
    """`clips` has the listed and the kept deleted clips, and all other sequences follow its order.

    If `import_offset_s` is set, a journal's first scan imports its old clips, less that clock error.
    With `can_power_off`, a stamped clip is reported at once, since only a token of its own boot dates it.
    """

    def __init__(
        self, host: Host, journal: Journal, reporter: Reporter, directory: Path, feature_version: int
    ) -> None:
        self._host, self._journal, self._reporter = host, journal, reporter
        self._directory, self._feature_version = directory, feature_version
        decode = msgspec.msgpack.Decoder(ClipRecord).decode
        rows = dict(scan_intact_rows(host.store, HISTORY_TABLE)[0])
        self._voted_times_s = np.frombuffer(rows.pop(VOTED_TIMES_KEY, b""), "<i8")
        self._records = {key: decode(value) for key, value in rows.items()}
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
        imported = np.array([self._get_imported_label(self._records[key]) for key in self._keys], np.uint8)
        return np.where(self.is_listed & (imported != LabelValue.UNKNOWN), imported, self.clips.label_values)

    def record_vote(self, rows: NDArray[np.intp]) -> None:
        """The labelled clips of `rows` no longer count in the outcomes, since a release trains on them."""
        times_s = self.clips.times_s[rows[self.get_label_values()[rows] > 0]]
        self._voted_times_s = np.union1d(self._voted_times_s, times_s)[-MAX_VOTED_CLIP_COUNT:].astype("<i8")
        self._host.store.put(HISTORY_TABLE, VOTED_TIMES_KEY, self._voted_times_s.tobytes())

    def update_journal(self, release: int, scores: Sequence[tuple[int, bool]]) -> None:
        """Add the batches that are due, and score recent ones again. `scores` are (bin, is_uncertain)."""
        journal, rows_by_batch = self._journal, defaultdict[int | None, list[int]](list)
        records = [self._records[key] for key in self._keys]
        is_unused = ~np.isin(self.clips.times_s, self._voted_times_s)
        for row, record in enumerate(records):
            rows_by_batch[self._get_batch_number(record)].append(row)

        def score_rows(number: int, batch: Batch, rows: Sequence[int]) -> Batch:
            labels = [
                int(
                    is_unused[row]
                    and (self._get_imported_label(records[row]) or self.clips.label_values[row])
                )
                for row in (() if journal.has_uniform_label(number) else rows)
            ]
            return batching.score_batch(batch, [scores[row] for row in rows], labels)

        first_number, now_minutes = self._find_first_rescored_number(), journal.get_stamp().minutes
        entries = journal.entries[-MAX_RESCORED_BATCH_COUNT:]
        for number, entry in enumerate(entries, journal.next_number - len(entries)):
            if rows := rows_by_batch[number]:
                batch = score_rows(number, entry.batch, rows)
                is_evaluated = now_minutes - entry.added_minutes < EVALUATED_NIGHT_COUNT * DAY_MINUTES
                if is_evaluated and batch.revision != entry.batch.revision:
                    first_number = min(first_number, number)
                if number >= first_number and (release, batch.revision) != (
                    entry.release,
                    entry.batch.revision,
                ):
                    journal.rescore_batch(number, batch, release)
                    self._reporter.resend_batches(number)
        open_rows = sorted((self._get_arrival(records[row]), row) for row in rows_by_batch[None])
        arrivals, rows = [arrival for arrival, _ in open_rows], [row for _, row in open_rows]
        for part in batching.split_arrivals(arrivals):
            first, number = arrivals[part.start], journal.next_number
            batch = score_rows(number, batching.build_batch(arrivals[part]), rows[part])
            if part.stop == len(rows) and not self._is_batch_due(first, batch):
                break
            journal.add_batch(batch, release)
            for arrival, row in open_rows[part]:
                old, position = (
                    records[row],
                    (journal.journal_id, number, batching.get_offset_s(first, arrival)),
                )
                label = old.migrated_label * (not old.journal_id)
                self._save_record(
                    self._keys[row], ClipRecord(old.file, old.arrival, old.stamp, *position, label)
                )

    def repair_row(self, key: int) -> None:
        self._save_record(key, self._records.get(key))
        self.record_vote(np.zeros(0, np.intp))

    def _get_batch_number(self, record: ClipRecord) -> int | None:
        return record.batch_number if record.journal_id == self._journal.journal_id else None

    def _get_imported_label(self, record: ClipRecord) -> int:
        number = self._get_batch_number(record)
        return (
            0 if number is None else self._journal.get_label(number, record.offset_s, record.migrated_label)
        )

    def _create_arrival(self, source: BatchSource, end: Stamp, start: Stamp, time_s: int) -> Arrival:
        clock_s = int(self._host.schedule_clock.get_time_s()) * (source == BatchSource.FILE_TIMES)
        time_s, clock_s = (min(max(value_s, 0), MAX_FILE_TIME_S) for value_s in (time_s, clock_s))
        return Arrival(source, end, start, time_s, clock_s // 60)

    def _get_arrival(self, record: ClipRecord) -> Arrival:
        """The stamps of an earlier journal date nothing in this one."""
        if record.journal_id == self._journal.journal_id or record.arrival.source >= BatchSource.IMPORT:
            return record.arrival
        now = self._journal.get_stamp()
        return self._create_arrival(BatchSource.FILE_TIMES, now, UNKNOWN_STAMP, record.arrival.time_s)

    def _is_batch_due(self, first: Arrival, batch: Batch) -> bool:
        """A batch that could start an alarm closes at once, unless many have closed recently."""
        if self.can_power_off and first.source == BatchSource.STAMPS:
            return True
        now, reporter = self._journal.get_stamp(), self._reporter
        is_urgent = reporter.count_suspect_batches() + is_suspect(batch) >= URGENT_BATCH_COUNT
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
        for number, entry in enumerate(entries, journal.next_number - len(entries)):
            is_labelled = journal.get_label(number) or any(entry.batch.outcomes)
            max_age_minutes = DAY_MINUTES * (EVALUATED_NIGHT_COUNT if is_labelled else RESCORED_NIGHT_COUNT)
            is_recent = now_minutes - entry.added_minutes < max_age_minutes
            if is_recent or journal.next_number - number <= RESCORED_NIGHT_COUNT:
                return number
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
            return self._create_arrival(IMPORT_STAMPS[stamp], UNKNOWN_STAMP, UNKNOWN_STAMP, file.time_s)
        age_s = compute_capture_age_s(stamp, uptime_s)
        if age_s is not None and (capture := journal.get_stamp(age_s)).minutes >= 0:
            return self._create_arrival(BatchSource.STAMPS, capture, capture, file.time_s)
        is_recent = 0 <= self._host.schedule_clock.get_time_s() - file.time_s < 60 * DAY_MINUTES
        if journal.last_scan == UNKNOWN_STAMP and self.import_offset_s is not None and not is_recent:
            time_s = file.time_s - self.import_offset_s
            return self._create_arrival(BatchSource.IMPORT_WITH_ALARMS, UNKNOWN_STAMP, UNKNOWN_STAMP, time_s)
        return self._create_arrival(BatchSource.FILE_TIMES, now, journal.last_scan, file.time_s)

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
