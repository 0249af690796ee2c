"""Messages between the controller and a sensor worker. Each command is answered by one StepResult."""

from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.protocol.registry import District
from maskvote.sensor.config import Enrollment
from maskvote.simulation.scenario import Scenario

Indexes = NDArray[np.int64]


@dataclass(frozen=True)
class WorkerLaunch:
    """The worker runs the n sensors from `first_sensor` on; `sensor_districts` is int[n].

    Sensor i trains on the clips `clips[clip_indexes[i - first_sensor]]`. Without a `state_directory`, the
    sensors keep their state in memory only. At most `window_size` of them have a request in flight.
    """

    name: str
    scenario: Scenario
    enrollment: Enrollment
    fleet_secret: bytes = field(repr=False)
    districts: tuple[District, ...]
    first_sensor: int
    sensor_districts: Indexes
    clip_indexes: Indexes
    clips: dict[int, LabelledClips]
    state_directory: Path | None
    history_directory: Path
    window_size: int
    reply_timeout_s: float
    niceness: int


@dataclass(frozen=True)
class WakeSensors:
    """The `online` sensors fetch, train and vote.

    If `is_observed`, the result has their expected votes, for the attackers, and they wait for SubmitVotes.
    """

    round_number: int
    attempt: int
    deadline_s: float
    online: Indexes
    is_observed: bool


@dataclass(frozen=True)
class SubmitVotes:
    """The waiting sensors vote: with their entry of `payloads`, or else honestly."""

    round_number: int
    payloads: dict[int, bytes]


@dataclass(frozen=True)
class InstallSensors:
    """Every sensor makes its first contact, and learns when its cohort is next invited."""

    round_number: int = 0


@dataclass(frozen=True)
class FetchFinal:
    """Every sensor fetches the base version of `round_number` and its last outcome, unless it has done so."""

    round_number: int


@dataclass(frozen=True)
class DeadlineRequest:
    """Sent during a step, when only `availability.late_share` of its votes remain."""


@dataclass(frozen=True)
class ExpectedVotes:
    """The expected vote of `sensor_indexes[i]` is `rows[row_indexes[i]]`; `rows` is float32[m, W]."""

    sensor_indexes: Indexes
    row_indexes: Indexes
    rows: NDArray[np.float32]


@dataclass(frozen=True)
class StepResult:
    """`unfinished_count` is the number of sensors that need another FetchFinal."""

    counters: dict[str, int]
    expected: ExpectedVotes | None = None
    unfinished_count: int = 0


Command = InstallSensors | WakeSensors | SubmitVotes | FetchFinal
