import ctypes

import msgspec
import numpy as np
import pytest

from benchmarks.recordings.disturbances import ARTIFACTS, FAULTS, SOUNDS
from maskvote.export.files import export_model
from maskvote.export.onnx_model import build_onnx_model
from maskvote.export.vectors import build_test_vectors
from maskvote.model.assessment import Assessment, Cause, assess_clips
from maskvote.model.features import analyze_waveforms, extract_features
from maskvote.model.model_file import predict_clips
from maskvote.model.novelty import fit_release_novelty
from maskvote.model.settings import TINY_NETWORK
from maskvote.model.sound_history import mark_changed_clips
from tests.export import runners
from tests.export.runners import OK, Firmware, compile_sources, open_onnx_session, run_example, run_onnx
from tests.recordings.clip_files import create_model, generate_samples, generate_trusted_clips

SAMPLES = generate_samples(1, 8000, 1.4)


@pytest.fixture(scope="module", params=[1, 2], ids="specification_{}".format)
def firmware(request, tmp_path_factory):
    model = create_model(feature_version=request.param)
    novelty = fit_release_novelty(model.settings.scaling, generate_trusted_clips((8000,), request.param))
    return Firmware(msgspec.structs.replace(model, novelty=novelty), tmp_path_factory.mktemp("c"))


def analyze_samples(firmware, samples, sample_rate_hz=8000):
    return analyze_waveforms([samples], sample_rate_hz, firmware.model.settings.scaling.feature_version)


def test_block_boundaries_do_not_affect_features(firmware):
    status, features = firmware.extract_features(SAMPLES)
    assert status == OK
    np.testing.assert_array_equal(firmware.extract_features(SAMPLES, block_count=997)[1], features)


@pytest.mark.parametrize(
    ("sample_rate_hz", "duration_s"),
    [
        (1000, 1),
        (1200, 3),
        (7999, 1),
        (8000, 1.024),
        (8000, 1.1519),
        (8000, 1.1521),
        (8000, 300),
        (48000, 0.05),
    ],
)
def test_features_equal_the_reference_at_the_limits(firmware, sample_rate_hz, duration_s):
    samples = generate_samples(2, sample_rate_hz, duration_s)
    status, features = firmware.extract_features(samples, sample_rate_hz)
    assert status == OK
    np.testing.assert_allclose(
        features, analyze_samples(firmware, samples, sample_rate_hz).features[0], atol=1e-3
    )


def test_c_and_onnx_agree_on_disturbed_clips_and_on_every_cause(firmware):
    rng, session = (
        np.random.default_rng(0),
        open_onnx_session(build_onnx_model(firmware.model).SerializeToString()),
    )
    clips = [disturb(SAMPLES, 8000, rng) for disturb in (ARTIFACTS | SOUNDS | FAULTS).values()]
    clips += [np.pad(SAMPLES, 9000), np.pad(SAMPLES[:60], 500), 2.0**31 * SAMPLES, np.diff(SAMPLES, 3)]
    is_in_comb = np.fft.rfftfreq(len(SAMPLES), 1 / 8000) % 400 < 100
    comb = np.fft.irfft(np.fft.rfft(rng.normal(size=len(SAMPLES))) * is_in_comb, len(SAMPLES))
    clips.append(SAMPLES + 3 * SAMPLES.std() / comb.std() * comb)
    found_causes = 0
    for samples in clips:
        expected, result = (
            assess_clips(firmware.model, analyze_samples(firmware, samples)),
            firmware.assess_samples(samples),
        )
        scores, causes = run_onnx(session, np.array([samples], np.float32), 8000, ["scores", "causes"])
        # The empty bands of an upsampled clip hold rounding errors.
        tolerance = 1e-2 if expected.is_uncertain[0] else 1e-3
        assert [result.score, scores[0]] == pytest.approx(2 * expected.scores.tolist(), abs=tolerance)
        assert result.causes == causes[0] == expected.causes[0]
        found_causes |= result.causes
    # Specification 1 keeps silence, and has no texture limits.
    is_first = firmware.model.settings.scaling.feature_version == 1
    assert found_causes + is_first * (Cause.INCOMPLETE | Cause.MASKED) == ~Cause.CHANGED


