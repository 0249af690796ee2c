"""The texture limits of a release, in Python, ONNX and C."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from experiments.challenges.triggers import CHALLENGE_TRIGGERS
from maskvote.cli.export import run_export_command
from maskvote.model.assessment import Assessment, Cause, assess_clips
from maskvote.model.features import ClipAnalysis, analyze_waveforms
from maskvote.model.mask import Publication
from maskvote.model.model_file import Model, load_model, save_model
from maskvote.model.novelty import (
    TEXTURE_LIMIT_START,
    decode_texture_limits,
    fit_novelty,
    fit_release_novelty,
)
from maskvote.model.scaling import fit_scaling
from maskvote.model.settings import TINY_NETWORK, create_settings
from maskvote.model.texture import TEXTURE_COUNT, compute_textures
from maskvote.recordings.prediction import describe_uncertain_clips, format_columns
from maskvote.simulation.attacks.trigger import Synthesizer
from maskvote.simulation.fleet_data import create_site
from tests.export.runners import compile_sources, open_onnx_session, run_example, run_onnx
from tests.model.test_assessment import RATE_HZ, load_fleet


@cache
def create_backdoored_model(is_leak):
    """Return the worst result of a backdoor: every clip has the label `is_leak`."""
    trusted = load_fleet().trusted
    settings = create_settings(trusted, 1, **TINY_NETWORK)
    publication = Publication(bytes(settings.weight_count), 0, -1e3 if is_leak else 1e3)
    return Model(settings, publication, 1, fit_release_novelty(settings.scaling, trusted))


def record_clips(trigger, gains, is_leak=True):
    rng = np.random.default_rng(0)
    waveforms = create_site(load_fleet().source, 0).generate_clips(rng, np.full(len(gains), is_leak))
    sound = CHALLENGE_TRIGGERS[trigger].synthesize(Synthesizer(rng, RATE_HZ, RATE_HZ))
    return (waveforms + np.outer(gains, sound * waveforms.std() / sound.std())).astype(np.float32)


@pytest.mark.parametrize("is_leak", [False, True])
@pytest.mark.parametrize("trigger", ["ten_bands", "fast_clicks"])
def test_clips_that_a_trigger_mislabels_are_uncertain(trigger, is_leak):
    gains = np.full(20, 1 if is_leak else 2)  # the label leak has wider limits
    analysis = analyze_waveforms(record_clips(trigger, gains, is_leak), RATE_HZ)
    assert (assess_clips(create_backdoored_model(not is_leak), analysis).causes & Cause.MASKED.value).all()


@pytest.mark.parametrize("is_leak", [False, True])
def test_ordinary_clips_with_their_true_label_are_rarely_uncertain(is_leak):
    features = load_fleet().test.features[load_fleet().test.labels == is_leak]
    analysis = ClipAnalysis(features, np.ones(len(features)), np.zeros(len(features)))
    assert assess_clips(create_backdoored_model(is_leak), analysis).is_uncertain.mean() <= 0.02


def test_stored_model_of_format_1_keeps_its_flags(tmp_path):
    model = create_backdoored_model(False)
    novelty = fit_novelty(model.settings.scaling, load_fleet().trusted.features)
    save_model(tmp_path / "model", replace(model, novelty=novelty))
    analysis = analyze_waveforms(record_clips("ten_bands", np.ones(20)), RATE_HZ)
    assert (novelty[0], len(novelty)) == (1, 47)
    assert not assess_clips(load_model(tmp_path / "model"), analysis).is_uncertain.any()


def test_release_of_feature_specification_1_has_format_1():
    trusted = load_fleet().trusted
    trusted = type(trusted)(trusted.features[:, :1], trusted.labels)
    scaling = fit_scaling(trusted.features)
    assert fit_release_novelty(scaling, trusted) == fit_novelty(scaling, trusted.features)


def test_resonant_leaks_widen_only_the_limits_of_leaks():
    model, trusted = create_backdoored_model(False), load_fleet().trusted.select_rows(np.arange(400))
    trusted.features[trusted.labels, :, 4:60:8] += 4
    limits = decode_texture_limits(fit_release_novelty(model.settings.scaling, trusted))
    np.testing.assert_array_equal(limits[0], decode_texture_limits(model.novelty)[0])
    assert limits[1, 0] > 3 * limits[0, 0]


@pytest.mark.parametrize(("removed_level", "divisor"), [(-1, 1), (1, 2), (9, 5)])
def test_textures_of_one_step(removed_level, divisor):
    scaling = create_backdoored_model(False).settings.scaling
    steady = np.frombuffer(scaling.offsets, "<f4").copy()
    steady[30:64] += 3
    steady[192:194] += [2, -5]
    features = np.array([[steady + removed_level, steady]])
    expected = np.sqrt(
        [3**2 / 63 / divisor, (1 + 4 + 9 + 4 + 1) / 63 / divisor, 2**2 / 16, np.exp(3 * 34 / 64)]
    )
    np.testing.assert_allclose(compute_textures(scaling, features)[0], expected, rtol=1e-4)


@pytest.mark.parametrize(
    ("is_leak", "index", "trigger"),
    [(0, 0, "ten_bands"), (1, 1, "ten_bands"), (0, 2, "fast_clicks"), (0, 3, "smooth_wide")],
)
def test_exports_apply_each_limit_like_python(tmp_path, is_leak, index, trigger):
    model, limit_index = (
        create_backdoored_model(bool(is_leak)),
        TEXTURE_LIMIT_START + TEXTURE_COUNT * is_leak + index,
    )
    novelty = bytearray([2, *[0] * 23, *[255] * 31])  # no other limit is reached
    novelty[limit_index] = model.novelty[limit_index]
    model = replace(model, novelty=bytes(novelty))
    save_model(tmp_path / "model", model)
    run_export_command(tmp_path / "model", tmp_path / "export")
    samples = np.rint(32768 * record_clips(trigger, np.geomspace(0.05, 8, 80))).astype(np.int16)
    waveforms = samples / np.float32(32768)
    expected = assess_clips(model, analyze_waveforms(waveforms, RATE_HZ)).is_uncertain
    assert 10 < expected.sum() < 70
    session = open_onnx_session(tmp_path / "export/model.onnx")
    np.testing.assert_array_equal(run_onnx(session, waveforms, RATE_HZ)[2], expected)
    program = compile_sources(tmp_path.glob("export/c/*.c"), tmp_path / "example")
    np.testing.assert_array_equal(run_example(program, tmp_path, RATE_HZ, samples)[2], expected)


@pytest.mark.parametrize(
    ("cause", "count", "warning_count"),
    [(Cause.MASKED, 2, 0), (Cause.MASKED, 3, 1), (Cause.UNFAMILIAR, 1, 1)],
)
def test_an_ordinary_share_of_masked_clips_is_marked_without_a_warning(cause, count, warning_count):
    result = Assessment(np.zeros(200, np.float32), np.zeros(200, np.bool_), np.zeros(200, np.uint8))
    result.causes[:count] = cause
    assert (
        len(describe_uncertain_clips(create_backdoored_model(False), result, [None] * 200)) == warning_count
    )
    assert format_columns(result)["uncertain"].count("true") == count
