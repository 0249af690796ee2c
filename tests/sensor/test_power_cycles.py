"""A sensor whose power is off between wakes keeps voting, and keeps its budget whatever its wall clock
does."""

import itertools
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.protocol.clock_proofs import encode_clock_proof
from maskvote.protocol.reports import derive_report_key
from maskvote.protocol.sensor_messages import ClockReading
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.config import GatewayAddress
from maskvote.sensor.ledger import Boot, Ledger
from maskvote.sensor.migration import migrate_state
from maskvote.sensor.state import LEDGER_TABLE, decode_row, encode_row
from tests.sensor.device_harness import record_nights
from tests.sensor.radio_harness import MemoryStore, RadioNetwork, get_secret
from tests.sensor.test_reconnection import create_header, encode_clock, replace_replies
from tests.sensor.test_restarts import create_field_network

ONE_GATEWAY = {"gateways": (GatewayAddress(0, ""),)}


def suspect_gateway(agent, gateway_index):
    agent._link.failover.record_check(gateway_index, is_suspect=True)


def power_off(agent):
    agent.stop()
    agent.host.flush()
    agent.host.clock.is_alive = False


def run_powered_wake(network, clock_offset_s=0.0):
    agent = network.boot_sensor(clock_offset_s=clock_offset_s)
    result = network.run_wake(agent)
    network.clock.advance_time(agent.budget.get_required_uptime_s())
    power_off(agent)
    return result


@pytest.mark.parametrize("has_wall_clock", [True, False])
def test_a_sensor_that_runs_only_during_its_wakes_votes_in_every_round(has_wall_clock):
    network, results = RadioNetwork(), set()
    for round_index in range(150):
        results.add(run_powered_wake(network, 0 if has_wall_clock else -network.clock.time_s))
        network.run_rounds(1)
        if round_index % 40 == 39:
            network.start_gateway(0, network.kill_gateway(0))
    assert results == {WakeResult.VOTE_SAVED}


def test_it_returns_at_once_after_an_outage_of_20_hours():
    network, results = RadioNetwork(), []
    network.set_impairments(loss_rate=1)
    for round_index in range(160):
        if round_index == 120:
            network.set_impairments()
        results.append(run_powered_wake(network))
        network.run_rounds(1, changed_share=0.001)
    assert set(results[120:]) == {WakeResult.VOTE_SAVED}


@pytest.mark.parametrize("first_step_boot", [0, 150])
@pytest.mark.parametrize("step_s", [86400, -86400])
def test_budget_holds_in_a_reboot_loop_in_which_the_wall_clock_steps_at_each_boot(first_step_boot, step_s):
    network = RadioNetwork()
    for boot_index in range(400):
        offset_s = step_s * max(0, boot_index - first_step_boot)
        network.run_wake(network.boot_sensor(clock_offset_s=offset_s, seconds_per_hour=12, max_duplicates=0))
        network.clock.advance_time(5)
    assert 4 < network.get_worst_hour_s() <= 12


def get_used_bytes(agent):
    return agent.budget.capacity_bytes - agent.budget.get_available_bytes()


def test_time_without_power_does_not_age_the_charges_after_it():
    network = RadioNetwork()
    agent = network.boot_sensor()
    while get_used_bytes(agent) < 20_000:
        network.run_operation(agent.fetch)
    network.run_operation((agent := network.boot_sensor()).fetch)
    earlier_bytes, agent.host.clock.is_alive = get_used_bytes(agent), False
    network.run_rounds(20, changed_share=0)
    network.set_impairments(loss_rate=1)
    network.run_operation((agent := network.boot_sensor()).fetch)
    later_bytes = get_used_bytes(agent) - earlier_bytes
    network.set_impairments()
    for _ in range(2):  # The first may be at the standby.
        network.run_operation((agent := network.boot_sensor()).fetch)
        suspect_gateway(agent, 1)
    assert 0 < later_bytes < get_used_bytes(agent) < earlier_bytes


@pytest.mark.parametrize("step_s", [600, 86400])
@pytest.mark.parametrize("is_uplink_lost", [True, False])
def test_budget_holds_if_the_wall_clock_leaps_at_each_boot_while_no_gateway_answers(step_s, is_uplink_lost):
    network = RadioNetwork()
    network.get_delays = lambda item: [0.01 if item.is_uplink and not is_uplink_lost else None] * 2
    for boot_index in range(900):
        network.boot_sensor(clock_offset_s=step_s * boot_index).fetch(lambda _: None)
        network.clock.advance_time(5)
    assert 5 < network.get_worst_hour_s() <= 30


