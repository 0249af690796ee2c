"""The C sensor's scores and votes, against the Python references."""

import numpy as np
import pytest

from maskvote.field.nights import compute_score_bins
from maskvote.model.clips import LabelledClips, decode_clips
from maskvote.model.features import extract_features
from maskvote.model.mask import Publication
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import select_substitute_clips
from maskvote.protocol.releases import Release
from maskvote.protocol.review_messages import RoundKind, Teacher, encode_round_kind
from maskvote.protocol.sensor_messages import Section
from maskvote.protocol.versions import compute_version_hash
from maskvote.protocol.votes import decode_statistics
from maskvote.release.threshold import compute_threshold_statistic
from maskvote.training.local_training import compute_expected_vote, compute_margins
from maskvote.training.review_votes import NO_LABEL, OFFSET_STEP_COUNT, Site, Teachers, compute_review_vote
from maskvote.training.vote import encode_vote
from tests.export.runners import Result
from tests.firmware.board import Status, create_network, get_self_trained_settings
from tests.firmware.layers import (
    UpdateResult,
    encode_release,
    encode_sounds,
    encode_teacher,
    encode_version,
    generate_pcm16,
    get_site_features,
    round_features,
    select_sounds,
    start_layers,
)
from tests.recordings.clip_files import create_model

MAX_RMS_ERROR = 0.001


def commit_balanced_version(network, features, quantile, step_count=1000):
    """Commit a version whose threshold is that quantile of the scores of `features`."""
    network.commit_round()
    levels, step = network.version.publication.levels, network.random.randrange(step_count)
    scores = compute_margins(network.parameters.settings, Publication(levels, 0, 0.0), features)
    network.commit_round(
        publication=Publication(levels, step, float(np.float16(np.quantile(scores, quantile))))
    )
    return network.version.publication


def start_site(network, sensor_index, labels, rng):
    sensor = start_layers(network, sensor_index=sensor_index)
    all_features = get_site_features(network.parameters.settings.scaling.feature_version)
    features = rng.choice(all_features, len(labels), replace=False)
    for row, label in zip(features, labels, strict=True):
        sensor.add_clip(row, label + 1)
    return sensor, features


def check_vote(sensor, expected):
    """Return the bytes after the vote's bits."""
    settings, version = sensor.network.parameters.settings, sensor.network.version
    vote, actual = sensor.compute_vote()
    assert np.sqrt(np.mean((actual - expected) ** 2)) < MAX_RMS_ERROR < 0.01 * np.std(expected)
    assert (vote.round_number, vote.epoch) == (version.number + 1, version.epoch)
    assert vote.base_hash_prefix == compute_version_hash(version)[:2]
    assert vote.payload.startswith(encode_vote(settings, vote.round_number, sensor.sensor_index, actual))
    return vote.payload[settings.vote_size_bytes :]


@pytest.mark.parametrize("label_values", [(0, 1), (0,), (1,), (NO_LABEL, 0, 1)], ids=str)
def test_labelled_vote_agrees(label_values):
    network, rng = create_network(), np.random.default_rng(1)
    labels = np.resize(label_values, 20)
    sensor, features = start_site(network, 70_001, labels, rng)
    publication = commit_balanced_version(network, features, 0.5)
    assert sensor.apply_sections(encode_version(network)) is UpdateResult.ACCEPTED
    substitutes = select_substitute_clips(decode_clips(network.enrollment.shared_clips), 70_001)
    clips = LabelledClips(features, labels == 1).select_rows(labels != NO_LABEL)
    rounded = LabelledClips(round_features(substitutes.features), substitutes.labels)
    assert not check_vote(
        sensor, compute_expected_vote(network.parameters.settings, publication, clips, rounded)
    )


