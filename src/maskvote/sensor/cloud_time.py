"""A sensor's samples of the cloud's time, which relate its clips to imported labels."""

from collections.abc import Collection

import msgspec

from maskvote.field.clock_offsets import CLOCK_TOLERANCE_S, TimeSample
from maskvote.protocol.field_messages import NIGHT_LENGTH_S
from maskvote.sensor.state import SensorStore

TIME_SAMPLE_TABLE = "time_samples"
MAX_SAMPLE_COUNT, MAX_OFFSET_COUNT = 8, 256
MAX_SAMPLE_DELAY_S = 100  # of a reply, below CLOCK_TOLERANCE_S so that it never looks like a clock error
SAMPLE_INTERVAL_S, UNCONFIRMED_SAMPLE_INTERVAL_S = NIGHT_LENGTH_S, 600

GatewayKey = tuple[int, int]  # (index, generation)


class _SampleRow(msgspec.Struct, array_like=True):
    """The samples up to the number `untrusted_count` may be from a gateway that has been replaced.

    `sources` has the gateways that have reported each offset other than 0.
    """

    samples: list[TimeSample] = []
    untrusted_count: int = 0
    sources: dict[int, set[GatewayKey]] = {}


class CloudTime:
    __slots__ = ("_row", "_sampled_s", "_store")

    def __init__(self, store: SensorStore) -> None:
        self._store, self._row = store, store.load_row(TIME_SAMPLE_TABLE, _SampleRow) or _SampleRow()
        self._sampled_s: tuple[float, float] | None = None  # both clocks at this boot's latest sample

    @property
    def samples(self) -> list[TimeSample]:
        return self._row.samples

    @property
    def untrusted_count(self) -> int:
        return self._row.untrusted_count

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
    def is_confirmed(self) -> bool:
        """Whether the last two samples agree, and the wall clock has not stepped since."""
        offsets_s = [0, *(sample.offset_s for sample in self.samples)]
        return self._get_sample_age_s() is not None and offsets_s[-1] == offsets_s[-2]

    @property
    def needs_sample(self) -> bool:
        age_s = self._get_sample_age_s()
        interval_s = SAMPLE_INTERVAL_S if self.is_confirmed else UNCONFIRMED_SAMPLE_INTERVAL_S
        return age_s is None or age_s >= interval_s

    def needs_second_source(self, gateway: GatewayKey) -> bool:
        """An offset that two gateways have reported outlasts the replacement of either."""
        sources = self._row.sources.get(self.offset_s, ())
        return len(sources) == 1 and gateway not in sources

    def is_trusted(self, offset_s: int | None) -> bool:
        return offset_s == 0 or offset_s in self._row.sources

    def add_sample(self, time_s: int, source: GatewayKey) -> None:
        """`time_s` is the present on the cloud's clock."""
        wall_s, duration_s = self._read_clocks()
        offset_s = int(wall_s) - time_s
        offset_s = next(
            value for value in (0, self.offset_s, offset_s) if abs(value - offset_s) <= CLOCK_TOLERANCE_S
        )
        if offset_s and source not in (sources := self._row.sources.get(offset_s, set())):
            kept = list(self._row.sources.items())[1 - MAX_OFFSET_COUNT :]
            self._row.sources = dict([*kept, (offset_s, sources | {source})])
            self.save_row()
        if self.needs_sample or offset_s != self.offset_s:
            sample = TimeSample(self.sample_count + 1, time_s, offset_s)
            self._row.samples = [*self.samples, sample][-MAX_SAMPLE_COUNT:]
            self._sampled_s = wall_s, duration_s
            self.save_row()

    def discard_samples(self, gateways: Collection[GatewayKey]) -> None:
        """Keep trusting an offset that two gateways have reported, or one of the remaining `gateways`."""
        sources = {
            offset_s: keys
            for offset_s, keys in self._row.sources.items()
            if len(keys) > 1 or not keys.isdisjoint(gateways)
        }
        self._row, self._sampled_s = _SampleRow([], self.sample_count, sources), None
        self.save_row()

    def save_row(self) -> None:
        self._store.save_row(TIME_SAMPLE_TABLE, self._row)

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
