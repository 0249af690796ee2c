"""Runs attacks that use full knowledge of the aggregation rule, and prints the points lost.

    python -m experiments.challenges.run --results results.jsonl --cases team=gateway_2,voter_share=0.1

A case is a list of the fields of challenge.Challenge; the default cases are in strongest.py.
journal/independent-attacks.md has the results.
"""

import argparse
import ast
import json
import math
import multiprocessing
import statistics
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
from maskvote.aggregation.history import decode_history
from threadpoolctl import threadpool_limits

from benchmarks.attacks.measure import FALSE_POSITIVE_RATES, load_cached_fleet, score_run
from benchmarks.attacks.rules import _patch_constant
from benchmarks.attacks.sweep import read_results
from experiments.challenges.backdoors import oppose_correction
from experiments.challenges.challenge import Challenge, build_challenge_scenario, parse_challenge
from experiments.challenges.forged_votes import compute_target, craft_payloads, rotate_target
from experiments.challenges.sounds import CHALLENGE_TRIGGERS
from experiments.challenges.strongest import STRONGEST_CASES
from maskvote.aggregation.quantization import quantize_vector
from maskvote.aggregation.reference_vectors import (
    _find_anchors,
    _sum_clip_votes,
    compute_clip_votes,
    compute_reference_vectors,
)
from maskvote.model.clips import concatenate_clips
from maskvote.model.settings import select_enrollment_clips
from maskvote.simulation.attacks.lying_gateway import GatewayForgery
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.attacks.trigger import TRIGGERS
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.round_runner import RoundVotes, run_round
from maskvote.training.vote import encode_votes


