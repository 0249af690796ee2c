"""The forwarder delivers each event, whatever happens to those of other alarms or of an earlier cluster."""

import json
import shutil
import sqlite3
import threading
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from maskvote.cli import events as event_commands
from maskvote.cloud.api import webhook_delivery
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.webhook_delivery import Deliverer, Webhook
from maskvote.cloud.api.webhook_forwarder import Forwarder, fetch_event_page
from maskvote.cloud.api.webhook_outbox import Message, Outbox
from maskvote.cloud.dispatch.views import Event, EventPage
from maskvote.errors import InputError, StalledError, StorageError
from tests.provisioning.running_cluster import RunningCluster

FORMAT_2_SCHEMA = """
CREATE TABLE stream (cursor TEXT, incarnation INTEGER NOT NULL);
INSERT INTO stream VALUES ('cursor', 0);
CREATE TABLE events (
    id TEXT NOT NULL UNIQUE, alarm_id TEXT NOT NULL, sequence INTEGER NOT NULL, body BLOB,
    sensor_id TEXT NOT NULL, is_pending INTEGER NOT NULL, failure_count INTEGER NOT NULL DEFAULT 0,
    is_missing INTEGER NOT NULL DEFAULT 0, is_overtaken INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX alarm_events ON events (alarm_id, sequence);
CREATE INDEX sensor_events ON events (sensor_id);
CREATE INDEX pending_events ON events (failure_count) WHERE is_pending;
CREATE INDEX missing_events ON events (alarm_id, sequence) WHERE is_missing;
PRAGMA user_version = 2;
"""


class FakeClock:
    def __init__(self):
        self.now_s = 1000.0

    def monotonic(self):
        return self.now_s

    time = monotonic

    def sleep(self, duration_s):
        self.now_s += duration_s


class FakeWebhook:
    """A body in `refused` fails, and one in `hanging` waits for `resumed`."""

    paused_until_s = 0.0

    def __init__(self, clock):
        self.clock, self.attempts, self.accepted = clock, [], []
        self.refused, self.hanging, self.resumed = set(), set(), threading.Event()

    def post_body(self, body):
        self.attempts.append((self.clock.now_s, name := body.decode()))
        if name in self.hanging:
            self.resumed.wait()
        if name in self.refused:
            return "HTTP status 422"
        self.accepted.append(name)
        return None


class Harness:
    def __init__(self, outbox, clock):
        self.outbox, self.clock, self.webhook = outbox, clock, FakeWebhook(clock)
        self.deliverer = Deliverer(self.webhook, outbox)

    def add_events(self, *names):
        """A name is its alarm's ID, a colon and its sequence."""
        messages = [
            Message(name, name.split(":")[0], int(name.split(":")[1]), name.encode()) for name in names
        ]
        self.outbox.add_messages(messages, "cursor")
        self.deliverer.add_alarms(message.alarm_id for message in messages)

    def run_for(self, duration_s, step_s=0.1):
        """Each request that does not hang ends within its step."""
        for _ in range(round(duration_s / step_s)):
            self.deliverer.run_step(0)
            while set(self.deliverer._starts_s) - {name.split(":")[0] for name in self.webhook.hanging}:
                self.deliverer._record_outcome(self.deliverer._outcomes.get(timeout=60))
            self.clock.sleep(step_s)


@pytest.fixture
def clock(monkeypatch):
    clock = FakeClock()
    for module in ("webhook_delivery", "webhook_forwarder", "webhook_outbox"):
        monkeypatch.setattr(f"maskvote.cloud.api.{module}.time", clock)
    return clock


@pytest.fixture
def harness(tmp_path, clock):
    with closing(Outbox(tmp_path / "state", "cluster")) as outbox:
        yield (harness := Harness(outbox, clock))
        harness.webhook.resumed.set()


def test_refused_events_delay_no_other_alarm_and_are_retried_every_30_seconds(harness):
    harness.webhook.refused = {f"R{index}:1" for index in range(100)}
    harness.add_events(*sorted(harness.webhook.refused), "R0:2")
    harness.run_for(200)
    harness.add_events("A:1", "A:2")
    harness.run_for(0.4)
    assert harness.webhook.accepted == ["A:1", "A:2"]
    for name in harness.webhook.refused:
        times_s = [time_s for time_s, attempted in harness.webhook.attempts if attempted == name]
        assert 29.9 < times_s[-1] - times_s[-2] < 30.5


def test_an_event_that_failed_in_an_outage_is_delivered_beside_a_refused_one(harness):
    harness.webhook.refused = {"A:1"}
    harness.add_events("A:1")
    harness.run_for(300)
    harness.webhook.refused = {"B:1"}
    harness.add_events("B:1")
    harness.run_for(31)
    assert harness.webhook.accepted == ["A:1"]


