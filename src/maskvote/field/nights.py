"""From the scores of clips to the scores of nights, and from those to a sensor's alarm state."""

from collections.abc import Callable, Sequence
from itertools import accumulate, takewhile

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.protocol.field_messages import (
    MAX_RULE_NIGHT_COUNT,
    MAX_TIME_S,
    NIGHT_LENGTH_S,
    AlarmRule,
    AlarmState,
)

BINS_PER_SCORE_UNIT = 8
THRESHOLD_BIN = 128  # the highest bin of a score that the release does not call a leak
QUIET_NIGHT_COUNT = 2  # consecutive quiet nights that end an alarm
# So many nights that the release calls a leak start an alarm under any rule, so a forged one only delays it.
BACKSTOP_NIGHT_COUNT = 14
# Applies until the fleet has reported enough nights for the cloud to derive a rule.
DEFAULT_RULE = AlarmRule(THRESHOLD_BIN, MAX_RULE_NIGHT_COUNT)
# Defers the start of leak alarms and the end of all alarms, until a rule is derived for a new release.
DEFERRING_RULE = AlarmRule(254, MAX_RULE_NIGHT_COUNT)
# Precedes every index. After a reset of the clock to 1970, the earlier nights have negative ones.
NO_NIGHT = -(2**31)


class Night(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The clips of one UTC day: the first one's time, and what more than half of them reach."""

    time_s: int
    score_bin: int
    is_uncertain: bool

    @property
    def index(self) -> int:
        return self.time_s // NIGHT_LENGTH_S


class ClockEpoch(msgspec.Struct, frozen=True, array_like=True):
    """The series of nights since a recorder's dates stepped for the `number`th time.

    Its first and last index include `shift_nights`, which puts the clips' times on the sensor's clock.
    `step_s` and `step_nights` are those of the latest ClipPosition.
    """

    number: int = 0
    first_night: int = 0
    last_night: int = MAX_TIME_S
    shift_nights: int = 0
    step_s: int = 0
    step_nights: int = 0


def compute_score_bins(scores: NDArray[np.floating], threshold: float) -> NDArray[np.uint8]:
    """Return bins from 1 to 255, relative to a release's per-clip `threshold`."""
    bins = np.ceil((scores.astype(np.float64) - threshold) * BINS_PER_SCORE_UNIT) + THRESHOLD_BIN
    return np.asarray(np.clip(bins, 1, 255), np.uint8)


def get_score_margin(score_bin: float) -> float:
    """Return how far the upper edge of a bin is above the release's per-clip threshold."""
    return (score_bin - THRESHOLD_BIN) / BINS_PER_SCORE_UNIT


def summarize_nights(
    times_s: NDArray[np.int64], bins: NDArray[np.uint8], is_uncertain: NDArray[np.bool_], max_count: int
) -> list[Night]:
    """Return the latest `max_count` nights that have clips, oldest first. A leak is heard all night."""
    indexes, nights = times_s // NIGHT_LENGTH_S, []
    for index in np.unique(indexes)[-max_count:]:
        rows = np.flatnonzero(indexes == index)
        median_bin = np.sort(bins[rows])[(len(rows) - 1) // 2]
        is_mostly_uncertain = 2 * np.count_nonzero(is_uncertain[rows]) > len(rows)
        nights.append(Night(int(times_s[rows].min()), int(median_bin), bool(is_mostly_uncertain)))
    return nights


def shift_rule(rule: AlarmRule, offset: int) -> AlarmRule:
    """Return the rule of a district whose scores lie `offset` bins higher."""
    return AlarmRule(min(max(rule.threshold_bin + offset, 0), 255), rule.night_count)


def compute_run_threshold(rule: AlarmRule, night_count: int) -> int:
    """Return the bin that `night_count` consecutive nights must exceed, for rule.night_count or more.

    Few other sounds last as long as a leak, so a fainter one suffices with each further night.
    """
    drop = max(0, rule.threshold_bin - THRESHOLD_BIN)
    extra_count = min(night_count, BACKSTOP_NIGHT_COUNT) - rule.night_count
    return rule.threshold_bin - drop * extra_count**2 // (BACKSTOP_NIGHT_COUNT - rule.night_count) ** 2


def find_alarm_change(
    state: AlarmState, nights: Sequence[Night], rule: AlarmRule
) -> tuple[AlarmState, list[Night]] | None:
    """Return the new state and the nights that cause it, latest first, or None if `state` continues.

    An uncertain night says nothing about a leak, so it can start only an UNCERTAIN alarm, and ends none.
    """

    def list_latest_run(condition: Callable[[Night], bool]) -> list[Night]:
        return list(takewhile(condition, reversed(nights)))

    def is_quiet(night: Night) -> bool:
        return night.score_bin <= rule.threshold_bin and not night.is_uncertain

    if state is AlarmState.LEAK:
        if nights and nights[-1].score_bin > THRESHOLD_BIN:
            return None
    else:
        certain_nights = list_latest_run(lambda night: not night.is_uncertain)
        lowest_bins = list(accumulate((night.score_bin for night in certain_nights), min))
        for count in range(len(certain_nights), rule.night_count - 1, -1):
            if lowest_bins[count - 1] > compute_run_threshold(rule, count):
                return AlarmState.LEAK, certain_nights[:count]
    suspect_nights = list_latest_run(lambda night: not is_quiet(night))
    quiet_nights = list_latest_run(is_quiet)
    if len(suspect_nights) >= MAX_RULE_NIGHT_COUNT and state is AlarmState.CLEAR:
        return AlarmState.UNCERTAIN, suspect_nights
    # The threshold of DEFERRING_RULE would make every certain night quiet.
    if len(quiet_nights) >= QUIET_NIGHT_COUNT and state is not AlarmState.CLEAR and rule != DEFERRING_RULE:
        return AlarmState.CLEAR, quiet_nights
    return None