def test_history_marks_the_same_clips_as_the_reference(firmware):
    rng, history = np.random.default_rng(0), ctypes.create_string_buffer(1024)
    features = analyze_samples(firmware, SAMPLES).features.repeat(300, axis=0)
    features[:, :, :60] += rng.normal(0, 0.3, (300, 1, 60)) + rng.standard_t(2, (300, 1, 1)) / 3
    features[150:, :, 40:48] += 8
    features[100:140:4, :, :60] += np.linspace(1, 3, 10)[:, None, None]  # around the limit of a broad rise
    labels = Assessment(np.zeros(300), rng.random(300) < 0.2, np.zeros(300, np.uint8))
    labels.causes[[0, 151, 152, 153, 154, 155]] = Cause.LEVEL, *list(Cause)[:5]
    results = [
        runners.Result(0, *row) for row in zip(labels.is_leak.tolist(), labels.causes.tolist(), strict=True)
    ]
    for row, result in zip(features, results, strict=True):
        firmware.library.maskvote_update_history(history, row.ctypes, ctypes.byref(result))
    expected = mark_changed_clips(firmware.model.settings.scaling, features, labels)
    assert [result.causes for result in results] == expected.causes.tolist()
    assert 20 < expected.is_uncertain.sum() < 120


@pytest.mark.parametrize(
    ("samples", "sample_rate_hz", "expected"),
    [
        (SAMPLES, 0, runners.UNSUPPORTED_SAMPLE_RATE),
        (SAMPLES, 96000, runners.UNSUPPORTED_SAMPLE_RATE),
        (SAMPLES[:399], 8000, runners.TOO_SHORT),
        (0 * SAMPLES + 0.5, 8000, runners.SILENT),
        (np.append(SAMPLES, np.nan), 8000, runners.INVALID_SAMPLE),
        (SAMPLES * 1e30, 8000, runners.INVALID_SAMPLE),
    ],
)
def test_unusable_clips_are_refused(firmware, samples, sample_rate_hz, expected):
    assert firmware.extract_features(samples, sample_rate_hz)[0] == expected


def test_a_later_mask_needs_no_new_export(firmware):
    model, features = firmware.model, analyze_samples(firmware, SAMPLES).features
    publication = msgspec.structs.replace(model.publication, levels=model.publication.levels[::-1])
    expected, _ = predict_clips(msgspec.structs.replace(model, publication=publication), features)
    score = firmware.library.maskvote_compute_score(features.ctypes, publication.levels)
    assert score == pytest.approx(expected[0], abs=1e-4)


@pytest.mark.parametrize(
    "overrides",
    [
        TINY_NETWORK,
        {"channel_counts": (3, 9), "hidden_count": 30, "voted_layers": ()},
        {"mask_bits_per_weight": 3},
        {"mask_bits_per_weight": 3, "feature_version": 1},
    ],
)
def test_other_networks_agree(tmp_path, overrides):
    model, samples = create_model(**overrides), np.rint(SAMPLES * 32767).astype(np.int16)
    export_model(model, tmp_path)
    waveforms = samples[None] / np.float32(32768)
    features = extract_features(waveforms, 8000, model.settings.scaling.feature_version)
    expected = pytest.approx(predict_clips(model, features)[0], abs=1e-4)
    assert run_onnx(open_onnx_session(tmp_path / "model.onnx"), waveforms, 8000)[0] == expected
    program = compile_sources(tmp_path.glob("c/*.c"), tmp_path / "example", "-O0")
    assert run_example(program, tmp_path, 8000, [samples])[0] == expected


def test_c_reproduces_the_inference_vectors_under_sanitizers(firmware, tmp_path):
    vectors = build_test_vectors(firmware.model)["inference"]
    for case in vectors["generator"]:
        key = ctypes.c_uint64(int(case["key"], 16))
        words = [firmware.library.maskvote_generate_word(key, ctypes.c_uint64(index)) for index in range(4)]
        assert [f"{word:016x}" for word in words] == case["words"]
    flags = ["-O0", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    if not runners.can_run_sanitizers(tmp_path, *flags):
        flags = []  # With CI=true, test_sanitizers.py then fails.
    program = compile_sources(firmware.directory.glob("c/*.c"), tmp_path / "example", *flags)
    for clip in vectors["clips"]:
        samples = np.frombuffer(bytes.fromhex(clip["samples_int16_little_endian"]), "<i2")
        result = [values[0] for values in run_example(program, tmp_path, clip["sample_rate_hz"], [samples])]
        assert result == [pytest.approx(clip["score"], abs=1e-3), clip["is_leak"], clip["causes"] != 0]
