"""Variations of the trusted clips, for what those lack: interference and other pipe materials.

Without them, an honest vote about such a sound is an outlier or looks harmful, and the opposite vote looks
beneficial (journal/bugs/rule-silences-honest-sensors.md).
"""

import numpy as np

from maskvote.model.clips import LabelledClips
from maskvote.model.network import Floats
from maskvote.model.scaling import FeatureScaling
from maskvote.model.views import as_views
from maskvote.training.augmentation import vary_clip_materials
from maskvote.training.local_training import MAX_SHIFT
from maskvote.training.sounds import disturb_clips


def draw_benefit_clips(
    scaling: FeatureScaling, clips: LabelledClips, count: int, material_share: float, rng: np.random.Generator
) -> LabelledClips:
    """Return about `count` class-balanced `clips` with interference. The first `material_share` of them are
    on random materials."""
    classes = [np.flatnonzero(clips.labels == label) for label in np.unique(clips.labels)]
    rows = rng.permutation(np.concatenate([np.resize(rng.permutation(rows), count // 2) for rows in classes]))
    features, moved = as_views(clips.features)[rows], slice(int(material_share * len(rows)))
    features[moved] = vary_clip_materials(scaling, features[moved], rng)
    return LabelledClips(disturb_clips(scaling, features, 1.0, rng), clips.labels[rows])


def repeat_hardest_clips(clips: LabelledClips, logits: Floats, count: int) -> LabelledClips:
    """Return the `count` clips with the largest training errors, each in one row per shift of a vote."""
    rows = np.argsort(np.where(clips.labels, logits, -logits), kind="stable")[:count]
    return clips.select_rows(rows.repeat(2 * MAX_SHIFT + 1))