@pytest.mark.parametrize("outage_round_count", [12, 55, 120])
def test_it_returns_at_once_after_an_outage_without_a_wall_clock(outage_round_count):
    network, results = RadioNetwork(), []
    for round_index in range(outage_round_count + 14):
        network.set_impairments(loss_rate=round_index < outage_round_count)
        start_s = network.clock.time_s
        results.append(run_powered_wake(network, -start_s))
        assert network.clock.time_s - start_s < 180
        network.run_rounds(1, changed_share=0.001)
    assert set(results[outage_round_count:]) == {WakeResult.VOTE_SAVED}


RUNS = st.tuples(
    st.booleans(),  # whether the kernel reboots
    st.sampled_from([0, 0, -86400, 3000, 86400]),  # the wall clock's step
    st.sampled_from([0.03, 1, 40, 1500]),  # the running time
    st.sampled_from([0, 5, 700, 3500]),  # the downtime
    st.sampled_from([0, 0.3, 1]),  # the loss rate
    st.booleans(),  # whether it stops cleanly
)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(RUNS, min_size=8, max_size=20), st.sampled_from([0, 900, 900_000]))
def test_budget_holds_for_any_clock_steps_reboots_and_two_wasteful_gateways(runs, padding_bytes):
    network, kernel_ids = RadioNetwork(1), itertools.count()
    network.commit_round(is_training=False)
    for index in range(2):
        replace_replies(
            network, index, lambda: (create_header(1, 0), encode_clock(network.clock.time_s, padding_bytes))
        )
    kernel_id, kernel_start_s, wall_offset_s = b"first", -1e6, 0
    for is_reboot, step_s, running_s, downtime_s, loss_rate, is_clean in runs:
        if is_reboot:
            kernel_id, kernel_start_s = b"%d" % next(kernel_ids), network.clock.time_s
        network.clock.advance_time(downtime_s)
        network.set_impairments(loss_rate, duplicate_rate=1)
        wall_offset_s += step_s
        agent = network.boot_sensor(
            0, None, -kernel_start_s, Boot(kernel_id), wall_offset_s, seconds_per_hour=6
        )

        def repeat_fetch(_=None, agent=agent, delay_s=running_s / 30):
            agent.host.clock.call_later(delay_s, lambda: agent.fetch(repeat_fetch))

        repeat_fetch()
        network.clock.advance_time(running_s)
        if is_clean:
            power_off(agent)
        agent.host.clock.is_alive = False
    assert 0 < network.get_worst_hour_s() <= 6


@pytest.mark.parametrize("later_fields", [[], [5.0, [[b"boot", 9], 1.0, 6.0, {70: 100}], 0.0, 2]])
def test_an_earlier_ledger_keeps_its_charges_until_they_expire(later_fields):
    network, store = RadioNetwork(), MemoryStore()
    store.put(LEDGER_TABLE, 0, encode_row([2.0, {70: 500, 71: 50}, 3, *later_fields]))
    migrate_state(store, None, network.enrollment)
    budget = network.boot_sensor(store=store).budget
    network.clock.advance_time(72 * 60 - 3)
    assert (budget.get_available_bytes(), budget.reservation_count) == (75_000 - 550, 3)
    network.clock.advance_time(2)
    assert budget.get_available_bytes() == 75_000


def test_a_sensor_whose_clocks_stand_still_between_frequent_restarts_stays_within_its_budget():
    network, results = RadioNetwork(), set()
    for boot_index in range(300):
        agent = network.boot_sensor(clock_offset_s=boot_index - network.clock.time_s)
        agent.clock.can_power_off = False
        results.add(network.run_wake(agent))
        network.run_rounds(1, changed_share=0.001)
    assert WakeResult.OVER_BUDGET not in results


def boot_without_clock(network, boot_index, **overrides):
    """Both of its clocks advance by one second per boot, and it does not tell the device when to boot."""
    agent = network.boot_sensor(clock_offset_s=boot_index - network.clock.time_s, **overrides)
    agent.clock.can_power_off = False
    return agent


