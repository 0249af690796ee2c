"""Files whose header does not describe their audio, and channels that are dead."""

import io
import re
import struct
from itertools import permutations, product

import numpy as np
import pytest
import soundfile
from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.errors import InputError
from maskvote.model.assessment import Cause
from maskvote.recordings import audio, decoding
from maskvote.recordings.audio import analyze_file, read_waveform
from maskvote.recordings.prediction import assess_files
from tests.recordings.clip_files import create_model, generate_samples, write_clip

SAMPLES = np.rint(generate_samples(1, duration_s=2) * 3000) / 32768
SIZE_BYTES = 2 * len(SAMPLES)
LIST_CHUNK = b"LIST" + struct.pack("<I", 18) + b"INFOISFT" + struct.pack("<I", 6) + b"logger"
ID3V1_TAG = b"TAG" + b"Valve chamber 7".ljust(125)


def encode_samples(container="WAV", subtype="PCM_16", samples=SAMPLES, **options):
    file = io.BytesIO()
    soundfile.write(file, samples, 8000, subtype, format=container, **options)
    return bytearray(file.getvalue())


def encode_wav(data_size, riff_size=None, order="<"):
    data = encode_samples(endian="BIG" if order == ">" else "FILE")
    struct.pack_into(f"{order}I", data, 4, (data_size + 36) % 2**32 if riff_size is None else riff_size)
    struct.pack_into(f"{order}I", data, 40, data_size)
    return data


