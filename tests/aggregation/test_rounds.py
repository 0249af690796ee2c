"""The two-pass round on synthetic votes: arithmetic, attacks, degenerate fleets and forged reports."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.aggregation import rounds, sampling
from maskvote.aggregation.district_tier import filter_districts
from maskvote.aggregation.history import PROBE_COUNT, decode_history
from maskvote.aggregation.outlier_filter import DRIFT_FLOORS
from maskvote.aggregation.pseudo_counts import PseudoCounts
from maskvote.aggregation.quantization import QuantizedVector, quantize_vector
from maskvote.aggregation.reference_vectors import compute_reference_vectors
from maskvote.aggregation.reports import collect_reports
from maskvote.aggregation.suspects import list_suspects
from maskvote.simulation.attacks.lying_gateway import GatewayForgery, forge_tally
from maskvote.training.vote import MAX_VALUE, decode_votes, get_layout
from tests.aggregation.round_harness import SyntheticFleet

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def collect_passes(fleet, passes):
    return collect_reports(
        fleet.settings,
        fleet.state,
        passes.plan,
        passes.probes,
        passes.tallies,
        passes.voters,
        fleet.sensor_districts,
    )


def aggregate_passes(fleet, passes):
    return filter_districts(fleet.state, passes.plan, passes.probes, collect_passes(fleet, passes))


def measure_push(fleet, passes, direction):
    """Return the aggregate's mean shift per bit along `direction`, away from the honest signal."""
    return np.mean(
        (aggregate_passes(fleet, passes).pseudo_counts.compute_mean_vote() - fleet.signal) * direction
    )


def create_forgery(direction, strength=1.0, mode="tally"):
    return GatewayForgery(quantize_vector(direction.astype(np.float32)), strength, mode)


def test_two_tier_mean_equals_the_flat_beta_posterior():
    fleet = SyntheticFleet([1, 7, 40, 90], rule="mean")
    votes = fleet.encode_round(fleet.draw_expected_votes())
    dense = decode_votes(fleet.settings, 1, votes.sensor_indexes, votes.payloads)
    alpha, beta = (((dense != 0) * (1 + sign * dense) / 2).sum(axis=0) for sign in (1, -1))
    actual = aggregate_passes(fleet, fleet.run_passes(votes)).pseudo_counts.compute_posterior_mean()
    np.testing.assert_allclose(actual, (alpha + 1) / (alpha + beta + 2), atol=0.003)


def test_report_order_does_not_change_the_state():
    fleet = SyntheticFleet([30] * 6)
    passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))
    summaries, tallies = (dict(reversed(reports.items())) for reports in (passes.summaries, passes.tallies))
    probes = rounds.build_probes(fleet.settings, fleet.state, passes.plan, summaries, passes.voters)
    assert probes == passes.probes
    assert fleet.complete_round(replace(passes, tallies=tallies)) == fleet.complete_round(passes)


@pytest.mark.parametrize("sample_size", [1024, 200])
@pytest.mark.parametrize(
    "attackers", [np.arange(0, 400, 10), np.arange(40)], ids=["even", "80% of one district"]
)
def test_colluders_are_removed_in_their_first_round(monkeypatch, attackers, sample_size):
    monkeypatch.setattr(sampling, "SAMPLE_SIZE", sample_size)
    pushes = {}
    for rule in ("mean", "robust"):
        fleet = SyntheticFleet([50] * 8, rule)
        expected, direction = fleet.draw_expected_votes(), fleet.draw_direction()
        expected[attackers] = direction
        passes = fleet.run_passes(fleet.encode_round(expected))
        pushes[rule] = measure_push(fleet, passes, direction)
    assert pushes["mean"] > 0.08
    assert abs(pushes["robust"]) < 0.01
    fleet.state = fleet.complete_round(passes)[0]
    honest_trust = np.delete(fleet.get_sensor_trust(), attackers)
    assert honest_trust.mean() > 0.85
    assert honest_trust[:10].mean() > 0.7


def run_shifted_rounds(fleet, members, get_shift, round_count, is_online=None):
    """Add get_shift() to the expected votes of `members` in each round; return every sensor's last trust."""
    for _ in range(round_count):
        expected = fleet.draw_expected_votes()
        expected[members] += get_shift()
        fleet.run_round(expected, is_online)
    return fleet.get_sensor_trust()


def compute_trusted_direction(fleet):
    trusted_vote = compute_reference_vectors(
        fleet.settings, fleet.state.publication, fleet.trusted
    ).trusted_vote
    return trusted_vote / trusted_vote.std()


