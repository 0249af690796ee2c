import struct

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.errors import InputError
from maskvote.model.assessment import MIN_USABLE_SHARE
from maskvote.recordings import audio
from maskvote.recordings.audio import load_clip_features, load_features, read_waveform
from tests.recordings.clip_files import generate_samples, write_clip

SAMPLES = generate_samples(1)
FORMATS = [
    ("wav", "PCM_U8", 2**-7),
    ("wav", "PCM_16", 2**-15),
    ("wav", "PCM_24", 2**-23),
    ("wav", "PCM_32", 2**-23),
    ("wav", "FLOAT", 0),
    ("wav", "DOUBLE", 0),
    ("flac", "PCM_S8", 2**-7),
    ("flac", "PCM_16", 2**-15),
    ("flac", "PCM_24", 2**-23),
]


@pytest.mark.parametrize(("extension", "subtype", "tolerance"), FORMATS)
@pytest.mark.parametrize("sample_rate_hz", [4000, 11025, 48000])
def test_formats_differ_only_by_quantization(tmp_path, extension, subtype, tolerance, sample_rate_hz):
    samples = generate_samples(2, sample_rate_hz)
    waveform = read_waveform(write_clip(tmp_path / f"a.{extension}", samples, sample_rate_hz, subtype))
    assert waveform.sample_rate_hz == sample_rate_hz
    assert np.abs(waveform.samples - samples).max() <= tolerance


@pytest.mark.parametrize(
    "channels",
    [
        (SAMPLES, SAMPLES),
        (SAMPLES, -SAMPLES),
        (SAMPLES, 0 * SAMPLES),
        (0 * SAMPLES + 0.9, SAMPLES),
        (1e-3 * generate_samples(2), SAMPLES),
        (SAMPLES, 0 * SAMPLES, -SAMPLES, SAMPLES),
    ],
    ids=["equal", "opposite_phase", "dead_right", "constant_left", "unconnected_left", "four"],
)
def test_channels_mix_to_the_mono_signal(tmp_path, channels):
    path = write_clip(tmp_path / "a.wav", np.stack(channels, 1), subtype="FLOAT")
    np.testing.assert_allclose(read_waveform(path).samples, SAMPLES, atol=1e-6)


@pytest.mark.parametrize(
    ("samples", "message"),
    [
        (np.zeros(2000), "is silent"),
        (np.full((2000, 2), 0.25), "is silent"),
        (SAMPLES[:100], "is too short: 100 samples"),
        (SAMPLES[:0], "is too short: 0 samples"),
        (np.where(np.arange(2000) == 5, np.nan, SAMPLES), "value nan at sample 5"),
        (np.where(np.arange(2000) == 6, -np.inf, SAMPLES), "value -inf at sample 6"),
        (SAMPLES * 1e30, "expected a finite number of magnitude"),
    ],
)
def test_unusable_content_is_named(tmp_path, samples, message):
    with pytest.raises(InputError, match=rf"a\.wav: .*{message}"):
        read_waveform(write_clip(tmp_path / "a.wav", samples, subtype="FLOAT"))


@pytest.mark.parametrize("name", ["a.wav", "a.flac"])
@pytest.mark.parametrize("share", [0.1, 0.45])
def test_truncated_file_is_named(tmp_path, name, share):
    path = write_clip(tmp_path / name, generate_samples(1, duration_s=3))
    path.write_bytes(path.read_bytes()[: int(share * path.stat().st_size)])
    with pytest.raises(InputError, match=f"{name}: the clip is truncated"):
        load_clip_features(path)


def test_streamed_wav_without_a_length_is_read(tmp_path):
    path = write_clip(tmp_path / "a.wav", SAMPLES)
    data = bytearray(path.read_bytes())
    struct.pack_into("<I", data, data.index(b"data") + 4, 0xFFFFFFFF)
    path.write_bytes(data)
    assert len(read_waveform(path).samples) == len(SAMPLES)


def test_all_unusable_files_are_listed(tmp_path):
    (tmp_path / "text.wav").write_text("not audio")
    (tmp_path / "directory.wav").mkdir()
    paths = [write_clip(tmp_path / "a.wav", SAMPLES)]
    paths += [tmp_path / name for name in ("absent.wav", "text.wav", "directory.wav")]
    with pytest.raises(InputError, match=r"absent\.wav: the clip is missing.*'text\.wav'.*'directory\.wav'"):
        load_features(paths)


