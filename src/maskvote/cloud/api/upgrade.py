"""The API's view of an upgrade: each node's release, and the cluster version."""

import asyncio
from typing import Literal

import msgspec
from aiohttp import web

from maskvote.cloud.node import CloudNode
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name, get_gateway_name
from maskvote.runtime.redial_backoff import MAX_REDIAL_DELAY_S

# A node that has just lost its session is back within this time, so it is not taken for absent.
REDIAL_GRACE_S = 2.5 * MAX_REDIAL_DELAY_S

UpgradeState = Literal["upgraded", "old", "incompatible", "absent"]


class UpgradeRow(msgspec.Struct, frozen=True):
    """An `old` node works, and prevents `finalize`. An `incompatible` one is refused until it is upgraded.

    `release` is the latest that the answering node has seen since its start.
    """

    node: str
    state: UpgradeState
    release: str | None


class UpgradeStatus(msgspec.Struct, frozen=True):
    """The view of `node`. The latest release on a connected cloud node speaks `highest_cluster_version`.

    `cluster_version` is the active one. The upgrade is finalized if the two are equal.
    """

    node: str
    cluster_version: int
    highest_cluster_version: int
    is_finalized: bool
    nodes: list[UpgradeRow]


def describe_upgrade(node: CloudNode) -> UpgradeStatus:
    versions, own_name = node.host.versions, get_cloud_name(node.index)
    clouds = list(map(get_cloud_name, range(CLOUD_NODE_COUNT)))
    names = [*clouds, *map(get_gateway_name, node.state.topology.list_enrolled_gateways())]
    connected = {name for name in names if name == own_name or node.get_peer_identity(name)}
    highest_version = max(map(versions.get_highest_version, connected.intersection(clouds)))

    def describe_node(name: str) -> UpgradeRow:
        state: UpgradeState = "incompatible" if versions.is_incompatible(name) else "absent"
        if name in connected:
            state = "old" if versions.get_highest_version(name) < highest_version else "upgraded"
        return UpgradeRow(name, state, versions.release if name == own_name else versions.get_release(name))

    active_version, rows = node.state.cluster_version, list(map(describe_node, names))
    return UpgradeStatus(own_name, active_version, highest_version, active_version == highest_version, rows)


async def get_upgrade(node: CloudNode, _: web.Request) -> UpgradeStatus:
    return describe_upgrade(node)


async def wait_for_redials(node: CloudNode) -> None:
    if any(row.state == "absent" for row in describe_upgrade(node).nodes):
        await asyncio.sleep(REDIAL_GRACE_S)
