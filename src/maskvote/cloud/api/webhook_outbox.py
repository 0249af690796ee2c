"""The forwarder's durable state: its cursor, and each event with whether the webhook has accepted it."""

import json
import sqlite3
import time
from collections.abc import Callable, Container, Iterable
from contextlib import closing
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

from maskvote.errors import InputError

SOURCE_PREFIX = "urn:maskvote:"  # of a CloudEvent's `source`, before the cluster's ID
_FORMAT = 3
# `is_missing`: the stream has started again before this event, and has yet to repeat it.
# `is_overtaken`: an earlier event of its alarm has arrived since, so it is sent again once it is repeated.
_SCHEMA = f"""
BEGIN;
CREATE TABLE stream (cursor TEXT, incarnation INTEGER NOT NULL, cluster_id TEXT, first_run_s REAL);
INSERT INTO stream VALUES (NULL, 0, NULL, NULL);
CREATE TABLE events (
    id TEXT NOT NULL UNIQUE, alarm_id TEXT NOT NULL, sequence INTEGER NOT NULL, body BLOB,
    sensor_id TEXT NOT NULL, is_pending INTEGER NOT NULL,
    is_missing INTEGER NOT NULL DEFAULT 0, is_overtaken INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX alarm_events ON events (alarm_id, sequence);
CREATE INDEX sensor_events ON events (sensor_id);
CREATE INDEX pending_events ON events (is_pending) WHERE is_pending;
CREATE INDEX missing_events ON events (alarm_id, sequence) WHERE is_missing;
PRAGMA user_version = {_FORMAT};
COMMIT;
"""
# Format 2 also has a column `failure_count`, which is no longer used.
_MIGRATION_FROM_2 = """
BEGIN;
ALTER TABLE stream ADD COLUMN cluster_id TEXT;
ALTER TABLE stream ADD COLUMN first_run_s REAL;
PRAGMA user_version = 3;
COMMIT;
"""

NOTICE_SEQUENCE = -1  # A notice of discarded events precedes its alarm's other pending messages.


class Message(NamedTuple):
    """An event whose type is not forwarded has no `body`."""

    id: str
    alarm_id: str
    sequence: int
    body: bytes | None


class Progress(NamedTuple):
    cursor: str
    has_pending_events: bool


def read_progress(path: Path, cluster_id: str) -> Progress | None:
    """Return None if the state file is in use, unreadable or of another cluster, or has no cursor yet."""
    try:
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", timeout=0, uri=True)) as database:
            database.row_factory = sqlite3.Row
            database.execute("PRAGMA locking_mode = EXCLUSIVE")
            stream = dict(database.execute("SELECT * FROM stream").fetchone())
            pending = database.execute("SELECT 1 FROM events WHERE is_pending").fetchone()
    except sqlite3.Error:
        return None
    # A file of format 2 has no `cluster_id`, and may be of this cluster.
    is_relevant = stream["cursor"] is not None and stream.get("cluster_id") in (None, cluster_id)
    return Progress(stream["cursor"], pending is not None) if is_relevant else None


class Outbox:
    """It locks its file, since two forwarders would break the order."""

    def __init__(self, path: Path, cluster_id: str) -> None:
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch(0o600)
            self._database = database = sqlite3.connect(path, timeout=2)
            database.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; BEGIN EXCLUSIVE; COMMIT"
            )
            if not database.execute("SELECT 1 FROM sqlite_master").fetchone():
                database.executescript(_SCHEMA)
            if database.execute("PRAGMA user_version").fetchone()[0] == 2:
                database.executescript(_MIGRATION_FROM_2)
            if (number := database.execute("PRAGMA user_version").fetchone()[0]) != _FORMAT:
                raise sqlite3.DatabaseError(f"it has format {number}, expected {_FORMAT}")
            held_id = self._adopt_cluster(cluster_id)
        except (OSError, sqlite3.Error) as error:
            raise InputError(
                f"cannot open the state file {path}, or another forwarder has it: {error}"
            ) from error
        if held_id != cluster_id:  # Its events have the same IDs as this cluster's.
            self.close()
            raise InputError(
                f"the state file {path} is of cluster {held_id}, not {cluster_id}; pass another --state-file"
            )

    def _adopt_cluster(self, cluster_id: str) -> str:
        """Return the cluster that the file belongs to. A migrated file names it only in its messages."""
        with self._database as database:
            if (held_id := database.execute("SELECT cluster_id FROM stream").fetchone()[0]) is None:
                row = database.execute(
                    "SELECT body FROM events WHERE body NOT NULL ORDER BY rowid DESC"
                ).fetchone()
                held_id = json.loads(row[0])["source"].removeprefix(SOURCE_PREFIX) if row else cluster_id
                database.execute("UPDATE stream SET cluster_id = ?, first_run_s = ?", (held_id, time.time()))
        return str(held_id)

    def get_first_run_s(self) -> float:
        """Return when a forwarder first opened this file, by this machine's clock."""
        return float(self._database.execute("SELECT first_run_s FROM stream").fetchone()[0])

    def close(self) -> None:
        self._database.close()

    def get_cursor(self) -> str | None:
        cursor: str | None = self._database.execute("SELECT cursor FROM stream").fetchone()[0]
        return cursor

    def add_messages(
        self,
        messages: Iterable[Message],
        cursor: str | None,
        skipped_ids: Container[str] = (),
        incarnation: int = 0,
    ) -> None:
        """Ignore known messages. A late one repeats its alarm's later ones, so that the latest comes last."""
        with self._database as database:
            update = "UPDATE stream SET incarnation = ?1 WHERE incarnation != ?1"
            if database.execute(update, (incarnation,)).rowcount:
                database.execute("UPDATE events SET is_missing = 1 WHERE sequence != ?", (NOTICE_SEQUENCE,))
            for message in messages:
                if self._insert_message(message, is_pending := message.id not in skipped_ids):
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

    def discard_missing_events(self, build_notice: Callable[[list[Message]], Message]) -> list[str]:
        """Call this at the end of a current stream. Return the alarms that get a notice and their events."""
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
        return [message.alarm_id for message in discarded]

    def _insert_message(self, message: Message, is_pending: bool) -> bool:
        """Return whether it is new."""
        insertion = (
            "INSERT OR IGNORE INTO events (id, alarm_id, sequence, body, sensor_id, is_pending) "
            "VALUES (?, ?, ?, ?, ?, ?)"
        )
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

    def list_pending_alarms(self) -> list[str]:
        """Return them in the order of their events' arrival."""
        rows = self._database.execute("SELECT rowid, alarm_id FROM events WHERE is_pending").fetchall()
        return [alarm_id for _, alarm_id in sorted(rows)]

    def find_next_message(self, alarm_id: str) -> Message | None:
        row = self._database.execute(
            "SELECT id, alarm_id, sequence, body FROM events INDEXED BY alarm_events "
            "WHERE alarm_id = ? AND is_pending ORDER BY sequence, rowid LIMIT 1",
            (alarm_id,),
        ).fetchone()
        return Message(*row) if row else None

    def record_delivery(self, message: Message) -> None:
        with self._database as database:
            database.execute("UPDATE events SET is_pending = 0 WHERE id = ?", (message.id,))
