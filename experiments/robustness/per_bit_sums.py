"""The prototype's rule, which lost to the product's: probes from three per-bit sums in the first pass.

    python -m experiments.robustness.per_bit_sums adaptive+s0.25 none

Each round runs one subspace iteration from the previous probes, and every probe has full sensitivity. Only
the sensor tier is reproduced. journal/first-pass-sample.md has the comparison.
"""

import sys

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.measure import load_cached_fleet, score_run
from maskvote.aggregation import rounds
from maskvote.aggregation.probe_fitting import compute_weighted_median
from maskvote.aggregation.pseudo_counts import SensorRows
from maskvote.aggregation.reference_vectors import compute_reference_vectors
from maskvote.simulation.in_process import run_in_process
from maskvote.training.vote import decode_votes

ANCHOR_COUNT, PROBE_COUNT, MEMORY = 4, 7, 0.7


class PerBitSumsRule:
    def __init__(self, sensor_count: int) -> None:
        self.probes: np.ndarray | None = None
        self.scales = np.full(PROBE_COUNT, 2.0)
        self.totals, self.masses = np.zeros((sensor_count, PROBE_COUNT)), np.zeros((sensor_count, 1))
        self.vote_counts, self.trust = np.zeros(sensor_count), np.ones(sensor_count)

    def compute_scores(self, matrix, weights: np.ndarray, anchors: np.ndarray) -> np.ndarray:
        """Update the probes from the gateways' sums, and project each vote without its own noise."""
        if self.probes is None:
            self.probes = np.random.default_rng(0).standard_normal((PROBE_COUNT, matrix.weight_count))
        anchors = anchors / np.linalg.norm(anchors, axis=1, keepdims=True)
        anchors *= np.sign(np.vecdot(anchors, self.probes[:ANCHOR_COUNT]))[:, None]
        previous, shares = self.probes[ANCHOR_COUNT:-1], weights / weights.sum()
        projections = matrix.project(previous - previous @ anchors.T @ anchors)
        coefficients = (
            np.column_stack([projections - shares @ projections, np.ones(len(shares))]) * shares[:, None]
        )
        basis, triangle = np.linalg.qr(np.vstack([anchors, matrix.sum_rows(coefficients.T)]).T)
        signs = np.sign(triangle.diagonal())
        self.probes = (basis * signs).T
        own_shares = np.pad(coefficients, ((0, 0), (ANCHOR_COUNT, 0))) @ np.linalg.inv(
            triangle * signs[:, None]
        )
        return matrix.project(self.probes) - own_shares * matrix.compute_row_energies()[:, None]

    def run_round(self, settings, state, trusted, sensor_districts, votes):
        indexes = votes.sensor_indexes
        matrix = decode_votes(settings, votes.round_number, indexes, votes.payloads)
        self.vote_counts[indexes] += 1
        weights = np.minimum(votes.round_number / self.vote_counts[indexes], 8)
        anchors = compute_reference_vectors(settings, state.publication, trusted).anchors[:ANCHOR_COUNT]
        scores, median_weights = self.compute_scores(matrix, weights, anchors), np.minimum(weights, 2)

        # A gateway knows only the first pass's center and the previous round's scale.
        center = np.average(scores, axis=0, weights=median_weights * self.trust[indexes] + 1e-9)
        current = np.clip((scores - center) / self.scales, -12, 12)
        deviations = scores - compute_weighted_median(scores, median_weights)
        self.scales = 1.48 * compute_weighted_median(np.abs(deviations), median_weights) + 1e-6
        history, masses = MEMORY * self.totals[indexes], MEMORY * self.masses[indexes] + 1
        self.totals[indexes], self.masses[indexes] = (
            history + np.clip(deviations / self.scales, -12, 12),
            masses,
        )
        suspicion = np.maximum(np.abs(history + current) / masses, 0.6 * np.abs(current)).max(axis=1)
        self.trust[indexes] = np.clip((3.5 - suspicion) / 1.5, 0, 1)

        counts = SensorRows(matrix).count_votes(weights * self.trust[indexes])
        state, decision = rounds.advance_state(settings, state, counts, len(indexes), trusted)
        return state, rounds.RoundDiagnostics(decision.accuracy, b"\xff")


if __name__ == "__main__":
    for case in sys.argv[1:]:
        for seed in (1, 2):
            scenario = build_scenario(case, seed)
            with threadpool_limits(1):
                fleet = load_cached_fleet(seed, scenario.fleet, scenario.signals)
                run = run_in_process(
                    scenario, fleet, round_function=PerBitSumsRule(len(fleet.train)).run_round
                )
            result = score_run(run, fleet)
            print(
                case,
                f"seed {seed}: accuracy {result['accuracy']:.1f}",
                result["material_accuracy"],
                flush=True,
            )
