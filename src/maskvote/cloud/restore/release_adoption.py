"""While a restored log has no release to serve, the leader commits the one that the fleet still runs."""

from collections.abc import Iterable, Mapping
from functools import partial

import msgspec

from maskvote.cloud.gateways.gateway_session import GatewaySession
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.rounds.releaser import StaleResultError
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.release_state import Candidate
from maskvote.cloud.state.version_change import build_version_change
from maskvote.protocol.backhaul_messages import ReleaseRequest
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.registry import get_quorum_size
from maskvote.protocol.releases import CertifiedRelease, Release, is_release_certificate_valid
from maskvote.runtime.host import Host

# A gateway that reports a later release and never sends it delays the adoption by this long.
OFFER_TIMEOUT_S, POLL_INTERVAL_S = 60.0, 0.5


def _is_release_lost(state: ClusterState, number: int) -> bool:
    """Whether a restore discarded release `number`, and no other has replaced it."""
    deployed_number = state.release.number if state.release else 0
    return deployed_number < number < state.releases.min_number


def _build_adoption(release: Release, has_lost_stage: bool, now_s: float, state: ClusterState) -> Change:
    """The release keeps its number, so no sensor downloads it again, and an older one displaces none.

    Only with `has_lost_stage` does it get a new one, which takes the lost stage's release from its sample.
    """
    if not _is_release_lost(state, release.number):
        raise StaleResultError
    releases, indexes = state.releases, state.releases.entry_indexes | {release.number: state.log.next_index}
    if releases.unapproved is not None and releases.unapproved.release.number == release.number:
        releases = msgspec.structs.replace(releases, unapproved=None, note="")
    # `retrain` starts from the source, and the restored version may have unreviewed labelled rounds.
    deployed = Candidate(release, (state.find_retained_version(release.number) or release).publication)
    if has_lost_stage:
        parts = build_version_change(state, now_s, has_release=True).parts
        renumbered = deployed.replace_number(state.version.number + 1)
        return Change({**parts, "releases": releases.deploy_candidate(renumbered, state.log.next_index)})
    return Change({"releases": msgspec.structs.replace(releases, deployed=deployed, entry_indexes=indexes)})


class ReleaseAdopter:
    def __init__(
        self,
        host: Host,
        anchor: TrustAnchor,
        state: ClusterState,
        proposer: Proposer,
        sessions: Mapping[int, GatewaySession],
    ) -> None:
        self._host, self._anchor, self._state, self._proposer = host, anchor, state, proposer
        self._offers: dict[int, Release] = {}  # by gateway
        self._overtaken_numbers: set[int] = set()  # of offered releases that a staged one has followed
        self._pending_numbers: set[int] = set()  # Every gateway offers the same release.
        self._sessions, self._rejected_gateways = sessions, set[int]()

    def request_releases(self, sessions: Iterable[GatewaySession]) -> None:
        state = self._state
        for session in sessions if state.log.is_leader and state.releases.min_number else ():
            if (key := session.state and session.state.release_key) and _is_release_lost(state, key[0]):
                self._host.send(session.name, ReleaseRequest())

    def handle_offer(self, gateway: int, offered: CertifiedRelease, staged_number: int = 0) -> None:
        state = self._state
        if not (state.log.is_leader and _is_release_lost(state, offered.release.number)):
            return
        self._offers[gateway] = offered.release
        if is_release_certificate_valid(self._anchor, offered) and self._was_committed(offered):
            self._rejected_gateways.discard(gateway)
            if staged_number > offered.release.number:
                self._overtaken_numbers.add(offered.release.number)
            if offered.release.number not in self._pending_numbers:
                self._pending_numbers.add(offered.release.number)
                self._adopt_release(offered.release, self._host.clock.get_time_s() + OFFER_TIMEOUT_S)
        else:
            self._rejected_gateways.add(gateway)
            self._host.counters["rejected_release_offer"] += 1

    def _adopt_release(self, release: Release, deadline_s: float) -> None:
        """Wait for any later one, which a gateway may have held before it lost its disk."""
        if not (self._state.log.is_leader and _is_release_lost(self._state, release.number)):
            self._pending_numbers.discard(release.number)
        elif self._host.clock.get_time_s() < deadline_s and self._may_get_later_release(release.number):
            self._host.clock.call_later(POLL_INTERVAL_S, partial(self._adopt_release, release, deadline_s))
        else:
            has_lost_stage = release.number in self._overtaken_numbers
            build = partial(_build_adoption, release, has_lost_stage, self._host.schedule_clock.get_time_s())
            self._proposer.submit_change(build, lambda _: self._pending_numbers.discard(release.number))

    def _may_get_later_release(self, number: int) -> bool:
        return any(
            session.state is None or (session.state.release_key or (0,))[0] > number
            for gateway, session in self._sessions.items()
            if gateway not in self._rejected_gateways
        )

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
