"""The radio use in `status` against the simulated radio's own count, with production nodes and sensors."""

import numpy as np
import pytest

from maskvote.cloud.api.status import build_status
from maskvote.cloud.state.commands import Pause, RevokeSensors
from maskvote.gateway import node as gateway_node
from maskvote.gateway import radio_meter
from maskvote.protocol import coap
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds


@pytest.fixture(autouse=True)
def configure_meters(monkeypatch):
    """The simulated radio counts datagrams, and no listening."""
    monkeypatch.setattr(coap, "LISTENING_BYTES", 0)
    monkeypatch.setattr(coap, "UNANSWERED_LISTENING_BYTES", 0)
    monkeypatch.setattr(gateway_node, "RADIO_REPORT_INTERVAL_S", 5.0)


def assert_metered_figures(cluster, sensor_indexes):
    cluster.stop_sensors(range(len(cluster.sensors)))
    cluster.scheduler.run_for(15)
    radio = build_status(cluster.leader).radio
    sizes_bytes = np.array([cluster.radio.metered_bytes[cluster.sensors[i].name] for i in sensor_indexes])
    airtimes_s = 8 * sizes_bytes / radio.budget.bits_per_second
    assert radio.hourly_mean_s == pytest.approx(airtimes_s.mean(), rel=0.03)
    assert radio.hourly_max_s == pytest.approx(airtimes_s.max(), rel=0.03)
    assert radio.hourly_mean_s <= radio.hourly_max_s
    return radio


@pytest.mark.parametrize("revoked", [range(0), range(12)])
def test_failover_with_revocations(revoked):
    """More sensors use both gateways than a gateway lists by name, and the revoked ones keep running."""
    cluster = Cluster(sensor_count=60, round_count=3)
    primary = cluster.gateways[0]
    cluster.radio.attach_receiver(primary.name, primary.process, lambda *_: None)
    cluster.scheduler.run_for(20)
    if revoked:
        cluster.run_command(RevokeSensors([cluster.state.sensor_names[index] for index in revoked]))
    commit_rounds(cluster, 3)
    assert cluster.gateways[1].node.intake.radio_meter.get_hourly_bytes(30) > 0
    cluster.serve_sensors(primary, primary.node.intake)
    cluster.scheduler.run_for(20)
    assert_metered_figures(cluster, range(len(revoked), 60))


def test_revocations_while_a_primary_is_down():
    cluster = Cluster(gateway_count=5, sensor_count=60, round_count=0)
    cluster.stop_sensors(range(60))
    cluster.scheduler.run_for(3)
    cluster.gateways[0].kill()
    for sensor in cluster.sensors:
        sensor.boot()
    cluster.scheduler.run_for(20)
    cluster.run_command(RevokeSensors(cluster.state.sensor_names[:12]))
    cluster.scheduler.run_for(20)
    cluster.gateways[0].boot()
    assert_metered_figures(cluster, range(12, 60))


def test_busiest_sensor_need_not_be_among_the_busiest_of_either_gateway():
    cluster = Cluster(sensor_count=60)
    for index, gateway in enumerate(cluster.gateways[:2]):
        gateway.node.intake.radio_meter.add_bytes(0, 4_000_000)
        for sensor_index in range(3 + index, 60, 3):
            gateway.node.intake.radio_meter.add_bytes(sensor_index, 5_000_000)
    cluster.scheduler.run_for(15)
    radio = build_status(cluster.leader).radio
    assert radio.hourly_max_s * radio.budget.bits_per_second / 8 == pytest.approx(8e6, rel=0.01)


def test_count_is_partial_after_an_override(monkeypatch):
    monkeypatch.setattr(radio_meter, "WINDOW_S", 1)
    cluster = Cluster(gateway_count=5, sensor_count=10, round_count=4)
    cluster.run_command(Pause(), is_immediate=True)
    cluster.stop_sensors(range(10))
    assert build_status(cluster.leader).radio.partial_gateway_count == 0
    for gateway in cluster.gateways[2:]:
        gateway.kill()
    cluster.scheduler.run_for(30)
    cluster.run_recovery(None, lost_gateways=(2, 3, 4))
    cluster.scheduler.run_for(15)
    radio = build_status(cluster.leader).radio
    assert radio.partial_gateway_count == 3
    served = (0, 1, 4, 5, 6, 9)  # The other districts have no gateway left, so their use is unknown.
    meters = [gateway.node.intake.radio_meter for gateway in cluster.gateways[:2]]
    mean_bytes = np.mean([sum(meter.get_hourly_bytes(index) for meter in meters) for index in served])
    assert radio.hourly_mean_s == pytest.approx(8 * mean_bytes / radio.budget.bits_per_second)
