"""Decodes an audio file in chunks."""

import os
import stat
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import soundfile
from numpy.typing import NDArray

from maskvote.recordings.containers import (
    ClipError,
    FileContent,
    Layout,
    PatchedFile,
    compute_decoded_share,
    read_layout,
)

Floats = NDArray[np.float32]

MIN_SAMPLE_RATE_HZ, MAX_SAMPLE_RATE_HZ = 1_000, 384_000
MAX_SAMPLE_COUNT = 1 << 28  # of all channels together: 93 minutes of mono at 48 kHz
# In the other containers that libsndfile knows, it does not show that audio is missing.
CONTAINERS = frozenset({"WAV", "WAVEX", "RF64", "W64", "FLAC", "AIFF", "AU", "CAF", "OGG", "MP3"})
_UNKNOWN_FRAME_COUNT = 2**63 - 1
# What follows the declared end is audio if its level is within this factor of the level before that end.
_MAX_LEVEL_STEP, _MIN_LEVEL_FRAME_COUNT, _LEVEL_FRAME_COUNT = 4, 64, 2048
_MIN_TEXT_FRAME_COUNT = 8  # Fewer frames of audio are often printable by chance.
_MIN_RANDOM_STEP = 0.4  # of full scale; the median step of random bytes is 0.59
_UNCOMPRESSED_SUBTYPES = ("PCM", "FLOAT", "DOUBLE", "ULAW", "ALAW")


class _SequentialSoundFile(soundfile.SoundFile):  # type: ignore[misc]
    def seekable(self) -> bool:
        """Keep soundfile from seeking after each read, which fails at the end of a FLAC of unknown length."""
        return False


def _is_continuation(channels: Floats, index: int) -> bool:
    """Whether the frames from `index` continue the audio, and are neither padding nor other data."""
    start = max(0, index - _LEVEL_FRAME_COUNT)
    window = channels[start : index + _LEVEL_FRAME_COUNT]
    if not np.isfinite(window).all():
        return False
    if index < _MIN_LEVEL_FRAME_COUNT:
        return True
    # The median step between frames ignores pops and offsets. In very quiet audio it is 0.
    steps = np.abs(np.diff(window.astype(np.float64), axis=0)).max(1)
    before, after = np.split(steps, [index - start - 1])
    level, next_level = (float(np.median(part) or part[1:].sum() / len(part)) for part in (before, after))
    is_quiet = len(after) >= _MIN_LEVEL_FRAME_COUNT and _MAX_LEVEL_STEP * next_level < level
    return not level or (not is_quiet and next_level <= _MAX_LEVEL_STEP * level)


def _is_filler(channels: Floats) -> bool:
    """Whether the frames are constant or random bytes, as in preallocated space, and cannot be audio."""
    if not (is_finite := np.isfinite(channels).all(1)).all():  # Audio may precede erased flash.
        channels = channels[: is_finite.argmin()]
        if len(channels) < _MIN_LEVEL_FRAME_COUNT:
            return True
    if (channels == channels[0]).all():
        return True
    return bool(np.median(np.abs(np.diff(channels.astype(np.float64), axis=0))) > _MIN_RANDOM_STEP)


