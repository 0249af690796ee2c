"""The dispatcher's pages, which the relay renders from the API's JSON: the alarm list, and one sensor."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import date, datetime
from itertools import groupby
from typing import Any

from maskvote.cloud.api.dashboard import charts, page
from maskvote.cloud.api.dashboard.map_settings import MapSettings
from maskvote.cloud.api.views import Status
from maskvote.cloud.dispatch.views import NightRow, SensorDetails
from maskvote.cloud.field.views import AlarmRow, Alarms
from maskvote.cloud.state.commands import MAX_NAME_LENGTH, MAX_TEXT_LENGTH
from maskvote.field.night_calendar import load_calendar

FILTER_NAMES = ("district", "sensor", "id", "state", "status", "assignee")
LISTED_ALARM_COUNT = 300


@dataclass
class PageData:
    """`failure` says why `status`, or else one of the other views, is missing.

    `alarms` has one row more than LISTED_ALARM_COUNT if the list is incomplete.
    """

    filters: Mapping[str, str] = field(default_factory=dict)
    status: Status | None = None
    alarms: Alarms | None = None
    sensor: SensorDetails | None = None
    failure: str = ""
    is_refused: bool = False


def build_security_policy(settings: MapSettings) -> str:
    return (
        f"default-src 'none'; style-src 'self' 'unsafe-inline'; img-src data: {settings.tile_origin}; "
        f"base-uri 'none'; script-src 'self' {page.SCRIPT_SOURCE}; connect-src 'self'; form-action 'self'"
    )


def group_alarms(alarms: Alarms | None) -> list[list[AlarmRow]]:
    """The API lists a group's alarms together. A silence has no group."""
    rows = alarms.alarms[:LISTED_ALARM_COUNT] if alarms else []
    return [list(group) for _, group in groupby(rows, lambda row: row.group_id or row.alarm_id)]


def build_score_chart(nights: list[NightRow]) -> charts.Chart | None:
    points = [(date.fromisoformat(night.date).toordinal(), night.score) for night in nights]
    threshold = [(day, 0) for day, _ in (*points[:1], *points[-1:])]
    return charts.build_chart(
        {"score": points, "threshold of one clip": threshold},
        min_y_step=0.5,
        format_x=lambda day: f"{date.fromordinal(round(day)):%b %d}",
        max_x_gaps={"score": 1},
    )


def render_alarm_page(data: PageData, settings: MapSettings) -> str:
    return _render_template("alarm_page.html", data, settings)


def render_sensor_page(data: PageData, settings: MapSettings) -> str:
    chart = build_score_chart(data.sensor.nights if data.sensor else [])
    return _render_template("sensor_page.html", data, settings, score_chart=chart)


def _render_template(name: str, data: PageData, settings: MapSettings, **values: Any) -> str:
    zone = load_calendar(data.alarms.time_zone).zone if data.alarms else None
    return page.render_page(
        name,
        None,
        data=data,
        groups=group_alarms(data.alarms),
        max_name_length=MAX_NAME_LENGTH,
        max_text_length=MAX_TEXT_LENGTH,
        listed_alarm_count=LISTED_ALARM_COUNT,
        format_date=lambda time_s: datetime.fromtimestamp(time_s, zone).date(),
        map_settings=settings,
        content_security_policy=build_security_policy(settings),
        **values,
    )
