"""A sensor's samples of the cloud's time, which relate its clips to imported labels."""

from collections.abc import Collection, Set
from itertools import compress

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.field.clock_offsets import CLOCK_TOLERANCE_S, MAX_CLIP_LEAD_S, MAX_LATEST_CLIP_AGE_S, TimeSample
from maskvote.protocol.field_messages import NIGHT_LENGTH_S
from maskvote.protocol.sensor_messages import ClockReading
from maskvote.sensor.state import SensorStore, encode_row

TIME_SAMPLE_TABLE = "time_samples"
MAX_SAMPLE_COUNT, MAX_OFFSET_COUNT, MAX_UNVERIFIED_OFFSET_COUNT = 8, 256, 1024
MAX_SAMPLE_DELAY_S = 100  # of a reply, below CLOCK_TOLERANCE_S so that it never looks like a clock error
SAMPLE_INTERVAL_S, UNCONFIRMED_SAMPLE_INTERVAL_S = NIGHT_LENGTH_S, 600
MAX_PLAUSIBLE_SAMPLE_AGE_S = SAMPLE_INTERVAL_S * 3 // 2

GatewayKey = tuple[int, int]  # (index, generation)


class _GatewayReading(msgspec.Struct, frozen=True, array_like=True):
    """A gateway's monotonic clock at the time of `sample`."""

    clock: ClockReading
    sample: TimeSample

    def matches_clocks(self, wall_s: int, clock: ClockReading) -> bool:
        """Whether the wall clock has since advanced as far as this gateway's monotonic `clock`."""
        elapsed_s = clock.time_s - self.clock.time_s
        error_s = abs(wall_s - self.sample.wall_s - elapsed_s)
        return clock.clock_id == self.clock.clock_id and error_s <= CLOCK_TOLERANCE_S < elapsed_s


class _Correction(msgspec.Struct, frozen=True, array_like=True):
    """`sources` have reported `offset_s` since the cloud's clock was corrected."""

    offset_s: int
    sources: frozenset[GatewayKey]


class _SampleRow(msgspec.Struct, array_like=True):
    """The samples up to the number `untrusted_count` may be from a gateway that has been replaced.

    `sources` has the gateways that have reported each offset other than 0. `corrections` is by the offsets
    that were measured against a wrong cloud clock, and `readings` by gateway index. `migrated_offset_s` is
    the offset at the last delivery of labels to maskvote 0.2.

    `verified_offset_s` is the last offset that passed a comparison with the other gateway, and
    `unverified_offsets_s` await one or have failed it. `is_disputed` is set while the gateways disagree.
    The other gateway has confirmed the `agreed_offsets_s`. Sample `cloud_step_number` is the latest that has
    shown a step of the cloud's clock.

    The last night of maskvote 0.2 began at `migrated_night_s`, on a clock with `migrated_night_offset_s`.
    """

    samples: list[TimeSample] = []
    untrusted_count: int = 0
    sources: dict[int, set[GatewayKey]] = {}
    corrections: dict[int, _Correction] = {}
    readings: dict[int, _GatewayReading] = {}
    migrated_offset_s: int | None = None
    verified_offset_s: int = 0
    unverified_offsets_s: list[int] = []
    is_disputed: bool = False
    agreed_offsets_s: list[int] = []
    cloud_step_number: int = 0
    migrated_night_s: int | None = None
    migrated_night_offset_s: int | None = None


def encode_migrated_offset(offset_s: int) -> bytes:
    return encode_row(_SampleRow(migrated_offset_s=offset_s))


