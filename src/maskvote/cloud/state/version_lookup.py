"""Finds the entry that created a version, in a log that has gaps and may have damaged entries."""

import msgspec

from maskvote.consensus.reader import LogReader
from maskvote.consensus.storage import DamagedEntryError
from maskvote.errors import InputError


class CompactedVersionError(InputError):
    """The version's entry is gone. The user sees this error only if the archive lacks the version too."""

    def __init__(self, version_number: int) -> None:
        super().__init__(
            f"version {version_number} is not in the log: a restore has discarded it, or maskvote 0.2.0 has "
            "compacted it; `maskvote rounds` lists the versions"
        )


class _EntryKey(msgspec.Struct):
    """The field of an EntryRecord that the log is sorted by. Decoding it skips the uncounted votes."""

    version_number: int
    version: msgspec.Raw = msgspec.Raw()


def read_version_entry(log: LogReader, version_number: int) -> bytes | None:
    """Return the version's record, or None if the version is in the future or a restore discarded it.

    Raise DamagedEntryError or CompactedVersionError if this node cannot tell.
    """
    indexes, damaged_indexes = list(log.list_indexes()), []
    low, high = 0, len(indexes)
    while low < high:
        middle = (low + high) // 2
        if (record := log.get_intact_record(indexes[middle])) is None:
            damaged_indexes.append(indexes.pop(middle))
            high -= 1
            continue
        key = msgspec.msgpack.decode(record, type=_EntryKey)
        if key.version_number == version_number and len(key.version):
            return record
        low, high = (middle + 1, high) if key.version_number < version_number else (low, middle)
    if not 0 < low < len(indexes):
        return None
    for index in damaged_indexes:
        if indexes[low - 1] < index < indexes[low]:
            raise DamagedEntryError(index)
    if indexes[low] <= log.compaction_index:
        raise CompactedVersionError(version_number)
    return None
