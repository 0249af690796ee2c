"""The C sensor's signal track and parsers agree with the Python ones, on random and damaged inputs."""

import ctypes
import random
from ctypes import c_int64, c_uint32

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.protocol import signal_headers, signals
from maskvote.protocol.broadcasts import BroadcastObject
from maskvote.protocol.erasure_code import compute_layout
from maskvote.protocol.sensor_messages import Section
from maskvote.protocol.signal_headers import Header, Run
from maskvote.protocol.signals import Page, Signal, SignalSettings
from maskvote.sensor.signal_track import SignalTrack
from tests.firmware.board import create_span, get_small_settings, load_library

ABSENT = 2**32 - 1  # MASKVOTE_NOT_DUE and MASKVOTE_NOT_PAGED
CLUSTER_ID, GATEWAY_INDEX = b"c" * 16, 300
SIGNAL_KEY = Ed25519PrivateKey.from_private_bytes(b"k" * 32)
KEY_HASH = signals.compute_key_hash(SIGNAL_KEY.public_key().public_bytes_raw())


@pytest.fixture
def library():
    return load_library(get_small_settings())


def draw_settings(rng):
    interval_s = rng.choice([1, 4, 120, 400, 86400])
    check_length = rng.randint(1, min(200, 86400 // interval_s))
    signal_ticks = rng.randint(signals.MIN_SIGNAL_TICKS, min(rng.choice([400, 2**14]), 128 * interval_s) - 1)
    return SignalSettings(KEY_HASH, interval_s, check_length, rng.randrange(check_length), signal_ticks)


def damage_bytes(rng, data, first_index=0):
    """Return `data` as it is, or with a changed, a removed or an added byte."""
    index = rng.randrange(first_index, len(data))
    replacement = rng.choice([data[index : index + 1], rng.randbytes(1), b"", rng.randbytes(2), b"\x80"])
    return data[:index] + replacement + data[index + 1 :]


def decode_or_none(decode, *arguments):
    try:
        return decode(*arguments)
    except ValueError:
        return None


@pytest.mark.parametrize("seed", range(4))
def test_tracks_agree_exactly(library, seed):
    rng, output = random.Random(seed), (c_int64 * 32)()
    state = ctypes.create_string_buffer(library.probe_get_track_size())
    for _ in range(100):
        settings, rate = draw_settings(rng), 1 + rng.choice([0, 20e-6, -50e-6, 300e-6])
        now_ms, clock_ms = rng.randrange(10**11), rng.choice([-5000, 1_800_000_000_000, 8_500_000_000_000])
        track, section = SignalTrack(settings, now_ms, clock_ms), signals.encode_signal_settings(settings)
        assert library.probe_init_track(state, create_span(section), c_int64(now_ms), c_int64(clock_ms))
        for _ in range(60):
            match rng.randrange(5):
                case 0:
                    elapsed_ms = rng.choice([0, 5000, 4 * 3600_000, rng.randrange(10**8), 10**10])
                    error_ms = rng.choice([0, rng.randint(-1100, 1100), rng.randint(-1100, 1100), -(10**6)])
                    now_ms, clock_ms = now_ms + elapsed_ms, clock_ms + round(rate * elapsed_ms) + error_ms
                    track.record_clock(now_ms, clock_ms)
                    library.maskvote_record_signal_clock(state, c_int64(now_ms), c_int64(clock_ms))
                case 1:
                    track.skip_occasion(time_ms := now_ms + rng.randrange(10**7))
                    library.maskvote_skip_occasion(state, c_int64(time_ms))
                case 2:
                    track.record_silence()
                    library.maskvote_record_silence(state)
                case 3:
                    track.record_news(b"id", due_occasions := rng.choice([None, 0, 3, 500]))
                    library.maskvote_record_news(state, 1, ABSENT if due_occasions is None else due_occasions)
                case _:
                    track.record_failure()
                    library.maskvote_record_missed_news(state)
            count = library.probe_describe_track(state, group_size := rng.randint(1, 3), output)
            expected = [track.occasion, track.check, track.failure_count]
            assert output[:count] == expected + track.list_sample_times_ms(group_size)


def test_settings_are_valid_for_both_or_for_neither(library):
    rng, state, results = random.Random(0), ctypes.create_string_buffer(library.probe_get_track_size()), []
    for _ in range(3000):
        section = damage_bytes(rng, signals.encode_signal_settings(draw_settings(rng)), len(KEY_HASH) - 1)
        results.append(decode_or_none(signals.decode_signal_settings, section) is not None)
        assert library.probe_init_track(state, create_span(section), c_int64(0), c_int64(0)) == results[-1]
    assert 500 < sum(results) < 2500


def test_signals_and_pages_agree(library):
    rng, fields, delay_s, valid_count = random.Random(0), (c_uint32 * 4)(), c_uint32(), 0
    library.maskvote_parse_signal_frame.restype = library.maskvote_parse_page.restype = ctypes.c_bool
    for _ in range(3000):
        signal = Signal(rng.randrange(4000), rng.randbytes(2), rng.randrange(2**14), rng.randrange(200))
        page = Page(rng.randrange(64), {rng.randrange(300): rng.randrange(2**17) for _ in range(8)})
        data = damage_bytes(rng, signals.encode_signal_frame(rng.choice([signal, page]), 0))
        frame = decode_or_none(signals.decode_signal_frame, data)
        rank, valid_count = rng.choice([*page.delays_s, 0]), valid_count + (frame is not None)
        assert library.maskvote_parse_signal_frame(create_span(data), fields) == isinstance(frame, Signal)
        is_page = library.maskvote_parse_page(create_span(data), rank, ctypes.byref(delay_s))
        assert is_page == isinstance(frame, Page)
        if isinstance(frame, Signal):
            news_id = int.from_bytes(frame.news_id)
            assert fields[:] == [frame.gateway_index, news_id, frame.delay_ticks, frame.header_ticks]
        assert not is_page or delay_s.value == frame.delays_s.get(rank, ABSENT)
    assert 500 < valid_count < 2500


def draw_header(rng):
    def draw_run():
        hashes = tuple(rng.randbytes(6) for _ in range(rng.choice([1, 2, 20, 64])))
        return Run(rng.randrange(2**14), rng.randrange(2**14), hashes)

    layout = compute_layout(rng.randint(300, 6000), rng.randint(53, 244))
    release = BroadcastObject(rng.randbytes(4), Section.RELEASE, rng.randrange(2**20), layout)
    return Header(
        rng.randrange(2**32),
        rng.randbytes(4),
        rng.randbytes(2),
        *rng.choice([(None, None), (release, draw_run())]),
        rng.choice([None, 0, 700]),
        *rng.choice([(None, False), (draw_run(), rng.random() < 0.5)]),
        rng.choice([0, 7200]),
    )


def list_header_numbers(header):
    numbers = [header.occasion, int.from_bytes(header.news_id)]
    numbers += [ABSENT if header.due_occasions is None else header.due_occasions, header.pages_standby]
    if (release := header.release) is None:
        numbers += [0] * 4
    else:
        sizes_bytes = release.layout.size_bytes, release.layout.fragment_size_bytes
        numbers += [int.from_bytes(release.object_id), release.number, *sizes_bytes]
    for run in header.fragments, header.pages:
        numbers += [run.start_ticks, run.duration_ticks, len(run.hashes)] if run else [0] * 3
    return [*numbers, header.access_s]


@pytest.mark.parametrize("is_signed_again", [False, True], ids=["forged", "lying_gateway"])
def test_headers_agree(library, is_signed_again):
    rng, numbers, valid_count = random.Random(0), (c_uint32 * 15)(), 0
    settings = create_span(signals.encode_signal_settings(draw_settings(rng)))
    for _ in range(600):
        data = signal_headers.sign_header(draw_header(rng), SIGNAL_KEY, CLUSTER_ID, GATEWAY_INDEX)
        if is_signed_again:
            unsigned = damage_bytes(rng, data[:-64][:70], 31) + data[:-64][70:]
            content = signal_headers.get_signed_header_content(CLUSTER_ID, GATEWAY_INDEX, unsigned)
            data = unsigned + SIGNAL_KEY.sign(content)
        else:
            data = damage_bytes(rng, data)
        parts = signals.split_header(GATEWAY_INDEX, data, rng.choice([100, 255, 1024]))
        frames = [signals.encode_signal_frame(part, 0) for part in rng.sample(parts, len(parts))]
        joined = b"".join(len(frame).to_bytes(2) + frame for frame in frames)
        header = decode_or_none(signal_headers.verify_header, data, KEY_HASH, CLUSTER_ID, GATEWAY_INDEX)
        is_valid = library.probe_verify_header(
            create_span(joined), settings, create_span(CLUSTER_ID), numbers
        )
        assert is_valid == (header is not None)
        assert not is_valid or numbers[:] == list_header_numbers(header)
        valid_count += is_valid
    assert 60 < valid_count < 540
