"""Tests a model on sensors that it has never heard. See journal/held-out-sensors.md."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from maskvote.model.evaluation import Flags

TEST_SENSOR_SHARE = 0.3
TRAINED_SENSOR, UNNAMED_SENSOR = -1, -2
BOOTSTRAP_DRAW_COUNT = 2000
_SPLIT_STREAM = 0x5B17


def split_by_sensor(
    sensors: Sequence[str], districts: Sequence[str], labels: Flags, is_labelled: Flags, seed: int
) -> NDArray[np.str_]:
    """Return each row's split, whatever the order of the rows. A row without a sensor is a trusted clip.

    TEST_SENSOR_SHARE of the sensors with a leak, and of the other labelled ones, only test.
    """
    has_leak: dict[str, bool] = defaultdict(bool)
    members, sensor_districts = defaultdict(set), {}
    for sensor, district, label, has_label in zip(sensors, districts, labels, is_labelled, strict=True):
        if sensor:
            members[district].add(sensor)
            sensor_districts[sensor] = district
            if has_label:
                has_leak[sensor] |= bool(label)
    rng, test_sensors = np.random.default_rng([seed % 2**64, _SPLIT_STREAM]), set()
    for label in (True, False):
        names = sorted(name for name, value in has_leak.items() if value == label)
        remaining_count = round(TEST_SENSOR_SHARE * len(names))
        order = [names[index] for index in rng.permutation(len(names))]
        for min_size in (2, 1):  # A district loses its last sensor only if no other sensor is left.
            for name in order:
                kept = members[sensor_districts[name]]
                if remaining_count and name in kept and len(kept) >= min_size:
                    kept.remove(name)
                    test_sensors.add(name)
                    remaining_count -= 1
    return np.array(
        ["test" if name in test_sensors else "train" if name else "validation" for name in sensors]
    )


def number_held_out_sensors(sensors: Sequence[str], is_test: Flags) -> NDArray[np.int64]:
    """Return by row a number that identifies its sensor, or else TRAINED_SENSOR or UNNAMED_SENSOR."""
    names, numbers = np.unique(sensors, return_inverse=True)
    result = np.where(np.isin(numbers, numbers[~is_test]), TRAINED_SENSOR, numbers)
    return np.where(names[numbers] == "", UNNAMED_SENSOR, result)


def compute_intervals(is_leak: Flags, labels: Flags, sensors: NDArray[np.int64]) -> dict[str, list[float]]:
    """Return 95% intervals in percent, from a Bayesian bootstrap over sensors (Rubin, 1981).

    A clip of UNNAMED_SENSOR counts as one sensor. As in the Jeffreys interval, each label gets half a sensor
    that is always right and half a one that is always wrong, so that a few perfect sensors prove little.
    """
    sensors = np.where(sensors == UNNAMED_SENSOR, -1 - np.arange(len(sensors)), sensors)
    numbers = np.unique(sensors, return_inverse=True)[1]
    counts = np.zeros((numbers.max() + 1, 2, 2))  # by sensor, label and prediction
    np.add.at(counts, (numbers, labels.astype(np.intp), is_leak.astype(np.intp)), 1)
    sizes = counts.sum(2)
    typical_sizes = (sizes**2).sum(0) / sizes.sum(0)
    distinct, multiplicities = np.unique(counts, axis=0, return_counts=True)
    rng = np.random.default_rng(0)
    draws = np.tensordot(rng.gamma(multiplicities, size=(BOOTSTRAP_DRAW_COUNT, len(distinct))), distinct, 1)
    draws += rng.gamma(0.5, size=draws.shape) * typical_sizes[:, None]
    draws = np.concatenate([counts.sum(0, keepdims=True), draws])  # The interval contains this estimate.
    false_positive_rates, recalls = (100 * draws[:, :, 1] / draws.sum(2)).T
    samples = {
        "balanced_accuracy": (recalls + 100 - false_positive_rates) / 2,
        "leak_recall": recalls,
        "false_positive_rate": false_positive_rates,
    }
    return {
        name: [float(min(values[0], low)), float(max(values[0], high))]
        for name, values in samples.items()
        for low, high in [np.percentile(values, [2.5, 97.5])]
    }
