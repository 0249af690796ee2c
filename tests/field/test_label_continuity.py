"""A wake ends with the sensor's labels, also while either side is replacing its copy."""

from maskvote.cloud.field import distribution
from maskvote.cloud.state import commands
from maskvote.protocol.field_messages import decode_labels
from maskvote.protocol.sensor_messages import FetchRequest, Section
from tests.field.test_delivery import FieldCluster


def test_gateway_serves_its_labels_while_it_reloads_them_for_a_new_roster(monkeypatch):
    monkeypatch.setattr(distribution, "PAGE_ROW_COUNT", 1)
    field, cursors = FieldCluster(), []
    for night in range(0, 8, 2):
        field.import_labels((0, night, night, 2))
    field.wait_until(lambda: field.get_labels(0) == [2, 0] * 4)
    service, expected_cursor = (
        field.cluster.gateways[0].node.intake.field,
        field.sensors[0].node.field.label_cursor,
    )
    handle_update = service.handle_update

    def fetch_after_update(peer, update):
        handle_update(peer, update)
        cursors.append(decode_labels(service.handle_fetch(0, FetchRequest(0))[Section.LABELS]).cursor)

    service.handle_update = fetch_after_update
    field.run_command(commands.RevokeSensors([sensor.name for sensor in field.sensors[-1:]]))
    field.wait_until(lambda: len(cursors) >= 4)
    assert set(cursors) == {expected_cursor}


def test_wake_that_finds_a_replaced_gateway_fetches_the_labels_again():
    field, held_labels = FieldCluster(), []
    cluster, gateway = field.cluster, field.cluster.gateways[0]
    field.import_labels((0, 0, 7, 2))
    field.wait_until(lambda: field.get_labels(0) == [2] * 8)
    field.replace_gateway(0)
    field.wait_until(lambda: gateway.node.intake.is_serving and gateway.node.intake.field._labels)
    cluster.gateways[cluster.log.topology.districts[0].standby].kill()
    agent = field.sensors[0].node
    fetch = agent.fetch
    agent.fetch = lambda on_done: fetch(
        lambda result: (held_labels.append(field.get_labels(0)), on_done(result))
    )
    delivery_count = len(field.list_events("labels_received"))
    field.wait_until(lambda: len(field.list_events("labels_received")) > delivery_count)
    assert held_labels and all(labels == [2] * 8 for labels in held_labels)
