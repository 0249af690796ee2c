"""P6 and P13 from the independent meter, and the uniqueness of the sensors' nonces."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.simulation.history.loading import History, Rows, Violation
from maskvote.simulation.history.records import HEADER_SIZE_BYTES, RunStarted
from maskvote.simulation.scenario import SLOW_RATE_DIVISOR

WINDOW_LENGTH_S = 3600


@dataclass(frozen=True)
class Airtime:
    """Radio seconds: `by_datagram` for each row of that table; the others by sensor, with listening."""

    by_datagram: NDArray[np.float64]
    total: NDArray[np.float64]
    worst_hour: NDArray[np.float64]


def compute_airtimes_s(
    datagrams: Rows, bits_per_second: float, slow_sensors: Sequence[int]
) -> NDArray[np.float64]:
    airtimes_s = 8 * (datagrams["size_bytes"] + np.int64(HEADER_SIZE_BYTES)) / bits_per_second
    airtimes_s[np.isin(datagrams["sensor"], slow_sensors)] *= SLOW_RATE_DIVISOR
    return np.asarray(airtimes_s)


def measure_airtime(
    history: History, bits_per_second: float, sensor_count: int, slow_sensors: Sequence[int] = ()
) -> Airtime:
    """A window includes both of its ends."""
    datagrams, listening = history.tables["datagrams"], history.tables["listening"]
    by_datagram = compute_airtimes_s(datagrams, bits_per_second, slow_sensors)
    sensors = np.concatenate([datagrams["sensor"], listening["sensor"]]).astype(np.int64)
    seconds = np.concatenate([by_datagram, listening["duration_s"]])
    times_s, ranks = np.unique(
        np.concatenate([datagrams["time_s"], listening["time_s"]]), return_inverse=True
    )
    keys = sensors * len(times_s) + ranks
    order = np.argsort(keys, kind="stable")
    last_ranks = np.searchsorted(times_s, times_s + WINDOW_LENGTH_S, "right") - 1
    ends = np.searchsorted(keys[order], (keys + (last_ranks[ranks] - ranks))[order], "right")
    cumulative_ns = np.concatenate([[0], np.cumsum(np.rint(1e9 * seconds[order]).astype(np.int64))])
    total = np.asarray(np.bincount(sensors, seconds, sensor_count), np.float64)
    worst_ns = np.zeros(len(total), np.int64)
    np.maximum.at(worst_ns, sensors[order], cumulative_ns[ends] - cumulative_ns[:-1])
    return Airtime(by_datagram, total, worst_ns / 1e9)


def check_budget(run: RunStarted, airtime: Airtime) -> Iterator[Violation]:
    offenders = np.flatnonzero(airtime.worst_hour > run.seconds_per_hour * (1 + 1e-12))
    if len(offenders):
        worst = int(airtime.worst_hour.argmax())
        yield Violation(
            "P6",
            f"{len(offenders)} sensors exceeded the budget of {run.seconds_per_hour:g} s; "
            f"sensor {worst} used {airtime.worst_hour[worst]:.3f} s in one hour",
        )


def measure_duty_cycles(transmissions: Rows, bits_per_second: float) -> NDArray[np.float64]:
    """Return each gateway's highest share of any hour, summed over its channels.

    A window has the whole of each transmission that overlaps it.
    """
    rows = transmissions[np.lexsort((transmissions["time_s"], transmissions["gateway"]))]
    gateways, first_rows = np.unique(rows["gateway"], return_index=True)
    duty_cycles = np.zeros(int(gateways.max(initial=0)) + 1)
    for gateway, own in zip(gateways, np.split(rows, first_rows[1:]), strict=False):
        durations_s = 8 * (own["size_bytes"] + np.int64(HEADER_SIZE_BYTES)) / bits_per_second
        ends = np.searchsorted(own["time_s"], own["time_s"] + durations_s + WINDOW_LENGTH_S)
        cumulative_s = np.concatenate([[0], np.cumsum(durations_s)])
        duty_cycles[gateway] = (cumulative_s[ends] - cumulative_s[:-1]).max() / WINDOW_LENGTH_S
    return duty_cycles


def check_duty_cycles(limit: float, duty_cycles: NDArray[np.float64]) -> Iterator[Violation]:
    """A `limit` of 1 also allows several channels at once."""
    for gateway in np.flatnonzero((duty_cycles > limit * (1 + 1e-9)) & (limit < 1)).tolist():
        yield Violation(
            "P13",
            f"gateway {gateway} transmitted for {duty_cycles[gateway]:.3%} of one hour; "
            f"its duty cycle is {100 * limit:g}%",
        )


def check_nonces(history: History) -> Iterator[Violation]:
    """A sensor must never use one sequence number twice under one OSCORE context.

    A reply is encrypted with its request's nonce, so a gateway must never answer one request twice.
    """
    for sensor, gateway in history.tables["second_replies"][:1].tolist():
        yield Violation("nonce", f"gateway {gateway} encrypted two replies to one request of sensor {sensor}")
    rows = history.tables["nonces"]
    pairs = rows["sensor"].astype(np.uint64) << np.uint64(16) | rows["gateway"]
    digests = (
        rows["context"]
        + pairs * np.uint64(0x9E3779B97F4A7C15)
        + rows["sequence"] * np.uint64(0xC2B2AE3D27D4EB4F)
    )
    ordered = np.sort(digests)
    suspects = rows[np.isin(digests, ordered[1:][ordered[1:] == ordered[:-1]])]
    distinct, counts = np.unique(suspects, return_counts=True)
    for row in distinct[counts > 1][:1]:
        sensor, gateway, _, sequence_number = row.item()
        description = f"sensor {sensor} used sequence number {sequence_number} twice with gateway {gateway}"
        yield Violation("nonce", f"{description}; {(counts > 1).sum()} nonces were repeated")
