"""The log's queries omit nothing silently."""

import asyncio

from maskvote.cloud.api import queries
from maskvote.cloud.rounds import releaser
from maskvote.cloud.state import commands
from maskvote.consensus.storage import ENTRY_TABLE
from tests.cloud.cluster_harness import Cluster
from tests.cloud.test_releases import ScriptedGate
from tests.simulation.deterministic.scenarios import commit_rounds, wait_until


def test_audit_lists_a_command_whose_entry_is_damaged_on_every_reachable_node():
    cluster = Cluster()
    index = cluster.run_command(commands.Pause())
    cluster.run_command(commands.Resume())
    cluster.clouds[2].kill()
    for cloud in cluster.clouds[:2]:
        cloud.damage_row(ENTRY_TABLE, index)
    commit_rounds(cluster, 3)
    rows = asyncio.run(queries.list_commands(cluster.state, 10))
    assert [row.action for row in rows] == ["damaged", "resume"]
    assert (rows[0].entry_index, rows[0].command_id) == (index, "test-command-1")


def test_rounds_say_why_a_version_that_a_command_created_is_withheld(monkeypatch):
    gate = ScriptedGate()
    gate.note = "it is worse"
    monkeypatch.setattr(releaser, "compute_release", gate)
    cluster = Cluster()
    cluster.run_command(commands.Configure(rounds=1), is_immediate=True)
    wait_until(cluster, lambda: cluster.state.releases.note, "the verdict")
    row = asyncio.run(queries.list_versions(cluster.state, 1))[0]
    assert (row.source, row.note) == ("configure", "it is worse")
