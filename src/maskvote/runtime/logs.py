"""Structured logs: one JSON object per line on standard error."""

import logging
from typing import Any

import msgspec

from maskvote.runtime.error_stream import write_error_line

# Per-vote and per-entry events are for the simulator's history; a log of them would grow with the fleet.
DEBUG_EVENTS = frozenset({"votes_stored", "report_requested", "entry_accepted", "entry_committed"})
WARNING_EVENTS = frozenset(
    {"round_delayed", "vote_conflict", "release_withheld", "report_rejected", "row_damaged"}
)

logger = logging.getLogger("maskvote")


class JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time_s": round(record.created, 3),
            "level": record.levelname.lower(),
            "message": record.getMessage().encode(errors="backslashreplace").decode(),  # for file names
        }
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(line | getattr(record, "fields", {}), enc_hook=str).decode()


class ErrorStreamHandler(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        try:
            write_error_line(self.format(record))
        except Exception:
            self.handleError(record)


def configure_logging() -> None:
    handler = ErrorStreamHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logger.setLevel(logging.INFO)


def log_event(kind: str, fields: dict[str, Any]) -> None:
    if kind not in DEBUG_EVENTS:
        readable = {
            name: value.hex() if isinstance(value, bytes) else value for name, value in fields.items()
        }
        logger.log(
            logging.WARNING if kind in WARNING_EVENTS else logging.INFO, kind, extra={"fields": readable}
        )
