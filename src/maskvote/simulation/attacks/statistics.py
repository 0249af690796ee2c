"""The numbers that attackers send for the threshold."""

import numpy as np
from numpy.typing import NDArray

from maskvote.release.threshold import MAX_STATISTIC
from maskvote.simulation.attacks.placement import Adversary

ALARM_RAISING_KINDS = ("site_alarms", "persistent_noise", "label_flip", "all_ones")


def forge_statistics(
    adversary: Adversary, round_number: int, sensor_indexes: NDArray[np.int64], honest: NDArray[np.floating]
) -> NDArray[np.float16]:
    """Return float16[n]. Attackers push the threshold down if their kind raises alarms, and else up."""
    statistics = honest.astype(np.float16)
    for team in adversary.teams:
        if team.attack.strength:
            sign = -1 if team.attack.kind in ALARM_RAISING_KINDS else 1
            statistics[np.isin(sensor_indexes, team.select_active_sensors(round_number))] = (
                sign * MAX_STATISTIC
            )
    return statistics