def forge_clock(network, gateway_index):
    times_s = iter(range(0, 2**32, 7400))
    replace_replies(network, gateway_index, lambda: (create_header(), encode_clock(next(times_s), 900)))


@pytest.mark.parametrize("seed", range(12))
def test_one_forged_clock_does_not_refill_the_budget_of_a_sensor_whose_clocks_stand_still(seed):
    network, rng = RadioNetwork(1, seed=seed), random.Random(seed)
    network.commit_round(is_training=False)
    forge_clock(network, seed % 2)
    if seed % 3 == 0:
        network.kill_gateway(1 - seed % 2)
    options = {"seconds_per_hour": 6, "max_duplicates": 0}
    if seed == 10:
        options["gateways"] = (GatewayAddress(0, ""),)
    for boot_index in range(250):
        agent = boot_without_clock(network, boot_index, **options)
        for _ in range(rng.randrange(1, 3)):
            if rng.random() < 0.3:
                suspect_gateway(agent, rng.randrange(2) * agent.has_standby)
            network.run_operation(agent.fetch)
        agent.host.clock.is_alive = False
        network.clock.advance_time(rng.choice([1, 1, 20, 400]))
    assert 2 < network.get_worst_hour_s() <= 6


def test_two_forged_clocks_do_not_refill_the_budget_within_one_run():
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    forge_clock(network, 0)
    forge_clock(network, 1)
    agent = boot_without_clock(network, 0, max_duplicates=0)
    for wake_index in range(200):
        suspect_gateway(agent, wake_index % 2)
        network.run_operation(agent.fetch)
    assert 25 < network.get_worst_hour_s() <= 30


def test_a_sensor_that_powers_off_loses_no_time_by_changing_its_gateway():
    network = RadioNetwork(1)
    for wake_index in range(60):
        agent = network.boot_sensor(seconds_per_hour=12)
        suspect_gateway(agent, wake_index % 2)
        assert network.run_wake(agent) is WakeResult.VOTE_SAVED
        agent.host.clock.is_alive = False
        network.run_rounds(1, changed_share=0.001)


@pytest.mark.parametrize(
    ("kernel_id", "clock_step_s", "start_age_s", "expected_s"),
    [(b"kernel", 0, 40, 100), (b"kernel", 0, 500, 100), (b"kernel", -9000, 40, 40), (b"other", 9000, 40, 40)],
)
def test_the_ledger_counts_the_time_within_one_kernel_boot_or_else_the_start_up(
    kernel_id, clock_step_s, start_age_s, expected_s
):
    network = RadioNetwork(1)
    power_off(network.boot_sensor(boot=Boot(b"kernel")))
    network.clock.advance_time(100)
    boot = Boot(kernel_id, network.clock.time_s + clock_step_s - start_age_s)
    for _ in range(2):
        power_off(agent := network.boot_sensor(clock_offset_s=clock_step_s, boot=boot))
    assert decode_row(agent.host.store.get(LEDGER_TABLE), Ledger).time_s == pytest.approx(expected_s)


