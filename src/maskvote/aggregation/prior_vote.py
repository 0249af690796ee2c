"""The shared clips' own vote, which is the Beta prior of a review round, and of a round with few voters.

No probe separates all harmful votes from honest votes on unfamiliar pipes. The prior reverses what either
does to the sounds that the trusted clips cover, so the probes need to remove only clear harm
(journal/bugs/few-labelled-sensors.md). It uses no secret clip, since the gate and the reported accuracy need
clips that no version was trained on.
"""

import numpy as np

from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.mask import Publication
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
from maskvote.training.augmentation import shift_views
from maskvote.training.local_training import compute_expected_votes
from maskvote.training.pretraining import MAX_SHIFT, STREET_SOUND_SHARE, augment_clips

BATCH_COUNT, BATCH_SIZE = 16, 16
MATERIAL_SHARE = 0.7  # on the clips' own materials alone, the prior would undo what votes teach about others
# Review votes have inferred labels, so there the prior keeps false alarms from confirming themselves.
REVIEW_MATERIAL_SHARE = 0.2


def draw_prior_clips(
    settings: TrainingSettings,
    publication: Publication,
    trusted: LabelledClips,
    material_share: float = 0.0,
    street_share: float = 0.0,
) -> LabelledClips:
    """Return BATCH_COUNT * BATCH_SIZE augmented shared clips, whose labels alternate."""
    rng, shared_rows = np.random.default_rng(publication.step), list_training_rows(trusted)
    labels = trusted.labels[shared_rows]
    classes = [shared_rows[labels == label] for label in np.unique(labels)]
    size = BATCH_COUNT * BATCH_SIZE // len(classes)
    clips = trusted.select_rows(
        np.column_stack([np.resize(rng.permutation(rows), size) for rows in classes]).ravel()
    )
    noise = shift_views(settings.scaling, clips.features[~clips.labels], publication.step, MAX_SHIFT)
    features = augment_clips(
        settings.scaling, clips.features, noise, publication.step, material_share, rng, street_share
    )
    return LabelledClips(features, clips.labels)


def compute_prior_vote(
    settings: TrainingSettings, publication: Publication, trusted: LabelledClips, is_review: bool = False
) -> Floats:
    """Return float32[V]: the mean expected vote on class-balanced batches of augmented shared clips."""
    material_share, street_share = (
        (REVIEW_MATERIAL_SHARE, STREET_SOUND_SHARE) if is_review else (MATERIAL_SHARE, 0)
    )
    clips = draw_prior_clips(settings, publication, trusted, material_share, street_share)
    batches = [clips.select_rows(rows) for rows in np.split(np.arange(len(clips)), BATCH_COUNT)]
    return np.asarray(compute_expected_votes(settings, publication, batches).mean(axis=0))