class CloudTime:
    __slots__ = ("_compared_offsets_s", "_row", "_sampled_s", "_store")

    def __init__(self, store: SensorStore) -> None:
        self._store, self._row = store, store.load_row(TIME_SAMPLE_TABLE, _SampleRow) or _SampleRow()
        self._sampled_s: tuple[float, float] | None = None  # both clocks at this boot's latest sample
        # Not stored, since the clock may never have that offset again after a power cut.
        self._compared_offsets_s: list[int] = []

    @property
    def samples(self) -> list[TimeSample]:
        return self._row.samples

    @property
    def untrusted_count(self) -> int:
        return self._row.untrusted_count

    @property
    def migrated_offset_s(self) -> int | None:
        return self._row.migrated_offset_s

    @property
    def cloud_step_number(self) -> int:
        return self._row.cloud_step_number

    @property
    def sample_count(self) -> int:
        return self.samples[-1].number if self.samples else self.untrusted_count

    @property
    def latest_time_s(self) -> int:
        return self.samples[-1].time_s if self.samples else 0

    @property
    def offset_s(self) -> int:
        """How far the wall clock was ahead of the cloud's at the latest sample."""
        return self.samples[-1].offset_s if self.samples else 0

    @property
    def highest_recent_offset_s(self) -> int:
        """The higher of the last two offsets, with which one wrong sample cannot advance the cloud's time."""
        return max((sample.offset_s for sample in self.samples[-2:]), default=0)

    @property
    def is_wall_clock_behind(self) -> bool:
        """Whether each gateway's latest reading says so, so that one lying gateway cannot."""
        return all(reading.sample.offset_s < 0 for reading in self._row.readings.values())

    @property
    def has_current_sample(self) -> bool:
        return self._get_sample_age_s() is not None

    @property
    def is_confirmed(self) -> bool:
        """Whether the last two samples agree, and the wall clock has not stepped since."""
        offsets_s = [0, *(sample.offset_s for sample in self.samples)]
        return self.has_current_sample and offsets_s[-1] == offsets_s[-2]

    @property
    def needs_sample(self) -> bool:
        age_s = self._get_sample_age_s()
        is_settled = self.is_confirmed and self.offset_s not in self._row.unverified_offsets_s
        interval_s = SAMPLE_INTERVAL_S if is_settled else UNCONFIRMED_SAMPLE_INTERVAL_S
        return age_s is None or age_s >= interval_s

    @property
    def is_step_suspected(self) -> bool:
        """Whether the wall clock seems to have stepped, by an amount that the gateways have yet to tell."""
        if self.has_current_sample or not self.samples:
            return bool(self._compared_offsets_s)
        age_s = self._read_clocks()[0] - self.samples[-1].wall_s
        is_before_first_sample = self._sampled_s is None  # Then a wake follows at once.
        return age_s < -CLOCK_TOLERANCE_S or (is_before_first_sample and age_s > MAX_PLAUSIBLE_SAMPLE_AGE_S)

    def record_migrated_night(self, time_s: int) -> None:
        """The first sample stores `time_s`, the start of the last night of maskvote 0.2, with its offset."""
        if not self.sample_count:
            self._row.migrated_night_s = time_s

    def get_migrated_night(self) -> tuple[int, int] | None:
        """Return the time and the offset of that night, once both are known."""
        time_s, offset_s = self._row.migrated_night_s, self._row.migrated_night_offset_s
        return None if time_s is None or offset_s is None else (time_s, offset_s)

    def list_verified_samples(self) -> list[TimeSample]:
        """Return the samples since the cloud's clock stepped that no gateway disputes."""
        samples = [sample for sample in self.samples if sample.number >= self.cloud_step_number]
        offsets_s = np.array([sample.offset_s for sample in samples], np.int64)
        return list(compress(samples, ~self.select_unverified_offsets(offsets_s)))

    def list_unverified_samples(self) -> list[TimeSample]:
        return [sample for sample in self.samples if sample.offset_s in self._row.unverified_offsets_s]

    def list_agreed_offsets(self) -> list[int]:
        """Return the undisputed offsets that two sources have reported. For 0, the wall clock is one."""
        offsets_s = [0, *self._row.agreed_offsets_s]
        return list(compress(offsets_s, ~self.select_unverified_offsets(np.array(offsets_s, np.int64))))

    def is_wall_clock_step(self, earlier_offset_s: int) -> bool:
        """Whether both gateways confirm the change from `earlier_offset_s`, and no recent cloud step does."""
        has_cloud_stepped = any(sample.number == self.cloud_step_number for sample in self.samples)
        return not has_cloud_stepped and {earlier_offset_s, self.offset_s} <= {*self.list_agreed_offsets()}

    def extend_samples(self, samples: list[TimeSample]) -> list[TimeSample]:
        """Return `samples` and one for the present, if the last of them is still current."""
        if not self.has_current_sample or samples[-1:] != self.samples[-1:]:
            return samples
        time_s = int(self._read_clocks()[0]) - self.offset_s
        return [*samples, TimeSample(self.sample_count + 1, time_s, self.offset_s)]

    def needs_second_source(self, gateway: GatewayKey) -> bool:
        """An offset or correction that two gateways have reported outlasts the replacement of either."""
        corrections = (item for item in self._row.corrections.values() if item.offset_s == self.offset_s)
        source_sets = [self._row.sources.get(self.offset_s, set()), *(item.sources for item in corrections)]
        return any(len(sources) == 1 and gateway not in sources for sources in source_sets)

    def is_trusted(self, offset_s: int | None) -> bool:
        return offset_s is not None and offset_s in (0, self._row.migrated_offset_s, *self._row.sources)

    def correct_offsets(self, offsets_s: NDArray[np.int64]) -> NDArray[np.int64]:
        """Replace the `offsets_s` that were measured against a wrong cloud clock."""
        corrected_s = offsets_s.copy()
        for offset_s, correction in self._row.corrections.items():
            corrected_s[offsets_s == offset_s] = correction.offset_s
        return corrected_s

    def add_sample(self, time_s: int, source: GatewayKey, clock: ClockReading | None = None) -> None:
        """`time_s` is the present on the cloud's clock, and `clock` on the monotonic one of `source`."""
        row, (wall_s, duration_s) = self._row, self._read_clocks()
        offset_s = self._measure_offset_s(time_s, wall_s)
        sample = TimeSample(self.sample_count + 1, time_s, offset_s)
        previous = row.sources, row.corrections, row.samples
        if sample.number == 1 and row.migrated_night_s is not None:
            row.migrated_night_offset_s = self._estimate_night_offset_s(row.migrated_night_s, sample)
        row.corrections = self._build_corrections(sample, source, clock)
        # A sample whose comparison was interrupted is forged if its time is still in the future.
        is_unchecked = self.offset_s not in (0, offset_s, row.verified_offset_s, *row.agreed_offsets_s)
        if is_unchecked and time_s + CLOCK_TOLERANCE_S < self.latest_time_s:
            self._add_unverified_offset(self.offset_s)
        earlier_samples = self._list_samples_before_cloud_step(sample, source, clock)
        if any(earlier.offset_s == self.offset_s != offset_s for earlier in earlier_samples):
            row.cloud_step_number = sample.number
        if offset_s and source not in (sources := row.sources.get(offset_s, set())):
            kept = list(row.sources.items())[1 - MAX_OFFSET_COUNT :]
            row.sources = dict([*kept, (offset_s, sources | {source})])
        if self.needs_sample or offset_s != self.offset_s:
            row.samples, self._sampled_s = [*self.samples, sample][-MAX_SAMPLE_COUNT:], (wall_s, duration_s)
            if clock is not None:
                row.readings[source[0]] = _GatewayReading(clock, sample)
        if previous != (row.sources, row.corrections, row.samples):
            self.save_row()

    def select_unverified_offsets(self, offsets_s: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return which of `offsets_s` a gateway may have forged; all, once there are too many to store."""
        unverified_s = self._row.unverified_offsets_s
        is_full = len(unverified_s) >= MAX_UNVERIFIED_OFFSET_COUNT
        return np.isin(offsets_s, unverified_s + self._compared_offsets_s) | is_full

    def start_comparison(self) -> bool:
        """Call after a sample. Return whether its offset is unverified until finish_comparison."""
        row = self._row
        if self.offset_s == row.verified_offset_s and self.offset_s not in row.unverified_offsets_s:
            return False
        self._compared_offsets_s = [self.offset_s]
        if row.is_disputed:
            self.postpone_comparison()
        return True

    def postpone_comparison(self) -> None:
        """Keep the offset unverified, also after a restart, until a later comparison."""
        self._add_unverified_offset(self.offset_s)
        self.save_row()

    def finish_comparison(self, time_s: int | None) -> None:
        """`time_s` is the present according to the other gateway, or None if that has not told it.

        Either gateway may be the one that lies, so a disagreement leaves both offsets unverified.
        """
        assert self._sampled_s is not None
        row, self._compared_offsets_s = self._row, []
        if time_s is not None:
            # The wall clock may have stepped since the sample.
            wall_s = self._sampled_s[0] + self._read_clocks()[1] - self._sampled_s[1]
            offset_s = self._measure_offset_s(time_s, wall_s)
            # Each of the two is within one tolerance of the truth.
            row.is_disputed = abs(offset_s - self.offset_s) > 2 * CLOCK_TOLERANCE_S
            if row.is_disputed:
                self._add_unverified_offset(self.offset_s)
                self._add_unverified_offset(offset_s)
                self._store.record_event("time_disputed", offsets_s=[self.offset_s, offset_s])
            elif self.offset_s not in row.agreed_offsets_s:
                row.agreed_offsets_s = [*row.agreed_offsets_s, self.offset_s][-MAX_OFFSET_COUNT:]
        if not row.is_disputed and len(row.unverified_offsets_s) < MAX_UNVERIFIED_OFFSET_COUNT:
            row.verified_offset_s = self.offset_s
            row.unverified_offsets_s = [value for value in row.unverified_offsets_s if value != self.offset_s]
        self.save_row()

    def detect_cloud_step(self, clock: ClockReading) -> None:
        """Call after a comparison: the other gateway's `clock` can rule out a step of the wall clock."""
        wall_s, earlier_offsets_s = (
            int(self._read_clocks()[0]),
            [item.offset_s for item in self.samples[-2:-1]],
        )
        for reading in self._row.readings.values():
            offset_s = reading.sample.offset_s
            if (
                offset_s != self.offset_s
                and offset_s in earlier_offsets_s
                and reading.matches_clocks(wall_s, clock)
            ):
                self._row.cloud_step_number = self.sample_count
                self.save_row()

    def discard_samples(self, gateways: Collection[GatewayKey]) -> None:
        """Keep trusting what two gateways have reported, or one of the remaining `gateways`."""

        def is_kept(sources: Set[GatewayKey]) -> bool:
            return len(sources) > 1 or not sources.isdisjoint(gateways)

        row = self._row
        self._row = _SampleRow(
            untrusted_count=self.sample_count,
            sources={offset_s: keys for offset_s, keys in row.sources.items() if is_kept(keys)},
            corrections={key: item for key, item in row.corrections.items() if is_kept(item.sources)},
            migrated_offset_s=row.migrated_offset_s,
            agreed_offsets_s=row.agreed_offsets_s,
            cloud_step_number=row.cloud_step_number,
        )
        # The remaining gateway may be the one that has lied.
        self._row.unverified_offsets_s = [
            value for value in row.unverified_offsets_s if self.is_trusted(value)
        ]
        self._row.verified_offset_s = row.verified_offset_s * self.is_trusted(row.verified_offset_s)
        self._sampled_s, self._compared_offsets_s = None, []
        self.save_row()

    def save_row(self) -> None:
        self._store.save_row(TIME_SAMPLE_TABLE, self._row)

    def _measure_offset_s(self, time_s: int, wall_s: float) -> int:
        """An offset within CLOCK_TOLERANCE_S of 0 or of an earlier one takes that value."""
        offset_s = int(wall_s) - time_s
        candidates_s = (0, *(sample.offset_s for sample in reversed(self.samples)), offset_s)
        return next(value for value in candidates_s if abs(value - offset_s) <= CLOCK_TOLERANCE_S)

    def _estimate_night_offset_s(self, night_s: int, sample: TimeSample) -> int:
        """Return the offset of `sample`, unless only that of maskvote 0.2 makes `night_s` past or recent."""

        def rank_offset(offset_s: int) -> tuple[bool, bool]:
            age_s = sample.time_s - (night_s - offset_s)
            return age_s >= -MAX_CLIP_LEAD_S, -MAX_CLIP_LEAD_S <= age_s < MAX_LATEST_CLIP_AGE_S

        return max(sample.offset_s, self.migrated_offset_s or 0, key=rank_offset)

    def _add_unverified_offset(self, offset_s: int) -> None:
        unverified_s = self._row.unverified_offsets_s
        if offset_s not in unverified_s and len(unverified_s) < MAX_UNVERIFIED_OFFSET_COUNT:
            unverified_s.append(offset_s)

    def _build_corrections(
        self, sample: TimeSample, source: GatewayKey, clock: ClockReading | None
    ) -> dict[int, _Correction]:
        """A step of the cloud's clock is a correction if it leads to an offset of 0 or an earlier one."""
        corrections = {
            offset_s: _Correction(item.offset_s, item.sources | {source})
            if item.offset_s == sample.offset_s and len(item.sources) == 1
            else item
            for offset_s, item in self._row.corrections.items()
            if abs(offset_s - sample.offset_s) > CLOCK_TOLERANCE_S
        }
        is_known = any(abs(value - sample.offset_s) <= CLOCK_TOLERANCE_S for value in (0, *self._row.sources))
        if is_known and len(corrections) == len(self._row.corrections):
            for earlier in self._list_samples_before_cloud_step(sample, source, clock):
                if earlier.offset_s and abs(earlier.offset_s - sample.offset_s) > CLOCK_TOLERANCE_S:
                    corrections.setdefault(
                        earlier.offset_s, _Correction(sample.offset_s, frozenset([source]))
                    )
        return dict(list(corrections.items())[-MAX_OFFSET_COUNT:])

    def _list_samples_before_cloud_step(
        self, sample: TimeSample, source: GatewayKey, clock: ClockReading | None
    ) -> list[TimeSample]:
        """Return earlier samples, since which only the cloud's clock can have changed the offset.

        The wall clock has kept pace with a monotonic one, or only the cloud's has gone backward. Within
        CLOCK_TOLERANCE_S, a wall clock that has stopped would seem to keep pace too.
        """
        samples = []
        if self.samples:
            latest = self.samples[-1]
            is_reversed = sample.time_s + CLOCK_TOLERANCE_S < latest.time_s and latest.wall_s <= sample.wall_s
            if is_reversed or (self._get_sample_age_s() or 0) > CLOCK_TOLERANCE_S:
                samples.append(latest)
        reading = self._row.readings.get(source[0])
        if clock is not None and reading is not None and reading.matches_clocks(sample.wall_s, clock):
            samples.append(reading.sample)
        return samples

    def _get_sample_age_s(self) -> float | None:
        """Return None unless this boot has a sample, after which the wall clock has not stepped."""
        if self._sampled_s is None:
            return None
        wall_age_s, age_s = (
            now - then for now, then in zip(self._read_clocks(), self._sampled_s, strict=True)
        )
        return age_s if abs(wall_age_s - age_s) <= CLOCK_TOLERANCE_S else None

    def _read_clocks(self) -> tuple[float, float]:
        host = self._store.host
        return host.schedule_clock.get_time_s(), host.duration_clock.get_time_s()
