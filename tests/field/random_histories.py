"""Runs seeded histories of clock faults through the production sensor, gateways and cloud nodes.

python -m tests.field.random_histories run {generated,stamps,stamps_once} FIRST_SEED END_SEED > results.jsonl
python -m tests.field.random_histories summarize results.jsonl...

`run_files` in place of `run` also copies, links, moves and imports clips, and reuses one name.
"""

import json
import logging
import os
import random
import shutil
import sys
import tempfile
import traceback
from collections import Counter, defaultdict
from itertools import product
from pathlib import Path
from types import SimpleNamespace

import pytest

from maskvote.cloud.state import commands
from maskvote.sensor.clip_import import import_clips
from tests.field.file_operations import apply_random_operations
from tests.field.preview_checks import PreviewRecorder
from tests.field.recording_sensor import HOUR_S, INSTALLATION_HOUR, RecordingSensor
from tests.field.test_forged_time import start_lying

FAULT_KINDS = ("mixed", "upgrade", "no_contact", "outage", "liar")
STEP_HOURS = (5, 13, 24, 30, 48, 52, 72, 76, 100, 240, 340, 360, 384, 720, 727, 9600)


def generate_history(seed):
    """Each history has the fault of its `kind`, and may have any other. Hours are on the cloud's clock."""
    rng, kind = random.Random(seed), FAULT_KINDS[seed % len(FAULT_KINDS)]
    faults = {name for name in FAULT_KINDS if name == kind or rng.random() < 0.12}
    quiet_count = rng.randint(2, 4)
    pattern = "Q" * quiet_count + rng.choice(["LL", "LL", "LLL", "LLL", "LLL", "LLLLL", "LLQL", "LLLQQL"])
    fault_hour = 24 * (quiet_count + rng.uniform(-1, 4))
    steps = [(fault_hour, rng.choice([-1, 1]) * rng.choice(STEP_HOURS))] * (rng.random() < 0.85)
    history = SimpleNamespace(has_leak="LLL" in pattern, steps=steps, clips={}, late_clips=[], lie=(0, 0, 0))
    off_hours, records_while_off = 0, rng.random() < 0.4
    if "outage" in faults:
        off_hours = rng.choice([13, 36, 60, 82, 110, 480])
        if steps and rng.random() < 0.7:
            steps[0] = fault_hour, -off_hours + rng.choice([0, 0, 6, 20, -6, -20])
    if steps and rng.random() < 0.25:
        steps.append((fault_hour + rng.uniform(10, 120), rng.choice([-steps[0][1]] * 2 + [72, -720])))
    clip_hours, letters = rng.choice([(2,), (2,), (2, 3, 4), (21, 22)]), list(pattern + "QQQQQ")
    jitter_hours, follows_wall_clock = rng.choice([0, 0, 0, 1.5]), rng.random() < 0.2
    daily_wake_hours, history.wakes = rng.choice([(6,), (16,), (4.1, 16.1), (1, 12)]), []
    for day in range(100):
        hours = [24 * day + hour + rng.uniform(0, jitter_hours) for hour in clip_hours]
        if follows_wall_clock:
            hours = [hour + -get_error_hours(history, hour) % 24 for hour in hours]
        hours = [hour for hour in hours if records_while_off or not 0 <= hour - fault_hour < off_hours]
        if not letters:
            break
        history.clips |= dict.fromkeys(hours, letters.pop(0)) if hours else {}
        wakes = [24 * day + hour + 0.01 for hour in daily_wake_hours]
        history.wakes += [hour for hour in wakes if not 0 <= hour - fault_hour < off_hours]
    start_hour = fault_hour - rng.uniform(0, 30)
    history.no_contact = start_hour, start_hour + rng.uniform(24, 150) * ("no_contact" in faults)
    history.upgrade_hour = fault_hour + rng.uniform(-40, 10) if "upgrade" in faults else None
    history.release_hour = fault_hour + rng.uniform(-12, 12) if rng.random() < 0.25 else None
    history.is_gateway_down = rng.random() < (0.7 if kind in ("liar", "outage") else 0.2)
    if "liar" in faults:
        hour, age_days = fault_hour + rng.uniform(0, 24), rng.choice([1, 2, 3, 30])
        shift_hours = 24 * (age_days + rng.choice([0, 1])) + rng.choice([0, 0, -1, 4, 12])
        history.lie = hour, hour + rng.choice([24, 48, 1000]), shift_hours * rng.choice([1, 1, 1, -1])
        late_hour = 24 * (hour // 24 - age_days) + clip_hours[0] + rng.choice([0, 1, -4])
        history.late_clips = [late_hour - 24 * index for index in range(rng.choice([0, 1, 1, 3]))]
        if rng.random() < 0.7:
            steps.clear()
    history.stepped_clock = rng.choice(["shared"] * 8 + ["sensor", "recorder"])
    history.storage = rng.choice(["keep", "ring", "delete"] + ["delete"] * 4 * ("upgrade" in faults))
    history.is_single = rng.random() < 0.75
    end_hour = max(*history.clips, *history.wakes, history.no_contact[1])
    history.wakes += [end_hour + 1, end_hour + 2]
    return history


def get_error_hours(history, hour):
    return sum(step_hours for start_hour, step_hours in history.steps if hour >= start_hour)


def plan_next_wake(history, hour):
    """An outage is not planned."""
    return hour + min((other - hour - 0.001) % 24 + 0.001 for other in history.wakes[:2])


def run_history(sensor, history, mode, rng, file_rng=None):
    """A recorder that stamps its clips has power whenever it records, and imports old clips."""
    sensor.mode = mode if mode != "generated" else "once" if history.is_single else "scans"
    if history.is_gateway_down:
        sensor.cluster.gateways[1].kill()
    sensor.run_wake(INSTALLATION_HOUR, history.wakes[0])
    clip_count, previous_hour, stop_lying = 0, INSTALLATION_HOUR, None
    name_count = 12 if history.storage == "ring" else len(history.clips)
    has_frozen_clock = file_rng and mode != "generated" and file_rng.random() < 0.3
    for hour in sorted({*history.clips, *history.wakes}):
        is_upgraded = history.upgrade_hour is not None and previous_hour < history.upgrade_hour <= hour
        last_wake_hour = max((other for other in history.wakes if other < hour), default=hour)
        if is_upgraded or hour - (last_wake_hour if mode == "generated" else previous_hour) > 26:
            sensor.power_off()
        previous_hour, error_s = hour, get_error_hours(history, hour) * HOUR_S
        sensor.clock_error_s = error_s * (history.stepped_clock != "recorder")
        sensor.cluster.radio.loss_rate = float(history.no_contact[0] <= hour < history.no_contact[1])
        if history.lie[0] <= hour < history.lie[1]:
            is_dropped = lambda: not history.is_gateway_down and rng.random() < 0.5  # noqa: E731
            stop_lying = stop_lying or start_lying(sensor, 0, is_dropped=is_dropped)
        elif stop_lying:
            stop_lying()
        if hour in history.clips:
            name = f"{clip_count % name_count}.wav"
            error_s, clip_count = error_s * (history.stepped_clock != "sensor"), clip_count + 1
            if has_frozen_clock:  # Each clip has the first one's name, and almost its file time.
                name, error_s = "0.wav", file_rng.randrange(60) - round(hour * HOUR_S)
            sensor.record_clip(hour, history.clips[hour], error_s, name, plan_next_wake(history, hour))
            continue
        while history.late_clips and hour >= history.lie[0]:
            path = sensor.write_clip(history.late_clips.pop() + 0.001, "L", name="old{hour:g}.wav")
            if mode != "generated":
                import_clips([path], sensor.directory)
        if history.release_hour is not None and hour >= history.release_hour:
            history.release_hour = None
            sensor.run_command(commands.RollBack(1))
        sensor.run_wake(hour, plan_next_wake(history, hour))
        if file_rng:
            apply_random_operations(sensor.directory, file_rng, imports_clips=mode != "generated")
        for path in list(sensor.directory.iterdir()) * (history.storage == "delete"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def count_labels(sensor, hour, days_per_range):
    """Count all new clips, also deleted ones. A clip's margin encodes its true hour."""
    sensor.import_labels(int(hour) // 24 + 2, days_per_range)
    sensor.fetch_labels(hour)
    history, counts = sensor.process._history, Counter()
    margins = history.clips.analysis.features[:, 0, -1].astype(float)
    for name, margin, value in zip(history.clips.names, margins, history.get_label_values(), strict=True):
        if not name.startswith("old"):
            expected = 1 + int((margin - round(margin)) * 1e5 + 0.02) // (24 * days_per_range) % 2
            result = "right" if value == expected else "wrong" if value else "missing"
            counts[f"{result}_labels_of_{days_per_range}_days"] += 1
    return counts


def check_history(sensor, seed, mode, is_leak_continued, changes_files=False):
    history, rng = generate_history(seed), random.Random(seed)
    if is_leak_continued:
        first_hour = min(hour for hour, letter in history.clips.items() if letter == "L")
        history.clips = {hour: "QL"[hour >= first_hour] for hour in history.clips}
    with pytest.MonkeyPatch.context() as patch:
        recorder = PreviewRecorder(patch)
        run_history(sensor, history, mode, rng, random.Random(f"files {seed}") if changes_files else None)
    states = sensor.list_states()
    if is_leak_continued:
        return {"missed_leaks": states[-1:] != ["LEAK"]}
    result = {"histories": 1, "wrong_lists": states != ["LEAK", "CLEAR"] * history.has_leak, "states": states}
    result |= recorder.compare_with_record(sensor.cluster.clouds[0].node)
    if changes_files:
        count = sum(not name.startswith("old") for name in sensor.process._history.clips.names)
        can_lose_clips = mode == "generated" and history.storage == "ring"  # It overwrites them in an outage.
        result["wrong_clip_counts"] = count > len(history.clips) or (
            count < len(history.clips) and not can_lose_clips
        )
    return (
        result
        | count_labels(sensor, history.wakes[-1] + 1, 7)
        | count_labels(sensor, history.wakes[-1] + 4, 1)
    )


def run_seeds(mode, seeds, changes_files):
    """Fork for each run, so that the cluster starts only once."""
    logging.disable()
    with tempfile.TemporaryDirectory() as directory:
        sensor = RecordingSensor(Path(directory), pytest.MonkeyPatch())
        for seed, is_leak_continued in product(seeds, (False, True)):
            if not (process_id := os.fork()):
                try:
                    result = check_history(sensor, seed, mode, is_leak_continued, changes_files)
                except Exception:
                    result = {"errors": 1, "states": traceback.format_exc()}
                os.write(1, json.dumps({"seed": seed, **result}).encode() + b"\n")
                os._exit(0)
            os.waitpid(process_id, 0)
            for path in [path for path in Path(directory).rglob("*") if not path.is_dir()]:
                path.unlink()


def summarize_results(paths):
    totals, seeds = Counter(), defaultdict(list)
    for row in (json.loads(line) for path in paths for line in Path(path).read_text().splitlines()):
        for name in row.keys() - {"seed", "states"}:
            totals[name] += row[name]
            seeds[name] += [row["seed"]] * bool(row[name] and name.startswith(("wrong", "missed", "error")))
    for name, total in sorted(totals.items()):
        print(name, total, *seeds[name][:40])


if __name__ == "__main__":
    if sys.argv[1] in ("run", "run_files"):
        run_seeds(sys.argv[2], range(*map(int, sys.argv[3:])), sys.argv[1] == "run_files")
    else:
        summarize_results(sys.argv[2:])
