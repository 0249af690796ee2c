"""Times the learning steps of one round at full size, on one core, and prints the size of each message.

python -m benchmarks.round_passes --sensors 200000 --districts 400 --invited-share 0.005
"""

import argparse
import time
from collections import defaultdict

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from maskvote.aggregation import rounds
from maskvote.model.settings import create_settings
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.simulation.round_runner import RoundVotes, split_votes
from maskvote.simulation.scenario import draw_district_sizes
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.training.cohort import STRATUM_COUNT, build_cohort
from maskvote.training.vote import encode_votes

ROUND_COUNT = 6


def run_benchmark(sensor_count: int, district_count: int, invited_share: float) -> None:
    trusted = generate_fleet_data(DEFAULT_FAMILY, 0, [10] * 6, test_clips_per_sensor=1).trusted
    settings = create_settings(trusted, 0)
    sizes = draw_district_sizes(0, sensor_count, district_count, spread=1.2, max_size=7000)
    cells = STRATUM_COUNT * np.repeat(np.arange(district_count), sizes)
    shares = np.full((district_count, STRATUM_COUNT), invited_share)
    cohort = build_cohort(0, shares, np.ones_like(shares, np.int64), ROUND_COUNT, 1.0)
    state, rule, rng = (
        rounds.initialize_state(settings, trusted),
        rounds.get_rule(settings),
        np.random.default_rng(0),
    )
    durations_s: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(ROUND_COUNT))

    def time_call(function, *arguments):
        start_s = time.process_time()
        result = function(*arguments)
        durations_s[function.__name__][round_number - 1] += time.process_time() - start_s
        return result

    for round_number in range(1, ROUND_COUNT + 1):
        plan = time_call(rounds.prepare_round, settings, state, trusted, round_number, cohort, cells)
        indexes = np.flatnonzero(rng.random(sensor_count) < 0.6 * invited_share)
        payloads = encode_votes(settings, round_number, indexes, np.zeros((1, 1), np.float32))
        votes = split_votes(plan, RoundVotes(indexes, payloads))
        voters = {district: entry.sensor_indexes for district, entry in votes.items()}
        summaries = {d: time_call(rule.summarize_district, plan.message, votes[d]) for d in votes}
        first = time_call(rule.fit_probes, plan, summaries, voters)
        tallies = {
            d: time_call(rule.tally_district, first.shared_probes, first.district_probes[d], votes[d])
            for d in votes
        }
        state, _ = time_call(rounds.complete_round, settings, state, first, tallies, voters)

    print(f"{settings.vote_bit_count} bits, {len(indexes)} votes; CPU ms per round, summed over gateways")
    for name, values in durations_s.items():
        print(f"{name:20} median {1e3 * np.median(values[1:]):7.1f}  worst {1e3 * values[1:].max():7.1f}")
    messages = {
        "plan": [plan.message],
        "summary": summaries.values(),
        "probes": [first.shared_probes + own for own in first.district_probes],
        "tally": tallies.values(),
        "state": [state],
    }
    for name, values in messages.items():
        sizes_bytes = [len(msgspec.msgpack.encode(value)) for value in values]
        print(f"{name:20} mean {np.mean(sizes_bytes):9.0f} B  largest {max(sizes_bytes):9} B")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sensors", type=int, default=200_000)
    parser.add_argument("--districts", type=int, default=400)
    parser.add_argument("--invited-share", type=float, default=0.005)
    options = parser.parse_args()
    with threadpool_limits(1):
        run_benchmark(options.sensors, options.districts, options.invited_share)
