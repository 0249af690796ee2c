"""Each invited sensor counts once toward the turnout, wherever it abstains or votes."""

import random

import pytest
from msgspec.structs import replace

from maskvote.cloud.state import commands
from maskvote.gateway.reporter import Reporter
from maskvote.gateway.sensor_updates import UpdateCache
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.sensor_messages import FetchRequest, Vote
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds, cut_links

SENSOR_COUNT, PERIOD_S = 18, 20.0


def open_round(are_partners_connected=True, **options):
    """Return a cluster whose sensors are off. Six answers close the round."""
    cluster = Cluster(3, SENSOR_COUNT, PERIOD_S, round_count=1, **options)
    cluster.stop_sensors(range(SENSOR_COUNT))
    cluster.run_command(commands.RollBack(0))
    for gateway in () if are_partners_connected else cluster.gateways:
        cut_links(cluster, gateway, cluster.gateways)
        for partner in cluster.gateways:
            gateway.host.transport.disconnect(partner.name)
    cluster.scheduler.run_for(1)
    return cluster


def get_intake(cluster, sensor_index, is_standby):
    return cluster.gateways[(sensor_index + is_standby) % 3].node.intake


def send_abstention(cluster, sensor_index, is_standby):
    request = FetchRequest(0, is_abstaining=True)
    UpdateCache(get_intake(cluster, sensor_index, is_standby)).build_fetch_reply(sensor_index, request)
    cluster.scheduler.run_for(0.05)


def send_vote(cluster, sensor_index, is_standby):
    intake, key = get_intake(cluster, sensor_index, is_standby), cluster.state.round_key
    vote = Vote(key.round_number, b"", key.epoch, bytes(intake.vote_size_bytes))
    fields = {"sensor_index": sensor_index, "round_number": vote.round_number, "payload": vote.payload}
    cluster.checker.observe_event(f"sensor-{sensor_index}", "vote_sent", fields)
    intake.submit_vote(sensor_index, vote, lambda _: None)
    cluster.scheduler.run_for(0.05)


def close_round(cluster):
    """Return the number of votes and of abstentions."""
    commit_rounds(cluster, 1)
    record = cluster.list_rounds()[-1]
    assert not record.was_delayed
    return len(decode_bitmap(record.counted)), record.abstention_count


@pytest.mark.parametrize("are_partners_connected", [True, False])
def test_abstentions_at_a_standby_count(are_partners_connected):
    cluster = open_round(are_partners_connected)
    send_vote(cluster, 1, is_standby=False)
    for sensor_index in range(0, 15, 3):
        send_abstention(cluster, sensor_index, is_standby=True)
    assert close_round(cluster) == (1, 5)


def test_sensor_that_abstains_at_one_gateway_and_votes_at_the_other_counts_once():
    cluster = open_round(are_partners_connected=False)
    for sensor_index in range(3):
        send_abstention(cluster, sensor_index, is_standby=False)
        send_vote(cluster, sensor_index, is_standby=True)
    cluster.scheduler.run_for(2 * PERIOD_S)
    assert "3 of 18 invited sensors answered" in cluster.leader.get_status().wait_reason


@pytest.mark.parametrize("is_one_wiped", [False, True])
def test_abstentions_survive_a_restart_of_all_gateways(is_one_wiped):
    cluster = open_round()
    send_vote(cluster, 1, is_standby=False)
    for sensor_index in range(0, 15, 3):
        send_abstention(cluster, sensor_index, is_standby=False)
    for gateway in cluster.gateways:
        gateway.kill()
    if is_one_wiped:
        cluster.gateways[0].restore_disk({})
    for gateway in cluster.gateways:
        gateway.boot()
    assert close_round(cluster) == (1, 5)
    assert not any(gateway.node.intake.vote_log.abstainers for gateway in cluster.gateways)


@pytest.mark.parametrize("seed", range(8))
def test_turnout_is_the_number_of_distinct_sensors_that_answered(seed):
    rng = random.Random(seed)
    cluster = open_round(seed % 2 == 0, max_delay_s=rng.choice([0.01, 0.1]), is_relayed=seed >= 4)
    voters, abstainers = (rng.sample(range(SENSOR_COUNT), count) for count in (5, 13))
    # Without their link, partners report different votes, and the round uses only one's.
    answers = [(send_vote, index, index % 3 == seed % 3) for index in voters]
    answers += [(send_abstention, index, rng.random() < 0.5) for index in 2 * abstainers]
    rng.shuffle(answers)
    for send_answer, sensor_index, is_standby in answers:
        send_answer(cluster, sensor_index, is_standby)
    assert close_round(cluster) == (5, len(set(abstainers) - set(voters)))


@pytest.mark.parametrize("abstainers", [b"\xff", b"\x01\x00"])
def test_report_with_abstainers_outside_the_roster_is_rejected(monkeypatch, abstainers):
    cluster, build_report = open_round(), Reporter.build_report
    monkeypatch.setattr(
        Reporter, "build_report", lambda *call: replace(build_report(*call), abstainers=abstainers)
    )
    send_vote(cluster, 1, is_standby=False)
    cluster.scheduler.run_for(1.5 * PERIOD_S)
    assert len(cluster.list_rounds()) == 1 and cluster.leader.host.counters["rejected_malformed_report"]
