"""The JSON replies of the operator API. Accuracies are in percent; shares and trust are from 0 to 1."""

from typing import Annotated, Literal

import msgspec

from maskvote.cloud.field.views import FieldOverview
from maskvote.cloud.state.operators import CloudRegistry, RadioBudget
from maskvote.protocol.incarnations import Incarnation

Health = Literal["healthy", "degraded", "paused", "stalled"]
NodeState = Literal["leader", "up", "catching_up", "down", "revoked"]


class ErrorReply(msgspec.Struct, frozen=True):
    """`is_pending`: the leader is computing the result, so a client's timeout should restart.

    `is_expired`: the credential has expired by this node's clock, so a client should try the others.
    """

    error: str
    leader_address: str | None = None
    is_pending: bool = False
    is_expired: bool = False
    incarnation: Incarnation | None = None  # for the root key to sign


class NodeRow(msgspec.Struct, frozen=True):
    node: str
    state: NodeState
    generation: int
    address: str
    client_address: str


class RoundProgress(msgspec.Struct, frozen=True):
    """`remaining_s` is the time to the deadline, negative if it has passed.

    Sensors detect with `released_version`. `release_note` says why a later candidate is not released yet.
    The schedule ends with its `review_rounds`. `teacher_version` is None unless the open round has a teacher.
    Only a sample has `staged_version`; with `is_stage_overdue`, its stage needs the operator's decision.
    `retraining_note` says what starts the next schedule, and is empty if only an operator does.
    While trusted clips are missing, a release from few labelled voters awaits approval.
    """

    version: int
    is_released: bool
    round: int
    phase: str
    attempt: int
    remaining_s: float
    schedule_step: int
    schedule_length: int
    active_sensors: int
    revoked_sensors: int
    has_pending_fleet_change: bool
    released_version: int | None = None
    unapproved_version: int | None = None
    release_note: str = ""
    missing_leak_clips: int = 0
    missing_no_leak_clips: int = 0
    review_rounds: int = 0
    teacher_version: int | None = None
    staged_version: int | None = None
    is_stage_overdue: bool = False
    retraining_note: str = ""


class RadioSummary(msgspec.Struct, frozen=True):
    """The airtime that the gateways have counted.

    `mean_s` and `max_s` cover the sensors that they heard in about one round period. The hourly figures cover
    the active sensors of the connected gateways in the last hour. They lack some traffic of
    `partial_gateway_count` gateways, which are down or lost, or started or changed within that hour.
    """

    budget: RadioBudget
    mean_s: float
    max_s: float
    hourly_mean_s: float
    hourly_max_s: float
    channel_occupancy: dict[int, float]
    partial_gateway_count: int = 0
    duty_cycles: dict[int, float] = {}  # the share of the last hour in which each gateway transmitted
    gateway_duty_cycle: float = 1.0  # their limit
    partial_gateways: list[int] = []  # the first indexes of those that `partial_gateway_count` counts


class Status(msgspec.Struct, frozen=True):
    """The view of `node`. Until that node has caught up, `progress` and `radio` are None.

    `is_current`: a quorum has confirmed that the view includes every command acknowledged before the request.
    `delayed_round` is the open round if it cannot commit. `advice` says what to do about `reason`.
    `are_reports_current`: that node has caught up with the other cloud nodes, and awaits no gateway's replay.
    """

    node: str
    is_from_leader: bool
    is_caught_up: bool
    health: Health
    reason: str
    leader: str | None
    required_gateways: int
    clouds: list[NodeRow]
    gateways: list[NodeRow]
    progress: RoundProgress | None
    radio: RadioSummary | None
    cloud_registry: CloudRegistry
    is_current: bool = False
    delayed_round: int | None = None
    advice: str = ""
    commit_index: int = 0
    are_reports_current: bool = True


class Configuration(msgspec.Struct, frozen=True, kw_only=True):
    """The settings after all committed commands. The `secret_clips` never leave the cloud."""

    round_period_s: float
    rounds: int
    cohort_size: int
    has_pending_change: bool
    plan: str
    requires_approval: bool
    release_interval_rounds: int
    false_alarms_per_1000: float
    time_zone: str
    specification_hash: str
    feature_version: int
    trusted_clips: int
    secret_clips: int
    review_rounds: int = 0
    gateway_duty_cycle: float = 1.0
    broadcast_address: str | None = None
    poll_interval_s: float | None = None
    stages: str = "auto"
    retrain_interval_days: float = 0.0
    retrain_labelled_sensors: int = 0
    retrains_on_drift: bool = False
    check_interval_s: int | None = None  # None without a wake-up signal


