"""Measures how many invited sensors sleep, and how long rounds wait, under random changes of fleet and plan.

Usage: python -m benchmarks.plan_changes [--seed 6001] [--count 8]

The production nodes run on the deterministic network, where no sensor misses a wake. An invited sensor that
does not vote has therefore slept, and a tampered one would have voted in its place.
"""

import argparse
import random

from maskvote.cloud.state import commands
from tests.cloud.review_harness import ReviewCluster

SENSOR_COUNT, COHORT_SIZE, ROUND_COUNT, CHANGE_COUNT = 150, 24, 60, 7
CHANGE_KINDS = ("revoke", "revoke", "label", "label", "label", "cohort", "rounds", "period", "pause")
TIMEOUT_S, PAUSE_S = 600, 10


def run_rounds(cluster: ReviewCluster, round_count: int) -> None:
    expected_count = len(cluster.list_rounds()) + round_count
    cluster.scheduler.run_for(
        TIMEOUT_S,
        lambda: len(cluster.list_rounds()) >= expected_count or not cluster.state.version.is_training,
    )


def apply_change(cluster: ReviewCluster, rng: random.Random, unchanged_indexes: list[int]) -> None:
    kind, sensor_count = rng.choice(CHANGE_KINDS), rng.choice([1, 2, 4, 12])
    indexes = [unchanged_indexes.pop() for _ in range(sensor_count)]
    match kind:
        case "revoke":
            cluster.run_command(commands.RevokeSensors([f"sensor-{index}" for index in indexes]))
        case "label":
            cluster.import_labels(indexes)
        case "cohort":
            cluster.run_command(commands.Configure(cohort_size=rng.choice([18, 22, 24, 27])))
        case "rounds":
            cluster.run_command(commands.Configure(rounds=rng.choice([55, 60, 70])))
        case "period":
            cluster.run_command(commands.Configure(round_period_s=rng.choice([2.0, 3.0])))
        case "pause":
            cluster.run_command(commands.Pause())
            cluster.scheduler.run_for(PAUSE_S)
            cluster.run_command(commands.Resume())


def measure_schedule(seed: int) -> str:
    rng, indexes = random.Random(seed), list(range(SENSOR_COUNT))
    cluster = ReviewCluster(indexes, ROUND_COUNT, SENSOR_COUNT, COHORT_SIZE)
    cluster.import_labels(indexes[::2], is_immediate=True)
    run_rounds(cluster, 3)
    rng.shuffle(indexes)
    start_s, start_count = cluster.scheduler.now_s, len(cluster.list_rounds())
    for _ in range(CHANGE_COUNT):
        apply_change(cluster, rng, indexes)
        run_rounds(cluster, rng.randint(2, 6))
    run_rounds(cluster, 2 * ROUND_COUNT)
    rounds = cluster.list_rounds()[start_count:]
    shares = [int.from_bytes(record.counted).bit_count() / record.invited_count for record in rounds]
    invited_count = sum(record.invited_count for record in rounds)
    return (
        f"seed {seed}: {sum(shares) / len(rounds):.1%} of the invited sensors voted, {min(shares):.0%} in "
        f"the worst round; {invited_count / len(rounds):.1f} invited per round; "
        f"{cluster.scheduler.now_s - start_s:.0f} simulated seconds"
    )


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=6001)
    parser.add_argument("--count", type=int, default=8)
    arguments = parser.parse_args()
    for seed in range(arguments.seed, arguments.seed + arguments.count):
        print(measure_schedule(seed), flush=True)


if __name__ == "__main__":
    run_benchmark()
