"""WAV and FLAC clips: validation, mixing to one channel, and parallel feature extraction."""

import multiprocessing
import os
import stat
import struct
import sys
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import numpy as np
import soundfile
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from maskvote.errors import InputError
from maskvote.model.features import FEATURE_COUNT, extract_features

MIN_SAMPLE_RATE_HZ = 1_000
MAX_SAMPLE_RATE_HZ = 384_000
MIN_DURATION_S = 0.05
MAX_SAMPLE_COUNT = 1 << 28  # of all channels together: 93 minutes of mono at 48 kHz
# Float files may use the scale of 32-bit integers; squares of much larger values overflow float32.
MAX_AMPLITUDE = 2.0**32
# A channel with less than this share of the strongest channel's variance (-20 dB) is unconnected.
_LIVE_CHANNEL_POWER_RATIO = 0.01
# Recorders that stream a WAV file cannot seek back, and leave one of these as the data chunk's size.
_UNKNOWN_CHUNK_SIZES = (0x7FFFFFFF, 0xFFFFFFFF, 0x7FFFF000, 0x80000000)
_MAX_CHUNK_COUNT = 1000  # before the data chunk; a zero-filled file would parse as millions
_CLIPS_PER_TASK = 128
_MIN_TASKS_PER_PROCESS = 4


@dataclass(frozen=True)
class Waveform:
    samples: NDArray[np.float32]  # [sample_count], full scale is 1
    sample_rate_hz: int


class _ClipError(Exception):
    """The message completes a sentence whose subject is the clip."""


def _check_wav_length(file: BinaryIO, size_bytes: int) -> None:
    """Compare a WAV file's data chunk with the file size: libsndfile reads a truncated one silently."""
    header = file.read(12)
    if header[:4] != b"RIFF" or header[8:] != b"WAVE":
        return
    for _ in range(_MAX_CHUNK_COUNT):
        if len(chunk := file.read(8)) < 8:
            raise _ClipError(f"is truncated: its {size_bytes} bytes contain no data chunk")
        name, chunk_size = struct.unpack("<4sI", chunk)
        if name == b"data":
            available = size_bytes - file.tell()
            if chunk_size > available and chunk_size not in _UNKNOWN_CHUNK_SIZES:
                raise _ClipError(f"is truncated: it holds {available} of {chunk_size} bytes of audio")
            return
        file.seek(chunk_size + chunk_size % 2, os.SEEK_CUR)
    raise _ClipError(f"is damaged: none of its first {_MAX_CHUNK_COUNT} chunks is a data chunk")


def _decode_channels(file: BinaryIO) -> tuple[NDArray[np.float32], int]:
    """Return (samples float32[sample_count, channel_count], sample rate)."""
    try:
        # libsndfile closes the descriptor that it receives, also when opening fails.
        sound = soundfile.SoundFile(os.dup(file.fileno()))
    except soundfile.LibsndfileError as error:
        raise _ClipError(f"is not a readable WAV or FLAC file: {error.error_string}") from error
    with sound:
        if not MIN_SAMPLE_RATE_HZ <= sound.samplerate <= MAX_SAMPLE_RATE_HZ:
            raise _ClipError(
                f"has a sample rate of {sound.samplerate} Hz, expected {MIN_SAMPLE_RATE_HZ} to "
                f"{MAX_SAMPLE_RATE_HZ}"
            )
        if sound.frames * sound.channels > MAX_SAMPLE_COUNT:
            raise _ClipError(
                f"declares {sound.frames * sound.channels} samples, expected at most {MAX_SAMPLE_COUNT}"
            )
        try:
            channels = sound.read(sound.frames, dtype="float32", always_2d=True)
        except soundfile.LibsndfileError as error:
            raise _ClipError(f"is truncated or damaged: {error.error_string}") from error
        if len(channels) < sound.frames:
            raise _ClipError(f"is truncated: it holds {len(channels)} of {sound.frames} samples")
        return channels, sound.samplerate


def _mix_channels(channels: NDArray[np.float32]) -> NDArray[np.float32]:
    """Average the live channels, inverting those that correlate negatively with the strongest one."""
    if channels.shape[1] == 1:
        return channels[:, 0]
    centered = channels - channels.mean(0, dtype=np.float64).astype(np.float32)
    covariance = centered.T @ centered
    powers = np.diag(covariance)
    is_live = powers >= _LIVE_CHANNEL_POWER_RATIO * powers.max()
    signs = np.where(covariance[powers.argmax()] < 0, -1, 1) * is_live
    weights: NDArray[np.float32] = (signs * signs[is_live.argmax()] / is_live.sum()).astype(np.float32)
    return channels @ weights


