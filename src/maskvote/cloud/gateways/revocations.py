"""Builds the revocation list of the committed state, and brings each gateway's copy up to it."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from maskvote.cloud.gateways.gateway_session import GatewaySession
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.enrollments import compute_name_hash
from maskvote.cloud.state.operators import OPERATIONS_PART, Operations
from maskvote.cloud.state.revocation_codec import encode_revocations
from maskvote.cloud.state.revocation_list import (
    MAX_REVOKED_NAME_COUNT,
    RevocationList,
    get_enrollments,
    get_inherited_revocations,
    summarize_fingerprints,
)
from maskvote.cloud.state.trusted_clips import list_exposed_fingerprints
from maskvote.protocol.byte_patches import create_patch, measure_patch
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.registry import NodeRecord
from maskvote.protocol.revocation_messages import (
    Rank,
    RevocationsPatch,
    RevocationsReceipt,
    SignedRevocations,
)
from maskvote.runtime.credentials import Credentials
from maskvote.runtime.host import Host

NO_RANK = (0, 0)
NO_RECEIPT = RevocationsReceipt(NO_RANK, b"")
PATCH_BASE_COUNT = 16  # A gateway with an earlier list gets the whole one.


def _hash_revoked_names(state: ClusterState, inherited: RevocationList) -> tuple[list[bytes], int]:
    """Return `revoked_name_hashes` and `first_hashed_index`. Every backup has the sensors of `init`."""
    fleet, enrollments = state.next_fleet, get_enrollments(state)
    first_index = enrollments[0].start if enrollments else fleet.sensor_count
    indexes = first_index + np.flatnonzero(fleet.get_revoked()[first_index:])
    if len(indexes) > MAX_REVOKED_NAME_COUNT:
        indexes = indexes[-MAX_REVOKED_NAME_COUNT:]
        first_index = int(indexes[0])
    if inherited.first_hashed_index > fleet.sensor_count:
        first_index = inherited.first_hashed_index
    names = state.sensor_names if len(indexes) else []
    return [
        *inherited.revoked_name_hashes,
        *(compute_name_hash(names[index]) for index in indexes),
    ], first_index


def build_revocations(state: ClusterState) -> RevocationList:
    """It keeps what the last restore inherited, until an enrollment takes those sensors' indexes."""
    fleet, inherited = state.next_fleet, get_inherited_revocations(state)
    revoked = np.concatenate([fleet.get_revoked(), inherited.get_revoked()[fleet.sensor_count :]])
    lost_enrollments = [  # The rest of one that is partly taken matches no names any more.
        entry._replace(start=max(entry.start, fleet.sensor_count))
        for entry in inherited.enrollments
        if entry.stop > fleet.sensor_count
    ]
    name_hashes, first_hashed_index = _hash_revoked_names(state, inherited)
    summaries = summarize_fingerprints(list_exposed_fingerprints(state))
    return RevocationList(
        operators=state.read_part(OPERATIONS_PART, Operations).operators,
        gateways=state.topology.gateways,
        revoked_sensors=np.packbits(revoked).tobytes(),
        key_generations=fleet.key_generations + inherited.key_generations[len(fleet.key_generations) :],
        enrollments=get_enrollments(state) + lost_enrollments,
        exposed_clips=np.unique(np.concatenate([summaries, inherited.get_exposed_clips()]), axis=0).tobytes(),
        revoked_name_hashes=name_hashes,
        first_hashed_index=first_hashed_index,
        unknown_indexes=inherited.unknown_indexes,
        reinstated_name_hashes=inherited.reinstated_name_hashes,
        first_named_index=inherited.first_named_index,
        rotated_indexes=inherited.rotated_indexes,
    )


class _Departure(NamedTuple):
    """The published list and the gateway's own at the end of its last session."""

    published_rank: Rank
    held_rank: Rank


