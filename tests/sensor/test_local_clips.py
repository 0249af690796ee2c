import csv

import numpy as np

from maskvote.model.model_file import predict_clips
from maskvote.recordings.audio import load_clip_features
from maskvote.sensor.local_clips import LocalClips
from tests.recordings.clip_files import create_model, generate_samples, write_clip


def scan_labels(clips):
    clips.scan_directory()
    return clips.get_labelled_clips().labels.tolist()


def test_new_recordings_and_corrected_labels_are_picked_up(tmp_path):
    clips, labels_path = LocalClips(tmp_path / "recordings"), tmp_path / "recordings" / "labels.csv"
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
    assert not clips.scan_directory()


def test_bad_files_are_logged_once_and_skipped(tmp_path, caplog):
    clips, data = LocalClips(tmp_path), write_clip(tmp_path / "a.wav", generate_samples(1)).read_bytes()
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
    model, clips = create_model(), LocalClips(tmp_path)
    clips.write_scores(model, tmp_path / "scores.csv")
    assert (tmp_path / "scores.csv").read_text() == "path,score,label,version\n"
    paths = [
        write_clip(tmp_path / f"{index}.WAV", generate_samples(index, is_leak=index % 2))
        for index in range(6)
    ]
    assert clips.scan_directory()
    clips.write_scores(model, tmp_path / "scores.csv")
    rows = list(csv.DictReader((tmp_path / "scores.csv").read_text().splitlines()))
    scores, is_leak = predict_clips(model, np.array([load_clip_features(path) for path in paths]))
    assert [row["path"] for row in rows] == [path.name for path in paths]
    assert [np.float32(row["score"]) for row in rows] == scores.tolist()
    assert [row["label"] == "leak" for row in rows] == is_leak.tolist()


def test_a_missing_labels_file_is_logged_once_with_its_path(tmp_path, caplog):
    clips = LocalClips(tmp_path)
    assert scan_labels(clips) == scan_labels(clips) == []
    assert caplog.text.count(f"{tmp_path.resolve() / 'labels.csv'} does not exist") == 1
