"""Reports, contacts, time and label pages on the backhaul (docs/reference/reports.md)."""

from enum import IntEnum
from typing import Annotated

import msgspec
import numpy as np

from maskvote.protocol.clock_proofs import MAX_PROOF_SIZE_BYTES, NONCE_SIZE_BYTES
from maskvote.protocol.device_status import DEVICE_ROW
from maskvote.protocol.log_messages import Ballot, Natural
from maskvote.protocol.reports import TOKEN_SIZE_BYTES

# A node of release 0.5.0 accepts one upload of BASE_UPLOAD_REPORT_COUNT reports of each kind at a time.
BASE_UPLOAD_REPORT_COUNT, MAX_UPLOAD_REPORT_COUNT, MAX_UPLOADS_IN_FLIGHT = 32, 1024, 4
MAX_UPLOAD_CONTACT_COUNT = 512
MAX_REPORT_SIZE_BYTES = 4096
STATUS_SIZE_BYTES = 52
ARRIVAL_PROOF_SIZE_BYTES = 8
# A sensor whose recent reports have at most this weight in all does not flood: 7 reports of one batch.
MAX_LIGHT_WEIGHT = 64
MAX_TIME_S = 2**32 - 61  # so that a time that is rounded up to a minute has 32 bits
MAX_CLOCK_DIFFERENCE_S = 60  # of two clocks that agree

# A sensor's last fetch. `contact_s` is 0 if it has made none.
CONTACT_ROW = np.dtype([("sensor", "<u4"), ("contact_s", "<u4"), ("release", "<u4"), ("label_cursor", "<u4")])
# The `label_cursor` of an early fetch's contact. It may be a replay, so it counts only as a first one.
# The cloud stores it too; read its cursors with `get_label_cursors`.
EARLY_FETCH_CURSOR = 2**32 - 2

_Uint8 = Annotated[int, msgspec.Meta(ge=0, lt=2**8)]
_Uint16 = Annotated[int, msgspec.Meta(ge=0, lt=2**16)]
_Uint32 = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
_Sequence = Annotated[int, msgspec.Meta(ge=0, lt=2**62)]
_Identifier = Annotated[bytes, msgspec.Meta(max_length=32)]
_Proof = Annotated[bytes, msgspec.Meta(max_length=ARRIVAL_PROOF_SIZE_BYTES)]
_Nonce = Annotated[bytes, msgspec.Meta(min_length=NONCE_SIZE_BYTES, max_length=NONCE_SIZE_BYTES)]


class _Message(msgspec.Struct, frozen=True, array_like=True):
    pass


class ClockRequest(_Message, frozen=True, tag=100):
    """`sent_s` is on the sender's duration clock."""

    sent_s: float


class ClockReply(_Message, frozen=True, tag=101):
    """`sent_s` is the request's, and `time_s` is the wall clock of the reply's sender."""

    sent_s: float
    time_s: _Uint32


class TokenKey(_Message, frozen=True, tag=102, omit_defaults=True):
    """The key of the sender's time tokens. `replacement_times_s` is by the key of a replaced cloud node."""

    key: bytes
    replacement_times_s: dict[_Identifier, _Uint32] = {}


class TimeToken(_Message, frozen=True, tag=103):
    """It is sent once a minute, while two clocks confirm `time_s`."""

    token: Annotated[bytes, msgspec.Meta(max_length=TOKEN_SIZE_BYTES)]
    time_s: _Uint32


class QueueCursor(_Message, frozen=True):
    """Names the reports before `sequence`, as one boot of a gateway has numbered them.

    With `is_adopted`, it is from a backup or a peer, so the gateway cannot know which contacts its node has.
    The gateway held the reports before `replay_end` when that node last asked for some that it had lost.
    """

    boot_id: _Identifier = b""
    sequence: _Sequence = 0
    is_adopted: bool = False
    replay_end: _Sequence = 0

    @property
    def is_replaying(self) -> bool:
        return self.sequence < self.replay_end


