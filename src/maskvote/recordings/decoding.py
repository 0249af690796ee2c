"""Decodes an audio file in chunks."""

import os
import re
import stat
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import soundfile
from numpy.typing import NDArray

from maskvote.recordings.containers import ClipError, Layout, PatchedFile, compute_present_share, read_layout

Floats = NDArray[np.float32]

MIN_SAMPLE_RATE_HZ, MAX_SAMPLE_RATE_HZ = 1_000, 384_000
MAX_SAMPLE_COUNT = 1 << 28  # of all channels together: 93 minutes of mono at 48 kHz
# In the other containers that libsndfile knows, it does not show that audio is missing.
CONTAINERS = frozenset({"WAV", "WAVEX", "RF64", "W64", "FLAC", "AIFF", "AU", "CAF", "OGG", "MP3"})
_UNKNOWN_FRAME_COUNT = 2**63 - 1
_MAX_PADDING_FRAME_COUNT = 8192
# What follows the declared end is audio if its level is within this factor of the level before that end.
_MAX_LEVEL_STEP, _MIN_LEVEL_FRAME_COUNT, _LEVEL_FRAME_COUNT = 4, 64, 2048
# From libsndfile's log, which is its only report of a truncated file.
_CORRECTED_SIZE = re.compile(r"(?:riff|SSND|Data Size|data) +: (\d+) \(should be (\d+)\)")
_UNFINISHED_STREAM = "end-of-stream"


class _SequentialSoundFile(soundfile.SoundFile):  # type: ignore[misc]
    def seekable(self) -> bool:
        """Keep soundfile from seeking after each read, which fails at the end of a FLAC of unknown length."""
        return False


def _is_continuation(channels: Floats, index: int) -> bool:
    """Whether the frames from `index` continue the audio, and are neither padding nor other data."""
    before, after = (
        channels[max(0, index - _LEVEL_FRAME_COUNT) : index],
        channels[index:][:_LEVEL_FRAME_COUNT],
    )
    if not (np.isfinite(before).all() and np.isfinite(after).all()):
        return False
    mean = before.mean(0, dtype=np.float64)
    level, next_level = (float(np.sqrt(np.square(part - mean).mean())) for part in (before, after))
    if len(before) < _MIN_LEVEL_FRAME_COUNT or not level:
        return True
    is_quiet = len(after) >= _MIN_LEVEL_FRAME_COUNT and _MAX_LEVEL_STEP * (after - mean).std(0).max() < level
    return not is_quiet and next_level <= _MAX_LEVEL_STEP * level


class Decoder:
    """`duration_s` and `present_share`, its share of the declared audio, are final after the last chunk."""

    def __init__(self, sound: _SequentialSoundFile, layout: Layout | None) -> None:
        self._sound, self._layout = sound, layout or Layout()
        self.sample_rate_hz: int = sound.samplerate
        self.channel_count: int = sound.channels
        self.duration_s = 0.0
        self.present_share = layout.present_share if layout else self._read_present_share()
        self._known_count: int = 0 if sound.frames == _UNKNOWN_FRAME_COUNT else sound.frames
        if not MIN_SAMPLE_RATE_HZ <= self.sample_rate_hz <= MAX_SAMPLE_RATE_HZ:
            raise ClipError(
                f"has a sample rate of {self.sample_rate_hz} Hz, expected {MIN_SAMPLE_RATE_HZ} to "
                f"{MAX_SAMPLE_RATE_HZ}"
            )
        self._check_length(self._known_count or self._layout.declared_frame_count)
        unpadded_count = self._layout.unpadded_frame_count
        if unpadded_count and 0 < self._known_count - unpadded_count < _MAX_PADDING_FRAME_COUNT:
            self._known_count = unpadded_count

    def _read_present_share(self) -> float:
        if self._sound.format not in CONTAINERS:
            raise ClipError(f"has the format {self._sound.format_info}, expected WAV or FLAC")
        log = self._sound.extra_info
        if _UNFINISHED_STREAM in log.lower():
            return 0.0
        sizes = _CORRECTED_SIZE.findall(log)
        return min(
            (compute_present_share(int(present), int(declared)) for declared, present in sizes), default=1.0
        )

    def _check_length(self, frame_count: int) -> None:
        if (sample_count := frame_count * self.channel_count) > MAX_SAMPLE_COUNT:
            raise ClipError(f"has {sample_count} or more samples, expected at most {MAX_SAMPLE_COUNT}")

    def _read_frames(self, start: int, count: int) -> Floats:
        channels = np.empty((count, self.channel_count), np.float32)
        try:
            return channels[: self._sound.buffer_read_into(channels.data, "float32")]
        except soundfile.LibsndfileError as error:
            # The FLAC decoder reports a tag after the last frame as an error.
            if 0 < self._layout.declared_frame_count == self._sound.tell():
                return channels[: self._layout.declared_frame_count - start]
            raise ClipError(f"is truncated or damaged: {error.error_string}") from error

    def iterate_chunks(self, chunk_frame_count: int) -> Iterator[Floats]:
        """Yield float32[at most chunk_frame_count, channel_count], with full scale 1."""
        start, declared_count = 0, self._layout.declared_frame_count
        while count := min(chunk_frame_count, (self._known_count or _UNKNOWN_FRAME_COUNT) - start):
            channels, end = self._read_frames(start, count), declared_count - start
            if self._known_count and 0 < end < len(channels) and not _is_continuation(channels, end):
                channels = channels[:end]
            start += len(channels)
            self._check_length(start)
            if len(channels):
                yield channels
            if len(channels) < count:
                break
        self.duration_s = start / self.sample_rate_hz
        self.present_share *= min(1.0, start / (declared_count or self._known_count or 1))


@contextmanager
def open_decoder(path: Path) -> Iterator[Decoder]:
    """Raise ClipError if the file is missing, unreadable or no supported audio."""
    try:
        status = path.stat()
        if not stat.S_ISREG(status.st_mode):
            raise ClipError("is not a regular file")
        with path.open("rb", buffering=0) as file:
            layout = read_layout(file.fileno(), status.st_size)
            # libsndfile closes the descriptor that it receives, also when opening fails.
            source = PatchedFile(file, layout) if layout and layout.patch else os.dup(file.fileno())
            with _SequentialSoundFile(source, "r") as sound:
                yield Decoder(sound, layout)
    except soundfile.LibsndfileError as error:
        raise ClipError(f"is not a readable WAV or FLAC file: {error.error_string}") from error
    except FileNotFoundError as error:
        raise ClipError(f"is missing: there is no file {str(path)!r}") from error
    except UnicodeEncodeError as error:
        raise ClipError(f"has a name that the locale's encoding {error.encoding} cannot represent") from error
    except OSError as error:
        raise ClipError(f"cannot be read: {error.strerror}") from error
