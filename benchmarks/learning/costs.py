"""CPU time of each learning step on one core, with the default and the largest set of trusted clips.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.learning.costs
"""

import time

import numpy as np
from msgspec.structs import replace

from maskvote.model.clips import encode_clips
from maskvote.release.computation import ReleaseInputs, compute_release
from maskvote.runtime.allocator import retain_freed_memory
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.optimizer import (
    apply_posterior,
    create_publication,
    initialize_optimizer,
    prepare_step,
)
from maskvote.training.pretraining import create_pretrained_settings
from maskvote.training.vote import decode_votes


def print_time(name, function, repeat_count=15):
    """Call `function` with each repetition's index, and return its last result."""
    durations_s = []
    for index in range(repeat_count):
        start_s = time.process_time()
        result = function(index)
        durations_s.append(time.process_time() - start_s)
    print(f"  {name}: median {1000 * np.median(durations_s):,.1f} ms", flush=True)
    return result


def print_costs(trusted_clip_count):
    print(f"{trusted_clip_count:,} trusted clips at 8 kHz")
    fleet = generate_fleet_data(
        "independent_a", 0, [100], test_clips_per_sensor=1, trusted_clip_count=trusted_clip_count
    )
    trusted, rng = fleet.trusted, np.random.default_rng(0)
    settings = print_time("version 0", lambda _: create_pretrained_settings(trusted, 0), 1)
    state = initialize_optimizer(settings, trusted)
    version = print_time("threshold", lambda _: create_publication(settings, state, trusted))
    print_time(
        "expected vote on 32 clips", lambda _: compute_expected_vote(settings, version, fleet.train[0])
    )
    payloads = rng.integers(0, 256, (1000, settings.vote_size_bytes), np.uint8)
    print_time("decoding 1,000 votes", lambda _: decode_votes(settings, 1, np.arange(1000), payloads))
    print_time("curvature", lambda index: prepare_step(settings, replace(state, step=index), trusted))
    posterior = rng.random(settings.vote_bit_count)
    print_time("optimizer step", lambda _: apply_posterior(settings, state, posterior, trusted))
    print_time("release", lambda _: compute_release(ReleaseInputs(settings, state, encode_clips(trusted))), 1)


if __name__ == "__main__":
    retain_freed_memory()
    for count in (400, 5000):
        print_costs(count)
