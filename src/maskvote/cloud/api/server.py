"""The operator API's server: routes, authorization and error replies. See docs/reference/api.md."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from functools import partial
from http import HTTPStatus

import msgspec
from aiohttp import web

from maskvote.cloud.api import recovery, upgrade, writes
from maskvote.cloud.api.alarm_reads import ALARM_PARAMETERS, FILTER_PARAMETERS, HISTORY_PARAMETERS
from maskvote.cloud.api.authorization import Access, ExpiredCredentialError, ForbiddenError, authorize_request
from maskvote.cloud.api.backup_writer import BackupWriter
from maskvote.cloud.api.barrier import ReportsPendingError, require_read_barrier
from maskvote.cloud.api.dashboard.page import compile_dashboard_templates
from maskvote.cloud.api.event_reads import EVENT_PARAMETERS, SENSOR_PARAMETERS
from maskvote.cloud.api.lists import ListReader
from maskvote.cloud.api.openapi import Schema, build_description
from maskvote.cloud.api.paging import PAGE_PARAMETERS, Page, build_page_headers
from maskvote.cloud.api.parameters import check_parameters
from maskvote.cloud.api.preparation import CommandPreparer
from maskvote.cloud.api.reads import Reader, ReleasePendingError
from maskvote.cloud.api.routes import Handler, Route, ignore_operator
from maskvote.cloud.api.status import build_status
from maskvote.cloud.api.streaming import create_json_response
from maskvote.cloud.api.views import ErrorReply
from maskvote.cloud.commands.fleet import prepare_sensor_indexes
from maskvote.cloud.dispatch.linked_alarms import build_site_tree
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.state.sites import get_sites
from maskvote.consensus.storage import DamagedEntryError
from maskvote.errors import InputError, StalledError, StorageError
from maskvote.protocol.config import CloudConfig
from maskvote.protocol.incarnations import IncarnationRequiredError
from maskvote.runtime.credentials import create_tls_context
from maskvote.runtime.metrics import serve_application, start_metrics_server

INDEX_POLL_INTERVAL_S = 0.5


def list_routes(node: CloudNode, reader: Reader) -> list[Route]:
    def read(
        path: str,
        handler: Callable[[web.Request], Awaitable[object]],
        *parameters: str,
        access: Access = "read-only",
        needs_catch_up: bool = True,
    ) -> Route:
        return Route("GET", path, ignore_operator(handler), access, needs_catch_up, parameters)

    def write(path: str, handler: Handler, *parameters: str, needs_catch_up: bool = True) -> Route:
        return Route("POST", path, handler, "administrator", needs_catch_up, parameters)

    preparer, lists = (
        CommandPreparer(node.state, node.anchor, node.dispatch),
        ListReader(node.state, node.reports, node.field.stages),
    )
    events, backups, restores = reader.events, BackupWriter(node), recovery.RestoreHandler(node)

    async def get_description(_: web.Request) -> Schema:
        return await asyncio.to_thread(build_description, routes)

    routes = [
        read("/v1/openapi.json", get_description, access="status", needs_catch_up=False),
        read(
            "/dashboard",
            reader.get_dashboard,
            "download",
            *FILTER_PARAMETERS,
            access="status",
            needs_catch_up=False,
        ),
        read("/v1/overview", reader.get_overview, access="status", needs_catch_up=False),
        read("/v1/status", reader.get_status, "confirm", access="status", needs_catch_up=False),
        read("/v1/local-status", reader.get_local_status, access="cloud", needs_catch_up=False),
        read("/v1/rounds", lists.get_rounds, "source", *PAGE_PARAMETERS),
        read("/v1/releases", lists.get_releases, "status", *PAGE_PARAMETERS),
        read("/v1/release", lists.get_release, "number"),
        read("/v1/districts", lists.get_districts, "district", "gateway", *PAGE_PARAMETERS),
        read("/v1/suspects", lists.get_suspects, "district", *PAGE_PARAMETERS),
        read("/v1/votes", lists.get_votes, "sensor", "outcome", *PAGE_PARAMETERS),
        read(
            "/v1/sensors",
            lists.get_sensors,
            "sensor",
            "district",
            "revoked",
            "details",
            "max_battery_percent",
            *PAGE_PARAMETERS,
        ),
        Route("POST", "/v1/sensor-lookup", ignore_operator(lists.look_up_sensors)),
        read("/v1/audit", lists.get_audit, "command_id", "operator", "action", *PAGE_PARAMETERS),
        read("/v1/operators", lists.get_operators, "role", *PAGE_PARAMETERS),
        read("/v1/registry", reader.get_registry),
        read("/v1/upgrade", partial(upgrade.get_upgrade, node)),
        read("/v1/configuration", reader.get_configuration),
        read("/v1/shared-clips", reader.get_shared_clips),
        read("/v1/alarms", reader.alarms.stream_alarms, *ALARM_PARAMETERS, needs_catch_up=False),
        read("/v1/alarms.geojson", reader.alarms.get_geojson, *ALARM_PARAMETERS, needs_catch_up=False),
        read("/v1/alarm-events", reader.alarms.get_history, *HISTORY_PARAMETERS, needs_catch_up=False),
        read("/v1/events", events.get_events, *EVENT_PARAMETERS, needs_catch_up=False),
        read("/v1/sensor", events.get_sensor, *SENSOR_PARAMETERS),
        read("/v1/evaluation", reader.field.get_evaluation, "district", *PAGE_PARAMETERS),
        read("/v1/labels", reader.field.get_labels, "sensor", "first_sensor", "district", *PAGE_PARAMETERS),
        read("/v1/label-progress", reader.field.get_label_progress, "district", *PAGE_PARAMETERS),
        read("/v1/model", reader.get_model, "version"),
        read("/v1/backup", backups.get_backup, access="administrator"),
        read("/v1/pair-keys", reader.get_key_requests, "gateway", *PAGE_PARAMETERS),
        write("/v1/pair-keys", partial(writes.add_pair_keys, node), "take_over"),
        write("/v1/commands", partial(writes.run_command, node, preparer), "take_over"),
        write("/v1/bootstrap", partial(recovery.bootstrap_log, node), "take_over", needs_catch_up=False),
        write("/v1/override", partial(recovery.override_quorum, node), needs_catch_up=False),
        write("/v1/recovery", restores.restore_log, "options", needs_catch_up=False),
        write("/v1/recovery-pages", restores.add_pages, "options", "previous_hash", needs_catch_up=False),
        read("/v1/recovery-progress", restores.get_progress, access="administrator", needs_catch_up=False),
    ]
    return routes


def _create_error_response(reply: ErrorReply, status: HTTPStatus) -> web.Response:
    return web.Response(body=msgspec.json.encode(reply), status=status, content_type="application/json")


async def handle_request(node: CloudNode, reader: Reader, route: Route, request: web.Request) -> web.Response:
    with node.field.monitor.slow_routine_updates():
        return await _build_response(node, reader, route, request)


async def _build_response(
    node: CloudNode, reader: Reader, route: Route, request: web.Request
) -> web.Response:
    try:
        # The barrier comes first, since an old registry may still list a revoked credential.
        if route.needs_catch_up:
            await require_read_barrier(node)
        operator = await authorize_request(node, request, route.access, route.needs_catch_up)
        check_parameters(request, route.parameters)
        result = await route.handler(request, operator)
    except ForbiddenError as error:
        node.host.counters["rejected_api_forbidden"] += 1
        node.host.record_event("request_forbidden", path=route.path, reason=str(error))
        reply = ErrorReply(str(error), is_expired=isinstance(error, ExpiredCredentialError))
        return _create_error_response(reply, HTTPStatus.FORBIDDEN)
    except IncarnationRequiredError as error:
        reply = ErrorReply(str(error), incarnation=error.required)
        return _create_error_response(reply, HTTPStatus.PRECONDITION_REQUIRED)
    except InputError as error:
        node.host.counters["rejected_api_invalid"] += 1
        return _create_error_response(ErrorReply(str(error)), HTTPStatus.BAD_REQUEST)
    except NotLeaderError as error:
        reply = ErrorReply(
            node.log.get_wait_reason() or str(error),
            reader.get_leader_address(),
            isinstance(error, ReleasePendingError | ReportsPendingError),
        )
        return _create_error_response(reply, HTTPStatus.SERVICE_UNAVAILABLE)
    except (StalledError, DamagedEntryError) as error:
        return _create_error_response(ErrorReply(str(error)), HTTPStatus.SERVICE_UNAVAILABLE)
    except StorageError as error:
        # aiohttp would answer 500 and go on; a node whose disk fails must stop.
        asyncio.get_running_loop().call_exception_handler({"message": route.path, "exception": error})
        raise
    if isinstance(result, bytes):
        return web.Response(body=result, content_type="application/octet-stream")
    if isinstance(result, web.Response):
        return result
    page = result if isinstance(result, Page) else Page(result)
    response = await create_json_response(page.body)
    response.headers.update(build_page_headers(request, page.next_cursor))
    return response


async def _build_indexes(node: CloudNode, reader: Reader) -> None:
    await prepare_sensor_indexes(node.state)
    while not node.reports.can_derive_alarms:
        await asyncio.sleep(INDEX_POLL_INTERVAL_S)
    with suppress(Exception):  # It must not end the node. The first read repeats it, and logs the error.
        await asyncio.to_thread(build_site_tree, get_sites(node.state))
        await reader.events.update_stream()


async def _index_in_background(node: CloudNode, reader: Reader, _: web.Application) -> AsyncIterator[None]:
    """The first command or read after a start would otherwise wait for work that grows with the fleet."""
    task = asyncio.create_task(_build_indexes(node, reader))
    yield
    task.cancel()


async def start_api(node: CloudNode, config: CloudConfig) -> list[web.AppRunner]:
    """Start the API, and the metrics server if `metrics_bind_address` is set."""
    compile_dashboard_templates()
    client_context = create_tls_context(config, is_server=False)
    client_context.check_hostname = True
    reader, application = Reader(node, client_context), web.Application()
    for route in list_routes(node, reader):
        application.router.add_route(route.method, route.path, partial(handle_request, node, reader, route))
    application.cleanup_ctx.append(partial(_index_in_background, node, reader))
    context = create_tls_context(config, is_server=True)
    runners = [await serve_application(application, config.api_bind_address, "api_bind_address", context)]
    if config.metrics_bind_address is not None:
        runners.append(
            await start_metrics_server(
                config.metrics_bind_address,
                lambda: node.host.counters,
                reader.get_gauges,
                lambda: build_status(node).health != "stalled",
                config.certificate_file,
            )
        )
    return runners
