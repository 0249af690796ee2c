"""The API's GET handlers for the alarms. They need no quorum."""

import asyncio
import dataclasses
import threading
from collections.abc import Iterator
from enum import IntEnum
from typing import TypeVar

import numpy as np
from aiohttp import web
from msgspec.structs import replace

from maskvote.cloud.api.field_reads import FieldReader
from maskvote.cloud.api.filters import parse_district
from maskvote.cloud.api.history_index import HistoryIndex
from maskvote.cloud.api.paging import PAGE_PARAMETERS, Page, build_page_headers, parse_page_request
from maskvote.cloud.api.parameters import parse_integer
from maskvote.cloud.commands.fleet import find_sensors, prepare_sensor_indexes
from maskvote.cloud.dispatch import geojson
from maskvote.cloud.dispatch.actions import Status
from maskvote.cloud.dispatch.alarm_list import AlarmFilter, AlarmList
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.dispatch.targets import find_named_key
from maskvote.cloud.field import views
from maskvote.cloud.node import CloudNode
from maskvote.cloud.state.commands import DEFAULT_GROUP_RADIUS_M, MAX_GROUP_RADIUS_M
from maskvote.errors import InputError
from maskvote.field.nights import AlarmState

HISTORY_PARAMETERS = (*PAGE_PARAMETERS, "district", "sensor")
FILTER_PARAMETERS = ("district", "sensor", "id", "state", "status", "assignee", "group_radius_m")
ALARM_PARAMETERS = (*PAGE_PARAMETERS, *FILTER_PARAMETERS)

MemberT = TypeVar("MemberT", bound=IntEnum)


def parse_group_radius_m(request: web.Request) -> int:
    return parse_integer(request, "group_radius_m", DEFAULT_GROUP_RADIUS_M, 0, MAX_GROUP_RADIUS_M)


class AlarmReader:
    def __init__(self, node: CloudNode, field: FieldReader) -> None:
        self._node, self._field = node, field
        self._history: HistoryIndex | None = None
        self._history_lock = threading.Lock()

    async def stream_alarms(self, request: web.Request) -> Page[views.Alarms]:
        return await self.get_alarms(request, is_streamed=True)

    async def get_alarms(self, request: web.Request, is_streamed: bool = False) -> Page[views.Alarms]:
        """With `is_streamed`, the view's `alarms` is an iterator, which builds the rows as they are sent."""
        snapshot = await self._field.wait_for_alarms(request)
        page, selection = parse_page_request(request), await self._parse_filter(request)
        radius_m = parse_group_radius_m(request)
        if "id" in request.query:
            selection = await self._add_id_filter(selection, request.query["id"], snapshot, radius_m)

        def build_page() -> Page[views.Alarms]:
            alarms = AlarmList(snapshot, radius_m, selection.has_closed_alarms, selection.sensor)
            ranks = alarms.select_ranks(selection)
            rows, next_cursor = page.select_first_rows(ranks)
            if not is_streamed:
                return Page(alarms.build_view(ranks[rows]), next_cursor)
            return Page(
                replace(alarms.build_view(ranks[:0]), alarms=alarms.iterate_rows(ranks[rows])), next_cursor
            )

        return await asyncio.to_thread(build_page)

    async def get_geojson(self, request: web.Request) -> web.Response:
        page = await self.get_alarms(request)
        body = await asyncio.to_thread(geojson.encode_geojson, page.body)
        headers = build_page_headers(request, page.next_cursor)
        return web.Response(body=body, headers=headers, content_type=geojson.MEDIA_TYPE)

    async def get_history(self, request: web.Request) -> Page[Iterator[views.AlarmEventRow]]:
        snapshot = (await self._field.wait_for_alarms(request)).field
        page, selection = parse_page_request(request), await self._parse_filter(request)
        districts = self._node.state.next_fleet.get_districts()

        def build_page() -> Page[Iterator[views.AlarmEventRow]]:
            is_selected = np.ones(len(districts), np.bool_)
            for value, column in (
                (selection.sensor, np.arange(len(districts))),
                (selection.district, districts),
            ):
                is_selected &= True if value is None else column == value
            with self._history_lock:
                self._history = history = HistoryIndex(snapshot, self._history)
            return Page(*history.read_page(is_selected, page))

        return await asyncio.to_thread(build_page)

    async def _add_id_filter(
        self, selection: AlarmFilter, text: str, snapshot: DispatchSnapshot, radius_m: int
    ) -> AlarmFilter:
        """Without `statuses`, an alarm's ID also finds a closed alarm."""
        await prepare_sensor_indexes(self._node.state)
        (id_,) = self._node.dispatch.parse_ids([text])
        key = await asyncio.to_thread(find_named_key, snapshot, id_, radius_m)
        if id_.parsed.is_group:
            return dataclasses.replace(selection, group_key=key)
        sensor = id_.sensor if selection.sensor is None else selection.sensor
        return dataclasses.replace(
            selection, key=key, sensor=sensor, statuses=selection.statuses or tuple(Status)
        )

    async def _parse_filter(self, request: web.Request) -> AlarmFilter:
        query, state = request.query, self._node.state
        district, sensor, statuses = parse_district(request, state.topology), None, None
        if "sensor" in query:
            await prepare_sensor_indexes(state)
            sensor = int(find_sensors(state, [query["sensor"]])[0])
        if query.get("status") == "all":
            statuses = tuple(Status)
        elif "status" in query:
            statuses = tuple(_parse_member(Status, "status", text) for text in query["status"].split(","))
        alarm_state = _parse_member(AlarmState, "state", query["state"]) if "state" in query else None
        return AlarmFilter(district, sensor, alarm_state, statuses, query.get("assignee"))


def _parse_member(kind: type[MemberT], name: str, text: str) -> MemberT:
    members = {member.name.lower(): member for member in kind}
    if text not in members:
        raise InputError(f"{name} = {text!r}: expected one of {', '.join(members)}")
    return members[text]
