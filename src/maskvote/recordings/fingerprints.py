"""Finds clips that share a stretch of audio, at any offset, gain and sample rate.

The clips are mostly noise, so a landmark is a peak of the whitened signal's envelope. Its code has a bit for
each of the following envelope samples: whether the next one is higher. Unrelated noises differ in half of the
bits.
Two codes match if one of their 32-bit words is equal and the others are close
(journal/misleading-figures.md).
"""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy.fft import ifft, rfft
from scipy.ndimage import maximum_filter1d, uniform_filter1d

from maskvote.model.blocks import split_blocks
from maskvote.recordings.audio import open_clip

Floats = NDArray[np.float32]
Codes = NDArray[np.uint32]  # [landmark count, CODE_WORD_COUNT]

LOWEST_HZ, BANDWIDTH_HZ = 100, 800  # every usual sample rate has this band
OVERSAMPLING = 8  # of the envelope, so that a landmark's time does not depend on the clip's offset
CODE_WORD_COUNT = 4  # 0.16 s
MAX_DIFFERENT_BIT_COUNT = 20
LANDMARK_SPACING_S = 0.01  # a landmark is the maximum within this time on each side
MAX_LANDMARK_COUNT = 256  # per clip; the highest are kept
MAX_CANDIDATE_COUNT = 4  # per key
WHITENING_WIDTH_HZ, TONE_WIDTH_HZ, TONE_RATIO = 150, 5, 8.0
WINDOW_HOP_S, QUERY_CODE_FACTOR = 0.25, 3  # A sample is in one block and two windows.
TAPER_S = 0.05
MIN_TRANSITION_SHARE = 0.5  # noise changes direction at 2/3 of its samples, and a decay into silence at none


def _compute_envelope(block: Floats, sample_rate_hz: int) -> Floats:
    """Map at most one second to its envelope at OVERSAMPLING * BANDWIDTH_HZ.

    Tones are suppressed, because two recordings of the same hum are no copies.
    """
    times_s = np.arange(len(block), dtype=np.float32) / sample_rate_hz
    ramp = np.minimum(np.minimum(times_s, times_s[::-1]) / TAPER_S, 1)
    tapered = (block - block.mean()) * ramp * ramp * (3 - 2 * ramp)
    spectrum = np.zeros(BANDWIDTH_HZ, np.complex64)
    bins = rfft(tapered, sample_rate_hz)[LOWEST_HZ : LOWEST_HZ + BANDWIDTH_HZ]
    spectrum[: len(bins)] = bins
    powers = np.abs(spectrum).astype(np.float64) ** 2 + 1e-30
    backgrounds = np.exp(uniform_filter1d(np.log(powers), WHITENING_WIDTH_HZ))
    gains = np.sqrt(backgrounds) / np.maximum(
        uniform_filter1d(powers, TONE_WIDTH_HZ), TONE_RATIO * backgrounds
    )
    envelope = np.abs(ifft(spectrum * gains.astype(np.float32), OVERSAMPLING * BANDWIDTH_HZ))
    duration_s = len(block) / sample_rate_hz
    return np.asarray(envelope[: int(len(envelope) * duration_s)] * duration_s**0.5)


def _find_landmarks(envelope: Floats) -> tuple[Codes, Floats]:
    """Return the codes and the heights of the landmarks."""
    offsets = OVERSAMPLING * np.arange(1, 32 * CODE_WORD_COUNT + 2)
    maxima = maximum_filter1d(envelope, round(2 * LANDMARK_SPACING_S * OVERSAMPLING * BANDWIDTH_HZ))
    peaks = np.flatnonzero((envelope == maxima)[: -offsets[-1]])
    bits = np.diff(envelope[peaks[:, None] + offsets]) > 0
    is_noise = np.diff(bits).mean(1) > MIN_TRANSITION_SHARE
    return np.packbits(bits[is_noise], axis=1).view(np.uint32), envelope[peaks[is_noise]]


def _add_short_windows(blocks: Iterable[Floats], hop_length: int) -> Iterator[Floats]:
    """Yield each block, and windows of two hops. One without a splice is whitened as its original is."""
    samples = np.empty(0, np.float32)
    for block in blocks:
        yield block
        samples = np.concatenate([samples[-hop_length:], block])
        for start in range(0, len(samples) - 3 * hop_length // 2, hop_length):
            yield samples[start : start + 2 * hop_length]


def compute_fingerprint(chunks: Iterable[Floats], sample_rate_hz: int, is_query: bool = False) -> Codes:
    """Return the codes of the clip whose samples, at least one, are the concatenated `chunks`.

    A query has further codes, which match also if it was spliced from several recordings.
    """
    blocks = split_blocks(chunks, sample_rate_hz)
    if is_query:
        blocks = _add_short_windows(blocks, round(WINDOW_HOP_S * sample_rate_hz))
    landmarks = [_find_landmarks(_compute_envelope(block, sample_rate_hz)) for block in blocks]
    codes, heights = map(np.concatenate, zip(*landmarks, strict=True))
    return np.asarray(
        codes[np.argsort(heights)[-MAX_LANDMARK_COUNT * (QUERY_CODE_FACTOR if is_query else 1) :]]
    )


def read_fingerprint(job: tuple[Path, bool]) -> Codes:
    """`job` is (path, is_query)."""
    with open_clip(job[0]) as (chunks, sample_rate_hz):
        return compute_fingerprint(chunks, sample_rate_hz, job[1])


def match_fingerprints(queries: Sequence[Codes], originals: Sequence[Codes]) -> NDArray[np.int64]:
    """Return, for each of `queries`, the index of an original with which it shares audio, or -1."""
    matches = np.full(len(queries), -1, np.int64)
    if not queries or not any(map(len, originals)):
        return matches
    query_codes, codes = np.concatenate(queries), np.concatenate(originals)
    query_clips, clips = (
        np.repeat(np.arange(len(parts)), list(map(len, parts))) for parts in (queries, originals)
    )
    for word in range(CODE_WORD_COUNT):
        order, query_order = np.argsort(codes[:, word]), np.argsort(query_codes[:, word])
        keys, query_keys = codes[order, word], query_codes[query_order, word]
        starts = keys.searchsorted(query_keys)
        for offset in range(MAX_CANDIDATE_COUNT):
            indexes = np.minimum(starts + offset, len(keys) - 1)
            is_hit = keys[indexes] == query_keys
            rows, query_rows = order[indexes[is_hit]], query_order[is_hit]
            is_match = (
                np.bitwise_count(codes[rows] ^ query_codes[query_rows]).sum(1) <= MAX_DIFFERENT_BIT_COUNT
            )
            matches[query_clips[query_rows[is_match]]] = clips[rows[is_match]]
    return matches
