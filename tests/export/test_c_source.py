import ctypes
import json
import subprocess

import msgspec
import numpy as np
import pytest

from maskvote.export.files import export_model
from maskvote.model.features import FEATURE_COUNT, extract_features
from maskvote.model.model_file import predict_clips
from maskvote.model.settings import TINY_NETWORK
from tests.export.runners import compile_sources, open_onnx_session, run_example, run_onnx
from tests.recordings.clip_files import create_model, generate_samples

OK, UNSUPPORTED_SAMPLE_RATE, TOO_SHORT, SILENT, INVALID_SAMPLE = range(5)
SAMPLES = generate_samples(1, 8000, 1)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("c")
    export_model(
        create_model(
            feature_version=1,
        ),
        directory,
    )
    return directory


@pytest.fixture(scope="module")
def library(directory):
    library = ctypes.CDLL(
        compile_sources(directory.glob("c/maskvote_*.c"), directory / "a.so", "-shared", "-fPIC")
    )
    library.maskvote_compute_score.restype = ctypes.c_float
    library.maskvote_generate_word.restype = ctypes.c_uint64
    return library


def extract_c_features(library, samples, sample_rate_hz=8000, block_count=1):
    clip, features = ctypes.create_string_buffer(1 << 16), np.zeros(FEATURE_COUNT, np.float32)
    library.maskvote_begin_clip(clip, sample_rate_hz)
    for block in np.array_split(np.asarray(samples, np.float32), block_count):
        library.maskvote_add_samples(clip, block.ctypes, ctypes.c_size_t(len(block)))
    return library.maskvote_finish_clip(clip, features.ctypes), features


def test_block_boundaries_do_not_affect_features(library):
    status, features = extract_c_features(library, SAMPLES)
    assert status == OK
    np.testing.assert_array_equal(extract_c_features(library, SAMPLES, block_count=997)[1], features)


@pytest.mark.parametrize(("sample_rate_hz", "duration_s"), [(1000, 1), (7999, 1), (8000, 300), (48000, 0.05)])
def test_features_equal_the_reference_at_the_limits(library, sample_rate_hz, duration_s):
    samples = generate_samples(2, sample_rate_hz, duration_s)
    status, features = extract_c_features(library, samples, sample_rate_hz)
    assert status == OK
    np.testing.assert_allclose(features, extract_features(samples[None], sample_rate_hz, 1)[0, 0], atol=1e-3)


@pytest.mark.parametrize(
    ("samples", "sample_rate_hz", "expected"),
    [
        (SAMPLES, 0, UNSUPPORTED_SAMPLE_RATE),
        (SAMPLES, 96000, UNSUPPORTED_SAMPLE_RATE),
        (SAMPLES[:399], 8000, TOO_SHORT),
        (0 * SAMPLES + 0.5, 8000, SILENT),
        (np.append(SAMPLES, np.nan), 8000, INVALID_SAMPLE),
        (SAMPLES * 1e30, 8000, INVALID_SAMPLE),
    ],
)
def test_unusable_clips_are_refused(library, samples, sample_rate_hz, expected):
    assert extract_c_features(library, samples, sample_rate_hz)[0] == expected


def test_a_later_mask_needs_no_new_export(library):
    model, features = (
        create_model(
            feature_version=1,
        ),
        extract_features(SAMPLES[None], 8000, 1),
    )
    publication = msgspec.structs.replace(model.publication, levels=model.publication.levels[::-1])
    expected, _ = predict_clips(msgspec.structs.replace(model, publication=publication), features)
    score = library.maskvote_compute_score(features.ctypes, publication.levels)
    assert score == pytest.approx(expected[0], abs=1e-4)


@pytest.mark.parametrize("overrides", [TINY_NETWORK, {"channel_counts": (3, 9), "hidden_count": 30}])
def test_other_network_shapes_agree(tmp_path, overrides):
    model, samples = create_model(feature_version=1, **overrides), np.rint(SAMPLES * 32767).astype(np.int16)
    export_model(model, tmp_path, ["c", "onnx"])
    waveforms = samples[None] / np.float32(32768)
    expected = pytest.approx(predict_clips(model, extract_features(waveforms, 8000, 1))[0], abs=1e-4)
    assert run_onnx(open_onnx_session(tmp_path / "model.onnx"), waveforms, 8000)[0] == expected
    program = compile_sources(tmp_path.glob("c/*.c"), tmp_path / "example")
    assert run_example(program, tmp_path, 8000, [samples])[0] == expected


def test_c_reproduces_the_inference_vectors_under_sanitizers(directory, library, tmp_path):
    vectors = json.loads((directory / "vectors" / "inference.json").read_text())
    for case in vectors["generator"]:
        key = ctypes.c_uint64(int(case["key"], 16))
        words = [library.maskvote_generate_word(key, ctypes.c_uint64(index)) for index in range(4)]
        assert [f"{word:016x}" for word in words] == case["words"]
    (tmp_path / "empty.c").write_text("int main(void) { return 0; }\n")
    flags = ["-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    try:
        subprocess.run([compile_sources([tmp_path / "empty.c"], tmp_path / "empty", *flags)], check=True)
    except subprocess.CalledProcessError:
        flags = []  # the toolchain or the kernel does not support the sanitizers
    program = compile_sources(directory.glob("c/*.c"), tmp_path / "example", *flags)
    for clip in vectors["clips"]:
        samples = np.frombuffer(bytes.fromhex(clip["samples_int16_little_endian"]), "<i2")
        scores, is_leak = run_example(program, tmp_path, clip["sample_rate_hz"], [samples])
        assert (scores[0], is_leak[0]) == (pytest.approx(clip["score"], abs=1e-3), clip["is_leak"])
