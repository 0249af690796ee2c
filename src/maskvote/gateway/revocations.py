"""Stores the cloud's latest revocation list, and returns it to a restore."""

from collections.abc import Sequence
from functools import partial

import msgspec

from maskvote.gateway import storage
from maskvote.protocol.byte_patches import apply_patch
from maskvote.protocol.keys import TrustAnchor
from maskvote.protocol.log_messages import Header
from maskvote.protocol.revocation_messages import RevocationsPatch, RevocationsReceipt, SignedRevocations
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table

REVOCATION_TABLE = "revocations"


def _select_witnessed_list(witnessed: Header | None, key: int, row: bytes) -> bytes | None:
    """Format 1 has one list for each log that started from the genesis. Keep that of the running log."""
    lists = msgspec.msgpack.decode(row, type=list[SignedRevocations]) if key == 0 else []
    matches = [held for held in lists if witnessed is None or held.legacy_tag == witnessed.legacy_tag]
    return msgspec.msgpack.encode(matches[-1]) if matches else None


class RevocationStore:
    """`witnessed` is the highest header that this gateway holds."""

    def __init__(self, host: Host, anchor: TrustAnchor, witnessed: Header | None) -> None:
        self._host, self._anchor = host, anchor
        migrate_table(host.store, REVOCATION_TABLE, [partial(_select_witnessed_list, witnessed)])
        self._held = storage.load_row(host, REVOCATION_TABLE, SignedRevocations)

    def store_list(self, offered: SignedRevocations, clouds: Sequence[str]) -> None:
        if not offered.is_valid(self._anchor):
            self._host.counters["rejected_invalid_certificate"] += 1
        elif self._held is None or offered.rank > self._held.rank:
            self._held = offered
            self.write_row()
            self.send_receipt(clouds)

    def apply_patch(self, cloud: str, message: RevocationsPatch, clouds: Sequence[str]) -> None:
        if self._held is not None and message.signed.rank <= self._held.rank:
            return
        content = apply_patch(b"" if self._held is None else self._held.content, message.patch)
        offered = msgspec.structs.replace(message.signed, content=content)
        if offered.is_valid(self._anchor):
            self.store_list(offered, clouds)
        else:  # Another node's list came in between. The next session starts with its receipt.
            self._host.transport.disconnect(cloud)

    def send_receipt(self, clouds: Sequence[str]) -> None:
        if self._held is not None:
            self._host.broadcast(
                clouds, RevocationsReceipt(self._held.rank, self._held.compute_content_digest())
            )

    def send_list(self, cloud: str) -> None:
        if self._held is not None:
            self._host.send(cloud, self._held)

    def write_row(self) -> None:
        storage.save_row(self._host, REVOCATION_TABLE, self._held)
