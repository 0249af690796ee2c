"""How much disagreement with the trusted clips a round tolerates.

Honest sensors on pipes that those clips lack drift, and harm them slightly, as a weak attack does. The two
differ only in how many they are: attackers have at most a tenth of the sensors, or a few gateways.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.probes import PENALTY_SIGNS
from maskvote.aggregation.rule_state import Records
from maskvote.model.network import Floats
from maskvote.training.cohort import STRATUM_COUNT, Indexes


@dataclass(frozen=True)
class Tolerance:
    """`allowances` float32[FIXED_PROBE_COUNT] follow the mean harm and drift that `common_share` of the fleet
    reaches. `is_small_stratum` bool[STRATUM_COUNT] marks the strata whose majority could be attackers."""

    allowances: Floats
    is_small_stratum: NDArray[np.bool_]


def compute_tolerance(config: RuleConfig, records: Records, sensor_cells: Indexes) -> Tolerance:
    """The share must hold by districts, of which lying gateways have few, and by sensors, of which the
    attackers in small districts have few. `records` has one row per district."""
    sizes = np.bincount(sensor_cells[sensor_cells >= 0], minlength=len(records) * STRATUM_COUNT)
    sizes = sizes.reshape(-1, STRATUM_COUNT)
    vote_counts = records["vote_count"].astype(np.float32)[:, None]
    scores = PENALTY_SIGNS * np.column_stack([records["benefit"], records["drift"]])
    scores *= vote_counts / (vote_counts + config.prior_vote_count)
    quantiles = [
        np.quantile(scores, 1 - config.common_share, axis=0, weights=weights + 1e-9, method="inverted_cdf")
        for weights in (sizes.any(axis=1), sizes.sum(axis=1))
    ]
    return Tolerance(
        np.clip(config.allowance_gain * np.min(quantiles, axis=0), 0, 2 * config.harm_score).astype(
            np.float32
        ),
        sizes.sum(axis=0) < config.common_share * sizes.sum(),
    )
