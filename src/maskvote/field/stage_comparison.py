"""Compares a staged release with the deployed one on the same clips (journal/staged-releases.md).

Each sensor contributes one difference to each figure. The estimate is their trimmed mean, which drops as
many sensors from each end as could be lying, so it lies within the range of the honest differences. Its
standard error is that of Yuen (1974), "The two-sample trimmed t for unequal population variances".

That trim also removes a real loss at few sites, and assumes that the liars are spread evenly. So it stops a
release only if a loss remains without the least favorable tenth of the fleet. To be deployed, a release must
also pass the one-sided bound of accuracy_bounds.py.
"""

import math
from collections.abc import Sequence
from enum import IntEnum
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from scipy.special import bdtrc

from maskvote.field.accuracy_bounds import (
    LIAR_SHARE,
    bound_accuracy_change,
    compute_possible_loss,
    compute_rates,
    estimate_accuracy_change,
    list_liar_masks,
)
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.stages import Decision, FieldComparison, PairedRates, RobustChange

LIAR_EXCESS_PROBABILITY = 0.01  # that a random sample has more liars than are trimmed
# After the trim: for an estimate, and for one of which only the sign counts
MIN_KEPT_SENSOR_COUNT, MIN_KEPT_COUNT_FOR_SIGN = 4, 2
# Two gateways can withhold a district's reports selectively, so it has at most the larger of this share of
# a group and this multiple of the median district's sensors.
MAX_DISTRICT_SHARE, MAX_DISTRICT_FACTOR = 0.1, 2
# Liars never sleep, so a verdict needs the first share of the sample, or the second once all could wake.
FULL_TURNOUT, MIN_TURNOUT = 0.9, 0.6
# In points. Trimming about halves a real loss, and liars shift an equal release by up to 1 point.
MAX_ACCURACY_LOSS, MAX_ALARM_INCREASE = 1.5, 5.0
STANDARD_ERROR_COUNT = 2
# In points, of compute_possible_loss. A release gains up to 2 more on the clips that it has trained on.
MAX_POSSIBLE_LOSS = 3.5


class ClipGroup(IntEnum):
    """The first two have imported labels, and the next two the sensor's own. PAIRED has every clip."""

    NO_LEAK = 0
    LEAK = 1
    OWN_NO_LEAK = 2
    OWN_LEAK = 3
    ALARMS = 4
    PAIRED = 5


COUNTS_SHAPE = len(ClipGroup), 3  # clips, and positives under the deployed and the staged release


class SampleCounts(NamedTuple):
    """One row per sampled sensor, in random order. `counts` is int[n, *COUNTS_SHAPE].

    `is_uniform` is False for a sensor that is in the sample only because it has labels.
    `label_strata` is uint8[n, 2]: the highest LabelValue of its recent imported labels, and of all.
    """

    counts: NDArray[np.int64]
    districts: NDArray[np.int64]
    is_uniform: NDArray[np.bool_]
    label_strata: NDArray[np.uint8]


class _TrimmedMean(NamedTuple):
    mean: float
    variance: float
    kept_count: int


class Assessment(NamedTuple):
    """Without a `decision`, `reason` says what is missing. With `needs_approval`, the sample has reported."""

    decision: Decision | None
    reason: str
    needs_approval: bool = False


class _Finding(NamedTuple):
    """`worsening` and its `limit` are in points."""

    description: str
    worsening: float
    change: RobustChange
    limit: float
    can_stop: bool

    @property
    def is_significant(self) -> bool:
        return _exceeds_limit(self.worsening, self.change.standard_error, self.limit)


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


def _trim_values(
    values: NDArray[np.float64], pool_size: int, min_kept_count: int = MIN_KEPT_SENSOR_COUNT
) -> _TrimmedMean | None:
    """`values` come from some of `pool_size` sensors. Return None if too few would remain."""
    trimmed_count = count_possible_liars(pool_size)
    if (kept_count := len(values) - 2 * trimmed_count) < min_kept_count:
        return None
    kept = np.sort(values)[trimmed_count:][:kept_count]
    variance = len(values) * values.clip(kept[0], kept[-1]).var() / (kept_count * (kept_count - 1))
    return _TrimmedMean(float(kept.mean()), float(variance), kept_count)


def _summarize_rates(counts: NDArray[np.int64]) -> PairedRates:
    rates = compute_rates(counts[counts[:, 0] > 0])
    return PairedRates(len(rates), *rates.mean(axis=0).round(2).tolist()) if len(rates) else PairedRates()


