"""Messages between gateways and cloud nodes, apart from those of the quorum log. See backhaul.md."""

from typing import Annotated, Any

import msgspec

from maskvote.protocol.byte_patches import Patch
from maskvote.protocol.cluster_versions import ReleaseNotice
from maskvote.protocol.keys import CLOUD_NODE_COUNT, Role
from maskvote.protocol.log_messages import (
    NULL_BALLOT,
    Ballot,
    CloudLogMessage,
    WitnessAccept,
    WitnessAccepted,
    WitnessReply,
    WitnessRequest,
)
from maskvote.protocol.registry import ClusterParameters, District, NodeRecord
from maskvote.protocol.releases import CertifiedRelease
from maskvote.protocol.report_backhaul import CloudReportMessage, GatewayReportReply, GatewayReportRequest
from maskvote.protocol.review_messages import CertifiedTeacher, RoundKind, SharedClips
from maskvote.protocol.revocation_messages import (
    RevocationsPatch,
    RevocationsReceipt,
    RevocationsRequest,
    SignedRevocations,
)
from maskvote.protocol.stages import Stage
from maskvote.protocol.versions import CertifiedVersion
from maskvote.protocol.votes import UncountedVote
from maskvote.training.cohort import Cohort, CohortPlan
from maskvote.training.plan_radio import MIN_DUTY_CYCLE

MAX_UNCOUNTED_BATCH_SIZE = 512  # A new leader decodes one batch from every gateway at once.
MAX_CHANNEL_OCCUPANCY = 1e9

Count = Annotated[int, msgspec.Meta(ge=0, le=2**53)]

Digest = Annotated[bytes, msgspec.Meta(max_length=32)]
UncountedBatch = Annotated[list[UncountedVote], msgspec.Meta(max_length=MAX_UNCOUNTED_BATCH_SIZE)]


class Message(msgspec.Struct, frozen=True, array_like=True):
    """Encoded as a MessagePack array that starts with the subclass's tag."""


class RoundKey(Message, frozen=True):
    """Names a round together with the version and registry epoch that its votes are based on."""

    round_number: int
    base_hash: bytes
    epoch: int


class DistrictAssignment(Message, frozen=True):
    """`sensor_indexes` is the roster, ascending uint32[n]; `key_generations` is uint16[n].

    `pair_keys` holds 16 bytes for each sensor, encrypted on the backhaul (protocol/sealed_keys.py).

    `strata` is uint8[n] without its trailing zeros.
    """

    index: int
    district: District
    partner: NodeRecord | None
    sensor_indexes: bytes
    pair_keys: bytes
    strata: bytes = b""
    key_generations: bytes = b""


class RevokedSensors(Message, frozen=True):
    """Their keys let a gateway log the votes that they declare. The fields are those of
    DistrictAssignment."""

    sensor_indexes: bytes = b""
    key_generations: bytes = b""
    pair_keys: bytes = b""


class Assignment(Message, frozen=True):
    """The part of the registry that one gateway needs. `genesis_levels` are those of version 0.

    `incarnation_counter` changes with each restore after disk loss.
    """

    parameters: ClusterParameters
    clouds: tuple[NodeRecord, ...]
    districts: list[DistrictAssignment]
    genesis_levels: bytes = b""
    sealed_secret: bytes = b""
    revoked: RevokedSensors = RevokedSensors()
    incarnation_counter: int = 0


class CloudAddresses(Message, frozen=True, tag=48):
    """Any cloud node sends it, since a node that has missed the leader's move cannot ask the leader.

    A gateway sends those of its assignment, which attest a replaced node's key (protocol/attestations.py).
    """

    clouds: Annotated[tuple[NodeRecord, ...], msgspec.Meta(max_length=CLOUD_NODE_COUNT)]


class RadioUse(Message, frozen=True):
    """A gateway's radio traffic during about one round period and the last hour, in bytes with headers.

    `hourly_top_bytes` has the busiest sensors by index, so that the cloud can add a sensor's two gateways.
    `hourly_max_sensor_bytes` includes each StandbyRadioUse. Of the sensors that have fetched from it, in any
    of its districts, `listener_count` listen for the wake-up signal, and `poller_count` may not.
    """

    sensor_count: Count = 0
    total_bytes: Count = 0
    max_sensor_bytes: Count = 0
    channel_occupancy: Annotated[float, msgspec.Meta(ge=0, le=MAX_CHANNEL_OCCUPANCY)] = 0.0
    hourly_bytes: Count = 0
    hourly_max_sensor_bytes: Count = 0
    hourly_top_bytes: Annotated[dict[int, Count], msgspec.Meta(max_length=64)] = {}
    is_hour_complete: bool = False  # False within an hour of a start, or a change of a district's gateways
    duty_cycle: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0  # in the last hour
    listener_count: Count = 0
    poller_count: Count = 0


