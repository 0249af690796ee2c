"""The replicated state of the cluster, as named parts of the quorum log, and changes to it."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.rounds import LearningState
from maskvote.cloud.state.cohort_parts import (
    PLAN_PART,
    PROGRESS_PART,
    CohortParts,
    StoredPlan,
)
from maskvote.cloud.state.district_sensors import DistrictSensors, FleetSplitter
from maskvote.cloud.state.migration import CLUSTER_VERSION_PART, encode_part
from maskvote.cloud.state.release_state import ReleaseJob, Releases
from maskvote.cloud.state.review_state import (
    REVIEW_PART,
    SHARED_CLIPS_PART,
    ReviewState,
)
from maskvote.cloud.state.sensor_names import SENSOR_NAMES_PART, NameTable
from maskvote.cloud.state.version_lookup import CompactedVersionError, read_version_entry
from maskvote.consensus.log import QuorumLog
from maskvote.consensus.storage import DamagedEntryError
from maskvote.model.clips import LabelledClips, decode_clips
from maskvote.protocol.backhaul_messages import RoundKey
from maskvote.protocol.cluster_versions import FIRST_ROLLING_VERSION
from maskvote.protocol.entries import (
    CommandRecord,
    EntryRecord,
    GateRecord,
    RoundRecord,
    decode_record,
)
from maskvote.protocol.registry import ClusterParameters, Fleet, Topology, get_quorum_size
from maskvote.protocol.releases import Release
from maskvote.protocol.stages import StageVerdict
from maskvote.protocol.versions import Version, compute_version_hash
from maskvote.release.computation import RELEASE_INTERVAL
from maskvote.training.cohort import (
    Cohort,
    CohortIndex,
    CohortProgress,
)

T = TypeVar("T")
# A release costs every sensor a download, so by default a schedule has at most one a day.
MIN_RELEASE_INTERVAL_S = 86400.0


class Control(msgspec.Struct, frozen=True):
    """`is_paused` is set by `maskvote pause`; see ClusterState.is_paused."""

    is_paused: bool = False
    requires_approval: bool = False
    release_interval_rounds: int | None = None

    def get_release_interval(self, round_period_s: float) -> int:
        default_interval = max(RELEASE_INTERVAL, math.ceil(MIN_RELEASE_INTERVAL_S / round_period_s))
        return self.release_interval_rounds or default_interval


class OpenRound(msgspec.Struct, frozen=True, omit_defaults=True):
    """How long the version's round lasts; `cloud/state/waits.py` has the rule.

    `wait_s` extends the round. With `is_waking`, it is a wait for sleeping sensors or for a long first
    contact (`is_first_contact`), whose remainder the next round inherits if a command ends this one.
    `replanned_number` is the last version that has started a schedule or changed its announced invitations.
    `moved_share` of a round's invitations go to sensors that have changed their cell since their last wake.
    For `unwoken_s` after the round's first deadline, sensors may still have a wake from before that version.
    The sleeps that were given under earlier versions end within `earlier_sleep_s` of this version's start.
    """

    is_waking: bool = False
    wait_s: float = 0.0
    replanned_number: int = 0
    moved_share: float = 0.0
    unwoken_s: float = 0.0
    is_first_contact: bool = False
    earlier_sleep_s: float = 0.0

    def get_duration_s(self, period_s: float) -> float:
        return period_s + self.wait_s


@dataclass(frozen=True)
class Change:
    """The content of one entry. A part is bytes, or a value that is stored as MessagePack."""

    parts: Mapping[str, object] = field(default_factory=dict)
    round: RoundRecord | None = None
    command: CommandRecord | None = None
    gate: GateRecord | None = None
    stage_verdict: StageVerdict | None = None

    def get_part(self, name: str, current: T) -> T:
        """Return the part `name` after this change. `current` is its value before."""
        part = self.parts.get(name, current)
        part = msgspec.msgpack.decode(part, type=type(current)) if isinstance(part, bytes) else part
        assert isinstance(part, type(current))
        return part


class ClusterState:
    """Read-only views of the committed parts, decoded once per change."""

    def __init__(self, log: QuorumLog) -> None:
        self.log = log
        self._cache: dict[str, tuple[tuple[bytes, ...], Any]] = {}
        self._checked_indexes: dict[str, int] = {}
        self._splitter = FleetSplitter()
        self._results: dict[tuple[object, int], tuple[object, object]] = {}

    @property
    def parameters(self) -> ClusterParameters:
        return self.read_part("parameters", ClusterParameters)

    @property
    def next_parameters(self) -> ClusterParameters:
        """The parameters after all committed commands; the next version adopts them."""
        return self.read_part("next_parameters", ClusterParameters)

    @property
    def quorum_size(self) -> int:
        return self.compute_cached(
            "quorum_size", ["topology"], lambda: get_quorum_size(len(self.topology.list_enrolled_gateways()))
        )

    @property
    def trusted(self) -> LabelledClips:
        return self.compute_cached("trusted", ["trusted"], lambda: decode_clips(self.log.get_part("trusted")))

    @property
    def topology(self) -> Topology:
        return self.read_part("topology", Topology)

    @property
    def fleet(self) -> Fleet:
        """The sensors of the open round."""
        return self.read_part("fleet", Fleet)

    @property
    def next_fleet(self) -> Fleet:
        """The sensors after all committed commands; the next version adopts them."""
        return self.read_part("next_fleet", Fleet)

    @property
    def sensor_names(self) -> list[str]:
        return self.name_table.names

    @property
    def name_table(self) -> NameTable:
        def decode_table() -> NameTable:
            return NameTable(self.log.get_part(SENSOR_NAMES_PART), self.get_outdated_value("name_table"))

        return self.compute_cached("name_table", [SENSOR_NAMES_PART], decode_table)

    @property
    def version(self) -> Version:
        return self.read_part("version", Version)

    @property
    def learning(self) -> LearningState:
        return self.read_part("learning", LearningState)

    @property
    def review(self) -> ReviewState:
        return self.read_part(REVIEW_PART, ReviewState) if self.log.has_part(REVIEW_PART) else ReviewState()

    @property
    def teacher_number(self) -> int | None:
        """None unless the open round is a review round. No sensor needs to download teacher 0."""
        if self.version.is_training and self.parameters.settings.is_self_trained:
            return 0
        return None if self.review.teacher is None else self.review.teacher.number

    @property
    def shared_clips_number(self) -> int:
        """0 while the sensors' enrollment has the current shared clips."""
        return self.read_part(SHARED_CLIPS_PART, int) if self.log.has_part(SHARED_CLIPS_PART) else 0

    @property
    def open_round(self) -> OpenRound:
        return self.read_part("open_round", OpenRound)

    @property
    def control(self) -> Control:
        return self.read_part("control", Control)

    @property
    def cluster_version(self) -> int:
        return self.read_part(CLUSTER_VERSION_PART, int)

    @property
    def awaits_upgrade(self) -> bool:
        """Gateways of release 0.5.0 may be connected, and cannot take part in this release's rounds."""
        return self.cluster_version < FIRST_ROLLING_VERSION

    @property
    def is_paused(self) -> bool:
        """While paused, the open round keeps its votes and is not closed."""
        return self.control.is_paused or self.awaits_upgrade

    @property
    def releases(self) -> Releases:
        return self.read_part("releases", Releases)

    @property
    def release(self) -> Release | None:
        """What the sensors detect leaks with."""
        return None if self.releases.deployed is None else self.releases.deployed.release

    @property
    def release_jobs(self) -> list[ReleaseJob]:
        return self.read_part("release_jobs", list[ReleaseJob])

    @property
    def release_job(self) -> ReleaseJob | None:
        """The job that the leader computes now. Only a rollback's does not wait for a stage's verdict."""
        job = next(iter(self.release_jobs), None)
        return job if job is not None and (job.is_forced or self.releases.staged is None) else None

    @property
    def sensor_districts(self) -> NDArray[np.int64]:
        """Each sensor's district in the open round, or -1 if it is revoked."""
        return self.compute_cached("sensor_districts", ["fleet"], lambda: self.fleet.get_active_districts())

    @property
    def sensor_cells(self) -> NDArray[np.int64]:
        return self.compute_cached("sensor_cells", ["fleet"], lambda: self.fleet.get_cells())

    @property
    def cohort_parts(self) -> CohortParts:
        return CohortParts(
            self.read_part(PLAN_PART, StoredPlan), self.read_part(PROGRESS_PART, CohortProgress)
        )

    @property
    def cohort(self) -> Cohort:
        return self.cohort_parts.cohort

    @property
    def round_key(self) -> RoundKey:
        def build_key() -> RoundKey:
            return RoundKey(self.version.number + 1, compute_version_hash(self.version), self.version.epoch)

        return self.compute_cached("round_key", ["version"], build_key)

    @property
    def rosters(self) -> list[NDArray[np.int64]]:
        """The open round's sensor indexes, by district."""
        return self.compute_cached(
            "rosters",
            ["fleet", "topology"],
            lambda: [sensors.roster for sensors in self.split_fleet("fleet")],
        )

    @property
    def cohort_index(self) -> CohortIndex:
        def update_index() -> CohortIndex:
            return CohortIndex(
                self.cohort.plan.key, self.sensor_cells, self.get_outdated_value("cohort_index")
            )

        return self.compute_cached("cohort_index", [PLAN_PART, "fleet"], update_index)

    def get_outdated_value(self, name: str) -> Any:
        """Return what `compute_cached` is about to replace, or None."""
        return self._cache[name][1] if name in self._cache else None

    def split_fleet(self, part_name: Literal["fleet", "next_fleet"]) -> list[DistrictSensors]:
        def split_part() -> list[DistrictSensors]:
            fleet = self.read_part(part_name, Fleet)
            return self._splitter.split_fleet(fleet, len(self.topology.districts))

        return self.compute_cached(f"{part_name}_by_district", [part_name, "topology"], split_part)

    def copy_with_log(self, log: QuorumLog) -> "ClusterState":
        """Return a view of `log` that starts with this one's cached values, and adds none to it."""
        state = ClusterState(log)
        state._cache, state._splitter, state._results = dict(self._cache), self._splitter, self._results
        return state

    def read_part(self, name: str, part_type: type[T]) -> T:
        return self.compute_cached(
            name, [name], lambda: msgspec.msgpack.decode(self.log.get_part(name), type=part_type)
        )

    def get_part_hashes(self, part_names: Sequence[str]) -> tuple[bytes, ...]:
        return tuple(map(self.log.get_part_hash, part_names))

    def compute_cached(self, name: str, part_names: Sequence[str], compute: Callable[[], T]) -> T:
        """Return `compute()`, which is called again only after one of `part_names` has changed."""
        if self._checked_indexes.get(name) != (index := self.log.commit_index):
            hashes, cached = self.get_part_hashes(part_names), self._cache.get(name)
            if cached is None or cached[0] != hashes:
                self._cache[name] = hashes, compute()
            self._checked_indexes[name] = index
        return cast(T, self._cache[name][1])

    def compute_memoized(self, compute: Callable[..., T], key: int, *arguments: object) -> T:
        """Return the pure `compute(key, *arguments)`, and keep the last result for each `key`."""
        last = self._results.get((compute, key))
        result = last[1] if last is not None and last[0] == arguments else compute(key, *arguments)
        self._results[compute, key] = arguments, result  # Equal arguments may belong to a replaced part.
        return cast(T, result)

    def get_record(self, index: int) -> EntryRecord | None:
        record = self.log.get_record(index)
        return None if record is None else decode_record(record)

    def find_version_record(self, version_number: int) -> EntryRecord | None:
        """Return the entry that created a version, or None if this node cannot read it now."""
        try:
            data = read_version_entry(self.log, version_number)
        except (CompactedVersionError, DamagedEntryError):
            return None
        return None if data is None else decode_record(data)

    def find_retained_version(self, version_number: int) -> Version | None:
        record = self.find_version_record(version_number)
        return None if record is None else record.version


def encode_parts(parts: Mapping[str, object]) -> dict[str, bytes]:
    return {name: encode_part(part) for name, part in parts.items()}
