"""Lets a request wait until this node has every entry that was committed before the request began."""

import asyncio

from maskvote.cloud.node import CloudNode

READ_BARRIER_TIMEOUT_S = 5.0


async def pass_read_barrier(node: CloudNode, timeout_s: float = READ_BARRIER_TIMEOUT_S) -> bool:
    """Return False without a quorum; at once if the node has no leader, so that the client tries another."""
    if node.log.leader_index is None:
        return False
    outcome: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
    node.log.request_read_barrier(timeout_s, outcome.set_result)
    return await asyncio.shield(outcome)
