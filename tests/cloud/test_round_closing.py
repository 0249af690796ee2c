"""Closing a round: turnout (P4), clock steps, the early first pass and failures of the rule."""

import pytest

from maskvote.aggregation.robust import RobustRule
from maskvote.cloud import commands
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.round_quorum import Turnout
from maskvote.simulation.deterministic.deployment import get_sensor_name
from tests.cloud.cluster_harness import Cluster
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
