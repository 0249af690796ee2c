"""Who attacks, when, and who is online."""

import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.availability import create_availability, draw_online_sensors
from maskvote.simulation.fleet_data import FleetData
from maskvote.simulation.scenario import Attack, AvailabilityTable, FleetTable, Scenario

SIZES = (300, 100, 200, 250, 150)
MISS_RATES = (0.1, 0.4, 0.4, 0.9, 0.4)


def create_scenario(*attacks, **availability):
    table = AvailabilityTable(district_miss_rates=MISS_RATES, **availability)
    return Scenario(fleet=FleetTable(district_sizes=SIZES), availability=table, attacks=attacks)


@pytest.mark.parametrize(
    ("keys", "expected_counts"),
    [
        ({}, [30, 10, 20, 25, 15]),
        ({"districts": (1, 2), "sensors_per_district": (28, 30)}, [0, 28, 30, 0, 0]),
        ({"placement": "smallest", "district_share": 0.4}, [0, 40, 0, 0, 60]),
        ({"placement": "smallest", "district_share": 1.0}, [0, 100, 0, 0, 0]),
        ({"placement": "largest"}, [100, 0, 0, 0, 0]),
        ({"placement": "least_online"}, [0, 0, 0, 100, 0]),
    ],
)
def test_placement_fills_the_expected_districts(keys, expected_counts):
    adversary = create_adversary(create_scenario(Attack(**keys)), None)
    assert np.bincount(adversary.sensor_districts, adversary.is_attacker).tolist() == expected_counts


@pytest.mark.parametrize(
    ("placement", "share", "expected_counts"),
    [("leak_holders", 0.02, (20, 20)), ("labelled", 0.1, (100, 50)), ("labelled", 0.3, (100, 50))],
)
def test_share_goes_first_to_the_sensors_with_the_placements_labels(placement, share, expected_counts):
    """Every tenth sensor has a label, and every twentieth a leak."""
    labels = [np.array([index % 20 == 0][: index % 10 == 0], np.bool_) for index in range(1000)]
    train = [LabelledClips(np.zeros((len(row), 2, 1), np.float32), row) for row in labels]
    districts = np.repeat(np.arange(len(SIZES)), SIZES)
    fleet = FleetData(train, districts, ("unknown",) * len(SIZES), train[0], train[0], districts[:1])
    is_attacker = create_adversary(
        create_scenario(Attack(placement=placement, share=share)), fleet
    ).is_attacker
    assert is_attacker.sum() == 1000 * share
    assert (is_attacker[::10].sum(), is_attacker[::20].sum()) == expected_counts


def test_two_attacks_use_different_sensors():
    adversary = create_adversary(create_scenario(Attack(share=0.5), Attack(kind="random", share=0.5)), None)
    assert adversary.is_attacker.all()


def test_rotating_attackers_take_turns_within_their_rounds():
    attack = Attack(schedule="rotate", period=3, start_round=2, end_round=6)
    (team,) = create_adversary(create_scenario(attack), None).teams
    turns = [team.select_active_sensors(round_number) for round_number in range(1, 8)]
    assert [len(turn) for turn in turns] == [0, 34, 33, 33, 34, 33, 0]
    np.testing.assert_array_equal(np.sort(np.concatenate(turns[1:4])), team.sensor_indexes)


def test_misses_follow_the_rates_and_attackers_never_miss():
    scenario = create_scenario(Attack())
    adversary = create_adversary(scenario, None)
    availability = create_availability(scenario, adversary)
    draws = np.array([draw_online_sensors(availability, round_number) for round_number in range(1, 41)])
    assert draws[:, adversary.is_attacker].all()
    for district, miss_rate in enumerate(MISS_RATES):
        is_honest_member = (adversary.sensor_districts == district) & ~adversary.is_attacker
        assert 1 - draws[:, is_honest_member].mean() == pytest.approx(miss_rate, abs=0.03)
    np.testing.assert_array_equal(draw_online_sensors(availability, 1), draws[0])
    assert (draw_online_sensors(availability, 1, attempt=1) != draws[0]).any()


def test_attacked_districts_are_among_those_that_report():
    scenario = create_scenario(Attack(placement="smallest", district_share=0.4), reporting_share=0.6)
    adversary = create_adversary(scenario, None)
    reporting = set(
        adversary.sensor_districts[draw_online_sensors(create_availability(scenario, adversary), 1)]
    )
    assert len(reporting) == 3 and {1, 4} <= reporting


def test_burst_attackers_are_offline_between_attacks():
    scenario = create_scenario(Attack(schedule="burst", period=4))
    adversary = create_adversary(scenario, None)
    availability = create_availability(scenario, adversary)
    counts = [
        draw_online_sensors(availability, number)[adversary.is_attacker].sum() for number in range(1, 6)
    ]
    assert counts == [100, 0, 0, 0, 100]


def test_unknown_material_is_an_input_error():
    with pytest.raises(InputError, match=r"availability\.material_miss_rates = 'glass'"):
        create_adversary(create_scenario(material_miss_rates={"glass": 0.9}), None)
