"""The relay detects an outage quickly, and still waits for a slow page."""

from unittest.mock import Mock

from maskvote.cloud.api.client import UnavailableError
from maskvote.cloud.api.dashboard import relay
from maskvote.errors import StalledError


def fetch_page(monkeypatch, address, render_duration_s):
    def send_to_node(address, request, timeout_s):
        if timeout_s < render_duration_s:
            raise UnavailableError("timed out")
        return b"the page"

    client = Mock(timeout_s=20, select_node=lambda: address, send_to_node=send_to_node)
    client.send_request.side_effect = StalledError("no cloud node could answer")
    monkeypatch.setattr(relay, "ApiClient", lambda *_: client)
    with relay.DashboardRelay(client, 0) as server:
        return server.fetch_page()


def test_a_node_that_answers_has_time_for_a_large_page(monkeypatch):
    assert fetch_page(monkeypatch, "cloud-0", 8) == b"the page"


def test_an_outage_or_a_hung_page_is_reported(monkeypatch):
    assert b"no cloud node could answer" in fetch_page(monkeypatch, None, 0)
    assert b"no cloud node could answer" in fetch_page(monkeypatch, "cloud-0", 60)
