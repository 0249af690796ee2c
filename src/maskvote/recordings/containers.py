"""Finds the audio of a file whose header states a wrong length (journal/reading-recordings.md).

libsndfile trusts a length that is too short, and corrects one that is too long without reporting it. It
decodes everything; this module only replaces the length field that it sees.
"""

import io
import os
import re
import struct
import zlib
from dataclasses import dataclass, replace

MAX_CHUNK_COUNT = 1000  # before the data chunk; a zero-filled file would parse as millions
# A recorder that streams its file cannot seek back, and leaves 0 or a size near 2**31 or 2**32.
MIN_PLACEHOLDER_SIZE_BYTES = 0x7F000000
_TRAILER_SIZE_BYTES, _SEARCH_SIZE_BYTES, _HIDDEN_SIZE_BYTES = 1 << 16, 1 << 20, 1 << 30
_CHUNK_NAME = re.compile(rb"[A-Za-z0-9_ (][A-Za-z0-9_ ][A-Za-z0-9_ )][A-Za-z0-9_ ]")
_WAVE64_GUID_SUFFIX = bytes.fromhex(
    "00c04f8edb8a"
)  # also of the marker and summary chunks, which have no name
_METADATA_NAME = re.compile(rb"LIST|id3 |ID3 |cue |bext|iXML|guan|wamd")
# Each is long enough not to occur in audio by chance. In Ogg, it is the first page of a stream.
_FILE_START = re.compile(
    rb"(?:RIF[FX]|RF64)....WAVE|FORM....AIF[FC]|caff\0\x01\0\0|riff\x2e\x91\xcf\x11|\.snd\0\0|dns\...\0\0"
    rb"|fLaC[\0\x80]\0\0\x22|OggS\0\x02\0\0",
    re.DOTALL,
)
_TEXT = re.compile(r"[^\x00-\x08\x0b-\x0c\x0e-\x1f\ufffd]+\0*")
_ADPCM_FORMAT_TAGS = (0x02, 0x11)  # Their fmt chunk states the frames per block.
_MP3_FORMAT_TAG = 0x55
_COMPRESSED_FORMAT_TAGS = (*_ADPCM_FORMAT_TAGS, _MP3_FORMAT_TAG, 0x31, 0x38, 0x40)  # GSM, NMS ADPCM and G.721
_COMPRESSED_AU_ENCODINGS = (23, 25, 26)  # G.721 and G.723
_MAX_PADDING_FRAME_COUNT = 2304  # of the other codecs: two MPEG frames
_MPEG_HEADER = re.compile(rb"\xff[\xe2-\xe7\xf2-\xf7\xfa-\xff][\x10-\xeb]")
# Also layer III in free format, whose headers state no bit rate
_ANY_MPEG_HEADER = re.compile(_MPEG_HEADER.pattern + rb"|\xff[\xe2\xe3\xf2\xf3\xfa\xfb][\x00-\x0b]")
_MPEG_HEADER_SIZE_BYTES = 4
# Of layer III, by the header's indexes. MPEG 2 and 2.5 divide the sample rates by 2 and 4.
_MPEG1_KILOBIT_RATES = (0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320)
_MPEG2_KILOBIT_RATES = (0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160)
_MPEG1_SAMPLE_RATES_HZ = (44_100, 48_000, 32_000, 0)
_MP3_RATE_DIVISORS = {0xFA: 1, 0xF2: 2, 0xE2: 4}  # by the header's second byte, without its checksum bit
_MIN_MP3_FRAME_COUNT, _MP3_SEARCH_SIZE_BYTES = 3, 1 << 13
_NON_PADDING = re.compile(rb"[^\0\xff]")
_MPEG_LENGTH_FRAME = re.compile(rb"Xing|Info")
_UNKNOWN_PRESENT_SHARE = 0.5  # of a truncated file that declares no length
_REVERSED_BITS = bytes(int(f"{byte:08b}"[::-1], 2) for byte in range(256))
_MAX_UNKNOWN_TRAILER_SIZE_BYTES = 256
_VALUE_WINDOW_SIZE_BYTES = 2048
_MAX_NEW_VALUE_COUNT = 32  # of bytes with a new value, per as many bytes as the window before has
_TAG_SIGNATURES = (b"ID3", b"TAG", b"APETAGEX")
_FLAC_LENGTH_OFFSET, _FLAC_LENGTH_BITS = 21, 36  # in STREAMINFO (RFC 9639, section 8.2); 0 means unknown


