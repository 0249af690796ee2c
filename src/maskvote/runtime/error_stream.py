"""Writes lines to standard error without letting a stalled reader stop the process."""

import atexit
import io
import os
import sys
import threading
import time
from collections import deque
from contextlib import suppress

import msgspec

WRITE_TIMEOUT_S, EXIT_TIMEOUT_S = 0.05, 1.0
MAX_BACKLOG_SIZE_BYTES = 8 * 2**20


class LineWriter:
    """A thread does the writes, since other processes may share the descriptor and its blocking mode.

    Invariant: unless the reader is stalled, a line has been written when `write_line` returns, so a process
    that is killed loses none. During a stall, lines wait in a backlog, and a line counts those beyond it.
    """

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._changed = descriptor, threading.Condition()
        self._backlog: deque[bytes] = deque()  # The first is being written.
        self._backlog_size_bytes = self._dropped_count = 0
        threading.Thread(target=self._write_backlog, name="error-stream", daemon=True).start()

    def write_line(self, text: str) -> None:
        data = f"{text}\n".encode(errors="backslashreplace")
        with self._changed:
            if self._dropped_count or self._backlog_size_bytes > MAX_BACKLOG_SIZE_BYTES:
                self._dropped_count += 1
                return
            is_stalled = bool(self._backlog)
            self._append_line(data)
            if not is_stalled:
                self.wait_for_backlog(WRITE_TIMEOUT_S)

    def wait_for_backlog(self, timeout_s: float) -> bool:
        with self._changed:
            return self._changed.wait_for(lambda: not self._backlog, timeout_s)

    def _append_line(self, data: bytes) -> None:
        self._backlog.append(data)
        self._backlog_size_bytes += len(data)
        self._changed.notify_all()

    def _write_backlog(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._backlog)
                data = self._backlog[0]
            with suppress(OSError):  # Without a reader or space, nothing can report the loss.
                while data:
                    data = data[os.write(self._descriptor, data) :]
            with self._changed:
                self._backlog_size_bytes -= len(self._backlog.popleft())
                if self._dropped_count and not self._backlog:
                    fields = {
                        "time_s": round(time.time(), 3),
                        "level": "warning",
                        "message": "log_lines_dropped",
                    }
                    self._append_line(msgspec.json.encode(fields | {"count": self._dropped_count}) + b"\n")
                    self._dropped_count = 0
                self._changed.notify_all()


_writers: dict[tuple[int, int], LineWriter] = {}  # by process and descriptor, since a fork has no threads


def write_error_line(text: str) -> None:
    if sys.stderr is None:
        return
    try:
        key = os.getpid(), sys.stderr.fileno()
    except io.UnsupportedOperation:  # A stream in memory cannot stall.
        print(text, file=sys.stderr)
        return
    if key not in _writers:
        _writers[key] = LineWriter(key[1])
    _writers[key].write_line(text)


@atexit.register
def _flush_writers() -> None:
    for (process_id, _), writer in _writers.items():
        if process_id == os.getpid():
            writer.wait_for_backlog(EXIT_TIMEOUT_S)
