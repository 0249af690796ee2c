import csv
import json
import logging
import os
from datetime import UTC, datetime

import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.model.model_file import predict_clips
from maskvote.recordings.audio import load_clip_features
from maskvote.runtime.logs import JsonFormatter
from maskvote.sensor import local_clips
from maskvote.sensor.clip_files import get_clip_time_s
from tests.recordings.clip_files import create_model, generate_samples, write_clip
from tests.sensor.radio_harness import MemoryStore


def open_clips(directory, store=None):
    return local_clips.LocalClips(directory, 2, store or MemoryStore())


def scan_names(files):
    list(files.scan_directory())
    return sorted(file.name for file, _ in files.listing)


def scan_labels(files):
    """Return is_leak of the labelled clips, by name."""
    scan_names(files)
    return [value == 2 for _, value in sorted((file.name, value) for file, value in files.listing) if value]


def write_scores(files, model, path):
    def run_steps():
        yield from files.scan_directory()
        clips = local_clips.build_clip_set(files.listing, 2)
        result = yield from local_clips.score_clips(model, clips)
        local_clips.write_scores(
            path, result, model.version, {name: row for row, name in enumerate(clips.names)}
        )

    list(run_steps())


def test_new_recordings_and_corrected_labels_are_picked_up(tmp_path):
    clips, labels_path = open_clips(tmp_path / "recordings"), tmp_path / "recordings" / "labels.csv"
    assert scan_labels(clips) == []
    write_clip(tmp_path / "recordings" / "a.wav", generate_samples(1))
    assert scan_labels(clips) == []
    labels_path.write_text("path,label\na.wav,no_leak\nsub/b.flac,leak\n")
    assert scan_labels(clips) == [False]
    write_clip(tmp_path / "recordings" / "sub" / "b.flac", generate_samples(2))
    assert scan_labels(clips) == [False, True]
    labels_path.write_text(labels_path.read_text() + "./a.wav,leak\n")
    assert scan_labels(clips) == [True, True]
    (tmp_path / "recordings" / "a.wav").unlink()
    assert scan_labels(clips) == [True]
    unchanged = clips.listing
    assert scan_labels(clips) == [True] and clips.listing is unchanged


def test_bad_files_are_logged_once_and_skipped(tmp_path, caplog):
    clips, data = open_clips(tmp_path), write_clip(tmp_path / "a.wav", generate_samples(1)).read_bytes()
    (tmp_path / "b.wav").write_bytes(data[:1000])
    (tmp_path / "loop.wav").symlink_to("loop.wav")
    (tmp_path / "labels.csv").write_text("path,label\na.wav,leak\nb.wav,no_leak\n")
    assert scan_labels(clips) == [True]
    (tmp_path / "labels.csv").write_text("path,label\na.wav,maybe\n")
    assert scan_labels(clips) == scan_labels(clips) == [True]
    assert [
        sum(name in message for message in caplog.messages) for name in ("b.wav", "loop.wav", "maybe")
    ] == [1, 1, 1]
    (tmp_path / "b.wav").write_bytes(data)  # The recorder has finished writing.
    assert scan_labels(clips) == [True, False]


def test_scores_are_those_of_the_model(tmp_path):
    model, clips = create_model(), open_clips(tmp_path)
    write_scores(clips, model, tmp_path / "scores.csv")
    assert (tmp_path / "scores.csv").read_text() == "path,score,label,version,uncertain\n"
    paths = [
        write_clip(tmp_path / f"{index}.WAV", generate_samples(index, is_leak=index % 2))
        for index in range(6)
    ]
    write_scores(clips, model, tmp_path / "scores.csv")
    rows = list(csv.DictReader((tmp_path / "scores.csv").read_text().splitlines()))
    scores, is_leak = predict_clips(model, np.array([load_clip_features(path) for path in paths]))
    assert [row["path"] for row in rows] == [path.name for path in paths]
    assert [np.float32(row["score"]) for row in rows] == scores.tolist()
    assert [row["label"] == "leak" for row in rows] == is_leak.tolist()


def test_a_missing_labels_file_is_logged_once_with_its_path(tmp_path, caplog):
    caplog.set_level("INFO", "maskvote")
    clips = open_clips(tmp_path)
    assert scan_labels(clips) == scan_labels(clips) == []
    assert caplog.text.count(f"{tmp_path.resolve() / 'labels.csv'} does not exist") == 1


