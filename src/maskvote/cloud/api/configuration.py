"""The settings that an operator can change, as the API reports them."""

from maskvote.cloud.api import views
from maskvote.cloud.state import ClusterState
from maskvote.model.clips import list_training_rows


def describe_configuration(state: ClusterState) -> views.Configuration:
    trusted = state.trusted
    return views.Configuration(
        feature_version=state.parameters.settings.scaling.feature_version,
        trusted_clips=len(trusted),
        secret_clips=len(trusted) - len(list_training_rows(trusted)),
    )