@pytest.mark.parametrize("has_own_clock", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_the_usage_of_honest_gateways_does_not_fill_a_current_ledger(seed, has_own_clock):
    network, results = RadioNetwork(1, seed=seed), set()
    network.set_impairments(loss_rate=0.02 * seed)
    for boot_index in range(150):
        agent = network.boot_sensor() if has_own_clock else boot_without_clock(network, boot_index)
        agent.budget.needs_usage = True
        results.add(network.run_wake(agent))
        agent.host.clock.is_alive = False
        network.run_rounds(1, changed_share=0.3)
    assert WakeResult.OVER_BUDGET not in results and not network.events["ledger_corrected"]


def test_restarts_with_a_running_clock_do_not_probe_the_standby():
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    for _ in range(34):
        (agent := network.boot_sensor()).clock.can_power_off = False
        assert network.run_operation(agent.fetch) is WakeResult.NOT_INVITED
        network.clock.advance_time(125)
    assert network.boot_sensor().budget.needs_clock and {
        item.gateway_index for item in network.transmissions
    } == {0}


@pytest.mark.parametrize("downtime_s", [100, 118])
def test_short_times_without_power_are_not_lost_to_rounding(downtime_s):
    network = RadioNetwork(1)
    network.commit_round(is_training=False)
    for _ in range(150):
        assert network.run_operation(network.boot_sensor().fetch) is WakeResult.NOT_INVITED
        network.clock.advance_time(downtime_s)


def test_a_reading_forged_under_the_other_gateways_clock_id_does_not_age_its_copy():
    network = RadioNetwork(1)
    agent = boot_without_clock(network, 0)
    agent.budget.apply_usage(0, 50_000)
    agent.budget.apply_clock_reading(0, ClockReading(b"true", 0), 0)
    for boot_index, gateway_index, reading in [
        (1, 1, ClockReading(b"true", 90_000)),
        (2, 0, ClockReading(b"liar", 0)),
        (3, 0, ClockReading(b"liar", 90_000)),
    ]:
        network.clock.advance_time(1)
        agent.stop()
        agent.host.flush()
        agent = boot_without_clock(network, boot_index)
        agent.budget.apply_clock_reading(gateway_index, reading, 0)
    assert get_used_bytes(agent) == 50_000


@pytest.mark.parametrize("options", [{}, ONE_GATEWAY])
def test_a_device_with_20_s_of_power_per_night_reports_each_night_and_gets_each_release(options):
    network = create_field_network()
    network.commit_round(is_training=False)
    for night in range(200):
        if night % 20 == 19:
            network.start_gateway(0, network.kill_gateway(0))
            network.commit_round()
            network.publish_release()
        record_nights(agent := network.boot_sensor(**options), [3 if night >= 100 else -3])
        network.start_scheduler(agent)
        network.clock.advance_time(20)
        agent.host.clock.is_alive = False
        counts = [len(batches) for batches in network.batches[: 1 + agent.has_standby]]
        assert (min if night >= 102 else max)(counts) == night + 1 and agent.release == network.release
        network.clock.advance_time(86400 - 20)


def test_a_sensor_with_one_gateway_and_no_clock_skips_no_wake_after_frequent_power_cuts():
    network, results = RadioNetwork(1), set()
    for boot_index in range(60):
        results.add(network.run_wake(boot_without_clock(network, boot_index, **ONE_GATEWAY)))
        network.run_rounds(1, changed_share=0.001)
    assert WakeResult.OVER_BUDGET not in results


@pytest.mark.parametrize("fault", ["dead", "withholds_proofs"])
@pytest.mark.parametrize("faulty_index", [0, 1])
def test_a_sensor_without_a_clock_skips_no_wake_while_one_of_its_gateways_works(fault, faulty_index):
    network, results = RadioNetwork(1), set()
    if fault == "dead":
        network.kill_gateway(faulty_index)
    else:
        relay = network.gateways[faulty_index].node.intake.reports
        relay.request_clock_proof = lambda _sensor, _nonce, on_proof: on_proof(b"")
    for boot_index in range(100):
        results.add(network.run_wake(boot_without_clock(network, boot_index)))
        network.run_rounds(1, changed_share=0.001)
    assert results == {WakeResult.VOTE_SAVED if fault != "dead" else WakeResult.VOTE_RECEIVED}


@pytest.mark.parametrize("forgery", ["altered_time", "recorded_proofs"])
def test_forged_clock_proofs_do_not_refill_the_budget(forgery):
    """The recorded proofs are true readings for other nonces, two hours apart."""
    network, key = RadioNetwork(1), derive_report_key(get_secret(0))
    network.commit_round(is_training=False)
    forge_clock(network, 0)
    readings = (ClockReading(b"boot", 2**21 + 7400 * index) for index in itertools.count())

    def forge_proof(_, nonce, on_proof):
        proof = encode_clock_proof(next(readings), key, bytes(8))
        true_mac = encode_clock_proof(ClockReading(b"boot", 2**21), key, nonce)[-8:]
        on_proof(proof if forgery == "recorded_proofs" else proof[:-8] + true_mac)

    network.gateways[0].node.intake.reports.request_clock_proof = forge_proof
    for boot_index in range(100):
        agent = boot_without_clock(network, boot_index, seconds_per_hour=6, max_duplicates=0, **ONE_GATEWAY)
        network.run_operation(agent.fetch)
        network.clock.advance_time(1)
    assert next(readings).time_s > 2**21 + 5 * 7400 and 2 < network.get_worst_hour_s() <= 6
