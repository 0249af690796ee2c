"""A local webhook receiver, the forwarder and the cloud nodes as processes, which are killed in turn."""

import json
import os
import socket
import subprocess
import sys
from collections import defaultdict
from contextlib import ExitStack, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer

from maskvote.cloud.api.client import Request, UnavailableError
from maskvote.time_format import format_time
from tests.cli.test_disk_loss import lose_all_disks
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.reports.test_real_cluster import report_leak

TOKEN = "Bearer secret"


def run_receiver(listener, log_file, *_):
    """Log the accepted events. The first two requests get a redirect and an error."""
    statuses = [302, 500]

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            status = statuses.pop(0) if statuses else 204 if self.headers["Authorization"] == TOKEN else 401
            if status == 204 and len(body) == int(self.headers["Content-Length"]):
                os.write(os.open(log_file, os.O_WRONLY | os.O_APPEND), body + b"\n")
            self.send_response(status)
            self.send_header("Location", "/elsewhere")
            self.end_headers()

    server = HTTPServer(listener.getsockname(), Handler, bind_and_activate=False)
    server.socket = listener
    server.serve_forever()


def start_command(stack, cluster, *arguments, **options):
    command = [sys.executable, "-m", "maskvote", "alarms", *map(str, arguments), "-c", cluster.directory]
    environment = os.environ | {
        "MASKVOTE_WEBHOOK_AUTHORIZATION": TOKEN,
        "XDG_STATE_HOME": str(cluster.directory),
    }
    process = stack.enter_context(subprocess.Popen(command, env=environment, **options))
    stack.callback(process.kill)
    return process


def count_events(cluster, cloud):
    address = cluster.provisioned.topology.clouds[cloud].client_address
    with suppress(UnavailableError):
        return len(
            json.loads(cluster.client.send_to_node(address, Request("GET", "/v1/events"), 9))["events"]
        )


