"""The dashboard of 400 districts in headless Chromium, from the real relay without a cluster."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from maskvote.cloud.api.dashboard import relay as relay_module
from maskvote.cloud.api.dashboard.page import render_dashboard
from maskvote.cloud.api.views import VersionRow
from maskvote.cloud.dispatch.alarm_list import build_field_overview
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.errors import InputError, StalledError
from tests.cloud.dashboard import browser
from tests.cloud.dashboard.browser import read_figures, read_table, wait_for_banner
from tests.cloud.dashboard.large_fleet import DISTRICT_NAMES, TIME_S, create_overview, create_snapshot
from tests.field.alarm_harness import AlarmCluster

pytestmark = browser.needs_chromium


@pytest.fixture
def relay(monkeypatch):
    """It serves `relay.overview`. A download's content is its name."""

    def send_request(request):
        if server.error:
            raise server.error
        return (request.query["download"] if request.query else render_dashboard(server.overview)).encode()

    client = Mock(timeout_s=1, send_request=send_request)
    client.send_to_node = lambda address, request, timeout_s: send_request(request)
    monkeypatch.setattr(relay_module, "ApiClient", lambda *_: client)
    monkeypatch.setattr("maskvote.cloud.api.dashboard.page.REFRESH_INTERVAL_S", 0.5)
    with relay_module.DashboardRelay(client, 0) as server:
        server.overview, server.error = create_overview(), None
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def page(relay):
    with browser.open_page() as tab:
        tab.goto(f"{relay.url}?page=cluster")
        yield tab


def test_every_view_is_complete_readable_and_explained(page):
    assert page.locator("#findings a").all_text_contents() == [
        "200 leak alarms",
        "Drift in 1 district",
        "40 silent sensors",
        "2,000 suspect sensors",
        "135 suspect districts",
        "1 uncovered district",
    ]
    assert [row[2] for row in read_table(page, "alarms")] == ["leak"] * 100 + ["uncertain"] * 20
    assert [row[2:] for row in read_table(page, "silent")] == [["2030-03-12", "no radio contact"]] * 40
    assert [row[0] for row in read_table(page, "drift-table")] == ["district-300"]
    assert [row[0] for row in read_table(page, "suspect-districts")] == DISTRICT_NAMES[:135]
    districts = read_table(page, "districts")
    assert len(districts) == 400 and sum(int(row[3]) for row in districts) == 200
    has_leak = [row[1].startswith("leak") for row in districts]
    assert has_leak == [int(row[3]) > 0 for row in districts] == sorted(has_leak, reverse=True)
    findings = [word for row in districts for word in row[1].split() if word not in ("leak", "none")]
    assert sorted(findings) == ["drift", *["suspect"] * 135, "uncovered"]
    has_finding = [row[1] != "none" for row in districts]
    assert has_finding == sorted(has_finding, reverse=True)
    assert read_figures(page, "evaluation")["Field accuracy"] == "95.0%"
    assert read_figures(page, "operating-point")["False alarms, set"] == "0.1"
    assert page.inner_text("#release .gauge b") == "75.0%"
    assert page.inner_text("header time") == "2030-03-17 17:46:40 UTC"
    assert set(page.locator("dfn:visible").all_text_contents()) >= {"Distrust", "Deviation", "Trust", "Drift"}
    assert page.locator("#glossary b").all_text_contents() == ["green", "amber", "red"]
    assert page.evaluate("[...document.links].filter(a => a.hash && !document.querySelector(a.hash))") == []
    browser.assert_page_is_self_contained(page, page.url)
    browser.assert_layout_is_readable(page)
    for name in ("alarms", "suspects"):
        assert browser.download_csv(page, name) == name


