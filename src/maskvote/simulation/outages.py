"""Outages with a duration: a two-state Markov chain whose state depends only on a key and the time."""

import hashlib
import math
import struct

# A step redraws the state with this probability. Shorter steps would approach continuous time more closely.
REDRAW_PROBABILITY = 1 / 8
_STEPS_PER_BLOCK = 16
_KEY, _DRAWS = struct.Struct("<QIq"), struct.Struct(f"<{_STEPS_PER_BLOCK}I")
_REDRAW_LIMIT = REDRAW_PROBABILITY * 2**32
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class OutageProcess:
    """Each index is out for `share` of the time, in outages of `mean_duration_s` on average.

    It has no state, so the outages do not depend on when or how often they are queried. Two runs of one seed
    therefore have the same outages, whatever their round periods, faults and protocols.
    """

    __slots__ = ("_mean_duration_s", "_seed", "_stream")

    def __init__(self, seed: int, stream: bytes, mean_duration_s: float) -> None:
        """Different `stream` names, of at most 16 bytes, give independent processes."""
        self._seed, self._stream, self._mean_duration_s = seed, stream, mean_duration_s

    def is_out(self, index: int, share: float, time_s: float) -> bool:
        if not 0 < share < 1:
            return share >= 1
        block, offset = divmod(self._find_step(index, share, time_s), _STEPS_PER_BLOCK)
        while True:
            for draw in self._draw_block(index, block)[offset::-1]:
                if draw < _REDRAW_LIMIT:
                    return draw < share * _REDRAW_LIMIT
            block, offset = block - 1, _STEPS_PER_BLOCK - 1

    def find_end_s(self, index: int, share: float, time_s: float, limit_s: float) -> float:
        """Return the end of the outage that contains `time_s`, or `limit_s` if that is earlier."""
        step = self._find_step(index, share, time_s) if share < 1 else 0
        while share < 1 and self._get_start_s(index, share, step + 1) < limit_s:
            block, offset = divmod(step + 1, _STEPS_PER_BLOCK)
            for draw in self._draw_block(index, block)[offset:]:
                step += 1
                if share * _REDRAW_LIMIT <= draw < _REDRAW_LIMIT:
                    # The margin keeps a rounded time within the step.
                    return min(self._get_start_s(index, share, step + 0.01), limit_s)
        return limit_s

    def _get_step_s(self, share: float) -> float:
        """An outage ends in a step with probability REDRAW_PROBABILITY * (1 - share)."""
        return self._mean_duration_s * REDRAW_PROBABILITY * (1 - share)

    def _find_step(self, index: int, share: float, time_s: float) -> int:
        """Each index has its own phase, or many outages would end at the same instant."""
        return math.floor(time_s / self._get_step_s(share) + index * _GOLDEN_RATIO % 1)

    def _get_start_s(self, index: int, share: float, step: float) -> float:
        return (step - index * _GOLDEN_RATIO % 1) * self._get_step_s(share)

    def _draw_block(self, index: int, block: int) -> tuple[int, ...]:
        key = _KEY.pack(self._seed, index, block % 2**63)
        return _DRAWS.unpack(hashlib.blake2b(key, person=self._stream).digest())
