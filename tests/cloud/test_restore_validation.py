import math

import msgspec
import pytest
from msgspec.structs import replace

from maskvote.cloud.commands.apply import build_command_change
from maskvote.cloud.state import commands
from maskvote.errors import InputError
from maskvote.provisioning.cluster import FIRST_OPERATOR
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.deployment import ANCHOR, create_deployment


@pytest.fixture(scope="module")
def state():
    cloud = SimulatedCluster(create_deployment(3, (0, 1, 2), 2.0), seed=0).clouds[0]
    cloud.boot()
    return cloud.node.state


def build_restore(state, learning):
    parts = map(state.log.get_part, ("trusted", "retired_shared_clips", "releases", "release_jobs"))
    command = commands.Restore(0, msgspec.msgpack.encode(learning), *parts)
    request = commands.CommandRequest("command-1", command)
    return build_command_change(state, ANCHOR, FIRST_OPERATOR, request, now_s=0.0)


@pytest.mark.parametrize(
    ("field", "value"), [("step", -1), ("step", 2**32), ("threshold", 1e30), ("threshold", math.nan)]
)
def test_publication_that_cannot_be_signed_is_refused_before_the_commit(state, field, value):
    assert build_restore(state, state.learning).parts["version"].number == 1
    publication = replace(state.learning.publication, **{field: value})
    with pytest.raises(InputError, match=f"publication.{field}"):
        build_restore(state, replace(state.learning, publication=publication))


def test_velocity_of_another_size_is_refused_before_the_commit(state):
    with pytest.raises(InputError, match="velocity has 3 bytes"):
        build_restore(
            state, replace(state.learning, optimizer=replace(state.learning.optimizer, velocity=b"abc"))
        )