def test_page_that_loads_for_longer_than_the_refresh_interval_has_each_section_once(monkeypatch):
    monkeypatch.setattr("maskvote.cloud.api.dashboard.page.REFRESH_INTERVAL_S", 0.1)
    content, paths, has_refreshed = render_dashboard(create_overview()).encode(), [], threading.Event()
    split_index = content.rindex(b"<section")

    class SlowHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.send_header("Cache-Control", "no-store")
            self.end_headers()
            self.wfile.write(content[:split_index])
            if len(paths) == 1:
                has_refreshed.wait(3)
            elif len(paths) == 3:  # The page has applied the second response.
                has_refreshed.set()
            self.wfile.write(content[split_index:])

    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server, browser.open_page() as page:
        threading.Thread(target=server.serve_forever).start()
        try:
            page.goto(f"http://127.0.0.1:{server.server_port}/")
            assert page.locator("#glossary").count() == 1
        finally:
            server.shutdown()


def test_a_withheld_version_shows_its_reason_and_the_deployed_accuracy(relay, page):
    relay.overview = create_overview(reason := "leak recall fell by 20 points")
    wait_for_banner(page, "Latest model not released", reason)
    assert "Sensors keep release 20" in page.inner_text("#findings")
    assert read_figures(page, "progress")["Release's accuracy"] == "85.0%"
    assert [row[-2:] for row in read_table(page, "versions")[:2]] == [
        ["90.0%", f"not deployed: {reason}"],
        ["89.5%", "training only"],
    ]
    patched_html = page.inner_html("main").replace("\n", "")
    page.reload()
    assert page.inner_html("main").replace("\n", "") == patched_html


def test_a_refresh_keeps_scroll_positions_and_the_selection(relay, page):
    page.locator("#district-table tbody tr").last.scroll_into_view_if_needed()
    page.locator("#suspect-sensors bdi", has_text="sensor-90").click(click_count=3)
    get_view_state = """() => [
      getSelection().toString().trim(), scrollY,
      ...["suspect-sensors", "district-table"].map(id => document.getElementById(id).scrollTop),
    ]"""
    expected = page.evaluate(get_view_state)
    assert expected[0] == "sensor-90" and all(expected)

    suspects = replace(
        relay.overview.suspects, sensors=relay.overview.suspects.sensors[:-20], sensor_count=80
    )
    districts = [replace(row, votes=3) for row in relay.overview.districts]
    relay.overview = replace(relay.overview, time_s=TIME_S + 5, suspects=suspects, districts=districts)
    page.locator("header time", has_text="17:46:45").wait_for()
    assert page.evaluate(get_view_state) == expected
    assert read_table(page, "districts")[-1][-2] == "3"
    assert page.get_attribute("#suspects", "data-stale").endswith("17:46:40 UTC")

    page.evaluate("getSelection().removeAllRanges()")
    page.locator("#suspects:not([data-stale])", has_text="80 sensors").wait_for()
    assert page.problems == []


def test_the_page_is_not_healthy_while_the_relay_refuses_it(relay, page):
    secret_path, relay.secret_path = relay.secret_path, "/restarted"
    wait_for_banner(page, "Disconnected", "maskvote dashboard")
    assert page.get_attribute("#alarms", "data-stale") == "Not current: as of 2030-03-17 17:46:40 UTC"
    relay.secret_path = secret_path
    wait_for_banner(page, "healthy")
    assert page.locator("[data-stale]").count() == 0


def show_overview(relay, page, **changes):
    relay.overview = replace(relay.overview, **changes)
    page.reload()


def test_the_page_warns_before_the_first_release(relay, page):
    status, field = relay.overview.status, relay.overview.field
    show_overview(
        relay,
        page,
        status=replace(status, progress=replace(status.progress, released_version=None)),
        field=replace(field, alarms=replace(field.alarms, alarms=[], has_release=False)),
        release=None,
    )
    assert "version 0" in page.inner_text("#health.warning")
    assert "No release" in page.locator("#findings a").all_text_contents()
    assert "detect leaks with version 0" in page.inner_text("#alarms")


