"""Relays the dashboard to a local browser, since browsers cannot use Ed25519 certificates."""

import secrets
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from maskvote.cloud.api.client import ApiClient, Request, UnavailableError
from maskvote.cloud.api.dashboard.downloads import DOWNLOAD_NAMES, get_download_headers
from maskvote.cloud.api.dashboard.page import PAGE_HEADERS, render_dashboard
from maskvote.errors import InputError, StalledError

RELAY_HOST = "127.0.0.1"
PAGE_TIMEOUT_S, RENDER_TIMEOUT_S = 2.0, 15.0
_DOWNLOADS_BY_QUERY = {f"download={name}": name for name in DOWNLOAD_NAMES}


class DashboardRelay(ThreadingHTTPServer):
    """Serves one page, at a random path: other local users and web pages cannot guess `url`."""

    def __init__(self, client: ApiClient, port: int) -> None:
        self._download_client = client
        self._page_client = ApiClient(client.config_file, min(client.timeout_s, PAGE_TIMEOUT_S))
        try:
            super().__init__((RELAY_HOST, port), _RelayHandler)
        except OSError as error:
            raise InputError(f"--port {port}: cannot listen: {error.strerror}") from error
        self.secret_path = f"/{secrets.token_urlsafe(24)}"
        self.url = f"http://{RELAY_HOST}:{self.server_port}{self.secret_path}"

    def fetch_page(self) -> bytes:
        try:
            self._page_client.reload_credential()
            request = Request("GET", "/dashboard")
            # PAGE_TIMEOUT_S detects an outage. A node that answers may need longer for a large fleet's page.
            if (address := self._page_client.select_node()) is not None:
                with suppress(UnavailableError):
                    return self._page_client.send_to_node(address, request, RENDER_TIMEOUT_S)
            return self._page_client.send_request(request)
        except (InputError, StalledError) as error:
            return render_dashboard(None, str(error), isinstance(error, InputError)).encode()

    def fetch_download(self, name: str) -> bytes:
        self._download_client.reload_credential()
        self._download_client.select_node()
        return self._download_client.send_request(Request("GET", "/dashboard", {"download": name}))


class _RelayHandler(BaseHTTPRequestHandler):
    server: DashboardRelay

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        is_known_query = not query or query in _DOWNLOADS_BY_QUERY
        with suppress(ConnectionError):  # The browser may close its tab during a refresh.
            if not (
                secrets.compare_digest(path.encode(), self.server.secret_path.encode()) and is_known_query
            ):
                self.send_error(
                    HTTPStatus.NOT_FOUND, explain="Open the address that `maskvote dashboard` printed"
                )
            elif query:
                self._send_download(_DOWNLOADS_BY_QUERY[query])
            else:
                self._send_body(self.server.fetch_page(), PAGE_HEADERS)

    def _send_download(self, name: str) -> None:
        try:
            self._send_body(self.server.fetch_download(name), get_download_headers(name))
        except (InputError, StalledError) as error:
            headers = PAGE_HEADERS | {"Content-Type": "text/plain; charset=utf-8"}
            self._send_body(str(error).encode(errors="replace"), headers, HTTPStatus.SERVICE_UNAVAILABLE)

    def _send_body(self, body: bytes, headers: dict[str, str], status: HTTPStatus = HTTPStatus.OK) -> None:
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        """Log nothing, since each line would contain the secret path."""