class RevocationPublisher:
    """Brings each gateway's list up to the committed state. `sessions` has the connected gateways."""

    def __init__(
        self,
        host: Host,
        credentials: Credentials,
        state: ClusterState,
        sessions: Mapping[int, GatewaySession],
        genesis_gateways: Sequence[NodeRecord],
    ) -> None:
        self._genesis_gateways = genesis_gateways
        self._host, self._credentials, self._state, self._sessions = host, credentials, state, sessions
        self._public_key = credentials.signing_key.public_key().public_bytes_raw()
        self._held_ranks: dict[int, Rank] = {}  # by gateway
        self._latest: dict[int, RevocationsReceipt] = {}  # by gateway: its list, or one in transit to it
        self._departures: dict[int, _Departure] = {}  # by gateway
        self._signed: SignedRevocations | None = None
        self._receipt = NO_RECEIPT  # of `_signed`
        self._contents: dict[bytes, bytes] = {}  # of the recent lists, by digest
        self._messages: dict[bytes, RevocationsPatch | SignedRevocations] = {}  # by the base's digest
        self._published_rank = NO_RANK

    def handle_receipt(self, gateway: int, receipt: RevocationsReceipt) -> None:
        self._held_ranks[gateway] = receipt.rank
        if receipt.rank >= self._latest.get(gateway, NO_RECEIPT).rank:
            self._latest[gateway] = receipt
        if receipt.rank == self._get_rank():
            self._sign_list()  # A follower thus has the base for a patch, should it lead next.

    def handle_disconnect(self, gateway: int) -> None:
        self._departures[gateway] = _Departure(self._published_rank, self._held_ranks.pop(gateway, NO_RANK))
        self._latest.pop(gateway, None)

    def publish_list(self) -> None:
        """Call after each commit or change of leadership."""
        if (rank := self._get_publishable_rank()) != self._published_rank:
            self._published_rank = rank
            for gateway in self._sessions:
                self.update_gateway(gateway)

    def update_gateway(self, gateway: int) -> None:
        """A session's receipt precedes its first state, so a gateway without a state may hold the list."""
        latest = self._latest.get(gateway, NO_RECEIPT)
        if self._sessions[gateway].state is not None and latest.rank < self._published_rank:
            self._host.send(get_gateway_name(gateway), self._build_message(latest.content_digest))
            self._latest[gateway] = self._receipt

    def is_list_stored(self) -> bool:
        """Whether a restore would find the list, or else every gateway that was connected since has it.

        The second holds after a command that costs the quorum, such as the replacement of a gateway's key.
        """
        rank, quorum_size = self._get_rank(), self._state.quorum_size
        held = {
            index: item.held_rank for index, item in self._departures.items() if item.published_rank == rank
        }
        held |= {index: self._held_ranks.get(index, NO_RANK) for index in self._sessions}
        ranks = [held[index] for index in self._state.topology.list_enrolled_gateways() if index in held]
        # No session at all is no evidence, unless the command may have replaced the only gateway.
        required_count = min(quorum_size, max(len(ranks), int(quorum_size > 1)))
        return sum(held_rank >= rank for held_rank in ranks) >= required_count or not self._is_key_enrolled()

    def _get_rank(self) -> Rank:
        index = self._state.read_part(OPERATIONS_PART, Operations).get_revocation_index()
        return self._state.topology.key_set.generation, index

    def _is_key_enrolled(self) -> bool:
        return self._state.topology.key_set.public_keys[self._credentials.index] == self._public_key

    def _get_publishable_rank(self) -> Rank:
        """Without a leader every node publishes, since the command may have cost the quorum."""
        is_responsible = self._state.log.leader_index in (None, self._credentials.index)
        return self._get_rank() if is_responsible and self._is_key_enrolled() else NO_RANK

    def _build_message(self, base_digest: bytes) -> RevocationsPatch | SignedRevocations:
        signed = self._sign_list()
        if (base := self._contents.get(base_digest)) is None:
            return signed
        if base_digest not in self._messages:
            patch = RevocationsPatch(
                msgspec.structs.replace(signed, content=b""), create_patch(base, signed.content)
            )
            self._messages[base_digest] = (
                patch if measure_patch(patch.patch) < len(signed.content) else signed
            )
        return self._messages[base_digest]

    def _sign_list(self) -> SignedRevocations:
        if self._signed is None or self._signed.rank != self._get_rank():
            rank, credentials = self._get_rank(), self._credentials
            unsigned = SignedRevocations(
                rank[1],
                encode_revocations(build_revocations(self._state), self._genesis_gateways),
                self._state.topology.key_set,
                credentials.index,
            )
            signature = credentials.signing_key.sign(
                unsigned.get_signed_content(credentials.anchor.cluster_id)
            )
            self._signed = msgspec.structs.replace(unsigned, signature=signature)
            self._receipt, self._messages = RevocationsReceipt(rank, unsigned.compute_content_digest()), {}
            self._contents = dict(list(self._contents.items())[1 - PATCH_BASE_COUNT :])
            self._contents[self._receipt.content_digest] = unsigned.content
        return self._signed
