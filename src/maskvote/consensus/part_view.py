"""The committed parts in this release's format, whichever release wrote them.

Stored parts cannot be rewritten in place, because the hash chain covers them, and an old genesis file or
backup can bring old parts back at any time. They are converted in memory, and the next entry stores the
result.
"""

from collections.abc import Callable, Iterator, Mapping

from maskvote.consensus.chain import compute_hash
from maskvote.consensus.patched_parts import PatchedParts
from maskvote.consensus.snapshot import MANIFEST_PART
from maskvote.protocol.log_messages import Entry

# Yields the committed records, newest first.
RecordReader = Callable[[], Iterator[bytes]]
# A pure function of all parts by name. It returns that argument if they already have the current format.
PartUpgrade = Callable[[Mapping[str, bytes], RecordReader], Mapping[str, bytes]]


def keep_parts(parts: Mapping[str, bytes], _: RecordReader) -> Mapping[str, bytes]:
    return parts


class PartView:
    """`parts` and `hashes` are by name. `unstored` has what the upgrade changed; None is a removed part.

    A part with the same hash has the same bytes. After a patch, the converse does not hold.
    """

    def __init__(
        self,
        entry: Entry,
        parts_by_hash: Mapping[bytes, bytes],
        upgrade: PartUpgrade,
        read_records: RecordReader,
        previous: "PartView | None" = None,
    ) -> None:
        part_hashes = {name: value for name, value in entry.part_hashes.items() if name != MANIFEST_PART}
        stored = PatchedParts(part_hashes, parts_by_hash, None if previous is None else previous.stored)
        self.entry, self.hashes = entry, stored.hashes
        self.stored: PatchedParts = stored
        self.parts = upgrade(stored, read_records)
        self.unstored: dict[str, bytes | None] = {}
        if self.parts is not stored:
            names = (name for name in (*stored, *self.parts) if self.parts.get(name) != stored.get(name))
            self.unstored = {name: self.parts.get(name) for name in names}
            self.hashes = {
                name: compute_hash(data) if name in self.unstored else stored.hashes[name]
                for name, data in self.parts.items()
            }
