"""The alarm map, the ranked list, the actions and a sensor's page, on real nodes in headless Chromium."""

import base64
import codecs
import csv
import hashlib
import http.client
import json
import threading
from contextlib import contextmanager
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock
from zoneinfo import ZoneInfo

import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.dashboard import relay as relay_module
from maskvote.cloud.api.dashboard.dispatch_pages import build_score_chart
from maskvote.cloud.api.dashboard.map_settings import MapSettings, read_asset
from maskvote.cloud.dispatch.views import NightRow
from maskvote.errors import InputError, StalledError
from tests.cloud.dashboard import browser
from tests.cloud.dashboard.browser import HOSTILE_NAMES, needs_chromium, read_figures, read_table
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.reports.test_real_cluster import list_leaks, report_leak

SCRIPT, IMAGE, _, TEMPLATE = HOSTILE_NAMES
ACKNOWLEDGMENT = {
    "command_id": "ticket-4711",
    "command": {"action": "acknowledge_alarms", "alarm_ids": ["s0-0-1"]},
}


@contextmanager
def serve_requests(server):
    with server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """s0-0 and s0-1 hear one leak, s1-0 a distant one, and s2-0, which has no position, a third."""
    monkeypatch.setattr("maskvote.cloud.api.dashboard.page.REFRESH_INTERVAL_S", 0.5)
    with RunningCluster(tmp_path / "cluster") as running:
        with (tmp_path / "sites.csv").open("w", newline="") as file:
            rows = [("s0-0", 59.9, 10.7, IMAGE), ("s0-1", 59.901, 10.7, ""), ("s1-0", 59.905, 10.71, SCRIPT)]
            csv.writer(file).writerows([("sensor_id", "latitude", "longitude", "address"), *rows])
        running.run("sensors", "update", tmp_path / "sites.csv")
        for count, name in enumerate(("s0-0", "s0-1", "s1-0", "s2-0"), 1):
            wait_until(lambda name=name: report_leak(running, name), "a receipt")
            wait_until(lambda count=count: len(list_leaks(running)) == count, "an alarm")
        yield running


@contextmanager
def open_dashboard(cluster, role, settings=None, **options):
    directory = cluster.directory.parent / role
    cluster.run("operators", "issue", role, "-o", directory, "--role", role)
    relay = relay_module.DashboardRelay(ApiClient(directory / "operator.toml", 60), 0, settings)
    with serve_requests(relay), browser.open_page(**options) as page:
        page.goto(relay.url)
        yield page, relay


def read_alarms(page):
    """Return each alarm's cells by its ID."""
    return {row[0]: row for row in read_table(page, "alarm-table") if len(row) > 1}


def select_first_marker(page):
    page.locator("#map path").first.click()
    page.locator(".leaflet-popup").get_by_role("button", name="Select").click()


def run_action(page, identifier, button, expected="done"):
    page.check(f"#alarm-table input[value='{identifier}']")
    page.get_by_role("button", name=button).click()
    page.locator("#action-result", has_text=expected).wait_for()


