"""Fetches the registry's rows of some sensors, at a cost that follows their number and not the fleet's."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec

from maskvote.cloud.api.client import LOOKUP_PATH, ApiClient, Request
from maskvote.cloud.api.views import SensorLookup, SensorTable

# A name's JSON has at most 803 bytes, and the server accepts 5 MiB.
LOOKUP_BATCH_SIZE = 5000


class SensorRow(NamedTuple):
    name: str
    sensor_index: int
    district: int
    is_revoked: bool
    key_generation: int


def iterate_sensor_rows(table: SensorTable) -> Iterator[SensorRow]:
    return map(SensorRow, table.names, table.indexes, table.districts, table.revoked, table.key_generations)


def fetch_sensor_rows(
    client: ApiClient, names: Sequence[str] = (), indexes: Sequence[int] = ()
) -> list[SensorRow]:
    """Return the enrolled ones among these sensors, and those with another spelling of one of `names`."""
    rows: dict[int, SensorRow] = {}
    for start in range(0, max(len(names), len(indexes)), LOOKUP_BATCH_SIZE):
        batch = slice(start, start + LOOKUP_BATCH_SIZE)
        body = msgspec.json.encode(SensorLookup(list(names[batch]), list(indexes[batch])))
        reply = client.select_and_send(Request("POST", LOOKUP_PATH, body=body))
        table = msgspec.json.decode(reply, type=SensorTable)
        rows.update(zip(table.indexes, iterate_sensor_rows(table), strict=True))
    return list(rows.values())
