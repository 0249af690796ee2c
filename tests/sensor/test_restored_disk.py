"""The whole disk is restored, so the start marker is as old as the state and exposes nothing."""

import pytest

from maskvote.protocol.label_pages import compute_batch_checksum
from maskvote.protocol.sensor_messages import Section, encode_sections, encode_usage
from maskvote.sensor.agent import WakeResult
from tests.sensor.device_harness import Device, record_nights
from tests.sensor.radio_harness import MemoryStore, RadioNetwork
from tests.sensor.test_reconnection import create_header, replace_replies
from tests.sensor.test_restarts import create_field_network


def boot_restored_sensor(network, rows):
    agent = network.boot_sensor(store=MemoryStore(rows), max_duplicates=0)
    agent.budget.needs_usage = True  # as SensorProcess sets it
    return agent


def spend_budget_after_each_restore(restore_count, is_first_usage_needed=False):
    """Without `is_first_usage_needed`, the first run spends both gateways' shares."""
    network = RadioNetwork(1)
    for boot_index in range(1 + restore_count):
        agent = boot_restored_sensor(network, {})
        agent.budget.needs_usage = boot_index > 0 or is_first_usage_needed
        while network.run_operation(agent.fetch) is not WakeResult.OVER_BUDGET:
            pass
    return network.get_worst_hour_s()


@pytest.mark.parametrize("restore_count", [1, 3])
def test_the_gateways_meter_keeps_a_restored_sensor_within_its_budget(restore_count):
    assert 25 < spend_budget_after_each_restore(restore_count) <= 30
    assert 15 < spend_budget_after_each_restore(restore_count, is_first_usage_needed=True) <= 30


def test_each_further_restore_exceeds_the_budget_by_at_most_one_contact():
    """A restored sensor cannot learn of its usage without transmitting (docs/reference/fault-model.md)."""
    assert max(spend_budget_after_each_restore(23, flag) for flag in (False, True)) <= 30 + 20 * 0.16


def test_a_restored_sensor_leaves_an_earlier_version_at_its_first_cross_check():
    """Until then, neither it nor the lagging gateway knows the later one (docs/reference/fault-model.md)."""
    network = RadioNetwork(1)
    network.commit_round()
    lagging = network.gateways.pop(0)
    network.commit_round()
    network.run_operation(boot_restored_sensor(network, {}).fetch)
    network.gateways[0] = lagging
    network.run_operation((agent := boot_restored_sensor(network, {})).fetch)
    network.clock.advance_time(86400)
    network.run_operation(agent.fetch)
    assert network.list_event_values("version_accepted", "version_number") == [2, 1, 2]


def test_a_gateway_that_forges_the_usage_at_every_start_is_checked_at_the_next_contact():
    network = RadioNetwork(1)
    usage = encode_sections({Section.USAGE: encode_usage(2**40)})
    replace_replies(network, 0, lambda: (create_header(), usage))
    network.run_operation((agent := boot_restored_sensor(network, {})).fetch)
    network.clock.advance_time(3720)
    agent.stop()
    agent.host.flush()
    assert network.run_operation(network.boot_sensor().fetch) is WakeResult.VOTE_NEEDED


def test_a_forged_usage_costs_only_that_gateways_share():
    network = RadioNetwork(1)
    replace_replies(
        network, 0, lambda: (create_header(), encode_sections({Section.USAGE: encode_usage(2**40)}))
    )
    agent = boot_restored_sensor(network, {})
    results = [network.run_operation(agent.fetch) for _ in range(2)]
    assert results == [WakeResult.NOT_INVITED, WakeResult.VOTE_NEEDED]
    network.clock.advance_time(3720)
    assert WakeResult.OVER_BUDGET not in {network.run_operation(agent.fetch) for _ in range(3)}


def repeat_first_night_after_image(night_count, **options):
    """Record `night_count` quiet nights, restore the disk from before them, and record a loud night.

    The device's clock restarts at each boot, so its stamps count only planned sleeps. Return the network.
    """
    network = create_field_network(**options)
    device = Device(network, True, lambda: -network.clock.time_s)
    for _ in range(3):
        device.run_wake()
    image = dict(device.agent.host.store.rows)
    for _ in range(night_count):
        device.run_wake(lambda agent: record_nights(agent, [-3]))
    quiet_batch = device.agent.journal.entries[0].batch
    device.agent.host.store.rows = image

    def record_loud_night(agent):
        record_nights(agent, [3])
        if compute_batch_checksum(agent.journal.entries[0].batch) != compute_batch_checksum(quiet_batch):
            pytest.fail("the loud night must have the number and the stamps of the first quiet one")

    device.run_wake(record_loud_night)
    return network


@pytest.mark.parametrize("night_count", [2, 5])
def test_a_restored_sensor_that_repeats_the_stamps_of_a_batch_starts_a_new_journal(night_count):
    assert len(repeat_first_night_after_image(night_count).events["journal_replaced"]) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_a_restore_that_repeats_the_stamps_of_the_last_boot_is_noticed():
    assert repeat_first_night_after_image(1).events["journal_replaced"]