def encode_rf64(data_size):
    data = encode_samples("RF64")
    struct.pack_into("<3Q", data, 20, data_size, data_size, data_size // 2)
    return data


def encode_flac(frame_count):
    data = encode_samples("FLAC")
    data[21:26] = (data[21] >> 4 << 36 | frame_count).to_bytes(5)
    return data


WAV_SIZES = (
    0,
    2,
    SIZE_BYTES // 2,
    SIZE_BYTES - 2,
    SIZE_BYTES - 44,
    SIZE_BYTES + 44,
    2 * SIZE_BYTES,
    0x7FFFEFFC,
    2**32 - 1,
)
COMPLETE_FILES = {
    **{f"wav_{size}": encode_wav(size) for size in WAV_SIZES},
    **{f"riff_{size}": encode_wav(SIZE_BYTES, size) for size in (0, 36, 2**32 - 1)},
    **{f"rf64_{size}": encode_rf64(size) for size in (0, 1000, 2**64 - 1)},
    **{f"flac_{count}": encode_flac(count) for count in (0, 4096, 5000, 20_000, 2**36 - 1)},
    "all_sizes_zero": encode_wav(0, 0),
    "big_endian": encode_wav(0, order=">"),
    "metadata": encode_wav(SIZE_BYTES) + LIST_CHUNK,
    "zero_size_and_metadata": encode_wav(0) + LIST_CHUNK,
    "placeholder_and_metadata": encode_wav(2**32 - 1) + LIST_CHUNK,
    "preallocated": encode_wav(SIZE_BYTES) + bytes(9 * SIZE_BYTES),
    "erased_flash": encode_wav(SIZE_BYTES) + b"\xff" * 468,
    "appended_garbage": encode_wav(SIZE_BYTES) + np.random.default_rng(0).bytes(999),
    "tagged_wav": encode_wav(SIZE_BYTES) + ID3V1_TAG,
    "tagged_flac": encode_samples("FLAC") + ID3V1_TAG,
    "flac_after_a_tag": b"ID3\3\0\0\0\0\1\0" + bytes(128) + encode_flac(0),
}


@pytest.mark.parametrize("name", COMPLETE_FILES)
def test_complete_audio_is_read_whatever_its_header_says(tmp_path, name):
    (tmp_path / name).write_bytes(COMPLETE_FILES[name])
    np.testing.assert_array_equal(read_waveform(tmp_path / name).samples, SAMPLES)
    is_like_truncated_file = name in (f"wav_{2 * SIZE_BYTES}", "flac_20000")
    assert (analyze_file(tmp_path / name).usable_shares[0] < 0.5) == is_like_truncated_file


@pytest.mark.parametrize("container", sorted(soundfile.available_formats().keys() - {"RAW", "SD2"}))
def test_a_file_that_lost_most_of_its_audio_is_refused_or_incomplete(tmp_path, container):
    path, model = tmp_path / "clip", create_model()
    data = encode_samples(container, None, generate_samples(1, duration_s=12))
    if container in decoding.CONTAINERS:
        path.write_bytes(data)
        assert not assess_files(model, [path]).causes[0] & Cause.INCOMPLETE
    path.write_bytes(data[: len(data) * 2 // 5])
    try:
        assert assess_files(model, [path]).causes[0] & Cause.INCOMPLETE
    except InputError as error:
        assert str(path) in str(error)


@pytest.mark.parametrize("subtype", ["IMA_ADPCM", "MS_ADPCM", "GSM610"])
def test_codec_padding_is_not_audio(tmp_path, subtype):
    data = encode_samples("WAV", subtype, SAMPLES[:8011])
    struct.pack_into("<I", data, data.index(b"fact") + 8, 8011)
    (tmp_path / "a.wav").write_bytes(data)
    assert len(read_waveform(tmp_path / "a.wav").samples) == 8011


def generate_dead_channels():
    rng, times_s = np.random.default_rng(0), np.arange(len(SAMPLES)) / 8000
    dither = rng.integers(-1, 2, len(SAMPLES)) / 32768
    return {
        "pop": dither + 0.9 * np.exp(-times_s / 0.2),
        "clicks": dither + (rng.random(len(SAMPLES)) < 2e-4),
        "hiss": 0.05 * SAMPLES.std() * rng.standard_normal(len(SAMPLES)),
        "drift": dither + 0.4 * times_s,
        "step": 0.9 * (times_s > 1),
        "hum": dither + sum(0.5 / order * np.sin(2 * np.pi * 50 * order * times_s) for order in (1, 3, 5)),
    }


@pytest.mark.parametrize("name", generate_dead_channels())
@pytest.mark.parametrize("live_index", [0, 1])
def test_a_dead_channel_does_not_displace_a_live_one(tmp_path, name, live_index):
    channels = np.insert(generate_dead_channels()[name][:, None], live_index, SAMPLES, axis=1)
    np.testing.assert_array_equal(
        read_waveform(write_clip(tmp_path / "a.wav", channels, subtype="FLOAT")).samples, SAMPLES
    )


@pytest.mark.parametrize("name", ["a.wav", "a.flac"])
def test_chunk_boundaries_do_not_affect_features(tmp_path, monkeypatch, name):
    path = write_clip(tmp_path / name, np.stack([SAMPLES, 0 * SAMPLES, -SAMPLES], 1))
    expected = analyze_file(path).features
    monkeypatch.setattr(audio, "_CHUNK_SAMPLE_COUNT", 3 * 3999)
    np.testing.assert_array_equal(analyze_file(path).features, expected)


@pytest.mark.parametrize("name", ["wav_0", "flac_0", "flac_4096"])
def test_the_length_limit_holds_without_a_declared_length(tmp_path, monkeypatch, name):
    monkeypatch.setattr(decoding, "MAX_SAMPLE_COUNT", 9000)
    (tmp_path / name).write_bytes(COMPLETE_FILES[name])
    with pytest.raises(InputError, match="expected at most 9000"):
        read_waveform(tmp_path / name)


def read_complete_samples(path, content):
    """Return None if the clip is refused or incomplete."""
    path.write_bytes(content)
    try:
        return read_waveform(path).samples if analyze_file(path).usable_shares[0] >= 0.5 else None
    except InputError:
        return None


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.sampled_from(sorted(decoding.CONTAINERS)),
    st.sampled_from(["stale", "truncated", "joined"]),
    st.integers(1, len(SAMPLES) - 100),
    st.sampled_from([0, 0.9, -0.5]),
    st.sampled_from([1, 40, 2000]),
    st.sampled_from([1, 1, 0.05, 0]),
)
def test_a_clip_is_read_whole_or_incomplete_or_refused(
    tmp_path_factory, container, damage, frame_count, pop, pop_frame_count, later_gain
):
    samples = SAMPLES + pop * np.exp(-np.arange(len(SAMPLES)) / pop_frame_count)
    samples[frame_count : min(frame_count + 3000, len(samples) - 50)] *= later_gain
    intact, first, second = (
        encode_samples(container, None, part) for part in (samples, *np.split(samples, [frame_count]))
    )
    header_size = {"FLAC": 42, "OGG": 0, "MP3": 200}.get(container, len(intact) - SIZE_BYTES)
    content = {
        "stale": first[:header_size] + intact[header_size:],
        "truncated": intact[: len(intact) * frame_count // len(SAMPLES)],
        "joined": first + second,
    }[damage]
    path = tmp_path_factory.getbasetemp() / "clip"
    if (actual := read_complete_samples(path, content)) is not None:
        np.testing.assert_array_equal(actual, read_complete_samples(path, intact))


@pytest.mark.parametrize("container", ["WAV", "W64", "AIFF", "AU", "CAF"])
@pytest.mark.parametrize("frame_count", [0, 512])
def test_stale_header_is_corrected_after_a_pop(tmp_path, container, frame_count):
    samples = SAMPLES + np.rint(16000 * np.exp(-np.arange(len(SAMPLES)) / 4)) / 32768
    intact, first = (encode_samples(container, samples=part) for part in (samples, samples[:frame_count]))
    header_size = len(intact) - SIZE_BYTES
    actual = read_complete_samples(tmp_path / "clip", first[:header_size] + intact[header_size:])
    np.testing.assert_array_equal(actual, samples)


def test_mp3_without_a_length_frame_is_read_to_its_end(tmp_path):
    samples = np.concatenate([generate_samples(1, duration_s=1), SAMPLES / 1000])
    data = encode_samples("MP3", None, samples, bitrate_mode="VARIABLE", compression_level=0.0)
    stream = data[data.index(data[:2], 4) :]
    assert b"Xing" not in stream and len(read_complete_samples(tmp_path / "clip", stream)) >= len(samples)


def test_intact_mp3_files_of_any_length_are_complete(tmp_path):
    for frame_count in range(8000, 8600, 20):
        content = encode_samples("MP3", None, SAMPLES[:frame_count])
        assert len(read_complete_samples(tmp_path / "clip", content)) == frame_count


def test_damaged_first_ogg_page_and_audio_after_a_chunk_are_incomplete(tmp_path):
    ogg = encode_samples("OGG", None, np.random.default_rng(0).normal(0, 0.02, 24_000))
    assert len(read_complete_samples(tmp_path / "clip", ogg)) == 24_000
    ogg[[match.start() for match in re.finditer(b"OggS", ogg)][2] + 400] ^= 1
    wav = encode_samples(samples=SAMPLES[:2000]) + LIST_CHUNK + encode_samples()[4044:]
    assert [read_complete_samples(tmp_path / "clip", content) for content in (ogg, wav)] == [None, None]


@pytest.mark.parametrize("container", ["WAV", "W64"])
def test_a_wrong_fact_chunk_does_not_halve_stereo_adpcm(tmp_path, container):
    content = encode_samples(container, "IMA_ADPCM", np.stack([SAMPLES[:8000]] * 2, 1))
    assert len(read_complete_samples(tmp_path / "clip", content)) >= 8000


@pytest.mark.parametrize("subtype", ["FLOAT", "DOUBLE"])
def test_float_audio_between_a_stale_header_and_erased_flash_is_not_dropped(tmp_path, subtype):
    intact, first = (encode_samples("WAV", subtype, part) for part in (SAMPLES, SAMPLES[:15_000]))
    header_size, erased = intact.index(b"data") + 8, b"\xff" * 4096
    assert (
        read_complete_samples(tmp_path / "clip", first[:header_size] + intact[header_size:] + erased) is None
    )
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", intact + erased), SAMPLES)


def test_stale_header_after_a_tag_is_corrected(tmp_path):
    tag = b"ID3\3\0\0\0\0\1\0" + bytes(128)
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", tag + encode_samples()), SAMPLES)
    for content in (
        encode_wav(SIZE_BYTES * 3 // 4),
        encode_samples() + bytes(512),
        encode_samples() + b"batt=3.61V",
    ):
        np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", tag + content), SAMPLES)
    assert read_complete_samples(tmp_path / "clip", tag + encode_samples()[:-1000]) is None


@pytest.mark.parametrize(("first", "second"), list(permutations(["WAV", "AIFF", "FLAC", "OGG"], 2)))
def test_joined_files_of_two_containers_are_incomplete(tmp_path, first, second):
    content = encode_samples(first, None) + encode_samples(second, None)
    assert read_complete_samples(tmp_path / "clip", content) is None


def test_second_data_chunk_is_incomplete(tmp_path):
    assert read_complete_samples(tmp_path / "clip", encode_samples() + encode_samples()[12:]) is None


def test_wav_header_in_a_flac_metadata_block_is_not_a_second_file(tmp_path):
    flac, block = encode_samples("FLAC"), b"riff" + encode_samples()[:44]
    content = flac[:42] + b"\2" + len(block).to_bytes(3) + block + flac[42:]
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content), SAMPLES)


@pytest.mark.parametrize(
    "trailer",
    [
        b"batt=3.61V;temp=12.5C\n",
        '{"site":"Åby","gain":20}\0'.encode(),
        b"GPS=59.33,18.06;" * 40,
        LIST_CHUNK + b"GPS=59.33,18.06;" * 40,
        LIST_CHUNK[:-1],
    ],
    ids=range(5),
)
def test_text_after_the_audio_is_not_missing_audio(tmp_path, trailer):
    np.testing.assert_array_equal(
        read_complete_samples(tmp_path / "clip", encode_samples() + trailer), SAMPLES
    )


@pytest.mark.parametrize("subtype", ["PCM_24", "PCM_U8", "ULAW"])
@pytest.mark.parametrize("trailer", [b"batt=3.61V;temp=12.5C\n", b"GPS=59.33,18.06;" * 40], ids=range(2))
def test_text_after_the_pad_byte_of_an_odd_chunk_is_not_missing_audio(tmp_path, subtype, trailer):
    content = encode_samples("WAV", subtype, SAMPLES[: len(SAMPLES) // 2 * 2 - 1] / 8)
    expected = read_complete_samples(tmp_path / "clip", content)
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content + trailer), expected)


def test_short_padding_is_not_audio(tmp_path):
    assert len(read_complete_samples(tmp_path / "clip", encode_samples() + b"\xff" * 40)) == len(SAMPLES)


@pytest.mark.parametrize("container", ["WAV", "W64", "AIFF", "AU", "CAF"])
@pytest.mark.parametrize("subtype", ["PCM_16", "PCM_24", "FLOAT", "ULAW"])
def test_padding_of_any_length_is_dropped(tmp_path, container, subtype):
    content = encode_samples(container, subtype, SAMPLES[:-1])
    expected = read_complete_samples(tmp_path / "clip", content)
    assert expected is not None
    for padding in (bytes(4), bytes(40), bytes(400), b"\xff" * 40, b"\xff" * 400):
        np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content + padding), expected)


