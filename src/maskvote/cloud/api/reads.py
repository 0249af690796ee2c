"""The API's GET handlers."""

import asyncio
import ssl
from contextlib import suppress

import aiohttp
import msgspec
from aiohttp import web

from maskvote.cloud.api import queries, views
from maskvote.cloud.api.alarm_reads import AlarmReader
from maskvote.cloud.api.authorization import DISPATCHER_REFUSAL, ForbiddenError, authorize_request
from maskvote.cloud.api.barrier import OPTIONAL_BARRIER_TIMEOUT_S, pass_read_barrier, require_read_barrier
from maskvote.cloud.api.configuration import describe_configuration
from maskvote.cloud.api.dashboard import downloads
from maskvote.cloud.api.dashboard.page import PAGE_HEADERS, render_dashboard
from maskvote.cloud.api.event_reads import EventReader
from maskvote.cloud.api.field_reads import FieldReader
from maskvote.cloud.api.paging import Page, parse_page_request
from maskvote.cloud.api.parameters import parse_integer
from maskvote.cloud.api.registry_view import Registry
from maskvote.cloud.api.status import build_gauges, build_status
from maskvote.cloud.commands.apply import get_operations
from maskvote.cloud.commands.training import find_release, find_version
from maskvote.cloud.dispatch.alarm_list import build_field_overview
from maskvote.cloud.field.views import FieldOverview
from maskvote.cloud.node import CloudNode, NotLeaderError
from maskvote.cloud.state.commands import MAX_GATEWAY_COUNT
from maskvote.cloud.state.operators import CLOUD_SERVER_NAME
from maskvote.cloud.state.pair_keys import (
    add_session_keys,
    get_missing_keys,
    get_required_keys,
    list_missing_keys,
)
from maskvote.cloud.state.report_keys import list_missing_report_keys
from maskvote.cloud.state.revocation_list import get_inherited_revocations
from maskvote.cloud.state.trusted_clips import list_exposed_fingerprints
from maskvote.errors import InputError
from maskvote.model.clip_copies import encode_fingerprints
from maskvote.model.clips import encode_clips
from maskvote.model.model_file import Model
from maskvote.model.settings import select_enrollment_clips
from maskvote.protocol.sealed_keys import SealedKeys

OVERVIEW_VERSION_COUNT, OVERVIEW_SUSPECT_COUNT, OVERVIEW_ALARMS_PER_STATE = 200, 100, 100
LEADER_TIMEOUT_S = 0.5
RELEASE_POLL_INTERVAL_S, RELEASE_POLL_COUNT = 0.05, 30
UNCONFIRMED_NOTE = "no quorum has confirmed this view, so it may be old"

OverviewData = tuple[list[views.VersionRow], list[views.DistrictRow], views.Suspects]


class ReleasePendingError(NotLeaderError):
    """This node leads and computes the requested release, and no attempt has failed."""


