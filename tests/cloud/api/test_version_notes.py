"""`rounds` explains a command's missing release, and has the dashboard's accuracy."""

import asyncio

from maskvote.cloud.api.queries import evaluate_deployed_release, list_versions
from maskvote.cloud.commands.restore import build_restore_command
from maskvote.cloud.rounds.releaser import Releaser
from maskvote.cloud.state import commands
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import wait_until


def find_row(cluster, source):
    return [row for row in asyncio.run(list_versions(cluster.state, 50)) if row.source == source][-1]


def test_rollback_that_a_restore_supersedes(monkeypatch):
    cluster = Cluster()
    cluster.run_command(commands.Pause(), is_immediate=True)
    cluster.run_command(commands.RollBack(2))
    wait_until(cluster, lambda: cluster.state.release, "the first rollback's release")

    async def compare_accuracies():
        rows, release = await list_versions(cluster.state, 1), await evaluate_deployed_release(cluster.state)
        assert rows[0].trusted_accuracy == release.trusted_accuracy is not None

    asyncio.run(compare_accuracies())
    restore = build_restore_command(cluster.state.version.number, cluster.take_backup())
    monkeypatch.setattr(Releaser, "update_job", lambda _: None)
    cluster.run_command(commands.RollBack(1))
    assert find_row(cluster, "rollback").note == "its release is being computed"
    cluster.run_command(restore)
    restored = find_row(cluster, "restore")
    assert restored.is_released and not restored.note
    assert f"version {restored.version} (restore) superseded it" in find_row(cluster, "rollback").note
