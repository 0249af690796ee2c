"""A staged release goes to a random sample of the fleet first, whose scores decide on the rest."""

from typing import Literal

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from maskvote.model.public_random import generate_words

Decision = Literal["widen", "deploy", "stop"]


class Stage(msgspec.Struct, frozen=True, array_like=True):
    """The sample is fixed when the stage begins, so later labels and enrollments add no sensor to it.

    Its uniform part has those of the first `sensor_count` sensors whose rank is below the first of the
    `rank_limits`. `labelled_sensors` is the rest, as ascending uint32. Only a stage of maskvote 0.4.0 has no
    `sensor_count`, and higher limits for the two labelled strata.
    """

    release_number: int
    seed: int
    rank_limits: tuple[int, int, int]
    sensor_count: int | None = None
    labelled_sensors: bytes = b""

    def select_uniform_sensors(self, sensors: ArrayLike) -> NDArray[np.bool_]:
        is_enrolled = self.sensor_count is None or np.less(sensors, self.sensor_count)
        return np.asarray((compute_ranks(self.seed, sensors) < self.rank_limits[0]) & is_enrolled)

    def select_sensors(self, sensors: ArrayLike, strata: ArrayLike) -> NDArray[np.bool_]:
        if self.sensor_count is None:
            return np.asarray(
                compute_ranks(self.seed, sensors) < np.take(self.rank_limits, np.asarray(strata))
            )
        labelled, indexes = np.frombuffer(self.labelled_sensors, "<u4"), np.asarray(sensors, np.uint32)
        is_listed = labelled.searchsorted(indexes, "right") > labelled.searchsorted(indexes)
        return np.asarray(self.select_uniform_sensors(sensors) | is_listed)


def compute_ranks(seed: int, sensors: ArrayLike) -> NDArray[np.int64]:
    return (generate_words(seed, sensors) >> np.uint64(32)).astype(np.int64)


class PairedRates(msgspec.Struct, frozen=True):
    """The percentage of clips that each release calls a leak, as a mean over `sensor_count` sensors.

    Lying sensors can move these, so they can only make a release wait for approval.
    """

    sensor_count: int = 0
    deployed_rate: float | None = None
    staged_rate: float | None = None


class RobustChange(msgspec.Struct, frozen=True):
    """The staged release's figure less the deployed one's. `sensor_count` remain after the trim."""

    points: float
    standard_error: float
    sensor_count: int


class FieldComparison(msgspec.Struct, frozen=True):
    """`paired_count` of the sample's sensors have reported the same clips under both releases.

    `alarms` has all clips without a leak label, and counts uncertain ones as leaks. `accuracy_change`
    is that of the balanced accuracy. It and `alarm_change` are None if the sensors are too few.

    `plain_accuracy_change` has no trim. `lowest_accuracy_change` omits only the most favorable sensors, as
    many as could be lying, and is None if too few remain. `leak_holder_percent` of the uniform sample have
    reported labelled leak clips. `highest_accuracy_change` is `accuracy_change` without the least favorable
    sensors, as many as could be lying. These four are None in a verdict of maskvote 0.4.0.

    With `is_alarm_change_disputed`, the sample shows a rise beyond the limit only with the cap on large
    districts, which raises the share of any liars in the small ones, or only without it. That cap omits
    `capped_count` sampled sensors from `sample_size`.
    """

    sample_size: int
    paired_count: int
    leak: PairedRates
    no_leak: PairedRates
    alarms: PairedRates
    accuracy_change: RobustChange | None = None
    alarm_change: RobustChange | None = None
    plain_accuracy_change: RobustChange | None = None
    lowest_accuracy_change: RobustChange | None = None
    leak_holder_percent: float | None = None
    highest_accuracy_change: RobustChange | None = None
    is_alarm_change_disputed: bool = False
    capped_count: int = 0

    def describe_turnout(self) -> str:
        """Return a noun phrase with the counts."""
        text = f"{self.paired_count:,} of {self.sample_size:,} sampled sensors"
        if not self.capped_count:
            return text
        total_count = self.sample_size + self.capped_count
        return f"{text} (the sample has {total_count:,} before the cap on large districts)"


class StageVerdict(msgspec.Struct, frozen=True):
    """The end of a stage. `decision` is None if an operator's command ended it."""

    release_number: int
    decision: Decision | None
    reason: str
    comparison: FieldComparison
