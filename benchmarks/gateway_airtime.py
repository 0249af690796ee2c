"""Splits the hours and the gateways' transmissions of finished `simulate` or `load-test` runs by phase.

python -m benchmarks.gateway_airtime DIR...

First contact includes round 1, and the rollout ends when 99% of the sensors hold the release.
"""

import json
import sys
from pathlib import Path

import numpy as np

from maskvote.protocol.config import read_toml
from maskvote.simulation.cluster.shared_state import START_TIME_S
from maskvote.simulation.history.loading import History, Rows, load_history
from maskvote.simulation.history.records import HEADER_SIZE_BYTES, RolloutEnded


def find_round_start_s(history: History, round_number: int) -> float:
    return float(history.tables["datagrams"]["time_s"][history.datagram_rounds >= round_number].min())


def print_phases(directory: Path) -> None:
    summary, history = json.loads((directory / "summary.json").read_text()), load_history(directory)
    scenario, tables = read_toml(directory / "resolved-scenario.toml"), history.tables
    bounds_s = [
        START_TIME_S,
        find_round_start_s(history, 2),
        history.find_record(RolloutEnded).start_s,
        START_TIME_S + summary["schedules"][0]["start_s"] + summary["training_duration_s"],
    ]

    def sum_airtimes_s(rows: Rows) -> np.ndarray:
        sizes_bytes = rows["size_bytes"] + float(HEADER_SIZE_BYTES)
        return (
            8
            * np.histogram(rows["time_s"], bounds_s, weights=sizes_bytes)[0]
            / scenario["radio"]["bits_per_second"]
        )

    sent = tables["transmissions"]
    gateway_s = sum_airtimes_s(sent[sent["gateway"] == np.bincount(sent["gateway"]).argmax()])
    print(
        f"{directory}: {summary['training_duration_s'] / 3600:.2f} h, {summary['radio_seconds_mean']:.2f} s "
        f"per sensor, worst hour of a gateway {summary['gateway_duty_cycle_max']:.2%}"
    )
    print("| Phase | Hours | Busiest gateway, s | Its duty cycle |\n|---|---|---|---|")
    phases = "first contact", "rounds", "rollout"
    for phase, duration_s, airtime_s in zip(phases, np.diff(bounds_s), gateway_s, strict=True):
        print(f"| {phase} | {duration_s / 3600:.2f} | {airtime_s:.0f} | {airtime_s / duration_s:.1%} |")
    if round_number := scenario["availability"].get("power_cut_round"):
        print_recovery(history, find_round_start_s(history, round_number), summary["sensors"])


def print_recovery(history: History, cut_s: float, sensor_count: int) -> None:
    contacts = history.tables["contacts"][history.tables["contacts"]["time_s"] >= cut_s]
    delays_s = np.full(sensor_count, np.inf)
    np.minimum.at(delays_s, contacts["sensor"], contacts["time_s"] - cut_s)
    for share in (0.5, 0.9, 0.99, 1):
        delay_h = np.quantile(delays_s, share, method="higher") / 3600
        print(f"{share:.0%} of the sensors had a reply {delay_h:.1f} h after the power cut")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print_phases(Path(argument))
