"""A sensor's vote in a review round."""

import itertools

import numpy as np
import pytest
from scipy.special import expit

from maskvote.model.clips import concatenate_clips
from maskvote.model.features import DENSITY_FLOOR, FINE_BAND_COUNT
from maskvote.model.settings import select_enrollment_clips
from maskvote.training import review_votes
from maskvote.training.local_training import compute_margins
from maskvote.training.review_votes import NO_LABEL, Site, Teachers, compute_review_vote, review_site
from maskvote.training.shared_sounds import extract_sounds, select_shared_sounds
from tests.aggregation.fleet_harness import load_fleet, load_genesis


def create_site(features, index=0, labels=None):
    sounds = select_shared_sounds(
        load_genesis()[0].scaling, select_enrollment_clips(load_fleet().trusted), index
    )
    return Site(
        index, features, np.int8(np.full(len(features), NO_LABEL) if labels is None else labels), sounds
    )


def compute_vote(site):
    settings, _, publication = load_genesis()
    return compute_review_vote(settings, publication, Teachers(publication, publication), site)


@pytest.mark.parametrize("seed", range(12))
def test_vote_is_bounded_and_repeatable_for_any_clips_and_labels(seed):
    rng = np.random.default_rng(seed)
    features = rng.choice(load_fleet().test.features, rng.choice([1, 2, 5, 32, 50]))
    if seed % 3 == 0:
        features[::2, :, rng.integers(FINE_BAND_COUNT // 2) : FINE_BAND_COUNT] = np.log(DENSITY_FLOOR)
    site = create_site(features, seed, rng.integers(seed % 3 - 1, 2, len(features)))
    original, vote = features.copy(), compute_vote(site)
    assert vote.dtype == np.float32 and 0 < np.abs(vote).max() <= 1
    assert np.array_equal(vote, compute_vote(site)) and np.array_equal(features, original)


def test_vote_uses_only_the_latest_32_clips():
    features = concatenate_clips(load_fleet().train[:4]).features
    votes = [compute_vote(create_site(features[start:])) for start in (0, -32, -31)]
    assert np.array_equal(votes[0], votes[1]) and not np.array_equal(votes[1], votes[2])


def test_older_labelled_clips_replace_at_most_half_of_the_latest():
    labels = np.int8([1] * 3 + [0] * 20 + [NO_LABEL] * 50)
    assert review_votes.list_reviewed_rows(labels).tolist() == [*range(3), *range(15, 23), *range(52, 73)]


@pytest.mark.parametrize("seed", range(5))
def test_leak_posterior_equals_an_enumeration_of_all_labels(seed):
    margins = np.random.default_rng(seed).normal(0, 2, 2 + 2 * seed).astype(np.float32)
    labels = np.array(list(itertools.product((0, 1), repeat=len(margins))))
    counts, shares = labels.sum(axis=1), review_votes.LEAK_SHARES
    priors = review_votes.TEACHER_PARAMETERS.get_leak_share_prior() @ (
        shares**counts * (1 - shares) ** (len(margins) - counts)
    )
    is_run = ((np.diff(labels, prepend=0) == 1).sum(axis=1) == 1) & (
        counts >= review_votes.TEACHER_PARAMETERS.min_run_length
    )
    priors += review_votes.RUN_PRIOR * is_run / max(1, is_run.sum())
    likelihoods = review_votes.LIKELIHOOD_FLOOR + expit((2 * labels - 1) * margins / review_votes.TEMPERATURE)
    expected = np.average(labels, axis=0, weights=priors * likelihoods.prod(axis=1))
    np.testing.assert_allclose(review_votes.compute_leak_posterior(margins), expected, atol=1e-5)


def test_eight_shared_sounds_take_one_byte_per_used_feature():
    band_count = load_genesis()[0].scaling.band_count
    assert len(create_site(load_fleet().test.features).shared_sounds) == 8 * 2 * (
        band_count + 3 * band_count // 4
    )


def test_site_prior_removes_an_isolated_alarm_and_completes_a_run_of_alarms():
    isolated, frequent = (
        np.float32([margin, *[3] * count, *[-3] * (31 - count)]) for margin, count in ((1, 0), (-0.1, 24))
    )
    assert review_votes.compute_leak_posterior(isolated)[0] < 0.2
    assert review_votes.compute_leak_posterior(np.insert(frequent[1:], 12, frequent[0]))[12] > 0.9


def test_sound_excludes_its_clips_gain_and_slope():
    peak = np.float32(3 * (np.abs(np.arange(80) - 30) < 4))
    clip = np.float32(peak + np.linspace(-1, 2, 80))[None, None]
    np.testing.assert_allclose(extract_sounds(clip, np.zeros(80, np.float32))[0, 0], peak, atol=0.05)


def test_transplanted_leaks_score_higher_than_transplanted_other_sounds():
    (settings, _, publication), margins = load_genesis(), []
    for index, clips in enumerate(load_fleet().train[:20]):
        site = review_site(
            settings,
            publication,
            Teachers(publication, publication),
            create_site(clips.features[~clips.labels], index),
        )
        batch = review_votes.draw_review_batch(settings, 0, site)
        margins.append(
            compute_margins(
                settings,
                publication,
                batch.features[-2 * review_votes.TEACHER_PARAMETERS.transplants_per_class :],
            )
        )
    no_leaks, leaks = np.split(np.array(margins), 2, axis=1)
    assert np.mean(leaks > 0) > np.mean(no_leaks > 0) + 0.3
