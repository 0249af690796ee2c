import pytest

from maskvote.cloud.api.advice import find_advice
from maskvote.protocol.round_quorum import Turnout


@pytest.mark.parametrize(
    ("turnout", "expected"),
    [
        (Turnout(5, 2, 30, 10, 0), "Check that the gateways run"),
        (Turnout(5, 5, 30, 3, 0), "maskvote sensors revoke"),
        (Turnout(5, 5, 30, 0, 30), "maskvote labels import"),
    ],
)
def test_each_cause_of_a_delay_has_its_own_advice(turnout, expected):
    reason = turnout.describe_shortfall(7, unavailable=[1], awaited=[])
    assert expected in find_advice(f"{reason}; unavailable: cloud-1")


def test_a_healthy_cluster_gets_no_advice():
    assert find_advice("") == ""


def test_round_without_an_invited_sensor_does_not_blame_the_labels():
    reason = Turnout(2, 2, 0, 0, 0).describe_shortfall(7, unavailable=[], awaited=[])
    assert "districts assign" in find_advice(f"{reason}; districts without a gateway: north")
