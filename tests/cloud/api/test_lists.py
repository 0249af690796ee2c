"""Each list's pages and filters, over HTTPS."""

import http.client
import json
import re
import ssl
from contextlib import closing
from functools import partial

import msgspec
import pytest

from maskvote.cloud.api.client import Request
from maskvote.cloud.api.sensor_lookup import fetch_sensor_rows
from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import CLOUD_SERVER_NAME
from maskvote.errors import InputError
from maskvote.protocol.config import split_address
from tests.provisioning.running_cluster import RunningCluster, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with RunningCluster(tmp_path_factory.mktemp("lists") / "cluster", round_period_s=600.0) as cluster:
        names, starts_s = ["s2-0", "s0-1", "s1-0"] * 3, [1_700_000_000 + 100 * row for row in range(9)]
        ranges = commands.LabelRanges(starts_s, [start_s + 10 for start_s in starts_s], [1] * 9)
        for command in (
            commands.Pause(),
            commands.RevokeSensors(["s0-0"]),
            commands.RevokeSensors(["s1-1"]),
            commands.ImportLabels(names, ranges),
            commands.EnrollSensors(["a", "b"], ["d0", "d1"]),
            commands.EnrollOperator("guest", "read-only", 0),
            commands.EnrollOperator("second", "administrator", 0),
        ):
            cluster.client.run_command(command, is_immediate=True)
        yield cluster


def send_request(cluster, target):
    """Return the JSON and the `Link` header, or None while the node cannot answer."""
    bundle = cluster.client.config_file.parent
    context = ssl.create_default_context(cafile=bundle / "root.crt")
    context.load_cert_chain(bundle / "operator.crt", bundle / "operator.key")
    with closing(http.client.HTTPConnection(*split_address(cluster.client.addresses[0]))) as connection:
        connection.connect()
        connection.sock = context.wrap_socket(connection.sock, server_hostname=CLOUD_SERVER_NAME)
        connection.request("GET", target)
        response = connection.getresponse()
        body = json.loads(response.read())
    assert response.status in (200, 503), body
    return (body, response.getheader("Link")) if response.status == 200 else None


def fetch_pages(cluster, target):
    pages = []
    while target:
        page, link = wait_until(partial(send_request, cluster, target), target)
        pages.append(page)
        target = link and re.fullmatch(r'<(.+)>; rel="next"', link)[1]
    return pages


@pytest.mark.parametrize(
    ("query", "field", "is_history"),
    [
        ("rounds?", None, True),
        ("audit?", None, True),
        ("audit?action=revoke_sensors&", None, True),
        ("votes?sensor=s0-1&", "votes", True),
        ("districts?", None, False),
        ("operators?", None, False),
        ("sensors?", "names", False),
        ("sensors?revoked=0&district=d0&", "indexes", False),
        ("labels?", None, False),
        ("labels?first_sensor=s1-0&", None, False),
        ("evaluation?", "districts", False),
        ("label-progress?", "districts", False),
        ("pair-keys?", None, False),
    ],
)
def test_pages_add_up_to_the_whole_list(cluster, query, field, is_history):
    (whole,) = fetch_pages(cluster, f"/v1/{query}")
    expected = whole[field] if field else whole
    assert len(expected) > 1
    for limit in (1, 2, len(expected)):
        pages = [page[field] if field else page for page in fetch_pages(cluster, f"/v1/{query}limit={limit}")]
        assert len(pages) == -(-len(expected) // limit)
        assert [row for page in (pages[::-1] if is_history else pages) for row in page] == expected


def test_filters_select_the_matching_rows(cluster):
    def list_values(path, column, field=None, **query):
        view = cluster.client.get_json(path, query)
        return [row[column] for row in (view[field] if field else view)]

    assert list_values("rounds", "source", source="revoke_sensors") == ["revoke_sensors"] * 2
    assert list_values("audit", "action", action="pause", operator="admin") == ["pause"]
    assert list_values("audit", "action", operator="guest") == []
    assert list_values("votes", "round", "votes", sensor="a", outcome="counted") == []
    assert list_values("districts", "district_id", gateway=0) == ["d0", "d2"]
    assert list_values("districts", "district_id", district="D1") == ["d1"]
    assert list_values("operators", "name", role="read-only") == ["guest"]
    assert list_values("labels", "sensor_id", district="d1") == ["s1-0"] * 3
    for path in ("evaluation", "label-progress"):
        assert list_values(path, "district_id", "districts", district="d2") == ["d2"]
    assert cluster.client.get_json("sensors", {"revoked": 1})["names"] == ["s0-0", "s1-1"]
    assert cluster.client.get_json("sensors", {"sensor": "B"})["indexes"] == [7]
    rows = cluster.run_json("sensors", "list", "--district", "d1", "--revoked")
    assert [(row["sensor_id"], row["index"]) for row in rows] == [("s1-1", 3)]


@pytest.mark.parametrize(
    ("path", "name"),
    [("sensors", "district"), ("sensors", "revoked"), ("rounds", "source"), ("audit", "action")],
)
def test_unknown_filter_value_is_refused(cluster, path, name):
    with pytest.raises(InputError, match=f"{name}.*'other'"):
        cluster.client.get_json(path, {name: "other"})


def test_lookup_returns_the_enrolled_sensors_in_any_number_of_batches(cluster, monkeypatch):
    monkeypatch.setattr("maskvote.cloud.api.sensor_lookup.LOOKUP_BATCH_SIZE", 2)
    rows = fetch_sensor_rows(cluster.client, [" B", "absent", "s0-0"], [0, 8, 2])
    assert sorted(rows) == [("b", 7, 1, False, 0), ("s0-0", 0, 0, True, 0), ("s1-0", 2, 1, False, 0)]
    with pytest.raises(InputError, match="indexes"):
        cluster.client.send_request(
            Request("POST", "/v1/sensor-lookup", body=msgspec.json.encode({"indexes": [-1]}))
        )
