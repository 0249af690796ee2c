import random

import numpy as np
import pytest
import soundfile
from scipy.signal import resample_poly

from maskvote.errors import InputError
from maskvote.recordings.audio import load_clip_features
from maskvote.simulation.recorded_fleet import load_fleet_data, read_recorded_fleet
from maskvote.simulation.run_plan import plan_training_run
from maskvote.simulation.scenario_file import read_scenario, resolve_scenario
from tests.recordings.clip_files import HEADER, write_clip, write_manifest
from tests.simulation.scenario_runs import write_scenario

ROWS = [
    ("a.wav", "s1", "d10", "leak", "train"),
    ("b.wav", "s10", "d2", "no_leak", "train"),
    ("c.wav", "s9", "d2", "leak", "train"),
    ("d.wav", "s9", "d2", "no_leak", "train"),
    ("e.wav", "", "", "leak", "validation"),
    ("f.wav", "crew", "d2", "no_leak", "validation"),
    ("g.wav", "s1", "d10", "leak", "test"),
    ("h.wav", "s77", "d2", "no_leak", "test"),
    ("i.wav", "", "", "no_leak", "test"),
]


def read_without_clips(directory, rows, seed=1):
    (directory / "manifest.csv").write_text("\n".join([HEADER, *map(",".join, rows)]))
    return read_recorded_fleet(directory / "manifest.csv", seed)


def create_rows(split, count, leak_period=5):
    labels = ["no_leak" if index % leak_period else "leak" for index in range(count)]
    return [(f"{split}{i}.wav", f"s{i % 14}", f"d{i % 7}", labels[i], split) for i in range(count)]


def list_paths(fleet, rows):
    return [fleet.manifest.paths[row].name for row in rows]


def test_manifest_defines_the_fleet_in_natural_order(tmp_path):
    fleet = read_recorded_fleet(write_manifest(tmp_path, ROWS), 1)
    assert (fleet.district_names, fleet.district_sizes) == (("d2", "d10"), (2, 1))
    assert fleet.sensor_names == ("s9", "s10", "s1")
    assert len(fleet.notes) == 1 and "decision threshold" in fleet.notes[0]
    data, notes = load_fleet_data(fleet)
    assert notes == []
    for clips, names in zip(
        [*data.train, data.trusted, data.test], ["cd", "b", "a", "ef", "ghi"], strict=True
    ):
        expected = [load_clip_features(tmp_path / f"{name}.wav") for name in names]
        np.testing.assert_array_equal(clips.features, expected)
        assert clips.labels.tolist() == [name in "aceg" for name in names]
    assert (data.sensor_districts.tolist(), data.test_districts.tolist()) == ([0, 0, 1], [1, 0, -1])


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (("x.wav", "s1", "d2", "leak", "train"), "'s1' has district_id 'd2', but 'd10' on line 2"),
        (("./a.wav", "s1", "d10", "leak", "test"), "has split 'test', but line 2 lists the same file"),
        (("e.wav", "", "", "leak", "test"), "has split 'test', but line 6 lists the same file"),
        (("a.wav", "s1", "d10", "no_leak", "train"), "has label 'no_leak', but line 2"),
        (("x.wav", "", "", "", "test"), "column 'label': value '' is empty in a test row"),
        (("x.wav", "", "d2", "leak", "train"), "column 'sensor_id': value '' is empty"),
        (("x.wav", "s1", "d10", "leak", "holdout"), "'holdout' is not one of train, validation, test"),
    ],
)
def test_contradictions_are_refused(tmp_path, row, message):
    with pytest.raises(InputError, match=rf"manifest\.csv: line 11: .*{message}"):
        read_recorded_fleet(write_manifest(tmp_path, [*ROWS, row]), 1)


def test_a_missing_clip_is_named_with_its_line(tmp_path):
    fleet = read_recorded_fleet(write_manifest(tmp_path, ROWS), 1)
    (tmp_path / "h.wav").unlink()
    with pytest.raises(InputError, match=r"line 9: column 'path': value 'h\.wav' is missing"):
        load_fleet_data(fleet)


def test_repeated_rows_count_once(tmp_path):
    fleet = read_without_clips(tmp_path, ROWS + ROWS[:2])
    assert list_paths(fleet, fleet.train_rows) == ["c.wav", "d.wav", "b.wav", "a.wav"]
    assert fleet.notes[1:] == ("Ignoring 2 repeated rows, the first on line 11.",)


def test_at_most_400_validation_clips_are_used(tmp_path):
    fleet = read_without_clips(tmp_path, create_rows("train", 50) + create_rows("validation", 600))
    assert (len(set(fleet.trusted_rows)), fleet.labels[fleet.trusted_rows].sum()) == (400, 120)
    assert (fleet.trusted_rows.min() >= 50, len(fleet.train_rows)) == (True, 50)
    assert "400 of the 600 validation clips" in fleet.notes[0] and "Warning" not in str(fleet.notes)