def test_linked_directories_are_followed_once_and_never_upward(tmp_path):
    root = tmp_path / "recordings"
    for path in (root / "direct" / "a.wav", tmp_path / "card" / "b.wav", tmp_path / "other.wav"):
        write_clip(path, generate_samples(1))
    for name, target in (("card", "../card"), ("alias", "direct"), ("loop", "."), ("parent", "..")):
        (root / name).symlink_to(target)
    os.mkfifo(root / "pipe.wav")
    assert scan_names(open_clips(root)) == ["card/b.wav", "direct/a.wav"]


def test_a_file_is_read_again_after_its_permissions_change(tmp_path, monkeypatch):
    analyze_file, path = local_clips.analyze_file, write_clip(tmp_path / "a.wav", generate_samples(1))

    def analyze_as_user(path, feature_version):
        if not path.stat().st_mode & 0o400:  # The tests may run as root.
            raise InputError("permission denied")
        return analyze_file(path, feature_version)

    monkeypatch.setattr(local_clips, "analyze_file", analyze_as_user)
    path.chmod(0)
    assert scan_names(files := open_clips(tmp_path)) == []
    stamp = local_clips.get_file_stamp(path)
    while local_clips.get_file_stamp(path) == stamp:
        path.chmod(0o644)
    assert scan_names(files) == ["a.wav"]


def test_a_scan_decodes_one_clip_per_step_and_none_again_after_a_restart(tmp_path, monkeypatch):
    store, analyze_file, decoded = MemoryStore(), local_clips.analyze_file, []
    monkeypatch.setattr(
        local_clips, "analyze_file", lambda *pair: decoded.append(pair) or analyze_file(*pair)
    )
    for index in range(5):
        write_clip(tmp_path / f"{index}.wav", generate_samples(index))
    first = open_clips(tmp_path, store)
    assert {len(decoded) for _ in first.scan_directory()} == set(range(6))
    assert len(scan_names(second := open_clips(tmp_path, store))) == len(decoded) == 5
    assert first.listing == second.listing


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("2031-03-02.wav", datetime(2031, 3, 2, 12)),
        ("card/S0017_20310302_021500.WAV", datetime(2031, 3, 2, 2, 15)),
        ("2031-03-02T02-15-30Z.flac", datetime(2031, 3, 2, 2, 15, 30, tzinfo=UTC)),
        ("2031-03-02-3.wav", datetime(2031, 3, 2, 12)),
        ("2031-03-02/17-4.wav", None),
        ("20319999.wav", None),
        ("1203103021.wav", None),
    ],
)
def test_a_clips_time_comes_from_its_name_or_else_its_modification_time(name, expected):
    assert get_clip_time_s(name, 77) == (77 if expected is None else expected.timestamp())


def test_an_invalid_labels_file_keeps_the_previous_labels_across_a_restart(tmp_path):
    store, labels_path = MemoryStore(), tmp_path / "labels.csv"
    write_clip(tmp_path / "a.wav", generate_samples(1))
    labels_path.write_text("path,label\na.wav,leak\n")
    assert scan_labels(open_clips(tmp_path, store)) == [True]
    labels_path.write_text("path,label\na.wav,laek\n")
    assert scan_labels(open_clips(tmp_path, store)) == [True]
    labels_path.unlink()
    assert scan_labels(open_clips(tmp_path, store)) == []


def test_a_link_that_appears_after_its_label_is_listed_once(tmp_path):
    target, directory = write_clip(tmp_path / "target.wav", generate_samples(1)), tmp_path / "recordings"
    directory.mkdir()
    (directory / "labels.csv").write_text("path,label\nlinked.wav,leak\n")
    assert scan_names(files := open_clips(directory)) == []
    (directory / "linked.wav").symlink_to(target)
    assert (scan_names(files), scan_labels(files)) == (["linked.wav"], [True])


def test_a_name_that_is_not_utf_8_is_logged_as_json():
    record = logging.makeLogRecord({"msg": os.fsdecode(b"skipping caf\xe9.wav"), "levelname": "WARNING"})
    assert json.loads(JsonFormatter().format(record))["message"] == "skipping caf\\udce9.wav"
