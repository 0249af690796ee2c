"""The operator's commands against a running cluster."""

import csv
import io
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from maskvote.cloud.api.client import ApiClient, Request
from maskvote.cloud.state import commands
from maskvote.errors import InputError, StalledError
from maskvote.model.clips import decode_clips
from maskvote.model.model_file import load_model
from maskvote.provisioning.addresses import allocate_local_addresses
from maskvote.sensor.config import load_enrollment
from tests.provisioning.running_cluster import CLOUDS, RunningCluster, wait_until
from tests.recordings.clip_files import write_manifest


def test_pause_rollback_retrain_and_restore_publish_increasing_versions(cluster, tmp_path):
    cluster.run("pause", "--reason", "inspection")
    saved = cluster.run_json("backup", tmp_path / "backup")
    assert cluster.client.get_status().health == "paused"
    assert (tmp_path / "backup").stat().st_mode & 0o777 == 0o600
    cluster.run("resume")
    cluster.wait_for_round(counted_votes=6)
    cluster.run("pause")
    latest = cluster.list_versions()[-1]["version"]

    wait_until(lambda: cluster.get_metrics("gateway-0")["maskvote_version"] == latest, "the paused round")
    wait_until(lambda: cluster.get_metrics("gateway-0")["maskvote_open_votes"] == 4, "its votes")

    rolled_back = cluster.run_json("rollback", 1, "--command-id", "rollback-1")
    assert rolled_back == cluster.run_json("rollback", 1, "--command-id", "rollback-1", "--reason", "retry")
    assert rolled_back["version"] == latest + 1
    late_vote = {"round": latest + 1, "outcome": "late"}
    wait_until(lambda: cluster.run_json("votes", "s0-0")["votes"][-1] == late_vote, "the late vote")
    for other_command in (["resume"], ["rollback", 0]):
        with pytest.raises(InputError, match="belongs to another command"):
            cluster.run(*other_command, "--command-id", "rollback-1")
    with pytest.raises(InputError, match="version 999 is not in the log"):
        cluster.run("rollback", 999)
    cluster.run("download", tmp_path / "released")
    cluster.run("download", tmp_path / "first", "--version", latest + 1)
    assert load_model(tmp_path / "released").version == latest + 1
    assert load_model(tmp_path / "released").publication == load_model(tmp_path / "first").publication

    assert load_model(tmp_path / "released").publication.step == 1

    rows = [(f"{index}.wav", "", "", ("leak", "no_leak")[index % 2], "validation") for index in range(40)]
    cluster.run("retrain", "--trusted", write_manifest(tmp_path, rows), "--confirm-labels")
    assert cluster.client.get_status().progress.schedule_step == 0
    cluster.run("restore", tmp_path / "backup")
    versions = cluster.list_versions()
    assert [row["version"] for row in versions] == list(range(latest + 4))
    assert [row["source"] for row in versions[-3:]] == ["rollback", "retrain", "restore"]
    assert versions[-1]["mask_sha256"] == versions[saved["version"]]["mask_sha256"]
    cluster.run("resume")
    cluster.wait_for_round(counted_votes=6)

    audit = cluster.run_json("audit")
    actions = ["pause", "resume", "pause", "rollback", "retrain", "restore", "resume"]
    assert [(row["operator"], row["action"]) for row in audit] == [("admin", action) for action in actions]
    assert audit[0]["arguments"] == {"reason": "inspection"}
    assert "reason=inspection" in cluster.run("audit")
    assert "rollback" in cluster.run("rounds")
    assert cluster.run("suspects").startswith("Suspect sensors: ")


