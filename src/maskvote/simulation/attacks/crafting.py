"""Turns one round's honest expected votes into the attackers' votes and the lying gateways' forgeries."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.quantization import quantize_vector
from maskvote.aggregation.round_state import LearningState
from maskvote.aggregation.rounds import get_rule, prepare_round
from maskvote.aggregation.rule_state import decode_rule_state
from maskvote.model.mask import Publication
from maskvote.model.settings import TrainingSettings
from maskvote.simulation.attacks.evasions import EVASIONS, align_target, avoid_drift
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.attacks.lying_gateway import GatewayForgery
from maskvote.simulation.attacks.placement import Adversary, AttackTeam
from maskvote.simulation.attacks.view import AttackView, Votes
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.round_runner import RoundVotes, run_passes
from maskvote.training.cohort import STRATUM_COUNT, build_cohort
from maskvote.training.vote import encode_votes

TUNED_STRENGTH_SHARES = (0.08, 0.12, 0.17, 0.25, 0.45, 1.0)
_CRAFTING_STREAM = 0xC4AF7


@dataclass(frozen=True)
class RoundAttack:
    """The `expected` votes float32[a, V] of `sensor_indexes` int[a]; every other sensor votes honestly."""

    sensor_indexes: NDArray[np.int64]
    expected: Votes
    forgeries: dict[int, GatewayForgery]


def get_drift(settings: TrainingSettings, rule_state: bytes) -> Votes:
    return decode_rule_state(rule_state, settings.vote_bit_count).drift


def _apply_evasion(team: AttackTeam, view: AttackView, target: Votes, strength: float) -> RoundAttack:
    """For lying gateways, each gateway takes the place of one attacker, whose honest vote is the fleet's
    mean."""
    evade = EVASIONS[team.attack.evasion]
    if not team.forges_reports:
        votes = evade(replace(view, attack=msgspec.structs.replace(team.attack, strength=strength)), target)
        return RoundAttack(view.sensor_indexes, votes.astype(np.float32), {})
    own = np.tile(view.honest.mean(axis=0), (len(team.lying_districts), 1))
    gateway_view = replace(view, attack=msgspec.structs.replace(team.attack, strength=1.0), own=own)
    directions = evade(gateway_view, target if target.ndim == 1 else target.mean(axis=0))
    forgeries = {
        district: GatewayForgery(quantize_vector(direction), strength, team.attack.forgery)
        for district, direction in zip(team.lying_districts, directions.astype(np.float32), strict=True)
    }
    return RoundAttack(view.sensor_indexes[:0], view.own[:0], forgeries)


def _tune_strength(
    team: AttackTeam, view: AttackView, target: Votes, state: LearningState, honest_votes: RoundVotes
) -> float:
    """Dry-run the whole rule at several strengths; return the one that gets the most push accepted."""
    rows = np.searchsorted(honest_votes.sensor_indexes, view.sensor_indexes)
    districts, voters = view.fleet.sensor_districts, honest_votes.sensor_indexes
    # The attackers know the voters but not the cohort plan, so they assume a fleet of only those voters.
    cells, shares = np.full(len(districts), -1), np.ones((int(districts.max()) + 1, STRATUM_COUNT))
    cells[voters] = STRATUM_COUNT * districts[voters]
    cohort = build_cohort(0, shares, shares.astype(np.int64), 1, 1.0)
    plan = prepare_round(view.settings, state, view.fleet.trusted, view.round_number, cohort, cells)
    rule, pushes = get_rule(view.settings), {}
    for strength in (team.attack.strength * share for share in TUNED_STRENGTH_SHARES):
        candidate, payloads = _apply_evasion(team, view, target, strength), honest_votes.payloads.copy()
        if not team.forges_reports:
            payloads[rows] = encode_votes(
                view.settings, view.round_number, view.sensor_indexes, candidate.expected
            )
        votes = replace(honest_votes, payloads=payloads, forgeries=candidate.forgeries)
        result = rule.combine_tallies(*run_passes(view.settings, plan, votes))
        sensor_trust = np.nan_to_num(rule.get_last_trust(result.rule_state, view.sensor_indexes))
        district_trust = result.district_trust[districts[view.sensor_indexes]]
        pushes[strength] = strength * float(sensor_trust.astype(np.float64) @ district_trust)
    return max(pushes, key=lambda strength: pushes[strength])


def craft_round_attack(
    adversary: Adversary,
    round_number: int,
    settings: TrainingSettings,
    publication: Publication,
    fleet: FleetData,
    online_indexes: NDArray[np.int64],
    honest_expected: Votes,
    state: LearningState | None = None,
    site_features: Mapping[int, NDArray[np.float32]] | None = None,
) -> RoundAttack:
    """`honest_expected` float32[n, V] is what the `online_indexes` int[n], ascending, would vote honestly,
    attackers included. `state` is required if adversary.needs_state. `site_features` is as in AttackView."""
    if adversary.needs_state and state is None:
        raise ValueError('an attack with evasion "tuned" or avoids_drift needs state, but state is None')
    is_honest = ~adversary.is_attacker[online_indexes]
    if not is_honest.any():
        is_honest = ~is_honest
    parts = [RoundAttack(online_indexes[:0], honest_expected[:0], {})]
    for team_index, team in enumerate(adversary.teams):
        is_active = np.isin(online_indexes, team.select_active_sensors(round_number))
        if team.forges_reports and team.attack.is_active(round_number):
            is_active |= np.isin(adversary.sensor_districts[online_indexes], team.lying_districts)
        if not is_active.any():
            continue
        view = AttackView(
            team.attack,
            round_number,
            settings,
            publication,
            fleet,
            online_indexes[is_active],
            honest_expected[is_active],
            online_indexes[is_honest],
            honest_expected[is_honest],
            np.random.default_rng([adversary.seed, _CRAFTING_STREAM, round_number, team_index]),
            site_features=site_features or {},
        )
        target, strength = KINDS[team.attack.kind](view), team.attack.strength
        if team.attack.trusted_cosine is not None:
            target = align_target(view, target, team.attack.trusted_cosine)
        if team.attack.avoids_drift and state is not None:
            view = replace(view, drift=get_drift(settings, state.rule_state))
            target = avoid_drift(view, target)
        if team.attack.evasion == "tuned" and state is not None:
            payloads = encode_votes(settings, round_number, online_indexes, honest_expected)
            strength = _tune_strength(team, view, target, state, RoundVotes(online_indexes, payloads))
        parts.append(_apply_evasion(team, view, target, strength))
    return RoundAttack(
        np.concatenate([part.sensor_indexes for part in parts]),
        np.concatenate([part.expected for part in parts]),
        {district: forgery for part in parts for district, forgery in part.forgeries.items()},
    )
