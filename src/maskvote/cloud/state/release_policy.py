"""The operator's settings for staged releases."""

import msgspec

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import Configure, StageMode

RELEASE_POLICY_PART = "release_policy"


class ReleasePolicy(msgspec.Struct, frozen=True):
    stages: StageMode = "auto"


def get_release_policy(state: ClusterState) -> ReleasePolicy:
    has_part = state.log.has_part(RELEASE_POLICY_PART)
    return state.read_part(RELEASE_POLICY_PART, ReleasePolicy) if has_part else ReleasePolicy()


def configure_release_policy(state: ClusterState, command: Configure) -> dict[str, object]:
    """Return the changed parts. `command` has a field for each one of ReleasePolicy."""
    values = {name: getattr(command, name) for name in ReleasePolicy.__struct_fields__}
    changes = {name: value for name, value in values.items() if value is not None}
    return (
        {RELEASE_POLICY_PART: msgspec.structs.replace(get_release_policy(state), **changes)}
        if changes
        else {}
    )