class ClipError(Exception):
    """The message completes a sentence whose subject is the clip."""


@dataclass(frozen=True)
class _ChunkFormat:
    size_code: str  # for `struct`
    first_offset: int = 12
    data_name: bytes = b"data"
    alignment_bytes: int = 2
    data_prefix_size_bytes: int = 0  # of the fields that precede the audio in its chunk
    name_size_bytes: int = 4
    counted_header_size_bytes: int = 0  # that a chunk's size includes
    is_size_ignored: bool = False  # The decoder may read to the end of the file.


_CHUNK_FORMATS = {
    b"RIFF": _ChunkFormat("<I"),
    b"RF64": _ChunkFormat("<I"),
    b"RIFX": _ChunkFormat(">I"),
    b"FORM": _ChunkFormat(">I", data_name=b"SSND", data_prefix_size_bytes=8),
    b"caff": _ChunkFormat(">Q", 8, alignment_bytes=1, data_prefix_size_bytes=4),
    b"riff": _ChunkFormat(
        "<Q", 40, alignment_bytes=8, name_size_bytes=16, counted_header_size_bytes=24, is_size_ignored=True
    ),
    # AU has no chunks, but the audio's offset and size after its signature.
    b".snd": _ChunkFormat(">I", data_name=b"", is_size_ignored=True),
    b"dns.": _ChunkFormat("<I", data_name=b"", is_size_ignored=True),
}


@dataclass(frozen=True)
class Layout:
    """What a file's header says, and the bytes that replace its length field."""

    patch_offset: int = 0
    patch: bytes = b""
    declared_frame_count: int = 0  # of a FLAC file, whose patch hides it; 0 if unknown
    audio_sizes_bytes: tuple[int, int] = (0, 0)  # declared and present, if the patch enlarges the first
    present_share: float = 1.0  # of the declared bytes
    hides_size: bool = False  # from which the decoder would estimate the length of an MP3 stream
    unpadded_frame_count: int = 0  # of a codec with fixed blocks; 0 if unknown
    max_padding_frame_count: int = 0  # that such a codec adds
    has_text_trailer: bool = False  # Text or a truncated metadata chunk follows the declared audio.
    has_printable_audio: bool = False  # The declared audio ends like text too.
    has_padding: bool = False  # Only 0x00 bytes or only 0xFF bytes follow the declared audio.
    start_offset: int = 0  # of the bytes that the decoder sees; its offsets count from it
    end_offset: int | None = None  # of those bytes; None for the end of the file


class FileContent:
    """A file's bytes, read on demand. With mmap, a recorder that truncates the file would cause SIGBUS."""

    def __init__(self, descriptor: int, size_bytes: int, start_offset: int = 0) -> None:
        self._descriptor, self._size_bytes, self._start_offset = descriptor, size_bytes, start_offset

    def select_range(self, start: int, end: int | None = None) -> "FileContent":
        return FileContent(self._descriptor, (end or self._size_bytes) - start, self._start_offset + start)

    def __len__(self) -> int:
        return self._size_bytes

    def __getitem__(self, span: slice) -> bytes:
        start, end, _ = span.indices(self._size_bytes)
        return os.pread(self._descriptor, max(0, end - start), self._start_offset + start)

    def find_pattern(self, pattern: re.Pattern[bytes], start: int) -> int | None:
        """Return the offset of the first match, which spans at most 64 bytes."""
        for offset in range(start, self._size_bytes, _SEARCH_SIZE_BYTES):
            if match := pattern.search(self[offset : offset + _SEARCH_SIZE_BYTES + 64]):
                return offset + match.start()
        return None


