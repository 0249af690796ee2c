"""Runs exported models: ONNX in onnxruntime, and C through the host's compiler."""

import shutil
import subprocess

import numpy as np
import pytest

STRICT_FLAGS = ["-std=c99", "-pedantic", "-Wall", "-Wextra", "-Wshadow", "-Wdouble-promotion", "-Werror"]
COMPILER = next(filter(None, map(shutil.which, ("cc", "gcc", "clang"))), None)


def compile_sources(sources, output_path, *flags):
    if COMPILER is None:
        pytest.skip("no C compiler is installed")
    subprocess.run([COMPILER, *STRICT_FLAGS, "-O2", *flags, *sources, "-lm", "-o", output_path], check=True)
    return output_path


def run_example(program, directory, sample_rate_hz, clips):
    """Return (scores, labels) that the compiled example.c prints for int16 clips."""
    paths = [directory / f"{index}.raw" for index in range(len(clips))]
    for path, samples in zip(paths, clips, strict=True):
        samples.tofile(path)
    output = subprocess.check_output([program, str(sample_rate_hz), *paths], text=True)
    scores, labels = zip(*(line.split(",") for line in output.splitlines()), strict=True)
    return np.array(scores, np.float32), np.array(labels) == "leak"


def open_onnx_session(path):
    onnxruntime = pytest.importorskip("onnxruntime")
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(path, options, providers=["CPUExecutionProvider"])


def run_onnx(session, waveforms, sample_rate_hz):
    inputs = {"waveforms": waveforms, "sample_rate_hz": np.array(sample_rate_hz, np.int64)}
    return session.run(["scores", "is_leak"], inputs)