def encode_mp3_wav(stream, data_size):
    fields = struct.pack("<IHHIIHHHHIHHH", 30, 0x55, 1, 8000, 0, 576, 0, 12, 1, 2, 1152, 1, 1393)
    return b"RIFF\xff\xff\xff\xffWAVEfmt " + fields + b"data" + struct.pack("<I", data_size) + stream


@pytest.mark.parametrize("mode", ["CONSTANT", "VARIABLE"])
def test_mp3_in_wav_is_read_to_its_end(tmp_path, mode):
    samples, path = np.concatenate([SAMPLES[:8000], SAMPLES / 1000]), tmp_path / "clip"
    data = encode_samples("MP3", None, samples, bitrate_mode=mode, compression_level=0.0)
    stream = data[data.index(data[:2], 4) :]
    expected = read_complete_samples(path, stream)
    assert len(expected) >= len(samples)
    closed = encode_mp3_wav(stream, len(stream)) + bytes(len(stream) % 2)
    streamed = encode_mp3_wav(stream, 2**32 - 1)
    for content in (closed, closed + LIST_CHUNK, closed + ID3V1_TAG, streamed, encode_mp3_wav(stream, 1000)):
        np.testing.assert_array_equal(read_complete_samples(path, content), expected)
    for content in (closed[:-50], streamed[:-50], closed * 2, streamed * 2, closed + encode_samples()):
        assert read_complete_samples(path, content) is None


