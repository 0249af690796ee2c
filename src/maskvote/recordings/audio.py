"""From clips to features: validation, mixing to one channel, and parallel analysis."""

import multiprocessing
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from importlib import import_module
from itertools import accumulate, pairwise
from operator import attrgetter
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError
from maskvote.model.assessment import MIN_USABLE_SHARE
from maskvote.model.features import ClipAnalysis, ClipAnalyzer
from maskvote.model.views import FEATURE_VERSION
from maskvote.recordings.channels import compute_channel_weights
from maskvote.recordings.containers import ClipError
from maskvote.recordings.decoding import MAX_SAMPLE_RATE_HZ, MIN_SAMPLE_RATE_HZ, Decoder, open_decoder
from maskvote.runtime.process_pool import count_usable_cores, map_in_processes

Floats = NDArray[np.float32]
T = TypeVar("T")

MIN_DURATION_S = 0.05
# Float files may use the scale of 32-bit integers; squares of much larger values overflow float32.
MAX_AMPLITUDE = 2.0**32
MAX_CHANNEL_COUNT = 1024  # as in libsndfile
_CHUNK_SAMPLE_COUNT = 1 << 22  # of all channels together; each full chunk has its own channel weights
_MAX_INCOMPLETE_SHARE = 0.99 * MIN_USABLE_SHARE
_CLIPS_PER_TASK = 128
_TASK_SIZE_BYTES = 1 << 22  # about 0.25 s of analysis
_MAX_SIZED_CLIP_COUNT = 1 << 14  # more clips occupy every core without a stat call for each
_MIN_TASKS_PER_PROCESS = 2


@dataclass(frozen=True)
class Waveform:
    samples: Floats  # [sample_count], full scale is 1
    sample_rate_hz: int


def _mix_chunks(chunks: Iterable[Floats], sample_rate_hz: float) -> Iterator[Floats]:
    """Map float32[frame_count, channel_count] to [frame_count]; raise ClipError if the clip is unusable."""
    frame_count, lowest, highest, weights = 0, np.inf, -np.inf, None
    for channels in chunks:
        samples, low, high = channels[:, 0], channels.min(), channels.max()
        if not max(high, -low) <= MAX_AMPLITUDE:
            index, channel = np.argwhere(~(np.abs(channels) <= MAX_AMPLITUDE))[0]
            raise ClipError(
                f"has the value {channels[index, channel]:g} at sample {frame_count + index}, expected a "
                f"finite number of magnitude at most {MAX_AMPLITUDE:g}"
            )
        if channels.shape[1] > 1:
            if weights is None or 2 * channels.size > _CHUNK_SAMPLE_COUNT:
                weights = compute_channel_weights(channels, sample_rate_hz)
            samples = channels @ weights
            low, high = samples.min(), samples.max()
        frame_count, lowest, highest = frame_count + len(samples), min(lowest, low), max(highest, high)
        yield samples
    if frame_count < MIN_DURATION_S * sample_rate_hz:
        raise ClipError(
            f"is too short: {frame_count} samples at {sample_rate_hz} Hz, expected at least "
            f"{MIN_DURATION_S} s"
        )
    if lowest == highest:
        raise ClipError(f"is silent: all {frame_count} samples equal {lowest:g}")


