"""Counts a sensor's operations and memory from the layer shapes, and times the hot paths on one core.

OPENBLAS_NUM_THREADS=1 python benchmarks/learning_costs.py
"""

import itertools
import time
from collections.abc import Callable

import msgspec
import numpy as np

from maskvote.model.scaling import INPUT_COUNT, PATCH_SIZE
from maskvote.model.settings import CALIBRATION_CLIP_COUNT, TrainingSettings, create_settings
from maskvote.protocol.mask_codec import decode_levels, encode_levels
from maskvote.release.gate import split_trusted_clips
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.optimizer import apply_tally, create_publication, initialize_optimizer, prepare_step
from maskvote.training.vote import decode_votes

CLIP_COUNT = 32
JACOBI_SWEEP_COUNT = 8  # assumed; one sweep of an n x n matrix takes 4 n^3 multiplications with its vectors


def print_sensor_costs(settings: TrainingSettings, band_count: int) -> None:
    """Firmware handles one layer at a time, and repeats the passes over the clips for each."""
    shapes = settings.layer_shapes
    positions = [band_count // 2]
    positions += [-(-band_count // 2 ** (index + 2)) for index in range(1, len(settings.channel_counts))] + [
        1,
        1,
    ]
    products = [count * rows * columns for count, (rows, columns) in zip(positions, shapes, strict=True)]
    inference = positions[0] * PATCH_SIZE * INPUT_COUNT + sum(products)
    operations, workspace_floats = 0, 0
    for index, (count, (rows, columns)) in enumerate(zip(positions, shapes, strict=True)):
        passes = (CLIP_COUNT + CALIBRATION_CLIP_COUNT) * (inference + sum(products[index + 1 :]))
        factors = CALIBRATION_CLIP_COUNT * count * (rows**2 + columns**2) // 2
        roots = 4 * JACOBI_SWEEP_COUNT * (rows**3 + columns**3) + 2 * rows * columns * (rows + columns)
        operations += passes + CLIP_COUNT * products[index] + factors + roots
        operations += (
            rows * columns
        ) ** 2 // settings.group_count  # the rotation of the sent half, without an FFT
        # Two packed symmetric factors and the gradient; then eigenvectors, or the buffers of one clip.
        workspace_floats = max(
            workspace_floats, (rows * (rows + 1) + columns * (columns + 1)) // 2 + rows * columns
        )
    eigenvector_floats = max(rows**2 + columns**2 for rows, columns in shapes)
    activation_floats = sum(count * columns for count, (_, columns) in zip(positions, shapes, strict=True))
    clip_floats = positions[0] * INPUT_COUNT + 2 * activation_floats
    resident_bytes = (
        3 * settings.weight_count + settings.vote_size_bytes
    )  # levels, and the vote's permutation
    peak_bytes = 4 * (workspace_floats + max(eigenvector_floats, clip_floats)) + resident_bytes
    print(
        f"{band_count} bands: inference {inference:,} multiplications per clip; "
        f"a round {operations / 1e6:.0f} million, {peak_bytes / 1000:.1f} kB of RAM"
    )


def print_time(name: str, function: Callable[[], object]) -> None:
    durations_s = []
    for _ in range(15):
        start_s = time.perf_counter()
        function()
        durations_s.append(time.perf_counter() - start_s)
    print(f"{name}: median {1000 * np.median(durations_s):.2f} ms")


def run_benchmark() -> None:
    fleet = generate_fleet_data("independent_a", 0, [10], test_clips_per_sensor=1)
    settings, rng = create_settings(fleet.trusted, 0), np.random.default_rng(0)
    for band_count in (64, 80, 128):
        print_sensor_costs(settings, band_count)
    state = initialize_optimizer(settings, fleet.trusted)
    publication = create_publication(settings, state, fleet.trusted)
    tally, probes = rng.normal(size=settings.weight_count), rng.normal(size=(4, settings.weight_count))
    levels = apply_tally(settings, state, tally).levels
    delta = encode_levels(levels, state.levels)
    payloads = rng.integers(0, 256, (1000, settings.vote_size_bytes), np.uint8)
    votes = decode_votes(settings, 1, np.arange(1000), payloads)
    print_time("expected vote", lambda: compute_expected_vote(settings, publication, fleet.train[0]))
    print_time("decode 1,000 votes", lambda: decode_votes(settings, 1, np.arange(1000), payloads))
    print_time("project them on 4 probes", lambda: votes.project(probes))
    print_time("sum them", lambda: votes.sum_rows(np.ones((1, 1000))))
    states = (msgspec.structs.replace(state, step=step) for step in itertools.count())
    print_time("curvature", lambda: prepare_step(settings, next(states), fleet.trusted))
    print_time("optimizer step", lambda: apply_tally(settings, state, tally, trusted=fleet.trusted))
    print_time("pretraining", lambda: initialize_optimizer(settings, split_trusted_clips(fleet.trusted)[0]))
    print_time("threshold", lambda: create_publication(settings, state, fleet.trusted))
    print_time("encode a delta", lambda: encode_levels.__wrapped__(levels, state.levels))
    print_time("decode a delta", lambda: decode_levels.__wrapped__(delta, state.levels, len(levels)))


if __name__ == "__main__":
    run_benchmark()
