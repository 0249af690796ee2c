"""The dashboard of a running cluster, in headless Chromium."""

import csv
import io
import re
import subprocess
import sys

import pytest

from maskvote.cloud.api.client import Request
from maskvote.errors import InputError, StalledError
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import load_model, predict_clips
from maskvote.release.gate import split_trusted_clips
from tests.cloud.dashboard import browser
from tests.cloud.dashboard.browser import (
    HOSTILE_NAMES,
    needs_chromium,
    read_figures,
    read_table,
    wait_for_banner,
)
from tests.provisioning.running_cluster import (
    CLOUDS,
    RunningCluster,
    create_trusted_clips,
    fetch_url,
    wait_until,
)

DISTRICT_NAMES = [*HOSTILE_NAMES, "W" * 150]
DELAY_LABEL = re.compile(r"Round \d+ is delayed")


@pytest.fixture
def cluster(tmp_path):
    with RunningCluster(tmp_path / "cluster", DISTRICT_NAMES) as running:
        running.start_sensors()
        running.wait_for_round(counted_votes=10)
        running.wait_for_round(counted_votes=10)
        running.run("pause")
        yield running


@pytest.fixture
def page(cluster):
    """Starts after the cluster, so that no node is forked with the browser's pipes."""
    command = [sys.executable, "-m", "maskvote", "dashboard", "-c", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            with browser.open_page() as tab:
                tab.goto(process.stdout.readline().split()[1] + "?page=cluster")
                yield tab
        finally:
            process.terminate()


def list_unavailable_nodes(page):
    return {text.split()[0] for text in page.locator("#nodes .down").all_text_contents()}


@needs_chromium
def test_dashboard_follows_commands(cluster, page, tmp_path):
    relay_url = page.url.partition("?")[0]
    for url in (page.url.rpartition("/")[0] + "/?download=suspects", f"{relay_url}?download=backup"):
        assert fetch_url(url)[0] == 404
    assert page.title() == "maskvote: paused"
    assert {row[0] for row in read_table(page, "districts")} == set(DISTRICT_NAMES)
    browser.assert_page_is_self_contained(page, page.url)
    browser.assert_layout_is_readable(page)
    assert page.locator("#accuracy polyline").bounding_box()["width"] > 100
    assert page.locator("#nodes .badge").count() == 8
    assert read_figures(page, "progress")["Release's accuracy"] == "n/a"

    airtime_s = cluster.client.get_status().radio.hourly_max_s
    (tmp_path / "orders.csv").write_text("sensor_id,start,end,label\ns0-0,2026-01-01,2026-01-20,leak\n")
    cluster.run("labels", "import", tmp_path / "orders.csv")
    cluster.run("rollback", 1)
    cluster.run("download", tmp_path / "model.maskvote")
    model, (_, secret) = load_model(tmp_path / "model.maskvote"), split_trusted_clips(create_trusted_clips())
    accuracy = f"{compute_balanced_accuracy(predict_clips(model, secret.features)[1], secret.labels):.1f}%"
    page.locator("#release h2", has_text=f"Release {model.version} ").wait_for()
    assert read_figures(page, "progress")["Release's accuracy"] == accuracy
    latest = read_table(page, "versions")[0]
    assert (latest[2], *latest[-2:]) == ("rollback to 1", accuracy, "deployed")
    assert read_figures(page, "labels")["Sensors with a leak label"] == "1"
    shown_s = float(
        page.locator("#radio b").nth(1).inner_text().removeprefix("at least ").removesuffix(" of 600 s")
    )
    assert 0 < round(airtime_s, 2) <= shown_s < 3 * airtime_s
    for name in ("alarms", "suspects"):
        assert fetch_url(f"{relay_url}?download={name}") == (200, "\ufeff" + cluster.run(name, "--csv"))


@needs_chromium
def test_dashboard_advises_without_a_gateway_quorum(cluster, page):
    cluster.run("resume")
    wait_for_banner(page, "healthy", "round")
    cluster.kill_nodes(*(killed := ["gateway-0", "gateway-1", "gateway-2"]))
    wait_for_banner(page, DELAY_LABEL, "2 of 5 gateways answered")
    assert "maskvote nodes override-quorum" in page.inner_text("#advice")
    assert list_unavailable_nodes(page) == set(killed)
    assert "closes" not in page.inner_text("#progress")


@needs_chromium
def test_dashboard_advises_without_a_cloud_quorum(cluster, page):
    cluster.run("resume")
    cluster.kill_nodes(first_leader := cluster.client.get_status().leader)
    wait_for_banner(page, "degraded", f"unavailable: {first_leader}")
    cluster.kill_nodes(second_leader := cluster.wait_for_status(lambda status: status.leader).leader)
    wait_for_banner(page, DELAY_LABEL, "1 of 3 cloud nodes answered")
    assert "Start a second cloud node" in page.inner_text("#advice")
    assert "Action    Start a second cloud node" in cluster.run("status")
    killed = {first_leader, second_leader}
    assert re.search("unavailable: ([^;]+)", page.inner_text("#health"))[1] == ", ".join(sorted(killed))
    assert list_unavailable_nodes(page) == killed
    assert "closes" not in page.inner_text("#progress")
    assert "one cloud node's view" in page.inner_text("#not-current")
    assert page.get_attribute("#evaluation", "data-stale").startswith("Not current: as of 2")
    cluster.kill_nodes(*set(CLOUDS) - killed)
    wait_for_banner(page, "Unreachable", "no cloud node")


def test_reads_and_a_fresh_page_in_each_kind_of_outage(cluster, tmp_path):
    def fetch_page():
        return cluster.client.send_request(Request("GET", "/dashboard")).decode()

    def assert_read_fails(*arguments):
        with pytest.raises(StalledError):
            cluster.run(*arguments, "--timeout-s", 2)

    cluster.kill_nodes("gateway-0", "gateway-1", "gateway-2")
    for lost_clouds in ([], ["cloud-0"]):
        cluster.kill_nodes(*lost_clouds)
        cluster.wait_for_status(lambda status: status.health == "stalled" and status.is_current)
        wait_until(lambda: 'id="districts"' in fetch_page(), "the complete page")
        assert cluster.run_json("alarms") == [] and cluster.run_json("rounds")
        cluster.run("download", tmp_path / f"{len(lost_clouds)}.model", "--version", 1)
        cluster.run("backup", tmp_path / f"{len(lost_clouds)}.backup")

    cluster.kill_nodes("cloud-1")
    page = fetch_page()
    assert 'id="alarms"' in page and 'id="not-current"' in page and 'id="suspects"' not in page
    assert cluster.run_json("alarms") == cluster.run_json("alarms", "--history") == []
    assert b"sensor_id" in cluster.client.send_request(Request("GET", "/dashboard", {"download": "alarms"}))
    assert_read_fails("rounds")

    cluster.kill_nodes("cloud-2")
    cluster.start_node("cloud-2")
    assert 'id="alarms"' not in fetch_page()
    assert_read_fails("alarms")


def test_every_cloud_node_serves_the_page_and_csv_keeps_names_as_text(cluster):
    for address in cluster.client.addresses:
        wait_until(
            lambda address=address: (
                b"<title>maskvote: paused"
                in cluster.client.send_to_node(address, Request("GET", "/dashboard"), 30)
            ),
            f"the page at {address}",
        )
    with pytest.raises(InputError, match="download = 'backup'"):
        cluster.client.send_request(Request("GET", "/dashboard", {"download": "backup"}))
    expected = {f"'{name}" if name.startswith("=") else name for name in DISTRICT_NAMES}
    for command in ("districts", "sensors"):
        rows = csv.DictReader(io.StringIO(cluster.run(command, "list", "--csv")))
        assert {row["district_id"] for row in rows} == expected
    assert "\\u202eevil" in cluster.run("districts", "list")
