"""Percent of edited copies, and of unrelated clips, that each detector reports as copies.

python -m benchmarks.recordings.copies SEED
"""

import sys
import time

import numpy as np
from scipy.signal import resample_poly

from maskvote.model.features import analyze_waveforms
from maskvote.recordings.fingerprints import compute_fingerprint, match_fingerprints
from maskvote.simulation.copied_clips import find_copies
from maskvote.simulation.fleet_data import FleetSource, generate_waveforms
from maskvote.simulation.signals import FAMILY_NAMES


def list_edits(clips, others, rate_hz):
    """Return (waveforms, sample rate) by name. `others` are further clips of the same sensors."""
    half = clips.shape[1] // 2 + 7
    spliced = np.hstack([clips[:, half:], others[:, :half]])
    return {
        "requantized": (np.rint(clips * 16384) / 32768, rate_hz),
        "44.1 kHz": (resample_poly(clips, 44100, rate_hz, axis=1), 44100),
        "cut": (clips[:, 333:], rate_hz),
        "second half": (clips[:, half:], rate_hz),
        "spliced half": (spliced, rate_hz),
        "spliced half at 4 kHz": (resample_poly(spliced, 4000, rate_hz, axis=1), 4000),
        "unrelated": (others, rate_hz),
    }


def measure_family(family, seed):
    source = FleetSource(family, seed, (1,) * 10)
    clips, others = (
        np.concatenate([generate_waveforms(source, index)[0][start:30:2] for index in range(10)])
        for start in (0, 1)
    )
    rate_hz, start_s = int(source.sample_rate_hz), time.process_time()
    fingerprints = [compute_fingerprint([samples], rate_hz) for samples in clips]
    print(
        f"{family}: {1000 * (time.process_time() - start_s) * rate_hz / clips.size:.2f} ms per audio second"
    )
    features = analyze_waveforms(clips, rate_hz).features
    for name, (edited, edited_hz) in list_edits(clips, others, rate_hz).items():
        durations_s = [edited.shape[1] / edited_hz] * len(edited)
        by_spectrum = find_copies(analyze_waveforms(edited, edited_hz).features, durations_s, features) >= 0
        by_code = (
            match_fingerprints([compute_fingerprint([row], edited_hz, True) for row in edited], fingerprints)
            >= 0
        )
        shares = (100 * flags.mean() for flags in (by_spectrum, by_code, by_spectrum | by_code))
        print("  {:22} spectrum {:5.1f}, fingerprint {:5.1f}, either {:5.1f}".format(name, *shares))


if __name__ == "__main__":
    for family in FAMILY_NAMES:
        measure_family(family, int(sys.argv[1]))
