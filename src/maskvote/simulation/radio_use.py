"""The radio meter's rows, summed by round and by channel."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.simulation.history.checker import Verdict
from maskvote.simulation.history.loading import Rows
from maskvote.simulation.run_plan import RunPlan
from maskvote.simulation.sensor_driver import Period


@dataclass(frozen=True)
class RadioUse:
    """Means per honest sensor. The cumulative ones are by version, and the last includes `rollout_s`.

    `occupancies` has the busiest channel's share of any period: by round, and finally for the rollout. It
    counts colliding datagrams separately, so it can exceed 1.
    """

    cumulative_s: NDArray[np.float64]
    cumulative_listening_s: NDArray[np.float64]
    rollout_s: float
    occupancies: NDArray[np.float64]


def measure_radio_use(
    plan: RunPlan, verdict: Verdict, periods: Sequence[Period], last_number: int
) -> RadioUse:
    is_honest, tables = ~plan.availability.adversary.is_attacker, verdict.history.tables
    round_numbers, starts_s, ends_s = np.reshape(
        [row for row in periods if row.end_s > row.start_s], (-1, 3)
    ).T
    period_rounds = np.minimum(round_numbers, last_number + 1).astype(np.int64)

    def find_periods(rows: Rows) -> NDArray[np.int64]:
        return np.asarray(np.maximum(np.searchsorted(starts_s, rows["time_s"], "right") - 1, 0))

    def average_by_round(rows: Rows, seconds: NDArray[np.float64]) -> NDArray[np.float64]:
        sums = np.bincount(
            period_rounds[find_periods(rows)], seconds * is_honest[rows["sensor"]], last_number + 2
        )
        return np.asarray(sums / max(1, is_honest.sum()))

    def accumulate_rounds(by_round: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.delete(np.cumsum(by_round), last_number)

    datagrams, airtimes_s = tables["datagrams"], verdict.airtime.by_datagram
    listening_s = average_by_round(tables["listening"], tables["listening"]["duration_s"])
    radio_s = average_by_round(datagrams, airtimes_s) + listening_s
    channel_count = plan.scenario.radio.channel_count
    channels = datagrams["gateway"].astype(np.int64) * channel_count + datagrams["sensor"] % channel_count
    cells, cell_indexes = np.unique(channels * len(starts_s) + find_periods(datagrams), return_inverse=True)
    cell_periods, occupancies = cells % max(1, len(starts_s)), np.zeros(last_number + 2)
    shares = np.bincount(cell_indexes, airtimes_s) / (ends_s - starts_s)[cell_periods]
    np.maximum.at(occupancies, period_rounds[cell_periods], shares)
    return RadioUse(
        accumulate_rounds(radio_s), accumulate_rounds(listening_s), float(radio_s[-1]), occupancies
    )
