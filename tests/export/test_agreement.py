"""onnxruntime and the compiled C against the output of `maskvote predict`, on 200 clips."""

import contextlib
import csv
import io
from types import SimpleNamespace

import numpy as np
import onnx
import pytest

from benchmarks.recordings.disturbances import ARTIFACTS, SOUNDS
from maskvote.cli.export import run_export_command
from maskvote.cli.predict import run_predict_command
from maskvote.model.assessment import Cause
from maskvote.model.model_file import load_model, save_model
from maskvote.recordings.prediction import assess_files
from tests.export.runners import compile_sources, open_onnx_session, run_example, run_onnx
from tests.recordings.clip_files import create_model, generate_samples, write_clip

SAMPLE_RATES_HZ = (4000, 5512, 8000, 11025, 16000, 22050, 44100, 48000)
MODEL_RATES_HZ = (11025, 16000, 44100)  # clips of lower rates exercise the extrapolation of missing bands
CLIPS_PER_RATE = 25
SCORE_TOLERANCE = 1e-3


def generate_pcm16(seed, sample_rate_hz):
    """Lengths run from less than a frame to 2.5 s; some clips are very quiet, disturbed or offset."""
    rng = np.random.default_rng(seed)
    samples = generate_samples(seed, sample_rate_hz, np.exp(rng.uniform(-2.9, 0.9)), seed % 2)
    if len(samples) > 0.3 * sample_rate_hz:
        samples = rng.choice([*ARTIFACTS.values(), *SOUNDS.values()])(samples, sample_rate_hz, rng)
    samples = samples * rng.choice([1, 1, 0.01]) + rng.choice([0, 0, 0, 0.05])
    return np.rint(samples.clip(-1, 1) * 32767).astype(np.int16)


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    directory, model = (
        tmp_path_factory.mktemp("agreement"),
        create_model(MODEL_RATES_HZ, is_trained=True, pretraining_step_count=200),
    )
    save_model(directory / "model.maskvote", model)
    clips = {
        rate: [generate_pcm16(rate + i, rate) for i in range(CLIPS_PER_RATE)] for rate in SAMPLE_RATES_HZ
    }
    paths = [
        write_clip(directory / f"{rate}-{index}.wav", samples, rate)
        for rate in SAMPLE_RATES_HZ
        for index, samples in enumerate(clips[rate])
    ]
    (directory / "clips.csv").write_text("\n".join(["path", *(path.name for path in paths)]))
    with contextlib.redirect_stdout(io.StringIO()) as output:
        run_predict_command(directory / "model.maskvote", directory / "clips.csv")
    rows = list(csv.DictReader(io.StringIO(output.getvalue())))
    run_export_command(directory / "model.maskvote", directory / "export")
    return SimpleNamespace(
        directory=directory / "export",
        clips=clips,
        scores=np.array([float(row["score"]) for row in rows]),
        is_leak=np.array([row["label"] == "leak" for row in rows]),
        is_uncertain=np.array([row["uncertain"] == "true" for row in rows]),
    )


def assert_agreement(name, reference, results):
    scores, is_leak, is_uncertain = (np.concatenate(parts) for parts in zip(*results, strict=True))
    errors = np.abs(scores - reference.scores)
    print(
        f"{name}: {len(scores)} clips, largest score difference {errors.max():.1e} (standard deviation of "
        f"scores {reference.scores.std():.2f}), {(is_leak != reference.is_leak).sum()} different labels"
    )
    assert (
        len(scores) == 200 and 20 < reference.is_leak.sum() < 180 and 20 < reference.is_uncertain.sum() < 180
    )
    assert errors.max() < SCORE_TOLERANCE < 0.01 * reference.scores.std()
    np.testing.assert_array_equal(is_leak, reference.is_leak)
    np.testing.assert_array_equal(is_uncertain, reference.is_uncertain)


def test_onnxruntime_agrees_with_predict(reference):
    onnx.checker.check_model(reference.directory / "model.onnx", full_check=True)
    session = open_onnx_session(reference.directory / "model.onnx")
    results = [
        run_onnx(session, samples[None] / np.float32(32768), rate)
        for rate, clips in reference.clips.items()
        for samples in clips
    ]
    assert_agreement("onnxruntime", reference, results)


