"""A case is a file of scenarios/attacks with modifiers, such as "adaptive+s0.3+smallest+r60"; "none" has no
attack."""

from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from maskvote.protocol.config import load_config
from maskvote.simulation.attacks.orthogonal_votes import ORTHOGONAL_STRENGTH
from maskvote.simulation.attacks.trigger import TRIGGERS
from maskvote.simulation.scenario import FleetTable, Scenario
from maskvote.simulation.scenario_file import resolve_scenario
from maskvote.simulation.signals import DEFAULT_FAMILY, get_family

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios" / "attacks"
FULL_SIZE_FLEET = FleetTable(sensors=200_000, districts=400, size_spread=1.8, max_district_size=7000)
METRO_FLEET = FleetTable(sensors=1_000_000, districts=200, size_spread=1.0, max_district_size=25_000)
SKEWED_MISS_RATE = 0.88
PLACEMENT_KEYS = ("share", "fifth", "part", "whole", "smallest", "largest", "offline", "labelled", "holders")


def _set_attack(scenario: Scenario, **keys: object) -> Scenario:
    return replace(scenario, attacks=tuple(replace(attack, **keys) for attack in scenario.attacks))


def _set_table(scenario: Scenario, table: str, **keys: object) -> Scenario:
    return replace(scenario, **{table: replace(getattr(scenario, table), **keys)})


def _get_material(scenario: Scenario, index: str) -> str:
    return sorted(get_family(scenario.signals.family or DEFAULT_FAMILY).MATERIALS)[int(index)]


def _add_single_sensor_district(scenario: Scenario) -> Scenario:
    first, *others = sorted(scenario.get_district_sizes())
    return replace(scenario, fleet=FleetTable(district_sizes=(1, first - 1, *others)))