@contextmanager
def _open_samples(path: Path) -> Iterator[tuple[Decoder, Iterator[Floats]]]:
    with open_decoder(path) as decoder:
        chunks = decoder.iterate_chunks(_CHUNK_SAMPLE_COUNT // decoder.channel_count)
        yield decoder, _mix_chunks(chunks, decoder.sample_rate_hz)


@contextmanager
def open_clip(path: Path) -> Iterator[tuple[Iterator[Floats], int]]:
    """Yield (mono chunks, sample rate); raise InputError for a missing, damaged, silent or too short clip."""
    try:
        with _open_samples(path) as (decoder, chunks):
            yield chunks, decoder.sample_rate_hz
    except ClipError as error:
        raise InputError(f"{path}: the clip {error}") from error


def read_waveform(path: Path) -> Waveform:
    with open_clip(path) as (chunks, sample_rate_hz):
        return Waveform(np.concatenate(list(chunks)), sample_rate_hz)


def analyze_samples(
    samples: NDArray[np.floating], sample_rate_hz: float, feature_version: int
) -> ClipAnalysis:
    """Treat float[sample_count] or float[sample_count, channel_count] like a file's content."""
    is_valid = samples.ndim in (1, 2) and samples.dtype.kind == "f"
    if not (is_valid and 0 < samples.size <= MAX_CHANNEL_COUNT * len(samples)):
        raise InputError(
            f"samples has shape {samples.shape} and dtype {samples.dtype}, expected floats with full scale 1 "
            "and shape [sample_count] or [sample_count, channel_count]"
        )
    if not MIN_SAMPLE_RATE_HZ <= sample_rate_hz <= MAX_SAMPLE_RATE_HZ:
        raise InputError(
            f"sample_rate_hz is {sample_rate_hz}, expected {MIN_SAMPLE_RATE_HZ} to {MAX_SAMPLE_RATE_HZ}"
        )
    channels, analyzer = samples.reshape(len(samples), -1), ClipAnalyzer(feature_version)
    step = _CHUNK_SAMPLE_COUNT // channels.shape[1]
    chunks = (channels[start : start + step].astype(np.float32) for start in range(0, len(channels), step))
    try:
        analyzer.add_clip(_mix_chunks(chunks, sample_rate_hz), sample_rate_hz)
    except ClipError as error:
        raise InputError(f"samples: the clip {error}") from error
    return analyzer.finish_analysis()


def _analyze_batch(
    paths: Sequence[Path], feature_version: int, min_present_share: float
) -> tuple[ClipAnalysis, dict[int, str]]:
    """Return (the analysis of the readable clips, the problem of each unusable clip by index)."""
    analyzer, present_shares, problems = ClipAnalyzer(feature_version), [], {}
    durations_s: dict[int, float] = {}
    for index, path in enumerate(paths):
        try:
            with _open_samples(path) as (decoder, chunks):
                analyzer.add_clip(chunks, decoder.sample_rate_hz)
            present_shares.append(decoder.present_share)
            durations_s[index] = decoder.duration_s
            if decoder.present_share < min_present_share:
                problems[index] = f"is truncated: it holds less than {min_present_share:.0%} of its audio"
        except ClipError as error:
            problems[index] = str(error)
    analysis = analyzer.finish_analysis()
    for (index, duration_s), share in zip(durations_s.items(), analysis.usable_shares.tolist(), strict=True):
        if share < min(min_present_share, MIN_DURATION_S / duration_s):
            problems.setdefault(index, f"is silent: less than {MIN_DURATION_S} s of it is audio")
    # Any missing audio may be the part with the leak, so it makes the clip incomplete.
    factors = [share if share == 1 else min(share, _MAX_INCOMPLETE_SHARE) for share in present_shares]
    analysis.usable_shares[:] *= np.array(factors, np.float32)
    return analysis, problems


def analyze_file(path: Path, feature_version: int = FEATURE_VERSION) -> ClipAnalysis:
    """Return the analysis of one clip; raise InputError as load_features does."""
    analysis, problems = _analyze_batch([path], feature_version, MIN_USABLE_SHARE)
    if problems:
        raise InputError(f"{path}: the clip {problems[0]}")
    return analysis


def load_clip_features(path: Path, feature_version: int = FEATURE_VERSION) -> Floats:
    """Return the features float32[view count, FEATURE_COUNT] of analyze_file."""
    return np.asarray(analyze_file(path, feature_version).features[0])


def _count_worker_processes(task_count: int) -> int:
    """Return 1 where forking is unsafe: outside Linux, in a threaded process or in a daemon process."""
    if sys.platform != "linux" or threading.active_count() > 1 or multiprocessing.current_process().daemon:
        return 1
    return max(1, min(count_usable_cores(), task_count // _MIN_TASKS_PER_PROCESS))


def split_batches(paths: Sequence[Path]) -> tuple[list[Sequence[Path]], int]:
    """Return at least one consecutive batch, and the number of worker processes that the work justifies."""
    starts, batch_size_bytes, total_size_bytes = [0], 0, 0
    for index, path in enumerate(paths):
        if index - starts[-1] == _CLIPS_PER_TASK or batch_size_bytes >= _TASK_SIZE_BYTES:
            starts.append(index)
            batch_size_bytes = 0
        if len(paths) <= _MAX_SIZED_CLIP_COUNT:
            with suppress(OSError, ValueError):  # opening the clip reports it
                size_bytes = path.stat().st_size
                batch_size_bytes, total_size_bytes = (
                    batch_size_bytes + size_bytes,
                    total_size_bytes + size_bytes,
                )
    worker_count = _count_worker_processes(max(len(starts), total_size_bytes // _TASK_SIZE_BYTES))
    return [paths[start:end] for start, end in pairwise([*starts, len(paths)])], min(
        len(starts), worker_count
    )


def _run_task(
    convert: Callable[[ClipAnalysis], T],
    feature_version: int,
    min_present_share: float,
    paths: Sequence[Path],
) -> tuple[T, dict[int, str]]:
    analysis, problems = _analyze_batch(paths, feature_version, min_present_share)
    return convert(analysis), problems


def map_clip_batches(
    convert: Callable[[ClipAnalysis], T],
    paths: Sequence[Path],
    describe: Callable[[int], str] | None,
    feature_version: int,
    min_present_share: float = 0,
) -> list[T]:
    """Return the picklable `convert` of one or more consecutive batches, the same on any number of cores.

    The InputError for unusable clips names the first by `describe(index)` and lists the others.
    """
    batches, worker_count = split_batches(paths)
    run_task = partial(_run_task, convert, feature_version, min_present_share)
    if worker_count > 1:
        import_module("scipy.fft")  # once, before the fork
        if len(batches[0]) > 1:
            map_in_processes(run_task, [paths[:1]], 1)  # fills the caches; a long clip would delay the fork
    results = map_in_processes(run_task, batches, worker_count)
    problems = [
        (start + index, problem)
        for start, (_, batch_problems) in zip(accumulate(map(len, batches), initial=0), results, strict=False)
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
    return [result for result, _ in results]


def load_features(
    paths: Sequence[Path],
    describe: Callable[[int], str] | None = None,
    feature_version: int = FEATURE_VERSION,
) -> Floats:
    """Return float32[len(paths), view count, FEATURE_COUNT]; raise InputError as map_clip_batches does.

    Training cannot mark a clip as uncertain, so a mostly truncated or nearly silent file is refused.
    """
    return np.concatenate(
        map_clip_batches(attrgetter("features"), paths, describe, feature_version, MIN_USABLE_SHARE)
    )
