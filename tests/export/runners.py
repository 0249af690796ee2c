"""Runs exported models: ONNX in onnxruntime, and C through the host's compiler."""

import ctypes
import shutil
import subprocess
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.export.files import export_model
from maskvote.model.features import FEATURE_COUNT
from maskvote.model.views import VIEW_COUNTS
from tests.toolchains import require_toolchain

STRICT_FLAGS = ["-std=c99", "-pedantic", "-Wall", "-Wextra", "-Wshadow", "-Wdouble-promotion", "-Werror"]
COMPILER = next(filter(None, map(shutil.which, ("cc", "gcc", "clang"))), None)
OK, UNSUPPORTED_SAMPLE_RATE, TOO_SHORT, SILENT, INVALID_SAMPLE, TOO_FEW_CLIPS, INVALID_CLIPS = range(7)
STATE_SIZE_BYTES = 1 << 19  # more than a maskvote_clip or a maskvote_vote


def compile_sources(sources, output_path, *flags):
    require_toolchain(COMPILER, "a C compiler")
    subprocess.run([COMPILER, *STRICT_FLAGS, "-O2", *flags, *sources, "-lm", "-o", output_path], check=True)
    return output_path


def can_run_sanitizers(directory, *flags):
    """Return whether the toolchain and the kernel support the sanitizers that `flags` enable."""
    (source := directory / "probe.c").write_text("int main(void) { return 0; }\n")
    try:
        subprocess.run([compile_sources([source], directory / "probe", *flags)], check=True)
    except subprocess.CalledProcessError:
        return False
    return True


def run_example(program, directory, sample_rate_hz, clips):
    """Return (scores, is_leak, is_uncertain) that the compiled example.c prints for int16 clips."""
    paths = [directory / f"{index}.raw" for index in range(len(clips))]
    for path, samples in zip(paths, clips, strict=True):
        samples.tofile(path)
    output = subprocess.check_output([program, str(sample_rate_hz), *paths], text=True)
    scores, labels, flags = np.array([line.split(",") for line in output.splitlines()]).T
    return scores.astype(np.float32), labels == "leak", flags == "true"


class Result(ctypes.Structure):
    _fields_ = ("score", ctypes.c_float), ("is_leak", ctypes.c_bool), ("causes", ctypes.c_uint8)


def fix_whitening(model):
    """Return `model` with its whitening fixed, as `init` creates it."""
    return replace(model, settings=replace(model.settings, initial_levels=model.publication.levels))


class Firmware:
    """The C export of a model, as a shared library."""

    def __init__(self, model, directory):
        self.model, self.directory = model, directory
        export_model(model, directory, ["c"])
        path = compile_sources(directory.glob("c/maskvote_*.c"), directory / "a.so", "-shared", "-fPIC")
        self.library = ctypes.CDLL(path)
        self.library.maskvote_compute_score.restype = ctypes.c_float
        self.library.maskvote_add_vote_clip.restype = ctypes.c_float
        self.library.maskvote_generate_word.restype = ctypes.c_uint64
        self.library.maskvote_assess_clip.restype = Result
        self._state = ctypes.create_string_buffer(STATE_SIZE_BYTES)

    def extract_features(self, samples, sample_rate_hz=8000, block_count=1):
        """Return (status, features)."""
        features = np.zeros(
            (VIEW_COUNTS[self.model.settings.scaling.feature_version], FEATURE_COUNT), np.float32
        )
        self.library.maskvote_begin_clip(self._state, sample_rate_hz)
        for block in np.array_split(np.asarray(samples, np.float32), block_count):
            self.library.maskvote_add_samples(self._state, block.ctypes, ctypes.c_size_t(len(block)))
        return self.library.maskvote_finish_clip(self._state, features.ctypes), features

    def assess_samples(self, samples, sample_rate_hz=8000):
        status, features = self.extract_features(samples, sample_rate_hz)
        assert status == OK
        release = ctypes.byref(ctypes.c_char.in_dll(self.library, "maskvote_exported_release"))
        return self.library.maskvote_assess_clip(self._state, features.ctypes, release)

    def compute_vote(self, levels, step, features, labels, shared_clips, round_number, sensor_index):
        """Return the status, and the result of each stage."""
        settings, library, vote = self.model.settings, self.library, SimpleNamespace()
        values = np.frombuffer(self._state, np.float32, settings.vote_bit_count)
        library.maskvote_begin_vote(self._state, levels, step)
        vote.logits = [
            library.maskvote_add_vote_clip(self._state, row.ctypes, ctypes.c_bool(label))
            for row, label in zip(features, labels, strict=True)
        ]
        vote.gradient, size_bytes = values.copy(), ctypes.c_size_t(len(shared_clips))
        vote.status = library.maskvote_finish_vote(self._state, shared_clips, size_bytes, sensor_index)
        vote.expected_vote, vote.payload = values.copy(), self.encode_vote(values, round_number, sensor_index)
        return vote

    def encode_vote(self, expected_vote, round_number, sensor_index):
        payload = ctypes.create_string_buffer(self.model.settings.vote_size_bytes)
        self.library.maskvote_encode_vote(expected_vote.ctypes, round_number, sensor_index, payload)
        return payload.raw


def open_onnx_session(path):
    onnxruntime = pytest.importorskip("onnxruntime")
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(path, options, providers=["CPUExecutionProvider"])


def run_onnx(session, waveforms, sample_rate_hz, outputs=("scores", "is_leak", "uncertain")):
    inputs = {"waveforms": waveforms, "sample_rate_hz": np.array(sample_rate_hz, np.int64)}
    return session.run(outputs, inputs)
