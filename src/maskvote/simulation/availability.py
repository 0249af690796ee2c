"""Which sensors meet each deadline. Every draw is keyed by (seed, round, attempt)."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.model.settings import TrainingSettings
from maskvote.simulation.attacks.placement import Adversary, compute_miss_rates
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.scenario import Scenario

_REPORTING_STREAM, _MISS_STREAM, _POLL_STREAM, _LATE_STREAM = 0xAB5E47, 0x3155, 0x9011, 0x1A7E


@dataclass(frozen=True)
class Availability:
    """`miss_rates` float[N] is 1 in a district that never reports; `is_reporting` is bool[D]."""

    seed: int
    miss_rates: NDArray[np.float64]
    is_reporting: NDArray[np.bool_]
    adversary: Adversary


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
    return Availability(
        scenario.seed, np.where(is_reporting[districts], miss_rates, 1.0), is_reporting, adversary
    )


def draw_online_sensors(availability: Availability, round_number: int, attempt: int = 0) -> NDArray[np.bool_]:
    """Return bool[N]. Attackers with schedule "burst" or "take_turns" are offline between their attacks,
    to gain weight."""
    rng = np.random.default_rng([availability.seed, _MISS_STREAM, round_number, attempt])
    is_online = rng.random(len(availability.miss_rates)) >= availability.miss_rates
    for team in availability.adversary.teams:
        if team.attack.schedule == "burst" and not team.attack.is_active(round_number):
            is_online[team.sensor_indexes] = False
        if team.attack.schedule == "take_turns":
            is_online[np.setdiff1d(team.sensor_indexes, team.select_active_sensors(round_number))] = False
    return is_online


def draw_polling_sensors(availability: Availability, period_index: int) -> NDArray[np.bool_]:
    """Return bool[N]: the sensors that can wake in a period that ends without a deadline."""
    rng = np.random.default_rng([availability.seed, _POLL_STREAM, period_index])
    return rng.random(len(availability.miss_rates)) >= availability.miss_rates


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
