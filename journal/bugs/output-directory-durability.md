# A large output directory could be incomplete without an error

## Found

The project's own code review listed both cases as limits.

## Cause

Over 256 files were synced with `syncfs`, which reports no write error before Linux 5.8. An output into a mount point or the
working directory is renamed entry by entry, and a failure left the first entries there.

## Fix

Older kernels get one `fsync` per file. A failed rename moves the earlier entries back. No system call replaces a mount point
atomically, so a kill between those renames still leaves some entries; the command has then not succeeded, and its repetition
refuses the directory.

## Test

The last two tests of `tests/test_atomic_files.py`.