def test_retries_are_not_delayed_by_a_backlog_of_other_alarms(harness):
    harness.webhook.refused = {"A:1"}
    harness.add_events("A:1", *(f"B{index}:1" for index in range(100)))
    harness.run_for(0.1)
    harness.webhook.refused = set()
    harness.run_for(1)
    assert "A:1" in harness.webhook.accepted and len(harness.webhook.accepted) < 20


def test_a_request_that_hangs_blocks_only_its_alarm_and_keeps_its_order(harness):
    harness.webhook.hanging = {"A:2"}
    harness.add_events("A:2", "A:3", "B:1")
    harness.run_for(1)
    assert harness.webhook.accepted == ["B:1"]
    harness.add_events("A:1", "A:2", "A:3")  # A:1 is late.
    harness.run_for(1)
    harness.webhook.hanging = set()
    harness.webhook.resumed.set()
    harness.run_for(1)
    assert harness.webhook.accepted == ["B:1", "A:2", "A:1", "A:2", "A:3"]


def run_requests(harness, ends, duration_s):
    """`ends` has the time and the outcome of each running request."""
    for _ in range(4 * duration_s):
        for item in [item for item in ends if item[0] <= harness.clock.now_s]:
            ends.remove(item)
            harness.deliverer._record_outcome(item[1])
        harness.deliverer.run_step(0)
        harness.clock.sleep(0.25)


@pytest.mark.parametrize("service_s", [1, 3, 10, 20])
def test_a_webhook_with_one_worker_recovers_from_a_stall(harness, monkeypatch, service_s):
    """It also works off the requests that have timed out."""
    clock, free_s, ends = harness.clock, harness.clock.now_s + 45, []

    def start_request(target, args, daemon):
        nonlocal free_s
        free_s = max(free_s, clock.now_s) + service_s
        problem = "timeout" if free_s >= clock.now_s + 30 else None
        ends.append((min(free_s, clock.now_s + 30), webhook_delivery.Outcome(*args, problem)))
        return SimpleNamespace(start=lambda: None)

    monkeypatch.setattr(webhook_delivery, "Thread", start_request)
    harness.add_events(*(f"A{index}:1" for index in range(40)))
    run_requests(harness, ends, 4000)
    assert harness.outbox.list_pending_alarms() == []


@pytest.mark.parametrize(("refusal_s", "refused_count"), [(1, 40), (3, 13), (10, 5), (20, 3)])
def test_slow_refusals_of_one_worker_delay_new_alarms_by_one_refusal(
    harness, monkeypatch, refusal_s, refused_count
):
    clock, free_s, ends = harness.clock, harness.clock.now_s, []

    def start_request(target, args, daemon):
        nonlocal free_s
        is_refused = args[0].alarm_id.startswith("R")
        free_s = max(free_s, clock.now_s) + refusal_s * is_refused
        problem = "timeout" if free_s >= clock.now_s + 30 else "HTTP status 500" if is_refused else None
        ends.append((min(free_s, clock.now_s + 30), webhook_delivery.Outcome(*args, problem)))
        return SimpleNamespace(start=lambda: None)

    monkeypatch.setattr(webhook_delivery, "Thread", start_request)
    harness.add_events(*(f"R{index}:1" for index in range(refused_count)))
    run_requests(harness, ends, 300)
    for attempt in range(10):
        harness.add_events(*(f"A{attempt}.{index}:1" for index in range(3)))
        run_requests(harness, ends, refusal_s + 2)
        assert len(harness.outbox.list_pending_alarms()) == refused_count
        run_requests(harness, ends, 37)


def test_events_that_hang_delay_no_new_alarm_after_their_timeouts(harness, monkeypatch):
    clock, ends = harness.clock, []

    def start_request(target, args, daemon):
        is_hanging = args[0].alarm_id.startswith("H")
        ends.append(
            (
                clock.now_s + 30 * is_hanging,
                webhook_delivery.Outcome(*args, "timeout" if is_hanging else None),
            )
        )
        return SimpleNamespace(start=lambda: None)

    monkeypatch.setattr(webhook_delivery, "Thread", start_request)
    harness.add_events("H0:1")
    run_requests(harness, ends, 40)
    harness.add_events(*(f"H{index}:1" for index in range(1, 5)), "A:1")
    run_requests(harness, ends, 5)
    assert "A" not in harness.outbox.list_pending_alarms()


