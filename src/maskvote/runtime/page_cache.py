"""Reads that bypass the page cache, which would hide damage on the medium."""

import os
import sys

MAX_FOLIO_SIZE_BYTES = 2**21  # of the page cache, with pages of 4 kB


def read_from_medium(descriptor: int, offset: int, size_bytes: int) -> bytes:
    """Linux keeps a folio that the dropped range covers only in part, so that range is aligned."""
    if sys.platform == "linux":
        start = offset - offset % MAX_FOLIO_SIZE_BYTES
        stop = offset + size_bytes + -(offset + size_bytes) % MAX_FOLIO_SIZE_BYTES
        os.posix_fadvise(descriptor, start, stop - start, os.POSIX_FADV_DONTNEED)
    return os.pread(descriptor, size_bytes, offset)