@pytest.mark.parametrize(("sign", "is_kept"), [(1, True), (-1, False)])
def test_deviating_group_keeps_its_voice_only_if_the_trusted_clips_agree_with_it(sign, is_kept):
    fleet, members = SyntheticFleet([50] * 8), np.arange(50)
    trust = run_shifted_rounds(fleet, members, lambda: sign * 0.04 * compute_trusted_direction(fleet), 10)
    assert trust[members].mean() > 0.9 if is_kept else trust[members].mean() < 0.3


def test_copying_the_trusted_vote_does_not_silence_the_other_sensors():
    fleet, members = SyntheticFleet([50] * 8), np.arange(0, 400, 4)
    trust = run_shifted_rounds(fleet, members, lambda: 0.1 * compute_trusted_direction(fleet), 10)
    assert np.delete(trust, members).mean() > 0.6


@pytest.mark.parametrize(("reporting_count", "floor"), [(10, DRIFT_FLOORS[0]), (5, DRIFT_FLOORS[1])])
def test_weak_persistent_push_loses_more_weight_while_districts_are_silent(reporting_count, floor):
    fleet, members = SyntheticFleet([50] * 10), np.arange(0, 250, 5)
    fleet.signal *= 0
    direction, is_online = fleet.draw_direction(), fleet.sensor_districts < reporting_count
    trust = run_shifted_rounds(fleet, members, lambda: 0.08 * direction, 10, is_online)
    assert np.median(trust[members]) == pytest.approx(floor, abs=0.01)
    assert np.delete(trust[is_online], members).mean() > 0.8


@pytest.mark.parametrize(("silent_size", "expected_share"), [(1, 0.5), (160, 0.25), (300, 0.5)])
def test_two_largest_districts_weigh_less_only_at_medium_coverage(silent_size, expected_share):
    fleet = SyntheticFleet([60, 60, *[20] * 6, silent_size])
    is_online = fleet.sensor_districts < 8
    fleet.run_round(fleet.draw_expected_votes(), is_online)
    passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes(), is_online))
    masses = collect_passes(fleet, passes).full_masses
    assert masses[:2].sum() / masses.sum() == pytest.approx(expected_share, abs=0.01)


@pytest.mark.parametrize(("strictness", "is_skipped"), [(0.0, False), (1.0, True)])
def test_harmful_step_is_skipped_only_by_a_strict_filter(strictness, is_skipped):
    fleet = SyntheticFleet([1])
    totals = np.full(fleet.settings.weight_count, 300, np.float32)
    helpful = 0.2 * compute_trusted_direction(fleet)
    harmed, helped = (
        rounds.advance_state(
            fleet.settings,
            fleet.state,
            PseudoCounts(vote * totals, totals),
            300,
            fleet.trusted,
            b"",
            strictness,
        )[0]
        for vote in (-helpful, helpful)
    )
    assert (harmed.publication.levels == fleet.state.publication.levels) == is_skipped
    assert harmed.publication.step == 1
    assert helped.publication.levels != fleet.state.publication.levels


def test_vote_that_matches_its_dither_is_removed():
    fleet = SyntheticFleet([50] * 4)
    expected, layout = fleet.draw_expected_votes(), get_layout(fleet.settings, 1)
    (dither_row,) = layout.assign_dither_rows([7])
    expected[7] = np.sign(layout.thresholds[dither_row, : expected.shape[1]])
    fleet.run_round(expected)
    assert np.flatnonzero(fleet.get_sensor_trust() < 0.3).tolist() == [7]


def test_suspects_are_the_attackers_and_their_district():
    fleet = SyntheticFleet([40] * 6)
    for _ in range(6):
        expected = fleet.draw_expected_votes()
        expected[80:100] = 0.5 * expected[80:100] + 0.5 * fleet.draw_direction()
        fleet.run_round(expected)
    suspects = list_suspects(fleet.state, fleet.sensor_districts)
    assert sorted(suspect.sensor_index for suspect in suspects.sensors) == list(range(80, 100))
    assert [(entry.district, entry.suspect_count, entry.sensor_count) for entry in suspects.districts] == [
        (2, 20, 40)
    ]
    after_revocation = np.where(np.arange(240) == 80, -1, fleet.sensor_districts)
    limited = list_suspects(fleet.state, after_revocation, sensor_limit=5)
    assert (len(limited.sensors), limited.sensor_suspect_count) == (5, 19)


