"""The parts of the log that hold the deployed release, and the version whose release is due."""

import msgspec

from maskvote.model.mask import Publication
from maskvote.model.settings import TrainingSettings
from maskvote.protocol.releases import Release
from maskvote.protocol.stages import Stage
from maskvote.release.gate import ReleaseState
from maskvote.training.optimizer import OptimizerState, retract_publication

# The Release that `init --model` was given, if any. Only a rollback to version 0 deploys it.
INITIAL_RELEASE_PART = "initial_release"


class ReleaseJob(msgspec.Struct, frozen=True):
    """A version that waits for its release. It is in the log, so that any leader can compute it.

    `is_forced`: an operator chose the version, so it needs neither the gate nor an approval.
    """

    version_number: int
    publication: Publication
    optimizer: OptimizerState
    is_forced: bool = False

    def compute_source(self, settings: TrainingSettings) -> Publication:
        """Return the mask that the release comes from, and from which the next schedule starts."""
        return retract_publication(settings, self.optimizer, self.publication)


class Candidate(msgspec.Struct, frozen=True):
    """A computed release, the result of ReleaseJob.compute_source, and the gate's state if deployed."""

    release: Release
    source: Publication
    gate_state: ReleaseState = msgspec.field(default_factory=ReleaseState)

    def replace_number(self, number: int) -> "Candidate":
        return Candidate(msgspec.structs.replace(self.release, number=number), self.source, self.gate_state)


class StagedRelease(msgspec.Struct, frozen=True):
    """A candidate that only a sample gets. `stage_number` counts from 1, and began in `entry_index`."""

    candidate: Candidate
    stage: Stage
    stage_number: int
    entry_index: int


class Releases(msgspec.Struct, frozen=True):
    """`unapproved` has passed the gate. `note` says why the last candidate is not deployed, or is empty.

    `entry_indexes` has the entry of each release by its number, which is the number of its version.
    `min_number` is above every release that a restore has discarded.
    """

    deployed: Candidate | None = None
    unapproved: Candidate | None = None
    note: str = ""
    entry_indexes: dict[int, int] = {}
    min_number: int = 0
    staged: StagedRelease | None = None

    @property
    def gate_state(self) -> ReleaseState:
        return ReleaseState() if self.deployed is None else self.deployed.gate_state

    @property
    def staged_release(self) -> Release | None:
        return None if self.staged is None else self.staged.candidate.release

    @property
    def is_deployed_superseded(self) -> bool:
        """A restored rollback withdraws `deployed`, and the fleet may hold its successor already."""
        number = self.min_number if self.deployed is None else self.deployed.release.number
        return max(number, self.entry_indexes.get(number, 0)) < self.min_number

    def is_number_available(self, number: int) -> bool:
        """A job or candidate from before a restore needs a new version, since release numbers only rise."""
        latest = self.deployed if self.staged is None else self.staged.candidate
        return number >= self.min_number and (latest is None or number > latest.release.number)

    def deploy_candidate(self, candidate: Candidate, entry_index: int) -> "Releases":
        """It ends any stage, since its number is no lower than the staged release's."""
        return Releases(candidate, entry_indexes=self.entry_indexes | {candidate.release.number: entry_index})
