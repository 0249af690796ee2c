"""The API's GET handlers for the event stream, which needs no quorum, and for one sensor's page."""

import asyncio
from datetime import date, timedelta
from typing import Any

import numpy as np
from aiohttp import web
from msgspec.structs import replace

from maskvote.cloud.api import queries
from maskvote.cloud.api.alarm_reads import parse_group_radius_m
from maskvote.cloud.api.field_reads import FieldReader
from maskvote.cloud.api.parameters import parse_integer
from maskvote.cloud.commands.fleet import find_sensors, prepare_sensor_indexes
from maskvote.cloud.dispatch import views
from maskvote.cloud.dispatch.event_stream import EventStream
from maskvote.cloud.dispatch.health import list_health_columns
from maskvote.cloud.field.queries import describe_labels
from maskvote.cloud.node import CloudNode
from maskvote.cloud.state.sites import get_sites
from maskvote.field.labels import get_label_values, resolve_labels
from maskvote.field.nights import get_score_margin
from maskvote.protocol.field_messages import Rows

EVENT_PARAMETERS, SENSOR_PARAMETERS = ("after", "limit", "group_radius_m"), ("id", "group_radius_m")
DEFAULT_EVENT_COUNT, MAX_EVENT_COUNT = 1000, 20_000
SHOWN_VOTE_COUNT = 20
_COLUMN_FIELDS = (
    *("latitude", "longitude", "address", "material"),
    *("last_contact_s", "release", "battery_percent", "software_version"),
)


class EventReader:
    def __init__(self, node: CloudNode, field: FieldReader) -> None:
        self._node, self._field = node, field
        self._stream: tuple[object, EventStream] | None = None  # with the version of its inputs
        self._lock = asyncio.Lock()

    async def get_events(self, request: web.Request) -> views.EventPage:
        is_current = await self._field.authorize_alarm_read(request)
        limit = parse_integer(request, "limit", DEFAULT_EVENT_COUNT, 1, MAX_EVENT_COUNT)
        arguments = request.query.get("after"), limit, parse_group_radius_m(request), is_current
        page = await asyncio.to_thread((await self._get_stream()).read_page, *arguments)
        return replace(page, time_s=self._node.reports.clock.get_time_s())

    async def get_sensor(self, request: web.Request) -> views.SensorDetails:
        node = self._node
        radius_m, name = parse_group_radius_m(request), request.query.get("id", "")
        await prepare_sensor_indexes(node.state)
        sensors = find_sensors(node.state, [name])
        is_current = node.reports.is_answer_current and not node.field.monitor.alarm_lag.has_sensors()
        stream, sensor = await self._get_stream(), int(sensors[0])
        events = await asyncio.to_thread(stream.list_sensor_events, sensor, radius_m)
        votes = await queries.trace_votes(node.state, name, SHOWN_VOTE_COUNT)
        is_active = sensor < node.state.fleet.sensor_count  # Its enrollment may await the next version.
        labels = resolve_labels(node.field.deriver.labels.read_rows(sensor))
        columns = *get_sites(node.state).list_columns(sensors), *list_health_columns(node.reports, sensors)
        fields: dict[str, Any] = dict(zip(_COLUMN_FIELDS, (column[0] for column in columns), strict=True))
        return views.SensorDetails(
            votes.sensor_id,
            votes.district_id,
            votes.is_revoked,
            **fields,
            last_trust=votes.last_trust,
            nights=self._list_nights(sensor, labels) if is_active else [],
            alarms=events,
            labels=list(describe_labels(node.state.sensor_names, labels)),
            votes=[views.RoundOutcome(row.round, row.outcome) for row in votes.votes],
            is_current=is_current,
        )

    def _list_nights(self, sensor: int, labels: Rows) -> list[views.NightRow]:
        history = self._node.dispatch.records.read_nights(sensor)
        nights = history.nights + history.pending
        times_s = np.array([night.time_s for night in nights], np.int64)
        values = get_label_values(labels, np.full(len(nights), sensor), times_s).tolist()
        return [
            views.NightRow(
                str(date(1970, 1, 1) + timedelta(night.number)),
                get_score_margin(night.score_bin),
                night.is_uncertain,
                night.clip_count,
                night.release,
                (None, "no_leak", "leak")[value],
            )
            for night, value in zip(nights, values, strict=True)
        ]

    async def _get_stream(self) -> EventStream:
        """Readers poll, so the stream is updated only after a change. It outlasts a cancelled request."""
        self._field.require_synchronization()
        return await asyncio.shield(self.update_stream())

    async def update_stream(self) -> EventStream:
        async with self._lock:
            dispatch, version = self._node.dispatch, self._node.dispatch.get_stream_version()
            if self._stream is None or self._stream[0] != version:
                districts, previous = self._node.state.next_fleet.get_districts(), self._stream
                arguments = dispatch.take_snapshot(), districts, previous and previous[1]
                self._stream = version, await asyncio.to_thread(EventStream, *arguments)
            return self._stream[1]