@pytest.mark.parametrize(
    ("train_count", "expected_count", "expected_leak_count"),
    [(3000, 400, 200), (600, 400, 80), (100, 50, 10)],
)
def test_train_clips_are_withheld(tmp_path, train_count, expected_count, expected_leak_count):
    fleet = read_without_clips(tmp_path, create_rows("train", train_count) + create_rows("test", 10))
    assert len(fleet.trusted_rows) == expected_count
    assert fleet.labels[fleet.trusted_rows].sum() == expected_leak_count
    assert sorted([*fleet.train_rows, *fleet.trusted_rows]) == list(range(train_count))
    assert f"withholding {expected_count} of the {train_count} train clips" in fleet.notes[0]


def test_neither_test_rows_nor_row_order_affect_training(tmp_path):
    rows = create_rows("train", 1000)
    first = read_without_clips(tmp_path, rows)
    rows += [*create_rows("test", 300, leak_period=2), ("x.wav", "new", "a0", "leak", "test")]
    random.Random(1).shuffle(rows)
    second = read_without_clips(tmp_path, rows)
    assert (first.sensor_names, first.district_sizes) == (second.sensor_names, second.district_sizes)
    assert list_paths(first, first.train_rows) == list_paths(second, second.train_rows)
    assert list_paths(first, first.trusted_rows) == list_paths(second, second.trusted_rows)


def test_sensor_with_only_unlabelled_clips_holds_them_for_review_rounds(tmp_path):
    rows = [*ROWS, ("x.wav", "s2", "d10", "", "train"), ("y.wav", "s1", "d10", " ", "train")]
    fleet = read_recorded_fleet(write_manifest(tmp_path, rows), 1)
    assert fleet.sensor_names == ("s9", "s10", "s1", "s2")
    data = load_fleet_data(fleet)[0]
    assert [len(clips) for clips in data.train] == [2, 1, 1, 0]
    assert data.unlabelled_counts.tolist() == [0, 0, 1, 1]


@pytest.mark.parametrize(("original", "line_number"), [("a.wav", 2), ("e.wav", 6)])
@pytest.mark.parametrize(
    ("name", "convert", "sample_rate_hz"),
    [
        ("x.wav", lambda samples: samples, 8000),
        ("x.flac", lambda samples: 0.3 * samples, 8000),
        ("x.wav", lambda samples: 0.5 * resample_poly(samples, 441, 80), 44100),
        ("x.wav", lambda samples: np.pad(samples, (900, 0)), 8000),
    ],
)
def test_copies_of_training_clips_are_not_scored(
    tmp_path, original, line_number, name, convert, sample_rate_hz
):
    manifest = write_manifest(tmp_path, [*ROWS, (name, "", "", "leak", "test")])
    write_clip(tmp_path / name, convert(soundfile.read(tmp_path / original)[0]), sample_rate_hz)
    data, (note,) = load_fleet_data(read_recorded_fleet(manifest, 1))
    assert (data.test_names, len(data.test)) == (["g.wav", "h.wav", "i.wav"], 3)
    assert "1 of the 4 test clips" in note and f"line 11 has the audio of line {line_number}" in note


def test_clip_that_overlaps_a_training_clip_is_not_scored(tmp_path):
    manifest = write_manifest(tmp_path, [*ROWS, ("x.wav", "", "", "leak", "test")])
    recording = np.random.default_rng(0).normal(0, 0.05, 24000)
    write_clip(tmp_path / "a.wav", recording[:16000], 8000)
    write_clip(tmp_path / "x.wav", recording[7777:], 8000)
    data, (note,) = load_fleet_data(read_recorded_fleet(manifest, 1))
    assert "x.wav" not in data.test_names and "1 of the 4 test clips" in note


def test_the_same_spelling_of_a_repeated_clip_is_kept_in_any_row_order(tmp_path):
    write_manifest(tmp_path, ROWS)
    (tmp_path / "z.wav").symlink_to("c.wav")
    rows = [*ROWS, ("z.wav", *ROWS[2][1:])]
    fleets = [read_without_clips(tmp_path, order) for order in (rows, rows[::-1])]
    names = [[fleet.manifest.paths[row].name for row in fleet.train_rows] for fleet in fleets]
    assert names[0] == names[1]


def test_fleet_without_a_labelled_train_row_plans_only_review_rounds(tmp_path):
    rows = [(*row[:3], "" if row[4] == "train" else row[3], row[4]) for row in ROWS]
    recordings = read_recorded_fleet(write_manifest(tmp_path, rows), 1)
    scenario = resolve_scenario(read_scenario(write_scenario(tmp_path), 1), recordings.district_sizes)
    settings = plan_training_run(scenario, "scenario", recordings).parameters.settings
    assert (settings.review_round_count, settings.min_vote_clip_count) == (settings.round_count, 1)