class ForwardedReport(_Message, frozen=True):
    """A report as its sensor sent it. With `is_migrated`, `data` is an encoded MigratedState instead.

    `received_s` is the gateway's time of its receipt, or 0 if that is unknown, and `sequence` its position in
    the gateway's queue. A cloud node has issued `arrival_proof`, if any, when the report came at `arrival_s`.
    """

    sensor: _Uint32
    key_generation: _Uint16
    held_release: _Uint32
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_REPORT_SIZE_BYTES)]
    is_migrated: bool = False
    received_s: _Uint32 = 0
    sequence: _Sequence = 0
    arrival_s: _Uint32 = 0
    arrival_proof: _Proof = b""


class MigratedState(_Message, frozen=True):
    """What a gateway of 0.3.0 or earlier had stored for one sensor.

    `status` is its packed status row. `alarms` are the unlogged (sequence, state, score_bin, start_s).
    """

    status: bytes = b""
    alarms: list[tuple[_Uint16, _Uint8, _Uint8, _Uint32]] = []

    def __post_init__(self) -> None:
        if len(self.status) not in (0, STATUS_SIZE_BYTES):
            raise ValueError(f"status has {len(self.status)} bytes, expected 0 or {STATUS_SIZE_BYTES}")


class UploadRequest(_Message, frozen=True, tag=104):
    """Asks for all reports from `cursor` on. It ends the uploads of every earlier `attempt`."""

    attempt: int
    cursor: QueueCursor


class ReportUpload(_Message, frozen=True, tag=105):
    """The next reports, up to `cursor`, and packed CONTACT_ROWs and DEVICE_ROWs.

    With `is_complete`, nothing else waits. `sent_s` is the gateway's own wall clock. With `is_urgent`, it has
    only reports that a regular upload will repeat, and no `cursor`.
    """

    attempt: int
    cursor: QueueCursor
    reports: Annotated[list[ForwardedReport], msgspec.Meta(max_length=MAX_UPLOAD_REPORT_COUNT)]
    contacts: Annotated[bytes, msgspec.Meta(max_length=MAX_UPLOAD_CONTACT_COUNT * CONTACT_ROW.itemsize)]
    is_complete: bool
    devices: Annotated[bytes, msgspec.Meta(max_length=MAX_UPLOAD_CONTACT_COUNT * DEVICE_ROW.itemsize)] = b""
    sent_s: _Uint32 = 0
    is_urgent: bool = False


class UploadReceipt(_Message, frozen=True, tag=106):
    """Answers the oldest open upload of its kind, which has spent `queued_s` in the cloud node.

    With `is_stored`, that node has synced this attempt's reports so far, or refuses them for good.

    `arrival_proofs` are by sequence number, for the reports that lacked one, and prove `arrival_s`.

    The contacts are in `contact_batch`, and are synced once a receipt has 0 there, or a number 2 higher.
    """

    attempt: int
    is_stored: bool
    queued_s: Annotated[float, msgspec.Meta(ge=0, le=2**32)] = 0.0
    is_urgent: bool = False
    arrival_s: _Uint32 = 0
    arrival_proofs: dict[_Sequence, _Proof] = {}
    contact_batch: int = 0


class LabelledSensors(_Message, frozen=True, tag=114):
    """More sensors whose labels may await reports in the backlog, that with the latest labels first."""

    attempt: int
    sensors: list[_Uint32]


class PausedSensors(_Message, frozen=True, tag=115):
    """All sensors that have sent more reports than the cloud node has had time to merge."""

    attempt: int
    sensors: list[_Uint32]


class JournalConflict(_Message, frozen=True, tag=116):
    """The cloud's record shows that the sensor has continued this journal from an old disk."""

    sensor: _Uint32
    journal_id: _Identifier


class SensorPages(_Message, frozen=True):
    """One journal's label pages in order, as (cursor, section), signed in the key set `key_generation`."""

    journal_id: bytes
    key_generation: int
    pages: list[tuple[int, bytes]]


class LeaderPosition(msgspec.Struct, frozen=True, array_like=True, order=True):
    """It rises within a leadership, with each successor, and with a restore, which may lower the ballot."""

    commit_index: Natural
    ballot: Ballot


