"""No route ignores a part of its request."""

from unittest.mock import MagicMock

import pytest

from maskvote.cloud.api.client import Request
from maskvote.cloud.api.server import list_routes
from maskvote.errors import InputError
from tests.provisioning.running_cluster import RunningCluster


def test_every_route_refuses_input_that_it_would_ignore(tmp_path):
    with RunningCluster(tmp_path / "cluster", districts=("d0", "d1")) as cluster:

        def assert_refusal(pattern, *request):
            with pytest.raises(InputError, match=pattern):
                cluster.client.send_request(Request(*request))

        for route in list_routes(MagicMock(), MagicMock()):
            body = b"{}" if route.method == "POST" else None
            assert_refusal("unknown parameter 'Limit'", route.method, route.path, {"Limit": 1}, body)
            for name in route.parameters:
                assert_refusal("expected one", route.method, f"{route.path}?{name}=1&{name}=2", None, body)
        assert_refusal("no request body", "GET", "/v1/votes", None, b'{"sensor": "s0-0"}')
        assert_refusal("exclude each other", "GET", "/v1/labels", {"sensor": "s0-0", "first_sensor": "s0-1"})
        assert_refusal("take_over = 'true'", "POST", "/v1/commands", {"take_over": "true"}, b"{}")
        assert len(cluster.client.get_view("rounds", list, {"limit": 1})) == 1


def test_only_the_status_and_the_alarms_are_read_without_a_quorum():
    routes = [route for route in list_routes(MagicMock(), MagicMock()) if route.method == "GET"]
    paths = {route.path for route in routes if route.access == "read-only" and not route.needs_catch_up}
    assert paths == {"/v1/alarms", "/v1/alarms.geojson", "/v1/alarm-events", "/v1/events"}
