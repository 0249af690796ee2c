"""Fuzz targets for the codecs of the wake-up signal and of broadcast rounds, and for the signal's timing."""

from contextlib import suppress

from maskvote.protocol import signals
from maskvote.protocol.round_broadcasts import decode_round_announcement, encode_round_announcement
from maskvote.protocol.signal_headers import verify_header
from maskvote.sensor.signal_track import SignalTrack
from tests.fuzz.target import Target
from tests.protocol import test_signals as vectors


def check_signal_frame(data):
    with suppress(ValueError):
        frame = signals.decode_signal_frame(data)
        assert signals.decode_signal_frame(signals.encode_signal_frame(frame, 0)) == frame


def check_signal_header(data):
    """A gateway can sign any bytes."""
    signed = vectors.sign_bytes(vectors.SIGNED_HEADER[:32] + data)
    with suppress(ValueError):
        header = verify_header(signed, vectors.SETTINGS.key_hash, vectors.CLUSTER_ID, vectors.GATEWAY_INDEX)
        assert (header.release is None) == (header.fragments is None)
        assert all(run.hashes for run in (header.fragments, header.pages) if run)


def check_round_announcement(data):
    with suppress(ValueError):
        announcement = decode_round_announcement(data)
        assert decode_round_announcement(encode_round_announcement(announcement)) == announcement
        announcement.checks.is_fragment_valid(
            announcement.lead_ticks % 2**16, bytes(announcement.checks.layout.fragment_size_bytes)
        )


def check_signal_track(data):
    """`data` is two clock readings and the settings. Every outcome moves the next check forward."""
    try:
        settings = signals.decode_signal_settings(data[10:])
    except ValueError:
        return
    track = SignalTrack(settings, 0, signals.decode_signal_clock(data))
    track.record_clock(5 * 3600_000, signals.decode_signal_clock(data[5:]))
    for record_outcome in track.record_failure, lambda: track.record_news(b"id", 0), track.record_silence:
        times_ms = track.list_sample_times_ms(3)
        assert times_ms == sorted(set(times_ms)) and len(times_ms) <= 18
        occasion_ms = track.get_occasion_ms()
        record_outcome()
        assert track.get_occasion_ms() > occasion_ms


TARGETS = {
    "round_announcement": Target(check_round_announcement, lambda: [b"\1\2\3\x10\x08keyabcd"], 256),
    "signal_frame": Target(
        check_signal_frame,
        lambda: [vectors.PAGE, b"\x50\x05\0\0\xff\7id\1\2", b"\x50\x06\0\0\xff\7\x12part"],
        300,
    ),
    "signal_header": Target(check_signal_header, lambda: [vectors.SIGNED_HEADER[32:-64]], 1024),
    "signal_track": Target(
        check_signal_track,
        lambda: [bytes(5) + (18_000_100).to_bytes(5) + signals.encode_signal_settings(vectors.SETTINGS)],
        64,
    ),
}
