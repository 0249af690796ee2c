"""Gives a district whose votes are mostly rejected its weight back, for its remaining voters.

    python -m experiments.aggregation.restored_districts --seeds 3021 3022 3023

Like the product's replacement votes, it recovers most of the recall that attackers in rarely online districts
take from their material. But a vote can gain 55 times its weight (journal/bugs/rarely-online-attackers.md).
"""

import argparse
from contextlib import nullcontext
from dataclasses import replace
from itertools import product
from unittest.mock import patch

import numpy as np

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.rules import use_rule
from benchmarks.learning.common import load_settings
from experiments.challenges.run import score_model
from maskvote.aggregation import robust
from maskvote.aggregation.audit import audit_tallies
from maskvote.aggregation.probes import compute_majority_risk, compute_trust
from maskvote.model.model_file import Model
from maskvote.runtime.process_pool import start_jobs
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.training_setup import load_fleet_data

CASES = ("none+skew2", "relabel_material+target2+offline+skew2", "none+n200+d8+equal+field")
# The changes phase in between these shares of a district's weight that is below robust.DISTRUST_LIMIT.
REJECTED_SHARES = (0.3, 0.5)
TRUST_EXPONENT, MAX_RESTORATION, BENEFIT_RATE, MAX_BENEFIT = 5, 30, 2.0, 2.0


class ContestedDistricts:
    """Replaces two functions of `robust`, for rounds that reveal all of their votes."""

    def __init__(self):
        self.reports = self.preferences = self.reputation_shares = None

    def audit_tallies(self, tallies, voters, fit, sample_share, reputations):
        def sum_weights(values):
            return np.bincount(voters.rows, voters.weights * values, len(tallies))

        trust, full_masses = fit.assessment.trust, sum_weights(1)
        gains = np.interp(sum_weights(trust < robust.DISTRUST_LIMIT) / full_masses, REJECTED_SHARES, (0, 1))
        gains *= 1 - compute_majority_risk(robust.RuleConfig(), fit.probes.attacker_vote_share)
        strict = (trust ** (1 + gains[voters.rows] * (TRUST_EXPONENT - 1))).astype(np.float32)
        strict_fit = replace(fit, assessment=replace(fit.assessment, trust=strict))
        reports = audit_tallies(tallies, voters, strict_fit, sample_share, reputations)
        confidences, benefits = (
            sum_weights(strict * values) / np.maximum(reports.masses, 1e-9)
            for values in (trust, fit.assessment.benefits)
        )
        limits = reports.masses * (1 + gains * (MAX_RESTORATION - 1))
        self.preferences = np.exp(gains * BENEFIT_RATE * benefits.clip(0, MAX_BENEFIT))
        self.reputation_shares = confidences ** (2 * gains)
        masses = self.preferences * np.clip(confidences * full_masses, reports.masses, limits)
        self.reports = replace(reports, masses=masses.astype(np.float32))
        return self.reports

    def compute_trust(self, config, probes, rows, priors):
        """A district's mean vote changes its reputation only as far as its voters are trusted."""
        assessment = compute_trust(config, probes, rows, priors)
        if self.reports is None or rows is not self.reports.mean_votes:
            return assessment
        changes = self.reputation_shares * (assessment.reputations - priors.reputations)
        trust = (assessment.trust * self.preferences).astype(np.float32)
        return replace(assessment, trust=trust, reputations=priors.reputations + changes)


def measure_case(job):
    seed, case, is_changed = job
    scenario, change = build_scenario(case, seed), ContestedDistricts()
    fleet = load_fleet_data(scenario, 1)
    functions = {"audit_tallies": change.audit_tallies, "compute_trust": change.compute_trust}
    rule = "robust,replacement_factor=0,contested_trust_exponent=1" if is_changed else "robust"
    with (
        use_rule(rule, create_adversary(scenario, fleet)),
        patch.multiple(robust, **functions) if is_changed else nullcontext(),
    ):
        run = run_in_process(scenario, fleet, load_settings(scenario, fleet.trusted))
    figures = score_model(Model(run.settings, run.state.publication, 0), fleet)
    return (
        f"{case} {seed} {'restored' if is_changed else 'product'}: accuracy {figures['accuracy']:.1f}, "
        f"lowest material's recall {figures['lowest_material_recall']:.1f}"
    )


def run_cases():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[3021, 3022, 3023])
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    jobs = list(product(arguments.seeds, CASES, (False, True)))
    with start_jobs(measure_case, jobs, arguments.workers, 1) as rows:
        for row in rows:
            print(row, flush=True)


if __name__ == "__main__":
    run_cases()
