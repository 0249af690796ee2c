"""What a sensor remembers of each clip: its arrival, its batch, and the features of recent deleted ones.

A recorder may delete a clip at any time. Its batch, and what the sensor usually hears, must not change then,
also when a later release scores them again. A clip counts once, however many copies and links it has.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.model.sound_history import HISTORY_LENGTH
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.reports import (
    IMPORT_START,
    NO_SCORE_BIN,
    UNKNOWN_STAMP,
    URGENT_BATCH_COUNT,
    Batch,
    BatchSource,
    is_suspect,
)
from maskvote.runtime.host import Host
from maskvote.runtime.logs import logger
from maskvote.runtime.store import scan_intact_rows
from maskvote.sensor import batching, rescoring
from maskvote.sensor.batching import Arrival
from maskvote.sensor.clip_dates import (
    KEPT_DATES_WARNING,
    MAX_FILE_DELAY_S,
    ScanClocks,
    can_import,
    date_import,
    is_backdated,
    is_backlog,
    log_new_records,
    read_clock_s,
)
from maskvote.sensor.clip_records import (
    MAX_WRITE_PAUSE_S,
    ClipRecord,
    RecordingId,
    compute_record_key,
    corrects_date,
    is_same_recording,
    is_stamp_stale,
    list_lookup_keys,
    match_directory_copy,
)
from maskvote.sensor.journal import DAY_MINUTES, Journal
from maskvote.sensor.local_clips import ClipFile, ListedClip, build_clip_set, compute_row_key
from maskvote.sensor.reporter import Reporter
from maskvote.sensor.rescoring import ModelReleases
from maskvote.sensor.stamp_files import is_capture_stamp, parse_import_stamp, read_stamp
from maskvote.sensor.votes import MAX_VOTE_CLIPS_PER_CLASS

HISTORY_TABLE = "clip_history"
VOTED_TIMES_KEY, MODEL_RELEASES_KEY = 2**62, 2**62 + 1  # above the key of any clip
MAX_VOTED_CLIP_COUNT = 4096
# Deleted clips are kept while their batch would be scored again, within these counts.
MIN_KEPT_CLIP_COUNT, MAX_KEPT_CLIP_COUNT = 8 * HISTORY_LENGTH, 32768
DELETION_GRACE_MINUTES = 14 * DAY_MINUTES  # A missing file may be on a disk that is not mounted.
MAX_EARLY_BATCH_COUNT, EARLY_BATCH_WINDOW_MINUTES = 4, 720


def _is_clip_unchanged(held: ClipFile, file: ClipFile) -> bool:
    return held.clip.change_time_ns == file.clip.change_time_ns


class ClipHistory:
    """`clips` has one row per recording, listed or deleted, and all other sequences follow its order.

    `listed_rows` has the row of each file in the directory, by name.
    `import_offset_s` is that of ScanClocks.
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
        releases = rows.pop(MODEL_RELEASES_KEY, None)
        self._releases = msgspec.msgpack.decode(releases, type=ModelReleases) if releases else ModelReleases()
        self._records = {key: decode(value) for key, value in rows.items()}
        self._listing: list[ListedClip] | None = None
        self.import_offset_s: int | None = None
        self.can_power_off = False
        self._build_arrays({}, self._group_keys().values())

    def apply_listing(self, listing: list[ListedClip]) -> Iterator[None]:
        """Record the result of a scan. It yields only before its first change."""
        if listing is self._listing:
            return
        listed, new_stamps, restamped = {}, {}, {}
        # Invariant: a recording keeps its first features, which another processor would round differently.
        held_clips = {record.file.clip.file_hash: record.file.clip for record in self._records.values()}
        for file, value in listing:
            clip = held_clips.setdefault(file.clip.file_hash, file.clip)
            if clip.file_hash and clip.features != file.clip.features:
                file = replace(file, clip=replace(file.clip, features=clip.features))
            listed[key := compute_record_key(file)] = file, value
            if (record := self._records.get(key)) is None or record.file != file:
                stamp = read_stamp(self._directory / file.name, file.clip.file_hash)
                is_unchanged = record is not None and _is_clip_unchanged(record.file, file)
                # A recorder that reuses a name writes the next capture stamp beside the previous clip.
                is_late = (
                    record is not None and is_capture_stamp(stamp) and not is_capture_stamp(record.stamp)
                )
                if record is not None and is_unchanged and not (is_late or parse_import_stamp(stamp)):
                    restamped[key] = replace(record, file=file)
                else:
                    new_stamps[key] = stamp
            yield
        self._listing = listing
        for key, record in restamped.items():
            self._save_record(key, record)
        if new_stamps:
            self._add_records(listed, new_stamps)
        groups = list(self._group_keys().values())
        self._prune_records(listed, groups)
        self._build_arrays(listed, groups)

    def get_label_values(self) -> NDArray[np.uint8]:
        """An imported label overrides labels.csv, which the operator cannot correct from afar."""
        imported = np.array(list(map(self._get_imported_label, self._list_row_records())), np.uint8)
        return np.where(imported != LabelValue.UNKNOWN, imported, self.clips.label_values)

    def record_vote(self, rows: NDArray[np.intp]) -> None:
        """The labelled clips of `rows` no longer count in the outcomes, since a release trains on them."""
        times_s = self.clips.times_s[rows[self.get_label_values()[rows] > 0]]
        self._voted_times_s = np.union1d(self._voted_times_s, times_s)[-MAX_VOTED_CLIP_COUNT:].astype("<i8")
        self._host.store.put(HISTORY_TABLE, VOTED_TIMES_KEY, self._voted_times_s.tobytes())

    def update_journal(self, release: int, model_hash: bytes, scores: Sequence[tuple[int, bool]]) -> None:
        """Add the batches that are due, and score recent ones again. `scores` are (bin, is_uncertain).

        A batch keeps its scores until `model_hash` changes or one of its files is completed.
        """
        journal, rows_by_batch = self._journal, defaultdict[int | None, list[int]](list)
        records = self._list_row_records()
        is_unused = ~np.isin(self.clips.times_s, self._voted_times_s)
        for row, record in enumerate(records):
            rows_by_batch[self._get_batch_number(record)].append(row)
        if (releases := self._releases.add_release(release, model_hash)) != self._releases:
            self._releases = releases
            self._save_releases()

        def score_rows(number: int, batch: Batch, rows: Sequence[int]) -> Batch:
            labels, has_used_leaks = [], False
            for row in () if journal.has_uniform_label(number) else rows:
                label = self._get_imported_label(records[row]) or int(self.clips.label_values[row])
                labels.append(label if is_unused[row] else LabelValue.UNKNOWN)
                has_used_leaks |= label == LabelValue.LEAK and not is_unused[row]
            return batching.score_batch(batch, [scores[row] for row in rows], labels, has_used_leaks)

        for row, record in enumerate(records):
            if record.needs_rescoring and model_hash:
                number = self._get_batch_number(record)
                if number is not None and (entry := journal.get_entry(number)) is not None:
                    self._revise_batch(
                        number, score_rows(number, entry.batch, rows_by_batch[number]), release
                    )
                for key in self._row_keys[row]:
                    self._save_record(key, replace(self._records[key], needs_rescoring=False))
        first_number = rescoring.find_first_rescored_number(journal)
        evaluated_numbers, changed_numbers = set(rescoring.list_evaluated_numbers(journal)), []
        for number in range(min([first_number, *evaluated_numbers]), journal.next_number):
            if not (rows := rows_by_batch[number]) or not (
                number >= first_number or number in evaluated_numbers
            ):
                continue
            entry = journal.entries[number - journal.first_number]
            batch = score_rows(number, entry.batch, rows)
            if batch.revision != entry.batch.revision:
                first_number = min(first_number, number)
            elif number < first_number or release == entry.release:
                continue
            if releases.first_number <= entry.release <= release and entry.batch.score_bin != NO_SCORE_BIN:
                held = entry.batch
                batch = replace(
                    batch,
                    score_bin=held.score_bin,
                    positive_count=held.positive_count,
                    is_uncertain=held.is_uncertain,
                )
            journal.rescore_batch(number, batch, release)
            changed_numbers.append(number)
        if changed_numbers:
            self._reporter.resend_batches(changed_numbers[0])
        open_rows = sorted((self._get_arrival(records[row]), row) for row in rows_by_batch[None])
        arrivals, rows = [arrival for arrival, _ in open_rows], [row for _, row in open_rows]
        for part in batching.split_arrivals(arrivals):
            first, number = arrivals[part.start], journal.next_number
            batch = score_rows(number, batching.build_batch(arrivals[part]), rows[part])
            if part.stop == len(rows) and not self._is_batch_due(first, batch):
                break
            journal.add_batch(batch, release)
            for arrival, row in open_rows[part]:
                self._assign_batch(row, number, batching.get_offset_s(first, arrival))

    def repair_row(self, key: int) -> None:
        self._save_record(key, self._records.get(key))
        self.record_vote(np.zeros(0, np.intp))
        self._save_releases()

    def _list_row_records(self) -> list[ClipRecord]:
        return [self._records[keys[0]] for keys in self._row_keys]

    def _revise_batch(self, number: int, batch: Batch, release: int) -> None:
        """Of one release's scores, the cloud keeps those with the highest revision."""
        held = self._journal.entries[number - self._journal.first_number].batch
        if batch != held:
            self._journal.rescore_batch(number, replace(batch, revision=held.revision + 1), release)
            self._reporter.resend_batches(number)

    def _assign_batch(self, row: int, number: int, offset_s: int) -> None:
        journal_id = self._journal.journal_id
        for key in self._row_keys[row]:
            old = self._records[key]
            record = replace(
                old,
                journal_id=journal_id,
                batch_number=number,
                offset_s=offset_s,
                migrated_label=0 if old.journal_id else old.migrated_label,
            )
            self._save_record(key, record)

    def _get_batch_number(self, record: ClipRecord) -> int | None:
        return record.batch_number if record.journal_id == self._journal.journal_id else None

    def _get_imported_label(self, record: ClipRecord) -> int:
        number = self._get_batch_number(record)
        return (
            0 if number is None else self._journal.get_label(number, record.offset_s, record.migrated_label)
        )

    def _get_arrival(self, record: ClipRecord) -> Arrival:
        """A live clip of an earlier journal stays live, although its stamps date nothing in this one."""
        arrival = replace(record.arrival, time_s=0) if record.arrival.is_in_backlog else record.arrival
        if record.journal_id == self._journal.journal_id or arrival.source >= BatchSource.IMPORT:
            return arrival
        now, clock_minutes = self._journal.get_stamp(), read_clock_s(self._host) // 60
        start = IMPORT_START if record.arrival.start == IMPORT_START else UNKNOWN_STAMP
        return Arrival(BatchSource.FILE_TIMES, now, start, arrival.time_s, clock_minutes)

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

    def _add_records(self, listed: dict[int, ListedClip], new_stamps: dict[int, bytes]) -> None:
        """`new_stamps` has the stamp of each listed file that is new or has changed, by key."""
        records, journal, known = self._records, self._journal, defaultdict[Hashable, list[int]](list)
        may_change_dates = any(
            stamp and (key in records or parse_import_stamp(stamp)) for key, stamp in new_stamps.items()
        )
        copies = self._group_keys() if may_change_dates else defaultdict[RecordingId, list[int]](list)
        unstamped = {key: listed[key][0] for key, stamp in new_stamps.items() if not stamp}
        copied_keys, replaced_numbers = match_directory_copy(records, unstamped), set[int | None]()

        def index_record(key: int) -> None:
            for lookup_key in list_lookup_keys(records[key].file, records[key].stamp):
                known[lookup_key].append(key)
            known[records[key].file.clip.features].append(key)

        def save_record(key: int, record: ClipRecord) -> None:
            self._save_record(key, record)
            copies[record.recording_id].append(key)
            index_record(key)

        for key in records:
            index_record(key)
        is_first = journal.last_scan == UNKNOWN_STAMP and not records
        clocks = ScanClocks(self._host, journal, is_first, self.import_offset_s)
        now, added, kept_date_count, withdrawn_count = clocks.stamp, list[ClipRecord](), 0, 0
        scan_age_s = 60 * (now.minutes - journal.last_scan.minutes)
        is_scan_recent = now.boot == journal.last_scan.boot and scan_age_s <= MAX_WRITE_PAUSE_S
        # Stamped files come first, so that their unstamped copies take their dates.
        for key in sorted(
            new_stamps, key=lambda key: (not is_capture_stamp(new_stamps[key]), not new_stamps[key])
        ):
            file, stamp = listed[key][0], new_stamps[key]
            keys = [key, *(other for item in list_lookup_keys(file, stamp) for other in known[item])]
            keys += known[file.clip.features] if corrects_date(stamp) else []
            keys = [other for other in keys if other in records]
            is_stale = any(is_stamp_stale(records[other], file, stamp) for other in keys)
            matches = (
                other
                for candidate in ((stamp, b"") if is_stale else (stamp,))
                for other in keys
                if is_same_recording(records[other], file, candidate, other in listed, is_scan_recent)
            )
            original_key = next(matches, copied_keys.get(key))
            if original_key is None or original_key not in records:
                if key in records:  # Only the stamp tells the two recordings apart.
                    save_record(compute_row_key(f"{key}/{records[key].stamp.hex()}"), records[key])
                arrival = clocks.date_clip(file, b"" if is_stale else stamp)
                added.append(ClipRecord(file, arrival, stamp, journal.journal_id))
                save_record(key, added[-1])
                continue
            original = records[original_key]
            if original.file.clip.features != file.clip.features:  # `file` completes it.
                self._save_record(original_key, None)
                original = replace(original, needs_rescoring=self._get_batch_number(original) is not None)
            imported = None if is_stale else self._import_record(original, file, stamp)
            if (
                original_key == key
                and not is_stale
                and (late := clocks.apply_late_stamp(original, file, stamp))
            ):
                imported = ClipRecord(file, late, stamp, journal.journal_id)
            if parse_import_stamp(stamp) and parse_import_stamp(original.stamp) and not corrects_date(stamp):
                kept_date_count += abs(file.time_s - original.arrival.time_s) > MAX_FILE_DELAY_S
            if imported is not None:
                replaced_numbers.add(self._get_batch_number(original))
                withdrawn_count += (
                    is_backdated(original.arrival) and imported.arrival.source == BatchSource.IMPORT
                )
                for other in copies.pop(original.recording_id):
                    if other in records and records[other].recording_id == original.recording_id:
                        save_record(other, replace(imported, file=records[other].file))
            save_record(key, imported or replace(original, file=file))
        current = (record.arrival for record in records.values() if record.journal_id == journal.journal_id)
        if any(is_backdated(record.arrival) for record in added) and is_backlog(current, now):
            for key, record in list(records.items()):
                if record.batch_number is None and is_backdated(record.arrival):
                    self._save_record(
                        key, replace(record, arrival=replace(record.arrival, is_in_backlog=True))
                    )
        self._withdraw_batches({number for number in replaced_numbers if number is not None})
        journal.save_counter()  # After a power cut, no later stamp precedes those of these records.
        log_new_records(added, read_clock_s(self._host))
        if kept_date_count:
            logger.warning(KEPT_DATES_WARNING, kept_date_count)
        if withdrawn_count:
            logger.warning(
                "%d live clips have been imported, and no longer count for alarms", withdrawn_count
            )

    def _withdraw_batches(self, numbers: set[int]) -> None:
        """A batch cannot lose single clips, so it loses its scores, and its other clips get new batches."""
        for number in numbers:
            if (entry := self._journal.get_entry(number)) is not None:
                batch = batching.score_batch(entry.batch, [(NO_SCORE_BIN, False)])
                self._revise_batch(number, batch, entry.release)
        for key, record in list(self._records.items()) if numbers else ():
            if self._get_batch_number(record) in numbers:
                self._save_record(key, replace(record, batch_number=None, needs_rescoring=False))

    def _import_record(self, original: ClipRecord, file: ClipFile, stamp: bytes) -> ClipRecord | None:
        """Return the new record of a known clip, if `stamp` imports it or changes its import.

        Invariant: once a command has imported a clip, only a correction changes its time.
        """
        if (
            (imported := parse_import_stamp(stamp)) is None
            or stamp == original.stamp
            or not can_import(original)
        ):
            return None
        arrival = date_import(file, imported)
        if imported.corrected_time_s is None and parse_import_stamp(original.stamp):
            arrival = replace(arrival, time_s=original.arrival.time_s)
        return (
            None
            if arrival == original.arrival
            else ClipRecord(file, arrival, stamp, self._journal.journal_id)
        )

    def _group_keys(self) -> defaultdict[RecordingId, list[int]]:
        groups = defaultdict[RecordingId, list[int]](list)
        for key, record in self._records.items():
            groups[record.recording_id].append(key)
        return groups

    def _prune_records(self, listed: dict[int, ListedClip], groups: list[list[int]]) -> None:
        """Imported clips are dropped first. The latest ones of each label stay, as many as a vote uses."""
        deleted, now_minutes = [], self._journal.get_stamp().minutes
        for keys in groups:
            record, unlisted_keys = self._records[keys[0]], [key for key in keys if key not in listed]
            is_deleted = len(unlisted_keys) == len(keys)
            for key in keys:
                if not is_deleted and key not in listed:
                    self._save_record(key, None)
                elif (self._records[key].deleted_minutes is not None) != is_deleted:
                    minutes = now_minutes if is_deleted else None
                    self._save_record(key, replace(self._records[key], deleted_minutes=minutes))
            if is_deleted and (number := self._get_batch_number(record)) is not None:
                deleted.append(((record.arrival.source < BatchSource.IMPORT, number), keys))
        first_number = rescoring.find_first_rescored_number(self._journal)
        label_counts = Counter[int]()
        for count, ((_, number), keys) in enumerate(sorted(deleted, reverse=True)):
            record = self._records[keys[0]]
            may_return = abs(now_minutes - (record.deleted_minutes or 0)) < DELETION_GRACE_MINUTES
            label_counts[label := self._get_imported_label(record)] += 1
            is_voted = label != LabelValue.UNKNOWN and label_counts[label] <= MAX_VOTE_CLIPS_PER_CLASS
            is_needed = count < MIN_KEPT_CLIP_COUNT or number >= first_number or is_voted or may_return
            if not is_needed or count >= MAX_KEPT_CLIP_COUNT:
                for key in keys:
                    self._save_record(key, None)

    def _build_arrays(self, listed: dict[int, ListedClip], groups: Iterable[list[int]]) -> None:
        """A row has its first listed file, and the label on which labels.csv agrees for all its files."""
        records = self._records

        def get_order(key: int) -> tuple[bool, bytes]:
            return key not in listed, records[key].file.encoded_name

        rows = []
        for group in groups:
            if keys := [key for key in group if key in records]:
                keys = sorted(keys, key=get_order) if len(keys) > 1 else keys
                file, arrival = records[keys[0]].file, records[keys[0]].arrival
                is_migrated = arrival.source == BatchSource.IMPORT_WITH_ALARMS and not records[keys[0]].stamp
                if arrival.time_s != file.time_s and not is_migrated:
                    file = replace(file, time_s=arrival.time_s)  # A copy may have a later file time.
                rows.append((file, keys))
        rows.sort(key=lambda row: (row[0].time_s, row[0].encoded_name))
        self._row_keys = [keys for _, keys in rows]
        clips: list[ListedClip] = []
        self.listed_rows: dict[str, int] = {}
        for row, (first, keys) in enumerate(rows):
            labels = set()
            for file, value in filter(None, map(listed.get, keys)):
                self.listed_rows[file.name] = row
                if value:
                    labels.add(value)
            clips.append((first, labels.pop() if len(labels) == 1 else LabelValue.UNKNOWN))
        self.clips = build_clip_set(clips, self._feature_version)

    def _save_releases(self) -> None:
        self._host.store.put(HISTORY_TABLE, MODEL_RELEASES_KEY, msgspec.msgpack.encode(self._releases))

    def _save_record(self, key: int, record: ClipRecord | None) -> None:
        if record is None:
            self._records.pop(key, None)
            self._host.store.delete(HISTORY_TABLE, key, key + 1)
        else:
            self._records[key] = record
            self._host.store.put(HISTORY_TABLE, key, msgspec.msgpack.encode(record))
