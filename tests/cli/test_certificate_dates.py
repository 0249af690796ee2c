import datetime

import pytest

from maskvote.cloud.api.client import ApiClient
from maskvote.errors import InputError
from maskvote.provisioning import authority
from tests.provisioning.running_cluster import run_cli


@pytest.mark.parametrize(("start_days", "end_days"), [(400, 800), (-800, -400)], ids=["future", "expired"])
def test_api_refuses_an_expired_credential_but_not_one_from_its_future(
    cluster, monkeypatch, start_days, end_days
):
    monkeypatch.setattr(authority, "CLOCK_SKEW", datetime.timedelta(days=-start_days))
    monkeypatch.setattr(authority, "CERTIFICATE_VALIDITY_DAYS", end_days)
    run_cli("renew", cluster.directory / "operators", "--authority", cluster.directory / "authority")
    client = ApiClient(cluster.directory / "operators/admin/operator.toml", cluster.client.timeout_s)
    if end_days > 0:
        assert client.get_json("operators")
    else:
        with pytest.raises(InputError, match="the credential expired on"):
            client.get_json("operators")
