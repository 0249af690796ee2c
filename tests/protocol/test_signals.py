"""The wake-up signal's formats, the sensor's timing, and the vectors of wake-signal.md.

After a deliberate format change, rewrite the vectors: python -m tests.protocol.test_signals
"""

import random
import re
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.gateway.signal_occasions import MIN_PAGE_COUNT, encode_pages
from maskvote.protocol import broadcasts, signal_headers, signals
from maskvote.protocol.erasure_code import compute_layout
from maskvote.protocol.sensor_messages import Section, encode_sections
from maskvote.protocol.signal_headers import Header, Run, compute_frame_hash, sign_header, verify_header
from maskvote.protocol.signals import Page, Signal, SignalSettings, decode_signal_frame, encode_signal_frame
from maskvote.sensor.signal_track import DUE_OCCASION_COUNT, MAX_FAILURE_COUNT, SignalTrack
from maskvote.training.plan_radio import RadioSettings
from maskvote.training.plan_signal import compute_wake_wait_s, plan_signal

DOCUMENT = Path(__file__).parents[2] / "docs" / "reference" / "wake-signal.md"
CLUSTER_ID, GATEWAY_INDEX, NONCE, HOUR_MS = b"c" * 16, 7, b"once", 3600_000
KEY = signal_headers.derive_signal_key(Ed25519PrivateKey.from_private_bytes(b"g" * 32))
SETTINGS = SignalSettings(signals.compute_key_hash(KEY.public_key().public_bytes_raw()), 120, 60, 3, 384)
PAGE = encode_signal_frame(Page(0, {300: 45, 301: 4000}), 0)
FRAGMENT = broadcasts.encode_frame(broadcasts.Fragment(b"obj0", 2, b"fragment"), 2)
HEADER = Header(
    15_000_003,
    NONCE,
    b"\x92\x34",
    broadcasts.BroadcastObject(b"obj0", Section.RELEASE, 61, compute_layout(15, 8)),
    Run(70, 4, (compute_frame_hash(NONCE, FRAGMENT),)),
    90,
    Run(58, 4, (compute_frame_hash(NONCE, PAGE),)),
)
SIGNED_HEADER = sign_header(HEADER, KEY, CLUSTER_ID, GATEWAY_INDEX)
RADIO = RadioSettings(gateway_duty_cycle=0.1)


def format_vectors():
    settings = signals.encode_signal_settings(SETTINGS)
    (part,) = signals.split_header(GATEWAY_INDEX, SIGNED_HEADER, 255)
    vectors = {
        "settings": settings,
        "settings_id": signals.compute_settings_id(settings),
        "signal": encode_signal_frame(Signal(GATEWAY_INDEX, HEADER.news_id, 384, 42), 0),
        "header_part": encode_signal_frame(part, 0),
        "page": PAGE,
        "fragment": FRAGMENT,
    }
    return "".join(
        f"{name:13}" + ("\n" + 13 * " ").join(re.findall(".{1,80}", value.hex())) + "\n"
        for name, value in vectors.items()
    )


def test_the_documented_vectors_match_the_code():
    assert f"```text\n{format_vectors()}```" in DOCUMENT.read_text()


def test_a_header_verifies_only_unchanged_and_for_its_gateway_and_cluster():
    assert verify_header(SIGNED_HEADER, SETTINGS.key_hash, CLUSTER_ID, GATEWAY_INDEX) == HEADER
    changed = [
        SIGNED_HEADER[:offset] + bytes([byte ^ 1]) + SIGNED_HEADER[offset + 1 :]
        for offset, byte in enumerate(SIGNED_HEADER)
    ]
    cases = [(data, CLUSTER_ID, GATEWAY_INDEX) for data in changed]
    for data, *origin in [*cases, (SIGNED_HEADER, b"d" * 16, GATEWAY_INDEX), (SIGNED_HEADER, CLUSTER_ID, 8)]:
        with pytest.raises(ValueError, match="not signed"):
            verify_header(data, SETTINGS.key_hash, *origin)


def sign_bytes(unsigned):
    return unsigned + KEY.sign(signal_headers.get_signed_header_content(CLUSTER_ID, GATEWAY_INDEX, unsigned))


def test_later_sections_and_fields_are_skipped():
    data = sign_bytes(SIGNED_HEADER[:-64] + encode_sections({7: b"\x10", 9: b"a version"}))
    assert verify_header(data, SETTINGS.key_hash, CLUSTER_ID, GATEWAY_INDEX) == HEADER
    assert signals.decode_signal_settings(signals.encode_signal_settings(SETTINGS) + b"\0later") == SETTINGS
    signal = Signal(GATEWAY_INDEX, b"id", 1, 2)
    assert decode_signal_frame(encode_signal_frame(signal, 0) + b"later") == signal


