"""Follows the event stream, and posts each event to a webhook as a CloudEvent (docs/reference/api.md)."""

import math
import time
import uuid
from collections.abc import Collection, Iterable
from datetime import UTC, datetime
from pathlib import Path
from queue import Empty, SimpleQueue
from threading import Thread
from typing import Any

import msgspec

from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.webhook_delivery import Deliverer, Webhook
from maskvote.cloud.api.webhook_outbox import SOURCE_PREFIX, Message, Outbox, read_progress
from maskvote.cloud.dispatch.views import Event, EventPage
from maskvote.errors import InputError, StalledError
from maskvote.runtime.error_stream import write_error_line

POLL_INTERVAL_S, PAGE_SIZE = 2.0, 10_000
STEP_INTERVAL_S = 0.05
PROMPT_REPLY_S = 2.0  # A first page that arrives within this time marks the start of the first run.


def request_event_page(client: ApiClient, cursor: str | None, group_radius_m: int | None) -> EventPage:
    query = {"after": cursor, "limit": PAGE_SIZE, "group_radius_m": group_radius_m}
    return client.get_view("events", EventPage, query)


def fetch_event_page(client: ApiClient, cursor: str | None, group_radius_m: int | None) -> EventPage | None:
    """Return None while no cloud node answers."""
    try:
        return request_event_page(client, cursor, group_radius_m)
    except StalledError as error:
        write_error_line(f"Retrying, since {error}")
        return None
    finally:
        client.reload_credential()


def build_message(data: dict[str, Any], cluster_id: str) -> Message:
    """`data` has the fields of an Event."""
    envelope = {
        "specversion": "1.0",
        "id": data["id"],
        "source": SOURCE_PREFIX + cluster_id,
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
        self._client, self._outbox, self._deliverer = client, outbox, Deliverer(webhook, outbox)
        self._types, self._radius_m = types, radius_m
        self._cluster_id = client.known_clouds.anchor.cluster_id.hex()

    def require_delivered_events(self, own_path: Path, other_paths: Iterable[Path]) -> None:
        """Raise InputError if a first run would skip events that a stopped forwarder has yet to deliver.

        Only the operator knows whether that one had the same webhook, as under a URL with an earlier token.
        """
        for path in other_paths if self._outbox.get_cursor() is None else ():
            progress = read_progress(path, self._cluster_id)
            if progress and (progress.has_pending_events or self._has_events_after(progress.cursor)):
                raise InputError(
                    f"--skip-history would omit events that the stopped forwarder with the state file {path} "
                    f"has not delivered. If only its URL has changed, add --state-file {path}. For another "
                    f"webhook, add --state-file {own_path} to the first run"
                )

    def _has_events_after(self, cursor: str) -> bool:
        while True:
            if (page := fetch_event_page(self._client, cursor, self._radius_m)) is None:
                time.sleep(POLL_INTERVAL_S)
            elif (has_events := any(event.type in self._types for event in page.events)) or not page.has_more:
                return has_events
            else:
                cursor = page.cursor

    def skip_history(self) -> None:
        """Treat the events from before the first run as delivered, unless a run has stored a cursor.

        Invariant: an event that the cluster logs after that start is delivered, however long this takes.
        """
        cursor, start_s = None, math.inf
        while self._outbox.get_cursor() is None:
            if (page := fetch_event_page(self._client, cursor, self._radius_m)) is None:
                time.sleep(POLL_INTERVAL_S)
                continue
            # By the cluster's clock, so that an error of this machine's does not matter.
            elapsed_s = max(0.0, time.time() - self._outbox.get_first_run_s())
            start_s = min(start_s, math.floor(page.time_s - elapsed_s))
            stop_s = math.inf if cursor is None and elapsed_s < PROMPT_REPLY_S else start_s
            skipped_ids, cursor = {event.id for event in page.events if event.time_s < stop_s}, page.cursor
            stored_cursor = None if page.has_more else cursor
            self._outbox.add_messages(self._list_messages(page), stored_cursor, skipped_ids, page.incarnation)

    def run_forever(self) -> None:
        """A thread fetches each page, so that deliveries go on while no cloud node answers."""
        pages: SimpleQueue[EventPage | Exception | None] = SimpleQueue()

        def fetch_page(cursor: str | None) -> None:
            try:
                pages.put(fetch_event_page(self._client, cursor, self._radius_m))
            except Exception as error:
                pages.put(error)

        self._deliverer.add_alarms(self._outbox.list_pending_alarms())
        poll_s = 0.0
        while True:
            if time.monotonic() >= poll_s:
                poll_s = math.inf
                Thread(target=fetch_page, args=(self._outbox.get_cursor(),), daemon=True).start()
            self._deliverer.run_step(STEP_INTERVAL_S)
            try:
                page = pages.get_nowait()
            except Empty:
                continue
            if isinstance(page, Exception):
                raise page
            if page is not None:
                self._store_page(page)
            poll_s = time.monotonic() + POLL_INTERVAL_S * (page is None or not page.has_more)

    def _store_page(self, page: EventPage) -> None:
        self._outbox.add_messages(self._list_messages(page), page.cursor, incarnation=page.incarnation)
        alarm_ids = [event.alarm_id for event in page.events]
        if page.is_current and not page.has_more:
            alarm_ids += self._outbox.discard_missing_events(
                lambda discarded: build_notice(discarded, self._cluster_id, page.incarnation)
            )
        self._deliverer.add_alarms(alarm_ids)

    def _list_messages(self, page: EventPage) -> list[Message]:
        return [
            build_message(msgspec.structs.asdict(event), self._cluster_id)
            if event.type in self._types
            else Message(event.id, event.alarm_id, event.sequence, None)
            for event in page.events
        ]
