"""What the attackers know in one round."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.reference_vectors import ReferenceVectors, compute_reference_vectors
from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.mask import Publication
from maskvote.model.settings import TrainingSettings
from maskvote.simulation.fleet_data import FleetData, draw_true_labels
from maskvote.simulation.scenario import Attack
from maskvote.training.local_training import compute_margins

POOLED_SENSOR_COUNT = 48

Votes = NDArray[np.float32]


@dataclass(frozen=True)
class AttackView:
    """The whole fleet's clips, and every honest expected vote.

    `own` float32[a, V] is what the `sensor_indexes` would vote honestly; `honest` float32[h, V], h > 0,
    belongs to the `honest_indexes`. `drift` float32[V] is the committed drift, if the attack avoids it.
    `site_features` has the features of some sensors' synthetic clips, which then need not be generated.
    """

    attack: Attack
    round_number: int
    settings: TrainingSettings
    publication: Publication
    fleet: FleetData
    sensor_indexes: NDArray[np.int64]
    own: Votes
    honest_indexes: NDArray[np.int64]
    honest: Votes
    rng: np.random.Generator
    drift: Votes | None = None
    site_features: Mapping[int, NDArray[np.float32]] = field(default_factory=dict)

    @cached_property
    def references(self) -> ReferenceVectors:
        """What the cloud derives from the trusted clips, secret ones included."""
        return compute_reference_vectors(RuleConfig(), self.settings, self.publication, self.fleet.trusted)

    def mark_target_sensors(self) -> NDArray[np.bool_]:
        """Return bool[N]: the sensors on the target material, by default the first in alphabetical order."""
        materials = np.array(self.fleet.district_materials)
        target = self.attack.target_material or min(self.fleet.district_materials)
        return np.asarray(materials == target)[self.fleet.sensor_districts]

    def get_site_labels(self, sensor_index: int) -> NDArray[np.bool_]:
        """Return the labels of load_site_clips, without generating any synthetic clip."""
        fleet = self.fleet
        if fleet.source is None:
            return self.load_site_clips(sensor_index).labels
        if fleet.unlabelled_counts[sensor_index]:
            return draw_true_labels(fleet.source, sensor_index)
        return fleet.get_train_labels(sensor_index)

    def load_site_clips(self, sensor_index: int) -> LabelledClips:
        """Return all clips of a sensor. Attackers know the true labels of unlabelled synthetic clips, and
        label recordings with the current version."""
        fleet = self.fleet
        if sensor_index in self.site_features:
            return LabelledClips(self.site_features[sensor_index], self.get_site_labels(sensor_index))
        if not fleet.unlabelled_counts[sensor_index]:
            return fleet.train[sensor_index]
        features = fleet.unlabelled[sensor_index]
        if fleet.source is not None:
            return LabelledClips(features, draw_true_labels(fleet.source, sensor_index))
        labels = compute_margins(self.settings, self.publication, features) > 0
        return concatenate_clips([LabelledClips(features, labels), fleet.train[sensor_index]])

    def pool_clips(self, sensor_indexes: NDArray[np.int64]) -> LabelledClips:
        return concatenate_clips(list(map(self.load_site_clips, select_pool(sensor_indexes).tolist())))

    def remove_probed_harm(self, votes: Votes) -> Votes:
        """Return `votes` [a, V] without harm on the benefit probes of the gateways and of the cloud."""
        references = self.references
        for probe in (references.shared_vote, references.trusted_vote, references.varied_vote) * 3:
            harms = np.minimum(votes @ probe, 0) / (probe @ probe + 1e-20)
            votes = np.asarray(votes - np.outer(harms, probe), np.float32)
        return votes


def select_pool(sensor_indexes: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return at most POOLED_SENSOR_COUNT of `sensor_indexes`, evenly spaced."""
    return sensor_indexes[:: max(1, -(-len(sensor_indexes) // POOLED_SENSOR_COUNT))]
