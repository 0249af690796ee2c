"""Derives each district's alarm rule for a set rate of false alarms (journal/operating-point.md).

A leak does not stop by itself, so a sound counts as a false alarm if it ended without a leak label, or has a
no-leak label. A sensor's peak is the highest score that such a sound kept for the nights of an alarm, less
its district's offset. The threshold is a quantile of the peaks, without those that are implausibly loud.

An alarm rule has a threshold T for 3 nights. For n nights, up to 14, a positive T falls to `T * (1 - ((n - 3)
/ 11)**2)`, rounded up to a bin, so no rule hides a leak above 0. Sensors without any night count toward the
80% of a release for 3 days, and those of a regional outage do not. From 30 sensors on, T follows the seasons:
the fleet's latest median score, and by up to 2 more a district's lower quartile.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.field.background import compute_offsets
from maskvote.field.nights import (
    BINS_PER_SCORE_UNIT,
    HISTORY_NIGHT_COUNT,
    QUIET_NIGHT_COUNT,
    RULE_NIGHT_COUNT,
    THRESHOLD_BIN,
    AlarmRule,
)
from maskvote.protocol.field_messages import LabelValue

DEFAULT_FALSE_ALARMS_PER_1000 = 0.1  # sensors and night: 20 a night from 200,000 sensors
BIN_COUNT = 256
MIN_THRESHOLD_BIN = THRESHOLD_BIN - 2 * BINS_PER_SCORE_UNIT
# Of the trusted leak clips that the release detects, the first share stays above the threshold. It may fall
# to the second only at scores that MIN_SUPPORT_SHARE of the sensors reach: more than can be lying.
KEPT_LEAK_SHARES = 0.9, 0.7
MIN_SUPPORT_SHARE = 0.16
# Scores are log odds, so sounds without a leak get about e times rarer with each unit above 0. The envelope
# allows a slower decay, over TAIL_LENGTH, from each band of BAND_WIDTH bins to all higher ones.
TAIL_LENGTH, BAND_WIDTH = 1.25 * BINS_PER_SCORE_UNIT, BINS_PER_SCORE_UNIT // 2
MIN_EXPECTED_ALARM_COUNT = 5  # at the set rate, for the reports to tell one rule from another
EDGE_NIGHT_COUNT = 2 * QUIET_NIGHT_COUNT + RULE_NIGHT_COUNT - 1  # of a history, on which no peak starts
RATE_TOLERANCE = 2.0  # The operator is told if the reported rate exceeds the setting by this factor.

Bins = NDArray[np.uint8]
Counts = NDArray[np.float64]


class OperatingPoint(NamedTuple):
    """`rule` applies at an offset of 0. `is_limited`: the estimate, which counts all peaks, is too high."""

    rule: AlarmRule
    estimated_per_1000: float
    is_limited: bool


class NightHistory:
    """The reported nights, as [night, sensor] arrays, oldest first and without the nights that have no
    clip."""

    _bins: Bins
    _is_uncertain: NDArray[np.bool_]

    def __init__(self, bins: Bins, is_uncertain: NDArray[np.bool_], label_values: NDArray[np.uint8]) -> None:
        """The arguments are [sensor, night] arrays, latest night first."""
        order = np.argsort(bins == 0, axis=1, kind="stable")[:, ::-1]
        columns: list[NDArray[Any]] = [bins, is_uncertain, label_values]
        self._bins, self._is_uncertain, self._labels = (
            np.ascontiguousarray(np.take_along_axis(values, order, 1).T) for values in columns
        )
        self._levels = self._bins.astype(np.int16)

    def remove_offsets(
        self, districts: NDArray[np.int64], district_count: int, trusted_no_leak_bins: Bins
    ) -> list[int]:
        """Subtract each night's offset, and return each district's highest one in the nights of an alarm.

        Without `trusted_no_leak_bins`, the fleet's latest nights are the usual background.
        """
        usual_bins = trusted_no_leak_bins if len(trusted_no_leak_bins) else self._bins[-1][self._bins[-1] > 0]
        reference_bin = float(np.median(usual_bins)) if len(usual_bins) else THRESHOLD_BIN
        offsets = compute_offsets(self._bins, districts, district_count, reference_bin)
        self._levels = self._bins.astype(np.int16) - offsets[:, districts]
        return list(offsets[-RULE_NIGHT_COUNT:].max(axis=0).tolist())

    def count_sensor_nights(self) -> int:
        """Return the nights on which an alarm can start after quiet nights, and still be seen to end."""
        night_counts = np.count_nonzero(self._bins, axis=0)
        return int(np.maximum(night_counts - EDGE_NIGHT_COUNT, 0).sum())

    def get_supported_bin(self) -> int:
        """Return the highest bin that MIN_SUPPORT_SHARE of the sensors have reached in any night."""
        highest_bins = (self._levels * (self._bins > 0)).max(axis=0)
        return int(np.quantile(highest_bins, 1 - MIN_SUPPORT_SHARE, method="lower")) if self._bins.size else 0

    def get_held_bin(self) -> int:
        """Return the highest bin that MIN_SUPPORT_SHARE of the sensors have kept in the latest nights."""
        held_bins = (self._levels * (self._bins > 0))[-RULE_NIGHT_COUNT:].min(axis=0)
        return int(np.quantile(held_bins, 1 - MIN_SUPPORT_SHARE, method="lower")) if self._bins.size else 0

    def count_peaks(self) -> Counts:
        """Return the number of sensors whose peak is in each bin."""
        is_clear = (self._bins > 0) & ~self._is_uncertain
        lows, highs = (np.where(is_clear, self._levels, np.int16(fill)) for fill in (0, 2 * BIN_COUNT))
        held = _reduce_runs(np.minimum, lows, RULE_NIGHT_COUNT)
        labels = _reduce_runs(np.maximum, self._labels.astype(np.int16), RULE_NIGHT_COUNT)
        quiet, peaks = _reduce_runs(np.maximum, highs, QUIET_NIGHT_COUNT), np.zeros(held.shape[1], np.int16)
        # A sound has ended at a score that is no leak's, or that is usual in this fleet.
        usual_bin = max(THRESHOLD_BIN, int(np.quantile(lows[-1], 0.75))) if lows.size else THRESHOLD_BIN
        for start in range(QUIET_NIGHT_COUNT, len(held)):
            quiet_bins = np.minimum(held[start] - 1, usual_bin)
            has_started = (quiet[: start - QUIET_NIGHT_COUNT + 1] <= quiet_bins).any(axis=0)
            has_ended = (quiet[start + RULE_NIGHT_COUNT :] <= quiet_bins).any(axis=0)
            is_false = has_started & (has_ended | (labels[start] == LabelValue.NO_LEAK))
            peaks = np.maximum(peaks, held[start] * is_false)
        # A repair order may cover only a part of the leak's nights.
        peaks = peaks[(peaks > 0) & (labels != LabelValue.LEAK).all(axis=0)]
        return np.bincount(np.minimum(peaks, BIN_COUNT - 1), minlength=BIN_COUNT).astype(np.float64)


def limit_to_envelope(peak_counts: Counts) -> Counts:
    """Return `peak_counts` without the loud peaks that the fainter ones do not make plausible.

    Lying sensors can add peaks but remove few, so every band bounds the true counts of all higher bands.
    """
    limited, bound = peak_counts.copy(), math.inf
    for start in range(THRESHOLD_BIN + 1, BIN_COUNT, BAND_WIDTH):
        band = limited[start : start + BAND_WIDTH]
        if (count := band.sum()) > bound:
            band *= bound / count
        bound = min(bound, count + math.sqrt(count) + 1) * math.exp(-BAND_WIDTH / TAIL_LENGTH)
    return limited


def can_resolve_rate(sensor_count: int, false_alarms_per_1000: float) -> bool:
    """Whether full histories of `sensor_count` sensors can tell one rule from another at this rate."""
    sensor_nights = sensor_count * (HISTORY_NIGHT_COUNT - EDGE_NIGHT_COUNT)
    return false_alarms_per_1000 * sensor_nights / 1000 >= MIN_EXPECTED_ALARM_COUNT


def get_threshold_limits(trusted_leak_bins: Bins) -> list[int]:
    """Return the highest threshold for each of KEPT_LEAK_SHARES."""
    detected = np.sort(trusted_leak_bins[trusted_leak_bins > THRESHOLD_BIN])
    if not len(detected):
        return [THRESHOLD_BIN] * len(KEPT_LEAK_SHARES)
    return [int(detected[int((1 - share) * len(detected))]) - 1 for share in KEPT_LEAK_SHARES]


def derive_operating_point(
    history: NightHistory, trusted_leak_bins: Bins, false_alarms_per_1000: float, current: AlarmRule
) -> OperatingPoint | None:
    """Return the lowest threshold that meets the set rate, or None if the reports cannot tell."""
    lowest_limit, highest_limit = get_threshold_limits(trusted_leak_bins)
    limit_bin = min(max(lowest_limit, history.get_supported_bin()), highest_limit)
    current_bin = current.threshold_bin
    peak_counts, sensor_nights = history.count_peaks(), history.count_sensor_nights()
    allowed_count, lowest_bin = false_alarms_per_1000 * sensor_nights / 1000, MIN_THRESHOLD_BIN
    plausible_counts = limit_to_envelope(peak_counts)
    alarm_counts = plausible_counts.sum() - plausible_counts.cumsum()  # by threshold
    if allowed_count < MIN_EXPECTED_ALARM_COUNT:
        # A small sample can show that a rule is too lax, but not that a laxer one would do.
        if current_bin <= limit_bin and alarm_counts[current_bin] < MIN_EXPECTED_ALARM_COUNT:
            return None
        allowed_count, lowest_bin = max(allowed_count, 1), current_bin
    threshold_bin = next(
        (index for index in range(lowest_bin, limit_bin) if alarm_counts[index] <= allowed_count), limit_bin
    )
    # Steady backgrounds never end, so no peak shows that a threshold is below them.
    if threshold_bin < min(THRESHOLD_BIN, history.get_held_bin()):
        threshold_bin = THRESHOLD_BIN
    rate = 1000 * float(peak_counts[threshold_bin + 1 :].sum()) / max(1, sensor_nights)
    rule = AlarmRule(threshold_bin, RULE_NIGHT_COUNT)
    return OperatingPoint(rule, rate, rate > RATE_TOLERANCE * false_alarms_per_1000)


def _reduce_runs(function: np.ufunc, values: NDArray[np.int16], length: int) -> NDArray[np.int16]:
    """Return `function` over each run of `length` nights, by the run's first night."""
    stop = len(values) - length + 1
    return np.asarray(function.reduce([values[start : stop + start] for start in range(length)]))
