from collections import Counter

import numpy as np
import pytest

from maskvote.protocol.votes import Outcome
from maskvote.training.cohort import CohortIndex, advance_cohort
from tests.sensor.radio_harness import RadioNetwork


def start_sensors(network, **overrides):
    for sensor_index in network.roster:
        network.start_scheduler(network.boot_sensor(sensor_index, **overrides))


def count_votes_by_round(network):
    votes = {(vote["round_number"], vote["sensor_index"]) for vote in network.events["vote_acknowledged"]}
    return Counter(round_number for round_number, _ in votes)


@pytest.mark.parametrize("period_s", [2, 600])
@pytest.mark.parametrize("clock_offset_s", [0, -1e9, 4e9])
def test_every_round_takes_two_exchanges_whatever_the_sensors_clock_reads(period_s, clock_offset_s):
    network = RadioNetwork(10, period_s=period_s)
    start_sensors(network, clock_offset_s=clock_offset_s)
    network.run_rounds(6)
    assert count_votes_by_round(network) == dict.fromkeys(range(1, 7), 10)
    assert len(network.transmissions) == 10 * (2 + 6 * 4)


def test_wakes_are_spread_over_the_period():
    network = RadioNetwork(60)
    start_sensors(network)
    network.run_rounds(1)
    network.transmissions.clear()
    network.run_rounds(1)
    first_times_s = {item.sensor_index: item.time_s - 600 for item in reversed(network.transmissions)}
    counts, _ = np.histogram(list(first_times_s.values()), 6, (60, 430))
    assert counts.sum() == 60 and counts.max() <= 12


def test_short_rounds_survive_a_dead_primary():
    network = RadioNetwork(5, period_s=2)
    start_sensors(network)
    network.run_rounds(2)
    network.kill_gateway(0)
    network.run_rounds(12)
    assert sum(count_votes_by_round(network).values()) >= 5 * 10


def test_a_late_commit_costs_few_extra_fetches_and_no_round():
    network = RadioNetwork(5)
    start_sensors(network)
    network.clock.advance_time(600 + 6 * 3600)
    assert len(network.transmissions) <= 5 * (6 + 2 * (36 + 4))
    network.commit_round()
    network.run_rounds(2)
    assert count_votes_by_round(network) == {1: 5, 2: 5, 3: 5}


def test_a_reopened_round_collects_the_sensors_that_were_cut_off():
    network = RadioNetwork(5)
    network.set_impairments(loss_rate=1)
    start_sensors(network)
    network.clock.advance_time(590)
    network.set_impairments()
    network.publish_state(attempt=1, extension_s=600)
    network.clock.advance_time(600)
    assert count_votes_by_round(network) == {1: 5}


@pytest.mark.parametrize("round_count", [1, 10])
def test_a_sensor_whose_fetch_is_lost_at_both_gateways_still_votes_in_that_round(round_count):
    """After a cross-check it has two sessions, and reserves more for the lost replies than pacing allows."""
    network = RadioNetwork(1)
    start_sensors(network)
    network.run_rounds(round_count)
    network.set_impairments(loss_rate=1)
    network.transmissions.clear()
    while not network.transmissions or network.agents[0].is_busy:
        network.clock.advance_time(1)
    network.set_impairments()
    network.clock.advance_time(600 * (round_count + 1) - network.clock.get_time_s())
    assert count_votes_by_round(network) == dict.fromkeys(range(1, round_count + 2), 1)


def test_unreachable_sensors_back_off_and_return():
    network = RadioNetwork(1)
    start_sensors(network)
    network.run_rounds(1)
    network.set_impairments(loss_rate=1)
    network.transmissions.clear()
    network.run_rounds(48, changed_share=0)
    assert len(network.transmissions) <= 12 * 8
    network.set_impairments()
    network.run_rounds(9, changed_share=0)
    assert network.agents[0].version.number >= network.version.number - 1


def test_sensors_sleep_through_rounds_that_do_not_invite_them_and_get_the_final_model():
    network = RadioNetwork(40, cohort_size=8)
    start_sensors(network)
    network.run_rounds(10, changed_share=0.01)
    cohort, cells, invitations = network.plan_cohort(), np.zeros(40, int), []
    for round_number in range(1, 11):
        invited = CohortIndex(cohort.plan.key, cells).list_invited(cohort, 0)
        invitations += [(round_number, index) for index in invited.tolist()]
        cohort = advance_cohort(cohort, cells, invited)
    votes = [(vote["round_number"], vote["sensor_index"]) for vote in network.events["vote_acknowledged"]]
    assert sorted(votes) == invitations
    assert len(network.transmissions) == 2 * 40 + 4 * len(votes)  # Round 1's voters have a challenge instead.
    network.commit_round(is_training=False)
    network.publish_release()
    network.clock.advance_time(600 * 48)
    assert all(agent.release == network.release for agent in network.agents.values())


def test_radio_use_nearly_ends_with_training_and_resumes_with_a_new_schedule():
    network = RadioNetwork(5)
    start_sensors(network)
    network.run_rounds(1, is_training=False)
    network.clock.advance_time(600)
    assert network.list_event_values("vote_outcome", "outcome") == [Outcome.COUNTED] * 5
    network.transmissions.clear()
    network.clock.advance_time(86400)
    assert network.get_total_bytes() / 5 <= 6 * 140
    network.commit_round(is_training=True)
    network.run_rounds(49, changed_share=0)
    assert count_votes_by_round(network)[network.version.number] == 5


def test_a_vote_with_one_copy_reaches_the_other_gateway_before_the_deadline():
    network = RadioNetwork(1)
    network.disconnect_partners()
    start_sensors(network)
    network.clock.advance_time(599)
    assert all(gateway.node.intake.get_vote_status(0) for gateway in network.gateways.values())
    assert len(network.transmissions) == 2 * (3 + 3)
