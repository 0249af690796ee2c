"""Splits a stream of samples into the blocks of feature specification 2, without its digital silence."""

from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]


def remove_digital_silence(chunks: Iterable[Floats], min_run_length: int) -> Iterator[Floats]:
    """Drop the zeros at both ends of the stream, and each run of `min_run_length` or more equal samples.

    The result does not depend on the chunk boundaries.
    """
    # The last run may continue in the next chunk. This initial one absorbs the leading zeros.
    last_run = np.zeros(min_run_length, np.float32)
    for chunk in filter(len, chunks):
        is_repeated = chunk[1:] == chunk[:-1]
        has_open_run = len(chunk) < 2 or chunk[0] == last_run[0] or is_repeated[-1]
        if not has_open_run and np.count_nonzero(is_repeated) < min_run_length - 1:
            if len(last_run) < min_run_length:
                yield last_run
            yield chunk[:-1]
            last_run = chunk[-1:]
            continue
        samples = np.concatenate([last_run, chunk])
        # Each run of two or more samples gives the indexes of its first and last sample.
        is_run_end = np.diff(samples[1:] == samples[:-1], prepend=False, append=False)
        runs, start, end = np.flatnonzero(is_run_end).reshape(-1, 2), 0, len(samples) - 1
        if len(runs) and runs[-1, 1] == end:
            end, runs = runs[-1, 0], runs[:-1]
        for first, last in runs[runs[:, 1] - runs[:, 0] >= min_run_length - 1].tolist():
            yield samples[start:first]
            start = last + 1
        yield samples[start:end]
        last_run = samples[end : end + min_run_length]
    if len(last_run) < min_run_length and last_run[0] != 0:
        yield last_run


def split_blocks(chunks: Iterable[Floats], block_length: int) -> Iterator[Floats]:
    """Yield blocks of `block_length` samples, and then any remainder."""
    pending: list[Floats] = []
    pending_count = 0
    for chunk in chunks:
        pending.append(chunk)
        pending_count += len(chunk)
        if pending_count >= block_length:
            samples, pending_count = np.concatenate(pending), pending_count % block_length
            end = len(samples) - pending_count
            yield from samples[:end].reshape(-1, block_length)
            pending = [samples[end:]]
    if pending_count:
        yield np.concatenate(pending)
