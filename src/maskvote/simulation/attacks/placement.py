"""Selects the sensors and gateways that carry out each attack of a scenario."""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.scenario import Attack, Scenario

_PLACEMENT_STREAM = 0xA77AC
LABEL_PLACEMENTS = ("labelled", "leak_holders")


@dataclass(frozen=True)
class AttackTeam:
    """The `sensor_indexes` int[a], ascending, or the `lying_districts` that carry out one `attack`.

    With forgery "votes" it has both: the gateways cast the vote of every sensor on their rosters.
    """

    attack: Attack
    sensor_indexes: NDArray[np.int64]
    lying_districts: tuple[int, ...]

    @property
    def forges_reports(self) -> bool:
        return bool(self.lying_districts) and self.attack.forgery != "votes"

    def select_active_sensors(self, round_number: int) -> NDArray[np.int64]:
        """Return the sensors that attack in `round_number`; in turns, if the schedule says so."""
        attack = self.attack
        turn_count = attack.period if attack.schedule in ("rotate", "take_turns") else 1
        phase = (round_number - attack.start_round) % turn_count
        if not attack.is_active(round_number - phase) or round_number > (attack.end_round or round_number):
            return self.sensor_indexes[:0]
        return self.sensor_indexes[phase::turn_count]


@dataclass(frozen=True)
class Adversary:
    """`is_attacker` bool[N] marks the sensors whose votes are forged, which those behind a gateway that
    forges only its reports are not."""

    seed: int
    sensor_districts: NDArray[np.int64]
    teams: tuple[AttackTeam, ...]
    is_attacker: NDArray[np.bool_]

    @property
    def lying_districts(self) -> tuple[int, ...]:
        return tuple(sorted(district for team in self.teams for district in team.lying_districts))

    @property
    def needs_state(self) -> bool:
        """Whether an attack reads the committed LearningState."""
        return any(team.attack.evasion == "tuned" or team.attack.avoids_drift for team in self.teams)


def compute_miss_rates(scenario: Scenario, fleet: FleetData | None) -> NDArray[np.float64]:
    """Return each district's miss rate, with `material_miss_rates` applied."""
    rates = np.array(scenario.get_miss_rates(), np.float64)
    materials = () if fleet is None else fleet.district_materials
    for material, rate in scenario.availability.material_miss_rates.items():
        if material not in materials:
            raise InputError(
                f"availability.material_miss_rates = {material!r}: "
                f"the fleet's materials are {sorted(set(materials))}"
            )
        rates[np.array(materials) == material] = rate
    return rates


def _order_districts(
    attack: Attack, sizes: NDArray[np.int64], miss_rates: NDArray[np.float64], rng: np.random.Generator
) -> NDArray[np.int64]:
    """Return the districts that `attack` may use, in the order that its placement fills them."""
    candidates = rng.permutation(np.array(attack.districts or range(len(sizes)), np.int64))
    keys: dict[str, NDArray[np.int64] | NDArray[np.float64]] = {
        "even": np.abs(sizes - sizes.mean()),
        "random": np.zeros(len(sizes)),
        "smallest": sizes,
        "largest": -sizes,
        "least_online": -miss_rates,
        **dict.fromkeys(LABEL_PLACEMENTS, np.zeros(len(sizes))),
    }
    return candidates[np.argsort(keys[attack.placement][candidates], kind="stable")]


def _count_attackers(
    scenario: Scenario, attack: Attack, order: NDArray[np.int64], sizes: NDArray[np.int64]
) -> dict[int, int]:
    counts = scenario.count_attackers(attack)
    if attack.placement == "even":
        return counts
    capacities = np.ceil(attack.district_share * sizes[order] - 1e-9).astype(np.int64)
    filled = np.diff(np.minimum(np.cumsum(capacities), sum(counts.values())), prepend=0)
    return dict(zip(order.tolist(), filled.tolist(), strict=True))


def _order_by_labels(
    attack: Attack, fleet: FleetData | None, candidates: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the sensors `candidates` with those first that have a label, or a labelled leak."""
    if fleet is None:
        return candidates
    counts = fleet.label_counts[candidates]
    is_preferred = counts[:, 1] > 0 if attack.placement == "leak_holders" else counts.any(axis=1)
    return candidates[np.argsort(~is_preferred, kind="stable")]


def _resolve_start_round(scenario: Scenario, attack: Attack) -> Attack:
    skipped_round_count = int(attack.start_share * scenario.get_round_count())
    return replace(attack, start_round=max(attack.start_round, skipped_round_count + 1))


def create_adversary(scenario: Scenario, fleet: FleetData | None) -> Adversary:
    """Assign sensors to the scenario's attacks, each to at most one. `fleet` is None in a load test."""
    sizes = np.array(scenario.get_district_sizes(), np.int64)
    districts = np.repeat(np.arange(len(sizes)), sizes) if fleet is None else fleet.sensor_districts
    miss_rates = compute_miss_rates(scenario, fleet)
    rosters = np.split(np.argsort(districts, kind="stable"), np.cumsum(sizes)[:-1])
    is_attacker = np.zeros(len(districts), np.bool_)
    teams = []
    for index, attack in enumerate(scenario.attacks):
        if fleet is not None and attack.target_material not in (None, *fleet.district_materials):
            raise InputError(
                f"attack[{index}].target_material = {attack.target_material!r}: "
                f"the fleet's materials are {sorted(set(fleet.district_materials))}"
            )
        rng = np.random.default_rng([scenario.seed, _PLACEMENT_STREAM, index])
        order = _order_districts(attack, sizes, miss_rates, rng)
        members = [np.empty(0, np.int64)]
        if attack.placement in LABEL_PLACEMENTS:
            candidates = rng.permutation(np.flatnonzero(np.isin(districts, order) & ~is_attacker))
            count = sum(scenario.count_attackers(attack).values())
            members.append(_order_by_labels(attack, fleet, candidates)[:count])
        elif not attack.lying_gateways:
            for district, count in _count_attackers(scenario, attack, order, sizes).items():
                members.append(rng.permutation(rosters[district][~is_attacker[rosters[district]]])[:count])
        elif attack.forgery == "votes":
            members.append(np.flatnonzero(np.isin(districts, order[: attack.lying_gateways]) & ~is_attacker))
        sensor_indexes = np.sort(np.concatenate(members))
        is_attacker[sensor_indexes] = True
        lying_districts = tuple(order[: attack.lying_gateways].tolist())
        teams.append(AttackTeam(_resolve_start_round(scenario, attack), sensor_indexes, lying_districts))
    return Adversary(scenario.seed, districts, tuple(teams), is_attacker)