class PatchedFile(io.RawIOBase):
    """A read-only view of `file` with the patch of `layout`."""

    def __init__(self, file: io.FileIO, layout: Layout) -> None:
        self._file, self._layout = file, layout
        self.has_partial_frame = False  # of an MP3 stream whose size is hidden
        file.seek(layout.start_offset)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        try:
            if whence == os.SEEK_END and self._layout.hides_size:
                offset += _HIDDEN_SIZE_BYTES
            start, end = self._layout.start_offset, self._layout.end_offset
            if whence == os.SEEK_END and end:
                return self._file.seek(end + offset) - start
            return self._file.seek(offset + start * (whence == os.SEEK_SET), whence) - start
        except OSError:  # a damaged header gave an invalid offset; the decoder's callback cannot raise
            return -1

    def read(self, size: int = -1) -> bytes:
        start, data = self.tell(), bytearray(self._file.read(size))
        if self._layout.end_offset:
            del data[max(0, self._layout.end_offset - self._layout.start_offset - start) :]
        if self._layout.hides_size and not data and start > _HIDDEN_SIZE_BYTES:
            return bytes(size)  # The decoder looks for a tag at the apparent end.
        if self._layout.hides_size and size > max(len(data), _MPEG_HEADER_SIZE_BYTES):
            self.has_partial_frame = True  # Before the apparent end, a short read would be an I/O error.
            return bytes(data).ljust(size, b"\0")
        for index, value in enumerate(self._layout.patch, self._layout.patch_offset - start):
            if 0 <= index < len(data):
                data[index] = value
        return bytes(data)

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)


