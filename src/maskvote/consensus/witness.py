"""The gateway's role in the quorum log: a Paxos acceptor that stores headers and no entries."""

import msgspec

from maskvote.consensus.storage import read_row
from maskvote.protocol.keys import KeySet, TrustAnchor, get_cloud_name, is_key_set_valid
from maskvote.protocol.log_messages import (
    Ballot,
    Header,
    SignedHeader,
    WitnessAccepted,
    WitnessConfirm,
    WitnessConfirmed,
    WitnessPing,
    WitnessRefused,
    WitnessRequest,
    is_header_valid,
)
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table

WITNESS_TABLE = "witness"


class WitnessState(msgspec.Struct, frozen=True, array_like=True):
    """`promised` has the highest ballot and the newest key set; `highest` has the highest rank.

    `is_blank`: the disk was empty, and no leader has admitted this witness since. It may have forgotten a
    promise or a header, so its answers alone decide nothing.
    """

    promised: SignedHeader
    highest: SignedHeader
    is_blank: bool = False


class Witness:
    def __init__(self, host: Host, anchor: TrustAnchor) -> None:
        self._host = host
        self._anchor = anchor
        migrate_table(host.store, WITNESS_TABLE)
        # A damaged row counts as an empty disk, until the leader admits this witness again.
        self._state: WitnessState | None = read_row(host.store, WITNESS_TABLE, 0, WitnessState)

    @property
    def highest_header(self) -> Header | None:
        return None if self._state is None else self._state.highest.header

    def repair_row(self) -> None:
        """Rewrite the stored state from memory."""
        self._host.store.delete(WITNESS_TABLE)
        if self._state is not None:
            self._host.store.put(WITNESS_TABLE, 0, msgspec.msgpack.encode(self._state))

    def handle_message(self, peer: str, message: WitnessRequest, leader: str | None = None) -> None:
        """`leader` is set if `peer` relays that node's request."""
        if isinstance(message, WitnessPing):
            self._host.send(peer, message)
            return
        ballot = message.ballot if isinstance(message, WitnessConfirm) else message.signed.header.ballot
        if (leader or peer) != get_cloud_name(ballot.node):
            self._host.counters["rejected_foreign_ballot"] += 1
        elif self._state is not None and self._is_superseded(ballot):
            self._host.send(peer, WitnessRefused(self._state.promised))
        elif isinstance(message, WitnessConfirm):
            self._host.send(peer, WitnessConfirmed(ballot, message.sequence, self._is_blank()))
        else:
            self._accept_header(peer, message.signed, message.is_admission)

    def _is_blank(self) -> bool:
        return self._state is None or self._state.is_blank

    def _is_superseded(self, ballot: Ballot) -> bool:
        return self._state is not None and ballot < self._state.promised.header.ballot

    def _accept_header(self, peer: str, signed: SignedHeader, is_admission: bool) -> None:
        signed = SignedHeader(signed.header, self._select_key_set(signed.key_set), signed.signature)
        if not is_header_valid(self._anchor, signed):
            self._host.counters["rejected_header_signature"] += 1
            return
        header = signed.header
        highest = signed
        if self._state is not None and self._state.highest.header.get_rank() > header.get_rank():
            highest = self._state.highest
        state = WitnessState(signed, highest, self._is_blank() and not is_admission)
        if state != self._state:
            self._state = state
            self._host.store.put(WITNESS_TABLE, 0, msgspec.msgpack.encode(state))
        later = highest if highest.header.index > header.index else None
        self._host.send(peer, WitnessAccepted(header.ballot, header.index, later, state.is_blank))

    def _select_key_set(self, offered: KeySet) -> KeySet:
        """Return the newest key set, so that a rotated-out key signs nothing more."""
        if self._state is None:
            return offered
        known = self._state.promised.key_set
        is_newer = offered.generation > known.generation and is_key_set_valid(self._anchor, offered)
        return offered if is_newer else known
