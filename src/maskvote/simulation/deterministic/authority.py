"""The simulated holder of the root key and the fleet secret."""

from collections.abc import Sequence

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.cloud.node import CloudNode
from maskvote.cloud.state.pair_keys import add_keys, get_required_keys, list_gateways_without_keys
from maskvote.cloud.state.report_keys import list_missing_report_keys
from maskvote.cloud.state.revocation_list import get_secret_ids
from maskvote.consensus.log import QuorumLog
from maskvote.protocol.incarnations import FIRST_INCARNATION, Incarnation, sign_incarnation
from maskvote.simulation.deterministic.deployment import seal_gateway_keys, seal_report_keys
from maskvote.simulation.deterministic.machine import Machine


class SimulatedAuthority:
    """`last` is the latest certificate that it has signed."""

    def __init__(self, root_key: Ed25519PrivateKey, cluster_id: bytes) -> None:
        self._root_key, self._cluster_id = root_key, cluster_id
        self.last: Incarnation | None = None

    def issue_incarnation(self, required: Incarnation, age_s: float = 0.0) -> Incarnation:
        self.last = sign_incarnation(self._root_key, self._cluster_id, required, self.last, age_s)
        return self.last

    def bootstrap_logs(self, logs: Sequence[QuorumLog]) -> None:
        boot_ids = tuple(sorted(log.boot_id for log in logs))
        incarnation = self.issue_incarnation(Incarnation(FIRST_INCARNATION, logs[0].genesis_hash, boot_ids))
        for log in logs:
            log.bootstrap(incarnation)


def upload_missing_keys(cloud: Machine[CloudNode]) -> None:
    """Commit the keys that any node lacks, if `cloud` leads."""
    if (node := cloud.node) is None or not cloud.is_running or not node.log.is_leader:
        return
    required, secret_ids = get_required_keys(node.state), get_secret_ids(node.state)
    additions = [
        seal_gateway_keys(required[index], secret_ids) for index in list_gateways_without_keys(node.state)
    ]
    key_set = node.state.topology.key_set
    additions += [
        seal_report_keys(request, key_set, secret_ids) for request in list_missing_report_keys(node.state)
    ]

    def submit_keys() -> None:
        node.submit_change(lambda state: add_keys(state, additions), lambda _: None)

    if additions:
        cloud.scheduler.call_later(0, submit_keys, cloud.process)
