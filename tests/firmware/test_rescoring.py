"""A later release scores a night by all of its clips, although a full store has kept only a few of them."""

import ctypes
import random

import numpy as np
import pytest

from maskvote.field.nights import compute_score_bins
from maskvote.protocol.reports import THRESHOLD_BIN
from tests.export.runners import Result
from tests.firmware.board import Status, create_network, get_small_settings
from tests.firmware.layers import generate_pcm16, start_layers
from tests.firmware.test_reports import HOUR_S, advance_counter, get_report, set_release

NIGHT_COUNT, CLIP_COUNT, SOUND_COUNT = 8, 20, 40
SOUNDS = [generate_pcm16(seed, 0.13) for seed in range(SOUND_COUNT)]


def record_sound(sensor, index):
    sensor.set_audio(SOUNDS[index])
    result = Result()
    assert sensor.call("maskvote_add_recording", 8000, 0, ctypes.byref(result)) == Status.OK
    return result.score


def start_sensor(threshold):
    sensor = start_layers(create_network(get_small_settings()))
    set_release(sensor, 1, threshold)
    advance_counter(sensor, 7 * HOUR_S)
    return sensor


def record_nights(order, seed):
    """Return the sensor and its threshold. Each night has a random number of clips above it, in `order`."""
    scorer, rng = start_sensor(0.0), random.Random(seed)
    scores = np.array([record_sound(scorer, index) for index in range(SOUND_COUNT)])
    sensor = start_sensor(threshold := float(np.float16(np.median(scores))))
    is_loud = compute_score_bins(scores, threshold) > THRESHOLD_BIN
    loud, quiet = np.flatnonzero(is_loud).tolist(), np.flatnonzero(~is_loud).tolist()
    for night in range(NIGHT_COUNT):
        loud_count = rng.randint(3, CLIP_COUNT - 3)
        indexes = rng.choices(quiet, k=CLIP_COUNT - loud_count) + rng.choices(loud, k=loud_count)
        for index in {"loud_last": indexes, "loud_first": indexes[::-1]}.get(order) or rng.sample(
            indexes, CLIP_COUNT
        ):
            record_sound(sensor, index)
        advance_counter(sensor, 24 * HOUR_S)
        sensor.call("maskvote_update_batches")
        if night % 2:
            sensor.start()
    assert len(sensor.list_clips()) < NIGHT_COUNT * CLIP_COUNT / 2
    return sensor, threshold


def rescore_batches(sensor, number, threshold):
    set_release(sensor, number, threshold)
    sensor.call("maskvote_update_batches")
    report = get_report(sensor)
    assert report.release == number
    return report.batches


@pytest.mark.parametrize(("order", "seed"), [("loud_last", 0), ("loud_first", 1), ("random", 2)])
def test_the_same_model_changes_no_score_and_a_rollback_restores_each_count(order, seed):
    sensor, threshold = record_nights(order, seed)
    batches = get_report(sensor).batches
    assert sum(batch.clip_count for batch in batches) == NIGHT_COUNT * CLIP_COUNT
    assert rescore_batches(sensor, 2, threshold) == batches
    assert not any(batch.positive_count for batch in rescore_batches(sensor, 3, 100.0))
    for restored, batch in zip(rescore_batches(sensor, 4, threshold), batches, strict=True):
        assert restored.positive_count == batch.positive_count
        assert (restored.score_bin > THRESHOLD_BIN) == (batch.score_bin > THRESHOLD_BIN)
