"""The operator commands that go through the quorum log, as they appear in the API's JSON."""

import re
from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec

from maskvote.cloud.state.operators import CloudRegistry, OperatorName, OperatorRole
from maskvote.errors import InputError
from maskvote.protocol.config import Address
from maskvote.protocol.keys import KeySet
from maskvote.recordings.tables import normalize_identifier
from maskvote.training.plan_radio import MAX_POLL_INTERVAL_S, MIN_DUTY_CYCLE

MAX_SENSOR_COUNT = 2_000_000
MAX_COHORT_SIZE = 10**9  # Any size from the fleet's on invites every sensor.
MAX_DISTRICT_COUNT = 10_000
MAX_GATEWAY_COUNT = 10_000
MAX_TRUSTED_CLIP_COUNT = 10_000
MAX_IMPORTED_LABEL_COUNT = 1_000_000
MAX_RETRAIN_INTERVAL_DAYS = 3660
MAX_NAME_LENGTH = 200
MAX_TEXT_LENGTH = 500
DEFAULT_GROUP_RADIUS_M, MAX_GROUP_RADIUS_M = 200, 2000

_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f]")

Name = Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_NAME_LENGTH)]
SensorNames = Annotated[list[Name], msgspec.Meta(min_length=1, max_length=MAX_SENSOR_COUNT)]
GatewayIndex = Annotated[int, msgspec.Meta(ge=0, lt=MAX_GATEWAY_COUNT)]
CommandId = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]{8,64}\Z")]
Reason = Annotated[str, msgspec.Meta(max_length=500)]
PublicKey = Annotated[bytes, msgspec.Meta(max_length=32)]
RoundCount = Annotated[int, msgspec.Meta(ge=1, le=1_000_000)]
Generation = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
UnixTime = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
Text = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
Outcome = Literal["leak", "no_leak", "unknown"]
StageMode = Literal["auto", "always", "never"]


class BaseCommand(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="action"):
    """The tag of a subclass is the action that the audit trail shows."""


class Pause(BaseCommand, frozen=True, tag="pause"):
    pass


class Resume(BaseCommand, frozen=True, tag="resume"):
    pass


class RollBack(BaseCommand, frozen=True, tag="rollback"):
    version: Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


class ApproveRelease(BaseCommand, frozen=True, tag="approve_release"):
    version: Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


class Retrain(BaseCommand, frozen=True, tag="retrain"):
    """Start a new schedule from the current mask. `trusted` is the output of `encode_clips`."""

    trusted: bytes | None = None
    are_labels_confirmed: bool = False


class AddTrusted(BaseCommand, frozen=True, tag="add_trusted"):
    """`are_labels_confirmed` accepts clips that the deployed model classifies worse than chance."""

    trusted: bytes
    are_labels_confirmed: bool = False


class Configure(BaseCommand, frozen=True, tag="configure"):
    """A field that is None keeps its value. With `is_fitted`, the planner chooses the first three instead."""

    round_period_s: Annotated[float, msgspec.Meta(ge=1, le=86400)] | None = None
    rounds: RoundCount | None = None
    cohort_size: Annotated[int, msgspec.Meta(ge=1, le=MAX_COHORT_SIZE)] | None = None
    is_fitted: bool = False
    requires_approval: bool | None = None
    release_interval_rounds: RoundCount | None = None
    false_alarms_per_1000: Annotated[float, msgspec.Meta(ge=0.001, le=100)] | None = None
    time_zone: Annotated[str, msgspec.Meta(max_length=64)] | None = None
    gateway_duty_cycle: Annotated[float, msgspec.Meta(ge=MIN_DUTY_CYCLE, le=1)] | None = None
    broadcast_address: Annotated[str, msgspec.Meta(max_length=100)] | None = None  # empty for unicast
    poll_interval_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_POLL_INTERVAL_S)] | None = None  # 0: fitted
    stages: StageMode | None = None
    retrain_interval_days: Annotated[float, msgspec.Meta(ge=0, le=MAX_RETRAIN_INTERVAL_DAYS)] | None = None
    retrain_labelled_sensors: Annotated[int, msgspec.Meta(ge=0, le=MAX_SENSOR_COUNT)] | None = None
    retrains_on_drift: bool | None = None
    has_common_channel: bool | None = None
    check_interval_s: Annotated[int, msgspec.Meta(ge=0, le=int(MAX_POLL_INTERVAL_S))] | None = None  # 0: off
    has_broadcast_rounds: bool | None = None