def test_streamed_ima_adpcm_in_aiff_is_complete(tmp_path):
    content = encode_samples("AIFF", "IMA_ADPCM")
    expected = read_complete_samples(tmp_path / "clip", content)
    assert len(expected) >= len(SAMPLES)
    for offset in (4, content.index(b"COMM") + 10, content.index(b"SSND") + 4):
        struct.pack_into(">I", content, offset, 0)
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content), expected)


@pytest.mark.parametrize("container", ["W64", "CAF"])
def test_repeated_headers_of_a_streamed_file_are_not_audio(tmp_path, container):
    header = encode_samples(container, samples=SAMPLES[:0])
    content = header * 2 + encode_samples(container)[len(header) :] + header
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content), SAMPLES)
    for damaged in (content[:-9000], content * 2):
        assert read_complete_samples(tmp_path / "clip", damaged) is None


def test_printable_audio_after_a_stale_header_is_not_text(tmp_path):
    values = (0x4150 + np.rint(SAMPLES / np.abs(SAMPLES).max() * 30)).astype("<i2")
    content = encode_wav(SIZE_BYTES // 2)[:44] + values.tobytes()
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content), values / 32768)


@pytest.mark.parametrize("lost_size_bytes", [1, 50, 100])
def test_mp3_stream_that_ends_inside_a_frame_is_incomplete(tmp_path, lost_size_bytes):
    data = encode_samples("MP3", None, bitrate_mode="CONSTANT", compression_level=0.5)
    (tmp_path / "clip").write_bytes(data[data.index(data[:2], 4) : -lost_size_bytes])
    assert len(read_waveform(tmp_path / "clip").samples) >= len(SAMPLES)
    assert analyze_file(tmp_path / "clip").usable_shares[0] < 0.5


