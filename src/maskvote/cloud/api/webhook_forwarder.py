"""Follows the event stream, and posts each event to a webhook as a CloudEvent (docs/reference/events.md)."""

import http.client
import sys
import time
import uuid
from collections.abc import Collection
from contextlib import closing
from datetime import UTC, datetime
from typing import Any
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


def build_message(data: dict[str, Any], cluster_id: str) -> Message:
    """`data` has the fields of an Event."""
    envelope = {
        "specversion": "1.0",
        "id": data["id"],
        "source": f"urn:maskvote:{cluster_id}",
        "type": f"maskvote.alarm.{data['type']}",
        "subject": data["alarm_id"],
        "time": datetime.fromtimestamp(data["time_s"], UTC),
        "datacontenttype": "application/json",
        "data": {name: value for name, value in data.items() if name != "cursor"},
    }
    return Message(data["id"], data["alarm_id"], data["sequence"], msgspec.json.encode(envelope))


def build_notice(discarded: list[Message], cluster_id: str, incarnation: int) -> Message:
    """Return the event `discarded` for these messages of one alarm, which ascend."""
    last = msgspec.json.decode(discarded[-1].body or b"")["data"]
    defaults = {field.name: field.default for field in msgspec.structs.fields(Event) if not field.required}
    fields = {
        "id": f"{last['alarm_id']}/discarded/{uuid.uuid4().hex}",
        "type": "discarded",
        "sequence": last["sequence"] + 1,
        "time_s": int(time.time()),
        "incarnation": incarnation,
        "discarded_ids": [message.id for message in discarded],
    }
    return build_message(last | defaults | fields, cluster_id)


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
            stored_cursor = None if page.has_more else cursor
            self._outbox.add_messages(self._list_messages(page), stored_cursor, False, page.incarnation)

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
            elif (problem := self._webhook.post_body(message.body or b"")) is None:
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
        if page is None:
            return False
        self._outbox.add_messages(self._list_messages(page), page.cursor, True, page.incarnation)
        if page.is_current and not page.has_more:
            self._outbox.discard_missing_events(
                lambda discarded: build_notice(discarded, self._cluster_id, page.incarnation)
            )
        return page.has_more

    def _list_messages(self, page: EventPage) -> list[Message]:
        return [
            build_message(msgspec.structs.asdict(event), self._cluster_id)
            if event.type in self._types
            else Message(event.id, event.alarm_id, event.sequence, None)
            for event in page.events
        ]
