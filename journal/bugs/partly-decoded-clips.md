# A leak was scored from a fragment of its file

## Found

An independent test of the clients gave `predict` WAV files that were never closed and start with a pop; AIFF, AU and CAF files
with a stale length; an MP3 stream without a length frame; and a chained Ogg file. Only their start was scored, without a mark,
and 11 of 40 clips changed to `no_leak`. A truncated file was also unmarked if over half remained.

## Cause

The pop raised the RMS level before the declared end, so the rest seemed to be padding. The other containers' lengths were never
examined, and libsndfile estimates an MP3 stream's length from its first frame. Nothing compared what was decoded with what the
file holds.

## Fix

One rule covers all containers: `present_share` is 1 only if the decoder delivered all audio that the file declares or contains,
and any lower value makes the clip `incomplete`. Bytes after a declared end that are neither decoded nor constant nor random count
as missing. So does anything from a second file signature on, and any MPEG frame after the decoder's last read.

The length correction now has a table of chunk formats, which adds AIFF, CAF, Wave64 and AU, and replaces the parsing of
libsndfile's log. That log missed an Ogg file cut at 80%; the last page's end-of-stream flag is read instead. Levels are compared
by the median step between frames, which a pop or an offset does not move. An MP3 stream without a length frame is decoded through
a view that overstates its size, so that the estimate never ends it.

An independent test of this fix found intact MP3 files marked, because their last frame holds only padding; the search now starts
after the bytes that the length frame counts. It also found a damaged first Ogg page, and audio after a trailing chunk, unmarked.
Every page's checksum and sequence number is now checked, and trailing chunks are walked to the end.

A first version read the file through `mmap`. A recorder that truncates the file meanwhile would have killed the sensor with
SIGBUS.

## Cost

A complete file whose header overstates its length by an arbitrary amount equals a truncated one byte for byte, and is now
`incomplete` too. Placeholders, and the file's own size in that field, are not. Files other than MP3 are read twice, once for the
signature. A truncated stream that declares no length cannot be recognized.

## Test

`test_a_clip_is_read_whole_or_incomplete_or_refused` and the two tests after it in `tests/recordings/test_decoding.py`.