@pytest.mark.parametrize("subtype", ["IMA_ADPCM", "MS_ADPCM", "ULAW"])
@pytest.mark.parametrize("trailer", [b"batt=3.61V;temp=12.5C\n" * 50, b"\xff" * 2048], ids=["text", "erased"])
def test_a_trailer_does_not_change_compressed_audio(tmp_path, subtype, trailer):
    content = encode_samples("WAV", subtype, SAMPLES / 8)
    expected = read_complete_samples(tmp_path / "clip", content)
    assert len(expected) >= len(SAMPLES)
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content + trailer), expected)


@pytest.mark.parametrize(
    ("container", "subtype", "gain"),
    [
        ("W64", "IMA_ADPCM", 1 / 8),
        ("WAV", "GSM610", 1 / 8),
        ("WAV", "G721_32", 1 / 8),
        ("WAV", "PCM_16", None),
    ],
)
def test_text_trailer_is_never_scored_as_audio(tmp_path, container, subtype, gain):
    """Without a gain, the audio is at full scale, where text has its level."""
    content = encode_samples(container, subtype, SAMPLES * gain if gain else np.clip(SAMPLES * 50, -0.7, 0.7))
    expected = read_complete_samples(tmp_path / "clip", content)
    actual = read_complete_samples(tmp_path / "clip", content + b"batt=3.61V;temp=12.5C\n" * 50)
    assert actual is None or np.array_equal(actual, expected)


def test_text_at_the_level_of_printable_8_bit_audio_is_not_scored(tmp_path):
    samples = np.random.default_rng(0).integers(-90, -10, 8000) / 128
    content = encode_samples("WAV", "PCM_U8", samples)
    assert len(read_complete_samples(tmp_path / "clip", content)) == len(samples)
    assert read_complete_samples(tmp_path / "clip", content + b"batt=3.61V;temp=12.5C\n" * 50) is None


def test_a_line_ending_after_loud_audio_does_not_make_it_incomplete(tmp_path):
    content = encode_samples(samples=np.clip(SAMPLES * 50, -0.7, 0.7)) + b"\r\n"
    assert read_complete_samples(tmp_path / "clip", content) is not None


@pytest.mark.parametrize(
    ("container", "subtype"),
    [
        *product(["WAV", "W64"], ["IMA_ADPCM", "MS_ADPCM", "GSM610"]),
        *product(["WAV", "AU"], ["G721_32"]),
        ("WAV", "NMS_ADPCM_24"),
        ("AU", "G723_40"),
    ],
)
def test_text_tags_and_padding_are_not_decoded_by_any_codec(tmp_path, container, subtype):
    content = encode_samples(container, subtype, SAMPLES / 8)
    expected = read_complete_samples(tmp_path / "clip", content)
    assert len(expected) >= len(SAMPLES)
    for trailer in (b"batt=3.61V;temp=12.5C\n" * 50, ID3V1_TAG, bytes(3000), b"\xff" * 70_000):
        np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content + trailer), expected)
    assert read_complete_samples(tmp_path / "clip", content * 2) is None


