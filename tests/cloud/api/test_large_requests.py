"""Large commands and replies leave the event loop free, and give the results of small ones."""

import asyncio
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from maskvote.cloud.api import preparation, streaming, writes
from maskvote.cloud.api.alarm_reads import AlarmReader
from maskvote.cloud.api.streaming import BATCH_ITEM_COUNT, encode_json_pieces
from maskvote.cloud.api.views import SensorTable
from maskvote.cloud.commands.fleet import find_sensors
from maskvote.cloud.dispatch.alarm_list import AlarmFilter, AlarmList
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.state import assignment_cache, commands
from maskvote.cloud.state.precomputation import precompute_result
from maskvote.consensus import proposer
from maskvote.errors import InputError
from maskvote.field.nights import AlarmState
from tests.cloud.cluster_harness import Cluster
from tests.cloud.dashboard.large_fleet import create_snapshot
from tests.provisioning.running_cluster import RunningCluster
from tests.simulation.deterministic.scenarios import commit_rounds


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
    ranges = commands.LabelRanges([1_700_000_010, 1_700_000_030], [1_700_000_020, 1_700_000_040], [2, 1])
    with RunningCluster(tmp_path / "cluster") as cluster:
        client, command = cluster.client, commands.ImportLabels(["S0-0", "s1-1"], ranges)
        first, second = (client.run_command(command, command_id="import-1") for _ in range(2))
        assert first == second
        rows = [tuple(row.values()) for row in client.get_json("labels")]
        assert rows == [
            ("s0-0", 1_700_000_010, 1_700_000_020, "leak"),
            ("s1-1", 1_700_000_030, 1_700_000_040, "no_leak"),
        ]
        assert client.get_json("audit")[-1]["arguments"]["sensor_count"] == 2
        with pytest.raises(InputError, match=r"belongs to another command.* has committed with other"):
            client.run_command(commands.ImportLabels(["s0-0", "s0-1"], ranges), command_id="import-1")
        with pytest.raises(InputError, match="'absent' is not in the registry"):
            client.run_command(commands.ImportLabels(["s0-0", "absent"], ranges))


def test_assignments_are_built_in_steps_and_reach_every_gateway(monkeypatch):
    monkeypatch.setattr(assignment_cache, "ASSIGNED_SENSORS_PER_STEP", 0)
    cluster, step_counts = Cluster(gateway_count=5, sensor_count=10), []
    monkeypatch.setattr(
        assignment_cache, "build_assignment", derive := Mock(wraps=assignment_cache.build_assignment)
    )
    update_gateways = cluster.leader._publisher._update_gateways

    def count_assignments(*arguments, **options):
        derive.reset_mock()
        update_gateways(*arguments, **options)
        step_counts.append(derive.call_count)

    monkeypatch.setattr(cluster.leader._publisher, "_update_gateways", count_assignments)
    cluster.run_command(commands.RevokeSensors(cluster.state.sensor_names[:1]), is_immediate=True)
    commit_rounds(cluster, 1)
    assert (max(step_counts), sum(step_counts)) == (1, 2)  # Only the sensor's two gateways
    assert cluster.list_rounds()[-1].counted == b"\xfe\x03"


def test_large_parts_are_fetched_and_not_sent_with_the_proposal(monkeypatch):
    monkeypatch.setattr(proposer, "MAX_INLINE_PART_SIZE_BYTES", 0)
    monkeypatch.setattr(proposer, "Accept", create_accept := Mock(wraps=proposer.Accept))
    cluster = Cluster()
    cluster.run_command(
        commands.ImportLabels(cluster.state.sensor_names[:1], commands.LabelRanges([1], [2], [2]))
    )
    commit_rounds(cluster, 1)
    assert {len(call.args[2]) for call in create_accept.call_args_list} == {0}
    assert [len(LABELS.read_rows(cloud.node.state)) for cloud in cluster.clouds] == [1, 1, 1]


@pytest.mark.parametrize(
    ("gateway_count", "remaining_s", "phase", "expected_poll_count"),
    [(400, 1, "report", 2), (400, 5, "collect", 0), (400, 1, "delayed", 0), (5, 1, "report", 0)],
)
def test_command_waits_for_the_closing_round_of_a_large_fleet(
    monkeypatch, gateway_count, remaining_s, phase, expected_poll_count
):
    node = Mock(**{"host.schedule_clock.get_time_s.return_value": 0})
    node.get_status.side_effect = [
        Mock(
            connected_gateways=range(gateway_count), deadline_s=remaining_s, phase=phase, round_number=number
        )
        for number in (7, 7, 7, 8)
    ]
    monkeypatch.setattr(asyncio, "sleep", sleep := AsyncMock())
    asyncio.run(writes.wait_past_deadline(node))
    assert sleep.await_count == expected_poll_count


def test_a_long_alarm_list_is_sent_before_all_its_rows_are_built(monkeypatch):
    monkeypatch.setattr(streaming, "MAX_BUFFERED_SIZE_BYTES", 1000)
    snapshot, row_counts, build_rows = create_snapshot(), [], AlarmList._build_rows
    snapshot.latest_silences["state"] = AlarmState.SILENT
    alarms = AlarmList(DispatchSnapshot(snapshot))
    expected = msgspec.json.encode(alarms.build_view(alarms.select_ranks(AlarmFilter())))
    monkeypatch.setattr(
        AlarmList, "_build_rows", lambda self, ranks: row_counts.append(len(ranks)) or build_rows(self, ranks)
    )

    async def read_reply():
        field = SimpleNamespace(wait_for_alarms=AsyncMock(return_value=DispatchSnapshot(snapshot)))
        page = await AlarmReader(Mock(), field).stream_alarms(SimpleNamespace(query={}))
        response, writer = await streaming.create_json_response(page.body), AsyncMock()
        assert 0 < sum(row_counts) < len(snapshot.districts) / 4
        await response.body.write(writer)
        return b"".join(call.args[0] for call in writer.write.call_args_list)

    assert asyncio.run(read_reply()) == expected
