"""Mixes the channels of a recording to one."""

import numpy as np
from numpy.typing import NDArray

from maskvote.model.features import (
    DENSITY_FLOOR,
    FINE_BAND_COUNT,
    compute_frame_densities,
    get_band_edges,
    get_frame_length,
)

Floats = NDArray[np.float32]

MAX_FRAME_COUNT = 16  # evenly spaced frames that estimate each channel's spectrum
MAX_DEFICIT_DB = 10  # in one band; limits what hum on an open input can weigh
TONE_WIDTH_BANDS = 7  # a channel's noise is the minimum of this many neighboring bands, which excludes tones
# A channel is dead if its noise power is this far below the highest, or if it is this far below the reference
# channel in more than this share of the bands.
DEAD_DEFICIT_DB, DEAD_BAND_SHARE = 20, 0.4
_BAND_WIDTHS_HZ = np.diff(get_band_edges(FINE_BAND_COUNT))


def _find_live_channels(channels: Floats, sample_rate_hz: float) -> NDArray[np.bool_]:
    """The reference is the loudest channel in most bands at most times.

    A dead input can have the highest variance, from one pop or from mains hum.
    """
    frame_length, channel_count = get_frame_length(sample_rate_hz), channels.shape[1]
    frame_count = min(MAX_FRAME_COUNT, 2 * len(channels) // frame_length + 1)
    starts = np.linspace(0, max(0, len(channels) - frame_length), frame_count).astype(np.intp)
    frames = channels.take(starts[:, None] + np.arange(frame_length), axis=0, mode="wrap").transpose(2, 0, 1)
    densities = compute_frame_densities(frames.reshape(-1, frame_length), sample_rate_hz)
    densities = densities.reshape(channel_count, frame_count, -1)
    densities = densities[:, densities.max((0, 2)) > DENSITY_FLOOR]
    if not densities.size:
        return np.asarray(np.ptp(channels, axis=0) == np.ptp(channels, axis=0).max())
    spectra = np.sort(densities, axis=1)[:, densities.shape[1] // 3] + np.float64(DENSITY_FLOOR)
    noise = np.lib.stride_tricks.sliding_window_view(spectra, TONE_WIDTH_BANDS, axis=1).min(2)
    noise_db = 10 * np.log10(noise @ _BAND_WIDTHS_HZ[: noise.shape[1]])
    is_audible, levels_db = noise_db >= noise_db.max() - DEAD_DEFICIT_DB, 10 * np.log10(spectra)
    candidates = levels_db[is_audible]
    reference = candidates[np.minimum(candidates.max(0) - candidates, MAX_DEFICIT_DB).mean(1).argmin()]
    return np.asarray(is_audible & ((reference - levels_db > DEAD_DEFICIT_DB).mean(1) <= DEAD_BAND_SHARE))


def compute_channel_weights(channels: Floats, sample_rate_hz: float) -> Floats:
    """Return float32[channel_count] for float32[sample_count, channel_count].

    The weights average the live channels, and invert those that correlate negatively with the strongest.
    """
    weights, is_live = np.zeros(channels.shape[1], np.float32), _find_live_channels(channels, sample_rate_hz)
    centered = channels.T[is_live]
    centered -= centered.mean(1, dtype=np.float64, keepdims=True).astype(np.float32)
    signs = np.where(centered @ centered[np.vecdot(centered, centered).argmax()] < 0, -1, 1)
    weights[is_live] = signs * signs[0] / len(signs)
    return weights
