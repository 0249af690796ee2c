"""An import is never resolved on the event loop, whatever commits while it is prepared."""

import asyncio
import threading

import msgspec
import pytest

from maskvote.cloud.api import preparation, writes
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.node import NotLeaderError
from maskvote.cloud.state import commands
from maskvote.provisioning.cluster import FIRST_OPERATOR
from tests.cloud.api.test_write_requests import create_request
from tests.cloud.cluster_harness import Cluster


def create_import(sensor_index):
    return commands.ImportLabels(
        [f"sensor-{sensor_index}"], commands.LabelRanges([1_700_000_001], [1_700_000_002], [2])
    )


class ImportCluster(Cluster):
    """`preceding_commands` commit between a request's preparation and its entry."""

    def __init__(self, monkeypatch):
        super().__init__(round_count=0)
        self.preceding_commands, self.resolving_threads = [], []
        self._preparer = preparation.CommandPreparer(self.state, self.leader.anchor, self.leader.dispatch)
        resolve_import = preparation.resolve_import

        def record_resolution(*arguments, **options):
            self.resolving_threads.append(threading.current_thread())
            return resolve_import(*arguments, **options)

        monkeypatch.setattr(preparation, "resolve_import", record_resolution)
        monkeypatch.setattr(writes, "commit_change", self._commit_change)
        monkeypatch.setattr(writes, "wait_for_revocations", lambda *_: asyncio.sleep(0))

    async def _commit_change(self, node, build):
        await asyncio.sleep(0.2)  # The other requests proceed as far as they can.
        while self.preceding_commands:
            self.run_command(self.preceding_commands.pop())
        node.submit_change(build, (results := []).append)
        assert self.scheduler.run_for(5, lambda: results)
        return results[0]

    async def send_import(self, sensor_index):
        body = commands.CommandRequest(f"import-{sensor_index}", create_import(sensor_index))
        request = create_request(lambda: msgspec.json.encode(body))
        return await writes.run_command(self.leader, self._preparer, request, FIRST_OPERATOR)


def test_overlapping_imports_and_their_retries_are_each_resolved_once(monkeypatch):
    cluster = ImportCluster(monkeypatch)

    async def send_imports():
        return await asyncio.gather(*map(cluster.send_import, (0, 1, 0)))

    first, _, repeated = asyncio.run(send_imports())
    assert first == repeated and sorted(LABELS.read_rows(cluster.state)["sensor"]) == [0, 1]
    assert len(cluster.resolving_threads) == 2 and threading.current_thread() not in cluster.resolving_threads


def test_enrollment_does_not_invalidate_a_prepared_import(monkeypatch):
    cluster = ImportCluster(monkeypatch)
    cluster.preceding_commands.append(commands.EnrollSensors(["new"], ["district-0"]))
    asyncio.run(cluster.send_import(1))
    assert cluster.state.next_fleet.get_strata().tolist() == [0, 2, 0, 0]
    assert threading.current_thread() not in cluster.resolving_threads


def test_import_that_a_late_commit_invalidates_succeeds_when_it_is_repeated(monkeypatch):
    cluster = ImportCluster(monkeypatch)
    cluster.preceding_commands.append(create_import(0))
    with pytest.raises(NotLeaderError, match="an earlier import"):
        asyncio.run(cluster.send_import(1))
    asyncio.run(cluster.send_import(1))
    assert LABELS.read_rows(cluster.state)["sensor"].tolist() == [0, 1]
    assert threading.current_thread() not in cluster.resolving_threads
