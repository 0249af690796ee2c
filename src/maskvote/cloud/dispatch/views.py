"""The JSON of the event stream and of a sensor's page. Clients import this without NumPy."""

from typing import Literal

import msgspec

from maskvote.cloud.field.views import LabelRow

EventType = Literal[
    "leak",
    "uncertain",
    "silent",
    "clear",
    "acknowledged",
    "assigned",
    "closed",
    "reopened",
    "repair_failed",
    "repair_confirmed",
    "escalated",
    "closure_expired",
]


class Event(msgspec.Struct, frozen=True, gc=False):
    """`sequence` ascends within an alarm, with gaps. The stream continues after this event from `cursor`.

    A change of state has `start_s`, `cause` and `score`, and an action the fields from `operator` to
    `repaired`. The district, the group and `incarnation` are those at the time of the request. The site is
    the alarm's, which stays as it was when the alarm ended or was closed.
    """

    id: str
    type: EventType
    alarm_id: str
    sequence: int
    time_s: int
    sensor_id: str
    district_id: str
    group_id: str | None
    latitude: float | None
    longitude: float | None
    address: str
    material: str
    cursor: str
    incarnation: int
    start_s: int | None = None
    cause: str | None = None
    score: float | None = None
    operator: str = ""
    assignee: str = ""
    work_order: str = ""
    comment: str = ""
    outcome: str | None = None
    repaired: str | None = None


class EventPage(msgspec.Struct, frozen=True):
    """The next request passes `cursor` as `after`; at once if `has_more`.

    A restore after disk loss changes `incarnation`. The stream then starts again, without the lost events.
    `time_s` is the cluster's time at the reply.
    """

    events: list[Event]
    cursor: str
    has_more: bool
    is_current: bool
    incarnation: int
    time_s: int = 0


class NightRow(msgspec.Struct, frozen=True, gc=False):
    """`date` is that of the morning. `score` is the margin over the per-clip threshold of `release`."""

    date: str
    score: float
    is_uncertain: bool
    clip_count: int
    release: int
    label: str | None


class RoundOutcome(msgspec.Struct, frozen=True, gc=False):
    round: int
    outcome: str


class SensorDetails(msgspec.Struct, frozen=True):
    """The lists ascend in time. `last_contact_s` may be 6 hours early, and `release` is the one held then."""

    sensor_id: str
    district_id: str
    is_revoked: bool
    latitude: float | None
    longitude: float | None
    address: str
    material: str
    last_contact_s: int | None
    release: int | None
    battery_percent: int | None
    software_version: str | None
    last_trust: float | None
    nights: list[NightRow]
    alarms: list[Event]
    labels: list[LabelRow]
    votes: list[RoundOutcome]
    is_current: bool
