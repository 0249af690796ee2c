"""The API client's timeout restarts while the leader computes the result."""

import itertools
from types import SimpleNamespace

import pytest

from maskvote.cloud.api import client
from maskvote.errors import StalledError


def create_client(monkeypatch, is_pending):
    """Each attempt takes 1 s of a 5 s timeout, and the 20th succeeds."""
    attempts, now_s = itertools.count(1), [0.0]

    def send_to_node(*_):
        now_s[0] += 1
        if next(attempts) < 20:
            raise client.UnavailableError("the release is being computed", None, is_pending)
        return b"model"

    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=lambda: now_s[0], sleep=lambda _: None))
    api_client = client.ApiClient.__new__(client.ApiClient)
    api_client.addresses, api_client.timeout_s, api_client.send_to_node = ["cloud:1"], 5.0, send_to_node
    return api_client


def test_a_pending_result_is_awaited_past_the_timeout(monkeypatch):
    assert create_client(monkeypatch, True).send_request(client.Request("GET", "/v1/model")) == b"model"


def test_other_errors_end_at_the_timeout(monkeypatch):
    with pytest.raises(StalledError, match="within 5 s"):
        create_client(monkeypatch, False).send_request(client.Request("GET", "/v1/model"))


def test_search_for_a_node_counts_toward_the_timeout(monkeypatch):
    api_client = create_client(monkeypatch, False)
    api_client.addresses = ["cloud:1", "cloud:2", "cloud:3"]
    api_client._survey_nodes = lambda: api_client.send_request(None, elapsed_s=5.0)
    with pytest.raises(StalledError):
        api_client.get_json("rounds")
    assert client.time.monotonic() == 6  # Each node is tried once by the search, and once by the request.
