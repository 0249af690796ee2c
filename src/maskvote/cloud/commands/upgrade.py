"""`upgrade finalize`: the entry that raises the cluster version, and what the leader checks before it."""

from collections.abc import Collection

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.migration import CLUSTER_VERSION_PART
from maskvote.errors import InputError
from maskvote.protocol.keys import parse_node_name
from maskvote.runtime.peer_versions import PeerVersions

MAX_LISTED_NAMES = 20


def require_upgraded_nodes(versions: PeerVersions, peers: Collection[str], cluster_version: int) -> None:
    """Raise InputError unless the leader and all of its connected `peers` speak `cluster_version`."""
    if cluster_version > versions.highest_version:
        raise InputError(
            f"cluster_version is {cluster_version}, but the leader runs maskvote {versions.release}, which "
            f"speaks at most {versions.highest_version}; upgrade every cloud node first"
        )
    names = [peer for peer in peers if versions.get_session_version(peer) < cluster_version]
    if names:
        listed = ", ".join(sorted(names, key=parse_node_name)[:MAX_LISTED_NAMES])
        remainder = f" and {len(names) - MAX_LISTED_NAMES} more" if len(names) > MAX_LISTED_NAMES else ""
        raise InputError(
            f"these connected nodes still run an old release: {listed}{remainder}; "
            f"install maskvote {versions.release} on them, and repeat the command"
        )


def finalize_upgrade(state: ClusterState, cluster_version: int) -> dict[str, object]:
    """A repetition changes nothing. A round that has waited starts again, since its votes may be old."""
    if cluster_version <= state.cluster_version:
        return {}
    parts: dict[str, object] = {CLUSTER_VERSION_PART: cluster_version}
    if state.awaits_upgrade and state.version.is_training:
        parts["learning"] = state.learning
    return parts
