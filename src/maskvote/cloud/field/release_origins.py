"""What the log's records say about the releases that have scored the sensors' nights."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.field.nights import Night
from maskvote.model.mask import compute_mask_hash
from maskvote.protocol.entries import EntryRecord, decode_record

RECENT_RELEASE_COUNT = 16  # whose records are read after each change of the releases
MAX_ENTRY_INDEX = 2**32 - 1


class TrainingEnd(NamedTuple):
    """Votes may have trained the release on the clips before `time_s` that had a label at `entry_index`."""

    entry_index: int = 0
    time_s: float = 0.0


class LastRestore(NamedTuple):
    """A restore after disk loss at `time_s`. It has discarded any release that is not in `logged_numbers`."""

    time_s: float
    logged_numbers: list[int]
    deployed_number: int


class UndeployedReleases(NamedTuple):
    """The releases that may only have been staged: `numbers`, and all from `first_later_number` on.

    The later ones are staged now, or missing from this node's log, since reports can overtake it.
    With `restore`, so are the releases that it has discarded, since no record of their stages remains.
    """

    numbers: list[int]
    first_later_number: int
    restore: LastRestore | None = None

    def has_number(self, number: int) -> bool:
        is_discarded = self.restore is not None and number not in self.restore.logged_numbers
        return is_discarded or number >= self.first_later_number or number in self.numbers

    def select_numbers(self, numbers: NDArray[np.uint32]) -> NDArray[np.bool_]:
        is_selected = np.asarray((numbers >= self.first_later_number) | np.isin(numbers, self.numbers))
        if self.restore is not None:
            is_selected |= ~np.isin(numbers, self.restore.logged_numbers)
        return is_selected

    def narrow_to_sensor(self, nights: Sequence[Night]) -> "UndeployedReleases":
        """Keep a discarded release only if it has scored the last of `nights`, and may yet be replaced.

        The release after a stage scores that night again. If the log has none, a night from after the restore
        shows that the fleet keeps the discarded one, which must then be able to end alarms.
        """
        if (restore := self.restore) is None or not nights:
            return self
        latest = nights[-1]
        is_kept = latest.release > restore.deployed_number and latest.time_s > restore.time_s
        added = [latest.release] * (self.has_number(latest.release) and not is_kept)
        return UndeployedReleases(self.numbers + added, self.first_later_number)


def find_undeployed_releases(state: ClusterState) -> UndeployedReleases:
    def find_releases() -> UndeployedReleases:
        deployed_number, records = state.release.number if state.release else 0, _read_recent_records(state)
        staged = {
            number for number, record in records.items() if record.staged_release and not record.release
        }
        first_later_number, restore = max(deployed_number + 1, state.releases.min_number), None
        if restore_index := state.log.incarnation_counter:
            data = state.log.get_intact_record(restore_index)
            logged_numbers = sorted({0, deployed_number, *state.releases.entry_indexes})
            restore = LastRestore(decode_record(data).time_s if data else 0, logged_numbers, deployed_number)
        return UndeployedReleases(sorted(staged - {deployed_number}), first_later_number, restore)

    return state.compute_cached("undeployed_releases", ["releases"], find_releases)


def find_training_end(state: ClusterState) -> TrainingEnd:
    """It is zero for a deployed release that no vote has trained."""

    def find_end() -> TrainingEnd:
        if (deployed := state.releases.deployed) is None:
            return TrainingEnd()
        release, records = deployed.release, _read_recent_records(state)
        time_s = records[release.number].time_s if release.number in records else math.inf
        # The restore before an adoption has discarded the entries of the labels that trained that mask.
        adopted = (record.release for record in records.values() if _is_adoption(record))
        mask_hashes = [compute_mask_hash(other.publication) for other in adopted if other]
        if state.log.incarnation_counter and compute_mask_hash(release.publication) in mask_hashes:
            return TrainingEnd(MAX_ENTRY_INDEX, time_s)
        genesis = state.get_record(0)
        initial_hash = genesis and genesis.version and compute_mask_hash(genesis.version.publication)
        # Each schedule starts at step 0, so the step alone does not show that the mask is untrained.
        if not release.publication.step and compute_mask_hash(deployed.source) == initial_hash:
            return TrainingEnd()
        return TrainingEnd(state.releases.entry_indexes.get(release.number, 0), time_s)

    return state.compute_cached("training_end", ["releases"], find_end)


def _is_adoption(record: EntryRecord) -> bool:
    return record.gate is None and record.command is None and record.stage_verdict is None


def _read_recent_records(state: ClusterState) -> dict[int, EntryRecord]:
    """Return by release number the intact record that has deployed it, or else staged it."""
    indexes = sorted(state.releases.entry_indexes.items())[-RECENT_RELEASE_COUNT:]
    if (release := state.release) is not None:
        indexes.append((release.number, state.releases.entry_indexes.get(release.number, 0)))
    encoded = {number: state.log.get_intact_record(index) for number, index in indexes}
    return {number: decode_record(data) for number, data in encoded.items() if data is not None}
