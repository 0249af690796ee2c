"""Which sensors miss their wakes, and which have a slow link. Every draw is keyed by the seed."""

import math
from dataclasses import dataclass
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from maskvote.model.settings import TrainingSettings
from maskvote.simulation.attacks.placement import Adversary, compute_miss_rates
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.scenario import Scenario

MIN_CORRELATION = 0.01  # Below it, the misses of consecutive rounds are independent.
_REPORTING_STREAM, _MISS_STREAM, _SLOW_STREAM, _LATE_STREAM = 0xAB5E47, 0x3155, 0x5107, 0x1A7E


@dataclass(frozen=True)
class Availability:
    """`miss_rates` float[N] is 1 in a district that never reports; `is_reporting` is bool[D].

    `is_slow` bool[N] marks the honest sensors of `radio.slow_share`, and `is_polling` those of
    `radio.polling_share`, which detect no carrier.
    """

    seed: int
    miss_rates: NDArray[np.float64]
    is_reporting: NDArray[np.bool_]
    adversary: Adversary
    is_slow: NDArray[np.bool_]
    is_polling: NDArray[np.bool_]
    outage_s: float


def create_availability(
    scenario: Scenario, adversary: Adversary, fleet: FleetData | None = None
) -> Availability:
    """The reporting districts are those with the most attackers per sensor, then random ones.

    Attackers never miss a deadline. Nor do the sensors behind a gateway that overstates its weight, which has
    the effect of a gateway that claims a vote for its whole roster.
    """
    districts = adversary.sensor_districts
    district_rates = compute_miss_rates(scenario, fleet)
    district_count = len(district_rates)
    priorities = np.bincount(districts, adversary.is_attacker, district_count) / np.bincount(districts)
    priorities[list(adversary.lying_districts)] = 2
    order = np.random.default_rng([scenario.seed, _REPORTING_STREAM]).permutation(district_count)
    order = order[np.argsort(-priorities[order], kind="stable")]
    is_reporting = np.zeros(district_count, np.bool_)
    is_reporting[order[: math.ceil(scenario.availability.reporting_share * district_count - 1e-9)]] = True
    for team in adversary.teams:
        if team.attack.forgery == "overstate":
            district_rates[list(team.lying_districts)] = 0
    miss_rates = np.where(adversary.is_attacker, 0.0, district_rates[districts])
    honest = np.random.default_rng([scenario.seed, _SLOW_STREAM]).permutation(
        np.flatnonzero(~adversary.is_attacker)
    )
    is_slow, is_polling = np.zeros((2, len(districts)), np.bool_)
    is_polling[honest[::-1][: round(scenario.radio.polling_share * len(honest))]] = True
    is_slow[honest[: round(scenario.radio.slow_share * len(honest))]] = True
    miss_rates, outage_s = np.where(is_reporting[districts], miss_rates, 1.0), scenario.availability.outage_s
    return Availability(scenario.seed, miss_rates, is_reporting, adversary, is_slow, is_polling, outage_s)


def draw_online_sensors(
    availability: Availability, round_number: int, attempt: int = 0, round_period_s: float = math.inf
) -> NDArray[np.bool_]:
    """Return bool[N]: the Markov chain of outages.py, sampled once per period.

    Invariant: who can vote depends on no wake's time, so a fault changes no mask, and a run in one process
    has the voters of a cluster. Attackers with schedule "burst" or "take_turns" are offline between their
    attacks, to gain weight.
    """
    miss_rates = availability.miss_rates
    with np.errstate(divide="ignore"):
        correlations = np.exp(-round_period_s / (availability.outage_s * (1 - miss_rates)))
    correlations[(correlations < MIN_CORRELATION) | (miss_rates == 0)] = 0
    is_online, indexes = np.zeros(len(miss_rates), np.bool_), np.arange(len(miss_rates))
    earlier_rounds = ((number, 0) for number in range(round_number - 1, -1, -1))
    for key in chain(((round_number, index) for index in range(attempt, -1, -1)), earlier_rounds):
        rng = np.random.default_rng([availability.seed, _MISS_STREAM, *key])
        is_online[indexes] = rng.random(len(miss_rates))[indexes] >= miss_rates[indexes]
        # These sensors keep the previous period's state.
        indexes = indexes[rng.random(len(miss_rates))[indexes] < correlations[indexes]]
        if not len(indexes):
            break
    for team in availability.adversary.teams:
        if team.attack.schedule == "burst" and not team.attack.is_active(round_number):
            is_online[team.sensor_indexes] = False
        if team.attack.schedule == "take_turns":
            is_online[np.setdiff1d(team.sensor_indexes, team.select_active_sensors(round_number))] = False
    return is_online


def draw_late_sensors(scenario: Scenario, sensor_count: int, period_index: int) -> NDArray[np.bool_]:
    """Return bool[N]: the sensors whose vote, if any, is sent while the deadline passes."""
    rng = np.random.default_rng([scenario.seed, _LATE_STREAM, period_index])
    return rng.random(sensor_count) < scenario.availability.late_share


def find_abstaining_sensors(
    settings: TrainingSettings, fleet: FleetData, adversary: Adversary, is_review: bool = False
) -> NDArray[np.bool_]:
    """Return bool[N]: the honest sensors with too few clips to vote. Only a review round counts the
    unlabelled ones."""
    clip_counts = fleet.label_counts.sum(1) + is_review * fleet.unlabelled_counts
    return np.asarray((clip_counts < settings.min_vote_clip_count) & ~adversary.is_attacker)
