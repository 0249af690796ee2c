"""The bundles, clips and processes of the metered fleet, with a wall clock that can skip days."""

import csv
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import soundfile

from benchmarks.firmware_fleet import build_c_sensor, run_command
from benchmarks.metered_fleet.relay import BROADCAST_HOST, BROADCAST_PORT, HOST, Relay
from maskvote.cli.sensor import run_image_command
from maskvote.sensor.boot_clock import BOOT_ID_PATH

SENSOR_COUNT, DISTRICT_COUNT, PYTHON_SENSOR_STRIDE = 48, 3, 3
LEAKING_SENSORS = ("S0001", "S0002", "S0019", "S0020", "S0031", "S0032")
# Five times the default rate, and a fifth of the default budget, so that a round can last a minute.
BITS_PER_SECOND, SECONDS_PER_HOUR, DUTY_CYCLE, POLL_INTERVAL_S = 100_000, 6, 0.1, 240
PLAN_OPTIONS = (
    "--time-zone=UTC",
    "--round-period-s=60",
    "--cohort-size=24",
    "--rounds=4",
    f"--radio-bits-per-second={BITS_PER_SECOND}",
    f"--radio-seconds-per-hour={SECONDS_PER_HOUR}",
    f"--gateway-duty-cycle={DUTY_CYCLE}",
    f"--broadcast-address={BROADCAST_HOST}:{BROADCAST_PORT}",
)
GATEWAY_OVERRIDES = "broadcast_min_sensor_count = 1\nbroadcast_interval_s = 30\n"
MASKVOTE = (sys.executable, "-m", "maskvote")
STRACE = ("strace", "-D", "-f", "--seccomp-bpf", "-qq", "-ttt", "-T", "-yy", "-A")
TRACED_CALLS = {"c": "poll", "py": "bind,close"}
WRONG_FILE_TIME_S = 946684800
UPLOAD_WAIT_S = TIME_TOKEN_WAIT_S = 2.5


def find_faketime_library() -> Path:
    for prefix in [Path(wrapper).resolve().parents[1]] if (wrapper := shutil.which("faketime")) else []:
        for path in prefix.glob("lib/**/faketime/libfaketimeMT.so.1"):
            return path
    raise SystemExit("libfaketimeMT.so.1 is not installed")


def write_raw_clip(source: Path, path: Path) -> None:
    samples = np.rint(2**15 * soundfile.read(source)[0]).clip(-(2**15), 2**15 - 1)
    samples.astype("<i2").tofile(partial_path := path.with_suffix(".part"))
    partial_path.replace(path)


