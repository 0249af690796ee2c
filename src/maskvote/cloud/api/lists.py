"""The API's handlers for the lists of the log and the registry, with their filters and pages."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any, TypeVar, get_args

import msgspec
import numpy as np
from aiohttp import web
from msgspec.structs import astuple
from numpy.typing import NDArray

from maskvote.cloud.api import queries, release_history, views
from maskvote.cloud.api.filters import create_row_filter, parse_choice, parse_district
from maskvote.cloud.api.paging import Page, parse_page_request
from maskvote.cloud.api.parameters import DEFAULT_ROW_COUNT, parse_integer
from maskvote.cloud.api.writes import decode_body
from maskvote.cloud.commands.apply import get_operations
from maskvote.cloud.commands.fleet import find_sensors, prepare_sensor_indexes
from maskvote.cloud.dispatch.health import list_health_columns
from maskvote.cloud.field.stage_monitor import StageMonitor
from maskvote.cloud.node import NotLeaderError
from maskvote.cloud.reports.service import ReportService
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.commands import MAX_GATEWAY_COUNT, Command, OverrideCloudNode
from maskvote.cloud.state.operators import Operator, OperatorRole
from maskvote.cloud.state.sites import get_sites

MAX_LOOKUP_SIZE_BYTES = 5 * 2**20
ROWS_PER_STEP = 50_000
VOTE_OUTCOMES = ("counted", "late", "lost", "none", "unknown")
ACTIONS = (*(str(kind.__struct_config__.tag) for kind in (*get_args(Command), OverrideCloudNode)), "damaged")
VERSION_SOURCES = ("round", "genesis", "pending_change", "no_labels", "stage_stop", *ACTIONS[:-1])
RELEASE_STATUSES = get_args(release_history.ReleaseStatus)
SENSOR_TABLE_TYPES = {
    None: views.SensorTable,
    "health": views.SensorHealthTable,
    "all": views.SensorSiteTable,
}

RowT = TypeVar("RowT")


class ListReader:
    def __init__(self, state: ClusterState, reports: ReportService, stages: StageMonitor) -> None:
        self._state, self._reports, self._stages = state, reports, stages

    async def get_rounds(self, request: web.Request) -> Page[list[views.VersionRow]]:
        values = {"source": parse_choice(request, "source", VERSION_SOURCES)}
        return await _read_history(request, partial(queries.list_versions, self._state), "version", values)

    async def get_releases(self, request: web.Request) -> Page[list[release_history.ReleaseRow]]:
        values = {"status": parse_choice(request, "status", RELEASE_STATUSES)}
        list_rows = partial(release_history.list_releases, self._state, self._stages)
        return await _read_history(request, list_rows, "number", values)

    async def get_release(self, request: web.Request) -> release_history.ReleaseDetails:
        number = parse_integer(request, "number", 0, 0, 2**32 - 1) if "number" in request.query else None
        return await release_history.describe_release(self._state, self._stages, number)

    async def get_audit(self, request: web.Request) -> Page[list[views.AuditRow]]:
        values = {
            "operator": request.query.get("operator"),
            "action": parse_choice(request, "action", ACTIONS),
        }
        command_id, last_index = request.query.get("command_id"), parse_page_request(request).cursor
        list_rows = partial(queries.list_commands, self._state, command_id=command_id, last_index=last_index)
        return await _read_history(request, list_rows, "entry_index", values)

    async def get_votes(self, request: web.Request) -> Page[views.SensorVotes]:
        page = parse_page_request(request, DEFAULT_ROW_COUNT)
        values = {"outcome": parse_choice(request, "outcome", VOTE_OUTCOMES)}
        name, is_selected = request.query.get("sensor", ""), create_row_filter(values, "round", page.cursor)
        view = await queries.trace_votes(self._state, name, page.limit + 1, is_selected)
        rows, next_cursor = page.select_last_rows([vote.round for vote in view.votes])
        return Page(msgspec.structs.replace(view, votes=view.votes[rows]), next_cursor)

    async def get_districts(self, request: web.Request) -> Page[list[views.DistrictRow]]:
        page, district = parse_page_request(request), parse_district(request, self._state.topology)
        has_gateway, gateway = (
            "gateway" in request.query,
            parse_integer(request, "gateway", 0, 0, MAX_GATEWAY_COUNT),
        )
        selected = [
            row
            for row in await queries.list_districts(self._state)
            if district in (None, row.index)
            and (not has_gateway or gateway in (row.primary_gateway, row.standby_gateway))
        ]
        rows, next_cursor = page.select_first_rows([row.index for row in selected])
        return Page(selected[rows], next_cursor)

    async def get_suspects(self, request: web.Request) -> Page[views.Suspects]:
        """The pages are those of `sensors`, by rank."""
        page, district = parse_page_request(request), parse_district(request, self._state.topology)
        view = await queries.find_suspects(self._state, (page.cursor or 0) + page.limit, district)
        rows, next_cursor = page.select_first_rows(range(view.sensor_count))
        return Page(msgspec.structs.replace(view, sensors=view.sensors[rows]), next_cursor)

    async def get_operators(self, request: web.Request) -> Page[list[Operator]]:
        role = parse_choice(request, "role", get_args(OperatorRole))
        operators = list(get_operations(self._state).operators.values())
        indexes = [index for index, operator in enumerate(operators) if role in (None, operator.role)]
        rows, next_cursor = parse_page_request(request).select_first_rows(indexes)
        return Page([operators[index] for index in indexes[rows]], next_cursor)

    async def get_sensors(self, request: web.Request) -> Page[views.SensorTable]:
        if (name := request.query.get("sensor")) is not None:
            await prepare_sensor_indexes(self._state)
        state, fleet = self._state, self._state.next_fleet
        indexes = np.arange(fleet.sensor_count) if name is None else find_sensors(state, [name])
        if (district := parse_district(request, state.topology)) is not None:
            indexes = indexes[fleet.get_districts()[indexes] == district]
        if "revoked" in request.query:
            indexes = indexes[fleet.get_revoked()[indexes] == parse_integer(request, "revoked", 0, 0, 1)]
        if "max_battery_percent" in request.query:
            devices, percent = (
                self._reports.devices.take_rows(indexes),
                parse_integer(request, "max_battery_percent", 0, 0, 100),
            )
            indexes = indexes[(devices["contact_s"] > 0) & (devices["battery_percent"] <= percent)]
        rows, next_cursor = parse_page_request(request).select_first_rows(indexes)
        table_type = SENSOR_TABLE_TYPES[parse_choice(request, "details", ("health", "all"))]
        if table_type is not views.SensorTable and not self._reports.is_synchronized:
            raise NotLeaderError("this cloud node is still copying the other nodes' reports")
        return Page(await self._describe_sensors(indexes[rows], table_type), next_cursor)

    async def look_up_sensors(self, request: web.Request) -> views.SensorTable:
        lookup = await decode_body(request, views.SensorLookup, MAX_LOOKUP_SIZE_BYTES)
        await prepare_sensor_indexes(self._state)
        named = await asyncio.to_thread(self._state.name_table.index.find_spellings, lookup.names)
        indexes = np.unique(np.array([*named, *lookup.indexes], np.int64))
        return await self._describe_sensors(indexes[indexes < self._state.next_fleet.sensor_count])

    async def _describe_sensors(
        self, indexes: NDArray[np.int64], table_type: type[views.SensorTable] = views.SensorTable
    ) -> views.SensorTable:
        names, fleet = self._state.sensor_names, self._state.next_fleet
        table, sites = table_type([], [], [], [], []), get_sites(self._state)
        for start in range(0, len(indexes), ROWS_PER_STEP):
            rows = indexes[start : start + ROWS_PER_STEP]
            table.indexes.extend(batch := rows.tolist())
            table.names.extend(map(names.__getitem__, batch))
            table.districts.extend(fleet.get_districts()[rows].tolist())
            table.revoked.extend(fleet.get_revoked()[rows].tolist())
            table.key_generations.extend(fleet.get_key_generations()[rows].tolist())
            details: list[list[Any]] = []
            if isinstance(table, views.SensorHealthTable):
                details += list_health_columns(self._reports, rows)
            if isinstance(table, views.SensorSiteTable):
                details += sites.list_columns(rows)
            for column, values in zip(astuple(table)[5:], details, strict=True):
                column.extend(values)
            await asyncio.sleep(0)
        return table


async def _read_history(
    request: web.Request,
    list_rows: Callable[[int, Callable[[object], bool]], Awaitable[list[RowT]]],
    key_name: str,
    values: Mapping[str, object],
) -> Page[list[RowT]]:
    """One row beyond the limit shows whether another page follows."""
    page = parse_page_request(request, DEFAULT_ROW_COUNT)
    latest = await list_rows(page.limit + 1, create_row_filter(values, key_name, page.cursor))
    rows, next_cursor = page.select_last_rows([getattr(row, key_name) for row in latest])
    return Page(latest[rows], next_cursor)
