"""The rosters and keys of the districts that a gateway serves."""

import itertools

import numpy as np

from maskvote.protocol.backhaul_messages import DistrictAssignment
from maskvote.protocol.keys import PAIR_KEY_SIZE_BYTES, get_gateway_name


class ServedDistrict:
    """A sensor's position is its row in the roster."""

    def __init__(self, assignment: DistrictAssignment, gateway_index: int) -> None:
        self.index = assignment.index
        self.roster = np.frombuffer(assignment.sensor_indexes, "<u4").astype(np.int64)
        self.positions = {
            sensor_index: position for position, sensor_index in enumerate(self.roster.tolist())
        }
        self.is_primary = assignment.district.primary == gateway_index
        self.partner_record = assignment.partner
        partners = [index for index in assignment.district.get_gateways() if index != gateway_index]
        self.partner = get_gateway_name(partners[0]) if partners else None
        self.pair_keys = {
            sensor_index: assignment.pair_keys[start : start + PAIR_KEY_SIZE_BYTES]
            for sensor_index, start in zip(self.positions, itertools.count(0, PAIR_KEY_SIZE_BYTES))
        }