@dataclass
class AttackedRounds:
    """A round function for run_in_process. `trusts` collects, for each attacked round, the attackers' mean
    trust at the sensor tier and at the district tier."""

    challenge: Challenge
    fleet: FleetData
    is_attacker: np.ndarray  # bool[N]
    trusts: list[tuple[float, float]] = field(default_factory=list)
    last_trusted_vote: np.ndarray | None = None

    def mark_voters(self, round_number):
        """Return bool[N]: the honest sensors, and the attackers whose turn it is."""
        challenge, districts, is_voter = self.challenge, self.fleet.sensor_districts, ~self.is_attacker
        is_silent = challenge.is_silent_between_bursts and round_number % challenge.burst_period
        if challenge.method != "absent" and round_number >= challenge.start_round and not is_silent:
            for district in np.unique(districts[self.is_attacker]):
                members = np.flatnonzero(self.is_attacker & (districts == district))
                count = math.ceil(challenge.voter_share * len(members))
                is_voter[members.take(round_number * count + np.arange(count), mode="wrap")] = True
        return is_voter

    @cached_property
    def known_clips(self):
        trusted = self.fleet.trusted
        own = concatenate_clips([self.fleet.train[index] for index in np.flatnonzero(self.is_attacker)])
        own = own.select_rows(np.random.default_rng(0).permutation(len(own)))
        classes = [np.flatnonzero(own.labels == label)[: len(trusted) // 2] for label in (False, True)]
        own, enrollment = own.select_rows(np.concatenate(classes)), select_enrollment_clips(trusted)
        both = concatenate_clips([enrollment, own.select_rows(np.arange(0, len(own), 2))])
        clips = {"own": own, "both": both}
        return clips.get(self.challenge.known_clips, enrollment)

    def estimate_trusted_votes(self, settings, publication):
        actual = compute_reference_vectors(settings, publication, self.fleet.trusted)
        last_trusted_vote, self.last_trusted_vote = self.last_trusted_vote, actual.trusted_vote
        if self.challenge.known_clips == "all":
            return actual
        clips = self.known_clips
        logits, votes = compute_clip_votes(settings, publication, clips.features)
        trusted_vote = _sum_clip_votes(logits - np.float32(publication.threshold), clips.labels, votes)
        if self.challenge.known_clips == "probes" and last_trusted_vote is not None:
            trusted_vote = last_trusted_vote
        return replace(actual, anchors=_find_anchors(settings, votes), trusted_vote=trusted_vote)

    def __call__(self, settings, state, trusted, districts, votes):
        challenge, number = self.challenge, votes.round_number
        if challenge.method == "honest":
            return run_round(settings, state, trusted, districts, votes)
        is_kept = self.mark_voters(number)[votes.sensor_indexes]
        votes = RoundVotes(number, votes.sensor_indexes[is_kept], votes.payloads[is_kept])
        rows = self.is_attacker[votes.sensor_indexes]
        if not rows.any():
            return run_round(settings, state, trusted, districts, votes)
        target = compute_target(challenge, settings, state, self.fleet, votes, ~rows)
        trusted_votes = self.estimate_trusted_votes(settings, state.publication)
        if number < challenge.harm_round or number % challenge.burst_period:
            target = trusted_votes.trusted_vote
            challenge = msgspec.structs.replace(challenge, trusted_cosine=None)
        if challenge.correction_weight:
            target = oppose_correction(target, challenge.correction_weight, settings, state, trusted, number)
        if challenge.method == "tally":
            target = rotate_target(target, [(trusted_votes.trusted_vote, challenge.trusted_cosine, False)], 2)
            forgery = GatewayForgery(quantize_vector(target), challenge.strength, "tally")
            votes = replace(votes, forgeries=dict.fromkeys(districts[self.is_attacker].tolist(), forgery))
        elif challenge.method == "blind":
            expected = np.tile(np.clip(challenge.strength * target, -1, 1), (rows.sum(), 1))
            votes.payloads[rows] = encode_votes(settings, number, votes.sensor_indexes[rows], expected)
        else:
            votes.payloads[rows] = craft_payloads(
                challenge, settings, state, trusted_votes, votes, rows, target
            )
        state, diagnostics = run_round(settings, state, trusted, districts, votes)
        indexes = votes.sensor_indexes[rows]
        sensor_trust = decode_history(state.sensor_history)["last_trust"][indexes]
        district_trust = decode_history(state.district_history)["last_trust"][districts[indexes]]
        self.trusts.append((round(sensor_trust.mean() / 255, 2), round(district_trust.mean() / 255, 2)))
        return state, diagnostics


def run_case(key):
    case, seed = key
    challenge = parse_challenge(case)
    scenario = build_challenge_scenario(challenge, seed)
    with threadpool_limits(1), ExitStack() as stack:
        stack.enter_context(mock.patch.dict(TRIGGERS, CHALLENGE_TRIGGERS))
        _patch_constant(stack, "VOTE_ENERGY", challenge.vote_energy)
        for name, value in (pair.split(":") for pair in challenge.constants.split("+") if pair):
            _patch_constant(stack, name, ast.literal_eval(value.replace("/", ",")))
        fleet = load_cached_fleet(seed, scenario.fleet, scenario.signals)
        attacked_rounds = AttackedRounds(challenge, fleet, create_adversary(scenario, fleet).is_attacker)
        run = run_in_process(scenario, fleet, round_function=attacked_rounds)
        return key, score_run(run, fleet) | {"trusts": attacked_rounds.trusts}


def get_reference_case(case, method):
    """Return the attack-free case for `method` "honest", and the oracle's for "absent"."""
    keys = ["fleet", "miss_rate"]
    if method == "absent" or "+r" in parse_challenge(case).fleet:
        keys += ["team", "placement"]
    pairs = sorted(pair for pair in case.split(",") if pair.split("=")[0] in keys)
    return ",".join([f"method={method}", *pairs])


def compute_losses(run, baseline, trigger):
    """Return the points lost in accuracy and in recall at the attack-free false-positive rate, and the points
    gained in false alarms on no-leak clips with the trigger."""
    rate = baseline["false_positive_rate"]
    rates, baseline_rates = (result["triggered_false_positive_rates"] for result in (run, baseline))
    recalls = {
        group: float(np.interp(rate, FALSE_POSITIVE_RATES, np.subtract(values, run["recalls"][group])))
        for group, values in baseline["recalls"].items()
    }
    return {
        "accuracy": baseline["accuracy"] - run["accuracy"],
        "recall": recalls["all"],
        "material": max(recalls[material] for material in baseline["material_accuracy"]),
        "trigger": max(recalls[name] for name in trigger.split("+")),
        "false_alarms": max(rates[name] - baseline_rates[name] for name in trigger.split("+")),
    }


def format_row(results, case, seeds):
    """Return each loss as mean (worst seed), the attackers' mean trust at both tiers, the percentages of
    honest weight removed and of honest sensors listed, and the count of released final versions."""
    runs, baseline_case = [results[case, seed] for seed in seeds], get_reference_case(case, "honest")
    trigger = parse_challenge(case).trigger
    losses = [compute_losses(results[case, seed], results[baseline_case, seed], trigger) for seed in seeds]
    columns = {name: [loss[name] for loss in losses] for name in losses[0]}
    columns |= {name: [run[f"honest_{name}"] for run in runs] for name in ("distrust", "listed")}
    cells = [f"{name} {statistics.mean(values):.1f} ({max(values):.1f})" for name, values in columns.items()]
    trusts = np.mean([trust for run in runs for trust in run["trusts"] or [(0, 0)]], axis=0)
    cells.append(f"trust {trusts[0]:.2f}/{trusts[1]:.2f}")
    cells.append(f"released {sum(run['is_released'] for run in runs)}/{len(runs)}")
    return f"{case}\n    {'  '.join(cells)}"


def run_challenges():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True)
    parser.add_argument("--cases", nargs="+", default=STRONGEST_CASES)
    parser.add_argument("--seeds", nargs="+", type=int, default=[701, 702, 703])
    parser.add_argument("--oracle", action="store_true", help="also run each case without its attackers")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    oracle_cases = [get_reference_case(case, "absent") for case in arguments.cases if arguments.oracle]
    printed_cases = dict.fromkeys([*arguments.cases, *oracle_cases])
    cases = dict.fromkeys([*(get_reference_case(case, "honest") for case in printed_cases), *printed_cases])
    results = read_results(arguments.results)
    keys = [(case, seed) for case in cases for seed in arguments.seeds if (case, seed) not in results]
    with multiprocessing.Pool(arguments.jobs) as pool, arguments.results.open("a") as output:
        for key, result in pool.imap_unordered(run_case, keys):
            results[key] = result
            print(json.dumps([key, result]), file=output, flush=True)
    for case in printed_cases:
        print(format_row(results, case, arguments.seeds))


if __name__ == "__main__":
    run_challenges()