def _estimate_accuracy(
    counts: NDArray[np.int64], pools: Sequence[NDArray[np.bool_]], min_kept_count: int = MIN_KEPT_SENSOR_COUNT
) -> RobustChange | None:
    """`counts` is int[n, 2, 3], by label. No sensor can choose its pool, and each pool is trimmed by itself.

    A sensor contributes one value for both labels, so the trim removes it once and a shift of the threshold
    cancels out. The leak holders have their own pool, since they are outliers among the others.
    """
    has_clips = counts[:, :, 0] > 0
    groups = [(pool & has_clips.any(axis=1), int(np.count_nonzero(pool))) for pool in pools]
    groups = [
        (members, size)
        for members, size in groups
        if _trim_values(np.zeros(members.sum()), size, min_kept_count)
    ]
    if not groups:
        return None
    class_counts = sum(has_clips[members].sum(axis=0) for members, _ in groups)
    # A label that no sensor has counts as unchanged.
    values = np.diff(compute_rates(counts))[:, :, 0] @ ([-0.5, 0.5] / np.maximum(class_counts, 1))
    means = [_trim_values(members.sum() * values[members], size, min_kept_count) for members, size in groups]
    return _combine_means(list(filter(None, means)))


def _combine_means(means: Sequence[_TrimmedMean]) -> RobustChange:
    points, variance, kept_count = np.sum(means, axis=0).tolist()
    return RobustChange(round(points, 2), round(math.sqrt(variance), 2), round(kept_count))


class _LabelledEstimate(NamedTuple):
    """`change` is the result of _estimate_accuracy for `counts` and `pools`."""

    change: RobustChange | None
    counts: NDArray[np.int64]
    pools: Sequence[NDArray[np.bool_]]


def _estimate_highest_accuracy(
    estimate: _LabelledEstimate, is_uniform: NDArray[np.bool_]
) -> RobustChange | None:
    """Return the highest estimate if the liars oppose the release and their reports are dropped.

    The result is None if one placement leaves too few sensors. The pools keep their size, so the trim still
    removes any liars who vouch, and those by which the sample exceeds its expected share.
    """
    changes = []
    for is_liar in list_liar_masks(estimate.counts, is_uniform, is_vouching=False):
        counts = estimate.counts * ~is_liar[:, None, None]
        if (change := _estimate_accuracy(counts, estimate.pools, MIN_KEPT_COUNT_FOR_SIGN)) is None:
            return None
        changes.append(change)
    return max(changes, key=lambda change: change.points)


def compare_releases(sample: SampleCounts) -> FieldComparison:
    """The limit on districts bounds lying gateways, but raises the share of lying sensors in small districts.

    Invariant: the bounds that allow a deployment or a stop hold both with and without it.
    """
    is_counted = _limit_districts(sample.districts)
    limited = _compare_sensors(sample, is_counted)
    if is_counted.all():
        return limited
    whole = _compare_sensors(sample, np.ones_like(is_counted))
    lowest = [change for item in (limited, whole) if (change := item.lowest_accuracy_change)]
    highest = [change for item in (limited, whole) if (change := item.highest_accuracy_change)]
    rising = max(limited, whole, key=_rank_alarm_change)  # A tie keeps `limited`.
    return replace(
        limited,
        alarms=rising.alarms,
        alarm_change=rising.alarm_change,
        lowest_accuracy_change=max(lowest, key=compute_possible_loss) if len(lowest) == 2 else None,
        highest_accuracy_change=max(highest, key=attrgetter("points")) if len(highest) == 2 else None,
        is_alarm_change_disputed=_is_alarm_increase(limited) != _is_alarm_increase(whole),
        capped_count=whole.sample_size - limited.sample_size,
    )


def _is_alarm_increase(comparison: FieldComparison) -> bool:
    change = comparison.alarm_change
    return change is not None and _exceeds_limit(change.points, change.standard_error, MAX_ALARM_INCREASE)


def _rank_alarm_change(comparison: FieldComparison) -> int:
    """Return 2 for a significant rise, 1 for another one beyond the limit, and else 0."""
    change = comparison.alarm_change
    return _is_alarm_increase(comparison) + (change is not None and change.points > MAX_ALARM_INCREASE)