class Decoder:
    """`duration_s` and `present_share` are final after the last chunk.

    `present_share` is 1 only if the chunks hold all audio that the file declares or contains.
    """

    def __init__(
        self, sound: _SequentialSoundFile, layout: Layout, get_decoded_share: Callable[[], float]
    ) -> None:
        self._sound, self._get_decoded_share = sound, get_decoded_share
        self.sample_rate_hz: int = sound.samplerate
        self.channel_count: int = sound.channels
        self.duration_s = 0.0
        if sound.format not in CONTAINERS:
            raise ClipError(f"has the format {sound.format_info}, expected WAV or FLAC")
        self.present_share = layout.present_share
        is_known = sound.frames != _UNKNOWN_FRAME_COUNT and not layout.hides_size
        self._known_count: int = sound.frames if is_known else 0
        self._declared_count, self._has_text_trailer = layout.declared_frame_count, False
        self._has_padding, self._has_ambiguous_trailer = layout.has_padding, False
        if not MIN_SAMPLE_RATE_HZ <= self.sample_rate_hz <= MAX_SAMPLE_RATE_HZ:
            raise ClipError(
                f"has a sample rate of {self.sample_rate_hz} Hz, expected {MIN_SAMPLE_RATE_HZ} to "
                f"{MAX_SAMPLE_RATE_HZ}"
            )
        self._check_length(self._known_count or self._declared_count)
        (declared_bytes, present_bytes), unpadded_count = (
            layout.audio_sizes_bytes,
            layout.unpadded_frame_count,
        )
        if not sound.subtype.startswith(_UNCOMPRESSED_SUBTYPES):
            if unpadded_count and 0 < self._known_count - unpadded_count < layout.max_padding_frame_count:
                self._known_count = unpadded_count
            elif (
                sound.format in ("AIFF", "CAF")
                and present_bytes > 0
                and (declared_bytes > 0 or sound.subtype != "IMA_ADPCM")
            ):
                # Their codecs obey a second length, but streamed IMA ADPCM is decoded to its end.
                self.present_share *= max(0, declared_bytes) / present_bytes
        elif declared_bytes > 0 and 0 < self._known_count <= present_bytes:
            frame_size_bytes = present_bytes // self._known_count
            self._declared_count = declared_bytes // frame_size_bytes
            self._has_text_trailer = layout.has_text_trailer and not layout.has_printable_audio
            # Printable audio with samples of several bytes is too quiet to have the level of text.
            self._has_ambiguous_trailer = self._has_text_trailer or (
                layout.has_text_trailer and frame_size_bytes == self.channel_count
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
            if 0 < self._declared_count == self._sound.tell():
                return channels[: self._declared_count - start]
            raise ClipError(f"is truncated or damaged: {error.error_string}") from error

    def _iterate_all_frames(self, chunk_frame_count: int) -> Iterator[Floats]:
        start = 0
        while count := min(chunk_frame_count, (self._known_count or _UNKNOWN_FRAME_COUNT) - start):
            channels = self._read_frames(start, count)
            start += len(channels)
            self._check_length(start)
            if len(channels):
                yield channels
            if len(channels) < count:
                break

    def iterate_chunks(self, chunk_frame_count: int) -> Iterator[Floats]:
        """Yield float32[at most chunk_frame_count, channel_count], with full scale 1."""
        kept_count, skipped_count, is_ended, is_ambiguous = 0, 0, False, False
        for channels in self._iterate_all_frames(chunk_frame_count):
            end = self._declared_count - kept_count
            if self._known_count and not is_ended and 0 < end < len(channels):
                is_ended = self._has_padding or not _is_continuation(channels, end)
                if not is_ended and self._has_ambiguous_trailer:
                    # Text at the audio's level may be audio, so it counts as missing.
                    is_ended = is_ambiguous = len(channels) - end >= _MIN_TEXT_FRAME_COUNT
                if is_ended:
                    yield channels[:end]
                    kept_count, channels = self._declared_count, channels[end:]
            if not is_ended:
                kept_count += len(channels)
                yield channels
            elif is_ambiguous or not (self._has_text_trailer or self._has_padding or _is_filler(channels)):
                skipped_count += len(channels)
        self.duration_s = kept_count / self.sample_rate_hz
        expected_count = (self._declared_count or self._known_count or kept_count) + skipped_count
        self.present_share *= min(kept_count / max(1, expected_count), self._get_decoded_share())


@contextmanager
def open_decoder(path: Path) -> Iterator[Decoder]:
    """Raise ClipError if the file is missing, unreadable or no supported audio."""
    try:
        status = path.stat()
        if not stat.S_ISREG(status.st_mode):
            raise ClipError("is not a regular file")
        with path.open("rb", buffering=0) as file:
            content = FileContent(file.fileno(), status.st_size)
            layout = read_layout(content)
            is_patched = layout.patch or layout.hides_size or layout.start_offset or layout.end_offset
            # libsndfile closes the descriptor that it receives, also when opening fails.
            source = PatchedFile(file, layout) if is_patched else os.dup(file.fileno())
            with _SequentialSoundFile(source, "r") as sound:

                def get_decoded_share() -> float:
                    if isinstance(source, PatchedFile) and source.has_partial_frame:
                        return 1 - 1 / len(content)
                    start, is_mpeg = layout.start_offset, sound.format == "MP3"
                    visible = content.select_range(start, layout.end_offset)
                    share = compute_decoded_share(visible, file.tell() - start, is_mpeg)
                    if is_mpeg and layout.end_offset:  # Another file may follow the stream's container.
                        return min(share, compute_decoded_share(content, layout.end_offset, is_mpeg=False))
                    return share

                yield Decoder(sound, layout, get_decoded_share)
    except soundfile.LibsndfileError as error:
        raise ClipError(f"is not a readable WAV or FLAC file: {error.error_string}") from error
    except FileNotFoundError as error:
        raise ClipError(f"is missing: there is no file {str(path)!r}") from error
    except UnicodeEncodeError as error:
        raise ClipError(f"has a name that the locale's encoding {error.encoding} cannot represent") from error
    except OSError as error:
        raise ClipError(f"cannot be read: {error.strerror}") from error
