"""The records of a history. Times are Unix seconds, except the simulated times in the rows."""

from enum import IntEnum
from typing import Annotated, Literal

import msgspec
import numpy as np

from maskvote.protocol.votes import UncountedVote
from maskvote.simulation.scenario import MAX_SENSOR_COUNT

# The meter has its own constant, so that an error in the sensor's ledger does not cancel out.
HEADER_SIZE_BYTES = 48
HASH_PREFIX_TYPE = "<u8"  # The first 8 bytes of a version's hash.

# Frequent events are rows of these types. A `payload_crc` is the CRC-32 of a vote's payload.
DATAGRAM_ROW = np.dtype([("sensor", "<u4"), ("time_s", "<f8"), ("size_bytes", "<u2"), ("gateway", "<u2")])
# A reply to a slow sensor has SLOW_RATE_DIVISOR consecutive rows, each with the airtime of the full rate.
TRANSMISSION_ROW = np.dtype([("gateway", "<u2"), ("time_s", "<f8"), ("size_bytes", "<u2")])
LISTENING_ROW = np.dtype([("sensor", "<u4"), ("time_s", "<f8"), ("duration_s", "<f4")])
VERSION_ROW = np.dtype([("sensor", "<u4"), ("version", "<u4"), ("hash_prefix", HASH_PREFIX_TYPE)])
# A wake that reached a gateway while `version` was the latest.
CONTACT_ROW = np.dtype([("sensor", "<u4"), ("time_s", "<f8"), ("version", "<u4")])
# A wake after the schedule's end, up to the one that ends with the last release. `result` is a RolloutResult.
ROLLOUT_WAKE_ROW = np.dtype([("sensor", "<u4"), ("time_s", "<f8"), ("result", "u1")])
SENT_ROW = np.dtype([("sensor", "<u4"), ("round", "<u4"), ("payload_crc", "<u4")])
ACKNOWLEDGMENT_ROW = np.dtype([("sensor", "<u4"), ("round", "<u4"), ("payload_crc", "<u4"), ("status", "u1")])
OUTCOME_ROW = np.dtype([("sensor", "<u4"), ("round", "<u4"), ("outcome", "u1")])
NONCE_ROW = np.dtype([("sensor", "<u4"), ("gateway", "<u2"), ("context", "<u8"), ("sequence", "<u8")])
SECOND_REPLY_ROW = np.dtype([("sensor", "<u4"), ("gateway", "<u2")])
STORED_ROW = SENT_ROW

SENSOR_ROW_TYPES = {
    "datagrams": DATAGRAM_ROW,
    "transmissions": TRANSMISSION_ROW,
    "listening": LISTENING_ROW,
    "versions": VERSION_ROW,
    "releases": VERSION_ROW,
    "teachers": VERSION_ROW,
    "contacts": CONTACT_ROW,
    "rollout_wakes": ROLLOUT_WAKE_ROW,
    "sent": SENT_ROW,
    "acknowledgments": ACKNOWLEDGMENT_ROW,
    "outcomes": OUTCOME_ROW,
    "nonces": NONCE_ROW,
    "second_replies": SECOND_REPLY_ROW,
}


class RolloutResult(IntEnum):
    UNREACHABLE = 0  # The sensor missed the wake, got no answer, or both of its gateways were down.
    WAITING = 1
    DELIVERED = 2
    OVER_BUDGET = 3  # A gateway was up, but the sensor's airtime budget refused a request.


class Record(msgspec.Struct, frozen=True, tag_field="kind"):
    time_s: float


# The controller


class RunStarted(Record, frozen=True, tag="run_started"):
    sensor_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_SENSOR_COUNT)]
    bits_per_second: Annotated[float, msgspec.Meta(gt=0)]
    seconds_per_hour: float
    gateway_duty_cycle: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    slow_sensors: tuple[Annotated[int, msgspec.Meta(ge=0, lt=MAX_SENSOR_COUNT)], ...] = ()


class FaultChanged(Record, frozen=True, tag="fault_changed"):
    node: str
    action: str
    change: Literal["started", "ended"]
    round_number: int | None = None


class RunFinished(Record, frozen=True, tag="run_finished"):
    """Every sensor has had the chance to fetch its last outcome. `version_number` is the last version."""

    version_number: int


class RolloutEnded(Record, frozen=True, tag="rollout_ended"):
    """The gateways served the release (0: none) from `start_s` to `end_s` of simulated time."""

    release_number: int
    start_s: float
    end_s: float


class HistoryClosed(Record, frozen=True, tag="history_closed"):
    """Every other process has ended. `file_sizes_bytes` has the size of each history file, by name."""

    file_sizes_bytes: dict[str, int]


# Cloud nodes and gateways


class DiskContents(Record, frozen=True, tag="disk_contents"):
    """At a start: a cloud node's commit index, or a gateway's version and the open round's `voters`."""

    position: int
    voters: list[int]
    arithmetic: str | None = None  # the node's compute_arithmetic_fingerprint


# Cloud nodes. The tags are the kinds of the nodes' own events.


class EntryAccepted(Record, frozen=True, tag="entry_accepted"):
    """The node has synced an entry to its disk."""

    index: int
    hash: bytes


class LogCommitted(Record, frozen=True, tag="log_committed"):
    index: int
    hash: bytes


class EntryCommitted(Record, frozen=True, tag="entry_committed"):
    """`record` is an encoded EntryRecord, which includes any operator command."""

    index: int
    record: bytes


class VersionCertified(Record, frozen=True, tag="version_certified"):
    version_number: int
    version_hash: bytes


class StateCheckpoint(Record, frozen=True, tag="state_checkpoint"):
    """The log's parts at the genesis or after an operator command; rounds are recomputed from there."""

    index: int
    record: bytes
    parts: dict[str, bytes]


class LearningCheckpoint(Record, frozen=True, tag="learning_checkpoint"):
    """The learning state after a round, so that each round is recomputed from the state that it had."""

    index: int
    learning: bytes


# Gateways


class VersionHeld(Record, frozen=True, tag="version_held"):
    version_number: int
    version_hash: bytes


class ReleaseHeld(Record, frozen=True, tag="release_held"):
    release_number: int


class ReportRequested(Record, frozen=True, tag="report_requested"):
    round_number: int
    pass_number: int


class VotesUncounted(Record, frozen=True, tag="votes_uncounted"):
    votes: list[UncountedVote]


class ReportForged(Record, frozen=True, tag="report_forged"):
    """What a lying gateway sent in place of its district's summary (pass 1) or tally (pass 2)."""

    round_number: int
    district: int
    pass_number: int
    content: bytes


# Sensor workers


class SensorBatch(Record, frozen=True, tag="sensor_batch"):
    """What a worker's sensors did during one step of `round_number`, as rows of SENSOR_ROW_TYPES.

    `time_s` is the end of the step.
    """

    round_number: int
    tables: dict[str, bytes]


class VotePayloads(Record, frozen=True, tag="vote_payloads"):
    """The votes that sensors uint32[n] sent in a round; the n `payloads` have equal sizes."""

    round_number: int
    sensor_indexes: bytes
    payloads: bytes


NodeEvent = (
    EntryAccepted
    | LogCommitted
    | EntryCommitted
    | VersionCertified
    | VersionHeld
    | ReleaseHeld
    | ReportRequested
    | VotesUncounted
)
AnyRecord = (
    NodeEvent
    | RunStarted
    | FaultChanged
    | RunFinished
    | RolloutEnded
    | HistoryClosed
    | DiskContents
    | StateCheckpoint
    | LearningCheckpoint
    | ReportForged
    | SensorBatch
    | VotePayloads
)
