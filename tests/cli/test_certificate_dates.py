import datetime
from functools import partial

import pytest

from maskvote.cloud.api import authorization
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.dashboard.relay import DashboardRelay
from maskvote.errors import InputError
from maskvote.provisioning import authority, local_cluster
from tests.provisioning.running_cluster import RunningCluster, run_cli, wait_until


def renew_operators(cluster, monkeypatch, start_days, end_days):
    monkeypatch.setattr(authority, "CLOCK_SKEW", datetime.timedelta(days=-start_days))
    monkeypatch.setattr(authority, "CERTIFICATE_VALIDITY_DAYS", end_days)
    run_cli("renew", cluster.directory / "operators", "--authority", cluster.directory / "authority")


@pytest.mark.parametrize(("start_days", "end_days"), [(400, 800), (-800, -400)], ids=["future", "expired"])
def test_api_refuses_an_expired_credential_but_not_one_from_its_future(
    cluster, monkeypatch, start_days, end_days
):
    renew_operators(cluster, monkeypatch, start_days, end_days)
    client = ApiClient(cluster.directory / "operators/admin/operator.toml", cluster.client.timeout_s)
    if end_days > 0:
        assert client.get_json("operators")
    else:
        with pytest.raises(InputError, match="the credential expired on"):
            client.get_json("operators")


def test_running_dashboard_loads_a_renewed_certificate(cluster, monkeypatch):
    renew_operators(cluster, monkeypatch, -800, -400)
    with DashboardRelay(ApiClient(cluster.directory / "operators/admin/operator.toml"), 0) as relay:
        wait_until(lambda: b"the credential expired on" in relay.fetch_page(), "the refusal")
        renew_operators(cluster, monkeypatch, -1, 400)
        wait_until(lambda: b"gateway" in (page := relay.fetch_page()) and b"expired" not in page, "the page")
        assert b"sensor_id" in relay.fetch_download("suspects", {})


class FutureDatetime(datetime.datetime):
    @classmethod
    def now(cls, tz=None):
        return super().now(tz) + datetime.timedelta(days=3000)


def run_with_future_date(job):
    authorization.datetime = FutureDatetime
    job()


def test_cloud_nodes_whose_dates_are_past_the_expiry_lock_out_no_operator(tmp_path):
    with RunningCluster(tmp_path / "cluster") as cluster:
        jobs = local_cluster.list_node_jobs(cluster.directory)
        gateways = [name for name in jobs if name.startswith("gateway-")]
        cluster.stop_nodes("cloud-0", *gateways)
        cluster.start_node("cloud-0", partial(run_with_future_date, jobs["cloud-0"]))
        wait_until(lambda: cluster.fetch_monitoring_path("cloud-0", "/metrics"), "the start of cloud-0")
        assert ApiClient(cluster.client.config_file).get_status().node != "cloud-0"
        for name in gateways:
            cluster.start_node(name)
        cluster.wait_for_nodes()  # This needs an answer from cloud-0.