class VersionRow(msgspec.Struct, frozen=True):
    """`source` is "round", "genesis", "recovery", "pending_change", "no_labels", "stage_stop" or an action.

    Only the rounds that compaction has kept have the counts, and `round_kind`: "labelled" or "review".
    `note` says why the version is not released. `failed_audit_gateways` names, separated by spaces, the
    gateways whose tally contradicted their own first pass. `release_sha256` is the hash of the version's
    release, if it has one. `source_version` is the target of a rollback. `release_source_sha256` is the
    `mask_sha256` of the version that the release came from, if that is another, as after a restore.
    """

    version: int
    time_s: float
    source: str
    is_released: bool
    mask_sha256: str
    counted_votes: int | None = None
    distrusted_votes: int | None = None
    reporting_gateways: int | None = None
    was_delayed: bool | None = None
    trusted_accuracy: float | None = None
    note: str = ""
    failed_audit_gateways: str = ""
    invited_sensors: int | None = None
    release_sha256: str = ""
    source_version: int | None = None
    release_source_sha256: str = ""
    round_kind: str = ""


class DistrictRow(msgspec.Struct, frozen=True):
    """`votes`, `turnout` and `trust` are those of the last round; `trust` is None without a report."""

    index: int
    district_id: str
    primary_gateway: int
    standby_gateway: int | None
    active_sensors: int
    votes: int
    turnout: float
    trust: float | None


class SuspectRow(msgspec.Struct, frozen=True):
    """`distrust` is the recent mean of 1 - trust; `deviation` is in standard deviations from the fleet."""

    sensor_id: str
    index: int
    district_id: str
    distrust: float
    deviation: float
    scored_votes: int


class SuspectDistrictRow(msgspec.Struct, frozen=True):
    """A district with many suspects, or whose reports deviate (`distrust`), which points to its gateway."""

    district_id: str
    distrust: float
    evidence: str


class Suspects(msgspec.Struct, frozen=True):
    """`sensor_count` counts all suspects; `sensors` may be cut off at a limit.

    The `uncovered_districts` are no suspects: the trusted clips do not confirm their votes.
    """

    sensor_count: int
    sensors: list[SuspectRow]
    districts: list[SuspectDistrictRow]
    uncovered_districts: list[SuspectDistrictRow] = []


class VoteRow(msgspec.Struct, frozen=True):
    """`outcome` is "counted", "late", "lost", or "none" if no vote of the sensor is on record.

    It is "unknown" if the round counted no vote of the sensor, and the log lacks an entry that may say more.
    """

    round: int
    outcome: str


class SensorVotes(msgspec.Struct, frozen=True):
    sensor_id: str
    district_id: str
    is_revoked: bool
    last_trust: float | None
    votes: list[VoteRow]


class SensorTable(msgspec.Struct, frozen=True):
    """One element per sensor, after all committed commands. `indexes` ascend."""

    names: list[str]
    districts: list[int]
    revoked: list[bool]
    key_generations: list[int]
    indexes: list[int] = []


class SensorHealthTable(SensorTable, frozen=True):
    """An element is None until the sensor has reported it. A last contact may be 6 hours early."""

    last_contacts_s: list[int | None] = []
    releases: list[int | None] = []
    battery_percents: list[int | None] = []
    software_versions: list[str | None] = []


class SensorSiteTable(SensorHealthTable, frozen=True):
    latitudes: list[float | None] = []
    longitudes: list[float | None] = []
    addresses: list[str] = []
    materials: list[str] = []


class SensorLookup(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A request for the SensorTable of these sensors. It omits those that are not enrolled."""

    names: list[str] = []
    indexes: list[Annotated[int, msgspec.Meta(ge=0, lt=2**31)]] = []


class AuditRow(msgspec.Struct, frozen=True):
    """`action` is "damaged" if no reachable node can read the entry. Only its index and ID are then known."""

    entry_index: int
    time_s: float | None
    version: int | None
    operator: str
    action: str
    arguments: dict[str, str | int | float | bool | list[str] | None]
    command_id: str


class DeployedRelease(msgspec.Struct, frozen=True):
    """The release that sensors detect with, scored on the current `clip_count` held-out clips, if any."""

    number: int
    clip_count: int
    trusted_accuracy: float | None
    leak_recall: float | None
    false_positive_rate: float | None


class Overview(msgspec.Struct, frozen=True):
    """Everything that the dashboard shows. Without a quorum, a node fills in `status` and `time_s` alone.

    `withheld_note` says why the last candidate for a release is not deployed, or is empty.
    """

    status: Status
    time_s: float
    versions: list[VersionRow] = []
    districts: list[DistrictRow] = []
    suspects: Suspects | None = None
    release: DeployedRelease | None = None
    withheld_note: str = ""
    field: FieldOverview | None = None
