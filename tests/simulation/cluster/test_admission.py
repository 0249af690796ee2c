import pytest

from maskvote.gateway.duty_cycle import DutyCycleLimiter
from maskvote.simulation.cluster.admission import OutOfOrderAdmission
from maskvote.training.plan_radio import RadioSettings, estimate_airtimes


@pytest.mark.parametrize(("sensor_count", "is_admitted"), [(100, True), (1000, False)])
def test_resumed_request_is_deferred_only_if_the_channel_is_full(sensor_count, is_admitted):
    admission, radio = (
        OutOfOrderAdmission(limiter := DutyCycleLimiter(float)),
        RadioSettings(20000.0, 30.0, 1),
    )
    limiter.set_radio(radio)
    admission.set_radio(radio, estimate_airtimes(radio, 4642, 15074))
    admission.observe_period(590.0, 600.0, 600.0)
    assert admission.admit_download(0, 590.0)
    for sensor_index in range(sensor_count):
        admission.add_bytes(sensor_index, 1000)
    admission.observe_period(5.0, 600.0, 600.0)
    assert admission.admit_download(sensor_count, 5.0) == is_admitted