class RadioReport(Message, frozen=True, tag=69):
    """Updates `GatewayState.radio_use` between versions, as during a rollout."""

    radio_use: RadioUse


class StandbyRadioUse(Message, frozen=True, tag=79):
    """What a standby has metered since its last such message: bytes by age in minutes, and by sensor."""

    district: int
    sizes_bytes: dict[Count, dict[int, Count]]


class DutyCycleLimit(Message, frozen=True, tag=78):
    """The configured duty cycle as a cloud node or a partner knows it, for a gateway without a leader.

    `is_caught_up`: the sender is a cloud node that has caught up since its start, and so lists alarms.
    """

    duty_cycle: Annotated[float, msgspec.Meta(ge=MIN_DUTY_CYCLE, le=1)]
    is_caught_up: bool = False


class ReviewKeys(Message, frozen=True):
    """The number and the key generation of each review input that a gateway holds."""

    teacher: tuple[int, int] | None = None
    shared_clips: tuple[int, int] | None = None


class SharedClipGroups(Message, frozen=True, tag=120):
    """Sensor i gets group i modulo their number."""

    groups: list[SharedClips]


MAX_REPORTED_PARTNERS = 16


class GatewayState(Message, frozen=True, tag=50):
    """Sent to every cloud node. `nonce` is set until a fresh quorum has confirmed this boot's version.

    `release_key` is the held release's number and key generation. `schedule` is the open round on the
    gateway's monotonic clock, which a new leader adopts; it is None until a leader has sent one in this boot.
    `leader` sent the last RoundUpdate, and has not resigned.
    `staged_key` is the `release_key` of a staged release.
    The gateway's sleeps end within `max_sleep_s`, or it is 0. A restored backup may have a shorter limit.
    `unreachable_partners` are gateway indexes.
    """

    version_number: int
    assignment_digest: Digest
    nonce: Digest | None
    is_serving: bool
    radio_use: RadioUse
    release_key: tuple[int, int] | None = None
    schedule: "RoundSchedule | None" = None
    leader: Annotated[str, msgspec.Meta(max_length=16)] | None = None
    unused_cohort_position: list[object] | None = None  # Gateways of 0.5.0 fill this position.
    review_keys: ReviewKeys = ReviewKeys()
    staged_key: tuple[int, int] | None = None
    max_sleep_s: Annotated[float, msgspec.Meta(ge=0, le=86400)] = 0.0
    unreachable_partners: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_REPORTED_PARTNERS)] = ()


class ReleaseRequest(Message, frozen=True, tag=80):
    """Asks for the gateway's release, which a restore has discarded from the log."""


class ReleaseOffer(Message, frozen=True, tag=81):
    """`staged_number` is the highest release that the gateway has served to a sample, or 0."""

    release: CertifiedRelease
    staged_number: int = 0


class LineProbe(Message, frozen=True, tag=72):
    """Measures the line. The gateway ignores `padding`, and answers after one sync of its store."""

    padding: bytes


class DownloadProgress(Message, frozen=True, tag=88):
    """More bytes of a message have reached the gateway, which still awaits the rest."""


class LineProbeReceipt(Message, frozen=True, tag=73):
    """A session has at most one unanswered LineProbe."""


class RoundSchedule(Message, frozen=True, tag=51):
    """The deadline is relative, so that a gateway's wall clock does not matter.

    `is_release_pending`: the cloud is computing a release, which takes seconds.
    A gateway sends its own before it answers a candidate whose last one is old.
    """

    round_number: int
    attempt: int
    remaining_s: float
    is_paused: bool
    is_release_pending: bool = False


class Resignation(Message, frozen=True, tag=49):
    """The sender is no longer the leader, so what it sent may be outdated."""


