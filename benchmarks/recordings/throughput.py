"""Time `maskvote predict` and the Python API on clips of 1 s at 8 kHz, and the CSV reader.

    python -m benchmarks.recordings.throughput MODEL [CLIP_COUNT ...]

Each time is that of a new process, three times.
"""

import io
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import soundfile

TABLE_ROW_COUNT = 1_000_000
API_PROGRAM = (
    "import sys, maskvote.api as api; api.predict_manifest(api.load_model(sys.argv[1]), sys.argv[2])"
)
TABLE_PROGRAM = (
    "import pathlib, sys, maskvote.recordings.tables as tables; "
    "tables.read_table(pathlib.Path(sys.argv[1]), sys.argv[2:])"
)


def print_times(name, *arguments):
    times_s = []
    for _ in range(3):
        start_s = time.perf_counter()
        subprocess.run([sys.executable, *arguments], capture_output=True, check=True)
        times_s.append(f"{time.perf_counter() - start_s:.2f}")
    print(f"{name}: {', '.join(times_s)} s", flush=True)


def run_benchmark(directory, model_path, clip_counts):
    rng, manifest = np.random.default_rng(1), directory / "clips.csv"
    for index in range(max(clip_counts)):
        soundfile.write(file := io.BytesIO(), rng.normal(0, 0.01, 8000), 8000, format="WAV")
        (directory / f"{index}.wav").write_bytes(file.getvalue())
    for count in clip_counts:
        manifest.write_text("path\n" + "".join(f"{index}.wav\n" for index in range(count)))
        print_times(f"{count} clips, command", "-m", "maskvote", "predict", model_path, manifest)
        print_times(f"{count} clips, API", "-c", API_PROGRAM, model_path, manifest)
    columns = ["path", "sensor_id", "district_id", "label", "split"]
    rows = (f"clips/{i}.wav,s{i // 5},d{i // 2500},no_leak,train\n" for i in range(TABLE_ROW_COUNT))
    manifest.write_text(",".join(columns) + "\n" + "".join(rows))
    print_times(f"table of {TABLE_ROW_COUNT} rows", "-c", TABLE_PROGRAM, manifest, *columns)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        run_benchmark(Path(name), sys.argv[1], list(map(int, sys.argv[2:])) or [1, 1000, 100_000])
