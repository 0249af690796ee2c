"""Alarms, groups and evaluations with open bugs (README.md#known-issues)."""

from contextlib import suppress

import numpy as np
import pytest

from maskvote.cloud.field import stage_monitor
from maskvote.cloud.rounds.proposer import NotLeaderError
from maskvote.cloud.state import commands
from maskvote.cloud.state.stages import release_candidate
from maskvote.errors import InputError
from maskvote.field.stage_comparison import ClipGroup
from maskvote.protocol.field_messages import LabelValue
from tests.dispatch.dispatch_harness import DispatchCluster, format_day
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes
from tests.field.alarm_harness import AlarmCluster, create_batch, get_time_s
from tests.field.random_histories import check_history
from tests.field.recording_sensor import RecordingSensor
from tests.field.test_release_origins import commit_releases

REASON = "README.md#known-issues"
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)


@known_issue
def test_partitioned_cloud_nodes_give_one_alarm_the_same_id():
    """Cloud node 0 hears only gateway 0, which lacks the nights of the sensor's first alarm."""
    cluster = AlarmCluster()
    side = [cluster.clouds[0].name, cluster.gateways[0].name]
    others = [machine.name for machine in cluster.servers if machine.name not in side]
    links = [(first, second) for first in side for second in others]
    cluster.backhaul.block_links(links + [link[::-1] for link in links])
    cluster.scheduler.run_for(30)
    for day, letter in enumerate("LLLQQLLL", 1):
        cluster.set_time(day)
        cluster.report_batches(0, [create_batch(letter, get_time_s(day))], gateway=1)
    cluster.run_fetch(0, first_number=5, gateway=0)
    assert cluster.get_alarm(cloud=0).alarm_id == cluster.get_alarm(cloud=1).alarm_id


@pytest.mark.xfail(strict=True, raises=InputError, reason=REASON)
def test_an_alarm_that_is_derived_again_after_a_restore_accepts_its_earlier_id():
    cluster = DispatchCluster()
    backup = cluster.take_backup()
    cluster.report_nights(0, "LLL")
    alarm_id = cluster.get_alarm().alarm_id
    cluster.restore_after_disk_loss(backup)
    cluster.wait_for(cluster.get_alarm)
    cluster.run_action(commands.AcknowledgeAlarms, alarm_id.removeprefix(cluster.prefix))


@pytest.mark.xfail(strict=True, raises=InputError, reason=REASON)
def test_the_leader_does_not_refuse_an_id_that_a_follower_has_listed(monkeypatch):
    """It may accept the command, or have the client repeat it."""
    cluster = DispatchCluster()
    leader, gateway = cluster.clouds[cluster.leader.index].name, cluster.gateways[0].name
    follower = (cluster.leader.index + 1) % 3
    cluster.report_nights(0, "LL", -1)
    cluster.backhaul.block_links([(leader, gateway), (gateway, leader)])
    with monkeypatch.context() as context:  # No time passes, so the leader cannot copy the alarm yet.
        context.setattr(type(cluster.scheduler), "run_for", lambda *_: None)
        cluster.report_nights(0, "L")
    assert cluster.scheduler.run_for(10, lambda: cluster.get_alarm(cloud=follower))
    alarm_id = cluster.get_alarm(cloud=follower).alarm_id.removeprefix(cluster.prefix)
    with suppress(NotLeaderError):
        cluster.run_action(commands.AcknowledgeAlarms, alarm_id)


@pytest.mark.parametrize(
    "seed",
    [318, 6165, pytest.param(531, marks=known_issue), pytest.param(2, marks=known_issue)],
    ids=["missed alarm", "step after a clip", "false alarm", "step in an outage"],
)
def test_plain_files_give_the_right_alarms_under_clock_faults(tmp_path, monkeypatch, seed):
    result = check_history(RecordingSensor(tmp_path, monkeypatch), seed, "generated", False)
    assert not result["wrong_lists"], result["states"]


@known_issue
def test_plain_files_are_previewed_in_their_nights_under_clock_faults(tmp_path, monkeypatch):
    result = check_history(RecordingSensor(tmp_path, monkeypatch), 69, "generated", False)
    assert not result["wrong_previews"]


@pytest.fixture
def model_cluster():
    with patch_cloud_nodes():
        yield ModelCluster((0, 1000))


@pytest.mark.parametrize("is_surveyed", [True, pytest.param(False, marks=known_issue)])
def test_a_stage_omits_the_labels_that_the_deployed_release_has_inferred(
    model_cluster, monkeypatch, is_surveyed
):
    """Those nights have `no_leak` only because it scored them as quiet, so only the staged one can err.

    Omitting only those labels deploys worse releases (journal/bugs/stage-counts-selected-labels.md).
    """
    monkeypatch.setattr(stage_monitor, "list_sampled_sensors", lambda *_: np.array([0]))
    cluster = model_cluster
    cluster.deploy_release()
    cluster.scripts[0].release = cluster.take_snapshot().release_number
    cluster.report_nights(0, "LLL")
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    for day in (1, 2, 3):
        cluster.add_night(day, "Q")
    assert cluster.fetch_labels(0)[3:5] == [LabelValue.NO_LEAK] * 2
    if is_surveyed:
        cluster.import_labels((0, 1, 2, LabelValue.NO_LEAK))
    cluster.run_command(commands.Configure(stages="always"))
    cluster.run_command(commands.RevokeSensors([cluster.sensors[1].name]), is_immediate=True)
    candidate = cluster.state.releases.deployed.replace_number(cluster.state.version.number)
    commit_releases(cluster, lambda state: release_candidate(state, candidate))
    script = cluster.scripts[0]
    script.release = cluster.state.releases.staged_release.number
    script.batches[3:5] = [create_batch("L", get_time_s(day)) for day in (1, 2)]
    cluster.run_fetch(0, 0)
    cluster.wait_until_settled()
    counts = cluster.leader.field.stages._sample.counts.sum(axis=0)
    assert counts[ClipGroup.LEAK].tolist() == [3, 3, 3]
    assert counts[ClipGroup.NO_LEAK].tolist() == ([2, 0, 2] if is_surveyed else [0, 0, 0])
