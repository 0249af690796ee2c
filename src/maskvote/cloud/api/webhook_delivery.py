"""Posts the outbox's messages to a webhook, so that one that fails or hangs delays only its own alarm."""

import heapq
import http.client
import math
import time
from collections import OrderedDict
from collections.abc import Iterable
from contextlib import closing, suppress
from datetime import UTC
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from importlib.metadata import version
from queue import Empty, SimpleQueue
from threading import Thread
from typing import NamedTuple
from urllib.parse import urlsplit

from maskvote.cloud.api.webhook_outbox import Message, Outbox
from maskvote.errors import InputError
from maskvote.runtime.error_stream import write_error_line

REQUEST_TIMEOUT_S = 30.0
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.25, 30.0
# Requests overlap only once the latest seems to hang: it has lasted MIN_OVERLAP_DELAY_S, and
# SLOW_REPLY_FACTOR times as long as the last accepted one. So a merely slow webhook gets one at a time.
MIN_OVERLAP_DELAY_S, SLOW_REPLY_FACTOR = 0.5, 4
LOG_INTERVAL_S = 1.0
# With these statuses, Retry-After applies to all requests. The limit bounds the harm of a wrong header.
PAUSING_STATUSES, MAX_PAUSE_S = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE), 3600.0
MEDIA_TYPE = "application/cloudevents+json; charset=utf-8"


class _FinalResponse(http.client.HTTPResponse):
    """Skips interim responses (RFC 9110, 15.2), of which the base class knows only 100."""

    def begin(self) -> None:
        deadline_s = time.monotonic() + REQUEST_TIMEOUT_S
        super().begin()
        while self.status < 200 and self.status != http.client.SWITCHING_PROTOCOLS:
            if time.monotonic() > deadline_s:
                raise TimeoutError("only interim responses")
            vars(self)["headers"] = None  # `begin` reads nothing while the headers are set.
            super().begin()


def parse_retry_after_s(headers: http.client.HTTPMessage) -> float:
    """Return the delay of RFC 9110, 10.2.3, or 0. A date counts from the reply's Date, if it has one."""

    def parse_date_s(text: str) -> float:
        parsed = parsedate_to_datetime(text)
        return parsed.replace(tzinfo=parsed.tzinfo or UTC).timestamp()

    text, now_s, delay_s = str(headers.get("Retry-After", "")).strip(), time.time(), 0.0
    with suppress(ValueError, OverflowError):
        now_s = parse_date_s(str(headers.get("Date", "")))
    with suppress(ValueError, OverflowError):
        delay_s = float(text) if text.isdecimal() else parse_date_s(text) - now_s
    return min(max(delay_s, 0.0), MAX_PAUSE_S)


class Webhook:
    """It follows no redirect, since that would turn the POST into a GET. No message shows its URL's path."""

    def __init__(self, url: str, authorization: str | None) -> None:
        try:
            parts = urlsplit(url)
            self._host, self._port = (parts.hostname or "").encode("idna").decode(), parts.port
        except ValueError as error:
            raise InputError(f"the webhook's URL is malformed: {error}") from error
        self._target = (parts.path or "/") + f"?{parts.query}" * bool(parts.query)
        self._is_secure = parts.scheme == "https"
        self.paused_until_s = -math.inf  # by `time.monotonic`, as its Retry-After has asked
        if parts.scheme not in ("http", "https") or not self._host or parts.username is not None:
            raise InputError("expected a webhook's URL such as https://HOST/PATH, without a user name")
        if not (self._target.isascii() and url.isprintable()) or " " in url:
            raise InputError("the webhook's URL has a space or a character outside ASCII; percent-encode it")
        if authorization is not None and not (authorization.isascii() and authorization.isprintable()):
            raise InputError("MASKVOTE_WEBHOOK_AUTHORIZATION must be one line of ASCII")
        self._headers = {"Content-Type": MEDIA_TYPE, "User-Agent": f"maskvote/{version('maskvote')}"}
        if authorization:
            self._headers["Authorization"] = authorization

    def post_body(self, body: bytes) -> str | None:
        """Return why the webhook has not accepted `body`, or None if it has."""
        connection_type = http.client.HTTPSConnection if self._is_secure else http.client.HTTPConnection
        port = self._port or connection_type.default_port
        try:
            with closing(connection_type(self._host, port, timeout=REQUEST_TIMEOUT_S)) as connection:
                connection.response_class = _FinalResponse
                connection.request("POST", self._target, body, self._headers)
                with connection.getresponse() as response:
                    if response.status in PAUSING_STATUSES and (
                        pause_s := parse_retry_after_s(response.headers)
                    ):
                        self.paused_until_s = max(self.paused_until_s, time.monotonic() + pause_s)
                        return f"HTTP status {response.status}; all requests pause for {pause_s:.0f} s"
                    return None if 200 <= response.status < 300 else f"HTTP status {response.status}"
        except (OSError, http.client.HTTPException) as error:
            return f"{type(error).__name__}: {error}"


