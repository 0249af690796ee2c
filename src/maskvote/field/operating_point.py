"""Derives the alarm rule that gives a set rate of false alarms (journal/operating-point.md).

Each candidate rule is replayed on the nights that the sensors report. A leak does not stop by itself, so an
alarm counts as false if it ended without a leak label, or has a no-leak label. Reports may be forged, so the
threshold stays below a limit that 10% of the sensors cannot raise far.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.field.nights import BINS_PER_SCORE_UNIT, QUIET_NIGHT_COUNT, THRESHOLD_BIN
from maskvote.protocol.field_messages import MAX_RULE_NIGHT_COUNT, AlarmRule, LabelValue

DEFAULT_FALSE_ALARMS_PER_1000 = 0.1  # sensors and night: 20 a night from 200,000 sensors
MIN_THRESHOLD_BIN = THRESHOLD_BIN - 2 * BINS_PER_SCORE_UNIT
# Of the trusted leak clips that the release detects, the first share stays above the threshold. It may fall
# to the second only at scores that MIN_SUPPORT_SHARE of the sensors reach: more than can be lying.
KEPT_LEAK_SHARES = 0.9, 0.7
MIN_SUPPORT_SHARE = 0.16
MIN_EXPECTED_ALARM_COUNT = 5  # at the set rate, for the reports to tell one rule from another
RATE_TOLERANCE = 1.3  # A rule within this factor of the setting is not replaced.

Bins = NDArray[np.uint8]


class OperatingPoint(NamedTuple):
    """`is_limited`: the threshold's limit keeps the estimate above the setting."""

    rule: AlarmRule
    estimated_per_1000: float
    is_limited: bool


class NightHistory:
    """The reported nights, as [night, sensor] arrays, oldest first and without the nights that have no
    clip."""

    def __init__(self, bins: Bins, is_uncertain: NDArray[np.bool_], label_values: NDArray[np.uint8]) -> None:
        """The arguments are [sensor, night] arrays, latest night first."""
        order = np.argsort(bins == 0, axis=1, kind="stable")[:, ::-1]
        self._bins, self._is_uncertain, self._labels = (
            np.ascontiguousarray(np.take_along_axis(values, order, 1).T)
            for values in (bins, is_uncertain, label_values)
        )
        self._night_counts, self._highest_bins = np.count_nonzero(bins, axis=1), bins.max(axis=1, initial=0)

    def count_sensor_nights(self, rule_night_count: int) -> int:
        """Return the nights on which an alarm can start after quiet nights, and still be seen to end."""
        return int(np.maximum(self._night_counts - (2 * QUIET_NIGHT_COUNT + rule_night_count - 1), 0).sum())

    def get_supported_bin(self) -> int:
        """Return the highest bin that MIN_SUPPORT_SHARE of the sensors have reached in any night."""
        return (
            int(np.quantile(self._highest_bins, 1 - MIN_SUPPORT_SHARE, method="lower"))
            if self._bins.size
            else 0
        )

    def estimate_rate(self, rule: AlarmRule) -> float:
        """Return the false leak alarms per 1,000 sensors and night, as nights.find_alarm_change raises
        them."""
        sensors = np.flatnonzero(self._highest_bins > rule.threshold_bin)
        leak_runs, quiet_runs, labels = np.zeros((3, len(sensors)), np.uint8)
        is_clear, is_open = np.zeros((2, len(sensors)), np.bool_)
        false_count = 0
        for night in range(len(self._bins)):
            bins, is_uncertain = self._bins[night, sensors], self._is_uncertain[night, sensors]
            is_above = bins > rule.threshold_bin
            leak_runs = (leak_runs + 1) * (is_above & ~is_uncertain)
            quiet_runs = (quiet_runs + 1) * (~is_above & ~is_uncertain & (bins > 0))
            labels = np.maximum(labels, self._labels[night, sensors] * is_above) * (is_open | (leak_runs > 0))
            is_open |= is_clear & (leak_runs >= rule.night_count)
            is_clear = (is_clear & ~is_open) | (quiet_runs >= QUIET_NIGHT_COUNT)
            false_count += int(np.count_nonzero(is_open & is_clear & (labels != LabelValue.LEAK)))
            is_open &= ~is_clear
        false_count += int(np.count_nonzero(is_open & (labels == LabelValue.NO_LEAK)))
        return 1000 * false_count / max(1, self.count_sensor_nights(rule.night_count))


def get_threshold_limit(history: NightHistory, trusted_leak_bins: Bins) -> int:
    detected = np.sort(trusted_leak_bins[trusted_leak_bins > THRESHOLD_BIN])
    if not len(detected):
        return THRESHOLD_BIN
    lowest, highest = (int(detected[int((1 - share) * len(detected))]) - 1 for share in KEPT_LEAK_SHARES)
    return min(max(lowest, history.get_supported_bin()), highest)


def derive_operating_point(
    history: NightHistory, trusted_leak_bins: Bins, false_alarms_per_1000: float, current: AlarmRule
) -> OperatingPoint | None:
    """Return the rule that finds most leaks at the set rate, or None if the reports cannot tell."""
    limit_bin = get_threshold_limit(history, trusted_leak_bins)
    sensor_nights = history.count_sensor_nights(MAX_RULE_NIGHT_COUNT)
    # A small fleet can show that a rule is too lax, but not that a laxer one would do.
    is_resolvable = false_alarms_per_1000 * sensor_nights >= 1000 * MIN_EXPECTED_ALARM_COUNT
    current_rate = history.estimate_rate(current)
    if current.threshold_bin <= limit_bin:
        if not is_resolvable and current_rate * sensor_nights < 1000 * MIN_EXPECTED_ALARM_COUNT:
            return None
        if 1 / RATE_TOLERANCE <= current_rate / false_alarms_per_1000 <= RATE_TOLERANCE:
            return OperatingPoint(current, current_rate, False)
    candidates, lowest_bin = [], MIN_THRESHOLD_BIN if is_resolvable else min(current.threshold_bin, limit_bin)
    for night_count in range(1 if is_resolvable else MAX_RULE_NIGHT_COUNT, MAX_RULE_NIGHT_COUNT + 1):
        # The rate is not monotonic: below most sensors' scores, alarms never end.
        for threshold_bin in range(limit_bin, lowest_bin - 1, -1):
            rate = history.estimate_rate(rule := AlarmRule(threshold_bin, night_count))
            if rate > false_alarms_per_1000:
                break
            candidates.append(OperatingPoint(rule, rate, False))
    if not candidates:
        strictest = AlarmRule(limit_bin, MAX_RULE_NIGHT_COUNT)
        return OperatingPoint(strictest, history.estimate_rate(strictest), True)
    return max(
        candidates,
        key=lambda point: (_estimate_recall(point.rule, trusted_leak_bins), point.estimated_per_1000),
    )


def _estimate_recall(rule: AlarmRule, trusted_leak_bins: Bins) -> float:
    """Return the share of leaks found in three nights, if half sound the same each night and half vary."""
    share = float(np.mean(trusted_leak_bins > rule.threshold_bin))
    run_probabilities = 1 - (1 - share) ** 3, share**2 * (2 - share), share**3
    return (share + run_probabilities[rule.night_count - 1]) / 2