class LabelPages(_Message, frozen=True, tag=107):
    """`is_reset` starts a set that replaces all held pages. It is complete up to log entry `entry_index`."""

    position: LeaderPosition
    is_reset: bool
    sensors: dict[int, SensorPages]
    entry_index: int | None


class LabelPagesReceipt(_Message, frozen=True, tag=108):
    pass


class BucketDigests(_Message, frozen=True, tag=109):
    """The changed `buckets` of a replicated table as uint32, and the digest of each as uint64."""

    table: str
    buckets: bytes
    digests: bytes


class DigestReceipt(_Message, frozen=True, tag=140):
    """Permits the next BucketDigests of `table`."""

    table: str


class BucketRequest(_Message, frozen=True, tag=110):
    """Asks for the rows that differ from `row_digests`, which is uint64 for each key of the bucket."""

    table: str
    bucket: int
    row_digests: bytes


class BucketRows(_Message, frozen=True, tag=111):
    """`ancestors` has, by key, the requester's row digest if the sender's row has resulted from that row."""

    table: str
    bucket: int
    digest: int
    rows: dict[int, bytes]
    ancestors: dict[int, int] = {}


class CopyState(IntEnum):
    """Of one cloud node's copy of the replicated tables (cloud/reports/catch_up.py)."""

    INCOMPLETE = 0
    COMPLETE = 1  # It has been current, and may be outdated.
    CURRENT = 2


class CopyStatus(_Message, frozen=True, tag=141):
    """`state` applies to the log whose `incarnation_counter` is `incarnation`.

    With `is_new`, the sender has accepted the bootstrap and has not been current yet, so no rows are missing.
    """

    state: CopyState
    incarnation: int
    is_new: bool


class AbsenceNotice(_Message, frozen=True, tag=149):
    """The sender is current, and has long missed the receiver, whose clocks may have stopped."""


class PassRequest(_Message, frozen=True, tag=142):
    """Asks for all changed digests, and then a PassMarker.

    With `needs_pending_reports`, the receiver first sends the reports that it has yet to merge. Without
    `needs_all_tables`, it may answer while it has loaded only the alarm tables.
    """

    request_id: bytes
    needs_cursors: bool
    needs_pending_reports: bool = False
    needs_all_tables: bool = True


class PendingReportPage(_Message, frozen=True, tag=144):
    """`reports` is an encoded list of admitted reports that the sender has yet to merge."""

    request_id: bytes
    reports: bytes
    remaining_sensor_count: int


class PendingReportReceipt(_Message, frozen=True, tag=145):
    request_id: bytes


class PassMarker(_Message, frozen=True, tag=143):
    """The sender's state at the request. The announced rows have all reports before `cursors`."""

    request_id: bytes
    status: CopyStatus
    commit_index: int
    cursors: dict[int, QueueCursor]  # by gateway


class ClockProofRequest(_Message, frozen=True, tag=112):
    sensor: _Uint32
    key_generation: _Uint16
    nonce: _Nonce


class ClockProof(_Message, frozen=True, tag=113):
    """`data` is empty if the cloud node lacks the sensor's report key."""

    sensor: _Uint32
    nonce: _Nonce
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_PROOF_SIZE_BYTES)]


ReplicationMessage = BucketDigests | DigestReceipt | BucketRequest | BucketRows
CatchUpMessage = (
    CopyStatus | AbsenceNotice | PassRequest | PendingReportPage | PendingReportReceipt | PassMarker
)
CloudReportMessage = ClockRequest | ClockReply | TokenKey | ReplicationMessage | CatchUpMessage
UploadMessage = UploadRequest | UploadReceipt | LabelledSensors | PausedSensors | JournalConflict
GatewayReportRequest = ClockRequest | TimeToken | UploadMessage | LabelPages | ClockProof
GatewayReportReply = ClockReply | ReportUpload | LabelPagesReceipt | ClockProofRequest


def compute_report_weight(batch_count: int) -> int:
    """Return the cost of handling a report, in batches."""
    return 8 + batch_count


def limit_time_s(time_s: float) -> int:
    return min(max(int(time_s), 0), MAX_TIME_S)
