"""Changes of a history that must change nothing visible. No expected value comes from the reference model."""

import pytest
from msgspec.structs import replace

from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.protocol.field_messages import LabelValue
from tests.dispatch.dispatch_harness import format_day
from tests.dispatch.model_check import ModelCheck
from tests.dispatch.model_cluster import ModelCluster, patch_cloud_nodes
from tests.dispatch.reference_model import AlarmName

OUTCOMES = [("leak", 14), ("leak", None), ("no_leak", None), ("unknown", None)]  # with the repair's hour


@pytest.fixture(autouse=True)
def use_model_cluster():
    with patch_cloud_nodes():
        yield


@pytest.fixture
def check():
    """A random history. Sensor 0's latest alarm is open and unclosed, and a release has hidden its start."""
    check = ModelCheck(2)
    check.run_operations(10)
    if any(model.is_revoked for model in check.model.sensors):
        check.run_revocation()
    for letter in "QQLLLLLL":
        check.day += 1
        check.recorders[0].unsent.append((check.day, letter))
    check.set_afternoon()
    check.report_nights(0)
    check.rescore_nights(0, "QQQL")
    check.compare_nodes()
    assert check.model.sensors[0].alarms[-1].state == "leak"
    return check


def read_states(cluster):
    cluster.wait_until_settled()
    return [cluster.read_state(cloud) for cloud in cluster.list_running()]


def close_latest_alarm(check, outcome, repair_hour):
    alarm_id = check.cluster.find_id(AlarmName(0, len(check.model.sensors[0].alarms)))
    check.cluster.close_alarms(
        alarm_id, outcome=outcome, repaired=repair_hour and format_day(check.day, repair_hour)
    )
    return alarm_id


def test_a_restart_a_lost_or_old_disk_a_restore_or_an_upgrade_changes_nothing(check):
    close_latest_alarm(check, "leak", 14)
    expected = read_states(check.cluster)
    for kind in ("restart", "own", "pause", "old", "empty", "restore", "upgrade", "empty"):
        check.start_fault(kind)
        check.cluster.end_fault()
        assert read_states(check.cluster) == expected, kind


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_revocation_and_a_reinstatement_add_only_their_events(check, is_closed):
    if is_closed:
        close_latest_alarm(check, "no_leak", None)
    (expected, *_), cluster = read_states(check.cluster), check.cluster
    for is_revoked in (True, False):
        cluster.set_revoked(0, is_revoked)
        cluster.wait_until_settled()
    for state in read_states(cluster):
        added_types = sorted(
            event_id.split("/")[1] for event_id, _ in set(state.events) - set(expected.events)
        )
        assert (state.rows, state.labels, added_types) == (expected.rows, expected.labels, ["clear", "leak"])


def test_a_refused_or_stale_command_changes_nothing(check):
    seen = {
        row.alarm_id: row.revision
        for row in check.cluster.list_alarms(sensor=0).alarms
        if row.state == "leak"
    }
    alarm_id, cluster = close_latest_alarm(check, "leak", None), check.cluster
    expected = read_states(cluster)
    for command_type, ids, fields in (
        (commands.AcknowledgeAlarms, [alarm_id], {}),
        (commands.ReopenAlarms, [alarm_id, "0-99"], {}),
        (commands.CloseAlarms, [alarm_id], {"outcome": "no_leak", "expected_revisions": seen}),
        (commands.CloseAlarms, [alarm_id], {"outcome": "leak", "repaired": format_day(-9)}),
    ):
        with pytest.raises(InputError):
            cluster.run_action(command_type, *ids, **fields)
    assert read_states(cluster) == expected


def test_closing_and_reopening_changes_no_label(check):
    check.import_labels(0, check.day - 2, LabelValue.NO_LEAK)
    expected = check.cluster.read_state().labels
    for outcome, repair_hour in OUTCOMES:
        check.cluster.run_action(commands.ReopenAlarms, close_latest_alarm(check, outcome, repair_hour))
        assert [state.labels for state in read_states(check.cluster)] == [expected] * 3


def test_repeating_a_closure_or_an_import_changes_no_row_and_no_label(check):
    operations = [lambda pair=pair: close_latest_alarm(check, *pair) for pair in OUTCOMES]
    for run_operation in [*operations, lambda: check.import_labels(0, check.day - 2, LabelValue.LEAK)]:
        results = []
        for _ in range(2):
            run_operation()
            results.append([(state.rows, state.labels) for state in read_states(check.cluster)])
        assert results[0] == results[1]


def test_splitting_or_repeating_reports_or_rotating_keys_changes_nothing():
    results = []
    for transport_seed in (1, 2):
        check = ModelCheck(4, transport_seed)
        for _ in range(transport_seed - 1):
            check.cluster.rotate_key(0)
        check.run_operations(15)
        state = check.cluster.read_state()
        types = sorted((event_id.rsplit("/", 1)[0], group_id) for event_id, group_id in state.events)
        # An action's ID and a revision name a log entry, and a silence starts at the second of a contact.
        rows = [replace(row, revision=0, start_s=(row.start_s or 0) // 3600) for row in state.rows]
        results.append(state._replace(events=types, rows=rows))
    assert results[0] == results[1]


def test_one_wrong_clock_changes_nothing(check):
    expected = read_states(check.cluster)
    for server_index, error_days in ((0, 40), (1, -40), (2, 2), (3, 40), (4, -2)):
        check.cluster.shift_clock(server_index, error_days)
        assert read_states(check.cluster) == expected
        check.cluster.end_fault()


@pytest.mark.parametrize(
    ("outcome", "repaired", "expected"),
    [
        ("leak", format_day(0, 14), "unknown"),
        ("leak", format_day(1, 7), "leak"),
        ("no_leak", None, "no_leak"),
    ],
)
def test_a_loud_night_has_the_same_label_if_it_is_reported_just_after_the_closure(
    outcome, repaired, expected
):
    """Without `repaired`, the outcome leak labels only reported nights: an unreported one may be quiet."""
    cluster = ModelCluster((0, 1000))
    for sensor in range(2):
        cluster.report_nights(sensor, "LLL")
    cluster.set_time(1)
    cluster.report_nights(0, "L", 1)
    cluster.close_alarms("0-1", "1-1", outcome=outcome, repaired=repaired)
    cluster.report_nights(1, "L", 1)
    for day in (2, 3):
        cluster.add_night(day, "QQ")
    assert [cluster.read_labels(None, sensor, [26]) for sensor in range(2)] == [[expected]] * 2
