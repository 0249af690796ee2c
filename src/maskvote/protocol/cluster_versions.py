"""Cluster versions: the sets of formats that nodes exchange and store (journal/cluster-version.md).

A release speaks its own version and the one before. Each session uses the highest that both ends speak. The
log holds the active version, which only `maskvote upgrade finalize` raises.
"""

from typing import Annotated

import msgspec

CLUSTER_VERSION = 6
# The version of every log that has no record of its own, and the only release that speaks nothing later.
UNRECORDED_CLUSTER_VERSION, UNRECORDED_RELEASE = 5, "0.5.0"
# Below this version, no round closes and no two cloud nodes keep a session.
FIRST_ROLLING_VERSION = 6


def get_alpn_protocol(cluster_version: int) -> str:
    """The protocols are two ahead, because they were numbered before the cluster versions."""
    return f"maskvote/{cluster_version + 2}"


def list_spoken_versions(highest_version: int) -> list[int]:
    """Return the versions of a release, the preferred one first."""
    return [highest_version, highest_version - 1]


class ReleaseNotice(msgspec.Struct, frozen=True, array_like=True, tag=127):
    """The first message to a cloud node, in a session from FIRST_ROLLING_VERSION on."""

    release: Annotated[str, msgspec.Meta(pattern=r"\A[0-9A-Za-z.!+-]{1,40}\Z")]
    highest_version: Annotated[int, msgspec.Meta(ge=0, lt=2**16)]