class _ChunkReader:
    """Finds the audio of a WAV, AIFF, CAF, Wave64 or AU file."""

    def __init__(self, content: FileContent, chunk_format: _ChunkFormat) -> None:
        self._content, self._size_bytes, self._format = content, len(content), chunk_format
        self._header_size_bytes = chunk_format.name_size_bytes + struct.calcsize(chunk_format.size_code)

    def _read_integer(self, offset: int, code: str) -> int:
        size = struct.calcsize(code)
        return int(struct.unpack(code, self._content[offset : offset + size].ljust(size, b"\0"))[0])

    def _read_chunk_size(self, offset: int) -> int:
        size = self._read_integer(offset + self._format.name_size_bytes, self._format.size_code)
        return max(0, size - self._format.counted_header_size_bytes)

    def _locate_chunks(self) -> dict[bytes, int]:
        """Return the offset of each chunk's content, up to the data chunk."""
        offsets, offset = {}, self._format.first_offset
        for _ in range(MAX_CHUNK_COUNT):
            if offset + self._header_size_bytes > self._size_bytes:
                raise ClipError(f"is truncated: its {self._size_bytes} bytes contain no data chunk")
            offsets[self._content[offset : offset + 4]] = offset + self._header_size_bytes
            if self._format.data_name in offsets:
                return offsets
            size = self._read_chunk_size(offset)
            offset += self._header_size_bytes + size + -size % self._format.alignment_bytes
        raise ClipError(f"is damaged: none of its first {MAX_CHUNK_COUNT} chunks is a data chunk")

    def _is_chunk(self, offset: int) -> bool:
        """Whether a chunk starts at `offset`, and has a size that fits in the file."""
        end = offset + self._header_size_bytes + self._read_chunk_size(offset)
        name = self._content[offset : offset + self._format.name_size_bytes]
        return end <= self._size_bytes and bool(_CHUNK_NAME.match(name) or name.endswith(_WAVE64_GUID_SUFFIX))

    def _find_audio_end(self, start: int) -> int:
        """Return the offset of the metadata that follows the audio, or the file's size."""
        offset = max(start, self._size_bytes - _TRAILER_SIZE_BYTES)
        offsets = (offset + match.start() for match in _METADATA_NAME.finditer(self._content[offset:]))
        return next(filter(self._is_chunk, offsets), self._size_bytes)

    def _is_audio_end(self, offset: int) -> bool:
        """Writers differ in whether they pad the audio to the alignment."""
        aligned = offset + -offset % max(2, self._format.alignment_bytes)
        if aligned >= self._size_bytes and not self._content[offset : self._size_bytes - 1].strip(b"\0"):
            return offset <= self._size_bytes
        return any(
            self._content[end : end + 8].startswith(_TAG_SIGNATURES) or self._is_chunk(end)
            for end in (offset, aligned)
        )

    def _read_trailer(self, offset: int) -> bytes:
        """Return the bytes from `offset` without an odd chunk's pad byte; none above _TRAILER_SIZE_BYTES."""
        if self._size_bytes - offset > _TRAILER_SIZE_BYTES:
            return b""
        return self._content[offset:].removeprefix(bytes(offset % 2))

    def _is_text_trailer(self, offset: int) -> bool:
        rest = self._read_trailer(offset)
        return bool(
            _METADATA_NAME.match(rest.lstrip(b"\0")) or _TEXT.fullmatch(rest.decode(errors="replace"))
        )

    def _is_foreign_trailer(self, offset: int) -> bool:
        """Whether no samples follow. A codec would decode text or erased flash as loud noise."""
        if offset < self._size_bytes and self._is_compressed():
            is_padding = self._content.find_pattern(_NON_PADDING, offset) is None
            if is_padding or self._is_text_trailer(offset):
                return True
        return any(_is_mp3_start(self._content, start) for start in (offset, offset + offset % 2))

    def _is_printable_audio(self, start: int, end: int) -> bool:
        """Whether the audio ends like text, as quiet audio with a DC offset can."""
        last = self._content[max(start, end - _MAX_UNKNOWN_TRAILER_SIZE_BYTES) : end]
        return 10 * sum(0x20 <= byte < 0x80 for byte in last) >= 9 * len(last)

    def _has_same_byte_values(self, start: int, end: int) -> bool:
        """Whether the bytes before `end` are ASCII, and those after it have their values, as audio would."""
        values = self._content[max(start, end - _VALUE_WINDOW_SIZE_BYTES) : end]
        following = self._content[end : end + _VALUE_WINDOW_SIZE_BYTES]
        new_count = len(following.translate(None, delete=values))
        # The fewer bytes precede, the more values of the audio they lack.
        return values.isascii() and new_count * len(values) <= _MAX_NEW_VALUE_COUNT * len(following)

    def _read_max_padding(self, format_offset: int) -> int:
        """The fact chunk can be wrong: for stereo IMA ADPCM, libsndfile writes half of the frames."""
        code = self._format.size_code[0] + "H"
        if self._read_integer(format_offset, code) in _ADPCM_FORMAT_TAGS:
            return self._read_integer(format_offset + 18, code)
        return _MAX_PADDING_FRAME_COUNT

    def _count_unknown_bytes(self, offset: int) -> int:
        """Return the size of what follows the chunks and tags from `offset`, unless it is padding."""
        for _ in range(MAX_CHUNK_COUNT):
            aligned = offset + -offset % max(2, self._format.alignment_bytes)
            if (start := next(filter(self._is_chunk, (offset, aligned)), None)) is not None:
                if self._content[start : start + 4] == self._format.data_name:
                    break
                offset = start + self._header_size_bytes + self._read_chunk_size(start)
            elif (
                end := max(_skip_tags(self._content, offset), _skip_tags(self._content, aligned))
            ) > aligned:
                offset = end
            else:
                break
        start = self._content.find_pattern(_NON_PADDING, offset) or self._size_bytes
        rest = self._content[start : start + _TRAILER_SIZE_BYTES].rstrip(b"\0\xff")
        is_known = len(rest) <= _MAX_UNKNOWN_TRAILER_SIZE_BYTES or self._is_text_trailer(offset)
        return 0 if is_known else self._size_bytes - offset

    def read_layout(self) -> Layout:
        layout, start, end = self._locate_audio()
        size = start + self._format.data_prefix_size_bytes
        # Writing to a pipe, libsndfile repeats the header before and after the audio.
        if self._size_bytes > 3 * size and all(
            self._content[offset : offset + 8] == self._content[:8]
            for offset in (size, self._size_bytes - size)
        ):
            end = self._size_bytes - size
            layout = _ChunkReader(self._content.select_range(size, end), self._format)._locate_audio()[0]
            return replace(layout, start_offset=size, end_offset=end)
        header = self._content[start : start + 64]
        # Within a container, the decoder would estimate the length from the first frame's bit rate.
        if self._read_format_tag() == _MP3_FORMAT_TAG and _is_mpeg_without_length(header):
            return Layout(
                present_share=layout.present_share, hides_size=True, start_offset=start, end_offset=end
            )
        return layout

    def _read_format_tag(self) -> int | None:
        offset = self._locate_chunks().get(b"fmt ") if self._format.data_name else None
        return self._read_integer(offset, self._format.size_code[0] + "H") if offset else None

    def _is_compressed(self) -> bool:
        """AIFF and CAF do not count, since their codecs obey a second length."""
        if not self._format.data_name:
            return self._read_integer(12, self._format.size_code) in _COMPRESSED_AU_ENCODINGS
        return self._read_format_tag() in _COMPRESSED_FORMAT_TAGS

    def _locate_audio(self) -> tuple[Layout, int, int]:
        """Return the layout, and the start and end offsets of the data chunk's content."""
        code, counted_size_bytes, fact_offset = (
            self._format.size_code,
            self._format.counted_header_size_bytes,
            None,
        )
        max_padding_count = 0
        if not self._format.data_name:
            start, size_offset = self._read_integer(4, code), 8
        else:
            chunks = self._locate_chunks()
            start, fact_offset = chunks[self._format.data_name], chunks.get(b"fact")
            size_offset = start - struct.calcsize(code)
            if fact_offset and b"fmt " in chunks:
                max_padding_count = self._read_max_padding(chunks[b"fmt "])
            if b"ds64" in chunks:
                size_offset, code = chunks[b"ds64"] + 8, "<Q"
        declared = max(0, self._read_integer(size_offset, code) - counted_size_bytes)
        end = start + declared
        has_padding = set(self._read_trailer(end)) in ({0}, {0xFF})
        is_foreign = self._is_foreign_trailer(end)
        if declared and (is_foreign or self._is_audio_end(end)):
            unpadded_count = self._read_integer(fact_offset, code[0] + "I") if fact_offset else 0
            share = declared / (declared + self._count_unknown_bytes(end))
            hides_trailer = end < self._size_bytes and (
                has_padding or is_foreign or self._format.is_size_ignored
            )
            if hides_trailer and (next_file_offset := self._content.find_pattern(_FILE_START, end)):
                share = min(share, next_file_offset / self._size_bytes)
            layout = Layout(
                present_share=share,
                unpadded_frame_count=unpadded_count,
                max_padding_frame_count=max_padding_count,
                end_offset=end if hides_trailer else None,
            )
            return layout, start, end
        max_size_bytes = 256 ** struct.calcsize(code) - 1 - counted_size_bytes
        present = min(max(0, self._find_audio_end(start) - start), max_size_bytes)
        patch, prefix = struct.pack(code, present + counted_size_bytes), self._format.data_prefix_size_bytes
        if declared <= present:
            is_printable = self._is_printable_audio(start, end)
            is_audio = is_printable and self._has_same_byte_values(start, end)
            layout = Layout(
                size_offset,
                patch,
                audio_sizes_bytes=(declared - prefix, present - prefix),
                has_text_trailer=self._is_text_trailer(end) and not is_audio,
                has_printable_audio=is_printable,
                has_padding=has_padding,
            )
            return layout, start, start + present
        # Some recorders write the size of the file, or of its outer chunk, in place of the audio's.
        is_whole = declared >= MIN_PLACEHOLDER_SIZE_BYTES or declared in (
            self._size_bytes,
            self._size_bytes - 8,
        )
        layout = Layout(size_offset, patch, present_share=1.0 if is_whole else present / declared)
        return layout, start, start + present


