"""Counts the radio traffic of authenticated sensors for the operator's view and for their own ledgers."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from maskvote.gateway.districts import ServedDistrict
from maskvote.protocol.backhaul_messages import MAX_CHANNEL_OCCUPANCY, RadioUse, StandbyRadioUse
from maskvote.protocol.sensor_messages import Unanswered

WINDOW_S, BUCKET_DURATION_S = 3600.0, 60.0
BUCKET_COUNT = int(WINDOW_S / BUCKET_DURATION_S)
TOP_SENSOR_COUNT = 6  # of all sensors, and again of those whose standby this gateway is
MAX_STANDBY_BYTES = 2**32 - 1


class _HourlyCounts:
    """Bytes by sensor over a sliding hour. An age is in buckets."""

    def __init__(self, get_time_s: Callable[[], float]) -> None:
        self._get_time_s, self._current_bucket = get_time_s, 0
        self._totals: Counter[int] = Counter()
        self._buckets: defaultdict[int, Counter[int]] = defaultdict(Counter)

    def add_bytes(self, sensor_index: int, size_bytes: int, age: int) -> None:
        self._expire_buckets()
        if size_bytes > 0 and age < BUCKET_COUNT:
            self._buckets[self._current_bucket - age][sensor_index] += size_bytes
            self._totals[sensor_index] += size_bytes

    def get_totals(self) -> Counter[int]:
        self._expire_buckets()
        return self._totals

    def get_counts_by_age(self) -> dict[int, Counter[int]]:
        self._expire_buckets()
        return {self._current_bucket - bucket: sizes for bucket, sizes in self._buckets.items()}

    def _expire_buckets(self) -> None:
        """The current bucket never decreases, so no age is negative: a partner would reject that."""
        if (current := int(self._get_time_s() // BUCKET_DURATION_S)) > self._current_bucket:
            self._current_bucket = current
            for bucket in [bucket for bucket in self._buckets if bucket <= current - BUCKET_COUNT]:
                self._totals -= self._buckets.pop(bucket)


class RadioMeter:
    """`use` has the figures as of the last `update_use`. Only its occupancy counts revoked sensors."""

    def __init__(self, bits_per_second: float, get_time_s: Callable[[], float]) -> None:
        self._bits_per_second, self._get_time_s = bits_per_second, get_time_s
        self._start_s = self._period_start_s = get_time_s()
        self._period_bytes: Counter[int] = Counter()
        self._own_counts, self._partner_counts = _HourlyCounts(get_time_s), _HourlyCounts(get_time_s)
        # By district: what this standby has not yet sent to the primary.
        self._unsent_counts: dict[int, _HourlyCounts] = defaultdict(lambda: _HourlyCounts(get_time_s))
        self._last_unanswered: dict[int, Unanswered] = {}
        self._unanswered_counts = _HourlyCounts(get_time_s)
        self._sensor_districts: Mapping[int, ServedDistrict] = {}
        self._partners: set[tuple[int, str | None]] = set()
        self.use = RadioUse()
        self.total_bytes = 0

    def set_sensors(self, sensor_districts: Mapping[int, ServedDistrict]) -> None:
        """Set the active sensors. A district's former gateway takes a part of the hour's count with it."""
        partners = {
            (district.index, district.partner if record and record.is_enrolled else None)
            for district in set(sensor_districts.values())
            for record in [district.partner_record]
        }
        if not partners <= self._partners:
            self._start_s = self._get_time_s()
        self._sensor_districts, self._partners = sensor_districts, partners
        self._update_hourly_use()

    def add_bytes(self, sensor_index: int, size_bytes: int, listening_bytes: int = 0) -> None:
        """`listening_bytes` count toward the sensor's hourly budget, but do not occupy the channel."""
        self._add_hourly_bytes(sensor_index, size_bytes + listening_bytes, 0)
        self._period_bytes[sensor_index] += size_bytes
        self.total_bytes += size_bytes

    def add_unanswered(self, sensor_index: int, airtime: Unanswered, hourly_budget_s: float) -> None:
        """A repeated serial adds only its increase.

        `airtime` is unverifiable, so a sensor's total is capped at `hourly_budget_s` per hour.
        """
        last, self._last_unanswered[sensor_index] = self._last_unanswered.get(sensor_index), airtime
        counted_bytes = last.size_bytes if last and last.serial == airtime.serial else 0
        budget_bytes = int(hourly_budget_s * self._bits_per_second / 8)
        remaining_bytes = budget_bytes - self._unanswered_counts.get_totals()[sensor_index]
        size_bytes = min(airtime.size_bytes - counted_bytes, remaining_bytes)
        self._unanswered_counts.add_bytes(sensor_index, size_bytes, airtime.age_minutes)
        self._add_hourly_bytes(sensor_index, size_bytes, airtime.age_minutes)

    def add_standby_use(self, message: StandbyRadioUse) -> None:
        for age, sizes in message.sizes_bytes.items():
            for index, size_bytes in sizes.items():
                if (district := self._sensor_districts.get(index)) and district.index == message.district:
                    self._partner_counts.add_bytes(index, min(size_bytes, MAX_STANDBY_BYTES), age)

    def take_standby_use(self, district_index: int) -> StandbyRadioUse | None:
        if (counts := self._unsent_counts.pop(district_index, None)) is None:
            return None
        sizes_bytes = {age: dict(sizes) for age, sizes in counts.get_counts_by_age().items()}
        return StandbyRadioUse(district_index, sizes_bytes)

    def get_hourly_bytes(self, sensor_index: int) -> int:
        return self._own_counts.get_totals()[sensor_index]

    def update_use(self, round_period_s: float, channel_count: int) -> None:
        """An interval much shorter than `round_period_s`, as after a command, is joined to the next."""
        now_s = self._get_time_s()
        if (duration_s := now_s - self._period_start_s) >= 0.9 * round_period_s:
            sizes = self._select_active(self._period_bytes).values()
            occupancy = 8 * self._period_bytes.total() / self._bits_per_second / (channel_count * duration_s)
            self.use = RadioUse(
                len(sizes), sum(sizes), max(sizes, default=0), min(occupancy, MAX_CHANNEL_OCCUPANCY)
            )
            self._period_bytes.clear()
            self._period_start_s = now_s
        self._update_hourly_use()

    def _update_hourly_use(self) -> None:
        own = self._select_active(self._own_counts.get_totals())
        combined = Counter(self._select_active(self._partner_counts.get_totals()))
        combined.update(own)
        top_bytes = {
            index: own[index]
            for group in (own, [index for index in own if not self._sensor_districts[index].is_primary])
            for index in heapq.nlargest(TOP_SENSOR_COUNT, group, key=own.__getitem__)
        }
        self.use = replace(
            self.use,
            hourly_bytes=sum(own.values()),
            hourly_max_sensor_bytes=max(combined.values(), default=0),
            hourly_top_bytes=top_bytes,
            is_hour_complete=self._get_time_s() - self._start_s >= WINDOW_S,
        )

    def _add_hourly_bytes(self, sensor_index: int, size_bytes: int, age: int) -> None:
        self._own_counts.add_bytes(sensor_index, size_bytes, age)
        if (district := self._sensor_districts.get(sensor_index)) and not district.is_primary:
            self._unsent_counts[district.index].add_bytes(sensor_index, size_bytes, age)

    def _select_active(self, sizes_bytes: Mapping[int, int]) -> dict[int, int]:
        return {index: size for index, size in sizes_bytes.items() if index in self._sensor_districts}
