"""Times the learning steps of one round at full size, on one core, and prints the size of each message.

python -m benchmarks.round_passes --sensors 200000 --districts 400
"""

import argparse
import time
from collections import defaultdict

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from maskvote.aggregation import rounds
from maskvote.aggregation.round_messages import split_probes
from maskvote.model.settings import create_settings
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.simulation.scenario import draw_district_sizes
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.training.vote import encode_votes

ROUND_COUNT = 6


def run_benchmark(sensor_count: int, district_count: int) -> None:
    trusted = generate_fleet_data(DEFAULT_FAMILY, 0, [10] * 6, test_clips_per_sensor=1).trusted
    settings = create_settings(trusted, 0)
    sizes = draw_district_sizes(0, sensor_count, district_count, spread=1.2, max_size=7000)
    sensor_districts = np.repeat(np.arange(district_count), sizes)
    rosters = np.split(np.arange(sensor_count), np.cumsum(sizes)[:-1])
    state, rng = (
        rounds.initialize_state(settings, trusted, sensor_count, district_count),
        np.random.default_rng(0),
    )
    durations_s: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(ROUND_COUNT))

    def time_call(function, *arguments):
        start_s = time.process_time()
        result = function(settings, *arguments)
        durations_s[function.__name__][round_number - 1] += time.process_time() - start_s
        return result

    for round_number in range(1, ROUND_COUNT + 1):
        plan = time_call(rounds.prepare_round, state, trusted, round_number)
        votes, histories = {}, {}
        for district, roster in enumerate(rosters):
            positions = np.flatnonzero(rng.random(len(roster)) < 0.6)
            expected = np.zeros((len(positions), settings.weight_count), np.float32)
            payloads = encode_votes(settings, round_number, roster[positions], expected)
            votes[district] = rounds.DistrictVotes(
                round_number, district, roster[positions], positions, payloads
            )
            histories[district] = rounds.get_district_history(state, roster)
        voters = {district: entry.sensor_indexes for district, entry in votes.items()}
        summaries = {d: time_call(rounds.summarize_district, plan, histories[d], votes[d]) for d in votes}
        probes = time_call(rounds.build_probes, state, plan, summaries, voters)
        tallies = {d: time_call(rounds.filter_district, plan, histories[d], probes, votes[d]) for d in votes}
        state, _, voter_scores = time_call(
            rounds.decide_round, state, plan, probes, tallies, voters, sensor_districts, trusted
        )
        state = rounds.record_voters(state, voter_scores)

    print(
        f"{settings.weight_count} weights, {state.voter_count} votes; CPU ms per round, summed over gateways"
    )
    for name, values in durations_s.items():
        print(f"{name:20} median {1e3 * np.median(values[1:]):7.1f}  worst {1e3 * values[1:].max():7.1f}")
    messages = {
        "plan": [rounds.get_public_plan(plan)],
        "summary": summaries.values(),
        "probes": split_probes(rounds.get_public_probes(probes), sensor_districts, district_count),
        "tally": tallies.values(),
        "voter scores": [voter_scores],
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
    options = parser.parse_args()
    with threadpool_limits(1):
        run_benchmark(options.sensors, options.districts)