def check_review_vote(network, clip_count, seed, step_count=1000):
    settings, rng, sensor_index = network.parameters.settings, np.random.default_rng(seed), 977 * seed
    labels = np.where(
        rng.random(clip_count) < (0, 0.2, 0.6, 1)[seed % 4], rng.integers(0, 2, clip_count), NO_LABEL
    )
    sensor, features = start_site(network, sensor_index, labels, rng)
    initial = network.enrollment.genesis.publication
    teacher = Teacher(2, commit_balanced_version(network, features, rng.uniform(0.2, 1)))
    publication = commit_balanced_version(network, features, rng.uniform(0.2, 0.8), step_count)
    has_teacher, has_new_sounds = seed % 3 > 0 and not settings.is_self_trained, seed % 5 == 0
    sections = encode_version(network) | encode_teacher(network, teacher)
    sections |= encode_sounds(network, 3) if has_new_sounds else {}
    sections[Section.ROUND] = encode_round_kind(RoundKind(teacher.number * has_teacher, needs_statistic=True))
    assert sensor.apply_sections(sections) is UpdateResult.ACCEPTED

    sounds = select_sounds(network, 3 if has_new_sounds else sensor_index)
    site = Site(sensor_index, features, labels.astype(np.int8), sounds)
    teachers = Teachers(teacher.publication if has_teacher else initial, initial)
    statistic = check_vote(sensor, compute_review_vote(settings, publication, teachers, site))
    expected = compute_threshold_statistic(settings, publication, features, labels == 1)
    assert decode_statistics(statistic).tolist() == pytest.approx([expected], rel=1e-3, abs=1e-4, nan_ok=True)


@pytest.mark.parametrize("clip_count", [*range(4, 34), 45, 46, 47, 56])
def test_review_vote_and_statistic_agree(clip_count):
    check_review_vote(create_network(seed=clip_count), clip_count, seed=clip_count)


@pytest.mark.parametrize("clip_count", [4, 9, 12, 16, 18, 20, 23, 24, 28, 32, 33, 40, 45, 56])
def test_self_trained_vote_on_all_layers_agrees(clip_count):
    network = create_network(settings := get_self_trained_settings(), seed=clip_count)
    assert settings.vote_bit_count == settings.weight_count
    check_review_vote(network, clip_count, seed=clip_count, step_count=2 * OFFSET_STEP_COUNT)


def test_review_vote_agrees_on_the_settings_of_release_0_1_0():
    settings = create_model(feature_version=1, mask_bits_per_weight=3, width=8).settings
    check_review_vote(create_network(settings), clip_count=20, seed=1)


def test_sensor_with_too_few_clips_or_without_the_teacher_does_not_vote():
    sensor, features = start_site(create_network(), 0, [0, 1, 0], np.random.default_rng(0))
    sensor.apply_sections({Section.ROUND: encode_round_kind(RoundKind(0))})
    assert sensor.compute_vote()[0] is None
    sensor.add_clip(features[0])
    assert sensor.compute_vote()[0] is not None
    sensor.apply_sections({Section.ROUND: encode_round_kind(RoundKind(5))})
    assert sensor.compute_vote()[0] is None


@pytest.mark.parametrize("has_release", [False, True])
def test_scores_agree_with_predict(has_release):
    sensor, results = start_layers(network := create_network()), (Result * 2)()
    publication = network.version.publication
    if has_release:
        publication = Publication(bytes(7 * (level > 3) for level in publication.levels), 9, -0.5)
        sensor.apply_sections(encode_release(network, Release(1, publication)))
    clips = [generate_pcm16(seed, 1 + seed / 10) for seed in range(30)]
    model = Model(network.parameters.settings, publication, 0)
    scores, labels = predict_clips(model, extract_features([clip / 32768 for clip in clips], 8000))
    bins = compute_score_bins(scores, publication.threshold)
    for samples, score, is_leak, score_bin in zip(clips, scores, labels, bins, strict=True):
        sensor.set_audio(samples)
        assert sensor.call("probe_score_audio", 8000, results) == score_bin
        assert (results[0].score, results[0].is_leak) == (pytest.approx(score, abs=1e-4), is_leak)
        assert results[1].score == pytest.approx(score, abs=0.02)


@pytest.mark.parametrize(
    ("samples", "sample_rate_hz", "status"),
    [
        ([], 8000, Status.TOO_SHORT),
        ([5] * 8000, 8000, Status.SILENT),
        (range(8000), 16000, Status.UNSUPPORTED_SAMPLE_RATE),
    ],
)
def test_unusable_audio_is_refused(samples, sample_rate_hz, status):
    sensor = start_layers()
    sensor.set_audio(samples)
    assert sensor.call("probe_score_audio", sample_rate_hz, (Result * 2)()) == -status
