"""The C export under AddressSanitizer and UndefinedBehaviorSanitizer, on degenerate clips."""

import subprocess

import numpy as np
import pytest

from maskvote.export.files import export_model
from maskvote.export.vote_vectors import build_training_vectors
from maskvote.model.settings import TINY_NETWORK
from tests.export.runners import OK, SILENT, can_run_sanitizers, compile_sources
from tests.recordings.clip_files import create_model
from tests.toolchains import require_toolchain

SANITIZER_FLAGS = (
    "-O1",
    "-fsanitize=address,undefined,float-cast-overflow,float-divide-by-zero",
    "-fno-sanitize-recover=all",
)
SAMPLE_RATES_HZ = (4000, 5512, 8000, 11025, 12000, 22050, 44100, 48000)
CLIP_COUNT = 64
# It reads the shared clips and then (rate, count, samples) records, and prints each status.
PROGRAM = """
#include <stdio.h>
#include <stdlib.h>
#include "maskvote_vote.h"

static void *read_array(uint32_t *count, size_t item_size)
{
    void *items = fread(count, 4, 1, stdin) ? malloc(*count * item_size) : NULL;
    if (!items || fread(items, item_size, *count, stdin) != *count)
        abort();
    return items;
}

int main(void)
{
    static maskvote_clip clip;
    static maskvote_vote vote;
    float features[MASKVOTE_FEATURE_COUNT];
    uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES];
    uint32_t rate_hz, count, shared_size;
    uint8_t *levels = read_array(&count, 1), *shared = read_array(&shared_size, 1);
    maskvote_begin_vote(&vote, levels, 3);
    while (fread(&rate_hz, 4, 1, stdin)) {
        float *samples = read_array(&count, sizeof(float));
        maskvote_begin_clip(&clip, rate_hz);
        maskvote_add_samples(&clip, samples, count);
        const maskvote_status status = maskvote_finish_clip(&clip, features);
        if (status == MASKVOTE_OK) {
            maskvote_assess_clip(&clip, features, &maskvote_exported_release);
            maskvote_add_vote_clip(&vote, features, false);
        }
        printf("%d\\n", (int)status);
        free(samples);
    }
    printf("%d\\n", (int)maskvote_finish_vote(&vote, shared, shared_size, 5));
    maskvote_encode_vote(vote.values, 1, 5, payload);
    free(levels), free(shared);
    return 0;
}
"""


def generate_degenerate_clip(seed):
    """Return (sample_rate_hz, samples), with a length near a limit or a block's end."""
    rng = np.random.default_rng(seed)
    sample_rate_hz = int(rng.choice(SAMPLE_RATES_HZ))
    count = int(sample_rate_hz * rng.choice([0.05, 0.064, 0.13, 1.024, 1.3])) + rng.integers(1, 4)
    indexes, noise = np.arange(count), rng.uniform(-1, 1, count)
    shapes = (
        noise,
        indexes == rng.integers(count),
        (-1.0) ** indexes,
        np.sin(indexes * rng.uniform(0, np.pi)),
        noise * (indexes < rng.integers(2, 300)),
        noise * np.where(indexes // rng.integers(20, 2000) % 2, 1, 1e-6),
        indexes // rng.integers(1, 100) % 2,
        indexes / count,
    )
    return sample_rate_hz, np.float32(shapes[seed % len(shapes)] * rng.choice([1e-30, 1e-6, 1, 32768]))


def encode_array(array):
    return np.uint32(len(array)).tobytes() + bytes(array)


@pytest.mark.parametrize(
    "network", [TINY_NETWORK, {"width": 32}, {"mask_bits_per_weight": 3, "feature_version": 1}], ids=str
)
def test_degenerate_clips_give_a_vote_without_undefined_behavior(network, tmp_path):
    require_toolchain(can_run_sanitizers(tmp_path, *SANITIZER_FLAGS), "sanitizers that run on this machine")
    export_model(model := create_model(**network), tmp_path, ["c"])
    (tmp_path / "c/example.c").write_text(PROGRAM)
    program = compile_sources(tmp_path.glob("c/*.c"), tmp_path / "program", *SANITIZER_FLAGS)
    vectors = build_training_vectors(model)
    records = [encode_array(vectors["levels"]), encode_array(vectors["shared_clips"])]
    for sample_rate_hz, samples in map(generate_degenerate_clip, range(CLIP_COUNT)):
        records += [np.uint32(sample_rate_hz).tobytes(), encode_array(samples)]
    *clip_statuses, vote_status = map(int, subprocess.check_output(program, input=b"".join(records)).split())
    assert set(clip_statuses) <= {OK, SILENT} and clip_statuses.count(OK) > 0.9 * CLIP_COUNT
    assert vote_status == OK  # Every feature was finite.
