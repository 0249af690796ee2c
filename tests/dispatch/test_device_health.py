"""A sensor's battery level and software version, from its file to `sensors list` and `sensors show`."""

import csv
import io
import time
from importlib.metadata import version

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.dispatch.health import list_health_columns
from maskvote.errors import InputError
from maskvote.protocol.device_status import DEVICE_ROW, encode_device_row, encode_device_status
from maskvote.protocol.sensor_messages import FetchRequest, RequestSection
from maskvote.runtime.device import read_device_status
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.reports.report_harness import ReportCluster, restart_machines
from tests.reports.test_real_cluster import list_leaks, report_leak
from tests.sensor.device_harness import Device, FieldNetwork


@pytest.mark.parametrize(
    ("text", "expected"),
    [("87\n", 87), ("12.6 %", 13), ("0", 0), ("101", 255), ("nan", 255), ("", 255), (None, 255)],
)
def test_an_unusable_battery_file_gives_an_unknown_level(tmp_path, text, expected):
    if text is not None:
        (tmp_path / "capacity").write_text(text)
    assert read_device_status(tmp_path / "capacity") == bytes([expected]) + version("maskvote").encode()


@given(st.binary(max_size=20) | st.builds(encode_device_status, st.integers(0, 100), st.text("1.a-")))
def test_any_section_gives_a_printable_row_or_none(section):
    for _, _, battery_percent, text in np.frombuffer(encode_device_row(1, 2, section), DEVICE_ROW).tolist():
        assert bytes([battery_percent]) + text == section and text.decode("ascii").isprintable()


def test_a_restarted_sensor_sends_its_status_only_after_a_change():
    network, received = FieldNetwork(), []
    for gateway in network.gateways.values():
        gateway.node.intake.reports.contacts.record_device = lambda _, section: received.append(section)
    device = Device(network, is_restarted=True)
    for section in (b"\x50a", b"\x50a", b"\x4fa", b"\x4ea", b"\x4eb", b"\x4eb"):
        device.run_wake(lambda agent, section=section: setattr(agent.device, "read_section", lambda: section))
    assert received == [b"\x50a", b"\x4ea", b"\x4eb"]


def test_the_latest_status_outlasts_restarts_and_contacts_at_the_other_gateway():
    cluster = ReportCluster()

    def run_fetch(gateway, section=None, held_release=0):
        sections = {} if section is None else {RequestSection.DEVICE: section}
        cluster.get_relay(gateway).handle_fetch(
            0, FetchRequest(0, held_release=held_release, sections=sections)
        )
        cluster.scheduler.run_for(3)

    run_fetch(0, b"\x501.0")
    for cloud in cluster.clouds:
        cloud.kill()
    run_fetch(0, b"\x141.1")
    run_fetch(0, b"\x65 a level above 100")
    run_fetch(1, held_release=7)
    restart_machines(*cluster.gateways)
    for cloud in cluster.clouds:
        cloud.boot()
    cluster.scheduler.run_for(30)
    for cloud in cluster.clouds:
        columns = list_health_columns(cloud.node.reports, np.arange(2))
        assert columns[1:] == ([7, 0], [20, None], ["1.1", None])


def test_the_commands_show_a_sensors_health_and_history(tmp_path):
    with RunningCluster(tmp_path / "cluster", districts=("d0", "d1")) as cluster:
        assert {row["last_contact"] for row in cluster.run_json("sensors", "list")} == {None}
        (tmp_path / "sites.csv").write_text("sensor_id,address\ns0-0,=Storgata 1\n")
        cluster.run("sensors", "update", tmp_path / "sites.csv")
        bundle = cluster.directory / "sensors/s0-1.toml"
        bundle.write_text(f'battery_path = "capacity"\n{bundle.read_text()}')
        bundle.with_name("capacity").write_text("80\n")
        wait_until(lambda: report_leak(cluster, "s0-0"), "a receipt")
        wait_until(lambda: list_leaks(cluster), "an alarm")
        cluster.run("alarms", "close", "s0-0-1", "--outcome", "leak", "--comment", "split clamp")
        details, text = cluster.run_json("sensors", "show", "S0-0"), cluster.run("sensors", "show", "s0-0")
        assert [(row["score"], row["label"]) for row in details["nights"]] == [(3, "leak")] * 3
        assert [row["type"] for row in details["alarms"]] == ["leak", "closed"]
        assert [row["label"] for row in details["labels"]] == ["leak"]
        assert "=Storgata 1" in text and "split clamp" in text and details["nights"][0]["date"] in text

        cluster.start_sensors()
        cluster.wait_for_round(counted_votes=4)
        wait_until(lambda: cluster.run_json("sensors", "list")[1]["battery_percent"] == 80, "the first level")
        bundle.with_name("capacity").write_text("15\n")
        wait_until(
            lambda: cluster.run_json("sensors", "list")[1]["battery_percent"] == 15, "the second level"
        )
        details = cluster.run_json("sensors", "show", "s0-1")
        assert (details["battery_percent"], details["software_version"]) == (15, version("maskvote"))
        assert abs(details["last_contact_s"] - time.time()) < 3600
        assert "counted" in (row["outcome"] for row in details["votes"])
        rows = list(csv.DictReader(io.StringIO(cluster.run("sensors", "list", "--csv"))))
        assert (rows[0]["address"], rows[0]["battery_percent"], rows[1]["release"]) == (
            "'=Storgata 1",
            "",
            "0",
        )
        for percent, expected in ((14, []), (15, ["s0-1"]), (100, ["s0-1"])):
            listed = cluster.run_json("sensors", "list", "--max-battery-percent", percent)
            assert [row["sensor_id"] for row in listed] == expected
        assert "BATTERY PERCENT" in cluster.run("sensors", "list")
        with pytest.raises(InputError, match="'nobody' is not in the registry"):
            cluster.run("sensors", "show", "nobody")
