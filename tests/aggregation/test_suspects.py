"""The operator's lists, and the bounded records behind them."""

import numpy as np

from maskvote.aggregation import rule_state
from maskvote.training.vote import get_thresholds
from tests.aggregation.round_harness import SyntheticFleet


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