@pytest.mark.parametrize("seed", range(20))
def test_pages_fit_and_hold_the_first_entries(seed):
    rng = random.Random(seed)
    stride, page_bytes, max_count = (
        rng.choice([1, 30, 64]),
        rng.choice([64, 128, 255]),
        rng.randint(MIN_PAGE_COUNT, 64),
    )
    indexes = [stride * index for index in rng.sample(range(10**6), rng.randint(1, 2000))]
    entries = [(index, rng.randrange(40_000)) for index in indexes]
    frames, entry_count = encode_pages(entries, page_bytes, max_count)
    assert len(frames) <= max_count and max(map(len, frames)) <= page_bytes
    decoded = {
        rank * len(frames) + page.index: delay_s
        for page in map(decode_signal_frame, frames)
        for rank, delay_s in page.delays_s.items()
    }
    assert decoded == dict(entries[:entry_count])
    assert entry_count >= min(len(entries), max_count * (page_bytes - 8) // 20)


@pytest.mark.parametrize("seed", range(100))
def test_the_signal_contains_enough_samples_at_any_drift_within_the_bounds(seed):
    """The rate is within 50 ppm, and changes by up to 4 ppm between readings, which are up to 50 ms late."""
    rng = random.Random(seed)
    rate, now_ms, clock_ms = rng.uniform(-46e-6, 46e-6), rng.randrange(10**9), 1.8e12 + rng.randrange(10**9)
    track, first_rate = SignalTrack(SETTINGS, now_ms + rng.randrange(50), int(clock_ms)), rate
    for _ in range(6):
        sleep_ms, rate = rng.randrange(34 * HOUR_MS), first_rate + rng.uniform(-2e-6, 2e-6)
        while track.get_occasion_ms() < now_ms + sleep_ms:
            count = rng.randint(1, 3)
            offsets_ms = [
                clock_ms + (time_ms - now_ms) * (1 + rate) - 120_000 * track.occasion
                for time_ms in track.list_sample_times_ms(count)
            ]
            assert sum(abs(offset_ms) <= 1500 for offset_ms in offsets_ms) >= count
            assert track.occasion % SETTINGS.check_length == SETTINGS.check_phase
            track.record_silence()
        now_ms, clock_ms = now_ms + sleep_ms, clock_ms + sleep_ms * (1 + rate)
        track.record_clock(now_ms + rng.randrange(50), int(clock_ms))


def test_a_calibrated_sensor_needs_one_group_of_samples_for_22_hours():
    track = SignalTrack(SETTINGS, 0, 0)
    track.record_clock(11 * HOUR_MS, 11 * HOUR_MS + 1900)
    track.skip_occasion(33 * HOUR_MS)
    assert len(track.list_sample_times_ms(2)) == 2


def test_a_stepped_clock_restarts_the_track():
    track = SignalTrack(SETTINGS, 0, 100 * HOUR_MS)
    track.record_clock(11 * HOUR_MS, 50 * HOUR_MS)
    assert track.get_occasion_ms() == 11 * HOUR_MS + 3 * 120_000


def test_failures_and_a_due_release_add_a_bounded_number_of_checks():
    track, occasions = SignalTrack(SETTINGS, 0, 0), []
    for _ in range(MAX_FAILURE_COUNT + 1):
        occasions.append(track.occasion)
        track.record_failure()
    assert occasions == [3, 4, 5, 6, 63]
    track.record_news(b"id", 10)
    occasions = []
    for _ in range(DUE_OCCASION_COUNT + 1):
        occasions.append(track.occasion)
        track.record_silence()
    assert occasions == [*range(74, 90), 123]


def test_a_round_waits_for_the_next_check_only_if_nearly_all_sensors_listen():
    assert plan_signal(RADIO)[:3] == (120, 60, 3.0)
    assert compute_wake_wait_s(RADIO, 7200 * 9 - 600, 43200, 990, 10) == 600 + 7 * 120
    assert compute_wake_wait_s(RADIO, 7200 * 9 - 5, 43200, 990, 10) == 7205 + 7 * 120
    assert compute_wake_wait_s(RADIO, 0, 5000, 990, 10) == 5000
    for radio, counts in (
        (RADIO, (970, 30)),
        (RADIO, (0, 0)),
        (None, (9, 0)),
        (RadioSettings(300, gateway_duty_cycle=0.1), (9, 0)),
    ):
        assert compute_wake_wait_s(radio, 0, 43200, *counts) == 43200


if __name__ == "__main__":
    DOCUMENT.write_text(
        re.sub("```text\n.*?```", f"```text\n{format_vectors()}```", DOCUMENT.read_text(), flags=re.DOTALL)
    )
