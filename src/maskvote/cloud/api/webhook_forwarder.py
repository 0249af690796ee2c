"""Follows the event stream, and posts each event to a webhook as a CloudEvent (docs/reference/events.md)."""

import http.client
import sys
import time
from collections.abc import Collection
from contextlib import closing
from datetime import UTC, datetime
from urllib.parse import urlsplit

import msgspec

from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.webhook_outbox import Message, Outbox
from maskvote.cloud.dispatch.views import Event, EventPage
from maskvote.errors import InputError, StalledError

POLL_INTERVAL_S, PAGE_SIZE = 2.0, 10_000
REQUEST_TIMEOUT_S = 30.0
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.25, 30.0
MEDIA_TYPE = "application/cloudevents+json; charset=utf-8"


class Webhook:
    """It follows no redirect, since that would turn the POST into a GET. No message shows its URL's path."""

    def __init__(self, url: str, authorization: str | None) -> None:
        try:
            parts = urlsplit(url)
            self._host, self._port = (parts.hostname or "").encode("idna").decode(), parts.port
        except ValueError as error:
            raise InputError(f"the webhook's URL is malformed: {error}") from error
        self._target = (parts.path or "/") + f"?{parts.query}" * bool(parts.query)
        if parts.scheme not in ("http", "https") or not self._host or parts.username is not None:
            raise InputError("expected a webhook's URL such as https://HOST/PATH, without a user name")
        if not (self._target.isascii() and url.isprintable()) or " " in url:
            raise InputError("the webhook's URL has a space or a character outside ASCII; percent-encode it")
        if authorization is not None and not (authorization.isascii() and authorization.isprintable()):
            raise InputError("MASKVOTE_WEBHOOK_AUTHORIZATION must be one line of ASCII")
        self._is_secure = parts.scheme == "https"
        self._headers = {"Content-Type": MEDIA_TYPE} | (
            {"Authorization": authorization} if authorization else {}
        )

    def post_body(self, body: bytes) -> str | None:
        """Return why the webhook has not accepted `body`, or None if it has."""
        connection_type = http.client.HTTPSConnection if self._is_secure else http.client.HTTPConnection
        port = self._port or connection_type.default_port
        try:
            with closing(connection_type(self._host, port, timeout=REQUEST_TIMEOUT_S)) as connection:
                connection.request("POST", self._target, body, self._headers)
                status = connection.getresponse().status
        except (OSError, http.client.HTTPException) as error:
            return f"{type(error).__name__}: {error}"
        return None if 200 <= status < 300 else f"HTTP status {status}"


def request_event_page(client: ApiClient, cursor: str | None, group_radius_m: int | None) -> EventPage:
    query = {"after": cursor, "limit": PAGE_SIZE, "group_radius_m": group_radius_m}
    return client.get_view("events", EventPage, query)


def fetch_event_page(client: ApiClient, cursor: str | None, group_radius_m: int | None) -> EventPage | None:
    """Return None while no cloud node answers."""
    try:
        return request_event_page(client, cursor, group_radius_m)
    except StalledError as error:
        print(f"Retrying, since {error}", file=sys.stderr, flush=True)
        return None
    finally:
        client.reload_credential()


def build_message(event: Event, cluster_id: str) -> Message:
    data = {name: value for name, value in msgspec.structs.asdict(event).items() if name != "cursor"}
    envelope = {
        "specversion": "1.0",
        "id": event.id,
        "source": f"urn:maskvote:{cluster_id}",
        "type": f"maskvote.alarm.{event.type}",
        "subject": event.alarm_id,
        "time": datetime.fromtimestamp(event.time_s, UTC),
        "datacontenttype": "application/json",
        "data": data,
    }
    return Message(event.id, event.alarm_id, event.sequence, msgspec.json.encode(envelope))


class Forwarder:
    """It forwards only the events whose type is among `types`."""

    def __init__(
        self,
        client: ApiClient,
        webhook: Webhook,
        outbox: Outbox,
        types: Collection[str],
        radius_m: int | None,
    ) -> None:
        self._client, self._webhook, self._outbox = client, webhook, outbox
        self._types, self._radius_m = types, radius_m
        self._cluster_id = client.known_clouds.anchor.cluster_id.hex()

    def skip_history(self) -> None:
        """Treat the present events as delivered, unless an earlier run has stored a cursor."""
        cursor = None
        while self._outbox.get_cursor() is None:
            if (page := fetch_event_page(self._client, cursor, 0)) is None:
                time.sleep(POLL_INTERVAL_S)
                continue
            cursor = page.cursor
            self._outbox.add_messages(self._list_messages(page), None if page.has_more else cursor, False)

    def run_forever(self) -> None:
        poll_s = retry_s = 0.0
        retry_delay_s = MIN_RETRY_DELAY_S
        while True:
            if time.monotonic() >= poll_s:
                has_more = self._fetch_events()
                poll_s = time.monotonic() + POLL_INTERVAL_S * (not has_more)
            message = self._outbox.find_next_message() if time.monotonic() >= retry_s else None
            if message is None:
                time.sleep(min(MIN_RETRY_DELAY_S, max(0.0, poll_s - time.monotonic())))
            elif (problem := self._webhook.post_body(message.body)) is None:
                self._outbox.record_delivery(message)
                retry_delay_s = MIN_RETRY_DELAY_S
            else:
                print(f"Retrying event {message.id!r}: {problem}", file=sys.stderr, flush=True)
                self._outbox.record_failure(message)
                retry_s, retry_delay_s = (
                    time.monotonic() + retry_delay_s,
                    min(2 * retry_delay_s, MAX_RETRY_DELAY_S),
                )

    def _fetch_events(self) -> bool:
        """Return whether more events wait."""
        page = fetch_event_page(self._client, self._outbox.get_cursor(), self._radius_m)
        if page is not None:
            self._outbox.add_messages(self._list_messages(page), page.cursor)
        return page is not None and page.has_more

    def _list_messages(self, page: EventPage) -> list[Message]:
        return [build_message(event, self._cluster_id) for event in page.events if event.type in self._types]