class Cluster:
    """`kinds` has each sensor's language, and `primary_ports` the port of its primary gateway."""

    def __init__(self, directory: Path, relay: Relay, on_line: Callable[[str, str], None]) -> None:
        self._directory, self._on_line, self.bundles = directory, on_line, directory / "cluster"
        self._faketime = {"LD_PRELOAD": str(find_faketime_library()), "NO_FAKE_STAT": "1"}
        self._faketime |= {"FAKETIME_DISABLE_SHM": "1"}
        self._clock_file, self._offset_s = directory / "clock_offset", 0
        self._clock_file.write_text("+0")
        self.processes: dict[str, subprocess.Popen] = {}
        self._example = directory / "example"
        trusted = self._example / "trusted/labels.csv"
        run_command("example", self._example, f"--sensors={SENSOR_COUNT}", f"--districts={DISTRICT_COUNT}")
        run_command("init", self._example / "fleet.csv", trusted, "-o", self.bundles, *PLAN_OPTIONS)
        for path in self.bundles.glob("nodes/gateway-*/node.toml"):
            path.write_text(path.read_text() + GATEWAY_OVERRIDES)
        rows = csv.DictReader(run_command("predict", self.bundles / "model.maskvote", trusted).splitlines())
        rows = sorted(
            (row for row in rows if row["uncertain"] == "false"), key=lambda row: float(row["score"])
        )
        self._leak_clips = [trusted.parent / row["path"] for row in rows]  # The loudest is last.
        self._c_program = build_c_sensor(self.bundles, soundfile.info(self._leak_clips[0]).samplerate)
        self.kinds = {
            f"S{index + 1:04}": "c" if index % PYTHON_SENSOR_STRIDE else "py" for index in range(SENSOR_COUNT)
        }
        self.primary_ports = {name: self._prepare_sensor(name, relay) for name in self.kinds}

    def _prepare_sensor(self, name: str, relay: Relay) -> int:
        config, pattern = self.bundles / f"sensors/{name}.toml", re.compile(rf"{HOST}:(\d+)")
        text, source = config.read_text(), self._example / "recordings" / name
        config.write_text(pattern.sub(lambda match: relay.add_route(name, int(match[1])), text))
        (recordings := self._get_recordings_directory(name)).mkdir(parents=True, exist_ok=True)
        if self.kinds[name] == "c":
            run_image_command(config, self._directory / f"{name}.image")
        if name not in LEAKING_SENSORS and self.kinds[name] == "py":
            shutil.copytree(source, recordings, dirs_exist_ok=True)
        elif name not in LEAKING_SENSORS:
            for row in csv.DictReader((source / "labels.csv").read_text().splitlines()):
                path = Path(row["path"])
                write_raw_clip(source / path, recordings / path.with_suffix(f".{row['label']}.raw"))
        return int(pattern.search(text)[1])

    def _get_recordings_directory(self, name: str) -> Path:
        return self.bundles / "sensors/recordings" / name

    def _build_sensor_command(self, name: str, *options: str) -> list:
        """The leaking sensors' counters follow the cluster's clock, so that it can skip their days."""
        variables = self._faketime | {"FAKETIME": f"{self._offset_s:+d}"} if name in LEAKING_SENSORS else {}
        command = ["env", *(f"{key}={value}" for key, value in variables.items())]
        if self.kinds[name] == "py":
            return [*command, *MASKVOTE, "sensor", self.bundles / f"sensors/{name}.toml", *options]
        files = (self._directory / f"{name}.{suffix}" for suffix in ("image", "flash"))
        return [*command, self._c_program, *options, *files, self._get_recordings_directory(name)]

    def start_process(self, name: str) -> None:
        if name in self.kinds:
            trace = "-e", f"trace={TRACED_CALLS[self.kinds[name]]}", "-o", self._directory / f"{name}.trace"
            command = [*STRACE, *trace, *self._build_sensor_command(name)]
            process = self.processes[name] = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
            threading.Thread(target=self._copy_lines, args=(name, process), daemon=True).start()
            return
        variables = self._faketime | {"FAKETIME_TIMESTAMP_FILE": str(self._clock_file)}
        variables |= {"FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        command = [*MASKVOTE, name.partition("-")[0], self.bundles / "nodes" / name]
        with (self._directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(command, stderr=log_file, env=os.environ | variables)

    def _copy_lines(self, name: str, process: subprocess.Popen) -> None:
        for line in process.stderr:
            self._on_line(name, line.strip())

    def kill_process(self, name: str) -> None:
        (process := self.processes.pop(name)).kill()
        process.wait()

    def run_single_wake(self, name: str) -> None:
        subprocess.run(self._build_sensor_command(name, "--once"), capture_output=True, check=True)

    def set_time(self, time_s: float) -> None:
        time.sleep(UPLOAD_WAIT_S)
        self._offset_s = int(time_s - time.time())
        (new_file := self._clock_file.with_suffix(".new")).write_text(f"{self._offset_s:+d}")
        new_file.replace(self._clock_file)
        time.sleep(TIME_TOKEN_WAIT_S)

    def add_leak_clip(self, name: str, night: int) -> None:
        source, path = self._leak_clips.pop(), self._get_recordings_directory(name) / f"{night}.wav"
        if self.kinds[name] == "c":
            write_raw_clip(source, path.with_suffix(".raw"))
            return
        shutil.copyfile(source, partial_path := path.with_suffix(".part"))
        os.utime(partial_path, (WRONG_FILE_TIME_S, WRONG_FILE_TIME_S))
        uptime_s = time.time() + self._offset_s  # libfaketime gives every clock this value.
        Path(f"{path}.stamp").write_text(f"{BOOT_ID_PATH.read_text()}{uptime_s:.2f} 0.00\n")
        partial_path.replace(path)
