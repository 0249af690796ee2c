import pytest

from maskvote.simulation.scenario import Fault, FleetTable, Scenario
from maskvote.simulation.sensors.pool import assign_districts


def list_groups(faults):
    scenario = Scenario(fleet=FleetTable(district_sizes=(100,) * 6), faults=tuple(faults))
    return sorted(sorted(group) for groups in assign_districts(scenario) for group in groups)


def create_outage(gateway_index, end_round=4):
    return Fault(round=2, target=f"gateway:{gateway_index}", end_round=end_round)


@pytest.mark.parametrize(
    ("faults", "expected"),
    [
        ([], [[0], [1], [2], [3], [4], [5]]),
        ([create_outage(5)], [[0, 5], [1], [2], [3], [4]]),
        ([create_outage(index) for index in range(4)], [[0], [1], [2], [3, 4], [5]]),
        ([create_outage(1, end_round=5), create_outage(2)], [[0], [1, 2, 3], [4], [5]]),
    ],
)
def test_district_shares_a_medium_only_with_a_standby_that_outlasts_its_primary(faults, expected):
    assert list_groups(faults) == expected
