"""What can happen to a clip: a recorder's artifacts, and sounds that no training clip has.

Each function maps (samples float[sample_count], sample rate in hertz, generator) to new samples.
"""

from functools import partial

import numpy as np
from scipy.signal import resample_poly


def draw_between(rng, low, high):
    return float(np.exp(rng.uniform(np.log(low), np.log(high))))


def pad_with_zeros(samples, rate_hz, rng):
    return np.pad(samples, rng.integers(0, rate_hz * np.array([0.4, 0.2])))


def pad_with_dither(samples, rate_hz, rng):
    """A muted start, 40 dB below the quietest band of the clip."""
    floor = np.quantile(np.abs(np.fft.rfft(samples * np.hanning(len(samples)), norm="ortho")), 0.3)
    return np.append(0.03 * floor * rng.standard_normal(int(rate_hz * draw_between(rng, 0.03, 1.5))), samples)


def overwrite_gaps(samples, rate_hz, rng, count, longest_s, is_held=False):
    result = samples.copy()
    for start in rng.integers(0, len(samples), count):
        length = int(rate_hz * draw_between(rng, longest_s / 8, longest_s))
        result[start : start + length] = result[start] * is_held
    return result


def delete_samples(samples, rate_hz, rng):
    start = rng.integers(len(samples) // 2)
    return np.delete(samples, slice(start, start + int(rate_hz * draw_between(rng, 0.002, 0.05))))


def apply_exponential_ramp(samples, rate_hz, rng):
    remaining = np.maximum(0, 1 - np.arange(len(samples)) / rate_hz / draw_between(rng, 0.04, 0.25))
    return samples * 10 ** (-rng.uniform(1, 3) * remaining)


def apply_fades(samples, rate_hz, rng):
    times_s = np.arange(len(samples)) / rate_hz
    fade_in, fade_out = times_s / draw_between(rng, 0.05, 0.5), times_s[::-1] / draw_between(rng, 0.005, 0.1)
    return samples * np.minimum(1, np.minimum(fade_in, fade_out))


def add_clicks(samples, rate_hz, rng, count, length=1):
    result = samples.copy()
    for start in rng.integers(0, len(samples) - length, count):
        amplitude = draw_between(rng, min(4 * samples.std(), 0.5), 1)
        result[start : start + length] += amplitude * rng.choice([-1, 1], length) * 0.7 ** np.arange(length)
    return result


def add_settling_offset(samples, rate_hz, rng):
    """The input capacitor charges after power-on."""
    decay = np.exp(-np.arange(len(samples)) / rate_hz / draw_between(rng, 0.002, 0.03))
    return samples + draw_between(rng, 3, 30) * samples.std() * decay


ARTIFACTS = {
    "zeros": pad_with_zeros,
    "muted start": pad_with_dither,
    "gap": partial(overwrite_gaps, count=1, longest_s=0.12),
    "short gaps": partial(overwrite_gaps, count=4, longest_s=0.016),
    "held sample": partial(overwrite_gaps, count=1, longest_s=0.08, is_held=True),
    "lost buffer": delete_samples,
    "gain ramp": apply_exponential_ramp,
    "fades": apply_fades,
    "click": partial(add_clicks, count=1),
    "pops": partial(add_clicks, count=3, length=8),
    "settling offset": add_settling_offset,
}


def generate_band_noise(times_s, center_hz, width_octaves, rng):
    frequencies_hz = np.fft.rfftfreq(len(times_s), times_s[1]) + 1
    gains = np.exp(-0.5 * (np.log2(frequencies_hz / center_hz) / width_octaves) ** 2)
    return np.fft.irfft(np.fft.rfft(rng.standard_normal(len(times_s))) * gains, len(times_s))


def generate_sound(kind, times_s, rng):
    def generate_sine(frequency_hz):
        return np.sin(2 * np.pi * (frequency_hz * times_s + rng.random()))

    pitch_hz = draw_between(rng, 0.05, 0.35) / times_s[1]
    gate = np.clip(3 * generate_sine(draw_between(rng, 1, 4)), 0, 1)
    match kind:
        case "tone":
            return generate_sine(pitch_hz)
        case "beeps":
            return generate_sine(pitch_hz) * gate
        case "hum":
            base_hz = draw_between(rng, 30, 120)
            return sum(rng.random() / order * generate_sine(order * base_hz) for order in range(1, 12))
        case "siren":
            pitches_hz = pitch_hz * (1 + 0.3 * generate_sine(draw_between(rng, 0.3, 3)))
            return np.sin(2 * np.pi * times_s[1] * pitches_hz.cumsum())
        case "band noise":
            return generate_band_noise(times_s, pitch_hz, draw_between(rng, 0.07, 0.3), rng)
    noise = generate_band_noise(times_s, pitch_hz, draw_between(rng, 0.3, 1.15), rng)
    ages_s = (times_s + rng.random()) % draw_between(rng, 0.08, 0.4)
    return noise * (gate if kind == "bursts" else np.exp(-ages_s / draw_between(rng, 0.002, 0.01)))


def add_sound(samples, rate_hz, rng, kind):
    """The sound's RMS is within 6 dB of the clip's."""
    sound = generate_sound(kind, np.arange(len(samples)) / rate_hz, rng)
    return samples + sound * (draw_between(rng, 0.5, 2) * samples.std() / sound.std())


SOUNDS = {
    kind: partial(add_sound, kind=kind)
    for kind in ("knocks", "beeps", "siren", "bursts", "hum", "tone", "band noise")
}


def apply_gain(samples, rate_hz, rng, gain_db):
    return samples * 10 ** (gain_db / 20)


def clip_peaks(samples, rate_hz, rng):
    limit = np.quantile(np.abs(samples), rng.uniform(0.3, 0.95))
    return samples.clip(-limit, limit)


def upsample_from_lower_rate(samples, rate_hz, rng):
    numerator = int(rng.integers(1, 4))
    return resample_poly(resample_poly(samples, numerator, 4), 4, numerator)


# A model cannot label these reliably, so it must mark them as uncertain.
FAULTS = {
    **{f"gain {gain_db:+} dB": partial(apply_gain, gain_db=gain_db) for gain_db in (-48, -24, 24, 48)},
    "clipped": clip_peaks,
    "upsampled": upsample_from_lower_rate,
}
