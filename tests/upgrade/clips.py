"""The audio that the fixture was trained and scored on. It depends on no code of the product."""

import os
import wave

import numpy as np

SENSOR_NAMES = [f"S{index}" for index in range(9)]
CLIPS_PER_SENSOR = 8
TRUSTED_CLIP_COUNT = 40
SCORED_SAMPLE_RATES_HZ = (8000, 8000, 16000, 16000, 44100, 44100) * 2


def write_clips(directory, seed, sample_rates_hz):
    """Write one clip per sample rate, every second with a leak's band of noise, and return their manifest."""
    directory.mkdir(parents=True)
    random, lines = np.random.RandomState(seed), ["path,label"]  # RandomState's stream never changes.
    for index, rate_hz in enumerate(sample_rates_hz):
        frequencies_hz = np.fft.rfftfreq(2 * rate_hz, 1 / rate_hz)
        gains = 0.1 + 1 / (1 + frequencies_hz / random.uniform(100, 400))
        leak_gains = random.uniform(0.2, 1) * np.exp(
            -(((frequencies_hz - random.uniform(500, 1500)) / 300) ** 2)
        )
        spectrum = np.fft.rfft(random.standard_normal(2 * rate_hz)) * (gains + index % 2 * leak_gains)
        with wave.open(str(directory / f"{index}.wav"), "wb") as file:
            file.setparams((1, 2, rate_hz, 0, "NONE", ""))
            file.writeframes(np.rint(2000 * np.fft.irfft(spectrum)).astype("<i2").tobytes())
        lines.append(f"{index}.wav,{'leak' if index % 2 else 'no_leak'}")
    (directory / "labels.csv").write_text("\n".join(lines) + "\n")
    return directory / "labels.csv"


def write_sensor_clips(directory):
    for index, name in enumerate(SENSOR_NAMES):
        write_clips(directory / name, index, [8000] * CLIPS_PER_SENSOR)


def write_leak_nights(directory):
    """Give the last sensor unlabelled leak clips, two on each of four consecutive nights."""
    for file in (directory / SENSOR_NAMES[-1]).glob("*.wav"):
        os.utime(file, (0, 1_798_718_400))  # 2026-12-31, the night before
    nights_directory = directory / SENSOR_NAMES[-1] / "nights"
    write_clips(nights_directory, 102, [8000] * 16).unlink()
    for index in range(8):
        (nights_directory / f"{2 * index}.wav").unlink()
        name = f"2027010{1 + index // 2}T0{2 + index % 2}0000Z.wav"
        (nights_directory / f"{2 * index + 1}.wav").rename(nights_directory / name)


def write_trusted_clips(directory):
    return write_clips(directory, 100, [8000] * TRUSTED_CLIP_COUNT)


def write_scored_clips(directory):
    return write_clips(directory, 101, SCORED_SAMPLE_RATES_HZ)
