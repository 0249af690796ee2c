"""Finds the audio of a file whose header states a wrong length (journal/reading-recordings.md).

libsndfile trusts a length that is too short, and corrects one that is too long without reporting it. It
decodes everything; this module only replaces the length field that it sees.
"""

import io
import os
import re
import struct
from dataclasses import dataclass

MAX_CHUNK_COUNT = 1000  # before the data chunk; a zero-filled file would parse as millions
# A recorder that streams its file cannot seek back, and leaves 0 or a size near 2**31 or 2**32.
MIN_PLACEHOLDER_SIZE_BYTES = 0x7F000000
_HEADER_SIZE_BYTES, _TRAILER_SIZE_BYTES = 4096, 1 << 16
_UNCOMPRESSED_FORMAT_TAGS = (1, 3, 6, 7, 0xFFFE)  # integer, float, A-law, mu-law, extensible
_CHUNK_HEADER = re.compile(rb"\0?[A-Za-z0-9_ ]{4}(....)", re.DOTALL)
_METADATA_HEADER = re.compile(rb"(?:LIST|id3 |ID3 |cue |bext|iXML|guan|wamd)(....)", re.DOTALL)
_TAG_SIGNATURES = (b"ID3", b"TAG", b"APETAGEX")
_FLAC_LENGTH_OFFSET, _FLAC_LENGTH_BITS = 21, 36  # in STREAMINFO (RFC 9639, section 8.2); 0 means unknown


class ClipError(Exception):
    """The message completes a sentence whose subject is the clip."""


@dataclass(frozen=True)
class Layout:
    """What the header of a WAV or FLAC file says, and the bytes that replace its length field."""

    patch_offset: int = 0
    patch: bytes = b""
    declared_frame_count: int = 0  # if the patch hides it; 0 if unknown
    present_share: float = 1.0  # of the declared bytes
    unpadded_frame_count: int = 0  # of a codec with fixed blocks; 0 if unknown


class PatchedFile(io.RawIOBase):
    """A read-only view of `file` with the patch of `layout`."""

    def __init__(self, file: io.FileIO, layout: Layout) -> None:
        self._file, self._layout = file, layout

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        try:
            return self._file.seek(offset, whence)
        except OSError:  # a damaged header gave an invalid offset; the decoder's callback cannot raise
            return -1

    def read(self, size: int = -1) -> bytes:
        start, data = self._file.tell(), bytearray(self._file.read(size))
        for index, value in enumerate(self._layout.patch, self._layout.patch_offset - start):
            if 0 <= index < len(data):
                data[index] = value
        return bytes(data)

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)


class _WavReader:
    def __init__(self, descriptor: int, size_bytes: int, header: bytes) -> None:
        self._descriptor, self._size_bytes, self._header = descriptor, size_bytes, header
        self._order = ">" if header.startswith(b"RIFX") else "<"

    def _read_bytes(self, offset: int, size: int) -> bytes:
        if offset + size <= len(self._header):
            return self._header[offset : offset + size]
        return os.pread(self._descriptor, size, offset).ljust(size, b"\0")

    def _read_integer(self, offset: int, code: str = "I") -> int:
        return int(struct.unpack(self._order + code, self._read_bytes(offset, struct.calcsize(code)))[0])

    def _locate_chunks(self) -> dict[bytes, int]:
        """Return the offset of each chunk's content, up to the data chunk."""
        offsets, offset = {}, 12
        for _ in range(MAX_CHUNK_COUNT):
            if offset + 8 > self._size_bytes:
                raise ClipError(f"is truncated: its {self._size_bytes} bytes contain no data chunk")
            offsets[self._read_bytes(offset, 4)], size = offset + 8, self._read_integer(offset + 4)
            if b"data" in offsets:
                return offsets
            offset += 8 + size + size % 2
        raise ClipError(f"is damaged: none of its first {MAX_CHUNK_COUNT} chunks is a data chunk")

    def _is_chunk(self, match: re.Match[bytes] | None, offset: int) -> bool:
        """Whether a chunk header, matched in the bytes from `offset`, has a size that fits in the file."""
        if match is None:
            return False
        return offset + match.end() + self._read_integer(offset + match.start(1)) <= self._size_bytes

    def _find_audio_end(self, start: int) -> int:
        """Return the offset of the metadata that follows the audio, or the file's size."""
        offset = max(start, self._size_bytes - _TRAILER_SIZE_BYTES)
        matches = _METADATA_HEADER.finditer(self._read_bytes(offset, self._size_bytes - offset))
        ends = (offset + match.start() for match in matches if self._is_chunk(match, offset))
        return next(ends, self._size_bytes)

    def _is_audio_end(self, offset: int) -> bool:
        if offset + 1 >= self._size_bytes:
            return offset <= self._size_bytes
        following = self._read_bytes(offset, 9)
        return following.startswith(_TAG_SIGNATURES) or self._is_chunk(_CHUNK_HEADER.match(following), offset)

    def read_layout(self) -> Layout:
        chunks = self._locate_chunks()
        start, format_offset = chunks[b"data"], chunks.get(b"fmt ", 0)
        size_offset, code = (chunks[b"ds64"] + 8, "Q") if b"ds64" in chunks else (start - 4, "I")
        declared = self._read_integer(size_offset, code)
        is_compressed = self._read_integer(format_offset, "H") not in _UNCOMPRESSED_FORMAT_TAGS
        if self._is_audio_end(start + declared):
            has_count = is_compressed and b"fact" in chunks
            return Layout(unpadded_frame_count=self._read_integer(chunks[b"fact"]) if has_count else 0)
        present = min(self._find_audio_end(start) - start, 256 ** struct.calcsize(code) - 1)
        patch = struct.pack(self._order + code, present)
        if declared <= present:
            frame_size = max(1, self._read_integer(format_offset + 12, "H"))
            return Layout(size_offset, patch, 0 if is_compressed else declared // frame_size)
        return Layout(size_offset, patch, present_share=compute_present_share(present, declared))


def compute_present_share(present_bytes: int, declared_bytes: int) -> float:
    is_truncated = 0 <= present_bytes < declared_bytes < MIN_PLACEHOLDER_SIZE_BYTES
    return present_bytes / declared_bytes if is_truncated else 1.0


def read_layout(descriptor: int, size_bytes: int) -> Layout | None:
    """Return None for a container other than WAV and FLAC."""
    header, start = os.pread(descriptor, _HEADER_SIZE_BYTES, 0), 0
    if header[:4] in (b"RIFF", b"RIFX", b"RF64") and header[8:12] == b"WAVE":
        return _WavReader(descriptor, size_bytes, header).read_layout()
    if header.startswith(b"ID3"):  # the tag's size has 7 bits per byte
        start = 10 + sum(byte << 7 * index for index, byte in enumerate(header[9:5:-1]))
        header = os.pread(descriptor, _HEADER_SIZE_BYTES, start)
    if not header.startswith(b"fLaC"):
        return None
    field = int.from_bytes(header[_FLAC_LENGTH_OFFSET : _FLAC_LENGTH_OFFSET + 5])
    frame_count = field % 2**_FLAC_LENGTH_BITS
    # An encoder may copy a streamed WAV file's placeholder. No noise compresses to half a bit per sample.
    is_placeholder = frame_count >= max(MIN_PLACEHOLDER_SIZE_BYTES // 8, 16 * size_bytes)
    return Layout(
        start + _FLAC_LENGTH_OFFSET, (field - frame_count).to_bytes(5), 0 if is_placeholder else frame_count
    )
