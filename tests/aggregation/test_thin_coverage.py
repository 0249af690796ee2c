"""What only a strict filter does: the preference for positive reputation."""

import msgspec
import numpy as np
import pytest

from maskvote.aggregation import rounds, sampling
from maskvote.aggregation.history import HISTORY_DTYPE, PROBE_COUNT, REPUTATION_PROBE
from maskvote.aggregation.outlier_filter import prefer_reputable_rows
from maskvote.aggregation.reference_vectors import compute_reference_vectors
from maskvote.aggregation.reports import collect_reports
from tests.aggregation.round_harness import SyntheticFleet

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def run_helpful_district_passes(coverage):
    """Return (fleet, passes) of a round in which only district 0 follows the trusted vote."""
    fleet = SyntheticFleet([40] * 8)
    fleet.state = msgspec.structs.replace(fleet.state, coverage=coverage)
    trusted_vote = compute_reference_vectors(
        fleet.settings, fleet.state.publication, fleet.trusted
    ).trusted_vote
    expected = fleet.draw_expected_votes()
    expected[:40] += 0.04 * trusted_vote / trusted_vote.std()
    return fleet, fleet.run_passes(fleet.encode_round(expected))


def collect_passes(fleet, passes):
    arguments = (passes.plan, passes.probes, passes.tallies, passes.voters, fleet.sensor_districts)
    return collect_reports(fleet.settings, fleet.state, *arguments)


@pytest.mark.parametrize(("strictness", "expected"), [(0.0, [1] * 5), (1.0, np.exp([0, 0, 0.6, 1.2, 1.2]))])
def test_preference_grows_with_positive_reputation_up_to_a_limit(strictness, expected):
    history, scores = np.zeros(5, HISTORY_DTYPE), np.zeros((5, PROBE_COUNT), np.int8)
    scores[:, REPUTATION_PROBE] = [-20, 0, 20, 22, 127]
    history["scores"][3:, REPUTATION_PROBE] = [20, 50]
    weights = prefer_reputable_rows(np.ones(5, np.float32), history, scores, strictness)
    np.testing.assert_allclose(weights / weights[0], expected, rtol=1e-5)
    assert weights.max() <= 1


@pytest.mark.parametrize("sample_size", [1024, 100])
@pytest.mark.parametrize(("coverage", "ratio_range"), [(1.0, (0.99, 1.01)), (0.45, (2.0, 3.4))])
def test_helpful_district_gains_weight_only_at_low_coverage(monkeypatch, sample_size, coverage, ratio_range):
    monkeypatch.setattr(sampling, "SAMPLE_SIZE", sample_size)
    reports = collect_passes(*run_helpful_district_passes(coverage))
    assert ratio_range[0] < reports.preferences[0] / np.median(reports.preferences) < ratio_range[1]
    assert reports.masses.argmax() == 0 or coverage == 1
    assert reports.full_masses @ reports.preferences == pytest.approx(320)
    # Gateways and cloud derive the same weights, and a low preference does not count as removed weight.
    assert not reports.has_failed_audit.any()
    assert reports.kept_shares.min() > 0.7


def test_gateway_cannot_claim_a_preference_for_its_unsampled_votes(monkeypatch):
    monkeypatch.setattr(sampling, "SAMPLE_SIZE", 100)
    fleet, passes = run_helpful_district_passes(0.45)
    honest = collect_passes(fleet, passes)
    scores = np.zeros((40, PROBE_COUNT), np.int8)
    scores[:, REPUTATION_PROBE] = 127
    passes.tallies[3] = rounds.DistrictTally(passes.tallies[3].mean_vote, scores.tobytes())
    reports = collect_passes(fleet, passes)
    np.testing.assert_array_equal(reports.preferences, honest.preferences)
    assert reports.masses[3] <= honest.full_masses[3] * honest.preferences[3]


def test_strict_round_without_votes_leaves_the_mask_unchanged():
    fleet = SyntheticFleet([10] * 4)
    fleet.state = msgspec.structs.replace(fleet.state, coverage=0.5)
    levels = fleet.state.publication.levels
    fleet.run_round(fleet.draw_expected_votes(), np.zeros(40, np.bool_))
    assert fleet.state.publication.levels == levels