class Restore(BaseCommand, frozen=True, tag="restore"):
    """Publish the training state of a backup as a new version. The bytes are parts of its log."""

    version: Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
    learning: bytes
    trusted: bytes
    retired_shared_clips: bytes
    releases: bytes
    release_jobs: bytes


class RecordRecovery(BaseCommand, frozen=True, tag="recovery"):
    """Notes that the log was rebuilt from a backup of `version`, and adopts `clouds` if that is newer.

    Gateways and sensors refuse versions under an older key set than they hold, such as the backup's.
    `key_set` has the keys of the running nodes, if those are newer still.
    """

    version: Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
    clouds: CloudRegistry | None = None
    key_set: KeySet | None = None


class FinalizeUpgrade(BaseCommand, frozen=True, tag="finalize_upgrade"):
    """Switch on the formats of `cluster_version`, which the leader and all connected nodes must speak."""

    cluster_version: Annotated[int, msgspec.Meta(ge=0, lt=2**16)]


class DistrictAssignment(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: Name
    primary: GatewayIndex
    standby: GatewayIndex | None


class SiteColumns(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One element per sensor, in WGS 84 degrees. A column that is None keeps its values.

    An element that is None or empty clears that value.
    """

    latitudes: list[float | None] | None = None
    longitudes: list[float | None] | None = None
    addresses: list[Text] | None = None
    materials: list[Text] | None = None


class UpdateSensors(BaseCommand, frozen=True, tag="update_sensors"):
    sensors: SensorNames
    sites: SiteColumns


class EnrollSensors(BaseCommand, frozen=True, tag="enroll_sensors"):
    """`districts[i]` is the district of `sensors[i]`. `new_districts` are created unless they exist."""

    sensors: SensorNames
    districts: SensorNames
    new_districts: tuple[DistrictAssignment, ...] = ()
    sites: SiteColumns | msgspec.UnsetType = msgspec.UNSET


class RevokeSensors(BaseCommand, frozen=True, tag="revoke_sensors"):
    sensors: SensorNames


class ReinstateSensors(BaseCommand, frozen=True, tag="reinstate_sensors"):
    sensors: SensorNames


class RotateSensorKeys(BaseCommand, frozen=True, tag="rotate_sensor_keys"):
    sensors: SensorNames


class MoveSensors(BaseCommand, frozen=True, tag="move_sensors"):
    sensors: SensorNames
    district: Name


class LabelRanges(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An end is exclusive. A value is 2 for a leak, 1 for none, or 0 to withdraw earlier labels."""

    starts_s: Annotated[list[UnixTime], msgspec.Meta(max_length=MAX_IMPORTED_LABEL_COUNT)]
    ends_s: list[UnixTime]
    values: list[Annotated[int, msgspec.Meta(ge=0, le=2)]]


class ImportLabels(BaseCommand, frozen=True, tag="import_labels"):
    """Range i belongs to `sensors[i]`. A later range overrides an earlier one."""

    sensors: SensorNames
    ranges: LabelRanges


class DispatchCommand(BaseCommand, frozen=True, kw_only=True):
    """`alarm_ids` may name groups, as linked by `group_radius_m`. A text that is None keeps its value.

    `expected_revisions` has the `revision` of each alarm that the user has seen, by its ID. The command then
    changes no other alarm, and none at all unless each still has that revision.
    """

    alarm_ids: Annotated[list[Text], msgspec.Meta(min_length=1, max_length=1000)]
    work_order: Text | None = None
    comment: Text | None = None
    group_radius_m: Annotated[int, msgspec.Meta(ge=0, le=MAX_GROUP_RADIUS_M)] = DEFAULT_GROUP_RADIUS_M
    # UNSET is omitted from the command's digest, which a retry across an upgrade must repeat.
    expected_revisions: Annotated[dict[Text, int], msgspec.Meta(max_length=1000)] | msgspec.UnsetType = (
        msgspec.UNSET
    )


class AcknowledgeAlarms(DispatchCommand, frozen=True, kw_only=True, tag="acknowledge_alarms"):
    pass


class AssignAlarms(DispatchCommand, frozen=True, kw_only=True, tag="assign_alarms"):
    assignee: Name


class CloseAlarms(DispatchCommand, frozen=True, kw_only=True, tag="close_alarms"):
    """`repaired` is an ISO 8601 date or time, by default in the cluster's zone; now, today or yesterday."""

    outcome: Outcome
    repaired: Annotated[str, msgspec.Meta(max_length=64)] | None = None


class ReopenAlarms(DispatchCommand, frozen=True, kw_only=True, tag="reopen_alarms"):
    """Undo a closure, and withdraw its labels."""


class AssignDistrict(BaseCommand, frozen=True, tag="assign_district"):
    district: DistrictAssignment


class EnrollNode(BaseCommand, frozen=True, tag="enroll_node"):
    """Add a gateway, or replace a node with its next generation.

    A cloud node also needs the next key set, and a gateway `pair_keys`: its SealedKeys as MessagePack.
    """

    node: Name
    generation: Generation
    address: Address
    client_address: Address
    key_set: KeySet | None = None
    public_key: PublicKey = b""
    pair_keys: bytes = b""


class RevokeGateways(BaseCommand, frozen=True, tag="revoke_gateways"):
    """`is_override` notes in the audit trail that the quorum for this command left these gateways out."""

    gateways: Annotated[tuple[GatewayIndex, ...], msgspec.Meta(min_length=1)]
    is_override: bool = False


class OverrideCloudNode(RevokeGateways, frozen=True, tag="override_cloud_node", kw_only=True):
    """An override that also left out `cloud`, whose key stays enrolled. `gateways` may be empty."""

    cloud: int


class EnrollOperator(BaseCommand, frozen=True, tag="enroll_operator"):
    name: OperatorName
    role: OperatorRole
    generation: Generation
    public_key: PublicKey = b""


class RevokeOperator(BaseCommand, frozen=True, tag="revoke_operator"):
    name: OperatorName


Command = (
    Pause
    | Resume
    | RollBack
    | ApproveRelease
    | Retrain
    | AddTrusted
    | Configure
    | Restore
    | RecordRecovery
    | FinalizeUpgrade
    | EnrollSensors
    | RevokeSensors
    | ReinstateSensors
    | RotateSensorKeys
    | MoveSensors
    | UpdateSensors
    | ImportLabels
    | AcknowledgeAlarms
    | AssignAlarms
    | CloseAlarms
    | ReopenAlarms
    | AssignDistrict
    | EnrollNode
    | RevokeGateways
    | EnrollOperator
    | RevokeOperator
)


class CommandRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A repeated `command_id` returns the first result, so a client retries until it gets an answer.

    With `is_immediate`, a change to the sensors ends the open round instead of waiting for its commit.
    """

    command_id: CommandId
    command: Command
    reason: Reason = ""
    is_immediate: bool = False


class _OptionalResults(msgspec.Struct, frozen=True, kw_only=True):
    alarm_ids: list[str] | msgspec.UnsetType = msgspec.UNSET


class CommandResult(_OptionalResults, frozen=True):
    """`alarm_ids` has the alarms that a dispatcher's command has changed."""

    command_id: str
    entry_index: int
    version: int


def validate_names(names: Sequence[str]) -> None:
    """Refuse control characters, which a terminal would interpret, and spellings that no command looks up."""
    if _CONTROL_CHARACTER.search("".join(names)):
        name = next(name for name in names if _CONTROL_CHARACTER.search(name))
        raise InputError(f"name {name!r} contains a control character")
    for name in names:
        if name != (normalized := normalize_identifier(name)):
            raise InputError(f"name {name!a} is not normalized; expected {normalized!a}")