class FakeClient:
    """Serves two events a page, each in `page_duration_s`, with a clock that is an hour ahead."""

    known_clouds = SimpleNamespace(anchor=SimpleNamespace(cluster_id=b"\x01"))

    def __init__(self, clock, ages_s, page_duration_s, outage_s=0):
        self.clock, self.page_duration_s, self.outage_end_s = clock, page_duration_s, clock.now_s + outage_s
        site, start_s = ("S", "D", None, None, None, "", "", "", 0), int(clock.now_s) + 3600
        self.events = [Event(f"{age_s}", "leak", f"S-{age_s}", 1, start_s - age_s, *site) for age_s in ages_s]

    def get_view(self, _, __, query):
        self.clock.sleep(self.page_duration_s)
        if self.clock.now_s < self.outage_end_s:
            raise StalledError("no cloud node answers")
        now_s, start = int(self.clock.now_s) + 3600, int(query["after"] or 0)
        events = [event for event in self.events if event.time_s <= now_s]
        stop = min(start + 2, len(events))
        return EventPage(events[start:stop], str(stop), stop < len(events), True, 0, now_s)

    def reload_credential(self):
        pass


def skip_history(path, client):
    with closing(Outbox(path, "01")) as outbox:
        Forwarder(client, None, outbox, ["leak"], None).skip_history()
        return outbox.list_pending_alarms()


@pytest.mark.parametrize(("page_duration_s", "outage_s"), [(1.5, 0), (10, 0), (0.1, 600)])
def test_skipping_the_history_keeps_the_events_that_follow_the_start(
    tmp_path, clock, page_duration_s, outage_s
):
    client = FakeClient(clock, [900, 800, 700, 60, 50, 3, -1, -3], page_duration_s, outage_s)
    assert skip_history(tmp_path / "state", client) == ["S--1", "S--3"]


def test_a_restart_while_skipping_the_history_keeps_the_first_start(tmp_path, clock):
    client = FakeClient(clock, [900, -100], 0.1)
    Outbox(tmp_path / "state", "01").close()
    clock.sleep(600)
    assert skip_history(tmp_path / "state", client) == ["S--100"]


@pytest.mark.parametrize("is_migrated", [False, True])
def test_a_state_file_keeps_its_events_and_is_refused_by_another_cluster(tmp_path, is_migrated):
    path, body = tmp_path / "state", json.dumps({"source": "urn:maskvote:first"}).encode()
    messages = [Message(f"{name}/leak/1", name, 1, body) for name in ("A-1", "B-1")]
    if is_migrated:
        with closing(sqlite3.connect(path)) as database, database:
            database.executescript(FORMAT_2_SCHEMA)
            insertion = "INSERT INTO events VALUES (?, ?, ?, ?, 'A', ?, 3, 0, 0)"
            database.executemany(insertion, [(*message, index) for index, message in enumerate(messages)])
    else:
        with closing(Outbox(path, "first")) as outbox:
            outbox.add_messages(messages, "cursor", {messages[0].id})
    with pytest.raises(InputError, match="is of cluster first, not second"):
        Outbox(path, "second")
    with closing(Outbox(path, "first")) as outbox:
        assert (outbox.get_cursor(), outbox.find_next_message("B-1")) == ("cursor", messages[1])
        outbox.add_messages([*messages, Message("C-1/leak/1", "C-1", 1, body)], "next")
        assert outbox.list_pending_alarms() == ["B-1", "C-1"]


def test_a_write_error_of_the_state_file_is_a_storage_error(tmp_path, clock, monkeypatch):
    def fail_write(*_, **__):
        raise sqlite3.OperationalError("database or disk is full")

    monkeypatch.setattr(Outbox, "add_messages", fail_write)
    session = SimpleNamespace(client=FakeClient(clock, [5], 0.1))
    with pytest.raises(StorageError, match=r"state file .* disk is full"):
        event_commands.run_forward_command(session, "http://127.0.0.1:9/", tmp_path / "state")


@contextmanager
def serve_reply(reply):
    """Yield the server's origin, and the list of the requests' handlers. A `reply` of None never comes."""
    requests, is_stopped = [], threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            requests.append(self)
            is_stopped.wait() if reply is None else self.wfile.write(reply)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", requests
        finally:
            is_stopped.set()
            server.shutdown()


@pytest.mark.parametrize(
    "interim", [b"", b"HTTP/1.1 102 Processing\r\n\r\n", b"HTTP/1.1 103 Early Hints\r\n\r\n"]
)
def test_the_final_status_counts_and_the_request_is_sent_as_given(interim):
    with serve_reply(interim + b"HTTP/1.1 204 No Content\r\n\r\n") as (origin, requests):
        assert Webhook(f"{origin}/a/../%7Eb?sp=%2Fx%2f&y=+", "Bearer 1").post_body(b"{}") is None
    (request,) = requests
    assert (request.path, request.headers["Authorization"]) == ("/a/../%7Eb?sp=%2Fx%2f&y=+", "Bearer 1")
    assert request.headers["User-Agent"].startswith("maskvote/")