def _create_waveform(channels: NDArray[np.float32], sample_rate_hz: int) -> Waveform:
    if len(channels) < MIN_DURATION_S * sample_rate_hz:
        raise _ClipError(
            f"is too short: {len(channels)} samples at {sample_rate_hz} Hz, expected at least "
            f"{MIN_DURATION_S} s"
        )
    if not max(channels.max(), -channels.min()) <= MAX_AMPLITUDE:
        index, channel = np.argwhere(~(np.abs(channels) <= MAX_AMPLITUDE))[0]
        raise _ClipError(
            f"has the value {channels[index, channel]:g} at sample {index}, expected a finite number "
            f"of magnitude at most {MAX_AMPLITUDE:g}"
        )
    samples = _mix_channels(channels)
    if samples.min() == samples.max():
        raise _ClipError(f"is silent: all {len(samples)} samples equal {samples[0]:g}")
    return Waveform(samples, sample_rate_hz)


def _read_clip(path: Path) -> Waveform:
    try:
        status = path.stat()
        if not stat.S_ISREG(status.st_mode):
            raise _ClipError("is not a regular file")
        with path.open("rb", buffering=0) as file:
            _check_wav_length(file, status.st_size)
            file.seek(0)
            return _create_waveform(*_decode_channels(file))
    except FileNotFoundError as error:
        raise _ClipError(f"is missing: there is no file {str(path)!r}") from error
    except OSError as error:
        raise _ClipError(f"cannot be read: {error.strerror}") from error


def read_waveform(path: Path) -> Waveform:
    """Read a clip as one channel; raise InputError if it is missing, damaged, silent or too short."""
    try:
        return _read_clip(path)
    except _ClipError as error:
        raise InputError(f"{path}: the clip {error}") from error


def convert_samples(samples: NDArray[np.floating], sample_rate_hz: int) -> Waveform:
    """Validate and mix float[sample_count] or float[sample_count, channel_count] like a file's content."""
    if samples.ndim not in (1, 2) or samples.dtype.kind != "f" or not samples.size:
        raise InputError(
            f"samples has shape {samples.shape} and dtype {samples.dtype}, expected floats with full scale 1 "
            "and shape [sample_count] or [sample_count, channel_count]"
        )
    if not MIN_SAMPLE_RATE_HZ <= sample_rate_hz <= MAX_SAMPLE_RATE_HZ:
        raise InputError(
            f"sample_rate_hz is {sample_rate_hz}, expected {MIN_SAMPLE_RATE_HZ} to {MAX_SAMPLE_RATE_HZ}"
        )
    try:
        return _create_waveform(samples.astype(np.float32).reshape(len(samples), -1), sample_rate_hz)
    except _ClipError as error:
        raise InputError(f"samples: the clip {error}") from error


def extract_waveform_features(waveform: Waveform) -> NDArray[np.float32]:
    """Return float32[FEATURE_COUNT]."""
    features: NDArray[np.float32] = extract_features(waveform.samples[None], waveform.sample_rate_hz)[0]
    return features


def load_clip_features(path: Path) -> NDArray[np.float32]:
    """Return float32[FEATURE_COUNT]; raise InputError as read_waveform does."""
    return extract_waveform_features(read_waveform(path))


def _extract_batch(paths: Sequence[Path]) -> tuple[NDArray[np.float32], dict[int, str]]:
    """Return (features float32[n, FEATURE_COUNT], the problem of each unusable clip by index)."""
    features, problems = np.zeros((len(paths), FEATURE_COUNT), np.float32), {}
    for index, path in enumerate(paths):
        try:
            features[index] = extract_waveform_features(_read_clip(path))
        except _ClipError as error:
            problems[index] = str(error)
    return features, problems


def _count_worker_processes(task_count: int) -> int:
    """Return 1 where forking is unsafe: outside Linux, in a threaded process or in a daemon process."""
    if sys.platform != "linux" or threading.active_count() > 1 or multiprocessing.current_process().daemon:
        return 1
    return max(1, min(len(os.sched_getaffinity(0)), task_count // _MIN_TASKS_PER_PROCESS))


def load_features(paths: Sequence[Path], describe: Callable[[int], str] | None = None) -> NDArray[np.float32]:
    """Return float32[len(paths), FEATURE_COUNT], the same on any number of cores.

    The InputError for unusable clips names the first by `describe(index)` and lists the others.
    """
    batches = [paths[start : start + _CLIPS_PER_TASK] for start in range(0, len(paths), _CLIPS_PER_TASK)]
    worker_count = _count_worker_processes(len(batches))
    with threadpool_limits(1):
        if worker_count == 1:
            results = list(map(_extract_batch, batches))
        else:
            _extract_batch(paths[:1])  # imports the FFT and fills the caches once, before the fork
            with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as pool:
                results = list(pool.map(_extract_batch, batches))
    problems = [
        (batch_index * _CLIPS_PER_TASK + index, problem)
        for batch_index, (_, batch_problems) in enumerate(results)
        for index, problem in batch_problems.items()
    ]
    if problems:
        index, problem = problems[0]
        message = f"{describe(index) if describe else f'{paths[index]}: the clip'} {problem}"
        if len(problems) > 1:
            examples = ", ".join(f"{paths[i].name!r} {text.partition(':')[0]}" for i, text in problems[1:6])
            message += f". Other unusable clips ({len(problems) - 1}): {examples}"
            message += ", ..." if len(problems) > 6 else ""
        raise InputError(message)
    return np.concatenate([np.empty((0, FEATURE_COUNT), np.float32), *(features for features, _ in results)])
