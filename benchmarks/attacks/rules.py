"""The aggregation rules that a sweep compares.

"robust" and "mean" are the product's. "trimmed_districts" is a per-bit trimmed mean of the district means.
"byzfl_NAME" applies a rule of the ByzFL library (pip install byzfl) to all sensors' votes at once, and is
told the true number of attackers; both favor it. "oracle" is "robust" with every forged vote dropped: what a
perfect filter would lose, for lack of the attackers' clips.

A rule may be followed by overrides, for ablations: "robust,SCORE_MEMORY=0.5" replaces a constant of the
learning package, and "robust,round_count=20" a field of TrainingSettings.
"""

import ast
import re
import sys
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from unittest import mock

import numpy as np
from msgspec.structs import replace

from maskvote.aggregation import rounds
from maskvote.aggregation.history import PROBE_COUNT
from maskvote.aggregation.pseudo_counts import PseudoCounts
from maskvote.aggregation.quantization import dequantize_vectors, quantize_vector
from maskvote.model.settings import create_settings
from maskvote.simulation.attacks.lying_gateway import forge_tally
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.in_process import TrainingRun, run_in_process
from maskvote.simulation.round_runner import RoundVotes, run_round
from maskvote.simulation.scenario import DEFAULT_ATTACKER_SHARE, Scenario
from maskvote.training.vote import VALUE_SCALE, decode_votes

TRIMMED_SHARE = 0.25

# (votes float32[n, bits], their districts int[n], attackers' share of the votes) -> float[bits]
Aggregator = Callable[[np.ndarray, np.ndarray, float], np.ndarray]


def compute_trimmed_district_mean(
    rows: np.ndarray, districts: np.ndarray, attacker_share: float
) -> np.ndarray:
    means = np.sort([rows[districts == district].mean(axis=0) for district in np.unique(districts)], axis=0)
    trimmed_count = int(TRIMMED_SHARE * len(means))
    return means[trimmed_count : len(means) - trimmed_count].mean(axis=0)


def apply_byzfl_rule(name: str, rows: np.ndarray, districts: np.ndarray, attacker_share: float) -> np.ndarray:
    import byzfl

    count = int(min(attacker_share, 0.45) * len(rows))
    radius = float(np.median(np.linalg.norm(rows, axis=1)))
    rules = {
        "median": lambda: byzfl.Median()(rows),
        "trimmed_mean": lambda: byzfl.TrMean(count)(rows),
        "geometric_median": lambda: byzfl.GeometricMedian()(rows),
        "multi_krum": lambda: byzfl.MultiKrum(count)(rows),
        "centered_clipping": lambda: byzfl.CenteredClipping(L=3, tau=radius)(rows),
        "nnm_trimmed_mean": lambda: byzfl.TrMean(count)(byzfl.NNM(count)(rows)),
        "caf": lambda: byzfl.CAF(count)(rows),
    }
    return rules[name]()


def _forge_rows(settings, rows: np.ndarray, columns: np.ndarray, forgery) -> np.ndarray:
    """Shift a lying gateway's rows so that their mean is its forged tally."""
    mean_vote = np.zeros(settings.weight_count, np.float32)
    mean_vote[columns] = rows.mean(axis=0)
    forged = forge_tally(
        forgery, settings, rounds.DistrictTally(quantize_vector(mean_vote), bytes(PROBE_COUNT))
    )
    return rows + (dequantize_vectors([forged.mean_vote], settings.weight_count)[0] - mean_vote)[columns]


def run_reference_round(
    aggregate: Aggregator, is_attacker, settings, state, trusted, sensor_districts, votes
):
    """Aggregate each weight group with `aggregate`, and update the mask as the product does."""
    districts = sensor_districts[votes.sensor_indexes]
    is_forged = is_attacker[votes.sensor_indexes] | np.isin(districts, list(votes.forgeries))
    attacker_share = max(DEFAULT_ATTACKER_SHARE, float(is_forged.mean()))
    mean_vote, totals = np.zeros((2, settings.weight_count), np.float32)
    for block in decode_votes(settings, votes.round_number, votes.sensor_indexes, votes.payloads).blocks:
        rows = np.multiply(block.values, 1 / VALUE_SCALE, dtype=np.float32)
        for district, forgery in votes.forgeries.items():
            if (is_member := districts[block.rows] == district).any():
                rows[is_member] = _forge_rows(settings, rows[is_member], block.columns, forgery)
        mean_vote[block.columns] = aggregate(rows, districts[block.rows], attacker_share)
        totals[block.columns] = len(rows)
    state, decision = rounds.advance_state(
        settings, state, PseudoCounts(mean_vote * totals, totals), len(districts), trusted
    )
    return state, rounds.RoundDiagnostics(decision.accuracy, b"\xff")


def run_oracle_round(is_attacker, settings, state, trusted, sensor_districts, votes):
    """Run the robust rule without the attackers' votes and without the districts of lying gateways."""
    is_forged = np.isin(sensor_districts[votes.sensor_indexes], list(votes.forgeries))
    is_kept = ~(is_attacker[votes.sensor_indexes] | is_forged)
    honest_votes = RoundVotes(votes.round_number, votes.sensor_indexes[is_kept], votes.payloads[is_kept])
    return run_round(settings, state, trusted, sensor_districts, honest_votes)


def _patch_constant(stack: ExitStack, name: str, value: object) -> None:
    modules = [
        module for key, module in sys.modules.items() if key.startswith("maskvote.") and hasattr(module, name)
    ]
    if not modules:
        raise ValueError(f"no module of maskvote has a constant {name}")
    for module in modules:
        stack.enter_context(mock.patch.object(module, name, value))


def train_with_rule(rule: str, scenario: Scenario, fleet: FleetData) -> TrainingRun:
    name, *assignments = re.split(r",(?=\w+=)", rule)
    overrides = {key: ast.literal_eval(value) for key, value in (item.split("=") for item in assignments)}
    scenario = replace(scenario, rounds=overrides.get("round_count", scenario.rounds))  # for start_share
    round_function = run_round
    is_attacker = create_adversary(scenario, fleet).is_attacker
    if name == "oracle":
        round_function = partial(run_oracle_round, is_attacker)
    elif name not in ("robust", "mean"):
        np.random.seed(scenario.seed)  # ByzFL's CAF draws from the global generator
        aggregate = compute_trimmed_district_mean
        if name != "trimmed_districts":
            aggregate = partial(apply_byzfl_rule, name.removeprefix("byzfl_"))
        round_function = partial(run_reference_round, aggregate, is_attacker)
    with ExitStack() as stack:
        for key in [key for key in overrides if key.isupper()]:
            _patch_constant(stack, key, overrides.pop(key))
        settings = create_settings(
            fleet.trusted,
            scenario.seed,
            rule="robust" if name in ("robust", "oracle") else "mean",
            **overrides,
        )
        return run_in_process(scenario, fleet, settings, round_function)