def test_worker_processes_give_the_same_features(tmp_path, monkeypatch):
    paths = [write_clip(tmp_path / f"{seed}.wav", generate_samples(seed)) for seed in range(9)]
    monkeypatch.setattr(audio, "_CLIPS_PER_TASK", 2)
    monkeypatch.setattr(audio, "_count_worker_processes", lambda task_count: 2)
    np.testing.assert_array_equal(load_features(paths), [load_clip_features(path) for path in paths])
    with pytest.raises(InputError, match=r"^row 9 is missing"):
        load_features([*paths, tmp_path / "absent.wav"], lambda index: f"row {index}")


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.sampled_from(FORMATS), st.dictionaries(st.integers(0, 99), st.integers(0, 255), max_size=4))
def test_fuzzed_headers_give_finite_features_or_an_input_error(tmp_path_factory, file_format, changes):
    path = write_clip(tmp_path_factory.getbasetemp() / f"f.{file_format[0]}", SAMPLES, 8000, file_format[1])
    data = bytearray(path.read_bytes())
    for offset, value in changes.items():
        data[offset] = value
    path.write_bytes(data)
    try:
        assert np.isfinite(load_clip_features(path)).all()
    except InputError as error:
        assert path.name in str(error)


def test_zero_filled_wav_is_refused_after_a_bounded_number_of_chunks(tmp_path):
    path = tmp_path / "preallocated.wav"
    path.write_bytes(b"RIFF\0\0\0\0WAVE" + bytes(2**20))
    with pytest.raises(InputError, match="none of its first 1000 chunks"):
        read_waveform(path)


@pytest.mark.parametrize("audible_count", [1, 200])
def test_training_refuses_silence_with_a_click(tmp_path, audible_count):
    samples = np.zeros_like(SAMPLES)
    samples[1000 : 1000 + audible_count] = 0.1 + SAMPLES[:audible_count]
    padded = write_clip(tmp_path / "padded.wav", np.pad(SAMPLES, (0, 9 * len(SAMPLES))))
    paths = [tmp_path / "missing.wav", padded, write_clip(tmp_path / "click.wav", samples)]
    with pytest.raises(InputError, match=r"Other unusable clips \(1\): 'click.wav' is silent"):
        load_features(paths)


@pytest.mark.parametrize("share", [0.55, 0.9, 0.999])
def test_slightly_truncated_file_gives_its_remaining_audio_or_is_named(tmp_path, share):
    paths = [write_clip(tmp_path / name, generate_samples(1, duration_s=3)) for name in ("a.wav", "a.flac")]
    expected = read_waveform(paths[0]).samples
    for path in paths:
        path.write_bytes(path.read_bytes()[: int(share * path.stat().st_size)])
    samples = read_waveform(paths[0]).samples
    np.testing.assert_array_equal(samples, expected[: len(samples)])
    assert len(samples) / len(expected) == pytest.approx(share, abs=0.001)
    assert 0 < audio.analyze_file(paths[0]).usable_shares[0] < MIN_USABLE_SHARE
    with pytest.raises(InputError, match=r"a\.flac: the clip is truncated"):
        load_clip_features(paths[1])


def test_a_few_long_clips_use_several_processes_and_keep_their_rows(tmp_path, monkeypatch):
    durations_s = [0.1, 0.1, 3, 3, 0.1]
    paths = [
        write_clip(tmp_path / f"{i}.wav", generate_samples(i, 8000, s), 8000)
        for i, s in enumerate(durations_s)
    ]
    monkeypatch.setattr(audio, "_TASK_SIZE_BYTES", 12_000)
    monkeypatch.setattr(audio, "_count_worker_processes", lambda task_count: max(1, task_count // 2))
    assert audio.split_batches(paths) == ([paths[:3], paths[3:4], paths[4:]], 3)
    assert audio.split_batches(paths[:2]) == ([paths[:2]], 1) and audio.split_batches([]) == ([[]], 1)
    np.testing.assert_array_equal(load_features(paths), [load_clip_features(path) for path in paths])
    with pytest.raises(InputError, match=r"^row 5 is missing"):
        load_features([*paths, tmp_path / "absent.wav"], lambda index: f"row {index}")