@pytest.mark.parametrize(("airtime_s", "state"), [(23, "bar "), (25, "bar warning"), (31, "bar critical")])
def test_the_radio_bar_warns_near_the_budget_and_of_a_partial_count(relay, page, airtime_s, state):
    assert "partial" not in page.inner_text("#radio")
    status = relay.overview.status
    radio = replace(status.radio, hourly_max_s=airtime_s, partial_gateway_count=2)
    show_overview(relay, page, status=replace(status, radio=radio))
    assert page.locator("#radio .bar").nth(1).get_attribute("class") == state
    assert "The count is partial" in page.inner_text("#radio")


def test_a_district_shows_the_figures_that_are_known_and_no_others(relay, page):
    snapshot = create_snapshot()
    snapshot.summaries[snapshot.districts == 200] = 0
    snapshot.contacts[snapshot.districts == 200], snapshot.reported_districts[200] = 0, False
    snapshot.summaries["evaluation"][snapshot.districts == 201] = (2, 0, 2, 0)
    show_overview(relay, page, field=build_field_overview(DispatchSnapshot(snapshot), 100))
    rows = {row[0]: row for row in read_table(page, "districts")}
    assert (rows["district-200"][1], rows["district-200"][6]) == ("leak no report", "n/a")
    assert rows["district-201"][7:10] == ["n/a", "n/a", "50.0%"]


def test_versions_keep_their_accuracy_and_the_chart_ends_on_a_rollback(relay, page):
    release, versions = relay.overview.release, relay.overview.versions
    show_overview(relay, page, release=replace(release, trusted_accuracy=70))
    assert read_table(page, "versions")[10][-2:] == ["85.0%", "deployed"]
    rollback = VersionRow(31, TIME_S, "rollback", True, "", trusted_accuracy=85, source_version=20)
    show_overview(relay, page, release=replace(release, number=31), versions=[*versions, rollback])
    points = page.get_attribute("#accuracy polyline", "points").split()
    assert len(points) == 31 and points[-1].split(",")[1] == points[19].split(",")[1]


def test_long_identifiers_are_shown_whole(page):
    is_clipped = "names => names.some(name => name.scrollHeight > name.clientHeight + 2)"
    assert DISTRICT_NAMES[0] in page.inner_text("#alarms")
    assert not page.locator("td bdi").evaluate_all(is_clipped)


def test_each_failure_names_its_cause(relay, page):
    relay.error = StalledError("1 of 3 cloud nodes answered")
    messages = []
    page.on("dialog", lambda dialog: (messages.append(dialog.message), dialog.dismiss()))
    with page.expect_event("dialog"):
        page.click("#alarms a[download]")
    assert messages == ["Cannot download alarms.csv: 1 of 3 cloud nodes answered"]
    relay.error = InputError("the credential of operator 'viewer' is revoked")
    page.reload()
    wait_for_banner(page, "Credential refused", "is revoked")
    assert "Start the cloud nodes" not in page.inner_text("#health")
    relay.secret_path = "/restarted"
    wait_for_banner(page, "Disconnected")
    assert "undefined" not in page.inner_html("main")


def test_a_clusters_alarm_and_silence_follow_the_time(relay, page):
    cluster = AlarmCluster()
    for sensor, letters in enumerate(("LLLL", "Q", "Q")):
        cluster.report_nights(sensor, letters)

    def show_snapshot(day):
        cluster.set_time(day, 8.5)
        show_overview(relay, page, field=build_field_overview(DispatchSnapshot(cluster.take_snapshot()), 100))
        ((name, _, _, _, night_count, *_),) = read_table(page, "alarms")
        assert name == cluster.sensors[0].name
        return int(night_count), [row[-1] for row in read_table(page, "silent")].count("no radio contact")

    assert list(map(show_snapshot, range(3))) == [(4, 0), (4, 0), (4, 3)]
    assert read_table(page, "alarms")[0][2] == "leak, no radio contact"
