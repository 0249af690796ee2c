"""Runs seeded histories of clock faults through the production sensor, to compare two versions of the code.

python -m tests.field.random_histories run FIRST_SEED END_SEED > results.jsonl
python -m tests.field.random_histories compare before.jsonl after.jsonl
"""

import json
import logging
import os
import random
import sys
import tempfile
import traceback
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import pytest

from maskvote.cloud.state import commands
from maskvote.sensor.field_state import FieldState
from tests.field.recording_sensor import FIRST_DAY_S, HOUR_S, LEAK, QUIET
from tests.field.test_clock_resets import migrate_nights
from tests.field.test_forged_time import shift_time
from tests.field.test_sensor_nights import list_states
from tests.field.test_separate_clocks import TwoClockSensor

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


def run_wake(sensor, history, hour):
    sensor.clock_error_s = get_error_hours(history, hour) * HOUR_S * (history.stepped_clock != "recorder")
    sensor.cluster.radio.loss_rate = float(history.no_contact[0] <= hour < history.no_contact[1])
    shift_time(sensor, 0, history.lie[2] * HOUR_S * (history.lie[0] <= hour < history.lie[1]))
    time_s = FIRST_DAY_S + int(hour * HOUR_S)
    skipped_s = time_s - sensor.cluster.clouds[0].host.schedule_clock.get_time_s()
    sensor.set_time(time_s, includes_servers=True)
    if sensor.machine.node is not None:
        field = sensor.machine.node.field  # The simulated monotonic clock has not counted `skipped_s`.
        field._wake_clock_base_s += skipped_s
        if sampled_s := field.cloud_time._sampled_s:
            field.cloud_time._sampled_s = sampled_s[0], sampled_s[1] - skipped_s
        sensor.run_wake(is_single=False)
        sensor.machine.node.timing.advance_wake(0)
        sensor.process._scheduler.restart_timer()
    sensor.cluster.scheduler.run_for(0.5)
    sensor.run_wake(history.is_single)


def run_history(sensor, history):
    """Return whether the list of alarms, the alarm's start and every `silent` state are right."""
    if history.is_gateway_down:
        sensor.cluster.gateways[1].kill()
    clip_count, last_clip_hour, is_silent_right, statuses = 0, None, True, []
    record_delivery, start_hours = FieldState.record_delivery, []

    def record_status(*arguments):
        statuses.extend(arguments[-1:] * bool(arguments[-1].night_bins))
        start_hours.extend(hour - event.age_s / HOUR_S for event in arguments[-1].events)
        record_delivery(*arguments)

    FieldState.record_delivery = record_status  # Each history has its own process.
    for hour in sorted({*history.clips, *history.wakes}):
        if hour in history.clips:
            margin, *other_values = LEAK if history.clips[hour] == "L" else QUIET
            wall_hour = hour + get_error_hours(history, hour) * (history.stepped_clock != "sensor")
            name = f"{clip_count % 12 if history.storage == 'ring' else clip_count}.wav"
            sensor.add_clip(FIRST_DAY_S + int(wall_hour * HOUR_S), (margin + hour / 1e4, *other_values), name)
            clip_count, last_clip_hour = clip_count + 1, hour
            continue
        while history.late_clips and hour >= history.lie[0]:
            sensor.add_clip(FIRST_DAY_S + int(history.late_clips.pop() * HOUR_S), LEAK)
        if history.release_hour is not None and hour >= history.release_hour:
            history.release_hour = None
            sensor.field.run_command(commands.RollBack(1))
            sensor.cluster.scheduler.run_for(10)
        run_wake(sensor, history, hour)
        if last_clip_hour and hour - last_clip_hour < 24 and not sensor.cluster.radio.loss_rate:
            is_silent_right &= all(status.night_age <= 3 for status in statuses[-1:])
        for path in list(sensor.directory.iterdir()) * (history.storage == "delete"):
            path.unlink()
        if history.upgrade_hour is not None and hour >= history.upgrade_hour:
            history.upgrade_hour = None
            if sensor.machine.node is not None:
                sensor.process.stop()
                sensor.machine.kill()
            migrate_nights(sensor)
            if clip_count % 4:
                run_wake(sensor, history, hour + 0.005)
    leak_hours = sorted(hour for hour, letter in history.clips.items() if letter == "L")
    states = list_states(sensor)
    is_right = states == ["LEAK", "CLEAR"] * history.has_leak
    errors_s = [abs(start_hour - leak_hours[0]) * HOUR_S for start_hour in start_hours[:1]]
    is_start_right = is_right and max(errors_s, default=0) < 3 * HOUR_S
    return {
        "alarms": is_right,
        "start": is_start_right,
        "silent": is_silent_right,
        "errors_s": errors_s,
        "states": states,
    }


def run_seeds(seeds):
    """Fork for each seed, so that the cluster starts only once."""
    logging.disable()
    with tempfile.TemporaryDirectory() as directory:
        sensor = TwoClockSensor(Path(directory), pytest.MonkeyPatch())
        for seed in seeds:
            if not (process_id := os.fork()):
                try:
                    result = run_history(sensor, generate_history(seed))
                except Exception:
                    result = {"error": traceback.format_exc()}
                os.write(1, json.dumps({"seed": seed, **result}).encode() + b"\n")
                os._exit(0)
            os.waitpid(process_id, 0)
            for path in filter(Path.is_file, list(Path(directory).rglob("*"))):
                path.unlink()


def compare_results(*paths):
    before, after = (
        {row["seed"]: row for row in map(json.loads, Path(path).read_text().splitlines())} for path in paths
    )
    seeds = sorted(before.keys() & after.keys())
    print(len(seeds), "histories; errors:", [seed for seed in seeds if "error" in before[seed] | after[seed]])
    for check in ("alarms", "start", "silent"):
        groups = defaultdict(list)
        for seed in seeds:
            groups[before[seed].get(check, False), after[seed].get(check, False)].append(seed)
        print(f"{check}: {len(groups[False, False])} stay wrong, {len(groups[False, True])} repaired")
        print("  worse:", groups[True, False])


if __name__ == "__main__":
    if sys.argv[1] == "run":
        run_seeds(range(*map(int, sys.argv[2:])))
    else:
        compare_results(*sys.argv[2:])
