# Reading users' tables and recordings

Problem: manifests come from spreadsheets and clips from assorted recorders. A silent misread (a dropped row,
a cancelled channel, a test clip in training) gives a wrong model with no symptom. Times are from a 32-core AMD
EPYC VM under other load, three runs each.

## Finding the separator

| Option | Result |
|---|---|
| `csv.Sniffer` | Fails on a file with a title line, and picks `p` as the separator of a one-column list of paths |
| Try each separator on each of the first 50 lines until the required column names appear | Chosen: the header identifies the separator and the title lines at once |

Rows go through the standard `csv` module. It needs 0.6 s per 1,000,000 rows alone, and the whole reader
1.9 to 3.5 s; the rest is stripping cells and keeping line numbers. That is not on any critical path.

The `csv` module accepts an unclosed quote and swallows the following rows into one cell. In an ignored column
that would lose rows silently, so a multi-line cell holding a whole row's separators is refused. The first
version checked only a row's last cell, which misses a quote in a middle column.

105 generated variants of two manifests (separators, title rows, letter case, empty rows, odd text) found one
silent difference: `Å` in decomposed Unicode sorted before `O`, which renumbered the districts. IDs are now
normalized to NFC, and paths are tried in both forms. 43 variants, nearly all with an invalid label, split or
column, are refused with a message that names the cause.

## Truncated and multi-channel clips

libsndfile returns 2,478 samples of a truncated 8,000-sample WAV file without an error, so the reader compares
the data chunk's declared size with the file size itself. It does report a truncated FLAC file.

A plain mean of channels turns an opposite-phase pair into silence and costs 6 dB with one dead channel; taking
the first channel fails if that is the dead one. Dropping weak channels and aligning signs gives the mono
signal in all of these cases. Its cost: a live channel 20 dB below the other is ignored.

## Parallel loading

10,000 clips of 1 s at 8 kHz, on 2 cores, with the first, cheaper feature set:

| Option | Time |
|---|---|
| Serial | 2.4 to 3.6 s |
| 2 threads | 3.8 to 6.0 s: each clip is many short calls, so the threads contend for the GIL |
| 2 forked processes | 1.4 to 1.9 s (chosen; serial if the caller already has threads) |

## Which rows define the fleet

The first plan counted every sensor that any row names. A sensor with only `test` rows would then shift the
sensor indexes, and with them the public randomness of every vote, so test rows would affect training. Only
`train` rows define the fleet. Rows are sorted by path before any draw, so their order has no effect either.

Withheld clips are balanced by label because the threshold and the filter's probes need both classes and leaks
are rare. This was reasoned, not measured against a proportional draw.

## Wrong lengths

Recorders that lose power or stream their output leave a length of 0, a stale one or a placeholder. The reader refused
complete audio of that kind, and saw truncation only in plain WAV. Earlier tests wrote every file with the library that
read it. No decoder library handles all cases:

| File | libsndfile 1.2.2 | PyAV 19 (FFmpeg) | miniaudio 1.73 |
|---|---|---|---|
| WAV, size 0 | empty | whole | empty |
| WAV, half the true size | half | half | half |
| Streamed RF64 | empty | empty | empty |
| FLAC, length 0 or too small | error, or half | whole | whole |
| Truncated WAV | only in its log | not reported | not reported |
| Streamed AIFF | whole | error | error |
| Time for a 2 s file | 0.3 ms | 3.9 ms, and 106 MB installed | |

libsndfile stays, and reads WAV and FLAC through a view in which the length field is replaced. Its FLAC error came from
soundfile's seek after each read. For other containers its log shows truncation; those in which it does not are refused.

Two cases are ambiguous. A length that is too large is a wrong header or a truncated file: the audio is scored, and is
uncertain below half. Bytes after the declared end are audio or garbage: they count if they are no chunk or tag, and
continue at a level within 12 dB.

## Dead channels, again

The strongest channel by variance can be the dead one: a single pop, a drift or hum on an open input exceeds a quiet pipe
by 20 dB, and the live channel was dropped. Channels are now compared by a low quantile over time and a minimum over
neighboring bands. Counting the bands in which each channel is louder was not enough, since faint white noise can win
most high bands against a steep spectrum.
