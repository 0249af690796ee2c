"""The checker's own copy of the log, assembled from the proposals and commits that it observed."""

import msgspec

from maskvote.consensus.genesis import read_genesis
from maskvote.consensus.patched_parts import PatchedParts, select_layers
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.entries import EntryRecord, decode_record
from maskvote.protocol.log_messages import Accept, Entry
from maskvote.protocol.registry import Fleet, Topology
from maskvote.protocol.releases import compute_release_hash
from maskvote.protocol.versions import compute_version_hash
from maskvote.simulation.deterministic.deployment import ANCHOR

VoteKey = tuple[int, int]  # (round number, sensor index)


class CommittedLog:
    """`topology`, `fleet` and `version_number` are those after `last`.

    `entries` also has those that a restore discarded, and `discarded_rounds` their rounds.
    """

    def __init__(self, genesis: bytes) -> None:
        self.last, self.parts = read_genesis(ANCHOR, genesis)
        self.proposals: dict[bytes, Entry] = {}
        self.entries: dict[int, Entry] = {}
        self.records: dict[int, EntryRecord] = {}
        self.version_hashes: dict[int, bytes] = {}
        self.release_hashes: dict[int, bytes] = {}
        self.release_number = 0
        self.restore_hashes: set[bytes] = set()
        self.discarded_rounds: set[int] = set()
        self.counted: set[VoteKey] = set()
        self.uncounted: set[VoteKey] = set()
        self.append_entry(self.last, decode_record(self.last.record))

    def add_proposal(self, accept: Accept) -> None:
        self.proposals[accept.entry.hash] = accept.entry
        self.parts.update(accept.parts)
        if accept.is_restore:
            self.restore_hashes.add(accept.entry.hash)

    def list_chain(self, last_index: int) -> list[int]:
        """Return the ascending indexes of entry `last_index` and its ancestors."""
        indexes = [last_index]
        while indexes[-1] > 0:
            indexes.append(self.entries[indexes[-1]].parent_index)
        return indexes[::-1]

    def get_part(self, name: str, entry: Entry | None = None) -> bytes:
        """Return the part after `entry`, or after `last`."""
        return PatchedParts(select_layers((entry or self.last).part_hashes, name), self.parts)[name]

    def append_entry(self, entry: Entry, record: EntryRecord) -> None:
        self.last = self.entries[entry.index] = entry
        self.records[entry.index] = record
        self.topology = msgspec.msgpack.decode(self.get_part("topology"), type=Topology)
        self.fleet = msgspec.msgpack.decode(self.get_part("fleet"), type=Fleet)
        self.version_number = record.version_number
        if entry.hash in self.restore_hashes:
            self.release_number = 0  # The entry repeats the backup's release, if that has one.
            discarded = [self.records[index] for index in self.records.keys() - self.list_chain(entry.index)]
            self.discarded_rounds.update(other.version_number for other in discarded if other.version)
        if record.release is not None:
            self.release_number = record.release.number
        if (release := record.release or record.staged_release) is not None:
            self.release_hashes[release.number] = compute_release_hash(release)
        if record.version is not None:
            self.version_hashes[record.version.number] = compute_version_hash(record.version)
        if record.round is not None:
            self.counted.update((record.version_number, index) for index in list_counted_sensors(record))
        self.uncounted.update((vote.round_number, vote.sensor_index) for vote in record.uncounted)

    def count_rounds(self) -> int:
        return sum(record.round is not None for record in self.records.values())


def list_counted_sensors(record: EntryRecord) -> list[int]:
    return [] if record.round is None else list(map(int, decode_bitmap(record.round.counted)))