def test_onnx_batch_equals_single_clips(reference):
    session = open_onnx_session(reference.directory / "model.onnx")
    waveforms = np.stack([generate_samples(seed, 8000, 1) for seed in range(5)])
    expected = [run_onnx(session, waveform[None], 8000)[0][0] for waveform in waveforms]
    np.testing.assert_allclose(run_onnx(session, waveforms, 8000)[0], expected, atol=1e-5)


def test_compiled_c_agrees_with_predict(reference, tmp_path):
    program = compile_sources(reference.directory.glob("c/*.c"), tmp_path / "example")
    results = [run_example(program, tmp_path, rate, clips) for rate, clips in reference.clips.items()]
    assert_agreement("C", reference, results)


@pytest.mark.parametrize("rate", [8000, 44100])
def test_compiled_c_agrees_with_predict_after_a_loud_first_sample(reference, tmp_path, rate):
    clips = [np.rint(generate_samples(seed, rate, 1, seed % 2) * 300).astype(np.int16) for seed in range(8)]
    for samples in clips:
        samples[0] = 30_000
    paths = [write_clip(tmp_path / f"{index}.wav", samples, rate) for index, samples in enumerate(clips)]
    expected = assess_files(load_model(reference.directory.parent / "model.maskvote"), paths).scores
    program = compile_sources(reference.directory.glob("c/*.c"), tmp_path / "example")
    np.testing.assert_allclose(run_example(program, tmp_path, rate, clips)[0], expected, rtol=0, atol=1e-4)


@pytest.mark.parametrize(("value", "sample_count"), [(np.nan, 8000), (np.inf, 8000), (0.1, 399)])
def test_onnx_marks_a_clip_that_predict_refuses_as_uncertain(reference, value, sample_count):
    session, samples = open_onnx_session(reference.directory / "model.onnx"), generate_samples(1, 8000, 1)
    samples[5] = value
    inputs = {"waveforms": samples[None, :sample_count], "sample_rate_hz": np.array(8000)}
    uncertain, causes = session.run(["uncertain", "causes"], inputs)
    assert uncertain[0] and causes[0] & Cause.INCOMPLETE


@pytest.mark.parametrize("rate_hz", [0, 999, 384_001])
def test_onnx_marks_a_sample_rate_that_predict_refuses_as_uncertain(reference, rate_hz):
    inputs = {"waveforms": generate_samples(1, 8000, 4)[None], "sample_rate_hz": np.array(rate_hz)}
    (causes,) = open_onnx_session(reference.directory / "model.onnx").run(["causes"], inputs)
    assert causes[0] & Cause.INCOMPLETE


def assess_tones(reference, output_directory, export, frequencies_hz):
    """Return the assessment of `predict`, and the export's scores, is_leak and is_uncertain."""
    rate = 8000
    phases = 2 * np.pi * np.array(frequencies_hz)[:, None] / rate * np.arange(rate)
    clips = np.rint(10_000 * np.sin(phases)).astype(np.int16)
    paths = [write_clip(output_directory / f"{index}.wav", clip, rate) for index, clip in enumerate(clips)]
    expected = assess_files(load_model(reference.directory.parent / "model.maskvote"), paths)
    if export == "onnx":
        session = open_onnx_session(reference.directory / "model.onnx")
        return expected, run_onnx(session, clips / np.float32(32768), rate)
    program = compile_sources(reference.directory.glob("c/*.c"), output_directory / "example")
    return expected, run_example(program, output_directory, rate, list(clips))


@pytest.mark.parametrize("export", ["onnx", "c"])
def test_a_noiseless_tone_is_uncertain_everywhere(reference, tmp_path, export):
    expected, (_, _, is_uncertain) = assess_tones(reference, tmp_path, export, [1000])
    assert expected.is_uncertain[0] and is_uncertain[0]


def test_exports_agree_on_noiseless_tones(reference, tmp_path):
    frequencies_hz = [*range(250, 4000, 250), 50, 100, 125, 400, 440, 997, 1600, 3125, 3900]
    for export in ("onnx", "c"):
        expected, (scores, is_leak, _) = assess_tones(reference, tmp_path, export, frequencies_hz)
        print(f"{export}: tones differ by at most {np.abs(scores - expected.scores).max():.4f}")
        np.testing.assert_allclose(scores, expected.scores, rtol=0, atol=0.05, err_msg=export)
        np.testing.assert_array_equal(is_leak, expected.is_leak, err_msg=export)
