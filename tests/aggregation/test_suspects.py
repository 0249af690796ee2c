"""The operator's lists, and the bounded records behind them."""

import msgspec
import numpy as np
import pytest

from maskvote.aggregation import rule_state
from maskvote.aggregation.round_state import restart_schedule
from maskvote.aggregation.rule import MERGED_STRATUM
from maskvote.aggregation.suspects import DISPUTED_LEAK_EVIDENCE, ROUND_WINDOW
from maskvote.training.cohort import LEAK_STRATUM
from maskvote.training.vote import get_thresholds
from tests.aggregation.round_harness import SyntheticFleet, configure_rule


def test_suspects_are_the_attackers_and_their_district():
    fleet = SyntheticFleet([40] * 6)
    for _ in range(6):
        expected = fleet.draw_expected_votes()
        expected[80:100] = 0.5 * expected[80:100] + 0.5 * fleet.draw_direction()
        fleet.run_round(expected)
    suspects = fleet.list_suspects()
    assert sorted(suspect.sensor_index for suspect in suspects.sensors) == list(range(80, 100))
    assert [entry.district for entry in suspects.districts] == [2]
    assert suspects.uncovered_districts == []
    after_revocation = np.where(np.arange(240) == 80, -1, fleet.sensor_districts)
    limited = fleet.rule.list_suspects(fleet.state.rule_state, after_revocation, sensor_limit=5)
    assert (len(limited.sensors), limited.sensor_suspect_count) == (5, 19)


def test_only_labelled_rounds_clear_the_suspects_of_labelled_rounds():
    fleet = SyntheticFleet([40] * 3)
    fleet.settings = msgspec.structs.replace(fleet.settings, round_count=26, review_round_count=20)
    for step in range(26):
        expected = fleet.draw_expected_votes()
        if step < 6:
            expected[80:92] = 0.5 * expected[80:92] + 0.5 * fleet.draw_direction()
        fleet.run_round(expected)
    suspects = fleet.list_suspects()
    assert sorted(suspect.sensor_index for suspect in suspects.sensors) == list(range(80, 92))
    assert [entry.district for entry in suspects.districts] == [2]
    fleet.settings = msgspec.structs.replace(fleet.settings, review_round_count=0)
    fleet.state = restart_schedule(fleet.settings, fleet.state, fleet.state.publication)
    for _ in range(ROUND_WINDOW + 1):
        assert fleet.list_suspects().sensor_suspect_count == 12
        fleet.run_round(fleet.draw_expected_votes())
    assert (fleet.list_suspects().sensors, fleet.list_suspects().districts) == ([], [])


def test_district_that_keeps_pulling_its_own_way_is_uncovered_and_no_suspect():
    fleet = SyntheticFleet([40] * 8)
    fleet.signal, direction = 0, fleet.draw_direction()
    for _ in range(6):
        expected = fleet.draw_expected_votes()
        expected[80:120] += 0.06 * direction
        fleet.run_round(expected)
    suspects = fleet.list_suspects()
    assert [entry.district for entry in suspects.uncovered_districts] == [2]
    assert (suspects.districts, suspects.sensors) == ([], [])


def test_one_sensor_that_is_always_an_outlier_does_not_list_its_district():
    fleet = SyntheticFleet([3, 60, 60])
    for _ in range(8):
        expected = fleet.draw_expected_votes()
        expected[0] = np.sign(get_thresholds(fleet.settings, fleet.round_number, [0])[0, : expected.shape[1]])
        fleet.run_round(expected)
    suspects = fleet.list_suspects()
    assert ([suspect.sensor_index for suspect in suspects.sensors], suspects.districts) == ([0], [])


def test_records_are_bounded_and_suspects_outlast_other_voters(monkeypatch):
    monkeypatch.setattr(rule_state, "MAX_RECENT_SENSOR_COUNT", 150)
    fleet = SyntheticFleet([100] * 5)
    for turn in range(5):
        expected = fleet.draw_expected_votes()
        expected[0:500:50] = fleet.draw_direction()
        fleet.run_round(expected, np.arange(500) % 5 == turn)
    assert np.count_nonzero(np.isfinite(fleet.get_sensor_trust())) == 160
    assert sorted(suspect.sensor_index for suspect in fleet.list_suspects().sensors) == list(
        range(0, 500, 50)
    )


@pytest.mark.parametrize(("sign", "is_listed"), [(1, False), (-1, True)], ids=["true label", "other label"])
def test_sensors_that_share_a_hard_substitute_clip_are_no_suspects(monkeypatch, sign, is_listed):
    configure_rule(monkeypatch, basis_size=1)  # A large trusted set does not span each of its clips either.
    fleet, members = SyntheticFleet([50] * 4), np.arange(0, 200, 20)
    for _ in range(4):
        expected = fleet.draw_expected_votes()
        expected[members] = sign * fleet.prepare_round().private.references.substitute_votes[0]
        fleet.run_round(expected)
    assert fleet.get_sensor_trust()[members].max() == 0
    assert fleet.list_suspects().sensor_suspect_count == is_listed * len(members)


def test_records_have_room_for_a_tenth_of_the_fleet_as_suspects(monkeypatch):
    monkeypatch.setattr(rule_state, "MAX_RECENT_SENSOR_COUNT", 100)
    monkeypatch.setattr(rule_state, "MIN_SUSPECT_CAPACITY", 5)
    fleet = SyntheticFleet([100] * 5)
    for turn in range(5):
        expected = fleet.draw_expected_votes()
        expected[:50] = fleet.draw_direction()
        fleet.run_round(expected, np.arange(500) % 5 == turn)
    assert fleet.list_suspects().sensor_suspect_count == 50


def run_leak_holder_drift(round_count, seed=7):
    """Return whether their district was listed.

    They are 4 of its 40 sensors. Later rounds have no leak stratum, like review rounds.
    """
    fleet = SyntheticFleet([40] * 8, rng=np.random.default_rng(seed))
    fleet.signal, direction = 0, fleet.draw_direction()
    fleet.strata[np.arange(320) % 40 < 4] = LEAK_STRATUM
    for _ in range(round_count):
        expected = fleet.draw_expected_votes()
        expected[80:84] += 0.2 * direction
        fleet.run_round(expected)
    fleet.strata[:] = MERGED_STRATUM
    for _ in range(4):
        fleet.run_round(fleet.draw_expected_votes())
    suspects = fleet.list_suspects()
    findings = [(entry.district, entry.evidence) for entry in suspects.uncovered_districts]
    assert suspects.districts == [] and findings in ([], [(2, DISPUTED_LEAK_EVIDENCE)])
    fleet.state = restart_schedule(fleet.settings, fleet.state, fleet.state.publication)
    fleet.run_round(fleet.draw_expected_votes())
    assert fleet.list_suspects().uncovered_districts == []
    return bool(findings)


def test_district_whose_few_leak_holders_drift_stays_uncovered_until_the_next_schedule():
    assert run_leak_holder_drift(10)


def test_district_whose_few_leak_holders_drift_is_listed_after_6_rounds():
    """It is with 11 of 12 seeds, and the processor's rounding decides which ones take 8 rounds."""
    assert sum(run_leak_holder_drift(6, seed) for seed in range(1, 10)) >= 6