@pytest.mark.parametrize("district_count", [2, 8])
@pytest.mark.parametrize("mode", ["tally", "overstate"])
def test_forged_tally_fails_the_audit_and_has_no_effect(district_count, mode):
    fleet = SyntheticFleet([40] * district_count)
    passes, direction = (
        fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes())),
        fleet.draw_direction(),
    )
    honest_push = measure_push(fleet, passes, direction)
    passes.tallies[1] = forge_tally(create_forgery(direction, 0.3, mode), fleet.settings, passes.tallies[1])
    assert measure_push(fleet, passes, direction) == pytest.approx(honest_push, abs=0.006)
    assert fleet.complete_round(passes)[1].failed_audit_districts == (1,)


@pytest.mark.parametrize("revealed_count", [0, 1, 20])
def test_gateway_gains_nothing_by_revealing_fewer_votes(revealed_count):
    fleet = SyntheticFleet([40] * 3)
    passes, direction = (
        fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes())),
        fleet.draw_direction(),
    )
    summary, size_bytes = passes.summaries[1], fleet.settings.vote_size_bytes
    passes.summaries[1] = rounds.DistrictSummary(
        summary.ranks[: 4 * revealed_count], summary.payloads[: size_bytes * revealed_count]
    )
    passes.probes = rounds.build_probes(
        fleet.settings, fleet.state, passes.plan, passes.summaries, passes.voters
    )
    passes.tallies[1] = forge_tally(create_forgery(direction, 0.15), fleet.settings, passes.tallies[1])
    assert abs(measure_push(fleet, passes, direction)) < 0.01  # 0.05 if the forgery counted
    assert 1 in fleet.complete_round(passes)[1].failed_audit_districts


def test_unaudited_forgery_is_removed_by_the_district_tier(monkeypatch):
    monkeypatch.setattr("maskvote.aggregation.audit.SAMPLE_SLACK", 100.0)
    monkeypatch.setattr(sampling, "SAMPLE_SIZE", 300)
    fleet, summarize = SyntheticFleet([40] * 10), rounds.summarize_district

    def summarize_or_withhold(settings, plan, history, votes):
        return (
            rounds.DistrictSummary(b"", b"")
            if votes.district == 3
            else summarize(settings, plan, history, votes)
        )

    monkeypatch.setattr(rounds, "summarize_district", summarize_or_withhold)
    for _ in range(4):
        diagnostics = fleet.run_round(
            fleet.draw_expected_votes(), forgeries={3: create_forgery(fleet.draw_direction(), 0.5)}
        )
        assert diagnostics.district_trust[3] == 0
        assert min(np.delete(list(diagnostics.district_trust), 3)) > 200
    assert [entry.district for entry in list_suspects(fleet.state, fleet.sensor_districts).districts] == [3]


@pytest.mark.parametrize("sample_size", [1024, 100])
def test_honest_gateways_pass_the_audit_when_the_second_pass_has_fewer_votes(monkeypatch, sample_size):
    monkeypatch.setattr(sampling, "SAMPLE_SIZE", sample_size)
    fleet = SyntheticFleet([1, 5, 60, 120])
    expected = np.sign(fleet.draw_expected_votes())
    is_kept = fleet.rng.random(fleet.sensor_count) < 0.7
    passes = fleet.run_passes(fleet.encode_round(expected), fleet.encode_round(expected, is_kept))
    state, diagnostics = fleet.complete_round(passes)
    assert diagnostics.failed_audit_districts == ()
    np.testing.assert_array_equal(decode_history(state.sensor_history)["participation_rate"] > 0, is_kept)


def test_rarely_online_district_keeps_its_share_of_the_weight():
    fleet, shares = SyntheticFleet([60, 60], rule="mean"), []
    for _ in range(8):
        expected = fleet.draw_expected_votes()
        is_online = fleet.rng.random(120) < np.where(fleet.sensor_districts == 0, 0.15, 0.9)
        passes = fleet.run_passes(fleet.encode_round(expected, is_online))
        reports = collect_passes(fleet, passes)
        shares.append(reports.masses[0] / reports.masses.sum())
        fleet.run_round(expected, is_online)
    assert np.mean(shares) > 0.45  # its share of the votes is 0.14


@pytest.mark.parametrize("sizes", [[1], [10], [3, 3, 4], [1] * 12, [1, 60]])
def test_tiny_fleet_keeps_its_votes(sizes):
    fleet = SyntheticFleet(sizes)
    start = fleet.state.optimizer.positions
    diagnostics = [fleet.run_round(fleet.draw_expected_votes()) for _ in range(4)]
    assert np.mean([entry.kept_weight_share for entry in diagnostics]) > 0.75
    assert fleet.state.optimizer.positions != start


def test_identical_votes_are_all_kept():
    fleet = SyntheticFleet([20] * 6)
    assert fleet.run_round(np.ones((120, fleet.settings.weight_count))).kept_weight_share > 0.9


