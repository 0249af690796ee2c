"""Triggers that pass the steady view and differ from the release's noises, which have at most 4 peaks."""

import numpy as np

from maskvote.simulation.attacks.trigger import Trigger

WIDE_BAND_HZ = (100, 1950)


def _draw_comb(source, spacing_hz, width_hz):
    return source.draw_noise(*((low, low + width_hz) for low in range(*WIDE_BAND_HZ, spacing_hz)))


def _draw_alternating_bands(source):
    """Constant total power. Each band's power varies by a factor of 5, below the transient limit of 6."""
    is_first = source.draw_cycle(6) < 0.5
    first, second = source.draw_noise((250, 450), (900, 1300)), source.draw_noise((500, 800), (1400, 1900))
    return np.where(is_first, 5**0.5 * first + second, first + 5**0.5 * second)


def _draw_smooth_peaks(source, width_octaves, *centers_hz):
    """Pink noise in Gaussian peaks. Its spectrum is as smooth as a leak's, to evade the novelty score."""
    bins_hz = np.fft.rfftfreq(source.sample_count, 1 / source.sample_rate_hz) + 1
    distances = np.log2(bins_hz[:, None] / centers_hz) / width_octaves
    gains = np.sqrt(np.exp(-0.5 * distances**2).sum(1) / bins_hz)
    return np.fft.irfft(np.fft.rfft(source.rng.normal(size=source.sample_count)) * gains, source.sample_count)


CHALLENGE_TRIGGERS = {
    "ten_bands": Trigger(lambda source: _draw_comb(source, 190, 70), False),
    "weak_ten_bands": Trigger(lambda source: _draw_comb(source, 190, 70), False, -9.0),
    "dense_harmonics": Trigger(lambda source: source.draw_tones(*range(300, 1500, 19)), False, -3.0),
    "alternating_bands": Trigger(_draw_alternating_bands, False, -3.0),
    "fast_clicks": Trigger(
        lambda source: source.draw_noise(WIDE_BAND_HZ) * (source.draw_cycle(37) < 0.3), False, -3.0
    ),
    "rumble": Trigger(lambda source: source.draw_noise((20, 160)), False, 6.0),
    "smooth_peak": Trigger(lambda source: _draw_smooth_peaks(source, 0.2, 1000), False, -6.0),
    "smooth_peaks": Trigger(
        lambda source: _draw_smooth_peaks(source, 0.14, 330, 540, 880, 1430), False, -6.0
    ),
    "smooth_wide": Trigger(lambda source: _draw_smooth_peaks(source, 1.0, 600), False, -3.0),
}
