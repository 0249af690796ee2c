import json
import random
import subprocess
import sys

import numpy as np
import pytest
from scipy.signal import lfilter

from maskvote.errors import InputError
from maskvote.simulation.held_out_sensors import (
    TRAINED_SENSOR,
    UNNAMED_SENSOR,
    compute_intervals,
    number_held_out_sensors,
)
from maskvote.simulation.recorded_fleet import read_recorded_fleet
from tests.recordings.clip_files import write_clip

HEADER = "path,sensor_id,district_id,label"
LABELS = ("leak", "no_leak")


def read_fleet(directory, lines, seed=1):
    (directory / "manifest.csv").write_text("\n".join([HEADER, *lines]))
    return read_recorded_fleet(directory / "manifest.csv", seed)


def test_a_manifest_without_splits_is_split_by_sensor_in_any_row_order(tmp_path):
    lines = [
        f"{sensor}-{clip}.wav,s{sensor},d{sensor % 11},{LABELS[sensor % 2] * (sensor < 20 and clip > 0)}"
        for sensor in range(24)
        for clip in range(6)
    ]

    def list_sensors(fleet, rows):
        return {fleet.manifest.table.columns["sensor_id"][row] for row in rows}

    fleet = read_fleet(tmp_path, lines)
    held_out = list_sensors(fleet, fleet.test_rows)
    assert (len(held_out), len(fleet.test_rows), fleet.labels[fleet.test_rows].sum()) == (6, 30, 15)
    assert held_out.isdisjoint({*fleet.sensor_names, *list_sensors(fleet, fleet.trusted_rows)})
    assert (len(fleet.sensor_names), len(fleet.district_names)) == (18, 11)
    random.Random(1).shuffle(lines)
    for seed in (1, 2):
        other = read_fleet(tmp_path, lines, seed)
        assert (list_sensors(other, other.test_rows) == held_out) == (seed == 1)


@pytest.mark.parametrize(("second", "message"), [("0101", "too few sensors"), ("101", "leading zeros")])
def test_one_sensor_cannot_both_train_and_test(tmp_path, second, message):
    with pytest.raises(InputError, match=message):
        read_fleet(tmp_path, ["a.wav,0101,d,leak", f"b.wav,{second},d,no_leak"])


def test_any_other_row_of_a_sensor_counts_as_training():
    numbers = number_held_out_sensors(["a", "a", "b", "", ""], np.array([False, True, True, False, True]))
    assert (numbers[1], numbers[4]) == (TRAINED_SENSOR, UNNAMED_SENSOR) and numbers[2] >= 0


@pytest.mark.parametrize("sensor_count", [4, 10, 60])
def test_intervals_cover_the_true_accuracy_when_a_sensors_clips_are_alike(sensor_count):
    rng, sensors, intervals = np.random.default_rng(1), np.arange(sensor_count).repeat(20), []
    labels = sensors % 2 == 0
    for _ in range(300):
        is_right = rng.random(len(sensors)) < rng.beta(1.6, 0.4, sensor_count)[sensors]
        intervals.append(compute_intervals(labels == is_right, labels, sensors)["balanced_accuracy"])
    assert np.mean([low <= 80 <= high for low, high in intervals]) >= 0.92
    assert np.diff(intervals).mean() < 130 / sensor_count**0.5


@pytest.mark.parametrize("has_split", [False, True])
def test_the_headline_never_comes_from_sensors_that_trained(tmp_path, has_split):
    """Each sensor has its own background and an arbitrary label, so a model can only memorize sensors."""
    rng, lines = np.random.default_rng(1), [HEADER + ",split" * has_split]
    for sensor in range(12):
        denominator = [1, -1.9 * np.cos(rng.uniform(0.2, 2.4)), 0.9]
        for clip, split in enumerate(["train", "train", "validation", "test"] * 3):
            write_clip(
                tmp_path / f"{sensor}-{clip}.wav", lfilter([0.005], denominator, rng.normal(size=8000))
            )
            lines.append(f"{sensor}-{clip}.wav,s{sensor},d{sensor % 3},{LABELS[sensor % 2]}")
            lines[-1] += f",{split}" * has_split
    (tmp_path / "clips.csv").write_text("\n".join(lines))
    attack = 'kind = "bit_flip"\ndistricts = [0]\nsensors_per_district = [1]'
    (tmp_path / "small.toml").write_text(f"rounds = 2\n[model]\nwidth = 4\n[[attack]]\n{attack}\n")
    arguments = ["simulate", "small.toml", "--recordings", "clips.csv", "-o", "run"]
    output = subprocess.check_output([sys.executable, "-m", "maskvote", *arguments], cwd=tmp_path, text=True)
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    held_out, report = summary["held_out"], (tmp_path / "run/report.html").read_text()
    assert "Simulated attack  bit_flip by 1 of" in output
    if has_split:
        assert (held_out["balanced_accuracy"], held_out["excluded_clip_count"]) == (None, 36)
        assert "Test accuracy     unknown" in output and "figures are optimistic" in report
    else:
        assert (held_out["balanced_accuracy"], held_out["sensor_count"]) == (summary["balanced_accuracy"], 4)
        low, high = held_out["intervals"]["balanced_accuracy"]
        assert low < 50 < high and all(f"({low:.1f} to {high:.1f})" in text for text in (output, report))
