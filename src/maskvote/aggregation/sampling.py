"""Which votes a gateway reveals to the cloud. No sensor can predict the choice, and no gateway makes it."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.model.public_random import generate_words
from maskvote.training.cohort import Indexes


class SamplePlan(msgspec.Struct, frozen=True, array_like=True):
    key: int
    share: float

    def mark_revealed(self, sensor_indexes: Indexes) -> NDArray[np.bool_]:
        if self.share >= 1:
            return np.ones(len(sensor_indexes), np.bool_)
        return np.asarray(generate_words(self.key, sensor_indexes) < np.uint64(self.share * 2**64))
