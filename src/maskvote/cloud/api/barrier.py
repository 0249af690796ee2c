"""Lets a request wait until this node has every entry that was committed before the request began."""

import asyncio

from maskvote.cloud.node import CloudNode, NotLeaderError

READ_BARRIER_TIMEOUT_S, OPTIONAL_BARRIER_TIMEOUT_S = 5.0, 1.5
QUORUM_CHECK_INTERVAL_S = 0.1


class ReportsPendingError(NotLeaderError):
    """This node works on the reports that the request needs, so the client's timeout should restart."""


async def pass_read_barrier(node: CloudNode, timeout_s: float = READ_BARRIER_TIMEOUT_S) -> bool:
    """Return False without a quorum; early if the node knows that, so that the client tries another."""
    outcome: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
    node.log.request_read_barrier(timeout_s, outcome.set_result)
    while not outcome.done() and node.log.has_read_quorum:
        await asyncio.wait([outcome], timeout=QUORUM_CHECK_INTERVAL_S)
    return outcome.done() and outcome.result()


async def require_read_barrier(node: CloudNode) -> None:
    if not await pass_read_barrier(node):
        raise NotLeaderError("no quorum has confirmed that this cloud node's state is current")
