"""Splits the radio time of finished `simulate` or `load-test` runs by the kind of wake.

python -m benchmarks.radio_costs DIR...

The meter sees only encrypted datagrams, so a wake is classified by their sizes. That requires votes that fit
one datagram. The means include the attackers.
"""

import json
import sys
from pathlib import Path

import numpy as np

from maskvote.simulation.history.loading import load_history
from maskvote.simulation.history.records import HEADER_SIZE_BYTES

BYTES_PER_SECOND = 2500
MAX_GAP_S = 25  # between the datagrams of one wake
MAX_POLL_DATAGRAM_BYTES = 150
VOTE_OVERHEADS_BYTES = range(23, 28)
KINDS = ("first contact", "idle poll", "version and vote", "release")
SUMMARY_KEYS = (
    "balanced_accuracy",
    "delayed_rounds",
    "radio_seconds_mean",
    "radio_seconds_max",
    "radio_seconds_worst_hour",
    "listening_seconds_mean",
    "channel_occupancy_max",
    "rollout_channel_occupancy",
    "training_duration_s",
)


def print_costs(directory: Path) -> None:
    summary = json.loads((directory / "summary.json").read_text())
    print(directory, *(f"{key}={summary[key]:.4g}" for key in SUMMARY_KEYS if summary.get(key) is not None))
    rows = load_history(directory).tables["datagrams"]
    rows = rows[np.lexsort((rows["time_s"], rows["sensor"]))]
    is_first = np.diff(rows["sensor"].astype(int), prepend=-1) > 0
    starts_wake = is_first | (np.diff(rows["time_s"], prepend=0) > MAX_GAP_S)
    wakes, sizes = np.cumsum(starts_wake) - 1, rows["size_bytes"].astype(int)
    is_vote = np.isin(sizes + -summary["vote_bit_count"] // 8, VOTE_OVERHEADS_BYTES)
    has_vote, has_download = (
        np.bincount(wakes, flags) > 0 for flags in (is_vote, sizes > MAX_POLL_DATAGRAM_BYTES)
    )
    kinds = np.select([has_vote, has_download, is_first[starts_wake]], [2, 3, 0], 1)
    wake_counts = np.bincount(kinds, minlength=len(KINDS))
    total_bytes = np.bincount(kinds[wakes], sizes + HEADER_SIZE_BYTES, len(KINDS))
    print("| Wake | Per sensor | Bytes each | Seconds per sensor |\n|---|---|---|---|")
    for kind, count, size_bytes in zip(KINDS, wake_counts, total_bytes, strict=True):
        seconds = size_bytes / BYTES_PER_SECOND / is_first.sum()
        print(f"| {kind} | {count / is_first.sum():.2f} | {size_bytes / max(1, count):.0f} | {seconds:.2f} |")
    print(f"Transmissions per vote: {is_vote.sum() / has_vote.sum():.2f}\n")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print_costs(Path(argument))
