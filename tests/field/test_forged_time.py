"""A gateway that serves old or forged time tokens, or drops reports, moves no label and hides no leak."""

import pytest

from maskvote.protocol.reports import Receipt, encode_receipt
from maskvote.protocol.sensor_messages import Section
from tests.field.recording_sensor import DAY_S, RecordingSensor


def start_lying(sensor, gateway_index, token=None, is_dropped=lambda: False):
    """Serve `token`, by default the current one, from now on. Return a function that ends the lie."""
    relay = sensor.cluster.gateways[gateway_index].node.intake.reports
    handle_fetch, forged = relay.handle_fetch, {Section.TOKEN: token or relay._token}
    receipt = {Section.RECEIPT: encode_receipt(Receipt(0, True))}
    relay.handle_fetch = lambda *arguments: (receipt if is_dropped() else handle_fetch(*arguments)) | forged
    return lambda: vars(relay).pop("handle_fetch", None)


@pytest.fixture(params=["stamps", "once"])
def sensor(request, tmp_path, monkeypatch):
    return RecordingSensor(tmp_path, monkeypatch, request.param)


@pytest.mark.parametrize("token", [None, b"fake"])
@pytest.mark.parametrize("error_s", [0, DAY_S])
def test_a_time_forged_while_the_other_gateway_is_down_moves_no_label(sensor, token, error_s):
    sensor.cluster.gateways[1].kill()
    start_lying(sensor, 0, token)
    sensor.run_nights("QQQLLL", get_error_s=lambda hour: error_s)
    expected = sensor.import_labels(6)
    assert all(value in (0, expected[name]) for name, value in sensor.fetch_labels(130).items())
    assert sensor.list_states() == ["LEAK"]


def test_a_time_forged_before_a_power_cut_that_corrects_the_clock_moves_no_label(sensor):
    stop_lying = start_lying(sensor, 0)
    sensor.run_nights("QQQQ", get_error_s=lambda hour: -DAY_S)
    sensor.machine.kill()
    stop_lying()
    sensor.run_nights("QQ", first_day=4)
    expected = sensor.import_labels(6)
    assert all(value in (0, expected[name]) for name, value in sensor.fetch_labels(130).items())


def test_a_time_that_is_forged_in_several_wakes_costs_no_label(sensor):
    sensor.run_nights("QQQ")
    stop_lying = start_lying(sensor, 0)
    sensor.run_nights("QQQ", first_day=3)
    stop_lying()
    sensor.run_nights("QQQ", first_day=6)
    assert sensor.import_labels(9) == sensor.fetch_labels(200)


@pytest.mark.parametrize("liar_index", [0, 1])
def test_a_gateway_that_acknowledges_and_drops_all_reports_delays_no_alarm(sensor, liar_index):
    start_lying(sensor, liar_index, is_dropped=lambda: True)
    sensor.run_nights("QQQQLLL")
    assert sensor.list_states() == ["LEAK"]
