"""Compares a staged release with the deployed one on the same clips (journal/staged-releases.md).

Each sensor contributes one difference per group of clips. The estimate is their trimmed mean, which drops as
many sensors from each end as could be lying, so it lies within the range of the honest differences. Its
standard error is that of Yuen (1974), "The two-sample trimmed t for unequal population variances".
"""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import bdtrc

from maskvote.protocol.stages import Decision, FieldComparison, PairedRates

LIAR_SHARE = 0.1
LIAR_EXCESS_PROBABILITY = 0.01  # that a random sample has more liars than are trimmed
MIN_KEPT_SENSOR_COUNT = 4
# Two gateways can withhold a district's reports selectively, so it has at most the larger of this share of
# a group and this multiple of the median district's sensors.
MAX_DISTRICT_SHARE, MAX_DISTRICT_FACTOR = 0.1, 2
# Liars never sleep, so a verdict needs the first share of the sample, or the second once all could wake.
FULL_TURNOUT, MIN_TURNOUT = 0.9, 0.6
# In points. Trimming about halves a real loss, and liars shift an equal release by up to 1 point.
MAX_ACCURACY_LOSS, MAX_ALARM_INCREASE = 1.5, 5.0
STANDARD_ERROR_COUNT = 2


class ClipGroup(IntEnum):
    """The first two have imported labels, and the next two the sensor's own."""

    NO_LEAK = 0
    LEAK = 1
    OWN_NO_LEAK = 2
    OWN_LEAK = 3
    ALARMS = 4


COUNTS_SHAPE = len(ClipGroup), 3  # clips, and positives under the deployed and the staged release


class SampleCounts(NamedTuple):
    """One row per sampled sensor, in random order. `counts` is int[n, *COUNTS_SHAPE].

    `is_uniform` is False for a sensor that is in the sample only because it has labels.
    """

    counts: NDArray[np.int64]
    districts: NDArray[np.int64]
    is_uniform: NDArray[np.bool_]


class Assessment(NamedTuple):
    """Without a `decision`, `reason` says what is missing."""

    decision: Decision | None
    reason: str


def count_possible_liars(sensor_count: int) -> int:
    tails = bdtrc(np.arange(sensor_count + 1), sensor_count, LIAR_SHARE)
    return int(np.argmax(tails <= LIAR_EXCESS_PROBABILITY))


def _limit_districts(districts: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Select the first sensors of each district. It precedes the reports, so no gateway chooses them."""
    order = np.argsort(districts, kind="stable")
    _, starts, sizes = np.unique(districts[order], return_index=True, return_counts=True)
    limit = max(
        MAX_DISTRICT_SHARE * len(districts), MAX_DISTRICT_FACTOR * np.median(sizes if len(sizes) else 0)
    )
    is_selected = np.empty(len(districts), np.bool_)
    is_selected[order] = np.arange(len(districts)) - np.repeat(starts, sizes) < limit
    return is_selected


def _estimate_change(counts: NDArray[np.int64], trimmed_count: int) -> PairedRates:
    """`counts` is int[n, 3], for sensors that have clips."""
    if not len(counts):
        return PairedRates()
    rates = 100 * counts[:, 1:] / counts[:, :1]
    deployed_rate, staged_rate = rates.mean(axis=0).round(2).tolist()
    if (kept_count := len(rates) - 2 * trimmed_count) < MIN_KEPT_SENSOR_COUNT:
        return PairedRates(len(rates), deployed_rate, staged_rate)
    differences = np.sort(rates[:, 1] - rates[:, 0])
    kept = differences[trimmed_count:][:kept_count]
    winsorized_variance = differences.clip(kept[0], kept[-1]).var()
    error = math.sqrt(len(rates) * winsorized_variance / (kept_count * (kept_count - 1)))
    return PairedRates(len(rates), deployed_rate, staged_rate, round(float(kept.mean()), 2), round(error, 2))


def compare_releases(sample: SampleCounts) -> FieldComparison:
    is_counted = _limit_districts(sample.districts)
    counts, is_uniform = sample.counts[is_counted], sample.is_uniform[is_counted]
    paired_count = int(np.count_nonzero(counts[:, :, 0].any(axis=1)))

    def compare_group(group: ClipGroup) -> PairedRates:
        has_clips = counts[:, group, 0] > 0
        if group in (ClipGroup.NO_LEAK, ClipGroup.LEAK):  # Only the operator's labels admit a sensor.
            pool_size = math.ceil(np.count_nonzero(has_clips) * len(counts) / max(paired_count, 1))
        else:  # Every liar can claim such clips.
            has_clips, pool_size = has_clips & is_uniform, int(np.count_nonzero(is_uniform))
        return _estimate_change(counts[has_clips, group], count_possible_liars(pool_size))

    def compare_class(imported_group: ClipGroup, own_group: ClipGroup) -> PairedRates:
        options = compare_group(imported_group), compare_group(own_group)
        usable = (rates for rates in options if rates.change is not None)
        return next(usable, max(options, key=lambda rates: rates.sensor_count))

    return FieldComparison(
        len(counts),
        paired_count,
        compare_class(ClipGroup.LEAK, ClipGroup.OWN_LEAK),
        compare_class(ClipGroup.NO_LEAK, ClipGroup.OWN_NO_LEAK),
        compare_group(ClipGroup.ALARMS),
    )


def assess_stage(comparison: FieldComparison, is_last: bool, has_settled: bool) -> Assessment:
    """`has_settled`: every reachable sensor of the sample has had the time to report."""
    leak, no_leak, alarms = comparison.leak, comparison.no_leak, comparison.alarms
    turnout = f"{comparison.paired_count:,} of {comparison.sample_size:,} sampled sensors have reported"
    if comparison.paired_count < (MIN_TURNOUT if has_settled else FULL_TURNOUT) * comparison.sample_size:
        return Assessment(None, turnout)
    # (description, worsening in points, its standard error, its limit)
    findings: list[tuple[str, float, float, float]] = []
    if leak.change is not None or no_leak.change is not None:  # A class without an estimate counts as equal.
        loss = ((no_leak.change or 0.0) - (leak.change or 0.0)) / 2
        error = math.hypot(leak.standard_error or 0.0, no_leak.standard_error or 0.0) / 2
        description = f"labelled accuracy changed by {0 - loss:+.1f} points"
        findings.append((description, loss, error, MAX_ACCURACY_LOSS))
    if alarms.change is not None:
        description = f"the share of suspect clips changed by {alarms.change:+.1f} points"
        findings.append((description, alarms.change, alarms.standard_error or 0.0, MAX_ALARM_INCREASE))
    if not findings:
        return Assessment(None, f"{turnout}, too few for a comparison")
    for description, value, error, limit in findings:
        if value > max(limit, STANDARD_ERROR_COUNT * error):
            return Assessment("stop", f"{description} at the sampled sensors")
    gaps = [
        f"too few have {name} labels"
        for name, rates in (("leak", leak), ("no_leak", no_leak))
        if rates.change is None
    ]
    reason = "; ".join([*(finding[0] for finding in findings), *gaps])
    if not is_last:
        return Assessment("widen", reason)
    if any(value > limit for _, value, _, limit in findings):
        return Assessment(None, f"{reason}; chance can explain that")
    return Assessment("deploy", reason)
