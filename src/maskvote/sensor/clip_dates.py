"""What a sensor records about the time of a new clip (sensor.md, "Live clips and imports")."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from maskvote.field.night_calendar import DAY_S
from maskvote.field.nights import MAX_NIGHT_AGE
from maskvote.protocol.field_messages import MIN_LABEL_START
from maskvote.protocol.reports import IMPORT_START, MAX_FILE_TIME_S, UNKNOWN_STAMP, BatchSource, Stamp
from maskvote.runtime.host import Host
from maskvote.runtime.logs import logger
from maskvote.sensor.batching import Arrival
from maskvote.sensor.boot_clock import read_uptime_offset_s
from maskvote.sensor.clip_records import ClipRecord
from maskvote.sensor.journal import Journal
from maskvote.sensor.local_clips import ClipFile
from maskvote.sensor.stamp_files import (
    ImportStamp,
    compute_capture_age_s,
    is_capture_stamp,
    parse_capture_time_s,
    parse_import_stamp,
)

MAX_FILE_DELAY_S = 600  # A file appears after the time in its name.
BACKLOG_MINUTES = 360
KEPT_DATES_WARNING = (
    "%d clips were already imported with other times, and keep those; "
    "`maskvote sensor import --correct-dates` replaces them"
)


class ScanClocks:
    """The clocks of one scan, which date its new clips.

    With `is_first`, no earlier scan bounds them. With `import_offset_s`, release 0.2.0 has scanned them, and
    stored only that error of their clock.
    """

    def __init__(
        self, host: Host, journal: Journal, is_first: bool, import_offset_s: int | None = None
    ) -> None:
        self._journal, self._is_first, self._import_offset_s = journal, is_first, import_offset_s
        self.stamp, self._clock_s = journal.get_stamp(), read_clock_s(host)
        self._boot_time_s = host.duration_clock.get_time_s()
        self._uptime_s = self._boot_time_s + read_uptime_offset_s()

    def date_clip(self, file: ClipFile, stamp: bytes) -> Arrival:
        if imported := parse_import_stamp(stamp):
            return date_import(file, imported)
        if (age_s := compute_capture_age_s(stamp, self._uptime_s)) is None:
            age_s = compute_capture_age_s(stamp, self._boot_time_s)  # of a recorder outside the container
        if age_s is not None and (capture := self._journal.get_stamp(age_s)).minutes >= 0:
            return Arrival(BatchSource.STAMPS, capture, capture, _limit_time_s(file.time_s))
        stamped_s = parse_capture_time_s(stamp)
        time_s, journal = _limit_time_s(file.time_s if stamped_s is None else stamped_s), self._journal
        clock_minutes = self._clock_s // 60, journal.last_scan_clock_minutes
        arrival = Arrival(BatchSource.FILE_TIMES, self.stamp, journal.last_scan, time_s, *clock_minutes)
        if stamped_s is not None and stamped_s >= MIN_LABEL_START.timestamp():  # or else its clock is unset
            is_future = stamped_s > self._clock_s + MAX_FILE_DELAY_S
            if not is_future and (arrival.start == UNKNOWN_STAMP or is_backdated(arrival)):
                return _declare_time(BatchSource.IMPORT_WITH_ALARMS, stamped_s)
            # Only the cloud knows which clock is wrong. The clip may be late, so the last scan is no bound.
            if is_future or arrival.start.boot != arrival.end.boot:
                return replace(arrival, start=UNKNOWN_STAMP)
        if self._is_first and stamped_s is None:
            if self._import_offset_s is None:
                return replace(arrival, start=IMPORT_START)
            if not 0 <= self._clock_s - file.time_s < DAY_S:
                return _declare_time(BatchSource.IMPORT_WITH_ALARMS, file.time_s - self._import_offset_s)
        return arrival

    def apply_late_stamp(self, record: ClipRecord, file: ClipFile, stamp: bytes) -> Arrival | None:
        """Return the new arrival of a clip that has lacked a capture stamp, if `stamp` changes its date."""
        if is_capture_stamp(record.stamp) or not is_capture_stamp(stamp):
            return None
        arrival, stamped_s = self.date_clip(file, stamp), parse_capture_time_s(stamp)
        if stamped_s is None or stamped_s < MIN_LABEL_START.timestamp():
            return arrival if arrival.source == BatchSource.STAMPS and can_import(record) else None
        return (
            arrival
            if can_import(record) or abs(stamped_s - record.arrival.time_s) > MAX_FILE_DELAY_S
            else None
        )


def is_backlog(arrivals: Iterable[Arrival], now: Stamp) -> bool:
    """Whether the latest backdated files of `arrivals` have appeared faster than they were recorded.

    The cloud would date them by their file times, as it must for sensors up to 0.5.0 (field/dating.py).
    """
    recent = [
        arrival
        for arrival in arrivals
        if now.minutes - arrival.end.minutes <= BACKLOG_MINUTES
        and is_backdated(arrival)
        and _is_interval_known(arrival)
    ]
    times_s = [arrival.time_s for arrival in recent]
    elapsed_minutes = max((now.minutes - arrival.start.minutes for arrival in recent), default=0)
    return max(times_s, default=0) - min(times_s, default=0) > 60 * (elapsed_minutes + BACKLOG_MINUTES // 2)


def _is_interval_known(arrival: Arrival) -> bool:
    """Unless the wall clock confirms the stamps, nights may have passed without power."""
    error_minutes = (
        arrival.clock_minutes - arrival.start_clock_minutes - (arrival.end.minutes - arrival.start.minutes)
    )
    return arrival.start.boot == arrival.end.boot or 60 * abs(error_minutes) <= MAX_FILE_DELAY_S


def read_clock_s(host: Host) -> int:
    return _limit_time_s(int(host.schedule_clock.get_time_s()))


def date_import(file: ClipFile, stamp: ImportStamp) -> Arrival:
    return _declare_time(
        stamp.source, file.time_s if stamp.corrected_time_s is None else stamp.corrected_time_s
    )


def is_backdated(arrival: Arrival) -> bool:
    """Whether a plain file declares a time before the scan that missed it, by the sensor's clock."""
    planned_minutes = arrival.clock_minutes - (arrival.end.minutes - arrival.start.minutes)
    start_minutes = min(arrival.start_clock_minutes or planned_minutes, arrival.clock_minutes)
    is_bounded = arrival.source == BatchSource.FILE_TIMES and arrival.start.boot > 0
    return is_bounded and arrival.time_s + MAX_FILE_DELAY_S < 60 * start_minutes


