"""Lying gateways: the audit, the district tier and the validation of reports."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from maskvote.aggregation.audit import AuditedVoters, audit_tallies
from maskvote.aggregation.quantization import QuantizedVector, quantize_vector
from maskvote.aggregation.tally import DistrictTally, decode_tally
from maskvote.simulation.attacks.lying_gateway import GatewayForgery
from maskvote.training.vote import MAX_VALUE
from tests.aggregation.round_harness import SyntheticFleet, configure_rule

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def create_forgery(direction, strength=1.0, mode="tally"):
    return GatewayForgery(quantize_vector(direction.astype(np.float32)), strength, mode)


@pytest.mark.parametrize("district_count", [2, 8])
@pytest.mark.parametrize("mode", ["tally", "overstate"])
def test_forged_tally_fails_the_audit_and_has_no_effect(district_count, mode):
    fleet = SyntheticFleet([40] * district_count)
    expected, forgeries = fleet.draw_expected_votes(), {1: create_forgery(fleet.draw_direction(), 0.3, mode)}
    honest, forged = (
        fleet.rule.combine_tallies(*fleet.run_passes(fleet.encode_round(expected, None, lies)))
        for lies in (None, forgeries)
    )
    np.testing.assert_array_equal(forged.pseudo_counts.difference, honest.pseudo_counts.difference)
    assert (honest.failed_audit_districts, forged.failed_audit_districts) == ((), (1,))


@pytest.mark.parametrize("revealed_count", [0, 1, 20])
def test_gateway_that_reveals_too_few_votes_is_refused(revealed_count):
    fleet = SyntheticFleet([40] * 3)

    def truncate_summary(district, pass_number, content):
        is_forged = (district, pass_number) == (1, 1)
        return content[: revealed_count * fleet.settings.vote_size_bytes] if is_forged else content

    with pytest.raises(ValueError, match="the summary has"):
        fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()), filter_report=truncate_summary)


@pytest.mark.parametrize("revealed_count", [0, 1, 100])
def test_forgery_of_unrevealed_votes_is_clipped_even_if_the_others_are_withheld(monkeypatch, revealed_count):
    configure_rule(monkeypatch, sample_size=600)
    fleet = SyntheticFleet([150] * 8)
    is_revealed = fleet.prepare_round().private.sample_plan.mark_revealed(np.arange(150))
    is_online, direction = np.ones(fleet.sensor_count, np.bool_), fleet.draw_direction()
    is_online[np.flatnonzero(is_revealed)[revealed_count:]] = False
    votes = fleet.encode_round(fleet.draw_expected_votes(), is_online, {0: create_forgery(direction)})
    passes = fleet.run_passes(votes)
    assert fleet.measure_push(passes, direction) < 0.04  # 0.125 if the forgery counted
    assert fleet.complete_round(passes).failed_audit_districts == (0,)


def test_persistent_forgery_within_the_audit_limit_is_removed_by_the_district_tier(monkeypatch):
    configure_rule(monkeypatch, sample_size=80)
    fleet = SyntheticFleet([40] * 10)
    fleet.signal *= 0
    forgeries = {3: create_forgery(fleet.draw_direction(), 0.3)}
    for _ in range(10):
        diagnostics = fleet.run_round(fleet.draw_expected_votes(), forgeries=forgeries)
        assert diagnostics.failed_audit_districts == ()
    assert diagnostics.district_trust[3] < 40
    assert min(np.delete(list(diagnostics.district_trust), 3)) > 200


@pytest.mark.parametrize("is_forged", [False, True])
def test_honest_tally_passes_although_the_refit_distrusts_a_group(is_forged):
    groups = np.random.default_rng(0).choice(np.float32([-1, 1]), (2, 256))
    votes, is_revealed = np.tile(groups, (500, 1)), np.arange(1000) < 400
    zeros, ones = np.zeros(1000, np.int64), np.ones(1000, np.float32)
    fit = SimpleNamespace(
        sample=SimpleNamespace(votes=votes[is_revealed]),
        assessment=SimpleNamespace(trust=np.tile(np.float32([1, 0]), 200)),
        priors=SimpleNamespace(self_terms=np.zeros((400, 1), np.float32)),
    )
    tally = DistrictTally(quantize_vector(votes.mean(axis=0) * (-1 if is_forged else 1)), b"\xff" * 1000)
    reports = audit_tallies([tally], AuditedVoters(zeros, zeros, ones, ones, is_revealed), fit, 0.4, ones[:1])
    assert reports.has_failed.tolist() == [is_forged]


def test_gateway_that_keeps_failing_the_audit_is_listed():
    fleet = SyntheticFleet([20] * 6)
    for _ in range(4):
        fleet.run_round(
            fleet.draw_expected_votes(), forgeries={3: create_forgery(fleet.draw_direction(), 0.5)}
        )
    suspects = fleet.list_suspects()
    assert ([entry.district for entry in suspects.districts], suspects.sensors) == ([3], [])


@pytest.mark.parametrize("sample_size", [1024, 100, 10])
def test_honest_gateways_pass_the_audit_when_the_passes_have_different_voters(monkeypatch, sample_size):
    configure_rule(monkeypatch, sample_size=sample_size)
    fleet = SyntheticFleet([1, 5, 60, 120])
    fleet.strata = fleet.rng.integers(3, size=fleet.sensor_count, dtype=np.uint8)
    expected = np.sign(fleet.draw_expected_votes())
    is_first, is_counted = fleet.rng.random((2, fleet.sensor_count)) < np.array([[0.2], [0.7]])
    passes = fleet.run_passes(
        fleet.encode_round(expected, is_counted), fleet.encode_round(expected, is_first)
    )
    assert fleet.complete_round(passes).failed_audit_districts == ()
    assert np.isnan(fleet.get_sensor_trust()[~is_counted]).all()


@settings(derandomize=True, deadline=None, max_examples=40)
@given(data=st.data())
def test_any_report_that_passes_validation_gives_a_finite_aggregate(data):
    liars = data.draw(st.sets(st.integers(0, 5), min_size=1))

    def draw_bytes(honest):
        pattern = data.draw(st.binary(min_size=1, max_size=5) | st.sampled_from([b"\x80", b"\0"]))
        return (pattern * len(honest))[: len(honest)]

    def draw_report(district, pass_number, content):
        if district not in liars or pass_number == 1:
            return draw_bytes(content) if district in liars else content
        tally, step = decode_tally(content), data.draw(st.floats(0, MAX_VALUE / 127))
        mean_vote = QuantizedVector(draw_bytes(tally.mean_vote.values), step)
        return msgspec.msgpack.encode(DistrictTally(mean_vote, draw_bytes(tally.trust)))

    with pytest.MonkeyPatch.context() as monkeypatch:
        configure_rule(monkeypatch, sample_size=data.draw(st.sampled_from([1, 20, 1024])))
        fleet = SyntheticFleet([1, 2, 12, 12, 20, 20])
        passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()), filter_report=draw_report)
        posterior = fleet.rule.combine_tallies(*passes).pseudo_counts.compute_posterior_mean()
        assert ((posterior >= 0) & (posterior <= 1)).all()
        fleet.complete_round(passes)
        assert np.isfinite(fleet.run_round(fleet.draw_expected_votes()).trusted_accuracy or 0)


def test_validation_refuses_impossible_tallies():
    fleet = SyntheticFleet([3])
    passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))
    tally = decode_tally(passes.tallies[0])
    values = tally.mean_vote.values
    vectors = [QuantizedVector(values, step) for step in (float("nan"), float("inf"), -1e-3, 1.0)]
    forged = [replace(tally, mean_vote=vector) for vector in (*vectors, QuantizedVector(values[1:], 0.0))]
    forged += [replace(tally, trust=tally.trust[1:]), replace(tally, late_payloads=b"\0"), "text", [1]]
    for content in (*map(msgspec.msgpack.encode, forged), b"", passes.tallies[0][:-1]):
        with pytest.raises(ValueError, match="tally"):
            fleet.rule.validate_tally(passes.first_pass, passes.voters[0], content)
