"""The operator's settings for staged releases and unattended retraining."""

import msgspec

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import Configure, StageMode

RELEASE_POLICY_PART = "release_policy"


class ReleasePolicy(msgspec.Struct, frozen=True):
    """Retraining is off by default, since a schedule costs battery. 0 turns an interval or a count off.

    `retrain_labelled_sensors` counts the sensors whose imported labels have changed since the last `retrain`.
    """

    stages: StageMode = "auto"
    retrain_interval_days: float = 0.0
    retrain_labelled_sensors: int = 0
    retrains_on_drift: bool = False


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
