"""Repeated clips in a manifest of trusted clips."""

import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.recordings.manifests import load_trusted_clips
from tests.recordings.clip_files import generate_samples, write_clip, write_manifest


def write_trusted_manifest(directory, extra_rows=()):
    rows = [(f"{index}.wav", "", "", ("leak", "no_leak")[index % 2], "validation") for index in range(6)]
    write_manifest(directory, rows)
    write_clip(directory / "copy.flac", 0.5 * generate_samples(0, is_leak=True), subtype="PCM_24")
    return write_manifest(
        directory, [*rows, *((path, "", "", label, "validation") for path, label in extra_rows)]
    )


@pytest.mark.parametrize("path", ["0.wav", "copy.flac"])
def test_repeated_trusted_clip_is_used_once(tmp_path, path):
    expected = load_trusted_clips(write_trusted_manifest(tmp_path))[0]
    clips, notes = load_trusted_clips(write_trusted_manifest(tmp_path, [(path, "leak")]))
    np.testing.assert_array_equal(clips.features, expected.features)
    assert any("line 8 has the audio of line 2" in note for note in notes)


@pytest.mark.parametrize("path", ["0.wav", "copy.flac"])
def test_trusted_clip_with_both_labels_is_refused_with_its_lines(tmp_path, path):
    with pytest.raises(InputError, match=r"line 8.*has the audio of line 2, but the other label"):
        load_trusted_clips(write_trusted_manifest(tmp_path, [(path, "no_leak")]))


def test_leak_that_is_mixed_into_a_trusted_background_is_no_copy(tmp_path):
    background = generate_samples(1)
    whistle = 0.05 * np.sin(2 * np.pi * 3000 * np.arange(len(background)) / 8000)
    write_clip(tmp_path / "mixed.wav", background + whistle)
    assert len(load_trusted_clips(write_trusted_manifest(tmp_path, [("mixed.wav", "leak")]))[0]) == 7