@pytest.mark.parametrize(
    "rest",
    [b"Set-Cookie: " + b"a" * 9000 + b"\r\n\r\n", b"\r\nbody", b"Content-Length: 1\r\n" * 2 + b"\r\nbody"],
    ids=["long header", "body", "repeated length"],
)
def test_only_the_status_of_an_irregular_reply_counts(rest):
    with serve_reply(b"HTTP/1.1 204 No Content\r\n" + rest) as (origin, _):
        assert Webhook(origin, None).post_body(b"{}") is None


@pytest.mark.parametrize("reply", [None, b"", b"no HTTP\r\n\r\n", b"HTTP/1.1 307 x\r\nLocation: /a\r\n\r\n"])
def test_a_failure_is_described_without_the_secret_path(reply, monkeypatch):
    monkeypatch.setattr(webhook_delivery, "REQUEST_TIMEOUT_S", 0.5 if reply is None else 60)
    with serve_reply(reply) as (origin, requests):
        problem = Webhook(f"{origin}/secret?secret", None).post_body(b"{}")
    assert problem and "secret" not in problem and len(requests) <= 1


@pytest.mark.parametrize(
    ("reply", "expected_s"),
    [
        (b"429 x\r\nRetry-After: 60", 60),
        (b"503 x\r\nDate: Sun, 06 Nov 1994 08:49:37 GMT\r\nRetry-After: Sun Nov  6 08:51:37 1994", 120),
        (b"429 x\r\nRetry-After: " + b"9" * 400, 3600),
        (b"429 x\r\nRetry-After: soon", 0),
        (b"422 x\r\nRetry-After: 60", 0),
    ],
    ids=["seconds", "date", "huge", "malformed", "other status"],
)
def test_retry_after_pauses_the_requests_of_all_alarms(tmp_path, clock, reply, expected_s):
    with (
        serve_reply(b"HTTP/1.1 " + reply + b"\r\n\r\n") as (origin, requests),
        closing(Outbox(tmp_path / "state", "01")) as outbox,
    ):
        outbox.add_messages([Message(name, name, 1, b"{}") for name in ("A-1", "B-1")], "cursor")
        deliverer = Deliverer(Webhook(origin, None), outbox)
        deliverer.add_alarms(["A-1", "B-1"])
        deliverer.run_step(60)
        if expected_s:
            clock.sleep(expected_s - 1)
            deliverer.run_step(0.2)
        assert len(requests) == 1
        clock.sleep(1)
        deliverer.run_step(60)
        assert len(requests) == 2


@pytest.mark.parametrize("state", ["pending", "unseen", "delivered"])
def test_a_new_url_skips_no_event_that_a_stopped_forwarder_lacks(tmp_path, clock, monkeypatch, state):
    def run_forwarder(token, state_file=None):
        session, url = SimpleNamespace(client=client), f"http://127.0.0.1:9/?token={token}"
        event_commands.run_forward_command(session, url, state_file, skips_history=True)

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.setattr(Forwarder, "run_forever", lambda _: None)
    client = FakeClient(clock, [900] if state == "delivered" else [900, -50], 0.1)
    run_forwarder("old")
    (path,) = (tmp_path / "maskvote").glob("*.sqlite")
    clock.sleep(100)
    if state == "pending":
        with closing(Outbox(path, "01")) as outbox:
            outbox.add_messages([Message("-50", "S--50", 1, b"{}")], "2")
    if state != "delivered":
        for _ in range(2):  # A supervisor's restart must not get past the refusal.
            with pytest.raises(
                InputError, match=f"only its URL has changed, add --state-file {path}"
            ) as error:
                run_forwarder("new")
        run_forwarder("new", Path(str(error.value).split("--state-file ")[-1].split()[0]))
    run_forwarder("new")


def test_a_client_keeps_its_credential_while_the_files_are_replaced(tmp_path, capfd):
    with RunningCluster(tmp_path / "cluster") as cluster:
        for name in ("first", "second"):
            cluster.run("operators", "issue", name, "-o", tmp_path / name, "--role", "read-only")
        client = ApiClient(tmp_path / "first/operator.toml", 60)
        shutil.copy(tmp_path / "second/operator.key", tmp_path / "first")
        assert all(fetch_event_page(client, None, None) for _ in range(3))
        assert capfd.readouterr().err.count("Keeping the loaded credential") == 1
        shutil.copy(tmp_path / "second/operator.crt", tmp_path / "first")
        client.reload_credential()
        cluster.run("operators", "revoke", "first")
        assert fetch_event_page(client, None, None)


def test_a_user_without_a_home_directory_is_asked_for_a_state_file(clock, monkeypatch):
    monkeypatch.delenv("XDG_STATE_HOME", raising=False)
    monkeypatch.setattr(Path, "home", Mock(side_effect=RuntimeError))
    with pytest.raises(InputError, match="pass --state-file"):
        event_commands.run_forward_command(
            SimpleNamespace(client=FakeClient(clock, [], 0)), "http://127.0.0.1:9/"
        )
