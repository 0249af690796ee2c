"""A change of the plan can invite sensors before the wakes that they were given."""

import pytest

from maskvote.cloud.state import commands
from maskvote.cloud.state.invitations import get_invited_sensors
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.simulation.deterministic.deployment import get_sensor_name
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds

SENSOR_NAMES = [get_sensor_name(index) for index in range(90)]


@pytest.mark.parametrize(
    "command",
    [
        commands.Configure(cohort_size=45),
        commands.ImportLabels(SENSOR_NAMES[:18], commands.LabelRanges([0] * 18, [9] * 18, [1] * 18)),
        commands.RevokeSensors(SENSOR_NAMES[:60]),
    ],
    ids=["configure", "import_labels", "revoke_sensors"],
)
def test_round_waits_for_sensors_whose_invitation_rate_has_risen(command):
    cluster = Cluster(3, len(SENSOR_NAMES), round_count=1)
    cluster.run_command(commands.Configure(cohort_size=12))
    commit_rounds(cluster, 6)
    cluster.run_command(command)
    commit_rounds(cluster, 1)
    invited_indexes = set(get_invited_sensors(cluster.state, 0).indexes)
    round_number = cluster.state.version.number + 1
    assert cluster.scheduler.run_for(200, lambda: cluster.state.version.number >= round_number)
    counted_indexes = set(decode_bitmap(cluster.state.find_version_record(round_number).round.counted))
    assert len(counted_indexes & invited_indexes) >= 0.9 * len(invited_indexes)


def create_cluster_with_cohort():
    cluster = Cluster(3, len(SENSOR_NAMES), round_count=1)
    cluster.run_command(commands.Configure(cohort_size=12))
    commit_rounds(cluster, 6)
    return cluster


def test_small_changes_do_not_extend_a_round_and_expire():
    cluster = create_cluster_with_cohort()
    for command in (
        commands.RevokeSensors(SENSOR_NAMES[:2]),
        commands.ImportLabels(SENSOR_NAMES[2:3], commands.LabelRanges([0], [9], [1])),
    ):
        cluster.run_command(command)
        commit_rounds(cluster, 1)
        assert cluster.state.fleet == cluster.state.next_fleet and not cluster.state.open_round.is_waking
    assert cluster.state.open_round.moved_share > 0
    state = cluster.state
    assert cluster.scheduler.run_for(state.cohort.plan.max_sleep_s, lambda: not state.open_round.moved_share)


def test_small_changes_in_consecutive_rounds_accumulate():
    cluster = create_cluster_with_cohort()
    for start_index in range(0, 30, 3):
        cluster.run_command(commands.RevokeSensors(SENSOR_NAMES[start_index : start_index + 3]))
        commit_rounds(cluster, 1)
        if cluster.state.open_round.is_waking:
            break
    assert start_index > 0 and cluster.state.open_round.is_waking
    assert not cluster.state.open_round.moved_share


@pytest.mark.parametrize("has_cohort", [True, False])
def test_immediate_revocation_waits_only_with_a_cohort(has_cohort):
    cluster = create_cluster_with_cohort() if has_cohort else Cluster(3, len(SENSOR_NAMES), round_count=1)
    cluster.run_command(commands.RevokeSensors(SENSOR_NAMES[:60]), is_immediate=True)
    assert cluster.state.open_round.is_waking == has_cohort


@pytest.mark.parametrize("active_count", [9, 10])
def test_revocation_waits_only_if_ten_sensors_remain(active_count):
    cluster = create_cluster_with_cohort()
    cluster.run_command(commands.RevokeSensors(SENSOR_NAMES[active_count:]), is_immediate=True)
    assert cluster.state.open_round.is_waking == (active_count == 10)