class RoundUpdate(Message, frozen=True, tag=52):
    """The committed state at `log_index`. `assignment` is None if the gateway has `assignment_digest`.

    `cohorts` has each district's part of the open round's cohort.
    `counted_votes` has, by round, the gateway's sensors that recent rounds counted, as uint32[n].
    `release` is None if the gateway holds the latest one, or if there is none.
    Unless `base_number` is None, the version's levels are a level diff from that version's.
    `teacher` is None if the gateway holds it or needs none. Its levels are a level diff from the version's.
    `review_plans` has each district's plan for the review rounds, while those are still to come.
    `assignment_patch` replaces `assignment`. Its base is the held (generation, Assignment) as MessagePack.
    `stage` names the sample that gets `staged_release`, which is None if the gateway holds it.
    `replanned_number` is that of the last version whose invitations the earlier sleeps do not cover, or 0.
    """

    log_index: int
    nonce: bytes | None
    certified: CertifiedVersion
    cohorts: dict[int, Cohort]
    assignment_digest: bytes
    assignment: Assignment | None
    counted_votes: dict[int, bytes]
    base_number: int | None
    schedule: RoundSchedule
    release: CertifiedRelease | None = None
    kind: RoundKind = msgspec.field(default_factory=RoundKind)
    teacher: CertifiedTeacher | None = None
    review_plans: dict[int, CohortPlan] = {}
    assignment_patch: Patch | None = None
    stage: Stage | None = None
    staged_release: CertifiedRelease | None = None
    unused_next_cohorts: dict[int, None] = {}  # Gateways of 0.5.0 expect a map at this position.
    replanned_number: int = 0


class RoundPreparation(Message, frozen=True, tag=53):
    """The inputs of both passes that are known before the deadline.

    `deltas` has the version's levels encoded for sensors that hold a recent version, by its number.
    """

    key: RoundKey
    plan: bytes
    deltas: dict[int, bytes] = {}


class SummaryRequest(Message, frozen=True, tag=54):
    key: RoundKey
    attempt: int
    collection_id: int
    district: int


class SummaryReport(Message, frozen=True, tag=55):
    """First pass. `voters` is a roster bitmap: empty without votes, None if the gateway cannot report.

    `is_merged` says that the gateway has all the votes that its partner held for this round.
    `abstainers` is a roster bitmap too, of the invited sensors that woke with too few clips to vote.
    `statistics` has each voter's threshold statistic, if the round asks for them.
    """

    key: RoundKey
    collection_id: int
    district: int
    voters: bytes | None
    is_merged: bool
    content: bytes | None
    abstainers: bytes = b""
    statistics: bytes = b""


class TallyRequest(Message, frozen=True, tag=56):
    """The gateway answers after `delay_s`, with the first pass's `voters`, or all votes if it is None.

    `is_broadcast`: the answer goes to every cloud node, so that the leader's successor has it too.
    """

    key: RoundKey
    attempt: int
    collection_id: int
    district: int
    voters: bytes | None
    shared_probes: bytes
    district_probes: bytes
    delay_s: float = 0.0
    is_broadcast: bool = False


class TallyReport(Message, frozen=True, tag=57):
    """Second pass; the fields are those of SummaryReport."""

    key: RoundKey
    collection_id: int
    district: int
    voters: bytes | None
    is_merged: bool
    content: bytes | None
    abstainers: bytes = b""
    statistics: bytes = b""


class Heartbeat(Message, frozen=True, tag=70):
    """The leader has failed unless it sends another within `timeout_s`. 0 withdraws that promise.

    `sent_s` is on the sender's monotonic clock.
    """

    timeout_s: Annotated[float, msgspec.Meta(ge=0, le=86400)]
    sent_s: float = 0.0


class CommitNotice(Message, frozen=True, tag=74):
    """The leader has started or finished closing a round. Background work waits meanwhile."""

    is_in_progress: bool


class EarlySummaries(Message, frozen=True, tag=68):
    """The reports of a first pass before the deadline, each with its gateway, for the leader's successor.

    `probes_hash` identifies the probes that the leader fitted to them. `operations_hash` is the hash of the
    part that every command changes.
    """

    key: RoundKey
    attempt: int
    collection_id: int
    reports: list[tuple[int, SummaryReport]]
    probes_hash: bytes = b""
    operations_hash: bytes = b""


class RoundDelay(Message, frozen=True):
    round_number: Count
    attempt: Count
    reason: str


class RestoreNotice(Message, frozen=True, tag=85):
    """The sender was given the backup that ends with this entry, so an override must use no earlier one."""

    head_hash: bytes


class StallReport(Message, frozen=True, tag=71):
    """The leader's last delay of a round, and its last failure to compute a release from the given parts.

    Reports rank by their leader's `ballot`, and then by `sequence`.
    """

    ballot: Ballot = NULL_BALLOT
    sequence: Count = 0
    delay: RoundDelay | None = None
    release_input_hashes: tuple[bytes, ...] = ()
    release_failure: str | None = None


class UncountedVotes(Message, frozen=True, tag=58):
    votes: UncountedBatch


class UncountedVotesReceipt(Message, frozen=True, tag=59):
    """Each of these votes is in the committed log: as counted if its outcome says so, else as uncounted."""

    votes: UncountedBatch


