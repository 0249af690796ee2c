"""Runs every fuzz target on its seeds and on a few random edits of them, without Atheris."""

import random

import pytest

from tests.fuzz.all_targets import TARGETS

EDIT_COUNT = 10


@pytest.mark.parametrize("name", TARGETS)
def test_target_holds_for_seeds_and_edited_seeds(name):
    target, rng = TARGETS[name], random.Random(0)
    seeds = target.build_seeds()
    for seed in seeds:
        target.check_input(seed)
    for seed in rng.choices(seeds, k=EDIT_COUNT):
        offset = rng.randint(0, len(seed))
        target.check_input(seed[:offset] + rng.randbytes(rng.randint(0, 4)) + seed[offset + 2 :])