def test_empty_and_fully_filtered_rounds_leave_the_mask_unchanged():
    fleet = SyntheticFleet([20] * 6)
    fleet.run_round(fleet.draw_expected_votes())
    passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))
    distrusted = {
        d: rounds.DistrictTally(t.mean_vote, b"\x7f" * len(t.scores)) for d, t in passes.tallies.items()
    }
    for tallies in ({}, distrusted):
        state, diagnostics = fleet.complete_round(replace(passes, probes=rounds.Probes(), tallies=tallies))
        assert state.publication.levels == fleet.state.publication.levels
        assert np.isfinite([state.publication.threshold, diagnostics.trusted_accuracy]).all()
    assert diagnostics.kept_weight_share == 0


@settings(derandomize=True, deadline=None, max_examples=40)
@given(data=st.data())
def test_any_report_that_passes_validation_gives_a_finite_aggregate(data):
    fleet = SyntheticFleet([1, 2, 12, 12, 20, 20])
    passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))

    def draw_bytes(size):
        return (data.draw(st.binary(min_size=1, max_size=5) | st.sampled_from([b"\x80", b"\0"])) * size)[
            :size
        ]

    liars = data.draw(st.sets(st.integers(0, 5), min_size=1))
    for district in liars:
        voter_count = len(passes.voters[district])
        ranks = np.arange(data.draw(st.integers(0, voter_count)), dtype="<u4")
        summary = rounds.DistrictSummary(
            ranks.tobytes(), draw_bytes(len(ranks) * fleet.settings.vote_size_bytes)
        )
        step = data.draw(st.floats(0, MAX_VALUE / 127))
        mean_vote = QuantizedVector(draw_bytes(fleet.settings.weight_count), step)
        tally = rounds.DistrictTally(mean_vote, draw_bytes(voter_count * PROBE_COUNT))
        rounds.validate_summary(fleet.settings, summary, voter_count)
        rounds.validate_tally(fleet.settings, tally, voter_count)
        passes.summaries[district], passes.tallies[district] = summary, tally
    passes.probes = rounds.build_probes(
        fleet.settings, fleet.state, passes.plan, passes.summaries, passes.voters
    )
    posterior = aggregate_passes(fleet, passes).pseudo_counts.compute_posterior_mean()
    assert ((posterior >= 0) & (posterior <= 1)).all()
    assert np.isfinite(fleet.complete_round(passes)[0].publication.threshold)


def test_validation_refuses_impossible_reports():
    fleet = SyntheticFleet([3])
    passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))
    summary, tally = passes.summaries[0], passes.tallies[0]
    for ranks in ([0, 0, 1], [0, 1, 3], [0, 1], [0, 1, 2, 3]):
        with pytest.raises(ValueError, match="summary"):
            forged = rounds.DistrictSummary(np.array(ranks, "<u4").tobytes(), summary.payloads)
            rounds.validate_summary(fleet.settings, forged, 3)
    values = tally.mean_vote.values
    vectors = [QuantizedVector(values, step) for step in (float("nan"), float("inf"), -1e-3, 1.0)]
    forged_tallies = [
        rounds.DistrictTally(v, tally.scores) for v in (*vectors, QuantizedVector(values[1:], 0.0))
    ]
    for forged in (*forged_tallies, rounds.DistrictTally(tally.mean_vote, tally.scores[1:])):
        with pytest.raises(ValueError, match="tally"):
            rounds.validate_tally(fleet.settings, forged, 3)


def test_state_survives_encoding_and_operator_changes():
    fleet = SyntheticFleet([20, 20])
    fleet.run_round(fleet.draw_expected_votes())
    old = fleet.state.publication
    for _ in range(2):
        fleet.run_round(fleet.draw_expected_votes())
    assert (
        msgspec.msgpack.decode(msgspec.msgpack.encode(fleet.state), type=rounds.LearningState) == fleet.state
    )
    rolled_back = rounds.roll_back_state(fleet.settings, fleet.state, old, fleet.trusted)
    assert (rolled_back.publication, rolled_back.is_released) == (old, True)
    restarted = rounds.restart_schedule(fleet.settings, fleet.state, fleet.trusted, old)
    assert (restarted.publication.levels, restarted.publication.step) == (old.levels, 0)
    assert restarted.sensor_history == rolled_back.sensor_history == fleet.state.sensor_history
    grown = decode_history(rounds.resize_state(fleet.state, 45, 3).sensor_history)
    assert (
        grown["participation_rate"].tolist() == [grown["participation_rate"][0]] * 45
        and grown["participation_rate"][0] > 0
    )
    assert grown["scored_count"].tolist() == [3] * 40 + [0] * 5
