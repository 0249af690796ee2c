"""A run that starts before the planned wake adds only the time that has passed, if its clock shows that."""

import pytest

from maskvote.sensor.ledger import Boot
from tests.sensor.radio_harness import RadioNetwork

PLANNED_SLEEP_MINUTES, CLIP_INTERVAL_MINUTES = 360, 10


@pytest.mark.parametrize(
    ("kernel_id", "expected_minutes"), [(b"first", CLIP_INTERVAL_MINUTES), (b"second", PLANNED_SLEEP_MINUTES)]
)
def test_the_planned_sleep_counts_only_after_a_reboot(kernel_id, expected_minutes):
    network = RadioNetwork(1)
    agent = network.boot_sensor(boot=Boot(b"first", 0.0))
    agent.journal.save_counter(60 * PLANNED_SLEEP_MINUTES)
    agent.host.flush()
    start_minutes = agent.journal.get_stamp().minutes
    network.clock.advance_time(60 * CLIP_INTERVAL_MINUTES)
    agent = network.boot_sensor(boot=Boot(kernel_id, 0.0))
    assert agent.journal.get_stamp().minutes - start_minutes == expected_minutes