def test_fleet_changes_take_effect_with_the_next_round(cluster, tmp_path):
    (tmp_path / "revoked.csv").write_text("Sensor ID\nS0-0\n")
    revoked_version = cluster.run_json("sensors", "revoke", "--file", tmp_path / "revoked.csv")["version"]
    cluster.wait_for_round(counted_votes=5)
    cluster.wait_for_round(counted_votes=5)
    votes = cluster.run_json("votes", "s0-0", "--limit", 1000)
    counted_rounds = [row["round"] for row in votes["votes"] if row["outcome"] == "counted"]
    assert votes["is_revoked"] and 0 < max(counted_rounds) <= revoked_version + 1
    assert [row["sensor_id"] for row in cluster.run_json("sensors", "list", "--revoked")] == ["s0-0"]
    cluster.run("sensors", "reinstate", "s0-0")
    cluster.wait_for_round(counted_votes=6)

    (tmp_path / "refused").mkdir()
    options = ("--address", cluster.provisioned.topology.gateways[0].address, "--client-address", "a:1")
    with pytest.raises(InputError, match="belongs to another node"):
        cluster.run("nodes", "add", *options, "-o", tmp_path / "refused")
    assert not (tmp_path / "refused/node.crt").exists()
    (addresses,) = allocate_local_addresses(1)
    cluster.run("nodes", "add", "--address", addresses.address, "--client-address", addresses.client_address)
    cluster.start_node("gateway-3")
    (tmp_path / "new.csv").write_text(
        "sensor_id,district_id,primary_gateway,standby_gateway\nnew/1,=d3,3,0\n"
    )
    cluster.run("sensors", "enroll", tmp_path / "new.csv", "-o", tmp_path / "enrolled")
    cluster.start_sensors(tmp_path / "enrolled")
    cluster.wait_for_round(counted_votes=7, reporting_gateways=4)
    with pytest.raises(InputError, match=r"new\.csv: sensor 'new/1' is already enrolled"):
        cluster.run("sensors", "enroll", tmp_path / "new.csv", "-o", tmp_path / "again")
    exported = list(csv.DictReader(io.StringIO(cluster.run("districts", "list", "--csv"))))
    assert [row["district_id"] for row in exported] == ["d0", "d1", "d2", "'=d3"]

    cluster.run("sensors", "move", "s1-0", "--to", "=d3", "-o", tmp_path / "moved", "--now")
    cluster.start_sensors(tmp_path / "moved")
    wait_until(
        lambda: [row["votes"] for row in cluster.run_json("districts", "list")] == [2, 1, 2, 2], "the move"
    )
    cluster.run("districts", "assign", "=d3", "--primary", 3, "--standby", 2)
    assert cluster.run_json("districts", "list")[3]["standby_gateway"] == 2
    cluster.wait_for_round(counted_votes=7)

    (tmp_path / "mixed.csv").write_text("sensor_id,district_id,primary_gateway\nnew/2,=D3,\nnew/3,d4,0\n")
    cluster.run("sensors", "enroll", tmp_path / "mixed.csv", "-o", tmp_path / "mixed")
    cluster.run("sensors", "bundle", "--district", "=d3", "-o", tmp_path / "district")
    index_rows = csv.DictReader(io.StringIO((tmp_path / "district/index.csv").read_text()))
    assert [row["sensor_id"] for row in index_rows] == ["s1-0", "new/1", "new/2"]


def test_revocation_applies_at_once_after_the_schedule_has_finished(tmp_path):
    idle_sleep_periods = 48
    period_s = 0.4  # The new schedule's first round stays open until every idle sensor has woken.
    with RunningCluster(tmp_path / "cluster", ["only"], round_count=1, round_period_s=period_s) as cluster:
        cluster.start_sensors()
        cluster.wait_for_status(lambda status: status.progress.phase == "finished")
        assert cluster.run_json("sensors", "revoke", "s0-0")["version"] == 2
        assert cluster.client.get_status().progress.revoked_sensors == 1
        with pytest.raises(InputError, match="would leave no active sensor"):
            cluster.run("sensors", "revoke", "s0-1")
        cluster.run("retrain")
        wait_until(lambda: cluster.list_versions()[-1]["counted_votes"] == 1, "the new schedule's round")
        retrained, first_round = cluster.list_versions()[-2:]
        assert first_round["time_s"] - retrained["time_s"] > idle_sleep_periods * period_s