@needs_chromium
def test_a_dispatcher_takes_an_alarm_from_the_map_to_a_label(cluster):
    with open_dashboard(cluster, "dispatcher") as (page, relay):
        assert list(read_alarms(page)) == [row["alarm_id"] for row in list_leaks(cluster)]
        assert (page.title(), read_figures(page, "progress")["Active sensors"]) == (
            "maskvote: 4 leak alarms",
            "6",
        )
        assert [row[1] for row in read_alarms(page).values()] == [IMAGE, "", SCRIPT, ""]
        assert page.locator("#map path").count() == 3 and "position: 1." in page.inner_text("#map-note")
        browser.assert_layout_is_readable(page)

        page.locator("#map path").first.hover()
        assert page.inner_text(".leaflet-tooltip") == f"s1-0-1, {SCRIPT}, leak"
        select_first_marker(page)
        page.fill("#action-form [name=comment]", TEMPLATE)
        cluster.run("alarms", "acknowledge", "s2-0-1")
        page.locator("[data-alarm='s2-0-1']", has_text="acknowledged").wait_for()
        assert page.locator("#alarm-table input:checked").input_value() == "s1-0-1"
        run_action(page, "s1-0-1", "Assign", "Name the crew")
        page.fill("#action-form [name=assignee]", IMAGE)
        run_action(page, "s1-0-1", "Assign")
        assert read_alarms(page)["s1-0-1"][8:] == [IMAGE, "", TEMPLATE]

        run_action(page, "s0-0-g1", "Close", "Choose the outcome")
        page.select_option("[name=outcome]", "leak")
        page.fill("[name=repaired]", "2001-01-01T08:00")
        run_action(page, "s0-0-g1", "Close", "2001-01-01")
        page.problems.clear()  # The browser has logged the status 400.
        page.fill("[name=repaired]", "")
        run_action(page, "s0-0-g1", "Close")
        assert list(read_alarms(page)) == ["s1-0-1", "s2-0-1"] and page.locator("#map path").count() == 1
        labels = [(row["sensor_id"], row["label"]) for row in cluster.run_json("labels", "list")]
        assert labels == [("s0-0", "leak"), ("s0-1", "leak")]

        page.fill("#filters [name=district]", "d0")
        page.select_option("#filters [name=status]", "closed")
        with page.expect_navigation():
            page.get_by_role("button", name="Filter").click()
        assert [row[4] for row in read_alarms(page).values()] == ["closed: leak"] * 2
        with page.expect_navigation():
            page.click("[data-alarm='s0-0-1'] a")
        assert page.inner_text("#site").startswith(IMAGE)
        assert len(page.get_attribute("#scores .series-1 polyline", "points").split()) == 3
        assert [row[4] for row in read_table(page, "night-table")] == ["leak"] * 3
        assert read_table(page, "event-table")[0][2:4] == ["closed: leak", "dispatcher"]
        browser.assert_layout_is_readable(page)
        run_action(page, "s0-0-1", "Reopen")
        assert read_table(page, "label-table") == []

        page.goto(f"{relay.url}?district={IMAGE}")
        assert page.inner_text("#alarms .critical").count(IMAGE) == 1
        assert page.problems == [] and all(url.startswith(relay.url) for url in page.requested_urls)


def freeze_list(page):
    """The page keeps a section in which text is selected."""
    page.evaluate("getSelection().selectAllChildren(document.querySelector('#alarms p'))")


def list_labelled_sensors(cluster):
    return [(row["sensor_id"], row["label"]) for row in cluster.run_json("labels", "list")]


@needs_chromium
def test_an_action_changes_only_what_its_dispatcher_has_seen(cluster):
    with open_dashboard(cluster, "dispatcher") as (page, relay):
        # A colleague assigns a crew after the selection, and the page shows that before the click.
        page.check("#alarm-table input[value='s1-0-1']")
        page.fill("#action-form [name=assignee]", "South")
        run_action(page, "s1-0-1", "Acknowledge", "Only Assign stores the crew")
        cluster.run("alarms", "assign", "s1-0-1", "--to", "North")
        page.locator("[data-alarm='s1-0-1']", has_text="North").wait_for()
        run_action(page, "s1-0-1", "Assign", "assigned to 'North' by admin")
        run_action(page, "s1-0-1", "Assign")
        assert read_alarms(page)["s1-0-1"][8] == "South"

        # A colleague closes the alarm, and the page is stale.
        page.check("#alarm-table input[value='s1-0-1']")
        page.select_option("[name=outcome]", "no_leak")
        freeze_list(page)
        cluster.run("alarms", "close", "s1-0-1", "--outcome", "leak")
        page.get_by_role("button", name="Close").dispatch_event("click")
        page.locator("#action-result", has_text="closed as leak by admin").wait_for()
        assert list_labelled_sensors(cluster) == [("s1-0", "leak")] and "s1-0-1" not in read_alarms(page)

        # The reply to a closure is lost, and a colleague reopens the alarm.
        page.check("#alarm-table input[value='s2-0-1']")
        freeze_list(page)
        page.route(
            relay.url,
            lambda route: drop_reply(route) if route.request.method == "POST" else route.continue_(),
        )
        page.get_by_role("button", name="Close").dispatch_event("click")
        page.locator("#action-result.critical", has_text="fetch").wait_for()
        page.unroute(relay.url)
        cluster.run("alarms", "reopen", "s2-0-1")
        page.get_by_role("button", name="Close").dispatch_event("click")
        page.locator("#action-result", has_text="reopened by admin").wait_for()
        run_action(page, "s2-0-1", "Close", "done for s2-0-1")

        # A filter hides one member of a group.
        cluster.run("alarms", "reopen", "s1-0-1")
        (cluster.directory / "site.csv").write_text("sensor_id,latitude,longitude\ns1-0,59.9005,10.7\n")
        cluster.run("sensors", "update", cluster.directory / "site.csv")
        page.goto(f"{relay.url}?district=d0")
        page.select_option("[name=outcome]", "leak")
        run_action(page, "s0-0-g1", "Close", "done for s0-0-1, s0-1-1.")
        assert [row["alarm_id"] for row in cluster.run_json("alarms")] == ["s1-0-1"]
        assert "Alarms: s1-0-1" in cluster.run("alarms", "acknowledge", "s0-0-g1")


