"""Reports on real processes, sockets and disks."""

import socket
import time
from contextlib import suppress

from maskvote.protocol.config import read_toml, split_address
from maskvote.protocol.reports import Report, Stamp, derive_report_key, encode_report
from maskvote.protocol.sensor_messages import FetchReply, FetchRequest, RequestSection, Section
from maskvote.sensor.client import GatewayClient
from tests.cli.test_disk_loss import lose_all_disks
from tests.field.alarm_harness import create_batch
from tests.provisioning.running_cluster import RunningCluster, wait_until


def report_leak(cluster, sensor_id):
    """Return whether the sensor's primary gateway has acknowledged three loud nights."""
    config = read_toml(cluster.directory / "sensors" / f"{sensor_id}.toml")
    secret, gateway = bytes.fromhex(config["secret"]), config["gateways"][0]
    batches = tuple(create_batch("L", (int(time.time()) // 86400 - age) * 86400) for age in (3, 2, 1))
    data = encode_report(Report(b"one", Stamp(1, 0), 0, 0, batches), derive_report_key(secret), 0)
    client = GatewayClient(config["sensor_index"], secret, gateway["index"])
    client.start_fetch(FetchRequest(0, sections={RequestSection.REPORT: data}))
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket, suppress(TimeoutError):
        udp_socket.connect(split_address(gateway["address"]))
        udp_socket.settimeout(1)
        for _ in range(10):
            udp_socket.send(client.build_datagram())
            reply = client.handle_datagram(udp_socket.recv(2048))
            if (
                sections := reply.sections if isinstance(reply, FetchReply) else client.refusal_sections
            ) is not None:
                return Section.RECEIPT in sections
    return False


def list_leaks(cluster):
    return [row for row in cluster.run_json("alarms") if row["state"] == "leak"]


def test_a_backup_brings_reports_and_alarms_back_after_the_loss_of_every_disk(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        wait_until(lambda: report_leak(cluster, "s0-0"), "a receipt")
        leaks = wait_until(lambda: list_leaks(cluster), "an alarm")
        cluster.run("backup", tmp_path / "backup")
        lose_all_disks(cluster)
        cluster.run("restore", tmp_path / "backup", "--after-disk-loss")
        assert list_leaks(cluster) == leaks


def test_a_lone_cloud_node_lists_the_alarm_of_a_gateway_that_restarts_before_and_after_the_report(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        cluster.kill_nodes("cloud-1", "cloud-2", "gateway-0", "gateway-1")
        cluster.start_node("gateway-0")
        wait_until(lambda: report_leak(cluster, "s0-0"), "a receipt")
        cluster.kill_nodes("gateway-0")
        cluster.start_node("gateway-0")
        (alarm,) = wait_until(lambda: list_leaks(cluster), "an alarm")
        assert (alarm["sensor_id"], alarm["is_current"]) == ("s0-0", False)
