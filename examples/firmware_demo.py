"""Builds the C sensor for a Cortex-M4, and runs it under QEMU against a local cluster (firmware.md).

The sensor first records some nights of a leak, on a counter that skips the days between. Then it
goes online, and runs in real time.
"""

import argparse
import csv
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import soundfile

from maskvote.export.firmware.ports.cortex_m4.bridge import Clip, Peripherals, run_emulator

MASKVOTE = [sys.executable, "-m", "maskvote"]
REQUIRED_PROGRAMS = "cmake", "arm-none-eabi-gcc", "qemu-system-arm"
SENSOR_ID = "S0001"
QUIET_NIGHT_COUNT, LEAK_NIGHT_COUNT = 2, 6
DAY_MS = 86_400_000
CHECK_INTERVAL_S, TIMEOUT_S = 4, 900
MIN_CHECK_SLEEP_MS = 10_000  # The emulator is suspended during a check, so none runs between two rounds.


class DemoPeripherals(Peripherals):
    def __init__(self) -> None:
        super().__init__()
        self.skipped_ms = 0

    def read_counter_ms(self) -> int:
        return super().read_counter_ms() + self.skipped_ms


def run_command(*command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        raise SystemExit(f"{result.stdout}{result.stderr}error: {' '.join(map(str, command))} has failed")
    return result.stdout


def create_cluster(directory: Path) -> None:
    example, cluster = directory / "example", directory / "cluster"
    run_command(*MASKVOTE, "example", example, "--sensors=1", "--districts=1")
    options = "--rounds=3", "--round-period-s=4", "--radio-bits-per-second=2000000", "--time-zone=UTC"
    run_command(
        *MASKVOTE, "init", example / "fleet.csv", example / "trusted/labels.csv", "-o", cluster, *options
    )
    run_command(*MASKVOTE, "export", cluster / "model.maskvote", "--format=c", "-o", directory)
    run_command(
        *MASKVOTE, "sensor", "image", cluster / f"sensors/{SENSOR_ID}.toml", "-o", directory / "image.bin"
    )


def build_firmware(directory: Path, sources_directory: Path) -> Path:
    export, build = directory / "c", directory / "build"
    sample_rate_hz = soundfile.info(next(directory.glob("example/trusted/*.wav"))).samplerate
    run_command(sys.executable, export / "dependencies/download_sources.py", sources_directory)
    options = (
        f"--toolchain={export}/ports/cortex_m4/toolchain.cmake",
        f"-DMASKVOTE_SOURCES_DIRECTORY={sources_directory}",
        f"-DMASKVOTE_MAX_SAMPLE_RATE_HZ={sample_rate_hz}",
    )
    run_command("cmake", "-S", export, "-B", build, *options)
    run_command("cmake", "--build", build, "--parallel", "4")
    return build / "maskvote_cortex_m4"


def select_clips(directory: Path) -> list[Clip]:
    """Return the quietest example clips, and then the loudest leaks."""
    output = run_command(
        *MASKVOTE, "predict", directory / "cluster/model.maskvote", directory / "example/trusted/labels.csv"
    )
    rows = sorted(csv.DictReader(output.splitlines()), key=lambda row: float(row["score"]))
    paths = [
        directory / "example/trusted" / row["path"]
        for row in rows[:QUIET_NIGHT_COUNT] + rows[-LEAK_NIGHT_COUNT:]
    ]
    waveforms = [(2**15 * soundfile.read(path)[0]).round().clip(-(2**15), 2**15 - 1) for path in paths]
    return [Clip(samples.astype("<i2").tobytes()) for samples in waveforms]


@contextmanager
def run_cluster(cluster: Path) -> Iterator[None]:
    with subprocess.Popen([*MASKVOTE, "start", cluster], stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def query_cluster(cluster: Path, *arguments: str) -> Any:
    """`status` exits with 1 while the cluster waits for the sensor, so only the output counts."""
    command = [*MASKVOTE, *arguments, "--json", "--timeout-s=120", "-c", str(cluster)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        raise SystemExit(f"{result.stderr}error: `maskvote {arguments[0]}` has failed; see {cluster / 'run'}")
    return json.loads(result.stdout)


def deploy_held_version(cluster: Path) -> None:
    """One sensor's votes may not satisfy the release gate. The operator then decides."""
    progress = query_cluster(cluster, "status")["progress"]
    if progress and progress["phase"] == "finished" and not progress["released_version"]:
        command = "approve" if progress["unapproved_version"] else "rollback"
        print(f"  operator: {progress['release_note']}; running `maskvote {command}`", flush=True)
        query_cluster(cluster, command, str(progress["unapproved_version"] or progress["version"]))


def check_goals(cluster: Path, held_release: int) -> dict[str, bool]:
    votes = query_cluster(cluster, "votes", SENSOR_ID)["votes"]
    release = query_cluster(cluster, "status")["progress"]["released_version"]
    alarms = {(row["sensor_id"], row["state"]) for row in query_cluster(cluster, "alarms")}
    return {
        "its vote was counted": any(vote["outcome"] == "counted" for vote in votes),
        "it holds the release after a reset": bool(release) and held_release == release,
        "its alarm is listed": (SENSOR_ID, "leak") in alarms,
    }


def run_sensor(directory: Path, firmware: Path) -> dict[str, bool]:
    peripherals, cluster, held_release = DemoPeripherals(), directory / "cluster", 0
    deadline_s = time.monotonic() + TIMEOUT_S
    with run_emulator(firmware, directory / "image.bin", peripherals) as sleeps:
        next(sleeps)
        for clip in select_clips(directory):
            peripherals.clips.append(clip)
            next(sleeps)
            peripherals.skipped_ms += DAY_MS
        check_s = 0.0
        while time.monotonic() < deadline_s:
            sleep_ms = next(sleeps)
            while peripherals.events:
                print("  sensor:", *(event := peripherals.events.pop(0)), flush=True)
                peripherals.is_reset_due |= event.name == "release_accepted"
                held_release = event.first_value if event.name == "started" else held_release
            if sleep_ms >= MIN_CHECK_SLEEP_MS and time.monotonic() >= check_s:
                if not held_release:
                    deploy_held_version(cluster)
                elif all((goals := check_goals(cluster, held_release)).values()):
                    return goals
                check_s = time.monotonic() + CHECK_INTERVAL_S
    return check_goals(cluster, held_release)


def run_demo(build_directory: Path) -> bool:
    if missing := [name for name in REQUIRED_PROGRAMS if not shutil.which(name)]:
        raise SystemExit(
            f"error: cannot find {', '.join(missing)}; docs/reference/firmware.md lists the packages"
        )
    directory = build_directory / "demo"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    print(f"Creating a cluster, its C export and a sensor's image in {directory}", flush=True)
    create_cluster(directory)
    print("Building the firmware", flush=True)
    firmware = build_firmware(directory, build_directory / "sources")
    print("Running it under QEMU", flush=True)
    with run_cluster(directory / "cluster"):
        goals = run_sensor(directory, firmware)
    for goal, is_met in goals.items():
        print(f"{'PASS' if is_met else 'FAIL'}: {goal}")
    return all(goals.values())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "build_directory", type=Path, help="Its demo/ is replaced, and its sources/ are reused."
    )
    sys.exit(0 if run_demo(parser.parse_args().build_directory.resolve()) else 1)