@needs_chromium
def test_the_list_and_its_download_say_what_they_cover(cluster):
    cluster.run("configure", "--time-zone", "Pacific/Pago_Pago")
    with open_dashboard(cluster, "dispatcher") as (page, relay):
        start = datetime.fromisoformat(cluster.run_json("alarms")[0]["start"])
        assert read_alarms(page)["s0-0-1"][5] == str(start.astimezone(ZoneInfo("Pacific/Pago_Pago")).date())
        with pytest.raises(InputError, match="is a dispatcher"):
            relay.fetch_download("suspects", {})

        relay._group_radius_m = 50
        page.goto(f"{relay.url}?district=d0")
        rows = csv.DictReader(browser.download_csv(page, "alarms").splitlines())
        assert sorted(row["group_id"] for row in rows) == ["s0-0-g1", "s0-1-g1"]

        send_request = relay._send_request

        def fail_alarm_reads(address, request):
            if request.path == "/v1/alarms":
                raise StalledError("this cloud node is catching up")
            return send_request(address, request)

        relay._send_request = fail_alarm_reads
        page.locator("#failure", has_text="catching up").wait_for()
        assert len(read_alarms(page)) == 2 and page.get_attribute("#alarms", "data-stale")
        relay._send_request = send_request
        page.locator("#failure").wait_for(state="detached")
        assert page.get_attribute("#alarms", "data-stale") is None

        district = cluster.provisioned.topology.districts[0]
        cluster.kill_nodes(*(f"gateway-{index}" for index in district.get_gateways()))
        page.locator("#disconnected-districts", has_text="d0").wait_for()
        rows = cluster.run_json("alarms")
        assert {row["is_current"] for row in rows if row["district_id"] == "d0"} == {False}


def is_uncovered(page, selector):
    """Whether the element's center is in the viewport, and no other element is on top of it."""
    return page.locator(selector).evaluate(
        """element => {
          const { x, y, width, height } = element.getBoundingClientRect();
          return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
        }"""
    )


@needs_chromium
def test_the_page_shows_its_selection_results_and_filters(cluster):
    with open_dashboard(cluster, "dispatcher") as (page, relay):
        # The list is below the viewport, and the selection pins the action bar.
        page.set_viewport_size({"width": 1280, "height": 700})
        select_first_marker(page)
        assert is_uncovered(page, "#alarm-table input[value='s1-0-1']")
        page.fill("#action-form [name=comment]", "x" * 501)
        run_action(page, "s1-0-1", "Acknowledge", "The comment has 501 characters, but may have at most 500.")
        page.fill("#action-form [name=comment]", "\U0001f4a7" * 500)
        page.evaluate("scrollTo(0, 0)")
        run_action(page, "s1-0-1", "Acknowledge")
        page.evaluate("scrollTo(0, 0)")
        assert is_uncovered(page, "#action-result")

        page.goto(relay.url)
        page.check("#alarm-table input[value='s1-0-1']")
        page.fill("#filters [name=sensor]", "s0-0-1")
        with page.expect_navigation():
            page.get_by_role("button", name="Filter").click()
        assert (list(read_alarms(page)), page.input_value("#filters [name=sensor]")) == (["s0-0-1"], "s0-0-1")
        page.go_back()
        assert (len(read_alarms(page)), page.input_value("#filters [name=sensor]")) == (4, "")
        is_selected = page.inner_text("#selection") == "1 selected"
        assert page.locator("#alarm-table input:checked").count() == is_selected

        page.goto(f"{relay.url}?sensor=s2-1")
        with page.expect_navigation():
            page.click("#sensor-link")
        assert "s2-1" in page.inner_text("#sensor h2")
        page.goto(f"{relay.url}?sensor=s9-9-1")
        assert page.title() == "maskvote: no alarm list" and "'s9-9-1'" in page.inner_text(
            "#alarms .critical"
        )


