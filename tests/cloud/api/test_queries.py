import asyncio
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np

from maskvote.aggregation.rule_state import SENSOR_DTYPE, decode_rule_state, encode_rule_state
from maskvote.cloud.api.queries import find_suspects
from maskvote.model.settings import TINY_NETWORK, create_settings
from maskvote.protocol.registry import create_fleet
from maskvote.provisioning.cluster import create_ring_districts
from tests.provisioning.running_cluster import create_trusted_clips


def test_suspects_are_named_ranked_and_exclude_revoked_sensors():
    settings = create_settings(create_trusted_clips(), 1, **TINY_NETWORK)
    records = np.zeros(4, SENSOR_DTYPE)
    records["index"], records["vote_count"] = range(4), 20
    records["distrust"], records["deviation"] = [0.9, 0, 1, 0.98], [15, 1, 15, 15]
    rule_state = encode_rule_state(replace(decode_rule_state(b"", settings.vote_bit_count), sensors=records))
    state = SimpleNamespace(
        sensor_names=["a", "b", "c", "d"],
        topology=SimpleNamespace(districts=create_ring_districts(["north", "south"])),
        next_fleet=msgspec.structs.replace(create_fleet(np.array([0, 0, 1, 1])), revoked=bytes([0, 0, 1, 0])),
        parameters=SimpleNamespace(settings=settings),
        learning=SimpleNamespace(rule_state=rule_state),
    )
    suspects = asyncio.run(find_suspects(state, None))
    assert [(row.sensor_id, row.district_id) for row in suspects.sensors] == [("d", "south"), ("a", "north")]
    limited = asyncio.run(find_suspects(state, 1))
    assert (limited.sensor_count, limited.sensors) == (2, suspects.sensors[:1])