def _read_flac_layout(content: FileContent, start: int) -> Layout:
    offset = start + _FLAC_LENGTH_OFFSET
    field = int.from_bytes(content[offset : offset + 5])
    frame_count = field % 2**_FLAC_LENGTH_BITS
    # An encoder may copy a streamed WAV file's placeholder. No noise compresses to half a bit per sample.
    is_placeholder = frame_count >= max(MIN_PLACEHOLDER_SIZE_BYTES // 8, 16 * len(content))
    return Layout(offset, (field - frame_count).to_bytes(5), 0 if is_placeholder else frame_count)


def _compute_ogg_checksum(page: bytes) -> int:
    """Ogg's CRC-32 has zlib's polynomial, but the opposite bit order and no inversion."""
    checksum = ~zlib.crc32((page[:22] + bytes(4) + page[26:]).translate(_REVERSED_BITS), 2**32 - 1) % 2**32
    return int.from_bytes(checksum.to_bytes(4, "little").translate(_REVERSED_BITS))


def _read_ogg_layout(content: FileContent) -> Layout:
    """A whole stream has consecutive, intact pages up to the end-of-stream flag (RFC 3533, section 6).

    The decoder skips a damaged page, and takes the loss of the first ones for a later start.
    """
    offset, sequence = 0, 0
    while len(header := content[offset : offset + 27 + 255]) >= 27:
        page = content[offset : offset + 27 + header[26] + sum(header[27 : 27 + header[26]])]
        if struct.unpack("<II", header[18:26]) != (sequence, _compute_ogg_checksum(page)):
            break
        if header[5] & 4:
            return Layout()
        offset, sequence = offset + len(page), sequence + 1
    return Layout(present_share=_UNKNOWN_PRESENT_SHARE)


def _find_declared_mpeg_end(content: FileContent) -> int:
    """Return the end of the frames that the length frame counts. The last may hold only padding."""
    header = content[(start := _skip_tags(content, 0)) : start + 64]
    if match := _MPEG_LENGTH_FRAME.search(header):
        fields = header[match.end() :].ljust(12, b"\0")
        if fields[3] & 3 == 3:  # It has the numbers of frames and of bytes.
            return start + int.from_bytes(fields[8:12])
    return 0


def _is_mpeg_without_length(header: bytes) -> bool:
    return bool(_MPEG_HEADER.match(header)) and not _MPEG_LENGTH_FRAME.search(header)


def _is_mp3_start(content: FileContent, offset: int) -> bool:
    """MP3 has no signature, but each frame's header gives the offset of the next."""
    formats = set()
    for _ in range(_MIN_MP3_FRAME_COUNT):
        if not _MPEG_HEADER.match(header := content[offset : offset + 3]):
            return False
        divisor = _MP3_RATE_DIVISORS.get(header[1] & 0xFE)
        rate_hz = _MPEG1_SAMPLE_RATES_HZ[header[2] >> 2 & 3]
        if not (divisor and rate_hz):
            return False
        kilobit_rates, factor = (
            (_MPEG1_KILOBIT_RATES, 144_000) if divisor == 1 else (_MPEG2_KILOBIT_RATES, 72_000)
        )
        offset += factor * kilobit_rates[header[2] >> 4] * divisor // rate_hz + (header[2] >> 1 & 1)
        formats.add((header[1], rate_hz))
    return len(formats) == 1


def _find_appended_mp3(content: FileContent) -> int | None:
    """Return the offset of an MP3 frame near the end of a compressed file. Periodic PCM could imitate one."""
    start = max(0, len(content) - _MP3_SEARCH_SIZE_BYTES)
    offsets = (start + match.start() for match in _MPEG_HEADER.finditer(content[start:]))
    return next((offset for offset in offsets if _is_mp3_start(content, offset)), None)


def _skip_tags(content: FileContent, offset: int) -> int:
    """Return the offset after the ID3 and APE tags that start at `offset`."""
    for _ in range(MAX_CHUNK_COUNT):
        header = content[offset : offset + 16]
        if header.startswith(b"ID3"):  # the tag's size has 7 bits per byte
            offset += 10 + sum(byte << 7 * index for index, byte in enumerate(header[9:5:-1]))
        elif header.startswith(b"APETAGEX"):
            offset += 32 + int.from_bytes(header[12:], "little")
        elif header.startswith(b"TAG"):
            offset += 128
        else:
            break
    return offset


def read_layout(content: FileContent) -> Layout:
    start = _skip_tags(content, 0)
    header = content[start : start + 64]
    if header.startswith(b"fLaC"):
        return _read_flac_layout(content, start)
    if header.startswith(b"OggS"):
        return _read_ogg_layout(content)
    if header[:4] in _CHUNK_FORMATS and _FILE_START.match(header):
        layout = _ChunkReader(content.select_range(start), _CHUNK_FORMATS[header[:4]]).read_layout()
        end = layout.end_offset and start + layout.end_offset
        return replace(layout, start_offset=start + layout.start_offset, end_offset=end)
    return Layout(hides_size=_is_mpeg_without_length(header))


def _skip_flac_metadata(content: FileContent, offset: int) -> int:
    """Return the offset of the first frame. A block can hold the header of the file that was encoded."""
    for _ in range(MAX_CHUNK_COUNT):
        header = content[offset : offset + 4]
        offset += 4 + int.from_bytes(header[1:])
        if not header or header[0] & 0x80:
            break
    return offset


def compute_decoded_share(content: FileContent, end_offset: int, is_mpeg: bool) -> float:
    """Return the share of the bytes before any audio that a decoder, which read up to `end_offset`, left out.

    A decoder stops at the end of the first of several concatenated files. Only the MPEG decoder does not read
    ahead, and only its files lack a signature.
    """
    if is_mpeg:
        offset = content.find_pattern(
            _ANY_MPEG_HEADER, _skip_tags(content, max(end_offset, _find_declared_mpeg_end(content)))
        )
    elif match := _FILE_START.match(content[(start := _skip_tags(content, 0)) : start + 64]):
        is_flac = match[0].startswith(b"fLaC")
        offset = content.find_pattern(
            _FILE_START, _skip_flac_metadata(content, start + 4) if is_flac else start + 1
        )
        if offset is None and match[0].startswith((b"fLaC", b"OggS")):
            offset = _find_appended_mp3(content)
    else:
        offset = None
    return 1.0 if offset is None else offset / len(content)
