"""Version 0 as the model that sensors detect with until the first release."""

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.releases import Release


def get_detecting_release(state: ClusterState) -> Release:
    """Return the deployed release, or else version 0 with the number 0."""

    def read_initial_version() -> Release:
        record = state.get_record(0)
        assert record is not None and record.version is not None
        return Release(0, record.version.publication, model_id=record.version.model_id)

    return state.release or state.compute_cached("initial_version", [], read_initial_version)
