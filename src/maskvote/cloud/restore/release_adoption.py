"""While a restored log has no release to serve, the leader commits the one that the fleet still runs."""

from collections.abc import Iterable
from functools import partial

import msgspec

from maskvote.cloud.gateways.gateway_session import GatewaySession
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.rounds.releaser import StaleResultError
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.release_state import Candidate
from maskvote.protocol.backhaul_messages import ReleaseRequest
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.registry import get_quorum_size
from maskvote.protocol.releases import CertifiedRelease, Release, is_release_certificate_valid
from maskvote.runtime.host import Host


def _is_release_lost(state: ClusterState, number: int) -> bool:
    """Whether a restore discarded release `number`, and no other has replaced it."""
    deployed_number = state.release.number if state.release else 0
    return deployed_number < number < state.releases.min_number


def _build_adoption(release: Release, state: ClusterState) -> Change:
    """The release keeps its number, so no sensor downloads it again, and an older one displaces none."""
    if not _is_release_lost(state, release.number):
        raise StaleResultError
    releases, indexes = state.releases, state.releases.entry_indexes | {release.number: state.log.next_index}
    if releases.unapproved is not None and releases.unapproved.release.number == release.number:
        releases = msgspec.structs.replace(releases, unapproved=None, note="")
    deployed = Candidate(release, (state.find_retained_version(release.number) or state.version).publication)
    return Change({"releases": msgspec.structs.replace(releases, deployed=deployed, entry_indexes=indexes)})


class ReleaseAdopter:
    def __init__(self, host: Host, anchor: TrustAnchor, state: ClusterState, proposer: Proposer) -> None:
        self._host, self._anchor, self._state, self._proposer = host, anchor, state, proposer
        self._offers: dict[int, Release] = {}  # by gateway

    def request_releases(self, sessions: Iterable[GatewaySession]) -> None:
        state = self._state
        for session in sessions if state.log.is_leader and state.releases.min_number else ():
            if (key := session.state and session.state.release_key) and _is_release_lost(state, key[0]):
                self._host.send(session.name, ReleaseRequest())

    def handle_offer(self, gateway: int, offered: CertifiedRelease) -> None:
        state = self._state
        if not (state.log.is_leader and _is_release_lost(state, offered.release.number)):
            return
        self._offers[gateway] = offered.release
        if is_release_certificate_valid(self._anchor, offered) and self._was_committed(offered):
            self._proposer.submit_change(partial(_build_adoption, offered.release), lambda _: None)
        else:
            self._host.counters["rejected_release_offer"] += 1

    def _was_committed(self, offered: CertifiedRelease) -> bool:
        """A replaced key may be stolen, so its signature needs an enrolled key's, or a quorum of gateways."""
        topology, key_set = self._state.topology, offered.key_set
        enrolled = topology.list_enrolled_gateways()
        return (
            key_set.generation >= topology.key_set.generation
            or any(
                key_set.public_keys[i] in topology.key_set.public_keys for i in offered.certificate.signers
            )
            or sum(self._offers.get(i) == offered.release for i in enrolled) >= get_quorum_size(len(enrolled))
        )
