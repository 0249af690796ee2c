"""The parts of the log that hold the deployed release, and the version whose release is due."""

import msgspec

from maskvote.model.mask import Publication
from maskvote.protocol.releases import Release
from maskvote.release.gate import ReleaseState
from maskvote.training.optimizer import OptimizerState


class ReleaseJob(msgspec.Struct, frozen=True):
    """A version that waits for its release. It is in the log, so that any leader can compute it.

    `is_forced`: an operator chose the version, so it needs neither the gate nor an approval.
    """

    version_number: int
    publication: Publication
    optimizer: OptimizerState
    is_forced: bool = False


class Candidate(msgspec.Struct, frozen=True):
    """A computed release, the version's publication that it came from, and the gate's state if deployed."""

    release: Release
    source: Publication
    gate_state: ReleaseState = msgspec.field(default_factory=ReleaseState)


class Releases(msgspec.Struct, frozen=True):
    """`unapproved` has passed the gate. `note` says why the last candidate is not deployed, or is empty.

    `entry_indexes` has the entry of each release by its number, which is the number of its version.
    """

    deployed: Candidate | None = None
    unapproved: Candidate | None = None
    note: str = ""
    entry_indexes: dict[int, int] = {}

    @property
    def gate_state(self) -> ReleaseState:
        return ReleaseState() if self.deployed is None else self.deployed.gate_state

    def deploy_candidate(self, candidate: Candidate, entry_index: int) -> "Releases":
        return Releases(candidate, entry_indexes=self.entry_indexes | {candidate.release.number: entry_index})