@pytest.mark.parametrize("subtype", ["PCM_16", "PCM_24", "FLOAT", "IMA_ADPCM", "MS_ADPCM"])
@pytest.mark.parametrize(
    "guid", ["6c6973742f91cf11a5d628db04c10000", "bc945f925a52d21186dc00c04f8edb8a"], ids=["list", "summary"]
)
def test_a_wave64_metadata_chunk_is_not_audio(tmp_path, subtype, guid):
    content = encode_samples("W64", subtype, SAMPLES[:-1])
    expected = read_complete_samples(tmp_path / "clip", content)
    assert expected is not None
    body = "Valve chamber 7.".encode("utf-16-le") * 40
    tagged = (
        content + bytes(-len(content) % 8) + bytes.fromhex(guid) + struct.pack("<Q", 24 + len(body)) + body
    )
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", tagged), expected)
    assert read_complete_samples(tmp_path / "clip", tagged + content) is None


def test_printable_8_bit_audio_after_a_stale_header_is_not_dropped_as_text(tmp_path):
    values = 80 + np.rint(SAMPLES / np.abs(SAMPLES).max() * np.repeat([4, 40], len(SAMPLES) // 2))
    header = encode_samples("WAV", "PCM_U8", SAMPLES[: len(SAMPLES) // 2])[:44]
    assert read_complete_samples(tmp_path / "clip", header + values.astype(np.uint8).tobytes()) is None


@pytest.mark.parametrize("container", ["WAV", "AIFF", "FLAC", "OGG"])
@pytest.mark.parametrize("sample_rate_hz", [8000, 22_050, 44_100])
def test_an_appended_mp3_is_incomplete(tmp_path, container, sample_rate_hz):
    soundfile.write(mp3 := io.BytesIO(), SAMPLES, sample_rate_hz, format="MP3")
    assert read_complete_samples(tmp_path / "clip", encode_samples(container, None) + mp3.getvalue()) is None


def test_audio_after_a_chunk_and_long_padding_is_incomplete(tmp_path):
    padded = encode_samples() + LIST_CHUNK + bytes(70_000)
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", padded), SAMPLES)
    assert read_complete_samples(tmp_path / "clip", padded + encode_samples()[44:]) is None


def test_joined_free_format_mp3_files_are_incomplete(tmp_path):
    """A longer or denser stream often contains a header with a bit rate by chance."""
    data = encode_samples("MP3", None, SAMPLES[:2000], bitrate_mode="CONSTANT", compression_level=0.0)
    header = bytes(data[:3])
    content = data.replace(header, header[:2] + bytes([header[2] & 0x0F]))
    assert len(read_complete_samples(tmp_path / "clip", content)) == 2000
    assert read_complete_samples(tmp_path / "clip", content * 2) is None


@pytest.mark.parametrize("declared_count", [96, 4000])
@pytest.mark.parametrize(("subtype", "deviation"), [("PCM_U8", 0.004), ("PCM_U8", 0.02), ("ULAW", 0.01)])
def test_8_bit_audio_with_a_dc_offset_and_a_stale_header_is_complete(
    tmp_path, subtype, deviation, declared_count
):
    samples = np.random.default_rng(0).normal(-0.1, deviation, 8000)
    content, stale = (encode_samples("WAV", subtype, part) for part in (samples, samples[:declared_count]))
    header_size_bytes = content.index(b"data") + 8
    expected = read_complete_samples(tmp_path / "clip", content)
    actual = read_complete_samples(tmp_path / "clip", stale[:header_size_bytes] + content[header_size_bytes:])
    assert len(expected) == len(samples)
    np.testing.assert_array_equal(actual, expected)


def test_digits_after_audio_are_the_same_file_as_audio_after_a_stale_header(tmp_path):
    """The limit in docs/reference/fault-model.md."""
    digits, samples = b"3.61,12.5,1799470000," * 10, np.random.default_rng(0).integers(-90, -66, 8000) / 128
    longer = np.concatenate([samples, np.frombuffer(digits, np.uint8) / 128 - 1])
    content = encode_samples("WAV", "PCM_U8", samples)
    assert content + digits == content[:44] + encode_samples("WAV", "PCM_U8", longer)[44:]
    np.testing.assert_array_equal(read_complete_samples(tmp_path / "clip", content + digits), longer)
