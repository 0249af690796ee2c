"""Serves the dashboard to a local browser, since browsers cannot use Ed25519 certificates."""

import secrets
from collections.abc import Mapping
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import TypeVar
from urllib.parse import parse_qsl, urlsplit

import msgspec

from maskvote.cloud.api.client import ApiClient, Request, UnavailableError
from maskvote.cloud.api.dashboard import dispatch_pages
from maskvote.cloud.api.dashboard.dispatch_pages import FILTER_NAMES, PageData
from maskvote.cloud.api.dashboard.downloads import DOWNLOAD_NAMES, get_download_headers
from maskvote.cloud.api.dashboard.map_settings import ASSET_NAMES, MapSettings, read_asset
from maskvote.cloud.api.dashboard.page import PAGE_HEADERS, build_page_headers, render_dashboard
from maskvote.cloud.api.views import Status
from maskvote.cloud.dispatch.alarm_keys import parse_id
from maskvote.cloud.dispatch.views import SensorDetails
from maskvote.cloud.field.views import Alarms
from maskvote.cloud.state import commands
from maskvote.errors import InputError, StalledError

RELAY_HOST = "127.0.0.1"
# An SSH tunnel may change the port. Any other name could be a site that resolves to this machine.
LOCAL_HOST_NAMES = (RELAY_HOST, "localhost", "::1")
PAGE_TIMEOUT_S, RENDER_TIMEOUT_S = 2.0, 15.0
MAX_ACTION_SIZE_BYTES = 2**20
_TEXT_HEADERS = PAGE_HEADERS | {"Content-Type": "text/plain; charset=utf-8"}

ViewT = TypeVar("ViewT")


class Action(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The page can give only a dispatcher's commands, also with an administrator's credential."""

    command_id: commands.CommandId
    command: commands.AcknowledgeAlarms | commands.AssignAlarms | commands.CloseAlarms | commands.ReopenAlarms


class DashboardRelay(ThreadingHTTPServer):
    """Serves everything at one random path: other local users and web pages cannot guess `url`."""

    def __init__(
        self,
        client: ApiClient,
        port: int,
        map_settings: MapSettings | None = None,
        group_radius_m: int = commands.DEFAULT_GROUP_RADIUS_M,
    ) -> None:
        self._client, self._group_radius_m = client, group_radius_m
        self._page_client = ApiClient(client.config_file, min(client.timeout_s, PAGE_TIMEOUT_S))
        self.map_settings = map_settings or MapSettings()
        try:
            super().__init__((RELAY_HOST, port), _RelayHandler)
        except OSError as error:
            raise InputError(f"--port {port}: cannot listen: {error.strerror}") from error
        self.secret_path = f"/{secrets.token_urlsafe(24)}"
        self.url = f"http://{RELAY_HOST}:{self.server_port}{self.secret_path}"

    def fetch_page(self) -> bytes:
        """Return the cluster's page, which a cloud node renders."""
        try:
            return self._send_request(self._select_node(), Request("GET", "/dashboard"))
        except (InputError, StalledError) as error:
            return render_dashboard(None, str(error), isinstance(error, InputError)).encode()

    def fetch_alarm_page(self, filters: Mapping[str, str]) -> bytes:
        """The filter `sensor` may have an alarm's or a group's ID, unless a sensor has that name."""
        data = self._fetch_data(filters)
        if data.status and data.is_refused and "sensor" in filters:
            with suppress(InputError):
                parse_id(text := filters["sensor"])
                others = {name: value for name, value in filters.items() if name != "sensor"}
                other = self._fetch_data({**others, "id": text})
                if not other.is_refused:
                    data = other
                elif other.failure != data.failure:
                    data.failure += f". As an alarm's or a group's ID: {other.failure}"
        return dispatch_pages.render_alarm_page(data, self.map_settings).encode()

    def fetch_sensor_page(self, sensor_id: str) -> bytes:
        data = self._fetch_data({"sensor": sensor_id, "status": "all"}, sensor_id)
        return dispatch_pages.render_sensor_page(data, self.map_settings).encode()

    def fetch_download(self, name: str, filters: Mapping[str, str]) -> bytes:
        self._client.reload_credential()
        self._client.select_node()
        query = {**filters, "group_radius_m": str(self._group_radius_m)} if name == "alarms" else {}
        return self._client.send_request(Request("GET", "/dashboard", {"download": name, **query}))

    def run_action(self, body: bytes) -> str:
        """Return the IDs of the alarms that have changed."""
        try:
            action = msgspec.json.decode(body, type=Action)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"invalid action: {error}") from error
        command = msgspec.structs.replace(action.command, group_radius_m=self._group_radius_m)
        self._client.reload_credential()
        try:
            result = self._client.run_command(command, command_id=action.command_id)
        except StalledError as error:
            advice = "The action may still apply. Press the same button again; it applies only once."
            raise StalledError(f"{error.__cause__}\n{advice}") from error
        return ", ".join(result.alarm_ids or ())

    def _fetch_data(self, filters: Mapping[str, str], sensor_id: str | None = None) -> PageData:
        def fetch_view(path: str, view_type: type[ViewT], **query: str | int) -> ViewT:
            reply = self._send_request(address, Request("GET", f"/v1/{path}", query))
            return msgspec.json.decode(reply, type=view_type)

        data, radius_m, limit = PageData(filters), self._group_radius_m, dispatch_pages.LISTED_ALARM_COUNT + 1
        try:
            address = self._select_node()
            data.status = fetch_view("status", Status)
            if sensor_id is not None:
                data.sensor = fetch_view("sensor", SensorDetails, id=sensor_id, group_radius_m=radius_m)
            data.alarms = fetch_view("alarms", Alarms, **filters, limit=limit, group_radius_m=radius_m)
        except (InputError, StalledError) as error:
            data.failure, data.is_refused = str(error), isinstance(error, InputError)
        return data

    def _select_node(self) -> str | None:
        self._page_client.reload_credential()
        return self._page_client.select_node()

    def _send_request(self, address: str | None, request: Request) -> bytes:
        """PAGE_TIMEOUT_S detects an outage. A node that answers may need longer for a large fleet."""
        if address is not None:
            with suppress(UnavailableError):
                return self._page_client.send_to_node(address, request, RENDER_TIMEOUT_S)
        return self._page_client.send_request(request)


