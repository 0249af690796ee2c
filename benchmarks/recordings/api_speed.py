"""Seconds that `predict`, `export` and each API function take on small, usual and ten times larger inputs.

python -m benchmarks.recordings.api_speed MODEL
"""

import subprocess
import sys
import tempfile
import time
import warnings
from pathlib import Path

import numpy as np
import soundfile

from maskvote import api
from maskvote.export.files import FORMATS


def time_call(title, function, *arguments, repeat_count=3):
    durations_s = []
    for _ in range(repeat_count):
        start_s = time.perf_counter()
        function(*arguments)
        durations_s.append(time.perf_counter() - start_s)
    print(f"{title:45} first {durations_s[0]:9.4f}  best {min(durations_s):9.4f}", flush=True)


def run_command(*arguments):
    subprocess.run([sys.executable, "-m", "maskvote", *map(str, arguments)], check=True, capture_output=True)


def time_predictions(model_path, directory):
    model, rng = api.load_model(model_path), np.random.default_rng(0)
    for duration_s, rate_hz, channel_count in ((1, 8000, 1), (60, 8000, 1), (600, 48000, 1), (600, 48000, 2)):
        samples = 0.01 * rng.standard_normal((duration_s * rate_hz, channel_count), np.float32)
        title, path = f"{duration_s} s, {rate_hz} Hz x {channel_count}", directory / f"{duration_s}.wav"
        soundfile.write(path, samples, rate_hz)
        time_call(f"predict_waveform, {title}", api.predict_waveform, model, samples, rate_hz)
        time_call(f"predict_files, {title}", api.predict_files, model, [path])
    for duration_s, clip_count in ((1, 1), (1, 200), (1, 10_000), (1, 100_000), (60, 200), (600, 10)):
        manifest, title = directory / "clips.csv", f"{clip_count} clips of {duration_s} s"
        manifest.write_text("path\n" + f"{duration_s}.wav\n" * clip_count)
        time_call(f"predict_manifest, {title}", api.predict_manifest, model, manifest, repeat_count=1)
        time_call(f"predict, {title}", run_command, "predict", model_path, manifest, repeat_count=1)


def time_exports(model_path, directory):
    time_call("load_model", api.load_model, model_path)
    for name in FORMATS:
        time_call(f"export_model, {name}", api.export_model, api.load_model(model_path), directory, name)
    time_call("export", run_command, "export", model_path, "--output-directory", directory)


if __name__ == "__main__":
    warnings.simplefilter("ignore")  # white noise is uncertain
    with tempfile.TemporaryDirectory() as temporary_directory:
        time_exports(Path(sys.argv[1]), Path(temporary_directory))
        time_predictions(Path(sys.argv[1]), Path(temporary_directory))
