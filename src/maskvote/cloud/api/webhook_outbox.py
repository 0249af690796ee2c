"""The forwarder's durable state: its cursor, and each event with whether the webhook has accepted it."""

import sqlite3
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from maskvote.errors import InputError

_FORMAT = 1
_SCHEMA = f"""
BEGIN;
CREATE TABLE stream (cursor TEXT);
INSERT INTO stream VALUES (NULL);
CREATE TABLE events (
    id TEXT NOT NULL UNIQUE, alarm_id TEXT NOT NULL, sequence INTEGER NOT NULL, body BLOB NOT NULL,
    is_pending INTEGER NOT NULL, failure_count INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX alarm_events ON events (alarm_id, sequence);
CREATE INDEX pending_events ON events (failure_count) WHERE is_pending;
PRAGMA user_version = {_FORMAT};
COMMIT;
"""


class Message(NamedTuple):
    id: str
    alarm_id: str
    sequence: int
    body: bytes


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

    def add_messages(self, messages: Iterable[Message], cursor: str | None, is_pending: bool = True) -> None:
        """Ignore known messages. A late one repeats its alarm's later ones, so that the latest comes last."""
        with self._database as database:
            for message in messages:
                insertion = "INSERT OR IGNORE INTO events VALUES (?, ?, ?, ?, ?, 0)"
                if database.execute(insertion, (*message, is_pending)).rowcount and is_pending:
                    update = "UPDATE events SET is_pending = 1 WHERE alarm_id = ? AND sequence > ?"
                    database.execute(update, (message.alarm_id, message.sequence))
            database.execute("UPDATE stream SET cursor = ?1 WHERE cursor IS NOT ?1", (cursor,))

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
