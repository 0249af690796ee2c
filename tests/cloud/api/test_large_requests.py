"""Large commands and replies leave the event loop free, and give the results of small ones."""

import asyncio
import threading

import msgspec
import pytest

from maskvote.cloud import commands
from maskvote.cloud.api import preparation
from maskvote.cloud.api.streaming import BATCH_ITEM_COUNT, encode_json_pieces
from maskvote.cloud.api.views import SensorTable
from maskvote.cloud.commands_fleet import find_sensors
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.precomputation import precompute_result
from maskvote.errors import InputError
from tests.cloud.cluster_harness import Cluster
from tests.provisioning.running_cluster import RunningCluster


@pytest.mark.parametrize("item_count", [0, 1, BATCH_ITEM_COUNT, BATCH_ITEM_COUNT + 1, 3 * BATCH_ITEM_COUNT])
def test_json_pieces_equal_the_whole_encoding(item_count):
    names = [f'"{index},' for index in range(item_count)]
    for value in (names, SensorTable(names, [1] * item_count, [], []), {"count": item_count}, None):
        assert b"".join(encode_json_pieces(value)) == msgspec.json.encode(value)
    pieces = list(encode_json_pieces(iter([7] * item_count)))
    assert msgspec.json.decode(b"".join(pieces)) == [7] * item_count
    assert max(map(len, pieces)) <= 2 * BATCH_ITEM_COUNT


def test_precomputed_result_is_used_until_a_part_that_it_read_changes():
    cluster, threads = Cluster(), []

    def count_labels(state):
        threads.append(threading.current_thread())
        return len(LABELS.read_rows(state))

    assert len(LABELS.read_rows(cluster.state)) == 0  # A cached value must not hide the dependency.
    get_count = asyncio.run(precompute_result(cluster.state, count_labels))
    cluster.run_command(commands.Pause())
    assert get_count(cluster.state) == 0 and threading.current_thread() not in threads
    cluster.run_command(
        commands.ImportLabels(cluster.state.sensor_names[:1], commands.LabelRanges([1], [2], [2]))
    )
    assert get_count(cluster.state) == 1


def test_precomputed_refusal_ends_with_its_cause():
    cluster = Cluster()
    get_indexes = asyncio.run(precompute_result(cluster.state, lambda state: find_sensors(state, ["new"])))
    with pytest.raises(InputError, match="'new' is not in the registry"):
        get_indexes(cluster.state)
    cluster.run_command(commands.EnrollSensors(["new"], [cluster.state.topology.districts[0].name]))
    assert get_indexes(cluster.state).tolist() == [3]


def test_command_that_the_worker_decodes_applies_once(tmp_path, monkeypatch):
    monkeypatch.setattr(preparation, "MAX_INLINE_BODY_SIZE_BYTES", 0)  # The nodes are forked.
    ranges = commands.LabelRanges([10, 30], [20, 40], [2, 1])
    with RunningCluster(tmp_path / "cluster") as cluster:
        client, command = cluster.client, commands.ImportLabels(["S0-0", "s1-1"], ranges)
        first, second = (client.run_command(command, command_id="import-1") for _ in range(2))
        assert first == second
        rows = [tuple(row.values()) for row in client.get_json("labels")]
        assert rows == [("s0-0", 10, 20, "leak"), ("s1-1", 30, 40, "no_leak")]
        assert client.get_json("audit")[-1]["arguments"]["sensor_count"] == 2
        with pytest.raises(InputError, match="belongs to another command"):
            client.run_command(commands.ImportLabels(["s0-0", "s0-1"], ranges), command_id="import-1")
        with pytest.raises(InputError, match="'absent' is not in the registry"):
            client.run_command(commands.ImportLabels(["s0-0", "absent"], ranges))
