"""The cloud keys that other nodes list, for a node whose own records predate a replacement."""

from collections.abc import Collection, Sequence

from maskvote.protocol.keys import Identity, get_cloud_name, parse_node_name
from maskvote.protocol.registry import NodeRecord


class CloudKeyAttestations:
    """A provisional certificate does not prove that its command has committed, but a peer's record does.

    Cloud nodes do not lie, so one of them suffices. A few gateways may, so it takes most of them.
    """

    def __init__(self) -> None:
        self._records: dict[str, Sequence[NodeRecord]] = {}  # by sender

    def set_records(self, sender: str, clouds: Sequence[NodeRecord]) -> None:
        self._records[sender] = clouds

    def is_attested(
        self, identity: Identity, own_records: Sequence[NodeRecord], gateways: Collection[int] = ()
    ) -> bool:
        """Return whether `identity` is a cloud node's later key. `gateways` are the enrolled ones."""
        senders = [
            parse_node_name(sender)
            for sender, records in self._records.items()
            for index, (record, own) in enumerate(zip(records, own_records, strict=False))
            if identity.name == get_cloud_name(index)
            and record.generation > own.generation
            and identity.is_listed(record.generation, record.public_key)
        ]
        gateway_count = len({index for role, index in senders if role == "gateway"}.intersection(gateways))
        return any(role == "cloud" for role, _ in senders) or 2 * gateway_count > len(gateways)
