"""The committed parts in this release's format, whichever release wrote them.

Stored parts cannot be rewritten in place, because the hash chain covers them, and an old genesis file or
backup can bring old parts back at any time. They are converted in memory, and the next entry stores the
result.
"""

from collections.abc import Callable, Iterator, Mapping

from maskvote.consensus.chain import compute_hash
from maskvote.consensus.snapshot import MANIFEST_PART
from maskvote.protocol.log_messages import Entry

# Yields the committed records, newest first.
RecordReader = Callable[[], Iterator[bytes]]
# A pure function of all parts by name. It returns that argument if they already have the current format.
PartUpgrade = Callable[[Mapping[str, bytes], RecordReader], Mapping[str, bytes]]


def keep_parts(parts: Mapping[str, bytes], _: RecordReader) -> Mapping[str, bytes]:
    return parts


class PartView:
    """`parts` and `hashes` are by name. `unstored` has what the upgrade changed; None is a removed part."""

    def __init__(
        self,
        entry: Entry,
        parts_by_hash: Mapping[bytes, bytes],
        upgrade: PartUpgrade,
        read_records: RecordReader,
    ) -> None:
        stored = {name: parts_by_hash[part_hash] for name, part_hash in entry.part_hashes.items()}
        stored.pop(MANIFEST_PART, None)
        self.entry = entry
        self.parts = upgrade(stored, read_records)
        self.hashes = entry.part_hashes
        self.unstored: dict[str, bytes | None] = {}
        if self.parts is not stored:
            self.hashes = {name: compute_hash(data) for name, data in self.parts.items()}
            self.unstored = {
                name: self.parts.get(name)
                for name in (*stored, *self.parts)
                if self.hashes.get(name) != entry.part_hashes.get(name)
            }