def _compare_sensors(sample: SampleCounts, is_counted: NDArray[np.bool_]) -> FieldComparison:
    counts, is_uniform = sample.counts[is_counted], sample.is_uniform[is_counted]
    imported, own = counts[:, : ClipGroup.OWN_NO_LEAK], counts[:, ClipGroup.OWN_NO_LEAK : ClipGroup.ALARMS]
    # A liar can invent clips for an old label, so a pool counts every sensor that has a label of its age.
    recent_pools, all_pools = (
        [strata == LabelValue.NO_LEAK, strata == LabelValue.LEAK]
        for strata in sample.label_strata[is_counted].T
    )
    recent, any_age, local = (
        _LabelledEstimate(_estimate_accuracy(rows, pools), rows, pools)
        for rows, pools in ((imported, recent_pools), (imported, all_pools), (own, [is_uniform]))
    )
    estimate = max(
        (recent if recent.change else any_age, local),
        key=lambda item: (
            item.change.sensor_count if item.change else 0,
            np.count_nonzero(item.counts[:, :, 0]),
        ),
    )
    accuracy, labelled = estimate.change, estimate.counts
    has_leak_clips = labelled[is_uniform, ClipGroup.LEAK, 0] > 0
    alarms = counts[is_uniform & (counts[:, ClipGroup.ALARMS, 0] > 0), ClipGroup.ALARMS]
    alarm_mean = _trim_values(np.diff(compute_rates(alarms))[:, 0], int(np.count_nonzero(is_uniform)))
    return FieldComparison(
        len(counts),
        int(np.count_nonzero(counts[:, :, 0].any(axis=1))),
        _summarize_rates(labelled[:, 1]),
        _summarize_rates(labelled[:, 0]),
        _summarize_rates(alarms),
        accuracy,
        None if alarm_mean is None else _combine_means([alarm_mean]),
        estimate_accuracy_change(labelled),
        bound_accuracy_change(labelled, is_uniform),
        round(100 * float(has_leak_clips.mean()), 2) if len(has_leak_clips) else 0.0,
        _estimate_highest_accuracy(estimate, is_uniform),
    )


def has_turnout(comparison: FieldComparison, share: float = MIN_TURNOUT) -> bool:
    return comparison.paired_count >= share * comparison.sample_size


def _exceeds_limit(worsening: float, standard_error: float, limit: float) -> bool:
    return worsening > max(limit, STANDARD_ERROR_COUNT * standard_error)


def _explain_doubt(comparison: FieldComparison) -> str:
    """Return why the labelled clips cannot rule out a loss of MAX_POSSIBLE_LOSS, or nothing."""
    if (lowest := comparison.lowest_accuracy_change) is None:
        return (
            f"{comparison.leak_holder_percent:g}% of the sampled sensors have labelled leak clips, and too "
            f"few labelled ones remain without the {LIAR_SHARE:.0%} of the fleet that could be lying"
        )
    if (loss := compute_possible_loss(lowest)) > MAX_POSSIBLE_LOSS:
        return f"chance and lying sensors could hide a loss of {loss:.1f} points of labelled accuracy"
    return ""


def assess_stage(comparison: FieldComparison, is_last: bool, has_settled: bool) -> Assessment:
    """`has_settled`: every reachable sensor of the sample has had the time to report."""
    accuracy, alarms = comparison.accuracy_change, comparison.alarm_change
    turnout = f"{comparison.describe_turnout()} have reported"
    if not has_turnout(comparison, MIN_TURNOUT if has_settled else FULL_TURNOUT):
        return Assessment(None, turnout)
    can_liars_own_leaks = (comparison.leak_holder_percent or 0) <= 100 * LIAR_SHARE
    highest = comparison.highest_accuracy_change
    can_liars_explain_loss = can_liars_own_leaks or highest is None or highest.points >= 0
    findings = [
        _Finding(
            f"{name} changed by {change.points:+.1f} points", sign * change.points, change, limit, can_stop
        )
        for name, change, sign, limit, can_stop in (
            ("labelled accuracy", accuracy, -1, MAX_ACCURACY_LOSS, not can_liars_explain_loss),
            (
                "the share of suspect clips",
                alarms,
                1,
                MAX_ALARM_INCREASE,
                not comparison.is_alarm_change_disputed,
            ),
        )
        if change is not None
    ]
    if not findings:
        return Assessment(None, f"{turnout}, too few for a comparison")
    for item in findings:
        if item.can_stop and item.is_significant:
            return Assessment("stop", f"{item.description} at the sampled sensors")
    reason = "; ".join([item.description for item in findings] + ["too few have labels"] * (accuracy is None))
    plain = comparison.plain_accuracy_change
    if plain is not None and _exceeds_limit(-plain.points, plain.standard_error, MAX_ACCURACY_LOSS):
        loss = f"without the trim, labelled accuracy fell by {-plain.points:.1f} points"
        return Assessment(None, f"{reason}; {loss}, as from a loss at few sites or from lying sensors", True)
    if any(item.is_significant for item in findings):  # Such a release must not reach a wider sample.
        return Assessment(None, f"{reason}; lying sensors can explain that", True)
    if not is_last:
        return Assessment("widen", reason)
    if doubt := _explain_doubt(comparison):
        return Assessment(None, f"{reason}; {doubt}", True)
    if any(item.worsening > item.limit for item in findings):
        return Assessment(None, f"{reason}; chance can explain that", True)
    return Assessment("deploy", reason)
