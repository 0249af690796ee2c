# Writing 200,000 sensor bundles

## Problem

Enrolling 200,000 sensors must take under 30 s. With one TOML file per sensor, `benchmarks/operator_scale.py` measured 26.2 s
for `init` and 33.7 s for `sensors enroll`. Under the profiler, 16 s went to `open`, and most of the Python time to the TOML
writer.

## Options

Cost per 280-byte file, 60,000 files, on ext4 on a busy machine:

| Layout | Per file | For 200,000 |
|---|---|---|
| One directory | 37 and 43 µs | 8 s |
| 500 files per subdirectory | 73 and 103 µs | 15 to 21 s |
| One uncompressed ZIP archive | 28 µs | 6 s |

Subdirectories were expected to help, and were slower. Separate files also vary with the file system's state (77 µs in the
profile), take a 4 kB block each, 800 MB in all, and took 22 s to delete. One CSV of secrets would be the fastest, but then a
sensor's file needs a tool to produce it.

## Choice

Above 10,000 sensors the same files go into one ZIP archive, whose cost does not depend on the file system. The TOML writer
runs once per district, and only the five lines that differ are formatted per sensor. Together: 7.6 and 10.6 s for `init`,
6.7 and 9.9 s for `enroll`. The two changes were not timed separately end to end.

## Ten times the size

For 2,000,000 sensors, one process derived, formatted and archived every bundle, and `zipfile` kept an object per member. `zipfile`
cannot join parts, so `zip_archive.py` encodes chunks of 20,000 members in up to 8 processes, and the parent only adds each chunk's offset.
The pair keys, which `init` now also derives, are sealed in parallel. Alternating runs on 32 idle cores, with 2,000 districts:

| | Wall time | CPU | Largest process |
|---|---|---|---|
| Release 0.1.0 | 113, 84, 113 s | 114, 86, 115 s | 1,420 MB |
| Now | 35, 41, 32 s | 111, 117, 100 s | 1,050 MB |

The new runs do more: they derive 4,000,000 pair keys, pretrain a wider network and sync 1.6 GB. The changes were not timed separately.
What remains is serial: reading the fleet file, and pretraining.
