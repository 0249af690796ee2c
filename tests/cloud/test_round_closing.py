"""Closing a round: turnout (P4), clock steps, the early first pass and failures of the rule."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.robust import RobustRule
from maskvote.aggregation.rule import DistrictVotes, PartialTally
from maskvote.aggregation.tally import build_tally
from maskvote.cloud.gateways import publisher
from maskvote.cloud.rounds import handover
from maskvote.cloud.rounds.heartbeats import MIN_DELAY_SAMPLE_COUNT
from maskvote.cloud.state import commands
from maskvote.model.settings import create_settings
from maskvote.protocol.backhaul_messages import Heartbeat, SummaryRequest, TallyRequest
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.round_quorum import Turnout
from maskvote.simulation.deterministic.deployment import get_sensor_name
from tests.cloud.cluster_harness import Cluster, create_cluster_with_missing_idle_gateways
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until

DAY_S = 86400.0


@pytest.mark.parametrize(
    ("reporting_count", "vote_count", "abstention_count", "expected_reason"),
    [
        (3, 10, 0, None),
        (3, 1, 9, None),
        (3, 9, 0, "9 of 30 invited sensors answered in round 7; 10 are required"),
        (2, 30, 0, "2 of 5 gateways reported votes"),
        (5, 0, 30, "no sensor voted"),
    ],
)
def test_round_needs_gateways_turnout_and_a_vote(
    reporting_count, vote_count, abstention_count, expected_reason
):
    turnout = Turnout(5, reporting_count, 30, vote_count, abstention_count)
    assert turnout.is_sufficient() == (expected_reason is None)
    assert expected_reason is None or expected_reason in turnout.describe_shortfall(7, [], [])


def test_one_awake_sensor_per_gateway_does_not_decide_a_round():
    cluster = Cluster(sensor_count=12)
    cluster.stop_sensors(range(3, 12))
    cluster.run_command(commands.RollBack(1))
    round_count = len(cluster.list_rounds())
    cluster.scheduler.run_for(12)
    assert len(cluster.list_rounds()) == round_count
    assert "3 of 12 invited sensors answered" in cluster.leader.get_status().wait_reason
    cluster.sensors[3].boot()
    commit_rounds(cluster, 1)
    assert decode_bitmap(cluster.list_rounds()[-1].counted).tolist() == [0, 1, 2, 3]


def test_sensors_whose_gateways_are_revoked_do_not_count_toward_the_turnout():
    cluster = Cluster(gateway_count=8, sensor_count=8)
    cluster.run_command(commands.RevokeGateways((3, 4, 5, 6, 7)))
    cluster.stop_sensors(range(2, 8))
    commit_rounds(cluster, 3)
    assert decode_bitmap(cluster.list_rounds()[-1].counted).tolist() == [0, 1]


def test_empty_report_counts_only_where_no_sensor_is_invited():
    cluster = Cluster()
    cluster.stop_sensors([1, 2])
    cluster.run_command(commands.RollBack(1))
    cluster.scheduler.run_for(8)
    assert "1 of 3 gateways reported" in cluster.leader.get_status().wait_reason
    cluster.run_command(commands.RevokeSensors([get_sensor_name(1), get_sensor_name(2)]), is_immediate=True)
    commit_rounds(cluster, 1)
    record = cluster.list_rounds()[-1]
    assert list(record.reporters) == [0] and len(record.list_reporting_gateways()) >= 2


@pytest.mark.parametrize("offset_s", [-DAY_S, -12.0, 12.0, DAY_S])
@pytest.mark.parametrize("restarts_gateways", [False, True])
def test_new_leader_with_another_wall_clock_keeps_the_round_open(offset_s, restarts_gateways):
    cluster = Cluster(round_period_s=20.0, round_count=1)
    cluster.scheduler.run_for(2)
    for machine in cluster.servers if restarts_gateways else cluster.clouds:
        machine.kill()
        machine.set_clock_offset(offset_s)
    cluster.boot_machines()
    start_s = cluster.scheduler.now_s
    commit_rounds(cluster, 1)
    assert cluster.scheduler.now_s - start_s == pytest.approx(21 if restarts_gateways else 18, abs=1.5)


def test_new_leader_continues_the_attempts_of_a_delayed_round():
    cluster = Cluster()
    cluster.stop_sensors(range(3))
    wait_until(cluster, lambda: cluster.leader.get_status().attempt == 4, "the fifth attempt")
    cluster.scheduler.run_for(0.1)
    cluster.find_leader().kill()
    assert cluster.leader.get_status().attempt == 4


def test_deadlines_stay_on_the_period_grid():
    cluster = Cluster(round_count=5)
    deadlines_s = [record.version.deadline_s for record in cluster.log.records.values() if record.round]
    assert deadlines_s[-1] - deadlines_s[-4] == 3 * 2


@pytest.mark.parametrize("is_relayed", [False, True])
def test_vote_between_the_early_first_pass_and_the_deadline_is_counted(is_relayed):
    cluster = Cluster(sensor_count=6, round_period_s=20.0, round_count=1, is_relayed=is_relayed)
    cluster.stop_sensors([5])
    commit_rounds(cluster, 1)
    cluster.scheduler.run_for(19.5)
    cluster.sensors[5].boot()
    commit_rounds(cluster, 1)
    record = cluster.list_rounds()[-1]
    assert decode_bitmap(record.summarized).tolist() == [0, 1, 2, 3, 4]
    assert decode_bitmap(record.counted).tolist() == [0, 1, 2, 3, 4, 5]


@pytest.mark.parametrize("method", ["prepare_round", "validate_summary", "fit_probes", "combine_tallies"])
def test_failure_of_the_rule_delays_the_round_and_spares_commands_and_gateways(monkeypatch, method):
    cluster = Cluster()
    leader = cluster.leader
    with monkeypatch.context() as patch:
        patch.setattr(RobustRule, method, lambda *_: 1 / 0)
        wait_until(cluster, lambda: "ZeroDivisionError" in (leader.get_status().wait_reason or ""), "a delay")
        for command in (commands.Pause(), commands.RollBack(1), commands.Resume()):
            cluster.run_command(command)
        assert not [name for name, count in leader.host.counters.items() if count and "rejected" in name]
    commit_rounds(cluster, 1)
    assert cluster.leader is leader


def start_distant_cluster():
    """Return a cluster on a latency-bound backhaul at a deadline, and the list of all later messages."""
    cluster, sent = Cluster(5, 10, round_period_s=20.0, round_count=1, max_delay_s=0.1, is_relayed=True), []
    event_count = len(cluster.events["collection_started"])
    assert cluster.scheduler.run_for(30, lambda: len(cluster.events["collection_started"]) > event_count)
    observe_message = cluster.backhaul.on_send
    cluster.backhaul.on_send = lambda sender, message: (
        observe_message(sender, message),
        sent.append(message),
    )
    return cluster, sent


def test_successor_of_a_leader_that_fails_at_the_deadline_repeats_no_pass():
    cluster, sent = start_distant_cluster()
    cluster.find_leader().pause()
    cluster.gateways[1].kill()
    commit_rounds(cluster, 1)
    record = cluster.list_rounds()[-1]
    assert (len(decode_bitmap(record.counted)), record.was_delayed) == (10, False)
    assert not [message for message in sent if isinstance(message, SummaryRequest | TallyRequest)]


def test_healthy_leader_that_sends_heartbeats_is_not_replaced():
    cluster, sent = start_distant_cluster()
    ballot_count = len(cluster.events["ballot_started"])
    commit_rounds(cluster, 3)
    assert len(cluster.events["ballot_started"]) == ballot_count
    timeouts_s = [message.timeout_s for message in sent if isinstance(message, Heartbeat)]
    assert max(timeouts_s) > 0 == timeouts_s[-1]


def test_heartbeats_start_only_after_the_probes_are_fitted():
    cluster, sent = start_distant_cluster()
    commit_rounds(cluster, 1)
    cluster.leader._coordinator._heartbeats._election_timeout_s = 10.0  # longer than the early pass's lead
    sent.clear()
    commit_rounds(cluster, 1)
    kinds = [type(message) for message in sent]
    assert kinds.index(TallyRequest) < kinds.index(Heartbeat)


def test_leader_that_was_paused_does_not_delay_the_next_failover():
    cluster, _ = start_distant_cluster()
    cluster.backhaul.link_timeout_s = 10.0  # The sessions outlast the pause, and their messages queue.
    for _ in range(3):
        leader = cluster.find_leader()
        leader.pause()
        cluster.scheduler.run_for(8)
        leader.resume()
        cluster.scheduler.run_for(1)
        cluster.scheduler.run_for(cluster.leader._coordinator.get_remaining_s())
    assert not [event for event in cluster.events["round_delayed"] if "outdated" in event["reason"]]


def test_round_keeps_its_first_pass_and_its_deadline_when_all_gateways_reconnect():
    cluster, sent = start_distant_cluster()
    for gateway, cloud in product(cluster.gateways, cluster.clouds):
        gateway.host.transport.disconnect(cloud.name)
    commit_rounds(cluster, 1)
    record = cluster.list_rounds()[-1]
    assert (len(decode_bitmap(record.counted)), record.was_delayed) == (10, False)
    assert not [message for message in sent if isinstance(message, SummaryRequest)]


def test_round_waits_for_a_district_whose_sessions_end_after_the_others_have_returned():
    cluster = Cluster(5, 10, round_period_s=20.0, round_count=1)
    leader, backhaul = cluster.find_leader(), cluster.backhaul
    cluster.scheduler.run_for(leader.node._coordinator.get_remaining_s() - 0.2)
    for gateway in cluster.gateways[:3]:
        leader.host.transport.disconnect(gateway.name)
    links = [(gateway.name, leader.name) for gateway in cluster.gateways[3:]]
    backhaul.block_links(links)
    cluster.scheduler.run_for(0.25)
    assert leader.node.get_status().phase == "report"
    for gateway in cluster.gateways[3:]:
        leader.host.transport.disconnect(gateway.name)
    cluster.scheduler.run_for(0.1)
    backhaul.unblock_links(links)
    commit_rounds(cluster, 1)
    assert len(decode_bitmap(cluster.list_rounds()[1].counted)) == 10


@pytest.mark.parametrize("changes_payload", [False, True])
def test_tally_that_was_begun_early_equals_one_counted_at_once(changes_payload):
    rng, trusted = np.random.default_rng(0), Cluster(round_count=0).state.trusted
    settings = create_settings(trusted, 0, pretraining_step_count=0)
    payloads = rng.integers(0, 256, (300, settings.vote_size_bytes), np.uint8)
    columns, partial_tally = (np.arange(300), rng.integers(0, 3, 300, np.uint8), payloads), PartialTally()

    def count_votes(rows, partial_tally):
        votes = DistrictVotes(1, *(column[rows] for column in columns), partial_tally)
        return build_tally(
            settings, votes, np.float32([0.7, 1.1, 3.3]), lambda _, rows: np.abs(rows[:, 0]) / 2
        )

    count_votes(rng.random(300) < 0.9, partial_tally)
    payloads[:5] ^= changes_payload
    assert count_votes(slice(None), partial_tally) == count_votes(slice(None), fresh := PartialTally())
    assert np.array_equal(partial_tally.sums, fresh.sums)


def test_successor_whose_processor_fits_other_probes_repeats_both_passes(monkeypatch):
    class OtherProcessorRule(RobustRule):
        def fit_probes(self, *arguments):
            first_pass = super().fit_probes(*arguments)
            return replace(first_pass, shared_probes=first_pass.shared_probes[::-1])

    monkeypatch.setattr(handover, "get_rule", lambda settings: OtherProcessorRule(settings, RuleConfig()))
    cluster, sent = start_distant_cluster()
    cluster.find_leader().pause()
    commit_rounds(cluster, 1)
    assert any(isinstance(message, SummaryRequest) for message in sent)


def test_jitter_above_the_heartbeats_timeout_replaces_no_leader():
    cluster, _ = start_distant_cluster()
    ballot_count = len(cluster.events["ballot_started"])
    for _ in range(15):
        commit_rounds(cluster, 2)
    assert len(cluster.events["ballot_started"]) == ballot_count


@pytest.mark.parametrize("max_delay_s", [0.01, 0.1])
@pytest.mark.parametrize("round_period_s", [1.0, 20.0], ids=["at the deadline", "early pass"])
def test_gateway_that_is_only_a_standby_counts_toward_the_quorum(round_period_s, max_delay_s):
    cluster = Cluster(5, 5, round_period_s, round_count=1, max_delay_s=max_delay_s, is_relayed=True)
    cluster.run_command(commands.AssignDistrict(commands.DistrictAssignment("district-0", 1, 0)))
    for gateway in cluster.gateways[2:4]:
        gateway.kill()
    commit_rounds(cluster, 2)
    assert cluster.list_rounds()[-1].list_reporting_gateways() == [0, 1, 4]


def test_gateway_that_is_only_a_standby_does_not_count_without_votes():
    cluster = Cluster(5, 5)
    cluster.run_command(commands.AssignDistrict(commands.DistrictAssignment("district-0", 1, 0)))
    cluster.stop_sensors([0, 3, 4])
    cluster.run_command(commands.RollBack(1))
    cluster.scheduler.run_for(8)
    assert "2 of 5 gateways reported" in cluster.leader.get_status().wait_reason


def test_added_gateways_without_a_district_do_not_stall_the_rounds():
    cluster = Cluster()
    for name in ("gateway-3", "gateway-4", "gateway-5"):
        cluster.add_gateway().boot()
        cluster.run_command(commands.EnrollNode(name, 0, f"{name}:1", f"{name}:2", None))
    commit_rounds(cluster, 2)
    assert cluster.list_rounds()[-1].list_reporting_gateways() == [0, 1, 2]
    cluster.stop_sensors([1, 2])  # Nor do they make up for the gateways without votes.
    cluster.run_command(commands.RollBack(1))
    cluster.scheduler.run_for(8)
    assert "1 of 3 gateways reported" in cluster.leader.get_status().wait_reason


def test_missing_gateways_without_a_district_count_against_the_60_percent():
    cluster = create_cluster_with_missing_idle_gateways()
    round_count = len(cluster.list_rounds())
    cluster.scheduler.run_for(8)
    assert len(cluster.list_rounds()) == round_count
    assert "3 of 7 gateways reported" in cluster.leader.get_status().wait_reason
    cluster.gateways[5].boot()
    cluster.scheduler.run_for(8)
    assert "4 of 7 gateways reported" in cluster.leader.get_status().wait_reason
    cluster.gateways[6].boot()
    commit_rounds(cluster, 1)


def test_heartbeats_of_a_leader_before_its_reboot_do_not_delay_the_next_failover():
    cluster = Cluster()
    leader = cluster.find_leader()
    follower = next(cloud.node for cloud in cluster.clouds if cloud is not leader)
    now_s, suspected = follower.host.clock.get_time_s(), []
    follower.handle_message(leader.name, Heartbeat(0.1, now_s - 1000))  # A reboot resets the monotonic clock.
    leader.kill()
    leader.boot()
    cluster.scheduler.run_for(0.5)
    follower._heartbeats._on_timeout = suspected.append
    for _ in range(MIN_DELAY_SAMPLE_COUNT):
        follower.handle_message(leader.name, Heartbeat(0.1, follower.host.clock.get_time_s()))
    cluster.scheduler.run_for(0.11)
    assert suspected == [leader.name]


@pytest.mark.parametrize("duration_s", [1.0, 4.0])
def test_rounds_commit_although_each_preparation_outlasts_the_election_timeout(duration_s, monkeypatch):
    cluster, prepare_round = Cluster(round_period_s=20.0, round_count=1), publisher.prepare_round

    def prepare_slowly(*arguments):
        if (leader := cluster.find_leader()) is not None:
            cluster.scheduler.call_later(0, leader.pause)
            cluster.scheduler.call_later(duration_s, leader.resume)
        return prepare_round(*arguments)

    monkeypatch.setattr(publisher, "prepare_round", prepare_slowly)
    ballot_count = len(cluster.events["ballot_started"])
    assert cluster.scheduler.run_for(85, lambda: cluster.log.count_rounds() == 5)
    assert len(cluster.events["ballot_started"]) > ballot_count
    assert [record.diagnostics.vote_count for record in cluster.list_rounds()] == [3] * 5