# A modifier is a key, followed by a number if its function reads the second argument.
ATTACK_MODIFIERS: dict[str, Callable[[Scenario, str], Scenario]] = {
    "s": lambda scenario, value: _set_attack(scenario, strength=float(value)),
    "share": lambda scenario, value: _set_attack(scenario, share=float(value) / 100),
    "target": lambda scenario, value: _set_attack(scenario, target_material=_get_material(scenario, value)),
    "aligned": lambda scenario, value: _set_attack(scenario, trusted_cosine=float(value)),
    "start": lambda scenario, value: _set_attack(scenario, start_share=float(value) / 100),
    "orthogonal": lambda scenario, _: _set_attack(
        scenario, evasion="orthogonal", strength=ORTHOGONAL_STRENGTH
    ),
    **{name: lambda scenario, _, name=name: _set_attack(scenario, trigger=name) for name in TRIGGERS},
    "scaled": lambda scenario, _: _set_attack(scenario, evasion="scaled"),
    "turns": lambda scenario, value: _set_attack(scenario, schedule="take_turns", period=int(value)),
    "stealth": lambda scenario, _: _set_attack(scenario, avoids_drift=True),
    "fifth": lambda scenario, _: _set_attack(scenario, placement="random", district_share=0.2),
    "part": lambda scenario, _: _set_attack(scenario, placement="random", district_share=0.35),
    "whole": lambda scenario, _: _set_attack(scenario, placement="random", district_share=1.0),
    "smallest": lambda scenario, _: _set_attack(scenario, placement="smallest", district_share=0.4),
    "largest": lambda scenario, _: _set_attack(scenario, placement="largest", district_share=0.5),
    "labelled": lambda scenario, _: _set_attack(scenario, placement="labelled"),
    "holders": lambda scenario, _: _set_attack(scenario, placement="leak_holders"),
    "offline": lambda scenario, _: _set_attack(scenario, placement="least_online", district_share=0.5),
}
FLEET_MODIFIERS: dict[str, Callable[[Scenario, str], Scenario]] = {
    "r": lambda scenario, value: _set_table(scenario, "availability", reporting_share=float(value) / 100),
    "skew": lambda scenario, value: _set_table(
        scenario, "availability", material_miss_rates={_get_material(scenario, value): SKEWED_MISS_RATE}
    ),
    "miss": lambda scenario, value: _set_table(scenario, "availability", miss_rate=float(value) / 100),
    "sparse": lambda scenario, _: _set_table(scenario, "signals", leak_free_share=0.7),
    "third": lambda scenario, _: _set_table(scenario, "signals", trusted_district_share=1 / 3),
    "family_a": lambda scenario, _: _set_table(scenario, "signals", family="independent_a"),
    "family_b": lambda scenario, _: _set_table(scenario, "signals", family="independent_b"),
    "family_c": lambda scenario, _: _set_table(scenario, "signals", family="independent_c"),
    "field": lambda scenario, _: _set_table(scenario, "signals", family="field"),
    "hydrophone": lambda scenario, _: _set_table(scenario, "signals", family="hydrophone"),
    "utility": lambda scenario, _: _set_table(scenario, "signals", family="utility"),
    "persistent": lambda scenario, _: _set_table(scenario, "signals", family="persistent"),
    "leak_free": lambda scenario, value: _set_table(scenario, "signals", leak_free_share=float(value) / 100),
    "unlabelled": lambda scenario, value: _set_table(
        scenario, "signals", unlabelled_share=float(value) / 100
    ),
    "wrong": lambda scenario, value: _set_table(scenario, "signals", wrong_label_share=float(value) / 100),
    "trusted": lambda scenario, value: _set_table(
        scenario, "signals", trusted_district_share=float(value) / 100
    ),
    "full_size": lambda scenario, _: replace(scenario, fleet=FULL_SIZE_FLEET),
    "metro": lambda scenario, _: replace(scenario, fleet=METRO_FLEET),
    "d": lambda scenario, value: _set_table(scenario, "fleet", districts=int(value)),
    "n": lambda scenario, value: _set_table(scenario, "fleet", sensors=int(value)),
    "equal": lambda scenario, _: _set_table(scenario, "fleet", size_spread=0.0),
    "single": lambda scenario, _: _add_single_sensor_district(scenario),
    "self_training": lambda scenario, _: _set_table(scenario, "model", recipe="self_training"),
    "broadcast_rounds": lambda scenario, _: _set_table(scenario, "radio", broadcast_rounds=True),
    "rounds": lambda scenario, value: replace(scenario, rounds=int(value)),
    "cohort": lambda scenario, value: _set_table(scenario, "aggregation", cohort_size=int(value)),
}


def _split_modifier(modifier: str) -> tuple[str, str]:
    key = modifier.rstrip("0123456789.")
    return key, modifier[len(key) :]


def build_scenario(case: str, seed: int) -> Scenario:
    """Return the resolved scenario of `case`; its modifiers apply from left to right."""
    name, *modifiers = case.split("+")
    scenario = load_config(SCENARIO_DIRECTORY / f"{'adaptive' if name == 'none' else name}.toml", Scenario)
    scenario = replace(scenario, seed=seed, attacks=() if name == "none" else scenario.attacks)
    for key, value in map(_split_modifier, modifiers):
        scenario = (ATTACK_MODIFIERS | FLEET_MODIFIERS)[key](scenario, value)
    return resolve_scenario(scenario)


def get_baseline_case(case: str) -> str:
    """Return the attack-free case with the same fleet and availability.

    With a reporting share, the placement selects the reporting districts, so the baseline keeps the attackers
    and sets their strength to 0.
    """
    name, *modifiers = case.split("+")
    keys = {modifier: _split_modifier(modifier)[0] for modifier in modifiers}
    if "r" not in keys.values() or name == "none":
        return "+".join(["none", *(modifier for modifier in modifiers if keys[modifier] in FLEET_MODIFIERS)])
    name = name[: len("gateway_1")] if name.startswith("gateway_") else "adaptive"
    kept_keys = (*FLEET_MODIFIERS, *PLACEMENT_KEYS)
    return "+".join([name, "s0", *(modifier for modifier in modifiers if keys[modifier] in kept_keys)])