class VersionSignature(Message, frozen=True, tag=60):
    """One cloud node's signatures of a version, and of any teacher, deployed release and staged release."""

    version_number: int
    key_generation: int
    signature: bytes
    release_number: int = 0
    release_signature: bytes = b""
    teacher_signature: bytes = b""
    staged_number: int = 0
    staged_signature: bytes = b""


class VoteInventory(Message, frozen=True, tag=61):
    """The checksum of each vote that the sender holds, by sensor. The receiver sends the votes that it
    lacks."""

    round_number: int
    district: int
    salt: Digest
    checksums: dict[int, int]
    is_reply: bool
    abstainers: list[int] = []


class VoteCopies(Message, frozen=True, tag=62):
    round_number: int
    district: int
    payloads: dict[int, bytes]
    batch_number: int


class VoteCopiesReceipt(Message, frozen=True, tag=63):
    """Answers each VoteCopies of the open round with the votes that were accepted."""

    round_number: int
    district: int
    sensor_indexes: list[int]
    batch_number: int


class HeldVotes(Message, frozen=True, tag=67):
    """Extends the sender's inventory by votes whose copies are queued, or that the receiver already holds.

    `checksums` use the salt of that inventory. `abstainers` are the sensors that have abstained since.
    """

    round_number: int
    district: int
    checksums: dict[int, int]
    abstainers: list[int] = []


RelayableRequest = SummaryRequest | TallyRequest | WitnessAccept | RoundUpdate
RelayableReply = SummaryReport | TallyReport | WitnessAccepted


class RelayRequests(Message, frozen=True, tag=64):
    """The leader's requests, by gateway name, which a follower passes on.

    `shared_probes` stands for that empty field of each TallyRequest, which would all repeat it.
    If `compressed` is set, it replaces `requests`, as their MessagePack in zlib's format.
    """

    requests: list[tuple[str, RelayableRequest]]
    shared_probes: bytes = b""
    compressed: bytes = b""


class RelayedRequest(Message, frozen=True, tag=65):
    """The gateway answers the sender, except that it confirms a RoundUpdate to `leader` itself."""

    leader: str
    request: RelayableRequest


class RelayReplies(Message, frozen=True, tag=66):
    """Each reply has its gateway's name and key generation. The leader must ask `failed_gateways` itself."""

    replies: list[tuple[str, int, RelayableReply]]
    failed_gateways: list[str]


CloudToCloudMessage = (
    CloudLogMessage
    | CloudReportMessage
    | ReleaseNotice
    | CloudAddresses
    | VersionSignature
    | EarlySummaries
    | StallReport
    | RestoreNotice
    | Heartbeat
    | CommitNotice
    | RelayRequests
    | RelayReplies
)
CloudToGatewayMessage = (
    WitnessRequest
    | CloudAddresses
    | DutyCycleLimit
    | RoundSchedule
    | Resignation
    | LineProbe
    | ReleaseRequest
    | SignedRevocations
    | RevocationsPatch
    | RevocationsRequest
    | RoundUpdate
    | RoundPreparation
    | SharedClipGroups
    | SummaryRequest
    | TallyRequest
    | UncountedVotesReceipt
    | RelayedRequest
    | GatewayReportRequest
)
GatewayToCloudMessage = (
    WitnessReply
    | ReleaseNotice
    | GatewayState
    | RoundSchedule
    | CloudAddresses
    | RadioReport
    | LineProbeReceipt
    | DownloadProgress
    | ReleaseOffer
    | SignedRevocations
    | RevocationsReceipt
    | SummaryReport
    | TallyReport
    | UncountedVotes
    | GatewayReportReply
)
ReplicationMessage = VoteInventory | VoteCopies | VoteCopiesReceipt | HeldVotes
GatewayToGatewayMessage = ReplicationMessage | StandbyRadioUse | DutyCycleLimit

# By (sender role, receiver role). Any other type fails to decode, so a gateway cannot speak as a cloud node.
DECODERS: dict[tuple[Role, Role], msgspec.msgpack.Decoder[Any]] = {
    ("cloud", "cloud"): msgspec.msgpack.Decoder(CloudToCloudMessage),
    ("cloud", "gateway"): msgspec.msgpack.Decoder(CloudToGatewayMessage),
    ("gateway", "cloud"): msgspec.msgpack.Decoder(GatewayToCloudMessage),
    ("gateway", "gateway"): msgspec.msgpack.Decoder(GatewayToGatewayMessage),
}


def get_release_key(certified: CertifiedRelease | None) -> tuple[int, int] | None:
    return None if certified is None else (certified.release.number, certified.key_set.generation)
