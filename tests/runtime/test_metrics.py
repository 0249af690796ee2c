"""The metrics of running nodes, and the alert rules that use them."""

import asyncio
import gzip
import re
import shutil
import subprocess
import time
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web

from maskvote.runtime.counters import list_counter_names
from maskvote.runtime.metrics import serve_application
from tests.provisioning.running_cluster import RunningCluster, wait_until

PROMETHEUS_DIRECTORY = Path(__file__).parents[2] / "deploy/prometheus"
SOURCE_DIRECTORY = Path(__file__).parents[2] / "src/maskvote"


def list_source_counters(*packages):
    """Return the counters that `packages` name: as `counters["NAME"]`, or as the reason of a rejection."""
    names = set()
    for path in (path for package in packages for path in (SOURCE_DIRECTORY / package).rglob("*.py")):
        text = path.read_text()
        names.update(re.findall(r'counters\["(\w+)"\]', text))
        reasons = re.findall(r'(?:reject|refuse)\([\w\s,]*"(\w+)"', text)
        names.update(f"rejected_{reason}" for reason in reasons)
    return names


def test_every_counter_is_listed_in_counters_py():
    cloud, gateway = set(list_counter_names("cloud")), set(list_counter_names("gateway"))
    assert list_source_counters("cloud", "runtime") - cloud == set()
    assert list_source_counters("gateway", "runtime") - gateway == set()
    assert list_source_counters("consensus") - cloud - gateway == set()


def test_running_nodes_export_every_metric_of_the_alert_rules(tmp_path):
    with RunningCluster(tmp_path / "cluster", ["only"]) as cluster:
        cluster.start_sensors()
        cluster.wait_for_round(counted_votes=2)
        cluster.wait_for_round(counted_votes=2)
        wait_until(
            lambda: cluster.get_metrics("cloud-1").get("maskvote_suspect_sensors") == 0, "the suspects"
        )
        wait_until(lambda: cluster.get_metrics("cloud-1").get("maskvote_new_leaks") == 0, "the alarms")
        cloud, gateway = cluster.get_metrics("cloud-1"), cluster.get_metrics("gateway-0")
        assert cluster.fetch_monitoring_path("gateway-0", "/healthz") == (200, "healthy\n")
        cluster.kill_nodes("cloud-0", "cloud-1", "cloud-2")
        wait_until(
            lambda: cluster.fetch_monitoring_path("gateway-0", "/healthz")[0] == 503, "a stale gateway"
        )
        text = cluster.fetch_monitoring_path("gateway-0", "/metrics")[1]

    used_names = set(re.findall(r"maskvote_\w+", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text()))
    assert used_names - cloud.keys() - gateway.keys() == {"maskvote_rejected_total"}
    assert "# TYPE maskvote_rejected_total counter" in text
    assert (
        cloud["api_forbidden"] == gateway["unauthorized_peer"] == gateway["maskvote_damaged_rows_total"] == 0
    )
    assert cloud["maskvote_version"] >= 1 and cloud["maskvote_active_sensors"] == 2
    assert (
        cloud["maskvote_radio_hourly_max_seconds"] > 0
        and 0 <= cloud["maskvote_trusted_accuracy_percent"] <= 100
    )
    for metrics in (cloud, gateway):
        assert metrics["maskvote_certificate_expiry_timestamp_seconds"] > time.time() + 4 * 365 * 86400


@pytest.mark.skipif(shutil.which("promtool") is None, reason="no promtool on PATH")
@pytest.mark.parametrize(
    "arguments",
    [
        ("check", "config", PROMETHEUS_DIRECTORY / "prometheus.yml"),
        ("test", "rules", Path(__file__).with_name("alert_tests.yml")),
    ],
)
def test_prometheus_accepts_the_configuration_and_fires_the_alerts(arguments):
    result = subprocess.run(["promtool", *arguments], capture_output=True, text=True)
    assert result.returncode == 0 and "SUCCESS" in result.stdout, result.stderr


def test_compressed_request_body_is_not_inflated():
    body = gzip.compress(bytes(2**24))

    async def echo_body(request):
        return web.Response(body=await request.content.read())

    async def post_body():
        application = web.Application()
        application.router.add_post("/", echo_body)
        runner = await serve_application(application, "127.0.0.1:0", "bind_address")
        url = f"http://127.0.0.1:{runner.addresses[0][1]}/"
        async with aiohttp.request("POST", url, data=body, headers={"Content-Encoding": "gzip"}) as response:
            size_bytes = len(await response.read())
        await runner.cleanup()
        return size_bytes

    assert asyncio.run(post_body()) == len(body)
