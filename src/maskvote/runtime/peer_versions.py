"""The cluster version of each session of a node, and the peers that it has refused for their release."""

from dataclasses import dataclass
from importlib.metadata import version

from maskvote.errors import StorageError
from maskvote.protocol.cluster_versions import (
    CLUSTER_VERSION,
    FIRST_ROLLING_VERSION,
    UNRECORDED_CLUSTER_VERSION,
    UNRECORDED_RELEASE,
    ReleaseNotice,
    list_spoken_versions,
)
from maskvote.runtime.clock import Clock

RELEASE = version("maskvote")
# A refused gateway redials within 5 minutes, so a longer silence means that it has stopped.
REFUSAL_EXPIRY_S = 600.0


class LaterClusterVersionError(StorageError):
    """The log's cluster version is above this release's."""


@dataclass(frozen=True)
class Refusal:
    """`cluster_version` is None if the peer speaks no version of this release."""

    cluster_version: int | None
    time_s: float


class PeerVersions:
    """The transport records each session here before the state machine's `handle_connect`.

    `highest_version` is that of this release. The transport refuses sessions below `active_version`,
    which the state machine sets. `release` is this node's own, as in `maskvote --version`.
    """

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.release, self.highest_version, self.active_version = RELEASE, CLUSTER_VERSION, 0
        self._session_versions: dict[str, int] = {}  # of each peer's latest session
        self._notices: dict[str, ReleaseNotice] = {}
        self._refusals: dict[str, Refusal] = {}

    def activate_version(self, cluster_version: int) -> bool:
        """Return whether the version has changed. Raise an error if this release does not speak it."""
        if cluster_version > self.highest_version:
            raise LaterClusterVersionError(
                f"the cluster version is {cluster_version}, and this release of maskvote speaks at most "
                f"{self.highest_version}; a finalized upgrade cannot be undone, so install the later release"
            )
        is_changed, self.active_version = cluster_version != self.active_version, cluster_version
        return is_changed

    def is_outdated(self, peer: str) -> bool:
        """Return whether the peer's session began before the active version, and must end."""
        return self.get_session_version(peer) < self.active_version

    def get_session_version(self, peer: str) -> int:
        """A message to a peer without a session is dropped, so that peer may have any version."""
        return self._session_versions.get(peer, self.highest_version)

    def get_release(self, peer: str) -> str | None:
        """Return the release of the peer's latest session or refusal, if it is known."""
        refusal = self._refusals.get(peer)
        version = refusal.cluster_version if refusal else self._session_versions.get(peer)
        if version == UNRECORDED_CLUSTER_VERSION:
            return UNRECORDED_RELEASE
        return self._notices[peer].release if peer in self._notices else None

    def get_highest_version(self, peer: str) -> int:
        """Return what the peer's release speaks, by its own word, which a gateway may falsify."""
        notice = self._notices.get(peer)
        return self.get_session_version(peer) if notice is None else notice.highest_version

    def is_incompatible(self, peer: str) -> bool:
        refusal = self._refusals.get(peer)
        return refusal is not None and self._clock.get_time_s() < refusal.time_s + REFUSAL_EXPIRY_S

    def admit_session(self, peer: str, cluster_version: int | None, is_between_clouds: bool) -> bool:
        """Record the negotiated version of an authorized peer, and return whether the session may open."""
        self._notices.pop(peer, None)
        min_version = max(
            min(list_spoken_versions(self.highest_version)),
            self.active_version,
            FIRST_ROLLING_VERSION if is_between_clouds else 0,
        )
        if cluster_version is None or cluster_version < min_version:
            self._refusals[peer] = Refusal(cluster_version, self._clock.get_time_s())
            return False
        self._refusals.pop(peer, None)
        self._session_versions[peer] = cluster_version
        return True

    def record_notice(self, peer: str, notice: ReleaseNotice) -> None:
        self._notices[peer] = notice
