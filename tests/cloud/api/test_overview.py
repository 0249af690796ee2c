"""The overview's authorization and cache."""

import asyncio
import ssl
from types import SimpleNamespace

import pytest

from maskvote.cloud.api import queries, reads
from maskvote.cloud.api.server import handle_request, list_routes
from maskvote.cloud.state.commands import EnrollOperator, RevokeOperator
from maskvote.consensus.storage import DamagedEntryError
from maskvote.protocol.keys import Identity
from maskvote.provisioning.authority import create_authority, issue_certificate
from maskvote.simulation.deterministic.deployment import derive_key
from tests.cloud.cluster_harness import Cluster


@pytest.mark.parametrize("path", ["/v1/overview", "/v1/status", "/dashboard"])
def test_revocation_that_the_read_barrier_reveals_refuses_the_request(path, monkeypatch, tmp_path):
    cluster, public_key = Cluster(), derive_key("viewer").public_key().public_bytes_raw()
    cluster.run_command(EnrollOperator("viewer", "read-only", 0, public_key))
    authority = create_authority(tmp_path / "authority", {}, {})
    certificate = issue_certificate(authority, Identity("read-only:viewer", 0, public_key)).decode()
    tls = SimpleNamespace(getpeercert=lambda binary_form: ssl.PEM_cert_to_DER_cert(certificate))

    async def catch_up_with_revocation(*_):
        cluster.run_command(RevokeOperator("viewer"))
        return True

    monkeypatch.setattr(reads, "pass_read_barrier", catch_up_with_revocation)
    reader, request = (
        reads.Reader(cluster.leader, None),
        SimpleNamespace(method="GET", path=path, body_exists=False, query={}, get_extra_info=lambda _: tls),
    )
    route = next(route for route in list_routes(cluster.leader, reader) if route.path == path)
    assert asyncio.run(handle_request(cluster.leader, reader, route, request)).status == 403


def test_overview_recovers_after_a_repair_without_a_further_commit(monkeypatch):
    reader = reads.Reader(Cluster().leader, None)

    async def raise_damage(*_):
        raise DamagedEntryError(1)

    async def read_twice():
        with monkeypatch.context() as patch, pytest.raises(DamagedEntryError):
            patch.setattr(queries, "read_record", raise_damage)
            await reader._refresh_overview_data()
        return await reader._refresh_overview_data()

    assert [row.version for row in asyncio.run(read_twice())[0]] == [0, 1, 2]
