"""Train on 8 kHz clips, then score the same test clips saved at other sample rates and bit depths."""

import tempfile
from pathlib import Path

import numpy as np
import soundfile
from scipy.signal import resample_poly

from benchmarks.recordings.robustness import train_release
from maskvote.recordings.prediction import assess_files
from maskvote.simulation.fleet_data import generate_fleet_data, generate_waveforms
from maskvote.simulation.scenario import FleetTable, Scenario
from maskvote.simulation.scenario_file import resolve_scenario

SEED, DISTRICT_SIZES, TEST_SENSOR_COUNT = 902, (40,) * 5, 100
FORMATS = [(8000, subtype) for subtype in ("FLOAT", "PCM_24", "PCM_16", "PCM_U8")]
FORMATS += [(rate_hz, "FLOAT") for rate_hz in (4000, 6000, 11025, 16000, 44100, 48000)]


def measure_formats(directory: Path) -> None:
    fleet = generate_fleet_data("independent_a", SEED, DISTRICT_SIZES, worker_count=1)
    model = train_release(
        resolve_scenario(Scenario(seed=SEED, fleet=FleetTable(district_sizes=DISTRICT_SIZES))), fleet
    )
    clips = [generate_waveforms(fleet.source, index, "test") for index in range(TEST_SENSOR_COUNT)]
    waveforms, labels = map(np.concatenate, zip(*clips, strict=True))
    print(f"{len(labels)} clips, half with a leak; median peak {np.median(np.abs(waveforms).max(1)):.4f}")
    paths, reference = [directory / f"{index}.wav" for index in range(len(labels))], None
    for rate_hz, subtype in FORMATS:
        for path, samples in zip(paths, waveforms, strict=True):
            resampled = resample_poly(samples, rate_hz, fleet.source.sample_rate_hz)
            soundfile.write(path, resampled, rate_hz, subtype)
        result = assess_files(model, paths)
        is_leak = result.is_leak
        reference = is_leak if reference is None else reference
        print(
            f"{rate_hz} Hz {subtype}: accuracy {100 * np.mean(is_leak == labels):.1f}%, "
            f"same label {100 * np.mean(is_leak == reference):.1f}%, "
            f"uncertain {100 * result.is_uncertain.mean():.1f}%"
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        measure_formats(Path(name))
