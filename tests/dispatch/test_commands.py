"""The dispatchers' commands against real nodes."""

import csv
import io
import json
import shutil
import subprocess

import pytest

from maskvote.cloud.api.client import Request
from maskvote.errors import InputError
from tests.cli.test_disk_loss import lose_all_disks
from tests.provisioning.running_cluster import RunningCluster, run_cli, wait_until
from tests.reports.test_real_cluster import list_leaks, report_leak

ADDRESS, COMMENT = '=HYPERLINK("x"), <b>Sjøgata</b> 1', "@SUM(1)\n\x1b[2J"
SITES = 'sensor_id,latitude,longitude,address\ns0-0,59.9,-10.7,"{}"\ns0-1,59.901,-10.7,\n'.format(
    ADDRESS.replace('"', '""')
)


@pytest.fixture
def cluster(tmp_path):
    """s0-0 and s0-1 hear one leak, and s1-0, which has no position, another."""
    with RunningCluster(tmp_path / "cluster") as running:
        (tmp_path / "sites.csv").write_text(SITES)
        running.run("sensors", "update", tmp_path / "sites.csv")
        for count, name in enumerate(("s0-0", "s0-1", "s1-0"), 1):
            wait_until(lambda name=name: report_leak(running, name), "a receipt")
            wait_until(lambda count=count: len(list_leaks(running)) == count, "an alarm")
        yield running


def test_a_dispatchers_commands_apply_once_are_audited_and_survive_the_loss_of_every_disk(cluster, tmp_path):
    cluster.run("operators", "issue", "kari", "-o", tmp_path / "kari", "--role", "dispatcher")
    options = {"credentials": tmp_path / "kari"}
    rows = cluster.run_json("alarms", **options)
    assert [(row["group_id"], row["status"]) for row in rows] == [("s0-0-g1", "open")] * 2 + [
        ("s1-0-g1", "open")
    ]
    assert len({row["group_id"] for row in cluster.run_json("alarms", "--group-radius-m", 100)}) == 3
    cluster.run("alarms", "acknowledge", "S0-0-g1", **options)
    cluster.run("alarms", "assign", "s1-0-1", "--to", "North", "--work-order", "007", **options)
    close = "alarms", "close", "s0-0-g1", "--outcome", "leak", "--command-id", "ticket-4711"
    result = cluster.run_json(*close, **options)
    cluster.run("alarms", "reopen", "s0-1-1", **options)
    assert cluster.run_json(*close, **options) == result
    audit = [(row["operator"], row["action"]) for row in cluster.run_json("audit")]
    assert [action for name, action in audit if name == "kari"] == [
        f"{verb}_alarms" for verb in ("acknowledge", "assign", "close", "reopen")
    ]
    rows, labels = cluster.run_json("alarms", "--status", "all"), cluster.run_json("labels", "list")
    assert {row["alarm_id"]: row["status"] for row in rows} == {
        "s0-0-1": "closed",
        "s0-1-1": "acknowledged",
        "s1-0-1": "assigned",
    }
    assert [(row["sensor_id"], row["label"]) for row in labels] == [("s0-0", "leak")]
    assert [row["work_order"] for row in cluster.run_json("alarms", "--district", "D1")] == ["007"]
    assert len(cluster.run_json("alarms", "--history", "--sensor", "s0-1")) == 1

    assert cluster.run_json("sensors", "show", "s0-0", **options)["address"] == ADDRESS
    assert "cloud-0" in cluster.run("status", **options)
    assert "cloud-0" in cluster.run("status", "--wait", **options) and cluster.run(
        "alarms", "--events", **options
    )
    for arguments in (
        ["sensors", "list"],
        ["pause"],
        ["sensors", "revoke", "s0-0"],
        ["sensors", "update", tmp_path / "sites.csv"],
        ["backup", tmp_path / "refused"],
        ["download", tmp_path / "refused"],
        ["audit"],
    ):
        with pytest.raises(InputError, match="'kari' is a dispatcher"):
            cluster.run(*arguments, **options)
    cluster.run("operators", "issue", "ola", "-o", tmp_path / "ola")
    with pytest.raises(InputError, match="'ola' is read-only"):
        cluster.run("alarms", "acknowledge", "s1-0-1", credentials=tmp_path / "ola")
    with pytest.raises(InputError, match="put --credentials after `alarms acknowledge`"):
        run_cli("alarms", "-c", tmp_path / "ola", "acknowledge", "s1-0-1")

    cluster.run("backup", tmp_path / "backup")
    lose_all_disks(cluster)
    cluster.run("restore", tmp_path / "backup", "--after-disk-loss")
    assert cluster.run_json(*close) == result
    assert (cluster.run_json("alarms", "--status", "all"), cluster.run_json("labels", "list")) == (
        rows,
        labels,
    )


def test_texts_stay_text_in_the_table_csv_and_geojson(cluster, tmp_path):
    cluster.run("alarms", "assign", "s0-0-1", "--to", "+crew", "--comment", COMMENT)
    table = cluster.run("alarms")
    assert ADDRESS in table and r"@SUM(1)\n\x1b[2J" in table
    row = next(csv.DictReader(io.StringIO(cluster.run("alarms", "--csv", "--sensor", "s0-0"))))
    cells = [row[name] for name in ("address", "assignee", "comment", "longitude")]
    assert cells == [f"'{ADDRESS}", "'+crew", f"'{COMMENT}".replace("\x1b", r"\x1b"), "-10.7"]
    text = cluster.run("alarms", "--geojson")
    assert json.loads(text) == json.loads(cluster.client.send_request(Request("GET", "/v1/alarms.geojson")))
    located, _, unlocated = json.loads(text)["features"]
    assert (located["geometry"], unlocated["geometry"]) == (
        {"type": "Point", "coordinates": [-10.7, 59.9]},
        None,
    )
    assert (located["properties"]["address"], located["properties"]["comment"]) == (ADDRESS, COMMENT)


@pytest.mark.skipif(shutil.which("ogrinfo") is None, reason="GDAL's ogrinfo is not installed")
def test_gdal_reads_the_geojson(cluster, tmp_path):
    (tmp_path / "alarms.geojson").write_text(cluster.run("alarms", "--geojson"))
    command = ["ogrinfo", "-ro", "-al", tmp_path / "alarms.geojson"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert result.stderr == ""
    for expected in ("Feature Count: 3", "WGS 84", "POINT (-10.7 59.901)", f"address (String) = {ADDRESS}"):
        assert expected in result.stdout


def test_an_enrolled_sensor_keeps_its_location(cluster, tmp_path):
    (tmp_path / "new.csv").write_text(
        "sensor_id,district_id,latitude,longitude,material\nnew,d0,59.9,-10.701,PE\n"
    )
    cluster.run("sensors", "enroll", tmp_path / "new.csv", "-o", tmp_path / "new", "--now")
    shutil.copy(tmp_path / "new/new.toml", cluster.directory / "sensors")
    wait_until(lambda: report_leak(cluster, "new"), "a receipt")
    (row,) = wait_until(lambda: cluster.run_json("alarms", "--sensor", "new"), "an alarm")
    assert (row["longitude"], row["material"], row["group_id"]) == (-10.701, "PE", "s0-0-g1")