def test_rolling_restart_loses_no_round(cluster):
    for name in ("gateway-0", "gateway-1", "gateway-2", *CLOUDS):
        before = cluster.list_versions()
        cluster.stop_nodes(name)
        cluster.wait_for_round()
        cluster.start_node(name)
        cluster.wait_for_nodes()
        assert cluster.list_versions()[: len(before)] == before
    cluster.wait_for_round(counted_votes=6)
    versions = cluster.list_versions()
    assert [row["version"] for row in versions] == list(range(len(versions)))
    assert {row["source"] for row in versions[1:]} == {"round"}


def test_commands_apply_once_while_leaders_are_killed(cluster):
    def rotate_keys(count):
        client = ApiClient(cluster.provisioned.operator_config_file, 90)
        return [client.run_command(commands.RotateSensorKeys(["s0-0"])).entry_index for _ in range(count)]

    def has_more_commands(count):
        return len(cluster.run_json("audit", "--limit", 1000)) > count

    indexes = []
    for _ in range(3):
        leader = cluster.wait_for_status(lambda status: status.is_from_leader).leader
        with ThreadPoolExecutor(4) as pool:
            batches = [pool.submit(rotate_keys, 10) for _ in range(4)]
            wait_until(partial(has_more_commands, len(indexes)), "a commit")
            cluster.kill_nodes(leader)
            indexes += [index for batch in batches for index in batch.result()]
        cluster.start_node(leader)
        cluster.wait_for_nodes()
    assert len(set(indexes)) == len(indexes) == 120
    assert cluster.run_json("sensors", "list")[0]["key_generation"] == 120


def test_dead_cloud_node_is_replaced_at_a_new_address(cluster):
    cluster.kill_nodes("cloud-2")
    (addresses,) = allocate_local_addresses(1)
    options = ("--address", addresses.address, "--client-address", addresses.client_address)
    cluster.run("nodes", "replace", "cloud-2", *options)
    cluster.start_node("cloud-2")
    cluster.wait_for_nodes()
    cluster.kill_nodes("cloud-0")  # From here on, every commit and certificate needs the new key.
    cluster.wait_for_round(counted_votes=6)
    cluster.run("pause")
    assert [row["generation"] for row in cluster.run_json("nodes", "list")[:3]] == [0, 0, 1]


def test_keys_of_all_cloud_nodes_rotate_in_place_and_survive_a_disk_loss(cluster):
    for name in CLOUDS:
        cluster.run("nodes", "replace", name)
        cluster.stop_nodes(name)
        for file_name in ("node.key", "node.crt"):
            shutil.move(
                cluster.directory / f"nodes/{name}.1" / file_name,
                cluster.directory / "nodes" / name / file_name,
            )
        shutil.rmtree(cluster.directory / f"nodes/{name}.1")
        cluster.start_node(name)
        cluster.wait_for_nodes()
    cluster.wait_for_round()
    cluster.wait_for_round(counted_votes=6)

    # Empty disks start from the genesis entry, which knows none of the new keys.
    cluster.run("backup", backup_file := cluster.directory / "backup")
    cluster.wait_for_round()
    cluster.kill_nodes(*CLOUDS)
    for name in CLOUDS:
        shutil.rmtree(cluster.directory / "nodes" / name / "state")
        cluster.start_node(name)
    wait_until(lambda: cluster.run("restore", backup_file, "--after-disk-loss"), "a restore")
    cluster.wait_for_round(counted_votes=6)


