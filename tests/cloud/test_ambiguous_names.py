"""Release 0.5.0 could enroll 7 and 7.00 as two sensors, and a file's rows for either now arrive as 7."""

import asyncio

import msgspec
import pytest

from maskvote.cloud.api.preparation import CommandPreparer
from maskvote.cloud.state import commands
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.sensor_names import SENSOR_NAMES_PART
from maskvote.errors import InputError
from maskvote.provisioning.cluster import FIRST_OPERATOR
from tests.cloud.cluster_harness import Cluster

IMPORT = commands.ImportLabels(["7"], commands.LabelRanges([1_700_000_000], [1_700_086_400], [2]))
UPDATE = commands.UpdateSensors(["7"], commands.SiteColumns(addresses=["Main Street"]))


@pytest.fixture
def cluster():
    cluster = Cluster()
    cluster.leader.submit_change(lambda _: Change({SENSOR_NAMES_PART: ["7", "7.00", "8"]}), lambda _: None)
    cluster.scheduler.run_for(1)
    return cluster


def test_api_refuses_an_import_whose_names_it_has_already_resolved(cluster):
    async def prepare_import():
        preparer = CommandPreparer(cluster.state, cluster.leader.anchor, cluster.leader.dispatch)
        body = msgspec.json.encode(commands.CommandRequest("command-1", IMPORT))
        async with preparer.prepare_command(body, FIRST_OPERATOR, 1_800_000_000):
            pass

    with pytest.raises(InputError, match="could also be"):
        asyncio.run(prepare_import())


@pytest.mark.parametrize("command", [IMPORT, UPDATE])
def test_rows_for_two_spellings_of_an_id_are_refused_until_one_is_revoked(cluster, command):
    with pytest.raises(InputError, match=r"could also be '7\.00'"):
        cluster.run_command(command)
    cluster.run_command(commands.RevokeSensors(["7.00"]))
    index = cluster.state.log.commit_index
    cluster.run_command(command)
    assert cluster.state.log.commit_index > index
