"""Reads a scenario file, and checks the rules that span several of its keys."""

import os
import re
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import asdict, replace

from maskvote.errors import InputError
from maskvote.protocol.config import convert_table, read_toml
from maskvote.protocol.keys import CLOUD_NODE_COUNT
from maskvote.simulation.attacks.validation import validate_attack
from maskvote.simulation.scenario import (
    BUILT_IN_SCENARIO,
    MAX_SEED,
    MAX_SENSOR_COUNT,
    Attack,
    Fault,
    FleetTable,
    Scenario,
    SignalsTable,
)
from maskvote.simulation.signals import FAMILY_NAMES

TRAILING_ROUND_COUNT = 5  # after the last fault or attack start of an extended schedule
MAX_VALUE_DEPTH = 3  # as in fault[0].action


def read_scenario(path: Path | None, seed: int | None) -> Scenario:
    """Check each key by itself. `seed` overrides the file's."""
    scenario = (
        BUILT_IN_SCENARIO if path is None else convert_table(path, _normalize_case(read_toml(path)), Scenario)
    )
    if seed is None:
        return scenario
    if not 0 <= seed <= MAX_SEED:
        raise InputError(f"--seed = {seed}: expected an integer from 0 to {MAX_SEED}")
    return replace(scenario, seed=seed)


def resolve_recordings(
    scenario: Scenario, scenario_file: Path | None, recordings_file: Path | None
) -> Scenario:
    """Make `signals.recordings` absolute. `recordings_file` replaces [signals]."""
    signals = scenario.signals
    if recordings_file is not None:
        return replace(scenario, signals=SignalsTable(recordings=str(recordings_file.absolute())))
    if signals.recordings is None or scenario_file is None:
        return scenario
    for name, value in asdict(signals).items():
        if not name.startswith("recordings") and value != getattr(SignalsTable(), name):
            reason = "it applies to synthetic clips, but signals.recordings is set"
            raise _create_error(f"{scenario_file}: signals.{name}", value, reason)
    path = scenario_file.absolute().parent / os.fsdecode(signals.recordings.encode())
    return replace(scenario, signals=replace(signals, recordings=str(path)))


def resolve_scenario(
    scenario: Scenario, recorded_district_sizes: Sequence[int] | None = None, source: str = "scenario"
) -> Scenario:
    """Return `scenario` with `fleet.district_sizes` set. Raise InputError if its keys contradict each other.

    `recorded_district_sizes` is the fleet that a manifest defines. `source` names the scenario in messages.
    """
    try:
        return _resolve_fleet(scenario, recorded_district_sizes)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def _extend_schedule(scenario: Scenario) -> Scenario:
    """Without `rounds`, run long enough for every fault and for the start of every attack."""
    fault_rounds = (fault.end_round or fault.round for fault in scenario.faults)
    last_round = max([0, *fault_rounds, *(attack.start_round for attack in scenario.attacks)])
    if scenario.rounds is not None or last_round <= scenario.get_round_count():
        return scenario
    return replace(scenario, rounds=last_round + TRAILING_ROUND_COUNT)


def _resolve_fleet(scenario: Scenario, recorded_district_sizes: Sequence[int] | None) -> Scenario:
    if recorded_district_sizes is None:
        sizes = _compute_district_sizes(scenario)
    else:
        sizes = tuple(int(size) for size in recorded_district_sizes)
        _validate_recorded_fleet(scenario.fleet, sizes)
    scenario = _extend_schedule(replace(scenario, fleet=FleetTable(district_sizes=sizes)))
    miss_rates = scenario.availability.district_miss_rates
    if miss_rates is not None and len(miss_rates) != len(sizes):
        reason = f"expected one rate for each of the {len(sizes)} districts, got {len(miss_rates)}"
        raise _create_error("availability.district_miss_rates", miss_rates, reason)
    if scenario.signals.family not in (None, *FAMILY_NAMES):
        raise _create_error(
            "signals.family", scenario.signals.family, f"expected one of {', '.join(FAMILY_NAMES)}"
        )
    attacker_counts: Counter[int] = Counter()
    for index, attack in enumerate(scenario.attacks):
        _validate_attack(scenario, f"attack[{index}]", attack, attacker_counts)
    for index, fault in enumerate(scenario.faults):
        _validate_fault(scenario, f"fault[{index}]", fault)
    return scenario


def _normalize_case(value: Any, depth: int = 0) -> Any:
    """Every string value of a scenario but a path is a choice among lower-case names."""
    if isinstance(value, dict) and depth < MAX_VALUE_DEPTH:
        return {
            key: item if key == "recordings" else _normalize_case(item, depth + 1)
            for key, item in value.items()
        }
    if isinstance(value, list) and depth < MAX_VALUE_DEPTH:
        return [_normalize_case(item, depth + 1) for item in value]
    return value.strip().lower() if isinstance(value, str) else value


def _create_error(field: str, value: object, reason: str) -> InputError:
    return InputError(f"{field} = {(list(value) if isinstance(value, tuple) else value)!r}: {reason}")


