"""Local training for the sensors of one process. A sensor's clips are loaded only when it votes."""

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import decode_clips
from maskvote.model.settings import select_substitute_clips
from maskvote.protocol.versions import Version
from maskvote.sensor.field_state import FieldState
from maskvote.simulation.labels import apply_delivered_labels, count_labelled_clips
from maskvote.simulation.sensors import messages
from maskvote.training.local_training import compute_expected_vote
from maskvote.training.vote import encode_votes


class VoteTrainer:
    """Sensors with equal clips, as in a load test, share one expected vote per version and step."""

    def __init__(self, launch: messages.WorkerLaunch) -> None:
        self._launch, self._settings = launch, launch.enrollment.parameters.settings
        self._enrollment_clips = decode_clips(launch.enrollment.shared_clips)
        self._expected: dict[tuple[int, int], NDArray[np.float32]] = {}  # by (round number, clip index)
        self._voters: dict[tuple[int, int], int] = {}  # clip index by (round number, sensor index)

    def has_enough_labels(self, position: int, field: FieldState) -> bool:
        counts = self._launch.label_counts
        return (
            counts is None
            or count_labelled_clips(field, counts[position]) >= self._settings.min_vote_clip_count
        )

    def compute_vote(self, position: int, version: Version, field: FieldState) -> bytes:
        """Return the payload of the sensor at `position` in the process."""
        launch, round_number = self._launch, version.number + 1
        indexes, clip_index = (
            launch.sensor_indexes[position : position + 1],
            int(launch.clip_indexes[position]),
        )
        if (expected := self._expected.get((round_number, clip_index))) is None:
            clips = launch.clips[clip_index]
            clips = clips if launch.label_counts is None else apply_delivered_labels(field, clips)
            substitutes = select_substitute_clips(self._enrollment_clips, clip_index)
            expected = compute_expected_vote(self._settings, version.publication, clips, substitutes)
            self._expected[round_number, clip_index] = expected
        self._voters[round_number, int(indexes[0])] = clip_index
        return bytes(encode_votes(self._settings, round_number, indexes, expected[None])[0])

    def collect_expected_votes(self, round_number: int) -> messages.ExpectedVotes | None:
        """Return what the sensors have computed for `round_number` since `end_step`."""
        voters = [
            (sensor, clips) for (number, sensor), clips in self._voters.items() if number == round_number
        ]
        if not voters:
            return None
        sensor_indexes, clip_indexes = np.array(voters, np.int64).T
        distinct, row_indexes = np.unique(clip_indexes, return_inverse=True)
        rows = np.stack([self._expected[round_number, index] for index in distinct.tolist()])
        return messages.ExpectedVotes(sensor_indexes, row_indexes, rows)

    def end_step(self) -> None:
        self._expected.clear()
        self._voters.clear()
