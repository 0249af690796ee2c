"""No cloud node evaluates a night again that precedes one that another has evaluated."""

import re
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.field import alarm_changes
from maskvote.cloud.field.alarm_checkpoints import (
    CHECKPOINT_ROW,
    CHECKPOINT_TABLE,
    SENSORS_PER_KEY,
    AlarmCheckpoints,
)
from maskvote.cloud.field.alarm_events import AlarmEvent
from maskvote.cloud.field.monitor import FleetMonitor
from maskvote.cloud.field.update_scheduler import UpdateScheduler
from maskvote.cloud.reports.backup_pages import export_pages
from maskvote.field.night_calendar import DAY_S
from maskvote.protocol.log_messages import Accept, Entries
from maskvote.runtime.store import find_damaged_rows
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes

TODAY = 20_000


@pytest.fixture
def cluster():
    with patch_cloud_nodes():
        cluster = ModelCluster((0, 1000))
        cluster.report_nights(0, "LLL")
        yield cluster


def hide_nights_of_open_alarm(cluster):
    """The new release would have ended the alarm on day 2, but hears the leak on day 3."""
    for day in (1, 2, 3):
        cluster.add_night(day, "L")
    cluster.deploy_release()
    cluster.rescore_nights(0, "QQL")


def assert_histories(cluster, expected):
    cluster.wait_until_settled()
    assert [cluster.list_history(cloud=cloud) for cloud in range(3)] == [expected] * 3


@pytest.mark.parametrize("disk", ["own", "old", "empty"])
def test_a_node_that_was_down_during_a_release_ends_no_alarm(cluster, disk):
    cluster.stop_cloud(2, disk)
    hide_nights_of_open_alarm(cluster)
    cluster.end_fault()
    assert_histories(cluster, ["1 leak"])


def test_a_node_that_was_paused_during_a_release_ends_no_alarm(cluster):
    cluster.pause_cloud(2)
    hide_nights_of_open_alarm(cluster)
    cluster.end_fault()
    assert_histories(cluster, ["1 leak"])


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_restore_ends_no_alarm(cluster, is_upgraded):
    hide_nights_of_open_alarm(cluster)
    if is_upgraded:
        cluster.upgrade_clouds()
        cluster.wait_until_settled()
    cluster.restore_current_backup()
    assert_histories(cluster, ["1 leak"])


@pytest.mark.parametrize("has_rollout", [False, True])
@pytest.mark.parametrize(
    ("letters", "new_letters", "expected"),
    [
        ("LLL", "QQL", ["1 leak"]),
        ("LLLQL", "LQQQL", ["1 leak"]),
        ("QQLLL", "QQLLL", ["1 leak", "1 clear", "2 leak"]),
    ],
)
def test_a_restore_of_an_earlier_backup_ends_only_the_alarms_that_had_ended(
    cluster, has_rollout, letters, new_letters, expected
):
    """The gateways replay the later nights together with a later release's scores of them."""
    backup = cluster.take_backup(), list(export_pages(cluster.leader.reports)[1])
    for day, letter in enumerate(letters, 1):
        cluster.add_night(day, letter)
    cluster.deploy_release()
    cluster.rescore_nights(0, new_letters)
    assert_histories(cluster, expected)
    with patch.object(FleetMonitor, "_sweep_sensors"), patch.object(UpdateScheduler, "schedule_step"):
        cluster.restore_backup(*backup)
        cluster.scheduler.run_for(20)
        if has_rollout:
            cluster.start_rollout()
    cluster.restart_servers()
    cluster.wait_until_settled()
    cluster.set_threshold(0)
    cluster.wait_until_settled()
    assert len(cluster.read_nights(0, 0)) == 3 + len(letters)
    for cloud in range(3):
        assert [re.sub(r"r\w+ ", " ", event) for event in cluster.list_history(cloud=cloud)] == expected


@pytest.mark.parametrize("is_rotated", [False, True])
def test_the_end_of_a_rollout_ends_no_alarm_by_later_scores_of_past_nights(cluster, is_rotated):
    """After a key rotation, the record has the earlier scores under another origin."""
    cluster.start_rollout()
    for day in (1, 2, 3):
        cluster.add_night(day, "L")
    if is_rotated:
        cluster.rotate_key(0)
        cluster.wait_until_settled()
    cluster.rescore_nights(0, "QQL")
    assert [night[1] > 0 for night in cluster.read_nights(0, 0)[-3:]] == [False, False, True]
    cluster.set_threshold(0)
    assert_histories(cluster, ["1 leak"])


