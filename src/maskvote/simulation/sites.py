"""What a simulated sensor holds for its review votes."""

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.network import Floats
from maskvote.model.views import as_views
from maskvote.training.review_votes import NO_LABEL, Site


def build_site(sensor_index: int, labelled: LabelledClips, unlabelled: Floats, shared_sounds: bytes) -> Site:
    """The `labelled` clips count as later than the `unlabelled` features."""
    features = np.concatenate([as_views(part) for part in (unlabelled, labelled.features) if len(part)])
    labels = np.append(np.full(len(unlabelled), NO_LABEL), labelled.labels).astype(np.int8)
    return Site(sensor_index, features, labels, shared_sounds)
