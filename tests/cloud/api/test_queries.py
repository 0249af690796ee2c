import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np

from maskvote.aggregation.history import decode_history
from maskvote.aggregation.rounds import initialize_state
from maskvote.cloud.api.queries import find_suspects
from maskvote.model.settings import TINY_NETWORK, create_settings
from maskvote.protocol.registry import create_fleet
from maskvote.provisioning.cluster import create_ring_districts
from tests.provisioning.running_cluster import create_trusted_clips


def test_suspects_are_named_ranked_and_exclude_revoked_sensors():
    trusted = create_trusted_clips()
    learning = initialize_state(create_settings(trusted, 1, **TINY_NETWORK), trusted, 4, 2)
    history = decode_history(learning.sensor_history).copy()
    history["scored_count"], history["distrust"] = 20, [230, 0, 255, 250]
    history["scores"] = 30
    state = SimpleNamespace(
        sensor_names=["a", "b", "c", "d"],
        topology=SimpleNamespace(districts=create_ring_districts(["north", "south"])),
        next_fleet=msgspec.structs.replace(create_fleet(np.array([0, 0, 1, 1])), revoked=bytes([0, 0, 1, 0])),
        learning=msgspec.structs.replace(learning, sensor_history=history.tobytes()),
    )
    suspects = asyncio.run(find_suspects(state, None))
    assert [(row.sensor_id, row.district_id) for row in suspects.sensors] == [("d", "south"), ("a", "north")]
    limited = asyncio.run(find_suspects(state, 1))
    assert (limited.sensor_count, limited.sensors) == (2, suspects.sensors[:1])
