"""The simulated holder of the fleet secret."""

from maskvote.cloud.node import CloudNode
from maskvote.cloud.state.pair_keys import add_keys, get_required_keys, list_gateways_without_keys
from maskvote.simulation.deterministic.deployment import seal_gateway_keys
from maskvote.simulation.deterministic.machine import Machine


def upload_missing_keys(cloud: Machine[CloudNode]) -> None:
    """Commit the pair keys that the gateways lack, if `cloud` leads."""
    if (node := cloud.node) is None or not cloud.is_running or not node.log.is_leader:
        return
    required = get_required_keys(node.state)
    additions = [seal_gateway_keys(required[index]) for index in list_gateways_without_keys(node.state)]

    def submit_keys() -> None:
        node.submit_change(lambda state: add_keys(state, additions), lambda _: None)

    if additions:
        cloud.scheduler.call_later(0, submit_keys, cloud.process)