class _RelayHandler(BaseHTTPRequestHandler):
    server: DashboardRelay

    def handle_one_request(self) -> None:
        with suppress(ConnectionError):  # The browser may close its tab during a refresh.
            super().handle_one_request()

    def do_GET(self) -> None:
        if (query := self._parse_query()) is None:
            return self._send_not_found()
        server = self.server
        headers = build_page_headers(dispatch_pages.build_security_policy(server.map_settings))
        match list(query.items()):
            case [("page", "cluster")]:
                self._send_body(server.fetch_page(), PAGE_HEADERS)
            case [("page", "sensor"), ("id", sensor_id)]:
                self._send_body(server.fetch_sensor_page(sensor_id), headers)
            case [("download", name), *filters] if name in DOWNLOAD_NAMES and dict(filters).keys() <= set(
                FILTER_NAMES
            ):
                try:
                    self._send_body(server.fetch_download(name, dict(filters)), get_download_headers(name))
                except (InputError, StalledError) as error:
                    self._send_error_text(HTTPStatus.SERVICE_UNAVAILABLE, error)
            case [("asset", name)] if name in ASSET_NAMES:
                content, media_type = read_asset(name)
                self._send_body(content, headers | {"Content-Type": media_type})
            case _ if query.keys() <= set(FILTER_NAMES):
                self._send_body(server.fetch_alarm_page(query), headers)
            case _:
                self._send_not_found()

    def do_POST(self) -> None:
        size_text = self.headers.get("Content-Length", "")
        if self._parse_query() != {}:
            self._send_not_found()
        elif not self._is_from_own_page():
            self._send_error_text(HTTPStatus.FORBIDDEN, "only the dashboard's own page may send an action")
        elif not (size_text.isdecimal() and len(size_text) < 9 and int(size_text) <= MAX_ACTION_SIZE_BYTES):
            self._send_error_text(
                HTTPStatus.BAD_REQUEST, f"Content-Length {size_text!r}: at most {MAX_ACTION_SIZE_BYTES}"
            )
        else:
            try:
                alarm_ids = self.server.run_action(self.rfile.read(int(size_text)))
                self._send_body(alarm_ids.encode(), _TEXT_HEADERS)
            except InputError as error:
                self._send_error_text(HTTPStatus.BAD_REQUEST, error)
            except StalledError as error:
                self._send_error_text(HTTPStatus.SERVICE_UNAVAILABLE, error)

    def _parse_query(self) -> dict[str, str] | None:
        """Return None unless the path is the secret one. A form's empty fields are omitted."""
        path, _, query = self.path.partition("?")
        if not secrets.compare_digest(path.encode(), self.server.secret_path.encode()):
            return None
        return {name: value.strip() for name, value in parse_qsl(query) if value.strip()}

    def _is_from_own_page(self) -> bool:
        """This holds even if the path has leaked. No page can forge Origin, and no form can send JSON."""
        origin = f"http://{self.headers.get('Host')}"
        with suppress(ValueError):
            return (
                self.headers.get("Origin") == origin
                and urlsplit(origin).hostname in LOCAL_HOST_NAMES
                and self.headers.get_content_type() == "application/json"
            )
        return False

    def _send_not_found(self) -> None:
        self.send_error(HTTPStatus.NOT_FOUND, explain="Open the address that `maskvote dashboard` printed")

    def _send_error_text(self, status: HTTPStatus, error: object) -> None:
        self._send_body(str(error).encode(errors="replace"), _TEXT_HEADERS, status)

    def _send_body(self, body: bytes, headers: dict[str, str], status: HTTPStatus = HTTPStatus.OK) -> None:
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        """Log nothing, since each line would contain the secret path."""
