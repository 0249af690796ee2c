"""The scenario's random loss, duplication and reordering, which are independent of the channel's load."""

import hashlib
import struct
from typing import NamedTuple

from maskvote.simulation.scenario import RadioTable

_KEY, _DRAWS = struct.Struct("<QIQ"), struct.Struct("<3I")


class Impairment(NamedTuple):
    """A late datagram arrives after the next one in its direction."""

    is_lost: bool = False
    copy_count: int = 1
    is_late: bool = False


_INTACT, _LOST = Impairment(), Impairment(is_lost=True)


def draw_impairment(radio: RadioTable, seed: int, sensor_index: int, datagram_number: int) -> Impairment:
    """`datagram_number` counts the sensor's datagrams in both directions."""
    if not (radio.loss_rate or radio.duplicate_rate or radio.reorder_rate):
        return _INTACT
    digest = hashlib.blake2b(_KEY.pack(seed, sensor_index, datagram_number), digest_size=_DRAWS.size).digest()
    loss, duplicate, reorder = (draw / 2**32 for draw in _DRAWS.unpack(digest))
    if loss < radio.loss_rate:
        return _LOST
    return Impairment(False, 1 + (duplicate < radio.duplicate_rate), reorder < radio.reorder_rate)
