"""A command line before 0.4.0 derives wrong keys, so it must not get to use the authority."""

import asyncio

import pytest
from aiohttp.test_utils import make_mocked_request

from maskvote.cloud.api.client import HEADERS
from maskvote.cloud.api.reads import Reader
from maskvote.cloud.state.cluster_state import Change
from maskvote.cloud.state.pair_keys import add_keys
from maskvote.cloud.state.report_keys import REPORT_KEYS_PART, ReportKeyTable
from maskvote.errors import InputError
from maskvote.protocol.sealed_keys import CLOUD_RECIPIENT, SEALED_SECRET_SIZE_BYTES, SealedKeys
from tests.cloud.cluster_harness import Cluster


def test_only_an_upgraded_cluster_refuses_its_registry_to_a_client_without_a_user_agent():
    def get_registry(headers):
        request = make_mocked_request("GET", "/v1/registry", headers)
        return asyncio.run(Reader(cluster.leader, None).get_registry(request))

    cluster, table = Cluster(), ReportKeyTable(SealedKeys(CLOUD_RECIPIENT, 0, b""), is_upgraded=True)
    expected = get_registry({})
    cluster.leader.submit_change(lambda _: Change({REPORT_KEYS_PART: table}), lambda _: None)
    cluster.scheduler.run_for(1)
    assert get_registry(HEADERS) == expected
    with pytest.raises(InputError, match="upgrade maskvote on this machine"):
        get_registry({})


@pytest.mark.parametrize("secret_size_bytes", [0, SEALED_SECRET_SIZE_BYTES])
def test_report_keys_that_were_sealed_like_a_gateways_are_refused(secret_size_bytes):
    keys = SealedKeys(CLOUD_RECIPIENT, 0, bytes(8), bytes(16), bytes(secret_size_bytes))
    with pytest.raises(InputError, match="upgrade maskvote on this machine"):
        add_keys(Cluster().state, [keys])
