"""Local training for the sensors of one process. A sensor's clips are loaded only when it votes."""

import numpy as np
from numpy.typing import NDArray

from maskvote.model.phases import PhaseKind
from maskvote.protocol.versions import Version
from maskvote.sensor.agent import SensorAgent
from maskvote.sensor.votes import LocalVote, VoteComputer
from maskvote.simulation.fleet_data import OnDemandClips
from maskvote.simulation.labels import apply_delivered_labels, count_labelled_clips
from maskvote.simulation.sensors import messages
from maskvote.simulation.sites import build_site


class VoteTrainer:
    """Sensors with equal clips, as in a load test, share one expected vote per version and step."""

    def __init__(self, launch: messages.WorkerLaunch) -> None:
        self._launch, self._settings = launch, launch.enrollment.parameters.settings
        self._computer = VoteComputer(launch.enrollment)
        self._votes: dict[tuple[int, int], LocalVote] = {}  # by (round number, clip index)
        self._voters: dict[tuple[int, int], int] = {}  # clip index by (round number, sensor index)
        self._site_features: dict[int, NDArray[np.float32]] = {}  # as in ExpectedVotes

    def has_enough_clips(self, position: int, agent: SensorAgent, kind: PhaseKind) -> bool:
        launch = self._launch
        if not kind.needs_labels:
            clip_count = int(launch.clip_counts[position])
        elif launch.label_counts is None:
            clip_count = len(launch.clips[int(launch.clip_indexes[position])])
        else:
            clip_count = count_labelled_clips(agent.journal, launch.label_counts[position])
        return clip_count >= self._settings.min_vote_clip_count

    def compute_vote(self, position: int, version: Version, agent: SensorAgent, is_tampered: bool) -> bytes:
        """Return the payload of the sensor at `position` in the process."""
        launch, round_number = self._launch, version.number + 1
        sensor_index, clip_index = int(launch.sensor_indexes[position]), int(launch.clip_indexes[position])
        if (vote := self._votes.get((round_number, clip_index))) is None:
            vote = self._computer.compute_vote(
                clip_index, version, agent.review, *self._load_clips(clip_index, agent, is_tampered)
            )
            self._votes[round_number, clip_index] = vote
        self._voters[round_number, sensor_index] = clip_index
        return self._computer.encode_payload(sensor_index, version, vote)

    def _load_clips(
        self, clip_index: int, agent: SensorAgent, is_tampered: bool
    ) -> tuple[NDArray[np.float32], NDArray[np.int8]]:
        """Return the features of all of a sensor's clips, and the labels that it has received."""
        clips, unlabelled = self._launch.clips[clip_index], self._launch.unlabelled[clip_index]
        if is_tampered and isinstance(self._launch.clips, OnDemandClips):  # All have a label, or none.
            self._site_features[clip_index] = clips.features if len(clips) else unlabelled
        labelled = (
            clips if self._launch.label_counts is None else apply_delivered_labels(agent.journal, clips)
        )
        if len(clips) and not len(labelled):
            unlabelled = np.concatenate([part for part in (unlabelled, clips.features) if len(part)])
        if not len(unlabelled):
            return labelled.features, labelled.labels.astype(np.int8)
        site = build_site(clip_index, labelled, unlabelled, b"")
        return site.features, site.labels

    def collect_expected_votes(self, round_number: int) -> messages.ExpectedVotes | None:
        """Return what the sensors have computed for `round_number` since `end_step`."""
        voters = [
            (sensor, clips) for (number, sensor), clips in self._voters.items() if number == round_number
        ]
        if not voters:
            return None
        sensor_indexes, clip_indexes = np.array(voters, np.int64).T
        distinct, row_indexes = np.unique(clip_indexes, return_inverse=True)
        rows = np.stack([self._votes[round_number, index].expected for index in distinct.tolist()])
        return messages.ExpectedVotes(sensor_indexes, row_indexes, rows, self._site_features.copy())

    def end_step(self) -> None:
        self._votes.clear()
        self._voters.clear()
        self._site_features.clear()
