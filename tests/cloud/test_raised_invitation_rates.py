"""A change of the plan can invite sensors before the wakes that they were given."""

import pytest

from maskvote.cloud import commands
from maskvote.cloud.invitations import get_invited_sensors
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.simulation.deterministic.deployment import get_sensor_name
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds

SENSOR_NAMES = [get_sensor_name(index) for index in range(90)]
EXPECTED_FAILURE = pytest.mark.xfail(strict=True, reason="journal/bug-import-invites-sleeping-sensors.md")


@pytest.mark.parametrize(
    "command",
    [
        commands.Configure(cohort_size=45),
        pytest.param(
            commands.ImportLabels(SENSOR_NAMES[:18], commands.LabelRanges([0] * 18, [9] * 18, [1] * 18)),
            marks=EXPECTED_FAILURE,
        ),
        pytest.param(commands.RevokeSensors(SENSOR_NAMES[:60]), marks=EXPECTED_FAILURE),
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
