"""The caller of a restore, whom the serving node's log may list although the backup does not."""

import pytest

from maskvote.cloud.commands.apply import OPERATIONS_PART, build_command_change
from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import Operator
from maskvote.errors import InputError
from tests.cloud.cluster_harness import Cluster


def test_only_a_restore_enrolls_a_caller_that_is_newer_than_the_state():
    cluster, caller = Cluster(), Operator("later", "administrator")
    request = commands.CommandRequest("restore-1", commands.RecordRecovery(1))
    arguments = cluster.state, cluster.leader.anchor, caller, request, cluster.state.version.deadline_s
    assert build_command_change(*arguments, is_restore=True).parts[OPERATIONS_PART].is_authorized(caller)
    with pytest.raises(InputError, match="the credential of operator 'later'"):
        build_command_change(*arguments)
