"""A command with `expected_revisions` changes only the alarms that its user has seen, or nothing."""

import pytest

from maskvote.cloud.dispatch.actions import Status
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.simulation.deterministic.operator_client import prepare_dispatch
from tests.dispatch.dispatch_harness import DispatchCluster, format_day


@pytest.fixture
def cluster():
    cluster = DispatchCluster((0, 100, 200))
    for sensor in range(3):
        cluster.report_nights(sensor, "LLL")
    return cluster


def read_revisions(cluster, *names):
    rows = cluster.list_alarms(statuses=tuple(Status)).alarms
    return {row.alarm_id: row.revision for row in rows if row.alarm_id.removeprefix(cluster.prefix) in names}


@pytest.mark.parametrize("target", ["0-1", "0-g1"])
def test_a_stale_closure_keeps_the_colleagues_labels(cluster, target):
    seen = read_revisions(cluster, "0-1")
    cluster.close_alarms("0-1")
    with pytest.raises(InputError, match="closed as leak by admin"):
        cluster.run_action(commands.CloseAlarms, target, outcome="no_leak", expected_revisions=seen)
    assert [label for label, *_ in cluster.list_ranges()] == ["leak"]


def test_two_dispatchers_undo_one_visit(cluster):
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    for day in (1, 2):
        cluster.add_night(day, "L")
    cluster.close_alarms("0-1", repaired=format_day(2, 7))
    seen = read_revisions(cluster, "0-1")
    cluster.run_action(commands.ReopenAlarms, "0-1", expected_revisions=seen)
    with pytest.raises(InputError, match="reopened by admin"):
        cluster.run_action(commands.ReopenAlarms, "0-1", expected_revisions=seen)
    assert cluster.list_ranges()


def test_a_verdict_changes_the_revision(cluster):
    cluster.close_alarms("0-1", repaired=format_day(0, 7))
    seen = read_revisions(cluster, "0-1")
    for day in (1, 2):
        cluster.add_night(day, "L")
    with pytest.raises(InputError, match="repair failed at"):
        cluster.run_action(commands.CloseAlarms, "0-1", outcome="no_leak", expected_revisions=seen)


def test_a_group_has_only_its_shown_members_and_keeps_its_closed_ones(cluster):
    cluster.close_alarms("1-1", outcome="no_leak")
    seen = read_revisions(cluster, "0-1", "1-1")
    cluster.run_action(commands.CloseAlarms, "0-g1", outcome="leak", expected_revisions=seen)
    assert cluster.leader.dispatch.list_changed_alarms(cluster.leader.log.commit_index) == [
        f"{cluster.prefix}0-1"
    ]
    assert [[label for label, *_ in cluster.list_ranges(sensor)] for sensor in range(3)] == [
        ["leak"],
        ["no_leak"],
        [],
    ]


def test_an_action_that_commits_during_the_preparation_is_detected(cluster):
    seen = read_revisions(cluster, "0-1")
    command = commands.AssignAlarms(alarm_ids=list(seen), assignee="South", expected_revisions=seen)
    prepared = prepare_dispatch(cluster.leader, commands.CommandRequest("command-1", command))
    cluster.run_action(commands.AssignAlarms, "0-1", assignee="North")
    with pytest.raises(InputError, match="assigned to 'North'"):
        prepared.build_parts(cluster.leader.state)


@pytest.mark.parametrize(
    ("target", "names", "message"),
    [
        ("0-1", [], "lacks the alarm"),
        ("0-g1", [], "has none of the alarms"),
        ("0-1", ["0-1", "1-1"], "no longer, in a group"),
        ("0-g1", ["0-g1"], "expected its alarms"),
        ("0-g1", ["0-9"], "no alarm or group"),
    ],
)
def test_revisions_that_do_not_match_the_ids_are_refused(cluster, target, names, message):
    revisions = {cluster.prefix + name: 0 for name in names}
    with pytest.raises(InputError, match=message):
        cluster.run_action(commands.AcknowledgeAlarms, target, expected_revisions=revisions)
