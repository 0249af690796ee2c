"""The interface of a synthetic signal family."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

ABSENT = "none"


@dataclass(frozen=True)
class ClipContents:
    """What each clip contains, by name. Each field is str[clip_count], with ABSENT where there is nothing."""

    leak_kinds: NDArray[np.str_]
    sounds: NDArray[np.str_]
    artifacts: NDArray[np.str_]

    def __len__(self) -> int:
        return len(self.leak_kinds)


def concatenate_contents(parts: Sequence[ClipContents]) -> ClipContents:
    return ClipContents(
        np.concatenate([part.leak_kinds for part in parts]),
        np.concatenate([part.sounds for part in parts]),
        np.concatenate([part.artifacts for part in parts]),
    )


def remove_interference(contents: ClipContents) -> ClipContents:
    """Return the same leaks without sounds or artifacts, as an attended survey records them."""
    absent = np.full(len(contents), ABSENT)
    return ClipContents(contents.leak_kinds, absent, absent)


class SensorSite(Protocol):
    """The fixed acoustic conditions of one sensor."""

    def draw_labels(self, rng: np.random.Generator, clip_count: int) -> NDArray[np.bool_]:
        """Return the training labels bool[clip_count], True for a leak, with the family's label skew."""

    def generate_clips(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> NDArray[np.float32]:
        """Return one waveform per label, float32[len(labels), sample_count], within [-1, 1]."""


@runtime_checkable
class AnnotatedSite(SensorSite, Protocol):
    """A site that names the contents of its clips, so that results can be broken down by them."""

    def draw_contents(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> ClipContents:
        """Return the contents of one clip per label."""

    def render_clips(self, rng: np.random.Generator, contents: ClipContents) -> NDArray[np.float32]:
        """Return the waveforms float32[len(contents), sample_count] of `contents`."""

    def draw_reported_labels(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return the true `labels` with the errors of the utility's records."""


@runtime_checkable
class SurveyedSite(AnnotatedSite, Protocol):
    """A site whose trusted clips have other leaks than its sensor's clips."""

    def draw_survey_contents(self, rng: np.random.Generator, labels: NDArray[np.bool_]) -> ClipContents:
        """Return the contents of one trusted clip per label."""


def draw_trusted_contents(
    site: AnnotatedSite, rng: np.random.Generator, labels: NDArray[np.bool_]
) -> ClipContents:
    if isinstance(site, SurveyedSite):
        return site.draw_survey_contents(rng, labels)
    return remove_interference(site.draw_contents(rng, labels))


class DistrictSite(Protocol):
    """The conditions that the sensors of one district share."""

    @property
    def material(self) -> str:
        """Name of the pipe material, one of the family's MATERIALS."""

    def create_sensor(self, rng: np.random.Generator) -> SensorSite:
        """Draw the site of one sensor."""


class SignalFamily(Protocol):
    """A module that generates waveforms."""

    SAMPLE_RATE_HZ: int
    MATERIALS: tuple[str, ...]

    def create_district(self, rng: np.random.Generator, material: str) -> DistrictSite:
        """Draw the site of one district whose pipes are of `material`."""
