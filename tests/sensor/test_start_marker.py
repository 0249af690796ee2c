import copy

import pytest
from hypothesis import HealthCheck, given, settings, strategies
from msgspec.structs import replace

from maskvote.errors import StorageError
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.start_marker import StartMarker
from tests.sensor import radio_harness
from tests.sensor.radio_harness import MemoryStore, RadioNetwork


@pytest.fixture
def network(monkeypatch):
    """Its sensors boot as SensorProcess does."""

    def create_agent(host, config, enrollment, send_datagram, boot):
        marker = StartMarker(host, config, enrollment.cluster_id)
        marker.ensure_ledger()

        def record_and_send(gateway_index, data):
            marker.record_progress(agent)
            send_datagram(gateway_index, data)

        marker.restrict_models(agent := SensorAgent(host, config, enrollment, record_and_send, boot=boot))
        return agent

    monkeypatch.setattr(radio_harness, "SensorAgent", create_agent)
    return RadioNetwork()


@pytest.mark.parametrize("keeps_marker", [True, False])
def test_budget_holds_across_disk_wipes_only_with_the_marker(network, tmp_path, keeps_marker):
    for boot_index in range(12):
        directory = tmp_path / str(0 if keeps_marker else boot_index)
        agent = network.boot_sensor(store=MemoryStore(), start_marker_directory=directory, seconds_per_hour=2)
        while network.run_operation(agent.fetch) is not WakeResult.OVER_BUDGET:
            pass
    assert network.get_worst_hour_s() > 0.25
    assert (network.get_worst_hour_s() <= 2) == keeps_marker


@pytest.mark.parametrize("keeps_marker", [True, False])
def test_budget_holds_across_old_disks_only_with_the_marker(network, tmp_path, keeps_marker):
    agent = network.boot_sensor(start_marker_directory=tmp_path / "0", seconds_per_hour=2)
    network.run_operation(agent.fetch)
    old_store = copy.deepcopy(agent.host.store)
    for boot_index in range(12):
        directory = tmp_path / str(0 if keeps_marker else boot_index)
        store = copy.deepcopy(old_store)
        agent = network.boot_sensor(store=store, start_marker_directory=directory, seconds_per_hour=2)
        while network.run_operation(agent.fetch) is not WakeResult.OVER_BUDGET:
            pass
    assert network.get_worst_hour_s() > 0.25
    assert (network.get_worst_hour_s() <= 2) == keeps_marker


@pytest.mark.parametrize("content", [b"\x01\x00", b"\x02" + bytes(8), b"\x01" + bytes(9)])
def test_sensor_does_not_start_with_a_damaged_marker(network, tmp_path, content):
    (tmp_path / "0").write_bytes(content)
    with pytest.raises(StorageError, match=f"starts with {content.hex()}"):
        network.boot_sensor(start_marker_directory=tmp_path)


@settings(derandomize=True, deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(strategies.binary(max_size=12) | strategies.binary(min_size=8, max_size=8).map(b"\x01".__add__))
def test_any_marker_without_a_ledger_stops_or_silences_the_sensor(network, tmp_path, content):
    (tmp_path / "0").write_bytes(content)
    try:
        agent = network.boot_sensor(store=MemoryStore(), start_marker_directory=tmp_path)
    except StorageError:
        assert content and (len(content) != 9 or content[0] != 1)
    else:
        assert network.run_operation(agent.fetch) is WakeResult.OVER_BUDGET


def test_silence_after_a_wipe_survives_a_reboot_and_then_ends(network, tmp_path):
    for _ in range(2):
        assert network.run_wake(network.boot_sensor(start_marker_directory=tmp_path)) is WakeResult.VOTE_SAVED
        network.run_rounds(1)
    network.boot_sensor(store=MemoryStore(), start_marker_directory=tmp_path)
    agent = network.boot_sensor(start_marker_directory=tmp_path)
    network.clock.advance_time(7200)
    assert network.run_wake(agent) is WakeResult.OVER_BUDGET
    network.clock.advance_time(120)
    network.commit_round()
    assert network.run_wake(agent) is WakeResult.VOTE_SAVED


def test_sensor_does_not_start_without_a_writable_marker(network, tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(StorageError, match="start_marker_directory"):
        network.boot_sensor(start_marker_directory=tmp_path / "file")


def test_an_old_disk_does_not_bring_back_an_earlier_release(network, tmp_path):
    agent, stores = network.boot_sensor(start_marker_directory=tmp_path), []
    for _ in range(2):
        network.run_rounds(1)
        network.publish_release()
        network.run_wake(agent)
        stores.append(copy.deepcopy(agent.host.store))
    assert network.boot_sensor(store=stores[0], start_marker_directory=tmp_path).release is None
    assert network.boot_sensor(store=stores[1], start_marker_directory=tmp_path).release == network.release


def test_the_numbers_of_another_cluster_do_not_restrict_a_sensor(network, tmp_path):
    network.run_rounds(3)
    network.run_wake(network.boot_sensor(start_marker_directory=tmp_path))
    assert network.boot_sensor(start_marker_directory=tmp_path).models._min_version == 3
    network.enrollment = replace(network.enrollment, cluster_id=b"d" * 16)
    assert network.boot_sensor(store=MemoryStore(), start_marker_directory=tmp_path).models._min_version == 0


def test_a_flipped_bit_in_the_marker_costs_one_silence(network, tmp_path):
    network.run_wake(network.boot_sensor(start_marker_directory=tmp_path))
    data = (tmp_path / "0").read_bytes()
    (tmp_path / "0").write_bytes(data[:25] + bytes([data[25] ^ 1]) + data[26:])
    assert (
        network.run_wake(agent := network.boot_sensor(start_marker_directory=tmp_path))
        is WakeResult.OVER_BUDGET
    )
    network.run_rounds(13)
    assert (
        network.run_wake(agent) is WakeResult.VOTE_SAVED and len(network.events["start_marker_damaged"]) == 1
    )