@needs_chromium
def test_a_phone_acts_only_on_what_it_names_and_keeps_the_repair(cluster):
    phone = {"viewport": {"width": 390, "height": 800}, "has_touch": True, "is_mobile": True}
    with open_dashboard(cluster, "dispatcher", **phone) as (page, relay):
        page.locator("#map path").first.tap()
        assert page.inner_text(".leaflet-popup bdi") == f"s1-0-1, {SCRIPT}, leak"
        page.check("#alarm-table input[value='s2-0-1']")
        assert (page.inner_text("#selection"), page.inner_text("#selected-ids")) == ("1 selected", "s2-0-1")
        cluster.run("alarms", "close", "s2-0-1", "--outcome", "leak", "--repaired", "today")
        page.locator("#action-result", has_text="no longer selected: s2-0-1").wait_for()
        (closed,) = cluster.run_json("alarms", "--status", "closed")

        page.goto(f"{relay.url}?sensor=s2-0-1")
        page.select_option("[name=outcome]", "leak")
        page.fill("#action-form [name=comment]", "Sj\u00f8gata;=1+1;x")
        run_action(page, "s2-0-1", "Close")
        assert read_alarms(page)["s2-0-1"][4] == f"closed: leak, repaired {closed['repaired']}"
        data = relay.fetch_download("alarms", {"id": "s2-0-1"})
        assert data.startswith(codecs.BOM_UTF8) and '"Sj\u00f8gata;\'=1+1;x"'.encode() in data

        for group_id in ("s0-0-g1", "s0-1-g1"):
            page.goto(f"{relay.url}?sensor={group_id}")
            assert sorted(read_alarms(page)) == ["s0-0-1", "s0-1-1"]
        assert len(browser.download_csv(page, "alarms").splitlines()) == 3
        for unknown_id in ("s0-0-7", "s0-0-g7", "s0-0-s1"):
            page.goto(f"{relay.url}?sensor={unknown_id}")
            assert f"no alarm or group has the ID '{unknown_id}'" in page.inner_text("#alarms .critical")


def test_no_line_joins_nights_across_a_gap():
    nights = [NightRow(day, 1.0, False, 1, 0, None) for day in ("2030-12-10", "2030-12-11", "2031-01-07")]
    assert [len(points) for points in build_score_chart(nights).segments["score"]] == [2, 1]


def drop_reply(route):
    route.fetch(headers=route.request.all_headers())
    route.abort()


@needs_chromium
def test_a_reader_gets_only_the_named_servers_tiles_and_still_sees_the_alarms_in_an_outage(cluster):
    requests = []

    class TileHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            requests.append((self.path, self.headers["Referer"]))
            self.send_error(404)

    with serve_requests(ThreadingHTTPServer(("127.0.0.1", 0), TileHandler)) as tiles:
        origin = f"http://127.0.0.1:{tiles.server_port}"
        settings = MapSettings(origin + "/{z}/{x}/{y}.png", IMAGE)
        with open_dashboard(cluster, "read-only", settings) as (page, relay):
            wait_until(lambda: requests, "a tile")
            assert page.inner_text(".leaflet-control-attribution") == IMAGE
            run_action(page, "s2-0-1", "Acknowledge", "a dispatcher for alarms")
            cluster.kill_nodes("cloud-0", "cloud-1")
            page.locator("#not-current").wait_for()
            assert len(read_alarms(page)) == 4
            cluster.kill_nodes("cloud-2")
            browser.wait_for_banner(page, "Unreachable")
            assert page.get_attribute("#alarms", "data-stale").startswith("Not current")
            assert all(url.startswith((relay.url, origin)) for url in page.requested_urls)
    assert {referrer for _, referrer in requests} == {None}


