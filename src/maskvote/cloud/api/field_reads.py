"""The API's GET handlers for the field evaluation and labels, and the snapshots behind the alarms."""

import asyncio
import math
from collections.abc import Iterator
from typing import TypeVar

import numpy as np
from aiohttp import web
from msgspec.structs import replace

from maskvote.cloud.api.authorization import authorize_request
from maskvote.cloud.api.barrier import OPTIONAL_BARRIER_TIMEOUT_S, ReportsPendingError, pass_read_barrier
from maskvote.cloud.api.filters import parse_district
from maskvote.cloud.api.paging import MAX_CURSOR, Page, parse_page_request
from maskvote.cloud.commands.fleet import find_sensors, prepare_sensor_indexes
from maskvote.cloud.dispatch.alarm_list import AlarmList
from maskvote.cloud.dispatch.snapshot import DispatchSnapshot
from maskvote.cloud.field import queries, views
from maskvote.cloud.field.command_lag import CommandLag
from maskvote.cloud.field.snapshot import FieldSnapshot
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.errors import InputError

GAUGE_LIFETIME_S = 10.0
COPYING_REASON = "this cloud node is still copying the other nodes' reports"
DERIVATION_TIMEOUT_S, DERIVATION_POLL_INTERVAL_S = 0.25, 0.005
# A read waits this long for a command's derivation. Background work can be suspended for most of it.
COMMAND_TIMEOUT_S = 1.5

DistrictViewT = TypeVar("DistrictViewT", views.Evaluation, views.LabelProgress)


class FieldReader:
    def __init__(self, node: CloudNode) -> None:
        self._node = node
        self._gauges: dict[str, float] = {}
        self._gauge_task: asyncio.Task[None] | None = None
        self._gauge_expiry_s = -math.inf

    async def wait_for_alarms(self, request: web.Request) -> DispatchSnapshot:
        is_current = await self.authorize_alarm_read(request)
        await self._wait_for_derivation()
        self.require_synchronization()
        return self._node.dispatch.take_snapshot(self.take_snapshot(is_current))

    async def get_evaluation(self, request: web.Request) -> Page[views.Evaluation]:
        monitor = self._node.field.monitor
        await self._wait_for_commands(monitor.label_lag, monitor.alarm_lag)
        snapshot = await self._wait_for_snapshot()
        if monitor.label_lag.has_sensors():
            raise ReportsPendingError("this cloud node is still evaluating the latest labels or release")
        view = await asyncio.to_thread(queries.evaluate_release, snapshot)
        return self._select_districts(request, view)

    async def get_label_progress(self, request: web.Request) -> Page[views.LabelProgress]:
        view = await asyncio.to_thread(queries.count_labels, await self._wait_for_snapshot())
        return self._select_districts(request, view)

    def _select_districts(self, request: web.Request, view: DistrictViewT) -> Page[DistrictViewT]:
        """The row `fleet` still covers all districts."""
        district = parse_district(request, self._node.state.topology)
        indexes = [index for index in range(len(view.districts)) if district in (None, index)]
        rows, next_cursor = parse_page_request(request).select_first_rows(indexes)
        return Page(replace(view, districts=[view.districts[index] for index in indexes[rows]]), next_cursor)

    async def get_labels(self, request: web.Request) -> Page[Iterator[views.LabelRow]]:
        """Without `limit` the answer is complete. `first_sensor` omits the sensors enrolled before it."""
        if "sensor" in request.query and "first_sensor" in request.query:
            raise InputError("the parameters 'sensor' and 'first_sensor' exclude each other")
        state, page = self._node.state, parse_page_request(request, MAX_CURSOR)
        await prepare_sensor_indexes(state)
        is_selected = np.ones(state.next_fleet.sensor_count, np.bool_)
        if (name := request.query.get("sensor", request.query.get("first_sensor"))) is not None:
            index = int(find_sensors(state, [name])[0])
            is_selected[:index], is_selected[index + 1 :] = False, "sensor" not in request.query
        if (district := parse_district(request, state.topology)) is not None:
            is_selected &= state.next_fleet.get_districts() == district
        names, arguments = state.sensor_names, (is_selected, page.cursor or 0, page.limit + 1)
        labels = await asyncio.to_thread(queries.select_labels, LABELS.read_rows(state), *arguments)
        rows, next_cursor = page.select_first_rows(queries.compute_label_keys(labels))
        return Page(queries.describe_labels(names, labels[rows]), next_cursor)

    def get_gauges(self) -> dict[str, float]:
        """The values may be one scrape old, so that no scrape waits for them."""
        now_s = self._node.host.clock.get_time_s()
        if now_s >= self._gauge_expiry_s and self._node.reports.can_derive_alarms:
            self._gauge_expiry_s = now_s + GAUGE_LIFETIME_S
            self._gauge_task = asyncio.create_task(self._refresh_gauges())
        return self._gauges

    def take_snapshot(self, is_current: bool = True) -> FieldSnapshot:
        return self._node.field.take_snapshot(is_current and self._node.reports.is_answer_current)

    async def _wait_for_snapshot(self) -> FieldSnapshot:
        await self._wait_for_derivation()
        if not self._node.reports.is_synchronized:
            raise NotLeaderError(COPYING_REASON)
        return self.take_snapshot()

    async def _wait_for_commands(self, *lags: CommandLag) -> None:
        clock = self._node.host.clock
        deadline_s = clock.get_time_s() + COMMAND_TIMEOUT_S
        while self._node.reports.can_derive_alarms and clock.get_time_s() < deadline_s:
            if not any(lag.has_sensors() for lag in lags):
                return
            await asyncio.sleep(DERIVATION_POLL_INTERVAL_S)

    async def _wait_for_derivation(self) -> None:
        """Let the derivation finish, unless it has a backlog, so that a read shows the latest reports."""
        node, monitor = self._node, self._node.field.monitor
        deadline_s = node.host.clock.get_time_s() + DERIVATION_TIMEOUT_S
        while node.host.clock.get_time_s() < deadline_s and not (
            (monitor.is_idle and node.dispatch.verdicts.is_idle) or monitor.has_backlog
        ):
            await asyncio.sleep(DERIVATION_POLL_INTERVAL_S)

    def require_synchronization(self) -> None:
        """For the alarms, the peers' events suffice. They are copied long before the records."""
        if not self._node.reports.can_derive_alarms:
            raise NotLeaderError(COPYING_REASON)

    async def _refresh_gauges(self) -> None:
        snapshot = self._node.dispatch.take_snapshot(self.take_snapshot())
        with self._node.field.monitor.slow_routine_updates():
            gauges = await asyncio.to_thread(queries.build_field_gauges, snapshot.field)
            alarms = await asyncio.to_thread(AlarmList, snapshot)
        self._gauges = gauges | {"new_leaks": alarms.count_new_leaks()}

    async def authorize_alarm_read(self, request: web.Request) -> bool:
        """Return whether the request has passed a read barrier, and this node's alarms are current.

        Reports need no consensus, so a node without a quorum answers too, if its peers or the log's
        witnesses have shown since its boot that its disk is not old.
        """
        is_current = await pass_read_barrier(self._node, OPTIONAL_BARRIER_TIMEOUT_S)
        if not (self._node.log.is_caught_up or self._node.reports.can_derive_alarms):
            raise NotLeaderError("this cloud node has not caught up with the log since its start")
        await authorize_request(self._node, request, "read-only", is_current)
        lag = self._node.field.monitor.alarm_lag
        await self._wait_for_commands(lag)
        return is_current and self._node.reports.is_answer_current and not lag.has_sensors()
