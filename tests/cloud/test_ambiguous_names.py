"""Release 0.5.0 could enroll 7 and 7.00 as two sensors, and a file's rows for either now arrive as 7."""

import pytest

from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.sensor_names import SENSOR_NAMES_PART
from maskvote.errors import InputError
from tests.cloud.cluster_harness import Cluster


@pytest.mark.parametrize(
    "command",
    [
        commands.ImportLabels(["7"], commands.LabelRanges([1_700_000_000], [1_700_086_400], [2])),
        commands.UpdateSensors(["7"], commands.SiteColumns(addresses=["Main Street"])),
    ],
)
def test_rows_for_two_spellings_of_an_id_are_refused_until_one_is_revoked(command):
    cluster = Cluster()
    cluster.leader.submit_change(lambda _: Change({SENSOR_NAMES_PART: ["7", "7.00", "8"]}), lambda _: None)
    cluster.scheduler.run_for(1)
    with pytest.raises(InputError, match=r"could also be \['7.00'\]"):
        cluster.run_command(command)
    cluster.run_command(commands.RevokeSensors(["7.00"]))
    index = cluster.state.log.commit_index
    cluster.run_command(command)
    assert cluster.state.log.commit_index > index
