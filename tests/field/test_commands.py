"""The field commands against real nodes, and sensor processes that read their clips from files."""

import csv
import io
import time
from datetime import datetime
from zoneinfo import ZoneInfo

import pytest

from maskvote.errors import InputError
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.recordings.clip_files import generate_samples, write_clip, write_time_stamp


def test_labels_go_in_and_alarms_come_out(tmp_path, capsys):
    days = [time.strftime("%Y-%m-%d", time.localtime(time.time() - age * 86400)) for age in (4, 3, 2, 1)]
    orders = tmp_path / "orders.csv"
    with RunningCluster(tmp_path / "cluster", districts=("=d0", "d1")) as cluster:
        assert cluster.run("alarms") == "Leaks: 0; uncertain: 0; silent: 0\n"
        assert "with version 0" in capsys.readouterr().err
        assert "none yet" in cluster.run("evaluate")
        for day in days:  # The cluster's trusted clips are random numbers, so any real sound is uncertain.
            write_clip(path := cluster.directory / "recordings" / "s0-1" / f"{day}.wav", generate_samples(1))
            write_time_stamp(path, time.mktime(time.strptime(f"{day} 12", "%Y-%m-%d %H")))
        cluster.start_sensors()
        cluster.run("rollback", 0)
        cluster.wait_for_status(lambda status: status.progress.released_version is not None)
        cluster.run("alarms")
        assert "with version 0" not in capsys.readouterr().err
        orders.write_text(
            f"Orders\nSensor ID;Start;End;Label\nS0-1;{days[0]};{days[1]};No leak\nx;{days[0]};{days[1]};leak"
        )
        with pytest.raises(InputError, match=r"\.csv: sensor 'x' is not in the registry"):
            cluster.run("labels", "import", orders)
        orders.write_text(orders.read_text().rpartition("\n")[0])
        assert "Imported 1 rows for 1 sensors" in cluster.run("labels", "import", orders)
        wait_until(lambda: "1 of 1 labels have arrived" in cluster.run("labels", "status"), "the label")
        orders.write_text(cluster.run("labels", "list", "s0-1", "--csv"))
        cluster.run("labels", "import", orders)
        assert cluster.run_json("labels", "status")["fleet"]["label_count"] == 1

        (alarm,) = wait_until(
            lambda: [row for row in cluster.run_json("alarms") if row["state"] != "silent"], "an alarm"
        )
        assert (alarm["sensor_id"], alarm["district_id"], alarm["state"]) == ("s0-1", "=d0", "uncertain")
        assert alarm["label"] == "no_leak" and "s0-1" in cluster.run("alarms", "--history")
        rows = list(csv.DictReader(io.StringIO(cluster.run("evaluate", "--csv"))))
        assert [row["district_id"] for row in rows] == ["'=d0", "d1"]
        assert {(row["release"] != "", row["fleet_sensor_count"], row["night_count"]) for row in rows} == {
            (True, "4", "3")
        }
        assert (alarm["alarm_id"], alarm["is_current"]) == ("s0-1-1", True)
        cluster.run("configure", "--false-alarms-per-1000", 2.5)
        assert "set to 2.5 per 1,000" in cluster.run("evaluate")
        wait_until(lambda: cluster.get_metrics("cloud-2").get("maskvote_uncertain_alarms") == 1, "the gauge")
        capsys.readouterr()
        cluster.run("sensors", "revoke", "S0-1", "s1-1")
        (line,) = capsys.readouterr().err.splitlines()
        assert line.startswith("s0-1 has an open uncertain alarm")
        event = cluster.run_json("alarms", "--history")[-1]
        assert (event["alarm_id"], event["state"], event["cause"]) == ("s0-1-1", "clear", "revocation")


def test_labels_are_in_the_clusters_time_zone_and_end_today(tmp_path, capsys):
    today, orders = datetime.now(ZoneInfo("Asia/Tokyo")).date(), tmp_path / "orders.csv"
    orders.write_text("sensor_id,start,end,label\ns0-1,2024-01-02,2099-12-31,no_leak\n")
    with RunningCluster(tmp_path / "cluster") as cluster:
        with pytest.raises(InputError, match="'Tokyo': expected an IANA name"):
            cluster.run("configure", "--time-zone", "Tokyo")
        cluster.run("configure", "--time-zone", "Asia/Tokyo")
        assert "Time zone: Asia/Tokyo" in cluster.run("configure")
        cluster.run("labels", "import", orders)
        assert "apply only up to today" in capsys.readouterr().err
        (row,) = cluster.run_json("labels", "list")
        assert row["start"] == "2024-01-01 15:00:00Z"
        assert row["end"] in {
            f"{day} 15:00:00Z" for day in (today, datetime.now(ZoneInfo("Asia/Tokyo")).date())
        }
