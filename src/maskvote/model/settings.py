"""The parameters of a training run that every node shares."""

from functools import cached_property
from itertools import pairwise
from typing import Any, Literal

import msgspec
import numpy as np

from maskvote.errors import InputError
from maskvote.model.clips import LabelledClips, list_training_rows
from maskvote.model.scaling import INPUT_COUNT, FeatureScaling, fit_scaling

DEFAULT_ROUND_COUNT = 20
KERNEL_SIZE = 3
BIAS_ROW_COUNT = 2  # a mask reaches further in its frozen weight's sign, so one row would limit the bias
SHARED_CLIPS_PER_CLASS = 1
CALIBRATION_CLIP_COUNT = 32
# Overrides for create_settings that give a network of a few dozen weights, for protocol tests.
TINY_NETWORK: dict[str, Any] = {"channel_counts": (2,), "hidden_count": 2, "pretraining_step_count": 0}

Rule = Literal["robust", "mean"]


class TrainingSettings(msgspec.Struct, frozen=True, cache_hash=True, dict=True):
    """Fixed for the lifetime of a cluster, except `round_count`."""

    seed: int
    scaling: FeatureScaling
    calibration_features: bytes  # float16[clip count, FEATURE_COUNT]: trusted clips that define the whitening
    round_count: int = DEFAULT_ROUND_COUNT
    rule: Rule = "robust"
    stops_on_convergence: bool = True
    channel_counts: tuple[int, ...] = (24, 16, 16, 16)  # the patch layer, then the convolutions
    hidden_count: int = 16
    group_count: int = 2  # a vote covers one of this many disjoint groups of weights
    learning_rate: float = 0.065  # peak RMS change of a kept share per round
    pretraining_step_count: int = 400

    @property
    def layer_shapes(self) -> list[tuple[int, int]]:
        """(row count, column count) of each layer; the last BIAS_ROW_COUNT rows multiply a constant 1."""
        shapes = [(INPUT_COUNT, self.channel_counts[0])]
        shapes += [(KERNEL_SIZE * rows, columns) for rows, columns in pairwise(self.channel_counts)]
        shapes += [(self.channel_counts[-1], self.hidden_count), (self.hidden_count, 1)]
        return [(rows + BIAS_ROW_COUNT, columns) for rows, columns in shapes]

    @cached_property
    def weight_count(self) -> int:
        return sum(rows * columns for rows, columns in self.layer_shapes)

    @cached_property
    def vote_size_bytes(self) -> int:
        return -(-self.weight_count // (8 * self.group_count))


def _select_from_each_class(clips: LabelledClips, count_per_class: int, part_index: int) -> LabelledClips:
    """Return up to `count_per_class` evenly spaced clips of each class; `part_index` rotates the choice."""
    selected = []
    for label in (True, False):
        rows = np.flatnonzero(clips.labels == label)
        positions = np.linspace(0, len(rows), min(count_per_class, len(rows)), endpoint=False).astype(np.intp)
        selected.append(rows[(positions + part_index) % max(1, len(rows))])
    return clips.select_rows(np.concatenate(selected))


def create_settings(
    trusted: LabelledClips,
    seed: int,
    round_count: int = DEFAULT_ROUND_COUNT,
    rule: Rule = "robust",
    **overrides: Any,
) -> TrainingSettings:
    """Fit the feature scaling on `trusted`; `overrides` replace fields of TrainingSettings."""
    leak_count = int(trusted.labels.sum())
    if not 0 < leak_count < len(trusted):
        raise InputError(
            f"the trusted clips have {leak_count} leak and {len(trusted) - leak_count} no_leak labels; "
            "expected at least 1 of each"
        )
    if round_count < 1:
        raise InputError(f"round_count is {round_count}, expected at least 1")
    calibration = _select_from_each_class(select_enrollment_clips(trusted), CALIBRATION_CLIP_COUNT // 2, 0)
    scaling = fit_scaling(trusted.features)
    return TrainingSettings(
        seed % 2**63, scaling, calibration.features.astype("<f2").tobytes(), round_count, rule, **overrides
    )


def select_enrollment_clips(trusted: LabelledClips) -> LabelledClips:
    """Return the trusted clips that every sensor receives. The others stay in the cloud, because attackers
    who know them can shape their votes to keep their reputation."""
    return trusted.select_rows(list_training_rows(trusted))


def select_substitute_clips(enrollment_clips: LabelledClips, sensor_index: int) -> LabelledClips:
    """Return the clips that a sensor trains on in place of a class that it has no clip of."""
    return _select_from_each_class(enrollment_clips, SHARED_CLIPS_PER_CLASS, sensor_index)


def select_shared_clips(trusted: LabelledClips, sensor_index: int) -> LabelledClips:
    """Return the substitute clips of a sensor that is enrolled with `trusted`."""
    return select_substitute_clips(select_enrollment_clips(trusted), sensor_index)
