"""What holds for a whole round: the Beta posterior, the weights, and independence of timing."""

import msgspec
import numpy as np
import pytest

from maskvote.aggregation import reference_vectors, rounds
from maskvote.aggregation.quantization import dequantize_vector
from maskvote.aggregation.round_state import LearningState
from maskvote.aggregation.rule_state import decode_rule_state, encode_rule_state
from maskvote.aggregation.tally import FULL_TRUST, decode_tally
from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.training.vote import decode_votes
from tests.aggregation.round_harness import SyntheticFleet, configure_rule

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def test_two_tier_mean_equals_the_flat_beta_posterior():
    fleet = SyntheticFleet([1, 7, 40, 90], "mean")
    votes = fleet.encode_round(fleet.draw_expected_votes())
    dense = decode_votes(fleet.settings, 1, votes.sensor_indexes, votes.payloads)
    alpha, beta = (((1 + sign * dense) / 2).sum(axis=0) for sign in (1, -1))
    actual = fleet.rule.combine_tallies(*fleet.run_passes(votes)).pseudo_counts.compute_posterior_mean()
    np.testing.assert_allclose(actual, (alpha + 1) / (alpha + beta + 2), atol=0.003)


def test_gateway_filters_with_the_same_trust_as_the_cloud_if_no_clip_is_secret():
    fleet = SyntheticFleet([40] * 4)
    fleet.trusted = LabelledClips(
        fleet.trusted.features, fleet.trusted.labels, np.ones(len(fleet.trusted), bool)
    )
    expected, direction = fleet.draw_expected_votes(), fleet.draw_direction()
    expected[:15] = direction
    passes = fleet.run_passes(fleet.encode_round(expected))
    fleet.complete_round(passes)
    assert 0.2 < np.mean(fleet.get_sensor_trust()[15:] < 1) < 0.8
    tally = decode_tally(passes.tallies[0])
    np.testing.assert_allclose(
        np.array(list(tally.trust)) / FULL_TRUST, fleet.get_sensor_trust()[:40], atol=0.01
    )
    assert abs(np.mean((dequantize_vector(tally.mean_vote) - fleet.signal) * direction)) < 0.01


def test_gateway_applies_the_same_drift_probe_as_the_cloud(monkeypatch):
    configure_rule(monkeypatch, reputation_memory=0.0, allowance_gain=0.0)  # Only the cloud has these.
    fleet = SyntheticFleet([40] * 4)
    fleet.trusted = LabelledClips(
        fleet.trusted.features, fleet.trusted.labels, np.ones(len(fleet.trusted), bool)
    )
    for _ in range(3):
        expected = fleet.draw_expected_votes()
        expected[:15] = fleet.draw_direction()
        fleet.complete_round(passes := fleet.run_passes(fleet.encode_round(expected)))
    trust = np.array(list(decode_tally(passes.tallies[0]).trust)) / FULL_TRUST
    np.testing.assert_allclose(trust, fleet.get_sensor_trust()[:40], atol=0.01)


def test_report_order_does_not_change_the_state():
    fleet = SyntheticFleet([30] * 6)
    passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))
    tallies, voters = (dict(reversed(reports.items())) for reports in passes[1:])
    expected = rounds.complete_round(fleet.settings, fleet.state, *passes)
    assert rounds.complete_round(fleet.settings, fleet.state, passes.first_pass, tallies, voters) == expected


@pytest.mark.parametrize("first_count", [0, 100, 160])
def test_votes_that_miss_the_first_pass_give_the_same_state(first_count):
    fleet = SyntheticFleet([30] * 6)
    expected = fleet.draw_expected_votes()
    expected[160:] = fleet.draw_direction()
    votes, early_votes = (
        fleet.encode_round(expected),
        fleet.encode_round(expected, np.arange(180) < first_count),
    )
    results = [
        rounds.complete_round(fleet.settings, fleet.state, *fleet.run_passes(votes, first_votes))
        for first_votes in (None, early_votes)
    ]
    assert results[0] == results[1]
    assert results[1][1].distrusted_vote_count == 20


