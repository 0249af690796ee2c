"""A sensor's vote in either kind of round, for `maskvote sensor` and the simulator's sensors alike."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips, decode_clips
from maskvote.model.network import Floats
from maskvote.model.phases import PhaseKind
from maskvote.model.settings import select_substitute_clips
from maskvote.protocol.versions import Version
from maskvote.protocol.votes import append_statistic
from maskvote.release.threshold import compute_threshold_statistic
from maskvote.sensor.config import Enrollment
from maskvote.sensor.review_inputs import ReviewInputs
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.review_votes import NO_LABEL, Site, compute_review_vote, list_reviewed_rows
from maskvote.training.shared_sounds import SOUND_GROUP_COUNT, select_shared_sounds
from maskvote.training.vote import encode_vote

MAX_VOTE_CLIPS_PER_CLASS = 256


class LocalVote(NamedTuple):
    """`expected` is float32[V]. `statistic` is None unless it is asked for. `rows` are the clips used."""

    expected: Floats
    statistic: float | None
    rows: NDArray[np.intp]


class VoteComputer:
    """A sensor's `features` are those of all its clips, oldest first. `labels` are as in Site."""

    def __init__(self, enrollment: Enrollment) -> None:
        self._settings, self._enrollment_clips = (
            enrollment.parameters.settings,
            decode_clips(enrollment.shared_clips),
        )
        self._clip_groups: dict[int, bytes] = {}

    def has_enough_clips(self, labels: NDArray[np.int8], kind: PhaseKind) -> bool:
        """A vote on fewer would reveal too much of each."""
        clip_count = int(np.count_nonzero(labels != NO_LABEL)) if kind.needs_labels else len(labels)
        return clip_count >= self._settings.min_vote_clip_count

    def compute_vote(
        self,
        sensor_index: int,
        version: Version,
        review: ReviewInputs,
        features: Floats,
        labels: NDArray[np.int8],
    ) -> LocalVote:
        settings, publication, statistic = self._settings, version.publication, None
        if (teachers := review.get_teachers()) is not None and len(labels):
            shared_sounds = review.downloaded_clips or self._get_enrolled_sounds(sensor_index)
            site, rows = (
                Site(sensor_index, features, labels, shared_sounds),
                list_reviewed_rows(labels),
            )
            expected = compute_review_vote(settings, publication, teachers, site)
        else:
            classes = [np.flatnonzero(labels == label)[-MAX_VOTE_CLIPS_PER_CLASS:] for label in (0, 1)]
            rows = np.sort(np.concatenate(classes))
            substitutes = select_substitute_clips(self._enrollment_clips, sensor_index)
            clips = LabelledClips(features[rows], labels[rows] == 1)
            expected = compute_expected_vote(settings, publication, clips, substitutes)
        if review.kind.needs_statistic:
            statistic = compute_threshold_statistic(settings, publication, features, labels == 1)
        return LocalVote(expected, statistic, rows)

    def encode_payload(self, sensor_index: int, version: Version, vote: LocalVote) -> bytes:
        bits = encode_vote(self._settings, version.number + 1, sensor_index, vote.expected)
        return append_statistic(bits, vote.statistic)

    def _get_enrolled_sounds(self, sensor_index: int) -> bytes:
        if (group := sensor_index % SOUND_GROUP_COUNT) not in self._clip_groups:
            self._clip_groups[group] = select_shared_sounds(
                self._settings.scaling, self._enrollment_clips, group
            )
        return self._clip_groups[group]