def test_restore_after_losing_all_cloud_disks_reuses_no_version(cluster, tmp_path):
    cluster.run("sensors", "revoke", "s2-1")
    cluster.wait_for_round(counted_votes=5)
    saved = cluster.run_json("backup", tmp_path / "backup")
    with pytest.raises(InputError, match="has lost nothing"):
        cluster.run("restore", tmp_path / "backup", "--after-disk-loss")
    cluster.wait_for_round()
    cluster.wait_for_round()
    cluster.run("pause")
    before = cluster.list_versions()
    cluster.kill_nodes(*CLOUDS)
    for name in CLOUDS:
        shutil.rmtree(cluster.directory / "nodes" / name / "state")
    for name in CLOUDS[:2]:
        cluster.start_node(name)

    status = cluster.wait_for_status(lambda status: "entry" in status.reason)
    assert (status.health, status.is_caught_up, status.progress) == ("stalled", False, None)
    with pytest.raises(StalledError, match="entry"):
        cluster.run("rounds", timeout_s=0)
    with pytest.raises(StalledError, match=r"2 of 3 cloud nodes answered.* requires all three"):
        cluster.run("restore", tmp_path / "backup", "--after-disk-loss", timeout_s=0)
    with pytest.raises(InputError, match="not a maskvote backup"):
        cluster.client.send_request(Request("POST", "/v1/recovery", body=b"malformed"))
    cluster.start_node("cloud-2")
    result = wait_until(
        lambda: cluster.run_json("restore", tmp_path / "backup", "--after-disk-loss"), "a restore"
    )

    assert result["version"] > before[-1]["version"]
    cluster.wait_for_round(counted_votes=5)
    versions = cluster.list_versions()
    kept, recovered = versions[: saved["version"] + 1], versions[saved["version"] + 1]
    assert kept == before[: len(kept)]
    assert recovered["version"] > before[-1]["version"]
    assert (recovered["source"], recovered["mask_sha256"]) == ("recovery", kept[-1]["mask_sha256"])
    with pytest.raises(InputError, match="is not in the log"):
        cluster.run("rollback", before[-1]["version"])
    cluster.run("rollback", saved["version"])


def test_override_ends_the_stall_after_the_gateway_quorum_is_lost(cluster):
    with pytest.raises(InputError, match="are connected"):
        cluster.run("nodes", "override-quorum", "gateway-1", "--confirm")
    cluster.kill_nodes("gateway-1", "gateway-2")
    status = cluster.wait_for_status(lambda status: status.health == "stalled" and "1 of 3" in status.reason)
    assert "2 are required" in status.reason
    assert "Health    stalled" in cluster.run("status")
    with pytest.raises(StalledError, match=r"(?s)2 are required.*--command-id"):
        cluster.run("pause", timeout_s=0)
    with pytest.raises(InputError, match="add --confirm"):
        cluster.run("nodes", "override-quorum", "gateway-1", "gateway-2")
    with pytest.raises(InputError, match="2 of 2 are required"):
        cluster.run("nodes", "override-quorum", "gateway-1", "--confirm")
    cluster.run("nodes", "override-quorum", "gateway-1", "gateway-2", "--confirm")
    cluster.wait_for_round(reporting_gateways=1, counted_votes=4)
    assert cluster.run_json("audit")[-1]["arguments"] == {"gateways": ["1", "2"], "is_override": True}
    status = cluster.wait_for_status(lambda status: status.health == "degraded")
    assert status.reason.endswith("; districts without a gateway: d1")

    for name in ("gateway-1", "gateway-2"):
        cluster.run("nodes", "replace", name)
        cluster.start_node(name)
        cluster.wait_for_nodes()
    cluster.wait_for_round(reporting_gateways=3, counted_votes=6)


