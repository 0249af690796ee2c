"""The recipe `self_training`: review rounds on all layers, labelled by the current version."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.model.clips import LabelledClips
from maskvote.model.mask import Publication
from maskvote.model.settings import BIAS_ROW_COUNT, KERNEL_SIZE, TrainingSettings, create_settings
from maskvote.model.specification import compute_specification_hash
from maskvote.simulation.fleet_data import FleetData, generate_fleet_data
from maskvote.training import review_votes, whitening
from maskvote.training.local_training import compute_view_margins
from maskvote.training.pretraining import create_pretrained_settings
from maskvote.training.review_votes import NO_LABEL, Site, Teachers, review_site
from maskvote.training.round_counts import choose_round_counts


@pytest.fixture(scope="module")
def fleet() -> FleetData:
    return generate_fleet_data("builtin", 1, [4], test_clips_per_sensor=2, trusted_clip_count=60)


@pytest.fixture(scope="module")
def trusted(fleet: FleetData) -> LabelledClips:
    return fleet.trusted


@pytest.fixture(scope="module")
def settings(trusted: LabelledClips) -> TrainingSettings:
    return create_pretrained_settings(trusted, 1, width=8, recipe="self_training")


def test_a_vote_covers_all_layers(trusted):
    assert create_settings(trusted, 1, recipe="self_training").vote_size_bytes == 1885
    assert create_settings(trusted, 1, recipe="teacher").vote_size_bytes == 581


def test_only_the_recipe_self_training_is_stored(trusted, settings):
    assert "recipe" not in msgspec.to_builtins(create_settings(trusted, 1, recipe="teacher"))
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(settings), type=TrainingSettings).is_self_trained


def test_a_program_that_ignores_the_recipe_has_another_specification_hash(settings):
    unaware = replace(settings, recipe=msgspec.UNSET)
    assert compute_specification_hash(unaware) != compute_specification_hash(settings)


@pytest.mark.parametrize("stratum_sizes", [(1000, 0, 0), (900, 80, 20), (0, 300, 700)])
def test_all_rounds_are_review_rounds(stratum_sizes):
    assert choose_round_counts(np.array(stratum_sizes), 12, True) == (12, 12)
    total, review = choose_round_counts(np.array(stratum_sizes), None, True)
    assert total == review


def test_the_taps_of_a_convolution_share_one_whitening_block(settings):
    unaware = replace(settings, recipe=msgspec.UNSET)
    pairs = zip(*(whitening.get_whiteners(entry, b"") for entry in (settings, unaware)), strict=True)
    for whitener, full in pairs:
        assert np.array_equal(whitener.right, full.right)
        if whitener.layer_index not in (1, 2, 3):
            assert np.array_equal(whitener.left, full.left)
            continue
        size = (len(whitener.left) - BIAS_ROW_COUNT) // KERNEL_SIZE
        block, rows = whitener.left[:size, :size], np.random.default_rng(0).normal(size=len(whitener.left))
        taps = [block @ tap for tap in np.split(rows[:-BIAS_ROW_COUNT], KERNEL_SIZE)]
        assert whitener.left @ rows == pytest.approx(np.append(taps, 0.3 * rows[-BIAS_ROW_COUNT:]), abs=1e-5)
        assert not np.allclose(block, np.diag(block.diagonal()))


def test_the_current_version_alone_labels_the_clips(fleet, settings):
    site = Site(0, fleet.train[0].features, np.full(len(fleet.train[0]), NO_LABEL, np.int8), b"")
    silent, alarming = (Publication(settings.initial_levels, 0, threshold) for threshold in (1000.0, -1000.0))
    assert review_site(settings, silent, Teachers(alarming, alarming), site).targets.max() < 0.01
    assert review_site(settings, alarming, Teachers(silent, silent), site).targets.min() > 0.9


def label_site(settings, features, step, threshold):
    publication = Publication(settings.initial_levels, step, threshold)
    site = Site(0, features, np.full(len(features), NO_LABEL, np.int8), b"")
    return review_site(settings, publication, Teachers(publication, publication), site).targets


def test_a_run_of_weak_alarms_is_a_leak_only_after_the_first_steps(trusted, settings):
    features = trusted.features[:1, [1, 1]].repeat(8, axis=0)
    score = compute_view_margins(settings, Publication(settings.initial_levels, 0, 0.0), features)[0, 0]
    assert label_site(settings, features, 0, score - 0.7).max() < 0.1
    assert label_site(settings, features, review_votes.OFFSET_STEP_COUNT, score - 0.7).min() > 0.5


@pytest.mark.parametrize(
    "recipe",
    [
        "self_training",
        pytest.param(
            msgspec.UNSET, id="teacher", marks=pytest.mark.xfail(strict=True, reason="README.md#known-issues")
        ),
    ],
)
def test_a_run_of_alarms_that_the_steady_view_contradicts_is_no_leak(trusted, settings, recipe):
    settings = replace(settings, recipe=recipe)
    scores = compute_view_margins(settings, Publication(settings.initial_levels, 0, 0.0), trusted.features)[
        :, 0
    ]
    loud, quiet = trusted.features[[scores.argmax(), scores.argmin()], 0]
    threshold, step = float(scores.max()) - 1, review_votes.OFFSET_STEP_COUNT
    assert label_site(settings, np.tile([loud, quiet], (8, 1, 1)), step, threshold).max() < 0.1
    assert label_site(settings, np.tile([quiet, loud], (8, 1, 1)), step, threshold).min() > 0.5