def _compute_district_sizes(scenario: Scenario) -> tuple[int, ...]:
    fleet = scenario.fleet
    if fleet.district_sizes is None and fleet.sensors and fleet.districts and fleet.districts > fleet.sensors:
        reason = f"every district needs a sensor, but fleet.sensors = {fleet.sensors}"
        raise _create_error("fleet.districts", fleet.districts, reason)
    try:
        sizes = scenario.get_district_sizes()
    except ValueError as error:
        raise _create_error("fleet.max_district_size", fleet.max_district_size, str(error)) from None
    if sum(sizes) > MAX_SENSOR_COUNT:
        reason = f"the sum is {sum(sizes)}; the limit is {MAX_SENSOR_COUNT}"
        raise _create_error("fleet.district_sizes", sizes, reason)
    return sizes


def _validate_recorded_fleet(fleet: FleetTable, sizes: tuple[int, ...]) -> None:
    if fleet.district_sizes is not None:
        if fleet.district_sizes != sizes:
            reason = f"the manifest's districts have {list(sizes)} sensors"
            raise _create_error("fleet.district_sizes", fleet.district_sizes, reason)
    elif fleet.sensors not in (None, sum(sizes)):
        raise _create_error("fleet.sensors", fleet.sensors, f"the manifest has {sum(sizes)} sensors")
    elif fleet.districts not in (None, len(sizes)):
        raise _create_error("fleet.districts", fleet.districts, f"the manifest has {len(sizes)} districts")


def _validate_attack(scenario: Scenario, field: str, attack: Attack, attacker_counts: Counter[int]) -> None:
    try:
        validate_attack(attack)
    except ValueError as error:
        raise InputError(f"{field}.{error}") from None
    sizes = scenario.get_district_sizes()
    districts = tuple(range(len(sizes))) if attack.districts is None else attack.districts
    counts = attack.sensors_per_district
    if any(district >= len(sizes) for district in districts):
        raise _create_error(f"{field}.districts", districts, f"districts are numbered 0 to {len(sizes) - 1}")
    if len(set(districts)) != len(districts):
        raise _create_error(f"{field}.districts", districts, "a district is listed twice")
    if attack.lying_gateways > len(districts):
        reason = f"the attack has {len(districts)} districts"
        raise _create_error(f"{field}.lying_gateways", attack.lying_gateways, reason)
    if isinstance(counts, tuple) and len(counts) != len(districts):
        reason = f"expected one count for each of the {len(districts)} districts, got {len(counts)}"
        raise _create_error(f"{field}.sensors_per_district", counts, reason)
    if counts is not None and attack.share is not None:
        raise _create_error(f"{field}.share", attack.share, "give either share or sensors_per_district")
    if attack.start_round > (round_count := scenario.get_round_count()):
        reason = f"the scenario has {round_count} rounds"
        raise _create_error(f"{field}.start_round", attack.start_round, reason)
    if attack.end_round is not None and attack.end_round < attack.start_round:
        raise _create_error(f"{field}.end_round", attack.end_round, f"start_round is {attack.start_round}")
    attacker_counts.update(scenario.count_attackers(attack))
    for district in districts:
        if attacker_counts[district] > sizes[district]:
            reason = (
                f"district {district} has {sizes[district]} sensors but {attacker_counts[district]} attackers"
            )
            if counts is None:
                raise _create_error(f"{field}.share", attack.share, reason)
            raise _create_error(f"{field}.sensors_per_district", counts, reason)


def _validate_fault(scenario: Scenario, field: str, fault: Fault) -> None:
    if not re.fullmatch(r"(gateway|cloud):[0-9]{1,9}|cloud:leader", fault.target):
        raise _create_error(f"{field}.target", fault.target, "expected gateway:N, cloud:N or cloud:leader")
    role, index = fault.parse_target()
    node_count = CLOUD_NODE_COUNT if role == "cloud" else len(scenario.get_district_sizes())
    if index is not None and index >= node_count:
        raise _create_error(
            f"{field}.target", fault.target, f"{role} nodes are numbered 0 to {node_count - 1}"
        )
    if fault.round > (round_count := scenario.get_round_count()):
        raise _create_error(f"{field}.round", fault.round, f"the scenario has {round_count} rounds")
    if fault.end_round is not None and fault.duration_s is not None:
        raise _create_error(f"{field}.end_round", fault.end_round, "give either end_round or duration_s")
    if fault.end_round is not None and not fault.round < fault.end_round <= round_count:
        reason = f"expected a round after {fault.round} and at most {round_count}"
        raise _create_error(f"{field}.end_round", fault.end_round, reason)
    if fault.after_votes is not None and (fault.phase, role) != ("collect", "gateway"):
        reason = 'it applies only to a gateway target in phase "collect"'
        raise _create_error(f"{field}.after_votes", fault.after_votes, reason)
    if fault.report_pass != 1 and (fault.phase, role) != ("report", "gateway"):
        reason = 'it applies only to a gateway target in phase "report"'
        raise _create_error(f"{field}.report_pass", fault.report_pass, reason)