@pytest.fixture(scope="module")
def mock_relay():
    with pytest.MonkeyPatch.context() as monkeypatch:
        client = Mock(timeout_s=1)
        client.run_command.return_value.alarm_ids = ["s0-0-1"]
        monkeypatch.setattr(relay_module, "ApiClient", lambda *_: client)
        with serve_requests(relay_module.DashboardRelay(client, 0, group_radius_m=50)) as relay:
            yield relay, client.run_command


def post_action(relay, body, path=None, **changes):
    host = changes.get("Host", f"127.0.0.1:{relay.server_port}")
    headers = {"Host": host, "Origin": f"http://{host}", "Content-Type": "application/json"} | changes
    connection = http.client.HTTPConnection("127.0.0.1", relay.server_port)
    headers = {name: value for name, value in headers.items() if value is not None}
    connection.request("POST", path or relay.secret_path, body, headers)
    response = connection.getresponse()
    return response.status, response.read().decode()


def test_only_the_own_page_can_send_an_action_and_only_a_dispatchers(mock_relay):
    (relay, run_command), body = mock_relay, json.dumps(ACKNOWLEDGMENT)
    for headers in (
        {"Origin": None},
        {"Origin": "null"},
        {"Origin": "http://127.0.0.1:1"},
        {"Host": f"rebound.example:{relay.server_port}"},
        {"Host": "[::1"},
        {"Content-Type": "text/plain"},
    ):
        assert post_action(relay, body, **headers)[0] == 403
    assert post_action(relay, body, "/guessed")[0] == 404
    assert post_action(relay, "", **{"Content-Length": "9" * 5000})[0] == 400
    assert post_action(relay, json.dumps(ACKNOWLEDGMENT | {"command": {"action": "pause"}}))[0] == 400
    run_command.assert_not_called()
    assert post_action(relay, body, Host="localhost:8080") == (200, "s0-0-1")
    (command,), options = run_command.call_args
    assert (command.alarm_ids, command.group_radius_m, options) == (
        ["s0-0-1"],
        50,
        {"command_id": "ticket-4711"},
    )
    run_command.side_effect = StalledError("no quorum")
    status, text = post_action(relay, body)
    assert status == 503 and "applies only once" in text


@given(st.binary(max_size=40), st.integers(0, 100))
def test_a_damaged_action_gets_an_answer(mock_relay, inserted, index):
    body = json.dumps(ACKNOWLEDGMENT).encode()
    assert post_action(mock_relay[0], body[:index] + inserted + body[index:])[0] in (200, 400, 503)


@pytest.mark.parametrize(
    "url",
    [
        "https://tiles.example/{z}/{x}.png",
        "https://{s}.tiles.example/{z}/{x}/{y}.png",
        "https://tiles.example/{z}/{x}/{y}/{key}.png",
        "https://*/{z}/{x}/{y}.png",
        "https://a; script-src */{z}/{x}/{y}.png",
        "javascript://a/{z}/{x}/{y}",
    ],
)
def test_a_tile_address_that_would_fail_or_widen_the_policy_is_refused(url):
    with pytest.raises(InputError, match="--tile-url"):
        MapSettings(url)


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("leaflet.js", "WBkoXOwTeyKclOHuWtc+i2uENFpDZ9YPdf5Hf+D7ewM="),
        ("leaflet.css", "kLaT2GOSpHechhsozzB+flnD+zUyjE2LlfWPgU04xyI="),
    ],
)
def test_the_map_library_has_the_hashes_of_leaflets_own_release(name, expected):
    assert base64.b64encode(hashlib.sha256(read_asset(name)[0]).digest()).decode() == expected