@pytest.mark.parametrize("rule", ["mean", "robust"])
def test_rarely_online_district_keeps_its_share_of_the_weight(rule):
    fleet, shares = SyntheticFleet([60, 60], rule), []
    for _ in range(8):
        is_online = fleet.rng.random(120) < np.where(fleet.sensor_districts == 0, 0.15, 0.9)
        passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes(), is_online))
        mean_vote = fleet.rule.combine_tallies(*passes).pseudo_counts.compute_mean_vote()
        rows = np.array(
            [dequantize_vector(decode_tally(tally).mean_vote) for tally in passes.tallies.values()]
        )
        shares.append(np.linalg.lstsq(rows.T, mean_vote)[0][0])
        fleet.complete_round(passes)
    assert np.mean(shares) > 0.42  # its share of the votes is 0.14


def test_empty_and_fully_filtered_rounds_leave_the_mask_unchanged(monkeypatch):
    configure_rule(monkeypatch, outlier_score=-2.0, rejection_score=0.0)
    for is_online in (False, True):
        fleet = SyntheticFleet([20] * 6)
        levels = fleet.state.publication.levels
        diagnostics = fleet.run_round(fleet.draw_expected_votes(), np.full(120, is_online))
        assert fleet.state.publication.levels == levels
        assert np.isfinite([fleet.state.publication.threshold, diagnostics.trusted_accuracy or 0]).all()
    assert diagnostics.district_trust == bytes(6)


def test_state_survives_encoding_and_a_growing_fleet():
    fleet, grown = SyntheticFleet([20, 20]), SyntheticFleet([20, 20, 5], round_number=2)
    fleet.run_round(fleet.draw_expected_votes())
    grown.state = msgspec.msgpack.decode(msgspec.msgpack.encode(fleet.state), type=LearningState)
    assert grown.state == fleet.state
    assert np.isnan(grown.get_sensor_trust()).tolist() == [False] * 40 + [True] * 5
    assert len(grown.run_round(grown.draw_expected_votes()).district_trust) == 3
    assert np.isfinite(grown.get_sensor_trust()).all()


def test_every_clip_of_a_large_trusted_set_reaches_the_rule(monkeypatch):
    fleet, used_clips, compute_clip_votes = SyntheticFleet([2]), set(), reference_vectors.compute_clip_votes
    clips = fleet.trusted.select_rows(np.arange(600) % len(fleet.trusted))
    noise = 0.01 * fleet.rng.standard_normal(clips.features.shape, np.float32)
    fleet.trusted = LabelledClips(clips.features + noise, clips.labels)

    def record_clips(settings, publication, features):
        assert len(features) <= rounds.MAX_ROUND_CLIP_COUNT
        used_clips.update(row.tobytes() for row in features)
        return compute_clip_votes(settings, publication, features)

    monkeypatch.setattr(reference_vectors, "compute_clip_votes", record_clips)
    for _ in range(10):
        fleet.run_round(fleet.draw_expected_votes())
    assert used_clips >= {row.tobytes() for row in fleet.trusted.features}


@pytest.mark.parametrize("sample_size", [1024, 60])
def test_gateways_get_nothing_of_the_secret_labels(monkeypatch, sample_size):
    configure_rule(monkeypatch, sample_size=sample_size)

    def run_second_round(flips_secret_labels):
        fleet = SyntheticFleet([20] * 3)
        is_shared, start = (
            np.isin(np.arange(len(fleet.trusted)), list_training_rows(fleet.trusted)),
            fleet.state,
        )
        labels = fleet.trusted.labels ^ (flips_secret_labels & ~is_shared)
        fleet.trusted = LabelledClips(fleet.trusted.features, labels, is_shared)
        fleet.run_round(fleet.draw_expected_votes())
        # Only the reputations carry over. The mask and the drift are results of the weighted votes.
        stored = decode_rule_state(fleet.state.rule_state, fleet.settings.vote_bit_count)
        stored.drift[:] = fleet.draw_direction()
        fleet.state = msgspec.structs.replace(start, rule_state=encode_rule_state(stored))
        passes = fleet.run_passes(fleet.encode_round(fleet.draw_expected_votes()))
        first_pass, diagnostics = passes.first_pass, fleet.complete_round(passes)
        messages = first_pass.plan.message, first_pass.shared_probes, first_pass.district_probes
        return messages, (fleet.state, diagnostics)

    (messages, result), (flipped_messages, flipped_result) = map(run_second_round, (False, True))
    assert flipped_messages == messages and flipped_result != result
