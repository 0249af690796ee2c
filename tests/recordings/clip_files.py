"""Small clips, manifests and models for tests."""

from datetime import UTC, datetime
from functools import cache

import numpy as np
import soundfile

from maskvote.model.clips import LabelledClips
from maskvote.model.features import ClipAnalyzer
from maskvote.model.mask import LEVEL_COUNT, Publication
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import create_settings
from maskvote.training.optimizer import create_publication, initialize_optimizer

HEADER = "path,sensor_id,district_id,label,split"


def generate_samples(seed, sample_rate_hz=8000, duration_s=0.25, is_leak=False):
    """Return coloured noise with a hum, and for a leak a hiss, as float32 below full scale."""
    rng = np.random.default_rng(seed)
    count = int(sample_rate_hz * duration_s)
    frequencies = np.fft.rfftfreq(count, 1 / sample_rate_hz)
    gains = (1 + frequencies / rng.uniform(30, 600)) ** -rng.uniform(0.5, 1.5)
    gains += is_leak * 0.3 * np.exp(-(((frequencies - rng.uniform(600, 1200)) / 300) ** 2))
    samples = np.fft.irfft(np.fft.rfft(rng.standard_normal(count)) * gains, count)
    samples += rng.uniform(0, 0.3) * np.sin(2 * np.pi * 50 * np.arange(count) / sample_rate_hz)
    return (samples / np.abs(samples).max() * rng.uniform(0.1, 0.9)).astype(np.float32)


def write_time_stamp(path, time_s):
    path.with_name(f"{path.name}.stamp").write_text(f"{datetime.fromtimestamp(time_s, UTC):%FT%TZ}\n")


def write_clip(path, samples, sample_rate_hz=8000, subtype="PCM_16"):
    path.parent.mkdir(parents=True, exist_ok=True)
    soundfile.write(path, samples, sample_rate_hz, subtype)
    return path


def write_manifest(directory, rows, name="manifest.csv"):
    """Write `rows` of (path, sensor_id, district_id, label, split), and each clip that does not exist."""
    for seed, (path, _, _, label, _) in enumerate(rows):
        if not (directory / path).exists():
            write_clip(directory / path, generate_samples(seed, is_leak=label == "leak"))
    (directory / name).write_text("\n".join([HEADER, *map(",".join, rows)]) + "\n")
    return directory / name


@cache
def generate_trusted_clips(sample_rates_hz=(8000,), feature_version=2):
    labels, analyzer = np.arange(200) % 2 == 1, ClipAnalyzer(feature_version)
    for index, is_leak in enumerate(labels):
        rate = sample_rates_hz[index // 2 % len(sample_rates_hz)]
        analyzer.add_clip([generate_samples(10_000 + index, rate, 0.6, is_leak)], rate)
    return LabelledClips(analyzer.finish_analysis().features, labels)


def create_model(sample_rates_hz=(8000,), seed=3, is_trained=False, feature_version=2, **overrides):
    """Return a model fitted to 200 clips, or one with a random mask and the median score as threshold."""
    trusted = generate_trusted_clips(sample_rates_hz, feature_version)
    settings = create_settings(trusted, seed, **{"width": 16} | overrides)
    if is_trained:
        return Model(
            settings, create_publication(settings, initialize_optimizer(settings, trusted), trusted), 7
        )
    levels = np.random.default_rng(seed).integers(0, LEVEL_COUNT, settings.weight_count, np.uint8).tobytes()
    scores, _ = predict_clips(Model(settings, Publication(levels, 0, 0.0), 7), trusted.features)
    return Model(settings, Publication(levels, 0, float(np.float16(np.median(scores)))), 7)
