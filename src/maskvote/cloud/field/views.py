"""The JSON of the API's field routes. Clients import this without NumPy. Shares and rates are in percent."""

from typing import Literal

import msgspec

from maskvote.time_format import format_time

ALARM_COLUMNS = (
    *("sensor_id", "district_id", "state", "start", "nights", "score", "label", "note"),
    *("alarm_id", "is_current", "group_id", "status", "assignee", "work_order", "comment", "outcome"),
    *("latitude", "longitude", "address", "material", "repaired"),
)


class AlarmRow(msgspec.Struct, frozen=True, gc=False):
    """`start_s` is None for a sensor that was never heard.

    `score` is the latest night's margin over the release's per-clip threshold. `label` is what a crew has
    found since the start. `night_count` nights since then have clips, or for a silent sensor lack them.
    An alarm in the state "clear" has ended, and still awaits its crew's outcome. A silence has no `group_id`.
    `repaired` is the closure's date or time of repair, in the cluster's time zone.
    `revision` changes with each action on the alarm; see a command's `expected_revisions`.
    """

    sensor_id: str
    district_id: str
    state: Literal["leak", "uncertain", "silent", "clear"]
    start_s: int | None
    night_count: int | None
    score: float | None
    label: str | None
    note: str
    alarm_id: str
    is_current: bool
    group_id: str | None
    status: Literal["open", "acknowledged", "assigned", "closed", "reopened"]
    assignee: str
    work_order: str
    comment: str
    outcome: str | None
    latitude: float | None
    longitude: float | None
    address: str
    material: str
    repaired: str | None = None
    revision: int = 0


class Alarms(msgspec.Struct, frozen=True):
    """The counts ignore the request's filters and limit. Only `closed_count` includes closed alarms.

    Sensors detect with version 0 until `has_release` is true. No gateway of `unreported_districts` has sent
    its reports since this node started. Unless `is_current`, this node may lack reports or commands.
    `release_share` of the sensors are known to hold the deployed release, and `staged_share` the staged one.
    No gateway of `disconnected_districts` reaches this node, so their rows are not current. `time_zone` is
    the cluster's.
    """

    time_s: float
    leak_count: int
    uncertain_count: int
    silent_count: int
    alarms: list[AlarmRow]
    has_release: bool
    unreported_districts: list[str] = []
    unlabelled_leak_count: int = 0
    is_current: bool = True
    clear_count: int = 0
    closed_count: int = 0
    release_share: float | None = None
    disconnected_districts: list[str] = []
    time_zone: str = "UTC"
    staged_share: float | None = None


def list_alarm_cells(view: Alarms) -> list[tuple[object, ...]]:
    """Return each alarm's values for ALARM_COLUMNS."""
    rows = map(msgspec.structs.astuple, view.alarms)
    return [(*row[:3], row[3] and format_time(row[3]), *row[4 : len(ALARM_COLUMNS)]) for row in rows]


class AlarmEventRow(msgspec.Struct, frozen=True, gc=False):
    """The alarm has had `state` since `start_s`. `sequence` counts the sensor's events."""

    sensor_id: str
    sequence: int
    state: str
    start_s: int
    logged_s: int
    alarm_id: str
    cause: str
    is_current: bool


class EvaluationRow(msgspec.Struct, frozen=True):
    """`reporting_count` sensors have recent nights that the current release has scored.

    The accuracy is on their `clip_count` labelled clips that no vote can have used. `alarm_rate` is the share
    of sensors with an open leak alarm, and `new_alarms_per_1000` the last week's new ones per night, true or
    false. `uncertain_rate` is the share of reporting sensors whose latest night is uncertain.
    `release_share` of the sensors hold the deployed release, and `staged_share` the staged one, if any.
    """

    district_id: str
    sensor_count: int
    release_share: float | None
    reporting_count: int
    clip_count: int
    balanced_accuracy: float | None
    leak_recall: float | None
    false_positive_rate: float | None
    alarm_rate: float | None
    new_alarms_per_1000: float | None
    uncertain_rate: float | None
    leak_count: int
    silent_count: int
    drift: str
    staged_share: float | None = None


class OperatingPointView(msgspec.Struct, frozen=True):
    """An alarm starts after `night_count` nights whose margin exceeds `threshold_margin`.

    The margin falls to `backstop_margin` for `backstop_night_count` nights. Both are the median district's.
    """

    false_alarms_per_1000: float
    estimated_per_1000: float | None
    threshold_margin: float
    night_count: int
    note: str
    backstop_margin: float
    backstop_night_count: int


class Evaluation(msgspec.Struct, frozen=True):
    """`fleet` covers all districts. `unreported_districts` have sent no reports since this node started."""

    time_s: float
    release: int | None
    operating_point: OperatingPointView
    fleet: EvaluationRow
    districts: list[EvaluationRow]
    unreported_districts: list[str]


class LabelProgressRow(msgspec.Struct, frozen=True):
    """`label_count` ranges in force, of which sensors have confirmed `delivered_count`; and the strata.

    `unknown_count` ranges belong to sensors of which this node has had no report since it started.
    `pending_sensor_count` sensors have not confirmed their latest change, which may be a withdrawal or a
    restore.
    """

    district_id: str
    label_count: int
    delivered_count: int
    leak_sensor_count: int
    no_leak_sensor_count: int
    unlabelled_sensor_count: int
    unknown_count: int = 0
    pending_sensor_count: int = 0


class LabelProgress(msgspec.Struct, frozen=True):
    fleet: LabelProgressRow
    districts: list[LabelProgressRow]


class FieldOverview(msgspec.Struct, frozen=True):
    """`alarms` has the first rows of each state."""

    alarms: Alarms
    evaluation: Evaluation
    labels: LabelProgress


class LabelRow(msgspec.Struct, frozen=True, gc=False):
    sensor_id: str
    start_s: int
    end_s: int
    label: str
