"""Stores the cloud's latest revocation list, and returns it to a restore."""

from collections.abc import Sequence

import msgspec

from maskvote.gateway import storage
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.log_messages import Header
from maskvote.protocol.revocation_messages import ContinuedLineage, RevocationsReceipt, SignedRevocations
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table

REVOCATION_TABLE, CONTINUED_LINEAGE_KEY = "revocations", 1
# A log that starts again from the genesis must not displace the list of the lost one.
MAX_LINEAGE_COUNT = 4


class RevocationStore:
    """Holds one list per lineage, in the order of their arrival."""

    def __init__(self, host: Host, anchor: TrustAnchor) -> None:
        self._host, self._anchor = host, anchor
        migrate_table(host.store, REVOCATION_TABLE)
        self._held = storage.load_row(host, REVOCATION_TABLE, list[SignedRevocations]) or []
        data = storage.read_row(host, REVOCATION_TABLE, CONTINUED_LINEAGE_KEY)
        self._continued_lineage = None if data is None else msgspec.msgpack.decode(data, type=bytes)

    def store_list(self, offered: SignedRevocations, clouds: Sequence[str]) -> None:
        if not offered.is_valid(self._anchor):
            self._host.counters["rejected_invalid_certificate"] += 1
        elif all(offered.rank > held.rank for held in self._held if held.lineage == offered.lineage):
            others = [held for held in self._held if held.lineage != offered.lineage]
            self._held = [*others, offered][-MAX_LINEAGE_COUNT:]
            self._continued_lineage = None
            self.write_row()
            self.send_receipt(clouds)

    def record_header(self, previous: Header, header: Header) -> None:
        """Record that another log than that of the latest list has continued, or that this log has resumed.

        One header does not show that, since a deposed leader repeats its last. A restore's may never commit.
        """
        is_proposal = bool(header.witnesses) and not header.is_restore
        if (
            self._held
            and is_proposal
            and header.lineage == previous.lineage
            and header.index > previous.index
        ):
            lineage = None if header.lineage == self._held[-1].lineage else header.lineage
            if lineage != self._continued_lineage:
                self._continued_lineage = lineage
                self.write_row()

    def send_receipt(self, clouds: Sequence[str]) -> None:
        for held in self._held:
            self._host.broadcast(clouds, RevocationsReceipt(held.rank, held.lineage))

    def send_list(self, cloud: str) -> None:
        for held in self._held:
            self._host.send(cloud, held)
        if self._continued_lineage is not None:
            self._host.send(cloud, ContinuedLineage(self._continued_lineage))

    def write_row(self) -> None:
        storage.save_row(self._host, REVOCATION_TABLE, self._held or None)
        storage.save_row(self._host, REVOCATION_TABLE, self._continued_lineage, CONTINUED_LINEAGE_KEY)
