"""A gateway without airtime defers its voters instead of ignoring them."""

from maskvote.gateway.duty_cycle import Priority
from maskvote.sensor.agent import WakeResult
from maskvote.training.plan_radio import RadioSettings
from tests.gateway.test_duty_cycle import exhaust_credit
from tests.sensor.radio_harness import RadioNetwork

SENSOR_COUNT, PERIOD_S = 40, 1800


def create_exhausted_network():
    network = RadioNetwork(SENSOR_COUNT, period_s=PERIOD_S, radio=RadioSettings(gateway_duty_cycle=0.1))
    agents = [network.boot_sensor(index) for index in network.roster]
    network.clock.advance_time(400)
    for agent in agents:
        network.run_operation(agent.fetch)
    network.commit_round()
    return network, agents


def test_voter_without_airtime_for_its_version_gets_a_slot_and_votes_in_it():
    network, (agent, *_) = create_exhausted_network()
    exhaust_credit(network, Priority.DOWNLOAD)
    assert network.run_wake(agent) is WakeResult.NOT_INVITED
    delay_s = agent.next_wake_s - network.clock.time_s
    assert 0 < delay_s < 60
    network.clock.advance_time(delay_s)
    exhaust_credit(network, Priority.DOWNLOAD)  # The slot outranks the voters who have none.
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED
    assert not agent.host.counters["retries"]


def test_simultaneous_voters_are_deferred_once_and_need_no_retry():
    network, agents = create_exhausted_network()
    exhaust_credit(network, Priority.DOWNLOAD)
    for agent in agents:
        network.start_scheduler(agent)
    network.clock.advance_time(PERIOD_S / 2)
    counters = network.gateways[0].host.counters
    assert len(network.events["vote_acknowledged"]) == SENSOR_COUNT
    assert (
        SENSOR_COUNT / 2 < counters["votes_deferred"] <= SENSOR_COUNT and not counters["replies_suppressed"]
    )


def test_repeated_requests_of_one_sensor_take_one_slot():
    network, _ = create_exhausted_network()
    exhaust_credit(network, Priority.ADMITTED)
    queue, now_s = network.gateways[0].node.intake.admission.votes, network.clock.time_s
    delays_s = [queue.defer_download(index, 1000, now_s, PERIOD_S) for index in (0, 1, 1, 1, 2)]
    assert delays_s[0] < delays_s[1] == delays_s[3] < delays_s[4] < 3.01 * delays_s[0]
    assert queue.defer_download(3, 1000, now_s, 1.0) == 1.0