class Retry(NamedTuple):
    due_s: float
    alarm_id: str


class Outcome(NamedTuple):
    message: Message
    problem: str | None


class Deliverer:
    """Invariant: an alarm with pending messages is in exactly one of `_ready`, `_retries` and `_starts_s`.

    Retry times are not stored, so a restart tries each alarm at once.
    """

    def __init__(self, webhook: Webhook, outbox: Outbox) -> None:
        self._webhook, self._outbox = webhook, outbox
        self._ready: OrderedDict[str, None] = OrderedDict()  # whose last attempt, if any, has succeeded
        self._retries: list[Retry] = []  # a heap
        self._starts_s: dict[str, float] = {}  # of the running requests, in order
        self._delays_s: dict[str, float] = {}  # of the alarms whose last attempt has failed
        self._outcomes: SimpleQueue[Outcome | Exception] = SimpleQueue()
        self._answered_start_s = -math.inf  # of the latest request that has been answered
        self._retry_turn_s = -math.inf  # Until then, first attempts precede retries.
        self._overlap_delay_s, self._is_retry_next, self._log_s = MIN_OVERLAP_DELAY_S, False, -math.inf

    def add_alarms(self, alarm_ids: Iterable[str]) -> None:
        """Call this with the alarms that may have new messages in the outbox."""
        for alarm_id in alarm_ids:
            if alarm_id not in self._starts_s and alarm_id not in self._delays_s:
                self._ready[alarm_id] = None

    def run_step(self, timeout_s: float) -> None:
        """Start a request if one is due, and wait for at most `timeout_s` until any ends."""
        latest_start_s = next(reversed(self._starts_s.values()), -math.inf)
        due_s = max(latest_start_s + self._overlap_delay_s, self._webhook.paused_until_s)
        if time.monotonic() >= due_s and (message := self._take_message()):
            self._starts_s[message.alarm_id] = time.monotonic()
            Thread(target=self._post_message, args=(message,), daemon=True).start()
        try:
            outcome = self._outcomes.get(timeout=timeout_s)
        except Empty:
            return
        if isinstance(outcome, Exception):
            raise outcome
        self._record_outcome(outcome)

    def _take_message(self) -> Message | None:
        """First attempts and retries alternate, and first attempts get at least half of the time.

        Invariant: at most one retry waits in the webhook's queue. Another starts only once a later request
        has overtaken it. First attempts have no such limit, since each adds its load only once.
        """
        now_s = time.monotonic()
        may_retry = all(
            start_s < self._answered_start_s or alarm_id not in self._delays_s
            for alarm_id, start_s in self._starts_s.items()
        )
        while True:
            is_due = may_retry and bool(self._retries) and self._retries[0].due_s <= now_s
            if not (is_due or self._ready):
                return None
            is_retry = is_due and (not self._ready or (self._is_retry_next and now_s >= self._retry_turn_s))
            alarm_id = (
                heapq.heappop(self._retries).alarm_id if is_retry else self._ready.popitem(last=False)[0]
            )
            if (message := self._outbox.find_next_message(alarm_id)) is not None:
                self._is_retry_next = not is_retry
                return message
            self._delays_s.pop(alarm_id, None)

    def _post_message(self, message: Message) -> None:
        try:
            self._outcomes.put(Outcome(message, self._webhook.post_body(message.body or b"")))
        except Exception as error:
            self._outcomes.put(error)

    def _record_outcome(self, outcome: Outcome) -> None:
        alarm_id, now_s = outcome.message.alarm_id, time.monotonic()
        start_s, previous_delay_s = self._starts_s.pop(alarm_id), self._delays_s.pop(alarm_id, 0.0)
        if outcome.problem is None or now_s - start_s < REQUEST_TIMEOUT_S:
            self._answered_start_s = max(self._answered_start_s, start_s)
        if outcome.problem is None:
            self._overlap_delay_s = max(MIN_OVERLAP_DELAY_S, SLOW_REPLY_FACTOR * (now_s - start_s))
            # If an earlier event has arrived during the request, this one must follow it again.
            if self._outbox.find_next_message(alarm_id) == outcome.message:
                self._outbox.record_delivery(outcome.message)
            self._ready[alarm_id] = None
            self._ready.move_to_end(alarm_id, last=False)
            return
        if previous_delay_s:
            self._retry_turn_s = now_s + (now_s - start_s)
        self._delays_s[alarm_id] = min(max(2 * previous_delay_s, MIN_RETRY_DELAY_S), MAX_RETRY_DELAY_S)
        heapq.heappush(self._retries, Retry(start_s + self._delays_s[alarm_id], alarm_id))
        if now_s >= self._log_s + LOG_INTERVAL_S:
            self._log_s, count = now_s, len(self._delays_s)
            text = f"Retrying event {outcome.message.id!r}: {outcome.problem}. Failing alarms: {count}"
            write_error_line(text)
