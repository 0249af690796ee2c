"""Reads a cloud node's log from its disk, so that no fault destroys the last copy of the latest entry."""

from collections.abc import Sequence
from typing import Any

from maskvote.consensus.chain import compute_hash, is_entry_intact
from maskvote.consensus.storage import (
    ACCEPTED_KEY,
    COMMIT_KEY,
    ENTRY_TABLE,
    PART_TABLE,
    STATE_TABLE,
    read_row,
)
from maskvote.protocol.log_messages import Entry, Header
from maskvote.runtime.store import scan_intact_rows
from maskvote.simulation.deterministic.disk import SimulatedDisk
from maskvote.simulation.deterministic.machine import Machine


def read_intact_entry(disk: SimulatedDisk, index: int) -> Entry | None:
    entry: Entry | None = read_row(disk, ENTRY_TABLE, index, Entry)
    return entry if entry is not None and is_entry_intact(entry) else None


def _read_log_position(cloud: Machine[Any], must_be_intact: bool) -> tuple[int, Header | None]:
    """Return the synced commit index and accepted header."""
    disk = SimulatedDisk()
    disk.durable = cloud.disk.durable
    part_hashes = {compute_hash(data) for _, data in scan_intact_rows(disk, PART_TABLE)[0]}

    def is_usable(entry: Entry | None) -> bool:
        return not must_be_intact or (
            entry is not None and part_hashes.issuperset(entry.part_hashes.values())
        )

    index = read_row(disk, STATE_TABLE, COMMIT_KEY, int)
    index = max(disk.durable.get(ENTRY_TABLE, ()), default=0) if index is None else index
    header, accepted = read_row(disk, STATE_TABLE, ACCEPTED_KEY, tuple[Header, Entry]) or (None, None)
    return index if is_usable(read_intact_entry(disk, index)) else 0, header if is_usable(accepted) else None


def has_other_log_copy(cloud: Machine[Any], clouds: Sequence[Machine[Any]]) -> bool:
    commit_index, accepted = _read_log_position(cloud, must_be_intact=False)
    others = [_read_log_position(other, must_be_intact=True) for other in clouds if other is not cloud]
    return any(
        other_index >= commit_index
        and (
            accepted is None
            or other_index >= accepted.index
            or (other is not None and other.get_rank() >= accepted.get_rank())
        )
        for other_index, other in others
    )
