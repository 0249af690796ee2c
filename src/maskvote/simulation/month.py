"""A sensor's radio time in a month: one schedule, and then the idle days of a sample of the fleet.

The whole fleet's month would cost about 50 schedules' exchanges. So after the run all other sensors are
switched off, and the sample continues against the real gateways, with a report every night. The result has
the scenario's losses, outages and faults, but no collisions with the other sensors' idle polls.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.simulation.availability import Availability

DAY_S = 86400.0
MONTH_S = 30 * DAY_S
# The sample has about this many polls in all, within the two limits on its size.
POLL_BUDGET, MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE = 1200, 4, 16
_SAMPLE_STREAM = 0x304D


@dataclass(frozen=True)
class MonthSample:
    """The ascending `sensor_indexes` idle for `duration_s`, and their `weights` sum to 1."""

    sensor_indexes: NDArray[np.int64]
    weights: NDArray[np.float64]
    duration_s: float

    def scale_idle_s(self, radio_s: NDArray[np.float64], idle_s: float) -> float:
        """Return the fleet's mean over `idle_s`, given the sample's `radio_s`."""
        return float(self.weights @ radio_s) * idle_s / self.duration_s


def select_month_sample(availability: Availability, idle_s: float, poll_interval_s: float) -> MonthSample:
    """Take honest sensors at even distances in the order of their districts, and separately from the
    slow ones, those that only poll, and the others.

    The duration is below `idle_s` only if the smallest sample would exceed POLL_BUDGET. It is then at least
    two days, so that it has a night's report and its copy.
    """
    size = min(max(int(POLL_BUDGET * poll_interval_s / idle_s), MIN_SAMPLE_SIZE), MAX_SAMPLE_SIZE)
    duration_s = min(idle_s, DAY_S * max(2, POLL_BUDGET * poll_interval_s / size // DAY_S))
    adversary, rng = availability.adversary, np.random.default_rng([availability.seed, _SAMPLE_STREAM])
    ordered = np.argsort(adversary.sensor_districts, kind="stable")
    honest, weights = ordered[~adversary.is_attacker[ordered]], np.zeros(len(ordered))
    kinds = np.select([availability.is_slow, availability.is_polling], [1, 2])[honest]
    for members in (honest[kinds == kind] for kind in range(3)):
        share = len(members) / max(1, len(honest))
        if count := min(len(members), max(math.ceil(size * share), size // 4)):
            ranks = (np.arange(count) + rng.random()) * len(members) / count
            weights[members[ranks.astype(np.int64)]] = share / count
    return MonthSample(np.flatnonzero(weights), weights[weights > 0], duration_s)
