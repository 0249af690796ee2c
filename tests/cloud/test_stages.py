"""Staged releases, on production nodes and sensors whose scores the test chooses."""

import asyncio
from functools import partial

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.cloud.api.queries import list_versions
from maskvote.cloud.api.release_history import describe_release
from maskvote.cloud.api.status import build_gauges, build_status
from maskvote.cloud.commands.restore import build_restore_command
from maskvote.cloud.field.stage_monitor import TIMEOUT_SLEEP_COUNT
from maskvote.cloud.field.tables import POLICY_PART, AlarmPolicy, get_alarm_policy
from maskvote.cloud.state import commands, stages
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.stages import StageSize, list_sampled_sensors
from maskvote.errors import InputError
from maskvote.field import stage_comparison
from maskvote.field.nights import AlarmRule, AlarmState
from maskvote.field.stage_comparison import has_turnout
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.registry import create_fleet
from maskvote.protocol.stages import Stage, compute_ranks
from maskvote.simulation.deterministic.machine import START_TIME_S
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import gate  # noqa: F401
from tests.field.scripted_scores import NIGHT_COUNT, ScriptedScores, create_batches

FIRST_NIGHT_S = (int(START_TIME_S) // 86400 - NIGHT_COUNT - 5) * 86400 + 7200


class StagedCluster(Cluster):
    """It starts with a deployed release of 90% accuracy. A later one has `staged_counts`, once staged."""

    def __init__(self, sensor_count=40, has_release=True):
        super().__init__(4, sensor_count, round_count=0)
        self.scores, self.reports_scores = ScriptedScores(sensor_count, 1), True
        self.deployed_counts = self.staged_counts = self.scores.draw_release(90)
        self.event_sinks.append(self._handle_event)
        self.run_command(commands.Configure(rounds=1, poll_interval_s=4.0))
        if has_release:
            self.deploy_first_release()

    def deploy_first_release(self):
        self.wait_for(lambda: self.state.release)
        self.first = self.state.release
        self.wait_for_sensors(self.first.number)
        ranges = commands.LabelRanges(
            [FIRST_NIGHT_S - 7200] * len(self.sensors),
            [FIRST_NIGHT_S + NIGHT_COUNT * 86400] * len(self.sensors),
            [int(LabelValue.LEAK if flag else LabelValue.NO_LEAK) for flag in self.scores.has_leak],
        )
        self.run_command(commands.ImportLabels([sensor.name for sensor in self.sensors], ranges))

    def _handle_event(self, name, kind, fields):
        if kind == "release_accepted" and self.reports_scores:
            self.scheduler.call_later(0, partial(self._score_nights, self.sensor_indexes[name]))

    def _score_nights(self, index):
        agent, staged_numbers = (
            self.sensors[index].node,
            [item["release_number"] for item in self.events["release_staged"]],
        )
        counts = self.staged_counts if agent.release.number in staged_numbers else self.deployed_counts
        for number, batch in enumerate(create_batches(counts[index], FIRST_NIGHT_S)):
            if number < agent.journal.next_number:
                agent.journal.rescore_batch(number, batch, agent.release.number)
            else:
                agent.journal.add_batch(batch, agent.release.number)
        agent.reporter.resend_batches(0)

    def wait_for(self, condition, timeout_s=120):
        self.wait_until(
            lambda: None if self.find_leader() and condition() else "the condition", timeout_s, 0.1
        )

    def list_held_numbers(self):
        return np.array([sensor.node.release.number if sensor.node.release else 0 for sensor in self.sensors])

    def wait_for_sensors(self, number):
        self.wait_for(lambda: (self.list_held_numbers() == number).all())

    def stage_release(self, accuracy=None):
        """Return its number. Without an `accuracy`, no sensor reports its scores."""
        self.reports_scores, self.staged_counts = (
            accuracy is not None,
            self.scores.draw_release(accuracy or 95),
        )
        self.run_command(commands.Retrain())
        self.wait_for(lambda: self.state.releases.staged)
        return self.state.releases.staged_release.number

    def wait_for_sample(self):
        stage = self.state.releases.staged.stage
        sample = list_sampled_sensors(self.state.fleet, stage)
        self.wait_for(lambda: (self.list_held_numbers()[sample] == stage.release_number).all())
        return sample

    def get_details(self, number):
        return asyncio.run(describe_release(self.state, self.leader.field.stages, number))

    def list_events(self, number):
        return [event.event for event in self.get_details(number).events]


@pytest.fixture
def accepts_small_samples(monkeypatch):
    """These clusters have too few leak holders to rule out a loss, so each stage would wait for approval."""
    monkeypatch.setattr(stage_comparison, "_explain_doubt", lambda _: "")


def test_stage_that_liars_could_own_waits_for_approval_and_status_says_why():
    cluster = StagedCluster()
    number = cluster.stage_release(93)
    cluster.wait_for(lambda: "waits for approval" in build_status(cluster.leader).progress.release_note)
    status = build_status(cluster.leader)
    assert "10% of the fleet that could be lying" in status.progress.release_note
    assert status.health == "degraded" and "`maskvote approve`" in status.reason
    cluster.scheduler.run_for(TIMEOUT_SLEEP_COUNT * cluster.state.cohort.plan.max_sleep_s)
    assert cluster.state.release == cluster.first
    cluster.run_command(commands.ApproveRelease(number))
    cluster.wait_for_sensors(number)
    assert build_status(cluster.leader).health == "healthy"


def test_worse_release_reaches_only_its_sample_and_stops_although_every_node_restarts():
    cluster = StagedCluster()
    rule = AlarmRule(140, 3)
    change = Change({POLICY_PART: AlarmPolicy(rule=rule, release_number=cluster.first.number)})
    cluster.leader.submit_change(lambda _: change, lambda _: None)
    number = cluster.stage_release(60)
    sample = list_sampled_sensors(cluster.state.fleet, cluster.state.releases.staged.stage)
    for machine in cluster.servers:
        machine.kill()
    cluster.boot_machines()
    cluster.wait_for(lambda: cluster.state.releases.staged is None)
    holders = np.flatnonzero(cluster.list_held_numbers() == number)
    assert 0 < len(holders) <= len(sample) < 25 and set(holders) <= set(sample)
    assert (cluster.state.release.number, cluster.state.release.publication) == (
        number + 1,
        cluster.first.publication,
    )
    policy = get_alarm_policy(cluster.state)
    assert (policy.release_number, policy.rule) == (number + 1, rule)
    cluster.wait_for_sensors(number + 1)
    details = cluster.get_details(number)
    assert (details.release.status, cluster.list_events(number)) == (
        "stopped",
        ["computed", "staged", "stopped"],
    )
    assert details.field.no_leak.staged_rate > details.field.no_leak.deployed_rate + 15
    assert "labelled accuracy changed by -" in build_status(cluster.leader).progress.release_note
    replacement = cluster.get_details(number + 1).release
    assert (replacement.source, replacement.original_number) == ("stage_stop", cluster.first.number)
    assert asyncio.run(list_versions(cluster.state, 1))[0].source == "stage_stop"


@pytest.mark.usefixtures("accepts_small_samples")
def test_better_release_passes_both_stages_although_its_leader_fails(monkeypatch):
    monkeypatch.setattr(stages, "MIN_SAMPLE_SIZE", 20)
    monkeypatch.setattr(stages, "STAGE_SIZES", (StageSize(0.05, 2000, 0), StageSize(0.5, 2000, 0)))
    cluster = StagedCluster(80)
    number = cluster.stage_release(93)
    cluster.wait_for(lambda: cluster.state.releases.staged.stage_number == 2)
    cluster.find_leader().kill()
    cluster.wait_for_sensors(number)
    assert cluster.list_events(number) == ["computed", "staged", "widened", "passed", "deployed"]
    first, second = (event.field.sample_size for event in cluster.get_details(number).events if event.field)
    assert first <= 20 < second <= 40


def test_stage_without_reports_tells_the_operator_and_holds_the_next_release_until_an_approval():
    cluster = StagedCluster()
    number = cluster.stage_release()
    sample = cluster.wait_for_sample()
    status = build_status(cluster.leader)
    assert (status.health, build_gauges(status)["is_released"]) == ("healthy", True)
    assert f"stage 1 of 1: 0 of {len(sample)} sampled sensors have reported" in status.progress.release_note
    cluster.run_command(commands.Retrain())
    cluster.scheduler.run_for(TIMEOUT_SLEEP_COUNT * cluster.state.cohort.plan.max_sleep_s + 2)
    status = build_status(cluster.leader)
    assert (status.health, build_gauges(status)["is_released"]) == ("degraded", False)
    assert status.progress.release_note.endswith(f"version {cluster.state.version.number} waits for it")
    assert "`maskvote approve`" in status.reason and status.progress.staged_version == number
    assert set(np.flatnonzero(cluster.list_held_numbers() != cluster.first.number)) == set(sample)
    assert cluster.state.release_jobs and not any(
        node.node.intake.is_release_pending for node in cluster.gateways
    )
    cluster.run_command(commands.ApproveRelease(number))
    cluster.wait_for(lambda: cluster.state.releases.staged)
    assert cluster.state.release.number == number < cluster.state.releases.staged_release.number
    assert cluster.get_details(number).release.approver == "admin"


@pytest.mark.parametrize("target", ["deployed", "staged", "unreleased"])
def test_rollback_ends_a_stage(target):
    cluster = StagedCluster()
    number = cluster.stage_release()
    cluster.wait_for_sample()
    masks = {"deployed": cluster.first, "staged": cluster.state.releases.staged_release}
    cluster.run_command(commands.RollBack(masks[target].number if target in masks else 0))
    assert cluster.state.releases.staged is None
    cluster.wait_for_sensors(number + 1)
    assert target not in masks or cluster.state.release.publication == masks[target].publication


@pytest.mark.usefixtures("accepts_small_samples")
def test_sensor_that_missed_the_deployed_release_gets_that_first():
    cluster = StagedCluster(has_release=False)
    cluster.wait_for(lambda: cluster.state.release)
    cluster.stop_sensors(range(20))
    first_number, number = cluster.state.release.number, cluster.stage_release(93)
    cluster.boot_machines()
    cluster.wait_for_sensors(number)
    details = cluster.get_details(number)
    assert details.field.paired_count >= 18 and details.inputs.deployed_number == first_number


@pytest.mark.usefixtures("accepts_small_samples")
@pytest.mark.parametrize("loses_disks", [False, True])
def test_restore_takes_the_staged_release_from_its_sample_until_an_approval(loses_disks):
    cluster = StagedCluster()
    number = cluster.stage_release()
    cluster.wait_for_sample()
    staged, backup = cluster.state.releases.staged_release, cluster.take_backup()
    cluster.reports_scores = True
    if loses_disks:
        cluster.restore_after_disk_loss(backup)
    else:
        cluster.run_command(build_restore_command(number, backup))
    cluster.wait_for_sensors(cluster.state.release.number)
    assert cluster.state.release.publication == cluster.first.publication
    assert build_status(cluster.leader).progress.unapproved_version == number
    cluster.run_command(commands.ApproveRelease(number))
    renumbered = cluster.state.releases.staged_release
    assert renumbered.publication == staged.publication
    cluster.wait_for_sensors(renumbered.number)


def test_release_that_was_deployed_after_the_backup_keeps_its_row_through_a_second_stage():
    cluster = StagedCluster()
    number = cluster.stage_release()
    backup = cluster.take_backup()
    with pytest.raises(InputError, match=f"is not staged; version {number} is"):
        cluster.run_command(commands.ApproveRelease(cluster.first.number))
    for command in (commands.ApproveRelease(number), build_restore_command(number, backup)):
        cluster.run_command(command)
    assert cluster.get_details(number).release.status == "replaced"
    cluster.run_command(commands.ApproveRelease(number))
    assert cluster.list_events(number)[-1] == "deployed"
    row = cluster.get_details(cluster.state.releases.staged_release.number).release
    assert (row.status, row.source, row.approver) == ("staged", "restore", "admin")


@pytest.mark.usefixtures("accepts_small_samples")
def test_first_sensors_to_return_from_an_outage_do_not_decide_alone():
    cluster = StagedCluster(60)  # With 40, some samples have too few reports for any comparison.
    number = cluster.stage_release()
    sample, sleep_s = cluster.wait_for_sample().tolist(), cluster.state.cohort.plan.max_sleep_s
    cluster.scheduler.run_for(3 * sleep_s)
    for index in sample[: round(0.85 * len(sample))]:
        cluster._score_nights(index)
    cluster.wait_for(lambda: has_turnout(cluster.leader.field.stages.get_comparison()))
    start_s = cluster.scheduler.now_s
    cluster.wait_for(lambda: cluster.state.release.number == number)
    assert cluster.scheduler.now_s - start_s >= sleep_s - 0.1


def test_restore_of_a_backup_without_a_release_takes_the_staged_one_from_its_sample():
    cluster = StagedCluster(has_release=False)
    cluster.run_command(commands.Pause())
    backup = cluster.take_backup()
    cluster.run_command(commands.Resume())
    cluster.deploy_first_release()
    number = cluster.stage_release()
    cluster.wait_for_sample()
    cluster.restore_after_disk_loss(backup)
    cluster.wait_for(lambda: cluster.state.release)
    assert (
        cluster.state.release.number > number
        and cluster.state.release.publication == cluster.first.publication
    )
    cluster.wait_for_sensors(cluster.state.release.number)


def test_sensors_in_and_outside_the_sample_raise_alarms_during_a_stage():
    cluster = StagedCluster()
    cluster.stage_release()
    sample = set(cluster.wait_for_sample().tolist())
    quiet = set(np.flatnonzero(cluster.deployed_counts.sum(axis=1) == 0).tolist())

    def has_leak_alarm(index):
        return AlarmState.LEAK in [event.state for event in cluster.leader.field.monitor.read_events(index)]

    for index in (min(quiet & sample), min(quiet - sample)):
        agent = cluster.sensors[index].node
        assert not has_leak_alarm(index)
        for batch in create_batches(np.full(4, 4), FIRST_NIGHT_S + NIGHT_COUNT * 86400):
            agent.journal.add_batch(batch, agent.release.number)
        cluster.wait_for(partial(has_leak_alarm, index))
    assert cluster.state.releases.staged is not None


@pytest.mark.parametrize(
    ("sensor_count", "mode", "is_staged"), [(39, "auto", False), (4, "always", True), (40, "never", False)]
)
def test_setting_and_fleet_size_decide_whether_a_release_is_staged(sensor_count, mode, is_staged):
    cluster = StagedCluster(sensor_count)
    cluster.run_command(commands.Configure(stages=mode))
    cluster.run_command(commands.Retrain())
    cluster.wait_for(lambda: cluster.state.releases.staged or cluster.state.release != cluster.first)
    assert (cluster.state.release == cluster.first) == is_staged


def test_samples_of_a_large_fleet_are_nested_and_favor_labelled_sensors():
    strata = np.where(np.arange(100_000) % 50, 0, 1 + (np.arange(100_000) % 500 == 0)).astype(np.uint8)
    fleet = create_fleet(np.arange(100_000) % 200, strata.tobytes())
    first = stages._extend_sample(fleet, Stage(1, 7, (0, 0, 0)), 0)
    samples = [
        list_sampled_sensors(fleet, stage) for stage in (first, stages._extend_sample(fleet, first, 1))
    ]
    assert stages.count_stages(fleet) == 2 and set(samples[0]) < set(samples[1])
    assert np.count_nonzero(first.select_uniform_sensors(samples[0])) == 2000
    assert np.bincount(strata[samples[0]])[1:].tolist() == [400, 100]


@pytest.mark.parametrize("is_stored_by_0_4_0", [False, True])
def test_labels_and_enrollments_during_a_stage_count_only_from_the_next_one(is_stored_by_0_4_0):
    fleet = create_fleet(np.arange(10_000) % 20, bytes([LabelValue.NO_LEAK] * 40))
    surveyed = create_fleet(np.arange(20_000) % 20, bytes([LabelValue.NO_LEAK] * 20_000))
    first = stages._extend_sample(fleet, Stage(1, 7, (0, 0, 0)), 0)
    if is_stored_by_0_4_0:
        limits = first.rank_limits[0], int(np.sort(compute_ranks(7, np.arange(40)))[20]), 0
        stored = msgspec.msgpack.decode(msgspec.msgpack.encode([1, 7, limits]), type=Stage)
        np.testing.assert_array_equal(list_sampled_sensors(fleet, stored), list_sampled_sensors(fleet, first))
        first, surveyed = stored, fleet
    sample = list_sampled_sensors(fleet, first)
    np.testing.assert_array_equal(list_sampled_sensors(surveyed, first), sample)
    widened = list_sampled_sensors(surveyed, stages._extend_sample(surveyed, first, 1))
    assert set(sample) < set(widened) and len(widened) <= surveyed.sensor_count // 4 + 20


@pytest.mark.parametrize("has_failover", [False, True])
def test_stage_becomes_overdue_although_no_one_has_asked_for_the_status(has_failover):
    cluster = StagedCluster()
    cluster.stage_release()
    cluster.scheduler.run_for(TIMEOUT_SLEEP_COUNT * cluster.state.cohort.plan.max_sleep_s + 2)
    if has_failover:
        cluster.find_leader().kill()
    assert build_status(cluster.leader).progress.is_stage_overdue


def test_stage_is_not_overdue_while_the_sleeps_of_a_longer_interval_last():
    cluster = StagedCluster()
    cluster.run_command(commands.Configure(poll_interval_s=400.0))
    cluster.run_command(commands.Retrain())
    cluster.reports_scores = False
    cluster.wait_for(lambda: cluster.state.releases.staged, 2000)
    cluster.run_command(commands.Configure(poll_interval_s=20.0), is_immediate=True)
    cluster.scheduler.run_for(TIMEOUT_SLEEP_COUNT * cluster.state.cohort.plan.max_sleep_s + 2)
    assert not build_status(cluster.leader).progress.is_stage_overdue
    cluster.wait_for(lambda: cluster.leader.field.stages.is_overdue(), TIMEOUT_SLEEP_COUNT * 450)


def test_leak_clips_that_a_vote_has_used_do_not_count_as_suspect(monkeypatch):
    """Without imported labels, only the sensors know which batches have leaks."""

    def score_nights(cluster, index):
        agent, has_leak = cluster.sensors[index].node, bool(cluster.scores.has_leak[index])
        for number, batch in enumerate(create_batches(np.full(NIGHT_COUNT, 4 * has_leak), FIRST_NIGHT_S, 1)):
            batch = replace(batch, has_used_leaks=has_leak)
            if number < agent.journal.next_number:
                agent.journal.rescore_batch(number, batch, agent.release.number)
            else:
                agent.journal.add_batch(batch, agent.release.number)
        agent.reporter.resend_batches(0)

    monkeypatch.setattr(StagedCluster, "_score_nights", score_nights)
    cluster = StagedCluster(has_release=False)
    cluster.wait_for(lambda: cluster.state.release)
    cluster.wait_for_sensors(cluster.state.release.number)
    cluster.stage_release(93)
    sample = cluster.wait_for_sample()
    quiet_count = np.count_nonzero(~cluster.scores.has_leak[sample])
    cluster.scheduler.run_for(TIMEOUT_SLEEP_COUNT * cluster.state.cohort.plan.max_sleep_s)
    comparison = cluster.leader.field.stages.get_comparison()
    assert (comparison.alarms.sensor_count, comparison.alarms.staged_rate) == (quiet_count, 0)
    assert comparison.paired_count == len(sample) > quiet_count