def test_a_damaged_row_is_repaired(cluster):
    expected = cluster.clouds[0].disk.get(CHECKPOINT_TABLE, 0)
    cluster.clouds[0].damage_row(CHECKPOINT_TABLE, 0)
    cluster.wait_for(lambda: not find_damaged_rows(cluster.clouds[0].disk))
    cluster.wait_for(lambda: cluster.clouds[0].disk.get(CHECKPOINT_TABLE, 0) == expected)


@pytest.mark.parametrize("letters", ["QL", "L" * 17, "??"])
def test_a_reinstatement_resumes_the_alarm_whatever_its_last_nights_were(cluster, letters):
    cluster.set_time(len(letters))
    cluster.report_nights(0, letters, len(letters))
    cluster.wait_until_settled()
    expected, history = cluster.get_alarm(), cluster.list_history()
    for is_revoked in (True, False):
        cluster.set_revoked(0, is_revoked)
        cluster.wait_until_settled()
    assert_histories(cluster, [*history, "1 clear revocation", "1 leak"])
    assert cluster.get_alarm() == expected


@pytest.mark.parametrize("is_reinstated", [False, True])
def test_a_node_that_lacks_a_revocation_or_a_reinstatement_does_not_undo_it(
    cluster, monkeypatch, is_reinstated
):
    if is_reinstated:
        cluster.set_revoked(0, True)
    cluster.wait_until_settled()
    follower = next(cloud.node for cloud in cluster.clouds if cloud is not cluster.find_leader())
    handle_message = follower.handle_message

    def drop_entries(peer, message):
        if not isinstance(message, Accept | Entries):
            handle_message(peer, message)

    with monkeypatch.context() as patch:
        patch.setattr(follower, "handle_message", drop_entries)
        cluster.set_revoked(0, not is_reinstated)
        cluster.scheduler.run_for(10)
        assert follower.log.commit_index < cluster.leader.log.commit_index
    assert_histories(cluster, ["1 leak", "1 clear revocation", *["1 leak"] * is_reinstated])


def test_an_alarm_that_release_0_4_has_left_ended_after_a_reinstatement_stays_ended(cluster, monkeypatch):
    cluster.add_night(1, "Q")
    with monkeypatch.context() as patch:
        patch.setattr(alarm_changes, "resume_revoked_alarm", lambda *_: None)
        for is_revoked in (True, False):
            cluster.set_revoked(0, is_revoked)
            cluster.wait_until_settled()
        cluster.add_night(2, "Q")
    cluster.upgrade_clouds()
    cluster.add_night(3, "Q")
    assert_histories(cluster, ["1 leak", "1 clear revocation"])


def test_a_checkpoint_counts_only_with_its_events_and_not_from_the_future(cluster):
    node = cluster.leader
    checkpoints, today = AlarmCheckpoints(node.host, node.reports), node.reports.clock.get_time_s() // DAY_S
    earlier, later = AlarmEvent(False, 2, 1), AlarmEvent(False, 2, 2)
    checkpoints.add_checkpoint(1, today + 400, earlier)
    assert checkpoints.find_evaluated_night(1, later) == 0
    checkpoints.add_checkpoint(1, today, later)
    checkpoints.add_checkpoint(1, today - 1, later)
    assert [checkpoints.find_evaluated_night(1, event) for event in (earlier, later)] == [0, today]


_FIELD_VALUES = st.sampled_from([0, 1, 255, 256, 2**16 - 1])
_CHECKPOINTS = st.tuples(st.sampled_from([1, 256, TODAY, TODAY + 2]), _FIELD_VALUES, _FIELD_VALUES)


@given(st.lists(_CHECKPOINTS | st.just((0, 0, 0)), min_size=2, max_size=4))
def test_any_order_of_merges_gives_the_latest_checkpoint_that_is_not_in_the_future(rows):
    clock, merge_functions = SimpleNamespace(get_time_s=lambda: TODAY * DAY_S), []
    AlarmCheckpoints(
        None, SimpleNamespace(clock=clock, add_alarm_table=lambda *args: merge_functions.append(args[1]))
    )
    merged, *others = (np.array([row] * SENSORS_PER_KEY, CHECKPOINT_ROW).tobytes() for row in rows)
    for other in others:
        merged = merge_functions[0](merged, other)
    expected = max(rows, key=lambda row: (0 < row[0] <= TODAY, row))
    assert np.frombuffer(merged, CHECKPOINT_ROW).tolist() == [expected] * SENSORS_PER_KEY
    with pytest.raises(ValueError, match="expected 384"):
        merge_functions[0](merged, merged[1:])
