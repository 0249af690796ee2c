"""Staged releases end no alarm, and `evaluate` omits the clips that may have trained a release."""

import pytest
from msgspec.structs import replace

from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.stages import release_candidate
from maskvote.protocol.field_messages import LabelValue
from tests.dispatch.dispatch_harness import format_day
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes


@pytest.fixture
def cluster():
    with patch_cloud_nodes():
        yield ModelCluster((0, 1000))


def commit_releases(cluster, build_releases):
    results = []
    cluster.leader.submit_change(lambda state: Change({"releases": build_releases(state)}), results.append)
    cluster._wait_for_result(results)


def stage_release(cluster):
    """Return the number of the staged release, which repeats the deployed mask."""
    cluster.deploy_release()
    cluster.run_command(commands.Configure(stages="always"))
    cluster.run_command(commands.RevokeSensors([cluster.sensors[1].name]), is_immediate=True)  # a new version

    candidate = cluster.state.releases.deployed.replace_number(cluster.state.version.number)
    commit_releases(cluster, lambda state: release_candidate(state, candidate))
    return cluster.state.releases.staged_release.number


def report_quiet_scores(cluster, release_number):
    script = cluster.scripts[0]
    script.release = release_number
    script.batches[-2:] = [replace(batch, score_bin=104, positive_count=0) for batch in script.batches[-2:]]
    cluster.run_fetch(0, 0)


@pytest.mark.parametrize("is_approved", [False, True])
def test_a_staged_release_ends_an_alarm_only_once_it_is_deployed(cluster, is_approved):
    cluster.report_nights(0, "LLLFF")
    number, deployed_number = stage_release(cluster), cluster.state.release.number
    report_quiet_scores(cluster, number)
    assert cluster.list_history() == ["1 leak"]
    cluster.run_command(
        commands.ApproveRelease(number) if is_approved else commands.RollBack(deployed_number)
    )
    cluster.wait_until_settled()
    assert cluster.state.releases.staged is None
    assert cluster.list_history() == ["1 leak", *["1 clear"] * is_approved]


def test_a_stopped_stage_ends_no_alarm_while_only_earlier_nights_have_new_scores(cluster):
    cluster.report_nights(0, "LLLFF")
    number, deployed_number = stage_release(cluster), cluster.state.release.number
    report_quiet_scores(cluster, number)
    roll_back(cluster, deployed_number)
    script = cluster.scripts[0]
    script.release, script.batches = cluster.state.release.number, script.batches[:2]
    cluster.run_fetch(0, 0)
    cluster.wait_until_settled()
    assert cluster.list_history() == ["1 leak"]


def test_a_node_whose_log_lacks_the_stage_ends_no_alarm_by_its_scores(cluster):
    cluster.report_nights(0, "LLLFF")
    follower = next(cloud for cloud in cluster.clouds if cloud is not cluster.find_leader())
    peers = [cloud.name for cloud in cluster.clouds if cloud is not follower]
    links = [link for name in peers for link in ((name, follower.name), (follower.name, name))]
    cluster.backhaul.block_links(links)
    cluster.scheduler.run_for(20)
    number = stage_release(cluster)
    report_quiet_scores(cluster, number)
    assert cluster.read_nights(cluster.clouds.index(follower), 0)[-1][1] < 0
    cluster.backhaul.unblock_links(links)
    cluster.wait_until_settled()
    assert [cluster.list_history(cloud=cloud) for cloud in range(3)] == [["1 leak"]] * 3


def test_a_staged_release_causes_no_no_leak_label(cluster):
    cluster.report_nights(0, "LLLFF")
    report_quiet_scores(cluster, stage_release(cluster))
    cluster.close_alarms("0-1", repaired=format_day(-2, 14))
    assert [label for label, _, _ in cluster.list_ranges()] == ["leak"]


def count_evaluated_clips(cluster):
    cluster.wait_until_settled()
    cluster.rescore_nights(0, "LLL")
    return cluster.evaluate_fleet().clip_count


def roll_back(cluster, version_number):
    previous = cluster.take_snapshot().release_number
    cluster.run_command(commands.RollBack(version_number))
    cluster.wait_for(lambda: cluster.take_snapshot().release_number != previous)


def test_a_rollback_to_the_start_of_a_later_schedule_is_not_evaluated_on_earlier_labels(cluster):
    cluster.report_nights(0, "LLL")
    cluster.import_labels((0, -2, 0, LabelValue.LEAK))
    roll_back(cluster, 1)
    releases = cluster.state.releases  # The harness's single round changes no level of the mask.
    source = replace(releases.deployed.source, levels=releases.deployed.source.levels[::-1])
    commit_releases(cluster, lambda _: replace(releases, deployed=replace(releases.deployed, source=source)))
    cluster.run_command(commands.Retrain())
    assert cluster.state.version.publication.step == 0
    roll_back(cluster, cluster.state.version.number)
    assert count_evaluated_clips(cluster) == 0
    roll_back(cluster, 0)
    assert count_evaluated_clips(cluster) == 3


def test_an_adopted_release_is_not_evaluated_on_labels_that_are_imported_again(cluster):
    backup = cluster.take_backup()
    cluster.report_nights(0, "LLL")
    cluster.import_labels((0, -2, 0, LabelValue.LEAK))
    roll_back(cluster, 1)
    cluster.wait_until_settled()
    expected = cluster.state.release
    cluster.restore_after_disk_loss(backup)
    cluster.wait_for(lambda: cluster.state.release == expected)
    cluster.import_labels((0, -2, 1, LabelValue.LEAK))
    assert count_evaluated_clips(cluster) == 0
    cluster.add_night(1, "L")
    assert cluster.evaluate_fleet().clip_count == 1
