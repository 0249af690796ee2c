"""Later scores, discarded stages and thresholds end no alarm that the nights' own scores kept open."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from maskvote.cloud.field.alarm_changes import evaluate_night
from maskvote.cloud.field.monitor import FleetMonitor
from maskvote.cloud.field.update_scheduler import UpdateScheduler
from maskvote.cloud.reports.backup_pages import export_pages
from maskvote.field.nights import AlarmRule, AlarmState, Night
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes
from tests.field.alarm_harness import create_batch, get_time_s
from tests.field.test_release_origins import report_quiet_scores, roll_back, stage_release

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.fixture
def cluster():
    with patch_cloud_nodes():
        yield ModelCluster((0, 1000))


def take_full_backup(cluster):
    return cluster.take_backup(), list(export_pages(cluster.leader.reports)[1])


def list_states(cluster):
    return [event.split()[1] for event in cluster.list_history()]


def restore_with_replay(cluster, backup):
    """Defer the derivation until the replay is complete, as a backlog does."""
    with patch.object(FleetMonitor, "_sweep_sensors"), patch.object(UpdateScheduler, "schedule_step"):
        cluster.restore_backup(*backup)
        cluster.scheduler.run_for(20)
    cluster.restart_servers()
    cluster.wait_until_settled()
    cluster.set_threshold(0)
    cluster.wait_until_settled()


@pytest.mark.parametrize("release_count", [1, 2, 5])
def test_a_replay_ends_no_alarm_after_several_rescorings(cluster, release_count):
    cluster.report_nights(0, "LLL")
    backup = take_full_backup(cluster)
    for day in (1, 2, 3):
        cluster.add_night(day, "L")
    for _ in range(release_count):
        cluster.deploy_release()
        cluster.rescore_nights(0, "QQL")
    assert cluster.list_history() == ["1 leak"]
    restore_with_replay(cluster, backup)
    assert cluster.list_history() == ["1 leak"]


@pytest.mark.parametrize("release_count", [1, 2, 5])
def test_a_rollout_ends_no_alarm_after_several_rescorings(cluster, release_count):
    cluster.report_nights(0, "LLL")
    cluster.start_rollout()
    for day in (1, 2, 3):
        cluster.add_night(day, "L")
    for _ in range(release_count):
        cluster.deploy_release()
        cluster.rescore_nights(0, "QQL")
    cluster.set_threshold(0)
    cluster.wait_until_settled()
    assert cluster.list_history() == ["1 leak"]


@pytest.mark.parametrize("latest_in_backup", ["nothing", "release", "stage"])
def test_a_replay_ends_no_alarm_by_a_discarded_stage(cluster, latest_in_backup):
    if latest_in_backup == "release":
        cluster.deploy_release()
    cluster.report_nights(0, "LLLFF")
    backup, number = take_full_backup(cluster), stage_release(cluster)
    if latest_in_backup == "stage":
        backup = take_full_backup(cluster)
    report_quiet_scores(cluster, number)
    assert cluster.list_history() == ["1 leak"]
    restore_with_replay(cluster, backup)
    assert cluster.list_history() == ["1 leak"]


@pytest.mark.parametrize("has_spare_clips", [False, True])
def test_a_higher_threshold_alone_ends_no_uncertain_alarm(cluster, has_spare_clips):
    """The last night is certain, and scores between the two thresholds with and without the spare clips."""
    cluster.set_threshold(0)
    cluster.report_nights(0, "??F")
    if has_spare_clips:
        cluster.report_batches(0, [create_batch("F", get_time_s(0, 3))])
    cluster.wait_until_settled()
    assert cluster.list_history() == ["1 uncertain"]
    cluster.set_threshold(12)
    cluster.wait_until_settled()
    assert cluster.list_history() == ["1 uncertain"]


def test_late_clips_that_make_a_low_night_certain_undo_its_uncertain_alarm():
    """Its event equals that of the previous test, in which the night was certain from the start."""
    events, rule = [], AlarmRule(160, 3)
    nights = [Night(number, 152, True, number) for number in (1, 2, 3)]
    evaluate_night(events, nights, rule, 10, is_latest=True)
    nights[-1] = nights[-1]._replace(clip_count=3, is_uncertain=False)
    evaluate_night(events, nights, rule, 20, is_latest=True)
    assert [event.state for event in events] == [AlarmState.UNCERTAIN, AlarmState.CLEAR]


def test_late_batches_that_make_a_low_night_certain_undo_its_uncertain_alarm(cluster):
    cluster.set_threshold(12)
    cluster.report_nights(0, "??", -1)
    cluster.report_batches(0, [replace(create_batch("F", get_time_s(0)), is_uncertain=True)])
    assert cluster.list_history() == ["1 uncertain"]
    cluster.report_batches(0, [create_batch("F", get_time_s(0, 3), clip_count=2)])
    assert cluster.list_history() == ["1 uncertain", "1 clear late_clips"]


def test_a_higher_threshold_alone_ends_no_alarm_that_late_clips_have_raised(cluster):
    cluster.set_threshold(0)
    cluster.report_nights(0, "FF?")
    for hour in (3, 4):
        cluster.report_batches(0, [create_batch("F", get_time_s(0, hour), clip_count=2)])
    expected = ["1 uncertain", "1 leak late_clips"]
    assert cluster.list_history() == expected
    cluster.set_threshold(12)
    cluster.wait_until_settled()
    assert cluster.list_history() == expected


@pytest.mark.parametrize(
    ("first", "second", "release_count", "expected"),
    [
        ("L", "Q", 2, ["1 leak", "1 clear"]),
        ("Q", "L", 2, ["1 leak"]),
        ("Q", "L", 3, ["1 leak"]),
    ],
)
def test_an_end_needs_the_scores_at_the_arrival_of_the_next_night(
    cluster, first, second, release_count, expected
):
    """Night 1 scores `first`, then `second`, and quiet with later releases. Three displace `second`."""
    cluster.report_nights(0, "LLL")
    cluster.start_rollout()
    cluster.add_night(1, first)
    cluster.deploy_release()
    cluster.rescore_nights(0, second)
    cluster.add_night(2, "Q")
    cluster.add_night(3, "L")
    for _ in range(release_count):
        cluster.deploy_release()
        cluster.rescore_nights(0, "QQL")
    cluster.set_threshold(0)
    cluster.wait_until_settled()
    assert cluster.list_history() == expected


@pytest.mark.parametrize(("letters", "delayed_count"), [("QQL", 1), ("QQLLL", 0)])
def test_an_end_under_a_discarded_release_awaits_the_next_alarm_or_release(cluster, letters, delayed_count):
    cluster.deploy_release()
    cluster.report_nights(0, "LLL")
    backup = take_full_backup(cluster)
    cluster.deploy_release()
    cluster.rescore_nights(0, "LLL")
    for day, letter in enumerate(letters, 1):
        cluster.add_night(day, letter)
    expected = list_states(cluster)
    assert expected[:2] == ["leak", "clear"]
    restore_with_replay(cluster, backup)
    assert list_states(cluster) == expected[: len(expected) - delayed_count]
    cluster.rescore_nights(0, "L")
    cluster.wait_until_settled()
    assert list_states(cluster) == expected


def test_a_discarded_release_that_the_fleet_keeps_ends_alarms_by_nights_after_the_restore(cluster):
    """The backup has no release, and no gateway delivers the one that the sensor holds."""
    cluster.report_nights(0, "LLL")
    restore_with_replay(cluster, take_full_backup(cluster))
    assert cluster.state.release is None
    cluster.scripts[0].release = cluster.state.releases.min_number - 1
    for day in (1, 2):
        cluster.add_night(day, "Q")
    assert cluster.list_history() == ["1 leak", "1 clear"]


@pytest.mark.parametrize("outcome", ["no_leak", "unknown", "leak"])
@pytest.mark.parametrize(("letter", "state"), [("L", "leak"), ("?", "uncertain")])
def test_a_closed_alarm_hides_no_later_one_during_a_stage(cluster, outcome, letter, state):
    cluster.report_nights(0, "LLL")
    cluster.close_alarms("0-1", outcome=outcome)
    cluster.scripts[0].release = stage_release(cluster)
    for day, night in enumerate("QQ" + 2 * letter, 1):
        cluster.add_night(day, night)
    assert cluster.list_history() == ["1 leak"]
    for day, night in enumerate(letter + "QQQ", 5):
        cluster.add_night(day, night)
        assert (cluster.get_alarm().state, cluster.get_alarm().status) == (state, "open")
    expected = ["1 leak", "1 clear", f"2 {state}"]
    assert [cluster.list_history(cloud=cloud) for cloud in range(3)] == [expected] * 3


@pytest.mark.parametrize(
    ("earlier", "staged", "rescored", "expected"),
    [
        ("", "LLLL", "QQLLL", ["1 leak", "1 clear", "2 leak"]),
        ("Q", "LLL", "QQLLL", ["1 leak", "1 clear", "2 leak"]),
        ("LL", "L", "QQLL", ["1 leak"]),
    ],
)
def test_a_stopped_stages_loud_scores_prolong_no_closed_alarm(cluster, earlier, staged, rescored, expected):
    """The deployed release scores the `earlier` nights, and its loud scores still prevent a later end."""
    cluster.report_nights(0, "LLL")
    cluster.close_alarms("0-1", outcome="no_leak")
    for day, letter in enumerate(earlier, 1):
        cluster.add_night(day, letter)
    script, number = cluster.scripts[0], stage_release(cluster)
    script.release, script.batches[3:] = (
        number,
        [create_batch("L", batch.declared_start_s) for batch in script.batches[3:]],
    )
    cluster.run_fetch(0, 3)
    for day, letter in enumerate(staged, 1 + len(earlier)):
        cluster.add_night(day, letter)
    roll_back(cluster, cluster.state.release.number)
    cluster.rescore_nights(0, rescored[:-1])
    cluster.add_night(len(rescored), rescored[-1])
    assert cluster.list_history() == expected


@pytest.mark.parametrize("staged", ["QQLL", pytest.param("LLLL", marks=known_issue)])
def test_a_discarded_stages_loud_scores_prolong_no_closed_alarm(cluster, staged):
    cluster.deploy_release()
    cluster.report_nights(0, "LLL")
    cluster.close_alarms("0-1", outcome="no_leak")
    backup = take_full_backup(cluster)
    cluster.scripts[0].release = stage_release(cluster)
    for day, letter in enumerate(staged, 1):
        cluster.add_night(day, letter)
    restore_with_replay(cluster, backup)
    cluster.rescore_nights(0, "QQLL")
    cluster.add_night(5, "L")
    assert list_states(cluster) == ["leak", "clear", "leak"]