def read_lines(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def test_a_webhook_misses_no_event_while_it_the_forwarder_and_the_cloud_nodes_are_killed(tmp_path):
    log_file, followed_file = tmp_path / "received", tmp_path / "followed"
    log_file.touch()
    with ExitStack() as stack:
        cluster = stack.enter_context(RunningCluster(tmp_path / "cluster", sensors_per_district=3))
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        start_receiver = partial(cluster.start_node, "receiver", partial(run_receiver, listener, log_file))
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/hook"
        start_forwarder = partial(start_command, stack, cluster, "forward", url)
        names = (f"s{district}-{number}" for number in range(3) for district in range(3))

        def raise_alarm():
            name = next(names)
            wait_until(lambda: report_leak(cluster, name), "a receipt")
            wait_until(lambda: cluster.run_json("alarms", "--sensor", name), "an alarm")
            return f"{name}-1"

        def handle_alarm():
            alarm_id = raise_alarm()
            cluster.run("alarms", "assign", alarm_id, "--to", "North")
            cluster.run("alarms", "close", alarm_id, "--outcome", "no_leak")

        def wait_for_alarm(alarm_id):
            wait_until(lambda: alarm_id in (event["subject"] for event in read_lines(log_file)), alarm_id)

        start_receiver()
        forwarder = start_forwarder()
        start_command(stack, cluster, "--follow", stdout=stack.enter_context(followed_file.open("w")))
        handle_alarm()
        wait_for_alarm("s0-0-1")
        cluster.kill_nodes("receiver")
        handle_alarm()
        forwarder.kill()  # It may await a reply.
        forwarder.wait()
        start_receiver()
        handle_alarm()
        start_forwarder()
        for _ in range(3):
            leader = cluster.wait_for_status(lambda status: status.is_from_leader).leader
            cluster.kill_nodes(leader)
            handle_alarm()
            cluster.start_node(leader)
            cluster.wait_for_nodes()
        wait_until(lambda: count_events(cluster, 0) == 6 * 3, "the events at cloud-0")
        cluster.kill_nodes("cloud-1", "cloud-2")
        wait_for_alarm(raise_alarm())  # without a quorum

        stream = [json.loads(line) for line in cluster.run("alarms", "--events").splitlines()]
        expected_ids = {event["id"] for event in stream}
        assert len(expected_ids) == 6 * 3 + 1
        for path in (log_file, followed_file):
            wait_until(
                lambda path=path: {event["id"] for event in read_lines(path)} == expected_ids, path.name
            )
        lines = cluster.run("alarms", "--after", stream[-3]["cursor"]).splitlines()
        assert [json.loads(line) for line in lines][-2:] == stream[-2:]
    sequences = defaultdict(list)
    for event in read_lines(log_file):
        assert (event["specversion"], event["type"]) == ("1.0", f"maskvote.alarm.{event['data']['type']}")
        sequences[event["subject"]].append(event["data"]["sequence"])
    assert all(values == sorted(values) for values in sequences.values())


def test_a_forwarder_can_omit_the_history_and_other_types(tmp_path):
    log_file = tmp_path / "received"
    log_file.touch()
    with ExitStack() as stack:
        cluster = stack.enter_context(RunningCluster(tmp_path / "cluster", districts=("d0", "d1")))
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        cluster.start_node("receiver", partial(run_receiver, listener, log_file))
        wait_until(lambda: report_leak(cluster, "s0-0"), "a receipt")
        wait_until(lambda: cluster.run_json("alarms"), "an alarm")
        url, options = (
            f"http://127.0.0.1:{listener.getsockname()[1]}",
            ("--skip-history", "--types", "leak,closed"),
        )
        forwarder = start_command(stack, cluster, "forward", url, *options, stderr=subprocess.PIPE)
        assert any(line.startswith(b"Forwarding events") for line in forwarder.stderr)
        cluster.run("alarms", "acknowledge", "s0-0-1")
        cluster.run("alarms", "close", "s0-0-1", "--outcome", "unknown")
        events = wait_until(lambda: read_lines(log_file), "an event")
        assert [event["data"]["type"] for event in events] == ["closed"]


def compute_held_ids(events):
    ids = set()
    for event in events:
        ids = ids - set(event["discarded_ids"]) if event["type"] == "discarded" else ids | {event["id"]}
    return ids


def test_a_webhook_ends_with_the_clusters_state_after_a_restore_has_discarded_events(tmp_path):
    log_file = tmp_path / "received"
    log_file.touch()
    with ExitStack() as stack:
        cluster = stack.enter_context(RunningCluster(tmp_path / "cluster"))
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        cluster.start_node("receiver", partial(run_receiver, listener, log_file))

        def list_events(alarm_id):
            return [event["data"] for event in read_lines(log_file) if event["subject"] == alarm_id]

        def wait_for_last_type(alarm_id, expected):
            wait_until(lambda: [e["type"] for e in list_events(alarm_id)][-1:] == [expected], expected)

        for name in ("s0-0", "s1-0", "s2-0"):
            wait_until(lambda name=name: report_leak(cluster, name), "a receipt")
            wait_until(lambda name=name: cluster.run_json("alarms", "--sensor", name), "an alarm")
        cluster.run("backup", tmp_path / "backup")
        start_command(stack, cluster, "forward", f"http://127.0.0.1:{listener.getsockname()[1]}")
        cluster.run("alarms", "assign", "s0-0-1", "--to", "North")
        cluster.run("alarms", "close", "s0-0-1", "s1-0-1", "--outcome", "leak", "--repaired", "now")
        repaired = cluster.run_json("audit")[-1]["arguments"]["repaired"]
        for alarm_id in ("s0-0-1", "s1-0-1"):
            wait_for_last_type(alarm_id, "closed")
        assert repaired == format_time(list_events("s0-0-1")[-1]["time_s"])
        lose_all_disks(cluster)
        cluster.run("restore", tmp_path / "backup", "--after-disk-loss")
        cluster.run("alarms", "acknowledge", "s0-0-1")
        stream = [json.loads(line) for line in cluster.run("alarms", "--events").splitlines()]
        for alarm_id, last_type in (("s0-0-1", "acknowledged"), ("s1-0-1", "leak")):
            ids = {event["id"] for event in stream if event["alarm_id"] == alarm_id}
            wait_until(lambda key=alarm_id, ids=ids: compute_held_ids(list_events(key)) == ids, "a notice")
            wait_for_last_type(alarm_id, last_type)
            pairs = {(event["sequence"], event["id"]) for event in list_events(alarm_id)}
            assert len(dict(pairs)) == len(pairs)
    assert len(list_events("s2-0-1")) == 1
    assert max(list_events("s0-0-1"), key=lambda event: event["sequence"])["type"] == "acknowledged"
