"""A sensor is told that a vote is late or lost only once the log has that."""

from maskvote.protocol.sensor_messages import MAX_UNLOGGED_VOTE_COUNT
from maskvote.protocol.votes import Outcome, UncountedVote
from tests.sensor.radio_harness import RadioNetwork


def list_outcomes(network):
    return [(event["round_number"], event["outcome"]) for event in network.events["vote_outcome"]]


def test_uncounted_votes_reach_the_log_although_both_gateways_lose_their_disks_first():
    network = RadioNetwork()
    network.commit_delay_s = 1e6
    for _ in range(3):
        network.run_wake(network.boot_sensor())
        network.commit_round(counted=[])
    network.run_wake(network.boot_sensor())
    assert list_outcomes(network) == network.logged_votes == []
    network.commit_round()
    network.commit_delay_s = 0
    for index in (0, 1):
        network.kill_gateway(index)
    for index in (0, 1):
        network.start_gateway(index)
    for _ in range(6):
        network.run_operation(network.boot_sensor().fetch)
    assert network.logged_votes == [UncountedVote(number, 0, Outcome.LOST) for number in (2, 1, 3)]
    assert list_outcomes(network) == [(4, Outcome.COUNTED), *((number, Outcome.LOST) for number in (2, 1, 3))]


def test_consecutive_late_votes_keep_their_outcome_when_the_log_is_slower_than_the_sensor():
    network = RadioNetwork()
    network.commit_delay_s, agent = 30, network.boot_sensor()
    for _ in range(12):
        network.run_wake(agent)
        network.run_rounds(1, counted=[])
    assert list_outcomes(network) == [(number, Outcome.LATE) for number in range(1, 11)]
    assert {vote.outcome for vote in network.logged_votes} == {Outcome.LATE}


def test_late_votes_keep_their_outcome_when_the_log_is_six_rounds_behind():
    network = RadioNetwork()
    network.commit_delay_s, agent = 3700, network.boot_sensor()
    for _ in range(20):
        network.run_wake(agent)
        network.run_rounds(1, counted=[])
    assert list_outcomes(network)[:12] == [(number, Outcome.LATE) for number in range(1, 13)]


def test_a_sensor_keeps_a_bounded_number_of_unlogged_votes():
    network = RadioNetwork()
    network.commit_delay_s, agent = 1e6, network.boot_sensor()
    for _ in range(MAX_UNLOGGED_VOTE_COUNT + 2):
        network.run_wake(agent)
        network.run_rounds(1, counted=[])
    assert list_outcomes(network) == [(1, Outcome.UNKNOWN)]


def test_repeated_declarations_are_logged_once():
    network = RadioNetwork()
    network.run_rounds(30, changed_share=0)
    for round_number in [*range(1, 40)] * 3:
        network.gateways[0].node.intake.resolve_uncounted_vote(0, round_number)
        network.clock.advance_time(1)
    assert [vote.round_number for vote in network.logged_votes] == [*range(1, 31)]
