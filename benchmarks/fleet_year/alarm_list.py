"""The comparison: crews visit the open `leak` alarms, the highest latest score first.

The thresholds come from the product's `derive_policy`, and the states from a vectorized `find_alarm_change`.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from maskvote.cloud.field.calibration import derive_policy
from maskvote.cloud.field.summaries import HISTORY_ROW
from maskvote.cloud.field.tables import AlarmPolicy
from maskvote.field import nights
from maskvote.field.nights import HISTORY_NIGHT_COUNT, RULE_NIGHT_COUNT, THRESHOLD_BIN, AlarmState
from maskvote.protocol.field_messages import LABEL_ROW

CHECKED_SENSOR_COUNT = 5  # per night, against `find_alarm_change`


class OpenAlarms(NamedTuple):
    """One night's alarms, the highest score first. `numbers` count each sensor's alarms."""

    sensors: np.ndarray
    numbers: np.ndarray


def _derive_policy(policy, bins, is_uncertain, night, districts, trusted_scores):
    indexes = np.arange(night - 1, night - 1 - HISTORY_NIGHT_COUNT, -1)
    histories, exists = np.zeros(len(districts), HISTORY_ROW), indexes >= 0
    histories["sensor"], histories["night"] = np.arange(len(districts)), HISTORY_NIGHT_COUNT + night
    histories["night_bins"] = bins[indexes].T * exists
    histories["uncertain_nights"] = (is_uncertain[indexes].T * exists) @ (1 << np.arange(HISTORY_NIGHT_COUNT))
    district_count = int(districts.max()) + 1
    return derive_policy(policy, histories, districts, district_count, np.zeros(0, LABEL_ROW), trusted_scores)


def _check_state(was_open, is_open, bins, flags, rule):
    state = AlarmState.LEAK if was_open else AlarmState.CLEAR
    history = [nights.Night(0, int(value), bool(flag)) for value, flag in zip(bins, flags, strict=True)][::-1]
    state = (nights.find_alarm_change(state, history, rule) or [state])[0]
    if (state is AlarmState.LEAK) != is_open:
        raise AssertionError(f"find_alarm_change gives {state!r} for {history}, but is_open is {is_open}")


def iterate_open_alarms(bins, is_uncertain, districts, trusted_scores) -> Iterator[OpenAlarms]:
    """`bins` and `is_uncertain` are [night, sensor]."""
    shape, rng, policy = (HISTORY_NIGHT_COUNT, len(districts)), np.random.default_rng(0), AlarmPolicy(0.1)
    window, flags = np.zeros(shape, np.int16), np.zeros(shape, bool)
    is_open, numbers = np.zeros(len(districts), bool), np.zeros(len(districts), int)
    run_lengths = range(RULE_NIGHT_COUNT, HISTORY_NIGHT_COUNT + 1)
    for night, is_reported in enumerate(bins > 0):
        window = np.where(is_reported, np.vstack([bins[night], window[:-1]]), window)
        flags = np.where(is_reported, np.vstack([is_uncertain[night], flags[:-1]]), flags)
        if night >= RULE_NIGHT_COUNT:
            policy = _derive_policy(policy, bins, is_uncertain, night, districts, trusted_scores)
        rules = [nights.shift_rule(policy.rule, policy.offsets.get(i, 0)) for i in range(districts.max() + 1)]
        limits = np.array([[nights.compute_run_threshold(rule, n) for n in run_lengths] for rule in rules])
        limits = limits[districts].T
        starts = (np.minimum.accumulate(np.where(flags, 0, window))[RULE_NIGHT_COUNT - 1 :] > limits).any(0)
        ends = ((window[:2] <= limits[0]) & ~flags[:2]).all(0) & (window[0] <= THRESHOLD_BIN)
        was_open, is_open = is_open, np.where(is_reported, np.where(is_open, ~ends, starts), is_open)
        loud = np.flatnonzero(is_reported & (was_open | (window[:RULE_NIGHT_COUNT].min(0) > THRESHOLD_BIN)))
        for sensor in rng.permutation(loud)[:CHECKED_SENSOR_COUNT]:
            rule = rules[districts[sensor]]
            _check_state(was_open[sensor], is_open[sensor], window[:, sensor], flags[:, sensor], rule)
        numbers += is_open & ~was_open
        sensors = np.flatnonzero(is_open)
        sensors = sensors[np.argsort(-window[0, sensors], kind="stable")]
        yield OpenAlarms(sensors, numbers[sensors])


class AlarmDispatcher:
    """A visit closes the sensor's alarm, and the open ones of `list_neighbors(sensor)`."""

    def __init__(self, sensor_count, visits_per_day, list_neighbors):
        self._visits_per_day, self._list_neighbors = visits_per_day, list_neighbors
        self._closed_numbers = np.zeros(sensor_count, int)

    def iterate_visits(self, night, alarms, is_excluded=lambda sensor: False) -> Iterator[int]:
        remaining_count = int(self._visits_per_day * (night + 1)) - int(self._visits_per_day * night)
        numbers = dict(zip(alarms.sensors.tolist(), alarms.numbers.tolist(), strict=True))
        for sensor, number in numbers.items():
            if remaining_count and number > self._closed_numbers[sensor] and not is_excluded(sensor):
                remaining_count -= 1
                for member in numbers.keys() & {sensor, *self._list_neighbors(sensor)}:
                    self._closed_numbers[member] = numbers[member]
                yield sensor