def test_status_names_the_cause_of_each_stall(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        status = cluster.wait_for_status(lambda status: "reported votes" in status.reason)
        assert status.health == "stalled" and "0 of 3 gateways reported votes for round 1" in status.reason
        for row in status.clouds:
            wait_until(
                lambda row=row: cluster.client.get_node_status(row.client_address).health == "stalled",
                row.node,
            )
            assert cluster.fetch_monitoring_path(row.node, "/healthz")[0] == 503
            assert cluster.fetch_monitoring_path(row.node, "/livez")[0] == 200
        cluster.start_sensors()
        wait_until(lambda: cluster.fetch_monitoring_path("cloud-0", "/healthz")[0] == 200, "a healthy node")
        cluster.kill_nodes("cloud-0", "cloud-1")
        status = cluster.wait_for_status(lambda status: "1 of 3 cloud nodes answered" in status.reason)
        assert status.health == "stalled" and "unavailable: cloud-0, cloud-1" in status.reason
        assert cluster.get_metrics("cloud-2")["maskvote_is_stalled"] == 1
        cluster.kill_nodes("cloud-2")
        start_s = time.monotonic()
        with pytest.raises(StalledError, match="no cloud node answers"):
            cluster.run("status", timeout_s=1)
        assert time.monotonic() - start_s >= 1


def test_configure_changes_the_radio_settings(cluster, tmp_path):
    keys, before = (
        ("gateway_duty_cycle", "broadcast_address", "poll_interval_s"),
        cluster.run_json("configure"),
    )
    for option, value in [
        ("--gateway-duty-cycle", 10),
        ("--gateway-duty-cycle", "nan"),
        ("--poll-interval-s", "nan"),
        ("--poll-interval-s", 50000),
        ("--broadcast-address", "no-port"),
    ]:
        with pytest.raises(InputError, match=str(value)):
            cluster.run("configure", option, value)
    address = "127.255.255.255:5684"
    cluster.run(
        "configure", "--gateway-duty-cycle", 0.5, "--broadcast-address", address, "--poll-interval-s", 30
    )
    assert list(map(cluster.run_json("configure").get, keys)) == [0.5, address, 30]
    assert "every 30 s" in cluster.run("configure")
    cluster.run("sensors", "bundle", "s0-0", "-o", tmp_path / "bundles")
    assert load_enrollment(tmp_path / "bundles/enrollment.bin").parameters.radio.broadcast_address == address
    cluster.run("configure", "--gateway-duty-cycle", 1, "--broadcast-address", "none", "--poll-interval-s", 0)
    assert list(map(cluster.run_json("configure").get, keys)) == [1, None, before["poll_interval_s"]]


def test_configure_trusted_add_and_repeated_rotation(cluster, tmp_path):
    cluster.run("configure", "--round-period-s", 2, "--rounds", 500, "--require-approval", "--now")
    rows = [(f"{index}.wav", "", "", "leak", "validation") for index in range(6)]
    before = cluster.run_json("configure")
    cluster.run("trusted", "add", write_manifest(tmp_path, rows))
    after = cluster.run_json("configure")
    assert (after["round_period_s"], after["rounds"], after["requires_approval"]) == (2, 500, True)
    assert [after[key] - before[key] for key in ("trusted_clips", "secret_clips")] == [6, 3]
    assert "500 rounds of 2 s" in cluster.run("configure")
    with pytest.raises(InputError, match="--round-period-s nan"):
        cluster.run("configure", "--round-period-s", "nan")

    rotate = ("sensors", "rotate", "s0-0", "-o", tmp_path / "bundles", "--command-id", "rotate-once")
    cluster.run("sensors", "bundle", "s0-0", "-o", tmp_path / "outdated")
    assert cluster.run_json(*rotate) == cluster.run_json(*rotate)
    with pytest.raises(InputError, match="not empty"):
        cluster.run(*rotate, "-o", tmp_path / "outdated")
    clip_counts = [
        len(decode_clips(load_enrollment(directory / "enrollment.bin").shared_clips))
        for directory in (cluster.directory / "sensors", tmp_path / "bundles")
    ]
    assert clip_counts[1] == clip_counts[0] + 3
    assert load_enrollment(tmp_path / "bundles/enrollment.bin").parameters.round_period_s == 2
