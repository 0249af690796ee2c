"""The forwarder's durable state: its cursor, and each event with whether the webhook has accepted it."""

import sqlite3
from collections.abc import Callable, Iterable
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

from maskvote.errors import InputError

_FORMAT = 2
# `is_missing`: the stream has started again before this event, and has yet to repeat it.
# `is_overtaken`: an earlier event of its alarm has arrived since, so it is sent again once it is repeated.
_SCHEMA = f"""
BEGIN;
CREATE TABLE stream (cursor TEXT, incarnation INTEGER NOT NULL);
INSERT INTO stream VALUES (NULL, 0);
CREATE TABLE events (
    id TEXT NOT NULL UNIQUE, alarm_id TEXT NOT NULL, sequence INTEGER NOT NULL, body BLOB,
    sensor_id TEXT NOT NULL, is_pending INTEGER NOT NULL, failure_count INTEGER NOT NULL DEFAULT 0,
    is_missing INTEGER NOT NULL DEFAULT 0, is_overtaken INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX alarm_events ON events (alarm_id, sequence);
CREATE INDEX sensor_events ON events (sensor_id);
CREATE INDEX pending_events ON events (failure_count) WHERE is_pending;
CREATE INDEX missing_events ON events (alarm_id, sequence) WHERE is_missing;
PRAGMA user_version = {_FORMAT};
COMMIT;
"""


NOTICE_SEQUENCE = -1  # A notice of discarded events precedes its alarm's other pending messages.


class Message(NamedTuple):
    """An event whose type is not forwarded has no `body`."""

    id: str
    alarm_id: str
    sequence: int
    body: bytes | None


class Outbox:
    """It locks its file, since two forwarders would break the order."""

    def __init__(self, path: Path) -> None:
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch(0o600)
            self._database = database = sqlite3.connect(path, timeout=2)
            database.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; BEGIN EXCLUSIVE; COMMIT"
            )
            if not database.execute("SELECT 1 FROM sqlite_master").fetchone():
                database.executescript(_SCHEMA)
            if (number := database.execute("PRAGMA user_version").fetchone()[0]) != _FORMAT:
                raise sqlite3.DatabaseError(f"it has format {number}, expected {_FORMAT}")
        except (OSError, sqlite3.Error) as error:
            raise InputError(
                f"cannot open the state file {path}, or another forwarder has it: {error}"
            ) from error

    def close(self) -> None:
        self._database.close()

    def get_cursor(self) -> str | None:
        cursor: str | None = self._database.execute("SELECT cursor FROM stream").fetchone()[0]
        return cursor

    def add_messages(
        self, messages: Iterable[Message], cursor: str | None, is_pending: bool = True, incarnation: int = 0
    ) -> None:
        """Ignore known messages. A late one repeats its alarm's later ones, so that the latest comes last."""
        with self._database as database:
            update = "UPDATE stream SET incarnation = ?1 WHERE incarnation != ?1"
            if database.execute(update, (incarnation,)).rowcount:
                database.execute("UPDATE events SET is_missing = 1 WHERE sequence != ?", (NOTICE_SEQUENCE,))
            for message in messages:
                if self._insert_message(message, is_pending):
                    database.execute(
                        "UPDATE events SET is_missing = 1, "
                        "is_overtaken = is_overtaken OR (? AND body NOT NULL) "
                        "WHERE alarm_id = ? AND sequence > ?",
                        (is_pending and message.body is not None, message.alarm_id, message.sequence),
                    )
                else:
                    database.execute(
                        "UPDATE events SET is_pending = is_pending OR is_overtaken, is_missing = 0, "
                        "is_overtaken = 0 WHERE id = ? AND is_missing",
                        (message.id,),
                    )
            database.execute("UPDATE stream SET cursor = ?1 WHERE cursor IS NOT ?1", (cursor,))

    def discard_missing_events(self, build_notice: Callable[[list[Message]], Message]) -> None:
        """Call this at the end of a current stream. An affected alarm gets a notice, then its events."""
        with self._database as database:
            query = (
                "SELECT id, alarm_id, sequence, body FROM events WHERE is_missing ORDER BY alarm_id, sequence"
            )
            missing = [Message(*row) for row in database.execute(query).fetchall()]
            discarded = [m for m in missing if m.body is not None and not self._has_expired(m)]
            if missing:
                database.execute("DELETE FROM events WHERE is_missing")
            for alarm_id, messages in groupby(discarded, lambda message: message.alarm_id):
                update = (
                    "UPDATE events SET is_pending = 1 WHERE alarm_id = ? AND body NOT NULL AND sequence != ?"
                )
                database.execute(update, (alarm_id, NOTICE_SEQUENCE))
                self._insert_message(build_notice(list(messages))._replace(sequence=NOTICE_SEQUENCE), True)

    def _insert_message(self, message: Message, is_pending: bool) -> bool:
        """Return whether it is new."""
        insertion = "INSERT OR IGNORE INTO events VALUES (?, ?, ?, ?, ?, ?, 0, 0, 0)"
        values = *message, message.alarm_id.rsplit("-", 1)[0], is_pending and message.body is not None
        return bool(self._database.execute(insertion, values).rowcount)

    def _has_expired(self, message: Message) -> bool:
        """The cloud retains only a sensor's latest events."""
        from maskvote.cloud.field.alarm_events import MAX_EVENT_COUNT  # It imports NumPy.

        query = (
            "SELECT count(*) FROM events AS old JOIN events AS new USING (sensor_id) "
            "WHERE old.id = ? AND new.rowid > old.rowid AND NOT new.is_missing"
        )
        return bool(self._database.execute(query, (message.id,)).fetchone()[0] >= MAX_EVENT_COUNT)

    def find_next_message(self) -> Message | None:
        """Alarms whose delivery has failed come last, so that a refused message blocks only its own alarm."""
        row = self._database.execute(
            "SELECT id, alarm_id, sequence, body FROM events WHERE is_pending AND alarm_id = "
            "(SELECT alarm_id FROM events WHERE is_pending ORDER BY failure_count, rowid LIMIT 1) "
            "ORDER BY sequence, rowid LIMIT 1"
        ).fetchone()
        return Message(*row) if row else None

    def record_delivery(self, message: Message) -> None:
        with self._database as database:
            database.execute("UPDATE events SET is_pending = 0 WHERE id = ?", (message.id,))

    def record_failure(self, message: Message) -> None:
        with self._database as database:
            update = "UPDATE events SET failure_count = failure_count + 1 WHERE alarm_id = ? AND is_pending"
            database.execute(update, (message.alarm_id,))