def can_import(record: ClipRecord) -> bool:
    """Invariant: an import takes no clip out of the alarms whose stamp or scans have confirmed its date."""
    arrival = record.arrival
    if arrival.source == BatchSource.IMPORT_WITH_ALARMS:
        return not is_capture_stamp(record.stamp)
    return arrival.source == BatchSource.IMPORT or arrival.start == IMPORT_START or is_backdated(arrival)


def log_new_records(records: Sequence[ClipRecord], clock_s: int) -> None:
    """Warn of the clips that may unexpectedly raise no alarm, or count in an unexpected night."""
    timed = [record for record in records if parse_capture_time_s(record.stamp) is not None]
    is_outdated = all(record.arrival.time_s < clock_s - MAX_NIGHT_AGE * DAY_S for record in timed)
    for selected, message in (
        (
            [record for record in timed if is_outdated and record.arrival.end == UNKNOWN_STAMP],
            f"are stamped with times over {MAX_NIGHT_AGE} days ago. If they are new, the recorder's clock is "
            "wrong, and leaks can lack their alarms",
        ),
        (
            [record for record in records if record.arrival.start == IMPORT_START],
            "were there before the first scan, and have no valid stamp. They are imports, which train the "
            "model and raise no alarm",
        ),
        (
            [record for record in records if is_backdated(record.arrival)],
            "have appeared since the last scan with earlier file times, so they count as recorded since that "
            "scan. If they are old recordings, run `maskvote sensor import` on them",
        ),
        (
            [record for record in records if record.stamp and not _is_stamp_readable(record.stamp)],
            "have an invalid stamp file, which is ignored; expected a boot ID and an uptime, or an ISO 8601 "
            "time with a zone",
        ),
    ):
        if selected:
            logger.warning("%d clips, such as %s, %s", len(selected), selected[0].file.name, message)


def _is_stamp_readable(stamp: bytes) -> bool:
    return bool(parse_import_stamp(stamp)) or is_capture_stamp(stamp)


def _declare_time(source: BatchSource, time_s: int) -> Arrival:
    return Arrival(source, UNKNOWN_STAMP, UNKNOWN_STAMP, _limit_time_s(time_s))


def _limit_time_s(time_s: int) -> int:
    return min(max(time_s, 0), MAX_FILE_TIME_S)