class Reader:
    """Each `get_*` handler returns a response, bytes, or a value that is sent as JSON."""

    def __init__(self, node: CloudNode, client_context: ssl.SSLContext) -> None:
        self._node, self._state, self._client_context = node, node.state, client_context
        self._overview: tuple[int, asyncio.Task[OverviewData]] | None = None
        self.field = FieldReader(node)
        self.alarms, self.events = AlarmReader(node, self.field), EventReader(node, self.field)
        self._latest_data: OverviewData | None = None

    def get_leader_address(self) -> str | None:
        leader = self._node.log.leader_index
        if leader is None or leader == self._node.index:
            return None
        return self._state.topology.clouds[leader].client_address

    async def get_local_status(self, _: web.Request) -> views.Status:
        return build_status(self._node)

    async def get_status(self, request: web.Request) -> views.Status:
        """It answers without a quorum too, and then says that the view may be old."""
        if not parse_integer(request, "confirm", 1, 0, 1):
            return await self._fetch_leader_status()
        return await self._confirm_status(request)

    async def _confirm_status(self, request: web.Request) -> views.Status:
        is_current = await pass_read_barrier(self._node, OPTIONAL_BARRIER_TIMEOUT_S)
        status = await self._fetch_leader_status()
        if is_current:
            await authorize_request(self._node, request, "read-only", is_current=True)
            return msgspec.structs.replace(status, is_current=True)
        health = "degraded" if status.health == "healthy" else status.health
        return msgspec.structs.replace(status, health=health, reason=f"{status.reason}; {UNCONFIRMED_NOTE}")

    async def _fetch_leader_status(self) -> views.Status:
        """Only the leader knows why a round is delayed, so a follower relays its answer if it can."""
        if self._node.log.is_caught_up and (address := self.get_leader_address()) is not None:
            try:
                async with (
                    aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(LEADER_TIMEOUT_S)) as session,
                    session.get(
                        f"https://{address}/v1/local-status",
                        ssl=self._client_context,
                        server_hostname=CLOUD_SERVER_NAME,
                    ) as response,
                ):
                    status = msgspec.json.decode(await response.read(), type=views.Status)
                if status.is_from_leader:
                    return status
            except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
                self._node.host.counters["status_relay_failures"] += 1
        return build_status(self._node)

    async def get_overview(self, request: web.Request) -> views.Overview:
        status, state = await self._confirm_status(request), self._state
        time_s = self._node.host.schedule_clock.get_time_s()
        if not status.is_current:
            return views.Overview(status, time_s, field=await self._build_unconfirmed_field(request))
        withheld_note, snapshot = (
            state.releases.note,
            self._node.dispatch.take_snapshot(self.field.take_snapshot()),
        )
        training, release, field = await asyncio.gather(
            asyncio.shield(self._refresh_overview_data()),
            queries.evaluate_deployed_release(state),
            asyncio.to_thread(build_field_overview, snapshot, OVERVIEW_ALARMS_PER_STATE),
        )
        return views.Overview(status, time_s, *training, release, withheld_note, field)

    async def _build_unconfirmed_field(self, request: web.Request) -> FieldOverview | None:
        """Return None unless this node has caught up, and its log lists the credential."""
        if not self._node.log.is_caught_up:
            return None
        try:
            await authorize_request(self._node, request, "read-only", is_current=False)
        except NotLeaderError:
            return None
        snapshot = self._node.dispatch.take_snapshot(self.field.take_snapshot(is_current=False))
        return await asyncio.to_thread(build_field_overview, snapshot, OVERVIEW_ALARMS_PER_STATE)

    async def get_dashboard(self, request: web.Request) -> web.Response:
        if (name := request.query.get("download")) is not None:
            return await self._get_download(request, name)
        page = await asyncio.to_thread(render_dashboard, await self.get_overview(request))
        return web.Response(body=page.encode(), headers=PAGE_HEADERS)

    async def _get_download(self, request: web.Request, name: str) -> web.Response:
        """Unlike the page, a download needs a credential that the log lists."""
        if name not in downloads.DOWNLOAD_NAMES:
            raise InputError(f"download = {name!r}: expected one of {', '.join(downloads.DOWNLOAD_NAMES)}")
        if name == "alarms":
            page = await self.alarms.get_alarms(request)
            body = await asyncio.to_thread(downloads.encode_alarms, page.body)
        else:
            await require_read_barrier(self._node)
            operator = await authorize_request(self._node, request, "read-only", is_current=True)
            if operator.role == "dispatcher":
                raise ForbiddenError(f"operator {operator.name!r} {DISPATCHER_REFUSAL}")
            suspects = await queries.find_suspects(self._state, None)
            body = await asyncio.to_thread(downloads.encode_suspects, suspects)
        return web.Response(body=body, headers=downloads.get_download_headers(name))

    async def get_key_requests(self, request: web.Request) -> Page[list[SealedKeys]]:
        page = parse_page_request(request)
        if "gateway" not in request.query:
            topology = add_session_keys(self._state, self._node.get_peer_identity)
            is_unchanged = topology == self._state.topology
            requests = (
                get_missing_keys(self._state) if is_unchanged else list_missing_keys(self._state, topology)
            )
            requests = [*requests, *list_missing_report_keys(self._state)]  # The last one is sealed first.
            keys = [item.gateway % (MAX_GATEWAY_COUNT + 1) for item in requests]  # The cloud's is -1.
            rows, next_cursor = page.select_first_rows(keys)
            return Page(requests[rows], next_cursor)
        gateway = parse_integer(request, "gateway", 0, 0, MAX_GATEWAY_COUNT)
        return Page(get_required_keys(self._state)[gateway : gateway + 1])

    async def get_registry(self, _: web.Request) -> Registry:
        budget = get_operations(self._state).radio_budget
        topology = add_session_keys(self._state, self._node.get_peer_identity)
        first_named_index = get_inherited_revocations(self._state).first_named_index
        cluster_id, parameters = self._node.anchor.cluster_id.hex(), self._state.next_parameters
        return Registry(
            cluster_id, topology, budget, first_named_index, parameters.round_period_s, parameters.radio
        )

    async def get_model(self, request: web.Request) -> Model:
        """A version's model is its release if it has one. A release that is being computed is awaited."""
        for _ in range(RELEASE_POLL_COUNT):
            with suppress(NotLeaderError):
                return self._find_model(request)
            await asyncio.sleep(RELEASE_POLL_INTERVAL_S)
        return self._find_model(request)

    async def get_configuration(self, _: web.Request) -> views.Configuration:
        return describe_configuration(self._state)

    async def get_shared_clips(self, _: web.Request) -> bytes:
        return encode_clips(select_enrollment_clips(self._state.trusted))

    def _find_model(self, request: web.Request) -> Model:
        state, job = self._state, self._state.release_job
        if "version" in request.query:
            number = parse_integer(request, "version", 0, 0, 2**32 - 1)
        elif job is not None and (job.is_forced or not state.version.is_training):
            number = job.version_number
        elif state.release is not None:
            number = state.release.number
        else:
            raise InputError("no version is released yet; name one with --version")
        if job is not None and any(pending.version_number == number for pending in state.release_jobs):
            if (failure := self._node.releaser.failure) is not None:
                raise NotLeaderError(f"the computation of the release of version {number} failed: {failure}")
            error_type = ReleasePendingError if self._node.log.is_leader else NotLeaderError
            raise error_type(f"the release of version {number} is being computed")
        settings, fingerprints = (
            state.parameters.settings,
            encode_fingerprints(list_exposed_fingerprints(state)),
        )
        if (release := find_release(state, number)) is not None:
            return Model(settings, release.publication, number, release.novelty, fingerprints)
        return Model(settings, find_version(state, number).publication, number, b"", fingerprints)

    def get_gauges(self) -> dict[str, float]:
        """The last round's figures may be one scrape old, so that no scrape waits for them."""
        gauges = build_gauges(build_status(self._node)) | self.field.get_gauges()
        if self._node.log.is_caught_up:
            gauges["gateways_without_keys"] = len(self._node.list_keyless_gateways())
            self._refresh_overview_data()
        if self._latest_data is not None:
            versions, _, suspects = self._latest_data
            gauges["suspect_sensors"] = suspects.sensor_count
            for row in versions:
                if row.trusted_accuracy is not None and row.counted_votes is not None:
                    gauges |= {
                        "trusted_accuracy_percent": row.trusted_accuracy,
                        "round_votes": row.counted_votes,
                    }
        return gauges

    def _refresh_overview_data(self) -> asyncio.Task[OverviewData]:
        """Collect the data at most once per commit, however many requests there are."""
        commit_index = self._node.log.commit_index
        if self._overview is None or self._overview[0] != commit_index:
            self._overview = commit_index, asyncio.create_task(self._collect_overview_data())
        return self._overview[1]

    async def _collect_overview_data(self) -> OverviewData:
        try:
            self._latest_data = (
                await queries.list_versions(self._state, OVERVIEW_VERSION_COUNT),
                await queries.list_districts(self._state),
                await queries.find_suspects(self._state, OVERVIEW_SUSPECT_COUNT),
            )
        except Exception:
            self._overview = None  # The repair of a damaged entry is not a commit.
            raise
        return self._latest_data
